//! `tandem disk checkpoint`, for one disk or for several.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use tandem_protocol::JobName;

use super::Outcome;
use crate::Operator;
use crate::error::Result;

pub(super) async fn make(
    operator: &Operator,
    names: BTreeSet<String>,
    keep_for: Duration,
    to_array: bool,
    job: JobName,
    since: Option<JobName>,
) -> Result<Outcome> {
    let only = names.first().filter(|_| names.len() == 1);
    let uris = match only {
        Some(name) => vec![operator.checkpoint(name, keep_for, to_array, job, since).await?],
        None => operator.checkpoint_together(&names, keep_for, to_array, job, since).await?,
    };
    let mut disks = BTreeMap::new();
    for (name, nbd) in names.iter().zip(uris) {
        let changed = match since {
            Some(since) => Some(operator.changed_since(name, job, since).await?),
            None => None,
        };
        disks.insert(name.clone(), Outcome::Checkpoint { nbd, changed });
    }
    Ok(only.and_then(|name| disks.remove(name)).unwrap_or(Outcome::Checkpoints { disks }))
}

/// Releases every one, even if some had broken.
pub(super) async fn release(
    operator: &Operator,
    names: BTreeSet<String>,
    job: Option<JobName>,
) -> Result<Outcome> {
    let releases = names.iter().map(|name| operator.release_checkpoint(name, job));
    join_all(Vec::from_iter(releases)).await.into_iter().collect::<Result<()>>()?;
    let state = if names.len() == 1 { "has no checkpoint now" } else { "have no checkpoints now" };
    Ok(Outcome::done(Vec::from_iter(names).join(", "), state))
}
