//! No CHAP password is on flash in the clear, and no disk depends on the key that hides it.

use std::fs;

use anyhow::{Result, ensure};
use tandem_cluster::harness::{Cluster, San, TIMEOUT, wait_for, wait_until};
use tandem_guest::Client;

const HOSTS: [&str; 3] = ["h1", "h2", "h3"];
const SECOND_PASSWORD: &str = "the-second-secret";
const DATA: [u8; 4096] = [7; 4096];

/// A disk on h1, whose only write is on flash at two hosts and not on its LUN.
fn dirty_disk(drives: u8) -> Result<(San, Cluster)> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).drives(drives);
    let (san, cluster) = (San::tgt(96 << 20)?, builder.flash_size("64M").set("hold", "1h").up()?);
    add(&san, &cluster)?;
    let uri = cluster.attach("vm", "h1")?.nbd;
    cluster.wait_for_disk("vm", "a mirror", |it| it.holders.len() > 1)?;
    Client::connect(&uri, TIMEOUT)?.write(0, &DATA)?;
    ensure!(!fs::read(san.lun_path())?.starts_with(&DATA));
    Ok((san, cluster))
}

fn add(san: &San, cluster: &Cluster) -> Result<()> {
    let flag = "--allow-preempt-without-abort";
    cluster.run(&["disk", "add", "vm", "--size", "16M", "--volume", &san.uri(), flag]).map(drop)
}

/// Kills everything, and starts it again without the state directories of `keyless`.
fn restart(cluster: &Cluster, keyless: &[&str], loses_etcd: bool) -> Result<()> {
    cluster.kill_together(&["h1", "h2", "h3", "etcd"])?;
    for host in keyless {
        fs::remove_dir_all(cluster.dir().join("state").join(host))?;
    }
    if loses_etcd {
        cluster.replace_etcd_data(None)?;
    }
    ["etcd", "h1", "h2", "h3"].into_iter().try_for_each(|process| cluster.start(process))
}

fn recover(cluster: &Cluster) -> Result<()> {
    wait_for("the recovery", || cluster.run(&["recover", "--yes"])).map(drop)
}

fn check_data(cluster: &Cluster) -> Result<()> {
    let uri = wait_for("the disk", || cluster.attach("vm", "h1"))?.nbd;
    ensure!(Client::connect(&uri, TIMEOUT)?.read(0, 4096)? == DATA);
    Ok(())
}

fn check_flash(cluster: &Cluster) -> Result<()> {
    ensure!(!cluster.find_in_flash("h1", b"iscsi://")?.is_empty(), "the ledger lacks the disk");
    for host in HOSTS {
        for password in [San::PASSWORD, SECOND_PASSWORD] {
            let found = cluster.find_in_flash(host, password.as_bytes())?;
            ensure!(found.is_empty(), "{host} has {password} at {found:?}");
        }
    }
    Ok(())
}

#[test]
fn flash_has_neither_a_disks_password_nor_an_earlier_one_and_a_recovery_needs_none() -> Result<()> {
    let (mut san, cluster) = dirty_disk(2)?;
    check_flash(&cluster)?;
    san.restart_with_password(SECOND_PASSWORD)?;
    add(&san, &cluster)?;
    check_flash(&cluster)?;
    restart(&cluster, &[], true)?;
    recover(&cluster)?;
    check_data(&cluster)?;
    check_flash(&cluster)
}

#[test]
fn hosts_that_have_lost_their_keys_keep_their_records_and_learn_the_password_again() -> Result<()> {
    let (_san, cluster) = dirty_disk(1)?;
    restart(&cluster, &HOSTS, false)?;
    check_data(&cluster)?;
    let plan: serde_json::Value = cluster.json(&["recover"])?;
    ensure!(plan["diagnosis"].is_null(), "{plan}");
    restart(&cluster, &[], true)?;
    recover(&cluster)?;
    check_data(&cluster)?;
    check_flash(&cluster)
}

#[test]
fn one_hosts_key_is_enough_for_a_recovery() -> Result<()> {
    let (_san, cluster) = dirty_disk(1)?;
    let holders = cluster.entry("vm")?.holders;
    restart(&cluster, &[holders[0].host.as_str()], true)?;
    recover(&cluster)?;
    check_data(&cluster)?;
    restart(&cluster, &[holders[1].host.as_str()], true)?;
    recover(&cluster)?;
    check_data(&cluster)
}

#[test]
fn a_recovery_asks_for_a_password_that_no_host_can_decrypt() -> Result<()> {
    let (san, cluster) = dirty_disk(1)?;
    restart(&cluster, &HOSTS, true)?;
    wait_until("a recovery that leaves the disk stopped", || {
        let output = cluster.command(&["recover", "--yes", "--accept-loss", "vm"]).output();
        let advice = "repeat its `disk add` with the password";
        output.is_ok_and(|it| String::from_utf8_lossy(&it.stdout).contains(advice))
            && cluster.entry("vm").is_ok_and(|it| it.stopped.is_some())
    })?;
    add(&san, &cluster)?;
    recover(&cluster)?;
    check_data(&cluster)?;
    check_flash(&cluster)
}

#[test]
fn a_password_that_begins_like_an_encrypted_one_is_encrypted_or_refused() -> Result<()> {
    let (mut san, cluster) = dirty_disk(1)?;
    san.restart_with_password("{encrypted}abcdefghijklmnopqrstuvw")?;
    ensure!(add(&san, &cluster).is_err_and(|it| it.to_string().contains("could not be kept off")));
    san.restart_with_password(&format!("{{encrypted}}{SECOND_PASSWORD}"))?;
    add(&san, &cluster)?;
    check_flash(&cluster)?;
    restart(&cluster, &[], true)?;
    recover(&cluster)?;
    check_data(&cluster)?;
    check_flash(&cluster)
}
