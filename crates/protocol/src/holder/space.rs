//! Where a shard's next segment comes from, and how full the host is.
//!
//! Each drive has its own pool of free segments and its own cache. A log goes to the drives by
//! [stripes](super::stripes). Other segments are opened on the drives in turn. Both go by the drives' sizes,
//! so one disk can use the space of all of them, and their caches age at one rate.

use std::sync::atomic::Ordering::Relaxed;

use tandem_log::{DiskId, SECTOR_BYTES, Seq};

use super::append::Stream;
use super::cache::{Cache, Class};
use super::drive_view::DriveSet;
use super::drives::SharedDrive;
use super::quarantine::Quarantine;
use super::recovery::Unread;
use super::status::FlashReport;
use super::store::{SegmentId, Store};
use super::stripes::{LEAST_SEGMENTS, SEGMENTS_IN_A_STRIPE, Stripe};
use crate::DriveIndex;
use crate::fullness::Fullness;
use crate::limits::LOG_BACKLOG_BYTES;
use crate::message::Health;

/// A drive loses its turn to one that has this much less waiting to be written.
const BACKLOG_STEP_BYTES: u64 = 1 << 20;
/// A drive keeps its stripes until it has this much waiting, which is well before it would refuse records.
const STRIPE_BACKLOG_BYTES: u64 = LOG_BACKLOG_BYTES / 4;

/// One shard's part of one drive.
pub(super) struct DriveSpace {
    pub cache: Cache,
    pub quarantine: Quarantine,
    pub unread: Unread,
    segments: u32,
    /// The drive with the least wait is next.
    wait: u64,
    /// The wait after a turn, which is shorter for a larger drive.
    full_wait: u64,
}

impl DriveSpace {
    pub fn new(segments: u32) -> Self {
        let (cache, quarantine, unread) = Default::default();
        Self {
            cache,
            quarantine,
            unread,
            segments,
            wait: 0,
            full_wait: u64::MAX / u64::from(segments.max(1)),
        }
    }
}

impl Store {
    pub(super) fn space(&mut self, drive: DriveIndex) -> &mut DriveSpace {
        &mut self.spaces[usize::from(drive.0)]
    }

    fn count(&self, drives: DriveSet, segments: impl Fn(&SharedDrive) -> u32) -> u64 {
        let of_each = drives.iter().map(|drive| segments(self.shard.drive(drive)));
        of_each.map(u64::from).sum::<u64>()
    }

    /// The flash that holds records still needed, in all shards.
    pub fn held_bytes(&self) -> u64 {
        self.count(self.view.measured, |drive| drive.held_segments.load(Relaxed))
            * self.geometry.segment_bytes
    }

    /// What is needed or out of use on these drives, as a part of the drives that take records.
    #[inline]
    fn fullness(&self, drives: DriveSet) -> Fullness {
        let taken = |it: &SharedDrive| {
            it.held_segments.load(Relaxed) + it.quarantined_segments.load(Relaxed)
        };
        Fullness::of(self.count(drives, taken), self.view.segments)
    }

    /// Unlike the host's fullness, this leaves out what has yet to be moved off a drive that is leaving.
    pub(super) fn fullness_of_writable(&self) -> Fullness {
        if self.view.writable.is_empty() {
            Fullness::FULL
        } else {
            self.fullness(self.view.writable)
        }
    }

    pub fn cached_bytes(&self) -> u64 {
        let caches = self.view.readable.iter().map(|drive| self.cache(drive));
        let segments: usize = caches.map(|cache| cache.len() - cache.count(Class::Spare)).sum();
        let labelled: usize = self.extents.values().map(|it| it.labelled.len()).sum();
        (segments - labelled) as u64 * self.geometry.segment_bytes
    }

    /// Flash that takes no records says that it is full, which keeps everyone's writes away from it.
    #[inline]
    pub fn health(&self, FlashReport { state: flash, damage, .. }: FlashReport) -> Health {
        let takes_records = !(self.view.is_known && self.view.writable.is_empty());
        let fullness =
            if takes_records { self.fullness(self.view.measured) } else { Fullness::FULL };
        Health { fullness, damage, flash, ..Health::default() }
    }

    /// Gives `disk` a clean segment for its records from `first` on, and the position at which they must
    /// move on to another, if there is one. A drive that is `slow`, full or far behind loses its stripe.
    pub(super) fn segment_for(
        &mut self,
        (disk, first): (DiskId, Seq),
        stream: Stream,
        slow: DriveSet,
    ) -> Option<(SegmentId, Option<Seq>)> {
        let Some((drive, end)) = self.stripe_at(disk, first) else {
            return Some((self.next_segment(disk, stream, slow)?, None));
        };
        let keeps_up = !slow.has(drive) && self.backlog.log_bytes(drive) < STRIPE_BACKLOG_BYTES;
        let on_stripe = keeps_up.then(|| self.segment_on(drive, disk, stream)).flatten();
        Some((on_stripe.or_else(|| self.next_segment(disk, stream, slow))?, Some(end)))
    }

    /// The drive for a position of a log, and where that stripe ends.
    fn stripe_at(&self, disk: DiskId, seq: Seq) -> Option<(DriveIndex, Seq)> {
        (self.view.writable.len() > 1 && !seq.is_fill()).then_some(())?;
        let sized = |drive: DriveIndex| (drive, self.spaces[usize::from(drive.0)].segments);
        let drives = Vec::from_iter(self.view.writable.iter().map(sized));
        drives.iter().all(|it| it.1 >= LEAST_SEGMENTS).then_some(())?;
        let sectors = SEGMENTS_IN_A_STRIPE * self.geometry.segment_bytes / SECTOR_BYTES;
        let stripe = Stripe::around(disk, seq, sectors);
        Some((stripe.choose(&drives)?, stripe.end))
    }

    /// Gives `disk` a clean segment on the next drive that has one. A `slow` drive comes last.
    fn next_segment(&mut self, disk: DiskId, stream: Stream, slow: DriveSet) -> Option<SegmentId> {
        let mut untried = self.view.writable;
        loop {
            let drive = untried.iter().min_by_key(|drive| {
                let backlog = self.backlog.log_bytes(*drive) / BACKLOG_STEP_BYTES;
                (slow.has(*drive), backlog, self.space(*drive).wait)
            })?;
            if let Some(id) = self.segment_on(drive, disk, stream) {
                let waited = self.space(drive).wait;
                self.spaces.iter_mut().for_each(|it| it.wait = it.wait.saturating_sub(waited));
                self.space(drive).wait = self.space(drive).full_wait;
                return Some(id);
            }
            untried.set(drive, false);
        }
    }

    /// New writes get the segment that was labelled for them, unless it has been reused or doubted since.
    fn segment_on(&mut self, drive: DriveIndex, disk: DiskId, stream: Stream) -> Option<SegmentId> {
        let is_it = |id: &mut SegmentId| stream == Stream::Live && id.drive() == drive;
        let labelled = self.extents(disk).labelled.extract_if(.., is_it).next();
        let class = if stream == Stream::Scan { Class::Scan } else { Class::Probation };
        labelled
            .filter(|id| !self.shard.drive(drive).pool.lock().is_doubted(*id))
            .or_else(|| self.recycle(drive, disk, class))
    }

    /// Empties a drive's segment that is least worth keeping, and leaves it first in line for reuse.
    pub(super) fn empty_segment(&mut self, drive: DriveIndex) -> Option<SegmentId> {
        self.release_kept_segments(drive);
        self.recycle(drive, DiskId::default(), Class::Spare)
            .or_else(|| self.space(drive).quarantine.any())
    }

    /// Empties a drive's segment that is least worth keeping, and gives it to `disk` as clean.
    pub(super) fn recycle(
        &mut self,
        drive: DriveIndex,
        disk: DiskId,
        class: Class,
    ) -> Option<SegmentId> {
        loop {
            self.pool_is_stale = true;
            let id = self.take_least_useful(drive)?;
            if !self.quarantine_if_doubted(id) {
                self.segment(id).disk = disk;
                self.offer(id, class);
                return Some(id);
            }
        }
    }

    fn take_least_useful(&mut self, drive: DriveIndex) -> Option<SegmentId> {
        if !self.has_spare(drive)
            && let Some(free) = self.shard.drive(drive).pool.lock().take()
        {
            return Some(free);
        }
        let id = self.evict(drive)?;
        self.clear(id);
        Some(id)
    }

    /// Gives a drive's pool some segments if it is short and this shard has least to lose, or else
    /// wakes the shard that has.
    pub(super) fn refill_pool(&mut self, drive: DriveIndex) {
        const SEGMENTS_AT_ONCE: usize = 8;
        for _ in 0..SEGMENTS_AT_ONCE {
            let cost = self.eviction_cost(drive);
            let mut pool = self.shard.drive(drive).pool.lock();
            let donor = pool.next_donor(self.shard.index(), cost);
            if donor != Some(self.shard.index()) {
                if donor.is_some_and(|donor| pool.ask(donor)) {
                    self.shard.wake_others();
                }
                return;
            }
            drop(pool);
            let id = self.evict(drive).expect("a shard that can name a cost can evict");
            self.clear(id);
            if !self.quarantine_if_doubted(id) {
                self.shard.drive(drive).pool.lock().give(id);
            }
        }
        self.pool_is_stale = true;
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::Geometry;

    use super::*;
    use crate::Shard;

    #[test]
    fn a_donor_that_does_not_answer_is_woken_once_and_again_only_after_it_has_looked() {
        let geometry = Geometry::new(512, 128 << 10, 64);
        let store = |shard: Shard| Store::new(geometry, shard.into());
        let mut stores: Vec<_> = Shard::split(4).into_iter().map(store).collect();
        stores.iter_mut().for_each(|store| store.add_drive(64));
        let (donor, others) = stores.split_first_mut().unwrap();
        donor.shard.drive(DriveIndex(0)).pool.lock().fill((0..4).map(SegmentId).collect(), 64);
        (4..8).for_each(|id| donor.offer(SegmentId(id), Class::Probation));
        for _ in 0..2 {
            donor.refill_pool(DriveIndex(0));
            assert!(donor.shard.drive(DriveIndex(0)).pool.lock().take().is_some());
            let wakes = others.iter_mut().map(|store| {
                store.refill_pool(DriveIndex(0));
                store.shard.take_wake()
            });
            assert_eq!(wakes.collect::<Vec<_>>(), [true, false, false]);
        }
    }

    #[test]
    fn a_doubted_segment_is_not_given_to_other_shards() {
        let (shard, drive) = (Shard::split(2).into_iter().next().unwrap(), DriveIndex(0));
        let mut store = Store::new(Geometry::new(512, 128 << 10, 64), shard.into());
        store.add_drive(64);
        store.shard.drive(drive).pool.lock().fill(Vec::new(), 64);
        store.shard.drive(drive).pool.lock().doubt(SegmentId(1));
        store.offer(SegmentId(1), Class::Spare);
        store.refill_pool(drive);
        assert_eq!(store.shard.drive(drive).pool.lock().take(), None);
        assert_eq!(store.space(drive).quarantine.any(), Some(SegmentId(1)));
    }

    #[test]
    fn drives_take_turns_in_proportion_to_their_sizes_and_a_slow_one_makes_none_up() {
        let mut store = Store::new(Geometry::new(512, 128 << 10, 100), Shard::only().into());
        for (drive, segments) in (0..).map(DriveIndex).zip([100, 100, 200]) {
            store.add_drive(segments);
            store.view.writable.set(drive, true);
            (0..segments).for_each(|it| store.offer(SegmentId::new(drive, it), Class::Spare));
        }
        let mut turns = |count, slow: &[DriveIndex]| {
            let (mut turns, slow) = ([0; 3], slow.iter().copied().collect());
            for _ in 0..count {
                let id = store.next_segment(DiskId(1), Stream::Live, slow).unwrap();
                turns[usize::from(id.drive().0)] += 1;
            }
            turns
        };
        assert_eq!(turns(40, &[]), [10, 10, 20]);
        assert_eq!(turns(30, &[DriveIndex(0)]), [0, 10, 20]);
        // It is next when it is quick again, and has no other advantage.
        assert_eq!(turns(1 + 40, &[]), [1 + 10, 10, 20]);
    }
}
