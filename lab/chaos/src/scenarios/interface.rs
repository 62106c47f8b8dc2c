//! The smaller promises of the command line and the front ends.

use anyhow::{Result, ensure};
use tandem_cluster::harness::TIMEOUT;
use tandem_guest::{Client, Error, Request};

use super::owner::{carries_on, dirty_disk};
use crate::check::Check;
use crate::history::SECTOR_BYTES;
use crate::trial::moves::Trigger;
use crate::trial::{DISK_SECTORS, Trial};

/// After `--abort` the destination is refused, the source runs on, and nothing can finish it.
pub fn abort(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    let name = trial.name(disk);
    trial.prepare(disk, "h2")?;
    trial.abort(disk)?;
    trial.cluster.run(&["disk", "migrate", &name, "--abort"])?;
    trial.stale_vm_is_refused(disk)?;
    trial.progress(disk)?;
    let owner = trial.dirty(disk)?.owner;
    ensure!(owner.as_deref() == Some("h1"), "an aborted migration moved the disk to {owner:?}");

    // The destination need not be there to hear of it.
    trial.prepare(disk, "h3")?;
    trial.kill(&["h3"])?;
    trial.abort(disk)?;
    carries_on(trial, disk)?;
    trial.migrate(disk, "h2")
}

/// Each command is given twice under load. The second changes nothing and prints the same.
pub fn commands_repeated(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    let name = trial.name(disk);
    let first = trial.vm(disk).addresses.clone();
    trial.cluster.create_disk(&name, &(DISK_SECTORS * SECTOR_BYTES).to_string())?;
    trial.cluster.refusal(&["disk", "create", &name, "--size", "1G"])?;
    ensure!(trial.cluster.attach(&name, "h1")? == first, "attach gave new addresses");
    let message = trial.cluster.refusal(&["disk", "attach", &name, "--host", "h2"])?;
    ensure!(message.contains("--force"), "the refusal offers no way on: {message}");
    trial.cluster.start("h1")?;
    trial.progress(disk)?;

    trial.kill(&["h1"])?;
    carries_on(trial, disk)?;
    ensure!(trial.cluster.attach(&name, "h1")? == first, "a restart changed the addresses");

    trial.prepare(disk, "h2")?;
    let prepared = trial.incoming(disk)?.addresses.clone();
    ensure!(trial.cluster.migrate(&name, "h2")? == prepared, "migrate gave new addresses");
    trial.progress_at_destination(disk)?;
    trial.switch_over(disk, Trigger::Guest)?;
    for _ in 0..2 {
        trial.cluster.finish_migration(&name)?;
        trial.drain(disk)?;
    }
    trial.reattach(disk, "h2")?;

    trial.take_over(disk, "h1", Check::NothingAcknowledgedIsLost)?;
    let forced = trial.vm(disk).addresses.clone();
    ensure!(trial.cluster.force_attach(&name, "h1")? == forced, "--force gave new addresses");
    trial.progress(disk)
}

/// With nobody to ask, figures are null. They are never a comforting zero.
pub fn unknown_figures(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    let (name, mirror) = (trial.name(disk), trial.mirror(disk)?);
    let known = trial.dirty(disk)?;
    ensure!(known.holders.contains(&mirror), "{mirror} is a mirror, but: {known:?}");
    ensure!(known.guest_writes > Some(0) && known.array_writes.is_some(), "{known:?}");
    trial.kill(&["h1", "h2", "h3"])?;
    let view = trial.cluster.show(&name)?;
    let figures =
        [view.dirty_bytes, view.underprotected_bytes, view.guest_writes, view.array_writes];
    ensure!(figures == [None; 4], "nobody can know these: {view:?}");
    trial.wait_for_host("h1", false)?;
    let status = trial.cluster.status()?;
    ensure!(status["disks"][0]["name"] == *name, "{status}");
    ensure!(status["disks"][0].get("dirty_bytes").is_some_and(|it| it.is_null()), "{status}");
    carries_on(trial, disk)
}

/// They fail, change nothing, and leave the connection and the other guests working.
pub fn invalid_requests(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    let mut client = Client::connect(&trial.vm(disk).addresses.nbd, TIMEOUT)?;
    let (end, data) = (DISK_SECTORS * SECTOR_BYTES, [0xee; 1024]);
    let write = |offset, data| Request::Write { offset, data, fua: false };
    let requests = [
        Request::Read { offset: end, len: 512 },
        Request::Read { offset: u64::MAX - 511, len: 1024 },
        Request::Read { offset: 1, len: 512 },
        write(end - 512, &data),
        write(100, &data),
        write(0, &data[..100]),
        Request::Trim { offset: 0, len: 1 << 30 },
        Request::Zero { offset: 0, len: 1 << 30 },
    ];
    for (number, request) in requests.into_iter().enumerate() {
        let answer = client.call(request).map(drop);
        ensure!(matches!(answer, Err(Error::Refused(_))), "request {number} got {answer:?}");
    }
    client.flush()?;
    carries_on(trial, disk)
}
