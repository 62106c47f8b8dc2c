//! One device's requests on their way from the rings to the host, and back.
//!
//! A request's descriptors are read as soon as it is offered, so that it can overtake requests of
//! another [`Class`] that wait ahead of it in the ring. A write's data stays in the guest's memory
//! until its disk has room for it. Large requests are copied only by [`Traffic::step`].

use std::collections::VecDeque;

use bytes::BytesMut;
use slab::Slab;
use tandem_log::buffer;
use tandem_protocol::{GuestError, GuestOp, ReadData, Time};

use super::Fault;
use super::block::{Command, Request, Status};
use super::device::Device;
use crate::budget::{Class, Permit};
use crate::connection::{Intake, STEP_BYTES, Session, TURN_BYTES, TURN_REQUESTS};

/// Long chains of tiny buffers take time too, though they carry little data.
const TURN_DESCRIPTORS: usize = 256;
/// Bounds the memory of waiting requests. QEMU's default ring fits, full of the longest chains.
const MAX_WAITING_DESCRIPTORS: usize = 128 * 129;

/// A large write whose data is being copied from the guest.
struct Incoming {
    request: Request,
    offset: u64,
    data: BytesMut,
    permit: Permit,
}

/// A large read whose data is being copied to the guest.
struct Outgoing {
    request: Request,
    data: ReadData,
    _permit: Permit,
}

#[derive(Default)]
pub struct Traffic {
    /// Requests that have left their ring and have no permit yet, by class, and since when.
    waiting: [VecDeque<(Request, Time)>; Class::ALL.len()],
    waiting_descriptors: usize,
    incoming: Option<Incoming>,
    submitted: Slab<Request>,
    outgoing: VecDeque<Outgoing>,
    /// Steps go in and out by turns.
    last_step_was_in: bool,
}

/// A request's class, and how much data it holds.
fn classify(command: Command) -> (Class, u64) {
    match command {
        Command::Read { len, .. } => (Class::of_read(len), len),
        Command::Write { len, .. } => (Class::of_write(len), len),
        Command::Zero { len, .. } => (Class::of_write(len), 0),
        Command::Flush | Command::Finish(_) => (Class::SmallRead, 0),
    }
}

impl Traffic {
    /// Whether every request that was begun has finished. Waiting ones have not been begun.
    pub fn is_drained(&self) -> bool {
        self.submitted.is_empty() && !self.has_bulk()
    }

    pub fn has_waiting(&self) -> bool {
        self.waiting_descriptors > 0
    }

    /// Whether nothing more can leave the rings until something is answered.
    pub fn is_full(&self) -> bool {
        self.waiting_descriptors >= MAX_WAITING_DESCRIPTORS
    }

    pub fn has_bulk(&self) -> bool {
        self.incoming.is_some() || !self.outgoing.is_empty()
    }

    /// One turn of reading the rings and submitting what fits. Returns whether it got anywhere.
    pub fn take(
        &mut self,
        device: &mut Device,
        session: &Session,
        intake: &mut Intake,
    ) -> Result<bool, Fault> {
        let mut progressed = self.read_rings(device, session.budget.now())?;
        if device.memory.fuse.is_blown() {
            return Ok(true);
        }
        for class in Class::ALL {
            let mut copied_bytes = 0;
            for _ in 0..TURN_REQUESTS {
                let Some((request, permit)) = self.admit(class, session) else { break };
                progressed = true;
                copied_bytes += self.begin(request, permit, device, session, intake)?;
                if copied_bytes >= TURN_BYTES {
                    break;
                }
            }
        }
        Ok(progressed)
    }

    fn read_rings(&mut self, device: &mut Device, now: Time) -> Result<bool, Fault> {
        let mut descriptors = 0;
        for _ in 0..TURN_REQUESTS {
            if descriptors >= TURN_DESCRIPTORS || self.is_full() {
                break;
            }
            let Some(request) = device.take()? else { break };
            descriptors += request.descriptors;
            self.waiting_descriptors += request.descriptors;
            self.waiting[classify(request.command).0 as usize].push_back((request, now));
        }
        Ok(descriptors > 0)
    }

    /// The oldest waiting request of a class, if there is room for it.
    fn admit(&mut self, class: Class, session: &Session) -> Option<(Request, Permit)> {
        let queue = &mut self.waiting[class as usize];
        let (_, data_bytes) = classify(queue.front()?.0.command);
        let is_copying = class == Class::LargeWrite && self.incoming.is_some();
        if is_copying || !session.budget.is_window_open(class) {
            return None;
        }
        let mut permit = session.budget.admit(class, data_bytes)?;
        let (request, seen) = queue.pop_front()?;
        permit.seen = seen;
        self.waiting_descriptors -= request.descriptors;
        Some((request, permit))
    }

    /// Returns how many bytes it copied.
    fn begin(
        &mut self,
        mut request: Request,
        permit: Permit,
        device: &mut Device,
        session: &Session,
        intake: &mut Intake,
    ) -> Result<usize, Fault> {
        let (op, copied_bytes) = match request.command {
            Command::Read { offset, len } => (GuestOp::Read { offset, len }, 0),
            Command::Zero { offset, len } => (GuestOp::Zero { offset, len }, 0),
            Command::Flush => (GuestOp::Flush, 0),
            Command::Finish(status) => return device.complete(request, status).map(|()| 0),
            Command::Write { offset, len } => {
                let (len, mut data) = (len as usize, buffer::take(len as usize));
                if permit.class() == Class::LargeWrite {
                    self.incoming = Some(Incoming { request, offset, data, permit });
                    return Ok(0);
                }
                request.data.gather(&device.memory, &mut data, len)?;
                (GuestOp::Write { offset, data: data.freeze() }, len)
            }
        };
        self.submit(request, permit, op, device, session, intake);
        Ok(copied_bytes)
    }

    fn submit(
        &mut self,
        request: Request,
        permit: Permit,
        op: GuestOp,
        device: &Device,
        session: &Session,
        intake: &mut Intake,
    ) {
        // Otherwise what was read is not the guest's, and the connection is about to end.
        if !device.memory.fuse.is_blown() {
            intake.submit(session, self.submitted.insert(request) as u64, permit, op);
        }
    }

    /// Completes a request, unless it is a large read.
    pub fn answer(
        &mut self,
        device: &mut Device,
        tag: u64,
        result: Result<ReadData, GuestError>,
        permit: Permit,
    ) -> Result<(), Fault> {
        let Some(mut request) = self.submitted.try_remove(tag as usize) else { return Ok(()) };
        match result {
            Ok(data) if permit.class() == Class::LargeRead => {
                self.outgoing.push_back(Outgoing { request, data, _permit: permit });
                Ok(())
            }
            Ok(data) => {
                data.buffers().try_for_each(|part| request.fill(&device.memory, part))?;
                device.complete(request, Status::Ok)
            }
            Err(_) => device.complete(request, Status::IoError),
        }
    }

    /// Copies one piece of one large request.
    pub fn step(
        &mut self,
        device: &mut Device,
        session: &Session,
        intake: &mut Intake,
    ) -> Result<(), Fault> {
        let goes_in = self.outgoing.is_empty() || !self.last_step_was_in;
        let write = self.incoming.take_if(|_| goes_in);
        self.last_step_was_in = write.is_some();
        if let Some(mut write) = write {
            let source = &mut write.request.data;
            source.gather(&device.memory, &mut write.data, source.len().min(STEP_BYTES))?;
            if source.len() > 0 {
                self.incoming = Some(write);
            } else {
                let op = GuestOp::Write { offset: write.offset, data: write.data.freeze() };
                self.submit(write.request, write.permit, op, device, session, intake);
            }
        } else if let Some(mut read) = self.outgoing.pop_front() {
            let mut room_bytes = STEP_BYTES;
            for part in read.data.buffers() {
                let part = &part[..part.len().min(room_bytes)];
                read.request.fill(&device.memory, part)?;
                room_bytes -= part.len();
                if room_bytes == 0 {
                    break;
                }
            }
            read.data.advance(STEP_BYTES - room_bytes);
            match read.data.is_empty() {
                true => device.complete(read.request, Status::Ok)?,
                false => self.outgoing.push_front(read),
            }
        }
        Ok(())
    }

    /// Returns the waiting requests to their rings, so that a VM that stops need not wait for them.
    pub fn put_back(&mut self, device: &mut Device) {
        assert!(
            self.is_drained(),
            "a ring cannot tell which of its unfinished requests were begun"
        );
        self.waiting
            .iter_mut()
            .flat_map(|queue| queue.drain(..))
            .for_each(|(it, _)| device.put_back(it));
        self.waiting_descriptors = 0;
    }
}
