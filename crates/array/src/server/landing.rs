//! The latency. A request takes effect at its end, where a fence has the most to stop.

use std::io;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use tandem_protocol::ArrayOp;
use tokio::runtime::Handle;

use super::connection::{Claim, Reply};
use super::volume::Volume;

/// A request on its way through the array.
pub(super) struct Job {
    pub volume: Arc<Volume>,
    pub claim: Claim,
    pub op: ArrayOp,
    pub reply: Reply,
}

/// Threads that each serve a share of the volumes. Every request waits equally long, so a plain
/// queue is already in order of time.
#[derive(Clone)]
pub(super) struct Landing {
    queues: Vec<mpsc::Sender<(Instant, Job)>>,
    latency: Duration,
}

impl Landing {
    pub(super) fn start(threads: usize, latency: Duration, pool: &Handle) -> io::Result<Self> {
        let start_one = |_| {
            let (queue, jobs) = mpsc::channel::<(Instant, Job)>();
            let pool = pool.clone();
            thread::Builder::new().name("array-landing".into()).spawn(move || {
                let mut timer = Timer { latency, wake_up: Duration::ZERO };
                for (due, job) in jobs {
                    timer.wait_for(due);
                    land(job, &pool);
                }
            })?;
            Ok(queue)
        };
        Ok(Self { queues: (0..threads).map(start_one).collect::<io::Result<_>>()?, latency })
    }

    /// Lands `job` one latency after `start`.
    pub(super) fn begin(&self, job: Job, start: Instant) {
        let queue = &self.queues[job.volume.number() % self.queues.len()];
        assert!(queue.send((start + self.latency, job)).is_ok(), "a landing thread has panicked");
    }
}

/// Counts the array's own wake-ups as part of its latency. In a VM each takes over 100 µs.
struct Timer {
    latency: Duration,
    /// A moving average of how late a sleep ends.
    wake_up: Duration,
}

impl Timer {
    /// On arrival, here, and to send the answer.
    const WAKE_UPS: u32 = 3;
    /// From here up the wake-ups are too small a part to matter, so no answer is ever early.
    const LONG_LATENCY: Duration = Duration::from_millis(10);

    fn wait_for(&mut self, due: Instant) {
        let allowance = match self.latency < Self::LONG_LATENCY {
            true => (self.wake_up * Self::WAKE_UPS).min(self.latency / 12),
            false => Duration::ZERO,
        };
        let (now, until) = (Instant::now(), due - allowance);
        if until > now {
            thread::sleep(until - now);
            self.wake_up = (self.wake_up * 15 + until.elapsed().min(self.latency)) / 16;
        }
    }
}

/// Whatever waits for the real disk goes to the `pool`, so that it delays no other request.
fn land(job: Job, pool: &Handle) {
    let slow = matches!(job.op, ArrayOp::Fence | ArrayOp::Zero { .. });
    let syncer = pool.clone();
    let work = move || {
        let Job { volume, claim, op, reply } = job;
        let durable = match op {
            ArrayOp::Fence => return reply.done(volume.fence(claim)),
            ArrayOp::Flush => true,
            ArrayOp::Write { durable, .. } | ArrayOp::Zero { durable, .. } => durable,
            ArrayOp::Probe | ArrayOp::Read { .. } => false,
        };
        match volume.apply(claim, &op) {
            Ok((tenure, _)) if durable => tenure.sync_then(reply, &syncer),
            result => reply.data(result.map(|(_, data)| data)),
        }
    };
    if slow { drop(pool.spawn_blocking(work)) } else { work() }
}
