//! [`Log`]: the records that are on their way to a commit, the index of those that have committed, and the range locks.

mod index;
mod load;
mod locks;
mod members;
mod send_window;
mod write;

use std::cell::{Ref, RefCell};
use std::ops::Range;
use std::time::Duration;

use tandem_log::index::{Index, Piece};
use tandem_log::{SECTOR_BYTES, Sector, Seq};

pub use self::index::{NotLoaded, OwnerIndex};
pub use self::load::{discard_index, pause_between_steps};
use self::locks::Locks;
pub(super) use self::locks::{Lock, Mode};
pub use self::send_window::Unanswered;
pub(super) use self::write::{Waiter, WriteState};
use super::fetch::{Part, parts_in};
use super::{Claim, Owner};
use crate::rules::{Rule, holds};
use crate::task::{Alarm, Signal, yield_now};
use crate::write::admission::Admission;
use crate::write::commit_queue::CommitQueue;

/// How many pieces a walk looks at between rests.
const STRIDE: usize = 64;

/// One claim's log. Never hold what it lends across an `await`.
pub struct Log {
    writes: RefCell<WriteState>,
    index: RefCell<OwnerIndex>,
    locks: RefCell<Locks>,
    /// When the oldest record, or a write that waits to be admitted, next needs a look.
    alarm: Alarm,
    /// A write that waits may now be able to go.
    admissible: Signal,
}

impl Log {
    pub fn new(claim: &Claim) -> Self {
        Self {
            writes: WriteState::new(&claim.entry().spec, claim.node()).into(),
            index: RefCell::default(),
            locks: RefCell::default(),
            alarm: Alarm::new(&claim.node().clock),
            admissible: Signal::default(),
        }
    }

    pub fn writes(&self) -> Ref<'_, WriteState> {
        self.writes.borrow()
    }

    pub fn index(&self) -> Ref<'_, OwnerIndex> {
        self.index.borrow()
    }

    pub fn locks(&self) -> Ref<'_, Locks> {
        self.locks.borrow()
    }

    /// Sets the commit point of a log that has been inherited.
    pub fn start_at(&self, committed: Seq) {
        let commits = &mut self.writes.borrow_mut().commits;
        assert!(commits.oldest().is_none(), "nothing is appended before the epoch opens");
        *commits = CommitQueue::new(committed);
    }

    /// The claim's entry shows its epoch open.
    pub fn open(&self, claim: &Claim) {
        let entry = claim.entry();
        self.start_at(entry.committed);
        self.writes.borrow_mut().replicas.set_own_flash_listed(!entry.owner_is_flashless);
    }

    /// Lets no more records commit.
    pub fn freeze(&self) {
        self.writes.borrow_mut().commits.freeze();
    }

    /// Gives up the writes that have not been answered.
    pub fn take_admission(&self) -> Admission {
        std::mem::take(&mut self.writes.borrow_mut().admission)
    }

    /// A write that waits may now be able to go.
    pub fn resume_writes(&self) {
        self.admissible.notify();
    }

    pub fn set_hedge_after(&self, delay: Duration) {
        self.writes.borrow_mut().replicas.set_hedge_after(delay);
    }

    /// A read waits for records that are out of reach.
    pub fn note_stranded_read(&self, claim: &Claim) {
        self.writes.borrow_mut().timings.read_is_stranded(claim.node().now());
    }

    /// Returns the old index. A large one should go to [`discard_index`].
    pub fn replace_index(&self, index: OwnerIndex) -> OwnerIndex {
        self.index.replace(index)
    }

    /// Leaves an index that knows nothing.
    pub fn take_index(&self) -> OwnerIndex {
        self.index.take()
    }

    /// Makes the index look to the array for a range that has been written through.
    pub fn forget_range(&self, owner: &Owner, range: &Range<Sector>) {
        let forget = |index: &mut Index| index.set(range.clone(), None);
        match holds(Rule::FollowWriteThroughs) {
            true => self.change_index(owner, range, forget),
            false => self.index.borrow_mut().change(range, forget),
        }
    }

    pub async fn admit_in_steps(&self, owner: &Owner) {
        loop {
            let has_more = owner.write_path().admit_step();
            if has_more { yield_now().await } else { self.admissible.next().await }
        }
    }

    pub async fn chase_late_records(&self, owner: &Owner) {
        loop {
            self.alarm.rung().await;
            let mut path = owner.write_path();
            path.chase_oldest();
            path.admit_soon();
        }
    }

    pub async fn writes_finished(&self, claim: &Claim) {
        claim
            .progress()
            .until(|| {
                self.writes.borrow().commits.oldest().is_none() && self.locks.borrow().is_quiet()
            })
            .await;
    }

    pub fn committed(&self) -> Seq {
        self.writes.borrow().commits.committed()
    }

    /// Every change to the index goes through here, so that a migration's destination hears of it.
    pub fn change_index(&self, owner: &Owner, range: &Range<Sector>, change: impl Fn(&mut Index)) {
        self.index.borrow_mut().change(range, change);
        owner.reader.note_change(range);
        owner.handover.note_change(range);
    }

    /// Whether a takeover could replay something over this range.
    pub fn is_logged(&self, claim: &Claim, range: &Range<Sector>) -> bool {
        let (index, watermark) = (self.index.borrow(), claim.watermark());
        self.is_being_logged(range)
            || match index.look_up(range) {
                Ok(mut pieces) => pieces.any(|it| it.version.is_logged(watermark)),
                Err(NotLoaded) => holds(Rule::SupersedeUnloaded),
            }
    }

    /// Whether a record that has yet to commit overlaps this range.
    pub fn is_being_logged(&self, range: &Range<Sector>) -> bool {
        self.writes.borrow().commits.overlaps(range)
    }

    /// The next few pieces from `from` on, which it moves past them.
    pub async fn stride(&self, from: &mut Sector) -> Option<Vec<Piece>> {
        yield_now().await;
        let index = self.loaded_index();
        let pieces: Vec<_> = index.pieces(index.window(*from)?).take(STRIDE).collect();
        *from = pieces.last()?.range.end;
        Some(pieces)
    }

    /// A takeover may have adopted a write that is about to be repeated. Whoever saw it now could
    /// overwrite it, and see it come back.
    pub fn is_in_doubt(&self, range: &Range<Sector>) -> bool {
        self.writes.borrow().admission.is_in_doubt(range) && holds(Rule::RepeatBeforeReads)
    }

    /// What the index says of a range now. The caller has waited until the index knows the range.
    pub fn parts(&self, range: &Range<Sector>) -> Vec<Part> {
        parts_in(&self.index.borrow(), range)
    }

    pub fn dirty_zero_bytes(&self) -> u64 {
        self.index.borrow().whole().map_or(0, |it| it.dirty_zero_sectors()) * SECTOR_BYTES
    }

    pub fn dirty_data_bytes(&self) -> u64 {
        let index = self.index.borrow();
        index.whole().map_or(0, |it| it.dirty_sectors() - it.dirty_zero_sectors()) * SECTOR_BYTES
    }
}
