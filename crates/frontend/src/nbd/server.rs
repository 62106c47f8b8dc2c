//! One NBD connection.
//!
//! Nothing in a stream can be read before what precedes it. So writes are read for as long as there
//! is memory, and wait here for their disk's window, where requests of another class can pass them.
//!
//! For the same reason the shard moves every byte itself. The whole stream would wait for any thread that
//! it was lent to. See journal/nbd-and-other-requests.md.

use std::collections::VecDeque;
use std::mem;
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::rc::Rc;

use bytes::Bytes;
use mio::net::UnixStream;
use mio::unix::SourceFd;
use mio::{Registry, Token};
use slab::Slab;
use tandem_protocol::{Context, GuestError, GuestOp, ReadData, SMALL_REQUEST_BYTES};

use super::contexts::StatusRequest;
use super::inbox::{Inbox, Payload};
use super::outbox::Outbox;
use super::reply::{Asker, Reply};
use super::{Command, Errno, Handshake, Request, Step};
use crate::budget::{Class, Permit, Stall};
use crate::closer::Guarded;
use crate::connection::{Connection, Hangup, Intake, Manner, Needs, Session, TURN_REQUESTS};

/// A turn stops reading after this much, which is about what a client's socket holds by default.
const TURN_INPUT_BYTES: usize = 192 << 10;
/// Room for a turn's replies while the client still reads the last. The kernel may allow less.
const SEND_BUFFER_BYTES: usize = 512 << 10;

/// What the next bytes from the client are.
#[derive(Debug)]
enum Expect {
    Option(Handshake),
    Request,
    Payload {
        asker: Asker,
        offset: u64,
        payload: Payload,
        permit: Permit,
    },
    /// The payload of an invalid write. Clients expect the refusal only after they have sent it.
    Refuse {
        asker: Asker,
        errno: Errno,
        skip_bytes: usize,
        permit: Permit,
    },
    /// The client has said goodbye, and is owed only its outstanding answers.
    Nothing,
}

/// How far the decoding got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Progress {
    Made,
    NeedsInput,
    NeedsRoom,
}

/// A request that has been read whole.
struct Waiting {
    asker: Asker,
    permit: Permit,
    op: GuestOp,
}

pub struct Server {
    socket: Guarded<UnixStream>,
    registry: Rc<Registry>,
    inbox: Inbox,
    outbox: Outbox,
    expect: Expect,
    progress: Progress,
    /// Requests that the host has not been given, by class.
    waiting: [VecDeque<Waiting>; Class::ALL.len()],
    /// Those that it has, by their tags.
    submitted: Slab<Asker>,
    /// Whether reads get structured replies.
    is_structured: bool,
    /// The metadata contexts that the client has selected.
    contexts: Vec<Context>,
    /// The client can hear no answer, so what it left unread in the socket is dropped. It may be
    /// sending the same again on a new connection.
    abandoned: bool,
}

impl Server {
    /// Registers a new client's socket, and greets it.
    pub fn accept(
        mut socket: Guarded<UnixStream>,
        registry: Rc<Registry>,
        token: Token,
    ) -> std::io::Result<Self> {
        rustix::net::sockopt::set_socket_oobinline(&*socket, true)?;
        rustix::net::sockopt::set_socket_send_buffer_size(&*socket, SEND_BUFFER_BYTES)?;
        registry.register(&mut *socket, token, mio::Interest::READABLE)?;
        let mut outbox = Outbox::new(Rc::clone(&registry), token);
        outbox.push_raw(Bytes::from_static(Handshake::GREETING));
        let expect = Expect::Option(Handshake::default());
        let progress = Progress::NeedsInput;
        Ok(Self {
            socket,
            registry,
            inbox: Inbox::new(),
            outbox,
            expect,
            progress,
            waiting: Default::default(),
            submitted: Slab::new(),
            is_structured: false,
            contexts: Vec::new(),
            abandoned: false,
        })
    }

    fn enqueue(&mut self, asker: Asker, permit: Permit, op: GuestOp) {
        self.waiting[permit.class() as usize].push_back(Waiting { asker, permit, op });
    }

    /// Returns whether any request fitted in its window.
    fn submit(&mut self, session: &Session, intake: &mut Intake) -> bool {
        let mut progressed = false;
        for (class, queue) in Class::ALL.into_iter().zip(&mut self.waiting) {
            for _ in 0..TURN_REQUESTS {
                let Some(next) = queue.pop_front_if(|_| session.budget.is_window_open(class))
                else {
                    break;
                };
                let tag = self.submitted.insert(next.asker) as u64;
                intake.submit(session, tag, next.permit, next.op);
                progressed = true;
            }
        }
        progressed
    }

    /// Reads once, and returns how many bytes came.
    fn receive(&mut self) -> Result<usize, Hangup> {
        match &mut self.expect {
            Expect::Payload { payload, permit, .. } if permit.class() == Class::LargeWrite => {
                self.inbox.read_into(&self.socket, payload)
            }
            _ => self.inbox.refill(&self.socket),
        }
    }

    fn decode(&mut self, session: &Session) -> Result<Progress, Hangup> {
        match &mut self.expect {
            // One answer at a time bounds what a client that never reads can make us hold.
            Expect::Option(_) if !self.outbox.is_empty() => Ok(Progress::NeedsRoom),
            Expect::Option(handshake) => {
                let mut reply = Vec::new();
                let step =
                    handshake.step(self.inbox.unread(), &session.export_as_told(), &mut reply)?;
                let Some((len, step)) = step else { return Ok(Progress::NeedsInput) };
                self.inbox.consume(len);
                self.is_structured = handshake.is_structured();
                self.contexts = handshake.contexts().to_vec();
                self.outbox.push_raw(reply.into());
                match step {
                    Step::Negotiate => {}
                    Step::Transmit => self.expect = Expect::Request,
                    Step::Abort => self.expect = Expect::Nothing,
                }
                Ok(Progress::Made)
            }
            Expect::Request => self.begin_request(session),
            Expect::Payload { payload, .. } => {
                let whole = self.inbox.drain_into(payload);
                Ok(if whole { self.end_request() } else { Progress::NeedsInput })
            }
            Expect::Refuse { skip_bytes, .. } => {
                let count = self.inbox.unread().len().min(*skip_bytes);
                self.inbox.consume(count);
                *skip_bytes -= count;
                let whole = *skip_bytes == 0;
                Ok(if whole { self.end_request() } else { Progress::NeedsInput })
            }
            Expect::Nothing if self.outbox.is_empty() && session.budget.is_unused() => {
                Err(Hangup::Left)
            }
            Expect::Nothing => Ok(Progress::NeedsRoom),
        }
    }

    fn begin_request(&mut self, session: &Session) -> Result<Progress, Hangup> {
        let Some(Request { cookie, payload_bytes, reads_from, command }) =
            Request::decode(self.inbox.unread(), session.export.size_bytes)?
        else {
            return Ok(Progress::NeedsInput);
        };
        let command = match command {
            Ok(Command::Write { .. } | Command::Zero { .. }) if !session.may_write() => {
                Err(Errno::NotPermitted)
            }
            Ok(Command::BlockStatus { .. }) if self.contexts.is_empty() => Err(Errno::Invalid),
            other => other,
        };
        let (class, data_bytes) = match command {
            Ok(Command::Read { len, .. }) => (Class::of_read(len), len),
            Ok(Command::Write { .. }) => {
                (Class::of_write(payload_bytes as u64), payload_bytes as u64)
            }
            Ok(Command::Zero { len, .. }) => (Class::of_write(len), 0),
            Ok(Command::BlockStatus { .. }) => (Class::SmallRead, SMALL_REQUEST_BYTES),
            _ => (Class::SmallRead, 0),
        };
        let Some(permit) = session.budget.admit(class, data_bytes) else {
            return Ok(Progress::NeedsRoom);
        };
        self.inbox.consume(Request::HEADER_BYTES);
        let asker =
            Asker { cookie, chunks_from: reads_from.filter(|_| self.is_structured), status: None };
        match command {
            Ok(Command::Read { offset, len }) => {
                self.enqueue(asker, permit, GuestOp::Read { offset, len });
            }
            Ok(Command::Zero { offset, len, unmap }) => {
                self.enqueue(asker, permit, GuestOp::Zero { offset, len, unmap });
            }
            Ok(Command::BlockStatus { offset, len, wants_one }) => {
                let status = StatusRequest { len: len as u32, wants_one };
                let op = status.op(offset, &self.contexts);
                self.enqueue(Asker { status: Some(status), ..asker }, permit, op);
            }
            Ok(Command::Flush) => self.enqueue(asker, permit, GuestOp::Flush),
            Ok(Command::Write { offset }) => {
                let payload = Payload::new(payload_bytes);
                self.expect = Expect::Payload { asker, offset, payload, permit };
            }
            Ok(Command::Disconnect) => self.expect = Expect::Nothing,
            Err(errno) => {
                self.expect = Expect::Refuse { asker, errno, skip_bytes: payload_bytes, permit };
            }
        }
        Ok(Progress::Made)
    }

    fn end_request(&mut self) -> Progress {
        match mem::replace(&mut self.expect, Expect::Request) {
            Expect::Payload { asker, offset, payload, permit } => {
                let write = GuestOp::Write { offset, data: payload.into_data() };
                self.enqueue(asker, permit, write);
            }
            Expect::Refuse { asker, errno, permit, .. } => {
                self.outbox.push(Reply { to: asker, result: Err(errno) }, permit);
            }
            other => self.expect = other,
        }
        Progress::Made
    }
}

impl Connection for Server {
    fn ready(&mut self, event: &mio::event::Event) {
        self.inbox.ready(event);
        self.outbox.ready(event);
        self.abandoned |= event.is_write_closed();
    }

    fn poll(&mut self, session: &Session, intake: &mut Intake) -> Result<bool, Hangup> {
        if self.abandoned {
            return Err(Hangup::Left);
        }
        let (mut progressed, mut read_bytes) = (false, 0);
        // A write is decoded in two parts, and reads come between.
        for _ in 0..4 * TURN_REQUESTS {
            self.progress = self.decode(session)?;
            match self.progress {
                Progress::Made => progressed = true,
                Progress::NeedsInput if self.inbox.has_ended() => {
                    (self.expect, self.progress) = (Expect::Nothing, Progress::Made);
                    progressed = true;
                }
                Progress::NeedsInput
                    if self.inbox.is_readable() && read_bytes < TURN_INPUT_BYTES =>
                {
                    read_bytes += self.receive()?;
                    (self.progress, progressed) = (Progress::Made, true);
                }
                Progress::NeedsInput | Progress::NeedsRoom => break,
            }
        }
        // An option's answer ends the turn, so this is known before the client is told of the export.
        if matches!(&self.expect, Expect::Option(it) if it.wants_block_status()) {
            intake.manner = Manner::Qemu;
        }
        Ok(self.submit(session, intake) || progressed)
    }

    fn answer(&mut self, tag: u64, result: Result<ReadData, GuestError>, permit: Permit) {
        let (to, result) = (self.submitted.remove(tag as usize), result.map_err(Errno::from));
        match (to.status, result) {
            (Some(status), Ok(answer)) => {
                let reply = status.reply(to.cookie, &self.contexts, &answer.into_bytes());
                self.outbox.push_framed(reply, permit);
            }
            (_, result) => self.outbox.push(Reply { to, result }, permit),
        }
    }

    fn flush(&mut self) -> Result<bool, Hangup> {
        self.outbox.send(&self.socket)
    }

    fn step(&mut self) -> Result<(), Hangup> {
        self.outbox.add_piece();
        self.flush().map(drop)
    }

    fn needs(&self) -> Needs {
        let awaits_event = self.progress == Progress::NeedsInput
            && !self.inbox.has_ended()
            && !self.inbox.is_readable();
        Needs {
            poll: !awaits_event || self.abandoned || self.waiting.iter().any(|it| !it.is_empty()),
            flush: self.outbox.can_send(),
            step: self.outbox.can_add_piece(),
            stall: match &self.expect {
                _ if self.outbox.is_blocked() => Stall::Connection,
                Expect::Payload { permit, .. } | Expect::Refuse { permit, .. } if awaits_event => {
                    permit.as_stall()
                }
                _ => Stall::None,
            },
        }
    }

    fn dismiss(&mut self) {
        let _ = self.registry.deregister(&mut SourceFd(&self.socket.as_raw_fd()));
        let _ = self.socket.shutdown(Shutdown::Both);
    }

    fn is_closed(&self) -> bool {
        crate::process::is_closed(&*self.socket)
    }

    fn is_established(&self) -> bool {
        !matches!(self.expect, Expect::Option(_))
    }
}
