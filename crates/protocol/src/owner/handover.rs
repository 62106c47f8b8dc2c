//! What a migration's source keeps for its destination. `crate::migration::source` answers the requests.

use std::cell::{Cell, RefCell};
use std::ops::Range;

use rangemap::RangeSet;
use tandem_log::Sector;
use tandem_log::record::SECTOR_LIMIT;

use crate::Time;
use crate::limits::FOLLOWER_TIMEOUT;
use crate::message::Step;
use crate::task::OnDrop;

/// Bounds the forwarded reads in progress, whatever the destination asks for.
const FORWARDED_READS_AT_ONCE: u32 = 256;

/// One claim's side of a migration to another host.
#[derive(Default)]
pub struct Handover {
    follower: RefCell<Option<Follower>>,
    /// How many reads it is doing for the destination.
    forwarded_reads: Cell<u32>,
}

/// How far the destination has followed the index.
struct Follower {
    /// The ranges whose index entries the destination has yet to be sent.
    changed: RangeSet<Sector>,
    /// Identifies the last reply, which the next request must name. `None` while a reply is being
    /// made.
    step: Option<Step>,
    asked: Time,
}

impl Handover {
    pub fn is_followed(&self) -> bool {
        self.follower.borrow().is_some()
    }

    /// The destination asks for the whole index. Returns whether none was following before.
    pub fn begin(&self, now: Time) -> bool {
        let changed = [Sector(0)..SECTOR_LIMIT].into_iter().collect();
        self.follower.replace(Some(Follower { changed, step: None, asked: now })).is_none()
    }

    /// The destination asks for what follows a reply. Returns whether that was the last one.
    pub fn resume(&self, after: Step) -> bool {
        let mut follower = self.follower.borrow_mut();
        follower.as_mut().is_some_and(|it| it.step.take_if(|step| *step == after).is_some())
    }

    /// Has `make` take the reply that `step` names out of the unsent ranges. The result is `None` if the
    /// request is out of date: while it waited, the destination may have begun again and had a reply.
    pub fn reply<T>(
        &self,
        step: Step,
        now: Time,
        make: impl FnOnce(&mut RangeSet<Sector>) -> T,
    ) -> Option<T> {
        let mut follower = self.follower.borrow_mut();
        let follower = follower.as_mut().filter(|follower| follower.step.is_none())?;
        (follower.step, follower.asked) = (Some(step), now);
        Some(make(&mut follower.changed))
    }

    /// Must be told of every change to the index.
    #[inline]
    pub(super) fn note_change(&self, range: &Range<Sector>) {
        if let Some(follower) = &mut *self.follower.borrow_mut() {
            follower.changed.insert(range.clone());
        }
    }

    /// The migration is over.
    pub(super) fn forget(&self) {
        self.follower.take();
    }

    /// Stops collecting changes, which would pile up for ever if the destination had
    /// died. A destination that returns copies the whole index again.
    pub(super) fn forget_if_quiet(&self, now: Time) {
        self.follower.borrow_mut().take_if(|it| now - it.asked > FOLLOWER_TIMEOUT);
    }

    /// Counts a forwarded read for as long as the result lives, unless there are too many.
    pub fn admit_read(&self) -> Option<impl Sized> {
        let running = &self.forwarded_reads;
        assert!(running.get() <= FORWARDED_READS_AT_ONCE);
        (running.get() < FORWARDED_READS_AT_ONCE).then(|| {
            running.update(|count| count + 1);
            OnDrop(|| running.update(|count| count - 1))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_all(handover: &Handover, step: u64) -> Option<Vec<Range<Sector>>> {
        handover.reply(Step(step), Time(0), |it| std::mem::take(it).into_iter().collect())
    }

    #[test]
    fn a_destination_gets_each_change_once_and_must_name_the_last_reply() {
        let handover = Handover::default();
        assert!(handover.begin(Time(0)));
        assert_eq!(take_all(&handover, 1), Some(vec![Sector(0)..SECTOR_LIMIT]));
        handover.note_change(&(Sector(8)..Sector(16)));
        assert!(!handover.resume(Step(2)));
        assert_eq!(take_all(&handover, 2), None);
        assert!(handover.resume(Step(1)));
        assert!(!handover.resume(Step(1)));
        assert_eq!(take_all(&handover, 2), Some(vec![Sector(8)..Sector(16)]));
    }

    #[test]
    fn a_quiet_destination_is_forgotten() {
        let handover = Handover::default();
        handover.begin(Time(0));
        handover.forget_if_quiet(Time(0) + FOLLOWER_TIMEOUT);
        assert!(handover.is_followed());
        handover.forget_if_quiet(Time(1) + FOLLOWER_TIMEOUT);
        assert!(!handover.is_followed());
    }

    #[test]
    fn forwarded_reads_are_bounded() {
        let handover = Handover::default();
        let mut reads = Vec::from_iter((0..1000).map_while(|_| handover.admit_read()));
        assert_eq!(reads.len(), FORWARDED_READS_AT_ONCE as usize);
        reads.pop();
        assert!(handover.admit_read().is_some());
    }
}
