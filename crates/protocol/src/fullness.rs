//! How full flash or index memory is. The levels at which behaviour changes are in `limits`.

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
