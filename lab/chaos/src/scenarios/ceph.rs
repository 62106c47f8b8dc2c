//! Faults in one of Ceph's daemons.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tandem_cluster::harness::Ceph;
use tandem_protocol::Cause;

use super::owner::{carries_on, dirty_disk};
use crate::check::Check::{
    NothingAcknowledgedIsLost as NothingLost, ReadsAreLatest, StaleOwnerNeverDestages,
};
use crate::history::Op;
use crate::trial::{DISK_SECTORS, DiskId, Trial};

/// The owner's writes wait in a stalled OSD until it reports that. Then the owner is paused too,
/// and both wake only after another host has replaced and drained every sector.
pub fn osd_stalled(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    let client = stall_an_osd(trial, disk)?;
    replace_paused_owner(trial, disk, &client)
}

/// The same, but first the owner restarts, and the stall makes the login that bans its old client overdue.
pub fn osd_stalled_owner_restarted(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    trial.ceph()?.run("ceph osd set nodown")?;
    let client = stall_an_osd(trial, disk)?;
    trial.kill(&["h1"])?;
    trial.restart("h1")?;
    trial.wait_for_disk(disk, "to give up on a login", |view| {
        view.detail.as_ref().is_some_and(|it| it.contains("no answer within"))
    })?;
    trial.ceph()?.run("ceph osd unset nodown")?;
    replace_paused_owner(trial, disk, &client)
}

/// Returns the address of the client whose writes wait there.
fn stall_an_osd(trial: &mut Trial, disk: DiskId) -> Result<String> {
    let client = trial.ceph()?.lock_holder(&trial.name(disk))?.context("the image has no lock")?;
    let osd = Ceph::OSDS[trial.rng.usize(..Ceph::OSDS.len())];
    trial.stall_ceph(osd)?;
    trial.wait_for_disk(disk, "to say that the array does not answer", |view| {
        view.slow.iter().any(|it| it.cause == Cause::ArrayUnreachable)
    })?;
    ensure!(!trial.ceph()?.blocklist()?.contains_key(&client), "a stall got {client} banned");
    trial.mark(disk)?;
    Ok(client)
}

fn replace_paused_owner(trial: &mut Trial, disk: DiskId, client: &str) -> Result<()> {
    trial.pause("h1")?;
    // This waits until Ceph has given the OSD up.
    trial.take_over(disk, "h2", NothingLost)?;
    trial.vm(disk).quiesce()?;
    trial.cover(disk, Op::Write, 0..DISK_SECTORS)?;
    trial.drain(disk)?;
    trial.mend()?;
    trial.dawdle(Duration::from_secs(3));
    ensure!(trial.ceph()?.blocklist()?.contains_key(client), "no takeover has banned {client}");
    trial.check_array(disk, StaleOwnerNeverDestages)?;
    trial.boot(disk, ReadsAreLatest)
}

/// Each daemon dies in turn in mid-destage. The last takes the owner with it.
pub fn osd_restarted(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    for daemon in Ceph::DAEMONS {
        let before = trial.dirty(disk)?.array_writes;
        trial.wait_for_disk(disk, "to be destaging", |view| view.array_writes > before)?;
        trial.restart_ceph(daemon)?;
        trial.mark(disk)?;
        if Some(&daemon) != Ceph::DAEMONS.last() {
            carries_on(trial, disk)?;
            trial.drain(disk)?;
        }
    }
    trial.kill(&["h1"])?;
    trial.take_over(disk, "h2", NothingLost)?;
    trial.drain(disk)
}
