//! Guests that libvirt migrates with a disk at a printed address, which the operator moves.

use std::fs;

use anyhow::{Context, Result, ensure};
use tandem_cluster::harness::{Attachment, Cluster, TIMEOUT, wait_for};
use tandem_guest::Client;

use crate::image::Image;
use crate::libvirt::*;

/// The printed address as a guest's definition has it, without its extension.
fn stem_of(address: &Attachment) -> Result<String> {
    let stem = address.vhost_user.as_ref().and_then(|it| it.file_stem()).context("no socket")?;
    Ok(format!("/run/tandem/{}", stem.display()))
}

pub fn start_paused(
    cluster: &Cluster,
    host: &Libvirtd,
    example: &str,
    address: &Attachment,
) -> Result<()> {
    let example = example.replace(&format!("/run/tandem/{DISK}"), &stem_of(address)?);
    let domain = write_domain(&Image::build(cluster.dir())?, &example)?;
    host.virsh(&format!("create {domain} --paused"))?;
    wait_for("its ticket", || host.virsh("metadata example urn:tandem:libvirt:ticket:1 --live"))
        .map(drop)
}

/// Writes the running guest's definition with the new address, and returns its path.
pub fn moved(
    cluster: &Cluster,
    host: &Libvirtd,
    old: &Attachment,
    new: &Attachment,
) -> Result<String> {
    let (xml, path) =
        (host.virsh("dumpxml example --migratable")?, cluster.dir().join("moved.xml"));
    fs::write(&path, xml.replace(&stem_of(old)?, &stem_of(new)?))?;
    Ok(path.display().to_string())
}

/// Leaves a guest paused at both ends, as a switch-over does whose last answer is lost. Returns the copy's address.
pub fn leave_at_both_ends(
    cluster: &Cluster,
    [h1, h2]: [&Libvirtd; 2],
    example: &str,
) -> Result<Attachment> {
    let (old, dir) = (cluster.attach(DISK, "h1")?, cluster.dir().display());
    start_paused(cluster, h1, example, &old)?;
    let new = cluster.json(&["disk", "migrate", DISK, "--to", "h2", "--from", &old.nbd])?;
    let moved = moved(cluster, h1, &old, &new)?;
    h1.virsh(&format!("snapshot-create-as example copy --memspec {dir}/memory --no-metadata"))?;
    // To the hook this is an arrival.
    h2.virsh_unheard("restore", &format!("restore {dir}/memory --xml {moved} --paused"))?;
    Ok(new)
}

#[test]
fn a_save_at_the_source_shuts_the_copy_out() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
    let old = cluster.attach(DISK, "h1")?;
    start_paused(&cluster, &h1, NBD_EXAMPLE, &old)?;
    let new = cluster.migrate(DISK, "h2")?;
    // The guest is admitted at h2, and its migration then fails.
    h2.add_hook("zz", "[ $2 != started ]")?;
    let flags = format!("--live --xml {}", moved(&cluster, &h1, &old, &new)?);
    assert!(h1.migrate_with(&flags, &h2).is_err());
    assert_eq!(cluster.json::<serde_json::Value>(&["disk", "show", DISK])?["migrating_to"], "h2");

    h1.virsh("save example /run/saved")?;
    let written = Client::connect(&new.nbd, TIMEOUT).and_then(|mut it| it.write(0, &[1; 512]));
    ensure!(written.is_err(), "the copy has taken the disk");
    expect_settled_at(&cluster, "h1")?;
    h1.virsh("restore /run/saved").map(drop)
}

#[test]
fn a_guest_does_not_migrate_to_an_address_that_has_ended() -> Result<()> {
    for example in [NBD_EXAMPLE.to_owned(), crate::nova::with_metadata(NBD_EXAMPLE)] {
        let cluster = cluster_with_disk()?;
        let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
        let old = cluster.attach(DISK, "h1")?;
        start_paused(&cluster, &h1, &example, &old)?;
        let flags = || -> Result<String> {
            let new = cluster.migrate(DISK, "h2")?;
            Ok(format!("--live --xml {}", moved(&cluster, &h1, &old, &new)?))
        };
        let ended = flags()?;
        cluster.run(&["disk", "migrate", DISK, "--abort"])?;
        ensure!(h1.migrate_with(&ended, &h2).is_err(), "it has arrived without its disk");

        h1.migrate_with(&flags()?, &h2)?;
        h2.virsh("resume example")?;
        h2.expect_work()?;
    }
    Ok(())
}

#[test]
fn a_guest_is_not_restored_at_an_address_that_has_ended() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
    let (old, dir) = (cluster.attach(DISK, "h1")?, cluster.dir().display());
    start_paused(&cluster, &h1, NBD_EXAMPLE, &old)?;
    let moved = moved(&cluster, &h1, &old, &cluster.migrate(DISK, "h2")?)?;
    h1.virsh(&format!("save example {dir}/saved --xml {moved}"))?;
    cluster.run(&["disk", "migrate", DISK, "--abort"])?;
    ensure!(h2.virsh(&format!("restore {dir}/saved")).is_err(), "it runs without its disk");
    Ok(())
}

/// Starts a guest at h1 as 0.4.0's hook did, which gave it a ticket and left its disk alone.
fn start_unchecked(cluster: &Cluster, h1: &Libvirtd, address: &Attachment) -> Result<()> {
    h1.add_hook("tandem", "")?;
    let ticket =
        "<metadata><t:ticket xmlns:t='urn:tandem:libvirt:ticket:1'>1</t:ticket></metadata>";
    start_paused(cluster, h1, &NBD_EXAMPLE.replace("</name>", &format!("</name>{ticket}")), address)
}

#[test]
fn a_guest_that_an_earlier_hook_passed_by_needs_vouching_to_migrate_only_past_a_void_ticket()
-> Result<()> {
    for has_had_ticket in [false, true] {
        let cluster = cluster_with_disk()?;
        let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
        let first = cluster.attach(DISK, "h2")?;
        if has_had_ticket {
            start_paused(&cluster, &h2, NBD_EXAMPLE, &first)?;
            h2.virsh("destroy example")?;
        }
        let old = cluster.force_attach(DISK, "h1")?;
        start_unchecked(&cluster, &h1, &old)?;
        let new = cluster.migrate(DISK, "h2")?;
        let flags = format!("--live --xml {}", moved(&cluster, &h1, &old, &new)?);
        if has_had_ticket {
            let refusal = h1.migrate_with(&flags, &h2).err().context("it came unchecked")?;
            ensure!(format!("{refusal:#}").contains("present guest"), "{refusal:#}");
            cluster.run(&["disk", "migrate", DISK, "--to", "h2", "--from", &old.nbd])?;
        }
        h1.migrate_with(&flags, &h2)?;
        cluster.finish_migration(DISK)?;
        h2.virsh("resume example")?;
        h2.expect_work()?;

        h2.virsh("save example /run/saved")?;
        Client::connect(&new.nbd, TIMEOUT)?.write(100 << 20, &[1; 512])?;
        let refusal = h2.virsh("restore /run/saved").err().context("it is still unchecked")?;
        ensure!(format!("{refusal:#}").contains("present guest"), "{refusal:#}");
    }
    Ok(())
}

#[test]
fn a_guest_that_an_earlier_hook_passed_by_does_not_migrate_once_it_is_forced_out() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
    let old = cluster.attach(DISK, "h1")?;
    start_unchecked(&cluster, &h1, &old)?;
    for taker in ["h3", "h2"] {
        let taken = cluster.force_attach(DISK, taker)?;
        let new = if taker == "h2" { taken } else { cluster.migrate(DISK, "h2")? };
        let flags = format!("--live --xml {}", moved(&cluster, &h1, &old, &new)?);
        let refusal = h1.migrate_with(&flags, &h2).err().context("the old guest was let in")?;
        ensure!(format!("{refusal:#}").contains("force"), "{refusal:#}");
    }
    Ok(())
}
