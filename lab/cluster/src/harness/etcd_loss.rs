//! Losing etcd's data, or some of it.

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tandem_admin::Config;
use tandem_protocol::{Entry, FORMATS};
use tandem_tls::Role;
use tempfile::TempDir;

use super::{Cluster, run_tool};

const ETCD: &str = "etcd";

/// A copy of etcd's data, deleted when dropped.
#[derive(Debug)]
pub struct EtcdSnapshot(TempDir);

impl Cluster {
    fn etcd_data(&self) -> PathBuf {
        self.dir.join(ETCD)
    }

    /// Copies etcd's data as it is at one instant. If it is running, it is paused meanwhile.
    pub fn snapshot_etcd(&self) -> Result<EtcdSnapshot> {
        let snapshot = TempDir::new_in(&self.dir)?;
        let is_running = self.is_alive(ETCD);
        if is_running {
            self.pause(ETCD)?;
        }
        let copied =
            run_tool(Command::new("cp").arg("-a").arg(self.etcd_data()).arg(snapshot.path()));
        if is_running {
            self.resume(ETCD)?;
        }
        copied.map(|_| EtcdSnapshot(snapshot))
    }

    /// A disk's entry, as etcd has it now.
    pub fn entry(&self, name: &str) -> Result<Entry> {
        let config = Config::load(&self.config_path())?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let registry = config.registry(config.credentials(Role::Admin)?);
        Ok(runtime.block_on(registry.find(name))?.context("there is no such disk")?.entry)
    }

    /// Changes the entry of a disk that no host has had yet, to one that no command would make.
    pub fn edit_entry(&self, name: &str, change: impl FnOnce(&mut Entry)) -> Result<()> {
        let config = Config::load(&self.config_path())?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async {
            let registry = config.registry(config.credentials(Role::Admin)?);
            let mut disk = registry.find(name).await?.context("there is no such disk")?;
            change(&mut disk.entry);
            let swapped = registry.compare_and_swap(disk.revision, &disk.entry).await?;
            ensure!(swapped.is_ok(), "the entry of {name} changed meanwhile");
            Ok(())
        })
    }

    /// Makes a cluster that has no data yet into one whose upgrade from 0.5.0 has not been committed.
    pub fn start_again_uncommitted(&self) -> Result<()> {
        let (config, hosts) = (Config::load(&self.config_path())?, self.hosts());
        hosts.iter().try_for_each(|host| self.kill(host).and_then(|()| self.wipe_flash(host)))?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async {
            let registry = config.registry(config.credentials(Role::Admin)?);
            let is_set =
                registry.raise_format(FORMATS.oldest, &registry.survey_format().await?).await?;
            ensure!(is_set, "a host's record changed meanwhile");
            Ok(())
        })?;
        hosts.iter().try_for_each(|host| self.start(host))
    }

    /// Gives a dead etcd the data of a snapshot, or else none.
    pub fn replace_etcd_data(&self, snapshot: Option<&EtcdSnapshot>) -> Result<()> {
        ensure!(!self.is_alive(ETCD), "etcd is running: kill it before replacing its data");
        std::fs::remove_dir_all(self.etcd_data())?;
        if let Some(EtcdSnapshot(copy)) = snapshot {
            run_tool(Command::new("cp").arg("-a").arg(copy.path().join(ETCD)).arg(&self.dir))?;
        }
        Ok(())
    }
}
