//! Small reads give way to small writes.
//!
//! Half of a surge is reads. A write passes through a shard four times, and would wait for them each time.
//! So the steps of reads are put off until a turn has nothing to do for a write. A flood of writes leaves no
//! such turn, so reads also earn steps from it. See journal/writes-first.md.

use std::collections::VecDeque;

use tandem_protocol::{Event, GuestOp, GuestRequest};

/// Reads earn a step for this many other events. A write is three events, and a read two steps.
const EVENTS_PER_STEP: usize = 8;

/// The events that begin and finish reads, oldest first. To the host, their wait is the guest's or the flash's.
#[derive(Default)]
pub struct ReadSteps {
    waiting: VecDeque<Event>,
    /// The other events that have yet to earn a step.
    events: usize,
}

impl ReadSteps {
    /// Keeps an event if it is a step of a read, and gives any other back.
    pub fn put_off(&mut self, event: Event) -> Option<Event> {
if tandem_log::knob!("X_OFF",0)==1 {return Some(event)} match &event {
            Event::Guest(GuestRequest { op: GuestOp::Read { .. }, .. }) => {}
            Event::FlashDone { result: Ok(data), .. } if !data.is_empty() => {}
            _ => return Some(event),
        }
        self.waiting.push_back(event);
        None
    }

    /// How many steps reads may take after a turn's other `events`.
    pub fn earn(&mut self, events: usize) -> usize {
        let events = self.events + events;
        self.events = events % tandem_log::knob!("X_SHARE",8) as usize;
        events / tandem_log::knob!("X_SHARE",8) as usize
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn next(&mut self) -> Option<Event> {
        self.waiting.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tandem_protocol::{FlashFailed, OpId};

    use super::*;

    #[test]
    fn only_flash_that_has_read_something_waits_and_keeps_its_order() {
        let mut reads = ReadSteps::default();
        let results = [Ok("a".into()), Ok(Bytes::new()), Err(FlashFailed), Ok("b".into())];
        let op = |event| match event {
            Event::FlashDone { op, .. } => op.0,
            _ => unreachable!(),
        };
        let events =
            (0..).zip(results).map(|(op, result)| Event::FlashDone { op: OpId(op), result });
        assert_eq!(Vec::from_iter(events.filter_map(|it| reads.put_off(it)).map(op)), [1, 2]);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| reads.next()).map(op)), [0, 3]);
    }

    #[test]
    fn reads_earn_as_much_from_many_short_turns_as_from_one_long_one() {
        let mut reads = ReadSteps::default();
        assert_eq!((0..80).map(|_| reads.earn(1)).sum::<usize>(), 10);
        assert_eq!(reads.earn(80), 10);
    }
}
