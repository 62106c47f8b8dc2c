//! Made-up flash and entries: what a host with 400 GB dirty in 4 KiB records leaves behind.

use std::collections::HashMap;
use std::sync::{LazyLock, Mutex};

use anyhow::Result;
use bytes::Bytes;
use tandem_log::index::BLOCK_SECTORS;
use tandem_log::record::{BLOCK_BYTES, Header, Kind, Record, RecordMeta};
use tandem_log::segment::{Summary, UNUSED_MARK};
use tandem_log::{DiskId, Epoch, Geometry, SECTOR_BYTES, Sector};
use tandem_protocol::{
    Attachment, DiskSpec, Entry, Generation, Holder, Identity, JOURNAL_BYTES, Tenure, Tuning,
    Volume,
};

use crate::parallel;

pub const DISKS: u64 = 21;
pub const DISK_BLOCKS: u64 = 300_000_000_000 / BLOCK_BYTES;
/// Every record has this data. The array has zeros.
pub const DATA: [u8; BLOCK_BYTES as usize] = [0x5a; _];
const FLASH_BYTES: u64 = 3_000_000_000_000;
const RECORDS_IN_A_SEGMENT: u64 = 908;
/// With more, a summary would not fit in [`TAIL_BYTES`].
const RUNS_IN_A_SEGMENT: usize = 48;
const RECORD_BYTES: u64 = SECTOR_BYTES + BLOCK_BYTES;
const TAIL_BYTES: usize = 8192;
/// What is written is kept in pieces of this size.
const PAGE_BYTES: u64 = 64 << 10;

pub fn geometry() -> Geometry {
    static GEOMETRY: LazyLock<Geometry> =
        LazyLock::new(|| Geometry::for_size(FLASH_BYTES, SECTOR_BYTES));
    *GEOMETRY
}

/// A closed segment, of which only the two ends are kept.
struct Segment {
    head: Bytes,
    tail: Bytes,
}

/// One host's flash: made-up segments, then blank ones, and over both whatever has been written.
#[derive(Default)]
pub struct Flash {
    segments: Vec<Segment>,
    written: Mutex<HashMap<u64, Vec<u8>>>,
}

pub struct Disk {
    pub entry: Entry,
    /// A block of one of its dirty records, chosen at random.
    pub dirty_block: Sector,
}

/// The disks of `owner`, and the flash of each of the `keepers` of their logs.
///
/// A log changes keeper as often as a disk changes mirror. At each of the `hedges`, one record goes to
/// both the mirror and the standby, and they swap. If the owner is the keeper, the rest of its flash is
/// full of records below the watermarks, all of which a start must look at.
pub fn make(
    owner: Identity,
    keepers: &[Identity],
    dirty_bytes: u64,
    hedges: u64,
) -> Result<(Vec<Disk>, Vec<Flash>)> {
    let geometry = geometry();
    let dirty = (dirty_bytes / BLOCK_BYTES).div_ceil(RECORDS_IN_A_SEGMENT * DISKS).max(1);
    let most = u64::from(geometry.segments) / DISKS;
    anyhow::ensure!(
        dirty <= most / 2,
        "a host's own logs take at most half of its flash: lower --dirty"
    );
    let all = if keepers[0].host == owner.host { most } else { dirty };
    let rotation = Tuning::default().rotate_bytes / geometry.segment_bytes;

    let logs = parallel::map(1..=DISKS, |id| {
        let (mut entry, mut rng) = (entry(DiskId(id), owner), fastrand::Rng::new());
        let keeper = |turn: u64| (id + turn) as usize % keepers.len();
        let (chosen, mut dirty_block) = (rng.u64(all - dirty..all), Sector(0));
        let mut open = Vec::from_iter(keepers.iter().map(|_| Summary::new(DiskId(id))));
        let (mut segments, mut swapped) = (Vec::new(), 0);
        for number in 0..all {
            for _ in 0..RECORDS_IN_A_SEGMENT {
                let header = random_write(&mut entry, &mut rng);
                let is_hedged =
                    keepers.len() > 1 && rng.u64(..dirty_bytes / BLOCK_BYTES + 1) < hedges;
                for copy in 0..=u64::from(is_hedged) {
                    swapped ^= copy;
                    let to = keeper(number / rotation + swapped);
                    let summary = &mut open[to];
                    summary.push(&header, summary.records() as u64 * RECORD_BYTES);
                    if summary.records() as u64 == RECORDS_IN_A_SEGMENT
                        || summary.runs.len() == RUNS_IN_A_SEGMENT
                    {
                        let full = std::mem::replace(summary, Summary::new(DiskId(id)));
                        segments.push((to, Segment::new(&full)));
                    }
                }
                if number == chosen {
                    dirty_block = header.meta.range.start;
                }
            }
            if number < all - dirty {
                entry.watermark = entry.committed;
            }
        }
        let unfilled = open.iter().enumerate().filter(|(_, it)| !it.is_label());
        segments.extend(unfilled.map(|(keeper, summary)| (keeper, Segment::new(summary))));
        let last = keeper((all - 1) / rotation);
        let members = keepers.iter().cycle().skip(last).take(keepers.len().min(2));
        entry.write_set.extend(members.filter(|it| it.host != owner.host));
        let others = keepers.iter().filter(|it| it.host != owner.host);
        entry.holders.extend(others.map(|it| Holder { host: it.host, flash: it.flash }));
        Ok((Disk { entry, dirty_block }, segments))
    })?;
    let mut flashes: Vec<_> = keepers.iter().map(|_| Flash::default()).collect();
    let (disks, segments): (_, Vec<_>) = logs.into_iter().unzip();
    for (keeper, segment) in segments.into_iter().flatten() {
        flashes[keeper].segments.push(segment);
    }
    Ok((disks, flashes))
}

fn entry(id: DiskId, owner: Identity) -> Entry {
    let name = format!("d{}", id.0);
    let mut entry = Entry::new(DiskSpec::new(
        id,
        name.clone(),
        DISK_BLOCKS * BLOCK_BYTES,
        Volume { uri: name, identity: None, journal_bytes: JOURNAL_BYTES },
    ));
    entry.generation = Generation(1);
    entry.attachment = Some(Attachment { host: owner.host, generation: entry.generation });
    (entry.epoch, entry.taker) = (Epoch(1), Some(owner.host));
    entry.owner = Some(Tenure { host: owner.host, epoch: entry.epoch });
    entry.log.opened = entry.epoch;
    entry.write_set = vec![owner];
    entry.holders = vec![Holder { host: owner.host, flash: owner.flash }];
    entry
}

fn header(disk: DiskId, meta: RecordMeta) -> Header {
    Header { disk, epoch: Epoch(1), committed: meta.seqs.start, meta }
}

/// Adds a write to a disk's log.
fn random_write(entry: &mut Entry, rng: &mut fastrand::Rng) -> Header {
    let start = Sector(rng.u64(..DISK_BLOCKS) * BLOCK_SECTORS);
    let range = start..start + BLOCK_SECTORS;
    let meta = RecordMeta::new(entry.committed, Kind::Data, range, SECTOR_BYTES);
    entry.committed = meta.seqs.end;
    header(entry.spec.id, meta)
}

impl Segment {
    fn new(summary: &Summary) -> Self {
        let first = summary.metas(&geometry()).swap_remove(0);
        let head = Record::new(header(summary.disk, first), &DATA).bytes();
        let head = Bytes::copy_from_slice(&head[..SECTOR_BYTES as usize]);
        let summary = summary.encode(&geometry());
        let tail = [&[0; TAIL_BYTES][summary.len()..], &summary].concat().into();
        Self { head, tail }
    }

    /// Records are made up from the summary when they are read.
    fn read(&self, offset: u64, len: u64) -> Bytes {
        let geometry = geometry();
        if (offset, len) == (0, SECTOR_BYTES) {
            return self.head.clone();
        } else if offset + len == geometry.segment_bytes && len <= TAIL_BYTES as u64 {
            return self.tail.slice(TAIL_BYTES - len as usize..);
        }
        let summary = Summary::decode(&self.tail, &geometry).expect("it is intact");
        let (first, skipped) = (offset / RECORD_BYTES, offset % RECORD_BYTES);
        let metas = summary.metas(&geometry).into_iter().skip(first as usize);
        let mut bytes = Vec::with_capacity((skipped + len + RECORD_BYTES) as usize);
        for meta in metas.take((skipped + len).div_ceil(RECORD_BYTES) as usize) {
            bytes.extend_from_slice(&Record::new(header(summary.disk, meta), &DATA).bytes());
        }
        bytes.resize((skipped + len) as usize, 0);
        Bytes::from(bytes).slice(skipped as usize..)
    }
}

/// The pages that some bytes lie in: each one's number, and the part of it.
fn pages(offset: u64, len: u64) -> impl Iterator<Item = (u64, std::ops::Range<usize>)> {
    (offset / PAGE_BYTES..(offset + len).div_ceil(PAGE_BYTES)).map(move |page| {
        let within = |at: u64| at.saturating_sub(page * PAGE_BYTES).min(PAGE_BYTES) as usize;
        (page, within(offset)..within(offset + len))
    })
}

impl Flash {
    pub fn read(&self, offset: u64, len: u64) -> Bytes {
        let (written, size) =
            (self.written.lock().expect("no thread panics"), geometry().segment_bytes);
        let made_up = self.segments.get((offset / size) as usize);
        if let Some(segment) = made_up.filter(|_| !written.contains_key(&(offset / PAGE_BYTES))) {
            drop(written);
            return segment.read(offset % size, len);
        }
        let mut bytes = Vec::with_capacity(len as usize);
        for (page, part) in pages(offset, len) {
            match written.get(&page) {
                Some(page) => bytes.extend_from_slice(&page[part]),
                None => bytes.resize(bytes.len() + part.len(), 0),
            }
        }
        let is_unused = made_up.is_none() && !written.contains_key(&(offset / PAGE_BYTES));
        if is_unused && offset.is_multiple_of(size) && offset < geometry().bytes() {
            bytes[..UNUSED_MARK.len()].copy_from_slice(&UNUSED_MARK);
        }
        bytes.into()
    }

    pub fn write(&self, offset: u64, mut data: &[u8]) {
        for (page, part) in pages(offset, data.len() as u64) {
            let mut written = self.written.lock().expect("no thread panics");
            let (now, later) = data.split_at(part.len());
            written.entry(page).or_insert_with(|| vec![0; PAGE_BYTES as usize])[part]
                .copy_from_slice(now);
            data = later;
        }
    }
}
