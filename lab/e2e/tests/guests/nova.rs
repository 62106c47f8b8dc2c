//! Guests that have Nova's metadata, and whose disks are handled as Cinder does it.

use std::fs;

use anyhow::{Context, Result, ensure};
use tandem_cluster::harness::TIMEOUT;
use tandem_guest::Client;

use crate::libvirt::*;
use crate::printed::{leave_at_both_ends, start_paused};

pub fn with_metadata(example: &str) -> String {
    let nova = "<nova:instance xmlns:nova='http://openstack.org/xmlns/libvirt/nova/1.1'/>";
    example.replace("</name>", &format!("</name><metadata>{nova}</metadata>"))
}

#[test]
fn a_source_whose_guest_runs_on_ends_the_migration_although_the_copy_never_asks() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
    leave_at_both_ends(&cluster, [&h1, &h2], &with_metadata(NBD_EXAMPLE))?;
    h1.virsh("resume example")?;
    expect_settled_at(&cluster, "h1")?;
    h1.expect_work()
}

#[test]
fn a_copy_at_the_destination_does_not_take_a_volume_from_a_guest_that_runs_on() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
    let new = leave_at_both_ends(&cluster, [&h1, &h2], &with_metadata(NBD_EXAMPLE))?;
    h1.virsh("resume example")?;
    h1.expect_work()?;

    let written = Client::connect(&new.nbd, TIMEOUT).and_then(|mut it| it.write(0, &[1; 512]));
    ensure!(written.is_err(), "the copy has taken the volume");
    expect_settled_at(&cluster, "h1")?;
    h1.expect_work()
}

#[test]
fn a_guest_without_a_ticket_is_checked_and_its_resume_uses_up_the_save() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let h1 = Libvirtd::start(&cluster, "h1")?;
    start_paused(&cluster, &h1, &with_metadata(NBD_EXAMPLE), &cluster.attach(DISK, "h1")?)?;
    h1.virsh("metadata example urn:tandem:libvirt:ticket:1 --live --remove")?;
    h1.virsh("save example /run/saved")?;
    h1.virsh("restore /run/saved")?;
    // It has not written, so only the hook can have replaced the save's ticket.
    h1.virsh("destroy example")?;
    let refusal = h1.virsh("restore /run/saved").err().context("it was restored twice")?;
    ensure!(format!("{refusal:#}").contains("present guest"), "{refusal:#}");
    Ok(())
}

#[test]
fn a_guest_that_was_suspended_before_this_hook_resumes_and_is_checked_from_then_on() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let (h1, address) = (Libvirtd::start(&cluster, "h1")?, cluster.attach(DISK, "h1")?);
    start_paused(&cluster, &h1, &with_metadata(NBD_EXAMPLE), &address)?;
    let stored = cluster.dir().join("stored.xml");
    fs::write(&stored, h1.virsh("dumpxml example --inactive")?)?;
    h1.virsh(&format!("define {}", stored.display()))?;
    // The boot voids the ticket that the volume has had.
    for line in ["managedsave example", "start example", "destroy example", "start example"] {
        h1.virsh(line)?;
    }
    h1.expect_work()?;

    let hook = h1.path_of("/etc/libvirt/hooks/qemu.d/tandem");
    let script = fs::read(&hook)?;
    fs::write(&hook, "#!/bin/sh\n")?;
    h1.virsh("managedsave example")?;
    fs::write(&hook, script)?;
    h1.virsh("start example")?;
    h1.expect_work()?;

    h1.virsh("managedsave example")?;
    Client::connect(&address.nbd, TIMEOUT)?.write(100 << 20, &[1; 512])?;
    let refusal = h1.virsh("start example").err().context("it resumed over a tool's write")?;
    ensure!(format!("{refusal:#}").contains("present guest"), "{refusal:#}");
    Ok(())
}

#[test]
fn an_evacuated_guest_is_suspended_and_resumed_while_its_old_host_stays_dead() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let h2 = Libvirtd::start(&cluster, "h2")?;
    cluster.attach(DISK, "h1")?;
    cluster.kill("h1")?;
    start_paused(&cluster, &h2, &with_metadata(NBD_EXAMPLE), &cluster.force_attach(DISK, "h2")?)?;
    h2.virsh("save example /run/saved")?;
    h2.virsh("restore /run/saved").map(drop)
}
