//! `tandem disk checkpoint`, for one disk or for several.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use tandem_protocol::{JobName, Refusal};

use super::Outcome;
use super::outcome::CheckpointExport;
use crate::api::CHECKPOINT_LIFETIME;
use crate::error::Result;
use crate::units::parse_duration;
use crate::{Error, Operator};

#[derive(clap::Args)]
pub struct Checkpoints {
    /// The disks, which must be attached to one host
    #[arg(required_unless_present = "group")]
    name: Vec<String>,
    /// All disks of this group, such as a libvirt guest's name
    #[arg(long, conflicts_with = "name")]
    group: Option<String>,
    /// Return only when the volume is exactly that image, as it then stays until --release
    // Off by default. It makes the volume itself the image, for the array to snapshot or
    // replicate. Its gain over copying the export was not measured. It is off because it waits
    // until all that was dirty has been destaged, which a backup from the export does not need.
    // Give it before a snapshot on the array. See journal/checkpoints.md.
    #[arg(long)]
    pub(super) to_array: bool,
    /// If this job has a checkpoint already, go on with that one. Without this, that is refused
    #[arg(long)]
    existing: bool,
    /// Let the checkpoint go. This fails if it had broken
    #[arg(long, conflicts_with_all = ["to_array", "keep_for", "existing"])]
    release: bool,
    /// How long to keep it if nobody releases it [default: 6h]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    keep_for: Option<Duration>,
    /// Required: a name for this run of the backup job, as in nightly-2027-01-08. Only that name renews or releases the checkpoint
    // Clap does not require it, since a checkpoint that 0.3.0 made without a name is released without one.
    #[arg(long, value_name = "NAME", value_parser = |text: &str| JobName::try_from(text.to_owned()))]
    job: Option<JobName>,
}

impl Checkpoints {
    pub(super) async fn run(self, operator: &Operator) -> Result<Outcome> {
        let Self { name, group, to_array, existing, release, keep_for, job } = self;
        let is_plain = name.len() == 1;
        let names = match group {
            Some(group) => operator.names_in_group(&group).await?,
            None => BTreeSet::from_iter(name),
        };
        if release {
            // Every one is released, even if some had broken.
            let releases = names.iter().map(|name| operator.release_checkpoint(name, job));
            join_all(Vec::from_iter(releases)).await.into_iter().collect::<Result<()>>()?;
            let state =
                if names.len() == 1 { "has no checkpoint now" } else { "have no checkpoints now" };
            return Ok(Outcome::done(Vec::from_iter(names).join(", "), state));
        }
        let job = job.ok_or(Error::Unusable(Refusal::JobNeeded))?;
        let keep_for = keep_for.unwrap_or(CHECKPOINT_LIFETIME);
        let uris = match names.first().filter(|_| names.len() == 1) {
            Some(only) => vec![operator.checkpoint(only, keep_for, to_array, job, existing).await?],
            None => operator.checkpoint_together(&names, keep_for, to_array, job, existing).await?,
        };
        let mut exports = uris.into_iter().map(|nbd| CheckpointExport { nbd });
        Ok(match is_plain {
            true => Outcome::Checkpoint(exports.next().expect("the disk has an export")),
            false => Outcome::Checkpoints { disks: names.into_iter().zip(exports).collect() },
        })
    }
}
