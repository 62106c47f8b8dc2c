//! A LUN on LIO, with two portals.

use std::time::Duration;

use anyhow::{Result, ensure};
use tandem_cluster::harness::CableFault::{Closed, Cut, Silent};
use tandem_cluster::harness::{Builder, Cable, San, wait_for, wait_until};

use crate::load::{Load, longest_wait};

/// More than the flash holds, so that reads keep missing.
const DISK_BYTES: u64 = 128 << 20;

/// Only a change of path can help, since no command is ever overdue.
#[test]
fn io_moves_to_the_other_portal_however_the_active_one_fails() -> Result<()> {
    fail_the_active_path(crate::cluster().set("array_deadline", "15m"), "write-back", 3).map(drop)
}

#[test]
#[ignore = "it takes minutes, and times requests: run `make paths`"]
fn no_request_waits_over_ten_seconds_through_twenty_failures_of_the_active_portal() -> Result<()> {
    for policy in ["write-back", "write-through"] {
        let longest = fail_the_active_path(crate::cluster(), policy, 20)?;
        println!("{policy}: the longest wait was {longest:.2?}");
        assert!(longest <= Duration::from_secs(10));
    }
    Ok(())
}

/// Returns the longest wait of any request.
fn fail_the_active_path(cluster: Builder, policy: &str, times: usize) -> Result<Duration> {
    let (san, cluster) = (San::lio(DISK_BYTES + (65 << 20))?, cluster.flash_size("64M").up()?);
    let cables = [Cable::new(san.portal())?, Cable::new(san.second_portal())?];
    let (uri, portal) = (san.uri_at(cables[0].address()), cables[1].address().to_string());
    let add = ["disk", "add", "vm", "--size", "128M", "--policy", policy, "--volume", &uri];
    cluster.run(&[&add[..], &["--portal", &portal]].concat())?;
    let load = Load::start(&cluster.attach("vm", "h1")?.nbd, DISK_BYTES)?;

    let active = || {
        let before = cables.each_ref().map(Cable::sent_bytes);
        wait_for("data on one path", || {
            let busy = |n: &usize| cables[*n].sent_bytes() > before[*n] + (1 << 20);
            (0..2).find(busy).ok_or_else(|| anyhow::anyhow!("neither carries any"))
        })
    };
    for fault in [Silent, Cut, Closed].into_iter().cycle().take(times) {
        load.progress()?;
        let failed = active()?;
        cables[failed].fail(fault)?;
        ensure!(active()? != failed, "a path that is {fault:?} carries data");
        load.progress()?;
        // What the path has held back now reaches the target.
        cables[failed].mend();
    }
    let guests = load.stop()?;
    cluster.drain("vm")?;
    let lun = std::fs::read(san.lun_path())?;
    guests.iter().try_for_each(|guest| guest.check(&lun))?;
    Ok(longest_wait(&guests))
}

#[test]
fn a_portal_that_is_added_under_load_carries_it_when_the_first_fails() -> Result<()> {
    let (san, cluster) = (San::lio(DISK_BYTES + (65 << 20))?, crate::cluster());
    let cluster = cluster.set("array_deadline", "15m");
    let (other_san, cluster) = (San::tgt(1 << 20)?, cluster.flash_size("64M").up()?);
    let [first, second] = [Cable::new(san.portal())?, Cable::new(san.second_portal())?];
    let uri = san.uri_at(first.address());
    let through = ["--policy", "write-through"];
    cluster.run(
        &[&["disk", "add", "vm", "--size", "128M", "--volume", &uri][..], &through].concat(),
    )?;
    let load = Load::start(&cluster.attach("vm", "h1")?.nbd, DISK_BYTES)?;
    load.progress()?;

    let [wrong, portal] = [other_san.portal(), second.address()].map(|it| it.to_string());
    let refusal = cluster.refusal(&["disk", "set", "vm", "--portal", &wrong, "--copies", "3"])?;
    assert!(refusal.contains(&wrong), "{refusal}");
    for _ in 0..2 {
        let set: serde_json::Value = cluster.json(&["disk", "set", "vm", "--portal", &portal])?;
        assert_eq!(set["copies"], 2);
    }
    first.fail(Silent)?;
    wait_until("data on the new path", || second.sent_bytes() > 1 << 20)?;
    load.progress()?;
    let guests = load.stop()?;
    cluster.drain("vm")?;
    let lun = std::fs::read(san.lun_path())?;
    guests.iter().try_for_each(|guest| guest.check(&lun))
}

#[test]
fn a_portal_that_is_added_while_a_login_hangs_is_used_at_once() -> Result<()> {
    let (san, cluster) = (San::tgt(DISK_BYTES + (65 << 20))?, crate::cluster());
    let cluster = cluster.set("array_deadline", "15m").flash_size("64M").up()?;
    let [first, second] = [Cable::new(san.portal())?, Cable::new(san.portal())?];
    let uri = san.uri_at(first.address());
    let flags = ["--policy", "write-through", "--allow-preempt-without-abort"];
    cluster
        .run(&[&["disk", "add", "vm", "--size", "128M", "--volume", &uri][..], &flags].concat())?;
    let load = Load::start(&cluster.attach("vm", "h1")?.nbd, DISK_BYTES)?;
    load.progress()?;

    first.fail(Closed)?;
    wait_until("the session's end", || first.connections() == 0)?;
    first.fail(Silent)?;
    wait_until("a login", || first.connections() > 0)?;
    cluster.run(&["disk", "set", "vm", "--portal", &second.address().to_string()])?;
    wait_until("data on the new path", || second.sent_bytes() > 1 << 20)?;
    load.stop().map(drop)
}

#[test]
fn a_portal_of_another_group_is_refused_on_lio_unless_the_disk_has_lost_its_path() -> Result<()> {
    let san = San::lio_with_three_groups(100 << 20)?;
    let (cluster, first) = (crate::cluster().flash_size("64M").up()?, Cable::new(san.portal())?);
    let uri = san.uri_at(first.address());
    let [same, other] = [san.portal(), san.second_portal()].map(|it| it.to_string());
    let add = |portal| ["disk", "add", "vm", "--size", "16M", "--volume", &uri, "--portal", portal];
    let set = ["disk", "set", "vm", "--portal", &other];
    assert!(cluster.refusal(&add(&other))?.contains("another portal group"));
    cluster.run(&add(&same))?;
    cluster.attach("vm", "h1")?;
    cluster.drain("vm")?;
    assert!(cluster.refusal(&set)?.contains("another portal group"));
    first.fail(Closed)?;
    cluster.run(&set).map(drop)
}

/// A new password is given by repeating `disk add`, which must name the portals that the disk has now.
#[test]
fn a_disk_shows_the_portals_that_a_repeated_add_must_name() -> Result<()> {
    let (san, cluster) = (San::tgt(100 << 20)?, crate::cluster().flash_size("64M").up()?);
    let (uri, cable) = (san.uri(), Cable::new(san.portal())?);
    let add =
        ["disk", "add", "vm", "--size", "16M", "--allow-preempt-without-abort", "--volume", &uri];
    cluster.run(&add)?;
    cluster.attach("vm", "h1")?;
    let portal = cable.address().to_string();
    cluster.run(&["disk", "set", "vm", "--portal", &portal])?;
    assert!(cluster.refusal(&add)?.contains("another set of portals"));

    let shown: serde_json::Value = cluster.json(&["disk", "show", "vm"])?;
    assert_eq!(shown["portals"], serde_json::json!([portal]));
    let table = cluster.command(&["disk", "show", "vm"]).output()?.stdout;
    assert!(String::from_utf8(table)?.contains(&portal));
    cluster.run(&[&add[..], &["--portal", &portal]].concat()).map(drop)
}

#[test]
fn a_portal_is_refused_unless_it_shows_the_disks_own_reservation() -> Result<()> {
    let [mut san, mut other] = [San::tgt(100 << 20)?, San::tgt(100 << 20)?];
    san.restart_as(1).and(other.restart_as(1))?;
    let (cluster, first) = (crate::cluster().flash_size("64M").up()?, Cable::new(san.portal())?);
    let uri = san.uri_at(first.address());
    let [right, wrong] = [san.portal(), other.portal()].map(|it| it.to_string());
    let add =
        ["disk", "add", "vm", "--size", "16M", "--allow-preempt-without-abort", "--volume", &uri];
    first.fail(Closed)?;
    cluster.refusal(&[&add[..], &["--portal", &wrong, "--timeout", "5s"]].concat())?;
    first.mend();
    cluster.run(&add)?;

    let set = |portal| ["disk", "set", "vm", "--portal", portal];
    assert!(cluster.refusal(&set(&wrong))?.contains("attach the disk first"));
    cluster.attach("vm", "h1")?;
    cluster.drain("vm")?;
    first.fail(Closed)?;
    assert!(cluster.refusal(&set(&wrong))?.contains(&wrong));
    cluster.run(&set(&right))?;
    cluster.drain("vm")
}
