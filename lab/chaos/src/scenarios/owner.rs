//! Faults in the host that owns a disk.

use std::time::Duration;

use anyhow::{Result, ensure};
use tandem_cluster::harness::{DiskView, TwinFlash};

use crate::check::Check::{
    NothingAcknowledgedIsLost as NothingLost, ReadsAreLatest, StaleOwnerNeverDestages,
};
use crate::history::Op;
use crate::trial::faults::Outage;
use crate::trial::proofs::MARKER;
use crate::trial::{DISK_SECTORS, DiskId, Trial};

/// A disk on h1 with plenty to lose.
pub fn dirty_disk(trial: &mut Trial) -> Result<DiskId> {
    let disk = trial.add_disk("h1", &[])?;
    trial.dirty(disk)?;
    Ok(disk)
}

/// The VM stays where it is, and its old addresses serve again by themselves.
pub fn carries_on(trial: &mut Trial, disk: DiskId) -> Result<()> {
    trial.mend()?;
    trial.read_back(disk, NothingLost)?;
    trial.progress(disk)
}

/// Comes back too, and must not serve the VM that it still has.
pub fn killed(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.kill(&["h1"])?;
    trial.take_over(disk, "h2", NothingLost)?;
    trial.restart("h1")?;
    trial.wait_for_host("h1", true)?;
    trial.drain(disk)
}

pub fn restarted(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    for _ in 0..3 {
        let before = trial.dirty(disk)?.epoch;
        trial.kill(&["h1"])?;
        carries_on(trial, disk)?;
        trial.wait_for_disk(disk, "to be in a new epoch", |view| view.epoch > before)?;
    }
    Ok(())
}

/// An upgrade: every daemon exits in turn and is started again.
pub fn shut_down(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    for host in trial.cluster.hosts() {
        trial.dirty(disk)?;
        trial.shut_down(&host)?;
        carries_on(trial, disk)?;
    }
    Ok(())
}

/// A clean stop keeps the read cache, though a caretaker drains the disk meanwhile. Then the flash
/// goes back to that stop, when every sector has been replaced and another stop has left a token.
pub fn restarts_warm(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.read_back(disk, NothingLost)?;
    trial.shut_down("h1")?;
    let old = trial.cluster.snapshot_flash("h1")?;
    trial.drains_unasked(disk)?;
    carries_on(trial, disk)?;
    let DiskView { read_hits, read_misses, .. } = trial.cluster.show(&trial.name(disk))?;
    let is_warm = read_hits.zip(read_misses).is_some_and(|(hits, misses)| hits >= 9 * misses);
    ensure!(is_warm, "{read_hits:?} reads hit, and {read_misses:?} missed");

    // A crash makes the next stop number its pages afresh, as the first did.
    trial.kill(&["h1"])?;
    carries_on(trial, disk)?;
    ensure!(trial.cover(disk, Op::Write, 0..DISK_SECTORS)?.rejected == 0, "writes were refused");
    trial.drain(disk)?;
    trial.shut_down("h1")?;
    trial.put_back_flash("h1", &old)?;
    carries_on(trial, disk)
}

pub fn wiped(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.destroy(&["h1"])?;
    carries_on(trial, disk)
}

/// The old flash has dirty and clean data that has since been replaced, even on the array.
pub fn rolled_back(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.read_back(disk, NothingLost)?;
    let old = trial.cluster.snapshot_flash("h1")?;
    trial.progress(disk)?;
    trial.drain(disk)?;
    trial.dirty(disk)?;
    trial.roll_back("h1", &old)?;
    carries_on(trial, disk)
}

pub fn cut_off(trial: &mut Trial) -> Result<()> {
    outlived(trial, Outage::Cut)
}

pub fn paused_through_takeover(trial: &mut Trial) -> Result<()> {
    outlived(trial, Outage::Pause)
}

/// The owner is stopped in mid-destage with a warm cache. It wakes after another host has
/// replaced and drained every sector, so anything that it still reads or destages is old.
/// At first it reaches only the array, so nothing but the fence can stop it.
fn outlived(trial: &mut Trial, outage: Outage) -> Result<()> {
    const WHO_COULD_TELL_IT: &[&str] = &["etcd", "h2", "h3"];
    const TIME_TO_DO_HARM: Duration = Duration::from_secs(1);
    let disk = dirty_disk(trial)?;
    trial.read_back(disk, NothingLost)?;
    // The guests' queues will be stuck behind writes. This one asks only for what is in flash.
    let mut reader = trial.vm(disk).connect()?;
    trial.mark(disk)?;
    let before = trial.dirty(disk)?.array_writes;
    trial.wait_for_disk(disk, "to be destaging", |view| view.array_writes > before)?;
    trial.strike("h1", outage)?;
    trial.cut("h1", WHO_COULD_TELL_IT)?;
    trial.force_attach(disk, "h2")?;
    reader.send(&[(Op::Read(ReadsAreLatest), MARKER)])?;
    trial.boot(disk, NothingLost)?;
    trial.vm(disk).quiesce()?;
    ensure!(trial.cover(disk, Op::Write, 0..DISK_SECTORS)?.rejected == 0, "writes were refused");
    trial.drain(disk)?;
    trial.heal()?;
    trial.cut("h1", WHO_COULD_TELL_IT)?;
    trial.resume("h1")?;
    std::thread::sleep(TIME_TO_DO_HARM);
    trial.mend()?;
    reader.settle()?;
    trial.stale_vm_is_refused(disk)?;
    trial.check_array(disk, StaleOwnerNeverDestages)
}

/// A caretaker drains the disk meanwhile, and the VM has only waited.
pub fn returns_from_caretaker(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.pause("h1")?;
    let is_cared_for = |owner: &Option<String>| owner.as_ref().is_some_and(|host| host != "h1");
    trial.wait_for_disk(disk, "to have a caretaker", |view| is_cared_for(&view.owner))?;
    carries_on(trial, disk)
}

/// The operator is wrong about the host being dead, twice. The first VM is still connected when
/// the disk returns to its host.
pub fn forced_out_alive(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    for host in ["h2", "h1"] {
        trial.dirty(disk)?;
        trial.take_over(disk, host, NothingLost)?;
        trial.stale_vm_is_refused(disk)?;
    }
    Ok(())
}

/// The first VM loses its connections with its daemon, and reconnects for ever: once the disk is
/// back on its host, and after that host has lost its flash.
pub fn forced_out_while_down(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.kill(&["h1"])?;
    trial.take_over(disk, "h2", NothingLost)?;
    trial.restart("h1")?;
    trial.migrate(disk, "h1")?;
    trial.stale_vm_reconnects(disk)?;
    trial.protected(disk)?;
    trial.destroy(&["h1"])?;
    carries_on(trial, disk)?;
    trial.stale_vm_reconnects(disk)
}

/// Nobody attaches the disk or asks for anything, and its data reaches the array.
pub fn never_replaced(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.destroy(&["h1"])?;
    trial.drains_unasked(disk)
}

/// A second daemon starts under its name: first while it runs, and then while it is paused.
pub fn has_a_twin(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    for flash in [TwinFlash::Cloned, TwinFlash::Blank] {
        trial.refused_twin("h1", flash)?;
        trial.dirty(disk)?;
        trial.displace("h1", flash)?;
        carries_on(trial, disk)?;
        trial.protected(disk)?;
    }
    Ok(())
}
