//! Changes to a disk that an open epoch cannot bear: its size, its copies and its policy.
//!
//! Each is made in the compare-and-swap that closes an epoch (`owner/change.rs`), so that every
//! epoch has one journal and one rule for committing, and an ordinary takeover opens the next.

use serde::{Deserialize, Serialize};
use tandem_log::SECTOR_BYTES;

use crate::limits::JOURNAL_SUPERBLOCK_BYTES;
use crate::{DiskSpec, Entry, Policy, Refusal, Revision, Volume};

/// What the operator wants of a disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
#[allow(missing_docs)]
pub enum Change {
    /// `None` leaves one as it is.
    Protection {
        copies: Option<usize>,
        policy: Option<Policy>,
    },
    Growth(Growth),
}

/// A larger disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Growth {
    /// The new size.
    pub size_bytes: u64,
    /// The entry's volume, from which the rest was worked out.
    pub from: Volume,
    /// What takes its place.
    pub volume: Volume,
    /// Where all that Tandem will use of the volume ends, if the journal lies on it after the disk
    /// and so must move, or at least start later. Such a volume has that room already. Any other is grown by its owner.
    pub moves_journal_until: Option<u64>,
}

impl Change {
    /// What it makes of a disk. That is the same disk if the change has been made.
    pub fn applied_to(&self, old: &DiskSpec) -> Result<DiskSpec, Refusal> {
        let sound = |new: DiskSpec| match new.check() {
            Ok(()) if new.has_journal() => Ok(new),
            Ok(()) => Err(Refusal::NotChanged("it would have no journal".into())),
            Err(what) => Err(Refusal::NotChanged(format!("it would have {what}"))),
        };
        let growth = match self {
            Self::Protection { copies, policy } => {
                let (copies, policy) = (copies.unwrap_or(old.copies), policy.unwrap_or(old.policy));
                return sound(DiskSpec { copies, policy, ..old.clone() });
            }
            Self::Growth(growth) if growth.size_bytes == old.size_bytes => return Ok(old.clone()),
            Self::Growth(growth) => growth,
        };
        let Growth { size_bytes, from, volume, moves_journal_until } = growth.clone();
        let new = sound(DiskSpec { size_bytes, volume, ..old.clone() })?;
        if size_bytes < old.size_bytes {
            Err(Refusal::Shrink(old.size_bytes))
        } else if from != old.volume {
            Err(Refusal::ChangedMeanwhile)
        } else if moves_journal_until.is_some()
            && new.journal_end() != old.journal_end()
            && new.journal_end() < old.journal_end() + JOURNAL_SUPERBLOCK_BYTES
        {
            // The new superblock is written while the old one is still in use.
            Err(Refusal::TooLittleGrowth)
        } else if moves_journal_until.is_some_and(|end| {
            !(new.journal_end()..new.journal_end() + JOURNAL_SUPERBLOCK_BYTES).contains(&end)
                || !end.is_multiple_of(SECTOR_BYTES)
        }) {
            Err(Refusal::NotChanged("its new space would not end where its journal does".into()))
        } else {
            Ok(new)
        }
    }

    /// Notes that a command for this begins, in a swap that replaces `revision`, which becomes its name.
    /// An earlier one of its kind can still be waiting at a host that this one never hears from.
    pub fn announce_in(&self, entry: &mut Entry, revision: Revision) {
        match self {
            Self::Protection { .. } => entry.last_set = Some(revision),
            Self::Growth(_) => entry.last_resize = Some(revision),
        }
    }

    /// Whether the command with this name is still the last of its kind to have begun.
    pub fn is_last_in(&self, entry: &Entry, name: Revision) -> bool {
        match self {
            Self::Protection { .. } => entry.last_set == Some(name),
            Self::Growth(_) => entry.last_resize == Some(name),
        }
    }

    /// Whether nothing is left to do for it.
    pub fn is_complete_in(&self, entry: &Entry) -> Result<bool, Refusal> {
        Ok(self.applied_to(&entry.spec)? == entry.spec && !entry.is_growing())
    }
}
