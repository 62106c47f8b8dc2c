//! What one carrier has of one lane to one peer.

use std::collections::BTreeMap;
use std::time::Duration;

use tandem_log::HostId;
use tandem_protocol::Lane;

use super::handshake::CarrierIndex;
use super::queue::Queue;

const FIRST_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(200);

/// Names a link.
pub type LinkKey = (HostId, Lane);

/// Which side made a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    Dialled,
    /// From this carrier of the peer.
    Accepted(CarrierIndex),
}

/// A link normally has one connection. If both hosts dial at once it has two, and keeps both,
/// because closing either could lose messages that are already on their way. A peer with more
/// carriers than this host has may call from several of them.
pub struct Link<M> {
    pub queue: Queue<M>,
    /// The keys of its connections.
    dialled: Option<usize>,
    accepted: BTreeMap<CarrierIndex, usize>,
    /// The connection that has only part of a message so far, and must be given the rest.
    pub unfinished: Option<usize>,
    pub dialling: bool,
    failures: u32,
}

impl<M> Default for Link<M> {
    fn default() -> Self {
        Self {
            queue: Queue::default(),
            dialled: None,
            accepted: BTreeMap::new(),
            unfinished: None,
            dialling: false,
            failures: 0,
        }
    }
}

impl<M> Link<M> {
    /// The connection to send on. Both hosts choose the one that the lower name dialled, so that
    /// TCP's acknowledgements ride on the replies. Of the peer's carriers that call this one, the
    /// lowest has this carrier's own number.
    pub fn sender(&self, local: HostId, peer: HostId) -> Option<usize> {
        let (dialled, accepted) = (self.dialled, self.accepted.values().next().copied());
        self.unfinished.or(if local < peer { dialled.or(accepted) } else { accepted.or(dialled) })
    }

    pub fn connection(&self, origin: Origin) -> Option<usize> {
        match origin {
            Origin::Dialled => self.dialled,
            Origin::Accepted(caller) => self.accepted.get(&caller).copied(),
        }
    }

    pub fn attach(&mut self, origin: Origin, key: usize) {
        match origin {
            Origin::Dialled => self.dialled = Some(key),
            Origin::Accepted(caller) => drop(self.accepted.insert(caller, key)),
        }
        self.failures = 0;
    }

    pub fn detach(&mut self, key: usize) {
        self.dialled.take_if(|held| *held == key);
        self.accepted.retain(|_, held| *held != key);
        if self.unfinished.take_if(|held| *held == key).is_some() {
            self.queue.rewind();
        }
    }

    /// Counts a failed dial. Returns how many have failed in a row.
    pub fn count_failure(&mut self) -> u32 {
        self.failures = self.failures.saturating_add(1);
        self.failures
    }

    /// How long the next dial should wait.
    pub fn backoff(&self) -> Duration {
        match self.failures {
            0 => Duration::ZERO,
            failures => (FIRST_BACKOFF * (1 << (failures - 1).min(8))).min(MAX_BACKOFF),
        }
    }
}
