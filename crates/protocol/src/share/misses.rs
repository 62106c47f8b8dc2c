//! This host's share of the array's reads.
//!
//! Cold disks ask for many times what the array can give. If all that queued at the array, every other
//! disk's miss would wait behind it, on every host. So it queues here instead: a disk that misses often
//! needs a permit, and the window of permits is kept so small that the array has almost no queue. A disk
//! that misses seldom needs none.

use std::cell::Cell;
use std::time::Duration;

use super::controller::{Aim, Controller, Demand};
use super::{ArrayShare, Permit, SHORTEST_OVERDUE, Turn};
use crate::Time;
use crate::task::Window;

/// A disk misses seldom if it makes at most one operation in this time, with bursts of `LIGHT_BURST`.
/// That is twice an average disk's share of the array. A miss of several operations always needs a permit.
const LIGHT_INTERVAL: Duration = Duration::from_millis(16);
const LIGHT_BURST: u32 = 16;
pub(super) const READS: Aim = Aim {
    tolerance: 1.02,
    scheduling: Duration::from_micros(100),
    gain: 1.0,
    opening_step: 0.125,
    first_requests: 32.0,
    trial_part: 0.6,
    rounds_between_trials: 24.0,
};
/// Every window grows by this much in a round trip, so that hosts' windows come to be equal.
const FAIRNESS_STEP: f64 = 0.05;
/// With three shards and 4 ms, this is over half of a host's share of the array.
const LEAST_WINDOW: f64 = 0.5;
/// While this host's writes flood its link, reads are slow however few they are. That needs no trial.
const LEAST_WINDOW_IN_A_FLOOD: f64 = 4.0;
/// A read gives up its permit after this many baselines, or a volume that hangs would keep them all.
const OVERDUE_BASELINES: u32 = 16;

/// One shard's window.
pub struct MissShare {
    pub(super) queue: ArrayShare,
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

pub(super) const fn demand(is_waiting: bool, is_link_flooded: bool) -> Demand {
    let least_window = if is_link_flooded { LEAST_WINDOW_IN_A_FLOOD } else { LEAST_WINDOW };
    Demand {
        queued: FAIRNESS_STEP,
        least_window,
        gathering: Duration::ZERO,
        is_waiting,
        was_bypassed: false,
    }
}

/// In a window of less than one, the only permit rests for this long between reads. A disk could miss
/// after `LIGHT_INTERVAL` without a permit, so no rest is longer.
pub(super) fn rest(controller: &Controller) -> Duration {
    let reads = (1.0 / controller.window() - 1.0).max(0.0);
    controller.baseline().unwrap_or_default().mul_f64(reads).min(LIGHT_INTERVAL)
}

impl Default for MissShare {
    fn default() -> Self {
        Self { queue: ArrayShare::aiming_at(&READS, 1) }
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
        let baseline = self.queue.0.controller.borrow().baseline();
        (baseline.unwrap_or_default() * OVERDUE_BASELINES).max(SHORTEST_OVERDUE)
    }

    /// Adjusts the window from a miss's time at the array. Call it while the permit is still held.
    /// Returns how much longer that must be.
    pub fn took(&self, latency: Duration, is_link_flooded: bool) -> Duration {
        let queue = &self.queue.0;
        let demand = demand(queue.is_waited_for(), is_link_flooded);
        queue.controller.borrow_mut().took(queue.time_of_day.get(), latency, demand);
        queue.grant();
        rest(&queue.controller.borrow())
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
}
