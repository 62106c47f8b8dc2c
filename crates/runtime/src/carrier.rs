//! A thread that moves bytes for the shards, and decides nothing: it never acknowledges a record, nor grants
//! a lease. To the protocol it is part of the network.
//!
//! A *link thread* carries the fast lane, and helps with [bulk work](crate::bulk) that has waited. The *bulk
//! thread* does only bulk work. Each has connections of its own, which lead to its counterpart at the peer,
//! so receiving is spread as sending is. It verifies what it receives, and passes that to the disk's shard.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use mio::{Events, Poll, Token};
use tandem_protocol::{Lane, Message, Purpose, Time};

use crate::bulk::BulkQueue;
use crate::clock;
use crate::doorbell::Doorbell;
use crate::handle::{ControlMessage, Inbox};
use crate::links::{Incoming, Outgoing};
use crate::pacing::Poller;
use crate::peers::{Endpoint, PeerEvent, Peers};
use crate::pipe::{Inlet, Outlet};

const FIRST_PEER: Token = Token(1);
/// However busy the fast lane is, bulk work gets a step this often.
const BULK_STEP_EVERY: Duration = Duration::from_micros(100);
/// After a small write's record, more are expected for this long.
const RECORDS_LAST: Duration = Duration::from_millis(2);

/// A carrier's ends of its pipes, by shard. The bulk thread has no outgoing ones.
#[derive(Default)]
pub struct Pipes {
    pub outgoing: Vec<Outlet<Outgoing>>,
    pub incoming: Vec<Inlet<Incoming>>,
}

pub struct Carrier {
    poll: Poll,
    events: Events,
    bell: Arc<Doorbell>,
    inbox: mpsc::Receiver<ControlMessage>,
    peers: Peers<Message>,
    pipes: Pipes,
    bulk: Arc<BulkQueue>,
    poller: Poller,
    /// When the present turn began.
    now: Time,
    last_record: Time,
    last_bulk_step: Time,
    /// A shard has yet to make room for what has been received. Meanwhile TCP holds the peers back.
    is_ahead_of_a_shard: bool,
}

impl Carrier {
    pub fn new(
        Inbox { poll, bell, messages }: Inbox,
        endpoint: Endpoint,
        pipes: Pipes,
        bulk: Arc<BulkQueue>,
        poller: Poller,
    ) -> io::Result<Self> {
        Ok(Self {
            peers: Peers::new(endpoint, (poll.registry().try_clone()?, FIRST_PEER), &bell),
            poll,
            events: Events::with_capacity(64),
            bell,
            inbox: messages,
            pipes,
            bulk,
            poller,
            now: clock::now(),
            last_record: Time(0),
            last_bulk_step: Time(0),
            is_ahead_of_a_shard: false,
        })
    }

    /// Runs until told to stop.
    pub fn run(mut self) -> io::Result<()> {
        loop {
            for message in self.inbox.try_iter() {
                match message {
                    ControlMessage::Stop => return Ok(()),
                    ControlMessage::Probe(reply) => reply.send(()).unwrap_or_default(),
                    ControlMessage::Errand(errand) => errand(),
                    _ => unreachable!("all other messages are for shards"),
                }
            }
            self.peers.take_reports();
            if self.turn()? {
                continue;
            }
            let has_more = !self.peers.is_idle() || self.is_ahead_of_a_shard;
            if has_more || self.poller.should_poll(self.now) {
                self.poller.offer_core(self.now);
            } else if self.bell.prepare_to_sleep() {
                self.collect_events(None)?;
                self.bell.reset();
            }
        }
    }

    /// Returns whether it did anything.
    fn turn(&mut self) -> io::Result<bool> {
        self.now = clock::now();
        let mut busy = self.send_fast();
        self.collect_events(Some(Duration::ZERO))?;
        busy |= !self.is_ahead_of_a_shard && self.peers.receive_fast();
        self.pass_on();
        if busy && self.now < self.last_bulk_step + BULK_STEP_EVERY {
            return Ok(true);
        }
        let stepped = self.step_bulk();
        if stepped {
            self.pass_on();
            self.now = clock::now();
            self.poller.guest_is_active(self.now);
        }
        self.last_bulk_step = self.now;
        Ok(busy || stepped)
    }

    fn collect_events(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        match self.poll.poll(&mut self.events, timeout) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        let sockets = self.events.iter().filter(|it| it.token() >= FIRST_PEER);
        sockets.for_each(|it| self.peers.ready(it));
        Ok(())
    }

    /// All that the shards have for one peer shares a send.
    fn send_fast(&mut self) -> bool {
        let mut any = false;
        for shard in 0..self.pipes.outgoing.len() {
            for _ in 0..self.pipes.outgoing[shard].slots() {
                let (to, message) = match self.pipes.outgoing[shard].pop().expect("it was counted")
                {
                    Outgoing::Send(to, message) => (to, message),
                    Outgoing::Run(job, done) => {
                        job.run();
                        done.ring();
                        any = true;
                        continue;
                    }
                };
                self.note(&message, Lane::Fast);
                self.peers.enqueue(to, Lane::Fast, message);
                any = true;
            }
        }
        self.peers.send_small();
        // A disk's small writes commit behind its large records.
        self.peers.send_once(Lane::Fast) || any
    }

    fn step_bulk(&mut self) -> bool {
        let is_link = !self.pipes.outgoing.is_empty();
        let has_records = self.now < self.last_record + RECORDS_LAST;
        let may_take = !is_link || self.bulk.needs_help(self.now, has_records);
        let received = !self.is_ahead_of_a_shard && self.peers.receive_once(Lane::Bulk);
        self.pass_on();
        self.bulk.step(&mut self.peers, may_take) || received
    }

    fn note(&mut self, message: &Message, lane: Lane) {
        if message.is_for_a_guest(lane) {
            self.poller.guest_is_active(self.now);
        }
        if message.has_whole_record() || message.purpose() == Purpose::Renewal {
            self.last_record = self.now;
        }
    }

    fn pass_on(&mut self) {
        while let Some(mut event) = self.peers.next_event() {
            match &mut event {
                PeerEvent::Message { message, lane, .. } => {
                    self.note(message, *lane);
                    message.precompute();
                    let shard = message.shard(self.pipes.incoming.len()).unwrap_or(0);
                    self.pipes.incoming[shard].push(event);
                }
                PeerEvent::Unreachable(host) => {
                    let shards = self.pipes.incoming.iter_mut();
                    shards.for_each(|shard| shard.push(PeerEvent::Unreachable(*host)));
                }
            }
        }
        let shards = self.pipes.incoming.iter_mut();
        self.is_ahead_of_a_shard = shards.fold(false, |waiting, shard| shard.flush() | waiting);
    }
}
