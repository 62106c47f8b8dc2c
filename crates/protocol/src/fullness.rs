//! How full flash or index memory is, and the levels at which behaviour changes.

use serde::{Deserialize, Serialize};

/// The part of a resource that is in use, in thousandths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fullness(pub u16);

impl Fullness {
    /// From here sweeps are kept short, so that space comes back within seconds.
    pub const SHORT: Self = Self(550);
    /// From here disks over their fair share are slowed.
    pub const SLOW: Self = Self(800);
    /// From here no new write is taken. The rest is for writes in flight, and for repair.
    pub const STOP: Self = Self(900);
    /// From here repair looks elsewhere.
    pub const REPAIR: Self = Self(950);
    pub const FULL: Self = Self(1000);

    pub fn of(used: u64, total: u64) -> Self {
        Self((used.saturating_mul(1000) / total.max(1)).min(1000) as u16)
    }

    pub fn has_room(self) -> bool {
        self < Self::STOP
    }

    pub fn fraction(self) -> f64 {
        f64::from(self.0.min(1000)) / 1000.0
    }
}
