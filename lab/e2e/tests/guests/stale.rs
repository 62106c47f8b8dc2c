//! A guest that was forced out while its daemon was down, and whose QEMU goes on reconnecting.

use anyhow::{Result, ensure};
use rustix::process::Signal;
use tandem_cluster::harness::{Attachment, TIMEOUT};
use tandem_guest::Client;

use crate::{DISK, Site};

/// All that the guest writes to.
const CHURNED_MIB: u64 = 16;

pub fn a_forced_out_guest_gets_errors_at_its_printed_address_when_the_disk_returns(
    site: &Site,
) -> Result<()> {
    comes_back_too_late(site, &site.at_h1)
}

pub fn a_forced_out_guest_gets_errors_at_the_fixed_address_when_the_disk_returns(
    site: &Site,
) -> Result<()> {
    comes_back_too_late(site, &site.at_h1.fixed(DISK)?)
}

fn comes_back_too_late(site: &Site, address: &Attachment) -> Result<()> {
    let (cluster, newer) = (&site.cluster, vec![b'N'; 1 << 20]);
    let old = site.machine("churn").boot(address)?;
    old.expect_work()?;
    // While the attachment lasts, the address outlives the daemon and its flash.
    cluster.kill("h1")?;
    cluster.wipe_flash("h1")?;
    cluster.start("h1")?;
    old.expect_work()?;

    // QEMU is stopped, so that its next connection comes only once the disk is back.
    cluster.wait_for_disk(DISK, "two copies", |disk| disk.underprotected_bytes == Some(0))?;
    old.signal(Signal::STOP)?;
    cluster.kill("h1")?;
    let mut new = Client::connect(&cluster.force_attach(DISK, "h2")?.nbd, TIMEOUT)?;
    (0..CHURNED_MIB).try_for_each(|mib| new.write(mib << 20, &newer))?;
    cluster.start("h1")?;
    cluster.migrate(DISK, "h1")?;
    old.signal(Signal::CONT)?;

    old.expect_io_error()?;
    assert_eq!(site.owner()?, "h2");
    for mib in 0..CHURNED_MIB {
        ensure!(new.read(mib << 20, 1 << 20)? == newer, "the old guest wrote in MiB {mib}");
    }
    Ok(())
}
