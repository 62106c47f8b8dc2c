//! One device's requests on their way from the rings to the host, and back.
//!
//! A request's descriptors are read as soon as it is offered, so that it can overtake requests of
//! another [`Class`] that wait ahead of it in the ring. A write's data stays in the guest's memory
//! until its disk has room for it. Large requests, and a backlog of writes, are copied by [`Transfers`].
//!
//! A write that is unfinished in its ring is done again by the next back end, however much of it had
//! taken effect. A guest that had read it could then see it come back over a later write. So **a read
//! completes only after every write whose data it may have**. Any earlier try of a write then goes unseen.

use std::collections::VecDeque;
use std::ops::Range;

use slab::Slab;
use tandem_log::WriteData;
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

/// Another thread copies and sums a small write of at least this size, if at least this many wait behind it.
/// Handing it out costs as much as 4 KiB do. See journal/writes-first.md.
const HANDED_OUT_BYTES: u64 = 8 << 10;
const HANDED_OUT_BACKLOG: usize = 2;

#[derive(Default)]
pub struct Traffic {
    /// Requests that have left their ring and have no permit yet, by class, and since when.
    waiting: [VecDeque<(Request, Time)>; Class::ALL.len()],
    waiting_descriptors: usize,
    transfers: Transfers,
    submitted: Slab<Request>,
    held: Vec<HeldRead>,
    taken: u64,
    /// Those that have left their rings, and have not been answered. It is stale while the device is empty.
    writes: Ranges,
    /// The writes that the host gets in several parts, by their numbers, and when each was first seen.
    long_writes: Vec<(u64, Time)>,
    /// While the device resumes: `taken` when its rings had given up all that they had inherited.
    inherited_below: Option<u64>,
}

/// Ranges that are not empty, and may overlap. A guest can keep thousands of writes waiting, so the
/// answer to each of its reads must not look at them all.
#[derive(Default)]
struct Ranges {
    /// Where they start, and where they end. Each list is sorted by itself.
    bounds: [VecDeque<u64>; 2],
}

impl Ranges {
    fn insert(&mut self, range: Range<u64>) {
        for (bounds, at) in self.bounds.iter_mut().zip([range.start, range.end]) {
            bounds.insert(bounds.partition_point(|it| *it <= at), at);
        }
    }

    /// It must have been inserted.
    fn remove(&mut self, range: &Range<u64>) {
        for (bounds, at) in self.bounds.iter_mut().zip([range.start, range.end]) {
            bounds.remove(bounds.partition_point(|it| *it < at));
        }
    }

    fn clear(&mut self) {
        self.bounds.iter_mut().for_each(VecDeque::clear);
    }

    /// Those that start before its end, less those that have ended by its start.
    fn count_over(&self, range: &Range<u64>) -> usize {
        let [starts, ends] = &self.bounds;
        starts.partition_point(|it| *it < range.end) - ends.partition_point(|it| *it <= range.start)
    }
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start < other.end && other.start < one.end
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

    /// The requests that the host has, or that are being copied, perhaps between two of their parts.
    fn begun(&self) -> impl Iterator<Item = &Request> {
        self.submitted.iter().map(|(_, it)| it).chain(self.transfers.requests())
    }

    /// The numbers of the writes over `range` that have been begun, and are unfinished.
    pub fn begun_writes(&self, range: &Range<u64>) -> Vec<u64> {
        if self.writes.count_over(range) == 0 {
            return Vec::new();
        }
        let overlaps = |it: &Request| it.command.written().is_some_and(|it| overlap(&it, range));
        self.begun().filter(|it| overlaps(it)).map(|it| it.number).collect()
    }

    /// When the oldest unfinished write was first seen, of those that the host gets in several parts.
    pub fn oldest_long_write(&mut self) -> Option<Time> {
        if self.long_writes.is_empty() {
            return None;
        }
        let begun = Vec::from_iter(self.begun().map(|it| it.number));
        self.long_writes.retain(|(number, _)| begun.contains(number));
        self.long_writes.iter().map(|(_, seen)| *seen).min()
    }

    /// Whether every write that was in the rings as they started has finished. Ask after each turn
    /// until it has.
    pub fn has_repeated_writes(&mut self, device: &Device) -> bool {
        // Neither a device that is full of reads nor a broken one may keep others waiting for ever.
        if device.has_inherited() && !self.is_full() && !device.is_broken() {
            self.inherited_below = None;
            return false;
        }
        let below = *self.inherited_below.get_or_insert(self.taken);
        let waiting = self.waiting.iter().flatten().map(|(it, _)| it);
        let is_inherited_write = |it: &Request| it.number < below && it.command.written().is_some();
        let is_done = !waiting.chain(self.begun()).any(is_inherited_write);
        self.inherited_below.take_if(|_| is_done);
        is_done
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
        if self.is_drained() && !self.has_waiting() {
            // Writes may have been put back, or dropped by a fault. A device is empty after either.
            self.writes.clear();
        }
        let mut descriptors = 0;
        for _ in 0..TURN_REQUESTS {
            if descriptors >= TURN_DESCRIPTORS || self.is_full() {
                break;
            }
            let Some(mut request) = device.take()? else { break };
            (request.number, self.taken) = (self.taken, self.taken + 1);
            request.command.written().into_iter().for_each(|it| self.writes.insert(it));
            descriptors += request.descriptors;
            self.waiting_descriptors += request.descriptors;
            self.waiting[classify(request.command).0 as usize].push_back((request, now));
        }
        Ok(descriptors > 0)
    }

    /// The oldest waiting request of a class, if there is room for it.
    fn admit(&mut self, class: Class, session: &Session) -> Option<(Request, Permit)> {
        let queue = &mut self.waiting[class as usize];
        let (_, data_bytes) = classify(queue.front()?.0.part());
        if !session.budget.is_window_open(class) {
            // Only the host's answers open it to writes. Paused reads wait for a client.
            if class.writes() {
                session.budget.hold_place(class);
            }
            return None;
        }
        let mut permit = session.budget.admit(class, data_bytes)?;
        permit.enter_window();
        let (request, seen) = queue.pop_front()?;
        permit.seen = seen;
        self.waiting_descriptors -= request.descriptors;
        Some((request, permit))
    }

    /// Returns how many bytes of a small write it copied, or handed out.
    fn begin(
        &mut self,
        mut request: Request,
        permit: Permit,
        device: &mut Device,
        session: &Session,
        intake: &mut Intake,
    ) -> Result<usize, Fault> {
        let (op, copied_bytes) = match request.part() {
            Command::Read { offset, len } => (GuestOp::Read { offset, len }, 0),
            Command::Zero { offset, len, unmap } => (GuestOp::Zero { offset, len, unmap }, 0),
            Command::Flush => (GuestOp::Flush, 0),
            Command::Finish(status) => return device.complete(request, status).map(|()| 0),
            Command::Write { offset, len } => {
                if permit.class() == Class::LargeWrite {
                    if request.command.written() != Some(offset..offset + len) {
                        self.long_writes.push((request.number, permit.seen));
                    }
                    self.transfers.begin_write(request, permit, offset, &device.memory);
                    return Ok(0);
                }
                let backlog = self.waiting[Class::SmallWrite as usize].len();
                if intake.has_helpers && len >= HANDED_OUT_BYTES && backlog >= HANDED_OUT_BACKLOG {
                    intake.jobs.push(self.transfers.begin_small_write(
                        request,
                        permit,
                        offset,
                        &device.memory,
                    ));
                    return Ok(len as usize);
                }
                let (len, mut data) = (len as usize, WriteData::room_for(len as usize));
                request.data.gather(&device.memory, &mut data, len)?;
                (GuestOp::Write { offset, data: WriteData::filled(data) }, len)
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
        let Some(mut request) = self.submitted.try_remove(tag as usize) else { return Ok(()) };
        if let (Command::Write { .. }, Ok(_)) = (request.command, &result)
            && let Some(part) = request.next_part()
        {
            self.transfers.begin_write(request, permit, part.start, &device.memory);
            return Ok(());
        }
        let (command, number) = (request.command, request.number);
        match (result, command.read().map_or(0, |it| self.writes.count_over(&it))) {
            (Ok(data), writes @ 1..) => {
                self.held.push(HeldRead { request, data, permit, writes, before: self.taken });
            }
            (result, _) => self.complete(device, request, result, permit)?,
        }
        let Some(written) = command.written() else { return Ok(()) };
        self.writes.remove(&written);
        let released = self.held.extract_if(.., |read| {
            let overlaps = read.request.command.read().is_some_and(|it| overlap(&it, &written));
            read.writes -= usize::from(number < read.before && overlaps);
            read.writes == 0
        });
        let mut released = released.collect::<Vec<_>>().into_iter();
        released.try_for_each(|it| self.complete(device, it.request, Ok(it.data), it.permit))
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
                Copied::Read { mut request, permit } => match request.next_part() {
                    Some(Range { start, end }) => {
                        let op = GuestOp::Read { offset: start, len: end - start };
                        self.submit(request, permit, op, device, session, intake);
                    }
                    None => device.complete(request, Status::Ok)?,
                },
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
        (self.waiting_descriptors, self.inherited_below) = (0, None);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn ranges_count_exactly_those_that_overlap(
            steps in prop::collection::vec((0..12u64, 1..6u64, any::<Option<usize>>()), 0..100),
        ) {
            let (mut ranges, mut plain) = (Ranges::default(), Vec::new());
            for (start, len, removal) in steps {
                let range = start..start + len;
                let expected = plain.iter().filter(|it| overlap(it, &range)).count();
                prop_assert_eq!(ranges.count_over(&range), expected);
                plain.push(range.clone());
                ranges.insert(range);
                if let Some(pick) = removal {
                    ranges.remove(&plain.swap_remove(pick % plain.len()));
                }
            }
        }
    }
}
