//! etcd loses its data, or is restored from an old snapshot, and `tandem recover` rebuilds it.

use std::ops::Range;

use anyhow::{Result, ensure};
use tandem_cluster::harness::{DiskView, EtcdSnapshot};

use crate::check::Check::NothingAcknowledgedIsLost as NothingLost;
use crate::history::Op;
use crate::trial::{DiskId, GUEST_SECTORS, Trial};

const HOSTS: [&str; 4] = ["h1", "h2", "h3", "h4"];
/// Disks that are dirty when etcd is lost, besides the two that write through.
const DIRTY_DISKS: usize = 50;
/// Guests leave this range alone, so only the story's own writes are in it.
const OVERWRITTEN: Range<u64> = GUEST_SECTORS + 128..GUEST_SECTORS + 1152;

/// The disks with a part in the story. The guests of all others have stopped.
struct Cast {
    migrated: [DiskId; 2],
    forced: DiskId,
    /// On h1, which alone knows how far they have been destaged.
    written_through: [DiskId; 2],
    snapshot: EtcdSnapshot,
}

fn add_idle_disks(trial: &mut Trial, count: usize) -> Result<()> {
    for host in HOSTS.iter().cycle().take(count) {
        let disk = trial.add_disk(host, &[])?;
        trial.vm(disk).stop()?;
    }
    Ok(())
}

/// A host that runs short of space destages even its idle disks, so those are written to again.
fn make_every_disk_dirty(trial: &Trial) -> Result<()> {
    trial.wait_for("every disk to be dirty and protected at once", || {
        let views: Vec<DiskView> = serde_json::from_value(trial.cluster.status()?["disks"].take())?;
        let is_ready =
            |view: &DiskView| view.dirty_bytes > Some(0) && view.underprotected_bytes == Some(0);
        let unready: Vec<_> = views.iter().filter(|it| !is_ready(it)).map(|it| &*it.name).collect();
        for disk in trial.disks().filter(|disk| unready.contains(&&*trial.name(*disk))) {
            trial.mark(disk)?;
        }
        ensure!(unready.is_empty(), "{unready:?} are not");
        Ok(())
    })
}

/// Ends with only h1 and etcd running. The snapshot is from before all that matters.
fn set_the_scene(trial: &mut Trial, dirty_disks: usize) -> Result<Cast> {
    add_idle_disks(trial, dirty_disks / 2)?;
    let migrated = [trial.add_disk("h2", &[])?, trial.add_disk("h4", &[])?];
    let forced = trial.add_disk("h1", &[])?;
    let written_through = [trial.add_disk("h1", &[])?, trial.add_disk("h1", &[])?];
    for disk in written_through {
        trial.vm(disk).stop()?;
        trial.cover(disk, Op::Write, OVERWRITTEN)?;
    }
    for disk in [migrated[0], migrated[1], forced] {
        trial.vm(disk).quiesce()?;
    }
    let snapshot = trial.cluster.snapshot_etcd()?;

    add_idle_disks(trial, dirty_disks - dirty_disks / 2 - migrated.len() - 1)?;
    trial.take_over(forced, "h3", NothingLost)?;
    trial.stale_vm_is_refused(forced)?;
    trial.migrate(migrated[0], "h4")?;
    trial.migrate(migrated[1], "h1")?;
    let running = [migrated[0], migrated[1], forced];
    running.iter().try_for_each(|disk| trial.vm(*disk).quiesce())?;
    make_every_disk_dirty(trial)?;
    running.iter().for_each(|disk| trial.vm(*disk).run());

    // The mirrors keep the old records, and never hear of the watermark that passes them.
    trial.kill(&HOSTS[1..])?;
    for disk in written_through {
        trial.drain(disk)?;
        trial.cover(disk, Op::Write, OVERWRITTEN)?;
    }
    Ok(Cast { migrated, forced, written_through, snapshot })
}

/// h4 is down at first, and nothing may be opened without it.
fn recover_and_check(trial: &mut Trial, cast: &Cast) -> Result<()> {
    trial.restart("h2")?;
    trial.restart("h3")?;
    let refusal = trial.cluster.refusal(&["recover", "--yes"])?;
    ensure!(refusal.contains("h4 must be heard first"), "{refusal}");
    trial.mend()?;
    trial.recover_etcd()?;
    let again = trial.cluster.run(&["recover", "--yes"])?;
    ensure!(again.contains("etcd agrees with every host"), "{again}");

    trial.disks().try_for_each(|disk| trial.read_back(disk, NothingLost))?;
    for disk in cast.migrated.into_iter().chain([cast.forced]) {
        trial.progress(disk)?;
    }
    for disk in cast.written_through {
        trial.cover(disk, Op::Write, OVERWRITTEN)?;
    }
    for disk in trial.disks() {
        trial.vm(disk).stop()?;
        trial.drain(disk)?;
    }
    Ok(())
}

/// h1 runs throughout, and the others start while etcd is empty.
pub fn deleted(trial: &mut Trial) -> Result<()> {
    let cast = set_the_scene(trial, DIRTY_DISKS)?;
    trial.lose_etcd(None)?;
    recover_and_check(trial, &cast)
}

/// The snapshot lacks half of the disks, and has the old attachments of those that have moved.
pub fn restored(trial: &mut Trial) -> Result<()> {
    let cast = set_the_scene(trial, DIRTY_DISKS)?;
    trial.lose_etcd(Some(&cast.snapshot))?;
    trial.wait_for_disk(cast.forced, "to be stopped", |view| view.state == "stopped")?;
    recover_and_check(trial, &cast)
}

/// Only the array knows the last watermarks, and h1's new flash founds a cluster of its own.
pub fn deleted_and_owner_wiped(trial: &mut Trial) -> Result<()> {
    let cast = set_the_scene(trial, 8)?;
    trial.destroy(&["h1"])?;
    trial.lose_etcd(None)?;
    trial.restart("h1")?;
    trial.wait_for_host("h1", true)?;
    recover_and_check(trial, &cast)
}
