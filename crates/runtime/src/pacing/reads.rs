//! Small reads give way to small writes.
//!
//! Half of a surge is reads. A write passes through a shard four times, and would wait for them each time.
//! A read has its flash's time to hide a wait in. So the steps of reads are put off until a turn has nothing
//! to do for a write, or until they have waited long enough. See journal/writes-first.md.

use std::collections::VecDeque;
use std::time::Duration;

use tandem_protocol::{Event, GuestOp, GuestRequest, Time};

/// No step of a read is put off for longer.
const PATIENCE: Duration = Duration::from_micros(300);

/// The events that begin and finish reads, oldest first. To the host, their wait is the guest's or the flash's.
#[derive(Default)]
pub struct ReadSteps(VecDeque<(Time, Event)>);

impl ReadSteps {
    /// Keeps an event if it is a step of a read, and gives any other back.
    pub fn put_off(&mut self, now: Time, event: Event) -> Option<Event> {
        match &event {
            Event::Guest(GuestRequest { op: GuestOp::Read { .. }, .. }) => {}
            Event::FlashDone { result: Ok(data), .. } if !data.is_empty() => {}
            _ => return Some(event),
        }
        self.0.push_back((now + PATIENCE, event));
        None
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_overdue(&self, now: Time) -> bool {
        self.0.front().is_some_and(|(due, _)| *due <= now)
    }

    pub fn next(&mut self) -> Option<Event> {
        self.0.pop_front().map(|(_, event)| event)
    }
}
