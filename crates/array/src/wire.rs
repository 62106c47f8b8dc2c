//! The test array's protocol.
//!
//! Inside TLS, each side sends [`HELLO`] and then frames: a big-endian `u32` length, and that many
//! bytes of postcard. The client sends [`Request`]s, and gets [`Response`]s in any order.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tandem_log::SECTOR_BYTES;
use tandem_protocol::{ArrayError, ArrayOp, HoleMap, MAX_ARRAY_BYTES, Token, VolumeId};
use tandem_tls::Stream;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};

/// Names the protocol and its version.
pub const HELLO: [u8; 8] = *b"TNDMARR3";

const MAX_FRAME_BYTES: u64 = MAX_ARRAY_BYTES + 1024;
const MAX_ZERO_BYTES: u64 = 1 << 30;
const BUFFER_BYTES: usize = 64 << 10;

/// A call, numbered by the client.
#[derive(Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Request {
    pub id: u64,
    pub call: Call,
}

/// What a client can ask for.
#[derive(Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Call {
    /// A fence fails unless the volume has `identity`, if one is given.
    Io {
        volume: String,
        identity: Option<VolumeId>,
        token: Token,
        op: ArrayOp,
    },
    Create {
        volume: String,
        size_bytes: u64,
    },
    Inspect {
        volume: String,
    },
    /// Reads without a fence.
    Peek {
        volume: String,
        offset: u64,
        len: u64,
    },
    Stats,
    Inject {
        volume: String,
        fault: VolumeFault,
    },
    /// Makes the volume at least this large, if it has `identity`. Connections learn that at a fence.
    Grow {
        volume: String,
        identity: Option<VolumeId>,
        size_bytes: u64,
    },
}

/// A way for one of the test array's volumes to misbehave, until it is healed or the array restarts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum VolumeFault {
    /// Reads of this sector give a medium error, until it is overwritten.
    Unreadable(u64),
    /// Writes to this sector give a medium error.
    Unwritable(u64),
    /// Writes fail for lack of space.
    Full,
    /// This many of the next commands get no answer. Every second one still takes effect.
    LoseCommands(u32),
    /// Ends all of these.
    Heal,
}

/// The end of the [`Request`] with the same `id`.
#[derive(Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Response {
    pub id: u64,
    pub result: Result<Answer, ArrayError>,
}

/// What a call that succeeds returns.
#[derive(Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Answer {
    Data(Bytes),
    Volume(VolumeInfo),
    Stats(ArrayStats),
}

/// What there is to know about a volume before a disk is put on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeInfo {
    /// What it is, by whichever address it is reached.
    pub identity: VolumeId,
    /// Its size.
    pub size_bytes: u64,
    /// Its fence, or zero. A fence never moves back, so **a new disk's entry must
    /// start at its epoch**.
    pub fence: Token,
}

/// What the test array has done since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrayStats {
    /// How long it has run.
    pub uptime: Duration,
    /// The write budget.
    pub writes: BudgetStats,
    /// The read budget.
    pub reads: BudgetStats,
}

/// The use of one budget.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BudgetStats {
    /// Requests served.
    pub requests: u64,
    /// What they were charged: one for each started 64 KiB.
    pub ops: u64,
    /// The time that those operations are worth. Over `uptime`, it is the utilisation.
    pub busy: Duration,
    /// Requests waiting for the budget now.
    pub queued: u64,
}

/// A class of requests, most urgent first.
///
/// Each has its own window on a connection. A client that keeps within them is always read from,
/// so a backlog of writes never holds up a fence or a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestClass {
    /// Fences, probes, flushes and the operator's calls.
    Control,
    /// Reads.
    Read,
    /// Writes that are synced before they are answered.
    Durable,
    /// All other writes.
    Background,
}

impl RequestClass {
    /// How many there are.
    pub const COUNT: usize = 4;
    /// How much may be unanswered in each.
    pub const WINDOW_BYTES: u32 = 64 << 20;

    /// The class of `op`.
    pub fn of(op: &ArrayOp) -> Self {
        match op {
            ArrayOp::Fence | ArrayOp::Probe | ArrayOp::Flush => Self::Control,
            ArrayOp::Read { .. } | ArrayOp::Holes { .. } => Self::Read,
            ArrayOp::Write { durable: true, .. }
            | ArrayOp::Zero { durable: true, .. }
            | ArrayOp::Grow { .. } => Self::Durable,
            ArrayOp::Write { .. } | ArrayOp::Zero { .. } => Self::Background,
        }
    }
}

impl Call {
    /// The volume and the token of a host's call.
    pub(crate) fn sender(&self) -> Option<(&str, Token)> {
        if let Self::Io { volume, token, .. } = self { Some((volume, *token)) } else { None }
    }

    /// The class whose window it uses.
    pub fn class(&self) -> RequestClass {
        if let Self::Io { op, .. } = self { RequestClass::of(op) } else { RequestClass::Control }
    }

    /// How much of its class's window it takes. The floor bounds the number of small requests.
    pub fn window_bytes(&self) -> u32 {
        let bytes = match self {
            Self::Io { op: ArrayOp::Read { len, .. }, .. } | Self::Peek { len, .. } => *len,
            Self::Io { op: ArrayOp::Write { data, .. }, .. } => data.len() as u64,
            _ => 0,
        };
        bytes.clamp(8 << 10, MAX_FRAME_BYTES) as u32
    }
}

/// Checks that `op` is within the contract's limits, and within a volume of `size_bytes`.
pub fn check_range(op: &ArrayOp, size_bytes: u64) -> Result<(), ArrayError> {
    let (offset, len, most) = match *op {
        ArrayOp::Grow { size_bytes, offset, len } => {
            return check_range(
                &ArrayOp::Zero { offset, len, unmap: true, durable: true },
                size_bytes,
            );
        }
        ArrayOp::Fence | ArrayOp::Probe | ArrayOp::Flush => return Ok(()),
        ArrayOp::Read { offset, len } => (offset, len, MAX_ARRAY_BYTES),
        ArrayOp::Write { offset, ref data, .. } => (offset, data.len() as u64, MAX_ARRAY_BYTES),
        ArrayOp::Zero { offset, len, .. } => (offset, len, MAX_ZERO_BYTES),
        ArrayOp::Holes { offset, len } => (offset, len, HoleMap::MOST_BYTES),
    };
    let fault = if offset % SECTOR_BYTES != 0 || len % SECTOR_BYTES != 0 {
        "are not whole sectors"
    } else if len > most {
        "are too many for one request"
    } else if offset.checked_add(len).is_none_or(|end| end > size_bytes) {
        "go past the end of the volume"
    } else {
        return Ok(());
    };
    Err(ArrayError::Broken(format!("{len} bytes at {offset} {fault}")))
}

/// Decodes the body of one frame.
pub fn decode<T: DeserializeOwned>(frame: &[u8]) -> io::Result<T> {
    match postcard::take_from_bytes(frame) {
        Ok((message, [])) => Ok(message),
        _ => Err(invalid("a frame does not decode")),
    }
}

/// The error for a peer that breaks the protocol.
pub fn invalid(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

/// The receiving half of a connection.
pub struct FrameReader(BufReader<tokio::io::ReadHalf<Box<dyn Stream>>>);

/// The sending half of a connection.
pub struct FrameWriter {
    stream: tokio::io::WriteHalf<Box<dyn Stream>>,
    unsent: Vec<u8>,
}

/// Exchanges [`HELLO`]. The client speaks first, so a port scan learns nothing.
pub async fn greet(
    mut stream: Box<dyn Stream>,
    as_client: bool,
) -> io::Result<(FrameReader, FrameWriter)> {
    for speak in [as_client, !as_client] {
        if speak {
            stream.write_all(&HELLO).await?;
            stream.flush().await?;
        } else if stream.read_u64().await?.to_be_bytes() != HELLO {
            return Err(invalid("the other end has another version or another TLS setting"));
        }
    }
    let (reader, writer) = tokio::io::split(stream);
    Ok((
        FrameReader(BufReader::with_capacity(BUFFER_BYTES, reader)),
        FrameWriter { stream: writer, unsent: Vec::new() },
    ))
}

impl FrameReader {
    /// Waits for the next frame, and decodes it.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let len = self.0.read_u32().await?;
        if u64::from(len) > MAX_FRAME_BYTES {
            return Err(invalid("a frame is too large"));
        }
        let mut frame = vec![0; len as usize];
        self.0.read_exact(&mut frame).await?;
        decode(&frame)
    }
}

impl FrameWriter {
    /// Buffers a frame until the next flush.
    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let start = self.unsent.len();
        self.unsent.extend_from_slice(&[0; size_of::<u32>()]);
        postcard::to_io(message, &mut self.unsent).map_err(io::Error::other)?;
        let (prefix, body) = self.unsent[start..].split_at_mut(size_of::<u32>());
        prefix.copy_from_slice(&(body.len() as u32).to_be_bytes());
        if self.unsent.len() >= BUFFER_BYTES {
            self.write_out().await?;
        }
        Ok(())
    }

    /// Sends every buffered frame.
    pub async fn flush(&mut self) -> io::Result<()> {
        self.write_out().await?;
        self.stream.flush().await
    }

    async fn write_out(&mut self) -> io::Result<()> {
        self.stream.write_all(&self.unsent).await?;
        self.unsent.clear();
        self.unsent.shrink_to(4 * BUFFER_BYTES);
        Ok(())
    }
}
