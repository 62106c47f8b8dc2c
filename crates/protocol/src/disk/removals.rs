//! Hearing that a disk was removed.
//!
//! No host has a role in a detached disk, so none watches its entry. Yet each that has had one keeps
//! the entry in its memory and its ledger, from where a recovery would bring the disk back. So
//! `tandem disk remove` tells the hosts, and one that it misses finds out by itself. It learns of new
//! settings in the same way.

use std::rc::Rc;
use std::time::Duration;

use tandem_log::DiskId;

use super::Disk;
use crate::node::Node;
use crate::{Entry, RegistryOp, RegistryReply};

/// A full ledger is gone through in about two hours, for one read of the registry in this time.
const LOOK_UP_EVERY: Duration = Duration::from_secs(2);

/// Takes in a disk's tombstone, if this host knows the disk and the registry has one, or else settings
/// that the ledger lacks.
pub async fn look_up(node: &Rc<Node>, id: DiskId) {
    let recorded = node.ledger.latest(id).filter(|record| !record.entry.removed);
    let is_news = |entry: &Entry| {
        entry.removed
            || recorded
                .as_ref()
                .is_some_and(|it| it.entry.settings_version < entry.settings_version)
    };
    if (recorded.is_some() || node.disks.borrow().contains_key(&id))
        && let RegistryReply::Current(stored) = node.registry(RegistryOp::Get(id)).await
        && stored.entry.as_ref().is_some_and(is_news)
    {
        let disk = Disk::follow(node, id);
        let _watched = disk.in_use();
        disk.observe(*stored);
        disk.settled().await;
    }
}

/// Looks up, one after another and for ever, this shard's disks whose entries are not watched.
pub async fn find_removals(node: Rc<Node>) {
    loop {
        let recorded = node.ledger.records().into_iter().filter(|record| !record.entry.removed);
        let mut known: Vec<_> = recorded.map(|record| record.entry.spec.id).collect();
        known.extend(node.disks.borrow().keys().filter(|id| node.ledger.latest(**id).is_none()));
        let is_watched =
            |id: &DiskId| node.disks.borrow().get(id).is_some_and(|it| it.watched.get());
        known.retain(|id| node.shard.has(*id) && !is_watched(id));
        for id in known {
            look_up(&node, id).await;
            node.clock.sleep(LOOK_UP_EVERY).await;
        }
        node.clock.sleep(LOOK_UP_EVERY).await;
    }
}
