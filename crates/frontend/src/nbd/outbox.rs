//! Replies on their way to a client, many to a system call.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::rc::Rc;

use arrayvec::ArrayVec;
use bytes::{Buf, Bytes};
use mio::net::UnixStream;
use mio::{Interest, Registry, Token};
use rustix::io::Errno;
use rustix::net::{SendAncillaryBuffer, SendFlags, sendmsg};
use tandem_nbd::REPLY_HEADER_BYTES;

use crate::budget::Permit;
use crate::connection::{Hangup, TURN_BYTES};

const MAX_SLICES: usize = 128;

#[derive(Debug)]
struct Reply {
    header: ArrayVec<u8, REPLY_HEADER_BYTES>,
    data: Bytes,
    /// A client that does not read its replies soon cannot send requests either.
    _permit: Option<Permit>,
}

#[derive(Debug)]
pub struct Outbox {
    replies: VecDeque<Reply>,
    /// The socket is full, and only then is it watched for room: otherwise every reply that the
    /// client reads would cause an event.
    blocked: bool,
    watching: bool,
    registry: Rc<Registry>,
    token: Token,
}

impl Outbox {
    pub fn new(registry: Rc<Registry>, token: Token) -> Self {
        Self { replies: VecDeque::new(), blocked: false, watching: false, registry, token }
    }

    pub fn ready(&mut self, event: &mio::event::Event) {
        self.blocked &= !event.is_writable();
    }

    pub fn is_empty(&self) -> bool {
        self.replies.is_empty()
    }

    pub fn can_send(&self) -> bool {
        !self.blocked && !self.is_empty()
    }

    /// Queues a part of the handshake.
    pub fn push_raw(&mut self, data: Bytes) {
        if !data.is_empty() {
            self.replies.push_back(Reply { header: ArrayVec::new(), data, _permit: None });
        }
    }

    pub fn push_reply(&mut self, header: [u8; REPLY_HEADER_BYTES], data: Bytes, permit: Permit) {
        self.replies.push_back(Reply { header: header.into(), data, _permit: Some(permit) });
    }

    /// Writes once, if there is anything to write. Returns whether anything went.
    pub fn send(&mut self, socket: &mut UnixStream) -> Result<bool, Hangup> {
        if !self.can_send() {
            return Ok(false);
        }
        let mut no_files = SendAncillaryBuffer::default();
        let sent = match sendmsg(&*socket, &self.slices(), &mut no_files, SendFlags::NOSIGNAL) {
            Err(Errno::AGAIN) => 0,
            result => result?,
        };
        self.advance(sent);
        self.blocked = sent == 0;
        let watch = self.blocked || (self.watching && !self.is_empty());
        if watch != self.watching {
            self.watching = watch;
            let both = Interest::READABLE | Interest::WRITABLE;
            let interest = if watch { both } else { Interest::READABLE };
            self.registry.reregister(socket, self.token, interest)?;
        }
        Ok(sent > 0)
    }

    fn slices(&self) -> ArrayVec<IoSlice<'_>, MAX_SLICES> {
        let parts = self.replies.iter().flat_map(|reply| [&reply.header[..], &reply.data]);
        let mut room_bytes = REPLY_HEADER_BYTES + TURN_BYTES;
        let clipped = parts.filter(|part| !part.is_empty()).map_while(|part| {
            let len = part.len().min(room_bytes);
            room_bytes -= len;
            (len > 0).then(|| IoSlice::new(&part[..len]))
        });
        clipped.take(MAX_SLICES).collect()
    }

    fn advance(&mut self, mut bytes: usize) {
        while let Some(reply) = self.replies.front_mut() {
            let len = reply.header.len() + reply.data.len();
            if bytes < len {
                let of_header = bytes.min(reply.header.len());
                reply.header.drain(..of_header);
                reply.data.advance(bytes - of_header);
                return;
            }
            bytes -= len;
            self.replies.pop_front();
        }
    }
}
