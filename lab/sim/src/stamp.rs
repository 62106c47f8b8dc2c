//! What guests write: every sector says which request wrote it, and where.
//!
//! Some start with the prefix of a header, so that every path of a record meets escaped data.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use tandem_log::escape::MAGIC_PREFIX;
use tandem_log::record::Header;
use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::GuestId;

pub(crate) const SECTOR: usize = SECTOR_BYTES as usize;
pub(crate) const ZEROS: [u8; SECTOR] = [0; SECTOR];
/// The request that is taken to have written whatever a volume started with.
pub(crate) const ORIGIN: GuestId = GuestId(0);

const MAGIC: u32 = 0x5354_4d50;
const PREFIXED_MAGIC: u32 = u32::from_le_bytes([MAGIC_PREFIX[0], MAGIC_PREFIX[1], b'T', b'S']);
pub(crate) const STAMP_BYTES: usize = 16;

/// Fills a sector, over and over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Stamp {
    pub disk: DiskId,
    pub write: GuestId,
    pub sector: u64,
}

impl Stamp {
    /// The data of a write.
    pub fn fill(disk: DiskId, write: GuestId, sectors: Range<u64>) -> Bytes {
        let mut data = Vec::with_capacity((sectors.end - sectors.start) as usize * SECTOR);
        for sector in sectors {
            let words = [Self::magic(write, sector), disk.0 as u32, write.0 as u32, sector as u32];
            let stamps = [words.map(u32::to_le_bytes); SECTOR / STAMP_BYTES];
            data.extend_from_slice(stamps.as_flattened().as_flattened());
        }
        data.into()
    }

    /// A quarter of all writes have the prefix in every sector, and a quarter in every third.
    fn magic(write: GuestId, sector: u64) -> u32 {
        match (write.0 % 4, sector % 3) {
            (0, 0) | (1, _) => PREFIXED_MAGIC,
            _ => MAGIC,
        }
    }

    /// The stamp that fills this sector, if one does.
    pub fn read(sector: &[u8]) -> Option<Self> {
        let is_filled = sector[STAMP_BYTES..] == sector[..SECTOR - STAMP_BYTES];
        Self::at_start_of(sector).filter(|_| is_filled)
    }

    /// The same, for a sector as a record stores it.
    pub fn read_stored(sector: &[u8]) -> Option<Self> {
        if is_escaped(sector) {
            return Self::at_start_of(&sector[STAMP_BYTES..]);
        }
        Self::read(sector).filter(|_| !sector.starts_with(&MAGIC_PREFIX))
    }

    fn at_start_of(bytes: &[u8]) -> Option<Self> {
        let word = |n: usize| u32::from_le_bytes(bytes.as_chunks().0[n]);
        let (write, sector) = (GuestId(word(2).into()), word(3).into());
        let stamp = Self { disk: DiskId(word(1).into()), write, sector };
        (word(0) == Self::magic(write, sector)).then_some(stamp)
    }
}

/// Whether a sector is a prefixed stamp over and over, with zeros for its first prefix.
pub(crate) fn is_escaped(sector: &[u8]) -> bool {
    sector.starts_with(&[0; MAGIC_PREFIX.len()])
        && sector[STAMP_BYTES..].starts_with(&MAGIC_PREFIX)
        && sector[STAMP_BYTES + MAGIC_PREFIX.len()..]
            == sector[MAGIC_PREFIX.len()..SECTOR - STAMP_BYTES]
}

/// What a sector of a disk holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Content {
    Zeros,
    Written(GuestId),
    /// Damage, or data that belongs somewhere else.
    Foreign,
}

impl Content {
    pub fn of(disk: DiskId, sector: u64, bytes: &[u8]) -> Self {
        match Stamp::read(bytes) {
            Some(stamp) if (stamp.disk, stamp.sector) == (disk, sector) => {
                Self::Written(stamp.write)
            }
            None if bytes == ZEROS => Self::Zeros,
            _ => Self::Foreign,
        }
    }
}

impl fmt::Display for Content {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Zeros => f.write_str("zeros"),
            Self::Written(write) => write!(f, "write #{}", write.0),
            Self::Foreign => f.write_str("bytes never written there"),
        }
    }
}

/// The header of the record that starts in a sector, or those of the records that are packed in it.
pub(crate) fn headers_in(sector: &[u8]) -> impl Iterator<Item = Header> + use<> {
    let packed = tandem_log::frame::unpack(sector).into_iter().flatten();
    packed.map(|record| record.header().clone()).chain(Header::peek(sector))
}
