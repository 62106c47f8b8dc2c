//! A process that waits beside a migrating guest's relay, and has a copy of its [safe](super::will).
//!
//! The daemon and systemd keep the safe too, but either may be missing when the relay is killed. The spare
//! then becomes the connection's relay, and starts a spare of its own.

use std::io::{self, ErrorKind};
use std::os::fd::{BorrowedFd, OwnedFd};
use std::process::{Child, Command};
use std::thread;
use std::time::Duration;

use rustix::event::PollFlags;

use super::will::{self, Inheritance};
use super::{keeper, message, packet_pair};

/// The text of the packet that brings a spare its safe.
pub const STAND_BY: &[u8] = b"stand by";
/// A daemon's relay is the better heir, since it can give its own safe to systemd.
const PATIENCE: Duration = Duration::from_secs(1);

/// It must call [`Relay::serve_with_spares`](super::Relay::serve_with_spares) on its standard input.
pub type SpareCommand<'a> = &'a (dyn Fn() -> Command + Sync);

/// The process ends when this is dropped, so a VMM cannot make them pile up.
pub struct Spare(Child);

impl Spare {
    pub fn start(command: SpareCommand, safe: BorrowedFd) -> io::Result<Self> {
        let (ours, theirs) = packet_pair()?;
        message::send(&ours, STAND_BY, &[safe])?;
        command().stdin(theirs).spawn().map(Self)
    }
}

impl Drop for Spare {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// In the spare: waits for the relay's death. It fails once the safe is empty.
pub fn stand_by(safe: &OwnedFd) -> io::Result<Inheritance> {
    keeper::wait(safe, PollFlags::RDHUP)?;
    while will::is_in(safe) {
        thread::sleep(PATIENCE);
        if let Ok(inheritance) = will::claim(safe) {
            return Ok(inheritance);
        }
    }
    Err(ErrorKind::UnexpectedEof.into())
}
