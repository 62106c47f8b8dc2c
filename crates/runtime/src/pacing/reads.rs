//! Small reads give way to small writes.
//!
//! Half of a surge is reads. A write passes through a shard four times, and would wait for them each time.
//! So the steps of reads are put off until a turn has nothing to do for a write. A flood of writes leaves no
//! such turn, so reads also earn steps from it. See journal/writes-first.md.

use std::collections::VecDeque;

use tandem_protocol::{Event, GuestOp, GuestRequest};

/// Reads earn a step for this many other events. A write is three events, and a read two steps.
const EVENTS_PER_STEP: usize = 8;
/// No more steps than this are left over from a turn. A longer backlog would fill its guest's queue, where
/// writes would then wait, and a shard that has caught up with writes makes no batches of them.
const MOST_PUT_OFF: usize = 8;

/// The events that begin and finish reads. To the host, their wait is the guest's or the flash's.
#[derive(Default)]
pub struct ReadSteps {
    /// These go first. Otherwise a backlog would all be begun, and fill its disk's window at the flash.
    finishing: VecDeque<Event>,
    /// The disks take turns, so that one's deep queue holds up no other. None is empty.
    beginning: VecDeque<VecDeque<GuestRequest>>,
    /// Empty queues, kept for their memory.
    spare: Vec<VecDeque<GuestRequest>>,
    /// The other events that have yet to earn a step.
    events: usize,
}

impl ReadSteps {
    /// Keeps an event if it is a step of a read, and gives any other back.
    pub fn put_off(&mut self, event: Event) -> Option<Event> {
        match event {
            Event::Guest(read @ GuestRequest { op: GuestOp::Read { .. }, .. }) => {
                match self.beginning.iter_mut().rfind(|it| it[0].disk == read.disk) {
                    Some(queue) => queue.push_back(read),
                    None => {
                        let mut queue = self.spare.pop().unwrap_or_default();
                        queue.push_back(read);
                        self.beginning.push_back(queue);
                    }
                }
            }
            Event::FlashDone { result: Ok(ref data), .. } if !data.is_empty() => {
                self.finishing.push_back(event);
            }
            _ => return Some(event),
        }
        None
    }

    /// How many steps reads may take after a turn's other `events`.
    pub fn earn(&mut self, events: usize) -> usize {
        let events = self.events + events;
        self.events = events % EVENTS_PER_STEP;
        let waiting =
            self.finishing.len() + self.beginning.iter().map(VecDeque::len).sum::<usize>();
        (events / EVENTS_PER_STEP).max(waiting.saturating_sub(tandem_log::knob!("X_K",8) as usize))
    }

    pub fn is_empty(&self) -> bool {
        self.finishing.is_empty() && self.beginning.is_empty()
    }

    pub fn next(&mut self) -> Option<Event> {
        self.finishing.pop_front().or_else(|| {
            let mut queue = self.beginning.pop_front()?;
            let read = queue.pop_front();
            if queue.is_empty() {
                self.spare.push(queue)
            } else {
                self.beginning.push_back(queue)
            }
            read.map(Event::Guest)
        })
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tandem_log::DiskId;
    use tandem_protocol::{FlashFailed, Generation, GuestId, OpId, Time};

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
    fn a_read_that_has_its_data_goes_first_and_then_disks_take_turns() {
        let mut reads = ReadSteps::default();
        for (id, disk) in (1..).zip([7, 7, 7, 8, 9, 8]) {
            let (id, disk, op) = (GuestId(id), DiskId(disk), GuestOp::Read { offset: 0, len: 512 });
            let read = GuestRequest { id, disk, generation: Generation(1), seen: Time(0), op };
            assert!(reads.put_off(Event::Guest(read)).is_none());
        }
        reads.put_off(Event::FlashDone { op: OpId(0), result: Ok("a".into()) });
        let order = std::iter::from_fn(|| reads.next()).map(|event| match event {
            Event::Guest(read) => read.id.0,
            _ => 0,
        });
        assert_eq!(Vec::from_iter(order), [0, 1, 4, 5, 2, 6, 3]);
        assert!(reads.is_empty());
    }

    #[test]
    fn only_a_short_backlog_outlasts_a_turn() {
        let mut reads = ReadSteps::default();
        for count in 1..100usize {
            reads.put_off(Event::FlashDone { op: OpId(0), result: Ok("a".into()) });
            assert_eq!(reads.earn(0), count.saturating_sub(MOST_PUT_OFF));
        }
    }

    #[test]
    fn reads_earn_as_much_from_many_short_turns_as_from_one_long_one() {
        let mut reads = ReadSteps::default();
        assert_eq!((0..80).map(|_| reads.earn(1)).sum::<usize>(), 10);
        assert_eq!(reads.earn(80), 10);
    }
}
