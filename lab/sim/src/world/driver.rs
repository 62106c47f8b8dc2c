//! The simulated daemon: it feeds a host its events and carries out its actions.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;
use std::time::Duration;

use tandem_log::{ClusterId, DiskId, FlashId, Seq};
use tandem_protocol::{
    Action, DiskOnVolume, DriveIndex, DriveLedger, Event, Export, FlashOp, Generation, HostConfig,
    Identity, Incarnation, OpId, Probe, ProbeEvent, ReadData, RegistryOp, Time, Urgency,
};
use tracing::info;

use super::agenda::{Agenda, Step};
use super::array::Request;
use super::flash::Flash;
use super::network::Envelope;
use super::processors::Work;
use super::registry::RegistryStep;
use super::shards::Shards;
use super::twin::Displaced;
use super::{Fault, World};
use crate::dice::{Dice, ms, secs, us};
use crate::promises::{Promise, Verdict, ensure};
use crate::{Node, trace};

/// The cluster that every host joins.
pub(crate) const CLUSTER: ClusterId = ClusterId(1);

/// The calls to `work` that a host gets before others have their turn.
const WORK_SLICE: usize = 32;

/// One run of one host's daemon.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Process {
    pub node: Node,
    run: u32,
}

impl fmt::Debug for Process {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}.{}", self.node, self.run)
    }
}

pub(crate) struct Machine {
    pub flash: Flash,
    pub daemon: Option<Daemon>,
    /// The daemon that ran under this name before a twin took it, while that one runs on.
    pub displaced: Option<Box<Displaced>>,
    /// How often a daemon has started here.
    pub runs: u32,
    /// Every attachment that has been offered here. Like the guests, this outlives daemons and flash.
    pub offered: BTreeMap<(DiskId, Generation), Export>,
}

impl Machine {
    pub fn new(flash: Flash) -> Self {
        Self { flash, daemon: None, displaced: None, runs: 0, offered: BTreeMap::new() }
    }

    pub fn runs(&self, process: Process) -> bool {
        self.daemon.as_ref().is_some_and(|daemon| daemon.process == process)
            || self.displaced_process() == Some(process)
    }
}

pub(crate) struct Daemon {
    pub process: Process,
    pub identity: Identity,
    pub exports: BTreeMap<DiskId, Generation>,
    pub checkpoints: BTreeMap<DiskId, Export>,
    /// The disks whose addresses are open: those that this run has exported or withdrawn.
    pub listening: BTreeSet<DiskId>,
    host: Shards,
    clock: Clock,
    /// Events that came during a pause.
    inbox: VecDeque<Event>,
    /// An action that the host had decided on when a fault struck.
    interrupted: Option<Action>,
    /// The earliest wake on the agenda.
    wake: Option<Time>,
    /// Events wait until then, and are handled together, so that their records are batched.
    busy_until: Time,
}

impl Daemon {
    /// What its clock shows then.
    pub fn time_at(&self, now: Time) -> Time {
        self.clock.read(now)
    }

    /// Whether it would tell an owner that it has this record.
    pub fn lists(&self, disk: DiskId, seq: Seq) -> bool {
        self.host.lists(disk, seq)
    }
}

/// A host's own clock, which starts anywhere and runs at its own rate.
#[derive(Clone, Copy)]
struct Clock {
    offset: u64,
    rate: u64,
}

impl Clock {
    fn read(self, now: Time) -> Time {
        Time(self.offset + now.0 * self.rate / 1000)
    }

    fn shows(self, reading: Time) -> Time {
        Time(reading.0.saturating_sub(self.offset).saturating_mul(1000).div_ceil(self.rate))
    }
}

impl World {
    pub(super) fn start(&mut self, node: Node) {
        self.start_with(node, Vec::new());
    }

    /// Restarts a host and hands it its drives' ledgers, as a daemon does that was able to read them.
    pub fn restart_with_ledgers_read(&mut self, node: Node) {
        self.stop(node);
        let flash = &self.machines[node.0].flash;
        self.start_with(node, flash.bays().map(|bay| flash.ledger(bay)).collect());
    }

    /// Tells a daemon that has only just started to hold a disk back, as its driver does after crashes on that disk.
    pub fn hold_back(&mut self, node: Node, disk: DiskId, span: std::time::Duration) {
        let daemon = self.machines[node.0].daemon.as_mut().expect("it has started");
        daemon.inbox.push_front(Event::HoldBack { disk, span });
    }

    fn start_with(&mut self, node: Node, ledgers: Vec<DriveLedger>) {
        self.machines[node.0].runs += 1;
        let process = Process { node, run: self.machines[node.0].runs };
        let drives = self.open_members(process);
        let (machine, layout) = (&mut self.machines[node.0], &self.layout.hosts[node.0]);
        let flash =
            if drives.is_empty() { FlashId(self.agenda.rng.u64(..)) } else { machine.flash.id };
        let incarnation = Incarnation(self.agenda.rng.u64(..));
        let roster = Some(&machine.flash.roster).filter(|it| it.is_stored() && !drives.is_empty());
        let stages = roster.map(|it| Event::DriveStages(it.stages()));
        info!("{process:?} starts as {incarnation:x?} on flash {flash}");
        let identity = Identity { host: node.id(), incarnation, flash };
        let clock = Clock { offset: self.agenda.rng.scaled(1..1 << 56), rate: layout.clock_rate };
        let config = HostConfig {
            initiator: format!("iqn.{node:?}"),
            identity,
            geometry: layout.geometry,
            drives,
            memory_bytes: 512 << 30,
            tuning: layout.tuning,
        };
        let former: BTreeMap<_, _> = machine.offered.keys().copied().collect();
        machine.daemon = Some(Daemon {
            process,
            identity,
            exports: BTreeMap::new(),
            checkpoints: BTreeMap::new(),
            listening: BTreeSet::new(),
            host: Shards::new(&config, layout.shards, ledgers, clock.read(self.agenda.now)),
            clock,
            inbox: former
                .into_iter()
                .map(|(disk, generation)| Event::FormerExport { disk, generation })
                .chain(stages)
                .chain([Event::Joined(CLUSTER), Event::Format(self.layout.format)])
                .collect(),
            interrupted: None,
            wake: None,
            busy_until: Time(0),
        });
        self.agenda.after(us(1), Step::Wake(process));
        self.agenda.after(us(1), Step::Registry(RegistryStep::Renew(process, flash)));
    }

    /// Ends a host's daemon, if one runs, as a power loss would.
    pub(super) fn stop(&mut self, node: Node) {
        let machine = &mut self.machines[node.0];
        let Some(daemon) = machine.daemon.take() else { return };
        machine.flash.lose_power(node, &mut self.agenda.rng, &mut self.promises);
        self.array.cut_off(node, &mut self.agenda);
        self.forget_process(daemon.process);
        self.agenda.end(Fault::Paused(node));
    }

    pub(super) fn forget_process(&mut self, process: Process) {
        self.registry.forget(process);
        self.promises.process_ended(process);
        self.forget_commands(process);
    }

    pub(crate) fn daemon(&self, node: Node) -> Option<&Daemon> {
        self.machines[node.0].daemon.as_ref()
    }

    /// The daemon, if it is this process and is not paused.
    fn awake(&mut self, process: Process) -> Option<&mut Daemon> {
        let (daemon, _) = self.machines[process.node.0].running(process)?;
        (!self.agenda.suffers(Fault::Paused(process.node))).then_some(daemon)
    }

    pub(super) fn deliver(&mut self, to: Process, event: Event) -> Verdict {
        let Some((daemon, _)) = self.machines[to.node.0].running(to) else { return Ok(()) };
        daemon.inbox.push_back(event);
        if daemon.busy_until > self.agenda.now {
            return Ok(());
        }
        if self.agenda.rng.one_in(self.agenda.weather.late_turn) {
            daemon.busy_until = self.agenda.now + self.agenda.rng.span(us(1)..us(200));
            self.agenda.at(daemon.busy_until, Step::Wake(to));
            return Ok(());
        }
        let work = !self.agenda.rng.one_in(self.agenda.weather.deferred_work);
        self.turn(to, work)
    }

    pub(super) fn wake(&mut self, process: Process) -> Verdict {
        if let Some((daemon, _)) = self.machines[process.node.0].running(process) {
            daemon.wake.take_if(|wake| *wake <= self.agenda.now);
        }
        self.turn(process, true)
    }

    /// One turn of the event loop: events, then some work, with the actions that each brings.
    fn turn(&mut self, process: Process, work: bool) -> Verdict {
        let now = self.agenda.now;
        let (mut slices, mut more) = (if work { WORK_SLICE } else { 0 }, true);
        let mut pause = us(5);
        while let Some(daemon) = self.awake(process) {
            let reading = daemon.clock.read(now);
            let is_catching_up = daemon.busy_until == now && !daemon.inbox.is_empty();
            let next_action = || (!is_catching_up).then(|| daemon.host.next_action())?;
            if let Some(action) = daemon.interrupted.take().or_else(next_action) {
                self.intercept(process, action)?;
            } else if let Some(event) = daemon.inbox.pop_front() {
                if let Event::ArrayDone { .. } = event {
                    daemon.host.set_time_of_day(now);
                }
                trace::inside(process.node, || daemon.host.handle(reading, event));
            } else if more && slices > 0 {
                more = trace::inside(process.node, || daemon.host.work(reading));
                slices -= 1;
                self.totals.count_step(now);
                if more && self.agenda.rng.one_in(self.agenda.weather.interrupted_work) {
                    (slices, pause) = (0, self.agenda.rng.span(us(1)..us(300)));
                }
            } else {
                let deadline = daemon.host.deadline().map(|at| daemon.clock.shows(at));
                let due = if more { Some(now) } else { deadline }.map(|due| due.max(now + pause));
                if let Some(due) = due.filter(|due| daemon.wake.is_none_or(|wake| *due < wake)) {
                    daemon.wake = Some(due);
                    self.agenda.at(due, Step::Wake(process));
                }
                break;
            }
        }
        Ok(())
    }

    pub(super) fn submit_to_flash(
        &mut self,
        by: Process,
        op: OpId,
        drive: DriveIndex,
        request: FlashOp,
    ) -> Verdict {
        if let Some((_, flash)) = self.machines[by.node.0].running(by) {
            flash.submit(by, op, drive, request)?;
            self.feed_flash(by, drive);
        }
        Ok(())
    }

    /// Gives a drive a queued operation if it has room, and tells the host so.
    pub(super) fn feed_flash(&mut self, by: Process, drive: DriveIndex) {
        let (daemon, flash) = self.machines[by.node.0].running(by).expect("it runs");
        if let Some(op) = flash.start_next(by, drive, &mut self.agenda) {
            daemon.host.flash_started(op);
        }
    }

    /// How many disks a host keeps anything in memory for, apart from its ledger.
    pub fn remembered_disks(&self, node: Node) -> usize {
        self.machines[node.0].daemon.iter().map(|it| it.host.remembered_disks()).sum()
    }

    /// How many operations a host has asked of its flash that have not finished, and their bytes.
    pub fn flash_backlog(&self, node: Node) -> (usize, u64) {
        let extents = self.machines[node.0].flash.unfinished().map(FlashOp::extent);
        extents.fold((0, 0), |(count, bytes), it| (count + 1, bytes + it.end - it.start))
    }

    /// Lets a trap strike just before an action is carried out, or just after.
    fn intercept(&mut self, by: Process, action: Action) -> Verdict {
        let Some(trap) = self.trap.take_if(|trap| (trap.bait)(&action)) else {
            return self.carry_out(by, action);
        };
        match self.machines[by.node.0].running(by) {
            Some((daemon, _)) if trap.before => daemon.interrupted = Some(action),
            _ => self.carry_out(by, action)?,
        }
        self.inject_for((trap.fault)(by.node), trap.lasts);
        Ok(())
    }

    fn carry_out(&mut self, by: Process, action: Action) -> Verdict {
        let (machine, agenda) = (&mut self.machines[by.node.0], &mut self.agenda);
        let (daemon, flash) = machine.running(by).expect("only a running host acts");
        match action {
            Action::Answer { id, result } => self.answered(id, result.map(ReadData::into_bytes))?,
            Action::Send { to, lane, message } => {
                let Some(to) = self.layout.find(to) else {
                    // Only a garbled message can have named it.
                    let excused = self.tamper.is_some();
                    ensure!(excused, Promise::Boundary, "{by:?} sent to {to}, which is no host");
                    agenda.after(us(1), Step::Deliver(by, Event::Unreachable(to)));
                    return Ok(());
                };
                let envelope = Envelope { sender: by, from: daemon.identity, to, lane, message };
                self.network.send(envelope, self.machines[to.0].daemon.is_some(), agenda)?;
            }
            Action::Flash { op, drive, urgency, request } => {
                if let FlashOp::Read { len, .. } = request
                    && urgency != Urgency::Background
                {
                    self.totals.guest_flash_reads += 1;
                    self.totals.guest_flash_read_bytes += len;
                }
                let work = Work::of_flash(&request, urgency);
                let takes = work.map(|work| self.workloads.charge(by.node, work, agenda));
                // Only background work is held up. The protocol's timers are not slowed with the
                // processors, so it would take a log write that was for a failure.
                match takes.filter(|takes| urgency == Urgency::Background && !takes.is_zero()) {
                    Some(takes) => agenda.after(takes, Step::Submit(by, op, drive, request)),
                    None => self.submit_to_flash(by, op, drive, request)?,
                }
            }
            Action::Array {
                op,
                volume,
                disk: DiskOnVolume { size_bytes: disk_bytes, .. },
                token,
                request: what,
            } => {
                self.workloads.charge(by.node, Work::ARRAY_REQUEST, agenda);
                let disk = self.array.disk_at(&volume.uri);
                let request =
                    Request { by, op: Some(op), disk, disk_bytes, token, what, sent: agenda.now };
                self.array.submit(request, agenda)?;
            }
            Action::PrepareVolume { op, .. } => {
                let delay = agenda.latency(agenda.speeds.array, agenda.weather.late_array, secs(3));
                agenda.after(
                    delay,
                    Step::Deliver(by, Event::ArrayDone { op, result: Ok(Default::default()) }),
                );
            }
            Action::FindVolume { op, volume } => {
                let is_away = super::array::Array::is_unreachable(
                    by.node,
                    self.array.disk_at(&volume.uri),
                    agenda,
                );
                let result = match is_away {
                    true => Err(tandem_protocol::ArrayError::Broken("no path".into())),
                    false => Ok(Default::default()),
                };
                agenda
                    .after(agenda.speeds.array, Step::Deliver(by, Event::ArrayDone { op, result }));
            }
            Action::EndSessions { op, volume, whose, .. } => {
                let disk = self.array.disk_at(&volume.uri);
                self.array.end_sessions(by, op, disk, &whose, agenda);
            }
            Action::ReleaseVolume { volume, token } => {
                self.array.release(self.array.disk_at(&volume.uri), token, agenda);
            }
            Action::Registry { op, request } => {
                if let RegistryOp::CompareAndSwap { entry, .. } = &request {
                    let now = self.promises.tick();
                    self.promises.images.proposed(by, entry, now);
                }
                self.registry.submit(by, op, request, agenda);
            }
            Action::Watch(disk) => self.registry.watch(by, disk, agenda),
            Action::Unwatch(disk) => self.registry.unwatch(by, disk),
            Action::Export(export) if export.generation.is_checkpoint() => {
                self.export_checkpoint(by, export)
            }
            Action::WithdrawCheckpoint(disk) => drop(daemon.checkpoints.remove(&disk)),
            Action::Export(export) => {
                info!("{by:?} exports {} as g{}", export.name, export.generation.0);
                let Export { disk, generation, .. } = export;
                daemon.listening.insert(disk);
                let is_new = daemon.exports.insert(disk, generation) != Some(generation);
                let offered = machine.offered.entry((disk, generation)).or_insert(export.clone());
                offered.size_bytes = offered.size_bytes.max(export.size_bytes);
                self.guests.grow(by, offered);
                if is_new {
                    self.boot_vm(by.node, disk);
                    self.reconnect_stale_vm(by, disk);
                }
            }
            Action::Withdraw(disk) => {
                info!("{by:?} withdraws d{}", disk.0);
                daemon.exports.remove(&disk);
                daemon.listening.insert(disk);
                self.guests.disconnect(by, disk);
                self.reconnect_stale_vm(by, disk);
            }
            Action::NoteIntent { disk, intent, at } => {
                let at = daemon.clock.shows(at);
                self.note_intent(by, disk, intent, at);
            }
            Action::AskHook { disk, intent, run } => self.ask_hook(by, disk, intent, run),
            Action::AskLibvirt { disk, run, question } => self.ask_libvirt(by, disk, run, question),
            Action::Probe(ProbeEvent {
                disk, probe: Probe::Released { epoch, segments }, ..
            }) => self.check_release(by, disk, epoch, &segments)?,
            Action::Probe(_) => unreachable!("the simulator asks for no other probes"),
            Action::Compute { op, work } => {
                work.run();
                let delay = another_threads_delay(agenda);
                agenda.after(delay, Step::Deliver(by, Event::Computed { op }));
            }
            Action::FlashMarked(drive) => flash.note_marked(drive),
            Action::RosterChanged(roster) => flash.note_roster(roster, &mut agenda.rng),
            Action::WakeShards => {
                let delay = another_threads_delay(agenda);
                agenda.after(delay, Step::Deliver(by, Event::ShardsChanged));
            }
            Action::CommandDone { id, result } => self.command_done(id, result)?,
        }
        Ok(())
    }
}

/// Now and then another thread has lost its core for a while.
fn another_threads_delay(agenda: &mut Agenda) -> Duration {
    let longest = if agenda.rng.one_in(agenda.weather.deferred_work) { ms(20) } else { us(50) };
    agenda.rng.span(us(1)..longest)
}

#[cfg(test)]
mod tests {
    use tandem_protocol::{Lane, Message};

    use super::*;
    use crate::Layout;

    #[test]
    fn only_garbling_excuses_a_message_to_a_host_that_does_not_exist() {
        let mut world = World::new(Layout::plain(2), 1);
        let by = world.daemon(Node(0)).expect("the host runs").process;
        let ping = || Action::Send {
            to: "h9".parse().expect("a host name"),
            lane: Lane::Fast,
            message: Message::decode(&[0, 0, 0]).expect("a ping"),
        };
        assert!(world.carry_out(by, ping()).is_err());
        world.tamper_with_messages(|message| message);
        assert!(world.carry_out(by, ping()).is_ok());
    }
}
