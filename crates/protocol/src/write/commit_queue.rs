//! The records that have a position in the log and have not yet committed.
//!
//! A record commits when every earlier one has, and it is durable either on `copies` members of
//! the write set, or in the array journal. One of those members is the owner, unless its flash has
//! stopped working. Only then is the record acknowledged, shown to reads or destaged.

use std::collections::VecDeque;
use std::ops::Range;

use tandem_log::record::Record;
use tandem_log::{Sector, Seq, Span};

use super::replica_set::MemberSet;
use crate::Time;
use crate::limits::UNCOMMITTED_LIMIT_SECTORS;
use crate::rules::{Rule, holds};

/// `W` is whoever waits for a record to commit.
pub struct CommitQueue<W> {
    committed: Seq,
    next: Seq,
    pending: VecDeque<Pending<W>>,
    resent_at: Time,
    frozen: bool,
    /// The members that must all have the record at `committed`, as must the owner's flash.
    to_wake: Option<MemberSet>,
}

/// A record in the queue, and where it is known to be durable.
pub struct Pending<W> {
    pub record: Record,
    pub waiter: W,
    pub appended_at: Time,
    pub local: LocalCopy,
    pub sent: MemberSet,
    pub acknowledged: MemberSet,
    journaled: bool,
}

/// The state of a record on the owner's own flash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LocalCopy {
    /// The flash has not taken it, or has failed to write it.
    Missing,
    Writing,
    Durable,
}

/// What a record can commit without.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Laggard {
    OwnFlash,
    /// The array journal took their place.
    Mirrors,
}

/// Which copies make a record safe.
#[derive(Clone, Copy)]
pub struct Quorum {
    pub copies: usize,
    pub own_flash_counts: bool,
}

impl<W> Pending<W> {
    fn has_reached(&self, members: MemberSet) -> bool {
        self.journaled
            || (self.local == LocalCopy::Durable && self.acknowledged.has(members))
            || !holds(Rule::WakeEveryMember)
    }

    /// How many members must acknowledge it, unless its owner's copy becomes durable first.
    pub fn acknowledgements_needed(&self, quorum: Quorum) -> usize {
        quorum.copies - usize::from(self.local == LocalCopy::Durable && quorum.own_flash_counts)
    }

    /// What it has committed without, although that was asked to take it.
    pub fn passed_over(&self, quorum: Quorum) -> Option<Laggard> {
        let mirrors = quorum.copies - usize::from(quorum.own_flash_counts);
        if self.acknowledged.len() < mirrors {
            (self.sent.len() >= mirrors).then_some(Laggard::Mirrors)
        } else {
            let lags = quorum.own_flash_counts && self.local == LocalCopy::Writing;
            lags.then_some(Laggard::OwnFlash)
        }
    }

    fn is_safe(&self, quorum: Quorum) -> bool {
        let copies = if holds(Rule::CommitWithCopies) { quorum.copies } else { 1 };
        let needed = self.acknowledgements_needed(Quorum { copies, ..quorum });
        self.journaled || self.acknowledged.len() >= needed
    }
}

impl<W> CommitQueue<W> {
    /// An empty queue for a log that is committed up to `start`.
    pub fn new(start: Seq) -> Self {
        let pending = VecDeque::new();
        Self {
            committed: start,
            next: start,
            pending,
            resent_at: Time(0),
            frozen: false,
            to_wake: None,
        }
    }

    /// The commit point: every record before it is safe.
    pub fn committed(&self) -> Seq {
        self.committed
    }

    /// The position of the next record.
    pub fn next(&self) -> Seq {
        self.next
    }

    pub fn uncommitted_bytes(&self) -> u64 {
        (self.committed..self.next).bytes()
    }

    pub fn oldest(&self) -> Option<&Pending<W>> {
        self.pending.front()
    }

    pub fn newest(&self) -> Option<&Pending<W>> {
        self.pending.back()
    }

    pub fn records(&self) -> impl Iterator<Item = &Record> {
        self.pending.iter().map(|pending| &pending.record)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Pending<W>> {
        self.pending.iter_mut()
    }

    /// Whether any record in the queue speaks of these sectors.
    pub fn overlaps(&self, range: &Range<Sector>) -> bool {
        self.records().any(|record| record.meta().range.overlap(range).is_some())
    }

    /// Adds the record at [`Self::next`]. The caller then sends and stores it.
    pub fn push(&mut self, record: Record, waiter: W, now: Time) -> &mut Pending<W> {
        assert_eq!(record.seqs().start, self.next, "the log has no gaps");
        self.next = record.seqs().end;
        assert!(
            self.next - self.committed <= UNCOMMITTED_LIMIT_SECTORS,
            "a void must cover the tail"
        );
        if self.pending.is_empty() {
            // That rewinds the ring, which a surge may have made far larger than the processor's cache.
            self.pending.clear();
        }
        let (local, nobody) = (LocalCopy::Missing, MemberSet::default());
        self.pending.push_back_mut(Pending {
            record,
            waiter,
            appended_at: now,
            local,
            sent: nobody,
            acknowledged: nobody,
            journaled: false,
        })
    }

    fn within(&mut self, seqs: &Range<Seq>) -> impl Iterator<Item = &mut Pending<W>> {
        let first = self.pending.partition_point(|it| it.record.seqs().start < seqs.start);
        self.pending.range_mut(first..).take_while(|it| it.record.seqs().end <= seqs.end)
    }

    /// Returns when the first of those records was appended, unless all have committed.
    pub fn mark_local(&mut self, seqs: &Range<Seq>, local: LocalCopy) -> Option<Time> {
        self.within(seqs).fold(None, |first, pending| {
            pending.local = local;
            first.or(Some(pending.appended_at))
        })
    }

    pub fn mark_acknowledged(&mut self, seqs: &Range<Seq>, by: MemberSet) {
        self.within(seqs).for_each(|pending| pending.acknowledged = pending.acknowledged.with(by));
    }

    pub fn mark_journaled(&mut self, seqs: &Range<Seq>) {
        self.within(seqs).for_each(|pending| pending.journaled = true);
    }

    /// Stops counting a member's acknowledgements of the records that have not committed.
    pub fn forget(&mut self, member: MemberSet) {
        for pending in &mut self.pending {
            pending.sent = pending.sent.without(member);
            pending.acknowledged = pending.acknowledged.without(member);
        }
    }

    /// Commits the oldest record if it is safe.
    pub fn pop_committed(&mut self, quorum: Quorum) -> Option<Pending<W>> {
        let done = self.pending.pop_front_if(|it| {
            !self.frozen && it.is_safe(quorum) && self.to_wake.is_none_or(|all| it.has_reached(all))
        })?;
        (self.committed, self.to_wake) = (done.record.seqs().end, None);
        Some(done)
    }

    /// Sets the members that must all have the next record to commit. See [`crate::Entry::idle_at`].
    pub fn set_members_to_wake(&mut self, members: Option<MemberSet>) {
        self.to_wake = members;
    }

    /// Whether the next record to commit needs every member.
    pub fn must_wake_members(&self) -> bool {
        self.to_wake.is_some()
    }

    /// Nothing more commits, because the epoch is being closed at the commit point.
    pub fn freeze(&mut self) {
        self.frozen = true;
    }

    /// When the oldest record was last sent to all of its mirrors.
    pub fn last_sent_at(&self) -> Option<Time> {
        self.oldest().map(|oldest| oldest.appended_at.max(self.resent_at))
    }

    /// Takes every record that has not been acknowledged for lost, so that it is sent again.
    pub fn mark_unsent(&mut self, now: Time) {
        self.resent_at = now;
        self.pending.iter_mut().for_each(|pending| pending.sent = pending.acknowledged);
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::record::{Header, Kind, RecordMeta};
    use tandem_log::{DiskId, Epoch};

    use super::*;

    const TWO_COPIES: Quorum = Quorum { copies: 2, own_flash_counts: true };
    const A: MemberSet = MemberSet::of(0);
    const B: MemberSet = MemberSet::of(1);
    const FIRST: Range<Seq> = Seq(10)..Seq(11);
    const BOTH: Range<Seq> = Seq(10)..Seq(12);

    fn two_records() -> CommitQueue<u32> {
        let mut queue = CommitQueue::new(Seq(10));
        for waiter in [1, 2] {
            let meta = RecordMeta::new(queue.next(), Kind::Zero, Sector(0)..Sector(8), 512);
            let header = Header { disk: DiskId(1), epoch: Epoch(1), committed: Seq(10), meta };
            queue.push(Record::new(header, &[]), waiter, Time(0));
        }
        queue
    }

    fn commit(queue: &mut CommitQueue<u32>, quorum: Quorum) -> Vec<u32> {
        std::iter::from_fn(|| queue.pop_committed(quorum)).map(|done| done.waiter).collect()
    }

    #[test]
    fn a_safe_record_waits_for_every_earlier_one() {
        let mut queue = two_records();
        queue.mark_local(&BOTH, LocalCopy::Durable);
        queue.mark_acknowledged(&(Seq(11)..Seq(12)), A);
        assert!(commit(&mut queue, TWO_COPIES).is_empty());
        queue.mark_acknowledged(&FIRST, A);
        assert_eq!((commit(&mut queue, TWO_COPIES), queue.committed()), (vec![1, 2], Seq(12)));
    }

    #[test]
    fn a_repeated_acknowledgement_is_one_copy_and_a_dropped_members_is_none() {
        let mut queue = two_records();
        queue.mark_acknowledged(&BOTH, A);
        queue.mark_acknowledged(&BOTH, A);
        assert!(commit(&mut queue, TWO_COPIES).is_empty());
        queue.forget(A);
        queue.mark_local(&BOTH, LocalCopy::Durable);
        assert!(commit(&mut queue, TWO_COPIES).is_empty());
    }

    #[test]
    fn a_copy_on_flash_that_no_longer_counts_is_made_up_by_another_mirror() {
        let (mut queue, flashless) =
            (two_records(), Quorum { own_flash_counts: false, ..TWO_COPIES });
        queue.mark_local(&BOTH, LocalCopy::Durable);
        queue.mark_acknowledged(&BOTH, A);
        queue.mark_acknowledged(&FIRST, B);
        assert_eq!(commit(&mut queue, flashless), [1]);
    }

    #[test]
    fn the_journal_alone_commits_a_record_unless_the_queue_is_frozen() {
        let mut queue = two_records();
        queue.mark_journaled(&FIRST);
        assert_eq!(commit(&mut queue, TWO_COPIES), [1]);
        queue.freeze();
        queue.mark_journaled(&BOTH);
        assert!(commit(&mut queue, TWO_COPIES).is_empty());
    }
}
