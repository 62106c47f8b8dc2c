//! How long to wait for an answer that may only be queued on a slow link.
//!
//! Whoever takes a queued answer for lost asks again, and so lengthens the queue that made it late.
//! Under a fixed time limit, a link that is slow enough then carries nothing but late answers. So the
//! limit follows the slowest of the recent answers, those that came too late included.

use std::time::Duration;

use crate::Time;
use crate::limits::LONGEST_PATIENCE;

/// In a burst each answer is later than the last, so the limit must stay well ahead of them.
const MARGIN: u32 = 3;
/// A slow answer counts for this long, beyond the limit that it leads to. Quick ones do not undo
/// it, since small messages overtake large ones.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default)]
pub struct Patience {
    limit: Duration,
    until: Time,
}

impl Patience {
    /// An answer has come after this long, whether or not anybody still waited for it.
    pub fn answered_after(&mut self, took: Duration, now: Time) {
        let limit = (took * MARGIN).min(LONGEST_PATIENCE);
        // An answer that is nearly as slow keeps the limit where it is.
        if limit * 2 >= self.limit || now >= self.until {
            self.limit = self.limit(limit, now);
            self.until = now + self.limit + REMEMBERED_FOR;
        }
    }

    /// How long an answer may take, if that is `usual` on a link with no queue.
    pub fn limit(&self, usual: Duration, now: Time) -> Duration {
        if now < self.until { usual.max(self.limit) } else { usual }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_answer_outweighs_quick_ones_until_it_is_forgotten() {
        let (mut patience, secs) = (Patience::default(), Duration::from_secs);
        patience.answered_after(secs(5), Time(0));
        let limits = [1, 24, 25].map(|second| {
            patience.answered_after(Duration::from_millis(1), Time(0) + secs(second));
            patience.limit(secs(2), Time(0) + secs(second))
        });
        assert_eq!(limits, [15, 15, 2].map(secs));
    }
}
