//! Erasing what is left of a disk that has been removed, or that the ledger has dropped.
//!
//! A freed segment keeps its records until it is reused, and a start holds them until an entry frees them
//! again. After a recovery, the registry has only the entries that some ledger had. So once the ledger
//! has dropped a disk, only the flash itself can tell a later start that those segments are free.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use tandem_log::{DiskId, Seq};

use super::store::{SegmentId, Store};
use crate::node::Node;
use crate::task::yield_now;

/// Each costs two small writes.
const SEGMENTS_AT_ONCE: usize = 16;
const ALL: Range<Seq> = Seq(0)..Seq::LIMIT;
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);

impl Node {
    /// The ledger has dropped some disk, or this shard has.
    pub fn erase_leftovers(&self) {
        self.holder.may_have_leftovers.set(true);
        self.changed.notify();
    }

    /// The positions of a disk that are of no more use, if any are.
    fn useless_part_of(&self, disk: DiskId) -> Option<Range<Seq>> {
        let is_dropped = self.ledger.lacks(disk);
        match self.known_disk(disk) {
            Some(it) => (is_dropped && !it.is_watched()).then_some(Seq(0)..Seq::FIRST_FILL),
            None => (is_dropped || self.ledger.durable(disk)?.entry.removed).then_some(ALL),
        }
    }

    /// Returns whether the disk has nothing left to erase.
    async fn erase_leftovers_of(self: &Rc<Self>, disk: DiskId) -> bool {
        while let Some(seqs) = self.useless_part_of(disk) {
            let ids = self.holder.store.borrow().erasable_segments(disk, &seqs);
            if ids.is_empty() {
                let mut store = self.holder.store.borrow_mut();
                let is_empty = store.segments_with(disk, &seqs).next().is_none();
                return is_empty && (seqs != ALL || store.forget_if_idle(disk));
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
            if !node.erase_leftovers_of(disk).await {
                is_wanted.set(true);
            }
            yield_now().await;
        }
        node.clock.sleep(LOOK_AGAIN_AFTER).await;
    }
}

impl Store {
    /// The segments that have some of `seqs`, or are open for the disk. One may come more than once.
    fn segments_with(&self, disk: DiskId, seqs: &Range<Seq>) -> impl Iterator<Item = SegmentId> {
        self.extents.get(&disk).into_iter().flat_map(|extents| {
            let mapped = extents.runs.overlapping(seqs).map(|(_, at)| at.segment);
            let others = extents.open.iter().flatten().chain(&extents.labelled);
            mapped.chain(others.chain(&extents.shadowed).copied())
        })
    }

    /// Some of those that any other disk could be given at this moment.
    fn erasable_segments(&self, disk: DiskId, seqs: &Range<Seq>) -> BTreeSet<SegmentId> {
        let is_free = |id: &SegmentId| {
            self.segments.get(*id).is_some_and(|it| it.disk == disk && it.cache_position.is_some())
                && self.may_erase(*id)
        };
        self.segments_with(disk, seqs).filter(is_free).take(SEGMENTS_AT_ONCE).collect()
    }

    fn forget_if_idle(&mut self, disk: DiskId) -> bool {
        let is_idle = !self.holds_any(disk) && self.extents(disk).closing_segments == 0;
        if is_idle {
            self.extents.remove(&disk);
        }
        is_idle
    }
}
