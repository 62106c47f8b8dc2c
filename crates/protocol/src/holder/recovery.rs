//! Finding out what the flash really holds: at a start, after a bad read, and slowly all the time.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use rangemap::RangeSet;
use tandem_log::record::{Header, MAX_RECORD_SECTORS, Record};
use tandem_log::segment::{Run, Summary};
use tandem_log::{DiskId, SECTOR_BYTES, Span};

use super::Device;
use super::read::DeviceFailed;
use super::store::{Location, SegmentId, Store};
use crate::disk::Disk;
use crate::node::Node;
use crate::pace::Pacer;
use crate::rules::{Rule, holds};
use crate::task::yield_now;
use crate::{Urgency, shard_of};

const SEGMENTS_AT_ONCE: usize = 32;
const SCAN_STEP_BYTES: u64 = 64 << 10;
const PAUSE_BETWEEN_SCRUBS: Duration = Duration::from_secs(5);

/// What the shards have found so far. Each reads a part of the flash, and passes what it finds to
/// the shard whose disk that is.
pub struct Recovery {
    shards_reading: usize,
    /// By the shard that will take them.
    found: Vec<Vec<Found>>,
    empty: Vec<SegmentId>,
    met_bad_sectors: bool,
    /// Every shard has read its part, and the empty segments are in the pool.
    is_complete: bool,
}

struct Found {
    id: SegmentId,
    summary: Summary,
    /// Whether the segment's own summary is intact, so that this one is not needed for its records.
    on_flash: bool,
}

impl Recovery {
    pub fn new(shards: usize) -> Self {
        let found = (0..shards).map(|_| Vec::new()).collect();
        Self {
            shards_reading: shards,
            found,
            empty: Vec::new(),
            met_bad_sectors: false,
            is_complete: false,
        }
    }

    fn add(&mut self, id: SegmentId, identified: Option<(Summary, bool)>) {
        let has_log = |summary: &Summary| summary.runs.iter().any(|run| !run.seqs.start.is_fill());
        match identified.filter(|(summary, _)| has_log(summary)) {
            Some((summary, on_flash)) => {
                let shard = shard_of(summary.disk, self.found.len());
                let summary = if on_flash { summary.without_records() } else { summary };
                self.found[shard].push(Found { id, summary, on_flash });
            }
            None => self.empty.push(id),
        }
    }
}

/// Reads every segment's first sector and summary. Only those left open are read through.
///
/// If the device fails meanwhile, this goes on when it works again.
pub async fn recover(node: Rc<Node>) {
    let (node, shard) = (&node, &node.shard);
    let recovery = &shard.common().recovery;
    let identify = async |id| loop {
        node.changed.until(|| node.device.borrow().takes_operations()).await;
        match identify(node, id).await {
            Ok(identified) => return recovery.lock().add(id, identified),
            Err(DeviceFailed) if holds(Rule::UnreadIsNotEmpty) => {}
            Err(DeviceFailed) => return recovery.lock().add(id, None),
        }
    };
    let share = (shard.index() as u32..node.geometry.segments).step_by(shard.count());
    stream::iter(share.map(SegmentId)).for_each_concurrent(SEGMENTS_AT_ONCE, identify).await;

    let empty = {
        let mut recovery = recovery.lock();
        recovery.shards_reading -= 1;
        (recovery.shards_reading == 0).then(|| std::mem::take(&mut recovery.empty))
    };
    if let Some(empty) = empty {
        shard.common().pool.lock().fill(empty, node.geometry.segments);
        recovery.lock().is_complete = true;
        shard.wake_others();
    }
    node.changed.until(|| recovery.lock().is_complete).await;
    node.store.borrow_mut().unreadable_at_start = recovery.lock().met_bad_sectors;
    let found = std::mem::take(&mut recovery.lock().found[shard.index()]);
    for (count, found) in (1u32..).zip(found) {
        node.store.borrow_mut().load(found);
        if count.is_multiple_of(64) {
            yield_now().await;
        }
    }

    let disks = node.store.borrow().disks();
    for disk in disks {
        node.store.borrow_mut().release_again(disk);
        Disk::follow(node, disk);
    }
    node.change_device(Device::mark_recovered);
    tracing::info!(shard = shard.index(), "read the flash");
}

impl Store {
    fn load(&mut self, Found { id, summary, on_flash }: Found) {
        self.segment(id).disk = summary.disk;
        for run in summary.runs.iter().filter(|run| !run.seqs.start.is_fill()) {
            self.hold(id, run.seqs.end);
            self.add_run(id, run.clone());
        }
        let extents = self.extents(summary.disk);
        extents.committed = extents.committed.max(summary.committed);
        self.segment(id).summary = (!on_flash).then(|| Box::new(summary));
    }
}

/// What log records a segment has, and whether its own summary says so.
async fn identify(node: &Node, id: SegmentId) -> Result<Option<(Summary, bool)>, DeviceFailed> {
    let sector = node.geometry.sector_bytes;
    let head = node.read_unless_damaged(id, 0..sector).await?;
    let first = head.as_ref().map(|head| Header::peek(head));
    let guess_bytes =
        if matches!(first, Some(Ok(_))) { node.usual_summary_bytes() } else { sector };
    Ok(match (first, node.read_summary(id, guess_bytes).await?) {
        (Some(Ok(first)), Some(summary))
            if summary.starts_with(first.disk, first.meta.seqs.start) =>
        {
            Some((summary, true))
        }
        (Some(Ok(first)), _) if first.meta.seqs.start.is_fill() => None,
        (Some(Err(_)), None) if head.is_some_and(|head| head.iter().all(|byte| *byte == 0)) => None,
        _ => node.scan(id, None, None).await?.map(|summary| (summary, false)),
    })
}

impl Node {
    /// Summarises the intact records of a disk, or else of the first that is met, in a segment.
    pub(super) async fn scan(
        &self,
        id: SegmentId,
        disk: Option<DiskId>,
        pacer: Option<&Pacer>,
    ) -> Result<Option<Summary>, DeviceFailed> {
        let mut summary = disk.map(Summary::new);
        let (mut offset, size) = (0, self.geometry.segment_bytes);
        while offset < size {
            let end = size.min(offset + SCAN_STEP_BYTES + MAX_RECORD_SECTORS * SECTOR_BYTES);
            let step = SCAN_STEP_BYTES.min(size - offset) as usize;
            let window = self.read_around_damage(id, offset..end).await?;
            summary = summary.or_else(|| {
                let starts = (0..step.min(window.len())).step_by(SECTOR_BYTES as usize);
                let first =
                    starts.into_iter().find_map(|at| Record::parse(&window.slice(at..)).ok());
                first.map(|record| Summary::new(record.header().disk))
            });
            let passed = summary.as_mut().map_or(0, |summary| summary.scan(&window, offset, step));
            offset += (passed.max(step) as u64).next_multiple_of(self.geometry.sector_bytes);
            if let Some(pacer) = pacer {
                let rate = self.tuning.scrub_bytes_per_second as f64 / self.shard.count() as f64;
                self.clock.sleep_until(pacer.charge(self.now(), step as u64, rate)).await;
            }
        }
        Ok(summary)
    }

    /// Gives zeros for the sectors that cannot be read, so that one costs only its own record.
    async fn read_around_damage(
        &self,
        id: SegmentId,
        bytes: Range<u64>,
    ) -> Result<Bytes, DeviceFailed> {
        if let Some(whole) = self.read_unless_damaged(id, bytes.clone()).await? {
            return Ok(whole);
        }
        let (mut window, sector) = (Vec::new(), self.geometry.sector_bytes);
        for offset in bytes.step_by(sector as usize) {
            let read = self.read_unless_damaged(id, offset..offset + sector).await?;
            if read.is_none() && !self.device.borrow().is_recovered() {
                self.shard.common().recovery.lock().met_bad_sectors = true;
            }
            window.extend_from_slice(&read.unwrap_or_else(|| vec![0; sector as usize].into()));
        }
        Ok(window.into())
    }

    /// Maps the damage in a segment that gave a bad read. Callers share one pass over it.
    pub(super) async fn verify(self: &Rc<Self>, id: SegmentId) {
        self.start_verifying(id);
        self.changed.until(|| !self.store.borrow_mut().segment(id).verifying).await;
    }

    pub(super) fn start_verifying(self: &Rc<Self>, id: SegmentId) {
        if !std::mem::replace(&mut self.store.borrow_mut().segment(id).verifying, true) {
            let node = self.clone();
            self.spawn(Urgency::Guest, async move {
                node.check(id, None).await;
                node.store.borrow_mut().segment(id).verifying = false;
                node.changed.notify();
            });
        }
    }

    /// Compares a segment with what it should hold. Owners see the holder's damage count rise,
    /// ask it again what it has, and repair the rest.
    async fn check(self: &Rc<Self>, id: SegmentId, pacer: Option<&Pacer>) {
        let (disk, life, expected) = {
            let mut store = self.store.borrow_mut();
            let segment = store.segment(id);
            (segment.disk, segment.life, segment.runs.clone())
        };
        let Ok(found) = self.scan(id, Some(disk), pacer).await else { return };
        let found = found.map(|it| it.runs).unwrap_or_default();

        let bytes = |run: &Run| run.offset..run.offset + run.seqs.bytes();
        let mut holes = RangeSet::new();
        for run in &expected {
            let same = found.iter().filter(|it| Location::of(id, it) == Location::of(id, run));
            holes.extend(same.map(bytes).collect::<RangeSet<_>>().gaps(&bytes(run)));
        }
        let mut store = self.store.borrow_mut();
        let segment = store.segment(id);
        if segment.life == life && segment.holes != holes {
            let damaged_bytes: u64 = holes.iter().map(|hole| hole.end - hole.start).sum();
            tracing::warn!(%disk, segment = id.0, damaged_bytes, "a segment's damage has changed");
            segment.holes = holes;
            store.remap(id);
            self.counters.borrow_mut().damaged_segments += 1;
            // A start knows an open segment by its first record. If that is gone, whatever were
            // added from now on would be gone with it.
            drop(store);
            self.close_segment(id);
            self.shard.common().flash.lock().count_damage();
            self.shard.wake_others();
            self.refresh_flash_report();
        }
    }
}

/// Finds rot in records that are still needed, while there is another copy of them.
pub async fn scrub(node: Rc<Node>) {
    if node.tuning.scrub_bytes_per_second == 0 {
        return;
    }
    let pacer = Pacer::default();
    loop {
        node.clock.tick(PAUSE_BETWEEN_SCRUBS).await;
        let disks = node.store.borrow().disks();
        for disk in disks {
            let held: Vec<_> = node.store.borrow_mut().extents(disk).held.iter().copied().collect();
            for (_, id) in held {
                let needed = node.store.borrow_mut().segment(id).cache_position.is_none();
                if needed && node.flash_state().is_readable() {
                    node.check(id, Some(&pacer)).await;
                }
            }
        }
    }
}
