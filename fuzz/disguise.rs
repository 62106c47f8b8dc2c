//! Gets fuzzed bytes past the magic numbers and checksums, which a fuzzer cannot guess.

use tandem_log::record::{Header, Kind, Record, RecordMeta};
use tandem_log::segment::{NoSummary, Summary};
use tandem_log::{DiskId, Epoch, Geometry, Sector, Seq, Span};

const SECTOR: usize = 512;

/// The smallest segments that the format allows.
pub const GEOMETRY: Geometry = Geometry { sector_bytes: 512, segment_bytes: 64 << 10, segments: 1 };

/// The disk of [`sample`].
pub const DISK: DiskId = DiskId(1);

/// A true run of records, one of each kind.
pub fn sample() -> Vec<Record> {
    let record = |(seq, kind, data): (u64, Kind, &[u8])| {
        let meta = RecordMeta::new(Seq(seq), kind, Sector(8)..Sector(9), GEOMETRY.sector_bytes);
        Record::new(Header { disk: DISK, epoch: Epoch(1), committed: Seq(0), meta }, data)
    };
    [(0, Kind::Zero, &[][..]), (1, Kind::Invalidate, &[]), (2, Kind::Data, &[7; SECTOR])]
        .map(record)
        .into()
}

/// `truth` with the bits of `input` flipped, and lengthened if `input` is longer.
pub fn distort(truth: &[u8], input: &[u8]) -> Vec<u8> {
    let mut bytes = truth.to_vec();
    bytes.resize(truth.len().max(input.len()), 0);
    bytes.iter_mut().zip(input).for_each(|(byte, flip)| *byte ^= flip);
    bytes
}

/// Ends `bytes` with the checksum of the rest, as summaries and superblocks do.
pub fn trailer(bytes: &mut [u8]) {
    if let Some((checked, sum)) = bytes.split_last_chunk_mut() {
        *sum = crc_fast::crc32_iscsi(checked).to_le_bytes();
    }
}

/// Seals whatever looks like a record at the start of a sector.
pub fn records(bytes: &mut [u8]) {
    for at in (0..bytes.len()).step_by(SECTOR).rev() {
        let Ok(header) = Header::peek(&bytes[at..]) else { continue };
        if let Some(record) = bytes[at..].get_mut(..header.meta.seqs.bytes() as usize) {
            tandem_log::record::write_checksums(record);
        }
    }
}

/// Seals whatever looks like a summary at the end of `segment`.
pub fn summary(segment: &mut [u8]) {
    const TRAILER_BYTES: usize = 32;
    let tail = &segment[segment.len().saturating_sub(TRAILER_BYTES)..];
    if let Err(NoSummary::Longer(size)) = Summary::decode(tail, &GEOMETRY)
        && let Some(start) = segment.len().checked_sub(size as usize)
    {
        trailer(&mut segment[start..]);
    }
}

/// Seals the records in a message, which start wherever its other fields end.
pub fn framed_record(message: &mut [u8]) {
    if let Some(start) = (0..message.len().min(64)).find(|at| Header::peek(&message[*at..]).is_ok())
    {
        records(&mut message[start..]);
    }
}
