//! Attaching and migrating, with the VMs that come and go as a result.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tandem_cluster::harness::Attachment as Addresses;

use super::{Disk, DiskId, FrontEnd, GUEST_SECTORS, Trial, Vm};
use crate::check::Check;
use crate::guest::Plan;
use crate::history::{Attachment, Fact};

/// What makes ownership move to a migration's destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trigger {
    /// Its guest's first write, or the start of its vhost ring.
    Guest,
    /// `disk migrate --finish`.
    Finish,
}

impl Trial {
    /// Creates a disk with these further flags, attaches it, and puts it under load.
    pub fn add_disk(&mut self, host: &str, flags: &[&str]) -> Result<DiskId> {
        self.create_disk(&self.next_name(), flags)?;
        self.adopt_disk(host)
    }

    /// What the next disk will be called.
    pub fn next_name(&self) -> String {
        format!("vm{}", self.disks.len() + 1)
    }

    /// Attaches an empty disk that was made under [`Trial::next_name`], and puts it under load.
    pub fn adopt_disk(&mut self, host: &str) -> Result<DiskId> {
        let name: Arc<str> = self.next_name().into();
        let addresses = self.cluster.attach(&name, host)?;
        let mut vm = self.start_vm(&name, host, addresses)?;
        vm.run();
        self.disks.push(Disk { name, vm, incoming: None, stale: Vec::new() });
        let disk = DiskId(self.disks.len() - 1);
        self.progress(disk)?;
        Ok(disk)
    }

    fn start_vm(&mut self, disk: &Arc<str>, host: &str, addresses: Addresses) -> Result<Vm> {
        self.attachments += 1;
        let vhost = match self.options.front_end {
            FrontEnd::Both => (self.options.seed ^ u64::from(self.attachments)).is_multiple_of(2),
            chosen => chosen == FrontEnd::Vhost,
        };
        let uri = if vhost {
            let socket =
                addresses.vhost_user.as_ref().context("the host offers no vhost socket")?;
            format!("vhost-user:{}", socket.display())
        } else {
            addresses.nbd.clone()
        };
        self.say(format_args!("{disk}#{} is {uri}", self.attachments));
        let plan = Plan {
            uri,
            via: Attachment { disk: disk.clone(), number: self.attachments },
            sectors: GUEST_SECTORS,
            seed: self.rng.u64(..),
            restless: false,
            writes: false,
        };
        Ok(Vm::start(host, addresses, plan, &self.recorder))
    }

    /// Call before anything that may end the present attachment.
    pub fn expect_move(&self, disk: DiskId) -> Result<()> {
        Ok(self.recorder.note(Fact::Ending(self.disks[disk.0].vm.via.clone()))?)
    }

    /// Call before anything that may end a prepared migration.
    fn expect_abort(&self, disk: DiskId) -> Result<()> {
        let Some(vm) = &self.disks[disk.0].incoming else { return Ok(()) };
        Ok(self.recorder.note(Fact::Ending(vm.via.clone()))?)
    }

    fn make_stale(&mut self, disk: DiskId, mut vm: Vm) -> Result<()> {
        self.recorder.note(Fact::Ended(vm.via.clone()))?;
        vm.run_stale()?;
        self.disks[disk.0].stale.push(vm);
        Ok(())
    }

    fn replace_vm(&mut self, disk: DiskId, vm: Vm) -> Result<()> {
        let old = std::mem::replace(self.vm(disk), vm);
        self.make_stale(disk, old)
    }

    /// `disk attach --force` at another host. The old VM runs on, and the new one only reads.
    pub fn force_attach(&mut self, disk: DiskId, host: &str) -> Result<()> {
        self.inject("forced attach", format_args!("{} to {host}", self.name(disk)));
        self.attach(disk, host, &["--force"])
    }

    /// A fail-over: [`Trial::force_attach`], then [`Trial::boot`].
    pub fn take_over(&mut self, disk: DiskId, host: &str, check: Check) -> Result<()> {
        self.force_attach(disk, host)?;
        self.boot(disk, check)
    }

    /// Reads the whole disk back for `check`, and then lets the VM write.
    pub fn boot(&mut self, disk: DiskId, check: Check) -> Result<()> {
        self.read_back(disk, check)?;
        self.vm(disk).run();
        self.progress(disk)
    }

    /// The same, with `--accept-loss`.
    pub fn accept_loss(&mut self, disk: DiskId, host: &str) -> Result<()> {
        self.inject("accepted loss", self.name(disk));
        self.recorder.note(Fact::LossAccepted(self.name(disk)))?;
        self.attach(disk, host, &["--force", "--accept-loss"])?;
        self.boot(disk, Check::ReadsAreLatest)
    }

    /// `disk detach`, a look at the array, and `disk attach` at `host`, which may be the same.
    pub fn reattach(&mut self, disk: DiskId, host: &str) -> Result<()> {
        let name = self.name(disk);
        self.inject("detach", &name);
        self.expect_move(disk)?;
        self.cluster.force_detach(&name)?;
        self.recorder.note(Fact::Ended(self.disks[disk.0].vm.via.clone()))?;
        self.cluster.detach(&name).context("detach cannot be repeated")?;
        self.check_array(disk, Check::DrainIsABarrier)?;
        self.attach(disk, host, &[])?;
        self.boot(disk, Check::NothingAcknowledgedIsLost)
    }

    fn attach(&mut self, disk: DiskId, host: &str, flags: &[&str]) -> Result<()> {
        let name = self.name(disk);
        self.expect_move(disk)?;
        self.expect_abort(disk)?;
        let command = [&["disk", "attach", &name, "--host", host], flags].concat();
        let addresses = self.cluster.json(&command)?;
        let vm = self.start_vm(&name, host, addresses)?;
        self.replace_vm(disk, vm)?;
        if let Some(incoming) = self.disks[disk.0].incoming.take() {
            self.make_stale(disk, incoming)?;
        }
        Ok(())
    }

    /// `disk migrate --to`. Returns when a VM is reading there.
    pub fn prepare(&mut self, disk: DiskId, host: &str) -> Result<()> {
        let name = self.name(disk);
        self.inject("migration", format_args!("{name} to {host}"));
        let addresses = self.cluster.migrate(&name, host)?;
        self.disks[disk.0].incoming = Some(self.start_vm(&name, host, addresses)?);
        self.progress_at_destination(disk)
    }

    /// The VM at a prepared migration's destination.
    pub fn incoming(&mut self, disk: DiskId) -> Result<&mut Vm> {
        self.disks[disk.0].incoming.as_mut().context("no migration is prepared")
    }

    /// Moves ownership to the destination. The source's VM runs on.
    pub fn switch_over(&mut self, disk: DiskId, trigger: Trigger) -> Result<()> {
        let name = self.name(disk);
        self.say(format_args!("switch {name} over by {trigger:?}"));
        self.expect_move(disk)?;
        let mut vm = self.disks[disk.0].incoming.take().context("no migration is prepared")?;
        if trigger == Trigger::Finish {
            self.cluster.finish_migration(&name)?;
        } else {
            vm.run();
            let written = || vm.counts().iter().any(|counts| counts.writes > 0);
            self.wait_until("the destination's first write", written)?;
        }
        self.replace_vm(disk, vm)?;
        self.vm(disk).run();
        self.progress(disk)
    }

    /// A whole live migration, by either trigger.
    pub fn migrate(&mut self, disk: DiskId, host: &str) -> Result<()> {
        self.prepare(disk, host)?;
        let trigger = self.any_trigger();
        self.switch_over(disk, trigger)
    }

    pub fn any_trigger(&mut self) -> Trigger {
        if self.rng.bool() { Trigger::Guest } else { Trigger::Finish }
    }

    /// `disk migrate --abort`. The destination's VM then starts to write.
    pub fn abort(&mut self, disk: DiskId) -> Result<()> {
        let name = self.name(disk);
        self.inject("abort", &name);
        self.expect_abort(disk)?;
        self.cluster.run(&["disk", "migrate", &name, "--abort"])?;
        let vm = self.disks[disk.0].incoming.take().context("no migration is prepared")?;
        self.make_stale(disk, vm)
    }

    /// Stops the stale VMs of a disk, once all their requests have ended.
    pub fn stop_stale_vms(&mut self, disk: DiskId) -> Result<()> {
        std::mem::take(&mut self.disks[disk.0].stale).iter_mut().try_for_each(Vm::stop)
    }

    /// Waits until the first stale VM has had many more answers on new connections, which shows
    /// that it has been to each of its addresses. The history says whether they were errors.
    pub fn stale_vm_reconnects(&self, disk: DiskId) -> Result<()> {
        const ANSWERS: u64 = 200;
        let vm = self.disks[disk.0].stale.first().context("there is no stale VM")?;
        let answers = || {
            let counts = vm.reconnecting_counts();
            counts.rejected + counts.reads + counts.writes
        };
        let target = answers() + ANSWERS;
        self.wait_until("the stale VM to reconnect", || answers() >= target)
    }

    /// Waits until the latest stale VM has met an error, which shows that it kept trying.
    pub fn stale_vm_is_refused(&mut self, disk: DiskId) -> Result<()> {
        let stale = &self.disks[disk.0].stale;
        ensure!(!stale.is_empty(), "there is no stale VM");
        let refused = |vm: &Vm| vm.counts().iter().any(|counts| counts.rejected > 0);
        self.wait_until("the stale VM to be refused", || stale.last().is_some_and(refused))
    }
}
