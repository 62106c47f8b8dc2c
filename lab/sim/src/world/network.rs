//! The network between hosts. It loses, delays, reorders and repeats messages.

use std::collections::BTreeMap;
use std::time::Duration;

use tandem_protocol::{Event, Identity, Lane, MAX_MESSAGE_BYTES, Message, Time};

use super::agenda::{Agenda, Step};
use super::{Fault, Process, World};
use crate::Node;
use crate::dice::{Dice, ms, secs, us};
use crate::promises::{Promise, Verdict, ensure};

#[derive(Default)]
pub(crate) struct Network {
    /// When each host's link will have sent all that it was given for a lane.
    busy_until: BTreeMap<(Node, Lane), Time>,
    /// When the last message in order arrives on each connection.
    last_arrival: BTreeMap<(Node, Node, Lane), Time>,
}

/// A message and its addresses.
pub(crate) struct Envelope {
    pub sender: Process,
    pub from: Identity,
    pub to: Node,
    pub lane: Lane,
    pub message: Message,
}

impl World {
    /// How long a host's link needs to send all that it has been given.
    pub fn link_backlog(&self, node: Node) -> Duration {
        let busy_until = self.network.busy_until.get(&(node, Lane::Bulk));
        busy_until.map_or(Duration::ZERO, |until| *until - self.now())
    }
}

impl Network {
    pub fn send(&mut self, envelope: Envelope, listening: bool, agenda: &mut Agenda) -> Verdict {
        let Envelope { sender, from, to, lane, mut message } = envelope;
        let bytes = message.size_hint();
        // Encoding every message would take a large share of a run's time.
        if bytes > MAX_MESSAGE_BYTES / 2 || agenda.rng.one_in(16) {
            message = through_the_wire(&message)?;
        }
        if bytes > 1000 && agenda.suffers(Fault::LosesLargeMessages(sender.node)) {
            return Ok(());
        }
        let cut = [Fault::Cut(sender.node, to), Fault::Isolated(sender.node), Fault::Isolated(to)];
        if !listening
            || cut.into_iter().any(|fault| agenda.suffers(fault))
            || agenda.rng.one_in(agenda.weather.lost_message)
        {
            if !agenda.rng.one_in(agenda.weather.missing_hint) {
                let delay = agenda.rng.span(us(30)..ms(100));
                agenda.after(delay, Step::Deliver(sender, Event::Unreachable(to.id())));
            }
            return Ok(());
        }
        if agenda.rng.one_in(agenda.weather.repeated_message) {
            let delay = agenda.rng.span(us(10)..secs(5));
            agenda.after(delay, Step::Arrive { from, to, message: message.clone() });
        }
        let arrival = self.arrival(sender.node, to, lane, bytes as u64, agenda);
        agenda.at(arrival, Step::Arrive { from, to, message });
        Ok(())
    }

    fn arrival(
        &mut self,
        from: Node,
        to: Node,
        lane: Lane,
        bytes: u64,
        agenda: &mut Agenda,
    ) -> Time {
        let sending =
            Duration::from_nanos(bytes * 1_000_000_000 / agenda.speeds.link_bytes_per_second);
        // The lanes share one link, and the fast one goes first.
        let mut occupy = |lane| {
            let busy_until = self.busy_until.entry((from, lane)).or_default();
            *busy_until = agenda.now.max(*busy_until) + sending;
            *busy_until
        };
        let sent = match (occupy(Lane::Bulk), lane) {
            (sent, Lane::Bulk) => sent,
            (_, Lane::Fast) => occupy(Lane::Fast),
        };
        let arrival =
            sent + agenda.latency(agenda.speeds.network, agenda.weather.late_message, secs(3));
        if agenda.rng.one_in(agenda.weather.reordered_message) {
            return arrival;
        }
        let last = self.last_arrival.entry((from, to, lane)).or_default();
        *last = arrival.max(*last);
        *last
    }
}

fn through_the_wire(message: &Message) -> Verdict<Message> {
    let mut head = Vec::new();
    let data = message.clone().split(&mut head);
    let len = head.len() + data.len();
    ensure!(len <= MAX_MESSAGE_BYTES, Promise::Boundary, "a message of {len} bytes");
    let joined = Message::join(&head, data);
    let mut message = joined.map_err(|error| Promise::Boundary.broken(error.to_string()))?;
    // A driver may or may not, and the outcome must be the same.
    if head.len().is_multiple_of(2) {
        message.precompute();
    }
    Ok(message)
}
