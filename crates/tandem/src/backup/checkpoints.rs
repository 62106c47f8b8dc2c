//! A run's checkpoints, from its first question to their release.
//!
//! A host knows them by the run's job name, and a request that renews a job's checkpoint makes a new one if the
//! job has none. So a run holds to the ids that it was first given.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tandem_admin::api::{BackupClient, BackupFacts};
use tandem_admin::commands::{CHANGE_LIMIT, CheckpointExport, MOVE_LIMIT};
use tandem_admin::operations::Progress;
use tandem_admin::{Config, Error};
use tandem_frontend::{Addresses, checkpoint_id_in};
use tandem_log::HostId;
use tandem_protocol::{JobName, Refusal};
use tandem_tls::Role;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::folder::is_runs_name;
use super::{RETRY_EVERY, TURN_LIMIT, copy, for_each_disk, note};

/// A run that is killed keeps its disks from being destaged for this long at most.
const KEEP_FOR: Duration = Duration::from_secs(15 * 60);
const RENEW_EVERY: Duration = Duration::from_secs(2 * 60);
/// Hundreds of runs may be waiting for one host.
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// The codes of failures that end once etcd or a host is back, or is less busy.
const OUTAGES: [&str; 6] =
    ["silent", "unavailable", "etcd-unavailable", "timed-out", "not-owner", "no-such-operation"];

pub type Exports = BTreeMap<String, CheckpointExport>;

pub struct Checkpoints {
    client: BackupClient,
    config: Config,
    progress: watch::Sender<Progress>,
}

pub fn id_of(export: &CheckpointExport) -> Result<&str> {
    checkpoint_id_in(&export.nbd).with_context(|| format!("{} is no checkpoint", export.nbd))
}

impl Checkpoints {
    pub fn new(config: Config, progress: watch::Sender<Progress>) -> Result<Self> {
        Ok(Self { client: BackupClient::new(config.clone())?, config, progress })
    }

    pub async fn names_in_group(&self, group: &str) -> Result<BTreeSet<String>> {
        let ask = async || self.client.names_in_group(group).await;
        Ok(self.outwait("looking for the group's disks", CHANGE_LIMIT, ask).await?)
    }

    /// Fails if a disk is known to be attached to another machine.
    pub async fn check_attached_here(&self, disks: &BTreeSet<String>) -> Result<()> {
        // A daemon that has just started has yet to make its sockets.
        let began = Instant::now();
        for name in disks {
            while let Some(BackupFacts { attached_to: Some(host), .. }) = self.look_up(name).await?
                && !self.may_be_this_machine(host, name)
            {
                ensure!(
                    began.elapsed() < TURN_LIMIT,
                    "{name} is attached to {host}: run this there, while its daemon runs"
                );
                sleep(RETRY_EVERY).await;
            }
        }
        Ok(())
    }

    /// `host` has the disk `name`, and so has a socket for it.
    fn may_be_this_machine(&self, host: HostId, name: &str) -> bool {
        let Ok(section) = self.config.host(host) else { return true };
        let socket = Addresses::fixed(&section.socket_dir, name).nbd_socket;
        let socket = section.socket_dir.join(socket.file_name().unwrap_or_default());
        self.config.own_role() == Role::Host(host) || socket.try_exists().unwrap_or(true)
    }

    async fn look_up(&self, name: &str) -> Result<Option<BackupFacts>> {
        let ask = async || self.client.look_up(name).await;
        self.outwait("looking for the disks", CHANGE_LIMIT, ask).await.context(name.to_owned())
    }

    /// Returns an export for each of `disks`.
    pub async fn make(
        &self,
        disks: &BTreeSet<String>,
        job: JobName,
        since: JobName,
    ) -> Result<Exports> {
        let of_other_job: &str = (&Refusal::CheckpointOfOtherJob(String::new())).into();
        loop {
            let make = async || self.client.checkpoint(disks, job, Some(since), KEEP_FOR).await;
            match self.outwait("making a checkpoint", CHANGE_LIMIT, make).await {
                Err(error) if error.code() == of_other_job && self.make_way(disks, job).await? => {}
                made => return Ok(made?),
            }
        }
    }

    /// Returns whether no other job has a checkpoint of these disks now. It releases the broken one of a run,
    /// whose folder may be gone, and waits for another guest's run on a shared disk.
    async fn make_way(&self, disks: &BTreeSet<String>, own: JobName) -> Result<bool> {
        for name in disks {
            loop {
                let Some(facts) = self.look_up(name).await? else { return Ok(false) };
                let Some(job) = facts.checkpoint_job.filter(|it| *it != String::from(own)) else {
                    break;
                };
                match JobName::new(&job).filter(|it| is_runs_name(*it)) {
                    Some(job) if facts.checkpoint_broken => {
                        self.clean_up(&[name.clone()].into(), job).await?
                    }
                    Some(_) if facts.shared => {
                        note(&self.progress, &format!("another backup is copying {name}"), None)
                    }
                    _ => return Ok(false),
                }
                sleep(RETRY_EVERY).await;
            }
        }
        Ok(true)
    }

    /// Renews the checkpoints for as long as they are exported. No failure here matters: see [`Self::release_held`].
    pub async fn keep(&self, exports: &Exports, job: JobName) -> Infallible {
        let disks = exports.keys().cloned().collect();
        let renew = async || {
            let uris = exports.iter().map(|(name, it)| (name.clone(), it.nbd.clone()));
            for_each_disk(uris.collect(), |uri| copy::size_of(&uri)).await?;
            anyhow::Ok(self.client.checkpoint(&disks, job, None, KEEP_FOR).await?)
        };
        loop {
            sleep(RENEW_EVERY).await;
            let _ = timeout(RENEW_EVERY, renew()).await;
        }
    }

    /// Fails unless these very checkpoints have held until now. It outwaits any outage, since a failure here
    /// costs the whole copy.
    pub async fn release_held(&self, exports: &Exports, job: JobName) -> Result<()> {
        let (disks, what) = (exports.keys().cloned().collect(), "releasing the checkpoint");
        // This says which checkpoints the job's name stands for, and no earlier renewal can take effect after it.
        let renew = async || self.client.checkpoint(&disks, job, None, KEEP_FOR).await;
        let present = self.outwait(what, MOVE_LIMIT, renew).await?;
        for (name, export) in exports {
            if id_of(export)? != id_of(&present[name])? {
                bail!(Error::Unusable(Refusal::CheckpointReleased));
            }
        }
        // One at a time, since a repeat could find another job's checkpoint on a disk that was released.
        for name in disks {
            let release = async || self.client.release(&[name.clone()].into(), Some(job)).await;
            self.outwait(what, MOVE_LIMIT, release).await.context(name.clone())?;
        }
        Ok(())
    }

    /// Returns once none of these disks has a checkpoint of `job`, whatever had become of that.
    pub async fn clean_up(&self, disks: &BTreeSet<String>, job: JobName) -> Result<()> {
        let what = "releasing the checkpoints of a run that did not finish";
        for name in disks {
            self.outwait(what, CHANGE_LIMIT, async || self.client.clean_up(name, job).await)
                .await?;
        }
        Ok(())
    }

    /// Repeats a call until it is answered, or `limit` has passed.
    async fn outwait<T>(
        &self,
        what: &str,
        limit: Duration,
        call: impl AsyncFn() -> Result<T, Error>,
    ) -> Result<T, Error> {
        note(&self.progress, what, None);
        let began = Instant::now();
        loop {
            match call().await {
                Err(error) if OUTAGES.contains(&error.code()) && began.elapsed() < limit => {
                    note(&self.progress, &format!("{what} ({error})"), None);
                    sleep((began.elapsed() / 4).clamp(RETRY_EVERY, LONGEST_PAUSE)).await;
                }
                outcome => return outcome,
            }
        }
    }
}
