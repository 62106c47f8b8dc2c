//! Telling a record that was written whole from one that old data completes.
//!
//! A write that is torn leaves some sectors as they were, and those were some guest's. CRC-32C is linear,
//! so that guest can have made them sum as any contents that it expects, such as zeros. A record
//! therefore also has a digest that is not linear, and whose keys follow from its disk, its epoch, its
//! position, the commit point and its address. Old data was laid before those were settled.
//!
//! A large write is summed before it has a position, so its records state a key of their own.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

use crate::{SECTOR_BYTES, Sector};

const SECTOR: usize = SECTOR_BYTES as usize;
/// The fractional parts of the golden ratio and of the square root of 2.
const STEP: u64 = 0x9e37_79b9_7f4a_7c15;
const SALT: u64 = 0x6a09_e667_f3bc_c909;

fn product(a: u64, b: u64) -> u128 {
    u128::from(a) * u128::from(b)
}

fn fold(wide: u128) -> u64 {
    (wide >> 64) as u64 ^ wide as u64
}

fn mix(word: u64) -> u64 {
    word ^ fold(product(word ^ SALT, STEP))
}

fn seed(numbers: [u64; 5]) -> u64 {
    numbers.into_iter().fold(0, |seed, number| mix(seed ^ number))
}

/// A digest that does not depend on its record's position in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyedDigest {
    pub(crate) key: Key,
    pub(crate) value: u64,
}

/// What a [`KeyedDigest`] depends on, besides the data and its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key(pub(crate) NonZeroU64);

impl Key {
    /// No guest may have been able to predict all of `numbers`.
    pub fn new(numbers: [u64; 5]) -> Self {
        Self(NonZeroU64::new(seed(numbers)).unwrap_or(NonZeroU64::MIN))
    }

    pub(crate) fn digest(self, start: Sector, data: &[u8]) -> KeyedDigest {
        KeyedDigest { key: self, value: of([self.0.get(), 0, 0, 0, start.0], data) }
    }
}

/// The digest of some whole sectors. It is never 0, which stands for none.
pub(crate) fn of(numbers: [u64; 5], data: &[u8]) -> u64 {
    let seed = seed(numbers);
    let keys: [u64; SECTOR / 8] =
        std::array::from_fn(|at| mix(seed.wrapping_add(STEP.wrapping_mul(at as u64 + 1))));
    let mut digest = seed;
    for sector in data.as_chunks::<SECTOR>().0 {
        // NH, the hash in UMAC: the sum of the products of each two words, each with a key added.
        let (words, mut sum) = (sector.as_chunks::<8>().0, 0u128);
        let keyed = |at: usize| u64::from_le_bytes(words[at]).wrapping_add(keys[at]);
        for pair in 0..keys.len() / 2 {
            sum = sum.wrapping_add(product(keyed(2 * pair), keyed(2 * pair + 1)));
        }
        digest = mix(mix(digest ^ sum as u64) ^ (sum >> 64) as u64);
    }
    digest.max(1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::draft::Draft;
    use crate::record::tests::sample;
    use crate::record::{Header, Kind, Record, RecordMeta};
    use crate::segment::Summary;
    use crate::{DiskId, Seq, frame};

    /// Adding CRC-32C's polynomial to any bytes leaves their checksum as it is.
    const POLYNOMIAL: [u8; 5] = [0xf1, 0x76, 0xec, 0x05, 0x01];

    fn is_found(bytes: &[u8]) -> bool {
        let mut found = Summary::new(DiskId(7));
        found.scan(&bytes.to_vec().into(), 0, usize::MAX);
        !found.runs.is_empty()
    }

    #[test]
    fn old_data_with_the_right_checksum_completes_no_torn_record_and_no_torn_frame() {
        for (sectors, align_bytes) in [(1, 512), (11, 4096), (64, 512)] {
            let meta = RecordMeta::new(Seq(8), Kind::Data, Sector(0)..Sector(sectors), align_bytes);
            let header = Header { meta, ..sample(8, 1).header().clone() };
            let zeros = vec![0; sectors as usize * SECTOR];
            let [drafted, keyed] = [None, Some(Key::new([1; 5]))].map(|key| {
                Draft::new(Sector(0), zeros.clone().into(), key)
                    .record(header.clone(), None)
                    .unwrap()
            });
            for record in [Record::new(header, &zeros), drafted, keyed] {
                let whole = frame::encode(0, &[record]);
                assert!(is_found(&whole) && frame::decode(DiskId(7), 0, &whole).is_some());
                for at in (2 * SECTOR..2 * SECTOR + zeros.len() - 5).step_by(101) {
                    let mut torn = whole.to_vec();
                    torn[at..at + 5].copy_from_slice(&POLYNOMIAL);
                    assert!(!is_found(&torn), "{at}");
                    assert!(frame::decode(DiskId(7), 0, &torn.into()).is_none(), "{at}");
                }
            }
        }
    }

    /// It is stored, so it must not change.
    #[test]
    fn the_digest_depends_on_each_number_and_is_what_it_was() {
        let data = [7; 2 * SECTOR];
        assert_eq!(of([1, 2, 3, 4, 5], &data), 627_051_887_216_830_337);
        let keyed = Key(NonZeroU64::MAX).digest(Sector(5), &data);
        assert_eq!(keyed.value, of([u64::MAX, 0, 0, 0, 5], &data));
        for at in 0..5 {
            let mut numbers = [1, 2, 3, 4, 5];
            numbers[at] += 1;
            assert_ne!(of(numbers, &data), of([1, 2, 3, 4, 5], &data));
        }
    }
}
