//! The order in which clean segments are reused.
//!
//! New clean data is on probation, and is protected only if it is read before its turn comes.
//! Data from sequential reads has a small queue of its own, so that a scan mostly evicts itself.

use std::collections::BTreeMap;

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
    insertions: u64,
}

/// A segment earns protection with one read for this much of its size, and one more.
const BYTES_PER_HIT: u64 = 512 << 10;
/// Bounds the pause that one eviction can cause.
const MAX_PROMOTIONS: usize = 64;

impl Cache {
    pub fn insert(&mut self, segment: SegmentId, class: Class) -> CachePosition {
        self.insertions += 1;
        // The newest spare goes first: its pages or blocks are the likeliest to be mapped.
        let place =
            if class == Class::Spare { u64::MAX - self.insertions } else { self.insertions };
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
    /// Takes a segment out of the cache. One with a write in flight is passed over.
    pub(super) fn evict(&mut self) -> Option<SegmentId> {
        let earned = (1 + self.geometry.segment_bytes / BYTES_PER_HIT) as u16;
        for promotions in 0.. {
            let idle = |id: &&SegmentId| {
                self.segments[id.0 as usize].writer.as_ref().is_none_or(|writer| writer.is_idle())
            };
            let queues = self.cache.order().map(|class| &self.cache.queues[class as usize]);
            let id = *queues.iter().find_map(|queue| queue.values().find(idle))?;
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
