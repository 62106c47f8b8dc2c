//! A guest whose firmware reads its kernel from the disk.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use tandem_cluster::harness::{Cluster, run_tool};

use crate::libvirt::*;

#[test]
fn a_uefi_guest_boots_a_large_kernel_image_and_is_saved_and_restored() -> Result<()> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("256M").up()?;
    let (image, volume) = (Stack::Backported.image(&cluster)?, cluster.dir().join("boot-disk"));
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/guests/build-boot-disk");
    run_tool(Command::new(script).args([&image.kernel, &image.initrd, &volume]))?;
    cluster.create_disk(DISK, "128M")?;
    let mut copy = Command::new("nbdcopy");
    run_tool(copy.arg("--destination-is-zero").arg(&volume).arg(cluster.attach(DISK, "h1")?.nbd))?;

    let domain = write_domain(&image, VHOST_USER_EXAMPLE)?;
    let xml = fs::read_to_string(&domain)?.replace(">256<", ">512<");
    let (before, _) = xml.split_once("<kernel>").context("no kernel")?;
    let (_, after) = xml.split_once("</cmdline>").context("no command line")?;
    let firmware = "<loader readonly='yes' type='rom'>/usr/share/ovmf/OVMF.fd</loader>";
    fs::write(&domain, [before, firmware, after].concat())?;
    let h1 = Stack::Backported.start(&cluster, "h1")?;
    h1.virsh(&format!("define {domain}"))?;
    h1.virsh("start example")?;
    h1.expect_work()?;
    h1.virsh("managedsave example")?;
    h1.virsh("start example")?;
    ensure!(h1.virsh("domstate example --reason")?.contains("restored"));
    h1.expect_work()
}
