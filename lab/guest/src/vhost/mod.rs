//! A vhost-user-blk client: the VMM's handshake and the guest's driver in one, with one queue.
//!
//! Completions are polled from the ring. The back end is asked for interrupts only while the
//! client sleeps.

mod ring;

use std::cell::Cell;
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags};
use rustix::io::Errno;
use slab::Slab;
use vhost::VhostBackend;
use vhost::vhost_user::message::{VhostUserConfigFlags, VhostUserProtocolFeatures};
use vhost::vhost_user::{Frontend, VhostUserFrontend, VhostUserVirtioFeatures};
use virtio_bindings::virtio_blk::*;
use virtio_bindings::virtio_config::VIRTIO_F_VERSION_1;
use vmm_sys_util::eventfd::{EFD_CLOEXEC, EFD_NONBLOCK, EventFd};

use self::ring::{MAX_DATA_BYTES, Payload, QUEUE_SIZE, Ring, SLOTS};
use crate::client::Transport;
use crate::error::violation;
use crate::{Completion, Error, Refusal, Request, SECTOR_BYTES, Transfer};

const SECTOR: u64 = SECTOR_BYTES as u64;
/// A dead back end shows only on the socket, and looking there is a system call.
const LIVENESS_INTERVAL: Duration = Duration::from_millis(10);

struct Pending {
    tag: u64,
    read_bytes: usize,
    then_flush: bool,
}

pub(crate) struct VhostUser {
    socket: UnixStream,
    frontend: Frontend,
    timeout: Duration,
    ring: Ring,
    kick: EventFd,
    call: EventFd,
    size_bytes: u64,
    /// Keyed by slot.
    pending: Slab<Pending>,
    read_buffer: Vec<u8>,
    slept: Cell<bool>,
    seen_alive: Instant,
}

impl VhostUser {
    pub(crate) fn connect(socket: &Path, timeout: Duration) -> io::Result<Self> {
        let socket = UnixStream::connect(socket)?;
        let device = Self {
            frontend: Frontend::from_stream(socket.try_clone()?, 1),
            timeout,
            socket,
            ring: Ring::new()?,
            kick: EventFd::new(EFD_NONBLOCK | EFD_CLOEXEC)?,
            call: EventFd::new(EFD_NONBLOCK | EFD_CLOEXEC)?,
            size_bytes: 0,
            pending: Slab::new(),
            read_buffer: Vec::new(),
            slept: Cell::new(false),
            seen_alive: Instant::now(),
        };
        device.with_deadline(|_, frontend| Self::negotiate(frontend))?;
        Ok(device)
    }

    /// Exchanges messages with the back end. The `vhost` crate retries a read that timed out, so
    /// only a shutdown can end its wait.
    fn with_deadline<T>(
        &self,
        exchange: impl FnOnce(&Self, &mut Frontend) -> vhost::Result<T>,
    ) -> io::Result<T> {
        let (_finished, watched) = std::sync::mpsc::channel::<()>();
        let (alarm, timeout) = (self.socket.try_clone()?, self.timeout);
        std::thread::spawn(move || {
            if watched.recv_timeout(timeout) == Err(std::sync::mpsc::RecvTimeoutError::Timeout) {
                let _ = alarm.shutdown(std::net::Shutdown::Both);
            }
        });
        exchange(self, &mut self.frontend.clone()).map_err(io::Error::other)
    }

    fn negotiate(frontend: &mut Frontend) -> vhost::Result<()> {
        let wanted = VhostUserVirtioFeatures::PROTOCOL_FEATURES.bits()
            | 1 << VIRTIO_F_VERSION_1
            | 1 << VIRTIO_BLK_F_FLUSH
            | 1 << VIRTIO_BLK_F_DISCARD
            | 1 << VIRTIO_BLK_F_WRITE_ZEROES;
        let features = frontend.get_features()? & wanted;
        let protocol = frontend.get_protocol_features()? & VhostUserProtocolFeatures::CONFIG;
        frontend.set_protocol_features(protocol)?;
        frontend.set_owner()?;
        frontend.set_features(features)
    }

    /// Returns the disk's size.
    fn start_ring(&self, frontend: &mut Frontend) -> vhost::Result<u64> {
        let (memory, ring) = self.ring.describe();
        frontend.set_mem_table(&[memory])?;
        frontend.set_vring_num(0, QUEUE_SIZE)?;
        frontend.set_vring_base(0, 0)?;
        frontend.set_vring_addr(0, &ring)?;
        frontend.set_vring_call(0, &self.call)?;
        frontend.set_vring_kick(0, &self.kick)?;
        frontend.set_vring_enable(0, true)?;

        // Last, because its reply also shows that everything before it was accepted.
        let (_, config) = frontend.get_config(0, 8, VhostUserConfigFlags::empty(), &[0; 8])?;
        let sectors = config.first_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes));
        Ok(sectors.saturating_mul(SECTOR))
    }

    fn offer(&mut self, slot: usize, kind: u32, sector: u64, payload: Payload) {
        if self.ring.offer(slot, kind, sector, payload) {
            // This fails only when the counter is full, and then a kick is pending anyway.
            let _ = self.kick.write(1);
        }
    }

    fn check_alive(&mut self) -> io::Result<()> {
        self.seen_alive = Instant::now();
        match self.socket.read(&mut [0]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(()),
            Err(error) => Err(error),
            Ok(_) => Err(io::Error::new(ErrorKind::UnexpectedEof, "the back end hung up")),
        }
    }
}

impl Transport for VhostUser {
    fn start(&mut self) -> io::Result<()> {
        self.size_bytes = self.with_deadline(Self::start_ring)?;
        self.socket.set_nonblocking(true)
    }

    fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    fn in_flight(&self) -> usize {
        self.pending.len()
    }

    fn submit(&mut self, tag: u64, request: Request<'_>) -> Result<(), Error> {
        let (mut read_bytes, mut then_flush) = (0, false);
        let segment;
        let (kind, offset, len, payload) = match request {
            Request::Read { offset, len } => {
                read_bytes = len as usize;
                (VIRTIO_BLK_T_IN, offset, read_bytes, Payload::FromDevice(read_bytes))
            }
            Request::Write { offset, data, fua } => {
                then_flush = fua;
                (VIRTIO_BLK_T_OUT, offset, data.len(), Payload::ToDevice(data))
            }
            Request::Flush => (VIRTIO_BLK_T_FLUSH, 0, 0, Payload::None),
            Request::Trim { offset, len } => {
                segment = range_segment(offset, len)?;
                (VIRTIO_BLK_T_DISCARD, 0, 0, Payload::ToDevice(&segment))
            }
            Request::Zero { offset, len } => {
                segment = range_segment(offset, len)?;
                (VIRTIO_BLK_T_WRITE_ZEROES, 0, 0, Payload::ToDevice(&segment))
            }
        };
        let sector = sectors(offset)?;
        if len > MAX_DATA_BYTES {
            return Err(Error::Unsendable("this client sends at most 4 MiB over vhost-user"));
        }
        if self.pending.len() == SLOTS {
            return Err(Error::Busy);
        }
        let slot = self.pending.insert(Pending { tag, read_bytes, then_flush });
        self.offer(slot, kind, sector, payload);
        Ok(())
    }

    fn buffer(&mut self, range: Range<usize>) -> &mut [u8] {
        self.ring.buffer(range)
    }

    fn transfer(&mut self, tag: u64, transfer: Transfer) -> Result<(), Error> {
        let (kind, offset, buffer, then_flush) = match transfer {
            Transfer::Read { offset, buffer } => (VIRTIO_BLK_T_IN, offset, buffer, false),
            Transfer::Write { offset, buffer, fua } => (VIRTIO_BLK_T_OUT, offset, buffer, fua),
        };
        let sector = sectors(offset)?;
        if self.pending.len() == SLOTS {
            return Err(Error::Busy);
        }
        let slot = self.pending.insert(Pending { tag, read_bytes: 0, then_flush });
        let (at, len, from_device) = (buffer.start, buffer.len(), kind == VIRTIO_BLK_T_IN);
        self.offer(slot, kind, sector, Payload::Buffer { at, len, from_device });
        Ok(())
    }

    fn poll(&mut self, complete: &mut dyn FnMut(Completion<'_>)) -> io::Result<()> {
        let slept = self.slept.take();
        if slept {
            self.ring.want_interrupts(false);
            let _ = self.call.read();
        }
        let check = slept || self.seen_alive.elapsed() > LIVENESS_INTERVAL;
        let alive = if check { self.check_alive() } else { Ok(()) };

        while let Some(slot) = self.ring.take_used() {
            let Some(pending) = self.pending.get_mut(slot) else {
                return Err(violation("the back end completed a request that was not made"));
            };
            let result = match u32::from(self.ring.status(slot)) {
                VIRTIO_BLK_S_OK if std::mem::take(&mut pending.then_flush) => {
                    self.offer(slot, VIRTIO_BLK_T_FLUSH, 0, Payload::None);
                    continue;
                }
                VIRTIO_BLK_S_OK => {
                    self.read_buffer.resize(self.read_buffer.len().max(pending.read_bytes), 0);
                    let data = &mut self.read_buffer[..pending.read_bytes];
                    self.ring.read_data(slot, data);
                    Ok(&*data)
                }
                VIRTIO_BLK_S_UNSUPP => Err(Refusal { errno: Errno::NOTSUP.raw_os_error() }),
                _ => Err(Refusal { errno: Errno::IO.raw_os_error() }),
            };
            complete(Completion { tag: self.pending.remove(slot).tag, result });
        }
        alive
    }

    fn prepare_to_sleep<'a>(&'a self, wakers: &mut Vec<PollFd<'a>>) -> bool {
        self.slept.set(true);
        self.ring.want_interrupts(true);
        #[allow(unsafe_code)]
        // SAFETY: `self.call` owns the descriptor, and is borrowed for as long as the result lives.
        let call = unsafe { BorrowedFd::borrow_raw(self.call.as_raw_fd()) };
        wakers.push(PollFd::from_borrowed_fd(call, PollFlags::IN));
        wakers.push(PollFd::new(&self.socket, PollFlags::IN));
        !self.ring.has_used()
    }
}

fn sectors(bytes: u64) -> Result<u64, Error> {
    let whole = bytes.is_multiple_of(SECTOR).then_some(bytes / SECTOR);
    whole.ok_or(Error::Unsendable("virtio counts in whole sectors"))
}

/// A `virtio_blk_discard_write_zeroes` with no flags.
fn range_segment(offset: u64, len: u32) -> Result<[u8; 16], Error> {
    Ok((u128::from(sectors(offset)?) | u128::from(sectors(len.into())?) << 64).to_le_bytes())
}
