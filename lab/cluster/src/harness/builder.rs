//! The shape of a cluster, as flags for `tandem-lab local up`.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use tempfile::TempDir;

use super::janitor::Janitor;
use super::{Cluster, LoopDevice, run_tool};

/// Memory is the only place where a flash write takes no longer than the latency injected.
const MEMORY_DIR: &str = "/dev/shm";
/// Containers often have a `/dev/shm` too small to use.
const MIN_MEMORY_DIR_BYTES: u64 = 4 << 30;

/// Describes a cluster. Whatever is not set has the default of `tandem-lab local up`.
#[derive(Clone, Debug)]
#[must_use]
pub struct Builder {
    binary: PathBuf,
    parent: Option<PathBuf>,
    flash_parent: Option<PathBuf>,
    loop_device_bytes: Option<u64>,
    hosts: usize,
    args: Vec<String>,
    environment: Vec<(String, String)>,
}

impl Builder {
    pub(super) fn new(binary: PathBuf) -> Self {
        Self {
            binary,
            parent: None,
            flash_parent: None,
            loop_device_bytes: None,
            hosts: 3,
            args: Vec::new(),
            environment: Vec::new(),
        }
    }

    /// The number of hosts, named `h1` and up.
    pub fn hosts(mut self, hosts: usize) -> Self {
        self.hosts = hosts;
        self
    }

    /// How many drives each host has.
    pub fn drives(self, count: u8) -> Self {
        self.args(["--drives", &count.to_string()])
    }

    /// The size of each drive, such as `64M`.
    pub fn flash_size(self, size: &str) -> Self {
        self.args(["--flash-size", size])
    }

    /// The wait injected into each flash operation, such as `20us`.
    pub fn flash_latency(self, latency: &str) -> Self {
        self.args(["--flash-latency", latency])
    }

    /// The array's operations a second.
    pub fn array_iops(self, iops: u64) -> Self {
        self.args(["--array-iops", &iops.to_string()])
    }

    /// The array's latency, such as `4ms`.
    pub fn array_latency(self, latency: &str) -> Self {
        self.args(["--array-latency", latency])
    }

    /// Gives each process a network namespace, which partitions need. Only root can.
    pub fn netns(self) -> Self {
        self.args(["--netns"])
    }

    /// Sets a field of the hosts' tuning, such as `("hold", "1h")`.
    pub fn set(self, key: &str, value: &str) -> Self {
        self.args(["--set", &format!("{key}={value}")])
    }

    /// Any other flags of `tandem-lab local up`.
    pub fn args(mut self, args: impl IntoIterator<Item = impl Into<String>>) -> Self {
        self.args.extend(args.into_iter().map(Into::into));
        self
    }

    /// Sets an environment variable for the cluster's processes.
    pub fn env(mut self, name: &str, value: &str) -> Self {
        self.environment.push((name.into(), value.into()));
        self
    }

    /// Whether this build's `local up` has the flag. An older release may not.
    pub fn knows_flag(&self, flag: &str) -> Result<bool> {
        let lab = crate::binaries::lab_for(&self.binary)?;
        let help = run_tool(Command::new(lab).args(["local", "up", "--help"]))?;
        Ok(help.split_whitespace().any(|word| word == flag))
    }

    /// Makes the cluster's directory in `parent`, and not in memory.
    pub fn under(mut self, parent: impl Into<PathBuf>) -> Self {
        self.parent = Some(parent.into());
        self
    }

    /// Keeps the flash in `parent`, apart from the array's and etcd's files.
    pub fn flash_under(mut self, parent: impl Into<PathBuf>) -> Self {
        self.flash_parent = Some(parent.into());
        self
    }

    /// Gives each host a [`LoopDevice`] of this size as its flash. Only root can.
    pub fn flash_on_loop_devices(mut self, size_bytes: u64) -> Self {
        self.loop_device_bytes = Some(size_bytes);
        self.flash_size(&size_bytes.to_string())
    }

    /// Starts the cluster in a new directory, and returns when it is ready.
    pub fn up(self) -> Result<Cluster> {
        let lab = crate::binaries::lab_for(&self.binary)?;
        let dir = new_dir(&self.parent.unwrap_or_else(scratch_dir))?;
        let flash_dir = self.flash_parent.as_deref().map(new_dir).transpose()?;
        if let Some(flash_dir) = &flash_dir {
            std::os::unix::fs::symlink(flash_dir, dir.path().join("flash"))?;
        }
        if let Some(logs) = super::test_logs::new_folder()? {
            std::os::unix::fs::symlink(logs, dir.path().join("logs"))?;
        }
        let loop_devices = match self.loop_device_bytes {
            Some(bytes) => link_loop_devices(&dir.path().join("flash"), self.hosts, bytes)?,
            None => Vec::new(),
        };
        let dir = dir.keep().canonicalize()?;
        let cluster = Cluster {
            _janitor: Janitor::watch(&lab, &dir, flash_dir.as_ref().map(TempDir::path))?,
            _flash_dir: flash_dir,
            loop_devices,
            binary: self.binary,
            lab,
            dir,
            hosts: self.hosts,
            environment: self.environment,
            keep_logs: false.into(),
        };
        let hosts = self.hosts.to_string();
        let mut args = vec!["--hosts", &hosts];
        args.extend(self.args.iter().map(String::as_str));
        cluster.local("up", &args).inspect_err(|_| cluster.keep_logs())?;
        std::thread::scope(|scope| {
            let devices = cluster.loop_devices.iter();
            let threads: Vec<_> = devices.map(|it| scope.spawn(|| it.populate())).collect();
            threads.into_iter().try_for_each(|it| it.join().expect("populating does not panic"))
        })?;
        Ok(cluster)
    }
}

/// Puts a link to a new device where each host will look for its flash file.
fn link_loop_devices(flash_dir: &Path, hosts: usize, size_bytes: u64) -> Result<Vec<LoopDevice>> {
    std::fs::create_dir_all(flash_dir)?;
    let link = |number| {
        let device = LoopDevice::new(flash_dir, size_bytes)?;
        std::os::unix::fs::symlink(device.path(), flash_dir.join(format!("h{number}.flash")))?;
        Ok(device)
    };
    (1..=hosts).map(link).collect()
}

pub(super) fn new_dir(parent: &Path) -> Result<TempDir> {
    let dir = tempfile::Builder::new().prefix("tandem-").tempdir_in(parent);
    dir.with_context(|| format!("cannot make a directory in {}", parent.display()))
}

/// A folder for a server that syncs, in memory if there is room. A busy machine's disk can take seconds for that.
pub fn scratch() -> Result<TempDir> {
    new_dir(&scratch_dir())
}

pub(super) fn scratch_dir() -> PathBuf {
    let memory = Path::new(MEMORY_DIR);
    match rustix::fs::statvfs(memory) {
        Ok(space) if space.f_bavail * space.f_frsize >= MIN_MEMORY_DIR_BYTES => memory.to_owned(),
        _ => std::env::temp_dir(),
    }
}
