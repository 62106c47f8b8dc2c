//! Drives that lose what is in their caches.

use anyhow::{Result, ensure};
use tandem_cluster::harness::FileMode;

use super::owner::{carries_on, dirty_disk};
use crate::trial::{DiskId, Trial};

const ROUNDS: usize = 6;
/// One power cut may find no write under way.
const MAX_ROUNDS: usize = 100;

/// Cuts both hosts' power under load, and brings one back with a blank drive.
fn cut_power_and_wipe(trial: &mut Trial, disk: DiskId, host: &str) -> Result<()> {
    trial.dirty(disk)?;
    trial.kill(&["h1", "h2"])?;
    trial.wipe(host)?;
    trial.mend()?;
    let view = trial.wait_for_disk(disk, "to open, or to be called lost", |view| {
        ["write-back", "lost"].contains(&view.state.as_str())
    })?;
    ensure!(view.state != "lost", "{}", view.detail.unwrap_or_default());
    carries_on(trial, disk)
}

/// Each round leaves one drive, which must have every acknowledged write although its power was cut
/// under load. The two hosts take turns, so both an owner's syncs and a mirror's are tried.
pub fn cut_with_one_drive_left(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    ensure!(!trial.cluster.log("h1")?.contains("no io_uring"), "this test needs io_uring");
    for (round, host) in ["h1", "h2"].into_iter().cycle().take(MAX_ROUNDS).enumerate() {
        if round >= ROUNDS && trial.lost_sectors() > 0 {
            return Ok(());
        }
        trial.wait_for_disk(disk, "to be mirrored", |view| view.state == "write-back")?;
        cut_power_and_wipe(trial, disk, host)?;
    }
    anyhow::bail!("no power cut lost an unsynced write")
}

/// A drive forgets its cache when a sync fails. Once it counts again, it must be enough by itself.
/// The array is slow, so what it forgot is still needed then.
pub fn syncs_fail(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    for (flaky, other) in [("h1", "h2"), ("h2", "h1")].into_iter().cycle().take(ROUNDS) {
        trial.wait_for_disk(disk, "to be mirrored", |view| view.state == "write-back")?;
        trial.dirty(disk)?;
        let before = trial.lost_sectors();
        trial.spoil_flash(flaky, FileMode::FlakySyncs)?;
        trial.wait_until("a failed sync to lose a write", || trial.lost_sectors() > before)?;
        trial.mend()?;
        trial.wait_for_flash(flaky, true)?;
        cut_power_and_wipe(trial, disk, other)?;
    }
    Ok(())
}
