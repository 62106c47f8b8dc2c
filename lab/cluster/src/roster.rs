//! `cluster.json`: the processes of a local cluster, for whoever wants to signal or cut them off.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::process::Identity;

/// The name of the file in a cluster's directory.
pub const FILE_NAME: &str = "cluster.json";

/// Every process of a local cluster, dead or alive.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Roster {
    /// By name: `etcd`, `array`, `h1`, `h2` and so on.
    pub processes: BTreeMap<String, Member>,
}

/// One process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    /// Its id when it was last started.
    pub pid: u32,
    /// When that was, in clock ticks since boot, which tells it from a later process with its id.
    pub start_ticks: u64,
    /// The address that it listens on.
    pub address: Ipv4Addr,
    /// Its `ip netns` name.
    pub netns: Option<String>,
    /// A host's first drive.
    pub flash: Option<PathBuf>,
    /// All the drives that `local up` gave it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drives: Vec<PathBuf>,
    /// Where its output goes.
    pub log: PathBuf,
}

impl Member {
    pub(crate) fn identity(&self) -> Identity {
        Identity { pid: self.pid, start_ticks: self.start_ticks }
    }

    /// Whether the process exists. A paused one does.
    pub fn is_alive(&self) -> bool {
        self.identity().is_alive()
    }
}

impl Roster {
    /// Reads the roster of the cluster in `dir`.
    pub fn read(dir: &Path) -> Result<Self> {
        let path = dir.join(FILE_NAME);
        let text =
            std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_slice(&text).with_context(|| format!("{} is damaged", path.display()))
    }
}
