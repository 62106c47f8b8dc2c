//! A second daemon under a host's name, as from the host's old chassis or a copy of its image.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use tandem_admin::config::FLASH_IN_MEMORY;
use tempfile::TempDir;
use toml::Table;

use super::{Cluster, KillOnDrop, wait_for};

/// A twin listens this far above its host's ports.
const PORT_OFFSET: u16 = 10;

/// What a twin starts on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TwinFlash {
    /// New flash.
    Blank,
    /// A copy of the host's flash, and so the same flash id.
    Cloned,
}

/// A twin with ports, flash and sockets of its own. Dropping it kills it and removes its files.
#[derive(Debug)]
pub struct Twin {
    process: KillOnDrop,
    dir: TempDir,
}

/// How a twin's start ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TwinStart {
    /// It has the host's name now.
    Joined,
    /// It exited with this status.
    Exited(Option<i32>),
}

impl Twin {
    /// Everything that it has printed.
    pub fn log(&self) -> Result<String> {
        Ok(fs::read_to_string(self.dir.path().join("log"))?)
    }

    /// Waits until it serves or has exited.
    pub fn outcome(&mut self) -> Result<TwinStart> {
        wait_for("the twin to join or to exit", || {
            let joined = self.log()?.contains(" ready ").then_some(TwinStart::Joined);
            let exited = self.process.try_wait()?.map(|status| TwinStart::Exited(status.code()));
            exited.or(joined).with_context(|| self.log().unwrap_or_default())
        })
    }
}

impl Cluster {
    /// Starts a twin of `host`, in that host's network namespace.
    pub fn start_twin(&self, host: &str, flash: TwinFlash) -> Result<Twin> {
        let dir = tempfile::tempdir_in(&self.dir)?;
        let path = |name| dir.path().join(name);
        if flash == TwinFlash::Cloned {
            fs::rename(self.snapshot_flash(host)?.path(), path("flash"))?;
        } else {
            File::create(path("flash"))?;
        }
        let mut config: Table = fs::read_to_string(self.config_path())?.parse()?;
        let section = &mut config["hosts"][host];
        for key in ["peer", "admin"] {
            let mut address: SocketAddr = section[key].as_str().unwrap_or_default().parse()?;
            address.set_port(address.port() + PORT_OFFSET);
            section[key] = address.to_string().into();
        }
        for key in ["flash", "socket_dir"] {
            section[key] = path(key).display().to_string().into();
        }
        fs::write(path("tandem.toml"), config.to_string())?;

        let mut command = Command::new(&self.binary);
        if let Some(netns) = self.process(host)?.netns {
            command = Command::new("ip");
            command.args(["netns", "exec", &netns]).arg(&self.binary);
        }
        command.args(["host", "run", host, "--config"]).arg(path("tandem.toml"));
        command.env_remove("NOTIFY_SOCKET").env_remove("TANDEM_LOG").env(FLASH_IN_MEMORY, "1");
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(File::create(path("log"))?);
        Ok(Twin { process: KillOnDrop(command.spawn()?), dir })
    }
}
