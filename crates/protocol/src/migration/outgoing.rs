//! What an owner keeps track of for a migration's destination.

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

/// The destination gets the index in steps. Each request names the last reply, so a destination that
/// has missed one must start again, and can never lack a change without knowing it.
#[derive(Default)]
pub struct Outgoing {
    follower: RefCell<Option<Follower>>,
    forwarded_reads: Cell<u32>,
}

struct Follower {
    /// The ranges whose index entries the destination has yet to be sent.
    changed: RangeSet<Sector>,
    /// Identifies the last reply. `None` while a reply is being made.
    step: Option<Step>,
    asked: Time,
}

impl Outgoing {
    /// Whether a destination is copying the index.
    pub fn is_followed(&self) -> bool {
        self.follower.borrow().is_some()
    }

    pub fn note_change(&self, range: &Range<Sector>) {
        if let Some(follower) = &mut *self.follower.borrow_mut() {
            follower.changed.insert(range.clone());
        }
    }

    pub fn stop_copy(&self) {
        self.follower.take();
    }

    /// Changes would pile up for ever if the destination had died. One that returns starts again.
    pub fn stop_copy_if_quiet(&self, now: Time) {
        self.follower.borrow_mut().take_if(|it| now - it.asked > FOLLOWER_TIMEOUT);
    }

    /// Takes a request for the whole index. Returns whether nobody was following it.
    pub(super) fn start_copy(&self, now: Time) -> bool {
        let changed = [Sector(0)..SECTOR_LIMIT].into_iter().collect();
        self.follower.replace(Some(Follower { changed, step: None, asked: now })).is_none()
    }

    /// Takes a request for more. Returns whether it names the last reply, and is the first to do so.
    pub(super) fn continue_copy(&self, after: Step) -> bool {
        let mut follower = self.follower.borrow_mut();
        follower.as_mut().is_some_and(|it| it.step.take_if(|step| *step == after).is_some())
    }

    /// Lets `take` remove the changed ranges that a reply will carry. Returns `None` if the request is
    /// out of date, because the destination has started again and been sent a first step meanwhile.
    pub(super) fn reply<T>(
        &self,
        step: Step,
        now: Time,
        take: impl FnOnce(&mut RangeSet<Sector>) -> T,
    ) -> Option<T> {
        let mut follower = self.follower.borrow_mut();
        let follower = follower.as_mut().filter(|follower| follower.step.is_none())?;
        (follower.step, follower.asked) = (Some(step), now);
        Some(take(&mut follower.changed))
    }

    /// Counts a forwarded read for as long as the result lives. Returns `None` if too many are running.
    pub(super) fn begin_read(&self) -> Option<impl Sized> {
        let running = &self.forwarded_reads;
        (running.get() < FORWARDED_READS_AT_ONCE).then(|| {
            running.update(|count| count + 1);
            OnDrop(|| running.update(|count| count - 1))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reply(outgoing: &Outgoing, step: u64) -> Option<Vec<Range<Sector>>> {
        outgoing.reply(Step(step), Time::default(), |it| std::mem::take(it).into_iter().collect())
    }

    #[test]
    fn the_copy_goes_on_only_from_the_last_reply() {
        let (outgoing, change) = (Outgoing::default(), Sector(8)..Sector(16));
        assert!(outgoing.start_copy(Time::default()));
        assert_eq!(reply(&outgoing, 1), Some(vec![Sector(0)..SECTOR_LIMIT]));
        outgoing.note_change(&change);
        assert_eq!(reply(&outgoing, 2), None);
        assert_eq!([7, 1, 1].map(|it| outgoing.continue_copy(Step(it))), [false, true, false]);
        assert_eq!(reply(&outgoing, 2), Some(vec![change]));
    }

    #[test]
    fn a_quiet_destination_is_forgotten() {
        let outgoing = Outgoing::default();
        outgoing.start_copy(Time::default());
        outgoing.stop_copy_if_quiet(Time::default() + FOLLOWER_TIMEOUT);
        assert!(outgoing.is_followed());
        outgoing.stop_copy_if_quiet(Time::default() + FOLLOWER_TIMEOUT * 2);
        assert!(!outgoing.is_followed());
    }

    #[test]
    fn forwarded_reads_are_bounded() {
        let outgoing = Outgoing::default();
        let mut running: Vec<_> = std::iter::from_fn(|| outgoing.begin_read()).collect();
        assert_eq!(running.len(), FORWARDED_READS_AT_ONCE as usize);
        running.pop();
        assert!(outgoing.begin_read().is_some());
    }
}
