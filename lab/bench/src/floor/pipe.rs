//! A non-blocking stream with a buffer each way. The generator's queue depth bounds both.

use std::io::{self, ErrorKind, Read, Write};

use bytes::{Buf, BytesMut};
use mio::event::Source;
use mio::{Interest, Registry, Token};

const MIN_ROOM_BYTES: usize = 64 << 10;

pub struct Pipe<S> {
    stream: S,
    inbox: Vec<u8>,
    unread: std::ops::Range<usize>,
    pub outbox: BytesMut,
}

impl<S: Read + Write + Source> Pipe<S> {
    pub fn new(mut stream: S, registry: &Registry, token: Token) -> io::Result<Self> {
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(Self { stream, inbox: Vec::new(), unread: 0..0, outbox: BytesMut::new() })
    }

    /// Reads all that has arrived. At the end of the stream there is simply nothing more.
    pub fn receive(&mut self) -> io::Result<()> {
        if self.unread.start > 0 {
            self.inbox.copy_within(self.unread.clone(), 0);
            self.unread = 0..self.unread.len();
        }
        loop {
            self.inbox.resize(self.inbox.len().max(self.unread.end + MIN_ROOM_BYTES), 0);
            self.unread.end +=
                none_if_blocked(self.stream.read(&mut self.inbox[self.unread.end..]))?;
            if self.unread.end < self.inbox.len() {
                return Ok(());
            }
        }
    }

    pub fn unread(&self) -> &[u8] {
        &self.inbox[self.unread.clone()]
    }

    /// The next `len` bytes, if they have all arrived.
    pub fn take(&mut self, len: usize) -> Option<&[u8]> {
        let taken = self.inbox[self.unread.clone()].get(..len)?;
        self.unread.start += len;
        Some(taken)
    }

    pub fn send(&mut self) -> io::Result<()> {
        if !self.outbox.is_empty() {
            let sent = none_if_blocked(self.stream.write(&self.outbox))?;
            self.outbox.advance(sent);
        }
        Ok(())
    }
}

fn none_if_blocked(result: io::Result<usize>) -> io::Result<usize> {
    result.or_else(|error| if error.kind() == ErrorKind::WouldBlock { Ok(0) } else { Err(error) })
}
