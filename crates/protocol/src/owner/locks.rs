//! Range locks. A write-through changes the array behind the log's back, so it keeps out reads,
//! destage and other write-throughs: it locks exclusively, and reads and destage share. Writes to
//! the log need no lock.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use tandem_log::{Sector, Span};

use super::Owner;
use crate::rules::{Rule, holds};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Shared,
    Exclusive,
}

/// Locks held and wanted, by order of asking, which is the order of granting.
#[derive(Default)]
pub struct Locks {
    shared: BTreeMap<u64, Range<Sector>>,
    exclusive: BTreeMap<u64, Range<Sector>>,
    asked: u64,
}

impl Locks {
    pub fn is_quiet(&self) -> bool {
        self.exclusive.is_empty()
    }

    pub fn overlaps(&self, range: &Range<Sector>) -> bool {
        self.blocks(u64::MAX, range, Mode::Exclusive)
    }

    /// Whether a write-through holds or wants any of a range.
    pub fn has_writer(&self, range: &Range<Sector>) -> bool {
        !self.is_quiet() && self.blocks(u64::MAX, range, Mode::Shared)
    }

    fn blocks(&self, ticket: u64, range: &Range<Sector>, mode: Mode) -> bool {
        let earlier = |locks: &BTreeMap<u64, Range<Sector>>| {
            locks.range(..ticket).any(|(_, other)| other.overlap(range).is_some())
        };
        earlier(&self.exclusive) || (mode == Mode::Exclusive && earlier(&self.shared))
    }
}

pub struct Lock {
    owner: Rc<Owner>,
    ticket: u64,
}

impl Drop for Lock {
    fn drop(&mut self) {
        let mut locks = self.owner.locks.borrow_mut();
        if !locks.is_quiet() {
            self.owner.progress.notify();
        }
        locks.shared.remove(&self.ticket).or_else(|| locks.exclusive.remove(&self.ticket));
    }
}

impl Owner {
    pub(super) async fn lock(self: &Rc<Self>, range: Range<Sector>, mode: Mode) -> Lock {
        let ticket = {
            let locks = &mut *self.locks.borrow_mut();
            locks.asked += 1;
            let side = if mode == Mode::Shared { &mut locks.shared } else { &mut locks.exclusive };
            side.insert(locks.asked, range.clone());
            locks.asked
        };
        let lock = Lock { owner: self.clone(), ticket };
        let free = || !self.locks.borrow().blocks(ticket, &range, mode) || !holds(Rule::RangeLock);
        self.progress.until(free).await;
        lock
    }
}
