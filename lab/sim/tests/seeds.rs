//! A fixed sample of random runs. `make sim` plays 100,000.

use std::num::NonZeroUsize;
use std::thread::available_parallelism;

use tandem_sim::{Batch, play};

#[test]
fn a_sample_of_seeds_keeps_every_promise() {
    let jobs = available_parallelism().unwrap_or(NonZeroUsize::MIN);
    let batch = Batch::play(0..400, jobs, |_, _| true);
    assert!(batch.failures.is_empty(), "{batch}");
    assert!(batch.totals.requests > 100_000 && batch.totals.faults.len() > 20, "{batch}");
    assert!(batch.totals.storms_among_relogs > 10, "{batch}");
}

#[test]
fn a_seed_always_gives_the_same_run() {
    for seed in 0..20 {
        let elsewhere = std::thread::spawn(move || play(seed));
        assert_eq!(play(seed), elsewhere.join().unwrap(), "seed {seed}");
    }
}
