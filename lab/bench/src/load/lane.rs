//! Drives one guest through one run, in steps short enough not to delay the guests beside it.

use std::ops::Range;

use anyhow::{Context, Result};
use slab::Slab;
use tandem_guest::{Client, Completion, Error, Request};

use super::clock::Clock;
use super::guest::{Guest, SECTOR};
use super::sample::{Fate, Kind, Sample, Track};
use super::{Job, Pace};
use crate::workload::{Arrivals, Op, SMALL_WRITE_BYTES, Shape};

/// The most data made in one step: a few microseconds' work.
const STEP_BYTES: usize = 16 << 10;
/// How long after the end a request that fell due before it may still be sent.
const GRACE_SECONDS: f64 = 1.0;

/// A request, from when it is picked until it is answered.
struct Planned {
    op: Op,
    version: u32,
    /// `None` in a closed loop, where it is due whenever there is room for it.
    due: Option<f64>,
    lateness: f64,
}

impl Planned {
    fn sample(&self, now: f64, fate: Fate) -> Sample {
        let due = self.due.unwrap_or(now);
        let kind = match &self.op {
            Op::Write(sectors) if bytes(sectors) <= SMALL_WRITE_BYTES => Kind::SmallWrite,
            Op::Write(_) => Kind::LargeWrite,
            Op::Read(_) => Kind::Read,
            Op::ColdRead(_) => Kind::ColdRead,
            Op::Flush => Kind::Flush,
        };
        let (latency_us, lateness_us) = (((now - due) * 1e6) as f32, (self.lateness * 1e6) as f32);
        Sample { due_seconds: due as f32, latency_us, lateness_us, kind, fate }
    }
}

enum Source {
    Open(Arrivals),
    Closed { depth: usize, left: u64 },
}

pub(super) struct Lane<'a> {
    pub guest: &'a mut Guest,
    /// While set, nothing is sent. Requests still fall due.
    pub paused: bool,
    shape: Shape,
    source: Source,
    /// The next request is picked and its data made ahead of its time.
    next: Option<Planned>,
    data: Vec<u8>,
    in_flight: Slab<Planned>,
    /// When the server last kept a request from being sent. That is not the generator's lateness.
    held_back: f64,
    finished: bool,
    samples: Vec<Sample>,
}

impl<'a> Lane<'a> {
    pub fn new(guest: &'a mut Guest, job: Job, expected_seconds: f64) -> Self {
        let (source, expected_samples) = match job.pace {
            Pace::Open { writes_per_second } => {
                let per_second = writes_per_second * job.shape.requests_per_write();
                let arrivals = Arrivals::new(fastrand::Rng::new(), per_second, job.shape.bursts);
                (Source::Open(arrivals), (per_second * expected_seconds * 1.2) as usize + 256)
            }
            Pace::Closed { depth, requests } => (Source::Closed { depth, left: requests }, 0),
        };
        // Touch the memory now, so that no request waits for the kernel to provide it.
        let touched = Sample { due_seconds: 1.0, ..Sample::default() };
        let mut samples = std::hint::black_box(vec![touched; expected_samples]);
        samples.clear();
        Self {
            guest,
            paused: false,
            shape: job.shape,
            source,
            next: None,
            data: Vec::new(),
            in_flight: Slab::new(),
            held_back: 0.0,
            finished: false,
            samples,
        }
    }

    /// Collects answers and sends at most one request. Returns whether it did anything.
    pub fn step(&mut self, clock: &Clock, now: f64, end: f64) -> Result<bool> {
        let answered = !self.in_flight.is_empty() && self.collect(clock)?;
        if self.finished {
            return Ok(answered);
        }
        let Some(next) = &self.next else {
            return Ok(self.plan(now, end) || answered);
        };
        if next.due.unwrap_or(now) >= end && now >= end || now >= end + GRACE_SECONDS {
            self.finish(now, end);
            return Ok(true);
        }
        Ok(self.make_data() || self.send(clock, now)? || answered)
    }

    pub fn is_quiet(&self) -> bool {
        self.in_flight.is_empty()
    }

    pub fn is_done(&self) -> bool {
        self.finished && self.is_quiet()
    }

    /// The connection, if an answer is awaited on it.
    pub fn awaited(&self) -> Option<&Client> {
        self.guest.client.as_ref().filter(|_| !self.is_quiet())
    }

    /// When the next request falls due, unless it is waiting for the server.
    pub fn next_due(&self) -> Option<f64> {
        self.next.as_ref()?.due.filter(|due| *due > self.held_back)
    }

    pub fn into_track(self) -> Track {
        Track { seat: self.guest.seat.clone(), samples: self.samples }
    }

    fn plan(&mut self, now: f64, end: f64) -> bool {
        if matches!(self.source, Source::Closed { left: 0, .. }) || now >= end + GRACE_SECONDS {
            self.finish(now, end);
            return true;
        }
        let op = self.guest.picker.pick(&self.shape);
        if self.guest.ledger.claim(op.sectors()) {
            let due = match &mut self.source {
                Source::Open(arrivals) => Some(arrivals.next_due()),
                Source::Closed { left, .. } => {
                    *left -= 1;
                    None
                }
            };
            let version = self.guest.ledger.new_version();
            self.next = Some(Planned { op, version, due, lateness: 0.0 });
            self.data.clear();
            self.make_data();
        }
        true
    }

    /// Makes some of the next write's data. Returns false if there was none left to make.
    fn make_data(&mut self) -> bool {
        let Some(Planned { op: Op::Write(sectors), version, .. }) = &self.next else {
            return false;
        };
        let made = self.data.len();
        if made == bytes(sectors) as usize {
            return false;
        }
        self.data.resize((bytes(sectors) as usize).min(made + STEP_BYTES), 0);
        let stamp = self.guest.ledger.stamp(sectors.start + made as u64 / SECTOR, *version);
        stamp.fill(&mut self.data[made..]);
        true
    }

    fn send(&mut self, clock: &Clock, now: f64) -> Result<bool> {
        let ready = |next: &mut Planned| match self.source {
            Source::Open(_) => next.due.is_some_and(|due| due <= now),
            Source::Closed { depth, .. } => self.in_flight.len() < depth,
        };
        let Some(mut next) = self.next.take_if(ready) else { return Ok(false) };
        let offset = next.op.sectors().start * SECTOR;
        let request = match &next.op {
            Op::Write(_) => Request::Write { offset, data: &self.data, fua: false },
            Op::Flush => Request::Flush,
            read => Request::Read { offset, len: bytes(&read.sectors()) as u32 },
        };
        let sent_at = clock.now();
        let tag = self.in_flight.vacant_key() as u64;
        let client = self.guest.client.as_mut().filter(|_| !self.paused);
        match client.map_or(Err(Error::Busy), |client| client.submit(tag, request)) {
            Ok(()) => {
                let due = *next.due.get_or_insert(sent_at);
                next.lateness = sent_at - due.max(self.held_back);
                self.in_flight.insert(next);
                Ok(true)
            }
            Err(Error::Busy) => {
                self.held_back = sent_at;
                self.next = Some(next);
                Ok(false)
            }
            Err(error) => Err(error.into()),
        }
    }

    fn collect(&mut self, clock: &Clock) -> Result<bool> {
        let Guest { client, ledger, picker, .. } = &mut *self.guest;
        let (waiting, mut verdict) = (self.in_flight.len(), Ok(()));
        let complete = |answer: Completion<'_>| {
            let planned = self.in_flight.remove(answer.tag as usize);
            let fate = if answer.result.is_ok() { Fate::Done } else { Fate::Failed };
            self.samples.push(planned.sample(clock.now(), fate));
            let sectors = planned.op.sectors();
            match (planned.op, answer.result) {
                (Op::Write(_), Ok(_)) => {
                    ledger.record(sectors.clone(), Some(planned.version));
                    picker.note_written(sectors);
                }
                (Op::Write(_), Err(_)) => ledger.record(sectors, None),
                (_, data) => {
                    if verdict.is_ok() {
                        verdict = ledger.check(sectors.start, data.unwrap_or_default());
                    }
                    ledger.release(sectors);
                }
            }
        };
        client.as_mut().context("the guest has no connection")?.poll(complete)?;
        verdict.map(|()| self.in_flight.len() < waiting)
    }

    /// Stops sending, and accounts for every request that fell due and was never sent.
    fn finish(&mut self, now: f64, end: f64) {
        self.finished = true;
        let mut next = self.next.take();
        if let Some(next) = &next {
            self.guest.ledger.release(next.op.sectors());
        }
        let Source::Open(arrivals) = &mut self.source else { return };
        loop {
            let unsent = next.take().unwrap_or_else(|| Planned {
                op: self.guest.picker.pick(&self.shape),
                version: 0,
                due: Some(arrivals.next_due()),
                lateness: 0.0,
            });
            if unsent.due >= Some(end) {
                return;
            }
            self.samples.push(unsent.sample(now, Fate::Unsent));
        }
    }
}

fn bytes(sectors: &Range<u64>) -> u64 {
    (sectors.end - sectors.start) * SECTOR
}
