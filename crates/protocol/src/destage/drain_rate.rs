//! How long a disk would take to drain.
//!
//! Only time spent sweeping counts, so the estimate holds still while dirty data waits for `hold`.

use std::time::Duration;

use crate::Time;

/// The rate is averaged over about this much sweeping.
const MEMORY_SECONDS: f64 = 10.0;
/// A sweep's first moments say little, because the window at the array is still opening.
const ENOUGH_SECONDS: f64 = 1.0;
/// Brief sweeps never reach the array's full rate, so theirs is used only for an estimate this short.
const SHORT_ESTIMATE_SECONDS: f64 = 10.0;
/// Sweeping that has made nothing clean for this long gives no estimate.
const STALL_SECONDS: f64 = 10.0;

#[derive(Default)]
pub struct DrainRate {
    last: Option<Sample>,
    /// Over the periods that one sweep filled from end to end.
    sustained: Average,
    /// Over all periods with any sweeping.
    brief: Average,
    stalled: Duration,
}

#[derive(Clone, Copy)]
struct Sample {
    at: Time,
    settled_bytes: u64,
    sweep: Option<Time>,
}

#[derive(Default)]
struct Average {
    bytes: f64,
    seconds: f64,
}

impl Average {
    fn add(&mut self, bytes: u64, span: Duration) {
        let kept = MEMORY_SECONDS / (MEMORY_SECONDS + span.as_secs_f64());
        self.bytes = self.bytes * kept + bytes as f64;
        self.seconds = self.seconds * kept + span.as_secs_f64();
    }

    fn seconds_for(&self, bytes: u64) -> Option<f64> {
        (self.bytes > 0.0).then(|| bytes as f64 * self.seconds / self.bytes)
    }
}

impl DrainRate {
    /// `settled_bytes` is all that has ever become clean, and `sweep` is when the running sweep began.
    pub fn sample(&mut self, at: Time, settled_bytes: u64, sweep: Option<Time>) {
        let Some(last) = self.last.replace(Sample { at, settled_bytes, sweep }) else { return };
        let (bytes, span) = (settled_bytes - last.settled_bytes, at - last.at);
        if bytes == 0 && sweep.is_none() {
            return;
        }
        self.stalled = if bytes == 0 { self.stalled + span } else { Duration::ZERO };
        self.brief.add(bytes, span);
        if sweep.is_some() && sweep == last.sweep {
            self.sustained.add(bytes, span);
        }
    }

    pub fn seconds_for(&self, dirty_bytes: u64) -> Option<f64> {
        let sustained = Some(&self.sustained).filter(|it| it.seconds >= ENOUGH_SECONDS);
        let brief = self.brief.seconds_for(dirty_bytes).filter(|it| *it <= SHORT_ESTIMATE_SECONDS);
        let estimate = brief.or_else(|| sustained?.seconds_for(dirty_bytes));
        estimate.filter(|_| self.stalled.as_secs_f64() < STALL_SECONDS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEGABYTE: u64 = 1_000_000;

    #[derive(Default)]
    struct Disk {
        rate: DrainRate,
        now: Time,
        settled_bytes: u64,
    }

    impl Disk {
        /// Sweeps at this rate, or with `None` rests, for so many fifths of a second.
        fn run(&mut self, ticks: u32, bytes_per_second: Option<u64>) {
            let sweep = bytes_per_second.map(|_| self.now);
            for _ in 0..ticks {
                self.now = self.now + Duration::from_millis(200);
                self.settled_bytes += bytes_per_second.unwrap_or(0) / 5;
                self.rate.sample(self.now, self.settled_bytes, sweep);
            }
        }

        fn estimate(&self, dirty_bytes: u64) -> Option<u64> {
            self.rate.seconds_for(dirty_bytes).map(|seconds| seconds.round() as u64)
        }
    }

    #[test]
    fn the_estimate_is_right_after_two_seconds_and_holds_still_between_sweeps() {
        let mut disk = Disk::default();
        disk.run(10, Some(MEGABYTE));
        assert_eq!(disk.estimate(600 * MEGABYTE), Some(600));
        disk.run(1000, None);
        assert_eq!(disk.estimate(600 * MEGABYTE), Some(600));
    }

    #[test]
    fn brief_sweeps_estimate_a_little_dirty_data_and_not_a_lot() {
        let mut disk = Disk::default();
        for _ in 0..20 {
            disk.run(4, None);
            disk.run(1, Some(20_000));
        }
        assert_eq!((disk.estimate(40_000), disk.estimate(600 * MEGABYTE)), (Some(2), None));
    }

    #[test]
    fn a_sweep_that_is_stuck_gives_no_estimate_until_it_moves() {
        let mut disk = Disk::default();
        disk.run(50, Some(MEGABYTE));
        disk.run(100, Some(0));
        assert_eq!(disk.estimate(MEGABYTE), None);
        disk.run(300, Some(MEGABYTE));
        assert_eq!(disk.estimate(60 * MEGABYTE), Some(60));
    }
}
