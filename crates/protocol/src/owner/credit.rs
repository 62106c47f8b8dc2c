//! Slowing writers before space runs out, the heaviest first.
//!
//! A disk within its fair share of flash is never slowed. One beyond it is held to a multiple of
//! the rate at which its own log is being freed. The multiple falls smoothly through one as the
//! flash fills, so usage settles there instead of running into the limit.

use std::cell::Cell;

use tandem_log::Span;

use super::Owner;
use crate::holder::Fullness;
use crate::pace::Pacer;

/// Enough that no second passes without progress.
const MIN_BYTES_PER_SECOND: f64 = (256 << 10) as f64;
/// Assumed until a sweep has been timed.
const FIRST_GUESS_BYTES_PER_SECOND: f64 = (2 << 20) as f64;
/// Over this last part of the way to a stop, fair shares shrink to nothing.
const LAST_STRETCH: f64 = 0.2;

#[derive(Default)]
pub struct Credit {
    /// For the operator's limit.
    pub limit: Pacer,
    /// For space.
    pub space: Pacer,
    freed_bytes_per_second: Cell<Option<f64>>,
}

impl Credit {
    pub fn freed(&self, bytes_per_second: f64) {
        let before = self.freed_bytes_per_second.get().unwrap_or(bytes_per_second);
        self.freed_bytes_per_second.set(Some((before + bytes_per_second) / 2.0));
    }

    pub fn freeing_bytes_per_second(&self) -> f64 {
        self.freed_bytes_per_second.get().unwrap_or(FIRST_GUESS_BYTES_PER_SECOND)
    }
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

    /// How fast this disk may log, if it is being slowed.
    pub(super) fn allowed_bytes_per_second(&self) -> Option<f64> {
        let (pressure, slow) = (self.pressure().fraction(), Fullness::SLOW.fraction());
        let along =
            Some((pressure - slow) / (Fullness::STOP.fraction() - slow)).filter(|it| *it > 0.0)?;
        let left = (1.0 - along).max(0.0);
        let heavy =
            self.log_bytes() as f64 > self.fair_share_bytes() * (left / LAST_STRETCH).min(1.0);
        heavy.then(|| {
            (self.credit.freeing_bytes_per_second() * left / along).max(MIN_BYTES_PER_SECOND)
        })
    }

    /// Accounts for writes that have been admitted.
    pub(super) fn spend(&self, writes: u64, log_bytes: u64) {
        let now = self.node.now();
        if let Some(limit) = self.entry.borrow().spec.write_limit {
            self.credit.limit.charge(now, writes, limit.into());
        }
        if let Some(rate) = self.allowed_bytes_per_second() {
            self.credit.space.charge(now, log_bytes, rate);
        }
    }
}
