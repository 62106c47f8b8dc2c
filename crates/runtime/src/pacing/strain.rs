//! Telling a lasting overload from a surge.

use std::time::Duration;

/// By how much some kind of work has lately had more than its share of a thread.
pub struct Strain {
    /// Its share is so many parts of the time, for one part that goes to anything else.
    parts: u32,
    /// More than this is forgotten, so that it soon ends when the overload does.
    most: Duration,
    excess: Duration,
}

impl Strain {
    pub fn new(parts: u32, most: Duration) -> Self {
        Self { parts, most, excess: Duration::ZERO }
    }

    /// The thread has spent `time` on that kind of work.
    pub fn add(&mut self, time: Duration) {
        self.excess = (self.excess + time).min(self.most);
    }

    /// It has spent `time` on anything else.
    pub fn relieve(&mut self, time: Duration) {
        self.excess = self.excess.saturating_sub(time * self.parts);
    }

    pub fn forgive_beyond(&mut self, most: Duration) {
        self.excess = self.excess.min(most);
    }

    pub fn excess(&self) -> Duration {
        self.excess
    }
}
