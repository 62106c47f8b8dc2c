//! How much all of a shard's disks may have on its way to their mirrors.
//!
//! Each disk has a window of its own too, but dozens of those are more than a slow link can queue.

use std::rc::Rc;
use std::time::Duration;

use crate::Shard;
use crate::limits::{SEND_RESERVE_BYTES, SEND_WINDOW_BYTES, SHARD_STAGING_WINDOW_BYTES};

/// What is sent. Each has its own window.
#[derive(Clone, Copy)]
pub enum Traffic {
    Records,
    Drafts,
}

/// The time for a byte on a link of 1 Gbit/s that also carries hedges and destage.
const NANOSECONDS_PER_BYTE: u64 = 40;

/// One disk's part in the shard's window. Dropping it frees that part.
pub struct SendWindow {
    shard: Rc<Shard>,
    traffic: Traffic,
    counted_bytes: u64,
}

impl SendWindow {
    pub fn new(shard: Rc<Shard>, traffic: Traffic) -> Self {
        Self { shard, traffic, counted_bytes: 0 }
    }

    /// Whether a disk that has `own_bytes` on their way may send more. One that may not is sure to
    /// get an answer for some of its own, so no other disk has to wake it.
    pub fn has_room(&self, own_bytes: u64) -> bool {
        let others_bytes =
            self.shard.unanswered_bytes[self.traffic as usize].get() - self.counted_bytes;
        let (reserve_bytes, window_bytes) = match self.traffic {
            Traffic::Records => (SEND_RESERVE_BYTES, SEND_WINDOW_BYTES),
            Traffic::Drafts => (1, SHARD_STAGING_WINDOW_BYTES),
        };
        own_bytes < reserve_bytes || others_bytes + own_bytes < window_bytes
    }

    /// How long a record may just be waiting behind the shard's others. Sending it again sooner, or
    /// to the array journal, would only add to the queue that made it late.
    pub fn queueing_time(&self) -> Duration {
        let bytes: u64 = self.shard.unanswered_bytes.iter().map(std::cell::Cell::get).sum();
        Duration::from_nanos(bytes * NANOSECONDS_PER_BYTE)
    }

    /// Tells the other disks how much this one has on its way now.
    pub fn set(&mut self, own_bytes: u64) {
        self.shard.unanswered_bytes[self.traffic as usize]
            .update(|all| all - self.counted_bytes + own_bytes);
        self.counted_bytes = own_bytes;
    }
}

impl Drop for SendWindow {
    fn drop(&mut self) {
        self.set(0);
    }
}
