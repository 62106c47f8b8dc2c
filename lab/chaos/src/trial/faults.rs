//! Breaking things, and telling the history what that excuses.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tandem_cluster::harness::{
    Ceph, Cluster, EtcdSnapshot, FaultyFile, FileMode, FlashKind, FlashSnapshot, TwinFlash,
    TwinStart, VolumeFault, wait_until,
};
use tandem_cluster::roster::Roster;

use super::{DiskId, Trial};
use crate::history::{Attachment, Fact, RequestId, SECTOR_BYTES};

/// Rot spares the start of a flash file: a host that cannot tell that the file is its own refuses
/// to start, and that is a matter for an operator.
const SPARED_BYTES: u64 = 1 << 20;
/// Rot strikes about once in this many bytes.
const ROT_SPACING_BYTES: u64 = 32 << 10;
/// The longest that a twin has a host's name to itself.
const TWIN_TENURE: Duration = Duration::from_secs(2);

/// What [`Trial::mend`] has to undo.
#[derive(Default)]
pub(super) struct Damage {
    dead: BTreeSet<String>,
    paused: BTreeSet<String>,
    retired: BTreeSet<String>,
    partitioned: bool,
    faulty_volumes: BTreeSet<Arc<str>>,
    /// The devices of the hosts that run on faulty flash, whether or not it misbehaves now.
    faulty_flash: BTreeMap<String, FaultyFile>,
    /// What was lost from the caches of the devices that those have replaced.
    lost_sectors: u64,
}

/// A way to put a process out of action without touching its files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outage {
    Kill,
    Pause,
    Cut,
}

impl Trial {
    fn tell_vms_on(&self, host: &str, fact: fn(Attachment) -> Fact) -> Result<()> {
        let vms =
            self.disks.iter().flat_map(|disk| std::iter::once(&disk.vm).chain(&disk.incoming));
        for vm in vms.filter(|vm| vm.host == host) {
            self.recorder.note(fact(vm.via.clone()))?;
        }
        Ok(())
    }

    fn expect_death(&mut self, kind: &'static str, name: &str) -> Result<()> {
        self.inject(kind, name);
        self.damage.paused.remove(name);
        self.damage.dead.insert(name.to_owned());
        self.follow_array(name, |ceph, daemon| {
            ceph.kill(daemon);
            Ok(())
        })?;
        self.tell_vms_on(name, Fact::HostDown)
    }

    /// Fails if a process has gone that was not killed.
    pub(super) fn nobody_died(&self) -> Result<()> {
        let Damage { dead, retired, .. } = &self.damage;
        for (name, process) in Roster::read(self.cluster.dir())?.processes {
            let expected = dead.contains(&name) || retired.contains(&name);
            ensure!(expected || process.is_alive(), "{name} has died by itself");
        }
        Ok(())
    }

    /// Kills these processes at the same moment. For a host on faulty flash, that is a power cut.
    pub fn kill(&mut self, names: &[&str]) -> Result<()> {
        self.nobody_died()?;
        names.iter().try_for_each(|name| self.expect_death("kill", name))?;
        let drives = names.iter().filter_map(|name| self.damage.faulty_flash.get(*name));
        self.cluster.cut_power(names, &drives.collect::<Vec<_>>())
    }

    /// Asks a process to exit, and waits until it has.
    pub fn shut_down(&mut self, name: &str) -> Result<()> {
        self.nobody_died()?;
        self.expect_death("shutdown", name)?;
        self.let_exit(name, |cluster| cluster.stop(name))
    }

    /// Cuts the power of a process's drive, if it has one, after `exit` has seen the process go.
    fn let_exit(&self, name: &str, exit: impl FnOnce(&Cluster) -> Result<()>) -> Result<()> {
        let drive = self.damage.faulty_flash.get(name);
        // A process cannot end while the kernel waits for its device.
        drive.inspect(|it| it.fail_if_hung());
        exit(&self.cluster)?;
        Ok(drive.map_or(Ok(()), FaultyFile::cut_power)?)
    }

    /// Restarts the hosts of a new cluster on drives, if the trial is to have them.
    pub(super) fn move_to_drives(&mut self) -> Result<()> {
        for host in self.options.flash.iter().flat_map(|_| self.cluster.hosts()).collect::<Vec<_>>()
        {
            self.cluster.stop(&host)?;
            self.restart(&host)?;
        }
        Ok(())
    }

    /// How many written sectors the hosts' drives have lost from their caches.
    pub fn lost_sectors(&self) -> u64 {
        let present = self.damage.faulty_flash.values().map(FaultyFile::lost_sectors);
        self.damage.lost_sectors + present.sum::<u64>()
    }

    /// Kills these hosts and removes their flash.
    pub fn destroy(&mut self, hosts: &[&str]) -> Result<()> {
        self.kill(hosts)?;
        hosts.iter().try_for_each(|host| self.wipe(host))
    }

    /// Removes a dead host's flash.
    pub fn wipe(&mut self, host: &str) -> Result<()> {
        self.inject("wipe", host);
        self.cluster.wipe_flash(host)
    }

    /// Kills a host and gives it an older copy of its flash.
    pub fn roll_back(&mut self, host: &str, snapshot: &FlashSnapshot) -> Result<()> {
        self.kill(&[host])?;
        self.put_back_flash(host, snapshot)
    }

    /// The same for a host that is already down.
    pub fn put_back_flash(&mut self, host: &str, snapshot: &FlashSnapshot) -> Result<()> {
        self.inject("roll-back", host);
        self.cluster.roll_back_flash(host, snapshot)
    }

    /// Restarts etcd on the data of a snapshot, or else on none.
    pub fn lose_etcd(&mut self, snapshot: Option<&EtcdSnapshot>) -> Result<()> {
        self.kill(&["etcd"])?;
        self.inject(if snapshot.is_some() { "restore" } else { "deletion" }, "etcd");
        self.cluster.replace_etcd_data(snapshot)?;
        self.restart("etcd")
    }

    /// `tandem recover --yes`, once every host answers. It must leave no disk stopped.
    pub fn recover_etcd(&mut self) -> Result<()> {
        self.wait_for("every host to give its ledger", || {
            let plan = self.cluster.command(&["--json", "recover"]).output()?.stdout;
            let plan: serde_json::Value = serde_json::from_slice(&plan)?;
            ensure!(plan["waiting_for"] == serde_json::json!({}), "{}", plan["waiting_for"]);
            Ok(())
        })?;
        self.say(self.cluster.run(&["recover", "--yes"])?);
        Ok(())
    }

    /// Starts a second daemon under a running host's name, which must be refused.
    pub fn refused_twin(&mut self, host: &str, flash: TwinFlash) -> Result<()> {
        self.inject("twin", format_args!("{host} with {flash:?} flash"));
        let mut twin = self.cluster.start_twin(host, flash)?;
        let (outcome, log) = (twin.outcome()?, twin.log()?);
        let is_refused = outcome != TwinStart::Joined && log.contains("another daemon is running");
        ensure!(is_refused, "the twin of {host} was not refused:\n{log}");
        Ok(())
    }

    /// Pauses a host until a twin has its name. It must stop when it wakes. Then the twin is
    /// destroyed, so the host comes back with flash that lacks whatever the twin was sent.
    pub fn displace(&mut self, host: &str, flash: TwinFlash) -> Result<()> {
        self.pause(host)?;
        self.inject("twin", format_args!("{host} with {flash:?} flash"));
        let mut twin = self.cluster.start_twin(host, flash)?;
        ensure!(twin.outcome()? == TwinStart::Joined, "the twin did not join:\n{}", twin.log()?);
        self.dawdle(TWIN_TENURE);
        self.expect_death("displacement", host)?;
        self.let_exit(host, |cluster| {
            cluster.resume(host)?;
            wait_until("the displaced daemon to stop", || !cluster.is_alive(host))
        })
    }

    /// Declares a dead host gone for good.
    pub fn retire(&mut self, host: &str) -> Result<()> {
        self.inject("retire", host);
        self.damage.dead.remove(host);
        self.damage.retired.insert(host.to_owned());
        self.cluster.run(&["host", "retire", host]).map(drop)
    }

    /// Starts a dead process again.
    pub fn restart(&mut self, name: &str) -> Result<()> {
        self.expect_start(name)?;
        match self.options.flash.is_some() && self.cluster.hosts().iter().any(|it| it == name) {
            true => self.start_on_faulty_flash(name, FileMode::Working),
            false => self.cluster.start(name),
        }
    }

    fn expect_start(&mut self, name: &str) -> Result<()> {
        self.say(format_args!("start {name}"));
        self.damage.dead.remove(name);
        self.follow_array(name, Ceph::restart)?;
        let old_drive = self.damage.faulty_flash.remove(name);
        self.damage.lost_sectors += old_drive.map_or(0, |it| it.lost_sectors());
        self.tell_vms_on(name, Fact::HostUp)
    }

    /// Kills a host, and starts it on flash that [`Trial::spoil_flash`] can make misbehave.
    pub fn restart_on_faulty_flash(&mut self, host: &str, mode: FileMode) -> Result<()> {
        self.kill(&[host])?;
        self.expect_start(host)?;
        if mode != FileMode::Working {
            self.inject("flash fault at start", format_args!("{host}: {mode:?}"));
        }
        self.start_on_faulty_flash(host, mode)
    }

    fn start_on_faulty_flash(&mut self, host: &str, mode: FileMode) -> Result<()> {
        let kind = self.options.flash.unwrap_or(FlashKind::File);
        let device = self.cluster.start_on_faulty_flash(host, kind, mode)?;
        self.damage.faulty_flash.insert(host.to_owned(), device);
        Ok(())
    }

    /// Makes a running host's flash misbehave until [`Trial::mend`].
    pub fn spoil_flash(&mut self, host: &str, mode: FileMode) -> Result<()> {
        self.inject("flash fault", format_args!("{host}: {mode:?}"));
        self.damage.faulty_flash.get(host).context("its flash is a plain file")?.set(mode);
        Ok(())
    }

    pub fn pause(&mut self, name: &str) -> Result<()> {
        self.inject("pause", name);
        self.damage.paused.insert(name.to_owned());
        self.follow_array(name, |ceph, daemon| ceph.set_paused(daemon, true))?;
        self.cluster.pause(name)
    }

    pub fn resume(&mut self, name: &str) -> Result<()> {
        self.say(format_args!("resume {name}"));
        self.damage.paused.remove(name);
        self.follow_array(name, |ceph, daemon| ceph.set_paused(daemon, false))?;
        self.cluster.resume(name)
    }

    /// Drops all traffic between a process and these others.
    pub fn cut(&mut self, name: &str, others: &[&str]) -> Result<()> {
        self.inject("cut", format_args!("{name} from {others:?}"));
        self.damage.partitioned = true;
        self.cluster.cut(&[name], others)
    }

    /// Drops what `senders` send to `receivers`.
    pub fn cut_one_way(&mut self, senders: &[&str], receivers: &[&str]) -> Result<()> {
        self.inject("one-way cut", format_args!("{senders:?} to {receivers:?}"));
        self.damage.partitioned = true;
        self.cluster.cut_one_way(senders, receivers)
    }

    /// Puts one process out of action until [`Trial::mend`].
    pub fn strike(&mut self, name: &str, outage: Outage) -> Result<()> {
        match outage {
            Outage::Kill => self.kill(&[name]),
            Outage::Pause => self.pause(name),
            Outage::Cut => {
                self.inject("cut", format_args!("{name} from everything"));
                self.damage.partitioned = true;
                self.cluster.isolate(name)
            }
        }
    }

    /// Ends every partition.
    pub fn heal(&mut self) -> Result<()> {
        if std::mem::take(&mut self.damage.partitioned) {
            self.say("heal");
            self.cluster.heal()?;
        }
        Ok(())
    }

    /// Ends every partition and pause, starts the dead in a random order, and heals flash and volumes.
    pub fn mend(&mut self) -> Result<()> {
        self.heal()?;
        self.damage.faulty_flash.values().for_each(|device| device.set(FileMode::Working));
        self.follow_array("array", |ceph, daemon| ceph.set_paused(daemon, false))?;
        self.damage.paused.clone().iter().try_for_each(|name| self.resume(name))?;
        let mut dead: Vec<_> = self.damage.dead.iter().cloned().collect();
        self.rng.shuffle(&mut dead);
        dead.iter().try_for_each(|name| self.restart(name))?;
        let volumes = std::mem::take(&mut self.damage.faulty_volumes);
        volumes.iter().try_for_each(|name| self.cluster.spoil_volume(name, VolumeFault::Heal))
    }

    /// Makes a disk's volume misbehave until [`Trial::mend`].
    pub fn spoil_volume(&mut self, disk: DiskId, fault: VolumeFault) -> Result<()> {
        let name = self.name(disk);
        self.inject("array fault", format_args!("{name}: {fault:?}"));
        if let VolumeFault::Unreadable(sector) = fault {
            self.recorder.note(Fact::BadSector(name.clone(), sector))?;
        }
        self.damage.faulty_volumes.insert(name.clone());
        self.cluster.spoil_volume(&name, fault)
    }

    /// Damages single bytes all over a host's flash.
    pub fn rot(&mut self, host: &str) -> Result<()> {
        self.inject("rot", host);
        let size = std::fs::metadata(self.cluster.flash_path(host)?)?.len();
        let mut at = SPARED_BYTES;
        while at < size {
            self.cluster.rot_flash(host, at..at + 1)?;
            at += self.rng.u64(1..2 * ROT_SPACING_BYTES);
        }
        Ok(())
    }

    /// Damages every copy that a host has of one sector of a write. Returns whether it had any.
    pub fn rot_write(&mut self, host: &str, write: RequestId, sector: u64) -> Result<bool> {
        let copies = self.cluster.find_in_flash(host, &write.data(&(sector..sector + 1)))?;
        for at in copies.iter().map(|offset| offset + SECTOR_BYTES / 2) {
            self.inject("rot", format_args!("{host} at byte {at}"));
            self.cluster.rot_flash(host, at..at + 1)?;
        }
        Ok(!copies.is_empty())
    }

    /// From now on, reads of this disk may fail.
    pub fn excuse_read_errors(&self, disk: DiskId) -> Result<()> {
        Ok(self.recorder.note(Fact::Damaged(self.name(disk)))?)
    }
}
