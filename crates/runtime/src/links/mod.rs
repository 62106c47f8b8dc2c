//! A shard's way to other hosts. It has no socket to any: [carriers](crate::carrier) do its encrypting,
//! sending, receiving and verifying, which would take it longer than all the rest of a small write.
//!
//! [`Routes`] chooses the link thread, and [`LogOrder`] puts records back in order at the mirror. See
//! journal/link-threads.md.

mod order;
mod routes;

use tandem_log::HostId;
use tandem_protocol::{Identity, Lane, Message, Purpose, Time};

use self::order::LogOrder;
use self::routes::Routes;
use crate::peers::PeerEvent;
use crate::pipe::{Inlet, Outlet};

/// A message for a peer's fast lane.
pub type Outgoing = (HostId, Message);

/// What a carrier passes to a shard.
#[allow(clippy::large_enum_variant, reason = "nearly all are events")]
pub enum Incoming {
    Event(PeerEvent<Message>),
    /// What this link thread sends to the peer does not arrive.
    Stalled(HostId),
}

/// One shard's ends of its pipes.
pub struct Links {
    /// One for each link thread.
    outgoing: Vec<Inlet<Outgoing>>,
    /// From the same threads, and then from the bulk thread.
    incoming: Vec<Outlet<Incoming>>,
    /// How many events of each have been [counted](Self::count_arrivals), and not yet taken.
    arrived: Vec<usize>,
    routes: Routes,
    order: LogOrder<(Identity, Message)>,
}

impl Links {
    pub fn new(outgoing: Vec<Inlet<Outgoing>>, incoming: Vec<Outlet<Incoming>>) -> Self {
        Self {
            arrived: vec![0; incoming.len()],
            routes: Routes::new(outgoing.len()),
            outgoing,
            incoming,
            order: LogOrder::default(),
        }
    }

    /// Hands a message to a link thread. Call [`Self::flush`] afterwards.
    pub fn send(&mut self, to: HostId, message: Message, now: Time) {
        let purpose = message.purpose();
        let link = self.routes.choose(to, purpose, now);
        // A repeat wakes a link at both ends, and no guest waits for it.
        if message.has_whole_record() || purpose == Purpose::Renewal {
            for sleeper in self.routes.take_sleepers() {
                self.outgoing[sleeper].push((to, message.clone()));
            }
        }
        self.outgoing[link].push((to, message));
    }

    /// Ends a turn's messages. Returns whether some wait for room, so that the shard must not sleep.
    pub fn flush(&mut self) -> bool {
        self.routes.end_turn();
        self.outgoing.iter_mut().fold(false, |waiting, link| link.flush() | waiting)
    }

    /// Settles what [`Self::next_event`] will give, so that a time which is read next is later than all of it.
    pub fn count_arrivals(&mut self) {
        self.arrived.iter_mut().zip(&self.incoming).for_each(|(count, it)| *count = it.slots());
    }

    pub fn next_event(&mut self, now: Time) -> Option<PeerEvent<Message>> {
        loop {
            if let Some((from, message)) = self.order.next_ready(now) {
                return Some(PeerEvent::Message { from, lane: Lane::Fast, message });
            }
            let link = self.arrived.iter().position(|count| *count > 0)?;
            self.arrived[link] -= 1;
            let event = match self.incoming[link].pop().expect("it was counted") {
                Incoming::Event(event) => event,
                Incoming::Stalled(peer) => {
                    self.routes.avoid(link, peer, now);
                    continue;
                }
            };
            let PeerEvent::Message { from, lane: Lane::Fast, message } = event else {
                return Some(event);
            };
            self.routes.came_by(link, message.purpose());
            match message.record_header() {
                Some(header) if self.order.is_early(&header) => {
                    self.order.hold(header, (from, message), now);
                }
                _ => return Some(PeerEvent::Message { from, lane: Lane::Fast, message }),
            }
        }
    }

    /// When [`Self::next_event`] is next needed if nothing arrives.
    pub fn deadline(&self) -> Option<Time> {
        self.order.deadline()
    }
}
