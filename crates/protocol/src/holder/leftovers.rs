//! Erasing the freed log of a disk that the ledger has dropped.
//!
//! A freed segment keeps its records until it is reused, and a start holds them until an entry frees them
//! again. After a recovery, the registry has only the entries that some ledger had. So once the ledger
//! has dropped a disk, only the flash itself can tell a later start that those segments are free.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use tandem_log::{DiskId, Seq};

use super::store::{SegmentId, Store};
use crate::node::Node;
use crate::task::yield_now;

/// Each costs two small writes.
const SEGMENTS_AT_ONCE: usize = 16;
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);

impl Node {
    /// The ledger has dropped some disk.
    pub fn erase_leftovers(&self) {
        self.holder.may_have_leftovers.set(true);
        self.changed.notify();
    }

    fn is_forgotten(&self, disk: DiskId) -> bool {
        self.ledger.lacks(disk) && self.known_disk(disk).is_none_or(|it| !it.is_watched())
    }

    /// Returns whether the disk has no segment left to erase.
    async fn erase_log_of(self: &Rc<Self>, disk: DiskId) -> bool {
        while self.is_forgotten(disk) {
            let store = || self.holder.store.borrow();
            let ids = store().erasable_segments(disk);
            if ids.is_empty() {
                return store().log_segments(disk).next().is_none();
            }
            join_all(ids.into_iter().map(|id| self.erase_segment(id))).await;
        }
        true
    }
}

/// Each shard's task.
pub async fn keep_erasing_leftovers(node: Rc<Node>) {
    let is_wanted = &node.holder.may_have_leftovers;
    loop {
        node.changed.until(|| is_wanted.get()).await;
        is_wanted.set(false);
        let disks = node.holder.store.borrow().disks();
        for disk in disks {
            if !node.erase_log_of(disk).await {
                is_wanted.set(true);
            }
            yield_now().await;
        }
        node.clock.sleep(LOOK_AGAIN_AFTER).await;
    }
}

impl Store {
    /// The segments that have some of a disk's log. One may come more than once.
    fn log_segments(&self, disk: DiskId) -> impl Iterator<Item = SegmentId> {
        self.extents.get(&disk).into_iter().flat_map(|extents| {
            let mapped = extents.runs.overlapping(&(Seq(0)..Seq::FIRST_FILL));
            mapped.map(|(_, at)| at.segment).chain(extents.shadowed.iter().copied())
        })
    }

    /// Some of those that any other disk could be given at this moment.
    fn erasable_segments(&self, disk: DiskId) -> BTreeSet<SegmentId> {
        let is_free = |id: &SegmentId| {
            self.segments.get(*id).is_some_and(|it| it.cache_position.is_some())
                && self.may_erase(*id)
        };
        self.log_segments(disk).filter(is_free).take(SEGMENTS_AT_ONCE).collect()
    }
}
