//! Names and positions.

use std::cmp::Ordering;
use std::fmt;
use std::ops::{Add, Range, Sub};
use std::str::FromStr;

use arrayvec::ArrayString;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The unit of guest addresses and of log positions.
pub const SECTOR_BYTES: u64 = 512;

macro_rules! number {
    ($(#[$doc:meta])* $name:ident, $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, ToSchema)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }
    };
}

macro_rules! position {
    ($(#[$doc:meta])* $name:ident) => {
        number!($(#[$doc])* $name, "{}");

        impl Add<u64> for $name {
            type Output = Self;
            #[inline]
            fn add(self, sectors: u64) -> Self {
                Self(self.0.saturating_add(sectors))
            }
        }

        /// The distance in sectors, or zero if `earlier` is not earlier.
        impl Sub for $name {
            type Output = u64;
            #[inline]
            fn sub(self, earlier: Self) -> u64 {
                self.0.saturating_sub(earlier.0)
            }
        }
    };
}

number! {
    /// Random, but no secret: a copy of the disk's volume has it.
    DiskId, "{:016x}"
}
number! {
    /// Names all of a host's drives together. It is random, and new each time a host starts with
    /// nothing but blank drives.
    FlashId, "{:016x}"
}
number! {
    /// Names one of a host's drives. The first has the number of the flash id, and the others are random.
    DriveId, "{:016x}"
}
number! {
    /// Random, and chosen by the first host that joins an empty registry.
    ClusterId, "{:016x}"
}
number! {
    /// Counts the claims on a disk's log.
    Epoch, "{}"
}
position! {
    /// An address on a disk.
    Sector
}
position! {
    /// A position in a disk's log, in sectors. A record's sequence number is where it starts.
    ///
    /// No position is ever used twice, not even by different epochs, so a number names the same
    /// bytes on every host.
    Seq
}

impl Seq {
    /// Positions from here on number cached copies of array data, which are no part of the log.
    pub const FIRST_FILL: Self = Self(1 << 47);
    /// No position reaches this.
    pub const LIMIT: Self = Self(1 << 48);

    /// Whether this numbers a cached copy of array data.
    pub fn is_fill(self) -> bool {
        self >= Self::FIRST_FILL
    }
}

/// Arithmetic on ranges of sectors or of log positions.
pub trait Span: Sized {
    /// The length in sectors.
    fn sectors(&self) -> u64;
    /// The part that `other` covers too, if there is any.
    fn overlap(&self, other: &Self) -> Option<Self>;
    /// The length in bytes.
    fn bytes(&self) -> u64 {
        self.sectors() * SECTOR_BYTES
    }
}

impl<T: Copy + Ord + Sub<Output = u64>> Span for Range<T> {
    fn sectors(&self) -> u64 {
        self.end - self.start
    }

    fn overlap(&self, other: &Self) -> Option<Self> {
        let both = self.start.max(other.start)..self.end.min(other.end);
        (!both.is_empty()).then_some(both)
    }
}

/// A host's name, which is also the name in its certificate.
// It is padded with zeros, so that the several lookups of each write compare whole words.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(from = "ArrayString<32>", into = "ArrayString<32>")]
#[schema(value_type = String)]
pub struct HostId([u8; 32]);

/// The text is not a usable host name.
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not a host name: use 1 to 32 lower-case letters, digits and hyphens")]
pub struct BadHostName(String);

impl HostId {
    /// The name as text.
    pub fn as_str(&self) -> &str {
        let len = self.0.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
        str::from_utf8(&self.0[..len]).expect("a name is made from text")
    }
}

impl From<ArrayString<32>> for HostId {
    fn from(name: ArrayString<32>) -> Self {
        let mut padded = [0; 32];
        padded[..name.len()].copy_from_slice(name.as_bytes());
        Self(padded)
    }
}

impl From<HostId> for ArrayString<32> {
    fn from(host: HostId) -> Self {
        Self::from(host.as_str()).expect("a name fits")
    }
}

/// The order of the text.
impl Ord for HostId {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let half = |host: &Self, n: usize| u128::from_be_bytes(host.0.as_chunks().0[n]);
        half(self, 0).cmp(&half(other, 0)).then_with(|| half(self, 1).cmp(&half(other, 1)))
    }
}

impl PartialOrd for HostId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl FromStr for HostId {
    type Err = BadHostName;

    fn from_str(name: &str) -> Result<Self, BadHostName> {
        let allowed = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '-';
        ArrayString::<32>::from(name)
            .ok()
            .filter(|name| !name.is_empty() && name.chars().all(allowed))
            .map(Self::from)
            .ok_or_else(|| BadHostName(name.to_owned()))
    }
}

impl fmt::Display for HostId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl fmt::Debug for HostId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn host_names_keep_their_text_and_sort_like_it() {
        let (half, whole) = ("a".repeat(16), "a".repeat(32));
        let names =
            ["a", "a-", "h10", "h2", &half, &format!("{half}0"), &format!("{half}b"), &whole];
        for (one, other) in names.iter().flat_map(|one| names.map(|other| (*one, other))) {
            let [a, b] = [one, other].map(|name| name.parse::<HostId>().unwrap());
            assert_eq!((a.as_str(), a.cmp(&b), a == b), (one, one.cmp(other), one == other));
        }
    }
}
