//! How long a disk would take to drain: the array operations that its dirty data needs, at the rate at
//! which it gets them.
//!
//! Bytes would mislead. A short sweep cleans a few scattered blocks with each operation, and a drain of
//! the same disk merges many more. Only time spent sweeping counts, so the estimate holds still while
//! dirty data waits for `hold`.

use std::time::Duration;

use crate::{DiskFigures, Time};

/// The rate is averaged over about this much sweeping.
const MEMORY_SECONDS: f64 = 10.0;
/// A sweep's first moments say little, because the window at the array is still opening.
const ENOUGH_SECONDS: f64 = 1.0;
/// Brief sweeps never reach the array's full rate, so theirs is used only for an estimate this short.
const SHORT_ESTIMATE_SECONDS: f64 = 10.0;
/// Sweeping that has made nothing clean for this long gives no estimate.
const STALL_SECONDS: f64 = 10.0;
/// A disk that is this many times slower than another is taken to have a slow volume, and so to gain
/// nothing when that other has finished.
const SLOW_VOLUME: f64 = 4.0;

#[derive(Default)]
pub struct DrainRate {
    last: Option<Sample>,
    /// Over the periods that one sweep filled from end to end.
    sustained: Average,
    /// Over all periods with any sweeping.
    brief: Average,
    stalled: Duration,
}

/// What a disk has done by one moment.
#[derive(Clone, Copy, Default)]
pub struct Sample {
    pub at: Time,
    pub array_writes: u64,
    /// All that has ever become clean.
    pub settled_bytes: u64,
    /// When the running sweep began.
    pub sweep: Option<Time>,
}

#[derive(Default)]
struct Average {
    writes: f64,
    seconds: f64,
}

impl Average {
    fn add(&mut self, writes: u64, span: Duration) {
        let kept = MEMORY_SECONDS / (MEMORY_SECONDS + span.as_secs_f64());
        self.writes = self.writes * kept + writes as f64;
        self.seconds = self.seconds * kept + span.as_secs_f64();
    }

    fn seconds_for(&self, writes: u64) -> Option<f64> {
        (self.writes > 0.0).then(|| writes as f64 * self.seconds / self.writes)
    }
}

impl DrainRate {
    pub fn sample(&mut self, now: Sample) {
        let Some(last) = self.last.replace(now) else { return };
        let (has_settled, span) = (now.settled_bytes > last.settled_bytes, now.at - last.at);
        if !has_settled && now.sweep.is_none() {
            return;
        }
        self.stalled = if has_settled { Duration::ZERO } else { self.stalled + span };
        let writes = now.array_writes - last.array_writes;
        self.brief.add(writes, span);
        if now.sweep.is_some() && now.sweep == last.sweep {
            self.sustained.add(writes, span);
        }
    }

    /// How long so many writes would take, at the disk's present share of the array.
    pub fn seconds_for(&self, writes: u64) -> Option<f64> {
        let sustained = Some(&self.sustained).filter(|it| it.seconds >= ENOUGH_SECONDS);
        let brief = || self.brief.seconds_for(writes).filter(|it| *it <= SHORT_ESTIMATE_SECONDS);
        let estimate = sustained.and_then(|it| it.seconds_for(writes)).or_else(brief);
        estimate.filter(|_| self.stalled.as_secs_f64() < STALL_SECONDS)
    }
}

/// Shortens the forecasts of disks that share the array, since each speeds up as the others finish.
pub fn share_array<'a>(disks: impl Iterator<Item = &'a mut DiskFigures>) {
    let paced = |disk: &'a mut DiskFigures| {
        let alone = disk.seconds_to_drain.filter(|it| *it > 0.0)?;
        Some((disk.writes_to_drain as f64 / alone, alone, disk))
    };
    let mut disks: Vec<_> = disks.filter_map(paced).filter(|it| it.0 > 0.0).collect();
    let paces: Vec<_> = disks.iter().map(|(rate, alone, _)| (*rate, *alone)).collect();
    for (rate, alone, disk) in &mut disks {
        let peers = paces.iter().filter(|(other, _)| *other <= *rate * SLOW_VOLUME);
        let writes: f64 = peers.clone().map(|(rate, seconds)| rate * seconds.min(*alone)).sum();
        disk.seconds_to_drain = Some(writes / peers.map(|(rate, _)| rate).sum::<f64>());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Disk {
        rate: DrainRate,
        now: Sample,
    }

    impl Disk {
        /// Sweeps at this rate, or with `None` rests, for so many fifths of a second.
        fn run(&mut self, ticks: u32, writes_per_second: Option<u64>) {
            self.now.sweep = writes_per_second.map(|_| self.now.at);
            for _ in 0..ticks {
                self.now.at = self.now.at + Duration::from_millis(200);
                self.now.array_writes += writes_per_second.unwrap_or(0) / 5;
                self.now.settled_bytes = self.now.array_writes * 4096;
                self.rate.sample(self.now);
            }
        }

        fn estimate(&self, writes: u64) -> Option<u64> {
            self.rate.seconds_for(writes).map(|seconds| seconds.round() as u64)
        }
    }

    #[test]
    fn the_estimate_is_right_after_two_seconds_and_holds_still_between_sweeps() {
        let mut disk = Disk::default();
        disk.run(10, Some(1000));
        assert_eq!(disk.estimate(600_000), Some(600));
        disk.run(1000, None);
        assert_eq!(disk.estimate(600_000), Some(600));
    }

    #[test]
    fn brief_sweeps_estimate_a_little_dirty_data_and_not_a_lot() {
        let mut disk = Disk::default();
        for _ in 0..20 {
            disk.run(4, None);
            disk.run(1, Some(20));
        }
        assert_eq!((disk.estimate(40), disk.estimate(600_000)), (Some(2), None));
    }

    #[test]
    fn a_sweep_that_is_stuck_gives_no_estimate_until_it_moves() {
        let mut disk = Disk::default();
        disk.run(50, Some(1000));
        disk.run(100, Some(0));
        assert_eq!(disk.estimate(1000), None);
        disk.run(300, Some(1000));
        assert_eq!(disk.estimate(60_000), Some(60));
    }

    #[test]
    fn a_disk_speeds_up_when_a_neighbour_has_finished_unless_its_volume_is_slow() {
        let disk = |(writes_to_drain, seconds)| DiskFigures {
            writes_to_drain,
            seconds_to_drain: Some(seconds),
            ..DiskFigures::default()
        };
        let forecast = |disks: [(u64, f64); 2]| {
            let mut disks = disks.map(disk);
            share_array(disks.iter_mut());
            disks.map(|it| it.seconds_to_drain.unwrap().round())
        };
        assert_eq!(forecast([(1000, 10.0), (9000, 90.0)]), [10.0, 50.0]);
        assert_eq!(forecast([(1000, 10.0), (900, 90.0)]), [10.0, 90.0]);
    }
}
