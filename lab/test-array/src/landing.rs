//! The latency. A request takes effect at its end, where a fence has the most to stop.

use std::io;
use std::num::NonZeroU64;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use rustix::thread::set_current_timer_slack;
use tandem_protocol::{ArrayOp, VolumeId};
use tokio::runtime::Handle;

use crate::connection::{Claim, Reply};
use crate::volume::Volume;

/// A request on its way through the array.
pub(crate) struct Job {
    pub volume: Arc<Volume>,
    /// What a fence must find the volume to be.
    pub identity: Option<VolumeId>,
    pub claim: Claim,
    pub op: ArrayOp,
    pub reply: Reply,
}

/// Threads that each serve a share of the volumes. Every request waits equally long, so a plain
/// queue is already in order of time.
#[derive(Clone)]
pub(crate) struct Landing {
    queues: Vec<mpsc::Sender<(Instant, Job)>>,
    latency: Duration,
}

impl Landing {
    pub(crate) fn start(
        threads: usize,
        latency: Duration,
        write_early: bool,
        pool: &Handle,
    ) -> io::Result<Self> {
        let start_one = |_| {
            let (queue, jobs) = mpsc::channel::<(Instant, Job)>();
            let pool = pool.clone();
            thread::Builder::new().name("array-landing".into()).spawn(move || {
                // By default the kernel may end a sleep 50 µs late, to share the wake-up.
                let _ = set_current_timer_slack(Some(NonZeroU64::MIN));
                for (due, job) in jobs {
                    thread::sleep(due.saturating_duration_since(Instant::now()));
                    land(job, write_early, &pool);
                }
            })?;
            Ok(queue)
        };
        Ok(Self { queues: (0..threads).map(start_one).collect::<io::Result<_>>()?, latency })
    }

    /// Lands `job` one latency after `start`.
    pub(crate) fn begin(&self, job: Job, start: Instant) {
        let queue = &self.queues[job.volume.number() % self.queues.len()];
        assert!(queue.send((start + self.latency, job)).is_ok(), "a landing thread has panicked");
    }
}

/// Whatever waits for the real disk goes to the `pool`, so that it delays no other request.
fn land(job: Job, write_early: bool, pool: &Handle) {
    let slow = matches!(job.op, ArrayOp::Fence | ArrayOp::Zero { .. } | ArrayOp::Holes { .. });
    let syncer = pool.clone();
    let work = move || {
        let Job { volume, identity, claim, op, reply } = job;
        let durable = match op {
            ArrayOp::Fence => return reply.done(volume.fence(claim, identity)),
            ArrayOp::Flush => true,
            ArrayOp::Write { durable, .. } | ArrayOp::Zero { durable, .. } => durable,
            ArrayOp::Probe
            | ArrayOp::Read { .. }
            | ArrayOp::Holes { .. }
            | ArrayOp::Grow { .. } => false,
        };
        match volume.apply(claim, &op) {
            Ok((tenure, _)) if durable => tenure.sync_then(reply, &syncer),
            Ok((tenure, read)) => {
                if write_early && let ArrayOp::Write { offset, data, .. } = &op {
                    tenure.start_writeback(*offset, data.len());
                }
                reply.data(Ok(read));
            }
            Err(error) => reply.data(Err(error)),
        }
    };
    if slow { drop(pool.spawn_blocking(work)) } else { work() }
}
