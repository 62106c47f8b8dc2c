//! One shard: its host, and all that the host is connected to. A small request goes from the guest's
//! ring to the socket and the flash, and back, without leaving it, unless the shard is behind: see
//! [`crate::relief`].
//!
//! Nothing here waits. [`crate::data_thread`] decides which step comes next, and on which thread.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use mio::{Events, Poll, Token};
use tandem_protocol::{
    Action, Event, GuestOp, GuestRequest, Host, Lane, Message, SMALL_REQUEST_BYTES, Time, Urgency,
};

use crate::bulk::{BulkQueue, Job};
use crate::bulk_share::{BulkShare, SHORT_JOB_BYTES};
use crate::clock::{self, Alarm};
use crate::control_channel::{ControlChannel, DeferredCall};
use crate::data_thread::ShardSet;
use crate::doorbell::Doorbell;
use crate::flash::Drives;
use crate::guests::Guests;
use crate::handle::{ControlMessage, RegistryCall};
use crate::pacing::Activity;
use crate::peers::{PeerEvent, Peers};
use crate::relief::Relief;
use crate::trace::Work;

/// For whatever only has to end a sleep.
pub const WAKE: Token = Token(0);
pub const FIRST_GUEST: Token = Token(1);
pub const FIRST_PEER: Token = Token(1 << 30);

/// Setting a timer, sleeping and waking use more of the core than spinning for this long does.
const SHORTEST_SLEEP: Duration = Duration::from_micros(25);
/// Large requests take steps for this long in a turn. Many steps cost less than the turn around them.
const LARGE_SLICE: Duration = Duration::from_micros(8);
/// How many steps of guests' reads are taken at a time.
const GUEST_STEPS: usize = 8;
/// How many messages from other threads are taken at a time.
const MESSAGES_PER_TURN: usize = 8;
const EVENTS_PER_TURN: usize = 256;

/// Returns whether it did anything.
type Step = fn(&mut EventLoop) -> bool;

/// The stages of large requests, which take it in turns.
const LARGE: [Step; 6] = [
    |this| this.control.make_deferred_calls(),
    |this| this.work_left && this.host.work_for_large_requests(clock::now()),
    |this| this.flash.start_large_reads(),
    |this| {
        let received = this.peers.receive_once(Lane::Bulk);
        this.guests.tracer.tried(Work::PeersBulk, received);
        received
    },
    |this| this.bulk.run_kept(),
    EventLoop::help_with_bulk,
];

/// The kinds of background work, which take it in turns.
const BACKGROUND: [Step; 2] = [|this| this.work_left && this.work(), |this| this.flash.step()];

/// Which queues of urgent output `send_output` flushes even if the host has added nothing to them.
///
/// A backlog, such as the answer to a large read, is flushed once a turn. If it were flushed at
/// every step of background work, turns would be several times as long.
struct Outlets {
    peers: bool,
    guests: bool,
    flash: bool,
}

impl Outlets {
    const ALL: Self = Self { peers: true, guests: true, flash: true };
    const NONE: Self = Self { peers: false, guests: false, flash: false };
}

/// What a step found of its kind of work.
pub struct Served {
    /// It did some.
    pub any: bool,
    /// More may be ready.
    pub has_more: bool,
}

/// All that the shard is connected to.
pub struct Wiring {
    pub poll: Poll,
    pub alarm: Alarm,
    pub bell: Arc<Doorbell>,
    pub flash: Drives,
    pub peers: Peers<Message>,
    pub bulk: Arc<BulkQueue>,
    pub relief: Relief,
    pub guests: Guests,
    pub control: ControlChannel,
}

pub struct EventLoop {
    host: Host,
    poll: Poll,
    events: Events,
    alarm: Alarm,
    bell: Arc<Doorbell>,
    flash: Drives,
    peers: Peers<Message>,
    bulk: BulkShare,
    relief: Relief,
    guests: Guests,
    control: ControlChannel,
    /// What has happened since the thread last asked.
    activity: Option<Activity>,
    /// The host has had an event since it last worked, or said then that it had more to do.
    work_left: bool,
    next_background: usize,
    next_large: usize,
}

impl EventLoop {
    pub fn new(host: Host, wiring: Wiring) -> Self {
        let Wiring { poll, alarm, bell, flash, peers, bulk, relief, guests, control } = wiring;
        Self {
            host,
            poll,
            events: Events::with_capacity(EVENTS_PER_TURN),
            alarm,
            bell,
            flash,
            peers,
            bulk: BulkShare::new(bulk, control.shard()),
            relief,
            guests,
            control,
            activity: None,
            work_left: true,
            next_background: 0,
            next_large: 0,
        }
    }

    /// A data thread is about to take a step here. It has spent the time since the last on `meanwhile`.
    pub fn resume(&mut self, thread: usize, meanwhile: Work) {
        self.guests.tracer.resume(thread, meanwhile);
    }

    pub fn take_activity(&mut self) -> Option<Activity> {
        self.activity.take()
    }

    pub fn is_stopped(&self) -> bool {
        self.control.is_stopped()
    }

    /// Serves small requests, and whatever else cannot wait. Other threads have the shards `elsewhere`.
    pub fn serve_urgent(&mut self, elsewhere: ShardSet) -> io::Result<Served> {
        self.collect_events()?;
        self.peers.take_reports();
        self.peers.receive_fast();
        let now = clock::now();
        let mut served = self.serve_small_requests(elsewhere, now);
        served.has_more |= self.clear_the_way();
        // Timers do not wait for a turn: one of them sends a late record to a standby.
        if self.host.deadline().is_some_and(|deadline| deadline <= now) {
            self.work();
            self.guests.tracer.did(Work::Background);
        }
        Ok(served)
    }

    fn collect_events(&mut self) -> io::Result<()> {
        match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => self.bell.reset(),
        }
        for event in &self.events {
            match event.token() {
                WAKE => {}
                token if token >= FIRST_PEER => self.peers.ready(event),
                _ => self.guests.frontends.ready(event),
            }
        }
        Ok(())
    }

    /// Arranges to be woken by anything that matters. Returns false if something already does.
    pub fn prepare_to_sleep(&mut self, now: Time) -> io::Result<bool> {
        let deadlines = [self.host.deadline(), self.flash.deadline(), self.guests.deadline()];
        match deadlines.into_iter().flatten().chain(self.bulk.deadline()).min() {
            Some(deadline) if deadline <= now + SHORTEST_SLEEP => return Ok(false),
            Some(deadline) => self.alarm.ring_by(deadline)?,
            None => {}
        }
        Ok(self.flash.prepare_to_sleep()
            && self.guests.frontends.prepare_to_sleep()
            && self.bell.prepare_to_sleep())
    }

    /// Does all that small requests may be waiting for.
    fn serve_small_requests(&mut self, elsewhere: ShardSet, now: Time) -> Served {
        let any = self.take_completions(now);
        let has_more = (0..MESSAGES_PER_TURN).all(|_| self.take_control_message());
        // What a sibling passes on for a guest has precedence too.
        let any = any || matches!(self.activity, Some(Activity::Guest));
        // Answers that are ready leave before new requests are read, which takes far longer.
        self.serve_reads();
        self.send_local_output();
        self.guests.tracer.tried(Work::SmallRequests, any);
        let mut arrived = None;
        let looked = if any { clock::now() } else { now };
        let busy = self.guests.poll(looked, |now, event| {
            self.activity = Some(Activity::Guest);
            if let Event::Guest(GuestRequest { op: GuestOp::Write { data, .. }, .. }) = &event
                && data.len() as u64 <= SMALL_REQUEST_BYTES
            {
                self.bulk.note_small_write(now);
            }
            self.host.handle(now, event);
            self.work_left = true;
            arrived.get_or_insert((0, now)).0 += 1;
        });
        if let Some((requests, now)) = arrived {
            self.relief.found(requests, elsewhere, now);
            self.serve_reads();
        }
        self.send_output(Outlets::ALL);
        self.guests.tracer.tried(Work::SmallRequests, busy);
        Served { any: any || arrived.is_some(), has_more: busy || has_more }
    }

    fn serve_reads(&mut self) {
        for _ in 0..GUEST_STEPS {
            if !self.work_left || !self.host.work_for_guests(clock::now()) {
                break;
            }
        }
    }

    /// Takes a step of the bulk that small requests are queued behind, and hands out what other
    /// threads can do. Returns whether there was a step.
    fn clear_the_way(&mut self) -> bool {
        // Over NBD, small answers wait in the stream behind a large one.
        let answered = self.guests.frontends.step();
        for copy in self.guests.frontends.take_jobs() {
            match copy.is_short {
                true => self.bulk.keep_or_hand_out(Box::new(|| copy.run()), clock::now()),
                false => self.bulk.hand_out(Job::Run(Box::new(|| copy.run())), clock::now()),
            }
        }
        // A disk's small writes commit behind its large records.
        let stepped = self.peers.send_once(Lane::Fast) || answered;
        self.guests.tracer.tried(Work::LargeRequests, stepped);
        stepped
    }

    /// Gives large requests a slice that began at `began`.
    pub fn serve_large(&mut self, began: Time) -> Served {
        let any = self.step_large_request();
        while any && clock::now() < began + LARGE_SLICE && self.step_large_request() {}
        Served { any, has_more: any || !self.peers.is_idle() }
    }

    fn step_large_request(&mut self) -> bool {
        let stepped = (0..LARGE.len()).any(|_| {
            self.next_large = (self.next_large + 1) % LARGE.len();
            LARGE[self.next_large](self)
        });
        self.send_output(Outlets::NONE);
        self.guests.tracer.tried(Work::LargeRequests, stepped);
        stepped
    }

    fn help_with_bulk(&mut self) -> bool {
        let helped = self.bulk.help(&mut self.peers);
        self.guests.tracer.tried(Work::PeersBulk, helped);
        if helped {
            self.activity = Some(Activity::Guest);
        }
        helped
    }

    /// Tells the host what flash and peers have finished. Returns whether there was anything.
    /// `now` must have been read since the last message was received.
    fn take_completions(&mut self, now: Time) -> bool {
        let mut any = false;
        self.flash.take_started().for_each(|op| self.host.flash_started(op));
        while let Some((op, result)) = self.flash.next_done(now) {
            self.tell(now, Event::FlashDone { op, result });
            any = true;
        }
        while let Some(event) = self.peers.next_event() {
            match event {
                PeerEvent::Message { from, lane, message } => {
                    self.guests.tracer.received(&message);
                    message.precompute();
                    if message.has_whole_record() {
                        self.bulk.note_small_write(now);
                    }
                    if message.is_for_a_guest(lane) {
                        self.activity = Some(Activity::Guest);
                    }
                    // A peer with another number of shards cannot know which of ours has a disk.
                    let is_ours = self.control.is_for_this_shard(&message);
                    let event = Event::Message { from, message };
                    if is_ours { self.tell(now, event) } else { self.control.forward(event) }
                }
                PeerEvent::Unreachable(host) => self.tell(now, Event::Unreachable(host)),
            }
            any = true;
        }
        any
    }

    /// `now` must have been read after the event arrived: the process may have been paused before.
    fn tell(&mut self, now: Time, event: Event) {
        if let Event::ArrayDone { .. } = event {
            self.host.set_time_of_day(clock::time_of_day());
        }
        self.host.handle(now, event);
        self.work_left = true;
    }

    /// Carries out the host's urgent actions, and queues the others.
    ///
    /// Each outlet in `outlets`, or that the host has just used, moves a bounded amount.
    fn send_output(&mut self, outlets: Outlets) {
        let outlets = self.route_actions(outlets);
        self.flush(outlets);
    }

    /// The same for answers and flash alone. A send takes as long as ten of those, and the turn's
    /// acknowledgements can share it with its new records.
    fn send_local_output(&mut self) {
        let outlets = self.route_actions(Outlets::NONE);
        self.flush(Outlets { peers: false, ..outlets });
    }

    /// Queues the host's actions, and adds the outlets that have been given urgent ones to `outlets`.
    fn route_actions(&mut self, mut outlets: Outlets) -> Outlets {
        let mut now = None;
        while let Some(action) = self.host.next_action() {
            outlets.peers |= matches!(action, Action::Send { lane: Lane::Fast, .. });
            outlets.guests |= matches!(action, Action::Answer { .. });
            outlets.flash |= matches!(action, Action::Flash { urgency: Urgency::Guest, .. });
            self.route(*now.get_or_insert_with(clock::now), action);
        }
        if let Some((sibling, records)) = self.relief.take() {
            self.control.ask_to_send(sibling, records);
        }
        outlets
    }

    fn flush(&mut self, outlets: Outlets) {
        // An answer costs next to nothing. The mirror's copy has further to go than our own.
        if outlets.guests {
            self.guests.flush();
        }
        if outlets.peers {
            self.peers.send_small();
        }
        if outlets.flash {
            self.flash.start_urgent();
        }
    }

    fn route(&mut self, now: Time, action: Action) {
        match action {
            Action::Answer { id, result } => self.guests.answer(now, id, result),
            Action::Send { to, lane: Lane::Bulk, message } => {
                self.bulk.hand_out(Job::Send { to, message }, now);
            }
            Action::Send { to, message, .. } if self.relief.is_for_sibling(&message, now) => {
                self.relief.hold(to, message);
            }
            Action::Send { to, lane, message } => self.peers.enqueue(to, lane, message),
            Action::Flash { op, drive, urgency, request } => {
                if urgency != Urgency::Background {
                    self.activity.get_or_insert(Activity::Flash);
                }
                self.flash.enqueue(drive, op, urgency, request);
            }
            Action::Compute { op, work } => {
                let (shards, is_short) = (self.control.shards(), work.bytes <= SHORT_JOB_BYTES);
                let work = Box::new(move || {
                    work.run();
                    shards.deliver(Event::Computed { op });
                });
                match is_short {
                    true => self.bulk.keep_or_hand_out(work, now),
                    false => self.bulk.hand_out(Job::Run(work), now),
                }
            }
            Action::Export(export) => self.guests.export(export),
            Action::Withdraw(disk) => self.guests.withdraw(disk),
            Action::AskHook { disk, intent, run } => {
                self.guests.frontends.ask_hook(disk, intent, run)
            }
            Action::AskLibvirt { disk, run, question } => {
                self.guests.ask_libvirt(disk, run, question)
            }
            Action::WithdrawCheckpoint(disk) => self.guests.withdraw_checkpoint(disk),
            Action::Array { op, volume, disk, token, request } => {
                self.control.defer(DeferredCall::Array { op, volume, disk, token, request });
            }
            Action::PrepareVolume { op, volume, disk } => {
                self.control.defer(DeferredCall::Prepare { op, volume, disk });
            }
            Action::EndSessions { op, volume, whose, lost_portal } => {
                self.control.defer(DeferredCall::EndSessions { op, volume, whose, lost_portal });
            }
            Action::FindVolume { op, volume } => {
                self.control.defer(DeferredCall::Find { op, volume })
            }
            Action::ReleaseVolume { volume, token } => {
                self.control.defer(DeferredCall::Release { volume, token });
            }
            Action::Registry { op, request } => {
                self.control.defer(RegistryCall::Op { op, request })
            }
            Action::Watch(disk) => self.control.defer(RegistryCall::Watch(disk)),
            Action::Unwatch(disk) => self.control.defer(RegistryCall::Unwatch(disk)),
            Action::CommandDone { id, result } => {
                self.control.defer(DeferredCall::Reply { id, result })
            }
            Action::FlashMarked(drive) => self.control.defer(DeferredCall::FlashMarked(drive)),
            Action::RosterChanged(roster) => {
                self.control.defer(DeferredCall::RosterChanged(roster))
            }
            Action::WakeShards => self.control.defer(DeferredCall::WakeShards),
            Action::Probe(event) => self.guests.tracer.probe(event),
        }
    }

    /// Does background work, if there is any: one step, and more until `end`.
    pub fn work_until(&mut self, end: Time) -> Served {
        let mut idle_kinds = 0;
        let mut any = false;
        while idle_kinds < BACKGROUND.len() {
            self.next_background = (self.next_background + 1) % BACKGROUND.len();
            if !BACKGROUND[self.next_background](self) {
                idle_kinds += 1;
                continue;
            }
            self.guests.tracer.did(Work::Background);
            (any, idle_kinds) = (true, 0);
            if self.take_completions(clock::now()) {
                self.send_output(Outlets::NONE);
                self.guests.tracer.did(Work::SmallRequests);
            }
            if clock::now() >= end {
                break;
            }
        }
        Served { any, has_more: idle_kinds < BACKGROUND.len() }
    }

    fn work(&mut self) -> bool {
        self.work_left = self.host.work(clock::now());
        self.send_output(Outlets::NONE);
        true
    }

    fn take_control_message(&mut self) -> bool {
        let Some(message) = self.control.next_message() else { return false };
        if let ControlMessage::Send(records) = message {
            self.activity = Some(Activity::Guest);
            records.into_iter().for_each(|(to, record)| self.peers.enqueue(to, Lane::Fast, record));
        } else if let Some(event) = self.control.open(message, &mut self.guests, &mut self.flash) {
            if matches!(&event, Event::Message { message, .. } if message.is_for_a_guest(Lane::Bulk))
            {
                self.activity = Some(Activity::Guest);
            }
            self.tell(clock::now(), event);
        }
        self.host.set_probing(self.guests.tracer.is_on());
        true
    }
}
