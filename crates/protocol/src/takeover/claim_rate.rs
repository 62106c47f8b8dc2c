//! A limit on how fast one host claims one disk's log.
//!
//! Each claim uses an epoch, and a LUN's reservation keys have room for only so many. Two claimants
//! that supersede each other at the speed of etcd would use 2^24 epochs in seven hours.

use std::time::Duration;

use crate::{Generation, Time};

/// How many claims may follow one another without a wait. No ordinary run of failures needs more.
const BURST: u32 = 16;
/// The time between claims once the burst is used up.
const INTERVAL: Duration = Duration::from_secs(10);

/// A token bucket, which a new attachment, a migration or a change refills: those are the operator's doing.
#[derive(Default)]
pub struct ClaimRate {
    generation: Generation,
    full_at: Time,
}

impl ClaimRate {
    pub fn refill(&mut self) {
        self.full_at = Time(0);
    }

    /// Takes a token for one claim, or says when there will be one.
    pub fn take(&mut self, generation: Generation, now: Time) -> Result<(), Time> {
        if std::mem::replace(&mut self.generation, generation) != generation {
            self.full_at = now;
        }
        let (owed, allowed) = (self.full_at.max(now) - now, INTERVAL * (BURST - 1));
        if owed > allowed {
            return Err(now + (owed - allowed));
        }
        self.full_at = now + owed + INTERVAL;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claimant_that_never_gives_up_gets_a_burst_and_then_one_claim_an_interval() {
        let (mut rate, mut now, mut claims) = (ClaimRate::default(), Time(0), 0);
        while now <= Time(0) + 100 * INTERVAL {
            match rate.take(Generation(1), now) {
                Ok(()) => claims += 1,
                Err(later) => now = later,
            }
        }
        assert_eq!(claims, BURST + 100);
    }

    #[test]
    fn a_new_attachment_never_waits() {
        let mut rate = ClaimRate::default();
        while rate.take(Generation(1), Time(0)).is_ok() {}
        assert_eq!(rate.take(Generation(2), Time(0)), Ok(()));
    }
}
