//! Faults in etcd and the array, and in everything at once.

use std::time::Duration;

use anyhow::{Result, ensure};
use tandem_cluster::harness::VolumeFault;

use super::owner::{carries_on, dirty_disk};
use crate::check::Check::{NothingAcknowledgedIsLost, ReadsAreLatest};
use crate::history::{Op, SECTOR_BYTES};
use crate::trial::proofs::MARKER;
use crate::trial::{DISK_SECTORS, Trial};

const EVERYTHING: &[&str] = &["h1", "h2", "h3", "etcd", "array"];

/// Reads and writes go on for longer than any lease, and through a mirror's death.
pub fn etcd_down(trial: &mut Trial) -> Result<()> {
    const OUTLASTS_LEASES: Duration = Duration::from_secs(4);
    let disk = dirty_disk(trial)?;
    let mirror = trial.mirror(disk)?;
    trial.kill(&["etcd"])?;
    trial.progress(disk)?;
    trial.vm(disk).quiesce()?;
    std::thread::sleep(OUTLASTS_LEASES);
    trial.vm(disk).run();
    trial.progress(disk)?;
    trial.kill(&[&mirror])?;
    trial.progress(disk)?;
    carries_on(trial, disk)?;
    trial.drain(disk)
}

/// It dies in mid-destage, and writes are still acknowledged while it is away.
pub fn array_restarted(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    for _ in 0..2 {
        let before = trial.dirty(disk)?.array_writes;
        trial.wait_for_disk(disk, "to be destaging", |view| view.array_writes > before)?;
        trial.kill(&["array"])?;
        trial.mark(disk)?;
        trial.dawdle(Duration::from_secs(1));
        carries_on(trial, disk)?;
    }
    trial.drain(disk)
}

/// One sector cannot be read until it is overwritten, and another cannot be written.
pub fn array_has_bad_sectors(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    let last = DISK_SECTORS - 1..DISK_SECTORS;
    trial.spoil_volume(disk, VolumeFault::Unreadable(last.start))?;
    let read_last = |trial: &Trial| trial.cover(disk, Op::Read(ReadsAreLatest), last.clone());
    ensure!(read_last(trial)?.rejected == 1, "the bad sector was read");
    trial.cover(disk, Op::Write, last.clone())?;
    trial.drain(disk)?;

    trial.spoil_volume(disk, VolumeFault::Unwritable(MARKER.start))?;
    trial.mark(disk)?;
    trial.progress(disk)?;
    trial.vm(disk).quiesce()?;
    trial.wait_for_disk(disk, "to drain all but one block, and say why", |view| {
        let says_why = view.detail.as_ref().is_some_and(|it| it.contains("medium error"));
        says_why && view.dirty_bytes == Some((MARKER.end - MARKER.start) * SECTOR_BYTES)
    })?;
    trial.destroy(&["h1"])?;
    trial.take_over(disk, "h2", NothingAcknowledgedIsLost)?;
    ensure!(read_last(trial)?.rejected == 0, "overwriting did not heal the bad sector");
    Ok(())
}

/// The connection stays up, so only a deadline can tell.
pub fn array_loses_commands(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.spoil_volume(disk, VolumeFault::LoseCommands(2))?;
    trial.drain(disk)?;
    carries_on(trial, disk)
}

pub fn everything_killed(trial: &mut Trial) -> Result<()> {
    let disks = [dirty_disk(trial)?, trial.add_disk("h2", &[])?];
    disks.iter().try_for_each(|disk| trial.dirty(*disk).map(drop))?;
    trial.kill(EVERYTHING)?;
    disks.iter().try_for_each(|disk| carries_on(trial, *disk))
}

/// Nobody is left who was running when the owner lost its flash.
pub fn everything_killed_owner_wiped(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.kill(EVERYTHING)?;
    trial.wipe("h1")?;
    carries_on(trial, disk)
}
