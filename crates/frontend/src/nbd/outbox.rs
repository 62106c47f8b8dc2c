//! Replies on their way to a client, many to a system call.
//!
//! A simple reply cannot be interrupted. So a small one overtakes every large one that has not been
//! begun, and waits for at most one.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::os::fd::AsRawFd;
use std::rc::Rc;
use std::sync::Arc;

use arrayvec::ArrayVec;
use bytes::Bytes;
use mio::net::UnixStream;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::io::Errno;
use rustix::net::{SendAncillaryBuffer, SendFlags, sendmsg};
use tandem_nbd::REPLY_HEADER_BYTES;
use tandem_protocol::{ReadData, SMALL_REQUEST_BYTES};

use super::errand::{Errand, Moved};
use crate::budget::Permit;
use crate::closer::Guarded;
use crate::connection::{Hangup, TURN_BYTES};
use crate::job::{CopyJob, STEP_BYTES};

const MAX_SLICES: usize = 128;

/// The bytes of a reply that have yet to be sent.
#[derive(Debug)]
struct Unsent {
    header: ArrayVec<u8, REPLY_HEADER_BYTES>,
    data: ReadData,
}

impl Unsent {
    fn len(&self) -> usize {
        self.header.len() + self.data.len()
    }

    fn advance(&mut self, bytes: usize) {
        let of_header = bytes.min(self.header.len());
        self.header.drain(..of_header);
        self.data.advance(bytes - of_header);
    }
}

/// A client that does not read its replies soon cannot send requests either, because each reply
/// keeps its request's permit.
type Reply = (Unsent, Option<Permit>);

#[derive(Debug)]
pub struct Outbox {
    /// A large reply that has been begun. Nothing can pass it.
    begun: Option<Reply>,
    /// The same, while another thread sends it.
    lent: Option<(Errand<Unsent>, Option<Permit>)>,
    small: VecDeque<Reply>,
    large: VecDeque<Reply>,
    /// How many small replies go before the next large one, once that has had its turn.
    small_ahead: Option<usize>,
    /// The socket is full, and only then is it watched for room: otherwise every reply that the
    /// client reads would cause an event.
    blocked: bool,
    watching: bool,
    registry: Rc<Registry>,
    token: Token,
}

impl Outbox {
    pub fn new(registry: Rc<Registry>, token: Token) -> Self {
        let (begun, lent, small, large, small_ahead) = Default::default();
        Self {
            begun,
            lent,
            small,
            large,
            small_ahead,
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
        self.begun.is_none() && !self.is_lent() && self.small.is_empty() && self.large.is_empty()
    }

    pub fn is_lent(&self) -> bool {
        self.lent.is_some()
    }

    pub fn can_send_small(&self) -> bool {
        !self.blocked && !self.is_lent() && self.begun.is_none() && self.leading_small() > 0
    }

    fn leading_small(&self) -> usize {
        self.small_ahead.unwrap_or(self.small.len())
    }

    pub fn can_send_large(&self) -> bool {
        !self.blocked && !self.is_lent() && (self.begun.is_some() || !self.large.is_empty())
    }

    /// Queues a part of the handshake.
    pub fn push_raw(&mut self, data: Bytes) {
        if !data.is_empty() {
            self.small.push_back((Unsent { header: ArrayVec::new(), data: data.into() }, None));
        }
    }

    pub fn push_reply(&mut self, header: [u8; REPLY_HEADER_BYTES], data: ReadData, permit: Permit) {
        let is_large = data.len() as u64 > SMALL_REQUEST_BYTES;
        let queue = if is_large { &mut self.large } else { &mut self.small };
        queue.push_back((Unsent { header: header.into(), data }, Some(permit)));
    }

    /// Writes small replies once, if any can go. Returns whether anything went.
    pub fn send_small(&mut self, socket: &UnixStream) -> Result<bool, Hangup> {
        if !self.can_send_small() {
            return Ok(false);
        }
        let sent = send(
            socket,
            self.small.iter().take(self.leading_small()).map(|(unsent, _)| unsent),
            TURN_BYTES,
        )?;
        let mut bytes = sent;
        while let Some((done, _)) = self.small.pop_front_if(|(unsent, _)| unsent.len() <= bytes) {
            bytes -= done.len();
            self.small_ahead = self.small_ahead.map(|ahead| ahead - 1);
        }
        self.small.front_mut().into_iter().for_each(|(unsent, _)| unsent.advance(bytes));
        self.note_room(socket, sent > 0).map(|()| sent > 0)
    }

    /// Writes one large reply, after the small ones that wait, or hands that out if it is long.
    pub fn send_large(
        &mut self,
        socket: &Arc<Guarded<UnixStream>>,
        jobs: &mut Vec<CopyJob>,
    ) -> Result<(), Hangup> {
        if self.begun.is_none() && !self.large.is_empty() {
            self.small_ahead.get_or_insert(self.small.len());
        }
        self.send_small(socket)?;
        if !self.can_send_large() || self.can_send_small() {
            return Ok(());
        }
        self.small_ahead = None;
        let next = self.begun.take().or_else(|| self.large.pop_front());
        let (mut unsent, permit) = next.expect("a large reply can be sent");
        if unsent.data.len() <= STEP_BYTES {
            let moved = send_step(socket, &mut unsent)?;
            return self.put_back((unsent, permit), moved, socket);
        }
        let socket = socket.clone();
        let (errand, job) = Errand::start(unsent, move |unsent| send_step(&socket, unsent));
        self.lent = Some((errand, permit));
        jobs.push(job);
        Ok(())
    }

    /// Takes back a reply whose job is over. Returns whether there was one.
    pub fn take_back(&mut self, socket: &UnixStream) -> Result<bool, Hangup> {
        let Some((unsent, moved)) = self.lent.as_ref().and_then(|(errand, _)| errand.finished())
        else {
            return Ok(false);
        };
        let permit = self.lent.take().and_then(|(_, permit)| permit);
        let moved = moved?;
        // An event may have said that there is room again before the job was back. Asking anew to
        // watch the socket repeats that event.
        self.watching &= moved != Moved::Nothing;
        self.put_back((unsent, permit), moved, socket).map(|()| true)
    }

    fn put_back(&mut self, reply: Reply, moved: Moved, socket: &UnixStream) -> Result<(), Hangup> {
        self.begun = (moved != Moved::All).then_some(reply);
        self.note_room(socket, moved != Moved::Nothing)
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

fn send_step(socket: &UnixStream, unsent: &mut Unsent) -> Result<Moved, Hangup> {
    let sent = send(socket, [&*unsent].into_iter(), REPLY_HEADER_BYTES + STEP_BYTES)?;
    unsent.advance(sent);
    Ok(match sent {
        _ if unsent.len() == 0 => Moved::All,
        0 => Moved::Nothing,
        _ => Moved::Some,
    })
}

/// Writes at most `room_bytes` of some replies. Returns how many bytes went.
fn send<'a>(
    socket: &UnixStream,
    replies: impl Iterator<Item = &'a Unsent>,
    mut room_bytes: usize,
) -> Result<usize, Hangup> {
    let parts = replies.flat_map(|it| [&it.header[..]].into_iter().chain(it.data.buffers()));
    let clipped = parts.filter(|part| !part.is_empty()).map_while(|part| {
        let len = part.len().min(room_bytes);
        room_bytes -= len;
        (len > 0).then(|| IoSlice::new(&part[..len]))
    });
    let slices: ArrayVec<_, MAX_SLICES> = clipped.take(MAX_SLICES).collect();
    match sendmsg(socket, &slices, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL) {
        Err(Errno::AGAIN) => Ok(0),
        result => Ok(result?),
    }
}
