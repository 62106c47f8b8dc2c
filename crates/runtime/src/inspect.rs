//! Reading and verifying flash without a daemon.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use serde::Serialize;
use tandem_log::record::{Header, Record};
use tandem_log::segment::{self, Run, Summary, UNUSED_MARK};
use tandem_log::{DiskId, Epoch, Geometry, SECTOR_BYTES, Seq, Span};

use crate::flash::device::Access;
use crate::flash::{FlashError, SEGMENTS_OFFSET, Superblock, is_blank};

/// What is on a host's flash.
///
/// Freeing a segment does not erase it, so this includes records that are no longer needed.
#[derive(Debug, Serialize)]
pub struct Inspection {
    /// What it says about itself.
    pub superblock: Superblock,
    /// Whether a daemon has it open. If so, a segment that is being written may look damaged.
    pub in_use: bool,
    /// How many of the two superblocks are intact.
    pub intact_superblocks: usize,
    /// Segments that end in a summary.
    pub closed_segments: u32,
    /// Segments that have records and no summary.
    pub open_segments: u32,
    /// The disks that have records here.
    pub disks: Vec<DiskRecords>,
    /// What failed verification.
    pub damaged_segments: Vec<Damage>,
}

/// One disk's intact records.
#[derive(Debug, Default, Serialize)]
pub struct DiskRecords {
    /// The disk.
    pub disk: DiskId,
    /// How many segments they are in.
    pub segments: u32,
    /// How many there are.
    pub records: u64,
    /// The highest epoch in any of them.
    pub epoch: Epoch,
    /// The highest commit point in any of them.
    pub committed: Seq,
    /// The stretches of the disk's log that they cover, in order.
    pub runs: Vec<Range<Seq>>,
    /// Flash that holds copies of array data, which are no part of the log.
    pub cached_bytes: u64,
}

/// A damaged segment.
#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct Damage {
    /// Its number.
    pub segment: u32,
    /// Where it starts, in bytes from the start of the file or device.
    pub offset: u64,
    /// What is wrong with it.
    pub problem: String,
}

impl Inspection {
    /// Verifies every record at `path`. `progress` is told the bytes done and the total, and
    /// can end the work with an error.
    pub fn of(
        path: &Path,
        mut progress: impl FnMut(u64, u64) -> io::Result<()>,
    ) -> Result<Self, FlashError> {
        let file = File::open(path)?;
        let drive = Access::blocking(&file);
        // The lock is not kept, so that a daemon can start meanwhile.
        let in_use = File::open(path)?.try_lock_shared().is_err();
        let copies = Superblock::read_copies(&drive)?;
        let superblock = match copies {
            [Some(superblock), _] | [_, Some(superblock)] => superblock,
            [None, None] if is_blank(&drive)? => return Err(FlashError::Blank),
            [None, None] => return Err(FlashError::Foreign),
        };
        let mut inspection = Self {
            superblock,
            in_use,
            intact_superblocks: copies
                .iter()
                .flatten()
                .filter(|it| it.is_same_flash(&superblock))
                .count(),
            closed_segments: 0,
            open_segments: 0,
            disks: Vec::new(),
            damaged_segments: Vec::new(),
        };
        let (geometry, mut disks) = (superblock.geometry, BTreeMap::new());
        let length = drive.length()?;
        for segment in 0..geometry.segments {
            let start = u64::from(segment) * geometry.segment_bytes;
            let offset = SEGMENTS_OFFSET + start;
            if offset + geometry.segment_bytes > length {
                let problem = "the device ends here, though it was formatted larger".to_owned();
                inspection.damaged_segments.push(Damage { segment, offset, problem });
                break;
            }
            let problem = match drive.read(offset, geometry.segment_bytes) {
                Ok(bytes) => inspection.verify(&bytes, &mut disks),
                Err(error) => Some(format!("it cannot be read: {error}")),
            };
            let damage = problem.map(|problem| Damage { segment, offset, problem });
            inspection.damaged_segments.extend(damage);
            progress(start + geometry.segment_bytes, geometry.bytes())?;
        }
        inspection.disks = disks.into_values().map(DiskRecords::with_runs_joined).collect();
        Ok(inspection)
    }

    /// Whether anything failed verification.
    pub fn is_damaged(&self) -> bool {
        self.intact_superblocks < 2 || !self.damaged_segments.is_empty()
    }

    /// Counts a segment's records. Returns what is wrong with it.
    fn verify(
        &mut self,
        bytes: &Bytes,
        disks: &mut BTreeMap<DiskId, DiskRecords>,
    ) -> Option<String> {
        let geometry = self.superblock.geometry;
        let first = Header::peek(bytes).ok();
        // A summary that disagrees with the first record is left from the segment's previous use.
        let summary = Summary::decode(bytes, &geometry).ok().filter(|summary| {
            first.as_ref().is_none_or(|it| summary.starts_with(it.disk, it.meta.seqs.start))
        });
        let never_used = segment::is_blank(&bytes[..SECTOR_BYTES as usize]);
        let is_erased =
            || never_used && !bytes.starts_with(&UNUSED_MARK) && !bytes.ends_with(&UNUSED_MARK);
        let (records, problem) = match (summary, first) {
            (Some(label), _) if label.is_label() => {
                self.open_segments += 1;
                verify_open(bytes, label.disk)
            }
            (Some(summary), _) => {
                self.closed_segments += 1;
                verify_closed(bytes, &summary, &geometry)
            }
            (None, Some(first)) => {
                self.open_segments += 1;
                verify_open(bytes, first.disk)
            }
            (None, None) if self.superblock.is_fully_marked && is_erased() => {
                return Some("it has been erased".into());
            }
            (None, None) if never_used => return None,
            (None, None) => return Some("it starts with neither a record nor zeros".into()),
        };
        if let Some(disk) = records.first().map(|record| record.header().disk) {
            disks.entry(disk).or_insert(DiskRecords { disk, ..Default::default() }).add(&records);
        }
        problem
    }
}

/// A summary says exactly which records there must be.
fn verify_closed(
    bytes: &Bytes,
    summary: &Summary,
    geometry: &Geometry,
) -> (Vec<Record>, Option<String>) {
    let mut metas = summary.metas(geometry).into_iter();
    let mut records = Vec::new();
    for run in &summary.runs {
        let mut at = run.offset as usize;
        while at < (run.offset + run.seqs.bytes()) as usize
            && let Some(meta) = metas.next()
        {
            let found = Record::parse(&bytes.slice(at..)).ok();
            at += meta.seqs.bytes() as usize;
            records
                .extend(found.filter(|it| it.header().disk == summary.disk && *it.meta() == meta));
        }
    }
    let (listed, bad) = (summary.records(), summary.records() - records.len());
    (records, (bad > 0).then(|| format!("{bad} of its {listed} records are damaged")))
}

/// Without a summary the end is not known, and what follows it may be anything. So a record
/// counts as damaged only if the log goes on after it, at the place where it would have.
fn verify_open(bytes: &Bytes, disk: DiskId) -> (Vec<Record>, Option<String>) {
    let mut found = Summary::new(disk);
    found.scan(bytes, 0, bytes.len());
    let is_hole = |pair: &[Run]| {
        pair[1].seqs.start > pair[0].seqs.end
            && (pair[0].seqs.start..pair[1].seqs.start).bytes() == pair[1].offset - pair[0].offset
    };
    let holes = found.runs.windows(2).filter(|pair| is_hole(pair)).count()
        + usize::from(found.runs.first().is_some_and(|run| run.offset > 0));
    let records = found.runs.iter().flat_map(|run| {
        let from = run.offset as usize;
        Record::parse_run(disk, &bytes.slice(from..from + run.seqs.bytes() as usize))
    });
    let problem = format!("records are missing in {holes} places: damaged, or cut off by a crash");
    (records.collect(), (holes > 0).then_some(problem))
}

impl DiskRecords {
    fn add(&mut self, records: &[Record]) {
        self.segments += 1;
        for record in records {
            let seqs = record.seqs();
            if seqs.start.is_fill() {
                self.cached_bytes += seqs.bytes();
                continue;
            }
            self.records += 1;
            self.epoch = self.epoch.max(record.header().epoch);
            self.committed = self.committed.max(record.header().committed);
            match self.runs.last_mut() {
                Some(run) if run.end == seqs.start => run.end = seqs.end,
                _ => self.runs.push(seqs),
            }
        }
    }

    fn with_runs_joined(mut self) -> Self {
        self.runs.sort_by_key(|run| run.start);
        self.runs.dedup_by(|next, run| {
            let touches = next.start <= run.end;
            if touches {
                run.end = run.end.max(next.end);
            }
            touches
        });
        self
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::Sector;
    use tandem_log::record::{Kind, RecordMeta};

    use super::*;
    use crate::flash::tests::Scratch;

    const RECORD_BYTES: u64 = 9 * 512;

    /// Flash with records 0 to 9 in closed segment 3, and records 10 to 14 in open segment 1.
    fn written() -> (Scratch, impl Fn(u64) -> u64) {
        let scratch = Scratch::new();
        let geometry = scratch.open().unwrap().superblock.geometry;
        let start = move |segment| SEGMENTS_OFFSET + segment * geometry.segment_bytes;
        let mut summary = Summary::new(DiskId(7));
        for i in 0..15 {
            let meta = RecordMeta::new(Seq(9 * i), Kind::Data, Sector(0)..Sector(8), 512);
            let header = Header { disk: DiskId(7), epoch: Epoch(2), committed: Seq(9), meta };
            let record = Record::new(header, &[1; 4096]);
            let offset = i % 10 * RECORD_BYTES;
            if i < 10 {
                summary.push(record.header(), offset);
            }
            scratch.overwrite(start(if i < 10 { 3 } else { 1 }) + offset, &record.bytes());
        }
        let summary = summary.encode(&geometry);
        scratch.overwrite(start(4) - summary.len() as u64, &summary);
        (scratch, start)
    }

    fn inspect(scratch: &Scratch) -> Inspection {
        Inspection::of(&scratch.settings.path, |_, _| Ok(())).unwrap()
    }

    #[test]
    fn records_in_closed_and_open_segments_make_one_run() {
        let found = inspect(&written().0);
        assert!(!found.is_damaged());
        assert_eq!((found.closed_segments, found.open_segments), (1, 1));
        let [disk] = &found.disks[..] else { panic!("{found:?}") };
        assert_eq!((disk.records, disk.epoch, disk.runs.len()), (15, Epoch(2), 1));
        assert_eq!(disk.runs[0], Seq(0)..Seq(135));
    }

    #[test]
    fn a_flipped_byte_names_its_segment() {
        for (segment, record, byte) in [(3, 0, 0), (3, 9, 600), (1, 0, 0), (1, 0, 600), (1, 2, 9)] {
            let (scratch, start) = written();
            scratch.overwrite(start(segment) + record * RECORD_BYTES + byte, &[0xee]);
            let damaged = inspect(&scratch).damaged_segments;
            assert!(damaged.iter().map(|it| it.offset).eq([start(segment)]), "{damaged:?}");
        }
    }

    #[test]
    fn a_closed_segment_whose_start_was_zeroed_is_damaged_rather_than_unused() {
        let (scratch, start) = written();
        scratch.overwrite(start(3), &[0; 512]);
        assert_eq!(inspect(&scratch).damaged_segments[0].segment, 3);
    }

    #[test]
    fn a_bad_superblock_or_a_short_file_is_damage() {
        let (scratch, start) = written();
        scratch.overwrite(30, b"rot");
        assert!(inspect(&scratch).is_damaged());
        scratch.open().unwrap();
        scratch.file().set_len(start(5)).unwrap();
        assert_eq!(inspect(&scratch).damaged_segments[0].segment, 5);
    }
}
