//! What is where on this host's flash. It keeps nothing in RAM per record, only per run.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;

use rangemap::RangeSet;
use tandem_log::segment::{Run, Summary};
use tandem_log::{DiskId, Geometry, SECTOR_BYTES, Seq, Span};

use super::append::{Stream, Writer};
use super::backlog::Backlog;
use super::cache::{CachePosition, Class};
use super::drive_view::DriveView;
use super::fills::FoundFills;
use super::held::Held;
use super::run_map::RunMap;
use super::space::DriveSpace;
use crate::rules::{Rule, holds};
use crate::{DriveIndex, LogSize, MAX_DRIVES, Shard};

/// A drive's index in the top bits, and the segment's number on that drive in the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentId(pub u32);

impl SegmentId {
    const NUMBER_BITS: u32 = u32::BITS - MAX_DRIVES.ilog2();

    pub fn new(drive: DriveIndex, number: u32) -> Self {
        assert!(number >> Self::NUMBER_BITS == 0, "a drive has too many segments");
        Self(u32::from(drive.0) << Self::NUMBER_BITS | number)
    }

    pub fn drive(self) -> DriveIndex {
        DriveIndex((self.0 >> Self::NUMBER_BITS) as u8)
    }

    pub fn number(self) -> u32 {
        self.0 % (1 << Self::NUMBER_BITS)
    }
}

/// A segment that another shard or the pool has takes only a word here.
#[derive(Default)]
pub(super) struct Segments {
    by_drive: Vec<Vec<Option<Box<Segment>>>>,
    last_life: u64,
}

impl Segments {
    pub fn get(&self, id: SegmentId) -> Option<&Segment> {
        self.by_drive[usize::from(id.drive().0)][id.number() as usize].as_deref()
    }

    /// One that this shard does not have reads as empty, with a life that no reader has seen.
    #[inline]
    pub fn get_mut(&mut self, id: SegmentId) -> &mut Segment {
        #[cold]
        fn begin_life(last_life: &mut u64) -> Box<Segment> {
            *last_life += 1;
            Box::new(Segment { life: *last_life, ..Segment::default() })
        }
        match &mut self.by_drive[usize::from(id.drive().0)][id.number() as usize] {
            Some(segment) => segment,
            absent => absent.insert(begin_life(&mut self.last_life)),
        }
    }

    /// Ends a segment's life, and returns what it was.
    fn take(&mut self, id: SegmentId) -> Option<Box<Segment>> {
        let old = self.by_drive[usize::from(id.drive().0)][id.number() as usize].take()?;
        if old.verifying {
            self.get_mut(id).verifying = true;
        }
        Some(old)
    }
}

#[derive(Default)]
pub(super) struct Segment {
    pub disk: DiskId,
    /// Changes at each reuse, so that a read can tell reuse from damage.
    pub life: u64,
    /// It is needed until the watermark reaches this.
    pub end: Seq,
    /// Its place in the order of reuse, unless it is needed.
    pub cache_position: Option<CachePosition>,
    /// What is durable in it.
    pub runs: Vec<Run>,
    /// The byte ranges of records in `runs` that have failed verification.
    pub holes: RangeSet<u64>,
    /// Its summary, unless flash has a good one.
    pub summary: Option<Box<Summary>>,
    /// Present until its last write has finished.
    pub writer: Option<Box<Writer>>,
    pub hits: u16,
    pub verifying: bool,
    pub trust: Trust,
}

/// How far a segment's `runs` and `holes` can be believed.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Trust {
    /// This run has written it, or read it through.
    #[default]
    Known,
    /// An earlier run wrote it, and this one has read only its summary.
    Inherited,
    /// It may well be damaged, and is no copy until it has been read through.
    Suspect,
}

/// Where a run is. The origin is the same for all its records, so that they coalesce in a map.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Location {
    pub segment: SegmentId,
    origin: u64,
}

impl Location {
    pub fn of(segment: SegmentId, run: &Run) -> Self {
        Self { segment, origin: run.offset.wrapping_sub(run.seqs.start.0 * SECTOR_BYTES) }
    }

    /// The byte in the segment at which a position of the run is.
    pub fn offset(self, seq: Seq) -> u64 {
        self.origin.wrapping_add(seq.0 * SECTOR_BYTES)
    }
}

/// What this host has of one disk.
#[derive(Default)]
pub(super) struct DiskExtents {
    pub runs: RunMap<Location>,
    /// The segments still needed, by their ends.
    pub held: Held<(Seq, SegmentId)>,
    pub open: [Option<SegmentId>; Stream::COUNT],
    /// Empty segments that have its label, for its next new writes. A drive has at most one.
    pub labelled: Vec<SegmentId>,
    /// How many segments take no more records, and have yet to get their summaries.
    pub closing_segments: usize,
    pub found_fills: Vec<FoundFills>,
    pub watermark: Seq,
    /// Whether a guest here may read what lies below the watermark.
    keeps_as_cache: bool,
    pub committed: Seq,
    pub damaged: RangeSet<Seq>,
    /// Segments with records that `runs` maps to a second copy in another segment.
    pub shadowed: BTreeSet<SegmentId>,
    evicted_sectors: u64,
}

pub struct Store {
    pub(super) geometry: Geometry,
    pub(super) segments: Segments,
    pub(super) extents: BTreeMap<DiskId, DiskExtents>,
    /// By drive.
    pub(super) spaces: Vec<DriveSpace>,
    /// Always that of the shard's flash report.
    pub(super) view: DriveView,
    pub backlog: Backlog,
    pub(super) shard: Rc<Shard>,
    /// Segments have been taken or freed since the shards' pool was last looked after.
    pub(super) pool_is_stale: bool,
}

impl Store {
    /// A store with no segments. It gets them from recovery, and then from the shards' pool.
    pub fn new(geometry: Geometry, shard: Rc<Shard>) -> Self {
        Self {
            geometry,
            segments: Segments::default(),
            extents: BTreeMap::new(),
            spaces: Vec::new(),
            view: DriveView::default(),
            backlog: Backlog::default(),
            shard,
            pool_is_stale: false,
        }
    }

    pub(super) fn add_drive(&mut self, segments: u32) {
        self.segments.by_drive.push((0..segments).map(|_| None).collect());
        self.spaces.push(DriveSpace::new(segments));
    }

    /// A record that is on two drives is then found on whichever of them is better now.
    pub(super) fn set_view(&mut self, view: DriveView) {
        // A drive that fails may drop a label from its cache.
        if !self.view.writable.without(view.writable).is_empty() {
            for extents in self.extents.values_mut() {
                extents.labelled.retain(|id| view.writable.has(id.drive()));
            }
        }
        if std::mem::replace(&mut self.view, view) != view && self.spaces.len() > 1 {
            let shadowed = self.extents.values().flat_map(|it| it.shadowed.iter().copied());
            shadowed.collect::<Vec<_>>().into_iter().for_each(|id| self.map_intact(id));
        }
    }

    pub(super) fn segment(&mut self, id: SegmentId) -> &mut Segment {
        self.segments.get_mut(id)
    }

    pub(super) fn extents(&mut self, disk: DiskId) -> &mut DiskExtents {
        self.extents.entry(disk).or_default()
    }

    pub fn disks(&self) -> Vec<DiskId> {
        self.extents.keys().copied().collect()
    }

    pub fn holds_any(&self, disk: DiskId) -> bool {
        self.extents.get(&disk).is_some_and(|extents| !extents.held.is_empty())
    }

    /// The flash that holds records still needed, for each disk that has any.
    pub fn held_logs(&self) -> impl Iterator<Item = LogSize> {
        let held = self.extents.iter().filter(|(_, extents)| !extents.held.is_empty());
        held.map(|(disk, extents)| LogSize {
            disk: *disk,
            bytes: extents.held.len() as u64 * self.geometry.segment_bytes,
        })
    }

    /// How much of a disk's clean data has been pushed out, ever.
    pub fn evicted_sectors(&self, disk: DiskId) -> u64 {
        self.extents.get(&disk).map_or(0, |extents| extents.evicted_sectors)
    }

    /// A disk's segments on a drive that are still needed, oldest first.
    pub(super) fn held_on(&mut self, drive: DriveIndex, disk: DiskId) -> Vec<SegmentId> {
        self.extents(disk).held.iter().map(|(_, id)| *id).filter(|id| id.drive() == drive).collect()
    }

    /// A segment of a drive that is still needed, of a random disk. It may miss on a drive with few.
    pub(super) fn random_held(
        &self,
        drive: DriveIndex,
        rng: &mut fastrand::Rng,
    ) -> Option<SegmentId> {
        let holding: Vec<_> = self.extents.values().filter(|it| !it.held.is_empty()).collect();
        let held = &rng.choice(holding)?.held;
        let position = Seq(rng.u64(held.first()?.0.0..=held.last()?.0.0));
        let next = held.range((position, SegmentId(0))..).take(2 * MAX_DRIVES);
        next.map(|(_, id)| *id).find(|id| id.drive() == drive)
    }

    /// The needed segments of a drive that were written last: each disk's open ones, and its two newest.
    pub(super) fn newest_segments(&self, drive: DriveIndex) -> BTreeSet<SegmentId> {
        let is_on_drive = |id: &SegmentId| id.drive() == drive;
        let of_disk = |extents: &DiskExtents| {
            let newest = extents.held.iter().rev().map(|(_, id)| *id).filter(is_on_drive).take(2);
            newest.chain(extents.open.iter().flatten().copied()).collect::<Vec<_>>()
        };
        let is_needed =
            |id: &SegmentId| self.segments.get(*id).is_some_and(|it| it.cache_position.is_none());
        self.extents.values().flat_map(of_disk).filter(is_on_drive).filter(is_needed).collect()
    }

    /// The first durable run in a segment, unless its first record is known to be damaged.
    pub(super) fn first_run(&self, id: SegmentId) -> Option<(DiskId, Run)> {
        let Segment { disk, runs, holes, .. } = self.segments.get(id)?;
        runs.first().filter(|run| !holes.contains(&run.offset)).map(|run| (*disk, run.clone()))
    }

    /// The rest of the run that a position is in, if that is on a drive that can be read.
    pub(super) fn locate(&self, disk: DiskId, seq: Seq) -> Option<(Range<Seq>, Location)> {
        let (run, location) = self.extents.get(&disk)?.runs.get_key_value(&seq)?;
        self.view.readable.has(location.segment.drive()).then_some((seq..run.end, *location))
    }

    pub fn has_record(&self, disk: DiskId, seq: Seq) -> bool {
        self.locate(disk, seq).is_some()
    }

    /// Whether there is no need to store these log positions.
    pub fn has(&self, disk: DiskId, seqs: &Range<Seq>) -> bool {
        let keepers = self.view.writable.or(self.view.vouched_for);
        self.extents.get(&disk).is_some_and(|extents| {
            let is_kept = |(_, at): (_, &Location)| {
                (keepers.has(at.segment.drive()) || !holds(Rule::CountOnlyWorkingDrives))
                    && !self.is_suspect(at.segment)
            };
            seqs.end <= extents.watermark
                || (extents.runs.gaps(seqs).next().is_none()
                    && extents.runs.overlapping(seqs).all(is_kept))
        })
    }

    pub(super) fn is_suspect(&self, id: SegmentId) -> bool {
        self.segments.get(id).is_some_and(|it| it.trust == Trust::Suspect)
    }

    /// The needed segments to which any of `seqs` is mapped, and that are believed unread.
    pub(super) fn inherited_segments(&self, disk: DiskId, seqs: &Range<Seq>) -> Vec<SegmentId> {
        let runs = self.extents.get(&disk).into_iter().flat_map(|it| it.runs.overlapping(seqs));
        let is_inherited =
            |it: &Segment| it.trust == Trust::Inherited && it.cache_position.is_none();
        let ids = runs.map(|(_, at)| at.segment);
        ids.filter(|id| self.segments.get(*id).is_some_and(is_inherited)).collect()
    }

    /// Keeps a segment from reuse until the watermark reaches `end`.
    pub(super) fn hold(&mut self, id: SegmentId, end: Seq) {
        self.leave_cache(id);
        let segment = self.segments.get_mut(id);
        let extents = self.extents.entry(segment.disk).or_default();
        if !extents.held.remove(&(segment.end, id)) {
            self.shard.drive(id.drive()).held_segments.fetch_add(1, Relaxed);
        }
        segment.end = segment.end.max(end);
        extents.held.insert((segment.end, id));
    }

    /// Lets a needed segment be reused.
    pub(super) fn stop_holding(&mut self, id: SegmentId, class: Class) {
        let Segment { disk, end, .. } = *self.segment(id);
        assert!(self.extents(disk).held.remove(&(end, id)));
        self.shard.drive(id.drive()).held_segments.fetch_sub(1, Relaxed);
        self.offer(id, class);
        self.pool_is_stale = true;
    }

    /// Frees what lies below a watermark that the registry has.
    pub fn release(&mut self, disk: DiskId, watermark: Seq, keep_as_cache: bool) {
        let class = if keep_as_cache { Class::Probation } else { Class::Spare };
        let extents = self.extents(disk);
        extents.watermark = extents.watermark.max(watermark);
        extents.keeps_as_cache = keep_as_cache;
        while let Some(&(end, id)) = self.extents(disk).held.first()
            && end <= watermark
        {
            self.stop_holding(id, class);
        }
    }

    /// Takes back a release, as a restart would. A recovery can bring back a disk that was removed, or an
    /// earlier watermark, and this host would otherwise pass for having all that lies below the later one.
    pub fn need_from(&mut self, disk: DiskId, watermark: Seq) {
        let extents = self.extents.get_mut(&disk).filter(|it| it.watermark > watermark);
        let Some(extents) = extents.filter(|_| holds(Rule::WatermarkGoesBack)) else { return };
        extents.watermark = watermark;
        let log = watermark..Seq::FIRST_FILL;
        let mapped = extents.runs.overlapping(&log).map(|(_, at)| at.segment);
        let open = extents.open.iter().flatten().copied();
        for id in BTreeSet::from_iter(mapped.chain(open).chain(extents.shadowed.iter().copied())) {
            let end = self.segment(id).end;
            if end > watermark {
                self.hold(id, end);
            }
        }
    }

    /// Frees what a late recovery has found below a watermark that was already known.
    pub(super) fn release_again(&mut self, disk: DiskId) {
        let DiskExtents { watermark, keeps_as_cache, .. } = *self.extents(disk);
        self.release(disk, watermark, keeps_as_cache);
    }

    /// Forgets what a segment held. Its `life` tells a read in flight that this is no damage.
    pub(super) fn clear(&mut self, id: SegmentId) {
        let Some(old) = self.segments.take(id) else { return };
        if let Some(extents) = self.extents.get_mut(&old.disk) {
            extents.forget_writer(id);
            extents.shadowed.remove(&id);
            for run in &old.runs {
                extents.evicted_sectors += extents.unmap(&run.seqs, id);
            }
        }
    }

    /// Records that a run is durable.
    pub(super) fn add_run(&mut self, id: SegmentId, run: Run) {
        let location = Location::of(id, &run);
        let segment = self.segments.get_mut(id);
        self.extents.entry(segment.disk).or_default().map(run.seqs.clone(), location, &self.view);
        match segment.runs.last_mut() {
            Some(last) if last.seqs.end == run.seqs.start && Location::of(id, last) == location => {
                last.seqs.end = run.seqs.end;
            }
            _ => segment.runs.push(run),
        }
    }

    /// Maps a segment's records afresh after a change in its holes. That also brings out a good
    /// second copy that a damaged one had hidden.
    pub(super) fn remap(&mut self, id: SegmentId) {
        let segment = self.segments.get_mut(id);
        let extents = self.extents.entry(segment.disk).or_default();
        for run in &segment.runs {
            extents.unmap(&run.seqs, id);
            let bytes = run.offset..run.offset + run.seqs.bytes();
            if !run.seqs.start.is_fill() && segment.holes.overlaps(&bytes) {
                extents.damaged.insert(run.seqs.clone());
            }
        }
        for id in extents.shadowed.iter().copied().chain([id]).collect::<Vec<_>>() {
            self.map_intact(id);
        }
    }

    fn map_intact(&mut self, id: SegmentId) {
        let segment = self.segments.get_mut(id);
        let extents = self.extents.entry(segment.disk).or_default();
        for run in segment.intact_runs() {
            extents.map(run.seqs.clone(), Location::of(id, &run), &self.view);
        }
    }
}

impl Segment {
    /// The log positions of the records that have failed verification.
    pub fn damaged_log(&self) -> Vec<Range<Seq>> {
        let log = self.runs.iter().map(|run| run.seqs.clone()).filter(|it| !it.start.is_fill());
        let mut damaged = RangeSet::from_iter(log);
        self.intact_runs().for_each(|run| damaged.remove(run.seqs));
        Vec::from_iter(damaged)
    }

    /// Its runs, without the records that have failed verification.
    pub fn intact_runs(&self) -> impl Iterator<Item = Run> {
        self.runs.iter().flat_map(|run| {
            let seq = |offset: u64| run.seqs.start + (offset - run.offset) / SECTOR_BYTES;
            let bytes = run.offset..run.offset + run.seqs.bytes();
            let part =
                |good: Range<u64>| Run { seqs: seq(good.start)..seq(good.end), offset: good.start };
            self.holes.gaps(&bytes).map(part).collect::<Vec<_>>()
        })
    }
}

impl DiskExtents {
    /// No more of the disk's records go to this segment.
    pub fn forget_writer(&mut self, id: SegmentId) {
        self.open.iter_mut().filter(|open| **open == Some(id)).for_each(|open| *open = None);
        self.labelled.retain(|labelled| *labelled != id);
    }

    /// The new copy hides any other, except one on a better drive.
    fn map(&mut self, seqs: Range<Seq>, location: Location, view: &DriveView) {
        if self.runs.try_extend(&seqs, location) {
            return;
        }
        let mut better = Vec::new();
        let others = self.runs.overlapping(&seqs).filter(|(_, other)| **other != location);
        for (run, other) in others.filter(|_| !seqs.start.is_fill()) {
            if view.rank(other.segment.drive()) > view.rank(location.segment.drive()) {
                self.shadowed.insert(location.segment);
                better.push((run.clone(), *other));
            } else {
                self.shadowed.insert(other.segment);
            }
        }
        self.runs.insert(seqs, location);
        better.into_iter().for_each(|(run, other)| self.runs.insert(run, other));
    }

    /// Forgets those of `seqs` that are mapped to a segment, and returns how many sectors that is.
    fn unmap(&mut self, seqs: &Range<Seq>, id: SegmentId) -> u64 {
        let here = self.runs.overlapping(seqs).filter(|(_, at)| at.segment == id);
        let here: Vec<_> = here.map(|(seqs, _)| seqs.clone()).collect();
        here.iter().for_each(|seqs| self.runs.remove(seqs.clone()));
        here.iter().map(Span::sectors).sum()
    }
}
