//! Guests that have Nova's metadata, and whose disks are handled as Cinder does it.

use std::fs;

use anyhow::{Context, Result, ensure};
use tandem_cluster::harness::{Attachment, Cluster, TIMEOUT};
use tandem_guest::Client;

use crate::libvirt::*;
use crate::printed::{leave_at_both_ends, start_paused};
use crate::tickets::expect_refusal;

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

/// Boots a server whose definition libvirt stores, as Nova does.
fn boot_server(cluster: &Cluster, h1: &Libvirtd) -> Result<Attachment> {
    let (address, stored) = (cluster.attach(DISK, "h1")?, cluster.dir().join("stored.xml"));
    start_paused(cluster, h1, &with_metadata(NBD_EXAMPLE), &address)?;
    fs::write(&stored, h1.virsh("dumpxml example --inactive")?)?;
    h1.virsh(&format!("define {}", stored.display())).map(|_| address)
}

#[test]
fn a_suspended_server_keeps_its_memory_when_a_newer_libvirt_is_refused_its_volume() -> Result<()> {
    let (cluster, stack) = (cluster_with_disk()?, Stack::Backported);
    let (h1, address) = (stack.start(&cluster, "h1")?, cluster.attach(DISK, "h1")?);
    let socket = address.vhost_user.as_ref().and_then(|it| it.file_name()).context("no socket")?;
    let example = with_metadata(VHOST_USER_EXAMPLE)
        .replace(&format!("{DISK}.vhost"), &socket.to_string_lossy());
    h1.virsh(&format!("define {}", write_domain(&stack.image(&cluster)?, &example)?))?;
    h1.virsh("start example")?;
    h1.expect_work()?;
    h1.virsh("managedsave example")?;
    Client::connect(&address.nbd, TIMEOUT)?.write(100 << 20, &[1; 512])?;
    expect_refusal(h1.virsh("start example"))?;
    cluster.run(&["disk", "attach", DISK, "--host", "h1", "--resume"])?;
    h1.virsh("start example")?;
    ensure!(h1.virsh("domstate example --reason")?.contains("restored"));
    Ok(())
}

#[test]
fn a_suspend_that_was_not_reported_is_resumed_only_if_the_operator_vouches() -> Result<()> {
    for has_had_ticket in [false, true] {
        let cluster = cluster_with_disk()?;
        let h1 = Libvirtd::start(&cluster, "h1")?;
        let address = boot_server(&cluster, &h1)?;
        if has_had_ticket {
            // The boot voids it.
            for verb in ["managedsave", "start", "destroy", "start"] {
                h1.virsh(&format!("{verb} example"))?;
            }
        } else {
            h1.virsh("resume example")?;
        }
        h1.expect_work()?;
        let write = || Client::connect(&address.nbd, TIMEOUT)?.write(100 << 20, &[1; 512]);

        h1.virsh_unheard("release", "managedsave example")?;
        write()?;
        expect_refusal(h1.virsh("start example"))?;
        cluster.run(&["disk", "attach", DISK, "--host", "h1", "--resume"])?;
        h1.virsh("start example")?;
        h1.expect_work()?;

        h1.virsh("managedsave example")?;
        h1.virsh("start example")?;
        h1.expect_work()?;
        h1.virsh("managedsave example")?;
        write()?;
        expect_refusal(h1.virsh("start example"))?;
    }
    Ok(())
}

/// A server that has resumed holds its volumes' tickets, and a stop leaves them as they are.
#[test]
fn a_server_that_has_resumed_does_not_go_back_to_a_snapshot_of_its_memory() -> Result<()> {
    for ending in ["destroy example", "managedsave example; managedsave-remove example"] {
        let cluster = cluster_with_disk()?;
        let h1 = Libvirtd::start(&cluster, "h1")?;
        boot_server(&cluster, &h1)?;
        h1.virsh("managedsave example --running")?;
        h1.virsh("start example")?;
        h1.expect_work()?;
        h1.virsh("snapshot-create-as example --memspec /run/memory --no-metadata")?;
        h1.expect_work()?;
        h1.virsh(ending)?;
        expect_refusal(h1.virsh("restore /run/memory"))?;
    }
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
