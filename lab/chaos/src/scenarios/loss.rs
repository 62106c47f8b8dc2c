//! Damage to one copy, which must not show, and to all of them, which must not be hidden.

use anyhow::{Result, ensure};

use super::owner::{carries_on, dirty_disk};
use crate::check::Check::NothingAcknowledgedIsLost as NothingLost;
use crate::history::Op;
use crate::trial::proofs::MARKER;
use crate::trial::{DiskId, Trial};

/// The array is stopped first, so the damaged write is certainly dirty.
pub fn rot_on_owner(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.kill(&["array"])?;
    let write = trial.mark(disk)?;
    ensure!(trial.rot_write("h1", write, MARKER.start)?, "the write is not in its owner's flash");
    ensure!(trial.cover(disk, Op::Read(NothingLost), MARKER)?.reads == 1, "it was not read");
    trial.rot("h1")?;
    carries_on(trial, disk)?;
    trial.drain(disk)?;
    trial.rot("h1")?;
    trial.read_back(disk, NothingLost)
}

/// The mirror then becomes the owner, and must not trust what it has.
pub fn rot_on_mirror(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.kill(&["array"])?;
    let mirror = trial.mirror(disk)?;
    trial.rot(&mirror)?;
    trial.restart("array")?;
    trial.migrate(disk, &mirror)?;
    trial.read_back(disk, NothingLost)
}

fn marker_is_unreadable(trial: &Trial, disk: DiskId) -> Result<()> {
    let counts = trial.cover(disk, Op::Read(NothingLost), MARKER)?;
    ensure!(counts.rejected == 1, "a block with no good copy was read: {counts:?}");
    Ok(())
}

/// The block gives an error, and never the array's older data, until it is written again.
pub fn rot_in_both_copies(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.mark(disk)?;
    trial.drain(disk)?;
    trial.kill(&["array"])?;
    let write = trial.mark(disk)?;
    trial.excuse_read_errors(disk)?;
    let mut damaged = 0;
    for host in trial.cluster.hosts() {
        trial.pause(&host)?;
    }
    for host in trial.cluster.hosts() {
        damaged += u32::from(trial.rot_write(&host, write, MARKER.start)?);
    }
    ensure!(damaged >= 2, "the write was on only {damaged} hosts");
    trial.mend()?;
    marker_is_unreadable(trial, disk)?;
    for _ in 0..5 {
        trial.progress(disk)?;
    }
    marker_is_unreadable(trial, disk)?;
    trial.mark(disk)?;
    trial.drain(disk)
}

/// The disk says that it is lost, serves nothing, and opens only when the loss is accepted.
pub fn both_copies_gone(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    let name = trial.name(disk);
    trial.kill(&["array"])?;
    trial.mark(disk)?;
    let copies = trial.copies(disk)?;
    trial.destroy(&copies.iter().map(String::as_str).collect::<Vec<_>>())?;
    trial.mend()?;
    trial.wait_for_disk(disk, "to be called lost", |view| view.state == "lost")?;
    trial.expect_move(disk)?;
    let message = trial.cluster.refusal(&["disk", "attach", &name, "--host", "h2", "--force"])?;
    ensure!(message.contains("--accept-loss"), "the refusal offers no way on: {message}");
    trial.accept_loss(disk, "h2")
}

/// The owner is gone for good and its mirror has restarted, so its flash may be an old copy.
/// The disk waits, and says for whom, until the operator retires the owner.
pub fn retire(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    let (name, mirror) = (trial.name(disk), trial.mirror(disk)?);
    let relay = trial.cluster.relay_of("h1")?;
    trial.kill(&["h1", &mirror])?;
    // The whole machine is gone. A relay would keep its guest waiting for a daemon that never returns.
    relay.kill()?;
    trial.restart(&mirror)?;
    trial.wait_for("status to say whom the disk waits for", || {
        let shown: serde_json::Value = trial.cluster.json(&["disk", "show", &name])?;
        let names_owner = shown["waiting_for"].to_string().contains("\"h1\"");
        ensure!(shown["state"] == "waiting" && names_owner, "{shown}");
        Ok(())
    })?;
    trial.retire("h1")?;
    trial.retire("h1")?;
    trial.take_over(disk, &mirror, NothingLost)
}
