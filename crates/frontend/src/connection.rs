//! What the two kinds of connection have in common.

use std::io;
use std::ops::Range;
use std::os::unix::net::UnixStream;

use slab::Slab;
use tandem_protocol::{Export, GuestError, GuestId, GuestOp, GuestRequest, ReadData, Time};

use crate::CopyJob;
use crate::budget::{Budget, Permit, Stall};
use crate::vhost_user::WatchedField;

/// About the most data of small requests that one connection moves at a time.
pub const TURN_BYTES: usize = 64 << 10;
/// The most requests of one class that a connection submits in one turn.
pub const TURN_REQUESTS: usize = 16;
/// The unit of every offset and length.
pub const SECTOR_BYTES: u64 = 512;

/// Why a connection ends.
#[derive(Debug, thiserror::Error)]
pub enum Hangup {
    #[error("the client left")]
    Left,
    #[error(transparent)]
    Io(io::Error),
    #[error(transparent)]
    Nbd(#[from] crate::nbd::Violation),
    #[error(transparent)]
    VhostUser(#[from] crate::vhost_user::Violation),
}

impl From<io::Error> for Hangup {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset => Self::Left,
            _ => Self::Io(error),
        }
    }
}

impl From<rustix::io::Errno> for Hangup {
    fn from(errno: rustix::io::Errno) -> Self {
        io::Error::from(errno).into()
    }
}

/// The methods of a [`Connection`] that have work to do.
#[derive(Clone, Copy, Debug)]
pub struct Needs {
    pub poll: bool,
    pub flush: bool,
    pub step: bool,
    /// What it holds until its client reads or sends.
    pub stall: Stall,
}

/// How far a vhost-user device has got since its rings last started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RingState {
    /// No ring runs, and this connection has left no write half done.
    #[default]
    Stopped,
    /// Some write that was in the rings as they started is unfinished.
    Resuming,
    Running,
}

/// What a client's way of setting its connection up has shown, whichever process has made that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Manner {
    #[default]
    Plain,
    /// It has set a vhost-user ring up.
    Vmm,
    /// It has asked for NBD's block status, or has offered an eventfd for a ring's errors.
    Qemu,
}

/// One client of one disk. `poll` and `flush` return whether they got anywhere.
pub trait Connection {
    /// Its socket has an event.
    fn ready(&mut self, event: &mio::event::Event);
    /// Takes one turn's worth of requests.
    fn poll(&mut self, session: &Session, intake: &mut Intake) -> Result<bool, Hangup>;
    /// Accepts the answer to the request that it submitted with `tag`.
    fn answer(&mut self, tag: u64, result: Result<ReadData, GuestError>, permit: Permit);
    /// Delivers one turn's worth of small answers.
    fn flush(&mut self) -> Result<bool, Hangup>;
    /// Moves a little of a large answer.
    fn step(&mut self) -> Result<(), Hangup> {
        unreachable!("a connection that needs steps takes them")
    }
    /// Which calls it needs, until its next event or answer, or a call that gets somewhere.
    fn needs(&self) -> Needs;
    /// Rings have no events of their own. It needs a poll whenever one of these fields has changed.
    fn watch_rings(&self) -> Vec<WatchedField> {
        Vec::new()
    }
    /// Whether it has got through its handshake.
    fn is_established(&self) -> bool;
    /// Whether the other end is closed both ways. It asks the kernel.
    fn is_closed(&self) -> bool;
    /// The disk has grown. `is_relayed` says whether a relay stands between it and its client.
    fn grow(&mut self, _size_bytes: u64, _is_relayed: bool) {}
    /// The operator has changed the serial number, or whether the disk is read-only.
    fn change_settings(&mut self, _export: &Export) {}
    fn ring_state(&self) -> RingState {
        RingState::Stopped
    }
    /// Whether its device was stopped in a migration, and has not run since.
    fn has_guest_left(&self) -> bool {
        false
    }

    /// When its device last started, in nanoseconds since boot, even if no daemon ran then.
    fn last_start(&self) -> Option<u64> {
        None
    }

    /// False if its set-up shows that the client cannot migrate a running guest.
    fn can_migrate_guest(&self) -> bool {
        true
    }
    /// The writes over `range` that it has begun, and that a restart would repeat. Each keeps its
    /// number through all its parts, and no number is used twice.
    fn repeatable_writes(&self, _range: &Range<u64>) -> Vec<u64> {
        Vec::new()
    }
    /// As [`Clients::oldest_long_write`](tandem_protocol::Clients::oldest_long_write).
    fn oldest_long_write(&self) -> Option<Time> {
        None
    }
    /// The client's own socket, once, if an earlier daemon's relay has handed that over.
    fn take_handed_over(&mut self) -> Option<UnixStream> {
        None
    }
    /// Whether that relay has said that the client's rings all stopped with no request unfinished.
    fn was_handed_over_idle(&self) -> bool {
        false
    }
    /// Whether a ring was past its first request as it was set up.
    fn was_served_before(&self) -> bool {
        false
    }
    /// It is about to be closed for good, which is not the same as the daemon's end.
    fn dismiss(&mut self) {}
    /// Makes sure that new requests cause an event. Returns false if some have come already.
    fn prepare_to_sleep(&mut self) -> bool {
        true
    }
}

/// The terms on which a connection was accepted. They last as long as it does, but the disk may grow.
#[derive(Debug)]
pub struct Session {
    /// The connection's place in the table of endpoints.
    pub key: usize,
    pub export: Export,
    pub budget: Budget,
    pub access: Access,
}

/// How an NBD connection's right to write differs from what the disk's setting says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Usual,
    /// It may be a guest's, and another guest has the disk.
    ReadOnly,
    /// Its client is reconnecting, and is not told that the disk has become read-only. QEMU would hang
    /// up on that, and never read again. Its writes still fail.
    Resumed,
}

impl Session {
    pub fn new(key: usize, export: Export, budget: Budget) -> Self {
        Self { key, export, budget, access: Access::Usual }
    }

    pub fn may_write(&self) -> bool {
        !self.export.is_read_only() && self.access != Access::ReadOnly
    }

    /// What NBD's handshake describes.
    pub fn export_as_told(&self) -> Export {
        let refuses_writes = match self.access {
            Access::Usual => self.export.refuses_writes,
            Access::ReadOnly => true,
            Access::Resumed => false,
        };
        Export { refuses_writes, ..self.export.clone() }
    }
}

/// A request that the host has yet to answer. Its place in the table is its [`GuestId`].
#[derive(Debug)]
pub struct Unanswered {
    pub key: usize,
    pub tag: u64,
    pub permit: Permit,
    /// The bytes that it reads.
    pub read: Option<Range<u64>>,
}

/// Where connections put requests.
pub struct Intake<'a> {
    pub unanswered: &'a mut Slab<Unanswered>,
    pub requests: &'a mut Vec<GuestRequest>,
    pub jobs: &'a mut Vec<CopyJob>,
    /// Other threads would run an urgent job at once.
    pub has_helpers: bool,
    /// The connection's [`RingState`] or its oldest long write has changed in this turn, or its client was handed over.
    pub has_device_changed: bool,
    /// What [`Connection::watch_rings`] gives may have changed in this turn.
    pub may_have_other_rings: bool,
    /// What the client has shown in this turn, which comes before any request.
    pub manner: Manner,
}

impl Intake<'_> {
    /// Passes a request to the host. The answer comes back with `tag` and `permit`.
    pub fn submit(&mut self, session: &Session, tag: u64, mut permit: Permit, op: GuestOp) {
        permit.enter_window();
        let seen = permit.seen;
        let read = match op {
            GuestOp::Read { offset, len } => Some(offset..offset + len),
            _ => None,
        };
        let id = self.unanswered.insert(Unanswered { key: session.key, tag, permit, read });
        let Export { disk, generation, .. } = session.export;
        self.requests.push(GuestRequest { id: GuestId(id as u64), disk, generation, seen, op });
    }
}

/// Thins out the log lines that a tenant can cause.
#[derive(Debug, Default)]
pub struct Complaints(u64);

impl Complaints {
    /// Counts one more, and says whether to log it.
    pub fn worth_logging(&mut self) -> bool {
        self.0 += 1;
        self.0 < 16 || self.0.is_power_of_two()
    }
}

/// What can be wrong with the range of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BadRange {
    NotWholeSectors,
    PastTheEnd,
}

/// Checks that a range is one or more whole sectors of the disk.
pub fn check_range(offset: u64, len: u64, size_bytes: u64) -> Result<(), BadRange> {
    if len == 0 || !offset.is_multiple_of(SECTOR_BYTES) || !len.is_multiple_of(SECTOR_BYTES) {
        Err(BadRange::NotWholeSectors)
    } else if offset.checked_add(len).is_none_or(|end| end > size_bytes) {
        Err(BadRange::PastTheEnd)
    } else {
        Ok(())
    }
}
