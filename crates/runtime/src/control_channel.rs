//! A shard's dealings with other threads: the array client, the registry, operators and other shards.

use std::collections::HashMap;
use std::sync::{Arc, mpsc};

use tandem_array::ArrayClient;
use tandem_protocol::{
    ArrayOp, CommandId, DiskOnVolume, DriveIndex, Event, OpId, Outcome, Refusal, Roster,
    SessionsOf, Token, Volume,
};

use crate::FlashKeeper;
use crate::crashes::InFlight;
use crate::errands::Errands;
use crate::flash::Drives;
use crate::guests::Guests;
use crate::handle::{ControlMessage, Handle, RegistryCall, Reply};

/// An action that another thread carries out.
#[allow(clippy::large_enum_variant, reason = "a box would only add an allocation to each reply")]
pub enum DeferredCall {
    Array { op: OpId, volume: Arc<Volume>, disk: DiskOnVolume, token: Token, request: ArrayOp },
    Find { op: OpId, volume: Arc<Volume> },
    Prepare { op: OpId, volume: Arc<Volume>, disk: DiskOnVolume },
    EndSessions { op: OpId, volume: Arc<Volume>, whose: SessionsOf, lost_portal: Option<String> },
    Release { volume: Arc<Volume>, token: Token },
    Registry(RegistryCall),
    Reply { to: Reply, result: Result<Outcome, Refusal> },
    WakeShards,
    FlashMarked(DriveIndex),
    RosterChanged(Roster),
}

impl From<RegistryCall> for DeferredCall {
    fn from(call: RegistryCall) -> Self {
        Self::Registry(call)
    }
}

/// The threads that all shards call on.
#[derive(Clone)]
pub struct Services {
    pub array: Arc<ArrayClient>,
    pub in_flight: InFlight,
    pub registry: Arc<dyn Fn(RegistryCall) + Send + Sync>,
    pub shards: Arc<Handle>,
    pub flash: FlashKeeper,
}

impl Services {
    fn call(&self, call: DeferredCall, from_shard: usize) {
        match call {
            DeferredCall::Array { op, volume, disk, token, request } => {
                self.in_flight.begin(op, disk.id);
                self.array.submit(op, volume, disk, token, request);
            }
            DeferredCall::Prepare { op, volume, disk } => {
                self.in_flight.begin(op, disk.id);
                self.array.prepare(op, volume, disk);
            }
            DeferredCall::EndSessions { op, volume, whose, lost_portal } => {
                self.array.end_sessions(op, volume, whose, lost_portal)
            }
            DeferredCall::Find { op, volume } => self.array.find(op, volume),
            DeferredCall::Release { volume, token } => self.array.release(volume, token),
            DeferredCall::Registry(call) => (self.registry)(call),
            DeferredCall::WakeShards => self.shards.wake_all_but(from_shard),
            DeferredCall::FlashMarked(drive) => self.flash.note_fully_marked(drive),
            DeferredCall::RosterChanged(roster) => self.flash.note_roster(roster),
            DeferredCall::Reply { to, result } => drop(to.send(result)),
        }
    }
}

pub struct ControlChannel {
    shard: usize,
    inbox: mpsc::Receiver<ControlMessage>,
    services: Arc<Services>,
    errands: Errands,
    commands: HashMap<CommandId, Reply>,
    /// Waking a thread takes microseconds, so these calls wait until guests have been answered.
    deferred: Vec<DeferredCall>,
    stopped: bool,
}

impl ControlChannel {
    pub fn new(shard: usize, inbox: mpsc::Receiver<ControlMessage>, services: Services) -> Self {
        let (commands, deferred) = Default::default();
        let (errands, services) = (services.shards.errands(), Arc::new(services));
        Self { shard, inbox, services, errands, commands, deferred, stopped: false }
    }

    pub fn shard(&self) -> usize {
        self.shard
    }

    pub fn shards(&self) -> Arc<Handle> {
        self.services.shards.clone()
    }

    pub fn defer(&mut self, call: impl Into<DeferredCall>) {
        self.deferred.push(call.into());
    }

    /// Defers the answer to a command, unless the operator has just given up.
    pub fn reply(&mut self, id: CommandId, result: Result<Outcome, Refusal>) {
        if let Some(to) = self.commands.remove(&id) {
            self.defer(DeferredCall::Reply { to, result });
        }
    }

    /// Hands over all that was deferred, in order. Returns whether there was anything.
    pub fn make_deferred_calls(&mut self) -> bool {
        if self.deferred.is_empty() {
            return false;
        }
        let (calls, services, shard) =
            (std::mem::take(&mut self.deferred), self.services.clone(), self.shard);
        self.errands.run(move || calls.into_iter().for_each(|call| services.call(call, shard)));
        true
    }

    /// Has a thread that is awake do a short job, or else does it.
    pub fn run_errand(&mut self, job: impl FnOnce() + Send + 'static) {
        self.errands.run(job);
    }

    pub fn next_message(&self) -> Option<ControlMessage> {
        self.inbox.try_recv().ok()
    }

    /// Deals with `message`, and returns what the host must be told of it.
    pub fn open(
        &mut self,
        message: ControlMessage,
        guests: &mut Guests,
        drives: &mut Drives,
    ) -> Option<Event> {
        match message {
            ControlMessage::Event(event) => Some(event),
            ControlMessage::Command { id, command, reply } => {
                self.commands.insert(id, reply);
                Some(Event::Command { id, command })
            }
            ControlMessage::Abandon(id) => self.commands.remove(&id).map(|_| Event::Abandon(id)),
            ControlMessage::OpenDrive(index, config, drive) => {
                if let Err(error) = drives.open(drive) {
                    tracing::error!(%error, drive = %config.id, "a shard cannot use a drive");
                }
                Some(Event::DriveOpened(index, config))
            }
            ControlMessage::CloseDrive(index) => {
                drives.close(index);
                None
            }
            ControlMessage::Latencies(reply) => {
                reply.send(guests.latencies()).ok();
                None
            }
            ControlMessage::FailedExports(reply) => {
                reply.send(guests.failed_exports()).ok();
                None
            }
            ControlMessage::AttachmentsWithQemu(disk, reply) => {
                reply.send(guests.attachments_with_qemu(disk)).ok();
                None
            }
            ControlMessage::IsInUse(disk, generation, reply) => {
                reply.send(guests.frontends.is_in_use(disk, generation)).ok();
                None
            }
            ControlMessage::IsFreeToLeave(disk, reply) => {
                reply.send(guests.frontends.is_free_to_leave(disk)).ok();
                None
            }
            ControlMessage::GuestsOf(disk, generation, reply) => {
                reply.send(guests.frontends.guests_of(disk, generation)).ok();
                None
            }
            ControlMessage::AdmitGuest(disk, generation, qemu, reply) => {
                reply.send(guests.frontends.admit_guest(disk, generation, qemu)).ok();
                None
            }
            ControlMessage::StartTrace(id) => {
                guests.tracer.start(id);
                None
            }
            ControlMessage::StopTrace(id, reply) => {
                reply.send(guests.stop_trace(id)).ok();
                None
            }
            ControlMessage::Probe(reply) => {
                // The array client's thread answers, so that one probe covers both.
                self.services.array.share_thread(async move { reply.send(()).unwrap_or_default() });
                None
            }
            ControlMessage::Errand(_) => unreachable!("errands are for carriers"),
            ControlMessage::Stop => {
                self.stopped = true;
                None
            }
        }
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped
    }
}
