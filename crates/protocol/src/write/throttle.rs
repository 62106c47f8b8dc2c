//! Slowing writers before space runs out, the heaviest first.
//!
//! A disk whose log is within its *allowance* is never slowed. The allowance is its fair share of
//! flash, and shrinks only if the flash goes on filling while the heavy disks are held back. A disk
//! beyond it has some *room* in which to slow down. The less of that is left, the nearer it is held
//! to the rate at which its own log is being freed, and in the end below it. So a burst gets the
//! room, and lasting load settles inside it.

use std::time::Duration;

use crate::Time;
use crate::fullness::Fullness;
use crate::limits::ROOM_ENDS;
use crate::pace::Pacer;

/// However full the flash is, a disk has this part of its allowance as room.
const OWN_ROOM: f64 = 0.25;
/// The flash may fill by this much before other disks hear that one is squeezed.
const SQUEEZED_WITHIN: Fullness = Fullness(5);
/// Slowing starts at the rate that would use up the room in this time.
const HORIZON: Duration = Duration::from_millis(750);
/// On large flash it starts here, or it would all happen in the last sliver of the room.
const FASTEST_BYTES_PER_SECOND: f64 = 1e9;

/// Paces one disk's writes.
pub struct Throttle {
    space: Pacer,
    longest_pause: Duration,
}

/// How much space a disk uses, and how much there is.
#[derive(Clone, Copy)]
pub struct Usage {
    /// The fullest of the things that its writes use up.
    pub pressure: Fullness,
    /// The size of its log above the watermark.
    pub log_bytes: u64,
    /// What it may log before it counts as heavy.
    pub fair_share_bytes: f64,
    /// How fast destage has lately been freeing its log.
    pub freeing_bytes_per_second: f64,
}

/// The position in the throttling band: 0 at 80% full, 1 at 85%, and 2 at 90%, where write-back stops.
fn room_used(pressure: Fullness) -> f64 {
    let from_slow = |it: Fullness| f64::from(it.0.saturating_sub(Fullness::SLOW.0));
    from_slow(pressure) / from_slow(ROOM_ENDS)
}

/// A disk's part of that room: if every log grew by as much, it would be used up.
fn shared_room_bytes(log_bytes: f64) -> f64 {
    log_bytes * (ROOM_ENDS.fraction() / Fullness::SLOW.fraction() - 1.0)
}

/// The rate for a disk that has used a part of its room. A writer feels nothing until this has
/// fallen to its own rate. The cube spreads the fall over the room: most of it comes early, while
/// there is still space to take up a mistake in `freeing_bytes_per_second`.
fn ease(room_bytes: f64, used: f64, freeing_bytes_per_second: f64) -> f64 {
    let start = (room_bytes / HORIZON.as_secs_f64()).min(FASTEST_BYTES_PER_SECOND);
    start * (1.0 - used).max(0.0).powi(3) + freeing_bytes_per_second * (1.0 - used / 2.0).max(0.0)
}

impl Usage {
    /// How many fair shares the disk's log takes, and at least one.
    pub fn heaviness(&self) -> f64 {
        (self.log_bytes as f64 / self.fair_share_bytes).max(1.0)
    }

    /// What the disk may log without being slowed.
    pub fn allowance_bytes(&self) -> f64 {
        let used = room_used(self.pressure);
        self.fair_share_bytes * ((2.0 - used) / used).clamp(0.0, 1.0)
    }

    /// Whether the disk will soon be slowed, if its log goes on growing.
    pub fn is_nearly_slowed(&self) -> bool {
        let nearly = Fullness::NEARLY_SLOW.fraction() / Fullness::SLOW.fraction();
        self.pressure >= Fullness::NEARLY_SLOW
            && self.log_bytes as f64 > self.allowance_bytes() * nearly
    }

    /// Whether the disk is within its fair share, but its allowance is about to shrink below its log.
    pub fn is_squeezed(&self) -> bool {
        let fuller = Self { pressure: Fullness(self.pressure.0 + SQUEEZED_WITHIN.0), ..*self };
        let log = self.log_bytes as f64;
        fuller.allowance_bytes() < log && log <= self.fair_share_bytes
    }

    /// How fast the disk may log, if it is being slowed.
    pub fn allowed_bytes_per_second(&self) -> Option<f64> {
        let pressure = Some(self.pressure).filter(|it| *it > Fullness::SLOW)?;
        let (log, allowance) = (self.log_bytes as f64, self.allowance_bytes());
        let beyond = Some(log - allowance).filter(|it| *it > 0.0)?;
        let (own_room, freeing) = (allowance * OWN_ROOM, self.freeing_bytes_per_second);
        let shared = ease(shared_room_bytes(log), room_used(pressure), freeing);
        Some(shared.max(ease(own_room, beyond / own_room, freeing)))
    }
}

impl Throttle {
    pub fn new(longest_pause: Duration) -> Self {
        Self { space: Pacer::default(), longest_pause }
    }

    /// Until when writes must wait for space, if the disk is still being slowed.
    pub fn paced_until(&self, now: Time) -> Option<Time> {
        Some(self.space.next()).filter(|next| now < *next)
    }

    /// Starts the longest pause afresh.
    pub fn pause(&mut self, now: Time) {
        self.charge_space(now, 1, 0.0);
    }

    /// Accounts for the log that admitted writes take, at [`Usage::allowed_bytes_per_second`].
    pub fn charge_space(&mut self, now: Time, log_bytes: u64, bytes_per_second: f64) {
        self.space.charge(now, log_bytes, bytes_per_second);
        self.space.forgive_after(now + self.longest_pause);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One disk that fills flash, which reports in thousandths. Returns each second's rate.
    fn rates(flash_bytes: f64, wanted: f64, freeing: f64) -> (Vec<f64>, Fullness) {
        let (mut log, mut rates) = (flash_bytes * Fullness::SLOW.fraction(), Vec::new());
        let pressure = |log: f64| Fullness::of(log as u64, flash_bytes as u64);
        for _ in 0..1_000_000 {
            let rate = ease(shared_room_bytes(log), room_used(pressure(log)), freeing).min(wanted);
            log += rate - freeing;
            rates.push(rate);
        }
        (rates, pressure(log))
    }

    #[test]
    fn a_disk_within_its_fair_share_is_not_slowed_beside_one_that_is_beyond_it() {
        let is_slowed = |pressure, log_bytes| {
            let (pressure, fair_share_bytes, freeing_bytes_per_second) =
                (Fullness(pressure), 1e9, 1e6);
            let usage = Usage { pressure, log_bytes, fair_share_bytes, freeing_bytes_per_second };
            usage.allowed_bytes_per_second().is_some()
        };
        assert!(!is_slowed(800, 1 << 40) && is_slowed(801, 1 << 40));
        assert!(!is_slowed(850, 900_000_000) && is_slowed(890, 900_000_000));
    }

    #[test]
    fn however_low_the_rate_a_writer_goes_on_within_a_second() {
        let mut throttle = Throttle::new(crate::Tuning::default().longest_pause);
        throttle.charge_space(Time(0), 1 << 20, 0.0);
        assert_eq!(throttle.paced_until(Time(0)), Some(Time(0) + Duration::from_millis(400)));
    }

    #[test]
    fn on_three_terabytes_a_writer_comes_down_in_small_steps_and_settles_in_the_room() {
        for (wanted, freeing) in [(900e6, 30e6), (60e6, 2e6), (4e6, 135e3)] {
            let (rates, settled) = rates(3e12, wanted, freeing);
            assert!(rates[..10].iter().all(|rate| *rate == wanted));
            assert!(rates.windows(2).all(|pair| pair[1] > pair[0] / 2.2), "from {wanted}");
            assert!(rates.iter().all(|rate| *rate > freeing / 2.0));
            assert!(rates[rates.len() - 1] < freeing * 1.5 && settled < ROOM_ENDS);
        }
    }
}
