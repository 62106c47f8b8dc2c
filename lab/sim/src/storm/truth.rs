//! What is really on flash and on the array, whatever hosts say.

use std::collections::{BTreeMap, BTreeSet};

use tandem_log::record::Header;
use tandem_log::{DiskId, SECTOR_BYTES, Seq, Span};

use crate::promises::ensure;
use crate::stamp::Content;
use crate::{Node, Promise, Verdict, World};

#[derive(Default)]
struct Copies {
    bytes: u64,
    /// A bit for each.
    domains: u16,
    keeper: Option<Node>,
}

impl World {
    /// The size of the committed records that would be in fewer than two fault domains without
    /// the hosts in `gone`, and are not in their array journal.
    pub(super) fn exposed_bytes(&self, gone: &[Node]) -> u64 {
        self.exposed_bytes_by_keeper(gone).values().sum()
    }

    pub(super) fn exposed_bytes_by_keeper(&self, gone: &[Node]) -> BTreeMap<Option<Node>, u64> {
        let mut committed: BTreeMap<DiskId, Seq> = BTreeMap::new();
        let mut records: BTreeMap<(DiskId, Seq), Copies> = BTreeMap::new();
        for node in self.layout.nodes() {
            let (host, domain) = (node.id(), self.layout.hosts[node.0].domain);
            for (_, Header { disk, committed: seen, meta, .. }) in self.needed_records(node) {
                let entry = self.entry(disk);
                let known = committed.entry(disk).or_insert(entry.committed);
                *known = seen.max(*known);
                let copies = records.entry((disk, meta.seqs.start)).or_default();
                copies.bytes = meta.seqs.bytes();
                if entry.holders.iter().any(|it| it.host == host) && !gone.contains(&node) {
                    (copies.domains, copies.keeper) = (copies.domains | 1 << domain, Some(node));
                }
            }
        }
        records.retain(|(disk, seq), it| *seq < committed[disk] && it.domains.count_ones() < 2);
        for disk in records.keys().map(|(disk, _)| *disk).collect::<BTreeSet<_>>() {
            let volume = &self.array.volumes[&disk];
            for sector in volume.disk_sectors..volume.sectors {
                for header in crate::stamp::headers_in(&volume.durable.sector(sector)) {
                    records.remove(&(disk, header.meta.seqs.start));
                }
            }
        }
        let mut exposed = BTreeMap::new();
        records.values().for_each(|it| *exposed.entry(it.keeper).or_default() += it.bytes);
        exposed
    }

    /// How many copies a needed record has on flash, on average.
    pub(super) fn mean_copies(&self) -> f64 {
        let copies = self.layout.nodes().flat_map(|node| self.needed_records(node));
        let copies = Vec::from_iter(copies.map(|(_, it)| (it.disk, it.meta.seqs.start)));
        copies.len() as f64 / BTreeSet::from_iter(&copies).len() as f64
    }

    /// The fewest writes that could bring the array up to date, if every gap could be bridged.
    pub(super) fn fewest_operations(&mut self) -> u64 {
        let (now, mut operations) = (self.promises.tick(), 0);
        for (&disk, volume) in &self.array.volumes {
            let (history, mut sector) = (self.promises.history(disk), 0);
            while sector < volume.disk_sectors {
                let content = Content::of(disk, sector, &volume.visible.sector(sector));
                let is_stale = history.allows(sector, content, now).is_err();
                operations += u64::from(is_stale);
                sector += if is_stale {
                    self.layout.speeds.array_operation_bytes / SECTOR_BYTES
                } else {
                    1
                };
            }
        }
        operations
    }

    /// Fails unless the array has a sector's latest data.
    pub fn check_on_array(&mut self, disk: DiskId, sector: u64) -> Verdict {
        let (now, volume) = (self.promises.tick(), &self.array.volumes[&disk]);
        let content = Content::of(disk, sector, &volume.visible.sector(sector));
        let is_there = self.promises.history(disk).allows(sector, content, now).is_ok();
        ensure!(is_there, Promise::Drain, "sector {sector} has not reached the array");
        Ok(())
    }

    /// The pairs of hosts that are both listed as holders of a disk, one of them as its owner.
    pub(super) fn sharing_pairs(&self) -> usize {
        let mut pairs = BTreeSet::new();
        for entry in self.disks().into_iter().map(|disk| self.entry(disk)) {
            let Some(owner) = entry.owner.map(|tenure| tenure.host) else { continue };
            let others = entry.holders.iter().map(|it| it.host).filter(|host| *host != owner);
            pairs.extend(others.map(|host| (host.min(owner), host.max(owner))));
        }
        pairs.len()
    }
}
