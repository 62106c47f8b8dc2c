//! `tandem disk checkpoint`, for one disk or for several.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use tandem_protocol::{JobName, Refusal};

use super::Outcome;
use super::outcome::CheckpointExport;
use crate::api::{BackupClient, CHECKPOINT_LIFETIME};
use crate::error::Result;
use crate::operations::CheckpointTerms;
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
    #[arg(long, conflicts_with_all = ["to_array", "keep_for", "existing", "since"])]
    release: bool,
    /// How long to keep it if nobody releases it [default: 6h]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    keep_for: Option<Duration>,
    /// Required: a name for this run of the backup job, as in nightly-2027-01-08. Only that name renews or releases the checkpoint
    // Clap does not require it, since a checkpoint that 0.3.0 made without a name is released without one.
    #[arg(long, value_name = "NAME", value_parser = parse_job)]
    job: Option<JobName>,
    /// Also offer what has been written since that job's checkpoint, as the NBD context qemu:dirty-bitmap:EARLIER_JOB
    #[arg(long, value_name = "EARLIER_JOB", value_parser = parse_job)]
    since: Option<JobName>,
}

fn parse_job(text: &str) -> std::result::Result<JobName, &'static str> {
    JobName::try_from(text.to_owned())
}

impl Checkpoints {
    pub(super) async fn run(self, operator: &Operator) -> Result<Outcome> {
        let names = match &self.group {
            Some(group) => operator.names_in_group(group).await?,
            None => self.name.iter().cloned().collect(),
        };
        if self.release {
            // Every one is released, even if some had broken.
            let releases = names.iter().map(|name| operator.release_checkpoint(name, self.job));
            join_all(Vec::from_iter(releases)).await.into_iter().collect::<Result<()>>()?;
            return Ok(released(names));
        }
        Ok(self.made(operator.checkpoint_all(&names, self.terms()?).await?))
    }

    /// Has a host carry it out, for a caller whose key does not reach etcd.
    pub async fn run_through(self, client: &BackupClient) -> Result<Outcome> {
        let names = match &self.group {
            Some(group) => client.names_in_group(group).await?,
            None => self.name.iter().cloned().collect(),
        };
        if self.release {
            return client.release(&names, self.job).await.map(|()| released(names));
        }
        Ok(self.made(client.checkpoint_on(&names, self.terms()?).await?))
    }

    fn terms(&self) -> Result<CheckpointTerms> {
        let Self { to_array, existing, keep_for, job, since, .. } = *self;
        let job = job.ok_or(Error::Unusable(Refusal::JobNeeded))?;
        let keep_for = keep_for.unwrap_or(CHECKPOINT_LIFETIME);
        Ok(CheckpointTerms { job, since, keep_for, to_array, existing })
    }

    fn made(&self, mut disks: BTreeMap<String, CheckpointExport>) -> Outcome {
        match self.name.len() {
            1 => Outcome::Checkpoint(disks.pop_first().expect("the disk has an export").1),
            _ => Outcome::Checkpoints { disks },
        }
    }
}

fn released(names: BTreeSet<String>) -> Outcome {
    let state = if names.len() == 1 { "has no checkpoint now" } else { "have no checkpoints now" };
    Outcome::done(Vec::from_iter(names).join(", "), state)
}

impl Operator {
    /// Fixes one instant for one disk or for several.
    pub async fn checkpoint_all(
        &self,
        names: &BTreeSet<String>,
        terms: CheckpointTerms,
    ) -> Result<BTreeMap<String, CheckpointExport>> {
        let uris = match names.first().filter(|_| names.len() == 1) {
            Some(only) => vec![self.checkpoint(only, terms).await?],
            None => self.checkpoint_together(names, terms).await?,
        };
        let mut disks = BTreeMap::new();
        for (name, nbd) in names.iter().zip(uris) {
            let changed = self.changed(name, terms.job).await?;
            disks.insert(name.clone(), CheckpointExport { nbd, changed });
        }
        Ok(disks)
    }
}
