//! Measuring rates, and holding things to them.

use std::cell::Cell;
use std::time::Duration;

use crate::Time;

/// Spaces work out. A burst is let through after idle time.
#[derive(Default)]
pub struct Pacer {
    next: Cell<Time>,
}

impl Pacer {
    const BURST_NANOS: u64 = 10_000_000;

    /// When the next piece of work may start.
    pub fn next(&self) -> Time {
        self.next.get()
    }

    /// Accounts for work, and returns when the next may start.
    pub fn charge(&self, now: Time, amount: u64, per_second: f64) -> Time {
        let cost = Duration::from_secs_f64(amount as f64 / per_second.max(1.0));
        // Idle time always earns one piece, or work that waits on two pacers in turn would get
        // neither rate.
        let burst_nanos = Self::BURST_NANOS.max(cost.as_nanos() as u64);
        self.next.set(self.next().max(Time(now.0.saturating_sub(burst_nanos))) + cost);
        self.next()
    }

    /// Lets the next piece of work start by `latest`, whatever is owed.
    pub fn forgive_after(&self, latest: Time) {
        self.next.set(self.next().min(latest));
    }
}

/// How fast a quantity has been changing over the last several seconds.
#[derive(Default)]
pub struct Trend {
    last: Cell<Option<(Time, u64)>>,
    per_second: Cell<f64>,
}

impl Trend {
    const MEMORY_SECONDS: f64 = 5.0;

    pub fn sample(&self, now: Time, value: u64) {
        let Some((then, before)) = self.last.replace(Some((now, value))) else { return };
        let seconds = (now - then).as_secs_f64();
        let change = value as f64 - before as f64;
        let memory = Self::MEMORY_SECONDS;
        self.per_second.set((self.per_second.get() * memory + change) / (memory + seconds));
    }

    pub fn per_second(&self) -> f64 {
        self.per_second.get()
    }
}
