//! The packed frame: one sector that stands for several records without data.
//!
//! Such a record fills a sector of flash, which may have 4 KiB, but says only a few numbers. The frame
//! keeps those, and its reader makes the same records from them. Only the second format has such frames.

use bytes::Bytes;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

use super::{HEADER_BYTES, RawHeader};
use crate::record::{Header, Kind, Record, RecordMeta};
use crate::{DiskId, Epoch, Sector, Seq, Span, checksum};

pub(super) const MAGIC: [u8; 8] = *b"TDJ2\0\0\0\0";
/// The most records in a packed frame.
pub const MAX_PACKED_RECORDS: usize = 28;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct RawFrame {
    header: RawHeader,
    epoch: U64,
    count: U64,
    records: [RawRecord; MAX_PACKED_RECORDS],
    unused: U32,
    /// CRC-32C of all that comes before it.
    checksum: U32,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct RawRecord {
    start: U64,
    range_sectors: U32,
    /// How far its position is past the commit point that it carries.
    uncommitted_sectors: U16,
    record_sectors: u8,
    kind: u8,
}

const _: () = assert!(size_of::<RawFrame>() as u64 == HEADER_BYTES);

impl RawFrame {
    fn sum(&self) -> u32 {
        checksum(&self.as_bytes()[..std::mem::offset_of!(Self, checksum)])
    }
}

/// Builds the packed frame that goes at `position`, if one can give back exactly these records.
pub fn pack(position: u64, records: &[Record]) -> Option<Bytes> {
    let mut raw = RawFrame::new_zeroed();
    raw.header = RawHeader::new(MAGIC, position, &records[0], HEADER_BYTES);
    (raw.epoch, raw.count) = (records[0].header().epoch.0.into(), (records.len() as u64).into());
    for (place, record) in raw.records.get_mut(..records.len())?.iter_mut().zip(records) {
        let Header { committed, meta, .. } = record.header();
        *place = RawRecord {
            start: meta.range.start.0.into(),
            range_sectors: (meta.range.sectors() as u32).into(),
            uncommitted_sectors: ((*committed..meta.seqs.start).sectors() as u16).into(),
            record_sectors: meta.seqs.sectors() as u8,
            kind: meta.kind as u8,
        };
    }
    raw.checksum = raw.sum().into();
    let again = unpack(raw.as_bytes())?;
    let is_same = again.iter().map(Record::bytes).eq(records.iter().map(Record::bytes));
    is_same.then(|| Bytes::copy_from_slice(raw.as_bytes()))
}

/// The records of a sector, if it is a sound packed frame of any disk and position.
pub fn unpack(sector: &[u8]) -> Option<Vec<Record>> {
    let raw = RawFrame::ref_from_bytes(sector)
        .ok()
        .filter(|it| it.header.magic == MAGIC && it.checksum == it.sum())?;
    let (disk, epoch) = (DiskId(raw.header.disk.get()), Epoch(raw.epoch.get()));
    let mut next = raw.header.first_seq.get();
    let rebuild = |it: &RawRecord| {
        let (seq, start) = (next, it.start.get());
        next = seq.checked_add(it.record_sectors.into())?;
        let committed = Seq(seq.checked_sub(it.uncommitted_sectors.get().into())?);
        let meta = RecordMeta {
            seqs: Seq(seq)..Seq(next),
            kind: Kind::from_code(it.kind.into()).filter(|kind| *kind != Kind::Data)?,
            range: Sector(start)..Sector(start.checked_add(it.range_sectors.get().into())?),
        };
        let is_sound = meta.is_sound() && !committed.is_fill();
        is_sound.then(|| Record::new(Header { disk, epoch, committed, meta }, &[]))
    };
    let records = raw.records.get(..raw.count.get() as usize).filter(|it| !it.is_empty())?;
    records.iter().map(rebuild).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::decode;

    const DISK: DiskId = DiskId(7);

    fn records(count: u64, kind: Kind, data: &[u8]) -> Vec<Record> {
        let record = |at| {
            let meta = RecordMeta::new(Seq(80 + 8 * at), kind, Sector(at)..Sector(at + 1), 4096);
            Record::new(Header { disk: DISK, epoch: Epoch(3), committed: Seq(72), meta }, data)
        };
        (0..count).map(record).collect()
    }

    #[test]
    fn one_sector_gives_back_the_very_bytes_of_its_records_unless_any_of_it_is_damaged() {
        let records = records(28, Kind::Invalidate, &[]);
        let frame = pack(512, &records).unwrap();
        assert_eq!(Record::join(&decode(DISK, 512, &frame).unwrap()), Record::join(&records));
        assert!(decode(DISK, 1024, &frame).is_none());
        for at in 0..512 {
            let mut damaged = frame.to_vec();
            damaged[at] ^= 1;
            assert!(decode(DISK, 512, &damaged.into()).is_none(), "{at}");
        }
    }

    #[test]
    fn neither_data_nor_too_many_records_are_packed() {
        assert!(pack(0, &records(1, Kind::Data, &[1; 512])).is_none());
        assert!(pack(0, &records(29, Kind::Zero, &[])).is_none());
    }
}
