//! `tandem-lab bench`: measures the main number and the figures beside it. `journal/measuring.md`
//! describes the method.
//!
//! A [`scenario`] makes a [`plan`] from the command line, starts a [`subject`], drives a
//! [`workload`] at it through the [`load`] generator, and fills in a [`report`].

mod args;
mod destage;
pub mod echo;
mod goals;
pub mod guests;
mod interrupt;
mod layout;
mod load;
mod parallel;
mod plan;
mod report;
mod rota;
mod scenario;
mod subject;
mod traces;
mod trial;
mod workload;

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};

pub use args::Args;
pub use goals::{GoalArgs, Goals, measure_goals};
use report::Report;
pub use report::{Outcome, redraw};
use subject::Subject;

/// Runs the scenario on each subject in turn, as many times as asked.
pub fn run(args: &Args, timeout: Option<Duration>) -> Result<Outcome> {
    interrupt::install(timeout)?;
    let args = &args.clone().with_machine_cores()?;
    let mut reports = Vec::new();
    for run in 1..=args.runs {
        eprintln!("run {run} of {}", args.runs);
        reports.extend(run_once(args, args.subjects())?);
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

fn run_once(args: &Args, subjects: Vec<Subject>) -> Result<Vec<Report>> {
    tandem_cluster::cores::confine_this_thread(args.machine_cores())?;
    let run = |subject: Subject, place: Option<rota::Place>| -> Result<Report> {
        let (started, mut own) = (Instant::now(), args.for_subject(&subject));
        own.place = place.map(Into::into);
        let report = args.scenario.run(&own, &subject)?;
        eprintln!("  {}, in {:.0} s", report.one_line(), started.elapsed().as_secs_f64());
        Ok(report)
    };
    let takes_turns = |it: &Subject| args.turns && matches!(it, Subject::Tandem { .. });
    let (together, alone): (Vec<_>, Vec<_>) = subjects.into_iter().partition(takes_turns);
    ensure!(
        !args.turns || args.scenario.is_steady(args),
        "only latency, reads, max-rate, bandwidth and one-disk can take turns: leave out --turns"
    );
    let most = rota::MAX_SUBJECTS;
    ensure!(together.len() <= most, "at most {most} variants can take turns: name fewer");
    let reports: Vec<_> = std::thread::scope(|scope| {
        let places = rota::places(together.len()).into_iter().zip(together);
        let threads: Vec<_> =
            places.map(|(place, it)| scope.spawn(move || run(it, Some(place)))).collect();
        threads.into_iter().map(|it| it.join().map_err(|_| anyhow!("a subject crashed"))?).collect()
    });
    reports.into_iter().chain(alone.into_iter().map(|it| run(it, None))).collect()
}
