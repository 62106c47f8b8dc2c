//! A flash device. Operations finish in any order, and a crash tears those in flight.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use fastrand::Rng;
use tandem_log::record::{Header, Record};
use tandem_log::{FlashId, Geometry, SECTOR_BYTES};
use tandem_protocol::{Event, FlashFailed, FlashOp, OpId};

use super::agenda::{Agenda, Step};
use super::medium::Medium;
use super::{Fault, Process};
use crate::Node;
use crate::dice::{Dice, secs};
use crate::promises::{Promise, Promises, Verdict, ensure};
use crate::stamp::SECTOR;

pub(crate) struct Flash {
    pub id: FlashId,
    geometry: Geometry,
    medium: Medium,
    in_flight: BTreeMap<OpId, FlashOp>,
    unreadable: BTreeSet<u64>,
    /// What a roll-back returns to.
    snapshot: Option<(FlashId, Medium)>,
}

impl Flash {
    pub fn new(geometry: Geometry, rng: &mut Rng) -> Self {
        let id = FlashId(rng.u64(..));
        Self {
            id,
            geometry,
            medium: Medium::default(),
            in_flight: BTreeMap::new(),
            unreadable: BTreeSet::new(),
            snapshot: None,
        }
    }

    pub fn submit(
        &mut self,
        by: Process,
        op: OpId,
        request: FlashOp,
        agenda: &mut Agenda,
    ) -> Verdict {
        let (offset, len) = (request.extent().start, request.extent().end - request.extent().start);
        let lengths = request.buffers().iter().map(|buffer| buffer.len() as u64);
        let aligned = lengths.chain([offset, len]).all(|it| it % self.geometry.sector_bytes == 0);
        ensure!(
            aligned && offset + len <= self.geometry.ledger().end,
            Promise::Boundary,
            "{by:?} used {len} bytes of flash at {offset}"
        );
        let request = match request {
            FlashOp::WriteVectored { offset, buffers } => {
                FlashOp::Write { offset, data: buffers.concat().into() }
            }
            other => other,
        };
        self.in_flight.insert(op, request);
        let delay = agenda.latency(agenda.speeds.flash, agenda.weather.late_flash, secs(1));
        agenda.after(delay, Step::Flash(by, op));
        Ok(())
    }

    /// Carries out an operation of the process that is running, and returns its completion.
    pub fn finish(
        &mut self,
        by: Process,
        op: OpId,
        agenda: &mut Agenda,
        promises: &mut Promises,
    ) -> Event {
        let is_dead =
            [Fault::FlashFails, Fault::FlashDies].iter().any(|it| agenda.suffers(it(by.node)));
        let sectors = |offset: u64, len: u64| offset / SECTOR_BYTES..(offset + len) / SECTOR_BYTES;
        let result = match self.in_flight.remove(&op).expect("an operation finishes once") {
            FlashOp::Read { offset, len }
                if is_dead || self.unreadable.range(sectors(offset, len)).next().is_some() =>
            {
                Err(FlashFailed)
            }
            FlashOp::Read { offset, len } => {
                Ok(self.medium.read(offset / SECTOR_BYTES, len / SECTOR_BYTES))
            }
            FlashOp::Write { offset, data }
                if is_dead || agenda.suffers(Fault::FlashWritesFail(by.node)) =>
            {
                promises
                    .protection
                    .reached_flash(by.node, &self.tear(offset, &data, &mut agenda.rng));
                Err(FlashFailed)
            }
            FlashOp::Write { offset, data } => {
                self.unreadable.retain(|it| !sectors(offset, data.len() as u64).contains(it));
                self.medium.write(offset / SECTOR_BYTES, &data);
                promises.protection.reached_flash(by.node, &data);
                Ok(Bytes::new())
            }
            FlashOp::WriteVectored { .. } => unreachable!("its buffers were joined"),
        };
        Event::FlashDone { op, result }
    }

    pub fn lose_power(&mut self, node: Node, rng: &mut Rng, promises: &mut Promises) {
        for request in std::mem::take(&mut self.in_flight).into_values() {
            if let FlashOp::Write { offset, data } = request {
                promises.protection.reached_flash(node, &self.tear(offset, &data, rng));
            }
        }
    }

    /// Writes nothing, everything, or a mixture of old sectors, new sectors and noise.
    /// Returns what is there afterwards.
    fn tear(&mut self, offset: u64, data: &[u8], rng: &mut Rng) -> Bytes {
        let (kept_in_8, noise) = rng.pick(&[(0, 0), (8, 0), (4, 0), (7, 8)]);
        for (sector, bytes) in (offset / SECTOR_BYTES..).zip(data.chunks(SECTOR)) {
            if rng.u32(..8) < kept_in_8 {
                self.medium.write(sector, bytes);
            }
            if rng.one_in(noise) {
                self.rot(sector, rng);
            }
        }
        self.medium.read(offset / SECTOR_BYTES, data.len() as u64 / SECTOR_BYTES)
    }

    pub fn rot(&mut self, sector: u64, rng: &mut Rng) {
        let mut bytes = self.medium.sector(sector).to_vec();
        match rng.u32(..4) {
            0 => bytes.fill(0),
            1 => rng.fill(&mut bytes),
            2 => bytes[rng.u32(..64) as usize] ^= 1 << rng.u32(..8),
            _ => bytes[rng.u32(..SECTOR as u32) as usize] ^= 1 << rng.u32(..8),
        }
        self.medium.write(sector, &bytes);
    }

    pub fn lose_sector(&mut self, sector: u64, rng: &mut Rng) {
        self.rot(sector, rng);
        self.unreadable.insert(sector);
    }

    pub fn erase(&mut self) {
        self.medium = Medium::default();
    }

    pub fn wipe(&mut self, rng: &mut Rng) {
        self.unreadable.clear();
        (self.id, self.medium) = (FlashId(rng.u64(..)), Medium::default());
    }

    /// Another device with the same identity and contents, and nothing in flight.
    pub fn duplicate(&self) -> Self {
        let medium = self.medium.clone();
        Self {
            medium,
            in_flight: BTreeMap::new(),
            unreadable: BTreeSet::new(),
            snapshot: None,
            ..*self
        }
    }

    pub fn take_snapshot(&mut self) {
        self.snapshot = Some((self.id, self.medium.clone()));
    }

    /// Without a snapshot, goes back to the moment when the device was formatted.
    pub fn roll_back(&mut self) {
        self.unreadable.clear();
        (self.id, self.medium) = self.snapshot.clone().unwrap_or((self.id, Medium::default()));
    }

    pub fn used_sectors(&self) -> Vec<u64> {
        self.medium.used().collect()
    }

    /// Every intact record, needed or not, with the sector that it starts at.
    pub fn records(&self) -> impl Iterator<Item = (u64, Header)> {
        self.medium.used().filter_map(|sector| {
            let seqs = Header::peek(&self.medium.sector(sector)).ok()?.meta.seqs;
            let record = Record::parse(&self.medium.read(sector, seqs.end - seqs.start)).ok()?;
            Some((sector, record.header().clone()))
        })
    }
}
