//! The superblock's last sector but one, which counts the writes that were answered on the array's word.
//!
//! ```text
//! | magic: 4 | checksum of the rest: 4 | disk: 8 | epoch: 8 | count: 8 | start: 5, end: 5 | ... | zeros |
//! ```
//!
//! The counter is taken from the same series as the stamps, so either shows how recent a volume is. It
//! has a sector of its own because it is written without being read. A stamp that was written so would
//! hide a roll-back.
//!
//! The ranges, in sectors, are those of the write-throughs that may be unfinished.

use std::ops::Range;

use bytes::Bytes;
use tandem_log::{DiskId, Epoch, SECTOR_BYTES, Sector, checksum};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::Stamp;

const MAGIC: [u8; 4] = *b"TDC1";
const CHECKED_FROM: usize = 8;
/// The size of a sector's number.
const NUMBER_BYTES: usize = 5;
/// How many ranges the sector has room for.
pub const MOST_RANGES: usize = (SECTOR_BYTES as usize - size_of::<Header>()) / (2 * NUMBER_BYTES);

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Header {
    magic: [u8; 4],
    checksum: U32,
    disk: U64,
    epoch: U64,
    count: U64,
}

/// What the sector holds. The default is for one that this disk has never written.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CounterSector {
    pub counter: Stamp,
    pub unfinished: Vec<Range<Sector>>,
}

impl CounterSector {
    pub fn encode(&self, disk: DiskId) -> Bytes {
        let header = Header {
            magic: MAGIC,
            checksum: 0.into(),
            disk: disk.0.into(),
            epoch: self.counter.epoch.0.into(),
            count: self.counter.count.into(),
        };
        let mut sector = header.as_bytes().to_vec();
        assert!(self.unfinished.len() <= MOST_RANGES, "a write-through waits for room in the list");
        for number in self.unfinished.iter().flat_map(|it| [it.start.0, it.end.0]) {
            sector.extend(&number.min((1 << 40) - 1).to_le_bytes()[..NUMBER_BYTES]);
        }
        sector.resize(SECTOR_BYTES as usize, 0);
        let sum = checksum(&sector[CHECKED_FROM..]);
        sector[MAGIC.len()..CHECKED_FROM].copy_from_slice(&sum.to_le_bytes());
        sector.into()
    }

    /// `None` if the sector is damaged, and so is evidence of nothing.
    pub fn decode(sector: &[u8], disk: DiskId) -> Option<Self> {
        let (header, list) = Header::ref_from_prefix(sector).ok()?;
        if header.magic == MAGIC && header.checksum != checksum(&sector[CHECKED_FROM..]) {
            return None;
        }
        if header.magic != MAGIC || header.disk != disk.0 {
            return Some(Self::default());
        }
        let counter = Stamp { epoch: Epoch(header.epoch.get()), count: header.count.get() };
        let number = |bytes: &[u8]| Sector(bytes.iter().rfold(0, |n, it| n << 8 | u64::from(*it)));
        let ranges = list.as_chunks::<{ 2 * NUMBER_BYTES }>().0.iter();
        let ranges = ranges.map(|it| number(&it[..NUMBER_BYTES])..number(&it[NUMBER_BYTES..]));
        Some(Self { counter, unfinished: ranges.filter(|it| !it.is_empty()).collect() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DISK: DiskId = DiskId(7);

    #[test]
    fn a_blank_or_foreign_sector_has_counted_nothing_and_a_damaged_one_is_no_evidence() {
        let unfinished = (0..MOST_RANGES as u64).map(|at| Sector(at << 34)..Sector((at << 34) + 9));
        let written =
            CounterSector { counter: Stamp::first_of(Epoch(3)), unfinished: unfinished.collect() };
        let mut sector = written.encode(DISK).to_vec();
        assert_eq!(CounterSector::decode(&sector, DISK), Some(written));
        assert_eq!(CounterSector::decode(&sector, DiskId(8)), Some(CounterSector::default()));
        assert_eq!(CounterSector::decode(&[0; 512], DISK), Some(CounterSector::default()));
        sector[500] ^= 1;
        assert_eq!(CounterSector::decode(&sector, DISK), None);
    }
}
