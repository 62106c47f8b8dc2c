//! One authenticated connection, used without blocking.

use std::collections::VecDeque;
use std::io::{self, BufRead, ErrorKind, Read, Write};

use mio::event::Event;
use mio::net::TcpStream;
use tandem_protocol::{Identity, Lane};

use super::frame::{self, KEPT_BYTES, Payload};
use super::handshake::ShardIndex;

/// About what a queued message costs beyond its contents.
const MESSAGE_OVERHEAD_BYTES: usize = 128;

/// Messages that wait for a connection, or for room in one.
pub struct Queue<M> {
    messages: VecDeque<M>,
    bytes: usize,
}

impl<M> Default for Queue<M> {
    fn default() -> Self {
        Self { messages: VecDeque::new(), bytes: 0 }
    }
}

impl<M: Payload> Queue<M> {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, message: M) {
        self.bytes += message.size_hint() + MESSAGE_OVERHEAD_BYTES;
        self.messages.push_back(message);
    }

    fn pop(&mut self) -> Option<M> {
        let message = self.messages.pop_front()?;
        self.bytes -= message.size_hint() + MESSAGE_OVERHEAD_BYTES;
        Some(message)
    }
}

pub struct Connection {
    pub peer: Identity,
    /// The shard that dialled, at whichever end.
    pub caller: ShardIndex,
    pub lane: Lane,
    pub socket: TcpStream,
    tls: Option<rustls::Connection>,
    reader: frame::Reader,
    /// Encoded messages, of which the first `sent` bytes have been passed on.
    output: Vec<u8>,
    sent: usize,
    /// The socket has said that it is closing, and will not say so again.
    closing: bool,
    writable: bool,
}

impl Connection {
    /// Takes over a socket whose handshake is complete.
    pub fn new(
        peer: Identity,
        caller: ShardIndex,
        lane: Lane,
        socket: TcpStream,
        mut tls: Option<rustls::Connection>,
    ) -> Self {
        // `send` encrypts one batch at a time, which is limit enough.
        tls.iter_mut().for_each(|tls| tls.set_buffer_limit(None));
        let (reader, output) = (frame::Reader::default(), Vec::new());
        Self {
            peer,
            caller,
            lane,
            socket,
            tls,
            reader,
            output,
            sent: 0,
            closing: false,
            writable: true,
        }
    }

    /// Takes note of an event for its socket. Returns whether there may be something to receive.
    pub fn ready(&mut self, event: &Event) -> bool {
        self.writable |= event.is_writable();
        self.closing |= event.is_read_closed() || event.is_error();
        self.closing || event.is_readable()
    }

    /// Whether [`Self::send`] would get anywhere.
    pub fn can_send<M>(&self, queue: &Queue<M>) -> bool {
        let pending = self.sent < self.output.len() || self.has_ciphertext();
        self.writable && (pending || !queue.messages.is_empty())
    }

    /// Makes one system call, for up to `scratch.len()` bytes. Returns whether there may be more.
    pub fn receive<M: Payload>(
        &mut self,
        scratch: &mut [u8],
        messages: &mut Vec<M>,
    ) -> io::Result<bool> {
        let len = match self.socket.read(scratch) {
            Ok(0) => return Err(io::Error::other("the peer closed the connection")),
            Ok(len) => len,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error),
        };
        match &mut self.tls {
            Some(tls) => decrypt(tls, &scratch[..len], |text| self.reader.feed(text, messages))?,
            None => self.reader.feed(&scratch[..len], messages)?,
        }
        // A short read has emptied the socket, so no second call is needed to learn that.
        Ok(len == scratch.len() || (self.closing && len > 0))
    }

    /// Makes one system call, for up to `limit` bytes of its own backlog and then of `queue`.
    pub fn send<M: Payload>(&mut self, queue: &mut Queue<M>, limit: usize) -> io::Result<()> {
        if self.sent == self.output.len() {
            self.sent = 0;
            self.output.clear();
            self.output.shrink_to(KEPT_BYTES);
            while self.output.len() < limit
                && let Some(message) = queue.pop()
            {
                frame::write(&message, &mut self.output);
            }
        }
        let batch = &self.output[self.sent..self.output.len().min(self.sent + limit)];
        let result = match &mut self.tls {
            Some(tls) => {
                if !tls.wants_write() {
                    self.sent += tls.writer().write(batch)?;
                }
                tls.write_tls(&mut self.socket).map(drop)
            }
            None => self.socket.write(batch).map(|len| self.sent += len),
        };
        match result {
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
            other => other?,
        }
        Ok(())
    }

    fn has_ciphertext(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }
}

/// Left to read the socket itself, rustls would make a system call for every 4 KiB.
fn decrypt(
    tls: &mut rustls::Connection,
    mut ciphertext: &[u8],
    mut sink: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    loop {
        // This comes first because the handshake may have read past the hello.
        let mut unread = tls.process_new_packets().map_err(io::Error::other)?;
        let closed = unread.peer_has_closed();
        while unread.plaintext_bytes_to_read() > 0 {
            let mut reader = tls.reader();
            let plaintext = reader.fill_buf()?;
            let len = plaintext.len();
            sink(plaintext)?;
            reader.consume(len);
            unread = tls.process_new_packets().map_err(io::Error::other)?;
        }
        if closed {
            return Err(io::Error::other("the peer ended the session"));
        }
        if ciphertext.is_empty() {
            return Ok(());
        }
        tls.read_tls(&mut ciphertext)?;
    }
}
