//! Sectors that say who wrote them.
//!
//! A stamped sector is 64 words. Each is a hash of the [`Stamp`], XORed with a random key for its
//! place, and the second to the fifth also with the stamp's fields. So no part compresses, a torn,
//! misplaced or stale sector is recognised without a record of the data, and making or checking a
//! sector costs no more than copying it.

/// The unit that carries a stamp.
pub const SECTOR_BYTES: usize = 512;

const WORDS: usize = SECTOR_BYTES / 8;
const FIELDS: usize = 4;
const KEYS: [u64; WORDS] = {
    let (mut keys, mut index) = ([0; WORDS], 0);
    while index < WORDS {
        keys[index] = stream(0, index);
        index += 1;
    }
    keys
};

/// The identity of one sector's contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Stamp {
    /// Keeps one run's data from passing for another's.
    pub run: u64,
    /// The writer's number for the disk.
    pub disk: u64,
    /// The sector's place on the disk.
    pub sector: u64,
    /// The writer's number for the write. Start at 1: [`versions`] gives 0 for zeros.
    pub version: u64,
}

/// What a sector turned out to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contents {
    /// Nothing but zeros.
    Zeros,
    /// This stamp, intact in every byte.
    Stamped(Stamp),
    /// Anything else.
    Garbage,
}

/// A sector that holds something never written to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("sector {sector} holds {found:?}, which this run never wrote there")]
pub struct Foreign {
    /// Its place on the disk.
    pub sector: u64,
    /// What it holds.
    pub found: Contents,
}

impl Stamp {
    /// Stamps the whole sectors of `data`: the first as `self`, the rest as the sectors after it.
    pub fn fill(self, data: &mut [u8]) {
        for (bytes, sector) in data.as_chunks_mut().0.iter_mut().zip(self.sector..) {
            Self { sector, ..self }.write(bytes);
        }
    }

    /// Makes `count` sectors as [`fill`](Self::fill) does.
    pub fn sectors(self, count: usize) -> Vec<u8> {
        let mut data = vec![0; count * SECTOR_BYTES];
        self.fill(&mut data);
        data
    }

    fn fields(self) -> [u64; FIELDS] {
        [self.run, self.disk, self.sector, self.version]
    }

    fn hash(self) -> u64 {
        self.fields().iter().fold(0, |hash, field| stream(hash ^ field, 0))
    }

    fn write(self, bytes: &mut [u8; SECTOR_BYTES]) {
        let (hash, words) = (self.hash(), bytes.as_chunks_mut().0);
        for (word, key) in words.iter_mut().zip(KEYS) {
            *word = (hash ^ key).to_le_bytes();
        }
        for (index, field) in (1..).zip(self.fields()) {
            words[index] = (hash ^ KEYS[index] ^ field).to_le_bytes();
        }
    }
}

/// Word `index` of the wyrand sequence that starts at `seed`.
const fn stream(seed: u64, index: usize) -> u64 {
    let state = seed.wrapping_add((index as u64 + 1).wrapping_mul(0x2d35_8dcc_aa6c_78a5));
    let product = state as u128 * (state ^ 0x8bb8_4b93_962e_acc9) as u128;
    (product >> 64) as u64 ^ product as u64
}

fn identify(bytes: &[u8; SECTOR_BYTES]) -> Contents {
    let word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
    let hash = word(0) ^ KEYS[0];
    let extra = |index: usize| word(index) ^ KEYS[index] ^ hash;
    let stamp = Stamp { run: extra(1), disk: extra(2), sector: extra(3), version: extra(4) };
    let stray_bits = (1 + FIELDS..WORDS).fold(0, |bits, index| bits | extra(index));
    if stray_bits == 0 && stamp.hash() == hash {
        Contents::Stamped(stamp)
    } else if *bytes == [0; SECTOR_BYTES] {
        Contents::Zeros
    } else {
        Contents::Garbage
    }
}

/// Says what each whole sector of `data` holds.
pub fn contents(data: &[u8]) -> impl Iterator<Item = Contents> {
    data.as_chunks().0.iter().map(identify)
}

impl Contents {
    /// The version, if this is zeros (version 0) or was written to that place by that run.
    pub fn version(self, run: u64, disk: u64, sector: u64) -> Result<u64, Foreign> {
        match self {
            Self::Zeros => Ok(0),
            Self::Stamped(is) if (is.run, is.disk, is.sector) == (run, disk, sector) => {
                Ok(is.version)
            }
            found => Err(Foreign { sector, found }),
        }
    }
}

/// The [version](Contents::version) of each sector of `data`, which was read at `first_sector`.
pub fn versions(data: &[u8], run: u64, disk: u64, first_sector: u64) -> Result<Vec<u64>, Foreign> {
    contents(data).zip(first_sector..).map(|(is, sector)| is.version(run, disk, sector)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const STAMP: Stamp = Stamp { run: 9, disk: 2, sector: 100, version: 5 };

    #[test]
    fn stamps_and_zeros_read_back_as_versions() {
        let data = [STAMP.sectors(2), vec![0; SECTOR_BYTES]].concat();
        assert_eq!(versions(&data, 9, 2, 100), Ok(vec![5, 5, 0]));
    }

    #[test]
    fn a_flipped_bit_anywhere_is_garbage() {
        for bit in 0..SECTOR_BYTES * 8 {
            let mut data = STAMP.sectors(1);
            data[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(contents(&data).next(), Some(Contents::Garbage));
        }
    }

    #[test]
    fn a_sector_torn_anywhere_between_two_versions_is_garbage() {
        let (old, new) = (STAMP.sectors(1), Stamp { version: 6, ..STAMP }.sectors(1));
        for tear in 1..SECTOR_BYTES {
            let torn = [&new[..tear], &old[tear..]].concat();
            assert_eq!(contents(&torn).next(), Some(Contents::Garbage));
        }
    }

    #[test]
    fn a_sector_from_elsewhere_says_where_it_came_from() {
        for (run, disk, sector) in [(8, 2, 100), (9, 3, 100), (9, 2, 101)] {
            let found = Contents::Stamped(STAMP);
            assert_eq!(
                versions(&STAMP.sectors(1), run, disk, sector),
                Err(Foreign { sector, found })
            );
        }
    }

    #[test]
    fn no_word_repeats_even_between_neighbouring_stamps() {
        let data = [STAMP.sectors(64), Stamp { version: 6, ..STAMP }.sectors(64)].concat();
        let words: std::collections::HashSet<_> = data.chunks(8).collect();
        assert_eq!(words.len(), data.len() / 8);
    }
}
