//! A guest's disk moves when its source's libvirt or hook says that it has left, and not otherwise.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tandem_cluster::harness::{Cluster, TIMEOUT, wait_for, wait_until};
use tandem_guest::Client;

use crate::image::Image;
use crate::libvirt::*;
use crate::nova::with_metadata;
use crate::printed::{leave_at_both_ends, moved, start_paused};
use crate::qmp::Qmp;

#[test]
fn a_disk_follows_its_guest_during_post_copy() -> Result<()> {
    write_during_post_copy(cluster_with_disk()?)
}

#[test]
fn a_shared_disk_follows_its_guest_during_post_copy() -> Result<()> {
    write_during_post_copy(cluster_with_shared_disk()?)
}

fn write_during_post_copy(cluster: Cluster) -> Result<()> {
    // libvirt passes no command to a QEMU while that receives a migration, so this has a second monitor.
    let monitor = "<qemu:arg value='-qmp'/><qemu:arg value='unix:/run/qmp,server=on,wait=off'/>";
    let example = NBD_EXAMPLE.replace("virtio-blk-pci,", "virtio-blk-pci,id=root,");
    let example = example.replace("</qemu:commandline>", &format!("{monitor}</qemu:commandline>"));
    let domain = write_domain(&Image::build(cluster.dir())?, &example)?;
    let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
    h1.virsh(&format!("create {domain}"))?;
    h1.expect_work()?;
    h1.virsh("migrate-setspeed example 1")?;
    let write_meanwhile = || {
        wait_for("post-copy to be possible", || {
            ensure!(h1.virsh("domjobinfo example")?.contains("Data processed"));
            h1.virsh("migrate-postcopy example")
        })?;
        wait_for("the guest to run at h2", || expect_state(&h2, "running"))?;
        // The guest's own first write may wait long for its pages.
        let write =
            json!({"command-line": "qemu-io -d root/virtio-backend \"write -P 1 100M 512\""});
        let mut qmp = Qmp::connect(&cluster.dir().join("h2/run/qmp"), || Ok(()))?;
        qmp.call("human-monitor-command", write)?;
        let mut reader = Client::connect(&cluster.migrate(DISK, "h2")?.nbd, TIMEOUT)?;
        ensure!(reader.read(100 << 20, 512)? == [1; 512], "the write has failed");
        expect_state(&h1, "paused (post-copy)")
    };
    std::thread::scope(|scope| {
        let moving =
            scope.spawn(|| h1.migrate_with("--live --postcopy --postcopy-bandwidth 1", &h2));
        let written = write_meanwhile();
        // This fails if the copy has just ended.
        h1.virsh("migrate-setspeed example 4096 --postcopy").ok();
        written.and(moving.join().expect("it does not panic"))
    })?;
    h2.expect_work()
}

/// The guest is paused, so the source's libvirt is never asked, and only the hook's file can tell the daemon.
#[test]
fn a_guest_gets_its_disk_although_the_sources_hook_could_not_reach_etcd() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let domain = write_domain(&Image::build(cluster.dir())?, NBD_EXAMPLE)?;
    let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
    h1.virsh(&format!("create {domain}"))?;
    h1.expect_work()?;
    h1.virsh("suspend example")?;
    h1.virsh("migrate-setspeed example 1")?;
    let cut_etcd = || {
        wait_for("memory to be sent", || {
            ensure!(h1.virsh("domjobinfo example")?.contains("Data processed"));
            Ok(())
        })?;
        cluster.kill("etcd")
    };
    std::thread::scope(|scope| {
        let moving = scope.spawn(|| h1.migrate_to(&h2));
        let cut = cut_etcd();
        h1.virsh("migrate-setspeed example 4096")?;
        cut.and(moving.join().expect("it does not panic"))
    })?;
    cluster.kill("h1")?;
    cluster.start("etcd")?;
    cluster.start("h1")?;
    h2.virsh("resume example")?;
    h2.expect_work()
}

/// Kills etcd just before the source's hook hears that the guest has left.
fn migrate_without_etcd(cluster: &Cluster, [h1, h2]: [&Libvirtd; 2], flags: &str) -> Result<()> {
    let wait = "touch /run/released; until [ -e /run/go ]; do sleep 0.1; done";
    h1.add_hook("aa", &format!("[ $2 != release ] || {{ {wait}; }}"))?;
    std::thread::scope(|scope| {
        let moving = scope.spawn(|| h1.migrate_with(flags, h2));
        let cut = wait_until("the release", || h1.path_of("/run/released").exists())
            .and_then(|()| cluster.kill("etcd"));
        fs::write(h1.path_of("/run/go"), "")?;
        moving.join().expect("it does not panic").and(cut)
    })
}

/// It uses vhost-user, because no guest migrates over NBD while its daemon is down.
#[test]
fn a_guest_gets_its_disk_from_a_source_that_had_not_heard_of_the_migration() -> Result<()> {
    let cluster = cluster_with_disk()?;
    let domain = write_domain(&Image::build(cluster.dir())?, VHOST_USER_EXAMPLE)?;
    let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
    h1.virsh(&format!("create {domain}"))?;
    h1.expect_work()?;
    h1.virsh("suspend example")?;
    cluster.kill("h1")?;
    migrate_without_etcd(&cluster, [&h1, &h2], "--live")?;
    cluster.start("etcd")?;
    cluster.start("h1")?;
    h2.virsh("resume example")?;
    h2.expect_work()
}

/// Its volume has no ticket, so the word names its address.
#[test]
fn a_guest_of_novas_gets_its_volume_from_such_a_source_unless_that_has_had_a_client_since()
-> Result<()> {
    for has_had_client in [false, true] {
        let cluster = cluster_with_disk()?;
        let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
        let old = cluster.attach(DISK, "h1")?;
        start_paused(&cluster, &h1, &with_metadata(VHOST_USER_EXAMPLE), &old)?;
        h1.virsh("resume example")?;
        h1.expect_work()?;
        h1.virsh("suspend example")?;
        cluster.kill("h1")?;
        let moved = moved(&cluster, &h1, &old, &cluster.migrate(DISK, "h2")?)?;
        migrate_without_etcd(&cluster, [&h1, &h2], &format!("--live --xml {moved}"))?;
        cluster.start("etcd")?;
        cluster.start("h1")?;
        if has_had_client {
            let folder = old.vhost_user.as_deref().and_then(Path::parent).context("no socket")?;
            let is_word = |it: fs::DirEntry| it.path().extension() == Some("sent".as_ref());
            let has_word = || anyhow::Ok(fs::read_dir(folder)?.flatten().any(is_word));
            ensure!(has_word()?);
            Client::connect(&old.nbd, TIMEOUT)?.read(0, 512)?;
            ensure!(!has_word()?, "the word would count for that client's migration");
        } else {
            h2.virsh("resume example")?;
            h2.expect_work()?;
        }
    }
    Ok(())
}

#[test]
fn a_copy_gets_the_disk_neither_from_its_sources_death_nor_from_a_fail_over() -> Result<()> {
    fail_over_to_a_copy(cluster_with_disk()?)
}

#[test]
fn a_copy_gets_a_shared_disk_neither_from_its_sources_death_nor_from_a_fail_over() -> Result<()> {
    fail_over_to_a_copy(cluster_with_shared_disk()?)
}

fn fail_over_to_a_copy(cluster: Cluster) -> Result<()> {
    let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
    let copy = leave_at_both_ends(&cluster, [&h1, &h2], &with_metadata(NBD_EXAMPLE))?;
    h2.virsh("resume example")?;
    let is_doubted = |detail: &String| detail.contains("has arrived at another host");
    cluster.wait_for_disk(DISK, "the copy to ask", |it| it.detail.iter().any(is_doubted))?;
    cluster.kill("h1")?;
    cluster.wait_for_disk(DISK, "a caretaker", |it| {
        it.owner.as_deref().is_some_and(|it| it != "h1")
    })?;
    cluster.run(&["host", "failover", "h1"])?;
    let new = cluster.attach(DISK, "h2")?;
    ensure!(new.nbd != copy.nbd, "the copy's address serves the disk");
    ensure!(Client::connect(&new.nbd, TIMEOUT)?.read(0, 16 << 20)? == vec![0; 16 << 20]);
    Ok(())
}

#[test]
fn a_guest_that_boots_at_the_destination_gets_the_disk_of_a_source_without_one() -> Result<()> {
    for is_restarted in [false, true] {
        let cluster = cluster_with_disk()?;
        let (h1, h2) = (Libvirtd::start(&cluster, "h1")?, Libvirtd::start(&cluster, "h2")?);
        let example = with_metadata(NBD_EXAMPLE);
        start_paused(&cluster, &h1, &example, &cluster.attach(DISK, "h1")?)?;
        h1.virsh("destroy example")?;
        if is_restarted {
            cluster.kill("h1")?;
            cluster.start("h1")?;
        }
        start_paused(&cluster, &h2, &example, &cluster.migrate(DISK, "h2")?)?;
        h2.virsh("resume example")?;
        h2.expect_work()?;
        expect_settled_at(&cluster, "h2")?;
    }
    Ok(())
}

fn expect_state(host: &Libvirtd, expected: &str) -> Result<()> {
    let state = host.virsh("domstate example --reason")?;
    ensure!(state.starts_with(expected), "{state}");
    Ok(())
}
