//! A stand-in for a VM, which remembers what every block must hold.

use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tandem_guest::{Client, SECTOR_BYTES, Stamp, stamp};

use super::Latency;
use crate::harness::TIMEOUT;

pub(super) const BLOCK_BYTES: u64 = 4096;
const BLOCK_SECTORS: u64 = BLOCK_BYTES / SECTOR_BYTES as u64;
const READ_BYTES: u32 = 1 << 20;
/// An average host's peak: 8,333 writes a second.
const WRITE_INTERVAL: Duration = Duration::from_micros(120);

pub(super) struct Guest {
    disk: Client,
    run: u64,
    /// The last acknowledged write to each block.
    versions: Vec<u64>,
}

impl Guest {
    pub fn connect(uri: &str, size_bytes: u64) -> Result<Self> {
        let versions = vec![0; (size_bytes / BLOCK_BYTES) as usize];
        Ok(Self { disk: Client::connect(uri, TIMEOUT)?, run: fastrand::u64(..), versions })
    }

    /// Writes for as long as `scene` runs, which may give the guest a new address for its disk.
    pub fn write_during(
        &mut self,
        scene: impl FnOnce(&dyn Fn(String)) -> Result<()>,
    ) -> Result<Latency> {
        let (moves, moved) = mpsc::channel();
        std::thread::scope(|scope| {
            let writer = scope.spawn(move || self.write_until_closed(&moved));
            // If the writer has failed, its own error is told below.
            let played = scene(&move |uri| drop(moves.send(uri)));
            let written = writer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            played.and(written)
        })
    }

    fn write_until_closed(&mut self, moved: &Receiver<String>) -> Result<Latency> {
        let mut waits = Vec::new();
        loop {
            match moved.try_recv() {
                Ok(uri) => self.disk = Client::connect(&uri, TIMEOUT)?,
                Err(TryRecvError::Empty) => {}
                Err(TryRecvError::Disconnected) => return Ok(Latency::of(waits)),
            }
            let block = fastrand::usize(..self.versions.len());
            let (sector, version) = (block as u64 * BLOCK_SECTORS, self.versions[block] + 1);
            let stamp = Stamp { run: self.run, disk: 0, sector, version };
            let data = stamp.sectors(BLOCK_SECTORS as usize);

            let sent = Instant::now();
            while let Err(error) = self.write(block as u64 * BLOCK_BYTES, &data) {
                // Its host is dead. As after any crash, what was not acknowledged is sent again.
                let uri = moved.recv().ok().with_context(|| format!("a write failed: {error}"))?;
                self.disk = Client::connect(&uri, TIMEOUT)?;
            }
            waits.push(sent.elapsed());
            self.versions[block] = version;
            while sent.elapsed() < WRITE_INTERVAL {
                std::thread::yield_now();
            }
        }
    }

    /// Polls for the answer as a hypervisor does, since waking from a sleep would be counted too.
    fn write(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        let sent = Instant::now();
        self.disk.submit(0, tandem_guest::Request::Write { offset, data, fua: false })?;
        let mut answer = None;
        loop {
            self.disk.poll(|done| answer = Some(done.result.map(drop)))?;
            match (answer, sent.elapsed()) {
                (Some(answer), _) => return Ok(answer?),
                (None, waited) if waited < 2 * WRITE_INTERVAL => std::thread::yield_now(),
                (None, waited) => {
                    ensure!(waited < TIMEOUT, "it got no answer");
                    self.disk.wait(TIMEOUT);
                }
            }
        }
    }

    /// Reads the whole disk, and checks it.
    pub fn verify_disk(&mut self) -> Result<()> {
        for offset in (0..self.disk.size_bytes()).step_by(READ_BYTES as usize) {
            let data = self.disk.read(offset, READ_BYTES)?;
            self.verify(offset, &data)?;
        }
        Ok(())
    }

    /// Checks that `data` is what the disk must hold at `offset`.
    pub fn verify(&self, offset: u64, data: &[u8]) -> Result<()> {
        let first = offset / SECTOR_BYTES as u64;
        for (found, sector) in stamp::versions(data, self.run, 0, first)?.into_iter().zip(first..) {
            let wanted = self.versions[(sector / BLOCK_SECTORS) as usize];
            ensure!(found == wanted, "sector {sector} has write {found} and not write {wanted}");
        }
        Ok(())
    }
}
