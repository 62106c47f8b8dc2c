//! The SCSI commands that we send, as SPC-3 and SBC-3 lay them out, and how they fail.

use std::io;

use bytes::Bytes;
use tandem_log::SECTOR_BYTES;

/// The type of reservation: only its one holder may write, while a backup may still read.
pub(super) const WRITE_EXCLUSIVE: u8 = 1;

const ILLEGAL_REQUEST: u8 = 5;
const UNIT_ATTENTION: u8 = 6;

pub(super) struct Command {
    pub cdb: Vec<u8>,
    pub transfer: Transfer,
}

pub(super) enum Transfer {
    None,
    /// At most this many bytes.
    In(usize),
    Out(Bytes),
}

/// Why a command, or a fence, did not succeed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Fault {
    #[error("libiscsi is not installed: install it, for example with `apt install libiscsi7`")]
    NoLibrary,
    /// The session is over.
    #[error("{0}")]
    Lost(String),
    #[error("it is busy")]
    Busy,
    #[error("it is reserved for another")]
    Conflict,
    /// The command did not run, because the target had news.
    #[error("it reports an event (code {0:04X}h)")]
    Attention(u16),
    /// The command may have run.
    #[error("it aborted a command")]
    Aborted,
    #[error("it rejects a command (code {0:04X}h)")]
    Unsupported(u16),
    #[error("it failed a command (status {status:02X}h, sense key {key:X}h, code {code:04X}h)")]
    Failed { status: u8, key: u8, code: u16 },
    #[error("it moved too few bytes")]
    Short,
    #[error("a newer owner has fenced it")]
    Fenced,
    #[error("another session has used this token")]
    TokenUsed,
    /// It works, but not in a way that we can use.
    #[error("{0}")]
    Unusable(String),
}

impl Fault {
    pub(super) fn of_status(status: u8, key: u8, code: u16) -> Option<Self> {
        Some(match (status, key) {
            (0x00, _) => return None,
            (0x02, ILLEGAL_REQUEST) => Self::Unsupported(code),
            (0x02, UNIT_ATTENTION) => Self::Attention(code),
            (0x08 | 0x28, _) => Self::Busy,
            (0x18, _) => Self::Conflict,
            (0x40, _) => Self::Aborted,
            _ => Self::Failed { status, key, code },
        })
    }
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        Self::Lost(error.to_string())
    }
}

/// Service actions of PERSISTENT RESERVE IN.
#[derive(Clone, Copy)]
pub(super) enum Query {
    Keys = 0,
    Reservation = 1,
}

/// Service actions of PERSISTENT RESERVE OUT.
#[derive(Clone, Copy)]
pub(super) enum Change {
    Reserve = 1,
    Preempt = 4,
    PreemptAndAbort = 5,
    RegisterAndIgnoreExistingKey = 6,
}

impl Command {
    /// A 16-byte command on a range of sectors.
    fn on_range(opcode: u8, flags: u8, offset: u64, len: u64, transfer: Transfer) -> Self {
        let (first, count) = (offset / SECTOR_BYTES, (len / SECTOR_BYTES) as u32);
        let cdb = [&[opcode, flags][..], &first.to_be_bytes(), &count.to_be_bytes(), &[0; 2]];
        Self { cdb: cdb.concat(), transfer }
    }

    pub(super) fn read(offset: u64, len: u64) -> Self {
        Self::on_range(0x88, 0, offset, len, Transfer::In(len as usize))
    }

    pub(super) fn write(offset: u64, data: Bytes, force_unit_access: bool) -> Self {
        let flags = u8::from(force_unit_access) << 3;
        Self::on_range(0x8a, flags, offset, data.len() as u64, Transfer::Out(data))
    }

    /// WRITE SAME. Its UNMAP bit stays off: not every target zeroes the ragged ends of a range.
    pub(super) fn write_zeros(offset: u64, len: u64) -> Self {
        let sector = Bytes::from_static(&[0; SECTOR_BYTES as usize]);
        Self::on_range(0x93, 0, offset, len, Transfer::Out(sector))
    }

    pub(super) fn synchronize_cache() -> Self {
        Self { cdb: vec![0x35, 0, 0, 0, 0, 0, 0, 0, 0, 0], transfer: Transfer::None }
    }

    pub(super) fn read_capacity() -> Self {
        let cdb = [&[0x9e, 0x10][..], &[0; 8], &32u32.to_be_bytes(), &[0; 2]].concat();
        Self { cdb, transfer: Transfer::In(32) }
    }

    /// INQUIRY for the Block Limits page.
    pub(super) fn block_limits() -> Self {
        Self { cdb: vec![0x12, 1, 0xb0, 0, 64, 0], transfer: Transfer::In(64) }
    }

    pub(super) fn query(query: Query) -> Self {
        let len: u16 = match query {
            Query::Keys => 8192,
            Query::Reservation => 24,
        };
        let cdb = [&[0x5e, query as u8][..], &[0; 5], &len.to_be_bytes(), &[0]].concat();
        Self { cdb, transfer: Transfer::In(len.into()) }
    }

    /// `persist` asks that reservations outlive a power loss (APTPL).
    pub(super) fn change(change: Change, own_key: u64, other_key: u64, persist: bool) -> Self {
        let cdb = vec![0x5f, change as u8, WRITE_EXCLUSIVE, 0, 0, 0, 0, 0, 24, 0];
        let flags = [0, 0, 0, 0, persist.into(), 0, 0, 0];
        let parameters = [own_key.to_be_bytes(), other_key.to_be_bytes(), flags].concat();
        Self { cdb, transfer: Transfer::Out(parameters.into()) }
    }
}

/// The big-endian number in `len` bytes of an answer, from `at`.
pub(super) fn field(answer: &[u8], at: usize, len: usize) -> Result<u64, Fault> {
    let bytes = answer.get(at..at + len).ok_or(Fault::Short)?;
    Ok(bytes.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)))
}
