//! The owner's side of its links: building batches, and learning when they are durable.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::buffer::{Buffer, Pool};
use crate::drive::{Drive, Runs};
use crate::link::{
    BATCH_BUFFER_BYTES, BATCH_BUFFERS, BATCH_BYTES, Batch, Order, OwnersEnd, Progress,
};

/// How long a request for proof waits for a frame to ride on.
const PROOF_DELAY: Duration = Duration::from_micros(20);

struct Lane {
    link: OwnersEnd,
    progress: Progress,
    proofs_asked: u64,
}

/// The links take batches in turn. A batch is built once, in place, and serves the flash and the cipher.
pub struct Lanes {
    lanes: Vec<Lane>,
    buffers: Pool,
    open: Option<Batch>,
    runs: Runs,
    /// How many batches are durable on both hosts.
    durable: u64,
    /// The batches after those, each with the flash write that ends it.
    in_flight: VecDeque<(u64, Buffer)>,
}

impl Lanes {
    pub fn new(links: Vec<OwnersEnd>) -> Self {
        let lane = |link| Lane { link, progress: Progress::default(), proofs_asked: 0 };
        Self {
            lanes: links.into_iter().map(lane).collect(),
            buffers: Pool::new(BATCH_BUFFERS, BATCH_BUFFER_BYTES),
            open: None,
            runs: Runs::default(),
            durable: 0,
            in_flight: VecDeque::with_capacity(BATCH_BUFFERS),
        }
    }

    pub fn has_room(&self) -> bool {
        !self.buffers.is_low()
    }

    /// Returns room for a record that goes to `place` on flash, and the number of its batch.
    pub fn append(
        &mut self,
        drive: &mut Drive,
        len: usize,
        place: u64,
    ) -> Result<(&mut [u8], u64)> {
        if self.open.as_ref().is_some_and(|batch| batch.len >= BATCH_BYTES) {
            self.flush(drive)?;
        }
        let sequence = self.durable + self.in_flight.len() as u64;
        let new = || Batch { buffer: self.buffers.take(), len: 0, sequence };
        let batch = self.open.get_or_insert_with(new);
        let record = batch.len..batch.len + len;
        batch.len = record.end;
        self.runs.add(record.clone(), place);
        Ok((&mut batch.buffer.bytes_mut()[record], sequence))
    }

    /// Gives the open batch to the flash and to a link.
    pub fn flush(&mut self, drive: &mut Drive) -> Result<()> {
        if let Some(batch) = self.open.take() {
            drive.write(&batch.buffer, &mut self.runs)?;
            self.in_flight.push_back((drive.writes.last(), batch.buffer.clone()));
            let lane = batch.sequence as usize % self.lanes.len();
            self.lanes[lane].link.send(Order::Store(batch));
        }
        Ok(())
    }

    /// How many batches are durable by now. The mirror stores them in order, so one link's
    /// acknowledgement also covers the earlier batches of the others.
    pub fn count_durable(&mut self, drive: &Drive) -> u64 {
        let (links, mut mirrored) = (self.lanes.len() as u64, 0);
        for (number, lane) in (0..).zip(&mut self.lanes) {
            while let Some(progress) = lane.link.receive() {
                lane.progress = progress;
            }
            let newest = lane.progress.stored.checked_sub(1).map(|last| last * links + number);
            mirrored = mirrored.max(newest.map_or(0, |sequence| sequence + 1));
        }
        while self.durable < mirrored
            && let Some((_, buffer)) = self.in_flight.pop_front_if(|it| it.0 <= drive.writes.done)
        {
            self.buffers.give(buffer);
            self.durable += 1;
        }
        self.durable
    }

    /// Asks the mirror whether this host still owns a disk, for a read that has just been taken.
    pub fn ask_for_proof(&mut self, disk: usize, now: Instant) -> Proof {
        let link = disk % self.lanes.len();
        let lane = &mut self.lanes[link];
        lane.proofs_asked += 1;
        lane.link.send(Order::Prove { number: lane.proofs_asked, deadline: now + PROOF_DELAY });
        Proof { link, number: lane.proofs_asked }
    }

    pub fn has(&self, proof: Proof) -> bool {
        proof.number <= self.lanes[proof.link].progress.proved
    }
}

/// A request for proof. The default needs no answer.
#[derive(Clone, Copy, Default)]
pub struct Proof {
    link: usize,
    number: u64,
}
