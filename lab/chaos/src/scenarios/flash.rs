//! Flash that fails or hangs while its host lives.

use anyhow::{Result, ensure};
use tandem_cluster::harness::FileMode;

use super::mirror::owner_can_go;
use crate::check::Check::NothingAcknowledgedIsLost as NothingLost;
use crate::history::Op;
use crate::trial::proofs::MARKER;
use crate::trial::{DiskId, Trial};

/// A disk on h1 with plenty to lose, in a cluster where every host's flash can be made to fail.
fn dirty_disk(trial: &mut Trial) -> Result<DiskId> {
    for host in trial.cluster.hosts() {
        trial.restart_on_faulty_flash(&host, FileMode::Working)?;
    }
    super::owner::dirty_disk(trial)
}

/// The array is down, so only repair can make the owner dispensable. The mirror's flash is wiped
/// with the owner's, so that nothing can come from it either.
pub fn mirror_fails(trial: &mut Trial, mode: FileMode) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.kill(&["array"])?;
    let mirror = replace_failed_mirror(trial, disk, mode)?;
    mirror_and_owner_can_go(trial, disk, &mirror)
}

/// A new mirror counts only once the superblock names it, so the slow array stays up until one does.
pub fn only_mirror_hangs(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    let mirror = replace_failed_mirror(trial, disk, FileMode::Hung)?;
    trial.kill(&["array"])?;
    trial.mark(disk)?;
    mirror_and_owner_can_go(trial, disk, &mirror)
}

/// With the array down, the new mirror cannot count and writes wait. Repair must use it all the same,
/// since nothing else can save the older data. The superblock names only the two hosts that are then
/// lost, so the takeover needs them retired.
pub fn only_mirror_hangs_without_array(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.kill(&["array"])?;
    let mirror = drop_failed_mirror(trial, disk, FileMode::Hung)?;
    ensure!(trial.protected(disk)?.dirty_bytes > Some(0), "there was nothing to repair");
    let relay = trial.cluster.relay_of("h1")?;
    trial.destroy(&[&mirror, "h1"])?;
    // The whole machine is gone. A relay would keep its guest waiting for a daemon that never returns.
    relay.kill()?;
    trial.restart("array")?;
    trial.retire(&mirror)?;
    trial.retire("h1")?;
    let heir = trial.other_host(&[&mirror, "h1"])?;
    trial.take_over(disk, &heir, NothingLost)
}

/// Returns the old mirror, once a write has been acknowledged without it.
fn replace_failed_mirror(trial: &mut Trial, disk: DiskId, mode: FileMode) -> Result<String> {
    let mirror = drop_failed_mirror(trial, disk, mode)?;
    trial.mark(disk)?;
    Ok(mirror)
}

/// Returns the old mirror, once the owner has given it up.
fn drop_failed_mirror(trial: &mut Trial, disk: DiskId, mode: FileMode) -> Result<String> {
    let mirror = trial.mirror(disk)?;
    trial.spoil_flash(&mirror, mode)?;
    trial.wait_for_flash(&mirror, false)?;
    trial.wait_until("the owner to replace its mirror", || {
        trial.cluster.log("h1").is_ok_and(|log| log.contains(&format!("leaving=[{mirror}]")))
    })?;
    Ok(mirror)
}

fn mirror_and_owner_can_go(trial: &mut Trial, disk: DiskId, mirror: &str) -> Result<()> {
    trial.protected(disk)?;
    trial.destroy(&[mirror])?;
    owner_can_go(trial, disk, &[mirror])
}

/// The guests carry on and the disk drains, all without the owner's flash.
fn owner_does_without(trial: &mut Trial, disk: DiskId) -> Result<()> {
    trial.wait_for_flash("h1", false)?;
    trial.read_back(disk, NothingLost)?;
    trial.progress(disk)?;
    trial.drain(disk)
}

/// Its data must then be on two other hosts, so one of those can be destroyed with the owner.
pub fn owner_dies(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.spoil_flash("h1", FileMode::Failing)?;
    owner_does_without(trial, disk)?;
    trial.dirty(disk)?;
    trial.kill(&["array"])?;
    let mirror = trial.mirror(disk)?;
    trial.destroy(&[&mirror])?;
    trial.wait_for_host(&mirror, false)?;
    owner_can_go(trial, disk, &[&mirror])
}

/// The overdue writes land long after their data has been destaged. The flash must count again,
/// and be good enough to restart from.
pub fn owner_hangs_and_returns(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.spoil_flash("h1", FileMode::Hung)?;
    owner_does_without(trial, disk)?;
    trial.mend()?;
    trial.wait_for_flash("h1", true)?;
    trial.wait_for("the owner to write to its flash again", || {
        let copies = trial.copies(disk)?;
        ensure!(copies.iter().any(|host| host == "h1"), "the write is on {copies:?}");
        Ok(())
    })?;
    trial.dirty(disk)?;
    let mirror = trial.mirror(disk)?;
    trial.destroy(&[&mirror])?;
    trial.kill(&["h1"])?;
    super::owner::carries_on(trial, disk)
}

pub fn owner_starts_without(trial: &mut Trial, mode: FileMode) -> Result<()> {
    let disk = super::owner::dirty_disk(trial)?;
    trial.restart_on_faulty_flash("h1", mode)?;
    ensure!(trial.cluster.log("h1")?.contains("starting without flash"), "h1 did not say so");
    owner_does_without(trial, disk)?;
    trial.mend()?;
    trial.dirty(disk)?;
    trial.kill(&["h1"])?;
    super::owner::carries_on(trial, disk)?;
    trial.wait_for_flash("h1", true)
}

/// One bad sector costs neither the write on it nor the device.
pub fn owner_has_a_bad_sector(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.kill(&["array"])?;
    let data = trial.mark(disk)?.data(&(MARKER.start..MARKER.start + 1));
    let at = trial.wait_for("the write to be in its owner's flash", || {
        let found = trial.cluster.find_in_flash("h1", &data)?;
        found.first().copied().ok_or_else(|| anyhow::anyhow!("it is not there"))
    })?;
    trial.spoil_flash("h1", FileMode::BadSector(at))?;
    ensure!(trial.cover(disk, Op::Read(NothingLost), MARKER)?.reads == 1, "it was not read");
    trial.restart("array")?;
    trial.drain(disk)?;
    trial.wait_for_flash("h1", true)
}
