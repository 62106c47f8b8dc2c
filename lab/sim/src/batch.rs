//! Many seeds, in parallel.

use std::fmt;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::thread;

use serde::Serialize;
use tracing::subscriber::NoSubscriber;

use crate::{Totals, Verdict, Violation, play};

/// What came of some seeds.
#[derive(Debug, Default, Serialize)]
pub struct Batch {
    /// The seeds that failed, in order.
    pub failures: Vec<Failure>,
    /// What all of them did.
    pub totals: Totals,
}

/// A seed that broke a promise.
#[derive(Debug, Serialize)]
pub struct Failure {
    /// The seed.
    pub seed: u64,
    /// What it broke.
    #[serde(flatten)]
    pub violation: Violation,
}

impl Batch {
    /// Plays seeds on `jobs` threads, and asks `go_on` after each.
    pub fn play(
        seeds: Range<u64>,
        jobs: NonZeroUsize,
        mut go_on: impl FnMut(u64, &Verdict) -> bool,
    ) -> Self {
        let (next, mut batch) = (&AtomicU64::new(seeds.start), Self::default());
        let (finished, results) = mpsc::sync_channel(jobs.get());
        thread::scope(|scope| {
            for finished in vec![finished; jobs.get()] {
                scope.spawn(move || {
                    let _quiet = tracing::subscriber::set_default(NoSubscriber::new());
                    std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed))
                        .take_while(|seed| *seed < seeds.end)
                        .all(|seed| finished.send((seed, play(seed))).is_ok())
                });
            }
            for (seed, (totals, verdict)) in results {
                if !go_on(seed, &verdict) {
                    next.store(seeds.end, Ordering::Relaxed);
                }
                batch.add(seed, totals, verdict);
            }
        });
        batch.failures.sort_by_key(|failure| failure.seed);
        batch
    }

    /// Fails, with what to do next, if any seed did.
    pub fn verdict(&self) -> anyhow::Result<()> {
        let Some(Failure { seed, .. }) = self.failures.first() else { return Ok(()) };
        let (failed, runs) = (self.failures.len(), self.totals.runs);
        anyhow::bail!(
            "{failed} of {runs} seeds broke a promise: replay `tandem-lab sim --seed {seed}`"
        )
    }

    pub(crate) fn add(&mut self, seed: u64, totals: Totals, verdict: Verdict) {
        self.totals.add(totals);
        self.failures.extend(verdict.err().map(|violation| Failure { seed, violation }));
    }
}

impl fmt::Display for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Failure { seed, violation } in &self.failures {
            writeln!(f, "seed {seed}: {violation}")?;
        }
        self.totals.fmt(f)
    }
}
