//! How a call to Ceph fails.

use std::fmt;
use std::io;

use rustix::io::Errno;
use tandem_protocol::{ArrayError, VolumeId};

use super::fence::Loss;
use crate::AdminError;

/// What Ceph calls `EBLOCKLISTED`.
const BLOCKLISTED: Errno = Errno::SHUTDOWN;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Fault {
    #[error(
        "librbd is not installed, or is older than Ceph 16: install it, for example with `apt install librbd1`"
    )]
    NoLibrary,
    /// What could not be done, and why.
    #[error("cannot {0}: {1}")]
    Failed(&'static str, Errno),
    #[error("Ceph has blocklisted this client")]
    Blocklisted,
    #[error("a newer owner has fenced it")]
    Fenced,
    #[error("another client has used this token")]
    TokenUsed,
    #[error("it is now the image {found}, and not {expected}")]
    WrongImage { expected: VolumeId, found: VolumeId },
    /// With the size of its disk.
    #[error(
        "it has been made smaller than its disk, whose end is lost: restore it, or run `tandem disk resize` with --size {0} to go on with zeros there"
    )]
    Shrunk(u64),
    /// Nothing has been sent.
    #[error("its pool is out of space")]
    PoolFull,
    /// Nothing has been sent.
    #[error(
        "it is in `rbd migration`, during which a write can make librbd abort its process: run `rbd migration execute` and `rbd migration commit` first"
    )]
    Migrating,
    /// No write has been sent.
    #[error("one of its parents has been flattened or migrated, so it must be opened again")]
    ParentChanged,
    /// With that client's address.
    #[error(
        "the client {0} has its exclusive lock, as for `rbd snap rollback` or `rbd flatten`: the disk waits until that has finished. A client that has died counts for 30 s"
    )]
    LockInUse(String),
    /// With that client's address.
    #[error(
        "the client {0} fell silent with its exclusive lock, perhaps half-way through `rbd snap rollback`: if so, repeat that. Otherwise make sure that the program has ended, and remove the lock with `rbd lock ls` and `rbd lock rm`, which loses nothing"
    )]
    LockLeftBehind(String),
    /// It works, but not in a way that we can use.
    #[error("{0}")]
    Unusable(String),
}

impl Fault {
    /// Ceph returns a count, or else a negative errno.
    pub(super) fn check(what: &'static str, code: impl Into<i64>) -> Result<usize, Self> {
        let code = code.into();
        usize::try_from(code).map_err(|_| match Errno::from_raw_os_error(-code as i32) {
            BLOCKLISTED => Self::Blocklisted,
            errno => Self::Failed(what, errno),
        })
    }

    pub(super) fn is(&self, errno: Errno) -> bool {
        matches!(self, Self::Failed(_, it) if *it == errno)
    }

    pub(super) fn is_no_space(&self) -> bool {
        *self == Self::PoolFull || self.is(Errno::NOSPC) || self.is(Errno::DQUOT)
    }

    /// Whether a write was never started, and so cannot land.
    pub(super) fn is_unsent(&self) -> bool {
        matches!(self, Self::PoolFull | Self::Migrating | Self::ParentChanged)
    }

    pub(super) fn is_denial(&self) -> bool {
        self.is(Errno::ACCESS) || self.is(Errno::PERM)
    }

    /// What a host is told.
    pub(super) fn to_array_error(&self, image: &impl fmt::Display) -> ArrayError {
        match self {
            Self::Fenced => ArrayError::Fenced,
            Self::TokenUsed => ArrayError::TokenUsed,
            _ if self.is_no_space() => ArrayError::NoSpace,
            Self::Migrating => ArrayError::Rejected(format!("cannot write to {image}: {self}")),
            Self::WrongImage { expected, found } => {
                ArrayError::WrongVolume { expected: expected.clone(), found: found.clone() }
            }
            _ => ArrayError::Broken(format!("cannot use {image}: {self}")),
        }
    }

    /// What the operator is told.
    pub(super) fn to_admin_error(&self, image: &impl fmt::Display) -> AdminError {
        match self {
            Self::Failed(_, Errno::TIMEDOUT | Errno::NOTCONN) | Self::Blocklisted => {
                let source = io::Error::other(self.clone());
                AdminError::Unreachable { address: image.to_string(), source }
            }
            _ if self.is_denial() => AdminError::Refused(format!(
                "cannot use {image}: {self}. Check the user's key, and give it the capabilities \
                 mon 'profile rbd' and osd 'profile rbd pool=POOL'"
            )),
            _ => AdminError::Refused(format!("cannot use {image}: {self}")),
        }
    }
}

impl From<Loss> for Fault {
    fn from(loss: Loss) -> Self {
        match loss {
            Loss::Fenced => Self::Fenced,
            Loss::TokenUsed => Self::TokenUsed,
        }
    }
}

/// For calls to which an object that does not exist is one that is empty.
pub(super) fn unless_missing<T>(result: Result<T, Fault>) -> Result<Option<T>, Fault> {
    match result {
        Err(fault) if fault.is(Errno::NOENT) => Ok(None),
        result => result.map(Some),
    }
}
