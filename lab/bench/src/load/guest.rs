//! One VM: its connection, and all that it remembers from one run of load to the next.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};
use fastrand::Rng;
use tandem_guest::{Client, SECTOR_BYTES};

use super::buffers::Buffers;
use super::ledger::{Expect, Ledger};
use crate::workload::Picker;

pub(super) const SECTOR: u64 = SECTOR_BYTES as u64;
const CHUNK_SECTORS: u64 = 2048;

/// A disk's place in the fleet.
#[derive(Clone, Debug)]
pub struct Seat {
    pub name: String,
    /// Counted from 0.
    pub host: usize,
    /// Among its host's disks, from 0 for the busiest.
    pub rank: usize,
    /// Its share of the writes of an average host.
    pub share: f64,
    pub size_bytes: u64,
    /// How much of its end is never written, and is kept for cold reads.
    pub cold_share: f64,
    /// The area for bulk writes, which comes after that. It is part of the size.
    pub bulk_bytes: u64,
}

impl Seat {
    /// The size without the area for bulk writes.
    pub fn ordinary_bytes(&self) -> u64 {
        self.size_bytes - self.bulk_bytes
    }
}

pub struct Guest {
    pub seat: Seat,
    /// `None` while it is between two hosts.
    pub client: Option<Client>,
    pub ledger: Ledger,
    /// Whether a failed request or a lost connection stops it until it is moved. Otherwise it goes
    /// on after the former, and the latter ends the run.
    pub stops_on_error: bool,
    pub(super) picker: Picker,
    pub(super) buffers: Buffers,
}

impl Guest {
    /// `run` must be new each time, and `number` different for each disk.
    pub fn new(
        seat: Seat,
        client: impl Into<Option<Client>>,
        run: u64,
        number: u64,
        expect: Expect,
    ) -> Self {
        Self {
            ledger: Ledger::new(run, number, seat.size_bytes / SECTOR, expect),
            picker: Picker::new(Rng::new(), seat.ordinary_bytes(), seat.cold_share, seat.rank)
                .with_bulk_area(seat.bulk_bytes),
            buffers: Buffers::default(),
            client: client.into(),
            stops_on_error: false,
            seat,
        }
    }

    /// Writes, and waits.
    pub fn write(&mut self, sectors: Range<u64>) -> Result<()> {
        let version = self.ledger.new_version();
        let data = self.ledger.stamp(sectors.start, version).sectors(sectors.clone().count());
        self.client()?.write(sectors.start * SECTOR, &data)?;
        self.ledger.record(sectors, Some(version));
        Ok(())
    }

    /// Writes one block of its bulk area, and waits.
    pub fn write_in_bulk(&mut self) -> Result<()> {
        let sectors = self.picker.bulk_write().sectors();
        self.write(sectors)
    }

    /// Reads, waits and checks.
    pub fn read(&mut self, sectors: Range<u64>) -> Result<()> {
        let len = u32::try_from((sectors.end - sectors.start) * SECTOR)?;
        let data = self.client()?.read(sectors.start * SECTOR, len)?;
        self.ledger.check(sectors.start, &data).with_context(|| self.seat.name.clone())
    }

    /// Reads one of its last writes back, and then replaces it.
    pub fn read_and_rewrite(&mut self) -> Result<()> {
        let sectors = self.picker.recent_write();
        self.read(sectors.clone())?;
        self.write(sectors)
    }

    /// Reads the whole disk back.
    pub fn read_all(&mut self) -> Result<()> {
        self.chunks().try_for_each(|sectors| self.read(sectors))
    }

    /// Checks every sector of a raw image of this disk.
    pub fn check_image(&mut self, path: &Path) -> Result<()> {
        let mut check = || -> Result<()> {
            let image = std::fs::File::open(path)?;
            let mut chunk = Vec::new();
            for sectors in self.chunks() {
                chunk.resize(sectors.clone().count() * SECTOR_BYTES, 0);
                image.read_exact_at(&mut chunk, sectors.start * SECTOR)?;
                self.ledger.check(sectors.start, &chunk)?;
            }
            Ok(())
        };
        check().with_context(|| format!("checking {}", path.display()))
    }

    fn chunks(&self) -> impl Iterator<Item = Range<u64>> + use<> {
        let end = self.seat.size_bytes / SECTOR;
        (0..end).step_by(CHUNK_SECTORS as usize).map(move |at| at..end.min(at + CHUNK_SECTORS))
    }

    fn client(&mut self) -> Result<&mut Client> {
        self.client.as_mut().context("the guest has no connection")
    }
}
