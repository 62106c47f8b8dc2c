//! A host's flash: what is on it, and the order in which operations reach it.

pub mod device;
mod format;
mod open;
mod superblock;
#[cfg(test)]
pub mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
pub use format::is_blank;
pub use open::{FlashError, Medium};
pub use superblock::{SEGMENTS_OFFSET, Superblock, length};
use tandem_protocol::{FlashFailed, FlashOp, OpId, Time, Urgency};

use self::device::{Completion, Device, MAX_IN_FLIGHT, Ticket};
use crate::clock;

/// The background work that a guest's operation may find ahead of it in the device.
const BACKGROUND_WINDOW_BYTES: u64 = 256 << 10;
/// What even the smallest operation counts for in that window.
const OPERATION_BYTES: u64 = 8 << 10;
const MAX_GUEST_IN_FLIGHT: usize =
    MAX_IN_FLIGHT - (BACKGROUND_WINDOW_BYTES / OPERATION_BYTES) as usize;

/// Operations on their way to the device and back. The host bounds how many it asks for.
pub struct Flash {
    device: Box<dyn Device>,
    latency: Duration,
    guest: VecDeque<(OpId, FlashOp)>,
    guest_in_flight: usize,
    background: VecDeque<(OpId, FlashOp)>,
    background_bytes: u64,
    submitted: bool,
    /// Done by the device, and waiting out the injected latency. The earliest due is first.
    finished: VecDeque<Completion>,
    failures: u64,
}

impl Flash {
    /// No operation will complete in less than `latency`.
    pub fn new(device: Box<dyn Device>, latency: Duration) -> Self {
        Self {
            device,
            latency,
            guest: VecDeque::new(),
            guest_in_flight: 0,
            background: VecDeque::new(),
            background_bytes: 0,
            submitted: true,
            finished: VecDeque::new(),
            failures: 0,
        }
    }

    /// Takes an operation, without starting it.
    pub fn enqueue(&mut self, op: OpId, urgency: Urgency, request: FlashOp) {
        match urgency {
            Urgency::Guest => self.guest.push_back((op, request)),
            Urgency::Background => self.background.push_back((op, request)),
        }
    }

    /// Starts the operations that guests are waiting for.
    pub fn start_urgent(&mut self) {
        while self.guest_in_flight < MAX_GUEST_IN_FLIGHT
            && let Some((op, request)) = self.guest.pop_front()
        {
            self.guest_in_flight += 1;
            self.start(op, Urgency::Guest, request);
        }
        self.submitted = self.device.submit();
        self.reap();
    }

    /// Spends a few microseconds on background operations. Returns whether any could go on.
    pub fn step_background(&mut self) -> bool {
        let mut progress = false;
        if self.background_bytes < BACKGROUND_WINDOW_BYTES
            && let Some((op, request)) = self.background.pop_front()
        {
            let len = self.start(op, Urgency::Background, request);
            self.background_bytes += len.max(OPERATION_BYTES);
            self.submitted = self.device.submit();
            progress = true;
        }
        progress |= self.device.step();
        progress | self.reap()
    }

    /// The next operation that is complete at `now`.
    pub fn next_done(&mut self, now: Time) -> Option<(OpId, Result<Bytes, FlashFailed>)> {
        self.reap();
        let (ticket, result) = self.finished.pop_front_if(|(ticket, _)| ticket.due <= now)?;
        let result = result.map_err(|error| {
            self.failures += 1;
            if self.failures.is_power_of_two() {
                tracing::error!(%error, self.failures, "a flash operation failed");
            }
            FlashFailed
        });
        Some((ticket.op, result))
    }

    /// When the loop must next come here, even if the device does not wake it.
    pub fn deadline(&self) -> Option<Time> {
        let can_start = !self.guest.is_empty() && self.guest_in_flight < MAX_GUEST_IN_FLIGHT;
        if can_start || !self.submitted {
            return Some(Time(0));
        }
        self.finished.front().map(|(ticket, _)| ticket.due)
    }

    /// Returns the operation's length.
    fn start(&mut self, op: OpId, urgency: Urgency, mut request: FlashOp) -> u64 {
        let (offset, len) = match &mut request {
            FlashOp::Read { offset, len } => (offset, *len),
            FlashOp::Write { offset, data } => (offset, data.len() as u64),
        };
        *offset += SEGMENTS_OFFSET;
        self.device.start(Ticket { op, urgency, len, due: clock::now() + self.latency }, request);
        len
    }

    /// Returns whether anything had finished.
    fn reap(&mut self) -> bool {
        let before = self.finished.len();
        while let Some((ticket, result)) = self.device.reap() {
            match ticket.urgency {
                Urgency::Guest => self.guest_in_flight -= 1,
                Urgency::Background => self.background_bytes -= ticket.len.max(OPERATION_BYTES),
            }
            let place = self.finished.partition_point(|(other, _)| other.due <= ticket.due);
            self.finished.insert(place, (ticket, result));
        }
        self.finished.len() > before
    }
}
