//! A client that keeps a disk under load, through whatever happens to it.

mod connection;
mod workload;

use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
pub use connection::{Connection, Counts, pieces};
use workload::Workload;

use crate::history::{Attachment, Recorder};

const QUEUE_DEPTH: usize = 8;
/// A guest sends one burst in this time, which leaves two cores enough for a whole cluster.
const BURST_INTERVAL: Duration = Duration::from_millis(4);
/// The wait after a refused connection or request.
const BACK_OFF: Duration = Duration::from_millis(20);
/// A restless guest reconnects after about this many bursts.
const BURSTS_PER_CONNECTION: u32 = 150;

/// What a guest is started with.
#[derive(Clone)]
pub struct Plan {
    /// Where the disk is served.
    pub uri: String,
    /// What that address stands for in the history.
    pub via: Attachment,
    /// The guest uses this much of the disk, from its start.
    pub sectors: u64,
    /// Chooses its requests.
    pub seed: u64,
    /// Whether it hangs up and reconnects now and then.
    pub restless: bool,
    /// Whether it writes from the start.
    pub writes: bool,
}

struct State {
    may_write: bool,
    depth: usize,
    stopping: bool,
    /// Whether a write is in flight or about to be.
    writing: bool,
    counts: Counts,
}

#[derive(Clone)]
struct Shared(Arc<Mutex<State>>);

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics with this lock")
    }
}

/// A running guest. Dropping it tells it to stop, without waiting.
pub struct Guest {
    state: Shared,
    thread: Option<JoinHandle<Result<()>>>,
}

impl Guest {
    /// Starts a guest on a thread of its own.
    pub fn start(plan: Plan, recorder: Recorder) -> Self {
        let bursts = plan.restless.then_some(BURSTS_PER_CONNECTION);
        Self::spawn(vec![plan.uri.clone()], bursts, plan, recorder)
    }

    /// Starts a guest that hangs up after a burst or two, and then tries the next of `uris`.
    pub fn start_reconnecting(uris: Vec<String>, plan: Plan, recorder: Recorder) -> Self {
        Self::spawn(uris, Some(2), plan, recorder)
    }

    fn spawn(
        uris: Vec<String>,
        bursts_per_connection: Option<u32>,
        plan: Plan,
        recorder: Recorder,
    ) -> Self {
        let state = Shared(Arc::new(Mutex::new(State {
            may_write: plan.writes,
            depth: QUEUE_DEPTH,
            stopping: false,
            writing: false,
            counts: Counts::default(),
        })));
        let (workload, rng) =
            (Workload::new(plan.seed, plan.sectors), fastrand::Rng::with_seed(!plan.seed));
        let life = Life {
            uris,
            bursts_per_connection,
            via: plan.via,
            recorder,
            state: state.clone(),
            workload,
            rng,
        };
        Self { state, thread: Some(thread::spawn(|| life.run())) }
    }

    /// How its requests have ended so far.
    pub fn counts(&self) -> Counts {
        self.state.lock().counts
    }

    /// Lets it write, or makes it only read and flush.
    pub fn allow_writes(&self, allowed: bool) {
        self.state.lock().may_write = allowed;
    }

    /// Whether a write of its own may be in flight.
    pub fn is_writing(&self) -> bool {
        self.state.lock().writing
    }

    /// Makes it send new requests even if its queue is full of old ones.
    pub fn deepen_queue(&self) {
        self.state.lock().depth = 2 * QUEUE_DEPTH;
    }

    /// Whether it has met an error that [`Guest::stop`] will return.
    pub fn has_died(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }

    /// Waits for its last requests to end.
    pub fn stop(mut self) -> Result<()> {
        self.state.lock().stopping = true;
        let Some(thread) = self.thread.take() else { return Ok(()) };
        thread.join().map_err(|_| anyhow!("a guest panicked"))?
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        self.state.lock().stopping = true;
    }
}

/// What a guest's thread owns.
struct Life {
    /// It tries these in turn.
    uris: Vec<String>,
    /// On average. `None` if it keeps its connection.
    bursts_per_connection: Option<u32>,
    via: Attachment,
    recorder: Recorder,
    state: Shared,
    workload: Workload,
    rng: fastrand::Rng,
}

impl Life {
    fn run(mut self) -> Result<()> {
        while !self.state.lock().stopping {
            match self.connect() {
                Some(connection) => self.work(connection)?,
                None => thread::sleep(BACK_OFF),
            }
            self.state.lock().writing = false;
            if self.uris.len() > 1 {
                thread::sleep(BACK_OFF);
            }
        }
        Ok(())
    }

    fn connect(&mut self) -> Option<Connection> {
        self.uris.rotate_left(1);
        Connection::open(&self.uris[0], &self.via, &self.recorder).ok()
    }

    fn work(&mut self, mut connection: Connection) -> Result<()> {
        let (mut next_burst, mut leaving) = (Instant::now(), false);
        while !connection.is_lost() {
            let (may_write, depth, stopping) = {
                let mut state = self.state.lock();
                state.writing = state.may_write || connection.is_writing();
                (state.may_write, state.depth, state.stopping)
            };
            if stopping {
                return connection.settle().map(drop);
            }
            if leaving && !connection.is_writing() {
                return connection.hang_up();
            }
            if Instant::now() >= next_burst {
                next_burst = Instant::now() + BURST_INTERVAL;
                let room = depth.saturating_sub(connection.in_flight());
                let count = self.rng.usize(1..=QUEUE_DEPTH).min(room);
                let may_write = may_write && !leaving;
                let burst: Vec<_> = (0..count).map(|_| self.workload.next(may_write)).collect();
                connection.send(&burst)?;
                let bored = self.bursts_per_connection.is_some_and(|n| self.rng.u32(..n) == 0);
                leaving |= bored && may_write && count > 0;
            }
            let ended = connection.receive(next_burst.saturating_duration_since(Instant::now()))?;
            if ended.rejected > 0 {
                next_burst = Instant::now() + BACK_OFF;
            }
            let mut state = self.state.lock();
            state.counts = state.counts + ended;
        }
        self.state.lock().counts.rejected += 1;
        self.workload.crashed();
        Ok(())
    }
}
