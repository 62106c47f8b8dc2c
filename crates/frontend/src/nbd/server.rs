//! One NBD connection.
//!
//! Nothing in a stream can be read before what precedes it. So writes are read for as long as there
//! is memory, and wait here for their disk's window, where requests of another class can pass them.

use std::collections::VecDeque;
use std::mem;
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use mio::net::UnixStream;
use mio::unix::SourceFd;
use mio::{Registry, Token};
use tandem_protocol::{GuestError, GuestOp, ReadData};

use super::errand::Errand;
use super::inbox::{Inbox, Payload};
use super::outbox::Outbox;
use super::request::reply_header;
use super::{Command, Errno, Handshake, Request, Step};
use crate::budget::{Class, Permit};
use crate::closer::Guarded;
use crate::connection::{Connection, Hangup, Intake, Needs, Session, TURN_REQUESTS};
use crate::job::{CopyJob, STEP_BYTES};

/// A turn has time to read some requests, the rest of a payload, and the requests behind that.
const TURN_READS: usize = 3;

/// What the next bytes from the client are.
#[derive(Debug)]
enum Expect {
    Option(Handshake),
    Request,
    Payload {
        cookie: u64,
        offset: u64,
        payload: Payload,
        permit: Permit,
    },
    /// The same, while another thread reads it.
    LentPayload {
        cookie: u64,
        offset: u64,
        errand: Errand<Payload>,
        permit: Permit,
    },
    /// The payload of an invalid write. Clients expect the refusal only after they have sent it.
    Refuse {
        cookie: u64,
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
    /// Another thread is reading a payload, and will have the shard poll when it has done.
    NeedsJob,
}

/// A request that has been read whole.
struct Waiting {
    cookie: u64,
    permit: Permit,
    op: GuestOp,
}

pub struct Server {
    socket: Arc<Guarded<UnixStream>>,
    registry: Rc<Registry>,
    inbox: Inbox,
    outbox: Outbox,
    expect: Expect,
    progress: Progress,
    /// Requests that the host has not been given, by class.
    waiting: [VecDeque<Waiting>; Class::ALL.len()],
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
        registry.register(&mut *socket, token, mio::Interest::READABLE)?;
        let mut outbox = Outbox::new(Rc::clone(&registry), token);
        outbox.push_raw(Bytes::from_static(Handshake::GREETING));
        let expect = Expect::Option(Handshake::default());
        let progress = Progress::NeedsInput;
        Ok(Self {
            socket: socket.into(),
            registry,
            inbox: Inbox::new(),
            outbox,
            expect,
            progress,
            waiting: Default::default(),
            abandoned: false,
        })
    }

    fn enqueue(&mut self, cookie: u64, permit: Permit, op: GuestOp) {
        self.waiting[permit.class() as usize].push_back(Waiting { cookie, permit, op });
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
                intake.submit(session, next.cookie, next.permit, next.op);
                progressed = true;
            }
        }
        progressed
    }

    /// Reads once. The rest of a long payload is handed out instead.
    fn receive(&mut self, jobs: &mut Vec<CopyJob>) -> Result<(), Hangup> {
        match mem::replace(&mut self.expect, Expect::Nothing) {
            Expect::Payload { cookie, offset, payload, permit }
                if payload.missing_bytes() > STEP_BYTES =>
            {
                let (errand, job) = self.inbox.lend(self.socket.clone(), payload);
                self.expect = Expect::LentPayload { cookie, offset, errand, permit };
                jobs.push(job);
                return Ok(());
            }
            other => self.expect = other,
        }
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
                let step = handshake.step(self.inbox.unread(), &session.export, &mut reply)?;
                let Some((len, step)) = step else { return Ok(Progress::NeedsInput) };
                self.inbox.consume(len);
                self.outbox.push_raw(reply.into());
                match step {
                    Step::Negotiate => {}
                    Step::Transmit => self.expect = Expect::Request,
                    Step::Abort => self.expect = Expect::Nothing,
                }
                Ok(Progress::Made)
            }
            Expect::Request => self.begin_request(session),
            Expect::LentPayload { errand, .. } => {
                let Some((payload, moved)) = errand.finished() else {
                    return Ok(Progress::NeedsJob);
                };
                self.inbox.take_back(moved)?;
                if let Expect::LentPayload { cookie, offset, permit, .. } =
                    mem::replace(&mut self.expect, Expect::Nothing)
                {
                    self.expect = Expect::Payload { cookie, offset, payload, permit };
                }
                Ok(Progress::Made)
            }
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
        let Some(Request { cookie, payload_bytes, command }) =
            Request::decode(self.inbox.unread(), session.export.size_bytes)?
        else {
            return Ok(Progress::NeedsInput);
        };
        let command = match command {
            Ok(Command::Write { .. } | Command::Zero { .. }) if session.export.is_read_only() => {
                Err(Errno::NotPermitted)
            }
            other => other,
        };
        let (class, data_bytes) = match command {
            Ok(Command::Read { len, .. }) => (Class::of_read(len), len),
            Ok(Command::Write { .. }) => {
                (Class::of_write(payload_bytes as u64), payload_bytes as u64)
            }
            Ok(Command::Zero { len, .. }) => (Class::of_write(len), 0),
            _ => (Class::SmallRead, 0),
        };
        let Some(permit) = session.budget.admit(class, data_bytes) else {
            return Ok(Progress::NeedsRoom);
        };
        self.inbox.consume(Request::HEADER_BYTES);
        match command {
            Ok(Command::Read { offset, len }) => {
                self.enqueue(cookie, permit, GuestOp::Read { offset, len });
            }
            Ok(Command::Zero { offset, len, unmap }) => {
                self.enqueue(cookie, permit, GuestOp::Zero { offset, len, unmap });
            }
            Ok(Command::Flush) => self.enqueue(cookie, permit, GuestOp::Flush),
            Ok(Command::Write { offset }) => {
                let payload = Payload::new(payload_bytes);
                self.expect = Expect::Payload { cookie, offset, payload, permit };
            }
            Ok(Command::Disconnect) => self.expect = Expect::Nothing,
            Err(errno) => {
                self.expect = Expect::Refuse { cookie, errno, skip_bytes: payload_bytes, permit };
            }
        }
        Ok(Progress::Made)
    }

    fn end_request(&mut self) -> Progress {
        match mem::replace(&mut self.expect, Expect::Request) {
            Expect::Payload { cookie, offset, payload, permit } => {
                let write = GuestOp::Write { offset, data: payload.into_bytes() };
                self.enqueue(cookie, permit, write);
            }
            Expect::Refuse { cookie, errno, permit, .. } => {
                self.outbox.push_reply(
                    reply_header(cookie, Some(errno)),
                    ReadData::default(),
                    permit,
                );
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
        let (mut progressed, mut reads) = (self.outbox.take_back(&self.socket)?, 0);
        // A write is decoded in two parts.
        for _ in 0..2 * TURN_REQUESTS {
            self.progress = self.decode(session)?;
            match self.progress {
                Progress::Made => progressed = true,
                Progress::NeedsInput if self.inbox.has_ended() => {
                    (self.expect, self.progress) = (Expect::Nothing, Progress::Made);
                    progressed = true;
                }
                Progress::NeedsInput if self.inbox.is_readable() && reads < TURN_READS => {
                    self.receive(intake.jobs)?;
                    (self.progress, progressed, reads) = (Progress::Made, true, reads + 1);
                }
                Progress::NeedsInput | Progress::NeedsRoom | Progress::NeedsJob => break,
            }
        }
        Ok(self.submit(session, intake) || progressed)
    }

    fn answer(&mut self, cookie: u64, result: Result<ReadData, GuestError>, permit: Permit) {
        let header = reply_header(cookie, result.as_ref().err().map(|&error| error.into()));
        self.outbox.push_reply(header, result.unwrap_or_default(), permit);
    }

    fn flush(&mut self) -> Result<bool, Hangup> {
        self.outbox.send_small(&self.socket)
    }

    fn step(&mut self, jobs: &mut Vec<CopyJob>) -> Result<(), Hangup> {
        self.outbox.send_large(&self.socket, jobs)
    }

    fn needs(&self) -> Needs {
        let awaits_event = self.progress == Progress::NeedsInput
            && !self.inbox.has_ended()
            && !self.inbox.is_readable();
        Needs {
            poll: !awaits_event
                || self.abandoned
                || self.outbox.is_lent()
                || self.waiting.iter().any(|it| !it.is_empty()),
            flush: self.outbox.can_send_small(),
            step: self.outbox.can_send_large(),
        }
    }

    fn dismiss(&mut self) {
        let _ = self.registry.deregister(&mut SourceFd(&self.socket.as_raw_fd()));
        let _ = self.socket.shutdown(Shutdown::Both);
    }

    fn is_established(&self) -> bool {
        !matches!(self.expect, Expect::Option(_))
    }
}
