//! One shard: its host, and all that the host is connected to. It makes every decision about its disks,
//! and leaves the bytes that cross the network to [other threads](crate::links).
//!
//! Nothing here waits but [`EventLoop::sleep`]. [`crate::data_thread`] decides which step comes next.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use mio::{Events, Poll, Token};
use tandem_protocol::{Action, Event, GuestOp, GuestRequest, Host, Lane, Time, Urgency};

use crate::bulk::{self, BulkQueue, Job};
use crate::clock::{self, Alarm};
use crate::control_channel::{ControlChannel, DeferredCall};
use crate::doorbell::Doorbell;
use crate::flash::Drives;
use crate::guests::Guests;
use crate::handle::RegistryCall;
use crate::links::Links;
use crate::pacing::Activity;
use crate::peers::PeerEvent;
use crate::trace::Work;

/// For whatever only has to end a sleep.
pub const WAKE: Token = Token(0);
pub const FIRST_GUEST: Token = Token(1);

/// A vhost-user guest's requests need no system call, so quiet sockets are looked at only this often.
const QUIET_SOCKETS_EVERY: Duration = Duration::from_micros(100);
/// Sockets count as quiet once none has stirred for this long.
const SOCKETS_QUIET_AFTER: Duration = Duration::from_millis(200);
/// Waking another thread takes a shard longer than copying or verifying this much does.
const SHORT_JOB_BYTES: u64 = 64 << 10;
/// Setting a timer, sleeping and waking use more of the core than spinning for this long does.
const SHORTEST_SLEEP: Duration = Duration::from_micros(25);
/// Large requests take steps for at least this long. Many steps cost less than the turn around them.
const LARGE_SLICE: Duration = Duration::from_micros(8);
/// How many steps of guests' tasks are taken at a time.
const GUEST_STEPS: usize = 8;
/// How many messages from other threads are taken at a time.
const MESSAGES_PER_TURN: usize = 8;
const EVENTS_PER_TURN: usize = 256;

/// Returns whether it did anything.
type Step = fn(&mut EventLoop) -> bool;

/// The stages of large requests, which take it in turns.
const LARGE: [Step; 5] = [
    |this| this.control.make_deferred_calls(),
    |this| this.work_left && this.host.work_for_large_requests(clock::now()),
    |this| this.flash.start_large_reads(),
    EventLoop::start_kept_job,
    |this| this.bulk.run_on_shard(clock::now()),
];

/// The kinds of background work, which take it in turns.
const BACKGROUND: [Step; 2] = [|this| this.work_left && this.work(), |this| this.flash.step()];

/// Which queues of urgent output `send_output` flushes even if the host has added nothing to them.
///
/// A backlog, such as the answer to a large read, is flushed once a turn. If it were flushed at
/// every step of background work, turns would be several times as long.
struct Outlets {
    guests: bool,
    flash: bool,
}

impl Outlets {
    const ALL: Self = Self { guests: true, flash: true };
    const NONE: Self = Self { guests: false, flash: false };
}

/// What a turn found of urgent work.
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
    pub links: Links,
    pub bulk: Arc<BulkQueue>,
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
    links: Links,
    bulk: Arc<BulkQueue>,
    /// A short job that it has not woken another thread for.
    kept: Option<bulk::Work>,
    guests: Guests,
    /// The events that begin and finish reads. They wait until the turn's writes are on their way.
    reads: VecDeque<Event>,
    control: ControlChannel,
    /// What has happened since the thread last asked.
    activity: Option<Activity>,
    /// The host has had an event since it last worked, or said then that it had more to do.
    work_left: bool,
    /// When its sockets were last looked at, and when one last had something.
    sockets_polled: Time,
    sockets_stirred: Time,
    next_background: usize,
    next_large: usize,
}

impl EventLoop {
    pub fn new(host: Host, wiring: Wiring) -> Self {
        let Wiring { poll, alarm, bell, flash, links, bulk, guests, control } = wiring;
        Self {
            host,
            poll,
            events: Events::with_capacity(EVENTS_PER_TURN),
            alarm,
            bell,
            flash,
            links,
            bulk,
            kept: None,
            guests,
            reads: VecDeque::new(),
            control,
            activity: None,
            work_left: true,
            sockets_polled: Time(0),
            sockets_stirred: Time(0),
            next_background: 0,
            next_large: 0,
        }
    }

    pub fn take_activity(&mut self) -> Option<Activity> {
        self.activity.take()
    }

    pub fn is_stopped(&self) -> bool {
        self.control.is_stopped()
    }

    /// Serves small requests, and whatever else cannot wait. The last step ended at about `before`.
    pub fn serve_urgent(&mut self, before: Time) -> io::Result<Served> {
        self.guests.tracer.did(Work::Polling);
        if before < self.sockets_stirred + SOCKETS_QUIET_AFTER
            || before >= self.sockets_polled + QUIET_SOCKETS_EVERY
        {
            self.collect_events(before, Some(Duration::ZERO))?;
        }
        self.links.count_arrivals();
        let now = clock::now();
        let mut served = self.serve_small_requests(now);
        served.has_more |= self.clear_the_way();
        // One timer sends a late record to a standby. Each woken task then has its own kind's turn.
        if self.host.deadline().is_some_and(|deadline| deadline <= now) {
            self.host.fire_timers(now);
            (self.work_left, served.has_more) = (true, true);
        }
        served.has_more |= self.links.flush();
        Ok(served)
    }

    fn collect_events(&mut self, now: Time, timeout: Option<Duration>) -> io::Result<()> {
        match self.poll.poll(&mut self.events, timeout) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => self.sockets_polled = now,
        }
        for event in self.events.iter().filter(|it| it.token() != WAKE) {
            self.guests.frontends.ready(event);
            self.sockets_stirred = now;
        }
        Ok(())
    }

    /// Sleeps until something matters. Returns false if something already does.
    pub fn sleep(&mut self, now: Time) -> io::Result<bool> {
        let Self { host, flash, guests, links, .. } = self;
        let deadlines = [host.deadline(), flash.deadline(), guests.deadline(), links.deadline()];
        match deadlines.into_iter().flatten().min() {
            Some(deadline) if deadline <= now + SHORTEST_SLEEP => return Ok(false),
            Some(deadline) => self.alarm.ring_by(deadline)?,
            None => {}
        }
        let may_sleep = !self.control.is_stopped()
            && self.kept.is_none()
            && self.reads.is_empty()
            && !links.flush()
            && flash.prepare_to_sleep()
            && guests.frontends.prepare_to_sleep()
            && self.bell.prepare_to_sleep();
        if may_sleep {
            self.collect_events(now, None)?;
            self.bell.reset();
            // The socket that has ended the sleep may be the start of a flow.
            self.sockets_stirred = clock::now();
            self.guests.tracer.did(Work::Asleep);
        }
        Ok(may_sleep)
    }

    /// Does all that small requests may be waiting for, writes first. See journal/writes-first.md.
    fn serve_small_requests(&mut self, now: Time) -> Served {
        let mut any = self.take_completions(now);
        let has_more = (0..MESSAGES_PER_TURN).all(|_| self.take_control_message());
        // Answers that are ready leave before new requests are read, which takes far longer.
        self.send_output(Outlets::NONE);
        self.guests.tracer.tried(Work::SmallRequests, any);
        let looked = if any { clock::now() } else { now };
        self.guests.frontends.set_has_helpers(self.links.can_help(looked));
        let busy = self.guests.poll(looked, |now, event| {
            (self.activity, self.work_left, any) = (Some(Activity::Guest), true, true);
            match event {
                Event::Guest(GuestRequest { op: GuestOp::Read { .. }, .. }) => {
                    self.reads.push_back(event);
                }
                Event::Guest(_) => self.host.handle(now, event),
                // What is said of a guest must not overtake its requests.
                _ => self.reads.drain(..).chain([event]).for_each(|it| self.host.handle(now, it)),
            }
        });
        self.send_output(Outlets::ALL);
        self.guests.tracer.tried(Work::SmallRequests, busy);
        let stepped = self.serve_reads();
        self.guests.tracer.tried(Work::SmallReads, stepped);
        Served { any: any || stepped, has_more: busy || has_more || stepped }
    }

    /// Returns whether reads, or guests' other tasks, had anything to do.
    fn serve_reads(&mut self) -> bool {
        let mut any = !self.reads.is_empty();
        while let Some(event) = self.reads.pop_front() {
            self.tell(clock::now(), event);
        }
        for _ in 0..GUEST_STEPS {
            if !self.work_left || !self.host.work_for_guests(clock::now()) {
                break;
            }
            any = true;
        }
        self.send_output(Outlets::NONE);
        any
    }

    /// Takes a step of a large answer over NBD, which small ones wait behind, and hands out what other
    /// threads can do. Returns whether there was a step.
    fn clear_the_way(&mut self) -> bool {
        let stepped = self.guests.frontends.step();
        for copy in Vec::from_iter(self.guests.frontends.take_jobs()) {
            if copy.is_urgent {
                let bell = self.bell.clone();
                self.links.run(Box::new(move || {
                    copy.run();
                    bell.ring();
                }));
            } else {
                self.hand_out(copy.is_short, Box::new(|| copy.run()), clock::now());
            }
        }
        self.guests.tracer.tried(Work::LargeRequests, stepped);
        stepped
    }

    fn hand_out(&mut self, is_short: bool, work: bulk::Work, now: Time) {
        if !self.bulk.is_asleep() {
            self.bulk.push(Job::Run(work), self.control.shard(), now);
        } else if is_short && self.kept.is_none() {
            self.kept = Some(work);
        } else {
            let (bulk, shard) = (self.bulk.clone(), self.control.shard());
            self.control.run_errand(move || bulk.push(Job::Run(work), shard, now));
        }
    }

    fn start_kept_job(&mut self) -> bool {
        let Some(work) = self.kept.take() else { return false };
        let bell = self.bell.clone();
        self.control.run_errand(move || {
            work();
            bell.ring();
        });
        true
    }

    /// Gives large requests a `slice` that began at `began`. Returns whether there were any.
    pub fn serve_large(&mut self, began: Time, slice: Duration) -> bool {
        let (any, end) = (self.step_large_request(), began + slice.max(LARGE_SLICE));
        while any && clock::now() < end && self.step_large_request() {}
        any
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

    /// Tells the host what flash and peers have finished. Returns whether there was anything.
    /// `now` must have been read since the links' arrivals were counted.
    fn take_completions(&mut self, now: Time) -> bool {
        let mut any = false;
        self.flash.take_started().for_each(|op| self.host.flash_started(op));
        while let Some((op, result)) = self.flash.next_done(now) {
            match result.as_ref().is_ok_and(|data| !data.is_empty()) {
                true => self.reads.push_back(Event::FlashDone { op, result }),
                false => self.tell(now, Event::FlashDone { op, result }),
            }
            any = true;
        }
        while let Some(event) = self.links.next_event(now) {
            match event {
                PeerEvent::Message { from, lane, message } => {
                    self.guests.tracer.received(&message);
                    if message.is_for_a_guest(lane) {
                        self.activity = Some(Activity::Guest);
                    }
                    self.tell(now, Event::Message { from, message });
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
    fn send_output(&mut self, mut outlets: Outlets) {
        let mut now = None;
        while let Some(action) = self.host.next_action() {
            outlets.guests |= matches!(action, Action::Answer { .. });
            outlets.flash |= matches!(action, Action::Flash { urgency: Urgency::Guest, .. });
            self.route(*now.get_or_insert_with(clock::now), action);
        }
        if outlets.guests {
            self.guests.flush();
        }
        if now.is_some() {
            self.links.flush();
        }
        if outlets.flash {
            self.flash.start_urgent();
        }
    }

    fn route(&mut self, now: Time, action: Action) {
        match action {
            Action::Answer { id, result } => self.guests.answer(now, id, result),
            Action::Send { to, lane: Lane::Bulk, message } => {
                self.bulk.push(Job::Send { to, message }, self.control.shard(), now);
            }
            Action::Send { to, lane: Lane::Fast, message } => self.links.send(to, message, now),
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
                self.hand_out(is_short, work, now);
            }
            Action::Export(export) => self.guests.export(export),
            Action::Withdraw(disk) => self.guests.withdraw(disk),
            Action::NoteIntent { disk, intent, at } => {
                self.guests.frontends.note_intent(disk, intent, at)
            }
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
            Action::CommandDone { id, result } => self.control.reply(id, result),
            Action::FlashMarked(drive) => self.control.defer(DeferredCall::FlashMarked(drive)),
            Action::RosterChanged(roster) => {
                self.control.defer(DeferredCall::RosterChanged(roster))
            }
            Action::WakeShards => self.control.defer(DeferredCall::WakeShards),
            Action::Probe(event) => self.guests.tracer.probe(event),
        }
    }

    /// Does background work, if there is any: one step, and more until `end`. Returns whether there was.
    pub fn work_until(&mut self, end: Time) -> bool {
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
            self.links.count_arrivals();
            let now = clock::now();
            if now >= end {
                break;
            }
            if self.take_completions(now) {
                self.send_output(Outlets::NONE);
                self.guests.tracer.did(Work::SmallRequests);
            }
        }
        any
    }

    fn work(&mut self) -> bool {
        self.work_left = self.host.work(clock::now());
        self.send_output(Outlets::NONE);
        true
    }

    fn take_control_message(&mut self) -> bool {
        let Some(message) = self.control.next_message() else { return false };
        if let Some(event) = self.control.open(message, &mut self.guests, &mut self.flash) {
            self.tell(clock::now(), event);
        }
        self.host.set_probing(self.guests.tracer.is_on());
        true
    }
}
