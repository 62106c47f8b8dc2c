//! A link thread. It encrypts this host's batches, and decrypts and verifies another host's.
//!
//! A frame is a [`Control`] and perhaps a batch of records. The mirror answers with counters for
//! the whole link.

use std::mem::MaybeUninit;
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::time::Instant;

use anyhow::Result;
use rtrb::{Consumer, Producer, RingBuffer};
use rustix::event::{Timespec, epoll};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use crate::buffer::{Buffer, Pool};
use crate::record::{self, MAX_DATA, SECTOR};
use crate::wire::Wire;

/// A batch is closed once it has this much, and a link sends once it has sealed this much.
pub const BATCH_BYTES: usize = 64 << 10;
/// The record that closes a batch may be of any size, and decrypting needs a byte more.
pub const BATCH_BUFFER_BYTES: usize = BATCH_BYTES + SECTOR + MAX_DATA + 1;
pub const BATCH_BUFFERS: usize = 256;

/// Records that travel together.
#[derive(Clone)]
pub struct Batch {
    pub buffer: Buffer,
    pub len: usize,
    /// Its place among its owner's batches, on whichever link.
    pub sequence: u64,
}

/// From an owner to a link, and from the far end of that link to a mirror.
pub enum Order {
    Store(Batch),
    /// A request for proof. It rides on the next frame, or makes its own at the deadline.
    Prove {
        number: u64,
        deadline: Instant,
    },
}

/// From a mirror to a link.
pub enum Answer {
    Stored(Buffer),
    Proved(u64),
}

#[derive(Clone, Copy, Default, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Progress {
    /// How many of this link's batches the mirror has stored.
    pub stored: u64,
    /// The newest request for proof that it has answered.
    pub proved: u64,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Control {
    len: u64,
    sequence: u64,
    prove: u64,
}

/// One thread's end of a queue in each direction.
pub struct Channel<Out, In> {
    outgoing: Producer<Out>,
    pub incoming: Consumer<In>,
}

impl<Out, In> Channel<Out, In> {
    fn pair(slots: usize) -> (Self, Channel<In, Out>) {
        let ((outgoing, far_in), (far_out, incoming)) =
            (RingBuffer::new(slots), RingBuffer::new(slots));
        (Self { outgoing, incoming }, Channel { outgoing: far_out, incoming: far_in })
    }

    pub fn send(&mut self, message: Out) {
        assert!(self.outgoing.push(message).is_ok(), "a queue holds all that can be in flight");
    }

    pub fn receive(&mut self) -> Option<In> {
        self.incoming.pop().ok()
    }
}

pub type OwnersEnd = Channel<Order, Progress>;
pub type MirrorsEnd = Channel<Answer, Order>;

pub struct Link {
    epoll: OwnedFd,
    sender: Sender,
    receiver: Receiver,
}

impl Link {
    pub fn new(
        to_mirror: TcpStream,
        from_owner: TcpStream,
        slots: usize,
    ) -> Result<(Self, OwnersEnd, MirrorsEnd)> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        for (key, stream) in (0..).zip([&to_mirror, &from_owner]) {
            epoll::add(&epoll, stream, epoll::EventData::new_u64(key), epoll::EventFlags::IN)?;
        }
        let ((owner, owners_end), (mirror, mirrors_end)) =
            (Channel::pair(slots), Channel::pair(slots));
        let sender = Sender { wire: Wire::new(to_mirror)?, owner, prove: 0, deadline: None };
        let receiver = Receiver {
            wire: Wire::new(from_owner)?,
            mirror,
            buffers: Pool::new(BATCH_BUFFERS, BATCH_BUFFER_BYTES),
            arriving: None,
            heard: Progress::default(),
            owed: Progress::default(),
            told: Progress::default(),
        };
        Ok((Self { epoll, sender, receiver }, owners_end, mirrors_end))
    }

    pub fn pass(&mut self) -> Result<()> {
        let mut events = [MaybeUninit::uninit(); 2];
        for event in epoll::wait(&self.epoll, &mut events, Some(&Timespec::default()))?.0 {
            match { event.data }.u64() {
                0 => self.sender.hear()?,
                _ => self.receiver.wire.receive()?,
            }
        }
        self.receiver.hear()?;
        self.receiver.answer()?;
        self.sender.send()
    }
}

struct Sender {
    wire: Wire,
    owner: Channel<Progress, Order>,
    /// The newest request for proof, and when it must leave if it has not yet.
    prove: u64,
    deadline: Option<Instant>,
}

impl Sender {
    fn hear(&mut self) -> Result<()> {
        self.wire.receive()?;
        let mut newest = None;
        while self.wire.has_record() {
            newest = Some(open(&mut self.wire)?);
        }
        newest.into_iter().for_each(|progress| self.owner.send(progress));
        Ok(())
    }

    fn send(&mut self) -> Result<()> {
        let mut sealed = 0;
        while sealed < BATCH_BYTES
            && let Some(order) = self.owner.receive()
        {
            match order {
                Order::Prove { number, deadline } => {
                    (self.prove, self.deadline) = (number, self.deadline.or(Some(deadline)));
                }
                Order::Store(batch) => {
                    self.seal(&batch.buffer.bytes()[..batch.len], batch.sequence)?;
                    sealed += batch.len;
                }
            }
        }
        if self.deadline.is_some_and(|deadline| Instant::now() >= deadline) {
            self.seal(&[], 0)?;
        }
        self.wire.send()
    }

    fn seal(&mut self, records: &[u8], sequence: u64) -> Result<()> {
        self.deadline = None;
        let control = Control { len: records.len() as u64, sequence, prove: self.prove };
        self.wire.seal(control.as_bytes())?;
        self.wire.seal(records)
    }
}

struct Receiver {
    wire: Wire,
    mirror: Channel<Order, Answer>,
    buffers: Pool,
    /// The batch that is being decrypted, and how much of it has been.
    arriving: Option<(Batch, usize)>,
    /// What the mirror has been asked for, what it has done, and what the owner knows of that.
    heard: Progress,
    owed: Progress,
    told: Progress,
}

impl Receiver {
    fn hear(&mut self) -> Result<()> {
        while self.wire.has_record() {
            match &mut self.arriving {
                Some((batch, filled)) => {
                    *filled += self.wire.open(&mut batch.buffer.bytes_mut()[*filled..])?;
                }
                None if self.buffers.is_low() => break,
                None => self.begin_frame()?,
            }
            if let Some((batch, _)) = self.arriving.take_if(|(it, filled)| *filled == it.len) {
                record::verify_all(&batch.buffer.bytes()[..batch.len])?;
                self.heard.stored += 1;
                self.mirror.send(Order::Store(batch));
            }
        }
        Ok(())
    }

    fn begin_frame(&mut self) -> Result<()> {
        let Control { len, sequence, prove } = open(&mut self.wire)?;
        if std::mem::replace(&mut self.heard.proved, prove) != prove {
            self.mirror.send(Order::Prove { number: prove, deadline: Instant::now() });
        }
        let batch = || Batch { buffer: self.buffers.take(), len: len as usize, sequence };
        self.arriving = (len > 0).then(batch).map(|batch| (batch, 0));
        Ok(())
    }

    fn answer(&mut self) -> Result<()> {
        while let Some(answer) = self.mirror.receive() {
            match answer {
                Answer::Proved(number) => self.owed.proved = number,
                Answer::Stored(buffer) => {
                    self.buffers.give(buffer);
                    self.owed.stored += 1;
                }
            }
        }
        // A proof waits for an acknowledgement that is about to go anyway.
        let owes_proof = self.owed != self.told && self.owed.stored == self.heard.stored;
        if owes_proof || self.owed.stored != self.told.stored {
            self.told = self.owed;
            self.wire.seal(self.told.as_bytes())?;
        }
        self.wire.send()
    }
}

/// Opens a record that holds one value.
fn open<T: FromBytes + IntoBytes + Copy>(wire: &mut Wire) -> Result<T> {
    let mut with_room = <[T; 2]>::new_zeroed();
    anyhow::ensure!(wire.open(with_room.as_mut_bytes())? == size_of::<T>(), "a frame is malformed");
    Ok(with_room[0])
}
