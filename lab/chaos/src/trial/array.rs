//! Which array a trial's disks are on.
//!
//! Ceph stands in for the process called `array`: it shares that one's place in the network, and its
//! daemons are killed, paused and started with it. Each of them can also be struck alone.

use std::fs::File;

use anyhow::{Context, Result};
use tandem_cluster::harness::Ceph;

use super::{DISK_SECTORS, Trial};
use crate::history::SECTOR_BYTES;

/// A kind of array.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ArrayKind {
    /// The throttled test array.
    Test,
    /// A real Ceph, with a monitor and three OSDs.
    Ceph,
}

impl Trial {
    /// Makes an empty disk with these further flags.
    pub fn create_disk(&self, name: &str, flags: &[&str]) -> Result<()> {
        let size = DISK_SECTORS * SECTOR_BYTES;
        let (verb, how) = match &self.ceph {
            Some(ceph) => ("add", format!("--volume={}", ceph.create_image(name, size)?)),
            None => ("create", format!("--size={size}")),
        };
        self.cluster.run(&[&["disk", verb, name, &how], flags].concat()).map(drop)
    }

    /// What a backup of a disk's volume would read.
    pub(super) fn open_volume(&self, name: &str) -> Result<File> {
        Ok(match &self.ceph {
            Some(ceph) => File::open(ceph.export(name)?)?,
            None => File::open(self.cluster.array_path(name))?,
        })
    }

    /// Whether the disks are on Ceph.
    pub fn is_on_ceph(&self) -> bool {
        self.ceph.is_some()
    }

    /// The Ceph that they are on.
    pub fn ceph(&self) -> Result<&Ceph> {
        self.ceph.as_ref().context("the array is not Ceph")
    }

    /// Does to each of Ceph's daemons what is being done to the process `name`, if that is the array.
    pub(super) fn follow_array(
        &mut self,
        name: &str,
        act: fn(&mut Ceph, &'static str) -> Result<()>,
    ) -> Result<()> {
        let Some(ceph) = self.ceph.as_mut().filter(|_| name == "array") else { return Ok(()) };
        Ceph::DAEMONS.into_iter().try_for_each(|daemon| act(ceph, daemon))
    }

    /// Stalls one of Ceph's daemons until [`Trial::mend`].
    pub fn stall_ceph(&mut self, daemon: &'static str) -> Result<()> {
        self.inject("Ceph stall", daemon);
        self.ceph()?.set_paused(daemon, true)
    }

    /// Kills one of Ceph's daemons, and starts it again.
    pub fn restart_ceph(&mut self, daemon: &'static str) -> Result<()> {
        self.inject("Ceph restart", daemon);
        self.ceph.as_mut().context("the array is not Ceph")?.restart(daemon)
    }
}
