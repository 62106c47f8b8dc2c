//! An NBD client over a non-blocking socket.

mod frame;
mod handshake;

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use rustix::event::{PollFd, PollFlags};
use slab::Slab;
use tandem_nbd::{CMD_FLUSH, CMD_READ, CMD_TRIM, CMD_WRITE, CMD_WRITE_ZEROES, REQUEST_MAGIC};
use vm_memory::MmapRegion;

use self::frame::Frame;
use crate::client::Transport;
use crate::error::violation;
use crate::memory::{self, BUFFER_MEMORY_BYTES};
use crate::{Completion, Error, Refusal, Request, Transfer};

const MAX_IN_FLIGHT: usize = 1024;
const MAX_UNSENT_BYTES: usize = 64 << 20;
/// The most of a transfer's data that one system call moves.
const PIECE_BYTES: usize = 32 << 10;

#[derive(Default)]
struct Pending {
    tag: u64,
    /// The bytes of the disk that it reads.
    read: Range<u64>,
    /// Where they go: in the client's memory for a transfer, and otherwise in `own`.
    buffer: Option<Range<usize>>,
    own: Vec<u8>,
    arrived_bytes: usize,
    refusal: Option<Refusal>,
}

impl Pending {
    fn destination<'a>(&'a mut self, memory: &'a mut MmapRegion) -> &'a mut [u8] {
        let Some(buffer) = self.buffer.clone() else {
            self.own.resize((self.read.end - self.read.start) as usize, 0);
            return &mut self.own;
        };
        memory::buffer(memory, buffer)
    }
}

struct Header {
    command: u16,
    fua: bool,
    cookie: usize,
    offset: u64,
    len: u32,
}

impl Header {
    fn put(self, out: &mut BytesMut) {
        out.put_u32(REQUEST_MAGIC);
        out.put_u16(self.fua.into());
        out.put_u16(self.command);
        out.put_u64(self.cookie as u64);
        out.put_u64(self.offset);
        out.put_u32(self.len);
    }
}

pub(crate) struct Nbd<S> {
    stream: S,
    size_bytes: u64,
    /// Keyed by the cookie on the wire.
    pending: Slab<Pending>,
    unsent: BytesMut,
    memory: MmapRegion,
    /// Transfers that come after `unsent`, each with the data that it has yet to add to it.
    queued: VecDeque<(Option<Header>, Range<usize>)>,
    /// The frame whose data is arriving.
    filling: Option<Frame>,
    /// The first `received_bytes` hold the start of the next reply.
    inbox: Vec<u8>,
    received_bytes: usize,
}

impl Nbd<UnixStream> {
    pub(crate) fn unix(socket: &Path, export: &str, timeout: Duration) -> io::Result<Self> {
        let stream = UnixStream::connect(socket)?;
        stream.set_read_timeout(Some(timeout))?;
        let nbd = Self::negotiate(stream, export)?;
        nbd.stream.set_nonblocking(true)?;
        Ok(nbd)
    }
}

impl Nbd<TcpStream> {
    pub(crate) fn tcp(host_and_port: &str, export: &str, timeout: Duration) -> io::Result<Self> {
        let mut attempt = Err(ErrorKind::AddrNotAvailable.into());
        for address in host_and_port.to_socket_addrs()? {
            attempt = attempt.or_else(|_| TcpStream::connect_timeout(&address, timeout));
        }
        Self::over(attempt?, export, timeout)
    }

    pub(crate) fn over(stream: TcpStream, export: &str, timeout: Duration) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(timeout))?;
        let nbd = Self::negotiate(stream, export)?;
        nbd.stream.set_nonblocking(true)?;
        Ok(nbd)
    }
}

impl<S: Read + Write> Nbd<S> {
    fn negotiate(mut stream: S, export: &str) -> io::Result<Self> {
        let size_bytes = handshake::negotiate(&mut stream, export).map_err(|error| {
            // This is how a socket reports its read timeout.
            if error.kind() == ErrorKind::WouldBlock { ErrorKind::TimedOut.into() } else { error }
        })?;
        Ok(Self {
            stream,
            size_bytes,
            pending: Slab::new(),
            unsent: BytesMut::new(),
            memory: MmapRegion::new(BUFFER_MEMORY_BYTES).map_err(io::Error::other)?,
            queued: VecDeque::new(),
            filling: None,
            inbox: vec![0; PIECE_BYTES],
            received_bytes: 0,
        })
    }

    /// Moves queued transfers to `unsent`, until it holds `most_bytes`.
    fn dequeue(&mut self, most_bytes: usize) {
        while self.unsent.len() < most_bytes
            && let Some((header, data)) = self.queued.front_mut()
        {
            let piece = data.start..data.start + data.len().min(most_bytes - self.unsent.len());
            if let Some(header) = header.take() {
                header.put(&mut self.unsent);
            }
            data.start = piece.end;
            self.unsent.put_slice(memory::buffer(&mut self.memory, piece));
            if data.start == data.end {
                self.queued.pop_front();
            }
        }
    }

    /// Sends a piece of a long write from where its data is, as QEMU does. Returns whether one was next.
    fn send_in_place(&mut self) -> io::Result<bool> {
        let is_next = self.unsent.len() < PIECE_BYTES;
        let long = self.queued.front_mut().filter(|(_, data)| is_next && data.len() >= PIECE_BYTES);
        let Some((header, data)) = long else { return Ok(false) };
        header.take().into_iter().for_each(|header| header.put(&mut self.unsent));
        let piece = memory::buffer(&mut self.memory, data.start..data.start + PIECE_BYTES);
        let sent = match self.stream.write_vectored(&[&self.unsent[..], piece].map(IoSlice::new)) {
            Err(error) if is_transient(&error) => 0,
            sent => sent?,
        };
        let before_piece = sent.min(self.unsent.len());
        self.unsent.advance(before_piece);
        data.start += sent - before_piece;
        self.queued.pop_front_if(|(_, data)| data.start == data.end);
        Ok(true)
    }

    fn send(&mut self) -> io::Result<()> {
        if self.send_in_place()? {
            return Ok(());
        }
        self.dequeue(PIECE_BYTES);
        while !self.unsent.is_empty() {
            match self.stream.write(&self.unsent) {
                Ok(sent) => self.unsent.advance(sent),
                Err(error) if is_transient(&error) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Reads once. Returns whether anything came.
    fn receive(&mut self, complete: &mut dyn FnMut(Completion<'_>)) -> io::Result<bool> {
        // The middle of a long reply goes straight to its buffer.
        let (room, filled) = match self.filling.as_mut().filter(|it| it.left.len() > PIECE_BYTES) {
            Some(Frame { cookie, left: Range { start, .. }, .. }) => {
                let room = self.pending[*cookie].destination(&mut self.memory);
                (&mut room[*start..*start + PIECE_BYTES], start)
            }
            None => (&mut self.inbox[self.received_bytes..], &mut self.received_bytes),
        };
        match self.stream.read(room) {
            Ok(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "the server hung up")),
            Ok(count) => *filled += count,
            Err(error) if is_transient(&error) => return Ok(false),
            Err(error) => return Err(error),
        }
        let mut at = 0;
        loop {
            at += self.fill(at, complete)?;
            let mut input = &self.inbox[at..self.received_bytes];
            let read_of = |cookie| self.pending.get(cookie).map(|it: &Pending| it.read.clone());
            let Some(frame) = Frame::decode(&mut input, read_of)? else { break };
            (at, self.filling) = (self.received_bytes - input.len(), Some(frame));
        }
        if at > 0 {
            self.inbox.copy_within(at..self.received_bytes, 0);
            self.received_bytes -= at;
        }
        Ok(true)
    }

    /// Gives the inbox from `at` to the frame that is arriving. Returns the bytes taken.
    fn fill(&mut self, at: usize, complete: &mut dyn FnMut(Completion<'_>)) -> io::Result<usize> {
        let Some(frame) = &mut self.filling else { return Ok(0) };
        let pending = &mut self.pending[frame.cookie];
        // A read that is refused may be of any length.
        let room = match frame.left.is_empty() {
            true => &mut [],
            false => &mut pending.destination(&mut self.memory)[frame.left.clone()],
        };
        let mut len = 0;
        if frame.is_hole {
            room.fill(0);
        } else {
            len = room.len().min(self.received_bytes - at);
            room[..len].copy_from_slice(&self.inbox[at..at + len]);
            frame.left.start += len;
        }
        let Some(frame) = self.filling.take_if(|it| it.is_hole || it.left.is_empty()) else {
            return Ok(len);
        };
        pending.arrived_bytes += frame.data_bytes;
        pending.refusal = pending.refusal.or(frame.refusal);
        if frame.is_last {
            let Pending { tag, read, own, arrived_bytes, refusal, .. } =
                self.pending.remove(frame.cookie);
            if refusal.is_none() && arrived_bytes as u64 != read.end - read.start {
                return Err(violation("the server's chunks do not add up to the read"));
            }
            complete(Completion { tag, result: refusal.map_or(Ok(&own), Err) });
        }
        Ok(len)
    }
}

impl<S: Read + Write + AsFd + Send> Transport for Nbd<S> {
    fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    fn in_flight(&self) -> usize {
        self.pending.len()
    }

    fn submit(&mut self, tag: u64, request: Request<'_>) -> Result<(), Error> {
        if self.pending.len() >= MAX_IN_FLIGHT || self.unsent.len() >= MAX_UNSENT_BYTES {
            return Err(Error::Busy);
        }
        let (command, offset, len, data, fua) = match request {
            Request::Read { offset, len } => (CMD_READ, offset, len, &[][..], false),
            Request::Write { offset, data, fua } => {
                let len = data.len().try_into().map_err(|_| Error::Unsendable("it is too long"))?;
                (CMD_WRITE, offset, len, data, fua)
            }
            Request::Flush => (CMD_FLUSH, 0, 0, &[][..], false),
            Request::Trim { offset, len } => (CMD_TRIM, offset, len, &[][..], false),
            Request::Zero { offset, len } => (CMD_WRITE_ZEROES, offset, len, &[][..], false),
        };
        let read = offset..offset.saturating_add(if command == CMD_READ { len.into() } else { 0 });
        let cookie = self.pending.insert(Pending { tag, read, ..Pending::default() });
        let header = Header { command, fua, cookie, offset, len };
        if data.is_empty() {
            self.queued.push_back((Some(header), 0..0));
        } else {
            self.dequeue(usize::MAX);
            header.put(&mut self.unsent);
            self.unsent.put_slice(data);
        }
        // The next poll meets the same error, after it has delivered the answers before it.
        let _ = self.send();
        Ok(())
    }

    fn buffer(&mut self, range: Range<usize>) -> &mut [u8] {
        memory::buffer(&mut self.memory, range)
    }

    fn transfer(&mut self, tag: u64, transfer: Transfer) -> Result<(), Error> {
        if self.pending.len() >= MAX_IN_FLIGHT {
            return Err(Error::Busy);
        }
        let (command, offset, fua, data, unfilled) = match transfer {
            Transfer::Read { offset, buffer } => (CMD_READ, offset, false, 0..0, buffer),
            Transfer::Write { offset, buffer, fua } => (CMD_WRITE, offset, fua, buffer, 0..0),
        };
        let len = data.len().max(unfilled.len()) as u32;
        let (read, buffer) = (offset..offset + unfilled.len() as u64, Some(unfilled));
        let cookie = self.pending.insert(Pending { tag, read, buffer, ..Pending::default() });
        self.queued.push_back((Some(Header { command, fua, cookie, offset, len }), data));
        // As in `submit`, the next poll meets the same error.
        let _ = self.send();
        Ok(())
    }

    fn poll(&mut self, complete: &mut dyn FnMut(Completion<'_>)) -> io::Result<()> {
        let sent = self.send();
        while self.receive(complete)? && sent.is_err() {}
        sent
    }

    fn prepare_to_sleep<'a>(&'a self, wakers: &mut Vec<PollFd<'a>>) -> bool {
        let all_sent = self.unsent.is_empty() && self.queued.is_empty();
        let room = if all_sent { PollFlags::empty() } else { PollFlags::OUT };
        wakers.push(PollFd::new(&self.stream, PollFlags::IN | room));
        true
    }
}

fn is_transient(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted)
}
