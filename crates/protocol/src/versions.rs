//! Which other releases this one can run beside. `docs/formats.md` has the rules for changing either number.
//!
//! A *wire version* covers what two hosts say to each other. Each connection uses the newest that
//! both ends speak. A *format* covers all that outlasts a process: flash, the array journal and etcd.
//! The whole cluster has one, and it rises only when the operator says so.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The wire versions that this release speaks.
pub const WIRE_VERSIONS: Versions = Versions { oldest: 8, newest: 9 };

/// The formats that a running cluster of this release may have. It also reads what was stored in older ones.
pub const FORMATS: Versions = Versions { oldest: 3, newest: 4 };

/// The format of 0.3.0. A cluster or a drive that names no format has this one.
pub const FIRST_FORMAT: u16 = 1;

/// The format that 0.6 brings. Until a cluster has it, any host may run 0.5.0 or go back to it.
pub const FOURTH_FORMAT: u16 = 4;

/// A range of versions, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Versions {
    pub oldest: u16,
    pub newest: u16,
}

impl Versions {
    /// Whether `version` is one of them.
    pub fn contains(self, version: u16) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// The newest that both have. Each side works out the same answer.
    pub fn agree_with(self, other: Self) -> Option<u16> {
        Some(self.newest.min(other.newest)).filter(|it| self.contains(*it) && other.contains(*it))
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(f, "{}", self.newest),
            false => write!(f, "{} to {}", self.oldest, self.newest),
        }
    }
}

/// What a host runs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    /// As `tandem --version` prints it.
    pub version: String,
    /// The wire versions that it speaks.
    pub wire: Versions,
    /// The formats that it reads and writes.
    pub formats: Versions,
}

impl Release {
    /// The release that this is.
    pub fn this() -> Self {
        Self { version: env!("CARGO_PKG_VERSION").into(), wire: WIRE_VERSIONS, formats: FORMATS }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_ranges_agree_on_the_newest_version_that_both_have() {
        let range = |(oldest, newest)| Versions { oldest, newest };
        for (one, other, agreed) in [
            ((5, 5), (5, 6), Some(5)),
            ((5, 7), (4, 6), Some(6)),
            ((5, 9), (6, 7), Some(7)),
            ((5, 5), (6, 7), None),
            ((5, 6), (6, 5), None),
        ] {
            assert_eq!(range(one).agree_with(range(other)), agreed);
            assert_eq!(range(other).agree_with(range(one)), agreed);
        }
    }
}
