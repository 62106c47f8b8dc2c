//! This host's share of the array's reads.
//!
//! Cold disks ask for many times what the array can give. If all that queued at the array, every other
//! disk's miss would wait behind it, on every host. So it queues here instead: a disk that misses often
//! needs a permit, and the window of permits is kept so small that the array has almost no queue. A disk
//! that misses seldom needs none.

use std::cell::Cell;
use std::time::Duration;

use super::{ArrayShare, MAX_WINDOW, Permit, SHORTEST_OVERDUE, Turn};
use crate::Time;
use crate::task::Window;

/// A disk misses seldom if it makes at most one operation in this time, with bursts of `LIGHT_BURST`.
/// That is twice an average disk's share of the array. A miss of several operations always needs a permit.
const LIGHT_INTERVAL: Duration = Duration::from_millis(16);
const LIGHT_BURST: u32 = 16;
/// The window shrinks while reads take longer than this multiple of the baseline, plus `SCHEDULING`.
const TOLERANCE: f64 = 1.02;
const SCHEDULING: Duration = Duration::from_micros(100);
/// Every window grows by this much in a round trip, so that hosts' windows come to be equal.
const FAIRNESS_STEP: f64 = 0.05;
/// With three shards and 4 ms, this is over half of a host's share of the array.
const LEAST_WINDOW: f64 = 0.5;
/// While this host's writes flood its link, or its cores are busy, reads are slow however few they are.
/// Their latency then says nothing of the array, and most of this window is not there.
const LEAST_WINDOW_OF_A_BUSY_HOST: f64 = 4.0;
/// A queue at the array delays every read, and a busy host only most of them. So one quick read among
/// this many shows that there is no queue.
const READS_AFTER_A_QUICK_ONE: u32 = 128;
/// The baseline is the lowest that the mean and the standard deviation of this many reads have added up
/// to. So an array that is uneven by nature, as one with a cache of its own is, does not seem to queue.
const READS_IN_A_BATCH: u32 = 32;
/// A batch is forgotten after one or two of these, in case the array has become slower for good.
const BASELINE_PERIOD: Duration = Duration::from_secs(600);
/// A read gives up its permit after this many baselines, or a volume that hangs would keep them all.
const OVERDUE_BASELINES: u32 = 16;

/// One shard's window.
pub struct MissShare {
    queue: ArrayShare,
    /// Below one, the one permit rests between reads.
    window: Cell<f64>,
    baseline: Baseline,
    /// For how many more reads the array is taken to have no queue.
    unqueued_reads: Cell<u32>,
}

/// One disk's use of it.
pub struct MissDemand {
    /// When its recent misses will have been paid for, at the rate of a disk that misses seldom.
    paid_at: Cell<Option<Time>>,
    turn: Turn,
    /// Only one of its misses is in the shard's queue, so that a change to `turn` acts at once.
    gate: Window,
}

impl Default for MissDemand {
    fn default() -> Self {
        Self { paid_at: Cell::default(), turn: Turn::default(), gate: Window::new(1) }
    }
}

impl MissDemand {
    /// Counts a miss, and returns whether it may go without a permit.
    fn is_light(&self, now: Time, operations: u64) -> bool {
        let burst = LIGHT_INTERVAL * LIGHT_BURST;
        // A disk that has just arrived has earned no burst. Many arrive together, and all are cold.
        let owed = self.paid_at.get().map_or(burst - LIGHT_INTERVAL, |at| at - now);
        self.paid_at.set(Some(now + (owed + LIGHT_INTERVAL * operations as u32).min(2 * burst)));
        operations == 1 && owed + LIGHT_INTERVAL <= burst && self.gate.try_take(1).is_some()
    }

    /// Puts the disk as far back in the queue as if its overdue read had been many timely ones.
    pub fn charge_overdue(&self, weight: u64) {
        self.turn.charge(OVERDUE_BASELINES.into(), weight);
    }
}

/// How long a read takes while the array has no queue.
#[derive(Default)]
struct Baseline {
    /// Of the batch that is being collected: its number of reads, their seconds, and the squares of those.
    sums: Cell<(u32, f64, f64)>,
    /// The lowest figure of this period, and of the one before, each with its mean less its deviation.
    lowest: Cell<[Option<(Duration, Duration)>; 2]>,
    period_ends: Cell<Time>,
}

impl Baseline {
    fn add(&self, now: Time, latency: Duration) {
        let ((count, sum, squares), seconds) = (self.sums.take(), latency.as_secs_f64());
        let (count, sum, squares) = (count + 1, sum + seconds, squares + seconds * seconds);
        if count < READS_IN_A_BATCH {
            return self.sums.set((count, sum, squares));
        }
        let mean = sum / f64::from(count);
        let deviation = (squares / f64::from(count) - mean * mean).max(0.0).sqrt();
        let usual = [mean + deviation, (mean - deviation).max(0.0)].map(Duration::from_secs_f64);
        let (usual, [this, last]) = (usual.into(), self.lowest.get());
        if now < self.period_ends.get() {
            self.lowest.set([this.map(|lowest| lowest.min(usual)), last]);
        } else {
            self.lowest.set([Some(usual), this]);
            self.period_ends.set(now + BASELINE_PERIOD);
        }
    }

    fn get(&self) -> Option<Duration> {
        Some(self.lowest.get().into_iter().flatten().min()?.0)
    }

    /// Whether a read was as quick as the quicker ones are with no queue. One that was quicker by far
    /// came from the array's cache, which answers at once however long the queue is.
    fn is_quick(&self, latency: Duration) -> bool {
        let best = self.lowest.get().into_iter().flatten().min();
        best.is_some_and(|(slow, quick)| (slow / 2..tolerated(quick)).contains(&latency))
    }
}

fn tolerated(latency: Duration) -> Duration {
    latency.mul_f64(TOLERANCE) + SCHEDULING
}

impl Default for MissShare {
    fn default() -> Self {
        let (baseline, unqueued_reads) = Default::default();
        Self { queue: ArrayShare::new(1), window: 1.0.into(), baseline, unqueued_reads }
    }
}

impl MissShare {
    /// Waits until a miss may go to the array. Returns its permit, if it needs one.
    pub async fn admit(
        &self,
        now: Time,
        disk: &MissDemand,
        operations: u64,
        weight: u64,
    ) -> Option<Permit> {
        if disk.is_light(now, operations) {
            return None;
        }
        let _gate = disk.gate.take(1).await;
        Some(self.queue.permit(&disk.turn, weight).await)
    }

    /// How long a read may keep its permit.
    pub fn overdue_after(&self) -> Duration {
        (self.baseline.get().unwrap_or_default() * OVERDUE_BASELINES).max(SHORTEST_OVERDUE)
    }

    /// Adjusts the window from a miss's time at the array. Call it while the permit is still held.
    /// Returns how much longer that must be.
    pub fn took(&self, now: Time, latency: Duration, is_link_flooded: bool) -> Duration {
        self.baseline.add(now, latency);
        // The window stays at one until then, or the first batch would include its own queue.
        let Some(baseline) = self.baseline.get() else { return Duration::ZERO };
        let (queue, target) = (&self.queue.0, tolerated(baseline));
        let speed = (target.as_secs_f64() / latency.as_secs_f64().max(1e-9)).min(2.0);
        let window = self.window.get();
        let step = (speed - 1.0 + FAIRNESS_STEP / window) * window.min(1.0);
        // A window that has not had to close is following the array well enough.
        self.unqueued_reads.update(|left| {
            match self.baseline.is_quick(latency) && (left > 0 || window <= LEAST_WINDOW) {
                true => READS_AFTER_A_QUICK_ONE,
                false => left.saturating_sub(1),
            }
        });
        // A window that is not being used has not been tested, and must not grow.
        let is_used = !queue.waiting.borrow().is_empty();
        if step < 0.0 || window < 1.0 || is_used {
            let least = if is_link_flooded {
                LEAST_WINDOW_OF_A_BUSY_HOST
            } else if self.unqueued_reads.get() > 0 && is_used {
                // It opens slowly, so that a queue of its own making shows in time.
                (window + FAIRNESS_STEP).min(LEAST_WINDOW_OF_A_BUSY_HOST)
            } else {
                LEAST_WINDOW
            };
            self.window.set((window + step).clamp(least, MAX_WINDOW));
            queue.extra_window.set((self.window.get() - 1.0).max(0.0));
            queue.grant();
        }
        baseline.mul_f64((1.0 / self.window.get() - 1.0).max(0.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time(0) + Duration::from_millis(millis)
    }

    #[test]
    fn a_disk_needs_permits_only_for_large_misses_and_while_it_misses_often() {
        let disk = MissDemand::default();
        let light_ones = |from| (0..100).filter(|_| disk.is_light(at(from), 1)).count() as u32;
        assert_eq!(light_ones(0), 1, "it has just arrived");
        assert!((0..100).all(|miss| disk.is_light(at(1000 + 20 * miss), 1)));
        assert!(!disk.is_light(at(4000), 2));
        assert_eq!(light_ones(5000), LIGHT_BURST);
    }

    #[test]
    fn neither_a_read_that_has_queued_nor_one_from_the_arrays_cache_is_quick() {
        let baseline = Baseline::default();
        (0..32).for_each(|read| baseline.add(at(0), Duration::from_micros(4000 + read % 2 * 200)));
        let is_quick = |micros| baseline.is_quick(Duration::from_micros(micros));
        assert_eq!([300, 4100, 4300].map(is_quick), [false, true, false]);
    }

    #[test]
    fn the_baseline_allows_for_an_uneven_array_and_follows_one_that_has_become_slower() {
        let baseline = Baseline::default();
        let read =
            |second: u64, millis| baseline.add(at(1000 * second), Duration::from_millis(millis));
        let millis = || baseline.get().map(|it| (it.as_secs_f64() * 1e3).round());
        (0..192).for_each(|second| read(second, if second % 2 == 0 { 1 } else { 7 }));
        assert_eq!(millis(), Some(7.0));
        (192..1000).for_each(|second| read(second, 9));
        assert_eq!(millis(), Some(7.0));
        (1000..1400).for_each(|second| read(second, 9));
        assert_eq!(millis(), Some(9.0));
    }
}
