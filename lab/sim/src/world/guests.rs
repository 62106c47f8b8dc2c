//! Guests: single requests for stories, and VMs that keep asking by themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use tandem_log::digest::Key;
use tandem_log::{DiskId, SECTOR_BYTES, WriteData};
use tandem_protocol::{
    Clients, ConnectedQemu, Context, Event, Export, Generation, GuestError, GuestId, GuestOp,
    GuestRequest, GuestState, Question, Staying, Ticket, Time,
};
use tracing::debug;

use super::agenda::Step;
use super::processors::Work;
use super::{Process, World};
use crate::Node;
use crate::dice::{Dice, ms, secs, us};
use crate::promises::Verdict;
use crate::stamp::Stamp;

/// A VM gives up after so many errors.
const ERRORS_BORNE: u32 = 12;

/// A guest's connection, which keeps its stamp for life.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Connection {
    pub(crate) process: Process,
    pub(crate) disk: DiskId,
    /// The attachment whose address the guest was given. The checkers judge it by this.
    pub(crate) generation: Generation,
    /// The attachment that the host takes it for.
    stamp: Generation,
}

impl Connection {
    pub(super) fn to_checkpoint(process: Process, export: &Export) -> Self {
        Self { process, disk: export.disk, generation: export.generation, stamp: export.generation }
    }
}

/// What a guest asks for, in sectors.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ask {
    /// At a checkpoint's export: tell which sectors are holes, or have changed.
    Status(Context, Range<u64>),
    /// Read.
    Read(Range<u64>),
    /// Write data that no other request writes.
    Write(Range<u64>),
    /// Write zeros.
    Zero(Range<u64>),
    /// Flush.
    Flush,
    /// Say that the guest runs here now.
    Arrive,
}

/// How VMs behave.
pub trait Workload {
    /// How many requests a VM may have in flight.
    fn depth(&self, disk: DiskId) -> usize;
    /// A VM's next request, and the time until the one after.
    fn next(&mut self, disk: DiskId, disk_sectors: u64, rng: &mut Rng) -> (Ask, Duration);
}

#[derive(Default)]
pub(crate) struct Guests {
    workload: Option<Box<dyn Workload>>,
    vms: Vec<Vm>,
    /// What libvirt says of any guest, and how long its answer takes.
    libvirt: Option<(GuestState, Duration)>,
    /// The migration of which the hook has left word that the guest is gone.
    hooks_word: Option<(DiskId, Generation)>,
    /// The run of which it has said so without knowing the migration.
    sent_run: Option<(DiskId, Ticket)>,
    /// The devices that are stopped now.
    stopped: BTreeSet<(Node, DiskId)>,
    /// When each device last started after a stop.
    restarted: BTreeMap<(Node, DiskId), Time>,
    /// The last intent that each host has noted, and the time that it gave.
    intents: BTreeMap<(Node, DiskId), (Generation, Time)>,
    /// The VM behind each request that one made.
    askers: BTreeMap<GuestId, usize>,
    /// What has been answered since somebody last asked, once anybody has.
    answered: Option<Vec<(GuestId, Time)>>,
}

struct Vm {
    connection: Connection,
    /// The size of the disk, as its export has told it.
    disk_sectors: u64,
    /// At a migration's destination, a VM only reads until it has been switched over.
    writes_from: Time,
    in_flight: usize,
    errors_left: u32,
    /// Whether it has stopped for want of an answer.
    blocked: bool,
}

impl Guests {
    /// Tells an attachment's VMs its size.
    pub fn grow(&mut self, process: Process, export: &Export) {
        for vm in &mut self.vms {
            let Connection { process: at, disk, generation, .. } = vm.connection;
            if (at, disk, generation) == (process, export.disk, export.generation) {
                vm.disk_sectors = export.size_bytes / SECTOR_BYTES;
            }
        }
    }

    pub fn disconnect(&mut self, process: Process, disk: DiskId) {
        for vm in &mut self.vms {
            if (vm.connection.process, vm.connection.disk) == (process, disk) {
                vm.errors_left = 0;
            }
        }
    }
}

fn no_clients(like: Connection) -> Clients {
    Clients {
        disk: like.disk,
        generation: like.stamp,
        count: 0,
        qemu: None,
        guest: None,
        has_guest_booted: false,
        has_guest_left: false,
        staying: Staying::None,
        ran_throughout: None,
        awaited_pid: None,
        oldest_long_write: None,
    }
}

impl World {
    /// From now on a VM with this workload starts wherever a disk is exported. It goes on after
    /// the disk has moved, until its connection is closed. `None` stops all VMs.
    pub fn set_workload(&mut self, workload: Option<Box<dyn Workload>>) {
        self.guests.workload = workload;
    }

    /// Connects to a disk, if the host exports it.
    pub fn connect(&self, node: Node, disk: DiskId) -> Option<Connection> {
        let daemon = self.daemon(node)?;
        self.connect_at(node, disk, *daemon.exports.get(&disk)?)
    }

    /// The size that a host has told its guest.
    pub fn exported_bytes(&self, node: Node, disk: DiskId) -> Option<u64> {
        let generation = *self.daemon(node)?.exports.get(&disk)?;
        Some(self.machines[node.0].offered.get(&(disk, generation))?.size_bytes)
    }

    /// Connects to the address that an earlier connection used, if that is open.
    pub fn reconnect(&self, old: Connection) -> Option<Connection> {
        self.connect_at(old.process.node, old.disk, old.generation)
    }

    fn connect_at(&self, node: Node, disk: DiskId, generation: Generation) -> Option<Connection> {
        let daemon = self.daemon(node).filter(|daemon| daemon.listening.contains(&disk))?;
        let mut offered = self.machines[node.0].offered.values();
        let stamp = offered.rfind(|export| export.disk == disk)?.stamp_at(generation);
        Some(Connection { process: daemon.process, disk, generation, stamp })
    }

    /// The generation that a host has offered last, in any run.
    pub(crate) fn last_offer(&self, node: Node, disk: DiskId) -> Generation {
        let mut offered = self.machines[node.0].offered.values();
        offered.rfind(|export| export.disk == disk).map_or(Generation::NONE, |it| it.generation)
    }

    /// Tells a host how many connections like this one it has.
    pub fn count_clients(&mut self, like: Connection, count: usize) {
        self.report_clients(like, count, None, false);
    }

    /// Tells a host which QEMU has this connection's attachment now, as its only client.
    pub fn report_qemu(&mut self, like: Connection, qemu: Option<ConnectedQemu>) {
        self.report_clients(like, qemu.iter().len(), qemu, false);
    }

    /// Tells a host that this QEMU has stopped its vhost-user device for a migration's switch-over.
    pub fn report_departure(&mut self, like: Connection, qemu: ConnectedQemu) {
        self.report_clients(like, 1, Some(qemu), true);
    }

    /// The guest is paused, or has no driver, until its QEMU is next reported. Its host is told nothing.
    pub fn stop_device(&mut self, like: Connection) {
        self.guests.stopped.insert((like.process.node, like.disk));
    }

    pub(super) fn note_intent(&mut self, by: Process, disk: DiskId, intent: Generation, at: Time) {
        self.guests.intents.insert((by.node, disk), (intent, at));
    }

    /// From now on libvirt gives this state to any host that asks, with this delay.
    pub fn set_guest_state(&mut self, state: GuestState, delay: Duration) {
        self.guests.libvirt = Some((state, delay));
    }

    /// The hook leaves its word that the guest has left, for the disk's present migration.
    pub fn leave_hooks_word(&mut self, disk: DiskId) {
        self.guests.hooks_word = self.entry(disk).migration.map(|it| (disk, it.generation));
    }

    /// The hook leaves its word that the run with this ticket has left.
    pub fn leave_hooks_word_of_run(&mut self, disk: DiskId, run: Ticket) {
        self.guests.sent_run = Some((disk, run));
    }

    pub(super) fn ask_hook(
        &mut self,
        by: Process,
        disk: DiskId,
        intent: Generation,
        run: Option<Ticket>,
    ) {
        let was_sent = run.is_some_and(|it| self.guests.sent_run == Some((disk, it)));
        if was_sent || self.guests.hooks_word == Some((disk, intent)) {
            self.agenda.after(ms(1), Step::Deliver(by, Event::GuestMigrated { disk, intent }));
        }
    }

    pub(super) fn ask_libvirt(
        &mut self,
        by: Process,
        disk: DiskId,
        run: Ticket,
        question: Question,
    ) {
        let answer = |state| match (question, state) {
            (Question::State, GuestState::Stayed) => Some(GuestState::Running),
            (Question::HasStayed, GuestState::SentAway | GuestState::Running) => None,
            _ => Some(state),
        };
        if let Some((state, delay)) = self.guests.libvirt
            && let Some(state) = answer(state)
        {
            self.agenda.after(delay, Step::Deliver(by, Event::GuestState { disk, run, state }));
        }
    }

    fn report_clients(
        &mut self,
        like: Connection,
        count: usize,
        qemu: Option<ConnectedQemu>,
        has_guest_left: bool,
    ) {
        let device = (like.process.node, like.disk);
        if has_guest_left {
            self.guests.stopped.insert(device);
        } else if qemu.is_some() && self.guests.stopped.remove(&device) {
            self.guests.restarted.insert(device, self.agenda.now);
        }
        let noted = self.guests.intents.get(&device).filter(|(_, at)| {
            has_guest_left && self.guests.restarted.get(&device).is_none_or(|it| it < at)
        });
        let clients = Clients {
            count,
            qemu,
            guest: qemu.map(|it| it.id),
            has_guest_booted: qemu.is_some_and(|it| !it.is_incoming),
            has_guest_left,
            staying: qemu
                .filter(|_| !has_guest_left)
                .map_or(Staying::None, |it| Staying::One(it.id)),
            ran_throughout: noted.map(|it| it.0),
            ..no_clients(like)
        };
        self.deliver_clients(like, clients);
    }

    /// Tells a host of a shared disk's guests.
    pub fn report_sharers(&mut self, like: Connection, staying: Staying) {
        self.deliver_clients(like, Clients { staying, ..no_clients(like) });
    }

    /// Says whether a write is unfinished that is too long for one request.
    pub fn report_long_write(&mut self, like: Connection, is_unfinished: bool) {
        let oldest_long_write = is_unfinished.then(Time::default);
        self.deliver_clients(like, Clients { oldest_long_write, ..no_clients(like) });
    }

    /// Says which process, if any, has yet to repeat the writes that it had in flight at a restart.
    pub fn await_repeats(&mut self, like: Connection, awaited_pid: Option<i32>) {
        self.deliver_clients(like, Clients { awaited_pid, ..no_clients(like) });
    }

    fn deliver_clients(&mut self, like: Connection, clients: Clients) {
        self.agenda.after(Duration::ZERO, Step::Deliver(like.process, Event::Clients(clients)));
    }

    /// Sends a request.
    pub fn ask(&mut self, connection: Connection, ask: Ask) -> GuestId {
        let Connection { process, disk, generation, stamp } = connection;
        let id = self.promises.asked(connection, ask.clone(), self.agenda.now);
        debug!("guest: #{} on d{} at {process:?}/g{}: {ask:?}", id.0, disk.0, generation.0);
        let offset = |sectors: &Range<u64>| sectors.start * SECTOR_BYTES;
        let len = |sectors: &Range<u64>| (sectors.end - sectors.start) * SECTOR_BYTES;
        let takes = self.workloads.charge(process.node, Work::of_guest(&ask), &self.agenda);
        let op = match ask {
            Ask::Read(at) => GuestOp::Read { offset: offset(&at), len: len(&at) },
            Ask::Write(at) => {
                let (offset, start) = (offset(&at), tandem_log::Sector(at.start));
                let room = WriteData::room_with(&Stamp::fill(disk, id, at));
                // A front end that is behind has its writes summed beforehand.
                let data = match id.0 % 4 {
                    0 => WriteData::summed(room, start, Key::new([id.0; 5])),
                    _ => WriteData::filled(room),
                };
                GuestOp::Write { offset, data }
            }
            Ask::Zero(at) => {
                GuestOp::Zero { offset: offset(&at), len: len(&at), unmap: !id.0.is_multiple_of(3) }
            }
            Ask::Status(context, at) => {
                let holes = context == Context::Holes;
                GuestOp::Status { offset: offset(&at), len: len(&at), holes, changes: !holes }
            }
            Ask::Flush => GuestOp::Flush,
            Ask::Arrive => GuestOp::Arrive,
        };
        let seen = self.daemon(process.node).map(|it| it.time_at(self.agenda.now));
        let seen = seen.unwrap_or_default();
        let event = Event::Guest(GuestRequest { id, disk, generation: stamp, seen, op });
        self.agenda.after(takes, Step::Deliver(process, event));
        id
    }

    /// Tells the checkers and the host that a request's client has exited.
    pub fn abandon_request(&mut self, id: GuestId) {
        self.promises.abandon(id);
        let Connection { process, disk, .. } = self.promises.request(id).connection;
        let event = Event::Abandoned { disk, requests: [id].into() };
        self.agenda.after(Duration::ZERO, Step::Deliver(process, event));
    }

    /// A request's answer and how long it took, once it has one.
    pub fn answer(&self, id: GuestId) -> Option<(Result<(), GuestError>, Duration)> {
        self.promises.request(id).answer
    }

    /// Has every VM send up to `requests` at once, so that a fault finds some in flight.
    pub fn stir(&mut self, requests: usize) {
        for vm in 0..self.guests.vms.len() {
            for _ in 0..requests {
                self.issue(vm);
            }
        }
    }

    /// Starts one more VM on a disk, if the host exports it.
    pub fn boot_vm(&mut self, node: Node, disk: DiskId) {
        if let Some(connection) = self.connect(node, disk) {
            self.start_guest(connection);
        }
    }

    /// No VM whose attachment has ended is ever stopped. Whenever the terms of its disk change on
    /// its host, in any later run too, one of them comes back to its old address.
    pub(super) fn reconnect_stale_vm(&mut self, by: Process, disk: DiskId) {
        let exported = self.connect(by.node, disk).map(|connection| connection.generation);
        let offered = self.machines[by.node.0].offered.keys();
        let ended = offered.filter(|&&(it, generation)| it == disk && Some(generation) != exported);
        let ended: Vec<_> = ended.map(|&(_, generation)| generation).collect();
        if self.guests.workload.is_some() && !ended.is_empty() {
            let generation = self.agenda.rng.pick(&ended);
            // If `by` has been displaced by a twin, that one may not be listening yet.
            if let Some(connection) = self.connect_at(by.node, disk, generation) {
                self.start_guest(connection);
            }
        }
    }

    fn start_guest(&mut self, connection: Connection) {
        let Connection { process, disk, generation, .. } = connection;
        let export = &self.machines[process.node.0].offered[&(disk, generation)];
        self.start_vm(connection, export.size_bytes / SECTOR_BYTES);
    }

    pub(super) fn start_vm(&mut self, connection: Connection, disk_sectors: u64) {
        let intent = self.entry(connection.disk).migration.map(|intent| intent.generation);
        let mut writes_from = self.agenda.now;
        if intent == Some(connection.generation) {
            writes_from = writes_from + self.agenda.rng.span(ms(10)..secs(20));
        }
        let delay = self.agenda.rng.span(us(10)..ms(200));
        self.agenda.after(delay, Step::Guest(self.guests.vms.len()));
        let vm = Vm {
            connection,
            disk_sectors,
            writes_from,
            in_flight: 0,
            errors_left: ERRORS_BORNE,
            blocked: false,
        };
        self.guests.vms.push(vm);
    }

    /// Lets a disk's VMs write from now on, wherever they are.
    pub(crate) fn switch_over(&mut self, disk: DiskId) {
        let vms = self.guests.vms.iter_mut().filter(|vm| vm.connection.disk == disk);
        vms.for_each(|vm| vm.writes_from = self.agenda.now);
    }

    /// The requests that have been answered since the last call, and when.
    pub(crate) fn take_answered(&mut self) -> Vec<(GuestId, Time)> {
        self.guests.answered.replace(Vec::new()).unwrap_or_default()
    }

    pub(super) fn guest_step(&mut self, vm: usize) {
        match self.issue(vm) {
            Some(pause) => self.agenda.after(pause, Step::Guest(vm)),
            None => self.guests.vms[vm].blocked = true,
        }
    }

    /// Sends a VM's next request, if it can, and returns the time until the one after.
    fn issue(&mut self, index: usize) -> Option<Duration> {
        let (vm, workload) = (&mut self.guests.vms[index], self.guests.workload.as_mut()?);
        let connection @ Connection { process, disk, .. } = vm.connection;
        let connected = vm.errors_left > 0 && self.machines[process.node.0].runs(process);
        if !connected || vm.in_flight >= workload.depth(disk) {
            return None;
        }
        let (mut ask, pause) = workload.next(disk, vm.disk_sectors, &mut self.agenda.rng);
        if self.agenda.now < vm.writes_from || connection.generation.is_checkpoint() {
            ask = match ask {
                Ask::Write(at)
                    if connection.generation.is_checkpoint() && at.start.is_multiple_of(3) =>
                {
                    Ask::Status(
                        if at.start.is_multiple_of(9) { Context::Holes } else { Context::Changes },
                        at.start..vm.disk_sectors,
                    )
                }
                Ask::Read(at) | Ask::Write(at) | Ask::Zero(at) | Ask::Status(_, at) => {
                    Ask::Read(at)
                }
                Ask::Flush | Ask::Arrive => Ask::Flush,
            };
        }
        vm.in_flight += 1;
        let id = self.ask(connection, ask);
        self.guests.askers.insert(id, index);
        Some(pause)
    }

    pub(super) fn answered(&mut self, id: GuestId, result: Result<Bytes, GuestError>) -> Verdict {
        debug!("guest: #{} is answered: {:?}", id.0, result.as_ref().map(|_| ()));
        self.totals.requests += 1;
        let is_of_image = self.promises.request(id).connection.generation.is_checkpoint();
        self.totals.image_reads += u64::from(is_of_image && result.is_ok());
        self.guests.answered.iter_mut().for_each(|all| all.push((id, self.agenda.now)));
        self.promises.answered(id, &result, self.agenda.now)?;
        if is_of_image {
            self.totals.change_maps = self.promises.images.comparisons();
        }
        let Some(index) = self.guests.askers.remove(&id) else { return Ok(()) };
        let vm = &mut self.guests.vms[index];
        vm.in_flight -= 1;
        vm.errors_left = vm.errors_left.saturating_sub(result.is_err().into());
        if std::mem::take(&mut vm.blocked) {
            self.agenda.after(us(2), Step::Guest(index));
        }
        Ok(())
    }
}
