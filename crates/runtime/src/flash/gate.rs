//! Keeps large operations from queueing at a drive, where a small write would wait behind them all.
//!
//! While a drive gets small writes, each large operation waits until the drive has finished the others.
//! Some drives need many at once to be fast, so it waits no longer than it would take at a modest rate.
//! See journal/mixed-traffic.md.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tandem_protocol::Time;

use crate::pacing::Lately;

/// A drive with less than this of large operations is about to finish them.
const CLEAR_BYTES: u64 = 24 << 10;

/// What all shards know of one drive.
#[derive(Default)]
pub struct Gate {
    pub small_writes: Lately,
    large_bytes: AtomicU64,
}

impl Gate {
    /// Whether a large operation may start without waiting.
    pub fn is_open(&self, now: Time) -> bool {
        !self.small_writes.is_recent(now) || self.large_bytes.load(Relaxed) < CLEAR_BYTES
    }

    pub fn enter(&self, bytes: u64) {
        self.large_bytes.fetch_add(bytes, Relaxed);
    }

    pub fn leave(&self, bytes: u64) {
        self.large_bytes.fetch_sub(bytes, Relaxed);
    }
}

/// How long an operation may be kept at the head of its queue.
pub fn longest_wait(bytes: u64, is_read: bool) -> Duration {
    let rate = if is_read { tandem_log::trial::knob('g', 0) } else { tandem_log::trial::knob('G', 0) };
    Duration::from_nanos((bytes * 1000).checked_div(rate).unwrap_or(0))
}
