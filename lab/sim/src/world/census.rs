//! Where records really are, found by reading every flash from outside.

use std::collections::{BTreeMap, BTreeSet};

use tandem_log::record::Header;
use tandem_log::{DiskId, FlashId, Seq};

use super::World;
use crate::Node;

impl World {
    /// The intact records on a host's flash that are above their disk's watermark and not void,
    /// each with the sector that it starts at.
    pub(crate) fn needed_records(&self, node: Node) -> impl Iterator<Item = (u64, Header)> {
        self.machines[node.0].flash.records().filter(|(_, header)| {
            let (entry, seq) = (self.entry(header.disk), header.meta.seqs.start);
            !seq.is_fill()
                && seq >= entry.watermark
                && !entry.voids.iter().any(|void| void.contains(&seq))
        })
    }

    pub(crate) fn flash_id(&self, node: Node) -> FlashId {
        self.machines[node.0].flash.id
    }

    /// For each needed record of a disk, the listed holders that have it intact.
    pub fn census(&self, disk: DiskId) -> BTreeMap<Seq, BTreeSet<Node>> {
        let mut census: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
        for holder in &self.entry(disk).holders {
            let node = Node::of(holder.host);
            if self.machines[node.0].flash.id != holder.flash || self.has_lost_flash(node) {
                continue;
            }
            for (_, header) in self.needed_records(node).filter(|(_, header)| header.disk == disk) {
                census.entry(header.meta.seqs.start).or_default().insert(node);
            }
        }
        census
    }
}
