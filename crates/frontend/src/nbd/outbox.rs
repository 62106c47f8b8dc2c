//! The shard's view of the replies on their way to a client. It sends small ones, and hands out large ones.

use std::collections::VecDeque;
use std::os::fd::AsRawFd;
use std::rc::Rc;
use std::sync::{Arc, mpsc};

use bytes::Bytes;
use mio::net::UnixStream;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use tandem_protocol::SMALL_REQUEST_BYTES;

use super::reply::{Frame, Reply};
use super::wire::{Sent, Size, Wire};
use crate::CopyJob;
use crate::budget::Permit;
use crate::closer::Guarded;
use crate::connection::Hangup;

#[derive(Debug)]
pub struct Outbox {
    wire: Arc<Wire>,
    /// For each unsent reply, by size. A client that does not read its replies soon cannot send requests either.
    permits: [VecDeque<Option<Permit>>; 2],
    /// Says how the job that sends large replies has ended, while there is one.
    job: Option<mpsc::Receiver<Result<Sent, Hangup>>>,
    /// The socket is full, and only then is it watched for room: otherwise every reply that the
    /// client reads would cause an event.
    blocked: bool,
    watching: bool,
    registry: Rc<Registry>,
    token: Token,
}

impl Outbox {
    pub fn new(socket: Guarded<UnixStream>, registry: Rc<Registry>, token: Token) -> Self {
        let (permits, job, blocked, watching) = Default::default();
        Self { wire: Wire::new(socket).into(), permits, job, blocked, watching, registry, token }
    }

    pub fn socket(&self) -> &Guarded<UnixStream> {
        &self.wire.socket
    }

    pub fn ready(&mut self, event: &mio::event::Event) {
        self.blocked &= !event.is_writable();
    }

    pub fn is_empty(&self) -> bool {
        self.permits.iter().all(VecDeque::is_empty)
    }

    pub fn has_job(&self) -> bool {
        self.job.is_some()
    }

    pub fn can_send(&self, size: Size) -> bool {
        !self.blocked && !self.permits[size as usize].is_empty()
    }

    /// Queues a part of the handshake.
    pub fn push_raw(&mut self, data: Bytes) {
        if !data.is_empty() {
            self.permits[Size::Small as usize].push_back(None);
            self.wire.push_small(Frame::new(&[], data.into()));
        }
    }

    pub fn push(&mut self, mut reply: Reply, permit: Permit) {
        if reply.data_bytes() as u64 > SMALL_REQUEST_BYTES {
            self.permits[Size::Large as usize].push_back(Some(permit));
            self.wire.push_large(reply);
        } else {
            self.permits[Size::Small as usize].push_back(Some(permit));
            self.wire.push_small(reply.next_frame(usize::MAX));
        }
    }

    /// Writes small replies once, if any can go. Returns whether that got anywhere.
    pub fn send_small(&mut self) -> Result<bool, Hangup> {
        if !self.can_send(Size::Small) {
            return Ok(false);
        }
        let had_room = self.wire.send(Size::Small)? != Sent::Nothing;
        self.release_permits();
        self.note_room(had_room).map(|()| had_room)
    }

    /// A job that sends large replies until none is left or the socket is full, unless there is one already.
    pub fn send_large(&mut self) -> Result<Option<CopyJob>, Hangup> {
        if knob!("LEND", 1) == 0 {
            let had_room = self.wire.send(Size::Large)? != Sent::Nothing;
            self.release_permits();
            return self.note_room(had_room).map(|()| None);
        }
        if self.has_job() {
            return Ok(None);
        }
        let (wire, (sender, receiver)) = (self.wire.clone(), mpsc::sync_channel(1));
        self.job = Some(receiver);
        Ok(Some(CopyJob::in_steps(move || match wire.send(Size::Large) {
            Ok(Sent::Part) => false,
            outcome => {
                // The connection may have ended.
                sender.send(outcome).unwrap_or_default();
                true
            }
        })))
    }

    /// Takes note of what the job has done. Returns whether it has ended.
    pub fn follow_job(&mut self) -> Result<bool, Hangup> {
        let Some(outcome) = self.job.as_ref().map(mpsc::Receiver::try_recv) else {
            return Ok(false);
        };
        self.release_permits();
        let Ok(sent) = outcome else { return Ok(false) };
        let had_room = sent? != Sent::Nothing;
        // An event may have said that there is room again before the job was back. Asking anew to
        // watch the socket repeats that event.
        (self.job, self.watching) = (None, self.watching && had_room);
        self.note_room(had_room).map(|()| true)
    }

    fn release_permits(&mut self) {
        for size in [Size::Small, Size::Large] {
            self.permits[size as usize].drain(..self.wire.take_gone(size));
        }
    }

    fn note_room(&mut self, had_room: bool) -> Result<(), Hangup> {
        self.blocked = !had_room;
        let watch = self.blocked || (self.watching && !self.is_empty());
        if watch != self.watching {
            self.watching = watch;
            let both = Interest::READABLE | Interest::WRITABLE;
            let interest = if watch { both } else { Interest::READABLE };
            self.registry.reregister(
                &mut SourceFd(&self.wire.socket.as_raw_fd()),
                self.token,
                interest,
            )?;
        }
        Ok(())
    }
}
