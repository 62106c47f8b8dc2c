//! When requests fall due: a Poisson process, with short bursts that leave its mean rate alone.

use std::ops::RangeInclusive;

use fastrand::Rng;

/// The requests that follow the first of a burst.
const BURST_LENGTHS: RangeInclusive<u32> = 2..=14;
const MEAN_BURST_LENGTH: f64 = (*BURST_LENGTHS.start() + *BURST_LENGTHS.end()) as f64 / 2.0;
const BURST_GAP_SECONDS: f64 = 30e-6;

/// An endless series of times, in seconds from the start.
pub struct Arrivals {
    rng: Rng,
    bursts: f64,
    calm_gap_seconds: f64,
    burst_gap_seconds: f64,
    left_in_burst: u32,
    last: f64,
}

impl Arrivals {
    /// `bursts` is the chance that a request outside a burst starts one.
    pub fn new(rng: Rng, per_second: f64, bursts: f64) -> Self {
        let burst_gap_seconds = BURST_GAP_SECONDS.min(0.25 / per_second);
        let followers = bursts * MEAN_BURST_LENGTH;
        let calm_gap_seconds = (1.0 + followers) / per_second - followers * burst_gap_seconds;
        Self { rng, bursts, calm_gap_seconds, burst_gap_seconds, left_in_burst: 0, last: 0.0 }
    }

    pub fn next_due(&mut self) -> f64 {
        let mean_gap = if self.left_in_burst > 0 {
            self.left_in_burst -= 1;
            self.burst_gap_seconds
        } else {
            if self.rng.f64() < self.bursts {
                self.left_in_burst = self.rng.u32(BURST_LENGTHS);
            }
            self.calm_gap_seconds
        };
        self.last -= mean_gap * (1.0 - self.rng.f64()).ln();
        self.last
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gaps(per_second: f64, bursts: f64) -> Vec<f64> {
        let mut arrivals = Arrivals::new(Rng::with_seed(1), per_second, bursts);
        let times: Vec<_> = (0..400_000).map(|_| arrivals.next_due()).collect();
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
    fn gaps_are_exponential_until_bursts_crowd_them() {
        assert!((share_under(&gaps(100.0, 0.0), 0.01) - 0.632).abs() < 0.005);
        assert!(share_under(&gaps(100.0, 0.0), 100e-6) < 0.012);
        assert!(share_under(&gaps(100.0, 0.025), 100e-6) > 0.15);
    }
}
