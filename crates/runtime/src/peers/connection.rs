//! One authenticated connection, used without blocking.

use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsRawFd;

use mio::event::Event;
use mio::net::TcpStream;
use tandem_protocol::{Identity, Lane};
use tandem_tls::{Certificate, Credentials, MAX_RECORD_BYTES, RecordError, Session};

use super::frame::{self, Output, Payload};
use super::handshake::CarrierIndex;
use super::queue::{Queue, Sizes};

/// The most that one send takes from a queue. The kernel handles up to 64 KiB as one packet.
pub const SEND_BYTES: usize = 60 << 10;
/// A receive takes this much more than a send does, for the TLS records' headers and tags.
const OVERHEAD_BYTES: usize = 1024;
/// Data of this size is encrypted from where it is, which makes it a TLS record of its own.
const UNCOPIED_BYTES: usize = 8 << 10;

/// Bulk waits while this much of it is queued for the network card. A queue there that is first in,
/// first out would make small writes wait behind it: about 50 µs at 10 Gbit/s.
const MAX_BULK_AT_CARD_BYTES: u32 = 64 << 10;
/// Once that has happened, so many sends are no longer than this.
const SHORT_SENDS: u32 = 1024;
const SHORT_SEND_BYTES: usize = 34 << 10;

/// Working space that all of a thread's connections share, so that it stays in the cache.
pub struct Scratch {
    plaintext: Vec<u8>,
    ciphertext: Vec<u8>,
    input: Box<[u8]>,
    /// The most that one send moves of large messages, and one receive on the bulk lane.
    bulk_step_bytes: usize,
}

impl Scratch {
    pub fn new(bulk_step_bytes: usize) -> Self {
        let most_bytes = SEND_BYTES.max(bulk_step_bytes) + OVERHEAD_BYTES;
        Self {
            plaintext: Vec::with_capacity(SEND_BYTES),
            ciphertext: Vec::with_capacity(most_bytes),
            input: vec![0; MAX_RECORD_BYTES + most_bytes].into(),
            bulk_step_bytes,
        }
    }
}

/// Makes the bytes of one send.
struct Sealer<'a> {
    tls: Option<&'a mut Session>,
    scratch: &'a mut Scratch,
    result: Result<(), RecordError>,
}

impl<'a> Sealer<'a> {
    fn new(tls: Option<&'a mut Session>, scratch: &'a mut Scratch) -> Self {
        scratch.plaintext.clear();
        scratch.ciphertext.clear();
        Self { tls, scratch, result: Ok(()) }
    }

    /// Encrypts what has been gathered, and then `more`. Returns false if there is no TLS.
    fn seal(&mut self, more: &[u8]) -> bool {
        let (Some(tls), Scratch { plaintext, ciphertext, .. }) =
            (&mut self.tls, &mut *self.scratch)
        else {
            return false;
        };
        if self.result.is_ok() {
            self.result = tls.seal(plaintext, ciphertext).and_then(|()| tls.seal(more, ciphertext));
        }
        plaintext.clear();
        true
    }

    fn finish(mut self) -> Result<&'a [u8], RecordError> {
        let is_sealed = self.seal(&[]);
        let Scratch { plaintext, ciphertext, .. } = self.scratch;
        self.result.map(|()| if is_sealed { &ciphertext[..] } else { &plaintext[..] })
    }
}

impl Output for Sealer<'_> {
    fn put(&mut self, bytes: &[u8]) {
        if bytes.len() < UNCOPIED_BYTES || !self.seal(bytes) {
            self.scratch.plaintext.extend_from_slice(bytes);
        }
    }
}

pub struct Connection {
    pub peer: Identity,
    /// The carrier that dialled, at whichever end.
    pub caller: CarrierIndex,
    pub lane: Lane,
    /// The wire version that both ends agreed on.
    pub version: u16,
    pub socket: TcpStream,
    /// What the peer showed, which may yet be revoked.
    pub certificate: Option<Box<Certificate>>,
    tls: Option<Session>,
    reader: frame::Reader,
    /// The start of a TLS record whose end has not arrived.
    partial_record: Vec<u8>,
    /// What the socket had no room for in the last send.
    unsent: Vec<u8>,
    /// The socket has said that it is closing, and will not say so again.
    closing: bool,
    writable: bool,
    short_sends_left: u32,
    /// What the peer's TCP had not acknowledged at the last look, and what has been written since.
    /// A receive shows that the connection works, and clears both.
    unacknowledged: (usize, usize),
}

impl Connection {
    /// Takes over a socket whose handshake is complete.
    pub fn new(
        peer: Identity,
        caller: CarrierIndex,
        lane: Lane,
        version: u16,
        socket: TcpStream,
        tls: Option<Session>,
    ) -> Self {
        Self {
            peer,
            caller,
            lane,
            version,
            socket,
            certificate: None,
            tls,
            reader: frame::Reader::new(version),
            partial_record: Vec::new(),
            unsent: Vec::new(),
            closing: false,
            writable: true,
            short_sends_left: 0,
            unacknowledged: (0, 0),
        }
    }

    pub fn is_admitted_by(&self, credentials: &Credentials) -> bool {
        self.certificate.as_ref().is_some_and(|it| credentials.admits(it))
    }

    /// Takes note of an event for its socket. Returns whether there may be something to receive.
    pub fn ready(&mut self, event: &Event) -> bool {
        self.writable |= event.is_writable();
        self.closing |= event.is_read_closed() || event.is_error();
        self.closing || event.is_readable()
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Whether [`Self::send`] would get anywhere.
    pub fn can_send<M>(&self, queue: &Queue<M>, sizes: Sizes) -> bool {
        self.writable && (self.has_unsent() || queue.has(sizes))
    }

    /// Whether bulk should wait for the link. No event says when that is over.
    pub fn is_congested(&mut self) -> bool {
        let is_congested =
            self.lane == Lane::Bulk && bytes_at_card(&self.socket) > MAX_BULK_AT_CARD_BYTES;
        if is_congested {
            self.short_sends_left = SHORT_SENDS;
        }
        is_congested
    }

    /// How much of what has been written the peer's TCP has not acknowledged, or 0 if the kernel does not say.
    #[allow(unsafe_code)]
    pub fn unacknowledged_bytes(&self) -> usize {
        let mut bytes: libc::c_int = 0;
        // SAFETY: the kernel writes one integer.
        unsafe { libc::ioctl(self.socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
        bytes as usize
    }

    /// Whether bytes have waited since the last call, and the peer's TCP has acknowledged none of them.
    pub fn is_stalled(&mut self) -> bool {
        let (before, written) = self.unacknowledged;
        if before + written > 0 {
            self.unacknowledged = (self.unacknowledged_bytes(), 0);
        }
        before > 0 && self.unacknowledged.0 >= before + written
    }

    /// Makes one system call. Returns whether there may be more to receive.
    pub fn receive<M: Payload>(
        &mut self,
        scratch: &mut Scratch,
        mut deliver: impl FnMut(M),
    ) -> io::Result<bool> {
        let start = self.partial_record.len();
        let limit = OVERHEAD_BYTES
            + if self.lane == Lane::Bulk { scratch.bulk_step_bytes } else { SEND_BYTES };
        let len = match self.socket.read(&mut scratch.input[start..start + limit]) {
            Ok(0) => return Err(io::Error::other("the peer closed the connection")),
            Ok(len) => len,
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            Err(error) => return Err(error),
        };
        self.unacknowledged = (0, 0);
        let input = &mut scratch.input[..start + len];
        if let Some(tls) = &mut self.tls {
            input[..start].copy_from_slice(&self.partial_record);
            let mut at = 0;
            while let Some(opened) = tls.open(&mut input[at..])? {
                self.reader.feed(opened.plaintext, &mut deliver)?;
                at += opened.record_bytes;
            }
            input[at..].clone_into(&mut self.partial_record);
        } else {
            self.reader.feed(input, &mut deliver)?;
        }
        // A short read has emptied the socket, so no second call is needed to learn that.
        Ok(len == limit || self.closing)
    }

    /// Makes one system call: for what the last left over, or else for the next part of `queue`.
    pub fn send<M: Payload>(
        &mut self,
        queue: &mut Queue<M>,
        sizes: Sizes,
        scratch: &mut Scratch,
    ) -> io::Result<()> {
        if self.has_unsent() {
            let len = write(&mut self.socket, &self.unsent)?;
            self.unacknowledged.1 += len;
            self.writable = len > 0;
            self.unsent.drain(..len);
            return Ok(());
        }
        let limit = match sizes {
            Sizes::Small => SEND_BYTES,
            Sizes::All if self.short_sends_left > 0 => SHORT_SEND_BYTES,
            Sizes::All => scratch.bulk_step_bytes,
        };
        self.short_sends_left = self.short_sends_left.saturating_sub(1);
        let mut sealer = Sealer::new(self.tls.as_mut(), scratch);
        queue.write(sizes, limit, self.version, &mut sealer);
        let bytes = sealer.finish()?;
        let len = write(&mut self.socket, bytes)?;
        self.unacknowledged.1 += len;
        self.writable = len > 0;
        self.unsent.extend_from_slice(&bytes[len..]);
        Ok(())
    }
}

/// How much TCP has passed down that has not left this machine, or 0 if the kernel does not say.
#[allow(unsafe_code)]
fn bytes_at_card(socket: &TcpStream) -> u32 {
    let mut figures = [0u32; libc::SK_MEMINFO_WMEM_ALLOC as usize + 1];
    let (fd, mut len) = (socket.as_raw_fd(), size_of_val(&figures) as libc::socklen_t);
    // SAFETY: the kernel writes at most `len` bytes of integers.
    unsafe {
        libc::getsockopt(
            fd,
            libc::SOL_SOCKET,
            libc::SO_MEMINFO,
            figures.as_mut_ptr().cast(),
            &raw mut len,
        )
    };
    figures[libc::SK_MEMINFO_WMEM_ALLOC as usize]
}

/// Returns 0 if the socket is full, in which case an event will say when it has room.
fn write(socket: &mut TcpStream, bytes: &[u8]) -> io::Result<usize> {
    assert!(!bytes.is_empty());
    match socket.write(bytes) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
        other => other,
    }
}
