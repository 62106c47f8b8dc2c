//! Finding out what the flash really holds: at a start, after a bad read, and slowly all the time.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use rangemap::RangeSet;
use tandem_log::record::{Header, MAX_RECORD_SECTORS, Record};
use tandem_log::segment::{Run, Summary};
use tandem_log::{DiskId, SECTOR_BYTES, Span};

use super::cache::Class;
use super::store::{Location, SegmentId, Store};
use crate::Urgency;
use crate::node::Node;
use crate::pace::Pacer;
use crate::rules::{Rule, holds};

const SEGMENTS_AT_ONCE: usize = 32;
const SCAN_STEP_BYTES: u64 = 64 << 10;
const PAUSE_BETWEEN_SCRUBS: Duration = Duration::from_secs(5);

/// What reading a segment has shown.
#[derive(Default)]
pub(super) struct Contents {
    /// Its log records, if it has any.
    pub summary: Option<Summary>,
    /// Whether that is the summary at the segment's end, rather than the result of a scan.
    summary_on_flash: bool,
    /// The first read that failed. If there was one, the segment may have more records.
    failed_read: Option<Range<u64>>,
}

/// Reads every segment's first sector and summary. Only those left open are read through.
pub async fn recover(node: &Rc<Node>) {
    let segments = stream::iter((0..node.geometry.segments).map(SegmentId));
    let mut found = segments
        .map(|id| async move { (id, identify(node, id).await) })
        .buffer_unordered(SEGMENTS_AT_ONCE);
    while let Some((id, contents)) = found.next().await {
        load(&mut node.store.borrow_mut(), id, contents);
    }
    let store = node.store.borrow();
    tracing::info!(held_bytes = store.held_bytes(), "read the flash");
    if store.has_unread_segments() {
        tracing::error!(
            unread_segments = store.unread.len(),
            "part of the flash cannot be read: keeping it untouched, and trying again"
        );
    }
}

/// Enters what has been found in a segment that this incarnation has not written to.
pub(super) fn load(store: &mut Store, id: SegmentId, contents: Contents) {
    let Contents { summary, summary_on_flash, failed_read } = contents;
    let was_unread = store.unread.remove(&id).is_some();
    if let Some(failed_read) = failed_read.filter(|_| holds(Rule::UnreadIsNotEmpty)) {
        store.unread.insert(id, failed_read);
    }
    let is_unread = store.unread.contains_key(&id);
    if is_unread && !store.segment(id).runs.is_empty() {
        // A second scan that fails somewhere else may have found less than the first.
        return;
    }
    if was_unread || is_unread {
        store.withdraw(id);
        store.forget_runs(id);
    }
    if let Some(summary) = summary {
        store.segment(id).disk = summary.disk;
        for run in summary.runs.iter().filter(|run| !run.seqs.start.is_fill()) {
            store.hold(id, run.seqs.end);
            store.shelve(id, run.clone());
        }
        let shelf = store.shelf(summary.disk);
        shelf.committed = shelf.committed.max(summary.committed);
        store.segment(id).summary = (!summary_on_flash).then(|| Box::new(summary));
    }
    if was_unread && !is_unread && store.segment(id).runs.is_empty() {
        store.offer(id, Class::Spare);
    }
}

/// Finds out what log records a segment has.
pub(super) async fn identify(node: &Node, id: SegmentId) -> Contents {
    let sector = node.geometry.sector_bytes;
    let head = node.read_segment(id, 0..sector, Urgency::Background).await;
    let first = head.as_ref().map(|head| Header::peek(head));
    let guess_bytes =
        if matches!(first, Some(Ok(_))) { node.usual_summary_bytes() } else { sector };
    match (first, node.read_summary(id, guess_bytes).await) {
        (Some(Ok(first)), Some(summary))
            if summary.starts_with(first.disk, first.outline.seqs.start) =>
        {
            Contents { summary: Some(summary), summary_on_flash: true, failed_read: None }
        }
        (Some(Ok(first)), _) if first.outline.seqs.start.is_fill() => Contents::default(),
        (Some(Err(_)), None) if head.is_some_and(|head| head.iter().all(|byte| *byte == 0)) => {
            Contents::default()
        }
        _ => node.scan(id, None, None).await,
    }
}

impl Node {
    /// Summarises the intact records of a disk, or else of the first that is met, in a segment.
    pub(super) async fn scan(
        &self,
        id: SegmentId,
        disk: Option<DiskId>,
        pacer: Option<&Pacer>,
    ) -> Contents {
        let (mut summary, mut failed_read) = (disk.map(Summary::new), None);
        let (mut offset, size) = (0, self.geometry.segment_bytes);
        while offset < size {
            let end = size.min(offset + SCAN_STEP_BYTES + MAX_RECORD_SECTORS * SECTOR_BYTES);
            let step = SCAN_STEP_BYTES.min(size - offset) as usize;
            let window = self.read_segment(id, offset..end, Urgency::Background).await;
            if window.is_none() {
                failed_read.get_or_insert(offset..end);
            }
            let window = window.unwrap_or_default();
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
        Contents { summary, summary_on_flash: false, failed_read }
    }

    /// Maps the damage in a segment that gave a bad read. Callers share one pass over it.
    pub(super) async fn verify(self: &Rc<Self>, id: SegmentId) {
        if !std::mem::replace(&mut self.store.borrow_mut().segment(id).verifying, true) {
            let node = self.clone();
            self.spawn(Urgency::Guest, async move {
                node.check(id, None).await;
                node.store.borrow_mut().segment(id).verifying = false;
                node.changed.notify();
            });
        }
        self.changed.until(|| !self.store.borrow_mut().segment(id).verifying).await;
    }

    /// Compares a segment with what it should hold. Owners see the holder's damage count rise,
    /// ask it again what it has, and repair the rest.
    async fn check(&self, id: SegmentId, pacer: Option<&Pacer>) {
        let (disk, life, expected) = {
            let mut store = self.store.borrow_mut();
            let segment = store.segment(id);
            (segment.disk, segment.life, segment.runs.clone())
        };
        let found = self.scan(id, Some(disk), pacer).await.summary;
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
            store.reshelve(disk);
            store.damage += 1;
            self.counters.borrow_mut().damaged_segments += 1;
            self.fleet_changed.notify();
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
            let held: Vec<_> = node.store.borrow_mut().shelf(disk).held.iter().copied().collect();
            for (_, id) in held {
                if node.store.borrow_mut().segment(id).ticket.is_none() {
                    node.check(id, Some(&pacer)).await;
                }
            }
        }
    }
}
