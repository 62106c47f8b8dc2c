//! The commands that a backup needs. A host carries them out, so its key need not reach etcd.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::{Value, json};
use tandem_protocol::JobName;
use tandem_tls::{Credentials, PemPaths, Role};
use tokio::time::sleep;

use super::client::{CallError, HostClient};
use super::operation_table::Failure;
use super::{BackupFacts, Problem, ProblemCode, new_caller};
use crate::commands::CheckpointExport;
use crate::error::Result;
use crate::operations::CheckpointTerms;
use crate::{Config, Error};

const PAUSE: Duration = Duration::from_millis(200);
/// After these, a release leaves the job no checkpoint.
const NOTHING_LEFT: [&str; 4] =
    ["released-broken", "checkpoint-of-other-job", "checkpoint-released", "no-such-disk"];

/// Asks the first host that answers.
pub struct BackupClient {
    config: Config,
    /// They have the key that was chosen last.
    hosts: Mutex<Vec<HostClient>>,
}

/// What a caller needs of an [`Operation`](super::operation_table::Operation).
#[derive(Deserialize)]
pub(super) struct OperationAnswer {
    result: Option<Value>,
    error: Option<Failure>,
}

impl BackupClient {
    /// Whether this machine can make checkpoints only by asking a host, since it lacks the admin's key.
    pub fn is_needed(config: &Config) -> bool {
        !has_key(config, Role::Admin)
    }

    /// Fails unless this user has a current key.
    pub fn new(config: Config) -> Result<Self> {
        Ok(Self { hosts: Self::choose_key(&config)?.into(), config })
    }

    fn hosts(&self) -> MutexGuard<'_, Vec<HostClient>> {
        self.hosts.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Uses the backups' key. If that is missing or has been revoked, it uses the admin's or else the host's own.
    fn choose_key(config: &Config) -> Result<Vec<HostClient>> {
        let backups = has_key(config, Role::Backup).then(|| config.credentials(Role::Backup));
        let is_current =
            |it: &Option<Credentials>| !it.as_ref().is_some_and(Credentials::is_revoked);
        let own = config.own_role();
        let credentials = match backups.transpose()?.filter(is_current) {
            Some(credentials) => credentials,
            None => {
                let current = config.credentials(own).ok().filter(is_current);
                current.ok_or_else(|| Error::NoBackupKey(config.certs.clone()))?
            }
        };
        let client = |(host, it): (&_, &crate::config::HostSection)| HostClient {
            host: *host,
            address: it.admin.clone(),
            credentials: credentials.clone(),
        };
        let mut hosts = Vec::from_iter(config.hosts.iter().map(client));
        hosts.sort_by_key(|it| Role::Host(it.host) != own);
        // Only its own daemon makes checkpoints for a host's key.
        if credentials.as_ref().is_some_and(|it| matches!(it.role(), Role::Host(_))) {
            hosts.truncate(1);
        }
        Ok(hosts)
    }

    /// The names of a group's disks. It fails if there is none. A host of release 0.6.0 names only the members, so
    /// its answer counts only if no other host gives one.
    pub async fn names_in_group(&self, group: &str) -> Result<BTreeSet<String>> {
        let members = OnceLock::new();
        let list = async |host: &HostClient| {
            let names = host.names_in_group(group).await?;
            if let Some(name) = names.first()
                && host.backup_facts(name).await?.is_none()
            {
                members.get_or_init(|| names);
                return Err(CallError::Silent("it names only the group's members".into()));
            }
            Ok(names)
        };
        match self.ask(list).await {
            Err(error) if error.code() == "silent" => members.into_inner().ok_or(error),
            answer => answer,
        }
    }

    /// Where a disk is, and whose checkpoint it has. A host of release 0.6.0 cannot say.
    pub async fn look_up(&self, name: &str) -> Result<Option<BackupFacts>> {
        self.ask(async |host| host.backup_facts(name).await).await
    }

    /// Makes checkpoints of one instant, or renews those that `job` has. They are not compared with `since`
    /// until an upgrade from 0.5.0 is committed.
    pub async fn checkpoint(
        &self,
        names: &BTreeSet<String>,
        job: JobName,
        since: Option<JobName>,
        keep_for: Duration,
    ) -> Result<BTreeMap<String, CheckpointExport>> {
        let terms = CheckpointTerms { job, since, keep_for, to_array: false, existing: true };
        match self.checkpoint_on(names, terms).await {
            Err(error) if error.code() == Error::ChangesNotTracked.code() => {
                self.checkpoint_on(names, CheckpointTerms { since: None, ..terms }).await
            }
            made => made,
        }
    }

    /// Makes checkpoints as `tandem disk checkpoint` does.
    pub(crate) async fn checkpoint_on(
        &self,
        names: &BTreeSet<String>,
        CheckpointTerms { job, since, keep_for, to_array, existing }: CheckpointTerms,
    ) -> Result<BTreeMap<String, CheckpointExport>> {
        #[derive(Deserialize)]
        #[serde(untagged)]
        enum Made {
            One(CheckpointExport),
            Several { disks: BTreeMap<String, CheckpointExport> },
        }
        let command = json!({
            "command": "disk checkpoint", "name": names, "job": job, "since": since,
            "keep_for": format!("{}s", keep_for.as_secs().max(1)), "to_array": to_array, "existing": existing,
        });
        Ok(match self.run(command, names).await? {
            Made::One(export) => names.iter().cloned().zip([export]).collect(),
            Made::Several { disks } => disks,
        })
    }

    /// Fails unless the last checkpoint of each disk is `job`'s, and has held until its release.
    pub async fn release(&self, names: &BTreeSet<String>, job: Option<JobName>) -> Result<()> {
        let command =
            json!({"command": "disk checkpoint", "name": names, "job": job, "release": true});
        self.run::<IgnoredAny>(command, names).await.map(drop)
    }

    /// Returns once the disk has no checkpoint of `job`, whatever had become of that.
    pub async fn clean_up(&self, name: &str, job: JobName) -> Result<()> {
        match self.release(&[name.to_owned()].into(), Some(job)).await {
            Err(error) if NOTHING_LEFT.contains(&error.code()) => Ok(()),
            outcome => outcome,
        }
    }

    async fn run<T: DeserializeOwned>(
        &self,
        command: Value,
        names: &BTreeSet<String>,
    ) -> Result<T> {
        loop {
            match self.ask(async |host| carry_out(host, &command, names).await).await? {
                Ok(result) => {
                    return serde_json::from_value(result)
                        .map_err(|it| Error::Silent(it.to_string()));
                }
                // Another command has come between the read of the version and this one, or the host
                // has stopped this one because it had been out of touch with etcd.
                Err(Failure { code, .. }) if code == "changed" || code == "unavailable" => {
                    sleep(PAUSE).await
                }
                Err(Failure { code, message }) => return Err(Error::Failed { code, message }),
            }
        }
    }

    /// Every call here can be repeated, so one that a host does not finish goes to the next.
    async fn ask<T>(&self, call: impl AsyncFn(&HostClient) -> Called<T>) -> Result<T> {
        let mut first_failure = None;
        let is_passing = |it: &Problem| {
            matches!(it.code, ProblemCode::Unavailable | ProblemCode::NoSuchOperation)
        };
        let hosts = self.hosts().clone();
        for client in &hosts {
            match call(client).await {
                Ok(answer) => return Ok(answer),
                Err(CallError::Answered(problem)) if !is_passing(&problem) => {
                    return Err(Error::Refused { host: client.host, problem });
                }
                Err(error) => _ = first_failure.get_or_insert(error.at(client.host)),
            }
        }
        // A host hangs up on a key that it refuses, and so does one that is overloaded or stopping.
        match Self::choose_key(&self.config) {
            Ok(for_next_call) => *self.hosts() = for_next_call,
            Err(error @ Error::NoBackupKey(_)) => return Err(error),
            // New files may be half copied.
            Err(_) => {}
        }
        let uses_backups_key =
            hosts.iter().flat_map(|it| &it.credentials).any(|it| it.role() == Role::Backup);
        Err(match first_failure {
            Some(Error::Silent(why)) if uses_backups_key => Error::Silent(format!(
                "{why}. If backup.key has been replaced since it was copied here, copy it again. Otherwise"
            )),
            failure => failure.unwrap_or(Error::Silent("the config lists no host to ask".into())),
        })
    }
}

fn has_key(config: &Config, role: Role) -> bool {
    !config.tls || PemPaths::new(&config.certs, role).key.exists()
}

type Called<T> = std::result::Result<T, CallError>;

async fn carry_out(
    client: &HostClient,
    command: &Value,
    names: &BTreeSet<String>,
) -> Called<std::result::Result<Value, Failure>> {
    let version = client.version_of_disks(names).await?;
    let id = format!("backup-{:08x}{:08x}", new_caller().0, new_caller().0);
    let mut answer = client.begin_operation(&id, command, &version).await?;
    loop {
        match answer {
            OperationAnswer { error: Some(failure), .. } => return Ok(Err(failure)),
            OperationAnswer { result: Some(result), .. } => return Ok(Ok(result)),
            _ => answer = client.follow_operation(&id).await?,
        }
    }
}
