//! The record: the one unit of writing, mirroring, repair and verification.
//!
//! ```text
//! | header, one sector | data, up to 32 KiB | zeros, up to the flash's sector size |
//! ```
//!
//! The bytes are the same on the owner's flash, on the wire, on a mirror's flash and in the array
//! journal, so one checksum protects a write from end to end. A record fills whole flash sectors,
//! so writing the next one never touches it.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::{DiskId, Epoch, SECTOR_BYTES, Sector, Seq, Span, checksum};

/// The most data in one record. A read verifies a whole record, so this bounds its extra work.
pub const MAX_DATA_SECTORS: u64 = 64;
/// The longest range that a record without data can cover.
pub const MAX_RANGE_SECTORS: u64 = 1 << 21;
/// The largest record, header and padding included.
pub const MAX_RECORD_SECTORS: u64 = MAX_DATA_SECTORS + 8;
/// Disks end at or before this address (512 TiB).
pub const SECTOR_LIMIT: Sector = Sector(1 << 40);

const SECTOR: usize = SECTOR_BYTES as usize;
const MAGIC: [u8; 4] = *b"TDR1";
const CHECKED_FROM: usize = 8;

/// What a record says about its range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// It holds the record's data.
    Data = 0,
    /// It reads as zeros.
    Zero = 1,
    /// It was written in place on the array, and earlier records no longer count for it.
    Invalidate = 2,
}

impl Kind {
    pub(crate) fn from_code(code: u64) -> Option<Self> {
        [Self::Data, Self::Zero, Self::Invalidate].into_iter().find(|kind| *kind as u64 == code)
    }
}

/// A record without its data: all that the index needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordMeta {
    /// The record's own positions in the log.
    pub seqs: Range<Seq>,
    /// What it says.
    pub kind: Kind,
    /// The part of the disk that it speaks of.
    pub range: Range<Sector>,
}

impl RecordMeta {
    /// Lays out a record that starts at `seq`, for flash with sectors of `align_bytes`.
    pub fn new(seq: Seq, kind: Kind, range: Range<Sector>, align_bytes: u64) -> Self {
        let data = if kind == Kind::Data { range.sectors() } else { 0 };
        let sectors = (1 + data).next_multiple_of(align_bytes / SECTOR_BYTES);
        Self { seqs: seq..seq + sectors, kind, range }
    }

    /// Whether every length and position is within the format's limits.
    pub fn is_sound(&self) -> bool {
        let data = if self.kind == Kind::Data { self.range.sectors() } else { 0 };
        (1..=MAX_RANGE_SECTORS).contains(&self.range.sectors())
            && data <= MAX_DATA_SECTORS
            && (1 + data..=MAX_RECORD_SECTORS).contains(&self.seqs.sectors())
            && self.range.end <= SECTOR_LIMIT
            && self.seqs.end <= Seq::LIMIT
    }
}

/// Everything in a record's first sector.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// Whose log this is.
    pub disk: DiskId,
    /// The epoch that wrote it.
    pub epoch: Epoch,
    /// The owner's commit point when it was written.
    pub committed: Seq,
    /// Where it is and what it says.
    pub meta: RecordMeta,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct RawHeader {
    magic: [u8; 4],
    /// CRC-32C of every byte of the record after this field.
    checksum: U32,
    disk: U64,
    epoch: U64,
    seq: U64,
    committed: U64,
    start: U64,
    range_sectors: U32,
    record_sectors: U16,
    kind: U16,
}

impl Header {
    /// Reads a header without verifying it: the checksum needs the whole record.
    pub fn peek(bytes: &[u8]) -> Result<Self, BadRecord> {
        let (raw, _) = RawHeader::ref_from_prefix(bytes).map_err(|_| BadRecord::Short)?;
        if raw.magic != MAGIC {
            return Err(BadRecord::NoHeader);
        }
        let (seq, start) = (Seq(raw.seq.get()), Sector(raw.start.get()));
        let meta = RecordMeta {
            seqs: seq..seq + u64::from(raw.record_sectors.get()),
            kind: Kind::from_code(raw.kind.get().into()).ok_or(BadRecord::NoHeader)?,
            range: start..start + u64::from(raw.range_sectors.get()),
        };
        if !meta.is_sound() {
            return Err(BadRecord::NoHeader);
        }
        let (disk, epoch) = (DiskId(raw.disk.get()), Epoch(raw.epoch.get()));
        Ok(Self { disk, epoch, committed: Seq(raw.committed.get()), meta })
    }
}

/// Why some bytes are not a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadRecord {
    /// They end before the record does.
    #[error("the record is cut short")]
    Short,
    /// They do not start with a header.
    #[error("there is no record header")]
    NoHeader,
    /// They are damaged.
    #[error("the record's checksum is wrong")]
    Checksum,
}

/// A record whose checksum is known to be right.
#[derive(Clone, Debug)]
pub struct Record {
    header: Header,
    bytes: Bytes,
}

impl Record {
    /// Builds a record. `data` covers the header's range, or is empty for kinds without data.
    pub fn new(header: Header, data: &[u8]) -> Self {
        let RecordMeta { seqs, kind, range } = &header.meta;
        assert!(header.meta.is_sound());
        assert_eq!(data.len() as u64, if *kind == Kind::Data { range.bytes() } else { 0 });
        let raw = RawHeader {
            magic: MAGIC,
            checksum: 0.into(),
            disk: header.disk.0.into(),
            epoch: header.epoch.0.into(),
            seq: seqs.start.0.into(),
            committed: header.committed.0.into(),
            start: range.start.0.into(),
            range_sectors: (range.sectors() as u32).into(),
            record_sectors: (seqs.sectors() as u16).into(),
            kind: (*kind as u16).into(),
        };
        let mut bytes = Vec::with_capacity(seqs.bytes() as usize);
        bytes.extend_from_slice(raw.as_bytes());
        bytes.resize(SECTOR, 0);
        bytes.extend_from_slice(data);
        bytes.resize(seqs.bytes() as usize, 0);
        let sum = checksum(&bytes[CHECKED_FROM..]);
        bytes[MAGIC.len()..CHECKED_FROM].copy_from_slice(&sum.to_le_bytes());
        Self { header, bytes: bytes.into() }
    }

    /// Verifies the record at the start of `bytes`.
    pub fn parse(bytes: &Bytes) -> Result<Self, BadRecord> {
        let header = Header::peek(bytes)?;
        let whole = bytes.get(..header.meta.seqs.bytes() as usize).ok_or(BadRecord::Short)?;
        if whole[MAGIC.len()..CHECKED_FROM] != checksum(&whole[CHECKED_FROM..]).to_le_bytes() {
            return Err(BadRecord::Checksum);
        }
        Ok(Self { header, bytes: bytes.slice(..whole.len()) })
    }

    /// The records of `disk` that follow one another from the start of `bytes`, up to the first
    /// that is cut short, damaged or out of sequence.
    pub fn parse_run(disk: DiskId, bytes: &Bytes) -> Vec<Self> {
        let mut run: Vec<Self> = Vec::new();
        let mut at = 0;
        while let Ok(record) = Self::parse(&bytes.slice(at..)) {
            let follows = run.last().is_none_or(|last| last.seqs().end == record.seqs().start);
            if record.header.disk != disk || !follows {
                break;
            }
            at += record.bytes.len();
            run.push(record);
        }
        run
    }

    /// The bytes of `records`, one after another.
    pub fn join(records: &[Self]) -> Bytes {
        match records {
            [only] => only.bytes.clone(),
            _ => records.iter().map(|record| &record.bytes[..]).collect::<Vec<_>>().concat().into(),
        }
    }

    /// Its header.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Where it is and what it says.
    pub fn meta(&self) -> &RecordMeta {
        &self.header.meta
    }

    /// Its positions in the log.
    pub fn seqs(&self) -> Range<Seq> {
        self.header.meta.seqs.clone()
    }

    /// All of it, as stored.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Its data for `part` of the disk, if it has all of that.
    pub fn data(&self, part: &Range<Sector>) -> Option<Bytes> {
        let RecordMeta { kind, range, .. } = self.meta();
        (*kind == Kind::Data && range.overlap(part).as_ref() == Some(part)).then(|| {
            let from = SECTOR + (range.start..part.start).bytes() as usize;
            self.bytes.slice(from..from + part.bytes() as usize)
        })
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn sample(seq: u64, sectors: u64) -> Record {
        let meta = RecordMeta::new(Seq(seq), Kind::Data, Sector(3)..Sector(3 + sectors), 512);
        let data: Vec<u8> = (0..sectors * 512).map(|i| (i / 512) as u8).collect();
        Record::new(Header { disk: DiskId(7), epoch: Epoch(2), committed: Seq(1), meta }, &data)
    }

    #[test]
    fn a_record_reads_back_as_it_was_written() {
        let written = sample(10, 8);
        let read = Record::parse(written.bytes()).unwrap();
        assert_eq!(read.header(), written.header());
        assert_eq!(read.data(&(Sector(5)..Sector(6))).unwrap(), vec![2; 512]);
        assert_eq!(read.data(&(Sector(10)..Sector(12))), None);
    }

    #[test]
    fn damage_to_any_byte_is_noticed() {
        let record = sample(10, 2);
        for at in 0..record.bytes().len() {
            let mut bytes = record.bytes().to_vec();
            bytes[at] ^= 0x10;
            assert!(Record::parse(&bytes.into()).is_err(), "byte {at}");
        }
    }

    #[test]
    fn a_run_ends_where_the_sequence_breaks() {
        let bytes = Record::join(&[sample(0, 8), sample(9, 1), sample(12, 1)]);
        assert_eq!(Record::parse_run(DiskId(7), &bytes).len(), 2);
        assert!(Record::parse_run(DiskId(8), &bytes).is_empty());
    }
}
