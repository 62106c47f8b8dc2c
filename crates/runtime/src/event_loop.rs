//! The data path. Each turn is: wait, take in what has arrived, send out what guests are waiting
//! for, and only then spend a short slice on everything else.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use mio::{Events, Poll, Token};
use tandem_protocol::{Action, Event, Host, Lane, Time, Urgency};

use crate::Polling;
use crate::clock::{self, Alarm};
use crate::doorbell::Doorbell;
use crate::flash::Flash;
use crate::guests::Guests;
use crate::handle::RegistryCall;
use crate::mailroom::{Errand, Mailroom};
use crate::network::Network;
use crate::pacing::{Load, Lulls, Poller};
use crate::peers::PeerEvent;

/// For whatever only has to end a sleep.
pub const WAKE: Token = Token(0);
pub const NETWORK: Token = Token(1);
pub const FIRST_GUEST: Token = Token(2);

/// Setting a timer, sleeping and waking use more of the core than spinning for this long does.
const SHORTEST_SLEEP: Duration = Duration::from_micros(25);
/// How many steps of guests' reads are taken at a time, ahead of background work.
const GUEST_STEPS: usize = 8;
const EVENTS_PER_TURN: usize = 256;
/// A thread that works for this share of its time makes requests queue.
const HELP_FROM_LOAD: f64 = 0.08;

/// The kinds of background work, which take it in turns. Each returns whether it did anything.
const CHORES: [fn(&mut EventLoop) -> bool; 6] = [
    |this| this.work_left && this.work(),
    |this| this.mailroom.run_errands(),
    EventLoop::read_mail,
    |this| this.flash.step(),
    |this| this.network.peers().is_some_and(|peers| peers.send_once(Lane::Bulk)),
    |this| this.network.peers().is_some_and(|peers| peers.receive_once(Lane::Bulk)),
];

/// The ways out for what guests wait for. A backlog, such as the answer to a large read, moves on
/// once a turn. If it did at every step of background work, turns would be several times as long.
struct Outlets {
    peers: bool,
    guests: bool,
    flash: bool,
}

impl Outlets {
    const ALL: Self = Self { peers: true, guests: true, flash: true };
    const NONE: Self = Self { peers: false, guests: false, flash: false };
}

/// All that the host is connected to.
pub struct Wiring {
    pub poll: Poll,
    pub alarm: Alarm,
    pub bell: Arc<Doorbell>,
    pub flash: Flash,
    pub network: Network,
    pub guests: Guests,
}

pub struct EventLoop {
    host: Host,
    poll: Poll,
    events: Events,
    alarm: Alarm,
    bell: Arc<Doorbell>,
    flash: Flash,
    network: Network,
    guests: Guests,
    mailroom: Mailroom,
    poller: Poller,
    lulls: Lulls,
    load: Load,
    /// The host has had an event since it last worked, or said then that it had more to do.
    work_left: bool,
    /// It has had an event in this turn.
    told: bool,
    /// The last turn found no background work to do.
    rested: bool,
    next_chore: usize,
}

impl EventLoop {
    pub fn new(host: Host, wiring: Wiring, mailroom: Mailroom, polling: Polling) -> Self {
        let Wiring { poll, alarm, bell, flash, network, guests } = wiring;
        Self {
            host,
            poll,
            events: Events::with_capacity(EVENTS_PER_TURN),
            alarm,
            bell,
            flash,
            network,
            guests,
            mailroom,
            poller: Poller::new(polling),
            lulls: Lulls::default(),
            load: Load::assume(0.0, clock::now()),
            work_left: true,
            told: false,
            rested: false,
            next_chore: 0,
        }
    }

    /// Runs until told to stop.
    pub fn run(mut self) -> io::Result<()> {
        let mut busy = true;
        while !self.mailroom.is_stopped() {
            let woken = self.wait(busy)?;
            busy = self.take_input();
            self.send_output(Outlets::ALL);
            busy |= self.use_slice();
            busy |= !self.network.is_idle();
            if std::mem::take(&mut self.told) || busy {
                let now = clock::now();
                self.load.add(now - woken);
                if self.wants_help(now) {
                    self.network.lend(now)?;
                }
            }
        }
        Ok(())
    }

    /// Whether a second thread would shorten this one's queue.
    fn wants_help(&mut self, now: Time) -> bool {
        self.load.share(now) >= HELP_FROM_LOAD
            && self.poller.mode() == Polling::Adaptive
            && self.poller.should_poll(now)
    }

    /// Collects what is ready, sleeping first if that is best. Returns when the wait ended.
    fn wait(&mut self, busy: bool) -> io::Result<Time> {
        let started = clock::now();
        let polling = !busy && self.poller.should_poll(started);
        let mut timeout = Some(Duration::ZERO);
        if polling {
            self.poller.offer_core(started);
        } else if !busy && self.rested && self.prepare_to_sleep(started)? {
            timeout = None;
        }
        match self.poll.poll(&mut self.events, timeout) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => self.bell.reset(),
        }
        for event in &self.events {
            match event.token() {
                WAKE => {}
                NETWORK => self.network.ready(),
                _ => self.guests.frontends.ready(event),
            }
        }
        Ok(clock::now())
    }

    /// Arranges to be woken by anything that matters. Returns false if something already does.
    fn prepare_to_sleep(&mut self, now: Time) -> io::Result<bool> {
        let deadlines = [self.host.deadline(), self.flash.deadline(), self.guests.deadline()];
        match deadlines.into_iter().flatten().min() {
            Some(deadline) if deadline <= now + SHORTEST_SLEEP => return Ok(false),
            Some(deadline) => self.alarm.ring_by(deadline)?,
            None => {}
        }
        Ok(self.guests.frontends.prepare_to_sleep() && self.bell.prepare_to_sleep())
    }

    /// Tells the host of all that guests may be waiting for. Returns whether more may be ready.
    fn take_input(&mut self) -> bool {
        self.network.receive_fast();
        self.take_completions();
        self.read_mail();
        // Answers that are ready leave before new requests are read, which takes far longer.
        self.serve_reads();
        self.send_output(Outlets::NONE);
        let mut busy = self.guests.poll(|event| {
            let now = clock::now();
            self.poller.guest_is_active(now);
            self.host.handle(now, event);
            self.work_left = true;
        });
        self.serve_reads();
        busy |= self.serve_large_reads();
        // This host's own copy is ahead of the mirror's, so answers need not wait for it either.
        if self.network.is_lent() {
            while let Some(action) = self.host.next_action() {
                self.route(action);
            }
            self.take_completions();
            // A guest's read may be among them, and the array's thread needs no waking now.
            self.mailroom.run_errands();
        }
        busy
    }

    fn serve_reads(&mut self) {
        for _ in 0..GUEST_STEPS {
            if !self.work_left || !self.host.work_for_guests(clock::now()) {
                break;
            }
            self.told = true;
        }
    }

    /// Takes one step of large reads, once small requests have left. Returns whether there was one.
    fn serve_large_reads(&mut self) -> bool {
        self.send_output(Outlets::NONE);
        (self.work_left && self.host.work_for_large_reads(clock::now()))
            | self.flash.start_large_reads()
    }

    /// Tells the host what flash and peers have finished. Returns whether there was anything.
    fn take_completions(&mut self) -> bool {
        let mut any = false;
        while let Some((op, result)) = self.flash.next_done(clock::now()) {
            self.tell(Event::FlashDone { op, result });
            any = true;
        }
        while let Some(news) = self.network.next_news() {
            if news.is_guest_traffic() {
                self.poller.guest_is_active(clock::now());
            }
            let event = match news {
                PeerEvent::Message { from, message, .. } => Event::Message { from, message },
                PeerEvent::Unreachable(host) => Event::Unreachable(host),
            };
            self.tell(event);
            any = true;
        }
        any
    }

    fn tell(&mut self, event: Event) {
        // Read afresh for each event: the process may have been paused since the last.
        self.host.handle(clock::now(), event);
        (self.work_left, self.told) = (true, true);
    }

    /// Carries out the host's urgent actions, and queues the others.
    ///
    /// Each outlet in `outlets`, or that the host has just used, moves a bounded amount.
    fn send_output(&mut self, mut outlets: Outlets) {
        while let Some(action) = self.host.next_action() {
            outlets.peers |= matches!(action, Action::Send { lane: Lane::Fast, .. });
            outlets.guests |= matches!(action, Action::Answer { .. });
            outlets.flash |= matches!(action, Action::Flash { urgency: Urgency::Guest, .. });
            self.route(action);
        }
        // The mirror's copy has the longest way to go, so it leaves before our own is written.
        if let Some(peers) = self.network.peers().filter(|_| outlets.peers) {
            peers.send_fast();
        }
        if outlets.guests {
            self.guests.frontends.flush();
        }
        if outlets.flash {
            self.flash.start_urgent();
        }
    }

    fn route(&mut self, action: Action) {
        match action {
            Action::Answer { id, result } => self.guests.answer(id, result),
            Action::Send { to, lane, message } => self.network.enqueue(to, lane, message),
            Action::Flash { op, urgency, request } => {
                if urgency != Urgency::Background {
                    self.poller.guest_is_active(clock::now());
                }
                self.flash.enqueue(op, urgency, request);
            }
            Action::Export(export) => self.guests.export(export),
            Action::Withdraw(disk) => self.guests.withdraw(disk),
            Action::Array { op, volume, token, request } => {
                self.mailroom.post(Errand::Array { op, volume, token, request });
            }
            Action::ReleaseVolume { volume, token } => {
                self.mailroom.post(Errand::Release { volume, token });
            }
            Action::Registry { op, request } => {
                self.mailroom.post(RegistryCall::Op { op, request })
            }
            Action::Watch(disk) => self.mailroom.post(RegistryCall::Watch(disk)),
            Action::Unwatch(disk) => self.mailroom.post(RegistryCall::Unwatch(disk)),
            Action::CommandDone { id, result } => self.mailroom.post(Errand::Reply { id, result }),
        }
    }

    /// Does background work for one slice. Returns whether there may be more.
    fn use_slice(&mut self) -> bool {
        let now = clock::now();
        self.rested = false;
        let Some(slice) = self.lulls.slice(now, self.poller.quiet(now)) else { return false };
        let end = now + slice;
        // This is not left to its turn, because timers fire here.
        if self.work_left || self.host.deadline().is_some_and(|deadline| deadline <= now) {
            self.work();
        }
        // At least one chore is done however late it is, so none can starve.
        let (mut any, mut idle_chores) = (false, 0);
        while idle_chores < CHORES.len() {
            self.next_chore = (self.next_chore + 1) % CHORES.len();
            if !CHORES[self.next_chore](self) {
                idle_chores += 1;
                continue;
            }
            (any, idle_chores) = (true, 0);
            if self.take_completions() {
                self.send_output(Outlets::NONE);
            }
            if clock::now() >= end {
                break;
            }
        }
        self.rested = !any && !self.work_left;
        any
    }

    fn work(&mut self) -> bool {
        self.work_left = self.host.work(clock::now());
        self.send_output(Outlets::NONE);
        true
    }

    fn read_mail(&mut self) -> bool {
        let Some(mail) = self.mailroom.next_mail() else { return false };
        if let Some(event) = self.mailroom.open(mail, &self.guests) {
            self.tell(event);
            self.send_output(Outlets::NONE);
        }
        true
    }
}
