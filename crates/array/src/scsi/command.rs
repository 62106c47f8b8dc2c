//! The SCSI commands that we send, as SPC-3 and SBC-3 lay them out, and how they fail.

use std::{fmt, io};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tandem_log::SECTOR_BYTES;
use tandem_protocol::{ArrayError, MAX_ARRAY_BYTES, VolumeId};

/// The type of reservation: only its one holder may write, while a backup may still read.
pub(crate) const WRITE_EXCLUSIVE: u8 = 1;
const READ: u8 = 0x88;
const COMPARE_AND_WRITE: u8 = 0x89;
const WRITE: u8 = 0x8a;
const WRITE_SAME: u8 = 0x93;
const SYNCHRONIZE_CACHE: u8 = 0x35;
/// The status that the screen gives a command which has met iSCSI's "Target Failure". It is ACA ACTIVE,
/// which libiscsi passes on, and which none of our commands asks for.
pub(crate) const TARGET_FAILURE: u8 = 0x30;

const RECOVERED_ERROR: u8 = 1;
const NOT_READY: u8 = 2;
pub(crate) const MEDIUM_ERROR: u8 = 3;
const HARDWARE_ERROR: u8 = 4;
const ILLEGAL_REQUEST: u8 = 5;
const UNIT_ATTENTION: u8 = 6;
const DATA_PROTECT: u8 = 7;
const ABORTED_COMMAND: u8 = 0xb;

const SPACE_ALLOCATION_IN_PROGRESS: u16 = 0x0414;
/// ALUA's states in which a port takes no I/O: in transition, standby and unavailable.
const PORT_NOT_ACTIVE: [u16; 3] = [0x040a, 0x040b, 0x040c];
const SPACE_ALLOCATION_FAILED: u16 = 0x2707;
/// The response codes of sense data about an earlier command, in its two formats.
const DEFERRED: [u8; 2] = [0x71, 0x73];

/// What comes with a CHECK CONDITION.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Sense {
    pub response_code: u8,
    pub key: u8,
    /// The additional sense code and its qualifier.
    pub code: u16,
}

impl Sense {
    /// Reads sense data in either of its formats.
    pub(crate) fn decode(data: &[u8; 32]) -> Self {
        let response_code = data[0] & 0x7f;
        let places = if response_code & 0x7e == 0x72 { [1, 2, 3] } else { [2, 12, 13] };
        let [key, code, qualifier] = places.map(|at| data[at]);
        Self { response_code, key: key & 0xf, code: u16::from_be_bytes([code, qualifier]) }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Command {
    pub cdb: Vec<u8>,
    pub transfer: Transfer,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Transfer {
    None,
    /// At most this many bytes.
    In(usize),
    Out(Bytes),
}

/// Why a command, or a fence, did not succeed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Fault {
    #[error("libiscsi is not installed: install it, for example with `apt install libiscsi7`")]
    NoLibrary,
    /// The channel is over, and perhaps its whole session.
    #[error("{0}")]
    Lost(String),
    /// The target has admitted a login under a session's name, and yet holds that session's connection.
    #[error("{0}")]
    HiddenSession(String),
    /// The login must be made again at this portal.
    #[error("it redirects the login to {0}")]
    Redirected(String),
    /// The target does not admit this initiator name, or not with this password.
    #[error("{0}")]
    NotAdmitted(String),
    #[error("the controller on this path is not active")]
    Standby,
    /// This session cannot take the LUN now, but another may.
    #[error("its session is silent, is at another portal, or has an earlier write unanswered")]
    Unsuitable,
    #[error("it reports a failure of its own (response code 01h, or a vendor's)")]
    TargetFailure,
    #[error("it is busy")]
    Busy,
    #[error("it is reserved for another")]
    Conflict,
    /// The command did not run, because the target reported a unit attention.
    #[error("it reports an event (code {0:04X}h)")]
    Attention(u16),
    /// The command may have run.
    #[error("it aborted a command")]
    Aborted,
    #[error("it rejects a command (code {0:04X}h)")]
    Unsupported(u16),
    #[error("it failed a command (status {status:02X}h, sense key {key:X}h, code {code:04X}h)")]
    Failed { status: u8, key: u8, code: u16 },
    #[error("it reports a medium error (code {0:04X}h)")]
    Medium(u16),
    #[error("it is out of space")]
    NoSpace,
    /// A write that it had acknowledged from its cache has failed since.
    #[error("it reports a deferred error (sense key {key:X}h, code {code:04X}h)")]
    Deferred { key: u8, code: u16 },
    #[error("it refuses LOGICAL UNIT RESET, so a fenced session's commands may still be running")]
    ResetRefused,
    #[error("it has no LOGICAL UNIT RESET, so a fenced session's commands may still be running")]
    NoReset,
    #[error("it moved too few bytes")]
    Short,
    #[error("a newer owner has fenced it")]
    Fenced,
    #[error("another session has used this token")]
    TokenUsed,
    #[error("it is now the LUN {found}, and not {expected}")]
    WrongLun { expected: VolumeId, found: VolumeId },
    /// It works, but not in a way that we can use.
    #[error("{0}")]
    Unusable(String),
}

impl Fault {
    pub(crate) fn of_status(status: u8, sense: Sense) -> Option<Self> {
        let Sense { response_code, key, code } = sense;
        Some(match (status, key) {
            (0x00, _) => return None,
            (0x02, _) if DEFERRED.contains(&response_code) => Self::Deferred { key, code },
            (0x02, MEDIUM_ERROR) => Self::Medium(code),
            (0x02, DATA_PROTECT) if code == SPACE_ALLOCATION_FAILED => Self::NoSpace,
            (0x02, NOT_READY) if code == SPACE_ALLOCATION_IN_PROGRESS => Self::NoSpace,
            (0x02, NOT_READY) if PORT_NOT_ACTIVE.contains(&code) => Self::Standby,
            (0x02, ILLEGAL_REQUEST) => Self::Unsupported(code),
            (0x02, UNIT_ATTENTION) => Self::Attention(code),
            (0x08 | 0x28, _) => Self::Busy,
            (0x18, _) => Self::Conflict,
            (TARGET_FAILURE, _) => Self::TargetFailure,
            (0x40, _) => Self::Aborted,
            _ => Self::Failed { status, key, code },
        })
    }

    /// Why a channel ends when its LUN gets another.
    pub(crate) fn superseded() -> Self {
        Self::Lost("a later token has taken its place".into())
    }

    /// Whether another session could serve a LUN that this one has failed in this way.
    pub(crate) fn is_of_the_session(&self) -> bool {
        matches!(self, Self::Unsuitable | Self::Standby)
    }

    /// Whether the target has failed a command with sense data that does not say whose fault it is.
    /// That is all that LIO says of a bad sector, and of a device that is away.
    pub(crate) fn is_vague(&self) -> bool {
        matches!(
            self,
            Self::Failed { status: 0x02, key: RECOVERED_ERROR | NOT_READY | HARDWARE_ERROR, .. }
        )
    }

    /// The same as the reason why a channel has ended. One command's failure would pass for that of every
    /// later command, which its caller would go on sending to this channel.
    pub(crate) fn of_whole_channel(self) -> Self {
        match self {
            Self::Busy
            | Self::Attention(_)
            | Self::Unsupported(_)
            | Self::Failed { .. }
            | Self::Medium(_)
            | Self::NoSpace => Self::Lost(self.to_string()),
            _ => self,
        }
    }

    /// What a host is told when a command on a fenced LUN ends this way.
    pub(crate) fn to_array_error(&self, lun: &impl fmt::Display) -> ArrayError {
        match self {
            Self::Fenced => ArrayError::Fenced,
            Self::TokenUsed => ArrayError::TokenUsed,
            Self::Medium(_) => ArrayError::Medium,
            Self::NoSpace => ArrayError::NoSpace,
            Self::WrongLun { expected, found } => {
                ArrayError::WrongVolume { expected: expected.clone(), found: found.clone() }
            }
            Self::Unsupported(_) => ArrayError::Rejected(self.to_string()),
            Self::Failed { status: 0x02, key, .. } if *key != ABORTED_COMMAND => {
                ArrayError::Rejected(self.to_string())
            }
            Self::HiddenSession(_) => {
                ArrayError::HiddenSession(format!("cannot use {lun}: {self}"))
            }
            _ => ArrayError::Broken(format!("cannot use {lun}: {self}")),
        }
    }
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        Self::Lost(error.to_string())
    }
}

/// Service actions of PERSISTENT RESERVE IN.
#[derive(Clone, Copy)]
pub(crate) enum Query {
    Keys = 0,
    Reservation = 1,
    Capabilities = 2,
}

/// Service actions of PERSISTENT RESERVE OUT.
#[derive(Clone, Copy)]
pub(crate) enum Change {
    Register = 0,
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

    pub(crate) fn read(offset: u64, len: u64) -> Self {
        Self::on_range(READ, 0, offset, len, Transfer::In(len as usize))
    }

    /// Only SYNCHRONIZE CACHE makes it durable, since the FUA bit cannot be relied on. Over a file, LIO
    /// drops the error of the sync that the bit asks for. Without a write cache, it rejects the bit.
    pub(crate) fn write(offset: u64, data: Bytes) -> Self {
        Self::on_range(WRITE, 0, offset, data.len() as u64, Transfer::Out(data))
    }

    /// Writes `new` only if the sectors hold `old`, which is as long.
    pub(crate) fn compare_and_write(offset: u64, old: &[u8], new: &[u8]) -> Self {
        let both = Transfer::Out([old, new].concat().into());
        Self::on_range(COMPARE_AND_WRITE, 0, offset, old.len() as u64, both)
    }

    /// Writes zeros over a sector only if it holds zeros, so it changes nothing whenever it lands.
    pub(crate) fn rewrite_zeros(offset: u64) -> Self {
        let zeros = [0; SECTOR_BYTES as usize];
        Self::compare_and_write(offset, &zeros, &zeros)
    }

    /// WRITE SAME.
    pub(crate) fn write_zeros(offset: u64, len: u64, unmap: bool) -> Self {
        let sector = Bytes::from_static(&[0; SECTOR_BYTES as usize]);
        Self::on_range(WRITE_SAME, u8::from(unmap) << 3, offset, len, Transfer::Out(sector))
    }

    /// Whether it can change the LUN's data or its reservations.
    pub(crate) fn is_change(&self) -> bool {
        matches!(self.transfer, Transfer::Out(_))
    }

    /// Whether it waits while the LUN's drive is stalled.
    pub(crate) fn needs_the_drive(&self) -> bool {
        [READ, WRITE, COMPARE_AND_WRITE, WRITE_SAME, SYNCHRONIZE_CACHE].contains(&self.cdb[0])
    }

    /// Whether it is of a kind that this file makes, and moves its data the way that kind does. A SCSI carrier sends no other.
    pub(crate) fn is_one_of_ours(&self) -> bool {
        match (&self.cdb[..], self.cdb.len(), &self.transfer) {
            (_, _, Transfer::In(len)) if *len as u64 > MAX_ARRAY_BYTES => false,
            ([0, ..], 6, Transfer::None)
            | ([SYNCHRONIZE_CACHE, ..], 10, Transfer::None)
            | ([0x12 | 0x1a, ..], 6, Transfer::In(_))
            | ([0x5e, 0..=2, ..], 10, Transfer::In(_))
            | ([0x5f, 0 | 1 | 4..=6, WRITE_EXCLUSIVE, ..], 10, Transfer::Out(_))
            | ([READ, ..] | [0x9e, 0x10 | 0x12, ..], 16, Transfer::In(_))
            | ([WRITE | WRITE_SAME | COMPARE_AND_WRITE, ..], 16, Transfer::Out(_)) => true,
            _ => false,
        }
    }

    pub(crate) fn is_plain_write(&self) -> bool {
        self.cdb[0] == WRITE
    }

    pub(crate) fn is_write_same(&self) -> bool {
        self.cdb[0] == WRITE_SAME
    }

    pub(crate) fn synchronize_cache() -> Self {
        Self { cdb: vec![SYNCHRONIZE_CACHE, 0, 0, 0, 0, 0, 0, 0, 0, 0], transfer: Transfer::None }
    }

    pub(crate) fn test_unit_ready() -> Self {
        Self { cdb: vec![0; 6], transfer: Transfer::None }
    }

    /// It has room for every LUN that can be addressed.
    pub(crate) fn report_luns() -> Self {
        let len = 8 + (8u32 << 14);
        let cdb = [&[0xa0][..], &[0; 5], &len.to_be_bytes(), &[0; 2]].concat();
        Self { cdb, transfer: Transfer::In(len as usize) }
    }

    pub(crate) fn read_capacity() -> Self {
        let cdb = [&[0x9e, 0x10][..], &[0; 8], &32u32.to_be_bytes(), &[0; 2]].concat();
        Self { cdb, transfer: Transfer::In(32) }
    }

    /// GET LBA STATUS, from this byte on.
    pub(crate) fn lba_status(offset: u64) -> Self {
        let (first, len) = (offset / SECTOR_BYTES, 8 + 16 * 255u32);
        let cdb = [&[0x9e, 0x12][..], &first.to_be_bytes(), &len.to_be_bytes(), &[0; 2]].concat();
        Self { cdb, transfer: Transfer::In(len as usize) }
    }

    /// INQUIRY for the standard data, which names the vendor.
    pub(crate) fn standard_inquiry() -> Self {
        Self { cdb: vec![0x12, 0, 0, 0, 36, 0], transfer: Transfer::In(36) }
    }

    pub(crate) fn report_target_port_groups() -> Self {
        let len = 4096u32;
        let cdb = [&[0xa3, 0x0a][..], &[0; 4], &len.to_be_bytes(), &[0; 2]].concat();
        Self { cdb, transfer: Transfer::In(len as usize) }
    }

    /// INQUIRY for the Block Limits page.
    pub(crate) fn block_limits() -> Self {
        Self { cdb: vec![0x12, 1, 0xb0, 0, 64, 0], transfer: Transfer::In(64) }
    }

    /// MODE SENSE for the Caching page.
    pub(crate) fn caching() -> Self {
        Self { cdb: vec![0x1a, 0x08, 0x08, 0, 64, 0], transfer: Transfer::In(64) }
    }

    /// INQUIRY for the Device Identification page.
    pub(crate) fn device_identification() -> Self {
        Self { cdb: vec![0x12, 1, 0x83, 0x10, 0, 0], transfer: Transfer::In(0x1000) }
    }

    pub(crate) fn query(query: Query) -> Self {
        let len: u16 = match query {
            Query::Keys => 8192,
            Query::Reservation => 24,
            Query::Capabilities => 8,
        };
        let cdb = [&[0x5e, query as u8][..], &[0; 5], &len.to_be_bytes(), &[0]].concat();
        Self { cdb, transfer: Transfer::In(len.into()) }
    }

    /// `persist` asks that reservations outlive a power loss (APTPL).
    pub(crate) fn change(change: Change, own_key: u64, other_key: u64, persist: bool) -> Self {
        let cdb = vec![0x5f, change as u8, WRITE_EXCLUSIVE, 0, 0, 0, 0, 0, 24, 0];
        let flags = [0, 0, 0, 0, persist.into(), 0, 0, 0];
        let parameters = [own_key.to_be_bytes(), other_key.to_be_bytes(), flags].concat();
        Self { cdb, transfer: Transfer::Out(parameters.into()) }
    }
}

/// The big-endian number in `len` bytes of an answer, from `at`.
pub(crate) fn field(answer: &[u8], at: usize, len: usize) -> Result<u64, Fault> {
    let bytes = answer.get(at..at + len).ok_or(Fault::Short)?;
    Ok(bytes.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn error_for(response_code: u8, key: u8, code: u16) -> ArrayError {
        Fault::of_status(0x02, Sense { response_code, key, code }).unwrap().to_array_error(&"lun")
    }

    #[test]
    fn only_sense_data_that_leaves_a_write_in_doubt_or_a_path_useless_breaks_the_connection() {
        assert_eq!(error_for(0x70, MEDIUM_ERROR, 0x1100), ArrayError::Medium);
        assert_eq!(error_for(0x72, DATA_PROTECT, 0x2707), ArrayError::NoSpace);
        assert!(matches!(error_for(0x70, DATA_PROTECT, 0x2700), ArrayError::Rejected(_)));
        assert!(matches!(error_for(0x70, NOT_READY, 0x0800), ArrayError::Rejected(_)));
        assert!(matches!(error_for(0x70, ABORTED_COMMAND, 0x4705), ArrayError::Broken(_)));
        assert!(matches!(error_for(0x70, NOT_READY, 0x040b), ArrayError::Broken(_)));
        assert!(matches!(error_for(0x71, MEDIUM_ERROR, 0x0c00), ArrayError::Broken(_)));
    }
}
