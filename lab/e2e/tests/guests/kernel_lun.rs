//! A LUN on Fibre Channel for a guest whose QEMU runs outside the fabric's own. Tandem reaches it over FCoE. That
//! QEMU has a loop device over the same bytes, for which its host's sysfs shows the LUN's WWID.

use std::fs::File;
use std::path::PathBuf;

use anyhow::Result;
use tandem_cluster::harness::{Cluster, Fabric, Transport};

use crate::libvirt::Libvirtd;

pub const SOCKET: &str = "TANDEM_SCSI_SOCKET";

pub struct KernelLun {
    pub socket: PathBuf,
    device: (PathBuf, File),
    _fabric: Fabric,
}

impl KernelLun {
    /// The LUN has room for a journal, which the device does not show.
    pub fn start(disk_bytes: u64) -> Result<Self> {
        let carrier = ("tandem-scsi-carrier", env!("CARGO_BIN_EXE_e2e-tandem-scsi-carrier"));
        let fabric = Fabric::start(Transport::Fcoe, 1, disk_bytes + (65 << 20), &[carrier])?;
        Ok(Self {
            socket: fabric.socket(1)?,
            device: fabric.loop_device(disk_bytes)?,
            _fabric: fabric,
        })
    }

    pub fn device(&self) -> String {
        self.device.0.display().to_string()
    }

    pub fn cluster(&self) -> Result<Cluster> {
        let cluster = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("256M");
        cluster.env(SOCKET, &self.socket.to_string_lossy()).up()
    }

    /// Has the device pass for the LUN at `uri`.
    pub fn show_to(&self, host: &Libvirtd, uri: &str) -> Result<()> {
        let (folder, wwid) =
            (self.device().replace("/dev", "/sys/class/block"), uri.replace("scsi://", ""));
        let line = format!(
            "mount -t tmpfs none /sys/class/block && mkdir -p {folder}/device && echo {wwid} >{folder}/device/wwid"
        );
        host.shell(&line).map(drop)
    }
}
