//! The operator's commands, with their JSON parsed.

use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tandem_admin::config::FLASH_IN_MEMORY;

use super::{Cluster, wait_for};
use crate::binaries::OVERRIDE_VARIABLE;

/// A disk's addresses on one host.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Attachment {
    /// An `nbd+unix://` URI.
    pub nbd: String,
    /// The vhost-user-blk socket.
    pub vhost_user: Option<PathBuf>,
}

impl Attachment {
    /// The addresses that libvirt would use for `disk` on the same host.
    pub fn fixed(&self, disk: &str) -> Result<Self> {
        let printed = self.vhost_user.as_ref().context("the host offers no vhost socket")?;
        let socket = |extension| printed.with_file_name(format!("{disk}.{extension}"));
        let nbd = format!("nbd+unix:///{disk}?socket={}", socket("nbd").display());
        Ok(Self { nbd, vhost_user: Some(socket("vhost")) })
    }
}

/// The stable fields of `tandem disk show`. A figure that can't be known now is `None`.
#[derive(Clone, Debug, Deserialize)]
#[allow(missing_docs)]
pub struct DiskView {
    pub name: String,
    pub size: u64,
    pub owner: Option<String>,
    pub epoch: u64,
    pub holders: Vec<String>,
    pub state: String,
    pub detail: Option<String>,
    pub dirty_bytes: Option<u64>,
    pub underprotected_bytes: Option<u64>,
    pub guest_writes: Option<u64>,
    pub array_writes: Option<u64>,
    pub read_hits: Option<u64>,
    pub read_misses: Option<u64>,
    #[serde(default)]
    pub slow: Vec<tandem_protocol::Slowdown>,
}

/// Runs any program to its end and returns its stdout. The error holds all that it printed.
pub fn run_tool(command: &mut Command) -> Result<String> {
    let output = command.stdin(Stdio::null()).output();
    let output = output.with_context(|| format!("cannot run {command:?}"))?;
    let stdout = String::from_utf8_lossy(&output.stdout);
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?}: {}\n{stdout}{stderr}", output.status);
    Ok(stdout.into_owned())
}

/// Runs a program that must fail without crashing, and returns its message.
fn refusal_of(mut command: Command) -> Result<String> {
    const PANIC_EXIT_CODE: i32 = 101;
    let output = command.output()?;
    let message = String::from_utf8_lossy(&output.stderr).into_owned();
    match output.status.code() {
        Some(0) => bail!("{command:?} succeeded"),
        None | Some(PANIC_EXIT_CODE) => bail!("{command:?} crashed: {message}"),
        Some(_) => Ok(message),
    }
}

impl Cluster {
    /// `tandem ARGS` for this cluster, not yet started.
    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(&self.binary);
        command.env(FLASH_IN_MEMORY, "1");
        command.env("TANDEM_CONFIG", self.config_path()).args(args).stdin(Stdio::null());
        command
    }

    /// `tandem-lab ARGS` for this cluster, not yet started.
    pub fn lab_command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(&self.lab);
        // An earlier release's lab does not set the second, but passes it on.
        command.env(OVERRIDE_VARIABLE, &self.binary).env(FLASH_IN_MEMORY, "1");
        command.env("TANDEM_CONFIG", self.config_path()).args(args).stdin(Stdio::null());
        command
    }

    /// Runs `tandem ARGS` and returns its stdout.
    pub fn run(&self, args: &[&str]) -> Result<String> {
        run_tool(&mut self.command(args))
    }

    /// Runs `tandem --json ARGS` and parses what it prints.
    pub fn json<T: DeserializeOwned>(&self, args: &[&str]) -> Result<T> {
        let text = run_tool(self.command(&["--json"]).args(args))?;
        serde_json::from_str(&text).with_context(|| format!("{args:?} printed {text}"))
    }

    /// Unpacks a host's bundle in a folder of that host's own, and returns the config there.
    pub fn unpack_bundle(&self, host: &str) -> Result<PathBuf> {
        let folder = self.dir.join("machines").join(host);
        let archive = folder.with_extension("tar");
        std::fs::create_dir_all(&folder)?;
        run_tool(self.command(&["host", "bundle", host, "--output"]).arg(&archive))?;
        run_tool(Command::new("tar").arg("-xf").arg(&archive).current_dir(&folder))?;
        Ok(folder.join("tandem.toml"))
    }

    /// Runs a command that must fail without crashing, and returns its message.
    pub fn refusal(&self, args: &[&str]) -> Result<String> {
        refusal_of(self.command(args))
    }

    /// The same for a command of `tandem-lab`.
    pub fn lab_refusal(&self, args: &[&str]) -> Result<String> {
        refusal_of(self.lab_command(args))
    }

    /// Runs a command that must wait until its time is up, and then give `reason`. On a slow machine it
    /// may not get as far as that wait, and is then given longer. It must never end in any other way.
    pub fn waits_for(&self, args: &[&str], reason: &str) -> Result<()> {
        let mut message = String::new();
        for limit in ["5s", "10s", "20s", "40s"] {
            message = self.refusal(&[args, &["--timeout", limit]].concat())?;
            ensure!(message.contains("gave up after"), "{args:?}: {message}");
            if message.contains(reason) {
                return Ok(());
            }
        }
        bail!("{args:?} waits for something else: {message}")
    }

    /// Creates a write-back disk with two copies.
    pub fn create_disk(&self, disk: &str, size: &str) -> Result<()> {
        self.run(&["disk", "create", disk, "--size", size]).map(drop)
    }

    /// `disk attach`.
    pub fn attach(&self, disk: &str, host: &str) -> Result<Attachment> {
        self.json(&["disk", "attach", disk, "--host", host])
    }

    /// `disk attach --force`.
    pub fn force_attach(&self, disk: &str, host: &str) -> Result<Attachment> {
        self.json(&["disk", "attach", disk, "--host", host, "--force"])
    }

    /// `disk migrate --to`.
    pub fn migrate(&self, disk: &str, to: &str) -> Result<Attachment> {
        self.json(&["disk", "migrate", disk, "--to", to])
    }

    /// `disk migrate --finish`, by a caller who knows that the guest has left, even if the source cannot say so.
    pub fn finish_migration(&self, disk: &str) -> Result<()> {
        match self.run(&["disk", "migrate", disk, "--finish"]) {
            Err(refusal) if format!("{refusal:#}").contains("a guest there may still have") => {
                self.run(&["disk", "migrate", disk, "--finish", "--force"]).map(drop)
            }
            outcome => outcome.map(drop),
        }
    }

    /// `disk drain`.
    pub fn drain(&self, disk: &str) -> Result<()> {
        self.run(&["disk", "drain", disk]).map(drop)
    }

    /// `disk detach --force`.
    pub fn force_detach(&self, disk: &str) -> Result<()> {
        self.run(&["disk", "detach", disk, "--force"]).map(drop)
    }

    /// `disk detach`.
    pub fn detach(&self, disk: &str) -> Result<()> {
        self.run(&["disk", "detach", disk]).map(drop)
    }

    /// `disk show`.
    pub fn show(&self, disk: &str) -> Result<DiskView> {
        self.json(&["disk", "show", disk])
    }

    /// `status`.
    pub fn status(&self) -> Result<Value> {
        self.json(&["status"])
    }

    /// Waits until `disk show` satisfies `condition`, which `what` describes.
    pub fn wait_for_disk(
        &self,
        disk: &str,
        what: &str,
        condition: impl Fn(&DiskView) -> bool,
    ) -> Result<DiskView> {
        wait_for(what, || {
            let view = self.show(disk)?;
            ensure!(condition(&view), "{view:?}");
            Ok(view)
        })
    }
}
