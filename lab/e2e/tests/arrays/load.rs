//! Guests that write, trim and read at random, check every read, and time every request.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use tandem_cluster::harness::{TIMEOUT, wait_until};
use tandem_guest::{Client, Stamp, stamp};

/// One request at a time, to a part of a disk that starts as zeros.
pub struct Guest {
    pub client: Client,
    first_sector: u64,
    versions: Vec<u64>,
    requests: u64,
    pub longest_wait: Duration,
}

impl Guest {
    pub fn connect(uri: &str, bytes: Range<u64>) -> Result<Self> {
        let (client, versions) =
            (Client::connect(uri, TIMEOUT)?, vec![0; bytes.clone().count() / 512]);
        Ok(Self {
            client,
            first_sector: bytes.start / 512,
            versions,
            requests: 0,
            longest_wait: Duration::ZERO,
        })
    }

    pub fn step(&mut self) -> Result<()> {
        match fastrand::u8(..20) {
            0 => self.trim(),
            1..10 => self.write(),
            _ => self.read(),
        }
    }

    pub fn write(&mut self) -> Result<()> {
        self.request(|client, sector, versions, version| {
            versions.fill(version);
            let data = Stamp { run: 1, disk: 0, sector, version }.sectors(versions.len());
            Ok(client.write(sector * 512, &data)?)
        })
    }

    pub fn read(&mut self) -> Result<()> {
        self.request(|client, sector, versions, _| {
            let data = client.read(sector * 512, versions.len() as u32 * 512)?;
            ensure!(stamp::versions(&data, 1, 0, sector)? == versions, "sector {sector} is wrong");
            Ok(())
        })
    }

    fn trim(&mut self) -> Result<()> {
        self.request(|client, sector, versions, _| {
            versions.fill(0);
            Ok(client.trim(sector * 512, versions.len() as u32 * 512)?)
        })
    }

    fn request(
        &mut self,
        send: impl FnOnce(&mut Client, u64, &mut [u64], u64) -> Result<()>,
    ) -> Result<()> {
        let len = fastrand::usize(1..=32);
        let (at, sent) = (fastrand::usize(..=self.versions.len() - len), Instant::now());
        self.requests += 1;
        let versions = &mut self.versions[at..at + len];
        send(&mut self.client, self.first_sector + at as u64, versions, self.requests)?;
        self.longest_wait = self.longest_wait.max(sent.elapsed());
        Ok(())
    }

    /// Checks its part of an image of the whole disk.
    pub fn check(&self, image: &[u8]) -> Result<()> {
        let part = &image[self.first_sector as usize * 512..][..self.versions.len() * 512];
        let is_right = stamp::versions(part, 1, 0, self.first_sector)? == self.versions;
        is_right
            .then_some(())
            .ok_or_else(|| anyhow!("the volume is wrong past sector {}", self.first_sector))
    }
}

/// Several guests that share a disk, each on a thread.
pub struct Load {
    stop: Arc<AtomicBool>,
    guests: Vec<(Arc<AtomicU64>, JoinHandle<Result<Guest>>)>,
}

impl Load {
    pub fn start(uri: &str, disk_bytes: u64) -> Result<Self> {
        const GUESTS: u64 = 8;
        let (stop, part) = (Arc::new(AtomicBool::new(false)), disk_bytes / GUESTS);
        let start = |n| {
            let mut guest = Guest::connect(uri, n * part..(n + 1) * part)?;
            let (stop, done) = (stop.clone(), Arc::new(AtomicU64::new(0)));
            let counted = done.clone();
            let thread = thread::spawn(move || {
                while !stop.load(Relaxed) {
                    guest.step()?;
                    counted.fetch_add(1, Relaxed);
                }
                Ok(guest)
            });
            Ok((done, thread))
        };
        Ok(Self { guests: (0..GUESTS).map(start).collect::<Result<_>>()?, stop })
    }

    /// Waits until every guest has had many more answers, or has failed.
    pub fn progress(&self) -> Result<()> {
        self.guests.iter().try_for_each(|(done, thread)| {
            let before = done.load(Relaxed);
            wait_until("a guest's progress", || {
                done.load(Relaxed) > before + 20 || thread.is_finished()
            })
        })
    }

    /// Fails if any request has failed, or any read was wrong.
    pub fn stop(self) -> Result<Vec<Guest>> {
        self.stop.store(true, Relaxed);
        self.guests.into_iter().map(|(_, thread)| thread.join().expect("no guest panics")).collect()
    }
}

pub fn longest_wait(guests: &[Guest]) -> Duration {
    guests.iter().map(|guest| guest.longest_wait).max().unwrap_or_default()
}
