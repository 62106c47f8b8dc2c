//! Which disks a group's backups cover, as QEMUs plug disks in and out without any hook.

mod idle_qemu;

use std::io::{BufRead, BufReader, Write};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tandem_cluster::harness::{Cluster, KillOnDrop, wait_for};

use crate::idle_qemu::qemu_with;

const BOTH: [&str; 2] = ["root", "vol"];

/// The guest `alice` runs on h1 with its group's `root`. The disk `vol` is attached there too.
fn running_guest() -> Result<(Cluster, KillOnDrop)> {
    let cluster =
        Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).hosts(3).flash_size("32M").up()?;
    BOTH.iter().try_for_each(|name| cluster.create_disk(name, "8M"))?;
    cluster.run(&["disk", "set", "root", "--group", "alice"])?;
    cluster.attach("vol", "h1")?;
    let qemu = qemu_with(Some("alice"), &cluster.attach("root", "h1")?.nbd)?;
    Ok((cluster, qemu))
}

fn guest_with_plugged_disk() -> Result<(Cluster, KillOnDrop)> {
    let (cluster, mut qemu) = running_guest()?;
    plug(&mut qemu, &cluster.attach("vol", "h1")?.nbd)?;
    wait_for_last_guest(&cluster, Some("alice"))?;
    Ok((cluster, qemu))
}

fn tell(qemu: &mut KillOnDrop, command: &str, arguments: Value) -> Result<()> {
    let command = json!({"execute": command, "arguments": arguments});
    write!(qemu.0.stdin.as_mut().context("no pipe")?, "{command}")?;
    let mut answers = BufReader::new(qemu.0.stdout.as_mut().context("no pipe")?).lines();
    let answer = answers.next().context("QEMU has exited")??;
    ensure!(answer.contains("return"), "{answer}");
    Ok(())
}

fn plug(qemu: &mut KillOnDrop, uri: &str) -> Result<()> {
    let server = json!({"type": "unix", "path": uri.split("socket=").last()});
    let node = json!({"driver": "nbd", "node-name": "vol", "export": "vol", "server": server});
    tell(qemu, "blockdev-add", node)
}

fn unplug(qemu: &mut KillOnDrop) -> Result<()> {
    tell(qemu, "blockdev-del", json!({"node-name": "vol"}))
}

fn wait_for_last_guest(cluster: &Cluster, guest: Option<&str>) -> Result<()> {
    wait_for("etcd to say whose the disk is", || {
        ensure!(cluster.entry("vol")?.last_guest() == guest);
        Ok(())
    })
}

fn covered(cluster: &Cluster) -> Result<Vec<String>> {
    let checkpoint = ["disk", "checkpoint", "--group", "alice", "--job", "a"];
    let made: Value = cluster.json(&checkpoint)?;
    cluster.run(&[&checkpoint[..], &["--release"]].concat())?;
    Ok(made["disks"].as_object().context("it lists no disks")?.keys().cloned().collect())
}

fn check_refused(cluster: &Cluster, advice: &str) {
    let error = format!("{:#}", covered(cluster).expect_err("the guest's disks are not known"));
    assert!(error.contains(advice), "{error}");
}

/// Kills the guest's host, and has its disks spread over the others.
fn fail_over(cluster: &Cluster, qemu: KillOnDrop) -> Result<()> {
    cluster.kill("h1")?;
    drop(qemu);
    cluster.run(&["host", "failover", "h1"]).map(drop)
}

#[test]
fn a_plugged_disk_stays_with_its_group_when_its_host_dies() -> Result<()> {
    let (cluster, qemu) = guest_with_plugged_disk()?;
    fail_over(&cluster, qemu)?;
    assert_eq!(covered(&cluster)?, BOTH);
    Ok(())
}

fn guest_with_shared_disk() -> Result<(Cluster, KillOnDrop)> {
    let (cluster, mut qemu) = running_guest()?;
    cluster.run(&["disk", "set", "vol", "--shared"])?;
    plug(&mut qemu, &cluster.attach("vol", "h1")?.nbd)?;
    wait_for_last_guest(&cluster, Some("alice"))?;
    Ok((cluster, qemu))
}

#[test]
fn so_does_one_that_is_shared() -> Result<()> {
    let (cluster, qemu) = guest_with_shared_disk()?;
    fail_over(&cluster, qemu)?;
    assert_eq!(covered(&cluster)?, BOTH);
    Ok(())
}

#[test]
fn guests_that_share_a_disk_fail_over_to_one_host() -> Result<()> {
    let (cluster, qemu) = guest_with_shared_disk()?;
    cluster.create_disk("bobs", "8M")?;
    cluster.run(&["disk", "set", "bobs", "--group", "bob"])?;
    let mut bob = qemu_with(Some("bob"), &cluster.attach("bobs", "h1")?.nbd)?;
    plug(&mut bob, &cluster.attach("vol", "h1")?.nbd)?;
    wait_for("the disk to name both", || {
        ensure!(cluster.entry("vol")?.last_guests().eq(["alice", "bob"]));
        Ok(())
    })?;
    drop(bob);
    fail_over(&cluster, qemu)?;
    assert_eq!(covered(&cluster)?, BOTH);
    cluster.run(&["disk", "checkpoint", "--group", "bob", "--job", "b"]).map(drop)
}

#[test]
fn so_does_one_whose_host_dies_in_its_migration() -> Result<()> {
    let (cluster, qemu) = guest_with_plugged_disk()?;
    BOTH.iter().try_for_each(|name| cluster.migrate(name, "h3").map(drop))?;
    fail_over(&cluster, qemu)?;
    assert_eq!(covered(&cluster)?, BOTH);
    Ok(())
}

#[test]
fn an_unplugged_disk_leaves_the_backups_for_good() -> Result<()> {
    let (cluster, mut qemu) = guest_with_plugged_disk()?;
    unplug(&mut qemu)?;
    wait_for_last_guest(&cluster, None)?;
    assert_eq!(covered(&cluster)?, ["root"]);
    fail_over(&cluster, qemu)?;
    assert_eq!(covered(&cluster)?, ["root"]);
    Ok(())
}

#[test]
fn a_hot_plug_does_not_wait_for_etcd_and_outlasts_its_loss() -> Result<()> {
    let (cluster, mut qemu) = running_guest()?;
    let uri = cluster.attach("vol", "h1")?.nbd;
    cluster.kill("etcd")?;
    plug(&mut qemu, &uri)?;
    cluster.start("etcd")?;
    wait_for_last_guest(&cluster, Some("alice"))?;
    assert_eq!(covered(&cluster)?, BOTH);
    drop(qemu);

    lose_etcd(&cluster)?;
    assert_eq!(covered(&cluster)?, BOTH);
    Ok(())
}

fn lose_etcd(cluster: &Cluster) -> Result<()> {
    cluster.kill("etcd")?;
    cluster.replace_etcd_data(None)?;
    cluster.start("etcd")?;
    wait_for("the recovery", || cluster.run(&["recover", "--yes"])).map(drop)
}

#[test]
fn a_stopped_guests_shared_disk_outlasts_the_loss_of_etcd() -> Result<()> {
    let (cluster, qemu) = guest_with_shared_disk()?;
    drop(qemu);
    assert_eq!(covered(&cluster)?, BOTH);
    lose_etcd(&cluster)?;
    assert_eq!(covered(&cluster)?, BOTH);
    Ok(())
}

#[test]
fn a_shared_disk_leaves_the_backups_as_soon_as_it_is_unplugged() -> Result<()> {
    let (cluster, mut qemu) = guest_with_shared_disk()?;
    let _nameless = qemu_with(None, &cluster.attach("vol", "h1")?.nbd)?;
    unplug(&mut qemu)?;
    assert_eq!(covered(&cluster)?, ["root"]);
    wait_for_last_guest(&cluster, None)?;
    drop(qemu);
    assert_eq!(covered(&cluster)?, ["root"]);
    Ok(())
}

#[test]
fn a_shared_disk_that_was_given_to_a_guest_stays_its_own_while_no_proxy_is_connected() -> Result<()>
{
    let (cluster, _qemu) = running_guest()?;
    cluster.run(&["disk", "set", "vol", "--shared"])?;
    // This is what `disk attach --guest` stores, for a guest that the hook has started.
    wait_for("the entry", || cluster.edit_entry("vol", |it| _ = it.name_guest("alice", |_| {})))?;
    assert_eq!(covered(&cluster)?, BOTH);
    cluster.run(&["disk", "detach", "vol"])?;
    assert_eq!(covered(&cluster)?, ["root"]);
    Ok(())
}

#[test]
fn a_shared_disk_leaves_a_stopped_guests_backups_when_it_is_detached() -> Result<()> {
    let (cluster, qemu) = guest_with_shared_disk()?;
    drop(qemu);
    wait_for("QEMU's exit to be seen", || cluster.run(&["disk", "detach", "vol"]))?;
    cluster.attach("vol", "h1")?;
    assert_eq!(covered(&cluster)?, ["root"]);
    Ok(())
}

#[test]
fn a_stopped_guest_that_a_shared_disk_had_no_room_to_name_is_refused() -> Result<()> {
    let (cluster, mut qemu) = running_guest()?;
    cluster.run(&["disk", "set", "vol", "--shared"])?;
    let uri = cluster.attach("vol", "h1")?.nbd;
    let wait_for_name = |name: &str| {
        wait_for("the disk to name its guest", || {
            cluster.entry("vol")?.use_by(name).map(drop).context("it does not")
        })
    };
    for name in (0..32).map(|it| format!("guest-{it}")) {
        let _other = qemu_with(Some(&name), &uri)?;
        wait_for_name(&name)?;
    }
    plug(&mut qemu, &uri)?;
    wait_for_name("")?;
    assert_eq!(covered(&cluster)?, BOTH);
    drop(qemu);
    check_refused(&cluster, "it is not known whether vol");
    lose_etcd(&cluster)?;
    check_refused(&cluster, "it is not known whether vol");
    Ok(())
}

#[test]
fn a_group_that_has_been_parted_from_its_plugged_disk_says_so() -> Result<()> {
    let (cluster, qemu) = guest_with_plugged_disk()?;
    drop(qemu);
    let root = cluster.force_attach("root", "h2")?;
    check_refused(&cluster, "vol, which is on h1");

    let qemu = qemu_with(Some("alice"), &root.nbd)?;
    wait_for_last_guest(&cluster, None)?;
    drop(qemu);
    assert_eq!(covered(&cluster)?, ["root"]);
    Ok(())
}

#[test]
fn a_member_that_another_guest_has_opened_is_not_copied() -> Result<()> {
    let (cluster, mut qemu) = guest_with_plugged_disk()?;
    cluster.run(&["disk", "set", "vol", "--group", "alice"])?;
    unplug(&mut qemu)?;
    let _bob = qemu_with(Some("bob"), &cluster.attach("vol", "h1")?.nbd)?;
    wait_for_last_guest(&cluster, Some("bob"))?;
    check_refused(&cluster, "tandem disk set vol --group GUEST");
    cluster.run(&["disk", "set", "vol", "--group", "bob"])?;
    assert_eq!(covered(&cluster)?, ["root"]);
    Ok(())
}

#[test]
fn a_disk_that_is_taken_out_of_a_stopped_guests_group_leaves_its_backups() -> Result<()> {
    let (cluster, qemu) = guest_with_plugged_disk()?;
    for group in ["alice", ""] {
        cluster.run(&["disk", "set", "vol", "--group", group])?;
    }
    drop(qemu);
    assert_eq!(covered(&cluster)?, BOTH, "the guest still had it open");
    for group in ["alice", ""] {
        cluster.run(&["disk", "set", "vol", "--group", group])?;
    }
    assert_eq!(covered(&cluster)?, ["root"]);
    Ok(())
}

#[test]
fn a_disk_that_is_given_anothers_group_while_it_is_open_leaves_with_the_guests_stop() -> Result<()>
{
    let (cluster, qemu) = guest_with_plugged_disk()?;
    cluster.run(&["disk", "set", "vol", "--group", "bob"])?;
    assert_eq!(covered(&cluster)?, BOTH, "the guest still has it open");
    drop(qemu);
    assert_eq!(covered(&cluster)?, ["root"]);
    cluster.run(&["disk", "set", "vol", "--group", ""])?;
    assert_eq!(covered(&cluster)?, ["root"]);
    Ok(())
}

#[test]
fn a_disk_that_is_still_in_a_former_guests_group_belongs_to_the_guest_that_plugs_it_in()
-> Result<()> {
    let (cluster, mut qemu) = running_guest()?;
    cluster.run(&["disk", "set", "vol", "--group", "former"])?;
    plug(&mut qemu, &cluster.attach("vol", "h1")?.nbd)?;
    wait_for_last_guest(&cluster, Some("alice"))?;
    drop(qemu);
    assert_eq!(covered(&cluster)?, BOTH);
    Ok(())
}

#[test]
fn still_open_a_hot_plug_that_etcd_never_hears_of_is_lost_with_its_host() -> Result<()> {
    let (cluster, mut qemu) = running_guest()?;
    let uri = cluster.attach("vol", "h1")?.nbd;
    cluster.kill("etcd")?;
    plug(&mut qemu, &uri)?;
    cluster.kill("h1")?;
    drop(qemu);
    cluster.start("etcd")?;
    cluster.run(&["host", "failover", "h1", "--to", "h2"])?;
    assert_eq!(covered(&cluster)?, ["root"], "the bug is fixed");
    Ok(())
}
