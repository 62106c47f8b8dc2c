//! The free segments of one drive. All shards draw on them, so that one disk can use the whole drive.
//!
//! Every segment is either here or in exactly one shard's store. When few are left here, the shard
//! whose next eviction costs least gives one up, so the shards' caches age as one.

use std::collections::BTreeSet;

use super::store::SegmentId;

/// The reserve lets a shard go on writing while the shard that must refill it is busy or asleep.
const RESERVE_SEGMENTS: std::ops::RangeInclusive<u32> = 4..=256;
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
        }
    }

    /// Starts with the segments that recovery found empty, out of `total`.
    pub fn fill(&mut self, mut empty: Vec<SegmentId>, total: u32) {
        empty.sort_by(|one, other| other.cmp(one));
        empty.into_iter().for_each(|id| self.give(id));
        let reserve = (total / SEGMENTS_PER_RESERVE_SEGMENT)
            .clamp(*RESERVE_SEGMENTS.start(), *RESERVE_SEGMENTS.end());
        self.reserve = if self.costs.len() > 1 { reserve as usize } else { 0 };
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
        self.free.push(id);
    }

    pub fn doubt(&mut self, id: SegmentId) {
        self.doubted.insert(id);
    }

    pub fn is_doubted(&self, id: SegmentId) -> bool {
        self.doubted.contains(&id)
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
        let is_short = self.free.len() + self.unmarked.len() < self.reserve;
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
