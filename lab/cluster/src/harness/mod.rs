//! Drives a local cluster as an operator would: through the commands, signals and the cluster's files.
//!
//! ```no_run
//! # fn main() -> anyhow::Result<()> {
//! use tandem_cluster::harness::Cluster;
//!
//! let cluster = Cluster::builder("target/release/tandem").hosts(3).flash_size("64M").up()?;
//! cluster.create_disk("vm", "256M")?;
//! let before = cluster.attach("vm", "h1")?;
//! cluster.kill("h1")?;
//! let after = cluster.force_attach("vm", "h2")?;
//! cluster.drain("vm")?;
//! # Ok(()) }
//! ```

mod builder;
mod cable;
pub mod ceph;
mod child;
mod commands;
mod door;
mod etcd_loss;
mod fabric;
mod faults;
mod faulty_file;
mod frozen;
mod janitor;
mod loop_device;
mod partition;
mod san;
mod test_logs;
mod twin;
mod valve;
mod volatile_cache;
mod wait;
mod writer;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};

pub use builder::{Builder, scratch};
pub use cable::{Cable, CableFault};
pub use ceph::Ceph;
pub use child::KillOnDrop;
pub use commands::{Attachment, DiskView, run_tool};
pub use door::{Door, Reaction};
pub use etcd_loss::EtcdSnapshot;
pub use fabric::{Fabric, Transport};
pub use faults::{FlashSnapshot, Relay};
pub use faulty_file::{FaultyFile, FileMode, FlashKind};
pub use frozen::FrozenThread;
pub use loop_device::LoopDevice;
pub use san::San;
pub use tandem_array::VolumeFault;
pub use twin::{Twin, TwinFlash, TwinStart};
pub use valve::Valve;
pub use wait::{TIMEOUT, wait_for, wait_guarded, wait_until};
pub use writer::Writer;

use crate::roster::{Member, Roster};

/// A running local cluster, which several threads may share. Dropping it takes it down.
#[derive(Debug)]
pub struct Cluster {
    binary: PathBuf,
    lab: PathBuf,
    dir: PathBuf,
    hosts: usize,
    environment: Vec<(String, String)>,
    keep_logs: AtomicBool,
    _flash_dir: Option<tempfile::TempDir>,
    loop_devices: Vec<LoopDevice>,
    _janitor: janitor::Janitor,
}

impl Cluster {
    /// Begins to describe a cluster run by the `tandem` at `binary`, and the `tandem-lab` beside it.
    pub fn builder(binary: impl Into<PathBuf>) -> Builder {
        Builder::new(binary.into())
    }

    /// The cluster's directory. Scratch files put here go with it.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The cluster's config file.
    pub fn config_path(&self) -> PathBuf {
        self.dir.join("tandem.toml")
    }

    /// The hosts' names, in order.
    pub fn hosts(&self) -> Vec<String> {
        (1..=self.hosts).map(|number| format!("h{number}")).collect()
    }

    /// A process as `cluster.json` has it now: `etcd`, `array` or a host.
    pub fn process(&self, name: &str) -> Result<Member> {
        let found = Roster::read(&self.dir)?.processes.remove(name);
        found.with_context(|| format!("the cluster has no process called {name}"))
    }

    /// A host's flash file.
    pub fn flash_path(&self, host: &str) -> Result<PathBuf> {
        self.process(host)?.flash.with_context(|| format!("{host} is not a host"))
    }

    /// The array's raw file for a disk.
    pub fn array_path(&self, disk: &str) -> PathBuf {
        self.dir.join(format!("array/{disk}.raw"))
    }

    /// Everything that a process has printed, over all its starts.
    pub fn log(&self, name: &str) -> Result<String> {
        Ok(String::from_utf8_lossy(&std::fs::read(self.process(name)?.log)?).into_owned())
    }

    /// Keeps the logs when the cluster is dropped. A panic does so too, and any failure of a test.
    pub fn keep_logs(&self) {
        self.keep_logs.store(true, Ordering::Relaxed);
    }

    /// Stops every process and leaves the files.
    pub fn down(&self) -> Result<()> {
        self.local("down", &[])
    }

    /// Brings the same cluster back after [`Self::down`], or starts whatever in it is dead.
    pub fn up_again(&self) -> Result<()> {
        self.local("up", &[])
    }

    fn local(&self, verb: &str, args: &[&str]) -> Result<()> {
        let mut command = self.lab_command(&["local", verb, "--dir"]);
        command.envs(self.environment.iter().cloned());
        run_tool(command.arg(&self.dir).args(args)).map(drop)
    }

    fn save_logs(&self) -> Result<PathBuf> {
        if let Ok(kept) = self.dir.join("logs").read_link() {
            return Ok(kept);
        }
        let saved = tempfile::Builder::new().prefix("tandem-logs-").tempdir()?.keep();
        for log in std::fs::read_dir(self.dir.join("logs"))? {
            let log = log?;
            std::fs::copy(log.path(), saved.join(log.file_name()))?;
        }
        Ok(saved)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if let Err(error) = self.down() {
            eprintln!("the cluster in {} may still be running: {error:#}", self.dir.display());
            return;
        }
        if (std::thread::panicking() || *self.keep_logs.get_mut())
            && let Ok(saved) = self.save_logs()
        {
            eprintln!("the cluster's logs are in {}", saved.display());
        }
        if let Err(error) = std::fs::remove_dir_all(&self.dir) {
            eprintln!("cannot remove {}: {error}", self.dir.display());
        }
    }
}
