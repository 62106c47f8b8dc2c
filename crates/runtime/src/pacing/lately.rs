//! Whether any thread has lately met a small write, so that more are likely to follow.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tandem_protocol::Time;

/// A write counts as recent for between half of this and all of it.
const LASTS: Duration = Duration::from_millis(10);

/// It has a cache line to itself, and most calls only read that.
#[derive(Default)]
#[repr(align(128))]
pub struct Lately(AtomicU64);

impl Lately {
    pub fn note(&self, now: Time) {
        if self.0.load(Relaxed) < (now + LASTS / 2).0 {
            self.0.store((now + LASTS).0, Relaxed);
        }
    }

    pub fn is_recent(&self, now: Time) -> bool {
        now.0 < self.0.load(Relaxed)
    }
}
