//! A host's flash: what is on it, and the order in which operations reach it.

pub mod deadline;
pub mod device;
mod drives;
mod error;
mod foreign;
mod format;
mod ledger;
mod marks;
mod open;
mod physical;
mod purpose;
mod set;
mod superblock;
#[cfg(test)]
pub mod tests;
mod tombstone;
mod watch;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
pub use deadline::{EXTEND_START_BY_MICROS, EXTEND_START_EVERY};
pub use drives::{Drives, MakeDevice};
pub use error::FlashError;
pub use format::is_blank;
pub use ledger::LedgerImage;
pub use open::{FlashContents, Medium, examine_flash, ready_flash};
pub use physical::{Unprotected, why_unprotected};
pub use set::{AddOptions, DriveSlot, FlashKeeper, MountNote, Opener};
pub use superblock::{SEGMENTS_OFFSET, Superblock};
use tandem_protocol::{FlashFailed, FlashOp, OpId, SMALL_REQUEST_BYTES, Time, Urgency};
pub use watch::{Request, Watch};

use self::device::{Completion, Device, MAX_IN_FLIGHT, Ticket};
use crate::clock;

/// The background work that a guest's operation may find ahead of it in the device.
const BACKGROUND_WINDOW_BYTES: u64 = 256 << 10;
/// The same for each of guests' writes, their small reads and their large reads.
const GUEST_WINDOW_BYTES: u64 = 2 << 20;
/// While there are small writes, no more of large reads than this, or than one operation, is at the
/// device. The same goes for background work.
const PACED_WINDOW_BYTES: u64 = 32 << 10;
/// Yet each may always go at this pace, which is 1 GB/s. A device that works on many operations at once
/// has no queue then, and one slow operation does not hold up the others.
const PACE_NANOS_PER_BYTE: u64 = 1;
/// After a small write, more are expected for this long.
const SMALL_WRITES_LAST: Duration = Duration::from_millis(1);
/// The record of a small write is no longer, whatever the sector size.
const SMALL_WRITE_BYTES: u64 = SMALL_REQUEST_BYTES + (4 << 10);
/// What even the smallest operation counts for in a window.
const OPERATION_BYTES: u64 = 8 << 10;
/// Guests' reads start this much at a time, so that they hold up no write for long.
const READ_BATCH_BYTES: u64 = 64 << 10;
/// Their large reads start a slice at a time.
const LARGE_READ_BATCH_BYTES: u64 = 128 << 10;
/// Their writes start this much at a time, which in memory is about ten microseconds of copying.
const WRITE_BATCH_BYTES: u64 = 192 << 10;

const _: () = assert!(
    (BACKGROUND_WINDOW_BYTES + 3 * GUEST_WINDOW_BYTES) / OPERATION_BYTES <= MAX_IN_FLIGHT as u64
);

/// Each class has a queue and a window of its own, so that none can crowd out another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    GuestWrite,
    GuestRead,
    LargeRead,
    Background,
}

struct Queue {
    waiting: VecDeque<(OpId, FlashOp)>,
    in_flight_bytes: u64,
    window_bytes: u64,
    /// Until then, an operation starts only if it fits in [`PACED_WINDOW_BYTES`].
    paced_until: Time,
}

impl Queue {
    fn new(window_bytes: u64) -> Self {
        Self { waiting: VecDeque::new(), in_flight_bytes: 0, window_bytes, paced_until: Time(0) }
    }

    /// When its next operation may start, unless that must wait for another to finish.
    fn next_start(&self) -> Option<Time> {
        let (_, next) =
            self.waiting.front().filter(|_| self.in_flight_bytes < self.window_bytes)?;
        let fits =
            self.in_flight_bytes == 0 || self.in_flight_bytes + length(next) <= PACED_WINDOW_BYTES;
        Some(if fits { Time(0) } else { self.paced_until })
    }
}

fn length(request: &FlashOp) -> u64 {
    let extent = request.extent();
    extent.end - extent.start
}

/// Operations on their way to the device and back. The host bounds how many it asks for.
pub struct Flash {
    device: Box<dyn Device>,
    latency: Duration,
    read_latency: Duration,
    /// By [`Class`].
    queues: [Queue; 4],
    submitted: bool,
    /// Given to the device since the host was last told.
    started: Vec<OpId>,
    /// Done by the device, and waiting out the injected latency. The earliest due is first.
    finished: VecDeque<Completion>,
    failures: u64,
    small_writes_until: Time,
    /// Reads the clock, which a test can replace.
    now: fn() -> Time,
}

impl Flash {
    /// No operation will complete in less than `latency`.
    pub fn new(device: Box<dyn Device>, latency: Duration) -> Self {
        let queues =
            [GUEST_WINDOW_BYTES, GUEST_WINDOW_BYTES, GUEST_WINDOW_BYTES, BACKGROUND_WINDOW_BYTES]
                .map(Queue::new);
        let (started, finished) = Default::default();
        let read_latency = latency.max(device.injected_read_latency());
        Self {
            device,
            latency,
            read_latency,
            queues,
            submitted: true,
            started,
            finished,
            failures: 0,
            small_writes_until: Time(0),
            now: clock::now,
        }
    }

    /// Takes an operation, without starting it.
    pub fn enqueue(&mut self, op: OpId, urgency: Urgency, request: FlashOp) {
        let class = match (urgency, &request) {
            (Urgency::Guest, FlashOp::Read { .. }) => Class::GuestRead,
            (Urgency::GuestBulk, FlashOp::Read { .. }) => Class::LargeRead,
            (Urgency::Guest | Urgency::GuestBulk, _) => Class::GuestWrite,
            (Urgency::Background, _) => Class::Background,
        };
        self.queues[class as usize].waiting.push_back((op, request));
    }

    /// Starts a bounded amount of the writes that guests are waiting for, and of their reads. If any
    /// are left, [`Self::deadline`] has passed.
    pub fn start_urgent(&mut self) {
        self.start(Class::GuestWrite, WRITE_BATCH_BYTES);
        self.start(Class::GuestRead, READ_BATCH_BYTES);
        self.device.submit();
        self.reap();
    }

    /// Starts a few microseconds' worth of guests' large reads. Returns whether any could start.
    pub fn start_large_reads(&mut self) -> bool {
        let started = self.start(Class::LargeRead, LARGE_READ_BATCH_BYTES);
        if started {
            self.device.submit();
            self.reap();
        }
        started
    }

    /// Spends a few microseconds on operations that are large or not urgent. Returns whether any
    /// could go on.
    pub fn step(&mut self) -> bool {
        let started = self.start(Class::Background, OPERATION_BYTES);
        self.device.submit();
        started | self.reap()
    }

    /// The operations that have left their queues for the device since this was last called.
    pub fn take_started(&mut self) -> impl Iterator<Item = OpId> {
        self.started.drain(..)
    }

    /// The next operation that is complete at `now`.
    pub fn next_done(&mut self, now: Time) -> Option<(OpId, Result<Bytes, FlashFailed>)> {
        if self.finished.front().is_none_or(|(ticket, _)| ticket.due > now) {
            self.reap();
        }
        let (ticket, result) = self.finished.pop_front_if(|(ticket, _)| ticket.due <= now)?;
        let result = result.map_err(|error| {
            self.failures += 1;
            // A drive that has been closed fails the last few probes, which is no news.
            if self.failures.is_power_of_two() && error.kind() != std::io::ErrorKind::NotFound {
                tracing::error!(%error, self.failures, "a flash operation failed");
            }
            FlashFailed
        });
        Some((ticket.op, result))
    }

    /// Has the device end the coming sleep when it finishes something. Returns false if it cannot.
    pub fn prepare_to_sleep(&mut self) -> bool {
        self.device.prepare_to_sleep()
    }

    /// When the loop must next come here, even if the device does not wake it.
    pub fn deadline(&self) -> Option<Time> {
        if !self.submitted {
            return Some(Time(0));
        }
        let next_due = self.finished.front().map(|(ticket, _)| ticket.due);
        self.queues.iter().filter_map(Queue::next_start).chain(next_due).min()
    }

    /// Starts operations until they count for `batch_bytes`. Returns whether there were any.
    fn start(&mut self, class: Class, batch_bytes: u64) -> bool {
        let (queue, mut started_bytes) = (&mut self.queues[class as usize], 0);
        while started_bytes < batch_bytes
            && let Some(at) = queue.next_start()
            && let now = (self.now)()
            && at <= now
            && let Some((op, mut request)) = queue.waiting.pop_front()
        {
            let len = length(&request);
            match class {
                Class::GuestWrite if len <= SMALL_WRITE_BYTES => {
                    self.small_writes_until = now + SMALL_WRITES_LAST;
                }
                Class::LargeRead | Class::Background if now < self.small_writes_until => {
                    queue.paced_until = now + Duration::from_nanos(len * PACE_NANOS_PER_BYTE);
                }
                _ => {}
            }
            let (FlashOp::Read { offset, .. }
            | FlashOp::Write { offset, .. }
            | FlashOp::WriteVectored { offset, .. }) = &mut request;
            *offset += SEGMENTS_OFFSET;
            started_bytes += len.max(OPERATION_BYTES);
            queue.in_flight_bytes += len.max(OPERATION_BYTES);
            self.started.push(op);
            let is_read = matches!(request, FlashOp::Read { .. });
            let latency = if is_read { self.read_latency } else { self.latency };
            let ticket = Ticket { op, class, len, due: now + latency };
            self.device.start(ticket, request);
        }
        started_bytes > 0
    }

    /// Returns whether anything had finished.
    fn reap(&mut self) -> bool {
        let before = self.finished.len();
        while let Some((ticket, result)) = self.device.reap() {
            self.queues[ticket.class as usize].in_flight_bytes -= ticket.len.max(OPERATION_BYTES);
            let place = self.finished.partition_point(|(other, _)| other.due <= ticket.due);
            self.finished.insert(place, (ticket, result));
        }
        // A finished write may have started a sync.
        self.submitted = self.device.submit();
        self.finished.len() > before
    }
}
