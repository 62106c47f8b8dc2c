//! Rebuilding a disk's entry after the registry has been lost or restored from a snapshot.
//!
//! Every entry that a host has acted on is in its ledger, and every entry that a write-through has
//! relied on is in the journal's superblock. So the newest of them all is the entry that was lost,
//! and an ordinary takeover does the rest. What is left to decide is whether the newest that was
//! *found* is the newest that was *acted on*.

#[cfg(test)]
pub(crate) mod tests;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tandem_log::{ClusterId, DiskId, Epoch, FlashId, Geometry, HostId};

use crate::ledger::Table;
pub use crate::owner::JournalSuperblock;
use crate::{Entry, Era, Generation, Holder, Identity, LedgerRecord, Revision, Stored};

/// A host that is gone may have made claims and attachments that nobody else saw. Rebuilding skips
/// this many of each for every era that has begun since the evidence was made.
const SKIPPED: u64 = 1024;

/// One host's answer to `tandem recover`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostLedger {
    /// The run that answers.
    pub identity: Identity,
    /// The cluster that its flash last joined, or `None` if that is new or cannot be read.
    pub cluster: Option<ClusterId>,
    /// The newest entry that it knows of each disk.
    pub records: Vec<LedgerRecord>,
    /// The era that an earlier recovery froze it for, whether or not that recovery finished.
    pub frozen_until: Era,
}

impl HostLedger {
    /// Puts together what two shards know. Each may be ahead on its own disks.
    pub(crate) fn merge(mut self, other: Self) -> Self {
        self.records.extend(other.records);
        self.records.sort_by_key(|it| (it.entry.spec.id, std::cmp::Reverse(it.position())));
        self.records.dedup_by_key(|it| it.entry.spec.id);
        Self { frozen_until: self.frozen_until.max(other.frozen_until), ..self }
    }

    /// Reads the bytes of [`Geometry::ledger`], for a host that is not running yet.
    pub fn from_flash(identity: Identity, geometry: Geometry, region: &[u8]) -> Self {
        let table = Table::load(identity.flash, geometry, region);
        let records = table.records().map(|record| LedgerRecord::clone(record)).collect();
        Self { identity, cluster: table.cluster(), records, frozen_until: Era(0) }
    }

    /// The only cluster that this flash may join. A ledger without entries binds it to none.
    pub fn bound_to(&self) -> Option<ClusterId> {
        self.cluster.filter(|_| !self.records.is_empty())
    }

    /// The newest revision of the registry that the host has acted on.
    pub fn position(&self) -> (Era, Revision) {
        self.records.iter().map(LedgerRecord::position).max().unwrap_or_default()
    }

    fn record(&self, disk: DiskId) -> Option<&LedgerRecord> {
        self.records.iter().find(|record| record.entry.spec.id == disk)
    }
}

/// What was read from a disk's volume.
#[derive(Clone, Debug, Default)]
pub struct VolumeFacts {
    /// The epoch of its fence.
    pub fence: Epoch,
    /// The superblock of its journal.
    pub superblock: JournalSuperblock,
}

/// Why it cannot be proved that a rebuilt entry leads to every acknowledged write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
pub enum Doubt {
    /// The array did not answer for the volume.
    #[error("its volume cannot be read ({0}), so its fence is unknown")]
    VolumeUnreadable(String),
    /// Enough ledgers are gone to hide a whole write set.
    #[error("the ledgers of {} are gone, and they alone may have had its last writes", names(.0))]
    TooManyLedgersLost(Vec<HostId>),
    /// An entry that was out of date was changed before anybody noticed.
    #[error(
        "it went on from an old entry after etcd was restored, so it has two histories (epochs \
         {0} and {1}), and only the second would be kept"
    )]
    TwoHistories(Epoch, Epoch),
}

fn names(hosts: &[HostId]) -> String {
    hosts.iter().map(HostId::as_str).collect::<Vec<_>>().join(", ")
}

/// What recovery makes of one disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finding {
    /// The newest entry that was found.
    pub newest: Entry,
    /// The hosts whose ledgers have that state of the log.
    pub found_on: Vec<HostId>,
    /// Why the disk must stay stopped, unless the operator accepts the risk.
    pub doubt: Option<Doubt>,
    rebuilt: Entry,
    counters: Vec<Counters>,
}

/// An epoch and a generation that some evidence shows to have been reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Counters {
    era: Era,
    epoch: Epoch,
    generation: Generation,
}

impl Counters {
    fn of(entry: &Entry) -> Self {
        Self { era: entry.era, epoch: entry.epoch, generation: entry.generation }
    }

    /// A fence does not say which era it is from, so it counts as from the first.
    fn of_fence(epoch: Epoch) -> Self {
        Self { era: Era(0), epoch, generation: Generation::NONE }
    }
}

impl Finding {
    /// Whether the disk can be opened at the operator's risk. It cannot without its volume's fence.
    pub fn can_be_overruled(&self) -> bool {
        !matches!(self.doubt, Some(Doubt::VolumeUnreadable(_)))
    }

    /// The host whose guest will carry on, if the disk stays attached.
    pub fn attached_to(&self) -> Option<HostId> {
        self.rebuilt.attachment.map(|right| right.host)
    }

    /// The entry that opens the disk again. Its attachment is the newest, so that guest carries on.
    pub fn rebuilt(&self, era: Era) -> Entry {
        let mut entry = Entry { era, ..self.rebuilt.clone() };
        for seen in &self.counters {
            // Each era in between began with a recovery that may be known to nobody now.
            let skipped = SKIPPED * era.0.saturating_sub(seen.era.0).max(1);
            entry.epoch = entry.epoch.max(Epoch(seen.epoch.0 + skipped));
            entry.generation = entry.generation.max(Generation(seen.generation.0 + skipped));
        }
        entry
    }

    /// The entry that keeps the disk stopped, and that a later recovery can start from.
    pub fn stopped(&self, era: Era, reason: String) -> Entry {
        Entry { era, stopped: Some(reason), ..self.newest.clone() }
    }
}

/// The ledgers of every host in the cluster, except those that are `gone` for good.
#[derive(Clone, Debug, Default)]
pub struct Survey {
    /// One for each host that answered.
    pub ledgers: Vec<HostLedger>,
    /// The hosts that the operator has given up for this recovery.
    pub gone: Vec<HostId>,
}

impl Survey {
    fn records(&self, disk: DiskId) -> impl Iterator<Item = (Identity, &LedgerRecord)> {
        self.ledgers.iter().filter_map(move |ledger| Some((ledger.identity, ledger.record(disk)?)))
    }

    /// Every disk that some ledger has.
    pub fn disks(&self) -> BTreeSet<DiskId> {
        self.ledgers.iter().flat_map(|it| &it.records).map(|it| it.entry.spec.id).collect()
    }

    /// The latest era that any host has acted in, or been told to wait for.
    pub fn era(&self) -> Era {
        self.ledgers
            .iter()
            .map(|ledger| ledger.position().0.max(ledger.frozen_until))
            .max()
            .unwrap_or_default()
    }

    /// The last change to a disk's entry that any ledger has.
    pub fn position_of(&self, disk: DiskId) -> Option<(Era, Revision)> {
        self.records(disk).map(|(_, record)| record.position()).max()
    }

    /// Whether the registry has lost a change to this entry. It must be read after the ledgers.
    pub fn is_ahead_of(&self, stored: &Stored) -> bool {
        self.records(stored.disk).any(|(_, known)| match &stored.entry {
            None => !known.entry.removed,
            Some(entry) => entry.stopped.is_none() && !known.is_followed_by(entry, stored.revision),
        })
    }

    /// The newest of the ledgers' entries and the registry's, which says where the volume is.
    pub fn newest<'a>(&'a self, disk: DiskId, registry: Option<&'a Entry>) -> Option<&'a Entry> {
        newest(self.records(disk).map(|(_, record)| &record.entry).chain(registry))
    }

    /// Decides about one disk. Returns `None` if neither the registry nor any ledger has it.
    pub fn examine(
        &self,
        disk: DiskId,
        registry: Option<&Entry>,
        volume: Result<&VolumeFacts, &str>,
    ) -> Option<Finding> {
        let spec = &self.newest(disk, registry)?.spec;
        let on_volume = volume.ok().and_then(|facts| facts.superblock.entry(spec));
        let in_ledgers = self.records(disk).map(|(_, record)| &record.entry);
        let all: Vec<_> = on_volume.iter().chain(in_ledgers).chain(registry).collect();
        let mut newest = Entry { stopped: None, ..newest(all.iter().copied())?.clone() };
        all.iter().for_each(|entry| newest.keep_latest_attachment(entry));

        let doubt = match volume {
            _ if newest.removed => None,
            Ok(facts) => self.doubt(&newest, &all, facts.fence),
            Err(why) => Some(Doubt::VolumeUnreadable(why.into())),
        };
        let mut rebuilt = self.rebuild(&newest, &all);
        let fence = volume.map(|it| it.fence).unwrap_or_default();
        if all.iter().all(|it| it.epoch < fence) {
            // The history that is lost may also have forced this guest out.
            (rebuilt.attachment, rebuilt.migration) = (None, None);
        }
        let fence = Counters::of_fence(fence);
        let counters = all.iter().copied().map(Counters::of).chain([fence]).collect();
        let found_on = self.records(disk).filter(|(_, record)| record.entry.log == newest.log);
        let found_on = found_on.map(|(identity, _)| identity.host).collect();
        Some(Finding { newest, found_on, doubt, rebuilt, counters })
    }

    fn rebuild(&self, newest: &Entry, all: &[&Entry]) -> Entry {
        let mut entry = newest.clone();
        if entry.removed {
            return entry;
        }
        entry.log.changes = all.iter().map(|it| it.log.changes).fold(0, u64::max) + 1;
        (entry.taker, entry.rebuilt) = (None, true);
        let still_runs = |owner: &Identity| self.ledgers.iter().any(|it| it.identity == *owner);
        if !entry.write_set.first().is_none_or(still_runs) {
            // The owner may have listed a mirror in a change that is lost. But a host acknowledges
            // only in an epoch that its ledger has, and the takeover hears from every holder.
            for (Identity { host, flash, .. }, record) in self.records(entry.spec.id) {
                let is_listed = entry.holders.iter().any(|holder| holder.host == host);
                if record.entry.log.opened == entry.log.opened && !is_listed {
                    entry.holders.push(Holder { host, flash });
                }
            }
        }
        entry
    }

    fn doubt(&self, newest: &Entry, all: &[&Entry], fence: Epoch) -> Option<Doubt> {
        // A history that an earlier recovery gave up is no news.
        let mut this_era = all.iter().filter(|it| it.era >= newest.era && !newest.rebuilt);
        if let Some(other) = this_era.find(|it| !newest.log.descends_from(it.log)) {
            return Some(Doubt::TwoHistories(other.log.opened, newest.log.opened));
        }
        let current: Vec<_> = all.iter().filter(|it| it.log == newest.log).collect();
        let writers: Vec<_> = current.iter().flat_map(|it| self.unheard_writers(it)).collect();
        // A claim on a restored entry is harmless if its own host's ledger shows no more than that.
        let is_accounted_for = self.records(newest.spec.id).any(|(_, it)| it.owned == fence)
            && self.hosts_without_ledger().next().is_none();
        let has_unknown_claim = current.iter().all(|it| it.epoch < fence) && !is_accounted_for;
        if writers.is_empty() && !has_unknown_claim {
            return None;
        }
        // Some host may have changed the log, and its own word on that is gone.
        let lost: BTreeSet<_> =
            writers.iter().map(|it| it.0).chain(self.hosts_without_ledger()).collect();
        let hides_a_write_set = lost.len() >= newest.spec.copies;
        hides_a_write_set.then(|| Doubt::TooManyLedgersLost(lost.into_iter().collect()))
    }

    /// The hosts that could have made the next change to the log, each with the epoch that it would
    /// have made it in, unless their ledgers would show it.
    fn unheard_writers(&self, entry: &Entry) -> Vec<(HostId, Epoch)> {
        let lacks = |host: HostId, shows: &dyn Fn(FlashId, &LedgerRecord) -> bool| {
            let mut records = self.records(entry.spec.id);
            !records.any(|(it, record)| it.host == host && shows(it.flash, record))
        };
        let mut unheard = Vec::new();
        if let (Some(owner), Some(listed)) = (entry.owner, entry.write_set.first())
            && lacks(owner.host, &|flash, it| flash == listed.flash && it.owned >= owner.epoch)
        {
            unheard.push((owner.host, owner.epoch));
        }
        if let Some(taker) = entry.taker.filter(|_| entry.epoch > entry.log.opened)
            && lacks(taker, &|_, it| it.entry.epoch >= entry.epoch)
        {
            unheard.push((taker, entry.epoch));
        }
        if let Some(intent) = entry.migration
            && lacks(intent.host, &|_, it| it.entry.generation >= intent.generation)
        {
            unheard.push((intent.host, Epoch(entry.epoch.0 + 1)));
        }
        unheard
    }

    /// New flash has no ledger, even if it has founded a cluster of its own in an empty registry.
    fn hosts_without_ledger(&self) -> impl Iterator<Item = HostId> {
        let clusters: BTreeSet<_> = self.ledgers.iter().filter_map(HostLedger::bound_to).collect();
        let blank = self
            .ledgers
            .iter()
            .filter(move |it| it.cluster.is_none_or(|id| !clusters.contains(&id)));
        blank.map(|ledger| ledger.identity.host).chain(self.gone.iter().copied())
    }
}

/// The log decides, because a restored entry can be claimed and attached without being opened.
fn newest<'a>(entries: impl Iterator<Item = &'a Entry>) -> Option<&'a Entry> {
    entries.max_by_key(|entry| (entry.log, entry.attachment_order(), entry.epoch))
}

/// The flash devices of a host that some entries list as holders.
pub fn flashes_of<'a>(host: HostId, entries: impl Iterator<Item = &'a Entry>) -> BTreeSet<FlashId> {
    entries.flat_map(|it| &it.holders).filter(|it| it.host == host).map(|it| it.flash).collect()
}
