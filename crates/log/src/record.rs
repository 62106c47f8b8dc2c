//! The record: the one unit of writing, mirroring, repair and verification.
//!
//! ```text
//! | header, one sector | data, up to 32 KiB | zeros, up to the flash's sector size |
//! ```
//!
//! The bytes are the same on the owner's flash, on the wire, on a mirror's flash and in the array
//! journal, so the same checksums protect a write from end to end. A record fills whole flash
//! sectors, so writing the next one never touches it.
//!
//! The header has a checksum for each *block*, which is 4 KiB of what follows the header, and one
//! for itself. So a small read needs only the header and the blocks that it asks for, and a block
//! is never accepted without the header that says whose it is.
//!
//! The data is [escaped](crate::escape), so that none of its sectors can be taken for a header.

use std::num::NonZeroU64;
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::digest::{Key, KeyedDigest};
use crate::{DiskId, Epoch, SECTOR_BYTES, Sector, Seq, Span, buffer, checksum, digest, escape};

/// The most data in one record.
pub const MAX_DATA_SECTORS: u64 = 64;
/// The longest range that a record without data can cover.
pub const MAX_RANGE_SECTORS: u64 = 1 << 21;
/// The largest record, header and padding included.
pub const MAX_RECORD_SECTORS: u64 = MAX_DATA_SECTORS + 8;
/// Disks end at or before this address (512 TiB).
pub const SECTOR_LIMIT: Sector = Sector(1 << 40);

const SECTOR: usize = SECTOR_BYTES as usize;
pub(crate) const MAGIC: [u8; 4] = *b"TDR1";
const CHECKED_FROM: usize = 8;
/// How much of a record each of its checksums covers. The last block may be shorter.
pub const BLOCK_BYTES: u64 = 4096;
const BLOCK: usize = BLOCK_BYTES as usize;
const MAX_BLOCKS: usize = ((MAX_RECORD_SECTORS as usize - 1) * SECTOR).div_ceil(BLOCK);

/// Cuts a range into parts of at most `limit` sectors. Every cut falls between two blocks.
pub fn cut(range: Range<Sector>, limit: u64) -> impl Iterator<Item = Range<Sector>> {
    const BLOCK_SECTORS: u64 = BLOCK_BYTES / SECTOR_BYTES;
    let mut rest = range;
    std::iter::from_fn(move || {
        let whole = rest.end - rest.start <= limit;
        let boundary = || Sector((rest.start.0 + limit) / BLOCK_SECTORS * BLOCK_SECTORS);
        let end = if whole { rest.end } else { boundary() };
        Some(std::mem::replace(&mut rest.start, end)..end).filter(|part| !part.is_empty())
    })
}

/// What a record says about its range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// It holds the record's data.
    Data = 0,
    /// It reads as zeros, and the array may take back its space.
    Zero = 1,
    /// It was written in place on the array, and earlier records no longer count for it.
    Invalidate = 2,
    /// It reads as zeros, and must have space on the array.
    AllocatedZero = 3,
}

impl Kind {
    #[inline]
    pub(crate) fn from_code(code: u64) -> Option<Self> {
        [Self::Data, Self::Zero, Self::Invalidate, Self::AllocatedZero]
            .into_iter()
            .find(|kind| *kind as u64 == code)
    }
}

/// A header and so much data, rounded up to flash's sectors. Their size is a power of two.
#[inline(always)]
pub(crate) fn record_sectors(data_sectors: u64, align_bytes: u64) -> u64 {
    (data_sectors | (align_bytes / SECTOR_BYTES - 1)) + 1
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
    #[inline]
    pub fn new(seq: Seq, kind: Kind, range: Range<Sector>, align_bytes: u64) -> Self {
        let data = if kind == Kind::Data { range.sectors() } else { 0 };
        Self { seqs: seq..seq + record_sectors(data, align_bytes), kind, range }
    }

    /// Whether every length and position is within the format's limits.
    #[inline]
    pub fn is_sound(&self) -> bool {
        let data = if self.kind == Kind::Data { self.range.sectors() } else { 0 };
        (1..=MAX_RANGE_SECTORS).contains(&self.range.sectors())
            && data <= MAX_DATA_SECTORS
            && (1 + data..=MAX_RECORD_SECTORS).contains(&self.seqs.sectors())
            && self.range.end <= SECTOR_LIMIT
            && self.seqs.end <= Seq::LIMIT
    }

    fn data_at(&self, part: &Range<Sector>) -> Option<Range<u64>> {
        // A peer may have named `part`, so nothing is worked out from it until it is known to be here.
        (self.kind == Kind::Data && self.range.overlap(part).as_ref() == Some(part)).then(|| {
            let from = SECTOR_BYTES + (self.range.start..part.start).bytes();
            from..from + part.bytes()
        })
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
    /// CRC-32C of every byte of the header's sector after this field.
    checksum: U32,
    disk: U64,
    epoch: U64,
    seq: U64,
    committed: U64,
    start: U64,
    range_sectors: U32,
    record_sectors: U16,
    kind: U16,
    /// CRC-32C of each block, padding included, and zeros for blocks that the record does not have.
    block_checksums: [U32; MAX_BLOCKS],
    /// A bit for each sector of the data, set if that is stored without its [`escape::MARK`].
    escaped: U64,
    /// The [`digest`] of the data as it is stored, or 0 in a record from before there was one.
    digest: U64,
    /// The digest's key, or 0 if that follows from the numbers above. Only the second format has one.
    digest_key: U64,
}

impl RawHeader {
    fn key(&self) -> Option<Key> {
        NonZeroU64::new(self.digest_key.get()).map(Key)
    }

    /// `stored` is what follows the header, with or without the padding.
    fn digest_of(&self, stored: &[u8]) -> u64 {
        let has_data = self.kind.get() == Kind::Data as u16;
        let data_bytes = if has_data { self.range_sectors.get() as usize * SECTOR } else { 0 };
        let data = &stored[..data_bytes.min(stored.len())];
        let numbers = [self.disk, self.epoch, self.seq, self.committed, self.start];
        match self.key() {
            Some(key) => key.digest(Sector(self.start.get()), data).value,
            None => digest::of(numbers.map(U64::get), data),
        }
    }
}

const _: () = assert!(MAX_DATA_SECTORS <= u64::BITS as u64, "each sector needs a bit");

/// Computes the checksums of the record that fills `bytes`, and stores them in its header.
pub fn write_checksums(bytes: &mut [u8]) {
    let (sector, blocks) = bytes.split_at_mut(SECTOR);
    finish_header(sector, blocks, None, blocks.chunks(BLOCK).map(checksum));
}

fn finish_header(
    sector: &mut [u8],
    stored: &[u8],
    digest: Option<KeyedDigest>,
    block_checksums: impl Iterator<Item = u32>,
) {
    let (raw, _) = RawHeader::mut_from_prefix(sector).expect("a header fits in a sector");
    match digest {
        Some(KeyedDigest { key, value }) => {
            (raw.digest, raw.digest_key) = (value.into(), key.0.get().into())
        }
        None => raw.digest.set(raw.digest_of(stored)),
    }
    raw.block_checksums.iter_mut().zip(block_checksums).for_each(|(slot, sum)| slot.set(sum));
    let sum = checksum(&sector[CHECKED_FROM..]);
    sector[MAGIC.len()..CHECKED_FROM].copy_from_slice(&sum.to_le_bytes());
}

/// A buffer of at least `capacity` bytes that holds a sector of zeros, for a header.
pub(crate) fn free_sector(capacity: usize) -> BytesMut {
    let mut bytes = buffer::take_for_record(capacity);
    bytes.resize(SECTOR, 0);
    bytes
}

impl Header {
    /// Writes all but its checksums to a sector of zeros.
    fn begin(&self, sector: &mut [u8], data_bytes: usize, escaped: u64) {
        let RecordMeta { seqs, kind, range } = &self.meta;
        assert!(self.meta.is_sound());
        assert_eq!(data_bytes as u64, if *kind == Kind::Data { range.bytes() } else { 0 });
        let raw = RawHeader {
            magic: MAGIC,
            checksum: 0.into(),
            disk: self.disk.0.into(),
            epoch: self.epoch.0.into(),
            seq: seqs.start.0.into(),
            committed: self.committed.0.into(),
            start: range.start.0.into(),
            range_sectors: (range.sectors() as u32).into(),
            record_sectors: (seqs.sectors() as u16).into(),
            kind: (*kind as u16).into(),
            block_checksums: Default::default(),
            escaped: escaped.into(),
            digest: 0.into(),
            digest_key: 0.into(),
        };
        raw.write_to_prefix(sector).expect("a header fits in a sector");
    }

    /// Reads a header without verifying it.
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
        if !meta.is_sound() || Seq(raw.committed.get()).is_fill() {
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

/// A header whose checksum is known to be right. It can verify any of its record's blocks.
#[derive(Clone, Debug)]
pub struct VerifiedHeader {
    header: Header,
    block_checksums: [U32; MAX_BLOCKS],
    pub(crate) escaped: u64,
    has_digest: bool,
}

impl VerifiedHeader {
    /// Verifies the header at the start of `bytes`.
    pub fn parse(bytes: &[u8]) -> Result<Self, BadRecord> {
        let header = Header::peek(bytes)?;
        let sector = bytes.get(..SECTOR).ok_or(BadRecord::Short)?;
        let (raw, _) = RawHeader::ref_from_prefix(sector).expect("a header fits in a sector");
        if raw.checksum.get() != checksum(&sector[CHECKED_FROM..]) {
            return Err(BadRecord::Checksum);
        }
        let (escaped, has_digest) = (raw.escaped.get(), raw.digest != 0);
        Ok(Self { header, block_checksums: raw.block_checksums, escaped, has_digest })
    }

    /// Only the records of the builds with wire version 5 have none.
    pub fn has_digest(&self) -> bool {
        self.has_digest
    }

    /// What it says.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The bytes of the record that hold `part` of the disk, if the record has all of that.
    pub fn data_at(&self, part: &Range<Sector>) -> Option<Range<u64>> {
        self.header.meta.data_at(part)
    }

    /// The whole blocks around some bytes of the record's data.
    pub fn blocks_around(&self, data: &Range<u64>) -> Range<u64> {
        let start = data.start - (data.start - SECTOR_BYTES) % BLOCK_BYTES;
        let end = start + (data.end - start).next_multiple_of(BLOCK_BYTES);
        start..end.min(self.header.meta.seqs.bytes())
    }

    /// Verifies whole blocks, of which the first is `offset` bytes into the record.
    pub fn verify(&self, offset: u64, blocks: &[u8]) -> Result<(), BadRecord> {
        let (skipped, end) = (offset - SECTOR_BYTES, offset + blocks.len() as u64);
        assert!(skipped.is_multiple_of(BLOCK_BYTES) && end <= self.header.meta.seqs.bytes());
        let expected = &self.block_checksums[(skipped / BLOCK_BYTES) as usize..];
        let intact = blocks.chunks(BLOCK).zip(expected).all(|(block, sum)| *sum == checksum(block));
        if intact { Ok(()) } else { Err(BadRecord::Checksum) }
    }
}

/// A record whose checksums are known to be right.
#[derive(Clone, Debug)]
pub struct Record {
    header: Header,
    /// All of the record, or only its header's sector if the data is `apart`.
    front: Bytes,
    /// The data of a record that was made from a draft, which is not copied. Padding is implied.
    apart: Bytes,
}

/// The most padding that a record can have.
static ZEROS: [u8; MAX_RECORD_SECTORS as usize * SECTOR] = [0; _];

impl Record {
    /// Builds a record. `data` covers the header's range, or is empty for kinds without data.
    pub fn new(header: Header, data: &[u8]) -> Self {
        let mut bytes = free_sector(header.meta.seqs.bytes() as usize);
        bytes.extend_from_slice(data);
        let escaped = escape::remove_marks(&mut bytes[SECTOR..]);
        Self::in_place(header, bytes, escaped)
    }

    /// Makes a record of a sector of zeros and the escaped data that follows it.
    pub(crate) fn in_place(header: Header, mut bytes: BytesMut, escaped: u64) -> Self {
        let (sector, data) = bytes.split_at_mut(SECTOR);
        header.begin(sector, data.len(), escaped);
        bytes.resize(header.meta.seqs.bytes() as usize, 0);
        write_checksums(&mut bytes);
        Self { header, front: bytes.freeze(), apart: Bytes::new() }
    }

    /// The same, given the sums of that data's whole blocks, which it does not read.
    pub(crate) fn summed(
        header: Header,
        mut bytes: BytesMut,
        whole_blocks: &[u32],
        digest: KeyedDigest,
    ) -> Self {
        let (sector, data) = bytes.split_at_mut(SECTOR);
        header.begin(sector, data.len(), 0);
        bytes.resize(header.meta.seqs.bytes() as usize, 0);
        let (sector, stored) = bytes.split_at_mut(SECTOR);
        let rest = stored[whole_blocks.len() * BLOCK..].chunks(BLOCK).map(checksum);
        finish_header(sector, stored, Some(digest), whole_blocks.iter().copied().chain(rest));
        Self { header, front: bytes.freeze(), apart: Bytes::new() }
    }

    /// Builds a record without copying its data, given the checksums of that data's whole blocks.
    /// The data must need no escaping. Given its digest too, this does not read those blocks.
    pub(crate) fn around(
        header: Header,
        data: Bytes,
        whole_blocks: &[u32],
        digest: Option<KeyedDigest>,
    ) -> Self {
        let (mut sector, checked) = (free_sector(SECTOR), whole_blocks.len() * BLOCK);
        header.begin(&mut sector, data.len(), 0);
        let rest_bytes = header.meta.seqs.bytes() as usize - SECTOR - checked;
        let mut rest = data[checked..].to_vec();
        rest.resize(rest_bytes, 0);
        let checksums = whole_blocks.iter().copied().chain(rest.chunks(BLOCK).map(checksum));
        finish_header(&mut sector, &data, digest, checksums);
        Self { header, front: sector.freeze(), apart: data }
    }

    /// Verifies the record at the start of `bytes`.
    pub fn parse(bytes: &Bytes) -> Result<Self, BadRecord> {
        let verified = VerifiedHeader::parse(bytes)?;
        let len = verified.header.meta.seqs.bytes() as usize;
        let whole = bytes.get(..len).ok_or(BadRecord::Short)?;
        verified.verify(SECTOR_BYTES, &whole[SECTOR..])?;
        Ok(Self { header: verified.header, front: bytes.slice(..len), apart: Bytes::new() })
    }

    /// The record at the start of `bytes`, which [`Self::parse`] has accepted.
    pub(crate) fn parse_again(mut bytes: Bytes) -> Self {
        let header = Header::peek(&bytes).expect("it has been verified");
        bytes.truncate(header.meta.seqs.bytes() as usize);
        Self { header, front: bytes, apart: Bytes::new() }
    }

    /// Whether all of its data is of the write that made its header. Checksums cannot show that where
    /// a write may have been torn, since a guest can have left old data that has them too.
    pub fn is_untorn(&self) -> bool {
        let stored = if self.apart.is_empty() { &self.front[SECTOR..] } else { &self.apart };
        let raw = self.raw_header();
        raw.digest == 0 || raw.digest == raw.digest_of(stored)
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
            at += record.front.len();
            run.push(record);
        }
        run
    }

    /// The bytes of `records`, one after another.
    pub fn join(records: &[Self]) -> Bytes {
        match records {
            [only] if only.apart.is_empty() => only.front.clone(),
            _ => {
                let len: u64 = records.iter().map(|record| record.seqs().bytes()).sum();
                let mut joined = buffer::take(len as usize);
                records.iter().flat_map(Self::buffers).for_each(|it| joined.extend_from_slice(&it));
                joined.freeze()
            }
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

    /// All of it, as stored, in one buffer. For a record that was made from a draft, that is a copy.
    pub fn bytes(&self) -> Bytes {
        Self::join(std::slice::from_ref(self))
    }

    /// All of it, as stored, in the buffers that it is in.
    pub fn buffers(&self) -> impl Iterator<Item = Bytes> {
        let padding = self.seqs().bytes() as usize - self.front.len() - self.apart.len();
        let buffers = [self.front.clone(), self.apart.clone(), ZEROS[..padding].into()];
        buffers.into_iter().filter(|buffer| !buffer.is_empty())
    }

    /// The checksum of its header, which covers the checksums of all its blocks.
    pub fn checksum(&self) -> u32 {
        self.raw_header().checksum.get()
    }

    /// Its digest, if that has a key of its own.
    pub fn keyed_digest(&self) -> Option<KeyedDigest> {
        let raw = self.raw_header();
        raw.key().map(|key| KeyedDigest { key, value: raw.digest.get() })
    }

    /// The data of a record that was made in place, without its padding.
    pub(crate) fn stored_data(&self) -> Bytes {
        self.front.slice(SECTOR..SECTOR + self.meta().range.bytes() as usize)
    }

    fn raw_header(&self) -> &RawHeader {
        RawHeader::ref_from_prefix(&self.front).expect("a record has a header").0
    }

    /// Its data for `part` of the disk, if it has all of that.
    pub fn data(&self, part: &Range<Sector>) -> Option<Bytes> {
        let at = self.meta().data_at(part)?;
        let (buffer, from) =
            if self.apart.is_empty() { (&self.front, 0) } else { (&self.apart, SECTOR) };
        let stored = buffer.slice(at.start as usize - from..at.end as usize - from);
        Some(escape::restore_marks(stored, at.start, self.raw_header().escaped.get()))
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
        let read = Record::parse(&written.bytes()).unwrap();
        assert_eq!(read.header(), written.header());
        assert_eq!(read.data(&(Sector(5)..Sector(6))).unwrap(), vec![2; 512]);
        assert_eq!(read.data(&(Sector(10)..Sector(12))), None);
    }

    #[test]
    fn damage_to_any_byte_is_noticed() {
        let meta = RecordMeta::new(Seq(8), Kind::Data, Sector(3)..Sector(14), 4096);
        let padded = Header { meta, ..sample(8, 11).header().clone() };
        for record in [sample(10, 2), Record::new(padded, &[5; 11 * 512])] {
            for at in 0..record.bytes().len() {
                let mut bytes = record.bytes().to_vec();
                bytes[at] ^= 0x10;
                assert!(Record::parse(&bytes.into()).is_err(), "byte {at}");
            }
        }
    }

    #[test]
    fn a_block_is_verified_by_its_header_alone_and_only_in_its_own_place() {
        let record = sample(10, 21);
        let header = VerifiedHeader::parse(&record.bytes()[..SECTOR]).unwrap();
        let around = |part| header.blocks_around(&header.data_at(&part).unwrap());
        assert_eq!(around(Sector(12)..Sector(13)), 4608..8704);
        assert_eq!(around(Sector(18)..Sector(20)), 4608..22 * 512);
        let block = &record.bytes()[4608..8704];
        assert_eq!(header.verify(4608, block), Ok(()));
        assert_eq!(header.verify(512, block), Err(BadRecord::Checksum));
    }

    #[test]
    fn a_commit_point_that_no_log_reaches_makes_no_record() {
        let header = Header { committed: Seq(u64::MAX), ..sample(10, 1).header().clone() };
        let bytes = Record::new(header, &[0; SECTOR]).bytes();
        assert_eq!(Record::parse(&bytes).unwrap_err(), BadRecord::NoHeader);
    }

    #[test]
    fn a_run_ends_where_the_sequence_breaks() {
        let bytes = Record::join(&[sample(0, 8), sample(9, 1), sample(12, 1)]);
        assert_eq!(Record::parse_run(DiskId(7), &bytes).len(), 2);
        assert!(Record::parse_run(DiskId(8), &bytes).is_empty());
    }
}
