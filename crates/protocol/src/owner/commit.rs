//! The uncommitted tail of the log.
//!
//! A record commits when every earlier one has, and it is durable either on `copies` members of
//! the write set, or in the array journal. One of those members is this host, unless its flash has
//! stopped working. Only then is the record acknowledged, shown to reads or destaged.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures_channel::oneshot;
use tandem_log::record::{Header, Kind, Outline, Record};
use tandem_log::{Sector, Seq, Span};

use super::Owner;
use super::mirrors::MemberSet;
use super::write::WriteKey;
use crate::Time;
use crate::entry::UNCOMMITTED_LIMIT_SECTORS;
use crate::holder::{Fullness, Stream, Then};
use crate::rules::{Rule, holds};

const WINDOW_BYTES: u64 = 2 << 20;
/// A record this late goes to the array journal as well, and is sent again in case it was lost.
const VERY_LATE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Tail {
    committed: Seq,
    next: Seq,
    pub(super) pending: VecDeque<Pending>,
    resent: Time,
    /// Nothing more commits, because the epoch is being closed without it.
    pub(super) frozen: bool,
}

pub(super) struct Pending {
    pub record: Record,
    waiter: Waiter,
    pub born: Time,
    local: Local,
    pub sent: MemberSet,
    pub acknowledged: MemberSet,
    pub journaled: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Local {
    Writing,
    Durable,
    Failed,
}

pub(super) enum Waiter {
    Guest { key: WriteKey, large_bytes: u64 },
    Note(oneshot::Sender<()>),
}

impl Tail {
    pub fn new(start: Seq) -> Self {
        Self { committed: start, next: start, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub(super) fn within(&mut self, seqs: &Range<Seq>) -> impl Iterator<Item = &mut Pending> {
        let first = self.pending.partition_point(|it| it.record.seqs().start < seqs.start);
        self.pending.range_mut(first..).take_while(|it| it.record.seqs().end <= seqs.end)
    }
}

impl Owner {
    pub fn committed(&self) -> Seq {
        self.tail.borrow().committed
    }

    /// The window is small enough for a takeover to fit the whole tail into the journal's reserve
    /// or, without a journal, into the part of a flash that is held back for repair.
    pub(super) fn tail_has_room(&self) -> bool {
        let tail = self.tail.borrow();
        let reserve = match self.journal_bytes() {
            0 => self.node.geometry.bytes() / 32,
            journal_bytes => journal_bytes / 4,
        };
        (tail.committed..tail.next).bytes() < reserve.min(WINDOW_BYTES)
    }

    /// Numbers a record, and sends it to the mirrors and to flash at once. Returns its size.
    pub(super) fn log(&self, kind: Kind, range: Range<Sector>, data: &[u8], waiter: Waiter) -> u64 {
        let mut tail = self.tail.borrow_mut();
        let outline = Outline::new(tail.next, kind, range, self.node.geometry.sector_bytes);
        let size = outline.seqs.bytes();
        tail.next = outline.seqs.end;
        assert!(tail.next - tail.committed <= UNCOMMITTED_LIMIT_SECTORS);

        let header =
            Header { disk: self.disk.id, epoch: self.epoch, committed: tail.committed, outline };
        let mut pending = Pending {
            record: Record::new(header, data),
            waiter,
            born: self.node.now(),
            local: Local::Failed,
            sent: MemberSet::default(),
            acknowledged: MemberSet::default(),
            journaled: false,
        };
        self.send_to_mirrors(&mut pending);
        self.store_locally(&mut pending);
        if !holds(Rule::ShowOnlyCommitted) {
            self.index.borrow_mut().apply(pending.record.outline());
        }
        tail.pending.push_back(pending);
        drop(tail);
        self.watch_oldest();
        size
    }

    fn store_locally(&self, pending: &mut Pending) {
        let (record, then) = (std::slice::from_ref(&pending.record), Then::Commit(self.epoch));
        if self.node.append(self.disk.id, Stream::Live, record, then) > 0 {
            pending.local = Local::Writing;
        }
    }

    pub fn stored_locally(self: &Rc<Self>, seqs: Range<Seq>, durable: bool) {
        let local = if durable { Local::Durable } else { Local::Failed };
        self.tail.borrow_mut().within(&seqs).for_each(|pending| pending.local = local);
        if durable {
            self.holdings.borrow_mut().add(self.node.me, self.node.health(), seqs);
        }
        self.advance();
    }

    /// Commits what can be, and admits what that makes room for.
    pub(super) fn advance(self: &Rc<Self>) {
        let needed = if holds(Rule::CommitWithCopies) { self.copies() } else { 1 };
        let own_flash_counts = self.own_flash_counts();
        let safe = |it: &mut Pending| {
            let here = usize::from(it.local == Local::Durable && own_flash_counts);
            it.journaled || here + it.acknowledged.len() >= needed
        };
        let before = self.committed();
        while !self.tail.borrow().frozen {
            let Some(done) = self.tail.borrow_mut().pending.pop_front_if(safe) else { break };
            let outline = done.record.outline();
            self.tail.borrow_mut().committed = outline.seqs.end;
            self.change_index(&outline.range, |index| index.apply(outline));
            self.keep_quickest(done.sent, done.acknowledged);
            match done.waiter {
                Waiter::Guest { key, large_bytes } => {
                    self.finish_part(key, outline.range.end, large_bytes)
                }
                Waiter::Note(sender) => drop(sender.send(())),
            }
        }
        if self.committed() > before {
            self.progress.notify();
            if self.sweeps.is_resting() && self.pressure() >= Fullness::SHORT {
                self.changed.notify();
            }
            self.admit();
        }
        self.watch_oldest();
    }

    fn very_late(&self) -> Duration {
        VERY_LATE.max(self.mirrors.borrow().round_trip * 3)
    }

    /// When the oldest record should go to the journal.
    pub(super) fn journal_due(&self) -> Option<Time> {
        let tail = self.tail.borrow();
        let oldest = tail.pending.front()?;
        let refused = oldest.local == Local::Failed && self.own_flash_counts();
        let hopeless = refused || !self.is_mirrored();
        Some(if hopeless { oldest.born } else { oldest.born + self.very_late() })
    }

    fn watch_oldest(&self) {
        let born = self.tail.borrow().pending.front().map(|oldest| oldest.born);
        if let (Some(born), Some(journal_due)) = (born, self.journal_due()) {
            self.alarm.set(journal_due.min(born + self.hedge_delay()));
        } else if self.writes.borrow().none_queued() {
            self.alarm.clear();
        }
    }

    /// Deals with a late record in steps: a standby first, then the journal and sending it again.
    pub(super) async fn chase_late_records(self: Rc<Self>) {
        loop {
            self.alarm.rung().await;
            self.chase();
            self.admit();
        }
    }

    fn chase(&self) {
        let now = self.node.now();
        let oldest = self.tail.borrow().pending.front().map(|it| (it.born, it.acknowledged));
        let (Some((born, acknowledged)), Some(journal_due)) = (oldest, self.journal_due()) else {
            return;
        };
        let mut tail = self.tail.borrow_mut();
        if now >= born.max(tail.resent) + self.very_late() {
            tail.resent = now;
            for pending in &mut tail.pending {
                pending.sent = pending.acknowledged;
                if pending.local == Local::Failed {
                    self.store_locally(pending);
                }
            }
        }
        let resend_due = born.max(tail.resent) + self.very_late();
        drop(tail);

        let hedge_due = born + self.hedge_delay();
        if now >= hedge_due && acknowledged.len() < self.mirrors_needed() {
            self.hedge();
        }
        if now >= journal_due {
            self.changed.notify();
        }
        let dues = [hedge_due, journal_due, resend_due];
        dues.into_iter().filter(|due| *due > now).for_each(|due| self.alarm.set(due));
    }
}
