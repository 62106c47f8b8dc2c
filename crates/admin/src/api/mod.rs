//! Each host's admin API: HTTP and JSON over mutual TLS. `docs/openapi.json` describes it,
//! and `make openapi` generates that from the handlers and types here.

mod access;
mod backup_client;
mod backups;
pub(crate) mod callers;
mod client;
mod disk_size;
mod drains;
mod drives;
mod errands;
mod guests;
mod input;
mod latency;
mod listener;
mod metrics;
mod openapi;
mod operation_table;
mod operations;
mod plugged;
mod problem;
mod recent_forces;
mod reports;
mod restart;
mod resumption;
mod routes;
mod service;
mod steps;
mod takeovers;
mod trace;
mod versions;
mod volume_path;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
pub use backup_client::BackupClient;
pub use backups::BackupFacts;
pub use client::{CallError, HostClient};
pub(crate) use drives::check_drive_path;
pub use drives::{DriveRemoval, DriveState, DriveStatus, NewDrive};
pub use errands::OPERATIONS_THREAD;
pub use latency::{Buckets, LatencyReport};
pub use listener::serve;
pub use reports::Reports;
pub use routes::{Daemon, openapi};
use serde::{Deserialize, Serialize};
use tandem_log::{DiskId, HostId};
use tandem_protocol::recovery::HostLedger;
use tandem_protocol::{Caller, Command, HostReport, JobName, Refusal};
use tandem_registry::HostRecord;
pub use trace::{
    LONGEST_TRACE, SlowWrite, Stage, Times, TraceReport, TracedWrites, UnansweredWrites, Work,
};
use utoipa::{IntoParams, ToSchema};

/// A host's answer to `GET /v1/status`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HostStatus {
    /// Its name.
    pub host: HostId,
    /// The version of its daemon.
    pub version: String,
    /// The format that its flash has. Releases up to 0.4.0 do not say.
    #[serde(default)]
    pub format: Option<u16>,
    /// The settings that it runs with, by their dotted names, as TOML writes them.
    #[serde(default)]
    pub settings: BTreeMap<String, String>,
    /// When its certificate or its authority's ends, in seconds since 1970. `None` without TLS.
    #[serde(default)]
    pub certificate_ends: Option<u64>,
    /// When the first of the certificates ends that etcd's members last showed it.
    #[serde(default)]
    pub etcd_certificate_ends: Option<u64>,
    /// Why it cannot reach etcd, or etcd has no space for changes, while that is so.
    pub etcd_trouble: Option<String>,
    /// Whether etcd takes no changes until `tandem recover` has run.
    #[serde(default)]
    pub etcd_halted: bool,
    /// The hosts that it knew to be evacuating before it made the report.
    pub evacuating: Vec<HostId>,
    /// Some of the hosts that its small packets reach, and its large ones do not.
    #[serde(default)]
    pub large_packets_lost_to: Vec<HostId>,
    /// The drives that it has, or should have. Release 0.3.0 lists none.
    #[serde(default)]
    pub drives: Vec<DriveStatus>,
    /// Its view of itself and its disks.
    pub report: HostReport,
}

/// A host's answer to `POST /v1/ledger`: all that it can give to rebuild etcd.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerAnswer {
    /// The entries that it knows.
    pub ledger: HostLedger,
    /// Its own record, as it would register it.
    pub record: HostRecord,
    /// Every host's record as it last saw them, which is none if it has not joined.
    pub fleet: BTreeMap<HostId, HostRecord>,
    /// The newest format that it knows its cluster to have had. Release 0.3.0 does not say.
    #[serde(default)]
    pub format: Option<u16>,
}

/// What stands for a volume's URI, which may have a password, in the answer to `POST /v1/known-entries`.
pub(crate) fn digest_of_uri(uri: &str) -> String {
    digest(&SHA256, uri.as_bytes()).as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Where a guest finds a disk on one host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Sockets {
    /// An `nbd+unix://` URI.
    pub nbd: String,
    /// The vhost-user-blk socket. A checkpoint has none.
    #[schema(value_type = Option<String>)]
    pub vhost_user: Option<PathBuf>,
}

/// What `POST /v1/disks/NAME/VERB` can ask for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs)]
pub enum Verb {
    Attach,
    PrepareMigration,
    FinishMigration,
    AbortMigration,
    Drain,
    Detach,
    Checkpoint,
    ReleaseCheckpoint,
}

/// The query of an attach, a detach or a checkpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Overrides {
    /// Take the disk from another host, or detach it under a client.
    pub force: bool,
    /// Open it with whatever records can be found.
    pub accept_loss: bool,
    /// If its volume has gone back in time, open it as the volume has it, and give up every later write.
    pub accept_restore: bool,
    /// The disk's size in bytes. An attach asks for it if the volume does not confirm the size in etcd.
    pub size: Option<u64>,
    /// Answer only when the volume is exactly the checkpoint's image.
    pub to_array: bool,
    /// Keep the checkpoint for at least this many seconds from now. The default is six hours.
    pub keep_for_seconds: Option<u64>,
    /// The backup job's name, which `checkpoint` and `release-checkpoint` require. Only the same name renews
    /// or releases that checkpoint.
    #[param(value_type = Option<String>)]
    pub job: Option<JobName>,
    /// Have the export tell what has been written since this earlier job's checkpoint.
    #[param(value_type = Option<String>)]
    pub since: Option<JobName>,
    /// Take the checkpoint that the job has already, if it has one. Otherwise that is refused.
    pub existing: bool,
    /// A random number. A request with the same one is a repeat, and is given the checkpoint that this one begins.
    #[param(value_type = Option<u32>)]
    pub caller: Option<Caller>,
    /// Fix the checkpoint at one instant with those of other disks of this host. Send this many requests at once, one
    /// for each disk, with the same `caller`. Unless all succeed, release what they have made.
    pub together: Option<usize>,
    /// Answer a detach before the disk has drained. It travels as the header [`NO_WAIT_HEADER`].
    #[serde(skip)]
    pub no_wait: bool,
    /// Lets a command that waits for the array go on between the requests that have this number.
    #[serde(skip)]
    pub wait_id: Option<u64>,
}

/// Carries [`Overrides::wait_id`]. A host of an earlier release ignores it.
const WAIT_ID_HEADER: &str = "tandem-wait-id";

/// Carries the count of [`Command::AsOf`]. A host of an earlier release would refuse it in the query.
const AS_OF_HEADER: &str = "tandem-as-of";

/// Carries the ids of the drives that a removal can mean. A host of an earlier release ignores it.
const SEEN_DRIVES_HEADER: &str = "tandem-seen-drives";

/// Carries the newest format that a recovery can rebuild. Release 0.3.0 does not send it.
const FORMAT_HEADER: &str = "tandem-format";
/// The refusal after which a command asks again only slowly.
pub(crate) const TOO_MANY_DRAINS: &str =
    "too many commands wait for its drains, so this one must ask again";

/// Carries [`Overrides::no_wait`]. A host of release 0.3.0 ignores it, and answers after the drain.
pub const NO_WAIT_HEADER: &str = "tandem-no-wait";

/// How long a checkpoint is kept if nobody releases it, or says otherwise.
pub const CHECKPOINT_LIFETIME: Duration = Duration::from_secs(6 * 3600);

pub(crate) fn new_caller() -> Caller {
    Caller(getrandom::u32().expect("the kernel has randomness"))
}

impl Verb {
    fn command(self, disk: DiskId, overrides: Overrides) -> Result<Command, Problem> {
        let Overrides {
            force,
            accept_loss,
            accept_restore,
            to_array,
            keep_for_seconds,
            job,
            since,
            no_wait,
            ..
        } = overrides;
        Ok(match self {
            Self::Attach if accept_restore => Command::AttachRestored { disk, force },
            Self::Attach => Command::Attach { disk, force, accept_loss },
            Self::PrepareMigration => Command::PrepareMigration(disk),
            Self::FinishMigration => Command::FinishMigration(disk),
            Self::AbortMigration => Command::AbortMigration(disk),
            Self::Checkpoint => {
                let keep_for_seconds = keep_for_seconds.unwrap_or(CHECKPOINT_LIFETIME.as_secs());
                let job = job.ok_or(Refusal::JobNeeded)?;
                let begun_by =
                    (!overrides.existing).then(|| overrides.caller.unwrap_or_else(new_caller));
                match overrides.together {
                    None => Command::Checkpoint {
                        disk,
                        keep_for_seconds,
                        to_array,
                        job,
                        since,
                        begun_by,
                    },
                    Some(disks) => {
                        let caller = overrides.caller.filter(|_| !to_array && !overrides.existing);
                        let why = "`together` needs `caller`, and goes with neither `to_array` nor `existing`";
                        let caller = caller.ok_or(Problem::new(ProblemCode::BadRequest, why))?;
                        Command::CheckpointTogether {
                            disk,
                            keep_for_seconds,
                            job,
                            since,
                            caller,
                            disks,
                        }
                    }
                }
            }
            Self::ReleaseCheckpoint => Command::ReleaseCheckpoint(disk, job),
            Self::Drain => Command::Drain(disk),
            Self::Detach if no_wait => Command::EndAttachment { disk, force },
            Self::Detach => Command::Detach { disk, force },
        })
    }
}

/// The body of an answer that is not a success.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// For programs.
    pub code: ProblemCode,
    /// For programs too: why exactly a command was refused, as `docs/scripting.md` lists.
    #[serde(default)]
    pub reason: Option<String>,
    /// For people.
    pub message: String,
}

/// What kind of problem it is.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    strum::IntoStaticStr,
    strum::VariantNames,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum ProblemCode {
    /// The caller's certificate does not allow it.
    Forbidden,
    /// There is no such disk.
    NoSuchDisk,
    /// Another host owns the disk, or none does yet.
    NotOwner,
    /// The disk is not attached.
    NotAttached,
    /// The host's config file cannot be used.
    Config,
    /// The disk's state forbids it.
    Conflict,
    /// Acknowledged data is lost, and the caller did not accept that.
    DataLost,
    /// The host is stopping, or cannot reach etcd. Ask again.
    Unavailable,
    /// A migration's destination cannot reach the disk's volume. Ask again.
    NoPath,
    /// The request is malformed, or there is no such route.
    BadRequest,
    /// The request's body is over the limit.
    TooLarge,
    /// This host knows of no such operation. It may have restarted: send the command again.
    NoSuchOperation,
}
