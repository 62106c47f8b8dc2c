//! A busy guest on each of three hosts, which checks all that it reads.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};
use tandem_cluster::harness::{Cluster, TIMEOUT, run_tool, wait_for, wait_until};
use tandem_guest::{Client, Error, Stamp};

use crate::TANDEM;

pub const HOSTS: [&str; 3] = ["h1", "h2", "h3"];
const BLOCKS: u64 = 2048;

/// This release's command, whichever the cluster was started with.
pub fn tandem(cluster: &Cluster, args: &[&str]) -> Result<String> {
    let mut command = std::process::Command::new(TANDEM);
    run_tool(command.env("TANDEM_CONFIG", cluster.config_path()).args(args))
}

/// Writes and checks random blocks of one disk, and reconnects as QEMU would.
struct Guest {
    disk: &'static str,
    uri: String,
    writes: AtomicU64,
}

impl Guest {
    fn block(block: u64, version: u64) -> Vec<u8> {
        match version {
            0 => vec![0; 4096],
            _ => Stamp { run: 1, disk: 0, sector: block * 8, version }.sectors(8),
        }
    }

    /// Returns what the disk must hold.
    fn run(&self, stop: &AtomicBool) -> Result<Vec<u8>> {
        let connect = || wait_for(self.disk, || Ok(Client::connect(&self.uri, TIMEOUT)?));
        let (mut client, mut versions) = (connect()?, vec![0; BLOCKS as usize]);
        while !stop.load(Relaxed) {
            let [written, read] = [(); 2].map(|()| fastrand::u64(..BLOCKS));
            versions[written as usize] += 1;
            let [data, expected] = [written, read].map(|it| Self::block(it, versions[it as usize]));
            let found = loop {
                let write = client.write(written * 4096, &data);
                match write.and_then(|()| client.read(read * 4096, 4096)) {
                    Err(refusal @ Error::Refused(_)) => return Err(refusal.into()),
                    Err(_) => client = connect()?,
                    Ok(found) => break found,
                }
            };
            ensure!(found == expected, "block {read} of {} is wrong", self.disk);
            self.writes.fetch_add(1, Relaxed);
        }
        Ok((0..).zip(versions).flat_map(|(block, version)| Self::block(block, version)).collect())
    }
}

/// Runs `steps` under a busy guest on each host, and then checks every block. Each step is given a
/// function that waits for all guests to make progress.
pub fn under_load(
    cluster: &Cluster,
    steps: impl FnOnce(&dyn Fn() -> Result<()>) -> Result<()>,
) -> Result<()> {
    let mut guests = Vec::new();
    for (host, (disk, policy)) in HOSTS.into_iter().zip([
        ("one", "write-back"),
        ("two", "write-back"),
        ("through", "write-through"),
    ]) {
        cluster.run(&["disk", "create", disk, "--size", "8M", "--policy", policy])?;
        guests.push(Guest { disk, uri: cluster.attach(disk, host)?.nbd, writes: 0.into() });
    }
    let stop = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let threads: Vec<_> = guests.iter().map(|it| scope.spawn(|| it.run(&stop))).collect();
        let progress = || {
            guests.iter().zip(&threads).try_for_each(|(guest, thread)| {
                let goal = guest.writes.load(Relaxed) + 100;
                wait_until(guest.disk, || {
                    guest.writes.load(Relaxed) >= goal || thread.is_finished()
                })
            })
        };
        let outcome = progress().and_then(|()| steps(&progress));
        stop.store(true, Relaxed);
        let images = threads.into_iter().map(|it| it.join().expect("a guest does not panic"));
        let images = images.collect::<Result<Vec<_>>>();
        outcome?;
        for (guest, image) in guests.iter().zip(images?) {
            let found = Client::connect(&guest.uri, TIMEOUT)?.read(0, image.len() as u32)?;
            ensure!(found == image, "{} reads wrongly", guest.disk);
            tandem(cluster, &["disk", "drain", guest.disk])?;
            ensure!(std::fs::read(cluster.array_path(guest.disk))?.starts_with(&image));
        }
        Ok(())
    })
}
