//! `disk detach` ends access first, and its drain outlives the command. A paused array holds that drain up.

use std::io::Read;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tandem_cluster::harness::{
    Cluster, FileMode, FlashKind, KillOnDrop, TIMEOUT, run_tool, wait_for, wait_until,
};
use tandem_guest::Client;

const DATA: [u8; 4096] = [7; 4096];

/// A cluster whose disk `vm` has one dirty block on h1, with its guest and that guest's address.
fn dirty_disk() -> Result<(Cluster, Client, String)> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem"));
    let cluster = builder.flash_size("64M").set("hold", "1h").up()?;
    cluster.create_disk("vm", "16M")?;
    let uri = cluster.attach("vm", "h1")?.nbd;
    cluster.wait_for_disk("vm", "a mirror", |it| it.state == "write-back")?;
    let mut guest = Client::connect(&uri, TIMEOUT)?;
    guest.write(0, &DATA)?;
    Ok((cluster, guest, uri))
}

fn wait_until_unattached(cluster: &Cluster) -> Result<()> {
    wait_for("the attachment to end", || {
        let shown: Value = cluster.json(&["disk", "show", "vm"])?;
        ensure!(shown["attached_to"].is_null() && shown["state"] == "draining", "{shown}");
        Ok(())
    })
}

fn check_drains_unasked(cluster: &Cluster) -> Result<()> {
    cluster.wait_for_disk("vm", "the drain", |it| it.state == "detached")?;
    ensure!(std::fs::read(cluster.array_path("vm"))?.starts_with(&DATA));
    Ok(())
}

#[test]
fn a_forced_detach_ends_access_at_once_and_succeeds_only_after_the_drain() -> Result<()> {
    let (cluster, mut guest, _) = dirty_disk()?;
    cluster.pause("array")?;
    let mut detach = KillOnDrop(cluster.command(&["disk", "detach", "vm", "--force"]).spawn()?);
    wait_until("the guest's errors", || guest.write(0, &DATA).is_err())?;
    wait_until_unattached(&cluster)?;
    ensure!(guest.read(0, 4096).is_err() && detach.try_wait()?.is_none());
    ensure!(cluster.refusal(&["disk", "remove", "vm"])?.contains("not on the array"));
    cluster.resume("array")?;
    ensure!(detach.wait()?.success() && cluster.show("vm")?.state == "detached");
    check_drains_unasked(&cluster)
}

#[test]
fn a_detach_that_has_timed_out_goes_on() -> Result<()> {
    let (cluster, guest, _) = dirty_disk()?;
    drop(guest);
    cluster.pause("array")?;
    wait_for("the detach to get that far", || {
        let refusal = cluster.refusal(&["disk", "detach", "vm", "--timeout", "2s"])?;
        ensure!(refusal.contains("vm is in state draining"), "{refusal}");
        Ok(())
    })?;
    cluster.resume("array")?;
    check_drains_unasked(&cluster)
}

#[test]
fn a_detach_that_nobody_waits_for_outlives_its_daemon_and_its_host() -> Result<()> {
    for comes_back in [true, false] {
        let (cluster, mut guest, _) = dirty_disk()?;
        cluster.pause("array")?;
        for _ in 0..2 {
            cluster.run(&["disk", "detach", "vm", "--force", "--no-wait"])?;
            ensure!(guest.write(0, &DATA).is_err() && cluster.show("vm")?.state == "draining");
        }
        cluster.kill("h1")?;
        if comes_back {
            cluster.start("h1")?;
        }
        cluster.resume("array")?;
        check_drains_unasked(&cluster)?;
    }
    Ok(())
}

/// The detach's caller is stopped meanwhile, so that it finds the new attachment only when that is in use.
#[test]
fn a_later_attach_cancels_a_detach_that_is_draining() -> Result<()> {
    let (cluster, mut old_guest, old_uri) = dirty_disk()?;
    let signal = |name, pid: u32| run_tool(Command::new("kill").arg(name).arg(pid.to_string()));
    cluster.pause("array")?;
    let mut command = cluster.command(&["disk", "detach", "vm", "--force"]);
    let mut detach = KillOnDrop(command.stderr(Stdio::piped()).spawn()?);
    wait_until_unattached(&cluster)?;
    signal("-STOP", detach.id())?;
    let _attach = KillOnDrop(cluster.command(&["disk", "attach", "vm", "--host", "h1"]).spawn()?);
    cluster.wait_for_disk("vm", "the attach", |it| it.state == "recovering")?;
    cluster.resume("array")?;
    let uri = cluster.attach("vm", "h1")?.nbd;
    let mut guest = Client::connect(&uri, TIMEOUT)?;

    signal("-CONT", detach.id())?;
    let mut message = String::new();
    detach.stderr.take().context("it is piped")?.read_to_string(&mut message)?;
    ensure!(!detach.wait()?.success() && message.contains("attached again"), "{message}");
    ensure!(uri != old_uri && old_guest.write(0, &[8; 4096]).is_err());
    ensure!(guest.read(0, 4096)? == DATA);
    Ok(guest.write(0, &DATA)?)
}

#[test]
fn a_host_that_has_lost_etcd_serves_no_guest_after_a_forced_detach() -> Result<()> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).netns().up()?;
    cluster.create_disk("vm", "16M")?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    guest.write(0, &DATA)?;
    cluster.cut(&["h1"], &["etcd"])?;
    cluster.run(&["disk", "detach", "vm", "--force", "--no-wait"])?;
    let late = std::thread::spawn(move || guest.write(0, &[8; 4096]));
    check_drains_unasked(&cluster)?;
    cluster.heal()?;
    ensure!(late.join().is_ok_and(|answer| answer.is_err()));
    Ok(())
}

#[test]
fn a_forced_attach_on_the_same_host_ends_access_too() -> Result<()> {
    let (cluster, mut old_guest, old_uri) = dirty_disk()?;
    let uri = cluster.force_attach("vm", "h1")?.nbd;
    ensure!(uri != old_uri && old_guest.write(0, &[8; 4096]).is_err());
    let again = Client::connect(&old_uri, TIMEOUT).and_then(|mut it| it.write(0, &[8; 4096]));
    ensure!(again.is_err() && cluster.attach("vm", "h1")?.nbd == uri);
    ensure!(Client::connect(&uri, TIMEOUT)?.read(0, 4096)? == DATA);
    Ok(())
}

#[test]
fn a_forced_attach_forces_once_although_its_daemon_restarts() -> Result<()> {
    let (cluster, ..) = dirty_disk()?;
    cluster.pause("array")?;
    let mut command = cluster.command(&["disk", "attach", "vm", "--host", "h2", "--force"]);
    let mut attach = KillOnDrop(command.args(["--timeout", "10m"]).spawn()?);
    cluster.wait_for_disk("vm", "the force", |it| it.state == "recovering")?;
    cluster.kill("h2")?;
    cluster.start("h2")?;
    cluster.resume("array")?;
    ensure!(attach.wait()?.success());
    assert_eq!(cluster.entry("vm")?.times_forced, 1);
    Ok(())
}

/// A recovery would bring the attachment back if only etcd knew of its end.
#[test]
fn a_detach_fails_until_a_ledger_has_it() -> Result<()> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem"));
    let cluster = builder.hosts(2).flash_size("64M").up()?;
    cluster.kill("h2")?;
    let flash = cluster.start_on_faulty_flash("h2", FlashKind::File, FileMode::Working)?;
    cluster.wait_until_up("h2")?;
    cluster.create_disk("vm", "16M")?;
    cluster.attach("vm", "h1")?;
    cluster.drain("vm")?;
    cluster.stop("h1")?;
    flash.set(FileMode::Failing);
    for _ in 0..2 {
        let refusal = cluster.refusal(&["disk", "detach", "vm", "--force"])?;
        ensure!(refusal.contains("can record the disk"), "{refusal}");
    }
    cluster.start("h1")?;
    cluster.detach("vm")
}

#[test]
fn a_force_that_is_repeated_after_a_restart_keeps_its_attachment() -> Result<()> {
    let (cluster, ..) = dirty_disk()?;
    let forced = cluster.force_attach("vm", "h2")?;
    cluster.kill("h2")?;
    cluster.start("h2")?;
    ensure!(cluster.force_attach("vm", "h2")? == forced);
    Ok(())
}

#[test]
fn a_forced_detach_goes_around_a_host_that_has_its_lease_but_does_not_answer() -> Result<()> {
    let (cluster, mut guest, _) = dirty_disk()?;
    let deaf = std::net::TcpListener::bind("127.0.0.1:0")?;
    let address = deaf.local_addr()?.to_string();
    cluster.edit_config(|config| config["hosts"]["h1"]["admin"] = address.into())?;
    cluster.force_detach("vm")?;
    ensure!(guest.write(0, &[1; 4096]).is_err());
    ensure!(std::fs::read(cluster.array_path("vm"))?.starts_with(&DATA));
    Ok(())
}
