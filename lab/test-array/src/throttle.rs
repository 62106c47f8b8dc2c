//! A [`Budget`] on the real clock.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tandem_protocol::ArrayOp;

use crate::budget::{Budget, Waiting};
use crate::landing::{Job, Landing};
use tandem_array::BudgetStats;
use tandem_array::wire::RequestClass;

const ZERO_BYTES_PER_OP: u64 = 64 << 20;

/// Holds requests back until the budget allows them, and then passes them on to land.
pub(crate) struct Throttle(Arc<Shared>);

struct Shared {
    /// `None` once the array has stopped.
    budget: Mutex<Option<Budget<Job>>>,
    backlog: Condvar,
    landing: Landing,
    operation_bytes: u64,
}

impl Throttle {
    pub(crate) fn start(
        iops: u64,
        operation_bytes: u64,
        latency: Duration,
        landing: Landing,
    ) -> io::Result<Self> {
        let budget = Mutex::new(Some(Budget::new(iops, latency, Instant::now())));
        let shared = Arc::new(Shared { budget, backlog: Condvar::new(), landing, operation_bytes });
        let throttle = Self(shared.clone());
        // A thread, since tokio's timers round up to a millisecond: a quarter of the usual latency.
        std::thread::Builder::new().name("array-throttle".into()).spawn(move || shared.pace())?;
        Ok(throttle)
    }

    pub(crate) fn submit(&self, job: Job, class: RequestClass) {
        let Some(budget) = &mut *self.0.budget.lock() else { return };
        let had_backlog = budget.next_at().is_some();
        let (from, ops) = (job.claim.connection, ops(&job.op, self.0.operation_bytes));
        budget.push(
            from,
            class == RequestClass::Durable,
            Waiting { item: job, ops, arrived: Instant::now() },
        );
        if self.0.grant(budget).is_some() && !had_backlog {
            self.0.backlog.notify_one();
        }
    }

    pub(crate) fn stats(&self) -> BudgetStats {
        self.0.budget.lock().as_ref().map(Budget::stats).unwrap_or_default()
    }
}

impl Drop for Throttle {
    fn drop(&mut self) {
        *self.0.budget.lock() = None;
        self.0.backlog.notify_one();
    }
}

impl Shared {
    fn pace(&self) {
        let mut guard = self.budget.lock();
        while let Some(budget) = &mut *guard {
            match self.grant(budget) {
                Some(next) => drop(self.backlog.wait_until(&mut guard, next)),
                None => self.backlog.wait(&mut guard),
            }
        }
    }

    /// Starts all that may start, and says when to look again.
    fn grant(&self, budget: &mut Budget<Job>) -> Option<Instant> {
        let now = Instant::now();
        let is_fenced = |job: &Job| job.volume.has_fenced(job.claim.token);
        while let Some((job, start)) = budget.pop(now, is_fenced) {
            self.landing.begin(job, start);
        }
        budget.next_at()
    }
}

fn ops(op: &ArrayOp, operation_bytes: u64) -> u64 {
    let ops = match op {
        ArrayOp::Read { len, .. } => len.div_ceil(operation_bytes),
        ArrayOp::Write { data, .. } => (data.len() as u64).div_ceil(operation_bytes),
        ArrayOp::Zero { len, .. } => len.div_ceil(ZERO_BYTES_PER_OP),
        ArrayOp::Fence
        | ArrayOp::Probe
        | ArrayOp::Flush
        | ArrayOp::Holes { .. }
        | ArrayOp::Grow { .. } => 0,
    };
    // No valid request costs more, and an invalid one must not use up everyone's budget.
    ops.clamp(1, 16)
}
