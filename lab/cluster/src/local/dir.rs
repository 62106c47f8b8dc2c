//! A cluster's directory: where each file is, and how the small ones change in one step.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::network::{Block, Network};
use super::{Deadline, Service, Shape};
use crate::roster::{self, Roster};

const STATE_FILE: &str = "local.json";

/// What `up` remembers.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct State {
    pub shape: Shape,
    pub block: Block,
}

impl State {
    pub fn network(&self) -> Network {
        Network { block: self.block, netns: self.shape.netns }
    }
}

pub(super) struct ClusterDir(PathBuf);

impl ClusterDir {
    pub fn new(path: &Path) -> Result<Self> {
        Ok(Self(path.canonicalize().or_else(|_| std::path::absolute(path))?))
    }

    /// Makes the directory, and returns it under the one name that every later command finds.
    pub fn create(&self) -> Result<Self> {
        for folder in ["array", "flash", "logs", "sockets"] {
            let path = self.0.join(folder);
            fs::create_dir_all(&path).with_context(|| format!("cannot make {}", path.display()))?;
        }
        Self::new(&self.0)
    }

    /// Keeps other commands out until the result is dropped.
    pub fn lock(&self, deadline: Deadline) -> Result<File> {
        let lock = File::open(&self.0).with_context(|| format!("cannot open {self}"))?;
        let locked = deadline.wait(|| lock.try_lock().is_ok());
        ensure!(
            locked,
            "another `tandem-lab local` is at work in {self}: try again when it is done"
        );
        Ok(lock)
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn config(&self) -> PathBuf {
        self.0.join("tandem.toml")
    }

    pub fn certs(&self) -> PathBuf {
        self.0.join("certs")
    }

    /// The durable state of a process: the first drive for a host, and a folder for the others.
    pub fn data(&self, service: Service) -> PathBuf {
        match service {
            Service::Host(_) => self.0.join(format!("flash/{service}.flash")),
            Service::Etcd | Service::Array => self.0.join(service.to_string()),
        }
    }

    /// The files that are a host's drives. Other processes have none.
    pub fn drives(&self, service: Service, shape: &Shape) -> Vec<PathBuf> {
        let further =
            (2..=shape.drives()).map(|it| self.0.join(format!("flash/{service}-{it}.flash")));
        let all = [self.data(service)].into_iter().chain(further);
        all.filter(|_| matches!(service, Service::Host(_))).collect()
    }

    pub fn sockets(&self, service: Service) -> PathBuf {
        self.0.join(format!("sockets/{service}"))
    }

    /// What systemd would give the process as its `StateDirectory`.
    pub fn state_directory(&self, service: Service) -> PathBuf {
        self.0.join(format!("state/{service}"))
    }

    pub fn log(&self, service: Service) -> PathBuf {
        self.0.join(format!("logs/{service}.log"))
    }

    /// `None` if `up` has never run here.
    pub fn state(&self) -> Result<Option<State>> {
        let path = self.0.join(STATE_FILE);
        let state = path.exists().then(|| Ok(serde_json::from_slice(&fs::read(&path)?)?));
        state.transpose().map_err(|error: anyhow::Error| {
            error.context(format!("cannot read {}", path.display()))
        })
    }

    pub fn save_state(&self, state: &State) -> Result<()> {
        replace(&self.0.join(STATE_FILE), &serde_json::to_string_pretty(state)?, |_| Ok(()))
    }

    pub fn roster(&self) -> Result<Roster> {
        match self.0.join(roster::FILE_NAME).exists() {
            true => Roster::read(&self.0),
            false => Ok(Roster::default()),
        }
    }

    pub fn save_roster(&self, roster: &Roster) -> Result<()> {
        replace(&self.0.join(roster::FILE_NAME), &serde_json::to_string_pretty(roster)?, |_| Ok(()))
    }
}

impl std::fmt::Display for ClusterDir {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.display().fmt(f)
    }
}

/// Replaces a file in one step, if the new one passes `check`. The directory must be locked.
pub(super) fn replace(
    path: &Path,
    text: &str,
    check: impl FnOnce(&Path) -> Result<()>,
) -> Result<()> {
    let draft = path.with_added_extension("new");
    let cannot = || format!("cannot write {}", path.display());
    fs::write(&draft, format!("{}\n", text.trim_end())).with_context(cannot)?;
    check(&draft).inspect_err(|_| drop(fs::remove_file(&draft)))?;
    // Otherwise a power cut could keep the new name and lose the contents.
    File::open(&draft).and_then(|file| file.sync_data()).with_context(cannot)?;
    fs::rename(&draft, path).with_context(cannot)
}
