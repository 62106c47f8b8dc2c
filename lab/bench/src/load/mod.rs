//! The load generator, which every scenario shares.
//!
//! A few threads drive all the guests. Meanwhile the caller's script injects faults, moves disks
//! and takes readings. The run ends when the script returns.

mod buffers;
mod clock;
mod disk_load;
mod guest;
mod ledger;
mod sample;
mod source;
mod worker;

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Barrier, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use tandem_guest::Client;

use self::clock::Clock;
use self::disk_load::DiskLoad;
pub use self::guest::{Guest, Seat};
pub use self::ledger::Expect;
pub use self::sample::{Fate, Kind, Record, Sample};
use self::worker::{Order, Worker};
use crate::interrupt;
use crate::workload::{Shape, Sizes, Turns};

/// What one guest does in a run.
#[derive(Clone, Copy, Debug)]
pub struct Job {
    pub shape: Shape,
    pub pace: Pace,
}

#[derive(Clone, Copy, Debug)]
pub enum Pace {
    /// Requests fall due at random, whether or not earlier ones have been answered.
    Open { writes_per_second: f64 },
    /// The same, with more writes in the disk's turns.
    OpenWithBulk { writes_per_second: f64, turns: Turns },
    /// The same for writes of one sector to the bulk area, too far apart for destage to join them.
    Scattered { writes_per_second: f64 },
    /// `depth` requests are kept in flight, until `requests` have been sent.
    Closed { depth: usize, requests: u64 },
    /// The disk is written from end to end, in pieces of these sizes and in no order.
    EndToEnd { depth: usize, sizes: Sizes },
}

/// The generator's own threads.
#[derive(Clone, Debug)]
pub struct Threads {
    /// The cores that each may run on.
    pub cores: Vec<Vec<usize>>,
    /// Whether they spin. Otherwise they sleep between requests, and waking makes them late.
    pub polling: bool,
}

/// A script's hold on the run.
pub struct Control<'a> {
    clock: &'a Clock,
    running: &'a AtomicUsize,
    disk_loads: HashMap<String, (mpsc::SyncSender<Order>, usize)>,
}

impl Control<'_> {
    /// Seconds since the run began.
    pub fn now(&self) -> f64 {
        self.clock.now()
    }

    /// Lets the load run for a while. Returns early if every guest has finished its job.
    pub fn wait(&self, seconds: f64) -> Result<()> {
        let until = self.now() + seconds;
        while self.now() < until && self.running.load(Ordering::Relaxed) > 0 {
            interrupt::check()?;
            ensure!(self.is_running(), "the generator stopped");
            std::thread::sleep(Duration::from_secs_f64((until - self.now()).clamp(0.0, 0.01)));
        }
        Ok(())
    }

    /// Moves a guest as a VMM does: it finishes what is in flight, and goes on over the connection
    /// that `connect` returns. Requests fall due all the while.
    pub fn reconnect(&self, disk: &str, connect: impl FnOnce() -> Result<Client>) -> Result<()> {
        // It is closed only once the guest runs again, which a VMM's source does not hold up.
        let _old = self.stop(disk)?;
        self.resume(disk, connect()?)
    }

    /// Has a guest finish what is in flight and send no more. Returns its connection.
    pub fn stop(&self, disk: &str) -> Result<Client> {
        let (reply, handed_over) = mpsc::sync_channel(1);
        self.order(disk, |disk_load| Order::Pause(disk_load, reply))?;
        Ok(handed_over.recv_timeout(tandem_cluster::harness::TIMEOUT)?)
    }

    /// Has a guest give up on what is in flight at the time `at`, as if it died then. It sends no
    /// more from then until it is resumed or restarted.
    pub fn abandon(&self, disk: &str, at: f64) -> Result<()> {
        self.order(disk, |disk_load| Order::Abandon(disk_load, at))
    }

    /// False once a wrong read has ended the run.
    pub fn is_running(&self) -> bool {
        self.clock.end().is_infinite()
    }

    /// Lets a stopped guest go on over this connection.
    pub fn resume(&self, disk: &str, client: Client) -> Result<()> {
        self.order(disk, |disk_load| Order::Resume(disk_load, client))
    }

    /// Starts a stopped guest afresh, as after its host's death at the time `died`. It makes one
    /// write and one read that count from then, and goes on at its old rate with no backlog.
    pub fn restart(&self, disk: &str, client: Client, died: f64) -> Result<()> {
        self.order(disk, |disk_load| Order::Restart { disk_load, client, died })
    }

    fn order(&self, disk: &str, order: impl FnOnce(usize) -> Order) -> Result<()> {
        let (worker, disk_load) = self.disk_loads.get(disk).context("the disk has no load")?;
        worker.send(order(*disk_load)).map_err(|_| anyhow!("the generator stopped"))
    }
}

/// The terms of a run.
#[derive(Clone, Debug)]
pub struct Load {
    pub threads: Threads,
    /// The script starts after this, and earlier requests don't count.
    pub warm_up_seconds: f64,
    /// How long the script should take. It only sizes buffers.
    pub expected_seconds: f64,
}

impl Load {
    /// Gives each guest its job, if it has one, until `script` returns. A wrong read or a lost
    /// connection ends the run with an error.
    pub fn run<T>(
        &self,
        guests: &mut [Guest],
        job: impl Fn(&Seat) -> Option<Job>,
        script: impl FnOnce(&Control<'_>) -> Result<T>,
    ) -> Result<(Record, T)> {
        let clock = Clock::new();
        let groups = self.share_out(guests, job);
        let cores = self.threads.cores[..groups.len()].to_vec();
        let threads = Threads { cores, polling: self.threads.polling };
        let (running, ready) = (AtomicUsize::new(groups.len()), Barrier::new(groups.len() + 1));
        let mut control = Control { clock: &clock, running: &running, disk_loads: HashMap::new() };

        std::thread::scope(|scope| {
            let mut handles = Vec::new();
            for (disk_loads, cores) in groups.into_iter().zip(threads.cores.clone()) {
                let (sender, orders) = mpsc::sync_channel(disk_loads.len());
                for (place, disk_load) in disk_loads.iter().enumerate() {
                    control
                        .disk_loads
                        .insert(disk_load.guest.seat.name.clone(), (sender.clone(), place));
                }
                let worker = Worker { disk_loads, orders, polling: threads.polling, cores };
                handles.push(scope.spawn(|| {
                    ready.wait();
                    let tracks = worker.run(&clock).inspect_err(|_| clock.stop());
                    running.fetch_sub(1, Ordering::Relaxed);
                    tracks
                }));
            }
            ready.wait();
            let outcome = control.wait(self.warm_up_seconds).and_then(|()| script(&control));
            clock.stop();

            // A worker's error comes first: it is usually why the script failed.
            let (mut tracks, mut busiest_thread_share) = (Vec::new(), 0.0);
            for handle in handles {
                let (own, busy_share) =
                    handle.join().map_err(|_| anyhow!("the generator crashed"))??;
                tracks.extend(own);
                busiest_thread_share = busy_share.max(busiest_thread_share);
            }
            let measured = self.warm_up_seconds..clock.end();
            Ok((Record { tracks, measured, threads, busiest_thread_share }, outcome?))
        })
    }

    /// Deals the guests out to threads, the busiest first, each to the thread with least to do.
    fn share_out<'a>(
        &self,
        guests: &'a mut [Guest],
        job: impl Fn(&Seat) -> Option<Job>,
    ) -> Vec<Vec<DiskLoad<'a>>> {
        let mut jobs: Vec<_> =
            guests.iter_mut().filter_map(|it| Some((job(&it.seat)?, it))).collect();
        jobs.sort_by(|(_, a), (_, b)| b.seat.share.total_cmp(&a.seat.share));
        let mut groups: Vec<(f64, Vec<DiskLoad>)> = Vec::new();
        groups.resize_with(self.threads.cores.len().min(jobs.len().max(1)), Default::default);
        for (job, guest) in jobs {
            if let Some((share, disk_loads)) = groups.iter_mut().min_by(|a, b| a.0.total_cmp(&b.0))
            {
                *share += guest.seat.share;
                disk_loads.push(DiskLoad::new(
                    guest,
                    job,
                    self.warm_up_seconds + self.expected_seconds,
                ));
            }
        }
        groups.into_iter().map(|(_, disk_loads)| disk_loads).collect()
    }
}
