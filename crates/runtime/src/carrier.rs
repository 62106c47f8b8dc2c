//! A thread that moves bytes for the shards, and decides nothing: it never acknowledges a record, nor grants
//! a lease. To the protocol it is part of the network.
//!
//! A *link thread* carries the fast lane, and helps with [bulk work](crate::bulk) that has waited. The *bulk
//! thread* does only bulk work. Each has connections of its own, which lead to its counterpart at the peer,
//! so receiving is spread as sending is. It verifies what it receives, and passes that to the disk's shard.
//! When a shard is behind, link threads also copy and sum its guests' small writes.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use mio::{Events, Poll, Token};
use tandem_protocol::{Lane, Message, Purpose, Time};

use crate::bulk::{BulkQueue, Load, Taker};
use crate::clock;
use crate::doorbell::Doorbell;
use crate::handle::{ControlMessage, Inbox};
use crate::links::{Incoming, Outgoing};
use crate::pacing::{Activity, Poller};
use crate::peers::{Endpoint, PeerEvent, Peers};
use crate::pipe::{Inlet, Outlet};

const FIRST_PEER: Token = Token(1);
/// However busy the fast lane is, bulk work gets a step this often.
const BULK_STEP_EVERY: Duration = Duration::from_micros(100);
/// After a small write's record, more are expected for this long.
const RECORDS_LAST: Duration = Duration::from_millis(2);
/// It is longer than TCP delays an acknowledgement.
const LOOK_FOR_STALLS_EVERY: Duration = Duration::from_millis(100);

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
    last_look_for_stalls: Time,
    /// Only the bulk thread has this.
    load: Option<Load>,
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
            load: pipes.outgoing.is_empty().then(Load::default),
            pipes,
            bulk,
            poller,
            now: clock::now(),
            last_record: Time(0),
            last_bulk_step: Time(0),
            last_look_for_stalls: Time(0),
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
        self.report_stalls();
        self.pass_on();
        if busy && self.now < self.last_bulk_step + BULK_STEP_EVERY {
            return Ok(true);
        }
        let (began, stepped) = (self.now, self.step_bulk());
        if stepped {
            self.pass_on();
            self.now = clock::now();
            self.poller.note(Activity::Bulk, self.now);
        }
        if let Some(load) = &mut self.load {
            self.bulk.count_turn(load, began - self.last_bulk_step, self.now - began);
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
                match self.pipes.outgoing[shard].pop().expect("it was counted") {
                    Outgoing::Send(to, message) => {
                        self.note(&message, Lane::Fast);
                        self.peers.enqueue(to, Lane::Fast, message);
                    }
                    Outgoing::Run(work) => work(),
                }
                any = true;
            }
        }
        self.peers.send_small();
        // A disk's small writes commit behind its large records.
        self.peers.send_once(Lane::Fast) || any
    }

    /// Lets the shards use another link long before TCP gives a dead connection up.
    fn report_stalls(&mut self) {
        if self.now >= self.last_look_for_stalls + LOOK_FOR_STALLS_EVERY {
            self.last_look_for_stalls = self.now;
            for peer in self.peers.stalled() {
                self.pipes.incoming.iter_mut().for_each(|it| it.push(Incoming::Stalled(peer)));
            }
        }
    }

    fn step_bulk(&mut self) -> bool {
        let has_small_requests = self.now < self.last_record + RECORDS_LAST;
        let taker = match self.load {
            Some(_) => Taker::BulkThread,
            None => Taker::Link { has_small_requests },
        };
        let received = !self.is_ahead_of_a_shard && self.peers.receive_once(Lane::Bulk);
        self.pass_on();
        self.bulk.step(&mut self.peers, taker, self.now) || received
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
                    self.pipes.incoming[shard].push(Incoming::Event(event));
                }
                PeerEvent::Unreachable(host) => {
                    for shard in &mut self.pipes.incoming {
                        shard.push(Incoming::Event(PeerEvent::Unreachable(*host)));
                    }
                }
            }
        }
        let shards = self.pipes.incoming.iter_mut();
        self.is_ahead_of_a_shard = shards.fold(false, |waiting, shard| shard.flush() | waiting);
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::time::Instant;

    use tandem_log::{FlashId, HostId};
    use tandem_protocol::{Identity, Incarnation};
    use tokio::sync::watch;

    use super::*;
    use crate::Polling;
    use crate::links::Links;
    use crate::pacing::Linger;
    use crate::peers::{self, Addresses};
    use crate::runtime::lay_pipes;

    /// A shard's pipes and two link threads' carriers, all of which the test's thread runs.
    struct Host(Links, Vec<Carrier>);

    impl Host {
        fn new(host: HostId, addresses: &watch::Sender<Addresses>) -> Self {
            let identity = Identity { host, incarnation: Incarnation(1), flash: FlashId(1) };
            let local =
                peers::Local { identity, source: None, sector_bytes: 512, credentials: None };
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            addresses.send_modify(|it| _ = it.insert(host, listener.local_addr().unwrap()));
            let threads = peers::Threads { links: 2, has_bulk_thread: false };
            let endpoints = peers::listen(local, listener, addresses.subscribe(), threads).unwrap();
            let inboxes = [(); 3].map(|()| Inbox::new().unwrap().1);
            let bells = inboxes.each_ref().map(|it| it.bell.clone());
            let (links, shard) = bells.split_at(2);
            let (mut shards_ends, pipes) = lay_pipes(shard, links, 2);
            let bulk = Arc::new(BulkQueue::new(None, links.into(), shard.into()));
            let start = |((endpoint, pipes), inbox)| {
                let poller = Poller::new(Polling::Never, Linger::ON_ANY_CORE);
                Carrier::new(inbox, endpoint, pipes, bulk.clone(), poller).unwrap()
            };
            let carriers = endpoints.into_iter().zip(pipes).zip(inboxes).map(start).collect();
            Self(shards_ends.remove(0), carriers)
        }

        /// Returns whether a message has reached the shard.
        fn turn(&mut self) -> bool {
            self.0.flush();
            for carrier in &mut self.1 {
                carrier.peers.take_reports();
                carrier.turn().unwrap();
            }
            self.0.count_arrivals();
            let events = Vec::from_iter(std::iter::from_fn(|| self.0.next_event(clock::now())));
            assert!(events.iter().all(|it| matches!(it, PeerEvent::Message { .. })), "{events:?}");
            !events.is_empty()
        }
    }

    #[test]
    fn a_repeat_takes_another_link_while_tcp_has_not_given_a_dead_connection_up() {
        let (names, addresses) =
            (["a", "b"].map(|it| it.parse().unwrap()), watch::Sender::default());
        let [mut a, mut b] = names.map(|name| Host::new(name, &addresses));
        let reminder = Message::decode(&[2, 7]).unwrap();
        let deliver = |a: &mut Host, b: &mut Host, repeats| {
            let started = Instant::now();
            a.0.send(names[1], reminder.clone(), clock::now());
            while !a.turn() && !b.turn() {
                assert!(started.elapsed() < Duration::from_secs(60), "it never arrived");
                std::thread::sleep(Duration::from_millis(5));
                if repeats {
                    a.0.send(names[1], reminder.clone(), clock::now());
                }
            }
        };
        deliver(&mut a, &mut b, false);
        a.1[0].peers.lose_all_packets_for_good();
        b.1[0].peers.lose_all_packets_for_good();
        deliver(&mut a, &mut b, true);
    }
}
