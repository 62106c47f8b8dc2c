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
use super::cache::{Cache, CachePosition, Class};
use super::fills::FoundFills;
use super::held::Held;
use super::quarantine::Quarantine;
use super::recovery::Unread;
use super::run_map::RunMap;
use super::status::FlashReport;
use crate::LogSize;
use crate::Shard;
use crate::fullness::Fullness;
use crate::limits::MAX_INVENTORY_RUNS;
use crate::message::{Health, Inventory};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentId(pub u32);

#[derive(Default)]
pub(super) struct Segment {
    pub disk: DiskId,
    /// Rises at each reuse, so that a read can tell reuse from damage.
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
    /// How many segments take no more records, and have yet to get their summaries.
    pub closing_segments: usize,
    pub found_fills: Vec<FoundFills>,
    pub watermark: Seq,
    pub committed: Seq,
    damaged: RangeSet<Seq>,
    /// Segments with records that `runs` maps to a second copy in another segment.
    shadowed: BTreeSet<SegmentId>,
    evicted_sectors: u64,
}

pub struct Store {
    pub(super) geometry: Geometry,
    pub(super) segments: Vec<Segment>,
    pub(super) extents: BTreeMap<DiskId, DiskExtents>,
    pub(super) cache: Cache,
    pub(super) quarantine: Quarantine,
    pub backlog: Backlog,
    pub(super) shard: Rc<Shard>,
    pub(super) unread: Unread,
    /// Segments have been taken or freed since the shards' pool was last looked after.
    pub(super) pool_is_stale: bool,
}

impl Store {
    /// A store with no segments. It gets them from recovery, and then from the shards' pool.
    pub fn new(geometry: Geometry, shard: Rc<Shard>) -> Self {
        Self {
            geometry,
            segments: (0..geometry.segments).map(|_| Segment::default()).collect(),
            extents: BTreeMap::new(),
            cache: Cache::default(),
            quarantine: Quarantine::default(),
            backlog: Backlog::default(),
            shard,
            unread: Unread::default(),
            pool_is_stale: false,
        }
    }

    pub(super) fn segment(&mut self, id: SegmentId) -> &mut Segment {
        &mut self.segments[id.0 as usize]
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

    /// The flash that holds records still needed, in all shards.
    pub fn held_bytes(&self) -> u64 {
        u64::from(self.shard.held_segments()) * self.geometry.segment_bytes
    }

    pub fn cached_bytes(&self) -> u64 {
        (self.cache.len() - self.cache.count(Class::Spare)) as u64 * self.geometry.segment_bytes
    }

    /// How much of a disk's clean data has been pushed out, ever.
    pub fn evicted_sectors(&self, disk: DiskId) -> u64 {
        self.extents.get(&disk).map_or(0, |extents| extents.evicted_sectors)
    }

    /// Flash that does not work says that it is full, which keeps everyone's writes away from it.
    pub fn health(&self, FlashReport { state: flash, damage }: FlashReport) -> Health {
        let quarantined = u64::from(self.shard.common().quarantined_segments.load(Relaxed));
        let taken_bytes = self.held_bytes() + quarantined * self.geometry.segment_bytes;
        let fullness = match flash.is_working() {
            true => Fullness::of(taken_bytes, self.geometry.bytes()),
            false => Fullness::FULL,
        };
        Health { fullness, damage, flash }
    }

    /// A segment that is still needed, of a random disk.
    pub(super) fn random_held(&self, rng: &mut fastrand::Rng) -> Option<SegmentId> {
        let holding: Vec<_> = self.extents.values().filter(|it| !it.held.is_empty()).collect();
        let held = &rng.choice(holding)?.held;
        let position = Seq(rng.u64(held.first()?.0.0..=held.last()?.0.0));
        held.range((position, SegmentId(0))..).next().map(|(_, id)| *id)
    }

    /// The needed segments that were written last: each disk's open ones, and its two newest.
    pub(super) fn newest_segments(&self) -> BTreeSet<SegmentId> {
        let of_disk = |extents: &DiskExtents| {
            let newest = extents.held.iter().rev().take(2).map(|(_, id)| *id);
            newest.chain(extents.open.iter().flatten().copied()).collect::<Vec<_>>()
        };
        let is_needed = |id: &SegmentId| self.segments[id.0 as usize].cache_position.is_none();
        self.extents.values().flat_map(of_disk).filter(is_needed).collect()
    }

    /// The first durable run in a segment, unless its first record is known to be damaged.
    pub(super) fn first_run(&self, id: SegmentId) -> Option<(DiskId, Run)> {
        let Segment { disk, runs, holes, .. } = &self.segments[id.0 as usize];
        runs.first().filter(|run| !holes.contains(&run.offset)).map(|run| (*disk, run.clone()))
    }

    /// The rest of the run that a position is in.
    pub(super) fn locate(&self, disk: DiskId, seq: Seq) -> Option<(Range<Seq>, Location)> {
        let (run, location) = self.extents.get(&disk)?.runs.get_key_value(&seq)?;
        Some((seq..run.end, *location))
    }

    pub fn has_record(&self, disk: DiskId, seq: Seq) -> bool {
        self.locate(disk, seq).is_some()
    }

    /// Whether there is no need to store these log positions.
    pub fn has(&self, disk: DiskId, seqs: &Range<Seq>) -> bool {
        self.extents.get(&disk).is_some_and(|extents| {
            seqs.end <= extents.watermark || extents.runs.gaps(seqs).next().is_none()
        })
    }

    /// One page of what is here of a disk's log, starting with the run that reaches past `from`.
    pub fn inventory(&self, disk: DiskId, from: Seq) -> Inventory {
        let incomplete = self.unread.concerns(disk);
        let Some(extents) = self.extents.get(&disk) else {
            return Inventory { incomplete, ..Inventory::default() };
        };
        let log = extents.watermark.max(from).min(Seq::FIRST_FILL)..Seq::FIRST_FILL;
        let mut runs = extents.runs.overlapping(&log).map(|(run, _)| run.clone());
        // Small flash has short pages, so that small tests need several too.
        let page = (self.segments.len() / 4).clamp(1, MAX_INVENTORY_RUNS);
        let have: RangeSet<Seq> = runs.by_ref().take(page).collect();
        let needed = extents.watermark..Seq::FIRST_FILL;
        let damaged = extents.damaged.iter().filter_map(|seqs| seqs.overlap(&needed));
        let missing = damaged.filter_map(|seqs| extents.runs.gaps(&seqs).last());
        Inventory {
            have: have.into_iter().collect(),
            continues_at: runs.next().map(|run| run.start),
            committed: extents.committed,
            incomplete,
            damaged_until: missing.map(|seqs| seqs.end).max().unwrap_or_default(),
            last_served: None,
        }
    }

    /// Keeps a segment from reuse until the watermark reaches `end`.
    pub(super) fn hold(&mut self, id: SegmentId, end: Seq) {
        let segment = &mut self.segments[id.0 as usize];
        let extents = self.extents.entry(segment.disk).or_default();
        segment.cache_position.take().into_iter().for_each(|position| self.cache.remove(position));
        if !extents.held.remove(&(segment.end, id)) {
            self.shard.common().held_segments.fetch_add(1, Relaxed);
        }
        segment.end = segment.end.max(end);
        extents.held.insert((segment.end, id));
    }

    /// Lets a segment be reused. Until it is, it can still be read.
    pub(super) fn offer(&mut self, id: SegmentId, class: Class) {
        self.segments[id.0 as usize].cache_position =
            Some(self.cache.insert(id, class, self.shard.next_insertion()));
    }

    /// Frees what lies below a watermark that the registry has.
    pub fn release(&mut self, disk: DiskId, watermark: Seq, keep_as_cache: bool) {
        let class = if keep_as_cache { Class::Probation } else { Class::Spare };
        let extents = self.extents(disk);
        extents.watermark = extents.watermark.max(watermark);
        while let Some(&(end, id)) = self.extents(disk).held.first()
            && end <= watermark
        {
            self.extents(disk).held.pop_first();
            self.shard.common().held_segments.fetch_sub(1, Relaxed);
            self.offer(id, class);
            self.pool_is_stale = true;
        }
    }

    /// Frees what a late recovery has found below a watermark that was already known.
    pub(super) fn release_again(&mut self, disk: DiskId) {
        let watermark = self.extents(disk).watermark;
        self.release(disk, watermark, false);
    }

    /// Empties the segment that is least worth keeping, and leaves it first in line for reuse.
    pub(super) fn empty_segment(&mut self) -> Option<SegmentId> {
        self.release_kept_segments();
        self.recycle(DiskId::default(), Class::Spare).or_else(|| self.quarantine.any())
    }

    /// Empties the segment that is least worth keeping, and gives it to `disk` as clean.
    pub(super) fn recycle(&mut self, disk: DiskId, class: Class) -> Option<SegmentId> {
        loop {
            let from_pool = || self.shard.common().pool.lock().take();
            let free = if self.has_spare() { None } else { from_pool() };
            let id = free.or_else(|| self.evict())?;
            self.clear(id, disk);
            self.pool_is_stale = true;
            if !self.quarantine_if_doubted(id) {
                self.offer(id, class);
                return Some(id);
            }
        }
    }

    /// Gives the pool some segments if it is short and this shard has least to lose, or else wakes
    /// the shard that has.
    pub fn refill_pool(&mut self) {
        const SEGMENTS_AT_ONCE: usize = 8;
        for _ in 0..SEGMENTS_AT_ONCE {
            let cost = self.eviction_cost();
            let mut pool = self.shard.common().pool.lock();
            let donor = pool.next_donor(self.shard.index(), cost);
            if donor != Some(self.shard.index()) {
                self.pool_is_stale = false;
                if donor.is_some_and(|donor| pool.ask(donor)) {
                    self.shard.wake_others();
                }
                return;
            }
            drop(pool);
            let id = self.evict().expect("a shard that can name a cost can evict");
            self.clear(id, DiskId::default());
            self.shard.common().pool.lock().give(id);
        }
    }

    /// Forgets what a segment held. Its `life` tells a read in flight that this is no damage.
    fn clear(&mut self, id: SegmentId, disk: DiskId) {
        let (life, verifying) = (self.segment(id).life + 1, self.segment(id).verifying);
        let new = Segment { disk, life, verifying, ..Segment::default() };
        let old = std::mem::replace(self.segment(id), new);
        if let Some(extents) = self.extents.get_mut(&old.disk) {
            extents.open.iter_mut().filter(|open| **open == Some(id)).for_each(|open| *open = None);
            extents.shadowed.remove(&id);
            for run in &old.runs {
                extents.evicted_sectors += extents.unmap(&run.seqs, id);
            }
        }
    }

    /// Records that a run is durable.
    pub(super) fn add_run(&mut self, id: SegmentId, run: Run) {
        let location = Location::of(id, &run);
        let segment = &mut self.segments[id.0 as usize];
        self.extents.entry(segment.disk).or_default().map(run.seqs.clone(), location);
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
        let segment = &self.segments[id.0 as usize];
        let extents = self.extents.entry(segment.disk).or_default();
        for run in &segment.runs {
            extents.unmap(&run.seqs, id);
            let bytes = run.offset..run.offset + run.seqs.bytes();
            if !run.seqs.start.is_fill() && segment.holes.overlaps(&bytes) {
                extents.damaged.insert(run.seqs.clone());
            }
        }
        for id in extents.shadowed.iter().copied().chain([id]).collect::<Vec<_>>() {
            let Segment { runs, holes, .. } = &self.segments[id.0 as usize];
            for run in runs {
                let seq = |offset: u64| run.seqs.start + (offset - run.offset) / SECTOR_BYTES;
                for good in holes.gaps(&(run.offset..run.offset + run.seqs.bytes())) {
                    extents.map(seq(good.start)..seq(good.end), Location::of(id, run));
                }
            }
        }
    }
}

impl DiskExtents {
    fn map(&mut self, seqs: Range<Seq>, location: Location) {
        if self.runs.try_extend(&seqs, location) {
            return;
        }
        let hidden = self.runs.overlapping(&seqs).filter(|(_, other)| **other != location);
        self.shadowed.extend(hidden.filter(|_| !seqs.start.is_fill()).map(|(_, it)| it.segment));
        self.runs.insert(seqs, location);
    }

    /// Forgets those of `seqs` that are mapped to a segment, and returns how many sectors that is.
    fn unmap(&mut self, seqs: &Range<Seq>, id: SegmentId) -> u64 {
        let here = self.runs.overlapping(seqs).filter(|(_, at)| at.segment == id);
        let here: Vec<_> = here.map(|(seqs, _)| seqs.clone()).collect();
        here.iter().for_each(|seqs| self.runs.remove(seqs.clone()));
        here.iter().map(Span::sectors).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::MAX_MESSAGE_BYTES;
    use crate::message::Reply;

    fn encoded_bytes(inventory: Inventory) -> usize {
        let mut bytes = Vec::new();
        postcard::to_io(&Reply::Inventory(inventory), &mut bytes).expect("a vector takes anything");
        bytes.len()
    }

    #[test]
    fn a_donor_that_does_not_answer_is_woken_once_and_again_only_after_it_has_looked() {
        let geometry = Geometry::new(512, 128 << 10, 64);
        let store = |shard: Shard| Store::new(geometry, shard.into());
        let mut stores: Vec<_> = Shard::split(4).into_iter().map(store).collect();
        let (donor, others) = stores.split_first_mut().unwrap();
        donor.shard.common().pool.lock().fill((0..4).map(SegmentId).collect(), 64);
        (4..8).for_each(|id| donor.offer(SegmentId(id), Class::Probation));
        for _ in 0..2 {
            donor.refill_pool();
            assert!(donor.shard.common().pool.lock().take().is_some());
            let wakes = others.iter_mut().map(|store| {
                store.refill_pool();
                store.shard.take_wake()
            });
            assert_eq!(wakes.collect::<Vec<_>>(), [true, false, false]);
        }
    }

    #[test]
    fn a_log_in_too_many_pieces_for_one_message_is_listed_whole_in_pages_that_fit() {
        let geometry = Geometry::new(512, 8 << 20, 400_000);
        let (mut store, disk) = (Store::new(geometry, Shard::only().into()), DiskId(1));
        let starts = (0..500_000).map(|piece| (1 << 30) + 4 * piece);
        let pieces: Vec<_> = starts.map(|start| Seq(start)..Seq(start + 2)).collect();
        for piece in pieces.iter().cloned() {
            store.extents(disk).runs.insert(piece, Location { segment: SegmentId(0), origin: 0 });
        }
        let whole = Inventory { have: pieces.clone(), ..Inventory::default() };
        assert!(encoded_bytes(whole) > MAX_MESSAGE_BYTES);

        let (mut listed, mut next) = (Vec::new(), Some(Seq(0)));
        while let Some(from) = next {
            let page = store.inventory(disk, from);
            listed.extend(page.have.iter().cloned());
            next = page.continues_at;
            assert!(encoded_bytes(page) < MAX_MESSAGE_BYTES / 2);
        }
        assert!(listed == pieces);
    }
}
