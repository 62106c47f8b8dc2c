//! Reading a drive's [skip map](super::skip_map) at a start, and keeping it up to date.
//!
//! The pool clears the bits of a few hundred free segments ahead of need, so no write waits for the
//! map. Bits are set in batches, once enough segments have stopped being needed. Neither takes a timer.

use std::rc::Rc;
use std::time::Duration;

use futures_util::{StreamExt, stream};

use super::FlashError;
use super::pool::MapJob;
use super::recovery::SCAN_STEP_BYTES;
use super::skip_map::{Bits, SkipMap};
use crate::node::Node;
use crate::{DriveConfig, DriveIndex, FlashOp, Urgency};

const PAGES_AT_ONCE: usize = 8;
const LOOK_EVERY: Duration = Duration::from_millis(1);

impl Node {
    /// The segments that this start need not read. The first shard reads the map for all.
    pub(super) async fn read_skip_map(&self, drive: DriveIndex) -> Bits {
        let DriveConfig { id, geometry, .. } = self.holder.drive(drive).config;
        let pool = &self.shard.drive(drive).pool;
        if !geometry.has_skip_map {
            return Bits::default();
        }
        if self.shard.index() == 0 {
            let mut region = Vec::new();
            for offset in geometry.skip_map().step_by(SCAN_STEP_BYTES as usize) {
                let len = SCAN_STEP_BYTES.min(geometry.skip_map().end - offset);
                let read = self.flash(drive, Urgency::Background, FlashOp::Read { offset, len });
                region.extend(read.await.map_or_else(|_| vec![0; len as usize], Vec::from));
            }
            let map = SkipMap::load(id, geometry, &region);
            pool.lock().set_map(map);
            self.shard.wake_others();
        }
        self.changed.until(|| pool.lock().map().is_some()).await;
        pool.lock().map().expect("it has been read").skipped().clone()
    }

    /// Starts the writes that a drive's map needs, unless another shard is making some.
    pub(super) fn tend_skip_map(self: &Rc<Self>, drive: DriveIndex) {
        let config = self.holder.drive(drive).config;
        if !config.geometry.has_skip_map {
            return;
        }
        let mut pool = self.shard.drive(drive).pool.lock();
        // Release 0.3.0 would use a segment without clearing its bit.
        if self.has_second_format() && config.is_marked && self.tuning.get().skip_map {
            pool.allow_skips();
        }
        if self.takes_map_writes(drive)
            && let Some(job) = pool.next_map_job()
        {
            self.spawn(Urgency::Guest, self.clone().write_skip_map(drive, job));
        }
    }

    fn takes_map_writes(&self, drive: DriveIndex) -> bool {
        self.drive_view().writable.has(drive)
    }

    async fn write_skip_map(self: Rc<Self>, drive: DriveIndex, job: MapJob) {
        let writes = stream::iter(job.pages.iter().map(|page| self.write_page(drive, *page)));
        let results: Vec<_> = writes.buffer_unordered(PAGES_AT_ONCE).collect().await;
        if results.contains(&Err(FlashError::Device)) {
            // A write that was given up on could still land on top of the next job's.
            let device = &self.holder.drive(drive).device;
            self.changed.until(|| device.borrow().takes_operations()).await;
        }
        self.shard.drive(drive).pool.lock().finish_map_job(job);
        self.recheck_segment_pool();
        self.tend_segment_pool();
    }

    async fn write_page(&self, drive: DriveIndex, page: u32) -> Result<(), FlashError> {
        let (pool, geometry) =
            (&self.shard.drive(drive).pool, self.holder.drive(drive).config.geometry);
        let data = pool.lock().map().expect("it has been read").begin_write(page);
        let offset = geometry.skip_map().start + u64::from(page) * geometry.sector_bytes;
        let write = FlashOp::Write { offset, data: data.clone() };
        let result = self.flash(drive, Urgency::Guest, write).await;
        pool.lock()
            .map()
            .expect("it has been read")
            .finish_write(page, result.is_ok().then_some(&data));
        result.map(drop)
    }

    /// Has the next start read the segments that hold clean data, so that it finds the saved caches.
    pub async fn stop_skipping_caches(self: &Rc<Self>) {
        let drives = || self.holder.opened_drives().map(|it| it.index);
        drives().for_each(|drive| self.shard.drive(drive).pool.lock().skip_only_empty_segments());
        let is_due = |drive| {
            self.takes_map_writes(drive) && self.shard.drive(drive).pool.lock().has_map_work()
        };
        while drives().any(is_due) {
            drives().for_each(|drive| self.tend_skip_map(drive));
            self.clock.sleep(LOOK_EVERY).await;
        }
    }
}
