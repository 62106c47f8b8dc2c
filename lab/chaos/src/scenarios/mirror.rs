//! Faults in mirrors. Each story ends by destroying the owner, which shows whether the other
//! copies are real.

use anyhow::{Result, ensure};

use super::owner::dirty_disk;
use crate::check::Check::NothingAcknowledgedIsLost as NothingLost;
use crate::trial::{DiskId, Trial};

/// Destroys the owner as soon as it claims that this would lose nothing. The array has been down
/// since before the fault, so only repair can have made that true.
pub fn owner_can_go(trial: &mut Trial, disk: DiskId, dead: &[&str]) -> Result<()> {
    let owner = trial.host(disk);
    trial.mark(disk)?;
    ensure!(trial.protected(disk)?.dirty_bytes > Some(0), "there was nothing to repair");
    trial.destroy(&[&owner])?;
    trial.restart("array")?;
    let heir = trial.other_host(&[dead, &[&owner]].concat())?;
    trial.take_over(disk, &heir, NothingLost)
}

/// Writes go on while it is dead.
pub fn killed(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    let mirror = trial.mirror(disk)?;
    trial.kill(&[&mirror])?;
    trial.progress(disk)?;
    trial.dirty(disk)?;
    trial.kill(&["array"])?;
    returns(trial, disk, &mirror)
}

/// It comes straight back, as if it still had everything.
pub fn wiped(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.kill(&["array"])?;
    let mirror = trial.mirror(disk)?;
    trial.destroy(&[&mirror])?;
    returns(trial, disk, &mirror)
}

pub fn rolled_back(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    let old = [trial.cluster.snapshot_flash("h2")?, trial.cluster.snapshot_flash("h3")?];
    trial.progress(disk)?;
    trial.kill(&["array"])?;
    let mirror = trial.mirror(disk)?;
    trial.roll_back(&mirror, &old[usize::from(mirror == "h3")])?;
    returns(trial, disk, &mirror)
}

fn returns(trial: &mut Trial, disk: DiskId, mirror: &str) -> Result<()> {
    trial.restart(mirror)?;
    trial.wait_for_host(mirror, true)?;
    owner_can_go(trial, disk, &[])
}

/// The owner dies, its mirror takes over, and then that dies too.
pub fn second_death_after_takeover(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    let mirror = trial.mirror(disk)?;
    trial.destroy(&["h1"])?;
    trial.force_attach(disk, &mirror)?;
    trial.kill(&["array"])?;
    owner_can_go(trial, disk, &["h1"])
}

pub fn second_death_after_repair(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.kill(&["array"])?;
    let mirror = trial.mirror(disk)?;
    trial.destroy(&[&mirror])?;
    trial.wait_for_host(&mirror, false)?;
    owner_can_go(trial, disk, &[&mirror])
}

pub fn three_copies_two_deaths(trial: &mut Trial) -> Result<()> {
    let disk = trial.add_disk("h1", &["--copies", "3"])?;
    trial.dirty(disk)?;
    // Otherwise the write could commit in the journal, or be destaged and freed before it is looked for.
    trial.pause("array")?;
    let copies = trial.copies(disk)?;
    trial.resume("array")?;
    ensure!(copies.len() >= 3, "an acknowledged write is only on {copies:?}");
    let mirror = trial.mirror(disk)?;
    trial.destroy(&["h1", &mirror])?;
    let heir = trial.other_host(&["h1", &mirror])?;
    trial.take_over(disk, &heir, NothingLost)
}

/// Once a mirror is evacuated, it and the owner can go at the same moment.
pub fn evacuate(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    let mirror = trial.mirror(disk)?;
    for _ in 0..2 {
        trial.cluster.run(&["host", "evacuate", &mirror])?;
    }
    ensure!(!trial.copies(disk)?.contains(&mirror), "{mirror} still takes new writes");
    let view = trial.cluster.show(&trial.name(disk))?;
    ensure!(view.dirty_bytes > Some(0), "nothing was dirty: {view:?}");
    trial.destroy(&["h1", &mirror])?;
    let heir = trial.other_host(&["h1", &mirror])?;
    trial.take_over(disk, &heir, NothingLost)
}
