//! Bytes from a client, read with as few system calls as they allow.

use std::io::{ErrorKind, IoSliceMut};

use bytes::BytesMut;
use mio::net::UnixStream;
use tandem_log::WriteData;

use super::PIECE_BYTES;
use crate::closer::Guarded;
use crate::connection::Hangup;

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
    fn read(
        &mut self,
        socket: &Guarded<UnixStream>,
        buffers: &mut [IoSliceMut],
    ) -> Result<usize, Hangup> {
        let room_bytes: usize = buffers.iter().map(|it| it.len()).sum();
        if !self.readable || room_bytes == 0 {
            return Ok(0);
        }
        let count = match socket.receive_vectored(buffers) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.readable = false;
                return Ok(0);
            }
            result => result?,
        };
        self.ended = count == 0;
        // A short read has emptied the socket, so there is no need to be told so by another.
        self.readable = !self.ended && (count == room_bytes || self.closing);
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

    /// Reads once, if there is anything to read. Returns how many bytes came.
    pub fn refill(&mut self, socket: &Guarded<UnixStream>) -> Result<usize, Hangup> {
        self.buffer.copy_within(self.start..self.end, 0);
        (self.start, self.end) = (0, self.end - self.start);
        let count =
            self.readiness.read(socket, &mut [IoSliceMut::new(&mut self.buffer[self.end..])])?;
        self.end += count;
        Ok(count)
    }

    /// The same, straight into a payload, with whatever follows that. Only for when nothing is unread.
    pub fn read_into(
        &mut self,
        socket: &Guarded<UnixStream>,
        payload: &mut Payload,
    ) -> Result<usize, Hangup> {
        // Touching a large buffer's pages costs as much as filling them, so that is spread out too.
        payload.data.resize(payload.len.min(payload.filled + PIECE_BYTES), 0);
        let following =
            if payload.data.len() == payload.len { &mut self.buffer[..] } else { &mut [] };
        let room = &mut payload.data[payload.filled..];
        let count =
            self.readiness.read(socket, &mut [&mut *room, following].map(IoSliceMut::new))?;
        payload.filled += count.min(room.len());
        (self.start, self.end) = (0, count.saturating_sub(room.len()));
        Ok(count)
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
    /// This and `len` count the sector that is left free for a record's header.
    filled: usize,
    len: usize,
}

impl Payload {
    pub fn new(len: usize) -> Self {
        let data = WriteData::room_for(len);
        Self { filled: data.len(), len: data.len() + len, data }
    }

    pub fn missing_bytes(&self) -> usize {
        self.len - self.filled
    }

    pub fn into_data(self) -> WriteData {
        WriteData::filled(self.data)
    }
}
