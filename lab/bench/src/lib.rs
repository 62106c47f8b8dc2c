//! `tandem-lab bench`: measures the main number and the figures beside it. `docs/benchmarking.md`
//! describes the method.
//!
//! A [`scenario`] makes a [`plan`] from the command line, starts a [`subject`], drives a
//! [`workload`] at it through the [`load`] generator, and fills in a [`report`].

mod args;
mod destage;
mod interrupt;
mod layout;
mod load;
mod parallel;
mod plan;
mod report;
mod scenario;
mod subject;
mod traces;
mod trial;
mod workload;

use std::time::{Duration, Instant};

use anyhow::Result;

pub use args::Args;
pub use report::{Outcome, redraw};

/// Runs the scenario on each subject in turn, as many times as asked.
pub fn run(args: &Args, timeout: Option<Duration>) -> Result<Outcome> {
    interrupt::install(timeout)?;
    let args = &args.clone().with_machine_cores()?;
    tandem_cluster::cores::confine_this_thread(args.machine_cores())?;
    let mut reports = Vec::new();
    for run in 1..=args.runs {
        for subject in args.subjects() {
            let started = Instant::now();
            let report = args.scenario.run(&args.for_subject(&subject), &subject)?;
            let seconds = started.elapsed().as_secs_f64();
            eprintln!("run {run} of {}: {}, in {seconds:.0} s", args.runs, report.one_line());
            reports.push(report);
        }
    }
    let outcome = Outcome::new(reports, args.details);
    if let Some(path) = &args.plot {
        outcome.plot(path)?;
    }
    if let Some(path) = &args.save {
        std::fs::write(path, serde_json::to_string_pretty(&outcome)? + "\n")?;
    }
    Ok(outcome)
}
