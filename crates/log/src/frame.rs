//! The frame: one write to the array journal.
//!
//! ```text
//! | header, one sector | records that follow one another in the log |
//! ```
//!
//! The journal is a ring. A frame states its own position, counted without wrapping, which tells
//! it from a frame of an earlier lap. The records carry their own checksums.
//!
//! Records without data can be [packed](pack) into the header's sector.

mod packed;

use bytes::Bytes;
use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

pub use self::packed::{MAX_PACKED_RECORDS, pack, unpack};
use crate::record::Record;
use crate::{DiskId, SECTOR_BYTES, Span};

/// The size of a frame's header.
pub const HEADER_BYTES: u64 = SECTOR_BYTES;
/// The size of the largest frame.
pub const MAX_BYTES: u64 = 256 << 10;

const MAGIC: [u8; 8] = *b"TDJ1\0\0\0\0";

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct RawHeader {
    magic: [u8; 8],
    disk: U64,
    position: U64,
    first_seq: U64,
    bytes: U64,
}

impl RawHeader {
    fn new(magic: [u8; 8], position: u64, first: &Record, bytes: u64) -> Self {
        Self {
            magic,
            disk: first.header().disk.0.into(),
            position: position.into(),
            first_seq: first.seqs().start.0.into(),
            bytes: bytes.into(),
        }
    }
}

/// Builds the frame that goes at `position`, from at least one record.
pub fn encode(position: u64, records: &[Record]) -> Bytes {
    let body = Record::join(records);
    let header = RawHeader::new(MAGIC, position, &records[0], HEADER_BYTES + body.len() as u64);
    let mut bytes = header.as_bytes().to_vec();
    bytes.resize(HEADER_BYTES as usize, 0);
    bytes.extend_from_slice(&body);
    bytes.into()
}

/// The size of the frame that starts `bytes`, if one of `disk`'s was begun at `position`.
pub fn peek(disk: DiskId, position: u64, bytes: &[u8]) -> Option<u64> {
    let (raw, _) = RawHeader::ref_from_prefix(bytes).ok()?;
    let sizes = match raw.magic {
        MAGIC => HEADER_BYTES + 1..=MAX_BYTES,
        packed::MAGIC => HEADER_BYTES..=HEADER_BYTES,
        _ => return None,
    };
    let ours = raw.disk == disk.0 && raw.position == position;
    Some(raw.bytes.get()).filter(|size| ours && sizes.contains(size))
}

/// The position that a frame's header states, whichever disk's it is.
pub fn stated_position(bytes: &[u8]) -> Option<u64> {
    let (raw, _) = RawHeader::ref_from_prefix(bytes).ok()?;
    [MAGIC, packed::MAGIC].contains(&raw.magic).then_some(raw.position.get())
}

/// The size of the frame that starts `bytes`, whichever disk's it is, if its checksums show it to be whole.
pub fn whole_bytes(bytes: &Bytes) -> Option<u64> {
    let (raw, _) = RawHeader::ref_from_prefix(bytes).ok()?;
    decode(DiskId(raw.disk.get()), raw.position.get(), bytes).map(|_| raw.bytes.get())
}

/// The records of `disk`'s frame at `position`, if it was written whole.
pub fn decode(disk: DiskId, position: u64, bytes: &Bytes) -> Option<Vec<Record>> {
    let size = peek(disk, position, bytes).filter(|size| *size <= bytes.len() as u64)?;
    let (raw, _) = RawHeader::ref_from_prefix(bytes).ok()?;
    if raw.magic == packed::MAGIC {
        return unpack(&bytes[..size as usize]);
    }
    let records = Record::parse_run(disk, &bytes.slice(HEADER_BYTES as usize..size as usize));
    let seqs = records.first()?.seqs().start..records.last()?.seqs().end;
    let is_all = raw.first_seq == seqs.start.0 && HEADER_BYTES + seqs.bytes() == size;
    (is_all && records.iter().all(Record::is_untorn)).then_some(records)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::tests::sample;

    #[test]
    fn a_frame_counts_only_whole_and_in_its_own_lap() {
        let frame = encode(4096, &[sample(0, 8), sample(9, 8)]);
        assert_eq!(decode(DiskId(7), 4096, &frame).unwrap().len(), 2);
        assert!(decode(DiskId(7), 4096 + (1 << 20), &frame).is_none());
        let mut torn = frame.to_vec();
        torn[frame.len() - 512..].fill(0xff);
        assert!(decode(DiskId(7), 4096, &torn.into()).is_none());
    }
}
