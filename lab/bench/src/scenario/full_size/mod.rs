//! A fail-over and a restart at full size: 21 disks of 300 GB, with 400 GB dirty in 4 KiB records.
//!
//! No machine here has the flash for that. So the hosts are the production protocol in this process
//! (`driver`), over made-up summaries (`wreck`). Their guests make one write and one read each.

mod driver;
mod wreck;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use tandem_log::record::BLOCK_BYTES;
use tandem_log::{ClusterId, DiskId, FlashId, SECTOR_BYTES};
use tandem_protocol::{
    Action, Command, CommandId, Event, Export, GuestId, GuestOp, GuestRequest, HostInfo, Identity,
    Incarnation, Outcome, Revision, Shard, Time,
};

use self::driver::{CARRIERS, FLASH_BYTES_PER_SECOND, Machine, SHARDS, World};
use self::wreck::{DATA, DISK_BLOCKS, DISKS, Disk};
use crate::args::{Args, spelling};
use crate::interrupt;
use crate::plan::{DEFAULTS, host_name};
use crate::report::Report;
use crate::subject::Subject;

const DIRTY_BYTES: u64 = 400_000_000_000;
const LINK_GIGABITS: f64 = 10.0;
/// `host failover` waits this long for a silent host to answer.
const PROOF_OF_DEATH: Duration = Duration::from_millis(250);
const LOOK_EVERY: Duration = Duration::from_millis(50);
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);

fn identity(host: usize, incarnation: u64) -> Identity {
    let (flash, incarnation) =
        (FlashId(host as u64 + 1), Incarnation(incarnation << 32 | host as u64));
    Identity { host: host_name(host).parse().expect("that is a name"), incarnation, flash }
}

/// The other hosts have the logs between them, and take the disks in turn.
pub fn failover(args: &Args, subject: &Subject) -> Result<Report> {
    let hosts = args.hosts.map_or(DEFAULTS.hosts, usize::from);
    ensure!(hosts > 2, "this takes three hosts or more");
    run(args, subject, (1..hosts).map(|host| identity(host, 1)).collect())
}

/// The host has no peers, so its guests' writes go through to the array.
pub fn restart(args: &Args, subject: &Subject) -> Result<Report> {
    run(args, subject, vec![identity(0, 2)])
}

fn run(args: &Args, subject: &Subject, running: Vec<Identity>) -> Result<Report> {
    let is_this_build = matches!(subject, Subject::Tandem { .. }) && args.build.binary.is_none();
    ensure!(is_this_build, "this scenario measures only the code in this program");
    let (dead, dirty_bytes) = (identity(0, 1), args.dirty.unwrap_or(DIRTY_BYTES));
    let gigabits = args.build.link.unwrap_or(LINK_GIGABITS);
    let (disks, flashes) = wreck::make(dead, &running, dirty_bytes, args.hedges)?;
    // As in a daemon, memory that is first used after the start comes in small pages.
    rustix::thread::disable_transparent_huge_pages(true)?;
    let (machines, inboxes): (Vec<_>, Vec<_>) =
        running.iter().zip(flashes).map(|(identity, flash)| Machine::new(*identity, flash)).unzip();
    let entries = disks.iter().map(|it| (it.entry.spec.id, (Revision(1), it.entry.clone())));
    let world = &World {
        machines,
        entries: entries.collect::<BTreeMap<_, _>>().into(),
        volumes: Default::default(),
        link_bytes_per_second: gigabits * 1e9 / 8.0,
        began: Instant::now(),
        is_over: false.into(),
    };
    let survivors = running.iter().filter(|it| it.host != dead.host);
    let fleet: Vec<_> = [&dead].into_iter().chain(survivors).map(registration).collect();
    for machine in &world.machines {
        machine.tell(Time(0), Event::Joined(ClusterId(1)));
        machine.tell(Time(0), Event::Fleet(fleet.clone()));
    }

    let (reporter, actions) = mpsc::channel();
    let mut script = Script { world, disks, actions, seen: Seen::default() };
    let struck = std::thread::scope(|scope| {
        for (place, (machine, inboxes)) in world.machines.iter().zip(inboxes).enumerate() {
            for (shard, inbox) in Shard::split(SHARDS).into_iter().zip(inboxes) {
                let reporter = &reporter;
                let report = move |action| drop(reporter.send((world.now(), place, action)));
                scope.spawn(move || world.run_shard(machine, shard, inbox, report));
            }
            for jobs in [&machine.carriers; CARRIERS].into_iter().chain([&machine.drive]) {
                scope.spawn(|| jobs.run(world, machine));
            }
        }
        let struck = script.play(fleet.len() > 1);
        world.is_over.store(true, Relaxed);
        struck
    })?;

    let mut report = Report {
        subject: subject.name().into(),
        headline: "first_read_seconds",
        ..Report::default()
    };
    let Report { conditions, figures, .. } = &mut report;
    conditions.set("scenario", spelling(&args.scenario));
    conditions.set("hosts", fleet.len());
    conditions.set("disks", DISKS);
    conditions.set("hedges", args.hedges);
    conditions.set("flash_megabytes_per_second", FLASH_BYTES_PER_SECOND / 1e6);
    conditions.set("link_gigabits_per_second", gigabits);
    conditions.set("result", "real code and clock, made-up flash and links");
    let since = |at: Time| (at - struck).as_secs_f64();
    figures.set("dirty_at_failover_bytes", dirty_bytes);
    figures.set("first_write_seconds", since(script.seen.last_write));
    figures.set("first_read_seconds", since(script.seen.last_read));
    figures.set("indexes_loaded_seconds", since(script.seen.last_load));
    Ok(report)
}

/// The dead host's registration has not yet lapsed, so no caretaker takes its disks.
fn registration(&Identity { host, flash, .. }: &Identity) -> HostInfo {
    HostInfo {
        host,
        domain: host.to_string(),
        flash,
        live: true,
        evacuating: false,
        retired: Vec::new(),
    }
}

/// The operator and the guests.
struct Script<'a> {
    world: &'a World,
    disks: Vec<Disk>,
    /// What a machine has asked of them, and when.
    actions: mpsc::Receiver<(Time, usize, Action)>,
    seen: Seen,
}

#[derive(Default)]
struct Seen {
    /// How many shards have said that they are ready and have read their flash, since the last look began.
    ready_shards: usize,
    answers: u64,
    loaded: BTreeSet<DiskId>,
    last_write: Time,
    last_read: Time,
    last_load: Time,
}

impl Script<'_> {
    /// Returns the time of the death, or of the restart.
    fn play(&mut self, fails_over: bool) -> Result<Time> {
        let (world, mut struck) = (self.world, Time(0));
        if fails_over {
            self.watch_until(|seen| seen.ready_shards >= world.machines.len() * SHARDS)?;
            struck = world.now();
            for (disk, heir) in self.disks.iter().zip(world.machines.iter().cycle()) {
                let (disk, from) = (disk.entry.spec.id, identity(0, 1).host);
                let (id, command) = (CommandId(disk.0), Command::TakeFrom { disk, from });
                heir.tell(struck + PROOF_OF_DEATH, Event::Command { id, command });
            }
        }
        self.watch_until(|seen| seen.answers == 2 * DISKS && seen.loaded.len() as u64 == DISKS)?;
        Ok(struck)
    }

    fn watch_until(&mut self, is_done: impl Fn(&Seen) -> bool) -> Result<()> {
        while !is_done(&self.seen) {
            interrupt::check()?;
            let now = self.world.now();
            ensure!(now - Time(0) < GIVE_UP_AFTER, "some disk is still not served or loaded");
            self.seen.ready_shards = 0;
            let look = Event::Command { id: CommandId(DISKS + now.0), command: Command::Report };
            self.world.machines.iter().for_each(|machine| machine.tell(now, look.clone()));
            let left = || LOOK_EVERY.saturating_sub(self.world.now() - now);
            while let Ok((at, machine, action)) = self.actions.recv_timeout(left()) {
                self.seen.note(at, action, &self.world.machines[machine], &self.disks)?;
            }
        }
        Ok(())
    }
}

impl Seen {
    fn note(&mut self, at: Time, action: Action, machine: &Machine, disks: &[Disk]) -> Result<()> {
        match action {
            Action::Export(export) => {
                let requests = first_requests(&disks[export.disk.0 as usize - 1], &export);
                requests.into_iter().for_each(|request| machine.tell(at, Event::Guest(request)));
            }
            Action::Answer { id, result } => {
                let data = result.map_err(|error| anyhow!("a request failed: {error:?}"))?;
                let is_write = id.0.is_multiple_of(2);
                ensure!(is_write || data.into_bytes() == DATA[..], "a read missed its dirty block");
                *(if is_write { &mut self.last_write } else { &mut self.last_read }) = at;
                self.answers += 1;
            }
            Action::CommandDone { result: Ok(Outcome::Report(report)), .. } => {
                self.ready_shards += usize::from(report.ready && !report.is_reading_flash);
                for disk in report.disks {
                    let is_loaded = disk.figures.is_some_and(|it| it.dirty_bytes.is_some());
                    if is_loaded && self.loaded.insert(disk.disk) {
                        self.last_load = at;
                    }
                }
            }
            Action::CommandDone { result: Err(refusal), .. } => {
                bail!("a disk was refused: {refusal}")
            }
            _ => {}
        }
        Ok(())
    }
}

/// A write and a read of a dirty block, as a guest sends them as soon as its disk is offered.
fn first_requests(disk: &Disk, export: &Export) -> [GuestRequest; 2] {
    let read = GuestOp::Read { offset: disk.dirty_block.0 * SECTOR_BYTES, len: BLOCK_BYTES };
    // Destage starts at the other end of the disk, and keeps its locks there.
    let write =
        GuestOp::Write { offset: (DISK_BLOCKS - 1) * BLOCK_BYTES, data: DATA.to_vec().into() };
    let Export { disk, generation, .. } = *export;
    [(2 * disk.0, write), (2 * disk.0 + 1, read)].map(|(id, op)| GuestRequest {
        id: GuestId(id),
        disk,
        generation,
        seen: Default::default(),
        op,
    })
}
