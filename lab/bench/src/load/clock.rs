//! The time that a run's threads share, in seconds from its start.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

pub(super) struct Clock {
    start: OnceLock<Instant>,
    /// The bits of an `f64`.
    end: AtomicU64,
}

impl Clock {
    pub fn new() -> Self {
        Self { start: OnceLock::new(), end: f64::INFINITY.to_bits().into() }
    }

    /// The first call starts the clock.
    pub fn now(&self) -> f64 {
        self.start.get_or_init(Instant::now).elapsed().as_secs_f64()
    }

    /// When requests stop falling due. It is infinite until somebody calls `stop`.
    pub fn end(&self) -> f64 {
        f64::from_bits(self.end.load(Ordering::Relaxed))
    }

    pub fn stop(&self) {
        // Positive floats are ordered as their bits are.
        self.end.fetch_min(self.now().to_bits(), Ordering::Relaxed);
    }
}
