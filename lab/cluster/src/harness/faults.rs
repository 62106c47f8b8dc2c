//! Faults in one process: signals, and damage to its flash or to its volumes.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use tandem_admin::Config;
use tandem_admin::config::FLASH_IN_MEMORY;
use tandem_array::{ArrayAdmin, ClientOptions, VolumeFault, VolumeUri};
use tandem_tls::Role;
use tempfile::TempPath;

use super::{Cluster, FaultyFile, FileMode, FlashKind, KillOnDrop, run_tool, wait_for, wait_until};
use crate::binaries::OVERRIDE_VARIABLE;
use crate::process::Identity;

/// Long enough for a guest to hear of a write that was acknowledged before its sync.
const LAST_SYNC_TIME: Duration = Duration::from_millis(20);

/// A copy of a host's flash, deleted when dropped.
#[derive(Debug)]
pub struct FlashSnapshot(TempPath);

impl FlashSnapshot {
    /// Where the copy is.
    pub fn path(&self) -> &Path {
        &self.0
    }
}

/// The process that holds a host's vhost-user sockets.
pub struct Relay(Identity);

impl Relay {
    /// Sends SIGKILL, unless it has gone already.
    pub fn kill(self) -> Result<()> {
        Ok(self.0.signal(Signal::KILL)?)
    }

    /// Also kills the spare that it has for each migrating guest's connection, and those first.
    pub fn kill_with_spares(self) -> Result<()> {
        self.0.children()?.into_iter().try_for_each(|it| it.signal(Signal::KILL))?;
        self.kill()
    }

    /// Waits until it has handed all of its connections to the next daemon's relay.
    pub fn wait_for_exit(self) -> Result<()> {
        wait_until("the relay to exit", || !self.0.is_alive())
    }
}

impl Cluster {
    /// Makes a volume of the test array misbehave, or heals it. It waits until the array answers.
    pub fn spoil_volume(&self, volume: &str, fault: VolumeFault) -> Result<()> {
        let config = Config::load(&self.config_path())?;
        let uri = VolumeUri::test(&config.array()?.address, volume)?;
        let credentials = config.credentials(Role::Admin)?;
        let admin = ArrayAdmin::new(ClientOptions { credentials, ..ClientOptions::default() });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        wait_for("the array to take a fault", || {
            Ok(runtime.block_on(admin.inject(&uri, fault.clone()))?)
        })
    }

    /// Sends SIGKILL, and returns when the process has gone.
    pub fn kill(&self, name: &str) -> Result<()> {
        self.kill_together(&[name])
    }

    /// The relay of a running daemon, which is its only child and outlives it.
    pub fn relay_of(&self, host: &str) -> Result<Relay> {
        let children = self.process(host)?.identity().children()?;
        children.first().copied().map(Relay).context("the daemon has no relay")
    }

    /// Sends SIGKILL to all of them before waiting for any.
    pub fn kill_together(&self, names: &[&str]) -> Result<()> {
        self.cut_power(names, &[])
    }

    /// Kills these processes, and cuts the power of these drives under them. The cut comes in
    /// the middle of a slow sync, where it does most harm, and no process sees its drive fail.
    pub fn cut_power(&self, names: &[&str], drives: &[&FaultyFile]) -> Result<()> {
        if !drives.is_empty() {
            drives.iter().for_each(|drive| drive.hold_syncs());
            std::thread::sleep(LAST_SYNC_TIME);
        }
        self.end(names, Signal::KILL, drives)
    }

    /// Sends SIGTERM, and returns when the process has gone.
    pub fn stop(&self, name: &str) -> Result<()> {
        self.end(&[name], Signal::TERM, &[])
    }

    fn end(&self, names: &[&str], signal: Signal, drives: &[&FaultyFile]) -> Result<()> {
        let members = names.iter().map(|name| self.process(name)).collect::<Result<Vec<_>>>()?;
        for member in &members {
            member.identity().signal(signal)?;
        }
        // A process cannot end while the kernel waits for its drive.
        drives.iter().try_for_each(|drive| drive.cut_power())?;
        wait_until(&format!("{names:?} to exit"), || !members.iter().any(|it| it.is_alive()))
    }

    /// Sends SIGSTOP, and returns when the process has stopped.
    pub fn pause(&self, name: &str) -> Result<()> {
        let process = self.process(name)?.identity();
        process.signal(Signal::STOP)?;
        wait_until(&format!("{name} to pause"), || process.is_paused() || !process.is_alive())
    }

    /// Sends SIGCONT.
    pub fn resume(&self, name: &str) -> Result<()> {
        Ok(self.process(name)?.identity().signal(Signal::CONT)?)
    }

    /// `tandem-lab local start`.
    pub fn start(&self, name: &str) -> Result<()> {
        self.local("start", &[name])
    }

    /// Starts a dead host with another program, such as an earlier release's.
    pub fn start_as(&self, host: &str, tandem: &Path) -> Result<()> {
        let mut start = self.lab_command(&["local", "start", host, "--dir"]);
        run_tool(start.arg(self.dir()).env(OVERRIDE_VARIABLE, tandem)).map(drop)
    }

    /// Runs a dead host's daemon as in a container, until the result is dropped.
    pub fn start_in_a_pid_namespace(&self, host: &str) -> Result<KillOnDrop> {
        run_tool(Command::new("unshare").args(["--pid", "--fork", "--mount-proc", "true"]))
            .context("the daemon needs namespaces of its own: run this test as root")?;
        let mut command = Command::new("setpriv");
        command.args("--pdeathsig KILL unshare --pid --mount-proc --kill-child".split(' '));
        command.arg(&self.binary).env(FLASH_IN_MEMORY, "1").args(["host", "run", host, "--config"]);
        let daemon = KillOnDrop(command.arg(self.config_path()).stdin(Stdio::null()).spawn()?);
        self.wait_until_up(host)?;
        Ok(daemon)
    }

    /// Starts a dead host on flash that can be made to fail. Its next start is on plain flash again.
    pub fn start_on_faulty_flash(
        &self,
        host: &str,
        kind: FlashKind,
        mode: FileMode,
    ) -> Result<FaultyFile> {
        let path = self.dead_hosts_flash(host)?;
        if !path.metadata().is_ok_and(|it| !it.is_file() || it.len() > 0) {
            let config = Config::load(&self.config_path())?;
            let size = config.hosts.get(&host.parse()?).and_then(|it| it.flash_size);
            File::create(&path)?.set_len(size.context("the host's flash has no size")?)?;
        }
        // A stand-in for a drive takes only a file in memory.
        self.edit_config(|config| {
            config["hosts"][host].as_table_mut().map(|it| it.remove("flash_stand_in"));
        })?;
        let (path, start) = (path.canonicalize()?, || self.start(host));
        match kind {
            FlashKind::File => FaultyFile::interpose(&path, mode, start),
            FlashKind::Device => FaultyFile::interpose_device(&path, mode, start),
        }
    }

    /// Whether the process exists. A paused one does.
    pub fn is_alive(&self, name: &str) -> bool {
        self.process(name).is_ok_and(|member| member.is_alive())
    }

    /// Changes the config file, which running processes do not read again by themselves.
    pub fn edit_config(&self, change: impl FnOnce(&mut toml::Table)) -> Result<()> {
        let mut config = std::fs::read_to_string(self.config_path())?.parse()?;
        change(&mut config);
        Ok(std::fs::write(self.config_path(), config.to_string())?)
    }

    /// Restarts a host with one field of its section of the config changed. Returns when it is up.
    pub fn restart_with(&self, host: &str, field: &str, value: &str) -> Result<()> {
        self.stop(host)?;
        self.edit_config(|config| config["hosts"][host][field] = value.into())?;
        self.start(host)?;
        self.wait_until_up(host)
    }

    /// Waits until `status` shows that a host is up, and has read its flash.
    pub fn wait_until_up(&self, host: &str) -> Result<()> {
        let is_up = |it: &serde_json::Value| {
            let is_reading =
                it["detail"].as_str().is_some_and(|it| it.contains("reading its flash"));
            it["name"] == host && it["up"] == true && !is_reading
        };
        wait_until(&format!("{host} to be up"), || {
            let status = self.status().unwrap_or_default();
            status["hosts"].as_array().is_some_and(|all| all.iter().any(is_up))
        })
    }

    /// Restarts a host on a new flash file of another size, and with one field of its tuning changed.
    /// Returns when it is up. The config is then as it was, so it must not be started again.
    pub fn rebuild_host(&self, host: &str, flash_bytes: u64, tuning: (&str, &str)) -> Result<()> {
        self.stop(host)?;
        self.wipe_flash(host)?;
        let original = std::fs::read_to_string(self.config_path())?;
        let mut config: toml::Table = original.parse()?;
        config["hosts"][host]["flash_size"] = i64::try_from(flash_bytes)?.into();
        let section = config.entry("tuning").or_insert(toml::Table::new().into()).as_table_mut();
        section.context("`tuning` is not a section")?.insert(tuning.0.into(), tuning.1.into());
        std::fs::write(self.config_path(), config.to_string())?;
        self.start(host)?;
        self.wait_until_up(host)?;
        Ok(std::fs::write(self.config_path(), original)?)
    }

    /// Replaces a dead host's flash with an empty file.
    pub fn wipe_flash(&self, host: &str) -> Result<()> {
        let path = self.dead_hosts_flash(host)?;
        std::fs::remove_file(&path)?;
        Ok(File::create_new(path).map(drop)?)
    }

    /// Copies a host's flash as it is at one instant. A running host is paused meanwhile.
    pub fn snapshot_flash(&self, host: &str) -> Result<FlashSnapshot> {
        let snapshot = tempfile::NamedTempFile::new_in(&self.dir)?.into_temp_path();
        let is_alive = self.is_alive(host);
        let was_running = is_alive && !self.process(host)?.identity().is_paused();
        if is_alive {
            self.pause(host)?;
        }
        let copied = copy_sparse(&self.flash_path(host)?, &snapshot);
        if was_running {
            self.resume(host)?;
        }
        copied.map(|()| FlashSnapshot(snapshot))
    }

    /// Replaces a dead host's flash with an older copy.
    pub fn roll_back_flash(&self, host: &str, snapshot: &FlashSnapshot) -> Result<()> {
        copy_sparse(snapshot.path(), &self.dead_hosts_flash(host)?)
    }

    /// Inverts these bytes of a host's flash, whether or not the host is running.
    pub fn rot_flash(&self, host: &str, bytes: Range<u64>) -> Result<()> {
        let flash = File::options().read(true).write(true).open(self.flash_path(host)?)?;
        let mut data = vec![0; usize::try_from(bytes.end - bytes.start)?];
        flash.read_exact_at(&mut data, bytes.start)?;
        data.iter_mut().for_each(|byte| *byte = !*byte);
        Ok(flash.write_all_at(&data, bytes.start)?)
    }

    /// Every offset in a host's flash where `needle` is. It reads the whole file into memory.
    pub fn find_in_flash(&self, host: &str, needle: &[u8]) -> Result<Vec<u64>> {
        let flash = std::fs::read(self.flash_path(host)?)?;
        Ok(memchr::memmem::find_iter(&flash, needle).map(|offset| offset as u64).collect())
    }

    fn dead_hosts_flash(&self, host: &str) -> Result<PathBuf> {
        ensure!(!self.is_alive(host), "{host} is running: kill it before replacing its flash");
        self.flash_path(host)
    }
}

fn copy_sparse(from: &Path, to: &Path) -> Result<()> {
    run_tool(Command::new("cp").arg("--sparse=always").arg(from).arg(to)).map(drop)
}
