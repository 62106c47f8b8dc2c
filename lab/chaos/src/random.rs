//! Random faults, one episode after another, each within what the promises cover.
//!
//! An episode may put any number of processes out of action, but it harms the flash of at most
//! one host, and the next begins only when every disk says that it is protected again. The seed
//! fixes the choices; real processes do not repeat their timing.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tandem_cluster::harness::{
    Ceph, EtcdSnapshot, FileMode, FlashSnapshot, TwinFlash, VolumeFault,
};

use crate::check::Check::NothingAcknowledgedIsLost as NothingLost;
use crate::scenarios::migration::{STEPS, Victim, disturb};
use crate::trial::faults::Outage;
use crate::trial::{DiskId, GUEST_SECTORS, Options, Report, Setup, Trial};

/// Long enough for a caretaker to step in.
const LONG_OUTAGE: Duration = Duration::from_secs(8);
const SHORT_OUTAGE: Duration = Duration::from_millis(600);

/// Flags for the disks, in turn.
const KINDS: [&[&str]; 4] = [&[], &[], &["--copies", "3"], &["--policy", "write-through"]];

type Episode = fn(&mut Storm<'_>) -> Result<()>;

/// Each with its weight.
const EPISODES: [(usize, Episode); 18] = [
    (4, |storm| storm.outage()),
    (3, |storm| storm.overlapping_outages()),
    (1, |storm| storm.blackout()),
    (1, |storm| storm.upgrade()),
    (3, |storm| storm.partition()),
    (2, |storm| storm.wipe()),
    (2, |storm| storm.roll_back()),
    (1, |storm| storm.rot()),
    (4, |storm| storm.failed_flash()),
    (2, |storm| storm.bad_sectors()),
    (2, |storm| storm.lost_commands()),
    (2, |storm| storm.twin()),
    (2, |storm| storm.etcd_loss()),
    (4, |storm| storm.fail_over()),
    (2, |storm| storm.migration()),
    (4, |storm| storm.disturbed_migration()),
    (1, |storm| storm.drain()),
    (1, |storm| storm.reattach()),
];

/// The size of a random run.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub duration: Duration,
    pub hosts: usize,
    pub disks: usize,
    pub flash_bytes: u64,
    pub netns: bool,
}

pub fn run(shape: Shape, options: &Options) -> Result<Report> {
    let Shape { duration, hosts, disks, flash_bytes, netns } = shape;
    let array_iops = Setup::PLAIN.array_iops * disks as u64;
    let setup =
        Setup { hosts, netns, flash_bytes, array_iops, short_array_deadline: true, ..Setup::PLAIN };
    Trial::run("random", setup, options, |trial| {
        for (host, flags) in
            trial.cluster.hosts().iter().cycle().zip(KINDS.iter().cycle()).take(disks)
        {
            trial.add_disk(host, flags)?;
        }
        let menu: Vec<_> = EPISODES.iter().flat_map(|(weight, it)| vec![*it; *weight]).collect();
        let old_etcd = trial.cluster.snapshot_etcd()?;
        let mut storm = Storm { trial, netns, old_flash: None, old_etcd };
        let started = Instant::now();
        while started.elapsed() < duration {
            storm.pick(&menu)?(&mut storm)?;
            storm.recover()?;
        }
        Ok(())
    })
}

struct Storm<'a> {
    trial: &'a mut Trial,
    netns: bool,
    /// A copy from some earlier episode, for the next roll-back.
    old_flash: Option<(String, FlashSnapshot)>,
    /// A copy from before the last loss of etcd, or from the start.
    old_etcd: EtcdSnapshot,
}

impl Storm<'_> {
    fn pick<T: Clone>(&mut self, choices: &[T]) -> Result<T> {
        self.trial.rng.choice(choices).cloned().context("there is nothing to choose from")
    }

    fn disk(&mut self) -> Result<DiskId> {
        self.pick(&self.trial.disks().collect::<Vec<_>>())
    }

    fn host(&mut self) -> Result<String> {
        self.trial.other_host(&[])
    }

    /// Every process, in a random order.
    fn processes(&mut self) -> Vec<String> {
        let mut names = [self.trial.cluster.hosts(), vec!["etcd".into(), "array".into()]].concat();
        self.trial.rng.shuffle(&mut names);
        names
    }

    fn any_outage(&mut self) -> Result<Outage> {
        let outages = [Outage::Kill, Outage::Pause, Outage::Cut];
        self.pick(&outages[..if self.netns { 3 } else { 2 }])
    }

    fn linger(&mut self) {
        let limit = if self.trial.rng.u8(..4) == 0 { LONG_OUTAGE } else { SHORT_OUTAGE };
        self.trial.dawdle(limit);
    }

    fn recover(&mut self) -> Result<()> {
        let trial = &mut *self.trial;
        trial.mend()?;
        trial.cluster.hosts().iter().try_for_each(|host| trial.wait_for_host(host, true))?;
        trial.at_once(trial.disks(), |disk| {
            trial.read_back(disk, NothingLost)?;
            trial.progress(disk)
        })?;
        for disk in trial.disks() {
            if trial.rng.bool() {
                trial.stop_stale_vms(disk)?;
            }
        }
        trial.disks().try_for_each(|disk| trial.protected(disk).map(drop))
    }

    fn outage(&mut self) -> Result<()> {
        self.outages(1)
    }

    fn outages(&mut self, count: usize) -> Result<()> {
        for name in self.processes().iter().take(count) {
            let outage = self.any_outage()?;
            self.trial.strike(name, outage)?;
            self.linger();
        }
        Ok(())
    }

    /// The second round strikes while the cluster recovers from the first.
    fn overlapping_outages(&mut self) -> Result<()> {
        let count = self.trial.rng.usize(1..=3);
        self.outages(count)?;
        self.trial.mend()?;
        self.trial.dawdle(SHORT_OUTAGE);
        self.outages(1)
    }

    fn blackout(&mut self) -> Result<()> {
        let names = self.processes();
        self.trial.kill(&names.iter().map(String::as_str).collect::<Vec<_>>())?;
        if self.trial.rng.bool() {
            let host = self.host()?;
            self.trial.wipe(&host)?;
        }
        Ok(())
    }

    fn upgrade(&mut self) -> Result<()> {
        let host = self.host()?;
        self.trial.shut_down(&host)?;
        self.linger();
        Ok(())
    }

    /// Any two groups, with the rest able to reach both, in one direction or two.
    fn partition(&mut self) -> Result<()> {
        if !self.netns {
            return self.outage();
        }
        let names = self.processes();
        let names: Vec<_> = names.iter().map(String::as_str).collect();
        let (one, rest) = names.split_at(self.trial.rng.usize(1..=2));
        let other = &rest[..self.trial.rng.usize(1..=rest.len())];
        if self.trial.rng.bool() {
            self.trial.cut_one_way(one, other)?;
        } else {
            one.iter().try_for_each(|name| self.trial.cut(name, other))?;
        }
        self.trial.dawdle(LONG_OUTAGE);
        Ok(())
    }

    fn wipe(&mut self) -> Result<()> {
        let host = self.host()?;
        self.trial.destroy(&[&host])?;
        self.linger();
        Ok(())
    }

    fn roll_back(&mut self) -> Result<()> {
        let host = self.host()?;
        let copy = self.trial.cluster.snapshot_flash(&host)?;
        let kept = self.old_flash.replace((host, copy));
        let Some((host, old)) = kept.or_else(|| self.old_flash.take()) else { return Ok(()) };
        self.recover()?;
        self.trial.roll_back(&host, &old)?;
        self.linger();
        Ok(())
    }

    /// Nothing says when all rot has been found, so every disk is drained before the next fault.
    fn rot(&mut self) -> Result<()> {
        let host = self.host()?;
        self.trial.rot(&host)?;
        if self.trial.rng.bool() {
            self.trial.kill(&[&host])?;
            self.trial.mend()?;
        }
        self.trial.disks().try_for_each(|disk| self.trial.drain(disk))
    }

    /// A device fails or hangs, perhaps more than once, and a disk may move to or from its host.
    fn failed_flash(&mut self) -> Result<()> {
        let (host, disk) = (self.host()?, self.disk()?);
        self.trial.restart_on_faulty_flash(&host, FileMode::Working)?;
        self.recover()?;
        for _ in 0..self.trial.rng.usize(..3) {
            let mode = self.pick(&[FileMode::Failing, FileMode::Hung, FileMode::Working])?;
            self.trial.spoil_flash(&host, mode)?;
            self.trial.dawdle(LONG_OUTAGE / 4);
        }
        let mode = self.pick(&[FileMode::Failing, FileMode::Hung])?;
        self.trial.spoil_flash(&host, mode)?;
        self.linger();
        let owner = self.trial.host(disk);
        let other = if owner == host { self.trial.other_host(&[&host])? } else { host.clone() };
        match self.trial.rng.u8(..5) {
            0 => self.trial.migrate(disk, &other)?,
            1 => self.trial.take_over(disk, &other, NothingLost)?,
            2 => return self.trial.kill(&[&host]),
            _ => {}
        }
        self.trial.at_once(self.trial.disks(), |disk| self.trial.progress(disk))?;
        self.trial.wait_for_flash(&host, false)?;
        self.trial.mend()?;
        self.trial.wait_for_flash(&host, true)
    }

    /// A disk's volume has bad sectors or is full. Ceph has a daemon restarted instead.
    fn bad_sectors(&mut self) -> Result<()> {
        let disk = self.disk()?;
        if self.trial.is_on_ceph() {
            let daemon = self.pick(&Ceph::DAEMONS)?;
            self.trial.restart_ceph(daemon)?;
            return self.linger_and_perhaps_kill_owner(disk);
        }
        for _ in 0..self.trial.rng.usize(1..8) {
            let sector = self.trial.rng.u64(..GUEST_SECTORS);
            let fault = match self.trial.rng.u8(..16) {
                0 => VolumeFault::Full,
                1..8 => VolumeFault::Unwritable(sector),
                _ => VolumeFault::Unreadable(sector),
            };
            self.trial.spoil_volume(disk, fault)?;
        }
        self.linger_and_perhaps_kill_owner(disk)
    }

    fn lost_commands(&mut self) -> Result<()> {
        let (disk, count) = (self.disk()?, self.trial.rng.u32(1..8));
        if self.trial.is_on_ceph() {
            let daemon = self.pick(&Ceph::DAEMONS)?;
            self.trial.stall_ceph(daemon)?;
        } else {
            self.trial.spoil_volume(disk, VolumeFault::LoseCommands(count))?;
        }
        self.linger_and_perhaps_kill_owner(disk)
    }

    fn linger_and_perhaps_kill_owner(&mut self, disk: DiskId) -> Result<()> {
        self.trial.dawdle(LONG_OUTAGE / 2);
        if self.trial.rng.bool() {
            self.trial.kill(&[&self.trial.host(disk)])?;
            self.linger();
        }
        Ok(())
    }

    fn twin(&mut self) -> Result<()> {
        let (host, flash) = (self.host()?, self.pick(&[TwinFlash::Blank, TwinFlash::Cloned])?);
        match self.trial.rng.bool() {
            true => self.trial.refused_twin(&host, flash),
            false => self.trial.displace(&host, flash),
        }
    }

    /// etcd is deleted or restored, perhaps with other processes down, and is then recovered.
    fn etcd_loss(&mut self) -> Result<()> {
        let old = std::mem::replace(&mut self.old_etcd, self.trial.cluster.snapshot_etcd()?);
        for host in self.trial.cluster.hosts() {
            if self.trial.rng.u8(..3) == 0 {
                self.trial.kill(&[&host])?;
            }
        }
        let snapshot = self.trial.rng.bool().then_some(&old);
        self.trial.lose_etcd(snapshot)?;
        self.linger();
        self.trial.mend()?;
        self.linger();
        self.trial.recover_etcd()
    }

    fn fail_over(&mut self) -> Result<()> {
        let disk = self.disk()?;
        let owner = self.trial.host(disk);
        let outage = self.any_outage()?;
        match self.trial.rng.u8(..6) {
            0 => {}
            1 => self.trial.destroy(&[&owner])?,
            _ => self.trial.strike(&owner, outage)?,
        }
        self.linger();
        let heir = self.trial.other_host(&[&owner])?;
        self.trial.take_over(disk, &heir, NothingLost)
    }

    fn migration(&mut self) -> Result<()> {
        let disk = self.disk()?;
        let destination = self.trial.other_host(&[&self.trial.host(disk)])?;
        if self.trial.rng.bool() {
            return self.trial.migrate(disk, &destination);
        }
        self.trial.prepare(disk, &destination)?;
        if self.trial.rng.bool() {
            return self.trial.abort(disk);
        }
        let third = self.trial.other_host(&[&self.trial.host(disk), &destination])?;
        self.trial.take_over(disk, &third, NothingLost)
    }

    fn disturbed_migration(&mut self) -> Result<()> {
        let disk = self.disk()?;
        let victims = [Victim::Source, Victim::Destination, Victim::Etcd, Victim::Mirror];
        let is_mirrored = self.trial.cluster.show(&self.trial.name(disk))?.state == "write-back";
        let victim = self.pick(&victims[..if is_mirrored { 4 } else { 3 }])?;
        let (outage, step) = (self.any_outage()?, self.pick(&STEPS)?);
        disturb(self.trial, disk, victim, outage, step)
    }

    fn drain(&mut self) -> Result<()> {
        let disk = self.disk()?;
        self.trial.drain(disk)
    }

    fn reattach(&mut self) -> Result<()> {
        let (disk, host) = (self.disk()?, self.host()?);
        self.trial.reattach(disk, &host)
    }
}
