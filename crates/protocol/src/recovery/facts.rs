//! What a recovery reads from the hosts, the registry and the volumes, and what the operator tells it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tandem_log::{ClusterId, DiskId, FlashId, Geometry, HostId};

use super::JournalSuperblock;
use crate::ledger::{Copies, DriveLedger, Table};
use crate::{DiskSpec, Entry, Era, Identity, LedgerRecord, Revision, Token};

/// What the operator gives up, or vouches for, in order to go on.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Hosts whose flash is gone for good. They are not waited for, and that flash is retired.
    pub gone: Vec<HostId>,
    /// Hosts that must answer, but whose missing drives are not waited for. Nothing of theirs is retired.
    pub gone_drives: Vec<HostId>,
    /// Disks, by name, to open although they may lack acknowledged writes.
    pub accept_loss: Vec<String>,
    /// The sizes that the operator vouches for, by the names of the disks.
    pub sizes: BTreeMap<String, u64>,
    /// Disks to remove, with whatever the hosts hold of them.
    pub discard: Vec<DiskId>,
    /// Clusters whose flash belongs here, although nothing shows that.
    pub clusters: Vec<ClusterId>,
    /// The registry has been restored, so it may lack changes that only a missing ledger had.
    pub restored: bool,
}

/// Everything that a recovery has read.
#[derive(Clone, Debug, Default)]
pub struct Facts {
    /// Every host that anybody knows of, with its answer or why there is none.
    pub hosts: BTreeMap<HostId, Result<HostFacts, String>>,
    /// Read after the hosts: the other order would make any new entry look like a lost one.
    pub registry: RegistryFacts,
    /// The volumes of the disks that are decided about, or why each could not be read.
    pub volumes: BTreeMap<DiskId, Result<VolumeFacts, String>>,
}

/// One host's answer.
#[derive(Clone, Debug)]
pub struct HostFacts {
    /// Its ledger.
    pub ledger: HostLedger,
    /// The hosts' records as it last saw them. It is empty unless this run has joined the registry.
    pub fleet: BTreeMap<HostId, FlashHistory>,
}

/// What was read from the registry.
#[derive(Clone, Debug, Default)]
pub struct RegistryFacts {
    /// The clusters whose hosts it lets in.
    pub clusters: BTreeSet<ClusterId>,
    /// The authority of the certificate with which it was read.
    pub authority: Option<crate::Authority>,
    /// The era in which it is open, or why it is halted. `None` if it has never been either.
    pub admission: Option<Result<Era, String>>,
    /// When that last changed.
    pub admission_revision: Revision,
    /// The era of the last recovery that began in it.
    pub last_recovery: Era,
    /// Every entry, tombstones included.
    pub entries: BTreeMap<DiskId, (Revision, Entry)>,
    /// The hosts' records.
    pub fleet: BTreeMap<HostId, FlashHistory>,
}

impl RegistryFacts {
    /// Whether a registry that is open in `era` has lost what a ledger had before it was read.
    pub fn is_behind(&self, known: &LedgerRecord, era: Era) -> bool {
        // A record of an earlier era is from flash that a recovery went without.
        let is_current = known.entry.era >= era;
        match self.entries.get(&known.entry.spec.id) {
            None => is_current && !known.entry.removed,
            Some((revision, entry)) => {
                (is_current || entry.era > known.entry.era)
                    && entry.why_stopped().is_none()
                    && !known.is_followed_by(entry, *revision)
            }
        }
    }
}

/// What was read from a disk's volume.
#[derive(Clone, Debug, Default)]
pub struct VolumeFacts {
    /// Its fence.
    pub fence: Token,
    /// Its size, the journal included.
    pub size_bytes: u64,
    /// The superblock of its journal.
    pub superblock: JournalSuperblock,
    /// A slot of that could not be read. Unlike a torn one, it may hold an entry that was relied on.
    pub has_bad_sector: bool,
    /// Its journal is in the same place whatever the size of the disk.
    pub keeps_journal_apart: bool,
    /// The disk's URI, if the journal was found further on than the entry has it, and was read there.
    pub later_uri: Option<String>,
    /// A superblock shows that the journal has moved, but none that can be believed shows where to.
    pub has_journal_further_on: bool,
    /// The copies of a fence that lie past the journal. An earlier disk's guest can have written any of them.
    pub fences_further_on: Vec<Token>,
}

impl VolumeFacts {
    /// Decodes the slots of [`JournalSuperblock::slots`]. One that has a bad sector is `None`.
    pub fn new(fence: Token, size_bytes: u64, slots: &[Option<Bytes>; 2]) -> Self {
        let superblock = JournalSuperblock::decode_slots(slots);
        Self {
            fence,
            size_bytes,
            superblock,
            has_bad_sector: slots.contains(&None),
            keeps_journal_apart: false,
            later_uri: None,
            has_journal_further_on: false,
            fences_further_on: Vec::new(),
        }
    }

    /// The superblock's newest entry of this disk, with the URI that leads to its journal.
    pub(super) fn entry(&self, spec: &DiskSpec) -> Option<Entry> {
        let mut entry = self.superblock.entry(spec)?;
        self.later_uri.iter().for_each(|uri| entry.spec.volume.uri.clone_from(uri));
        Some(entry)
    }

    /// The latest era that has left a mark: a recovery's fence, or an owner's superblock.
    pub(super) fn last_era(&self, spec: &DiskSpec) -> Option<Era> {
        self.fence.ended_in().max(self.superblock.entry(spec).map(|entry| entry.era))
    }
}

/// The flash devices that one host has had.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FlashHistory {
    /// All of them.
    pub flashes: BTreeSet<FlashId>,
    /// Those that the operator has declared gone for good.
    pub retired: BTreeSet<FlashId>,
    /// The registry's position at the last retirement. No later entry relies on retired flash.
    pub retired_at: Option<(Era, Revision)>,
}

impl FlashHistory {
    /// Whether the host is known to have had flash, and none that is not retired.
    pub fn is_retired(&self) -> bool {
        !self.flashes.is_empty() && self.flashes.is_subset(&self.retired)
    }

    /// Adds what another source knows of the same host.
    pub fn merge(&mut self, other: &Self) {
        self.flashes.extend(&other.flashes);
        self.retired.extend(&other.retired);
        self.retired_at = self.retired_at.max(other.retired_at);
    }
}

/// How well a host's ledger works, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LedgerHealth {
    /// One of its drives cannot be read, so what the ledger holds is unknown.
    Unreadable,
    /// It was read, and the host has kept it current in memory, but it cannot be written.
    Unwritable,
    /// It was read. The host can write nothing until it has joined the registry.
    Idle,
    /// Its flash has what the recovery asked it to record.
    Working,
}

/// A host's ledger, as `tandem recover` gets it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostLedger {
    /// The run that answers.
    pub identity: Identity,
    /// How far the rest can be relied on.
    pub health: LedgerHealth,
    /// The cluster that its flash last joined, or `None` if that is new or cannot be read.
    pub cluster: Option<ClusterId>,
    /// Those that it has left since it was blank. It can leave one only while it has no record.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_clusters: Vec<ClusterId>,
    /// The authority of the certificate with which its flash was last in that cluster, if the ledger names one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub authority: Option<crate::Authority>,
    /// The newest entry that it knows of each disk, in the order of their ids.
    pub records: Vec<LedgerRecord>,
    /// The era that the last recovery froze it for, whether or not that recovery finished.
    pub frozen_until: Era,
}

impl HostLedger {
    /// Puts together what two shards know. Each may be ahead on its own disks.
    pub(crate) fn merge(mut self, other: Self) -> Self {
        self.records.extend(other.records);
        self.keep_newest_records();
        let (health, frozen_until) =
            (self.health.min(other.health), self.frozen_until.max(other.frozen_until));
        Self { health, frozen_until, ..self }
    }

    /// Leaves one record of each disk: the newest, with the newest doubt that any of them had.
    pub(crate) fn keep_newest_records(&mut self) {
        self.records.sort_by_key(|it| (it.entry.spec.id, Reverse(it.position())));
        self.records.dedup_by(|older, newest| {
            let is_same_disk = older.entry.spec.id == newest.entry.spec.id;
            if is_same_disk && let Some(doubt) = &older.doubt {
                newest.note(doubt);
            }
            is_same_disk
        });
    }

    /// Merges the ledgers of the drives that could be read, for a host that is not running yet.
    pub fn from_drives(identity: Identity, geometry: Geometry, drives: &[DriveLedger]) -> Self {
        let (mut table, mut copies) = (Table::new(identity.flash, geometry), Copies::default());
        copies.take_in(&mut table, drives);
        Self {
            identity,
            health: if copies.has_read_all() {
                LedgerHealth::Idle
            } else {
                LedgerHealth::Unreadable
            },
            cluster: table.cluster(),
            former_clusters: table.former_clusters().to_vec(),
            authority: table.authority(),
            records: table.records().map(|record| LedgerRecord::clone(record)).collect(),
            frozen_until: table.frozen_until(),
        }
    }

    /// The only cluster that this flash may join. A ledger without entries binds it to none.
    pub fn bound_to(&self) -> Option<ClusterId> {
        self.cluster.filter(|_| !self.records.is_empty())
    }

    /// Whether this ledger has been in one of `clusters`. If it has left since, it still shows all that it
    /// recorded there, which is nothing.
    pub(super) fn has_been_in(&self, clusters: &BTreeSet<ClusterId>) -> bool {
        self.cluster.iter().chain(&self.former_clusters).any(|id| clusters.contains(id))
    }

    /// The cluster that the flash last joined, or `None` only if it is known to be new. Flash that
    /// cannot be read may have a past, so it is given an id that no cluster has.
    pub fn last_cluster(&self) -> Option<ClusterId> {
        self.cluster.or((self.health == LedgerHealth::Unreadable).then_some(ClusterId(0)))
    }

    /// The newest revision of the registry that the host has acted on.
    pub fn position(&self) -> (Era, Revision) {
        self.records.iter().map(LedgerRecord::position).max().unwrap_or_default()
    }

    /// The latest era that the host has heard of.
    pub(super) fn last_era(&self) -> Era {
        self.position().0.max(self.frozen_until)
    }

    pub(super) fn record(&self, disk: DiskId) -> Option<&LedgerRecord> {
        let at = self.records.binary_search_by_key(&disk, |it| it.entry.spec.id).ok()?;
        Some(&self.records[at])
    }
}
