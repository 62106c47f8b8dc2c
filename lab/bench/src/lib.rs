//! `tandem-lab bench`: measures the main number and the figures beside it. `docs/benchmarking.md`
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
pub use report::{Outcome, redraw};

/// Runs the scenario on each subject in turn, as many times as asked.
pub fn run(args: &Args, timeout: Option<Duration>) -> Result<Outcome> {
    interrupt::install(timeout)?;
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
