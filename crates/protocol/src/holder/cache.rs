//! The order in which clean segments are reused.
//!
//! New clean data is on probation, and is protected only if it is read before its turn comes.
//! Data from sequential reads has a small queue of its own, so that a scan mostly evicts itself,
//! unless it comes back.

use std::collections::BTreeMap;

use super::pool::EvictionCost;
use super::store::{SegmentId, Store};
use crate::DriveIndex;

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
    pub(super) fn cache(&self, drive: DriveIndex) -> &Cache {
        &self.spaces[usize::from(drive.0)].cache
    }

    /// Rises each time that half of the flash has entered the cache.
    pub fn cache_period(&self) -> u64 {
        self.shard.insertions() * 2 / self.view.segments.max(1)
    }

    /// Lets a segment be reused. Until it is, it can still be read.
    pub(super) fn offer(&mut self, id: SegmentId, class: Class) {
        let insertion = self.shard.next_insertion();
        let position = self.space(id.drive()).cache.insert(id, class, insertion);
        self.segment(id).cache_position = Some(position);
    }

    /// Takes a segment out of the order of reuse. Returns its class there, if it had one.
    #[inline]
    pub(super) fn leave_cache(&mut self, id: SegmentId) -> Option<Class> {
        let position = self.segment(id).cache_position.take()?;
        self.space(id.drive()).cache.remove(position);
        Some(position.0)
    }

    /// The next segment to evict. One with a write in flight is passed over.
    fn next_victim(&self, drive: DriveIndex) -> Option<(CachePosition, SegmentId)> {
        let idle = |(_, id): &(&u64, &SegmentId)| {
            self.segments
                .get(**id)
                .and_then(|it| it.writer.as_ref())
                .is_none_or(|writer| writer.is_idle())
        };
        self.cache(drive).order().into_iter().find_map(|class| {
            let (place, id) = self.cache(drive).queues[class as usize].iter().find(idle)?;
            Some((CachePosition(class, *place), *id))
        })
    }

    pub(super) fn has_spare(&self, drive: DriveIndex) -> bool {
        self.eviction_cost(drive) == Some(0)
    }

    /// Data that nobody will read costs nothing, a scan's costs little, and the rest goes by age.
    pub(super) fn eviction_cost(&self, drive: DriveIndex) -> EvictionCost {
        self.next_victim(drive).map(|(CachePosition(class, place), _)| match class {
            Class::Spare => 0,
            Class::Scan => 1,
            Class::Probation | Class::Protected => 1 + place,
        })
    }

    /// Takes the segment that is least worth keeping out of a drive's cache.
    pub(super) fn evict(&mut self, drive: DriveIndex) -> Option<SegmentId> {
        let earned = (1 + self.geometry.segment_bytes / BYTES_PER_HIT) as u16;
        for promotions in 0.. {
            let id = self.next_victim(drive)?.1;
            let (class, hits) = (self.leave_cache(id)?, std::mem::take(&mut self.segment(id).hits));
            if class == Class::Spare || hits < earned || promotions == MAX_PROMOTIONS {
                return Some(id);
            }
            self.offer(id, Class::Protected);
        }
        None
    }
}
