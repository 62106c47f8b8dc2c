//! The segment: the unit in which flash is handed out and taken back.
//!
//! ```text
//! | record | record | ... | unused | summary: metadata, trailer |
//! ```
//!
//! A segment holds records of one disk. The summary is written when the segment closes, after every
//! record is durable, and lets a start or a takeover learn what is there without reading the data.
//! Until then its place is taken by a *label*, which is a summary that lists nothing.
//!
//! So both ends of a segment say whose it is, and nothing between them is asked. A guest's data never
//! lies in the first sector or the last, and is [escaped](crate::escape) wherever else a scan meets it.
//! A longer summary has a magic in each sector before its last, so old data cannot pass for those.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::outline::{Outlines, length, pack, unpack};
use crate::record::{Header, Record, RecordMeta};
use crate::{DiskId, SECTOR_BYTES, Seq, Span, checksum};

/// No drive has a larger ledger. It has room for 16,000 entries, and a start reads all of it.
pub const MAX_LEDGER_BYTES: u64 = 128 << 20;

/// What a page of a skip map has before its bits.
pub const SKIP_PAGE_HEADER_BYTES: u64 = 24;
/// A drive with fewer segments is read whole in a fraction of a second.
const LEAST_SEGMENTS_FOR_A_MAP: u32 = 8192;
/// What the driver keeps between the ledger and the skip map.
const GUARD_BYTES: u64 = 4096;

/// How a flash device is divided. Segment `n` starts at byte `n * segment_bytes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Geometry {
    /// The smallest write that leaves its neighbours alone: 512 or 4096, the same on every host.
    pub sector_bytes: u64,
    /// The size of a segment; at least 64 KiB.
    pub segment_bytes: u64,
    /// How many segments there are.
    pub segments: u32,
    /// The size of the ledger, if that is more than release 0.3.0 gives so many segments.
    #[serde(skip)]
    pub least_ledger_bytes: u64,
    /// Whether there is a [`Self::skip_map`].
    #[serde(skip)]
    pub has_skip_map: bool,
}

impl Geometry {
    /// Divides `bytes` of flash. Every disk keeps a segment open, so small devices get small ones.
    pub fn for_size(bytes: u64, sector_bytes: u64) -> Self {
        let segment_bytes = (bytes / 2048).next_power_of_two().clamp(128 << 10, 4 << 20);
        // Such a ledger begins as release 0.3.0 would have it, and can grow only if it doubles.
        let larger =
            Some(larger_ledger_bytes(bytes)).filter(|it| *it >= 2 * ledger_bytes_beside(bytes));
        Self::new(sector_bytes, segment_bytes, 0).filling(bytes, larger.unwrap_or(0))
    }

    /// Divides `bytes` of another drive of the same host, with the same segments and no smaller ledger.
    pub fn for_another_drive(&self, bytes: u64) -> Self {
        self.filling(bytes, larger_ledger_bytes(bytes).max(self.ledger_bytes()))
    }

    fn filling(self, bytes: u64, least_ledger_bytes: u64) -> Self {
        let room = bytes.saturating_sub(ledger_bytes_beside(bytes).max(least_ledger_bytes));
        let with_room = |room: u64| {
            let segments = u32::try_from(room / self.segment_bytes).unwrap_or(u32::MAX);
            Self { segments, least_ledger_bytes, ..self }.with_skip_map_within(u64::MAX)
        };
        let map = with_room(room).skip_map();
        with_room(room - (map.end - map.start))
    }

    /// Gives a large drive a skip map, if that ends by `end`. Most that release 0.3.0 formatted have the room.
    pub fn with_skip_map_within(self, end: u64) -> Self {
        let fits = Self { has_skip_map: true, ..self }.skip_map().end <= end;
        Self { has_skip_map: fits && self.segments >= LEAST_SEGMENTS_FOR_A_MAP, ..self }
    }

    /// Its ledger has the size that goes with so many segments.
    pub const fn new(sector_bytes: u64, segment_bytes: u64, segments: u32) -> Self {
        Self { sector_bytes, segment_bytes, segments, least_ledger_bytes: 0, has_skip_map: false }
    }

    /// The size of all segments together.
    pub fn bytes(&self) -> u64 {
        self.segment_bytes * u64::from(self.segments)
    }

    /// The bytes that hold the host's ledger of registry entries, which follow the last segment.
    pub fn ledger(&self) -> Range<u64> {
        self.bytes()..self.bytes() + self.ledger_bytes()
    }

    /// The size of the ledger.
    pub fn ledger_bytes(&self) -> u64 {
        ledger_bytes_beside(self.bytes()).max(self.least_ledger_bytes)
    }

    /// The part of the ledger that is used for as long as the entries fit there. On a host's first
    /// drive, it is all that release 0.3.0 knows of.
    pub fn small_ledger_bytes(&self) -> u64 {
        let small = ledger_bytes_beside(self.bytes());
        if self.ledger_bytes() >= 2 * small { small } else { self.ledger_bytes() }
    }

    /// The bytes that say which segments a start need not read. They are the last that a host uses.
    pub fn skip_map(&self) -> Range<u64> {
        let in_a_page = 8 * (self.sector_bytes - SKIP_PAGE_HEADER_BYTES);
        let bytes = u64::from(self.segments).div_ceil(in_a_page) * self.sector_bytes;
        match self.ledger().end {
            end if self.has_skip_map => end + GUARD_BYTES..end + GUARD_BYTES + bytes,
            end => end..end,
        }
    }

    /// The room that a summary takes at the end of its segment.
    pub fn summary_bytes(&self, runs: usize, records: usize) -> u64 {
        self.summary_bytes_with(&MAGIC, runs, records)
    }

    fn summary_bytes_with(&self, mark: &[u8], runs: usize, records: usize) -> u64 {
        let bytes = records * size_of::<U64>() + runs * size_of::<RawRun>() + size_of::<Trailer>();
        let sectors = 1 + bytes.saturating_sub(SECTOR).div_ceil(SECTOR - mark.len());
        (sectors as u64 * SECTOR_BYTES).next_multiple_of(self.sector_bytes)
    }
}

/// An eighth of a ledger holds entries, of about 1 KiB each. That makes room for some 120 disks on
/// 32 MiB of flash, and for 4,000 from 128 GiB on.
fn ledger_bytes_beside(flash_bytes: u64) -> u64 {
    let (small, large) = ((flash_bytes / 32).min(4 << 20), (flash_bytes / 4096).min(32 << 20));
    small.max(large).max(1).next_multiple_of(128 << 10)
}

fn larger_ledger_bytes(flash_bytes: u64) -> u64 {
    (flash_bytes / 4096).min(MAX_LEDGER_BYTES).next_multiple_of(128 << 10)
}

/// Records that follow one another both in the log and in a segment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    /// Their positions in the log.
    pub seqs: Range<Seq>,
    /// Where the first starts, in bytes from the start of the segment.
    pub offset: u64,
}

/// What a segment holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    /// Whose records these are.
    pub disk: DiskId,
    /// The highest commit point in any of them.
    pub committed: Seq,
    /// Where they are.
    pub runs: Vec<Run>,
    /// One word for each record, in the order of `runs`.
    packed: Vec<U64>,
}

const MAGIC: [u8; 4] = *b"TDS1";
const SECTOR: usize = SECTOR_BYTES as usize;

/// What may stand in the first and the last 512 bytes of a segment that holds nothing. To a host it
/// is as good as zeros, but it shows that nobody has erased the segment.
pub const UNUSED_MARK: [u8; SECTOR] = {
    let mut mark = [0; SECTOR];
    (mark[0], mark[1], mark[2], mark[3]) = (b'T', b'D', b'U', b'1');
    mark
};

/// Whether these sectors, at one end of a segment, have never held a record or a summary.
pub fn is_blank(sectors: &[u8]) -> bool {
    sectors.chunks(SECTOR).all(|it| it == UNUSED_MARK || it.iter().all(|byte| *byte == 0))
}

/// Whether these 512 bytes have the magic of anything that belongs at one end of a segment.
pub fn is_an_end(sector: &[u8]) -> bool {
    sector.starts_with(&UNUSED_MARK[..MAGIC.len()])
        || sector.starts_with(&crate::record::MAGIC)
        || Trailer::ref_from_suffix(sector).is_ok_and(|(_, trailer)| trailer.magic == MAGIC)
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct RawRun {
    seq: U64,
    sectors: U32,
    offset: U32,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Trailer {
    disk: U64,
    committed: U64,
    runs: U32,
    records: U32,
    magic: [u8; 4],
    /// CRC-32C of the whole summary before this field.
    checksum: U32,
}

/// Why the end of a segment gave no summary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoSummary {
    /// None was written, or it is damaged.
    Absent,
    /// It takes this many bytes, which is more than were given.
    Longer(u64),
}

impl Summary {
    /// The summary of an empty segment.
    pub fn new(disk: DiskId) -> Self {
        Self { disk, committed: Seq(0), runs: Vec::new(), packed: Vec::new() }
    }

    /// The label of an open segment. It may say that every record there ends by a commit point.
    pub fn label(disk: DiskId, committed_until: Option<Seq>) -> Self {
        Self { committed: committed_until.unwrap_or_default(), ..Self::new(disk) }
    }

    /// The commit point by which a label says that every record in its segment ends.
    pub fn committed_until(&self) -> Option<Seq> {
        Some(self.committed).filter(|it| self.is_label() && *it > Seq(0))
    }

    /// Whether this says only whose the segment is.
    pub fn is_label(&self) -> bool {
        self.runs.is_empty()
    }

    /// The same runs, without the list of their records, which is most of its size.
    pub fn without_records(self) -> Self {
        Self { packed: Vec::new(), ..self }
    }

    /// How many records it lists.
    pub fn records(&self) -> usize {
        self.packed.len()
    }

    /// Adds a record that starts `offset` bytes into the segment.
    pub fn push(&mut self, header: &Header, offset: u64) {
        let seqs = &header.meta.seqs;
        match self.runs.last_mut() {
            Some(run) if run.seqs.end == seqs.start && run.offset + run.seqs.bytes() == offset => {
                run.seqs.end = seqs.end;
            }
            _ => self.runs.push(Run { seqs: seqs.clone(), offset }),
        }
        self.committed = self.committed.max(header.committed);
        self.packed.push(pack(&header.meta).into());
    }

    /// The records that it lists.
    pub fn metas(&self, geometry: &Geometry) -> Vec<RecordMeta> {
        let mut metas = Vec::with_capacity(self.records());
        for run in &self.runs {
            let mut seq = run.seqs.start;
            while seq < run.seqs.end {
                let word = self.packed.get(metas.len());
                let meta = word.and_then(|it| unpack(seq, it.get(), geometry.sector_bytes));
                let Some(meta) = meta else { return metas };
                seq = metas.push_mut(meta).seqs.end;
            }
        }
        metas
    }

    /// Adds to a buffer of [`Outlines`] the records that each of `wanted` touches, from its start and as
    /// far as it lists them. Those are in order, and apart. Returns whether it lists them all.
    pub fn outline(
        &self,
        mut wanted: Vec<Range<Seq>>,
        geometry: &Geometry,
        buffer: &mut Vec<u8>,
    ) -> bool {
        let mut place = 0;
        let _sound = self.runs.iter().try_for_each(|Run { seqs: run, .. }| {
            let mut seq = run.start;
            // Steps over the run's records that keep to both bounds, and says where that ended.
            let mut pass = |starts_before: Seq, ends_by: Seq| {
                while seq < starts_before.min(run.end) {
                    match seq + length(self.packed.get(place)?.get(), geometry.sector_bytes) {
                        end if end > run.end => return None,
                        end if end > ends_by => break,
                        end => (place, seq) = (place + 1, end),
                    }
                }
                Some((place, seq))
            };
            let first = wanted.partition_point(|it| it.end <= run.start);
            let here = wanted[first..].iter_mut().take_while(|it| it.start < run.end);
            for seqs in here.filter(|it| !it.is_empty() && it.start >= run.start) {
                let (from, start) = pass(seqs.start, seqs.start)?;
                let (to, end) = pass(seqs.end, Seq::LIMIT)?;
                Outlines::write(buffer, &(start..end), &self.packed[from..to]);
                seqs.start = end.min(seqs.end);
            }
            pass(run.end, Seq::LIMIT).map(drop)
        });
        wanted.iter().all(Range::is_empty)
    }

    /// The bytes that go at the very end of the segment.
    pub fn encode(&self, geometry: &Geometry) -> Bytes {
        let size = geometry.summary_bytes(self.runs.len(), self.records()) as usize;
        let mut bytes = Vec::with_capacity(size);
        for run in &self.runs {
            let raw = RawRun {
                seq: run.seqs.start.0.into(),
                sectors: (run.seqs.sectors() as u32).into(),
                offset: (run.offset as u32).into(),
            };
            bytes.extend_from_slice(raw.as_bytes());
        }
        bytes.extend_from_slice(self.packed.as_bytes());
        let (lists, mut bytes) = (bytes, Vec::with_capacity(size));
        let mut rest = &lists[..];
        for end in (SECTOR..size).step_by(SECTOR) {
            let (part, after) = rest.split_at(rest.len().min(SECTOR - MAGIC.len()));
            bytes.extend_from_slice(&MAGIC);
            bytes.extend_from_slice(part);
            bytes.resize(end, 0);
            rest = after;
        }
        bytes.extend_from_slice(rest);
        bytes.resize(size - size_of::<Trailer>(), 0);
        let trailer = Trailer {
            disk: self.disk.0.into(),
            committed: self.committed.0.into(),
            runs: (self.runs.len() as u32).into(),
            records: (self.records() as u32).into(),
            magic: MAGIC,
            checksum: 0.into(),
        };
        bytes.extend_from_slice(trailer.as_bytes());
        let (checked, sum) = bytes.split_at_mut(size - size_of::<U32>());
        sum.copy_from_slice(&checksum(checked).to_le_bytes());
        bytes.into()
    }

    /// Reads the summary from the last bytes of a segment.
    ///
    /// It may be left from the segment's previous use: see [`Summary::starts_with`].
    pub fn decode(tail: &[u8], geometry: &Geometry) -> Result<Self, NoSummary> {
        Self::decode_with(&MAGIC, tail, geometry)
    }

    /// The same for one of the builds with wire version 5, which put no magic in the earlier sectors. So
    /// nothing shows that those are not a guest's data.
    pub fn decode_unmarked(tail: &[u8], geometry: &Geometry) -> Result<Self, NoSummary> {
        Self::decode_with(&[], tail, geometry)
    }

    fn decode_with(mark: &[u8], tail: &[u8], geometry: &Geometry) -> Result<Self, NoSummary> {
        let (_, trailer) = Trailer::ref_from_suffix(tail).map_err(|_| NoSummary::Absent)?;
        let (runs, records) = (trailer.runs.get() as usize, trailer.records.get() as usize);
        let size = geometry.summary_bytes_with(mark, runs, records);
        let committed = Seq(trailer.committed.get());
        if trailer.magic != MAGIC || size > geometry.segment_bytes || committed.is_fill() {
            return Err(NoSummary::Absent);
        }
        let start = tail.len().checked_sub(size as usize).ok_or(NoSummary::Longer(size))?;
        let body = &tail[start..tail.len() - size_of::<U32>()];
        if checksum(body) != trailer.checksum.get() {
            return Err(NoSummary::Absent);
        }
        let (earlier, last) = body.split_at(size as usize - SECTOR);
        let mut lists = Vec::with_capacity(body.len());
        for sector in earlier.chunks(SECTOR) {
            lists.extend_from_slice(sector.strip_prefix(mark).ok_or(NoSummary::Absent)?);
        }
        lists.extend_from_slice(last);
        let (runs, rest) =
            <[RawRun]>::ref_from_prefix_with_elems(&lists, runs).map_err(|_| NoSummary::Absent)?;
        let (packed, _) =
            <[U64]>::ref_from_prefix_with_elems(rest, records).map_err(|_| NoSummary::Absent)?;
        let run = |raw: &RawRun| {
            let seq = Seq(raw.seq.get());
            let seqs = seq..seq + u64::from(raw.sectors.get());
            let offset = u64::from(raw.offset.get());
            let fits = !seqs.is_empty()
                && seqs.end <= Seq::LIMIT
                && offset + seqs.bytes() <= geometry.segment_bytes;
            fits.then_some(Run { seqs, offset }).ok_or(NoSummary::Absent)
        };
        Ok(Self {
            disk: DiskId(trailer.disk.get()),
            committed,
            runs: runs.iter().map(run).collect::<Result<_, _>>()?,
            packed: packed.to_vec(),
        })
    }

    /// Whether the segment that this describes begins with the given record.
    pub fn starts_with(&self, disk: DiskId, seq: Seq) -> bool {
        self.disk == disk && self.runs.first().is_some_and(|run| run.seqs.start == seq)
    }

    /// Adds the intact records of this disk that start in the first `limit` bytes of `window`,
    /// stepping over damage. The window lies `offset` bytes into the segment, and should reach a
    /// whole record past `limit`. Returns how many bytes were passed.
    ///
    /// A record left from the segment's previous use may be among them. It is still the true
    /// record for its number, so it does no harm.
    pub fn scan(&mut self, window: &Bytes, offset: u64, limit: usize) -> usize {
        let mut at = 0;
        while at < limit.min(window.len()) {
            match Record::parse(&window.slice(at..)) {
                Ok(record) if record.header().disk == self.disk && record.is_untorn() => {
                    self.push(record.header(), offset + at as u64);
                    at += record.seqs().bytes() as usize;
                }
                _ => at += SECTOR_BYTES as usize,
            }
        }
        at
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::tests::sample;

    const GEOMETRY: Geometry = Geometry::new(512, 1 << 20, 1);

    fn scanned(bytes: Vec<u8>) -> Summary {
        let mut summary = Summary::new(DiskId(7));
        summary.scan(&bytes.into(), 0, usize::MAX);
        summary
    }

    #[test]
    fn a_summary_lists_the_records_that_a_scan_finds() {
        let records: Vec<_> = (0..100).map(|i| sample(i * 9 + i / 50, 8)).collect();
        let summary = scanned(Record::join(&records).to_vec());
        assert_eq!(summary.runs.len(), 2);
        let encoded = summary.encode(&GEOMETRY);
        assert_eq!(Summary::decode(&encoded[512..], &GEOMETRY), Err(NoSummary::Longer(1024)));
        let metas = Summary::decode(&encoded, &GEOMETRY).unwrap().metas(&GEOMETRY);
        assert!(metas.iter().eq(records.iter().map(Record::meta)));
    }

    #[test]
    fn a_summary_of_any_length_reads_back() {
        for geometry in [GEOMETRY, Geometry { sector_bytes: 4096, ..GEOMETRY }] {
            let mut summary = Summary::new(DiskId(7));
            for i in 0..600 {
                let read = Summary::decode(&summary.encode(&geometry), &geometry);
                assert_eq!(read.as_ref(), Ok(&summary));
                summary.push(sample(i * 2 + i / 100, 1).header(), i * 1024);
            }
        }
    }

    /// The write was torn, and a guest that knew what it would say has left data in its place.
    #[test]
    fn a_guests_data_is_no_part_of_a_summary_even_with_the_right_checksum() {
        let records: Vec<_> = (0..100).map(|i| sample(i * 9, 8)).collect();
        let mut torn = scanned(Record::join(&records).to_vec()).encode(&GEOMETRY).to_vec();
        let (true_sum, mut imitation) = (checksum(&torn[..SECTOR]), torn[..SECTOR].to_vec());
        // Adding CRC-32C's polynomial to any bytes leaves their checksum as it is.
        let polynomial = [0xf1, 0x76, 0xec, 0x05, 0x01];
        imitation[100..].iter_mut().zip(polynomial).for_each(|(byte, term)| *byte ^= term);
        let stored = Record::new(sample(0, 1).header().clone(), &imitation).bytes();
        torn[..SECTOR].copy_from_slice(&stored[SECTOR..]);
        assert_eq!(checksum(&imitation), true_sum);
        assert_eq!(Summary::decode(&torn, &GEOMETRY), Err(NoSummary::Absent));

        // The guest can make up for the mark that was taken out, too.
        let sum = checksum(&torn[..torn.len() - 4]).to_le_bytes();
        *torn.last_chunk_mut().unwrap() = sum;
        assert_eq!(Summary::decode(&torn, &GEOMETRY), Err(NoSummary::Absent));
    }

    #[test]
    fn an_outline_has_the_whole_records_that_each_range_touches() {
        let records: Vec<_> = (0..100).map(|i| sample(i * 9 + i / 50, 8)).collect();
        // The segment has the later run first, and some records twice.
        let stored = [&records[50..], &records[..50], &records[2..9]].concat();
        let summary = scanned(Record::join(&stored).to_vec());
        let outline = |wanted: &[(u64, u64)]| {
            let wanted = wanted.iter().map(|it| Seq(it.0)..Seq(it.1)).collect();
            let mut buffer = Vec::new();
            let is_whole = summary.outline(wanted, &GEOMETRY, &mut buffer);
            let parts = Outlines(buffer.into()).map(|it| Vec::from_iter(it.metas(512)));
            (is_whole, Vec::from_iter(parts))
        };
        let metas = |some: Range<usize>| records[some].iter().map(|it| it.meta().clone()).collect();
        assert_eq!(outline(&[(10, 28)]), (true, vec![metas(1..4)]));
        assert_eq!(outline(&[(441, 1000)]), (false, vec![metas(49..50)]));
        assert_eq!(outline(&[(451, 901)]), (true, vec![metas(50..100)]));
        assert_eq!(outline(&[(450, 901)]), (false, vec![]));
        let several = outline(&[(0, 9), (45, 90), (460, 469)]);
        assert_eq!(several, (true, vec![metas(51..52), metas(0..1), metas(5..10)]));
    }

    #[test]
    fn a_scan_finds_the_records_behind_a_damaged_one() {
        let mut bytes = Record::join(&[sample(0, 8), sample(9, 8), sample(18, 8)]).to_vec();
        bytes[6000] ^= 1;
        let found: Vec<_> = scanned(bytes).runs.into_iter().map(|run| run.seqs).collect();
        assert_eq!(found, [Seq(0)..Seq(9), Seq(18)..Seq(27)]);
    }

    #[test]
    fn a_guests_imitation_of_a_record_is_not_found_behind_a_damaged_header() {
        let guessed = Header { disk: DiskId(8), ..sample(100, 7).header().clone() };
        let imitation = Record::new(guessed, &[0; 7 * 512]);
        let carrier = Record::new(sample(0, 8).header().clone(), &imitation.bytes());
        let mut bytes = Record::join(&[carrier, sample(9, 8)]).to_vec();
        bytes[0] ^= 1;
        let found = scanned(bytes).metas(&GEOMETRY);
        assert_eq!(found, [sample(9, 8).meta().clone()]);
    }
}
