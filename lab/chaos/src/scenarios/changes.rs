//! Disks whose size, copies or policy change under their guests.

use anyhow::Result;

use super::owner::dirty_disk;
use crate::check::Check::NothingIsAcknowledgedUnprotected as Protected;
use crate::history::SECTOR_BYTES;
use crate::trial::{DISK_SECTORS, Trial};

/// The owner has no peers, so its journal has records that nothing else has when it must move.
pub fn resized_alone(trial: &mut Trial) -> Result<()> {
    let name = trial.next_name();
    let disk = dirty_disk(trial)?;
    trial.cut("h1", &["h2", "h3"])?;
    for more_bytes in [1 << 20, 100 << 20] {
        trial.progress(disk)?;
        let size = (DISK_SECTORS * SECTOR_BYTES + more_bytes).to_string();
        trial.cluster.run(&["disk", "resize", &name, "--size", &size])?;
    }
    trial.progress(disk)?;
    trial.destroy(&["h1"])?;
    trial.heal()?;
    trial.take_over(disk, "h2", Protected)
}

/// A disk that has been given a third copy outlives two hosts.
pub fn copies_and_policy(trial: &mut Trial) -> Result<()> {
    let name = trial.next_name();
    let disk = dirty_disk(trial)?;
    for change in [["--policy", "write-through"], ["--policy", "write-back"], ["--copies", "3"]] {
        trial.cluster.run(&[&["disk", "set", &name][..], &change].concat())?;
        trial.progress(disk)?;
    }
    trial.dirty(disk)?;
    trial.protected(disk)?;
    trial.destroy(&["h1", "h2"])?;
    trial.take_over(disk, "h3", Protected)
}
