//! The order in which clean segments are reused.
//!
//! New clean data is on probation, and is protected only if it is read before its turn comes.
//! Data from sequential reads has a small queue of its own, so that a scan mostly evicts itself.

use std::collections::BTreeMap;

use super::pool::EvictionCost;
use super::store::{SegmentId, Store};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Class {
    /// Nobody will read it.
    Spare,
    Scan,
    Probation,
    Protected,
}

#[derive(Clone, Copy)]
pub(super) struct CachePosition(Class, u64);

#[derive(Default)]
pub(super) struct Cache {
    queues: [BTreeMap<u64, SegmentId>; 4],
}

/// A segment earns protection with one read for this much of its size, and one more.
const BYTES_PER_HIT: u64 = 512 << 10;
/// Bounds the pause that one eviction can cause.
const MAX_PROMOTIONS: usize = 64;

impl Cache {
    pub fn insert(&mut self, segment: SegmentId, class: Class, insertion: u64) -> CachePosition {
        // The newest spare goes first: its pages or blocks are the likeliest to be mapped.
        let place = if class == Class::Spare { u64::MAX - insertion } else { insertion };
        self.queues[class as usize].insert(place, segment);
        CachePosition(class, place)
    }

    pub fn remove(&mut self, CachePosition(class, place): CachePosition) {
        self.queues[class as usize].remove(&place);
    }

    pub fn count(&self, class: Class) -> usize {
        self.queues[class as usize].len()
    }

    pub fn len(&self) -> usize {
        self.queues.iter().map(BTreeMap::len).sum()
    }

    fn order(&self) -> [Class; 4] {
        use Class::*;
        if self.count(Scan) > self.len() / 16 {
            [Spare, Scan, Probation, Protected]
        } else if self.count(Protected) > self.len() * 3 / 4 {
            [Spare, Protected, Probation, Scan]
        } else {
            [Spare, Probation, Scan, Protected]
        }
    }
}

impl Store {
    /// The next segment to evict. One with a write in flight is passed over.
    fn next_victim(&self) -> Option<(CachePosition, SegmentId)> {
        let idle = |(_, id): &(&u64, &SegmentId)| {
            self.segments[id.0 as usize].writer.as_ref().is_none_or(|writer| writer.is_idle())
        };
        self.cache.order().into_iter().find_map(|class| {
            let (place, id) = self.cache.queues[class as usize].iter().find(idle)?;
            Some((CachePosition(class, *place), *id))
        })
    }

    pub(super) fn has_spare(&self) -> bool {
        self.eviction_cost() == Some(0)
    }

    /// Data that nobody will read costs nothing, a scan's costs little, and the rest goes by age.
    pub(super) fn eviction_cost(&self) -> EvictionCost {
        self.next_victim().map(|(CachePosition(class, place), _)| match class {
            Class::Spare => 0,
            Class::Scan => 1,
            Class::Probation | Class::Protected => 1 + place,
        })
    }

    /// Takes a segment out of the cache.
    pub(super) fn evict(&mut self) -> Option<SegmentId> {
        let earned = (1 + self.geometry.segment_bytes / BYTES_PER_HIT) as u16;
        for promotions in 0.. {
            let id = self.next_victim()?.1;
            let segment = self.segment(id);
            let (cache_position, hits) =
                (segment.cache_position.take()?, std::mem::take(&mut segment.hits));
            self.cache.remove(cache_position);
            if cache_position.0 == Class::Spare || hits < earned || promotions == MAX_PROMOTIONS {
                return Some(id);
            }
            self.offer(id, Class::Protected);
        }
        None
    }
}
