//! A guest that was forced out while its daemon was down, and whose QEMU goes on reconnecting.

use anyhow::{Result, ensure};
use rustix::process::Signal;
use tandem_cluster::harness::{Attachment, TIMEOUT};
use tandem_guest::Client;

use crate::vm::FrontEnd;
use crate::{DISK, FULL_SPEED, Site};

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

/// `disk migrate --to`, for the guest at `from`.
fn migrate_from(site: &Site, from: &Attachment, to: &str) -> Result<Attachment> {
    site.cluster.json(&["disk", "migrate", DISK, "--to", to, "--from", &from.nbd])
}

pub fn no_guest_migrates_unchecked_while_one_that_was_forced_out_may_run(
    site: &Site,
) -> Result<()> {
    let (cluster, machine) = (&site.cluster, site.machine("churn"));
    let expect_refusal = |to| {
        let incoming = machine.await_migration(&cluster.migrate(DISK, to)?);
        ensure!(incoming.is_err(), "an incoming QEMU was let in at {to}");
        cluster.run(&["disk", "migrate", DISK, "--abort"]).map(drop)
    };
    let old = site.boot_churning()?;
    cluster.wait_for_disk(DISK, "two copies", |disk| disk.underprotected_bytes == Some(0))?;
    old.signal(Signal::STOP)?;
    cluster.kill("h1")?;
    let at_h2 = cluster.force_attach(DISK, "h2")?;
    ensure!(machine.await_migration(&at_h2).is_err(), "an incoming QEMU was let in at h2");
    expect_refusal("h3")?;
    let stale = migrate_from(site, &site.at_h1, "h3");
    ensure!(stale.is_err_and(|it| it.to_string().contains("has lost the disk")));
    assert!(cluster.json::<serde_json::Value>(&["disk", "show", DISK])?["migrating_to"].is_null());

    // A guest that boots expects to find zeros.
    Client::connect(&at_h2.nbd, TIMEOUT)?.write(0, &vec![0; (CHURNED_MIB << 20) as usize])?;
    let mut heir = machine.boot(&at_h2)?;
    heir.expect_work()?;
    let at_h3 = migrate_from(site, &at_h2, "h3")?;
    let arrived = machine.await_migration(&at_h3)?;
    heir.begin_migration(&arrived, FULL_SPEED)?;
    heir.wait_for_migration("completed")?;
    site.quit_source(heir)?;
    arrived.expect_work()?;

    // The old guest has not reconnected, and its host knows of it all the same.
    cluster.start("h1")?;
    cluster.wait_until_up("h1")?;
    site.crash_under(&arrived, "h3")?;
    expect_refusal("h2")?;
    let migrate = ["disk", "migrate", DISK, "--to", "h2", "--from", &at_h3.nbd];
    for vouch in [&migrate[..], &["disk", "attach", DISK, "--host", "h3", "--resume"]] {
        let refusal = cluster.refusal(vouch)?;
        assert!(refusal.contains("still runs on h1"), "{refusal}");
    }
    old.kill()?;
    site.move_guest(arrived, "h2").map(drop)
}

/// Over NBD, no guest migrates while its daemon is down.
#[test]
fn a_forced_out_guest_that_is_migrated_by_hand_does_not_take_its_successors_disk() -> Result<()> {
    Site::run(FrontEnd::VhostUser, the_old_guest_is_sent_under_its_successors_address)
}

fn the_old_guest_is_sent_under_its_successors_address(site: &Site) -> Result<()> {
    let (cluster, machine) = (&site.cluster, site.machine("churn"));
    let mut old = site.boot_churning()?;
    cluster.wait_for_disk(DISK, "two copies", |disk| disk.underprotected_bytes == Some(0))?;
    old.pause()?;
    cluster.kill("h1")?;
    let at_h2 = cluster.force_attach(DISK, "h2")?;
    Client::connect(&at_h2.nbd, TIMEOUT)?.write(0, &vec![0; (CHURNED_MIB << 20) as usize])?;
    let mut heir = machine.boot(&at_h2)?;
    heir.expect_work()?;
    heir.pause()?;

    let mut moved = machine.await_migration(&migrate_from(site, &at_h2, "h3")?)?;
    old.begin_migration(&moved, FULL_SPEED)?;
    old.wait_for_migration("completed")?;
    moved.wait_until_loaded_paused()?;
    moved.resume()?;
    site.wait_for_note("its guest has arrived at another host")?;
    let refusal = cluster.refusal(&["disk", "migrate", DISK, "--finish"])?;
    assert!(refusal.contains("h2 still has a guest"), "{refusal}");

    heir.resume()?;
    moved.expect_io_error()?;
    assert_eq!(site.owner()?, "h2");
    heir.expect_work()
}

/// Both copies run, as after a cut at the switch-over.
pub fn a_shared_disk_follows_its_guest_and_no_stale_copy(site: &Site) -> Result<()> {
    site.cluster.run(&["disk", "set", DISK, "--shared"])?;
    let mut source = site.move_guest(site.boot_churning()?, "h2")?;
    source.pause()?;
    let mut copy = site.prepare_destination("h3")?;
    source.migrate(&copy)?;
    copy.wait_until_loaded_paused()?;
    source.resume()?;
    source.expect_work()?;
    copy.resume()?;
    copy.expect_io_error()?;
    assert_eq!(site.owner()?, "h2");
    source.expect_work()
}

pub fn after_a_force_an_incoming_qemu_is_let_in_by_an_attach_that_says_resume(
    site: &Site,
) -> Result<()> {
    let (cluster, machine) = (&site.cluster, site.machine("churn"));
    cluster.wait_for_disk(DISK, "two copies", |disk| disk.underprotected_bytes == Some(0))?;
    cluster.kill("h1")?;
    let at_h2 = cluster.force_attach(DISK, "h2")?;
    ensure!(machine.await_migration(&at_h2).is_err(), "an incoming QEMU was let in unasked");
    cluster.run(&["disk", "attach", DISK, "--host", "h2", "--resume"])?;
    machine.await_migration(&at_h2).map(drop)
}

pub fn saved_memory_is_restored_by_hand_only_if_the_operator_has_vouched_since_the_last_write(
    site: &Site,
) -> Result<()> {
    let restore = || site.machine("churn").await_migration(&site.at_h1);
    let vouch = || site.cluster.run(&["disk", "attach", DISK, "--host", "h1", "--resume"]);
    vouch()?;
    Client::connect(&site.at_h1.nbd, TIMEOUT)?.write(0, &[1; 512])?;
    ensure!(restore().is_err(), "an incoming QEMU was let in after a write");
    site.wait_for_note("saved memory may no longer match")?;
    vouch()?;
    restore().map(drop)
}
