//! Whether a disk's size is certain enough for this host to open it.
//!
//! An entry from before a resize has its journal in the guest's data. A login notices that, because the
//! superblock there lacks the entry's stamp. This module covers the two cases in which no stamp is compared:
//! the entry has none, or the operator accepts a volume that lacks it.

use tandem_array::{AdminError, ArrayAdmin};
use tandem_protocol::{Entry, Stamp};
use tokio::time::sleep;

use super::volume_path::PAUSE;
use super::{Daemon, Overrides, Problem, ProblemCode};
use crate::Error;

impl Daemon {
    /// Refuses a command that would open the disk at a size which is neither proved nor stated. It changes nothing.
    pub(super) async fn check_size(&self, entry: &Entry, how: Overrides) -> Result<(), Problem> {
        // The command itself refuses these.
        if entry.why_stopped().is_some() || !entry.spec.has_journal() {
            return Ok(());
        }
        match find_objection(&self.array(), entry, how).await {
            Ok(None) => Ok(()),
            Ok(Some(error)) => {
                let reason = Some(error.code().into());
                Err(Problem { reason, ..Problem::new(ProblemCode::Conflict, error) })
            }
            Err(error) => {
                sleep(PAUSE).await;
                let message =
                    format!("it cannot check the disk's size against its volume: {error}");
                Err(Problem::new(ProblemCode::Unavailable, message))
            }
        }
    }
}

async fn find_objection(
    array: &ArrayAdmin,
    entry: &Entry,
    how: Overrides,
) -> Result<Option<Error>, AdminError> {
    let (spec, name) = (&entry.spec, entry.spec.name.clone());
    if how.size.is_some_and(|bytes| bytes != spec.size_bytes) {
        return Ok(Some(Error::WrongSize { name, size_bytes: spec.size_bytes }));
    }
    let is_in_doubt = if entry.stamp == Stamp::default() && entry.owner.is_none() {
        let fences = array.fences_further_on(&spec.volume).await?;
        fences.into_iter().any(|fence| entry.may_be_outgrown_at(fence))
    } else if how.accept_restore {
        let facts = array.read_facts(spec).await?;
        !facts.keeps_journal_apart && facts.superblock.entry(spec).is_none()
    } else {
        false
    };
    Ok(match (is_in_doubt, how.size) {
        (false, _) => None,
        (true, None) => Some(Error::SizeUnproved(name)),
        (true, Some(_)) => array.has_moved_journal(spec).await?.then_some(Error::EntryBehind(name)),
    })
}
