//! What `tandem recover` could not prove about a disk.
//!
//! A recovery changes the evidence: it overwrites the registry, retires hosts, and lets blank flash
//! join. So a later run cannot work a doubt out again, and the doubt is kept instead, in the disk's
//! entry and in the ledgers.

use serde::{Deserialize, Serialize};
use tandem_log::{DiskId, Epoch, HostId};

use crate::{Entry, Era, Generation};

/// Why a recovery left a disk stopped, and what a later one needs in order to open it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Doubt {
    /// What stands in the way. There is at least one.
    pub reasons: Vec<Unproved>,
    /// The hosts whose ledgers were missing, whether or not that was a reason.
    pub unheard: Vec<HostId>,
    /// The era that the entry had before any recovery stopped it.
    pub found_in: Era,
    /// Above every epoch and generation that can have been used before the doubt.
    pub floor: Floor,
}

impl Doubt {
    /// Whether `entry` comes from a recovery that has opened or removed the disk since.
    pub(crate) fn is_ended_by(&self, entry: &Entry) -> bool {
        entry.era >= self.floor.era && entry.epoch > self.floor.epoch
    }

    /// Every reason, in words.
    pub fn describe(&self) -> String {
        Unproved::describe(&self.reasons)
    }
}

/// An epoch and a generation, and the era in which they were reached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct Floor {
    pub era: Era,
    pub epoch: Epoch,
    pub generation: Generation,
}

/// One thing that keeps a disk stopped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "kebab-case")]
pub enum Unproved {
    /// The array did not answer for the volume.
    #[error("its volume cannot be read ({0}), so its fence is unknown")]
    VolumeUnreadable(String),
    /// The volume lacks what this disk's owners left on it, or has what a later disk's owners left.
    #[error("its volume does not show that it is still this disk's, and may have another use now")]
    VolumeDisowned,
    /// The disk may have grown, so that its guest has data where the entry has the journal.
    #[error(
        "it may have been resized in a change that no ledger has, so its journal may have moved: run `tandem recover --yes --size NAME=SIZE` with the size that its guest last saw"
    )]
    JournalMoved,
    /// Another disk has its name or its volume.
    #[error(
        "disk {0} is in use with the same name or volume, and one of them must be given to --discard"
    )]
    Rival(DiskId),
    /// Enough ledgers are gone to hide a whole write set.
    #[error("the ledgers of {} are gone, and they alone may have had its last writes", names(.0))]
    LedgersLost(Vec<HostId>),
    /// The superblock is the only other record of what a missing ledger had.
    #[error(
        "its volume's superblock has a bad sector, which may hide a change that no ledger has heard of"
    )]
    SuperblockUnreadable,
    /// An entry that was out of date was changed before anybody noticed.
    #[error(
        "it went on from an old entry after etcd was restored, so it has two histories (epochs \
         {0} and {1}), and only the second would be kept"
    )]
    TwoHistories(Epoch, Epoch),
}

impl Unproved {
    /// Whether only this disk's own writes are at stake, so that `--accept-loss` may overrule it.
    pub fn is_possible_loss(&self) -> bool {
        matches!(self, Self::LedgersLost(_) | Self::SuperblockUnreadable | Self::TwoHistories(..))
    }

    /// Several reasons, in words.
    pub fn describe(reasons: &[Self]) -> String {
        reasons.iter().map(Self::to_string).collect::<Vec<_>>().join("; and ")
    }
}

fn names(hosts: &[HostId]) -> String {
    hosts.iter().map(HostId::as_str).collect::<Vec<_>>().join(", ")
}
