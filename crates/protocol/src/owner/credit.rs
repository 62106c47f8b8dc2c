//! Slowing writers before space runs out, the heaviest first.
//!
//! A disk whose log is within its *allowance* is never slowed. The allowance is its fair share of
//! flash, and shrinks only if the flash goes on filling while the heavy disks are held back. A disk
//! beyond it is held to a multiple of the rate at which its own log is being freed. The multiple
//! falls smoothly through one, so usage settles instead of running into the limit.

use std::time::Duration;

use tandem_log::Span;

use super::Owner;
use crate::holder::Fullness;
use crate::pace::Pacer;

/// So that no second passes without progress.
const LONGEST_PAUSE: Duration = Duration::from_millis(400);
/// Stands in for the rate at which a log is freed, until any of it has been.
const ASSUMED_BYTES_PER_SECOND: f64 = (2 << 20) as f64;
/// How far from slowing to stopping the flash settles, if a few disks are far beyond their share.
const SETTLES_ALONG: f64 = 0.25;
/// How far beyond their allowances disks settle, if all are.
const SETTLES_BEYOND: f64 = 0.25;

#[derive(Default)]
pub struct Credit {
    /// For the operator's limit.
    pub limit: Pacer,
    /// For space.
    pub space: Pacer,
}

/// The way that is left to a stop, over the way that has been come since slowing began.
fn slack(pressure: Fullness) -> f64 {
    let come = (pressure.fraction() - Fullness::SLOW.fraction()).max(0.0);
    (Fullness::STOP.fraction() - pressure.fraction()).max(0.0) / come
}

impl Owner {
    pub(super) fn index_fullness(&self) -> Fullness {
        Fullness::of(self.node.totals.get().index_bytes, self.node.tuning.index_budget_bytes)
    }

    /// The fullest of the three things that a write uses up.
    pub fn pressure(&self) -> Fullness {
        self.node.health().fullness.max(self.mirror_fullness()).max(self.index_fullness())
    }

    pub(super) fn can_write_back(&self) -> bool {
        self.is_mirrored() && self.pressure().has_room()
    }

    pub(super) fn why_not_write_back(&self) -> &'static str {
        if !self.is_mirrored() {
            "too few mirrors answer and have room"
        } else if self.node.store.borrow().is_failing(self.node.now()) {
            "this host's flash is failing"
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

    /// What this disk may log without being slowed.
    pub(super) fn allowance_bytes(&self) -> f64 {
        self.fair_share_bytes() * slack(self.pressure()).min(1.0)
    }

    /// How fast this disk may log, if it is being slowed.
    pub(super) fn allowed_bytes_per_second(&self) -> Option<f64> {
        let pressure = Some(self.pressure()).filter(|it| *it > Fullness::SLOW)?;
        let beyond =
            Some(self.log_bytes() as f64 / self.allowance_bytes() - 1.0).filter(|it| *it > 0.0)?;
        let for_the_host = slack(pressure) * SETTLES_ALONG / (1.0 - SETTLES_ALONG);
        let freeing = match self.sweeps.freeing_bytes_per_second() {
            ..1.0 => ASSUMED_BYTES_PER_SECOND,
            measured => measured,
        };
        Some(freeing * for_the_host.max(SETTLES_BEYOND / beyond))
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
