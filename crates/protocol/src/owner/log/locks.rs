//! Range locks. A write-through changes the array behind the log's back, so it keeps out reads,
//! destage and other write-throughs: it locks exclusively, and reads and destage share. Writes to
//! the log need no lock.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use tandem_log::{Sector, Span};

use super::Log;
use crate::owner::Owner;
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
    /// The exclusive locks of writes that the array has failed, and that may go on trying for ever.
    /// Each has the number of its failures.
    stuck: BTreeMap<u64, u64>,
    asked: u64,
}

impl Locks {
    pub fn is_quiet(&self) -> bool {
        self.exclusive.is_empty()
    }

    /// How many write-throughs hold or want a lock.
    pub fn writers(&self) -> u64 {
        self.exclusive.len() as u64
    }

    pub fn overlaps(&self, range: &Range<Sector>) -> bool {
        self.blocks(u64::MAX, range, Mode::Exclusive)
    }

    /// Whether a write-through holds or wants any of a range.
    pub fn has_writer(&self, range: &Range<Sector>) -> bool {
        !self.is_quiet() && self.blocks(u64::MAX, range, Mode::Shared)
    }

    /// The first part of a range that a stuck write-through holds.
    pub fn first_stuck(&self, range: &Range<Sector>) -> Option<Range<Sector>> {
        let held = self.stuck.keys().filter_map(|ticket| self.exclusive[ticket].overlap(range));
        held.min_by_key(|it| it.start)
    }

    /// A write-through that holds some of a range, and has failed more than so many `times`.
    fn failing_in(&self, range: &Range<Sector>, times: u64) -> Option<u64> {
        let failing = self.stuck.iter().filter(|(_, failures)| **failures > times);
        failing.map(|it| *it.0).find(|ticket| self.exclusive[ticket].overlap(range).is_some())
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

impl Lock {
    /// Tells others not to queue for this lock, which is an exclusive one. Call it after each failure.
    pub fn mark_stuck(&self) {
        *self.owner.log.locks.borrow_mut().stuck.entry(self.ticket).or_default() += 1;
        self.owner.progress().notify();
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        let mut locks = self.owner.log.locks.borrow_mut();
        if !locks.is_quiet() {
            self.owner.progress().notify();
        }
        locks.stuck.remove(&self.ticket);
        locks.shared.remove(&self.ticket).or_else(|| locks.exclusive.remove(&self.ticket));
    }
}

impl Log {
    /// Nobody keeps a place in the queue while waiting for a stuck write-through. That would keep others
    /// from the rest of its own range, and the stuck one may be waiting for the destage of that.
    ///
    /// But on a flaky array, some newer write would always be stuck in the way of a large request. So each
    /// time that a waiter has stood aside, it keeps its place through one more failure.
    pub async fn lock(&self, owner: &Rc<Owner>, range: Range<Sector>, mode: Mode) -> Lock {
        let mut patience = 0;
        loop {
            let ticket = {
                let locks = &mut *self.locks.borrow_mut();
                locks.asked += 1;
                let side =
                    if mode == Mode::Shared { &mut locks.shared } else { &mut locks.exclusive };
                side.insert(locks.asked, range.clone());
                locks.asked
            };
            let lock = Lock { owner: owner.clone(), ticket };
            let is_free =
                || !self.locks.borrow().blocks(ticket, &range, mode) || !holds(Rule::RangeLock);
            let failing = || self.locks.borrow().failing_in(&range, patience);
            owner.progress().until(|| is_free() || failing().is_some()).await;
            let Some(stuck) = failing().filter(|_| !is_free()) else { return lock };
            drop(lock);
            owner.progress().until(|| !self.locks.borrow().stuck.contains_key(&stuck)).await;
            patience += 1;
        }
    }
}
