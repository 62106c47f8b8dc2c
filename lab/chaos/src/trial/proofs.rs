//! Waiting for results, and looking at them. A wait ends early once a promise is broken.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tandem_cluster::harness::{DiskView, wait_guarded};

use super::{DISK_SECTORS, DiskId, GUEST_SECTORS, Trial, Vm};
use crate::check::Check;
use crate::guest::{Counts, pieces};
use crate::history::{Content, Op, Outcome, RequestId, SECTOR_BYTES};

/// Progress is this many requests from each guest, far more than it had in flight.
const PROGRESS_REQUESTS: u64 = 100;
/// A block that guests leave alone.
pub const MARKER: Range<u64> = GUEST_SECTORS + 64..GUEST_SECTORS + 72;

impl Trial {
    /// Fails if the history so far breaks a promise, or a process has crashed.
    pub fn keeps_promises(&self) -> Result<()> {
        let failed = self.judge.checker().verdict().failed().next();
        self.nobody_died()?;
        ensure!(self.options.deadline.is_none_or(|at| Instant::now() < at), "--timeout has passed");
        failed.map_or(Ok(()), |check| anyhow::bail!("{check} failed"))
    }

    pub fn wait_for<T>(&self, what: &str, attempt: impl FnMut() -> Result<T>) -> Result<T> {
        wait_guarded(what, || self.keeps_promises(), attempt)
    }

    pub fn wait_until(&self, what: &str, mut condition: impl FnMut() -> bool) -> Result<()> {
        self.wait_for(what, || condition().then_some(()).context("it never happened"))
    }

    /// Waits until `disk show` satisfies `condition`.
    pub fn wait_for_disk(
        &self,
        disk: DiskId,
        what: &str,
        condition: impl Fn(&DiskView) -> bool,
    ) -> Result<DiskView> {
        let name = self.name(disk);
        self.wait_for(&format!("{name} {what}"), || {
            let view = self.cluster.show(&name)?;
            ensure!(condition(&view), "{view:?}");
            Ok(view)
        })
    }

    /// Waits until `status` says that a host is up, or that it is not.
    pub fn wait_for_host(&self, host: &str, up: bool) -> Result<()> {
        self.wait_for(&format!("status to show {host} with up = {up}"), || {
            let status = self.cluster.status()?;
            let mut hosts = status["hosts"].as_array().into_iter().flatten();
            ensure!(hosts.any(|it| it["name"] == host && it["up"] == up), "{status}");
            Ok(())
        })
    }

    /// Waits until `status` says that a host is serving and its flash works, or that it does not.
    pub fn wait_for_flash(&self, host: &str, works: bool) -> Result<()> {
        self.wait_for(&format!("status to show {host}'s flash with works = {works}"), || {
            let status = self.cluster.status()?;
            let mut hosts = status["hosts"].as_array().into_iter().flatten();
            let detail = &hosts.find(|it| it["name"] == host).context("no such host")?["detail"];
            let has_failed = detail.to_string().contains("no longer counts as a copy");
            ensure!(if works { detail.is_null() } else { has_failed }, "{status}");
            Ok(())
        })
    }

    fn advance(&self, vm: &Vm, what: &str, figure: fn(&Counts) -> u64) -> Result<()> {
        let before = vm.counts();
        self.wait_for(&format!("{} to serve {what} at {}", vm.via.disk, vm.host), || {
            let now = vm.counts();
            let moved = |(then, now)| figure(now) >= figure(then) + PROGRESS_REQUESTS;
            ensure!(before.iter().zip(&now).all(moved), "from {before:?} to only {now:?}");
            Ok(())
        })
        .inspect_err(|_| self.say(self.cluster.run(&["status"]).unwrap_or_default()))
    }

    /// Waits until every guest of a disk's VM has had many more writes acknowledged.
    pub fn progress(&self, disk: DiskId) -> Result<()> {
        self.advance(&self.disks[disk.0].vm, "writes", |counts| counts.writes)
    }

    /// The same, for reads at a prepared migration's destination.
    pub fn progress_at_destination(&self, disk: DiskId) -> Result<()> {
        let vm = self.disks[disk.0].incoming.as_ref().context("no migration is prepared")?;
        self.advance(vm, "reads", |counts| counts.reads)
    }

    /// Waits until the disk has much dirty data, all of it protected, so that a fault will bite.
    pub fn dirty(&self, disk: DiskId) -> Result<DiskView> {
        const PLENTY_BYTES: u64 = 2 << 20;
        self.wait_for_disk(disk, "to be dirty and protected", |view| {
            view.dirty_bytes >= Some(PLENTY_BYTES) && view.underprotected_bytes == Some(0)
        })
    }

    /// Waits until a disk has all its copies again.
    pub fn protected(&self, disk: DiskId) -> Result<DiskView> {
        self.wait_for_disk(disk, "to be protected", |view| view.underprotected_bytes == Some(0))
    }

    /// Writes the [`MARKER`] block.
    pub fn mark(&self, disk: DiskId) -> Result<RequestId> {
        let mut connection = self.disks[disk.0].vm.connect()?;
        let ids = connection.send(&[(Op::Write, MARKER)])?;
        ensure!(connection.settle()?.writes == 1, "a write was not acknowledged");
        Ok(ids[0])
    }

    /// Makes a write, and returns the hosts in whose flash it is then found.
    pub fn copies(&self, disk: DiskId) -> Result<Vec<String>> {
        let data = self.mark(disk)?.data(&(MARKER.start..MARKER.start + 1));
        let mut hosts = Vec::new();
        for host in self.cluster.hosts() {
            if self.cluster.find_in_flash(&host, &data).is_ok_and(|found| !found.is_empty()) {
                hosts.push(host);
            }
        }
        Ok(hosts)
    }

    /// A host that the disk's newest write was mirrored to.
    pub fn mirror(&self, disk: DiskId) -> Result<String> {
        let owner = self.host(disk);
        self.wait_for("a write to be mirrored", || {
            let copies = self.copies(disk)?;
            copies.into_iter().find(|host| *host != owner).context("only the owner has it")
        })
    }

    /// Any host but these.
    pub fn other_host(&mut self, not: &[&str]) -> Result<String> {
        let mut hosts = self.cluster.hosts();
        hosts.retain(|host| !not.contains(&host.as_str()));
        self.rng.choice(hosts).context("the cluster has too few hosts")
    }

    /// Does `op` to a range of a disk, on a connection of its own.
    pub fn cover(&self, disk: DiskId, op: Op, sectors: Range<u64>) -> Result<Counts> {
        let counts = self.disks[disk.0].vm.connect()?.cover(op, sectors)?;
        self.keeps_promises()?;
        Ok(counts)
    }

    /// Reads a whole disk.
    pub fn read_back(&self, disk: DiskId, check: Check) -> Result<()> {
        let counts = self.cover(disk, Op::Read(check), 0..DISK_SECTORS)?;
        ensure!(counts.rejected == 0, "{} could not be read back: {counts:?}", self.name(disk));
        Ok(())
    }

    /// `disk drain`, and a look at the array, while the guests go on.
    pub fn drain(&mut self, disk: DiskId) -> Result<()> {
        let name = self.name(disk);
        self.say(format_args!("drain {name}"));
        self.read_array(disk, Check::DrainIsABarrier, || self.cluster.drain(&name))
    }

    /// Checks that the array holds every write acknowledged so far.
    pub fn check_array(&self, disk: DiskId, check: Check) -> Result<()> {
        self.read_array(disk, check, || Ok(()))
    }

    /// Checks that after `barrier`, the array holds every write acknowledged before it.
    fn read_array(
        &self,
        disk: DiskId,
        check: Check,
        barrier: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let via = &self.disks[disk.0].vm.via;
        let mut reads = Vec::new();
        for piece in pieces(0..DISK_SECTORS) {
            reads.push((self.recorder.sent(via, Op::ReadArray(check), piece.clone())?, piece));
        }
        barrier()?;
        let file = self.open_volume(&via.disk)?;
        for (id, piece) in reads {
            self.recorder.answered(id, read_file(&file, &piece)?)?;
        }
        self.keeps_promises()
    }

    /// Waits, without asking for it, until a disk that nobody writes to is all on the array.
    pub fn drains_unasked(&self, disk: DiskId) -> Result<()> {
        self.wait_for_disk(disk, "to drain unasked", |view| view.dirty_bytes == Some(0))?;
        self.check_array(disk, Check::EverythingDrains)
    }

    /// How every trial ends: failures stop, every VM is served, and everything drains.
    pub(super) fn calm(&mut self) -> Result<()> {
        self.mend()?;
        self.say("calm");
        for disk in self.disks() {
            self.vm(disk).run();
            self.progress(disk)?;
            self.stop_stale_vms(disk)?;
            self.vm(disk).stop()?;
        }
        for disk in self.disks() {
            self.drains_unasked(disk)?;
            self.read_back(disk, Check::NothingAcknowledgedIsLost)?;
        }
        Ok(())
    }
}

/// A read of a file is not atomic against the array's write to it, so a torn sector is read again.
fn read_file(file: &File, sectors: &Range<u64>) -> Result<Outcome> {
    let mut data = vec![0; ((sectors.end - sectors.start) * SECTOR_BYTES) as usize];
    let mut tries = 0;
    loop {
        file.read_exact_at(&mut data, sectors.start * SECTOR_BYTES)?;
        let outcome = Outcome::found(sectors.start, &data);
        let torn = matches!(&outcome, Outcome::Done(runs)
            if runs.iter().any(|(content, _)| *content == Content::Garbage));
        tries += 1;
        if !torn || tries == 10 {
            return Ok(outcome);
        }
        std::thread::sleep(Duration::from_millis(10));
    }
}
