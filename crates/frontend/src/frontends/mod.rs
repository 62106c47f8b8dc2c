//! The table of sockets, and whose turn it is.

mod absentees;
mod admission;
mod attendance;
mod checkpoints;
mod errands;
mod exports;
mod gate;
mod guest_state;
mod held_reads;
mod identity;
mod lobby;
mod lookout;
mod precedence;
mod refusal;
mod run_queue;
mod stamps;

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::AsRawFd;
use std::rc::Rc;
use std::time::Instant;
use std::{io, mem};

use checkpoints::CheckpointOffer;
use errands::Errands;
use exports::{Listener, Offer, Patrol};
use held_reads::HeldReads;
use lobby::Lobby;
use lookout::Lookout;
use mio::net::UnixStream;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use precedence::Deferral;
use run_queue::RunQueue;
use slab::Slab;
pub use stamps::NotAdmitted;
use tandem_log::DiskId;
use tandem_protocol::{Generation, GuestError, GuestId, GuestRequest, ReadData, Time};

use crate::CopyJob;
use crate::budget::{HostBudget, Stall};
use crate::closer::Guarded;
use crate::connection::{Connection, Hangup, Intake, Manner, Session, Unanswered};
use crate::directory::SocketDirectory;
use crate::listener::Protocol;
use crate::party::Party;
use crate::process::{self, Process};
use crate::qemu::{Program, Qemu};

/// A poll stops after the connection that brings it to this many requests. Answers can then leave
/// between batches however much is offered.
const POLL_REQUESTS: usize = 32;

/// Every export of one shard, with its connections. It stays on the thread that made it.
pub struct Frontends {
    registry: Rc<Registry>,
    /// Wakes the loop and means nothing more.
    wake_token: Token,
    /// Says that another shard has changed the directory, that an absent client has exited, or that
    /// a wait in the lobby is over. The endpoints' tokens follow it.
    watch_token: Token,
    directory_changed: bool,
    directory: SocketDirectory,
    serves: Box<dyn Fn(DiskId) -> bool>,
    budget: HostBudget,
    offers: BTreeMap<DiskId, Offer>,
    patrol: Patrol,
    checkpoints: BTreeMap<DiskId, CheckpointOffer>,
    /// The disks whose clients have come or gone since the host was last told.
    recount: BTreeSet<DiskId>,
    /// The disks that a client has left with requests unanswered, if the host has yet to be told.
    deserted: BTreeSet<DiskId>,
    /// The disks whose clients could not be recorded, if the caller has yet to be told.
    unrecorded: BTreeSet<DiskId>,
    /// Why each disk last refused a process, if the host has yet to be told.
    refusals: BTreeMap<DiskId, String>,
    lobby: Lobby,
    recogniser: Errands<(DiskId, Process), io::Result<Program>>,
    departures: Errands<(DiskId, tandem_protocol::Generation), bool>,
    questions: Errands<(DiskId, tandem_protocol::Question), guest_state::Answer>,
    endpoints: Slab<Role>,
    /// The endpoints that need each kind of turn. Idle ones cost nothing.
    to_poll: RunQueue,
    to_flush: RunQueue,
    to_step: RunQueue,
    lookout: Lookout,
    unanswered: Slab<Unanswered>,
    held_reads: HeldReads,
    jobs: Vec<CopyJob>,
    has_helpers: bool,
    /// Something has happened since the last `poll` began, so the next may have work.
    stirred: bool,
}

#[expect(clippy::large_enum_variant, reason = "a box would cost every request a cache miss")]
enum Role {
    Listener(Listener),
    Client(Client),
}

struct Client {
    protocol: Protocol,
    connection: Box<dyn Connection>,
    session: Session,
    /// Who is behind it, if that can be known.
    process: Option<Process>,
    /// The proxy that may have forked that process for this connection.
    proxy: Option<Process>,
    /// What that process is. It is `None` while the daemon finds out.
    program: Option<Program>,
    manner: Manner,
    /// It was handed over, so this daemon has not seen all of its manner.
    was_handed_over: bool,
    deferral: Option<Deferral>,
    /// As whom it may write.
    place: Option<Party>,
    /// The next daemon would know of that place.
    is_on_record: bool,
    /// Its requests that wait at the [`gate`].
    at_gate: Vec<GuestRequest>,
    skips_gate: bool,
    /// It has come back, and has yet to repeat the writes that it had in flight.
    is_awaited: bool,
    /// A vhost-user client's own socket, which the relay serves. With this copy, the relay's is not
    /// the last, and its closing is the business of the address's closer.
    relayed: Option<Guarded<UnixStream>>,
    /// It has given way to another connection, and the relay has yet to hang up.
    is_evicted: bool,
}

impl Client {
    fn new(protocol: Protocol, connection: Box<dyn Connection>, session: Session) -> Self {
        Self {
            protocol,
            connection,
            skips_gate: session.export.generation.is_checkpoint(),
            session,
            process: None,
            proxy: None,
            program: None,
            manner: Manner::Plain,
            was_handed_over: false,
            deferral: None,
            place: None,
            is_on_record: false,
            at_gate: Vec::new(),
            is_awaited: false,
            relayed: None,
            is_evicted: false,
        }
    }

    fn qemu(&self) -> Option<Qemu> {
        self.program?.qemu()
    }

    /// Whether the client has closed its socket, even if the event or the relay has yet to say so.
    fn has_hung_up(&self) -> bool {
        match &self.relayed {
            Some(vmm) => process::has_hung_up(&**vmm),
            None => self.connection.is_closed(),
        }
    }

    fn generation(&self) -> Generation {
        self.session.export.generation
    }
}

impl Frontends {
    /// The front ends of the disks that `serves` accepts. No other [`Frontends`] of `directory` may
    /// accept any of those. Every token from `first_token` upwards belongs to this.
    pub fn new(
        registry: Registry,
        first_token: Token,
        directory: SocketDirectory,
        serves: impl Fn(DiskId) -> bool + 'static,
    ) -> io::Result<Self> {
        let (watcher, watch_token) = (directory.lock().watch()?, Token(first_token.0 + 1));
        registry.register(&mut SourceFd(&watcher.as_raw_fd()), watch_token, Interest::READABLE)?;
        let spare_cores = directory.lock().spare_cores;
        Ok(Self {
            lobby: Lobby::new(&registry, watch_token)?,
            registry: Rc::new(registry),
            wake_token: first_token,
            watch_token,
            departures: Errands::new("hook", watcher.clone(), spare_cores),
            questions: Errands::new("libvirt", watcher.clone(), spare_cores),
            recogniser: Errands::new("recogniser", watcher, spare_cores),
            directory_changed: true,
            budget: HostBudget::share(directory.shards()),
            directory,
            serves: Box::new(serves),
            offers: BTreeMap::new(),
            patrol: Patrol::default(),
            checkpoints: BTreeMap::new(),
            recount: BTreeSet::new(),
            deserted: BTreeSet::new(),
            unrecorded: BTreeSet::new(),
            refusals: BTreeMap::new(),
            endpoints: Slab::new(),
            to_poll: RunQueue::default(),
            to_flush: RunQueue::default(),
            to_step: RunQueue::default(),
            lookout: Lookout::default(),
            unanswered: Slab::new(),
            held_reads: HeldReads::default(),
            jobs: Vec::new(),
            has_helpers: false,
            stirred: false,
        })
    }

    /// Takes note of an event with one of its tokens. Pass on all the events of one wait before
    /// calling anything else, because tokens are reused.
    pub fn ready(&mut self, event: &mio::event::Event) {
        self.stirred = true;
        self.directory_changed |= event.token() == self.watch_token;
        let Some(key) = event.token().0.checked_sub(self.token(0).0) else { return };
        if let Some(client) = self.client(key) {
            client.connection.ready(event);
        }
        if self.endpoints.contains(key) {
            self.to_poll.push(key);
            self.schedule(key);
        }
    }

    /// Sets the time that [`Self::first_seen`] gives for the requests that are found from now on.
    pub fn set_time(&mut self, now: Time) {
        self.budget.set_time(now);
    }

    /// Says whether other threads would run an [urgent](CopyJob::is_urgent) job at once. Otherwise none is made.
    pub fn set_has_helpers(&mut self, has_helpers: bool) {
        self.has_helpers = has_helpers;
    }

    /// When an unanswered request was first seen in its ring or socket.
    pub fn first_seen(&self, id: GuestId) -> Time {
        self.unanswered[id.0 as usize].permit.seen
    }

    /// Gives connections one short turn each, and appends what the guests ask for. It takes a
    /// bounded batch, starts where the last call stopped, and copies no large request. Returns
    /// whether anything happened or is left to do, in which case the loop should keep polling.
    pub fn poll(&mut self, requests: &mut Vec<GuestRequest>) -> bool {
        let stirred_before = mem::take(&mut self.stirred);
        if mem::take(&mut self.directory_changed) {
            self.expire(Instant::now());
            for disk in Vec::from_iter(self.offers.keys().copied()) {
                self.resume_hand_overs(disk);
                self.forget_exited(disk);
            }
            self.admit_from_lobby();
        }
        self.lookout.look(|key| self.to_poll.push(key));
        let enough = requests.len() + POLL_REQUESTS;
        let mut first_served = None;
        for _ in 0..self.to_poll.len() {
            let Some(key) = self.to_poll.pop() else { break };
            let before = requests.len();
            self.poll_endpoint(key, requests);
            first_served = first_served.or((requests.len() > before).then_some(key));
            if requests.len() >= enough {
                return true;
            }
        }
        // A disk's connections share its window, so the same one must not always come first.
        if let Some(key) = first_served {
            self.to_poll.send_to_back(key);
        }
        stirred_before || self.stirred || self.has_bulk()
    }

    fn poll_endpoint(&mut self, key: usize, requests: &mut Vec<GuestRequest>) {
        let Role::Client(client) = &mut self.endpoints[key] else {
            self.to_poll.push(key);
            self.stirred |= self.accept(key);
            return;
        };
        let first = requests.len();
        let (unanswered, jobs) = (&mut self.unanswered, &mut self.jobs);
        let (has_device_changed, may_have_other_rings, manner) = Default::default();
        let mut intake = Intake {
            unanswered,
            requests,
            jobs,
            has_helpers: self.has_helpers,
            has_device_changed,
            may_have_other_rings,
            manner,
        };
        let outcome = client.connection.poll(&client.session, &mut intake);
        self.stirred |= client.session.budget.end_turn();
        if intake.may_have_other_rings {
            self.lookout.watch(key, client.connection.watch_rings());
            self.to_poll.push(key);
        }
        let Intake { has_device_changed, manner, .. } = intake;
        client.manner = client.manner.max(manner);
        let has_news = has_device_changed || manner != Manner::Plain;
        if !client.skips_gate || has_news || !client.at_gate.is_empty() {
            self.pass_gate(key, requests, first, has_device_changed);
        }
        self.conclude(key, outcome);
        // A write whose next part cannot be copied ends without an answer.
        self.review_held_reads(key);
    }

    /// The copies that [`Self::poll`] has left for any thread to do. Every one must be run.
    pub fn take_jobs(&mut self) -> impl Iterator<Item = CopyJob> {
        self.jobs.drain(..)
    }

    /// Whether [`Self::step`] has anything to do.
    pub fn has_bulk(&self) -> bool {
        !self.to_step.is_empty()
    }

    /// Sends a piece of a large answer over NBD. Connections take turns.
    /// Returns whether there was anything to do.
    pub fn step(&mut self) -> bool {
        let Some(key) = self.to_step.pop() else { return false };
        let Role::Client(client) = &mut self.endpoints[key] else {
            unreachable!("a listener has no requests");
        };
        let outcome = client.connection.step();
        self.conclude(key, outcome.map(|()| true));
        true
    }

    /// A disk that has refused a process since the last call, and why.
    pub fn next_refusal(&mut self) -> Option<(DiskId, String)> {
        self.refusals.pop_first()
    }

    /// A disk that a client has left with requests unanswered, and every request that has no client.
    pub fn next_abandoned(&mut self) -> Option<(DiskId, BTreeSet<GuestId>)> {
        let disk = self.deserted.pop_first()?;
        let orphans = self.unanswered.iter().filter(|(_, it)| it.permit.is_orphan());
        Some((disk, orphans.map(|(id, _)| GuestId(id as u64)).collect()))
    }

    /// Queues the answer to a request from [`Self::poll`]. Every request must get exactly one.
    pub fn answer(&mut self, id: GuestId, result: Result<ReadData, GuestError>) {
        let Some(mut request) = self.unanswered.try_remove(id.0 as usize) else {
            return tracing::error!(id = id.0, "a request was answered twice");
        };
        self.stirred = true;
        request.permit.leave_window();
        if request.permit.is_orphan() {
            return;
        }
        match (request.read.take(), result) {
            (Some(range), Ok(data)) if request.permit.has_company() => {
                self.answer_in_company(request, range, data);
            }
            (_, result) => {
                let key = request.key;
                self.deliver(request, result);
                self.review_held_reads(key);
            }
        }
    }

    fn deliver(&mut self, request: Unanswered, result: Result<ReadData, GuestError>) {
        let Unanswered { key, tag, permit, .. } = request;
        if !permit.is_orphan()
            && let Some(client) = self.client(key)
        {
            client.connection.answer(tag, result, permit);
            self.schedule(key);
        }
    }

    /// Sends queued small answers, a bounded amount for each connection that has any.
    pub fn flush(&mut self) {
        for _ in 0..self.to_flush.len() {
            let Some(key) = self.to_flush.pop() else { break };
            let outcome = self.client(key).expect("a listener has no answers").connection.flush();
            self.conclude(key, outcome);
        }
    }

    /// Asks guests to wake the loop again. Returns whether it may sleep now; if not, go round again.
    pub fn prepare_to_sleep(&mut self) -> bool {
        !self.stirred
            && !self.has_bulk()
            && self.to_flush.is_empty()
            && self.endpoints.iter_mut().all(|(_, role)| match role {
                Role::Listener(_) => true,
                Role::Client(client) => client.connection.prepare_to_sleep(),
            })
    }

    /// Follows a client's turn, whose `outcome` says whether it got anywhere.
    fn conclude(&mut self, key: usize, outcome: Result<bool, Hangup>) {
        match outcome {
            Ok(progressed) => {
                self.stirred |= progressed;
                self.schedule(key);
            }
            Err(hangup) => self.hang_up(key, &hangup),
        }
    }

    /// Queues a client for the turns that it needs.
    fn schedule(&mut self, key: usize) {
        let Some(client) = self.client(key) else { return };
        let (needs, is_at_gate) = (client.connection.needs(), !client.at_gate.is_empty());
        let stall = if is_at_gate { Stall::Connection } else { needs.stall };
        self.stirred |= client.session.budget.set_stall(stall);
        let queues = [
            (needs.poll || is_at_gate, &mut self.to_poll),
            (needs.flush, &mut self.to_flush),
            (needs.step, &mut self.to_step),
        ];
        for (is_needed, queue) in queues {
            if is_needed {
                queue.push(key);
            }
        }
    }

    fn hang_up(&mut self, key: usize, hangup: &Hangup) {
        // The gate may have closed it earlier in its turn.
        if self.client(key).is_none() {
            return;
        }
        let Role::Client(mut client) = self.remove(key) else { return };
        client.connection.dismiss();
        for GuestRequest { id, .. } in client.at_gate.drain(..) {
            self.unanswered.remove(id.0 as usize);
        }
        if !client.session.budget.is_unused() {
            self.deserted.insert(client.session.export.disk);
        }
        let (disk, protocol) = (&client.session.export.name, client.protocol);
        if let Some(offer) = self.offers.get_mut(&client.session.export.disk) {
            offer.clients.retain(|&other| other != key);
            if !matches!(hangup, Hangup::Left) && offer.complaints.worth_logging() {
                tracing::warn!(disk, ?protocol, reason = %hangup, "closed a guest's connection");
            }
            self.client_gone(&client, hangup);
        }
    }

    fn insert(&mut self, role: Role) {
        let key = self.endpoints.insert(role);
        self.to_poll.push(key);
        self.stirred = true;
    }

    fn remove(&mut self, key: usize) -> Role {
        for queue in [&mut self.to_poll, &mut self.to_flush, &mut self.to_step] {
            queue.remove(key);
        }
        self.lookout.forget(key);
        self.stirred = true;
        self.endpoints.remove(key)
    }

    fn client(&mut self, key: usize) -> Option<&mut Client> {
        match self.endpoints.get_mut(key)? {
            Role::Client(client) => Some(client),
            Role::Listener(_) => None,
        }
    }

    /// A disk's clients, oldest first.
    fn clients(&self, disk: DiskId) -> impl Iterator<Item = &Client> + Clone {
        self.offers[&disk].clients.iter().map(|&key| match &self.endpoints[key] {
            Role::Client(client) => client,
            Role::Listener(_) => unreachable!("an offer lists a listener as a client"),
        })
    }

    fn token(&self, key: usize) -> Token {
        Token(self.watch_token.0 + 1 + key)
    }
}
