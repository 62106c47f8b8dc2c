//! One interface over both front ends.

use std::io;
use std::net::TcpStream;
use std::ops::Range;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, Timespec};

use crate::nbd::Nbd;
use crate::vhost::VhostUser;
use crate::{Address, Completion, Error, Request, Transfer};

/// Tags from here up belong to blocking calls.
const FIRST_BLOCKING_TAG: u64 = 1 << 63;

/// What a front end's protocol must provide. The methods are those of [`Client`].
pub(crate) trait Transport: Send {
    fn start(&mut self) -> io::Result<()> {
        Ok(())
    }
    fn size_bytes(&self) -> u64;
    fn in_flight(&self) -> usize;
    fn submit(&mut self, tag: u64, request: Request<'_>) -> Result<(), Error>;
    fn buffer(&mut self, range: Range<usize>) -> &mut [u8];
    fn transfer(&mut self, tag: u64, transfer: Transfer) -> Result<(), Error>;
    fn poll(&mut self, complete: &mut dyn FnMut(Completion<'_>)) -> io::Result<()>;
    /// Adds the descriptors that wake a sleeper. Returns false if there is work already.
    fn prepare_to_sleep<'a>(&'a self, wakers: &mut Vec<PollFd<'a>>) -> bool;
}

/// A connection to one disk.
///
/// Either [`submit`](Self::submit) and [`poll`](Self::poll), which never block, or use the
/// blocking calls, which discard the completions of anything else in flight.
pub struct Client {
    transport: Box<dyn Transport>,
    timeout: Duration,
    last_blocking_tag: u64,
}

/// A connection whose guest does not run yet. Over vhost-user, its ring has not been started.
pub struct Prepared {
    client: Client,
    address: String,
}

impl Prepared {
    /// Touches the start of the buffer memory, as a migration has done by copying the guest's.
    pub fn touch_buffers(&mut self, bytes: usize) {
        self.client.buffer(0..bytes).fill(0);
    }

    /// The guest has arrived.
    pub fn start(self) -> Result<Client, Error> {
        let Self { mut client, address } = self;
        client.transport.start().map_err(|source| Error::Connect { address, source })?;
        Ok(client)
    }
}

impl Client {
    /// Opens the disk at a URI (see [`Address`]). `timeout` limits the handshake, and then each
    /// blocking call.
    pub fn connect(uri: &str, timeout: Duration) -> Result<Self, Error> {
        Self::open(&uri.parse()?, timeout)
    }

    /// Like [`connect`](Self::connect), with a parsed address.
    pub fn open(address: &Address, timeout: Duration) -> Result<Self, Error> {
        Self::prepare(address, timeout)?.start()
    }

    /// Speaks NBD over a connection that the caller has made.
    pub fn over(stream: TcpStream, export: &str, timeout: Duration) -> io::Result<Self> {
        let transport = Box::new(Nbd::over(stream, export, timeout)?);
        Ok(Self { transport, timeout, last_blocking_tag: FIRST_BLOCKING_TAG })
    }

    /// Connects as the destination of a live migration does, long before its guest arrives.
    pub fn prepare(address: &Address, timeout: Duration) -> Result<Prepared, Error> {
        let open = || -> io::Result<Box<dyn Transport>> {
            Ok(match address {
                Address::NbdUnix { socket, export } => {
                    Box::new(Nbd::unix(socket, export, timeout)?)
                }
                Address::NbdTcp { host_and_port, export } => {
                    Box::new(Nbd::tcp(host_and_port, export, timeout)?)
                }
                Address::VhostUser { socket } => Box::new(VhostUser::connect(socket, timeout)?),
            })
        };
        let transport =
            open().map_err(|source| Error::Connect { address: address.to_string(), source })?;
        let client = Self { transport, timeout, last_blocking_tag: FIRST_BLOCKING_TAG };
        Ok(Prepared { client, address: address.to_string() })
    }

    /// The disk's size.
    pub fn size_bytes(&self) -> u64 {
        self.transport.size_bytes()
    }

    /// Requests submitted and not yet completed.
    pub fn in_flight(&self) -> usize {
        self.transport.in_flight()
    }

    /// Starts a request; its data is copied. `tag`, below 2^63, comes back in the completion.
    /// Ranges are not checked, so that tests can send bad ones.
    ///
    /// Returns [`Error::Busy`] when the queue is full, and [`Error::Unsendable`] for what the
    /// protocol cannot express. A lost connection is reported by the next [`poll`](Self::poll).
    pub fn submit(&mut self, tag: u64, request: Request<'_>) -> Result<(), Error> {
        self.transport.submit(tag, request)
    }

    /// A range of this client's memory, below [`BUFFER_MEMORY_BYTES`](crate::BUFFER_MEMORY_BYTES).
    /// It must be left alone while a transfer of it is in flight.
    pub fn buffer(&mut self, range: Range<usize>) -> &mut [u8] {
        self.transport.buffer(range)
    }

    /// Like [`submit`](Self::submit), but the data stays in a [`buffer`](Self::buffer), and the
    /// completion carries none. Neither this nor a poll takes longer for a large request: over
    /// vhost-user nothing is copied, and over NBD each call moves a piece.
    pub fn transfer(&mut self, tag: u64, transfer: Transfer) -> Result<(), Error> {
        self.transport.transfer(tag, transfer)
    }

    /// Sends what is queued, and calls `complete` for each answer that has arrived. The only error
    /// is [`Error::Lost`], which comes after every answer that arrived before the loss.
    pub fn poll(&mut self, mut complete: impl FnMut(Completion<'_>)) -> Result<(), Error> {
        self.transport.poll(&mut complete).map_err(Error::Lost)
    }

    /// Sleeps until [`poll`](Self::poll) may have something to do, for at most `timeout`.
    pub fn wait(&self, timeout: Duration) {
        wait_for_any([self], timeout);
    }

    /// Makes one request and waits for its answer: a read's data, or else nothing.
    pub fn call(&mut self, request: Request<'_>) -> Result<Vec<u8>, Error> {
        let started = Instant::now();
        self.last_blocking_tag += 1;
        let tag = self.last_blocking_tag;
        self.submit(tag, request)?;
        loop {
            let mut answer = None;
            let polled = self.poll(|done| {
                if done.tag == tag {
                    answer = Some(done.result.map(<[u8]>::to_vec));
                }
            });
            if let Some(answer) = answer {
                return Ok(answer?);
            }
            polled?;
            let left = self.timeout.checked_sub(started.elapsed());
            self.wait(left.ok_or(Error::TimedOut(self.timeout))?);
        }
    }

    /// Reads, and waits.
    pub fn read(&mut self, offset: u64, len: u32) -> Result<Vec<u8>, Error> {
        self.call(Request::Read { offset, len })
    }

    /// Writes, and waits.
    pub fn write(&mut self, offset: u64, data: &[u8]) -> Result<(), Error> {
        self.call(Request::Write { offset, data, fua: false }).map(drop)
    }

    /// Flushes, and waits.
    pub fn flush(&mut self) -> Result<(), Error> {
        self.call(Request::Flush).map(drop)
    }

    /// Trims, and waits.
    pub fn trim(&mut self, offset: u64, len: u32) -> Result<(), Error> {
        self.call(Request::Trim { offset, len }).map(drop)
    }

    /// Writes zeroes, and waits.
    pub fn zero(&mut self, offset: u64, len: u32) -> Result<(), Error> {
        self.call(Request::Zero { offset, len }).map(drop)
    }
}

/// Sleeps until any of the clients may have something for [`Client::poll`], for at most `timeout`.
pub fn wait_for_any<'a>(clients: impl IntoIterator<Item = &'a Client>, timeout: Duration) {
    let mut wakers = Vec::new();
    if clients.into_iter().all(|client| client.transport.prepare_to_sleep(&mut wakers)) {
        // A failed sleep is only a short one: the caller polls next, and learns of any real fault.
        let _ = rustix::event::poll(&mut wakers, Timespec::try_from(timeout).ok().as_ref());
    }
}
