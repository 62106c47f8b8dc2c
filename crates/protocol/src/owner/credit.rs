//! Slowing writers before space runs out, the heaviest first.
//!
//! A disk whose log is within its *allowance* is never slowed. The allowance is its fair share of
//! flash, and shrinks only if the flash goes on filling while the heavy disks are held back. A disk
//! beyond it has some *room* in which to slow down. The less of that is left, the nearer it is held
//! to the rate at which its own log is being freed, and in the end below it. So a burst gets the
//! room, and lasting load settles inside it.

use std::time::Duration;

use tandem_log::Span;

use super::Owner;
use crate::holder::Fullness;
use crate::pace::Pacer;
use crate::share::Turn;

/// So that no second passes without progress.
const LONGEST_PAUSE: Duration = Duration::from_millis(400);
/// Heavy disks have room up to here. From here on, allowances shrink.
const ROOM_ENDS: Fullness = Fullness(850);
/// However full the flash is, a disk has this part of its allowance as room.
const OWN_ROOM: f64 = 0.25;
/// Slowing starts at the rate that would use up the room in this time.
const HORIZON: Duration = Duration::from_millis(500);
/// On large flash it starts here, or it would all happen in the last sliver of the room.
const FASTEST_BYTES_PER_SECOND: f64 = 1e9;

#[derive(Default)]
pub struct Credit {
    /// For the operator's limit.
    pub limit: Pacer,
    /// For space.
    pub space: Pacer,
    /// For write-throughs that wait their turn at the array. A sweep asks for one permit at a time,
    /// so in a queue with them it would get one for every depth of the guest's.
    pub turn: Turn,
}

/// How much of the room below `ROOM_ENDS` is used. At a stop it is two.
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

impl Owner {
    pub(super) fn index_fullness(&self) -> Fullness {
        Fullness::of(self.node.totals.get().index_bytes, self.node.tuning.index_budget_bytes)
    }

    /// The fullest of the three things that a write uses up.
    pub fn pressure(&self) -> Fullness {
        self.node.own_fullness().max(self.mirror_fullness()).max(self.index_fullness())
    }

    pub(super) fn can_write_back(&self) -> bool {
        self.is_mirrored() && self.pressure().has_room()
    }

    pub(super) fn why_not_write_back(&self) -> &'static str {
        if !self.is_mirrored() && !self.node.flash_state().is_working() {
            "this host's flash does not work, and too few other hosts answer and have room"
        } else if !self.is_mirrored() {
            "too few mirrors answer and have room"
        } else if !self.index_fullness().has_room() {
            "index memory is used up"
        } else {
            "the flash here or at the mirrors is full"
        }
    }

    pub(super) fn log_bytes(&self) -> u64 {
        let entry = self.entry.borrow();
        let void_bytes: u64 = entry.voids.iter().map(Span::bytes).sum();
        (entry.watermark..self.committed()).bytes().saturating_sub(void_bytes)
    }

    /// What this disk may log before it counts as heavy. The rest of the flash is for mirroring.
    pub(super) fn fair_share_bytes(&self) -> f64 {
        let usable =
            self.node.geometry.bytes() as f64 * Fullness::SLOW.fraction() / self.copies() as f64;
        usable * self.weight() as f64 / self.node.totals.get().weight.max(self.weight()) as f64
    }

    /// How many fair shares this disk's log takes, and at least one.
    pub(super) fn heaviness(&self) -> f64 {
        (self.log_bytes() as f64 / self.fair_share_bytes()).max(1.0)
    }

    /// What this disk may log without being slowed.
    pub(super) fn allowance_bytes(&self) -> f64 {
        let used = room_used(self.pressure());
        self.fair_share_bytes() * ((2.0 - used) / used).clamp(0.0, 1.0)
    }

    /// How fast this disk may log, if it is being slowed.
    pub(super) fn allowed_bytes_per_second(&self) -> Option<f64> {
        let pressure = Some(self.pressure()).filter(|it| *it > Fullness::SLOW)?;
        let (log, allowance) = (self.log_bytes() as f64, self.allowance_bytes());
        let beyond = Some(log - allowance).filter(|it| *it > 0.0)?;
        let freeing = self.sweeps.freeing_bytes_per_second();
        let own_room = allowance * OWN_ROOM;
        let shared = ease(shared_room_bytes(log), room_used(pressure), freeing);
        Some(shared.max(ease(own_room, beyond / own_room, freeing)))
    }

    pub(super) fn is_slowed(&self) -> bool {
        self.allowed_bytes_per_second().is_some()
    }

    /// Accounts for writes that have been admitted.
    pub(super) fn spend(&self, writes: u64, log_bytes: u64) {
        let now = self.node.now();
        if let Some(limit) = self.entry.borrow().spec.write_limit {
            self.credit.limit.charge(now, writes, limit.into());
        }
        if let Some(rate) = self.allowed_bytes_per_second() {
            self.credit.space.charge(now, log_bytes, rate);
            self.credit.space.forgive_after(now + LONGEST_PAUSE);
        }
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
