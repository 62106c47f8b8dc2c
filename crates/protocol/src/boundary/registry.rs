//! The registry (etcd): who owns what, and who is alive.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tandem_log::{DiskId, FlashId, HostId};

use crate::{Entry, Era};

/// The registry's version of an entry. It rises with every change, deletion included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revision(pub u64);

/// Counts a host's connections to the registry. A registry cannot go back in time without breaking
/// every connection, so what was true of it on one connection need not be true on the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RegistryConnection(pub u64);

/// A disk's entry as the registry had it at some moment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stored {
    /// The disk.
    pub disk: DiskId,
    /// When the entry last changed or, if there is none, when that was seen.
    pub revision: Revision,
    /// `None` if the registry has no key for the disk. A removed disk has a tombstone.
    pub entry: Option<Entry>,
}

/// How soon a swap is needed, the soonest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Haste {
    /// A guest is stopped, or may be. It waits only for the write that is in flight.
    HoldsGuest,
    /// It goes at once, unless its host has made many writes lately.
    Prompt,
    /// It also waits a moment for other disks' progress.
    Routine,
}

/// A linearizable operation on the registry.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum RegistryOp {
    /// Read an entry. Answered with `Current`.
    Get(DiskId),
    /// The same, but `Unknown` while the registry is halted, or known to have no room for a change.
    GetIfWritable(DiskId),
    /// Replace an entry if it is still at `expected`. Answered with `Swapped`, or else `Current`.
    /// While the registry is halted, or in another era than the entry, it is `Unknown`.
    /// It is sent `over` that connection or not at all, and is then `Unknown` too.
    /// `new_hosts` are those that it concerns, and that the old entry did not.
    /// It may share a write with other disks' swaps. `haste` says how long it may wait for them.
    CompareAndSwap {
        expected: Revision,
        entry: Box<Entry>,
        new_hosts: BTreeSet<HostId>,
        over: RegistryConnection,
        haste: Haste,
    },
    /// Read every entry that [concerns](Entry::concerns) any of these hosts. Answered with `Found`,
    /// or else `Halted`.
    Scan(Vec<HostId>),
    /// Refuse every host's compare-and-swaps until `tandem recover` has run, because `seen` proves
    /// that the registry has gone back in time. It does nothing if that entry has changed since,
    /// or if the registry is in a later era than the host's evidence: flash that was away during a
    /// recovery knows of entries that the registry rightly lacks. Answered with `Current`.
    Halt { seen: Box<Stored>, evidence_of: Era, reason: String },
}

/// The registry's answer, which a driver gives within a few seconds.
#[derive(Clone, Debug)]
pub enum RegistryReply {
    /// The entry as it is.
    Current(Box<Stored>),
    /// The compare-and-swap took place, at this revision.
    Swapped(Revision),
    /// The result of a scan.
    Found(Vec<Stored>),
    /// A scan was not made, because the registry is halted and its entries may be out of date.
    Halted,
    /// There was no answer. A compare-and-swap may have landed, or may land until the revision
    /// changes.
    Unknown,
}

/// What is left of a fault domain's name without its case and its spaces. Names that differ only
/// in those are taken for one domain, since the opposite mistake would put both copies in one rack.
pub fn domain_key(name: &str) -> String {
    name.split_whitespace().flat_map(str::chars).flat_map(char::to_lowercase).collect()
}

/// What the registry knows of a host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostInfo {
    /// Its name.
    pub host: HostId,
    /// Hosts in one fault domain may fail together, and count as one copy.
    pub domain: String,
    /// The flash that it last started with.
    pub flash: FlashId,
    /// Whether it has renewed its registration in the last few seconds.
    pub live: bool,
    /// The operator is emptying it: it takes no new duty, and its copies do not count.
    pub evacuating: bool,
    /// Flash that the operator has declared gone for good.
    pub retired: Vec<FlashId>,
}
