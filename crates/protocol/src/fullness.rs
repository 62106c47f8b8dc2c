//! How full flash, index memory or a ledger is. The levels at which behaviour changes are in `limits`.

use serde::{Deserialize, Serialize};

/// The part of a resource that is in use, in thousandths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fullness(pub u16);

impl Fullness {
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

/// Which roles in further disks a host's ledger has room for. The disks that it has are not affected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum LedgerRoom {
    #[default]
    Ample,
    /// What is left is kept for disks that would have too few copies without this host.
    Scarce,
    /// Disks that can do without this host should leave it.
    Exhausted,
}
