//! A connection to a disk that records everything that crosses it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use tandem_cluster::harness::TIMEOUT;
use tandem_guest::{Client, Request};

use crate::history::{Attachment, Moment, Op, Outcome, Recorder, RequestId, SECTOR_BYTES};

/// A paused host lets a connection in and then says nothing. The guest just tries again.
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(2);

/// How requests have ended.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Counts {
    /// Writes, trims and write-zeroes that succeeded.
    pub writes: u64,
    /// Reads that succeeded.
    pub reads: u64,
    /// Requests that failed, and connections that were lost.
    pub rejected: u64,
}

impl Counts {
    fn add(&mut self, op: Op, outcome: &Outcome) {
        match (op, outcome) {
            (Op::Write | Op::Zero, Outcome::Done(_)) => self.writes += 1,
            (Op::Read(_), Outcome::Done(_)) => self.reads += 1,
            (_, Outcome::Failed | Outcome::Broken(_)) => self.rejected += 1,
            _ => {}
        }
    }
}

impl std::ops::Add for Counts {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self {
            writes: self.writes + other.writes,
            reads: self.reads + other.reads,
            rejected: self.rejected + other.rejected,
        }
    }
}

struct Pending {
    op: Op,
    start: u64,
    sent: Instant,
}

/// A [`Client`] whose requests and answers all go into a history.
pub struct Connection {
    client: Client,
    recorder: Recorder,
    via: Attachment,
    opened: Moment,
    pending: BTreeMap<RequestId, Pending>,
    lost: bool,
}

impl Connection {
    /// Opens the disk at `uri`.
    pub fn open(uri: &str, via: &Attachment, recorder: &Recorder) -> Result<Self> {
        let opened = recorder.now();
        let client = Client::connect(uri, HANDSHAKE_LIMIT)?;
        let (recorder, via) = (recorder.clone(), via.clone());
        Ok(Self { client, recorder, via, opened, pending: BTreeMap::new(), lost: false })
    }

    /// Whether it is of no more use.
    pub fn is_lost(&self) -> bool {
        self.lost
    }

    /// Requests not yet answered.
    pub fn in_flight(&self) -> usize {
        self.pending.len()
    }

    /// Whether a write is among them.
    pub fn is_writing(&self) -> bool {
        self.pending.values().any(|pending| matches!(pending.op, Op::Write | Op::Zero))
    }

    /// Records requests, and then sends them.
    pub fn send(&mut self, requests: &[(Op, Range<u64>)]) -> Result<Vec<RequestId>> {
        let record =
            |(op, sectors): &(Op, Range<u64>)| self.recorder.sent(&self.via, *op, sectors.clone());
        let ids: Vec<_> = requests.iter().map(record).collect::<Result<_, _>>()?;
        if !ids.is_empty() {
            self.recorder.secure()?;
        }
        for (id, (op, sectors)) in ids.iter().zip(requests) {
            let offset = sectors.start * SECTOR_BYTES;
            let len = u32::try_from((sectors.end - sectors.start) * SECTOR_BYTES)?;
            let data = if *op == Op::Write { id.data(sectors) } else { Vec::new() };
            let request = match op {
                Op::Write => Request::Write { offset, data: &data, fua: id.0.is_multiple_of(16) },
                Op::Zero if id.0.is_multiple_of(2) => Request::Trim { offset, len },
                Op::Zero => Request::Zero { offset, len },
                Op::Flush => Request::Flush,
                Op::Read(_) | Op::ReadArray(_) => Request::Read { offset, len },
            };
            self.client.submit(id.0, request)?;
            self.pending
                .insert(*id, Pending { op: *op, start: sectors.start, sent: Instant::now() });
        }
        Ok(ids)
    }

    /// Waits for at most `limit`, and records whatever has ended.
    pub fn receive(&mut self, limit: Duration) -> Result<Counts> {
        self.client.wait(limit);
        let mut ended = Vec::new();
        let polled = self.client.poll(|done| {
            let id = RequestId(done.tag);
            if let Some(Pending { op, start, .. }) = self.pending.remove(&id) {
                let outcome = done.result.map(|data| Outcome::found(start, data));
                ended.push((id, op, outcome.unwrap_or(Outcome::Failed)));
            }
        });
        let hung = self.pending.values().next().is_some_and(|old| old.sent.elapsed() > TIMEOUT);
        if polled.is_err() || hung {
            self.lost = true;
            let outcome = if hung { Outcome::Ignored } else { Outcome::Broken(self.opened) };
            let rest = std::mem::take(&mut self.pending).into_iter();
            ended.extend(rest.map(|(id, pending)| (id, pending.op, outcome.clone())));
        }
        let mut counts = Counts::default();
        for (id, op, outcome) in ended {
            counts.add(op, &outcome);
            self.recorder.answered(id, outcome)?;
        }
        Ok(counts)
    }

    /// Waits until every request has ended.
    pub fn settle(&mut self) -> Result<Counts> {
        let mut counts = Counts::default();
        while self.in_flight() > 0 {
            counts = counts + self.receive(Duration::from_millis(100))?;
        }
        Ok(counts)
    }

    /// Does `op` to all of `sectors`, a few pieces at a time.
    pub fn cover(&mut self, op: Op, sectors: Range<u64>) -> Result<Counts> {
        let mut counts = Counts::default();
        for batch in pieces(sectors).map(|piece| (op, piece)).collect::<Vec<_>>().chunks(8) {
            self.send(batch)?;
            counts = counts + self.settle()?;
        }
        Ok(counts)
    }

    /// Hangs up without waiting for the reads in flight.
    pub fn hang_up(self) -> Result<()> {
        for id in self.pending.keys() {
            self.recorder.answered(*id, Outcome::Dropped)?;
        }
        Ok(())
    }
}

/// Cuts a long range into requests.
pub fn pieces(sectors: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    const PIECE_SECTORS: u64 = 1024;
    let starts = sectors.clone().step_by(PIECE_SECTORS as usize);
    starts.map(move |start| start..sectors.end.min(start + PIECE_SECTORS))
}
