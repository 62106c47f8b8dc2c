//! The time that hosts' own code takes.
//!
//! A host's threads are one pool, since any of them can take bulk work. Guests' requests and the log's
//! writes go first, and repair, destage and the scrub get what is left. Work is charged where the driver
//! sees it, so the cost of a message is part of the request or the flash operation that it goes with.

use std::collections::BTreeMap;
use std::time::Duration;

use tandem_protocol::{FlashOp, Time, Urgency};

use super::agenda::Agenda;
use crate::{Ask, Node};

/// The processor time of one kind of work.
#[derive(Clone, Copy, Debug)]
struct Cost {
    nanos: u64,
    nanos_per_kib: u64,
}

/// A piece of work, with its bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Work {
    cost: Cost,
    bytes: u64,
    is_background: bool,
}

// lab/sim/README.md says how each was measured.
/// What an owner spends on a write beyond what its mirror does.
const GUEST_WRITE: Cost = Cost { nanos: 3900, nanos_per_kib: 1550 };
const GUEST_READ: Cost = Cost { nanos: 4400, nanos_per_kib: 700 };
/// Receiving, verifying and storing a new record.
const LOG_WRITE: Cost = Cost { nanos: 1950, nanos_per_kib: 775 };
/// Reading, verifying and sending old records.
const BACKGROUND_READ: Cost = Cost { nanos: 0, nanos_per_kib: 2875 };
/// Receiving, verifying and storing them.
const BACKGROUND_WRITE: Cost = Cost { nanos: 0, nanos_per_kib: 2875 };
const ARRAY_REQUEST: Cost = Cost { nanos: 25_000, nanos_per_kib: 0 };

impl Work {
    pub const ARRAY_REQUEST: Self = Self { cost: ARRAY_REQUEST, bytes: 0, is_background: true };

    pub fn of_guest(ask: &Ask) -> Self {
        let (cost, sectors) = match ask {
            Ask::Read(at) => (GUEST_READ, at.end - at.start),
            Ask::Write(at) => (GUEST_WRITE, at.end - at.start),
            Ask::Zero(_) | Ask::Status(..) | Ask::Flush | Ask::Arrive => (GUEST_WRITE, 0),
        };
        Self { cost, bytes: sectors * tandem_log::SECTOR_BYTES, is_background: false }
    }

    /// A guest's read has been charged already.
    pub fn of_flash(request: &FlashOp, urgency: Urgency) -> Option<Self> {
        let is_background = urgency == Urgency::Background;
        let cost = match (request, is_background) {
            (FlashOp::Read { .. }, false) => return None,
            (FlashOp::Read { .. }, true) => BACKGROUND_READ,
            (_, false) => LOG_WRITE,
            (_, true) => BACKGROUND_WRITE,
        };
        Some(Self { cost, bytes: request.extent().end - request.extent().start, is_background })
    }

    fn time(self) -> Duration {
        Duration::from_nanos(self.cost.nanos + self.cost.nanos_per_kib * self.bytes / 1024)
    }
}

/// A host's processors, in a world where code takes time.
#[derive(Clone, Copy, Debug)]
pub struct Processors {
    /// How many threads its data path has, the bulk thread included.
    pub threads: u32,
    /// How many times as long everything takes as it really does.
    pub slowdown: u32,
}

/// What each host has yet to do, and has done.
#[derive(Default)]
pub(crate) struct Workloads(BTreeMap<Node, Queues>);

#[derive(Default)]
struct Queues {
    guests_until: Time,
    all_until: Time,
    busy: Duration,
}

impl Workloads {
    /// Gives a host some work, and returns how long it is until that is done.
    pub fn charge(&mut self, node: Node, work: Work, agenda: &Agenda) -> Duration {
        let Some(Processors { threads, slowdown }) = agenda.speeds.processors else {
            return Duration::ZERO;
        };
        let (queues, time, now) =
            (self.0.entry(node).or_default(), work.time() * slowdown, agenda.now);
        let join =
            |until: &mut Time| std::mem::replace(until, now.max(*until) + time / threads) - now;
        queues.busy += time / threads;
        let behind_all = join(&mut queues.all_until);
        time + if work.is_background { behind_all } else { join(&mut queues.guests_until) }
    }

    /// For how long each host's threads have all been busy, added up.
    pub fn busy(&self) -> impl Iterator<Item = (Node, Duration)> {
        self.0.iter().map(|(node, queues)| (*node, queues.busy))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Speeds;

    #[test]
    fn background_work_waits_for_guests_and_guests_do_not_wait_for_it() {
        let processors = Some(Processors { threads: 2, slowdown: 10 });
        let agenda = Agenda::new(1, Speeds { processors, ..Speeds::default() });
        let work = |is_background| Work { is_background, ..Work::ARRAY_REQUEST };
        let (mut hosts, time) = (Workloads::default(), work(true).time() * 10);
        let waits =
            [true, false, false, true].map(|it| hosts.charge(Node(0), work(it), &agenda) - time);
        assert_eq!(waits, [0, 0, 1, 3].map(|halves| time / 2 * halves));
        assert_eq!(hosts.charge(Node(1), work(true), &agenda), time);
    }
}
