//! What hosts say to each other.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The version of these messages. Peers compare it when they connect.
pub const WIRE_VERSION: u16 = 1;
/// No encoded message is longer.
pub const MAX_MESSAGE_BYTES: usize = 4 << 20;

/// Each lane has its own connection, so that bulk traffic never queues ahead of a guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Whatever a guest may be waiting for.
    Fast,
    /// Repair, destage and summaries.
    Bulk,
}

/// A message. Drivers carry it without looking inside.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message(pub(crate) Bytes);

/// The bytes are not a message.
#[derive(Debug, thiserror::Error)]
#[error("malformed peer message: {0}")]
pub struct BadMessage(#[from] postcard::Error);

impl Message {
    /// Appends the message to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        postcard::to_io(self, out).expect("writing to a vector cannot fail");
    }

    /// Reads one message.
    pub fn decode(bytes: &[u8]) -> Result<Self, BadMessage> {
        Ok(postcard::from_bytes(bytes)?)
    }

    /// About how long it is when encoded.
    pub fn size_hint(&self) -> usize {
        self.0.len()
    }
}
