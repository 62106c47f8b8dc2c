//! The free segments of one drive. All shards draw on them, so that one disk can use the whole drive.
//!
//! Every segment is either here or in exactly one shard's store. When few are left here, the shard
//! whose next eviction costs least gives one up, so the shards' caches age as one.
//!
//! On a drive with a skip map, a segment is handed out only once a start is sure to read it.

use std::collections::{BTreeSet, VecDeque};

use super::skip_map::SkipMap;
use super::store::SegmentId;
use crate::rules::{Rule, holds};

/// The reserve lets a shard go on writing while the shard that must refill it is busy or asleep.
const RESERVE_SEGMENTS: std::ops::RangeInclusive<u32> = 4..=256;
/// With a skip map, a shard cannot help itself by evicting. So half of the reserve must be enough for
/// every disk to open a segment while the map is being written.
const MOST_RESERVE_WITH_A_MAP: u32 = 1024;
const SEGMENTS_PER_RESERVE_SEGMENT: u32 = 64;

/// What a shard would lose by its next eviction. The lowest goes first, and `None` cannot evict.
pub type EvictionCost = Option<u64>;

pub struct SegmentPool {
    /// The last is taken first.
    free: Vec<SegmentId>,
    /// Free segments that have yet to get their marks. They are taken after the others.
    unmarked: Vec<SegmentId>,
    reserve: usize,
    costs: Vec<EvictionCost>,
    /// The shards that have been woken to give, and have not looked at the pool since.
    asked: Vec<bool>,
    /// The segments, here or in any shard, that must be tested before their next use.
    doubted: BTreeSet<SegmentId>,
    map: Option<SkipMap>,
    /// Free segments that a start may skip. The last is made ready first.
    cold: VecDeque<SegmentId>,
    /// While the map is being written, how many segments wait for that.
    warming: Option<usize>,
    skipping: Skipping,
}

/// Whether bits of the map may be set.
#[derive(PartialEq, Eq)]
enum Skipping {
    NotYet,
    Allowed,
    /// The host is shutting down.
    Ended,
}

/// Pages of the map to write, and the free segments that wait for that. There is one at a time.
pub struct MapJob {
    pub pages: BTreeSet<u32>,
    segments: Vec<SegmentId>,
}

impl SegmentPool {
    pub fn new(shards: usize) -> Self {
        Self {
            free: Vec::new(),
            unmarked: Vec::new(),
            reserve: 0,
            costs: vec![None; shards],
            asked: vec![false; shards],
            doubted: BTreeSet::new(),
            map: None,
            cold: VecDeque::new(),
            warming: None,
            skipping: Skipping::NotYet,
        }
    }

    /// Starts with the segments that recovery found empty or skipped, out of `total`.
    pub fn fill(&mut self, mut empty: Vec<SegmentId>, total: u32) {
        empty.sort_by(|one, other| other.cmp(one));
        empty.into_iter().for_each(|id| self.give(id));
        let most = self.map.as_ref().map_or(*RESERVE_SEGMENTS.end(), |_| MOST_RESERVE_WITH_A_MAP);
        let reserve = (total / SEGMENTS_PER_RESERVE_SEGMENT).clamp(*RESERVE_SEGMENTS.start(), most);
        self.reserve =
            if self.costs.len() > 1 || self.map.is_some() { reserve as usize } else { 0 };
    }

    pub fn take(&mut self) -> Option<SegmentId> {
        self.free.pop().or_else(|| self.unmarked.pop())
    }

    /// Adds free segments that may be used with or without their marks. The lowest is taken first.
    pub fn add_unmarked(&mut self, ids: &[SegmentId]) {
        self.unmarked.extend(ids);
        self.unmarked.sort_unstable_by(|one, other| other.cmp(one));
    }

    /// Takes a segment in order to mark it, if it is the next of those. Otherwise a writer has taken it.
    pub fn take_unmarked(&mut self, id: SegmentId) -> bool {
        self.unmarked.pop_if(|next| *next == id).is_some()
    }

    pub fn give(&mut self, id: SegmentId) {
        if self.may_be_skipped(id) {
            self.note_unneeded(id);
            self.cold.push_back(id);
        } else {
            self.map.iter_mut().for_each(|map| map.unskip(id.number()));
            self.free.push(id);
        }
    }

    fn may_be_skipped(&self, id: SegmentId) -> bool {
        self.map.as_ref().is_some_and(|map| map.may_be_skipped(id.number()))
            && holds(Rule::UnskipBeforeUse)
    }

    /// Takes a free segment for a write that is no record.
    pub fn take_cold(&mut self) -> Option<SegmentId> {
        self.cold.pop_back()
    }

    /// Whether some free segments only wait for a write of the map.
    pub fn has_cold(&self) -> bool {
        self.cold.len() + self.warming.unwrap_or(0) > 0
    }

    /// Whether a shard with so many segments that nobody will read should give some up. The map does
    /// not skip those, because they are usually reused at once.
    pub fn wants_spares(&self, spares: usize) -> bool {
        self.skipping == Skipping::Allowed && spares > self.reserve
    }

    pub fn set_map(&mut self, map: SkipMap) {
        self.map = Some(map);
    }

    pub fn map(&mut self) -> Option<&mut SkipMap> {
        self.map.as_mut()
    }

    pub fn allow_skips(&mut self) {
        if let Some(map) = self.map.as_mut().filter(|_| self.skipping == Skipping::NotYet) {
            self.cold.iter().for_each(|id| map.skip(id.number()));
            self.skipping = Skipping::Allowed;
        }
    }

    /// This segment has no needed record, and gets none before it has passed through the pool.
    pub fn note_unneeded(&mut self, id: SegmentId) {
        if let Some(map) = self.map.as_mut().filter(|_| self.skipping == Skipping::Allowed) {
            map.skip(id.number());
        }
    }

    pub fn skip_only_empty_segments(&mut self) {
        if let Some(map) = self.map.as_mut().filter(|_| self.skipping == Skipping::Allowed) {
            map.reset(self.cold.iter().map(|id| id.number()));
            self.skipping = Skipping::Ended;
        }
    }

    pub fn has_map_work(&self) -> bool {
        self.warming.is_some() || self.map.as_ref().is_some_and(|it| it.new_skips() > self.reserve)
    }

    /// Keeps between half and twice the reserve ready for use, and lets a start skip the rest.
    pub fn next_map_job(&mut self) -> Option<MapJob> {
        let map = self.map.as_mut().filter(|_| self.warming.is_none())?;
        if self.free.len() > 2 * self.reserve && self.skipping == Skipping::Allowed {
            let surplus = self.free.drain(..self.free.len() - self.reserve);
            self.cold.extend(surplus.inspect(|id| map.skip(id.number())));
        }
        let lacking =
            if self.free.len() > self.reserve / 2 { 0 } else { self.reserve - self.free.len() };
        let segments = Vec::from_iter(self.cold.drain(self.cold.len().saturating_sub(lacking)..));
        segments.iter().for_each(|id| map.unskip(id.number()));
        let mut pages = BTreeSet::from_iter(segments.iter().map(|id| map.page_of(id.number())));
        if map.new_skips() > self.reserve {
            pages.append(&mut map.take_changed_pages());
        }
        self.warming = (!pages.is_empty()).then_some(segments.len());
        self.warming.map(|_| MapJob { pages, segments })
    }

    /// Segments whose page has not taken its write are the last to be tried again.
    pub fn finish_map_job(&mut self, job: MapJob) {
        self.warming = None;
        for id in job.segments {
            if self.may_be_skipped(id) { self.cold.push_front(id) } else { self.free.push(id) }
        }
    }

    pub fn doubt(&mut self, id: SegmentId) {
        self.doubted.insert(id);
    }

    /// Whether a segment is doubted. If so, the caller must see to its test.
    pub fn take_doubt(&mut self, id: SegmentId) -> bool {
        self.doubted.remove(&id)
    }

    /// Notes what an eviction would cost one shard. Returns the shard that should give up a segment
    /// now, if the reserve is short and any can.
    pub fn next_donor(&mut self, shard: usize, cost: EvictionCost) -> Option<usize> {
        (self.costs[shard], self.asked[shard]) = (cost, false);
        let able =
            self.costs.iter().enumerate().filter_map(|(shard, cost)| Some(((*cost)?, shard)));
        let waiting = self.cold.len() + self.warming.unwrap_or(0);
        let is_short = self.free.len() + self.unmarked.len() + waiting < self.reserve;
        able.min().map(|(_, shard)| shard).filter(|_| is_short)
    }

    /// Whether a donor has yet to be woken. A wake reaches every shard, and each then looks at the
    /// pool, so if all of them passed it on they would flood each other until the donor answered.
    pub fn ask(&mut self, donor: usize) -> bool {
        !std::mem::replace(&mut self.asked[donor], true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pool(shards: usize, free: u32) -> SegmentPool {
        let mut pool = SegmentPool::new(shards);
        pool.fill((0..free).map(SegmentId).collect(), 64);
        pool
    }

    #[test]
    fn the_shard_with_least_to_lose_refills_the_reserve_and_no_more() {
        let mut pool = pool(3, 4);
        assert_eq!(pool.next_donor(0, Some(9)), None);
        assert_eq!(pool.take(), Some(SegmentId(0)));
        assert_eq!(pool.next_donor(1, None), Some(0));
        assert_eq!(pool.next_donor(2, Some(3)), Some(2));
        pool.give(SegmentId(7));
        assert_eq!(pool.next_donor(2, Some(3)), None);
    }

    #[test]
    fn an_unmarked_segment_goes_to_a_writer_or_to_be_marked_but_never_to_both() {
        let mut pool = pool(1, 0);
        pool.add_unmarked(&[5, 3, 4].map(SegmentId));
        assert_eq!(pool.take(), Some(SegmentId(3)));
        assert_eq!([3, 4].map(|id| pool.take_unmarked(SegmentId(id))), [false, true]);
        assert_eq!([pool.take(), pool.take()], [Some(SegmentId(5)), None]);
    }

    #[test]
    fn a_single_shard_keeps_no_reserve() {
        assert_eq!(pool(1, 0).next_donor(0, Some(0)), None);
    }
}
