//! Flash that a start would no longer find, while its daemon runs on.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Result, ensure};
use tandem_cluster::harness::{Cluster, TIMEOUT, wait_for};
use tandem_guest::Client;

const TANDEM: &str = env!("CARGO_BIN_EXE_e2e-tandem");
const HOSTS: [&str; 2] = ["h1", "h2"];

/// Two hosts, and a disk on h1 whose first block is ones, on the array too.
fn clean_cluster() -> Result<(Cluster, Client)> {
    let cluster = Cluster::builder(TANDEM).hosts(2).flash_size("32M").set("hold", "1h").up()?;
    cluster.create_disk("vm", "16M")?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    cluster.wait_for_disk("vm", "a mirror", |view| view.holders.len() == 2)?;
    guest.write(0, &[1; 4096])?;
    cluster.drain("vm")?;
    Ok((cluster, guest))
}

/// Zeroes this much at each end.
fn zero_ends(flash: &Path, bytes: u64) -> Result<()> {
    let file = File::options().write(true).open(flash)?;
    for offset in [0, file.metadata()?.len() - bytes] {
        file.write_all_at(&vec![0; bytes as usize], offset)?;
    }
    Ok(file.sync_all()?)
}

fn wait_until_noticed(cluster: &Cluster, hosts: usize) -> Result<()> {
    wait_for("the flash to stop counting", || {
        let status = cluster.run(&["status"])?;
        ensure!(status.matches("a start would not recognise it").count() >= hosts, "{status}");
        Ok(())
    })
}

fn a_later_write_survives_a_restart(damage: fn(&Path) -> Result<()>) -> Result<()> {
    let (cluster, mut guest) = clean_cluster()?;
    HOSTS.iter().try_for_each(|host| damage(&cluster.flash_path(host)?))?;
    wait_until_noticed(&cluster, 2)?;
    guest.write(0, &[2; 4096])?;
    cluster.wait_for_disk("vm", "to be protected", |it| it.underprotected_bytes == Some(0))?;
    cluster.kill_together(&HOSTS)?;
    HOSTS.iter().try_for_each(|host| cluster.start(host))?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    ensure!(guest.read(0, 4096)? == [2; 4096][..], "the write is gone");
    Ok(())
}

#[test]
fn flash_without_superblocks_stops_counting() -> Result<()> {
    a_later_write_survives_a_restart(|flash| zero_ends(flash, 17 << 10))
}

#[test]
fn a_flash_file_that_was_deleted_stops_counting() -> Result<()> {
    a_later_write_survives_a_restart(|flash| Ok(std::fs::remove_file(flash.canonicalize()?)?))
}

#[test]
fn erased_flash_does_not_come_back_as_intact_and_empty() -> Result<()> {
    let (cluster, mut guest) = clean_cluster()?;
    guest.write(0, &[2; 4096])?;
    cluster.kill_together(&["h1", "array"])?;
    cluster.wipe_flash("h1")?;
    zero_ends(&cluster.flash_path("h2")?, 16 << 20)?;
    wait_for("h2 to notice", || {
        ensure!(cluster.log("h2")?.contains("will join as new flash"));
        Ok(())
    })?;
    cluster.kill("h2")?;
    ["array", "h2", "h1"].iter().try_for_each(|name| cluster.start(name))?;
    cluster.wait_for_disk("vm", "to say so", |view| view.state == "lost").map(drop)
}

#[test]
fn flash_whose_erasure_was_cut_short_does_not_pass_for_intact() -> Result<()> {
    let (cluster, mut guest) = clean_cluster()?;
    guest.write(0, &[2; 4096])?;
    cluster.kill_together(&["h1", "h2", "array"])?;
    cluster.wipe_flash("h1")?;
    let flash = File::options().write(true).open(cluster.flash_path("h2")?)?;
    flash.write_all_at(&vec![0; 16 << 20], 0)?;
    flash.sync_all()?;
    ["array", "h2", "h1"].iter().try_for_each(|name| cluster.start(name))?;
    cluster.wait_for_disk("vm", "to say so", |view| view.state == "lost").map(drop)
}

/// Zeroes half of the segments, and spares the superblocks, the guards and the ledger.
fn zero_middle(flash: &Path) -> Result<()> {
    let file = File::options().write(true).open(flash)?;
    file.write_all_at(&vec![0; 16 << 20], 64 << 10)?;
    Ok(file.sync_all()?)
}

#[test]
fn flash_that_was_erased_in_its_middle_does_not_pass_for_intact() -> Result<()> {
    let (cluster, mut guest) = clean_cluster()?;
    guest.write(0, &[2; 4096])?;
    cluster.kill_together(&["h1", "h2", "array"])?;
    cluster.wipe_flash("h1")?;
    zero_middle(&cluster.flash_path("h2")?)?;
    ["array", "h2", "h1"].iter().try_for_each(|name| cluster.start(name))?;
    cluster.wait_for_disk("vm", "to say so", |view| view.state == "lost").map(drop)
}

#[test]
fn flash_that_was_erased_in_its_middle_stops_counting() -> Result<()> {
    a_later_write_survives_a_restart(zero_middle)
}

#[test]
fn one_erased_segment_does_not_pass_for_an_unused_one() -> Result<()> {
    const SEGMENT_BYTES: u64 = 128 << 10;
    let (cluster, mut guest) = clean_cluster()?;
    guest.write(0, &[2; 4096])?;
    cluster.kill_together(&["h1", "h2", "array"])?;
    cluster.wipe_flash("h1")?;
    let flash = File::options().write(true).open(cluster.flash_path("h2")?)?;
    for at in cluster.find_in_flash("h2", &[2; 512])? {
        let start = at - (at - (64 << 10)) % SEGMENT_BYTES;
        flash.write_all_at(&vec![0; SEGMENT_BYTES as usize], start)?;
    }
    ["array", "h2", "h1"].iter().try_for_each(|name| cluster.start(name))?;
    cluster.wait_for_disk("vm", "to say so", |view| view.state == "lost").map(drop)
}
