//! Replies on their way to a client, many to a system call.
//!
//! A small reply joins the queue for the socket at once. Large ones join it a piece at a time, when the last
//! piece has gone. So a small reply waits for one piece at most, which for a client without structured replies
//! is a whole reply.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::os::fd::AsRawFd;
use std::rc::Rc;

use arrayvec::ArrayVec;
use bytes::Bytes;
use mio::net::UnixStream;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::io::Errno;
use rustix::net::{SendAncillaryBuffer, SendFlags, sendmsg};
use tandem_protocol::SMALL_REQUEST_BYTES;

use super::PIECE_BYTES;
use super::reply::{Frame, Reply};
use crate::budget::Permit;
use crate::connection::Hangup;

const MAX_SLICES: usize = 256;

#[derive(Debug)]
pub struct Outbox {
    /// In the order of the stream. A reply's last frame keeps its request's permit, so a client that does not
    /// read its replies soon cannot send requests either.
    frames: VecDeque<(Frame, Option<Permit>)>,
    /// How many of those must go before the next piece may join them.
    frames_before_piece: usize,
    large: VecDeque<(Reply, Permit)>,
    /// The socket is full, and only then is it watched for room: otherwise every reply that the
    /// client reads would cause an event.
    blocked: bool,
    watching: bool,
    registry: Rc<Registry>,
    token: Token,
}

impl Outbox {
    pub fn new(registry: Rc<Registry>, token: Token) -> Self {
        let (frames, frames_before_piece, large, blocked, watching) = Default::default();
        Self { frames, frames_before_piece, large, blocked, watching, registry, token }
    }

    pub fn ready(&mut self, event: &mio::event::Event) {
        self.blocked &= !event.is_writable();
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty() && self.large.is_empty()
    }

    /// Whether nothing more can go until the client reads.
    pub fn is_blocked(&self) -> bool {
        self.blocked
    }

    pub fn can_send(&self) -> bool {
        !self.blocked && !self.frames.is_empty()
    }

    pub fn can_add_piece(&self) -> bool {
        self.frames_before_piece == 0 && !self.large.is_empty()
    }

    /// Queues a part of the handshake.
    pub fn push_raw(&mut self, data: Bytes) {
        if !data.is_empty() {
            self.frames.push_back((Frame::new(&[], data.into()), None));
        }
    }

    /// Queues a small reply that has its headers already.
    pub fn push_framed(&mut self, reply: Bytes, permit: Permit) {
        self.frames.push_back((Frame::new(&[], reply.into()), Some(permit)));
    }

    pub fn push(&mut self, mut reply: Reply, permit: Permit) {
        if reply.data_bytes() as u64 > SMALL_REQUEST_BYTES {
            self.large.push_back((reply, permit));
        } else {
            self.frames.push_back((reply.next_frame(usize::MAX), Some(permit)));
        }
    }

    /// Queues the next piece of the large replies for the socket, if the last has gone.
    pub fn add_piece(&mut self) {
        let mut room_bytes = if self.can_add_piece() { PIECE_BYTES } else { 0 };
        while room_bytes > 0
            && let Some((reply, _)) = self.large.front_mut()
        {
            let (before, frame) = (reply.data_bytes(), reply.next_frame(room_bytes));
            room_bytes = room_bytes.saturating_sub(before - reply.data_bytes());
            let done = self.large.pop_front_if(|(reply, _)| reply.data_bytes() == 0);
            self.frames.push_back((frame, done.map(|(_, permit)| permit)));
            self.frames_before_piece = self.frames.len();
        }
    }

    /// Writes once, if anything can go. Returns whether anything went.
    pub fn send(&mut self, socket: &UnixStream) -> Result<bool, Hangup> {
        if !self.can_send() {
            return Ok(false);
        }
        let sent = self.write(socket)?;
        let mut bytes = sent;
        while let Some((done, _)) = self.frames.pop_front_if(|(frame, _)| frame.len() <= bytes) {
            bytes -= done.len();
            self.frames_before_piece = self.frames_before_piece.saturating_sub(1);
        }
        self.frames.front_mut().into_iter().for_each(|(frame, _)| frame.advance(bytes));
        self.note_room(socket, sent > 0).map(|()| sent > 0)
    }

    /// Returns how many bytes went. There is room for a piece, and for as much again of small replies.
    fn write(&self, socket: &UnixStream) -> Result<usize, Hangup> {
        let mut room_bytes = 2 * PIECE_BYTES;
        let parts = self.frames.iter().flat_map(|(frame, _)| frame.buffers());
        let clipped = parts.map_while(|part| {
            let len = part.len().min(room_bytes);
            room_bytes -= len;
            (len > 0).then(|| IoSlice::new(&part[..len]))
        });
        let mut slices = ArrayVec::<_, MAX_SLICES>::new();
        slices.extend(clipped.take(MAX_SLICES));
        match sendmsg(socket, &slices, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL) {
            Err(Errno::AGAIN) => Ok(0),
            result => Ok(result?),
        }
    }

    fn note_room(&mut self, socket: &UnixStream, had_room: bool) -> Result<(), Hangup> {
        self.blocked = !had_room;
        let watch = self.blocked || (self.watching && !self.is_empty());
        if watch != self.watching {
            self.watching = watch;
            let both = Interest::READABLE | Interest::WRITABLE;
            let interest = if watch { both } else { Interest::READABLE };
            self.registry.reregister(&mut SourceFd(&socket.as_raw_fd()), self.token, interest)?;
        }
        Ok(())
    }
}
