//! Links to other hosts: one for each peer and lane, made when there is first something to send.
//!
//! A link promises nothing but to try. When it may have lost messages it says so, and the
//! protocol sends again what still matters.
//!
//! On a link thread, no call that sends or receives "once" takes much more than 15 µs, however long the
//! messages.
//!
//! Each [carrier](crate::carrier) of a daemon has links of its own, behind one port ([`listen`]). A call from
//! link thread `i` reaches the peer's link thread `i % count`, and one from the bulk thread reaches its like.

mod connection;
mod connector;
mod frame;
mod handshake;
mod link;
mod queue;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::fmt::Display;
use std::sync::{Arc, mpsc};

pub use connector::{Addresses, Endpoint, Threads, listen};
use foldhash::HashMap;
pub use handshake::Local;
use mio::{Interest, Registry, Token};
use slab::Slab;
use tandem_log::HostId;
use tandem_protocol::{Identity, Lane};

use self::connection::{Connection, Scratch};
use self::connector::{Dialler, Report};
use self::frame::Payload;
use self::link::{Link, LinkKey, Origin};
pub use self::queue::SMALL_MESSAGE_BYTES;
use self::queue::{Queue, Sizes};
use crate::doorbell::Doorbell;

/// A peer that is further behind than this has stopped reading, and its link is dropped.
const MAX_QUEUED_BYTES: usize = 32 << 20;

/// The most of large messages that a link thread sends or receives at a time: the largest record.
const LINK_THREAD_STEP_BYTES: usize = 37 << 10;
/// No small request waits for the bulk thread, so it takes a whole draft.
const BULK_THREAD_STEP_BYTES: usize = 130 << 10;

/// What the host must be told.
#[derive(Debug, PartialEq)]
pub enum PeerEvent<M> {
    Message { from: Identity, lane: Lane, message: M },
    Unreachable(HostId),
}

/// What one lane has left to do, in the order in which it will get its turn.
#[derive(Default)]
struct Agenda {
    receive: VecDeque<usize>,
    send: VecDeque<LinkKey>,
}

fn schedule<T: PartialEq>(queue: &mut VecDeque<T>, item: T) {
    if !queue.contains(&item) {
        queue.push_back(item);
    }
}

/// Every link of one carrier.
pub struct Peers<M> {
    local: HostId,
    registry: Registry,
    first_token: Token,
    links: HashMap<LinkKey, Link<M>>,
    connections: Slab<Connection>,
    agendas: [Agenda; 2],
    dialler: Dialler,
    reports: mpsc::Receiver<Report>,
    events: VecDeque<PeerEvent<M>>,
    scratch: Scratch,
}

impl<M: Payload> Peers<M> {
    /// Its connections use tokens from `first_token` upwards.
    pub fn new(
        endpoint: Endpoint,
        (registry, first_token): (Registry, Token),
        bell: &Arc<Doorbell>,
    ) -> Self {
        let (report, reports) = bell.channel();
        let bulk_step_bytes =
            if endpoint.is_bulk_thread() { BULK_THREAD_STEP_BYTES } else { LINK_THREAD_STEP_BYTES };
        Self {
            local: endpoint.host,
            registry,
            first_token,
            links: HashMap::default(),
            connections: Slab::new(),
            agendas: Default::default(),
            dialler: endpoint.attach(report),
            reports,
            events: VecDeque::new(),
            scratch: Scratch::new(bulk_step_bytes),
        }
    }

    /// Takes note of an event with one of its tokens.
    pub fn ready(&mut self, event: &mio::event::Event) {
        let key = event.token().0 - self.first_token.0;
        let Some(connection) = self.connections.get_mut(key) else { return };
        let (agenda, link) =
            (&mut self.agendas[connection.lane as usize], (connection.peer.host, connection.lane));
        if connection.ready(event) {
            schedule(&mut agenda.receive, key);
        }
        if self.links.get(&link).is_some_and(|link| connection.can_send(&link.queue, Sizes::All)) {
            schedule(&mut agenda.send, link);
        }
    }

    /// Queues a message, without sending it.
    pub fn enqueue(&mut self, to: HostId, lane: Lane, message: M) {
        let link = self.links.entry((to, lane)).or_default();
        link.queue.push(message);
        if link.queue.bytes() <= MAX_QUEUED_BYTES {
            return schedule(&mut self.agendas[lane as usize].send, (to, lane));
        }
        link.queue = Queue::default();
        match link.sender(self.local, to) {
            Some(key) => self.close(key, "the peer is too far behind"),
            None => self.events.push_back(PeerEvent::Unreachable(to)),
        }
    }

    /// Takes in the connections that have been made, and word of those that could not be.
    pub fn take_reports(&mut self) {
        while let Ok(report) = self.reports.try_recv() {
            self.take_report(report);
        }
    }

    /// Reads once from each fast connection that has something. Returns whether any had.
    pub fn receive_fast(&mut self) -> bool {
        let ready = self.agendas[Lane::Fast as usize].receive.len();
        (0..ready).fold(false, |any, _| self.receive_once(Lane::Fast) | any)
    }

    /// Writes once to each fast link that has small messages, and sends nothing else.
    pub fn send_small(&mut self) {
        for _ in 0..self.agendas[Lane::Fast as usize].send.len() {
            self.send_next(Lane::Fast, Sizes::Small);
        }
    }

    /// The peers to which the fast lane has got nothing through since the last call, although it has tried.
    pub fn stalled(&mut self) -> impl Iterator<Item = HostId> {
        let fast = self.connections.iter_mut().filter(|(_, it)| it.lane == Lane::Fast);
        fast.filter_map(|(_, it)| it.is_stalled().then_some(it.peer.host))
    }

    pub fn next_event(&mut self) -> Option<PeerEvent<M>> {
        self.events.pop_front()
    }

    /// Whether nothing can be done until a socket or the doorbell says so.
    pub fn is_idle(&self) -> bool {
        self.events.is_empty()
            && self.agendas.iter().all(|agenda| agenda.receive.is_empty() && agenda.send.is_empty())
    }

    /// Reads from the connection whose turn it is. Returns whether any was ready.
    pub fn receive_once(&mut self, lane: Lane) -> bool {
        let Some(key) = self.agendas[lane as usize].receive.pop_front() else { return false };
        let connection = &mut self.connections[key];
        let from = connection.peer;
        let result = connection.receive(&mut self.scratch, |message| {
            self.events.push_back(PeerEvent::Message { from, lane, message });
        });
        match result {
            Ok(true) => self.agendas[lane as usize].receive.push_back(key),
            Ok(false) => {}
            Err(error) => self.close(key, error),
        }
        true
    }

    /// Writes to the link whose turn it is. Returns whether it was ready.
    pub fn send_once(&mut self, lane: Lane) -> bool {
        self.send_next(lane, Sizes::All)
    }

    fn send_next(&mut self, lane: Lane, sizes: Sizes) -> bool {
        let Some((to, _)) = self.agendas[lane as usize].send.pop_front() else { return false };
        let link = self.links.entry((to, lane)).or_default();
        let Some(key) = link.sender(self.local, to) else {
            if link.queue.bytes() > 0 && !link.dialling {
                link.dialling = self.dialler.dial(to, lane, link.backoff());
            }
            return true;
        };
        let connection = &mut self.connections[key];
        if connection.can_send(&link.queue, sizes) {
            if connection.is_congested() {
                self.agendas[lane as usize].send.push_back((to, lane));
                return false;
            }
            let result = connection.send(&mut link.queue, sizes, &mut self.scratch);
            link.unfinished = (connection.has_unsent() || link.queue.is_midway()).then_some(key);
            if let Err(error) = result {
                self.close(key, error);
                return true;
            }
        }
        if connection.can_send(&link.queue, Sizes::All) {
            self.agendas[lane as usize].send.push_back((to, lane));
        }
        true
    }

    fn take_report(&mut self, report: Report) {
        let (to, lane, result) = match report {
            Report::Accepted(connection) => {
                let origin = Origin::Accepted(connection.caller);
                return self.adopt(*connection, origin);
            }
            Report::Running(peer) => return self.close_earlier_runs(peer),
            Report::Reconsider(credentials) => {
                let is_barred = |it: &Connection| !it.is_admitted_by(&credentials);
                return self.close_all(is_barred, "its certificate is no longer trusted");
            }
            Report::Dialled { to, lane, result } => (to, lane, result),
        };
        let link = self.links.entry((to, lane)).or_default();
        link.dialling = false;
        match result {
            Ok(connection) => self.adopt(*connection, Origin::Dialled),
            Err(_) if link.sender(self.local, to).is_some() => {}
            Err(error) => {
                if link.count_failure() == 1 {
                    tracing::warn!(peer = %to, ?lane, %error, "cannot connect");
                }
                link.queue = Queue::default();
                self.events.push_back(PeerEvent::Unreachable(to));
            }
        }
    }

    fn adopt(&mut self, mut connection: Connection, origin: Origin) {
        let (peer, lane) = (connection.peer, connection.lane);
        self.close_earlier_runs(peer);
        // A carrier calls again only when it has given up on its last call.
        if let Some(key) = self.links.entry((peer.host, lane)).or_default().connection(origin) {
            self.close(key, "a newer connection has replaced it");
        }

        let token = Token(self.first_token.0 + self.connections.vacant_key());
        let interest = Interest::READABLE | Interest::WRITABLE;
        if let Err(error) = self.registry.register(&mut connection.socket, token, interest) {
            tracing::warn!(peer = %peer.host, %error, "cannot watch a connection");
            return self.events.push_back(PeerEvent::Unreachable(peer.host));
        }
        tracing::debug!(peer = %peer.host, ?lane, wire = connection.version, "connected");
        let key = self.connections.insert(connection);
        self.links.entry((peer.host, lane)).or_default().attach(origin, key);
        let agenda = &mut self.agendas[lane as usize];
        schedule(&mut agenda.receive, key);
        schedule(&mut agenda.send, (peer.host, lane));
    }

    /// What led to an earlier run of `peer` is dead, even if the network has not said so.
    fn close_earlier_runs(&mut self, peer: Identity) {
        let is_stale = |old: &Connection| old.peer.host == peer.host && old.peer != peer;
        self.close_all(is_stale, "the peer has restarted");
    }

    fn close_all(&mut self, must_go: impl Fn(&Connection) -> bool, reason: &str) {
        let doomed = self.connections.iter().filter(|(_, it)| must_go(it));
        for key in doomed.map(|(key, _)| key).collect::<Vec<_>>() {
            self.close(key, reason);
        }
    }

    fn close(&mut self, key: usize, reason: impl Display) {
        let Connection { peer: Identity { host, .. }, lane, .. } = self.connections.remove(key);
        tracing::info!(peer = %host, ?lane, %reason, "lost a connection");
        let agenda = &mut self.agendas[lane as usize];
        agenda.receive.retain(|&other| other != key);
        // What was never handed to it can go by the next connection.
        schedule(&mut agenda.send, (host, lane));
        self.links.entry((host, lane)).or_default().detach(key);
        self.events.push_back(PeerEvent::Unreachable(host));
    }
}
