//! Checks, whenever a host gives up spare copies, that they really were spare.

use std::collections::{BTreeMap, BTreeSet};

use tandem_log::record::Header;
use tandem_log::{DiskId, Epoch, Seq};
use tandem_protocol::DriveIndex;
use tracing::info;

use super::{Process, World};
use crate::Node;
use crate::promises::{Promise, Verdict, ensure};

impl World {
    pub(super) fn check_release(
        &mut self,
        by: Process,
        disk: DiskId,
        epoch: Epoch,
        segments: &[(DriveIndex, u64)],
    ) -> Verdict {
        let (_, flash) = self.machines[by.node.0].running(by).expect("only a running host acts");
        let released = Vec::from_iter(segments.iter().flat_map(|it| flash.release(it.0, it.1)));
        info!("{by:?} releases {} records of d{}", released.len(), disk.0);
        self.totals.released_segments += segments.len() as u64;
        if self.needs_recovery() {
            return Ok(());
        }
        let entry = self.entry(disk);
        let needed = released.iter().filter(|it| it.disk == disk && self.is_needed(it));
        // An earlier epoch may have had fewer copies.
        let copies = if entry.epoch == epoch { entry.spec.copies } else { 2 };
        // An owner cannot know at once what a fault has taken.
        let harmed = BTreeSet::from_iter(self.suffered.iter().filter_map(|it| it.harms()));
        let mut keepers = BTreeMap::new();
        for Header { meta, .. } in needed {
            ensure!(
                meta.seqs.end <= entry.committed,
                Promise::Protection,
                "{by:?} released {} of d{}, which is past the entry's commit point",
                meta.seqs.start,
                disk.0
            );
            keepers.insert(meta.seqs.start, harmed.clone());
        }
        let is_short = |nodes: &BTreeSet<Node>| self.layout.domains(nodes.iter().copied()) < copies;
        // A record may be in two segments, of which the host has given up only one. Bytes that it has
        // forgotten are no copy.
        let releaser = self.daemon(by.node).expect("only a running host acts");
        let counts = |node: Node, seq: &Seq| node != by.node || releaser.lists(disk, *seq);
        let holders = entry.holders.iter().map(|it| Node::of(it.host));
        // Reading all of every flash is slow, and is needed only if a segment's first record is gone.
        for is_thorough in [false, true] {
            for node in holders.clone() {
                if keepers.is_empty() {
                    return Ok(());
                }
                let flash = &self.machines[node.0].flash;
                let found: Vec<Seq> = match is_thorough {
                    true => flash.records().filter_map(|it| start_in(disk, &it.1)).collect(),
                    false => flash.records_of(disk).filter_map(|it| start_in(disk, &it)).collect(),
                };
                for seq in found.into_iter().filter(|seq| counts(node, seq)) {
                    keepers.entry(seq).and_modify(|nodes| _ = nodes.insert(node));
                }
                keepers.retain(|_, nodes| is_short(nodes));
            }
        }
        match keepers.into_iter().find(|(_, nodes)| is_short(nodes)) {
            None => Ok(()),
            Some((seq, nodes)) => Err(Promise::Protection.broken(format!(
                "{by:?} released {seq} of d{}, which only {nodes:?} have",
                disk.0
            ))),
        }
    }
}

fn start_in(disk: DiskId, header: &Header) -> Option<Seq> {
    (header.disk == disk).then_some(header.meta.seqs.start)
}
