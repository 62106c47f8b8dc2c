//! Replies on their way to a client, many to a system call.
//!
//! A simple reply cannot be interrupted. So a small one overtakes every large one that has not been
//! begun, and waits for at most one.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::rc::Rc;

use arrayvec::ArrayVec;
use bytes::Bytes;
use mio::net::UnixStream;
use mio::{Interest, Registry, Token};
use rustix::io::Errno;
use rustix::net::{SendAncillaryBuffer, SendFlags, sendmsg};
use tandem_nbd::REPLY_HEADER_BYTES;
use tandem_protocol::{ReadData, SMALL_REQUEST_BYTES};

use crate::budget::Permit;
use crate::connection::{Hangup, STEP_BYTES, TURN_BYTES};

const MAX_SLICES: usize = 128;

#[derive(Debug)]
struct Reply {
    header: ArrayVec<u8, REPLY_HEADER_BYTES>,
    data: ReadData,
    /// A client that does not read its replies soon cannot send requests either.
    _permit: Option<Permit>,
}

#[derive(Debug)]
pub struct Outbox {
    /// In the order in which they go out. At most one is large.
    replies: VecDeque<Reply>,
    /// The place of the large one.
    large_at: Option<usize>,
    /// Large replies that have no place yet.
    large: VecDeque<Reply>,
    /// The socket is full, and only then is it watched for room: otherwise every reply that the
    /// client reads would cause an event.
    blocked: bool,
    watching: bool,
    registry: Rc<Registry>,
    token: Token,
}

impl Outbox {
    pub fn new(registry: Rc<Registry>, token: Token) -> Self {
        Self {
            replies: VecDeque::new(),
            large_at: None,
            large: VecDeque::new(),
            blocked: false,
            watching: false,
            registry,
            token,
        }
    }

    pub fn ready(&mut self, event: &mio::event::Event) {
        self.blocked &= !event.is_writable();
    }

    pub fn is_empty(&self) -> bool {
        self.replies.is_empty() && self.large.is_empty()
    }

    /// How many replies can go before any large one.
    fn leading_small(&self) -> usize {
        self.large_at.unwrap_or(self.replies.len())
    }

    pub fn can_send_small(&self) -> bool {
        !self.blocked && self.leading_small() > 0
    }

    pub fn can_send_large(&self) -> bool {
        !self.blocked && (self.large_at.is_some() || !self.large.is_empty())
    }

    /// Queues a part of the handshake.
    pub fn push_raw(&mut self, data: Bytes) {
        if !data.is_empty() {
            self.replies.push_back(Reply {
                header: ArrayVec::new(),
                data: data.into(),
                _permit: None,
            });
        }
    }

    pub fn push_reply(&mut self, header: [u8; REPLY_HEADER_BYTES], data: ReadData, permit: Permit) {
        let queue = if data.len() as u64 > SMALL_REQUEST_BYTES {
            &mut self.large
        } else {
            &mut self.replies
        };
        queue.push_back(Reply { header: header.into(), data, _permit: Some(permit) });
    }

    /// Writes small replies once, if any can go. Returns whether anything went.
    pub fn send_small(&mut self, socket: &mut UnixStream) -> Result<bool, Hangup> {
        if self.can_send_small() {
            self.send(socket, self.leading_small(), TURN_BYTES)
        } else {
            Ok(false)
        }
    }

    /// Writes one piece of a large reply, and what small ones fit before and after it.
    pub fn send_large(&mut self, socket: &mut UnixStream) -> Result<(), Hangup> {
        if self.large_at.is_none()
            && let Some(reply) = self.large.pop_front()
        {
            self.large_at = Some(self.replies.len());
            self.replies.push_back(reply);
        }
        self.send(socket, self.replies.len(), REPLY_HEADER_BYTES + STEP_BYTES).map(drop)
    }

    /// Writes at most `room_bytes` of the first `count` replies. Returns whether anything went.
    fn send(
        &mut self,
        socket: &mut UnixStream,
        count: usize,
        room_bytes: usize,
    ) -> Result<bool, Hangup> {
        let mut no_files = SendAncillaryBuffer::default();
        let sent = match sendmsg(
            &*socket,
            &self.slices(count, room_bytes),
            &mut no_files,
            SendFlags::NOSIGNAL,
        ) {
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

    fn slices(&self, count: usize, mut room_bytes: usize) -> ArrayVec<IoSlice<'_>, MAX_SLICES> {
        let parts = self
            .replies
            .iter()
            .take(count)
            .flat_map(|reply| [&reply.header[..]].into_iter().chain(reply.data.buffers()));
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
            self.large_at = self.large_at.and_then(|at| at.checked_sub(1));
        }
    }
}
