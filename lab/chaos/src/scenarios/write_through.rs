//! Owners with nowhere to mirror to.

use std::fs::File;

use anyhow::{Result, ensure};
use tandem_protocol::recovery::JournalSuperblock;

use super::owner::dirty_disk;
use crate::check::Check::NothingIsAcknowledgedUnprotected as Protected;
use crate::history::{Op, SECTOR_BYTES};
use crate::trial::proofs::MARKER;
use crate::trial::{DISK_SECTORS, DiskId, Trial};

const PEERS: &[&str] = &["h2", "h3"];

fn writes_through(trial: &Trial, disk: DiskId) -> Result<()> {
    trial.wait_for_disk(disk, "to write through", |view| view.state == "write-through").map(drop)
}

/// Cuts h1 off from its peers, once it has lost etcd. The peers lose etcd too. Otherwise one of them
/// would rightly become caretaker within seconds, and end the write-throughs that the story needs.
fn leave_alone(trial: &mut Trial) -> Result<()> {
    trial.cut("etcd", PEERS)?;
    trial.cut("h1", PEERS)
}

/// The trap: the mirror still has the old data of blocks that were then written through.
pub fn alone_then_destroyed(trial: &mut Trial) -> Result<()> {
    let disk = trial.add_disk("h1", &[])?;
    // Without etcd the watermark stays where it is, so the mirror's records all still count.
    trial.cut("h1", &["etcd"])?;
    trial.mark(disk)?;
    trial.progress(disk)?;
    leave_alone(trial)?;
    trial.mark(disk)?;
    trial.progress(disk)?;
    trial.destroy(&["h1"])?;
    trial.heal()?;
    trial.take_over(disk, "h2", Protected)
}

/// Every peer dies and returns. The owner writes through meanwhile, then mirrors again.
pub fn alone_then_rejoined(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.kill(PEERS)?;
    writes_through(trial, disk)?;
    trial.progress(disk)?;
    trial.mend()?;
    trial.wait_for_disk(disk, "to write back again", |view| view.state == "write-back")?;
    trial.dirty(disk)?;
    trial.destroy(&["h1"])?;
    trial.take_over(disk, "h2", Protected)
}

/// The heir has no peer, so even the takeover must lean on the array. Then the heir is lost too.
pub fn two_hosts(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.destroy(&["h1"])?;
    trial.take_over(disk, "h2", Protected)?;
    trial.protected(disk)?;
    trial.destroy(&["h2"])?;
    trial.restart("h1")?;
    trial.take_over(disk, "h1", Protected)
}

/// The owner's own old flash has the blocks that it then wrote through.
pub fn alone_then_rolled_back(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    let old = trial.cluster.snapshot_flash("h1")?;
    trial.cut("h1", &["etcd"])?;
    leave_alone(trial)?;
    trial.progress(disk)?;
    trial.roll_back("h1", &old)?;
    trial.mend()?;
    trial.read_back(disk, Protected)
}

/// The peers' own disks fill their flash faster than the array empties it.
pub fn mirror_space_full(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    let hogs = [trial.add_disk("h2", &[])?, trial.add_disk("h3", &[])?];
    trial.at_once([disk, hogs[0], hogs[1]], |each| {
        if each != disk {
            return trial.cover(each, Op::Write, 0..DISK_SECTORS).map(drop);
        }
        trial.wait_for_disk(disk, "to run out of space", |view| {
            ["throttled", "write-through"].contains(&view.state.as_str())
        })?;
        trial.progress(disk)
    })?;
    trial.destroy(&["h1"])?;
    trial.take_over(disk, "h2", Protected)
}

/// A journal with no room for a frame: writes over dirty blocks must wait for the watermark.
pub fn full_journal(trial: &mut Trial) -> Result<()> {
    let (name, disk_bytes) = (trial.next_name(), DISK_SECTORS * SECTOR_BYTES);
    trial.cluster.create_disk(&name, &disk_bytes.to_string())?;
    let journal_bytes = JournalSuperblock::BYTES + SECTOR_BYTES;
    trial.cluster.edit_entry(&name, |entry| entry.spec.volume.journal_bytes = journal_bytes)?;
    let (path, size) = (trial.cluster.array_path(&name), disk_bytes + journal_bytes);
    File::options().write(true).open(&path)?.set_len(size)?;
    let disk = trial.adopt_disk("h1")?;
    trial.dirty(disk)?;
    trial.mark(disk)?;
    trial.cut("h1", PEERS)?;
    trial.mark(disk)?;
    trial.progress(disk)?;
    trial.destroy(&["h1"])?;
    trial.heal()?;
    trial.take_over(disk, "h2", Protected)?;
    ensure!(path.metadata()?.len() == size, "something was written past the volume's end");
    Ok(())
}

/// With `--policy write-through`, whatever is acknowledged is already in place on the array.
pub fn policy(trial: &mut Trial) -> Result<()> {
    let disk = trial.add_disk("h1", &["--policy", "write-through"])?;
    for _ in 0..3 {
        trial.progress(disk)?;
        trial.mark(disk)?;
        trial.check_array(disk, Protected)?;
    }
    trial.cover(disk, Op::Zero, MARKER)?;
    trial.destroy(&["h1"])?;
    trial.check_array(disk, Protected)?;
    trial.take_over(disk, "h2", Protected)
}
