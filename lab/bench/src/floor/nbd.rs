//! Just enough of an NBD server for the benchmark's client.

use std::io::{Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};

use anyhow::Result;
use bytes::{Buf, BufMut};
use mio::unix::SourceFd;
use mio::{Interest, Poll, Registry, Token};
use tandem_nbd::{
    CMD_READ, CMD_WRITE, FLAG_FIXED_NEWSTYLE, OPT_GO, OPTION_REPLY_MAGIC, REP_ACK, REP_INFO,
    REQUEST_HEADER_BYTES, SIMPLE_REPLY_MAGIC,
};

use super::pipe::Pipe;
use super::{Ask, DISK_BYTES, Guests, SOCKET, Ticket};

const LISTENER: Token = Token(usize::MAX - 3);

pub struct Server {
    listener: UnixListener,
    registry: Registry,
    /// Each one's token is its place.
    connections: Vec<Pipe<mio::net::UnixStream>>,
}

impl Server {
    pub fn new(poll: &Poll) -> Result<Self> {
        let listener = UnixListener::bind(SOCKET)?;
        listener.set_nonblocking(true)?;
        let descriptor = std::os::fd::AsRawFd::as_raw_fd(&listener);
        poll.registry().register(&mut SourceFd(&descriptor), LISTENER, Interest::READABLE)?;
        Ok(Self { listener, registry: poll.registry().try_clone()?, connections: Vec::new() })
    }

    fn accept(&mut self) -> Result<()> {
        while let Ok((mut stream, _)) = self.listener.accept() {
            greet(&mut stream)?;
            stream.set_nonblocking(true)?;
            let (stream, token) =
                (mio::net::UnixStream::from_std(stream), Token(self.connections.len()));
            self.connections.push(Pipe::new(stream, &self.registry, token)?);
        }
        Ok(())
    }
}

/// Expects `NBD_OPT_GO` and nothing else.
fn greet(stream: &mut UnixStream) -> Result<()> {
    stream.write_all(&tandem_nbd::greeting(FLAG_FIXED_NEWSTYLE))?;
    let mut option = [0; 20];
    stream.read_exact(&mut option)?;
    stream.read_exact(&mut vec![0; (&option[16..]).get_u32() as usize])?;
    let export = [&[0, 0], &DISK_BYTES.to_be_bytes()[..], &[0, 1]].concat();
    let mut replies = Vec::new();
    for (kind, body) in [(REP_INFO, &export[..]), (REP_ACK, &[])] {
        replies.put_u64(OPTION_REPLY_MAGIC);
        replies.put_u32(OPT_GO);
        replies.put_u32(kind);
        replies.put_u32(body.len() as u32);
        replies.put_slice(body);
    }
    Ok(stream.write_all(&replies)?)
}

impl Guests for Server {
    fn poll(
        &mut self,
        ready: &[Token],
        ask: &mut dyn FnMut(Ticket, Ask<'_>) -> Result<()>,
    ) -> Result<()> {
        if ready.contains(&LISTENER) {
            self.accept()?;
        }
        for &Token(connection) in ready {
            let Some(pipe) = self.connections.get_mut(connection) else { continue };
            pipe.receive()?;
            while let Some(mut header) = pipe.unread().get(6..REQUEST_HEADER_BYTES) {
                let (command, request) = (header.get_u16(), header.get_u64());
                let (_offset, len) = (header.get_u64(), header.get_u32() as usize);
                let data_bytes = if command == CMD_WRITE { len } else { 0 };
                let Some(message) = pipe.take(REQUEST_HEADER_BYTES + data_bytes) else { break };
                let asked = match command {
                    CMD_WRITE => Ask::Write(&message[REQUEST_HEADER_BYTES..]),
                    CMD_READ => Ask::Read(len),
                    _ => Ask::Flush,
                };
                ask(Ticket { connection, request }, asked)?;
            }
        }
        Ok(())
    }

    fn answer(&mut self, ticket: Ticket, data: &[u8]) -> Result<()> {
        let outbox = &mut self.connections[ticket.connection].outbox;
        outbox.put_u32(SIMPLE_REPLY_MAGIC);
        outbox.put_u32(0);
        outbox.put_u64(ticket.request);
        outbox.put_slice(data);
        Ok(())
    }

    fn send_answers(&mut self) -> Result<()> {
        Ok(self.connections.iter_mut().try_for_each(Pipe::send)?)
    }
}
