//! What a command has to tell. Its JSON is what `--json` prints, and what the admin API returns.

use std::collections::BTreeMap;

use serde::Serialize;
use tandem_log::HostId;
use tandem_protocol::{DiskSpec, Policy};

use crate::api::{DriveStatus, Sockets, TraceReport};
use crate::operations::{Changed, Failover, Finding, GroupSockets, HostReload};
use crate::problems::{count, some_of};
use crate::view::{DiskView, HostView};

/// The result of a command.
#[derive(Debug, Serialize)]
#[serde(untagged)]
#[allow(missing_docs)]
pub enum Outcome {
    /// There is nothing to say, except that `name` is now in this state.
    Done {
        name: String,
        #[serde(skip)]
        state: String,
    },
    Settings(DiskSettings),
    SettingsOfEach {
        disks: Vec<DiskSettings>,
    },
    Added {
        #[serde(flatten)]
        settings: DiskSettings,
        warnings: Vec<String>,
    },
    /// A disk's addresses, and those of the others in its group that came with it.
    Exported {
        #[serde(flatten)]
        sockets: Sockets,
        #[serde(skip_serializing_if = "BTreeMap::is_empty")]
        group: BTreeMap<String, Sockets>,
    },
    Aborted {
        name: String,
        attached_to: Option<HostId>,
    },
    Checkpoint(CheckpointExport),
    Checkpoints {
        disks: BTreeMap<String, CheckpointExport>,
    },
    Disk(Box<DiskView>),
    Disks {
        disks: Vec<DiskView>,
        etcd_trouble: Option<String>,
        #[serde(skip)]
        only_names: bool,
    },
    Hosts {
        hosts: Vec<HostView>,
        #[serde(skip)]
        only_names: bool,
    },
    Drives {
        name: HostId,
        drives: Vec<DriveStatus>,
    },
    DriveRemoved {
        name: HostId,
        id: String,
        erased: bool,
        not_erased_because: Option<String>,
        /// No flag has asked for its data to stay.
        #[serde(skip)]
        should_be_erased: bool,
    },
    DriveAdded {
        name: HostId,
        drive: DriveStatus,
    },
    Reloads {
        hosts: Vec<HostReload>,
    },
    Trace(Box<TraceReport>),
    Failover(Failover),
    Retired {
        name: HostId,
        key_revoked: bool,
        not_checked: Option<Vec<Finding>>,
    },
}

/// Where a checkpoint's image can be read.
#[derive(Debug, Serialize, serde::Deserialize)]
pub struct CheckpointExport {
    /// Its NBD URI.
    pub nbd: String,
    /// What it marks, if it was made with `--since`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub changed: Option<Changed>,
}

/// What the operator has chosen for a disk. Its id is left out, since that must never reach a guest.
#[derive(Debug, Serialize)]
#[allow(missing_docs)]
pub struct DiskSettings {
    pub name: String,
    pub size: u64,
    pub copies: usize,
    pub policy: Policy,
    pub write_limit: Option<u32>,
    pub read_limit: Option<u32>,
    pub bandwidth_limit: Option<u64>,
    pub burst_seconds: f64,
    pub weight: u32,
    pub journal_bytes: u64,
    pub shared: bool,
    pub serial: String,
    pub read_only: bool,
    pub group: Option<String>,
}

impl From<DiskSpec> for DiskSettings {
    fn from(spec: DiskSpec) -> Self {
        Self {
            serial: spec.serial_number(),
            burst_seconds: spec.burst().as_secs_f64(),
            name: spec.name,
            size: spec.size_bytes,
            copies: spec.copies,
            policy: spec.policy,
            write_limit: spec.write_limit,
            read_limit: spec.read_limit,
            bandwidth_limit: spec.bandwidth_limit,
            weight: spec.weight,
            journal_bytes: spec.volume.journal_bytes,
            shared: spec.is_shared,
            read_only: spec.is_read_only,
            group: spec.group,
        }
    }
}

impl Outcome {
    pub(super) fn done(name: impl ToString, state: impl ToString) -> Self {
        Self::Done { name: name.to_string(), state: state.to_string() }
    }

    pub(super) fn exported(mut all: GroupSockets) -> Self {
        let (_, sockets) = all.remove(0);
        Self::Exported { sockets, group: all.into_iter().collect() }
    }

    /// The work that is left, if it shows any. The command has then failed, although it has a result.
    pub fn unfinished(&self) -> Option<String> {
        match self {
            Self::Reloads { hosts } => {
                let failed = Vec::from_iter(
                    hosts.iter().filter(|it| it.problem.is_some()).map(|it| it.name),
                );
                (!failed.is_empty()).then(|| format!(
                    "{} did not reload: {}. Mend that, and repeat the command. A daemon also reads its file as it starts",
                    count(failed.len(), "host"),
                    some_of(&failed),
                ))
            }
            Self::Failover(Failover { host, disks, .. }) => {
                let stuck = disks.iter().filter_map(|it| Some((&it.name, it.problem.as_ref()?)));
                let stuck =
                    Vec::from_iter(stuck.map(|(disk, problem)| format!("  {disk}: {problem}")));
                (!stuck.is_empty()).then(|| format!(
                    "{} of {host}'s disks are not served yet. One that waits goes on by itself when it can. \
                     Repeat this command for its addresses.\n{}",
                    stuck.len(),
                    stuck.join("\n"),
                ))
            }
            Self::DriveRemoved { erased: false, should_be_erased: true, .. } => Some(
                "the drive is removed, but not erased. Mend that and repeat the command, or give \
                 --keep-data if the drive is dead, gone or somebody else's"
                    .into(),
            ),
            _ => None,
        }
    }
}
