//! Bytes from a client, read with as few system calls as they allow.

use std::io::ErrorKind;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use mio::net::UnixStream;
use tandem_log::buffer;

use super::errand::{Errand, Moved};
use crate::closer::Guarded;
use crate::connection::Hangup;
use crate::job::{CopyJob, STEP_BYTES};

/// A small write arrives in one read, header and all.
const BUFFER_BYTES: usize = 32 << 10;

/// Whether a read would find anything. Events come on edges, so this has to be remembered.
#[derive(Debug, Default)]
struct Readiness {
    readable: bool,
    /// The end of the stream is queued. It causes no further event, so reading goes on up to it.
    closing: bool,
    ended: bool,
}

impl Readiness {
    fn read(&mut self, socket: &Guarded<UnixStream>, buffer: &mut [u8]) -> Result<usize, Hangup> {
        if !self.readable || buffer.is_empty() {
            return Ok(0);
        }
        let count = match socket.receive(buffer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.readable = false;
                return Ok(0);
            }
            result => result?,
        };
        self.ended = count == 0;
        // A short read has emptied the socket, so there is no need to be told so by another.
        self.readable = !self.ended && (count == buffer.len() || self.closing);
        Ok(count)
    }
}

#[derive(Debug)]
pub struct Inbox {
    readiness: Readiness,
    buffer: Box<[u8]>,
    start: usize,
    end: usize,
}

impl Inbox {
    pub fn new() -> Self {
        let buffer = vec![0; BUFFER_BYTES].into();
        Self { readiness: Readiness::default(), buffer, start: 0, end: 0 }
    }

    pub fn ready(&mut self, event: &mio::event::Event) {
        self.readiness.closing |= event.is_read_closed();
        self.readiness.readable |= event.is_readable() || event.is_read_closed();
    }

    pub fn is_readable(&self) -> bool {
        self.readiness.readable
    }

    /// Whether the client will send nothing more.
    pub fn has_ended(&self) -> bool {
        self.readiness.ended
    }

    pub fn unread(&self) -> &[u8] {
        &self.buffer[self.start..self.end]
    }

    pub fn consume(&mut self, bytes: usize) {
        self.start += bytes;
    }

    /// Reads once, if there is anything to read.
    pub fn refill(&mut self, socket: &Guarded<UnixStream>) -> Result<(), Hangup> {
        self.buffer.copy_within(self.start..self.end, 0);
        (self.start, self.end) = (0, self.end - self.start);
        self.end += self.readiness.read(socket, &mut self.buffer[self.end..])?;
        Ok(())
    }

    /// Reads once, straight into a payload. Only for when nothing is unread.
    pub fn read_into(
        &mut self,
        socket: &Guarded<UnixStream>,
        payload: &mut Payload,
    ) -> Result<(), Hangup> {
        payload.read(&mut self.readiness, socket).map(drop)
    }

    /// Has another thread read a payload. Only for when nothing is unread.
    pub fn lend(
        &mut self,
        socket: Arc<Guarded<UnixStream>>,
        payload: Payload,
    ) -> (Errand<Payload>, CopyJob) {
        // If the job stalls, what arrives afterwards causes an event.
        self.readiness.readable = false;
        Errand::start(payload, move |payload| {
            let mut readiness = Readiness { readable: true, ..Readiness::default() };
            Ok(match payload.read(&mut readiness, &socket)? {
                _ if readiness.ended => return Err(Hangup::Left),
                _ if payload.missing_bytes() == 0 => Moved::All,
                0 => Moved::Nothing,
                _ => Moved::Some,
            })
        })
    }

    /// The job of [`Self::lend`] is over. A client that has stopped sending may still be listening.
    pub fn take_back(&mut self, moved: Result<Moved, Hangup>) -> Result<(), Hangup> {
        match moved {
            Err(Hangup::Left) => self.readiness.ended = true,
            moved => self.readiness.readable |= moved? != Moved::Nothing,
        }
        Ok(())
    }

    /// Moves unread bytes into a payload. Returns whether that is now whole.
    pub fn drain_into(&mut self, payload: &mut Payload) -> bool {
        let count = self.unread().len().min(payload.missing_bytes());
        if count > 0 {
            payload.data.truncate(payload.filled);
            payload.data.extend_from_slice(&self.unread()[..count]);
            payload.filled += count;
            self.consume(count);
        }
        payload.missing_bytes() == 0
    }
}

/// The data of a write, as it arrives. It has a buffer of its own, so that however long the
/// host keeps it, it pins nothing else.
#[derive(Debug)]
pub struct Payload {
    data: BytesMut,
    filled: usize,
    len: usize,
}

impl Payload {
    pub fn new(len: usize) -> Self {
        Self { data: buffer::take(len), filled: 0, len }
    }

    fn read(
        &mut self,
        readiness: &mut Readiness,
        socket: &Guarded<UnixStream>,
    ) -> Result<usize, Hangup> {
        // Touching a large buffer's pages costs as much as filling them, so that is spread out too.
        self.data.resize(self.len.min(self.filled + STEP_BYTES), 0);
        let count = readiness.read(socket, &mut self.data[self.filled..])?;
        self.filled += count;
        Ok(count)
    }

    pub fn missing_bytes(&self) -> usize {
        self.len - self.filled
    }

    pub fn into_bytes(self) -> Bytes {
        self.data.freeze()
    }
}
