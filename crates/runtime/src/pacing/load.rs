//! The share of its time that a thread has had work.

use std::time::Duration;

use tandem_protocol::Time;

const WINDOW: Duration = Duration::from_millis(80);

pub struct Load {
    share: f64,
    busy: Duration,
    since: Time,
}

impl Load {
    /// It is taken to be `share` until it has been measured.
    pub fn assume(share: f64, now: Time) -> Self {
        Self { share, busy: Duration::ZERO, since: now }
    }

    /// Takes note of a turn that had work to do.
    pub fn add(&mut self, worked: Duration) {
        self.busy += worked;
    }

    /// The share in the last whole window.
    pub fn share(&mut self, now: Time) -> f64 {
        let span = now - self.since;
        if span >= WINDOW {
            *self = Self::assume(self.busy.div_duration_f64(span), now);
        }
        self.share
    }
}
