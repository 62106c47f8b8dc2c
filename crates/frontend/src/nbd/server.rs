//! One NBD connection.

use std::mem;
use std::rc::Rc;

use bytes::Bytes;
use mio::net::UnixStream;
use mio::{Registry, Token};
use tandem_protocol::{GuestError, GuestOp};

use super::inbox::{Inbox, Payload};
use super::outbox::Outbox;
use super::request::reply_header;
use super::{Command, Errno, Handshake, Request, Step};
use crate::budget::{Effect, Permit};
use crate::connection::{Connection, Hangup, Intake, Session, TURN_BYTES, TURN_REQUESTS};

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

/// How far one step got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Progress {
    Made,
    NeedsInput,
    NeedsRoom,
}

pub struct Server {
    socket: UnixStream,
    inbox: Inbox,
    outbox: Outbox,
    expect: Expect,
    last_step: Progress,
    /// The client can hear no answer, so what it left unread in the socket is dropped. It may be
    /// sending the same again on a new connection.
    abandoned: bool,
}

impl Server {
    pub fn new(socket: UnixStream, registry: Rc<Registry>, token: Token) -> Self {
        let mut outbox = Outbox::new(registry, token);
        outbox.push_raw(Bytes::from_static(Handshake::GREETING));
        let expect = Expect::Option(Handshake::default());
        let last_step = Progress::NeedsInput;
        Self { socket, inbox: Inbox::new(), outbox, expect, last_step, abandoned: false }
    }

    fn receive(&mut self) -> Result<(), Hangup> {
        match &mut self.expect {
            Expect::Payload { payload, .. } if payload.missing_bytes() >= TURN_BYTES / 2 => {
                self.inbox.read_into(&self.socket, payload)
            }
            _ => self.inbox.refill(&self.socket),
        }
    }

    fn step(&mut self, session: &Session, intake: &mut Intake) -> Result<Progress, Hangup> {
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
            Expect::Request => self.begin_request(session, intake),
            Expect::Payload { payload, .. } => {
                let whole = self.inbox.drain_into(payload);
                Ok(if whole { self.end_request(session, intake) } else { Progress::NeedsInput })
            }
            Expect::Refuse { skip_bytes, .. } => {
                let count = self.inbox.unread().len().min(*skip_bytes);
                self.inbox.consume(count);
                *skip_bytes -= count;
                let whole = *skip_bytes == 0;
                Ok(if whole { self.end_request(session, intake) } else { Progress::NeedsInput })
            }
            Expect::Nothing if self.outbox.is_empty() && session.budget.is_unused() => {
                Err(Hangup::Left)
            }
            Expect::Nothing => Ok(Progress::NeedsRoom),
        }
    }

    fn begin_request(
        &mut self,
        session: &Session,
        intake: &mut Intake,
    ) -> Result<Progress, Hangup> {
        let Some(Request { cookie, payload_bytes, command }) =
            Request::decode(self.inbox.unread(), session.export.size_bytes)?
        else {
            return Ok(Progress::NeedsInput);
        };
        let (data_bytes, effect) = match command {
            Ok(Command::Read { len, .. }) => (len, Effect::None),
            Ok(Command::Write { .. } | Command::Zero { .. }) => {
                (payload_bytes as u64, Effect::Writes)
            }
            _ => (0, Effect::None),
        };
        let Some(permit) = session.budget.admit(data_bytes, effect) else {
            return Ok(Progress::NeedsRoom);
        };
        self.inbox.consume(Request::HEADER_BYTES);
        match command {
            Ok(Command::Read { offset, len }) => {
                intake.submit(session, cookie, permit, GuestOp::Read { offset, len });
            }
            Ok(Command::Zero { offset, len }) => {
                intake.submit(session, cookie, permit, GuestOp::Zero { offset, len });
            }
            Ok(Command::Flush) => intake.submit(session, cookie, permit, GuestOp::Flush),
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

    fn end_request(&mut self, session: &Session, intake: &mut Intake) -> Progress {
        match mem::replace(&mut self.expect, Expect::Request) {
            Expect::Payload { cookie, offset, payload, permit } => {
                let write = GuestOp::Write { offset, data: payload.into_bytes() };
                intake.submit(session, cookie, permit, write);
            }
            Expect::Refuse { cookie, errno, permit, .. } => {
                self.outbox.push_reply(reply_header(cookie, Some(errno)), Bytes::new(), permit);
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
        let mut progressed = self.last_step == Progress::NeedsInput && self.inbox.is_readable();
        if progressed {
            self.receive()?;
        }
        // A write takes two steps.
        for _ in 0..2 * TURN_REQUESTS {
            self.last_step = self.step(session, intake)?;
            match self.last_step {
                Progress::Made => progressed = true,
                Progress::NeedsInput if self.inbox.has_ended() => self.expect = Expect::Nothing,
                Progress::NeedsInput | Progress::NeedsRoom => break,
            }
        }
        Ok(progressed)
    }

    fn answer(&mut self, cookie: u64, result: Result<Bytes, GuestError>, permit: Permit) {
        let header = reply_header(cookie, result.as_ref().err().map(|&error| error.into()));
        self.outbox.push_reply(header, result.unwrap_or_default(), permit);
    }

    fn flush(&mut self) -> Result<bool, Hangup> {
        self.outbox.send(&mut self.socket)
    }

    fn is_idle(&self) -> bool {
        let awaits_input = self.last_step == Progress::NeedsInput && !self.inbox.has_ended();
        awaits_input && !self.inbox.is_readable() && !self.outbox.can_send() && !self.abandoned
    }

    fn is_established(&self) -> bool {
        !matches!(self.expect, Expect::Option(_))
    }
}
