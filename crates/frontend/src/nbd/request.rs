//! Requests.

use bytes::Buf;
use tandem_nbd::{
    CMD_BLOCK_STATUS, CMD_DISC, CMD_FLAG_FAST_ZERO, CMD_FLAG_FUA, CMD_FLAG_NO_HOLE,
    CMD_FLAG_REQ_ONE, CMD_FLUSH, CMD_READ, CMD_TRIM, CMD_WRITE, CMD_WRITE_ZEROES,
    REQUEST_HEADER_BYTES, REQUEST_MAGIC,
};
use tandem_protocol::{GuestError, MAX_REQUEST_BYTES};

use super::Violation;
use crate::connection::{BadRange, check_range};

/// The errors that a client can be told, with their numbers on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Errno {
    NotPermitted = 1,
    Io = 5,
    Invalid = 22,
    NoSpace = 28,
}

impl From<GuestError> for Errno {
    fn from(error: GuestError) -> Self {
        match error {
            GuestError::Invalid => Self::Invalid,
            GuestError::Moved | GuestError::Damaged => Self::Io,
            GuestError::ReadOnly => Self::NotPermitted,
        }
    }
}

/// What a valid request asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Command {
    Read { offset: u64, len: u64 },
    Write { offset: u64 },
    Zero { offset: u64, len: u64, unmap: bool },
    BlockStatus { offset: u64, len: u64, wants_one: bool },
    Flush,
    Disconnect,
}

/// A request's header, checked against the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    /// The client's own number for it.
    pub cookie: u64,
    /// The data that follows the header, even if the request is invalid.
    pub payload_bytes: usize,
    /// Where it starts, if it reads data or their status, even if it is invalid.
    pub reads_from: Option<u64>,
    /// What to do, or why not.
    pub command: Result<Command, Errno>,
}

impl Request {
    /// The length of every header.
    pub const HEADER_BYTES: usize = REQUEST_HEADER_BYTES;

    /// Decodes the header at the start of `input`, or returns `None` if it has not all arrived.
    pub fn decode(mut input: &[u8], size_bytes: u64) -> Result<Option<Self>, Violation> {
        if input.len() < Self::HEADER_BYTES {
            return Ok(None);
        }
        let magic = input.get_u32();
        if magic != REQUEST_MAGIC {
            return Err(Violation::RequestMagic(magic));
        }
        let (flags, kind, cookie) = (input.get_u16(), input.get_u16(), input.get_u64());
        let (offset, len) = (input.get_u64(), u64::from(input.get_u32()));

        let in_range = |command, past_the_end| match check_range(offset, len, size_bytes) {
            Ok(()) => Ok(command),
            Err(BadRange::NotWholeSectors) => Err(Errno::Invalid),
            Err(BadRange::PastTheEnd) => Err(past_the_end),
        };
        let own_flags = match kind {
            CMD_WRITE_ZEROES => CMD_FLAG_NO_HOLE | CMD_FLAG_FAST_ZERO,
            CMD_BLOCK_STATUS => CMD_FLAG_REQ_ONE,
            _ => 0,
        };
        let unmap = flags & CMD_FLAG_NO_HOLE == 0;
        let command = match kind {
            CMD_DISC => Ok(Command::Disconnect),
            _ if flags & !(CMD_FLAG_FUA | own_flags) != 0 => Err(Errno::Invalid),
            CMD_READ | CMD_WRITE if len > MAX_REQUEST_BYTES => Err(Errno::Invalid),
            CMD_READ => in_range(Command::Read { offset, len }, Errno::Invalid),
            CMD_WRITE => in_range(Command::Write { offset }, Errno::NoSpace),
            CMD_TRIM => in_range(Command::Zero { offset, len, unmap }, Errno::Invalid),
            CMD_WRITE_ZEROES => in_range(Command::Zero { offset, len, unmap }, Errno::NoSpace),
            CMD_BLOCK_STATUS if len > 0 => {
                let wants_one = flags & CMD_FLAG_REQ_ONE != 0;
                in_range(Command::BlockStatus { offset, len, wants_one }, Errno::Invalid)
            }
            CMD_FLUSH => Ok(Command::Flush),
            _ => Err(Errno::Invalid),
        };
        let payload_bytes = if kind == CMD_WRITE { len as usize } else { 0 };
        Ok(Some(Self {
            cookie,
            payload_bytes,
            reads_from: matches!(kind, CMD_READ | CMD_BLOCK_STATUS).then_some(offset),
            command,
        }))
    }
}
