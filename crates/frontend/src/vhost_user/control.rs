//! The VMM's socket.
//!
//! The `vhost` crate waits for a whole message and for room to reply, and answers at once. So each
//! message is looked at first, and handed over only when none of that can go wrong.

use std::io::IoSliceMut;
use std::mem::{self, MaybeUninit};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::rc::Rc;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Buf;
use mio::Registry;
use mio::unix::SourceFd;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recv, recvmsg};
use vhost::vhost_user::message::{FrontendReq, MAX_ATTACHED_FD_ENTRIES, MAX_MSG_SIZE};
use vhost::vhost_user::{BackendReqHandler, Error};

use super::device::Device;
use super::reaper::{Reaped, Reaper};
use super::{Violation, relay};
use crate::connection::Hangup;

const HEADER_BYTES: usize = 12;

/// What is at the front of the socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Front {
    Unknown,
    Incomplete,
    Message,
    /// A message that stops a ring or takes memory away, and so waits for the requests in flight.
    /// Its reply tells the VMM that they will not touch guest memory again.
    Stop,
    /// The relay has taken a VMM over from an earlier daemon's, and sends a copy of its socket.
    HandOver,
}

pub struct Control {
    socket: UnixStream,
    is_relayed: bool,
    /// The socket from a [`Front::HandOver`], until it is taken.
    pub handed_over: Option<UnixStream>,
    handler: BackendReqHandler<Mutex<Device>>,
    /// The `vhost` crate insists on a lock, which would be most of what an idle poll costs. So this
    /// holds a blank device, and the real one only while a message is handled.
    handled: Arc<Mutex<Device>>,
    front: Front,
    /// The memory that the front message asks to have mapped.
    offered_bytes: u64,
    closed: bool,
    registry: Rc<Registry>,
    reaper: Reaper,
    /// Copies of the files that come with the front message. The handler closes those that it has no
    /// use for, and must not be the last to. They are dropped after the socket.
    files: Vec<Reaped>,
}

impl Control {
    pub fn new(
        socket: UnixStream,
        is_relayed: bool,
        blank: Device,
        reaper: Reaper,
    ) -> std::io::Result<Self> {
        let (registry, files) = (Rc::clone(&blank.kicks.registry), Vec::new());
        #[expect(clippy::arc_with_non_send_sync, reason = "the `vhost` crate takes an `Arc`")]
        let handled = Arc::new(Mutex::new(blank));
        let handler = BackendReqHandler::from_stream(socket.try_clone()?, Arc::clone(&handled));
        Ok(Self {
            socket,
            is_relayed,
            handed_over: None,
            handler,
            handled,
            front: Front::Unknown,
            offered_bytes: 0,
            closed: false,
            registry,
            reaper,
            files,
        })
    }

    pub fn ready(&mut self, event: &mio::event::Event) {
        self.closed |= event.is_read_closed();
        if self.front == Front::Incomplete {
            self.front = Front::Unknown;
        }
    }

    pub fn is_closed(&self) -> bool {
        crate::process::is_closed(&self.socket)
    }

    pub fn dismiss(&self) {
        relay::dismiss(&self.socket);
    }

    /// Has the relay tell the VMM that the disk has grown.
    pub fn announce_size(&self, size_bytes: u64) {
        relay::announce_size(&self.socket, size_bytes);
    }

    /// Whether the VMM is waiting for the requests in flight to finish.
    pub fn is_stopping(&self) -> bool {
        self.front == Front::Stop
    }

    /// Whether [`Self::poll`] has nothing to do until the socket's next event.
    pub fn is_idle(&self) -> bool {
        self.front == Front::Incomplete && !self.closed
    }

    /// Whether the front message brings files, and waits until earlier ones have been freed.
    pub fn awaits_reaper(&self) -> bool {
        !self.files.is_empty()
    }

    /// Handles at most one message. Returns whether it did.
    pub fn poll(&mut self, device: &mut Device, is_drained: bool) -> Result<bool, Hangup> {
        match self.front {
            _ if self.closed => Err(Hangup::Left),
            Front::Incomplete => Ok(false),
            _ => self.handle(device, is_drained),
        }
    }

    /// Kept apart, because its buffer would cost every idle poll a stack probe.
    #[cold]
    fn handle(&mut self, device: &mut Device, is_drained: bool) -> Result<bool, Hangup> {
        if self.front == Front::Unknown {
            self.front = self.peek()?;
        }
        if self.front == Front::Incomplete || (self.is_stopping() && !is_drained) {
            return Ok(false);
        }
        if self.front == Front::HandOver {
            self.handed_over = Some(relay::take_hand_over(&self.socket)?);
            self.front = Front::Unknown;
            return Ok(true);
        }
        if self.files.is_empty() {
            self.copy_files()?;
        }
        let has_room = || {
            self.reaper.has_room_for_files()
                && Reaper::has_room_to_map(device.memory.mapped_bytes(), self.offered_bytes)
        };
        if !self.files.is_empty() && !has_room() {
            return Ok(false);
        }
        let mut room = [PollFd::new(&self.socket, PollFlags::OUT)];
        if rustix::io::retry_on_intr(|| poll(&mut room, Some(&Timespec::default())))? == 0 {
            return Err(Violation::Deaf.into());
        }
        let mut exchange =
            || mem::swap(device, &mut self.handled.lock().unwrap_or_else(PoisonError::into_inner));
        exchange();
        let outcome = self.handler.handle_request();
        exchange();
        self.files.clear();
        outcome.map_err(Violation::from)?;
        self.front = Front::Unknown;
        Ok(true)
    }

    fn copy_files(&mut self) -> Result<(), Hangup> {
        use FrontendReq::{SET_VRING_CALL, SET_VRING_ERR, SET_VRING_KICK};
        let mut header = [0; HEADER_BYTES];
        let mut space =
            [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_ATTACHED_FD_ENTRIES))];
        let mut ancillary = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::PEEK | RecvFlags::CMSG_CLOEXEC;
        recvmsg(&self.socket, &mut [IoSliceMut::new(&mut header)], &mut ancillary, flags)?;
        // Those bring eventfds, which close at once, and a guest that has just migrated waits for them.
        if let Ok(SET_VRING_KICK | SET_VRING_CALL | SET_VRING_ERR) =
            (&header[..]).get_u32_ne().try_into()
        {
            return Ok(());
        }
        if let Some(RecvAncillaryMessage::ScmRights(files)) = ancillary.drain().next() {
            self.files.extend(files.map(|file| self.reaper.guard_file(file)));
        }
        Ok(())
    }

    fn peek(&mut self) -> Result<Front, Hangup> {
        let mut buffer = [0; HEADER_BYTES + MAX_MSG_SIZE];
        let len = match recv(&self.socket, &mut buffer, RecvFlags::PEEK) {
            Err(Errno::AGAIN) => 0,
            result => result?.0,
        };
        let Some((mut header, body)) = buffer[..len].split_at_checked(HEADER_BYTES) else {
            return Ok(Front::Incomplete);
        };
        let (code, _flags) = (header.get_u32_ne(), header.get_u32_ne());
        let body_bytes = header.get_u32_ne() as usize;
        self.offered_bytes = offered_bytes(code, &body[..body_bytes.min(body.len())]);
        match FrontendReq::try_from(code) {
            _ if body_bytes > MAX_MSG_SIZE => Err(Violation::from(Error::OversizedMsg).into()),
            _ if body_bytes > body.len() => Ok(Front::Incomplete),
            _ if code == relay::HAND_OVER && self.is_relayed => Ok(Front::HandOver),
            Ok(FrontendReq::GET_VRING_BASE | FrontendReq::RESET_OWNER) => Ok(Front::Stop),
            Ok(FrontendReq::REM_MEM_REG | FrontendReq::SET_MEM_TABLE) => Ok(Front::Stop),
            _ => Ok(Front::Message),
        }
    }
}

/// The sum of the sizes of the regions that a message adds.
fn offered_bytes(code: u32, body: &[u8]) -> u64 {
    let Ok(FrontendReq::ADD_MEM_REG | FrontendReq::SET_MEM_TABLE) = code.try_into() else {
        return 0;
    };
    // A count or padding comes first. Each region has four numbers, of which the second is its size.
    let regions = body.get(8..).unwrap_or_default().chunks_exact(32);
    regions.map(|it| (&it[8..]).get_u64_ne()).fold(0, u64::saturating_add)
}

impl Drop for Control {
    /// Unread messages may hold the last references to files, so the reaper closes the socket.
    fn drop(&mut self) {
        let _ = self.registry.deregister(&mut SourceFd(&self.socket.as_raw_fd()));
        self.files.extend(self.socket.try_clone().map(|socket| self.reaper.guard_file(socket)));
    }
}
