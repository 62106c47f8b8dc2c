//! Faults in one of Ceph's daemons.

use std::time::Duration;

use anyhow::Result;
use tandem_cluster::harness::Ceph;
use tandem_protocol::Cause;

use super::owner::{carries_on, dirty_disk};
use crate::check::Check::{
    NothingAcknowledgedIsLost as NothingLost, ReadsAreLatest, StaleOwnerNeverDestages,
};
use crate::history::Op;
use crate::trial::{DISK_SECTORS, Trial};

/// The owner's writes wait in a stalled OSD until it reports that. Then the owner is paused too,
/// and both wake only after another host has replaced and drained every sector.
pub fn osd_stalled(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    let osd = Ceph::OSDS[trial.rng.usize(..Ceph::OSDS.len())];
    trial.stall_ceph(osd)?;
    trial.wait_for_disk(disk, "to say that the array does not answer", |view| {
        view.slow.iter().any(|it| it.cause == Cause::ArrayUnreachable)
    })?;
    trial.mark(disk)?;
    trial.pause("h1")?;
    // This waits until Ceph has given the OSD up.
    trial.take_over(disk, "h2", NothingLost)?;
    trial.vm(disk).quiesce()?;
    trial.cover(disk, Op::Write, 0..DISK_SECTORS)?;
    trial.drain(disk)?;
    trial.mend()?;
    trial.dawdle(Duration::from_secs(3));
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
