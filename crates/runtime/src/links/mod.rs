//! A shard's way to other hosts. It has no socket to any: [carriers](crate::carrier) do its encrypting,
//! sending, receiving and verifying, which would take it longer than all the rest of a small write.
//!
//! One disk's surge is more than one carrier can receive. So in a surge, the records of each turn go by the
//! next link thread, and [`LogOrder`] puts them back in order at the mirror. See journal/link-threads.md.

mod order;

use std::time::Duration;

use tandem_log::HostId;
use tandem_protocol::{Identity, Lane, Message, Purpose, Time};

use self::order::LogOrder;
use crate::peers::PeerEvent;
use crate::pipe::{Inlet, Outlet};

/// A link thread may still be busy with a turn's records for this long, here or at the mirror.
const BUSY_FOR: Duration = Duration::from_micros(100);

/// A message for a peer's fast lane.
#[allow(clippy::large_enum_variant, reason = "most are messages")]
pub enum Outgoing {
    Send(HostId, Message),
    Run(tandem_frontend::CopyJob, std::sync::Arc<crate::doorbell::Doorbell>),
}

/// What a carrier passes to a shard.
pub type Incoming = PeerEvent<Message>;

/// One shard's ends of its pipes.
pub struct Links {
    /// One for each link thread. The first has the records of a calm host.
    outgoing: Vec<Inlet<Outgoing>>,
    /// From the same threads, and then from the bulk thread.
    incoming: Vec<Outlet<Incoming>>,
    /// How many events of each have been [counted](Self::count_arrivals), and not yet taken.
    arrived: Vec<usize>,
    /// The link that took the last records, and in which turn.
    records: (usize, Time),
    has_sent_records: bool,
    /// An answer goes by the link that the last question of its kind came by, so that TCP's own
    /// acknowledgements ride on it.
    records_came_by: usize,
    renewals_came_by: usize,
    next_other: usize,
    next_job: usize,
    order: LogOrder<(Identity, Message)>,
}

impl Links {
    pub fn new(outgoing: Vec<Inlet<Outgoing>>, incoming: Vec<Outlet<Incoming>>) -> Self {
        Self {
            arrived: vec![0; incoming.len()],
            outgoing,
            incoming,
            records: (0, Time(0)),
            has_sent_records: false,
            records_came_by: 0,
            renewals_came_by: 0,
            next_other: 0,
            next_job: 0,
            order: LogOrder::default(),
        }
    }

    /// Hands a message to a link thread. Call [`Self::flush`] afterwards.
    pub fn send(&mut self, to: HostId, message: Message, now: Time) {
        let link = match message.purpose() {
            Purpose::Record => {
                if !std::mem::replace(&mut self.has_sent_records, true) {
                    let (last, at) = self.records;
                    if now < at + Duration::from_micros(tandem_log::knob!("X_STICK",0)) { return self.outgoing[last].push(Outgoing::Send(to, message)); } let next = if now < at + BUSY_FOR { last + 1 } else { 0 };
                    self.records = (next % self.outgoing.len(), now);
                }
                self.records.0
            }
            Purpose::Acknowledgement => self.records_came_by,
            // A read has its flash's time to spare, so it stays out of the next record's way.
            Purpose::Renewal => self.outgoing.len() - 1,
            Purpose::Lease => self.renewals_came_by,
            // Pings thus connect every link before a surge needs it.
            Purpose::Other => {
                self.next_other = self.next_other.wrapping_mul(1_664_525).wrapping_add(1);
                (self.next_other >> 16) % self.outgoing.len()
            }
        };
        self.outgoing[link].push(Outgoing::Send(to, message));
    }

    /// Has the link threads take turns at small writes' bytes.
    pub fn run(
        &mut self,
        job: tandem_frontend::CopyJob,
        done: std::sync::Arc<crate::doorbell::Doorbell>,
    ) {
        self.next_job = (self.next_job + 1) % self.outgoing.len();
        self.outgoing[self.next_job].push(Outgoing::Run(job, done));
    }

    /// Ends a turn's messages. Returns whether some wait for room, so that the shard must not sleep.
    pub fn flush(&mut self) -> bool {
        self.has_sent_records = false;
        self.outgoing.iter_mut().fold(false, |waiting, link| link.flush() | waiting)
    }

    /// Settles what [`Self::next_event`] will give, so that a time which is read next is later than all of it.
    pub fn count_arrivals(&mut self) {
        self.arrived.iter_mut().zip(&self.incoming).for_each(|(count, it)| *count = it.slots());
    }

    pub fn next_event(&mut self, now: Time) -> Option<Incoming> {
        loop {
            if let Some((from, message)) = self.order.next_ready(now) {
                return Some(PeerEvent::Message { from, lane: Lane::Fast, message });
            }
            let link = self.arrived.iter().position(|count| *count > 0)?;
            self.arrived[link] -= 1;
            let event = self.incoming[link].pop().expect("it was counted");
            let PeerEvent::Message { from, lane: Lane::Fast, message } = event else {
                return Some(event);
            };
            match message.purpose() {
                Purpose::Record => self.records_came_by = link % self.outgoing.len(),
                Purpose::Renewal => self.renewals_came_by = link % self.outgoing.len(),
                _ => {}
            }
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
