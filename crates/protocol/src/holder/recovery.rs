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
use super::store::{Location, SegmentId};
use crate::Urgency;
use crate::disk::Disk;
use crate::node::Node;
use crate::pace::Pacer;
use crate::rules::{Rule, holds};

const SEGMENTS_AT_ONCE: usize = 32;
const SCAN_STEP_BYTES: u64 = 64 << 10;
const PAUSE_BETWEEN_SCRUBS: Duration = Duration::from_secs(5);

/// Reads every segment's first sector and summary. Only those left open are read through.
///
/// If the device fails meanwhile, this goes on when it works again.
pub async fn recover(node: Rc<Node>) {
    let node = &node;
    let identify = async |id| loop {
        node.changed.until(|| node.device.borrow().takes_operations()).await;
        match identify(node, id).await {
            Ok(identified) => return (id, identified),
            Err(DeviceFailed) if holds(Rule::UnreadIsNotEmpty) => {}
            Err(DeviceFailed) => return (id, None),
        }
    };
    let segments = stream::iter((0..node.geometry.segments).map(SegmentId));
    let mut found = segments.map(identify).buffer_unordered(SEGMENTS_AT_ONCE);
    while let Some((id, identified)) = found.next().await {
        let Some((summary, on_flash)) = identified else { continue };
        let mut store = node.store.borrow_mut();
        store.segment(id).disk = summary.disk;
        for run in summary.runs.iter().filter(|run| !run.seqs.start.is_fill()) {
            store.hold(id, run.seqs.end);
            store.add_run(id, run.clone());
        }
        let extents = store.extents(summary.disk);
        extents.committed = extents.committed.max(summary.committed);
        store.segment(id).summary = (!on_flash).then(|| Box::new(summary));
    }
    let disks = node.store.borrow().disks();
    for disk in disks {
        node.store.borrow_mut().release_again(disk);
        Disk::follow(node, disk);
    }
    node.change_device(Device::mark_recovered);
    tracing::info!(held_bytes = node.store.borrow().held_bytes(), "read the flash");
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
                let rate = self.tuning.scrub_bytes_per_second as f64;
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
                self.store.borrow_mut().unreadable_at_start = true;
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
            store.damage += 1;
            self.counters.borrow_mut().damaged_segments += 1;
            self.fleet_changed.notify();
            // A start knows an open segment by its first record. If that is gone, whatever were
            // added from now on would be gone with it.
            drop(store);
            self.close_segment(id);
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
