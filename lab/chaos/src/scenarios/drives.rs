//! Hosts with several drives. A trial's faults of flash strike only a host's first drive.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::Value;
use tandem_cluster::harness::FileMode;

use super::owner::{carries_on, dirty_disk};
use crate::check::Check::NothingAcknowledgedIsLost as NothingLost;
use crate::trial::{DiskId, Trial};

fn paths(trial: &Trial, host: &str) -> Result<Vec<PathBuf>> {
    Ok(trial.cluster.process(host)?.drives)
}

/// Waits until `host drive list` has `count` drives that satisfy `condition`.
fn wait_for_drives(
    trial: &Trial,
    host: &str,
    count: usize,
    condition: fn(&Value) -> bool,
) -> Result<()> {
    trial.wait_for(&format!("{host}'s drives"), || {
        let list: Value = trial.cluster.json(&["host", "drive", "list", host])?;
        let drives = list["drives"].as_array().into_iter().flatten();
        ensure!(drives.filter(|it| condition(it)).count() == count, "{list}");
        Ok(())
    })
}

fn wait_for_records_on_every_drive(trial: &Trial, host: &str) -> Result<()> {
    let has_records = |it: &Value| it["state"] == "working" && it["held_bytes"].as_u64() > Some(0);
    wait_for_drives(trial, host, paths(trial, host)?.len(), has_records)
}

/// Kills both hosts under load, and wipes all of h2's drives.
fn leave_h1_the_only_copy(trial: &mut Trial, disk: DiskId) -> Result<()> {
    trial.dirty(disk)?;
    trial.kill(&["h1", "h2"])?;
    trial.wipe("h2")?;
    Ok(paths(trial, "h2")?[1..].iter().try_for_each(fs::remove_file)?)
}

fn disk_on_every_drive(trial: &mut Trial) -> Result<DiskId> {
    let disk = dirty_disk(trial)?;
    wait_for_records_on_every_drive(trial, "h1")?;
    Ok(disk)
}

/// The array is down, so only repair onto the mirror's other drives can make the owner dispensable.
pub fn one_fails(trial: &mut Trial, mode: FileMode) -> Result<()> {
    trial.restart_on_faulty_flash("h2", FileMode::Working)?;
    let disk = dirty_disk(trial)?;
    // Without the array, the guest's queue soon holds only misses, and it writes no more.
    wait_for_records_on_every_drive(trial, "h2")?;
    trial.kill(&["array"])?;
    wait_for_records_on_every_drive(trial, "h2")?;
    trial.cluster.run(&["disk", "set", &trial.name(disk), "--write-limit", "100"])?;
    trial.spoil_flash("h2", mode)?;
    wait_for_drives(trial, "h2", 1, |it| it["state"] == "failing")?;
    trial.mark(disk)?;
    ensure!(trial.protected(disk)?.dirty_bytes > Some(0), "there was nothing to repair");
    trial.kill(&["h1"])?;
    trial.restart("array")?;
    trial.take_over(disk, "h2", NothingLost)
}

/// The host takes the drive back unasked, and is then enough by itself.
pub fn one_comes_back(trial: &mut Trial, is_empty: bool) -> Result<()> {
    let disk = disk_on_every_drive(trial)?;
    let older = trial.cluster.snapshot_flash("h1")?;
    trial.drain(disk)?;
    trial.dirty(disk)?;
    match is_empty {
        true => trial.destroy(&["h1"])?,
        false => trial.roll_back("h1", &older)?,
    }
    carries_on(trial, disk)?;
    wait_for_drives(trial, "h1", 0, |it| it["state"] != "working")?;
    wait_for_records_on_every_drive(trial, "h1")?;
    leave_h1_the_only_copy(trial, disk)?;
    carries_on(trial, disk)
}

/// The disk must wait for the drive, which has the only copy of some writes.
pub fn one_is_late(trial: &mut Trial) -> Result<()> {
    let disk = disk_on_every_drive(trial)?;
    leave_h1_the_only_copy(trial, disk)?;
    let path = &paths(trial, "h1")?[1];
    let aside = path.with_extension("aside");
    fs::rename(path, &aside)?;
    // `local start` would make an absent file anew, so the path leads to an absent device.
    symlink("/dev/tandem-chaos-absent/drive", path)?;
    trial.mend()?;
    trial.wait_for_disk(disk, "to wait for the drive", |view| view.state == "waiting")?;
    fs::rename(aside, path)?;
    carries_on(trial, disk)
}

pub fn two_change_paths(trial: &mut Trial) -> Result<()> {
    let disk = disk_on_every_drive(trial)?;
    leave_h1_the_only_copy(trial, disk)?;
    let paths = paths(trial, "h1")?;
    let aside = paths[1].with_extension("aside");
    for (from, to) in [(&paths[1], &aside), (&paths[2], &paths[1]), (&aside, &paths[2])] {
        fs::rename(from, to)?;
    }
    carries_on(trial, disk)
}

/// A new drive is added under load, and an old one is removed and deleted.
pub fn one_is_replaced(trial: &mut Trial) -> Result<()> {
    let disk = disk_on_every_drive(trial)?;
    let old = &paths(trial, "h1")?[1];
    for (verb, path) in [("add", &old.with_extension("new")), ("remove", old)] {
        trial.say(trial.cluster.run(&["host", "drive", verb, "h1", &path.to_string_lossy()])?);
    }
    fs::remove_file(old)?;
    wait_for_records_on_every_drive(trial, "h1")?;
    leave_h1_the_only_copy(trial, disk)?;
    carries_on(trial, disk)
}
