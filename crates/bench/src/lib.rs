//! `tandem bench`: measures the main number and the figures beside it. `docs/benchmarking.md`
//! describes the method.
//!
//! A [`scenario`] makes a [`plan`] from the command line, starts a [`subject`], drives a
//! [`workload`] at it through the [`load`] generator, and fills in a [`report`].

mod args;
mod destage;
pub mod floor;
mod interrupt;
mod load;
mod parallel;
mod plan;
mod report;
mod scenario;
mod subject;
mod trial;
mod workload;

use std::time::Duration;

use anyhow::Result;

pub use args::Args;
pub use report::Outcome;

/// Runs the scenario on each subject in turn, as many times as asked.
pub fn run(args: &Args, timeout: Option<Duration>) -> Result<Outcome> {
    interrupt::install(timeout)?;
    raise_file_limit();
    let mut reports = Vec::new();
    for run in 1..=args.runs {
        for subject in args.subjects() {
            eprintln!("{}, run {run} of {}", subject.name(), args.runs);
            reports.push(args.scenario.run(args, &subject)?);
        }
    }
    let outcome = Outcome::new(reports);
    if let Some(path) = &args.plot {
        outcome.plot(path)?;
    }
    if let Some(path) = &args.save {
        std::fs::write(path, serde_json::to_string_pretty(&outcome)? + "\n")?;
    }
    Ok(outcome)
}

/// A fleet's worth of connections needs more than the usual 1,024 descriptors.
fn raise_file_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    // A small run does without, and a large one fails with a message that names the limit.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}
