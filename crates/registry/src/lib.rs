//! The registry: disks' entries and hosts' records, kept in etcd.
//!
//! A [`Registry`] reads and writes them. A host's daemon also [joins](Registry::join), which keeps
//! it registered as live, and follows [the fleet](Registry::follow_fleet) and
//! [its own disks](Registry::follow_disks) through any outage.

mod cluster;
mod disks;
mod fleet;
mod follow;
mod format;
mod groups;
mod hosts;
mod index;
mod join;
mod keys;
mod link;
mod liveness;
mod members;
mod patience;
mod rebuild;
mod restores;
mod revocations;
mod scan;
mod sector_size;
mod shared_reads;
mod swap_queues;
mod swaps;
mod tombstones;
mod window;

use tandem_log::{ClusterId, FlashId, HostId};
use tandem_protocol::Versions;

pub use cluster::{Admission, Cluster};
pub use disks::{Disk, Insertion, Vacancy};
pub use fleet::FleetNews;
pub use follow::Watches;
pub use format::FormatSurvey;
pub use groups::MOST_DISKS_IN_GROUP;
pub use hosts::{DriveRecord, Fleet, HostRecord, HostVersion, Member};
pub use index::Label;
pub use join::{BoundPort, Run};
pub use link::{Registry, Settings};
pub use liveness::HostLease;
pub use revocations::PublishedList;

/// Why the registry could not do as it was asked.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    /// A change may have landed, or may yet land.
    #[error("etcd does not answer ({0}): check that most of its members are up and reachable")]
    Unavailable(String),
    /// A change may have landed all the same: etcd applies the one that takes it over its quota.
    #[error(
        "etcd is out of space (NOSPACE) and refuses every change: compact and defragment it, and \
         then run `etcdctl alarm disarm`"
    )]
    Full,
    #[error("etcd's key {key} cannot be read ({cause}): was it written by a newer version?")]
    Unreadable { key: String, cause: String },
    #[error("{host}'s flash {flash} was retired: erase it, and {host} will join as an empty host")]
    Retired { host: HostId, flash: FlashId },
    #[error(
        "{0}'s key was retired or revoked: make a new one with `tandem host bundle {0}`, and unpack \
         it on this machine. If {0} was retired, erase its flash too"
    )]
    Revoked(HostId),
    #[error(
        "the cluster uses format {cluster}, and this release has format {ours}: install the release \
         that `tandem upgrade status` shows on the other hosts. This host's data is untouched"
    )]
    OtherFormat { cluster: u16, ours: Versions },
    #[error(
        "the cluster uses format {0}, which is too old for this release: stop every host's daemon, \
         install this release on each, and run `tandem upgrade commit --offline`. If etcd has been \
         restored, run `tandem recover` instead"
    )]
    OldFormat(u16),
    #[error(
        "this host's flash_sector_size is {ours}, but the cluster's is {theirs}, as on {other}, so \
         they could not mirror for each other: set it to {theirs}, erase this host's flash, and \
         start again"
    )]
    OtherSectorSize { ours: u64, other: HostId, theirs: u64 },
    #[error(
        "another daemon is running as {host}, at {peer}, and is renewing its lease in etcd: stop \
         that one first, or give this machine a name of its own"
    )]
    NameInUse { host: HostId, peer: String },
    #[error(
        "another daemon joined as {0} while this one was paused or cut off, so this one stops: \
         start it again only if the other is the wrong one, and has been stopped"
    )]
    Displaced(HostId),
    #[error(
        "it does not hold cluster {0}, which this host's flash belongs to; the host keeps its \
         data: bring back the real etcd, or run `tandem recover`"
    )]
    OtherCluster(ClusterId),
    #[error(
        "it does not hold cluster {0}, which this host's flash belongs to, but another; the host \
         keeps its data. If no other host says this, this flash is foreign: take it back to its \
         own cluster, or erase it. Otherwise bring back the real etcd, or run `tandem recover`"
    )]
    ForeignFlash(ClusterId),
    #[error(
        "etcd holds no cluster: if this is a new one, start a host; if etcd has lost its data, \
         bring that back or run `tandem recover`"
    )]
    NoCluster,
    #[error(
        "etcd now holds another cluster or format, and this host has no data: it starts afresh to join that"
    )]
    MustRejoin,
    #[error("no disk's entry can change, because {0}: run `tandem recover`")]
    Halted(String),
}

impl Error {
    /// Whether this client or etcd itself gave up waiting.
    fn is_timeout(&self) -> bool {
        matches!(self, Self::Unavailable(why) if why.contains("timed out") || why.contains("too many requests"))
    }

    fn timed_out() -> Self {
        Self::Unavailable("timed out".into())
    }
}

impl From<etcd_client::Error> for Error {
    fn from(error: etcd_client::Error) -> Self {
        let etcd_client::Error::GRpcStatus(status) = &error else {
            return Self::Unavailable(error.to_string());
        };
        if status.message().contains("database space exceeded") {
            return Self::Full;
        }
        let cause = std::error::Error::source(status).map(tandem_tls::root_cause);
        Self::Unavailable(cause.unwrap_or_else(|| status.message().into()))
    }
}

type Result<T> = std::result::Result<T, Error>;
