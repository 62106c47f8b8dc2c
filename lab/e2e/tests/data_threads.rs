//! A host's shards, link threads and bulk thread hand work to one another, however many there are of each.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tandem_cluster::harness::{Cluster, TIMEOUT, wait_for, wait_until};
use tandem_guest::{Address, Client, Request};

const DISKS: usize = 12;
const BLOCK_BYTES: [usize; 3] = [8 << 10, 48 << 10, 256 << 10];

/// Five times a second, each shard sends a ping and an answer, and gets one of each.
const WAKES_A_SECOND_FOR_A_SHARD: f64 = 20.0;
/// The watchdog asks each thread four times a second, and one more may fall into the count.
const WAKES_A_SECOND_FOR_A_THREAD: f64 = 5.0;

struct LinkThread {
    is_asleep: bool,
    /// The clock ticks that it has run for.
    ticks: u64,
    /// How often it has gone to sleep.
    sleeps: u64,
}

/// Those of h1.
fn link_threads(cluster: &Cluster) -> Result<Vec<LinkThread>> {
    let mut threads = Vec::new();
    for thread in std::fs::read_dir(format!("/proc/{}/task", cluster.process("h1")?.pid))? {
        let path = thread?.path();
        let [stat, status] =
            ["stat", "status"].map(|it| std::fs::read_to_string(path.join(it)).unwrap_or_default());
        if stat.contains(" (link-") {
            let fields = Vec::from_iter(stat.split(' '));
            let ticks = fields[13].parse::<u64>()? + fields[14].parse::<u64>()?;
            let sleeps = status.lines().find_map(|it| it.strip_prefix("voluntary_ctxt_switches:"));
            let sleeps = sleeps.context("a thread has no count of switches")?.trim().parse()?;
            threads.push(LinkThread { is_asleep: fields[2] == "S", ticks, sleeps });
        }
    }
    Ok(threads)
}

/// Watches the link threads for a second. They must not spin, and only heartbeats and the watchdog may wake them.
fn check_left_asleep(cluster: &Cluster, shards: u8) -> Result<()> {
    let (began, before) = (Instant::now(), link_threads(cluster)?);
    for _ in 0..5 {
        std::thread::sleep(Duration::from_millis(200));
        ensure!(link_threads(cluster)?.iter().all(|it| it.is_asleep), "one is running");
    }
    let after = link_threads(cluster)?;
    let wakes: u64 = after.iter().zip(&before).map(|(now, then)| now.sleeps - then.sleeps).sum();
    let rate = f64::from(shards) * WAKES_A_SECOND_FOR_A_SHARD
        + after.len() as f64 * WAKES_A_SECOND_FOR_A_THREAD;
    let most = rate * began.elapsed().as_secs_f64();
    ensure!(wakes as f64 <= most, "they woke {wakes} times, and {most:.0} are explained");
    Ok(())
}

/// Writes in surges, since only those use every link thread, and checks every block.
fn write_and_check(mut guest: Client, done: &AtomicBool) -> Result<()> {
    for round in (0..=u8::MAX).cycle().take_while(|_| !done.load(Ordering::Relaxed)) {
        let len = BLOCK_BYTES[usize::from(round) % BLOCK_BYTES.len()];
        let blocks = 0..((512 << 10) / len) as u8;
        let block = |at: u8| (u64::from(at) * len as u64, vec![round ^ at; len]);
        for (offset, data) in blocks.clone().map(block) {
            guest.submit(offset, Request::Write { offset, data: &data, fua: false })?;
        }
        let started = Instant::now();
        while guest.in_flight() > 0 {
            ensure!(started.elapsed() < TIMEOUT, "a write went unanswered");
            guest.wait(Duration::from_millis(10));
            guest.poll(|done| assert!(done.result.is_ok(), "a write was refused"))?;
        }
        for (offset, data) in blocks.map(block) {
            ensure!(guest.read(offset, len as _)? == data, "wrong data at {offset}");
        }
        std::thread::sleep(Duration::from_millis(50));
    }
    Ok(())
}

/// A trace runs throughout. With this much flash, a machine of 16 cores gives one shard two link threads.
#[test]
fn link_threads_carry_bursts_correctly_and_sleep_once_those_are_over() -> Result<()> {
    for (polling, shards) in [("adaptive", 1), ("never", 1), ("adaptive", 3), ("never", 2)] {
        let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).hosts(2).flash_size("2G");
        let builder = builder.set("shards", &shards.to_string());
        let cluster = builder.args([format!("--polling={polling}")]).up()?;
        let connect = |disk| {
            let (name, host) = (format!("d{disk}"), ["h1", "h2"][disk % 2]);
            cluster.run(&["disk", "create", &name, "--size", "64M"])?;
            let socket = cluster.attach(&name, host)?.vhost_user.context("it has no socket")?;
            Ok(Client::open(&Address::VhostUser { socket }, TIMEOUT)?)
        };
        let guests = (0..DISKS).map(connect).collect::<Result<Vec<_>>>()?;
        let (before, done) = (link_threads(&cluster)?, &AtomicBool::new(false));
        ensure!(!before.is_empty(), "h1 has no link thread");
        std::thread::scope(|scope| {
            let start = |guest| scope.spawn(move || write_and_check(guest, done));
            let guests = Vec::from_iter(guests.into_iter().map(start));
            let worked = wait_until("every link thread to work", || {
                cluster.run(&["host", "trace", "h1", "--for", "1s"]).is_ok()
                    && link_threads(&cluster).is_ok_and(|now| {
                        now.iter().zip(&before).all(|(a, b)| a.ticks > b.ticks + 10)
                    })
            });
            done.store(true, Ordering::Relaxed);
            guests.into_iter().try_for_each(|it| it.join().expect("no guest panics")).and(worked)
        })?;
        wait_for("link threads to be left asleep", || check_left_asleep(&cluster, shards))?;
    }
    Ok(())
}
