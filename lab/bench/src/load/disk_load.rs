//! Drives one guest through one run.
//!
//! ```text
//! wanted ──plan──► planned ──make data──► ready ──send──► in flight ──collect──► unchecked ──check
//! ```
//!
//! Sending and collecting are timed, so they touch no data: it stays in the guest's buffers. The
//! rest is background work, done before a request is due or after it is answered, two pages at a time.

use std::collections::VecDeque;

use anyhow::{Context, Result};
use slab::Slab;
use tandem_guest::{Client, Completion, Error, Request, Transfer};

use super::buffers::Buffer;
use super::clock::Clock;
use super::guest::{Guest, SECTOR};
use super::sample::{Fate, Kind, Sample, Track};
use super::source::{Source, Wanted};
use super::{Job, Pace};
use crate::workload::{Op, SMALL_BYTES, SMALL_WRITES_PER_SECOND_IN_TURN, Shape, Turns};

/// The data made or checked in one step, which takes about a microsecond.
const STEP_BYTES: usize = 8 << 10;
/// Requests are planned this long before they are due: several times what 1 MiB takes to make.
const LOOKAHEAD_SECONDS: f64 = 0.002;
const MAX_PLANNED: usize = 128;
const MAX_PLANNED_BYTES: usize = 16 << 20;
/// A read keeps its sectors and its buffer until it is checked, so that cannot wait for long.
const CHECK_WITHIN_SECONDS: f64 = 0.002;
const PLACES_TRIED: usize = 8;
const RETRY_SECONDS: f64 = 20e-6;
/// How long after the end a request that fell due before it may still be sent.
const GRACE_SECONDS: f64 = 1.0;

/// A request that has its sectors and a buffer to itself.
struct Planned {
    op: Op,
    due: Option<f64>,
    version: u32,
    buffer: Buffer,
    /// How much of the buffer has been made or, once a read is answered, checked.
    done_bytes: usize,
    lateness: f64,
}

impl Planned {
    /// The next piece of the buffer to make or check, and its first sector.
    fn next_step(&mut self) -> (std::ops::Range<usize>, u64) {
        let sector = self.op.sectors().start + self.done_bytes as u64 / SECTOR;
        let start = self.buffer.range.start + self.done_bytes;
        let piece = start..self.buffer.range.end.min(start + STEP_BYTES);
        self.done_bytes += piece.len();
        (piece, sector)
    }

    fn is_done(&self) -> bool {
        self.done_bytes == self.buffer.range.len()
    }
}

/// A step of background work, and the time by which it should be done.
#[derive(Clone, Copy)]
pub(super) struct Task {
    pub deadline: f64,
    step: Step,
}

#[derive(Clone, Copy)]
enum Step {
    Plan,
    MakeData,
    Check,
}

pub(super) struct DiskLoad<'a> {
    pub guest: &'a mut Guest,
    /// While set, nothing is sent. Requests still fall due.
    pub paused: bool,
    /// From this time it awaits no answer, and is paused.
    pub gives_up_at: f64,
    shape: Shape,
    source: Source,
    turns: Option<Turns>,
    /// In a closed loop, the requests to keep in flight.
    depth: Option<usize>,
    /// The request after the planned ones. `None` once there are no more.
    wanted: Option<Wanted>,
    /// Requests that come next, ahead of any from `source`. The last is first.
    inserted: Vec<Wanted>,
    /// When its host died, if it has restarted since.
    died: Option<f64>,
    /// When to try again for sectors and a buffer.
    retry_at: f64,
    planned: VecDeque<Planned>,
    planned_bytes: usize,
    /// How many of the planned requests have their data.
    ready: usize,
    in_flight: Slab<Planned>,
    /// Reads, each with the time of its answer.
    unchecked: VecDeque<(f64, Planned)>,
    last_worked: f64,
    /// When the server last kept a request from being sent. That is not the generator's lateness.
    held_back: f64,
    finished: bool,
    samples: Vec<Sample>,
}

impl<'a> DiskLoad<'a> {
    pub fn new(guest: &'a mut Guest, job: Job, expected_seconds: f64) -> Self {
        let (depth, writes_per_second, turns) = match job.pace {
            Pace::Open { writes_per_second } | Pace::Scattered { writes_per_second } => {
                (None, writes_per_second, None)
            }
            Pace::OpenWithBulk { writes_per_second, turns } => {
                (None, writes_per_second + SMALL_WRITES_PER_SECOND_IN_TURN, Some(turns))
            }
            Pace::Closed { depth, .. } | Pace::EndToEnd { depth, .. } => (Some(depth), 0.0, None),
        };
        let per_second = writes_per_second * job.shape.requests_per_write();
        let expected_samples = (per_second * expected_seconds * 1.5) as usize + 256;
        // Touch the memory now, so that no request waits for the kernel to provide it.
        let touched = Sample { due_seconds: 1.0, ..Sample::default() };
        let mut samples = std::hint::black_box(vec![touched; expected_samples]);
        samples.clear();
        guest.buffers.reset();
        guest.picker.reseed();
        let mut source = Source::new(&job, &mut guest.picker);
        Self {
            wanted: source.next(&job.shape, &mut guest.picker),
            guest,
            paused: false,
            gives_up_at: f64::INFINITY,
            shape: job.shape,
            source,
            turns,
            depth,
            inserted: Vec::new(),
            died: None,
            retry_at: 0.0,
            planned: VecDeque::with_capacity(MAX_PLANNED),
            planned_bytes: 0,
            ready: 0,
            in_flight: Slab::with_capacity(MAX_PLANNED),
            unchecked: VecDeque::with_capacity(MAX_PLANNED),
            last_worked: 0.0,
            held_back: 0.0,
            finished: false,
            samples,
        }
    }

    /// Collects answers, and sends what is due. Returns whether it did anything.
    pub fn step(&mut self, clock: &Clock, now: f64, end: f64) -> Result<bool> {
        let mut busy = !self.in_flight.is_empty() && self.collect(clock)?;
        if now >= self.gives_up_at {
            self.abandon(now, Fate::Unsent);
        }
        if self.paused {
            self.held_back = now;
        }
        while !self.finished {
            let next = self.planned.front().map(|it| it.due);
            match next.or(self.wanted.as_ref().map(|it| it.due)) {
                Some(due) if due.unwrap_or(now).min(now) < end && now < end + GRACE_SECONDS => {
                    if !self.send(clock, now)? {
                        break;
                    }
                }
                _ => self.finish(now, end),
            }
            busy = true;
        }
        Ok(busy)
    }

    /// The most urgent background work, if there is any.
    pub fn next_task(&self, now: f64) -> Option<Task> {
        self.guest.client.as_ref()?;
        // In a closed loop nothing has a time, and disks take turns.
        let task =
            |step, due: Option<f64>| Task { deadline: due.unwrap_or(self.last_worked), step };
        let prepare = match (self.planned.get(self.ready), &self.wanted) {
            (Some(unmade), _) => Some(task(Step::MakeData, unmade.due)),
            (None, Some(wanted)) if self.may_plan(wanted, now) => {
                Some(task(Step::Plan, wanted.due))
            }
            _ => None,
        };
        let Some((answered, _)) = self.unchecked.front() else { return prepare };
        let check = task(Step::Check, Some(answered + CHECK_WITHIN_SECONDS));
        let may_wait = self.unchecked.len() < self.depth.unwrap_or(MAX_PLANNED);
        match prepare {
            Some(prepare) if may_wait && prepare.deadline < check.deadline => Some(prepare),
            Some(prepare) => Some(Task { deadline: prepare.deadline.min(check.deadline), ..check }),
            None => Some(check),
        }
    }

    /// Does what [`Self::next_task`] has just returned. A wrong read is an error.
    pub fn work(&mut self, task: Task, now: f64) -> Result<()> {
        self.last_worked = now;
        match task.step {
            Step::Plan => self.plan(now),
            Step::MakeData => self.make_data(),
            Step::Check => self.check(),
        }
    }

    /// Goes on over another connection, whose buffers are empty.
    pub fn resume(&mut self, client: Client) {
        self.planned.iter_mut().for_each(|planned| planned.done_bytes = 0);
        (self.guest.client, self.ready, self.paused) = (Some(client), 0, false);
        self.gives_up_at = f64::INFINITY;
    }

    /// The same for a guest that was not running from `died` until `now`, and so asked for nothing.
    pub fn restart(&mut self, client: Client, died: f64, now: f64) {
        let Guest { ledger, picker, buffers, .. } = &mut *self.guest;
        self.planned.drain(..).for_each(|planned| ledger.release(planned.op.sectors()));
        buffers.reset();
        let mut arrivals = std::iter::from_fn(|| self.source.next(&self.shape, picker));
        self.inserted.extend(arrivals.find(|it| it.due.is_none_or(|due| due >= now)));
        let read = Op::Read(picker.block_write(&self.shape).sectors());
        self.inserted.push(Wanted { op: read, due: Some(died) });
        self.wanted = Some(Wanted { op: picker.block_write(&self.shape), due: Some(died) });
        (self.planned_bytes, self.died, self.held_back) = (0, Some(died), now);
        self.resume(client);
    }

    /// Sends no more, and awaits no answer. The writes in flight may land or not.
    fn abandon(&mut self, now: f64, fate: Fate) {
        self.paused = true;
        for request in self.in_flight.drain() {
            self.samples.push(sample(&request.op, request.due, request.lateness, now, fate));
            match request.op.is_write() {
                true => self.guest.ledger.record(request.op.sectors(), None),
                false => self.guest.ledger.release(request.op.sectors()),
            }
        }
    }

    pub fn is_quiet(&self) -> bool {
        self.in_flight.is_empty() && self.unchecked.is_empty()
    }

    pub fn is_done(&self) -> bool {
        self.finished && self.is_quiet()
    }

    /// The connection, if an answer is awaited on it.
    pub fn awaited(&self) -> Option<&Client> {
        self.guest.client.as_ref().filter(|_| !self.in_flight.is_empty())
    }

    /// When the next request falls due, unless it is waiting for the server.
    pub fn next_due(&self) -> Option<f64> {
        match self.planned.front() {
            Some(next) => next.due.filter(|due| *due > self.held_back),
            None => self.wanted.as_ref().filter(|_| !self.paused).map(|_| self.retry_at),
        }
    }

    pub fn into_track(mut self) -> Track {
        let died = self.died.map(|at| at as f32);
        for sample in self.samples.iter_mut().filter(|it| Some(it.due_seconds) == died) {
            sample.kind = if sample.is_write() { Kind::FirstWrite } else { Kind::FirstRead };
        }
        for sample in self.samples.iter_mut().filter(|it| it.kind == Kind::SmallWrite) {
            if self.turns.is_some_and(|turns| turns.contains(sample.due_seconds.into())) {
                sample.kind = Kind::SmallWriteBesideBulk;
            }
        }
        Track {
            seat: self.guest.seat.clone(),
            is_open_loop: self.depth.is_none(),
            samples: self.samples,
        }
    }

    fn may_plan(&self, wanted: &Wanted, now: f64) -> bool {
        let has_room = self.planned.len() < self.depth.unwrap_or(MAX_PLANNED)
            && self.planned_bytes < MAX_PLANNED_BYTES;
        let is_near = wanted.due.is_none_or(|due| due < now + LOOKAHEAD_SECONDS);
        now >= self.retry_at && (self.planned.is_empty() || has_room && is_near)
    }

    fn plan(&mut self, now: f64) -> Result<()> {
        let Some(buffer) = self.reserve() else {
            self.retry_at = now + RETRY_SECONDS;
            return Ok(());
        };
        let following =
            self.inserted.pop().or_else(|| self.source.next(&self.shape, &mut self.guest.picker));
        let Wanted { op, due } =
            std::mem::replace(&mut self.wanted, following).context("nothing to plan")?;
        let version = self.guest.ledger.new_version();
        self.planned_bytes += buffer.range.len();
        self.planned.push_back(Planned { op, due, version, buffer, done_bytes: 0, lateness: 0.0 });
        self.make_data()
    }

    /// Claims sectors and a buffer for the wanted request, which may have to move.
    fn reserve(&mut self) -> Option<Buffer> {
        let Guest { ledger, picker, buffers, .. } = &mut *self.guest;
        let op = &mut self.wanted.as_mut()?.op;
        for _ in 0..PLACES_TRIED {
            if ledger.claim(op.sectors()) {
                let buffer = buffers.take(op.bytes());
                if buffer.is_none() {
                    ledger.release(op.sectors());
                }
                return buffer;
            }
            *op = picker.relocate(&self.shape, op);
        }
        None
    }

    fn make_data(&mut self) -> Result<()> {
        let planned = &mut self.planned[self.ready];
        let client = self.guest.client.as_mut().context("the guest has no connection")?;
        let (piece, sector) = planned.next_step();
        if planned.op.is_write() {
            self.guest.ledger.stamp(sector, planned.version).fill(client.buffer(piece));
        } else if planned.buffer.is_new {
            // Otherwise the server would wait for the kernel to provide the page.
            client.buffer(piece).fill(0);
        } else {
            planned.done_bytes = planned.buffer.range.len();
        }
        self.ready += usize::from(planned.is_done());
        Ok(())
    }

    fn send(&mut self, clock: &Clock, now: f64) -> Result<bool> {
        let has_room = self.depth.is_none_or(|depth| self.in_flight.len() < depth);
        let is_due = |next: &&mut Planned| has_room && next.due.is_none_or(|due| due <= now);
        let Some(next) = self.planned.front_mut().filter(is_due) else { return Ok(false) };
        let (tag, sent_at) = (self.in_flight.vacant_key() as u64, clock.now());
        let (offset, buffer) = (next.op.sectors().start * SECTOR, next.buffer.range.clone());
        let sent = match (self.guest.client.as_mut().filter(|_| !self.paused), &next.op) {
            (None, _) => Err(Error::Busy),
            _ if self.ready == 0 => return Ok(false),
            (Some(client), Op::Flush) => client.submit(tag, Request::Flush),
            (Some(client), Op::Read(_) | Op::ColdRead(_)) => {
                client.transfer(tag, Transfer::Read { offset, buffer })
            }
            (Some(client), write) => {
                let fua = matches!(write, Op::Append(_));
                client.transfer(tag, Transfer::Write { offset, buffer, fua })
            }
        };
        if let Err(Error::Busy) = sent {
            self.held_back = sent_at;
            return Ok(false);
        }
        sent?;
        next.lateness = sent_at - next.due.get_or_insert(sent_at).max(self.held_back);
        self.planned_bytes -= next.buffer.range.len();
        self.ready -= 1;
        self.in_flight.insert(self.planned.pop_front().context("nothing to send")?);
        Ok(true)
    }

    fn collect(&mut self, clock: &Clock) -> Result<bool> {
        let Guest { client, ledger, picker, buffers, stops_on_error, .. } = &mut *self.guest;
        let waiting = self.in_flight.len();
        let complete = |answer: Completion<'_>| {
            let (now, request) = (clock.now(), self.in_flight.remove(answer.tag as usize));
            let fate = if answer.result.is_ok() { Fate::Done } else { Fate::Failed };
            self.paused |= *stops_on_error && fate == Fate::Failed;
            self.samples.push(sample(&request.op, request.due, request.lateness, now, fate));
            let sectors = request.op.sectors();
            match (request.op.is_write(), fate) {
                (true, Fate::Done) => {
                    ledger.record(sectors.clone(), Some(request.version));
                    picker.note_written(sectors);
                }
                (true, _) => ledger.record(sectors, None),
                (false, Fate::Done) => {
                    return self.unchecked.push_back((now, Planned { done_bytes: 0, ..request }));
                }
                (false, _) => ledger.release(sectors),
            }
            buffers.free(request.buffer);
        };
        match client.as_mut().context("the guest has no connection")?.poll(complete) {
            Err(_) if *stops_on_error => self.abandon(clock.now(), Fate::Failed),
            polled => polled?,
        }
        Ok(self.in_flight.len() < waiting)
    }

    fn check(&mut self) -> Result<()> {
        let Guest { client, ledger, buffers, .. } = &mut *self.guest;
        let (_, read) = self.unchecked.front_mut().context("nothing to check")?;
        let (piece, sector) = read.next_step();
        ledger
            .check(sector, client.as_mut().context("the guest has no connection")?.buffer(piece))?;
        if let Some((_, read)) = self.unchecked.pop_front_if(|(_, read)| read.is_done()) {
            ledger.release(read.op.sectors());
            buffers.free(read.buffer);
        }
        Ok(())
    }

    /// Stops sending, and accounts for every request that fell due and was never sent.
    fn finish(&mut self, now: f64, end: f64) {
        (self.finished, self.ready) = (true, 0);
        let Guest { ledger, picker, .. } = &mut *self.guest;
        self.planned.iter().for_each(|planned| ledger.release(planned.op.sectors()));
        let planned = self.planned.drain(..).map(|it| Wanted { op: it.op, due: it.due });
        let rest = std::iter::from_fn(|| self.source.next(&self.shape, picker));
        let unsent = planned.chain(self.wanted.take()).chain(rest);
        for Wanted { op, due } in unsent.take_while(|it| it.due.is_some_and(|due| due < end)) {
            self.samples.push(sample(&op, due, 0.0, now, Fate::Unsent));
        }
    }
}

fn sample(op: &Op, due: Option<f64>, lateness: f64, now: f64, fate: Fate) -> Sample {
    let kind = match (op, op.bytes() as u64 <= SMALL_BYTES) {
        (Op::Write(_) | Op::Append(_), true) => Kind::SmallWrite,
        (Op::Write(_) | Op::Append(_), false) => Kind::LargeWrite,
        (Op::Bulk(_), _) => Kind::BulkWrite,
        (Op::Read(_), true) => Kind::SmallRead,
        (Op::Read(_), false) => Kind::LargeRead,
        (Op::ColdRead(_), _) => Kind::ColdRead,
        (Op::Flush, _) => Kind::Flush,
    };
    let due = due.unwrap_or(now);
    Sample {
        due_seconds: due as f32,
        latency_us: ((now - due) * 1e6) as f32,
        lateness_us: (lateness * 1e6) as f32,
        sectors: (op.bytes() as u64 / SECTOR) as u16,
        kind,
        fate,
    }
}
