//! What this host has of one lane to one peer.

use std::time::Duration;

use tandem_log::HostId;
use tandem_protocol::Lane;

use super::connection::Queue;

const FIRST_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(200);

/// Names a link.
pub type LinkKey = (HostId, Lane);

/// Which side made a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    Dialled,
    Accepted,
}

/// A link normally has one connection. If both hosts dial at once it has two, and keeps both,
/// because closing either could lose messages that are already on their way.
pub struct Link<M> {
    pub queue: Queue<M>,
    /// The keys of its connections, by [`Origin`].
    connections: [Option<usize>; 2],
    pub dialling: bool,
    failures: u32,
}

impl<M> Default for Link<M> {
    fn default() -> Self {
        Self { queue: Queue::default(), connections: [None; 2], dialling: false, failures: 0 }
    }
}

impl<M> Link<M> {
    /// The connection to send on. Both hosts choose the one that the lower name dialled, so that
    /// TCP's acknowledgements ride on the replies.
    pub fn sender(&self, local: HostId, peer: HostId) -> Option<usize> {
        let [dialled, accepted] = self.connections;
        if local < peer { dialled.or(accepted) } else { accepted.or(dialled) }
    }

    pub fn connection(&self, origin: Origin) -> Option<usize> {
        self.connections[origin as usize]
    }

    pub fn attach(&mut self, origin: Origin, key: usize) {
        self.connections[origin as usize] = Some(key);
        self.failures = 0;
    }

    pub fn detach(&mut self, key: usize) {
        self.connections = self.connections.map(|held| held.filter(|&held| held != key));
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
