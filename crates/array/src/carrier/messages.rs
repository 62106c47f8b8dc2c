//! What a carrier and its client say to each other. A frame is a length, a version and a message.

use std::io::{self, Read};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tandem_protocol::MAX_ARRAY_BYTES;

use crate::scsi::{Command, Fault, Sense};

/// After an upgrade, a daemon that is still running starts the new package's carriers.
const VERSION: u8 = 1;
const MAX_FRAME_BYTES: usize = MAX_ARRAY_BYTES as usize + 4096;
/// How many commands one carrier may have in the kernel. Each takes a thread.
pub(crate) const MAX_COMMANDS: usize = 128;

/// A connection begins with one of the first three. Only `Open` is followed by more.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Paths {
        wwid: String,
    },
    /// Whether anything on this machine has the LUN, or would disturb its reservations.
    CheckUnused {
        wwid: String,
    },
    /// With `may_change` it takes the path's lock. It is answered once the path has answered a new command.
    Open {
        wwid: String,
        address: String,
        may_change: bool,
    },
    Run {
        tag: usize,
        command: Command,
    },
    Reset {
        tag: usize,
    },
}

impl Request {
    pub(super) fn is_change(&self) -> bool {
        match self {
            Self::Run { command, .. } => command.is_change(),
            other => matches!(other, Self::Reset { .. }),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    Paths(Vec<Path>),
    Unused,
    Opened {
        transfer_bytes: u64,
    },
    Answer {
        tag: usize,
        answer: Answer,
    },
    Reset {
        tag: usize,
        failure: Option<String>,
    },
    /// The session is over, and another try may work.
    Lost(String),
    /// The session is over, and the operator must mend something.
    Refused(String),
}

/// What the target said to a command.
#[derive(Serialize, Deserialize)]
pub(crate) struct Answer {
    pub status: u8,
    pub sense: Sense,
    pub data: Bytes,
    /// It took only a part of a write.
    pub is_short: bool,
}

impl Answer {
    pub(crate) fn into_result(self) -> Result<Bytes, Fault> {
        let fault = Fault::of_status(self.status, self.sense);
        fault.or(self.is_short.then_some(Fault::Short)).map_or(Ok(self.data), Err)
    }
}

/// One of a machine's kernel paths to a LUN.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Path {
    /// Its SCSI address, `HOST:CHANNEL:TARGET:LUN`. One that has gone lacks the last part.
    pub address: String,
    /// Its block device, such as `sdb`. One that has gone has none.
    pub device: String,
    /// The kernel's word for its state, or `gone` for one that has gone with a write unanswered.
    pub state: String,
    /// Whether ALUA prefers it.
    pub is_optimized: bool,
}

impl Path {
    pub(super) fn gone(address: String) -> Self {
        Self { address, device: String::new(), state: "gone".into(), is_optimized: false }
    }

    /// Whether the kernel sends commands down it now.
    pub fn is_running(&self) -> bool {
        self.state == "running"
    }
}

pub(crate) fn encode(message: &impl Serialize) -> Vec<u8> {
    let frame = postcard::to_extend(message, vec![0, 0, 0, 0, VERSION]);
    let mut frame = frame.expect("a message can be encoded");
    let len = frame.len() as u32 - 4;
    frame[..4].copy_from_slice(&len.to_be_bytes());
    frame
}

/// A buffer for the rest of the frame that begins with `header`.
pub(crate) fn buffer_for(header: [u8; 4]) -> io::Result<Vec<u8>> {
    match u32::from_be_bytes(header) as usize {
        len @ ..=MAX_FRAME_BYTES => Ok(vec![0; len]),
        _ => Err(io::Error::other("a carrier's message is too long")),
    }
}

pub(crate) fn decode<M: DeserializeOwned>(body: &[u8]) -> io::Result<M> {
    match body {
        [VERSION, message @ ..] => postcard::from_bytes(message).map_err(io::Error::other),
        _ => Err(io::Error::other("its carrier is of another release: restart the daemon")),
    }
}

pub(super) fn read<M: DeserializeOwned>(from: &mut impl Read) -> io::Result<M> {
    let mut header = [0; 4];
    from.read_exact(&mut header)?;
    let mut body = buffer_for(header)?;
    from.read_exact(&mut body)?;
    decode(&body)
}

/// Reads `input` as each side would, and checks what a carrier checks. It is for the fuzzer.
pub fn try_decoding(input: &[u8]) {
    if let Ok(Request::Run { command, .. }) = read(&mut &*input) {
        let _ = super::policy::check_command(&command);
    }
    if let Ok(Reply::Answer { answer, .. }) = read(&mut &*input) {
        let _ = answer.into_result();
    }
}
