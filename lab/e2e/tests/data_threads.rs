//! Shards move between a host's data threads as its load comes and goes.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tandem_cluster::harness::{Cluster, TIMEOUT, wait_until};
use tandem_guest::{Address, Client};

const DISKS: usize = 12;
const BLOCK_BYTES: usize = 16 << 10;

/// How often the spare data threads of h1 have gone to sleep.
fn sleeps_of_spares(cluster: &Cluster) -> Result<u64> {
    let mut sleeps = 0;
    for thread in std::fs::read_dir(format!("/proc/{}/task", cluster.process("h1")?.pid))? {
        let status = std::fs::read_to_string(thread?.path().join("status")).unwrap_or_default();
        let count = status.lines().find_map(|it| it.strip_prefix("voluntary_ctxt_switches:"));
        if let Some(count) = count.filter(|_| status.starts_with("Name:\tdata-")) {
            sleeps += count.trim().parse::<u64>()?;
        }
    }
    Ok(sleeps)
}

/// Writes in bursts, and checks every block.
fn write_and_check(mut guest: Client, done: &AtomicBool) -> Result<()> {
    for round in (0..=u8::MAX).cycle().take_while(|_| !done.load(Ordering::Relaxed)) {
        let block = |at: u8| (u64::from(at) * BLOCK_BYTES as u64, [round ^ at; BLOCK_BYTES]);
        (0..32).map(block).try_for_each(|(offset, data)| guest.write(offset, &data))?;
        for (offset, data) in (0..32).map(block) {
            ensure!(guest.read(offset, BLOCK_BYTES as _)? == data, "wrong data at {offset}");
        }
        std::thread::sleep(Duration::from_millis(50));
    }
    Ok(())
}

/// A trace runs throughout, since it reads the clock of whichever thread has a shard.
#[test]
fn spare_threads_serve_bursts_correctly_and_sleep_once_those_are_over() -> Result<()> {
    for polling in ["--polling=adaptive", "--polling=never"] {
        let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).hosts(2);
        let cluster = builder.flash_size("256M").set("shards", "3").args([polling]).up()?;
        let connect = |disk| {
            let name = format!("d{disk}");
            cluster.run(&["disk", "create", &name, "--size", "64M"])?;
            let socket = cluster.attach(&name, "h1")?.vhost_user.context("it has no socket")?;
            Ok(Client::open(&Address::VhostUser { socket }, TIMEOUT)?)
        };
        let guests = (0..DISKS).map(connect).collect::<Result<Vec<_>>>()?;
        let (before, done) = (sleeps_of_spares(&cluster)?, &AtomicBool::new(false));
        std::thread::scope(|scope| {
            let start = |guest| scope.spawn(move || write_and_check(guest, done));
            let guests = Vec::from_iter(guests.into_iter().map(start));
            let moved = wait_until("spare threads to be called", || {
                cluster.run(&["host", "trace", "h1", "--for", "1s"]).is_ok()
                    && sleeps_of_spares(&cluster).is_ok_and(|it| it > before + 100)
            });
            done.store(true, Ordering::Relaxed);
            guests.into_iter().try_for_each(|it| it.join().expect("no guest panics")).and(moved)
        })?;
        wait_until("spare threads to be left asleep", || {
            let before = sleeps_of_spares(&cluster).ok();
            std::thread::sleep(Duration::from_millis(300));
            before.is_some() && sleeps_of_spares(&cluster).ok() == before
        })?;
    }
    Ok(())
}
