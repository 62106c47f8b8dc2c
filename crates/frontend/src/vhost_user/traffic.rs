//! One device's requests on their way from the rings to the host, and back.
//!
//! A request's descriptors are read as soon as it is offered, so that it can overtake requests of
//! another [`Class`] that wait ahead of it in the ring. A write's data stays in the guest's memory
//! until its disk has room for it. Large requests are copied by [`Transfers`].
//!
//! A write that is unfinished in its ring is done again by the next back end, however much of it had
//! taken effect. A guest that had read it could then see it come back over a later write. So **a read
//! completes only after every write whose data it may have**. Any earlier try of a write then goes unseen.

use std::collections::VecDeque;

use slab::Slab;
use tandem_log::buffer;
use tandem_protocol::{GuestError, GuestOp, ReadData, Time};

use super::Fault;
use super::block::{Command, Request, Status};
use super::device::Device;
use super::transfer::{Copied, Transfers};
use crate::budget::{Class, Permit};
use crate::connection::{Intake, Session, TURN_BYTES, TURN_REQUESTS};

/// Long chains of tiny buffers take time too, though they carry little data.
const TURN_DESCRIPTORS: usize = 256;
/// Bounds the memory of waiting requests. QEMU's default ring fits, full of the longest chains.
const MAX_WAITING_DESCRIPTORS: usize = 128 * 129;

#[derive(Default)]
pub struct Traffic {
    /// Requests that have left their ring and have no permit yet, by class, and since when.
    waiting: [VecDeque<(Request, Time)>; Class::ALL.len()],
    waiting_descriptors: usize,
    transfers: Transfers,
    submitted: Slab<Request>,
    held: Vec<HeldRead>,
    taken: u64,
    /// At least as many as are unfinished.
    writes: usize,
}

/// A read that has its data, and waits for the writes that overlapped it then.
struct HeldRead {
    request: Request,
    data: ReadData,
    permit: Permit,
    /// How many of them are unfinished. Their numbers are below `before`.
    writes: usize,
    before: u64,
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
    /// Whether every request that was begun has finished. Waiting ones have not been begun, and
    /// a held read has left no trace.
    pub fn is_drained(&self) -> bool {
        self.submitted.is_empty() && self.transfers.is_empty()
    }

    pub fn has_waiting(&self) -> bool {
        self.waiting_descriptors > 0 || !self.held.is_empty()
    }

    /// Whether nothing more can leave the rings until something is answered.
    pub fn is_full(&self) -> bool {
        self.waiting_descriptors >= MAX_WAITING_DESCRIPTORS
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
        // Reads wait until the writes that they may see are known, unless they are in those writes' way.
        let has_reads = |class| !self.waiting[class as usize].is_empty();
        let reads_wait = (has_reads(Class::SmallRead) || has_reads(Class::LargeRead))
            && !self.is_full()
            && device.has_inherited();
        for class in Class::ALL.into_iter().filter(|class| class.writes() || !reads_wait) {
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
            let Some(mut request) = device.take()? else { break };
            (request.number, self.taken) = (self.taken, self.taken + 1);
            self.writes += usize::from(request.command.is_write());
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
        if !session.budget.is_window_open(class) {
            return None;
        }
        let mut permit = session.budget.admit(class, data_bytes)?;
        permit.enter_window();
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
            Command::Zero { offset, len, unmap } => (GuestOp::Zero { offset, len, unmap }, 0),
            Command::Flush => (GuestOp::Flush, 0),
            Command::Finish(status) => return device.complete(request, status).map(|()| 0),
            Command::Write { offset, len } => {
                if permit.class() == Class::LargeWrite {
                    self.transfers.begin_write(request, permit, offset, &device.memory);
                    return Ok(0);
                }
                let (len, mut data) = (len as usize, buffer::take(len as usize));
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

    /// Completes a request, unless it is a read that is large or must be held.
    pub fn answer(
        &mut self,
        device: &mut Device,
        tag: u64,
        result: Result<ReadData, GuestError>,
        permit: Permit,
    ) -> Result<(), Fault> {
        let Some(request) = self.submitted.try_remove(tag as usize) else { return Ok(()) };
        let (command, number) = (request.command, request.number);
        match (result, self.count_writes_over(command)) {
            (Ok(data), writes @ 1..) => {
                self.held.push(HeldRead { request, data, permit, writes, before: self.taken });
            }
            (result, _) => self.complete(device, request, result, permit)?,
        }
        if !command.is_write() {
            return Ok(());
        }
        self.writes -= 1;
        let released = self.held.extract_if(.., |read| {
            read.writes -=
                usize::from(number < read.before && command.overwrites(read.request.command));
            read.writes == 0
        });
        let mut released = released.collect::<Vec<_>>().into_iter();
        released.try_for_each(|it| self.complete(device, it.request, Ok(it.data), it.permit))
    }

    /// How many unfinished writes overlap a read.
    fn count_writes_over(&self, read: Command) -> usize {
        if self.writes == 0 || !matches!(read, Command::Read { .. }) {
            return 0;
        }
        let waiting = [Class::SmallWrite, Class::LargeWrite].map(|it| &self.waiting[it as usize]);
        let unfinished = (waiting.into_iter().flatten().map(|(it, _)| it))
            .chain(self.transfers.requests())
            .chain(self.submitted.iter().map(|(_, it)| it));
        unfinished.filter(|it| it.command.overwrites(read)).count()
    }

    fn complete(
        &mut self,
        device: &mut Device,
        mut request: Request,
        result: Result<ReadData, GuestError>,
        permit: Permit,
    ) -> Result<(), Fault> {
        match result {
            Ok(data) if permit.class() == Class::LargeRead => {
                self.transfers.begin_read(request, permit, data, &device.memory);
                Ok(())
            }
            Ok(data) => {
                data.buffers().try_for_each(|part| request.fill(&device.memory, part))?;
                device.complete(request, Status::Ok)
            }
            Err(_) => device.complete(request, Status::IoError),
        }
    }

    /// Passes on the large requests that have been copied, and hands out more copying. Returns
    /// whether it got anywhere.
    pub fn tend_transfers(
        &mut self,
        device: &mut Device,
        session: &Session,
        intake: &mut Intake,
    ) -> Result<bool, Fault> {
        let mut progressed = false;
        while let Some(copied) = self.transfers.next_copied(&device.memory)? {
            progressed = true;
            match copied {
                Copied::Write { request, permit, offset, data } => {
                    let op = GuestOp::Write { offset, data };
                    self.submit(request, permit, op, device, session, intake);
                }
                Copied::Read { request } => device.complete(request, Status::Ok)?,
            }
        }
        Ok(self.transfers.hand_out(intake.jobs) || progressed)
    }

    pub fn has_transfers(&self) -> bool {
        !self.transfers.is_empty()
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
        self.held.drain(..).for_each(|it| device.put_back(it.request));
        (self.waiting_descriptors, self.writes) = (0, 0);
    }
}
