//! When requests fall due: a Poisson process with bursts and surges, which leave its mean rate alone.
//!
//! A burst is a few requests almost back to back. A surge is some milliseconds at many times the
//! disk's mean rate.

use std::ops::RangeInclusive;

use fastrand::Rng;

/// The requests that follow the first of a burst.
const BURST_LENGTHS: RangeInclusive<u32> = 2..=14;
const MEAN_BURST_LENGTH: f64 = (*BURST_LENGTHS.start() + *BURST_LENGTHS.end()) as f64 / 2.0;
const BURST_GAP_SECONDS: f64 = 30e-6;
/// The rate that a surge adds, as a multiple of the disk's mean.
const SURGE_MULTIPLE: f64 = 10.0;
const SHORTEST_SURGE_SECONDS: f64 = 0.001;
const LONGEST_SURGE_SECONDS: f64 = 0.009;

#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    /// In seconds from the start.
    pub due: f64,
    pub in_surge: bool,
}

/// An endless series of arrivals.
pub struct Arrivals {
    rng: Rng,
    steady: Steady,
    surges: Option<Surges>,
}

impl Arrivals {
    /// `bursts` is the chance that a request outside bursts and surges starts a burst, and `surges`
    /// the share of all requests that come in surges.
    pub fn new(mut rng: Rng, per_second: f64, bursts: f64, surges: f64) -> Self {
        let mut steady = Steady::new(per_second * (1.0 - surges), bursts);
        let mut surges = (surges > 0.0).then(|| Surges::new(per_second, surges));
        steady.advance(&mut rng);
        surges.iter_mut().for_each(|surges| surges.advance(&mut rng));
        Self { rng, steady, surges }
    }

    pub fn next(&mut self) -> Arrival {
        match self.surges.as_mut().filter(|surges| surges.next < self.steady.next) {
            Some(surges) => {
                let due = surges.next;
                surges.advance(&mut self.rng);
                Arrival { due, in_surge: true }
            }
            None => {
                let due = self.steady.next;
                self.steady.advance(&mut self.rng);
                Arrival { due, in_surge: false }
            }
        }
    }
}

pub(super) fn exponential(rng: &mut Rng, mean: f64) -> f64 {
    -mean * (1.0 - rng.f64()).ln()
}

/// A Poisson process that is switched on for short spells.
struct Surges {
    gap_seconds: f64,
    pause_seconds: f64,
    surge_end: f64,
    next: f64,
}

impl Surges {
    fn new(per_second: f64, share: f64) -> Self {
        let mean_surge_seconds = (SHORTEST_SURGE_SECONDS + LONGEST_SURGE_SECONDS) / 2.0;
        let pause_seconds = mean_surge_seconds * (SURGE_MULTIPLE / share - 1.0);
        let gap_seconds = 1.0 / (SURGE_MULTIPLE * per_second);
        Self { gap_seconds, pause_seconds, surge_end: 0.0, next: 0.0 }
    }

    fn advance(&mut self, rng: &mut Rng) {
        self.next += exponential(rng, self.gap_seconds);
        while self.next > self.surge_end {
            let pause = exponential(rng, self.pause_seconds);
            let spread = rng.f64() * (LONGEST_SURGE_SECONDS - SHORTEST_SURGE_SECONDS);
            self.next += pause;
            self.surge_end += pause + SHORTEST_SURGE_SECONDS + spread;
        }
    }
}

/// The requests outside surges.
struct Steady {
    bursts: f64,
    calm_gap_seconds: f64,
    burst_gap_seconds: f64,
    left_in_burst: u32,
    next: f64,
}

impl Steady {
    fn new(per_second: f64, bursts: f64) -> Self {
        let burst_gap_seconds = BURST_GAP_SECONDS.min(0.25 / per_second);
        let followers = bursts * MEAN_BURST_LENGTH;
        let calm_gap_seconds = (1.0 + followers) / per_second - followers * burst_gap_seconds;
        Self { bursts, calm_gap_seconds, burst_gap_seconds, left_in_burst: 0, next: 0.0 }
    }

    fn advance(&mut self, rng: &mut Rng) {
        let mean_gap = if self.left_in_burst > 0 {
            self.left_in_burst -= 1;
            self.burst_gap_seconds
        } else {
            if rng.f64() < self.bursts {
                self.left_in_burst = rng.u32(BURST_LENGTHS);
            }
            self.calm_gap_seconds
        };
        self.next += exponential(rng, mean_gap);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gaps(per_second: f64, bursts: f64) -> Vec<f64> {
        let mut arrivals = Arrivals::new(Rng::with_seed(1), per_second, bursts, 0.0);
        let times: Vec<_> = (0..400_000).map(|_| arrivals.next().due).collect();
        times.windows(2).map(|pair| pair[1] - pair[0]).collect()
    }

    fn share_under(gaps: &[f64], seconds: f64) -> f64 {
        gaps.iter().filter(|gap| **gap < seconds).count() as f64 / gaps.len() as f64
    }

    #[test]
    fn the_mean_rate_holds_with_and_without_bursts() {
        for (per_second, bursts) in [(400.0, 0.0), (400.0, 0.025), (100_000.0, 0.025)] {
            let gaps = gaps(per_second, bursts);
            let measured = gaps.len() as f64 / gaps.iter().sum::<f64>();
            assert!((measured / per_second - 1.0).abs() < 0.01, "{measured} for {per_second}");
        }
    }

    #[test]
    fn surges_carry_their_share_at_many_times_the_mean_and_leave_the_mean_alone() {
        let mut arrivals = Arrivals::new(Rng::with_seed(1), 2000.0, 0.025, 0.2);
        let all: Vec<_> = (0..2_000_000).map(|_| arrivals.next()).collect();
        assert!(all.is_sorted_by_key(|it| it.due));
        let rate = all.len() as f64 / all[all.len() - 1].due;
        assert!((rate / 2000.0 - 1.0).abs() < 0.02, "{rate}");
        let in_surges = all.iter().filter(|it| it.in_surge).count() as f64 / all.len() as f64;
        assert!((in_surges - 0.2).abs() < 0.015, "{in_surges}");
        // Fifty requests, more than any burst has, at over eight times the mean.
        let crowded = all.windows(51).filter(|it| it[50].due - it[0].due < 50.0 / 16_000.0).count();
        assert!(crowded > all.len() / 10, "{crowded}");
    }

    #[test]
    fn gaps_are_exponential_until_bursts_crowd_them() {
        assert!((share_under(&gaps(100.0, 0.0), 0.01) - 0.632).abs() < 0.005);
        assert!(share_under(&gaps(100.0, 0.0), 100e-6) < 0.012);
        assert!(share_under(&gaps(100.0, 0.025), 100e-6) > 0.15);
    }
}
