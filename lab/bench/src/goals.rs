//! `tandem-lab bench-goals`: every goal for the data path, or under faults, a line each.

mod faults;

use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use clap::builder::PossibleValuesParser;
use indexmap::IndexMap;
use serde::Serialize;

use crate::report::{
    BEHIND, Comparison, MAIN_NUMBER, MEAN_CORES, PER_HOST, REPAIR_RATE, Report, Spread, TOTAL,
    US_PER_MIB, number,
};
use crate::{Args, interrupt};

/// The arguments of `tandem-lab bench-goals`.
#[derive(clap::Args)]
pub struct GoalArgs {
    /// The goals to measure [default: all of the data path's]
    #[arg(value_delimiter = ',', value_parser = PossibleValuesParser::new(all_goals().map(|it| it.name)))]
    goals: Vec<String>,
    /// Measure the goals under faults instead. Needs root
    #[arg(long, conflicts_with = "goals")]
    faults: bool,
    /// How many times to go through them
    #[arg(long, default_value_t = 3, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    /// Flags of `tandem-lab bench`, for every run. A goal's own flags override them
    #[arg(last = true)]
    flags: Vec<String>,
}

#[derive(Parser)]
#[command(name = "bench", no_binary_name = true, args_override_self = true)]
struct BenchLine {
    #[command(flatten)]
    args: Args,
}

#[derive(Clone, Copy)]
struct Goal {
    name: &'static str,
    /// The arguments of `tandem-lab bench`. Goals that have the same ones share their runs.
    run: &'static str,
    figure: &'static str,
    limit: Limit,
}

#[derive(Clone, Copy)]
enum Limit {
    AtLeast(f64),
    AtMost(f64),
    /// At most this many times the main number of another run.
    Times(f64, &'static str),
    /// At least this share of the same figure in another run.
    ShareOf(f64, &'static str),
    /// At most [`GOAL_US`], unless the floor takes over [`SLOW_FLOOR_US`] in this run. The machine
    /// is then too slow for that goal, and the limit follows the floor.
    Fast(&'static str),
    /// The same for the worst run, and not only the median.
    AlwaysFast(&'static str),
}
use Limit::{AlwaysFast, AtLeast, AtMost, Fast, ShareOf, Times};

const GOAL_US: f64 = 200.0;
const SLOW_FLOOR_US: f64 = 160.0;
/// How much more than the floor Tandem may take, where the limit follows the floor.
const OVER_FLOOR: f64 = GOAL_US / SLOW_FLOOR_US;
/// What the floor's owner and mirror spend on a MiB, with their polling left out.
const FLOOR_US_PER_MIB: f64 = 1400.0;

const PEAK: &str = "--workload peak";
const MIXED: &str = "--workload mixed";
const BESIDE_BULK: &str = "--workload mixed --bulk 2000 --duration 2s";
const REPAIRING: &str = "mirror-loss --workload mixed --dirty 2G --duration 8s";
const REPAIRING_IDLY: &str = "mirror-loss --workload mixed --dirty 2G --duration 8s --rate 100";
const FAR_MIRROR: &str =
    "--workload plain --hosts 2 --owners 1 --disks 1 --rate 6000 --flash-latency 10ms --dirty 0";
const OTHER_DISKS: &str = "other_disks_p99_us";

const GOALS: [Goal; 21] = [
    goal("peak", PEAK, MAIN_NUMBER, AlwaysFast("--subjects floor --workload peak")),
    goal(
        "quiet",
        "--rate 167 --duration 8s",
        MAIN_NUMBER,
        AlwaysFast("--subjects floor --rate 167 --duration 8s"),
    ),
    goal("mixed", MIXED, MAIN_NUMBER, Fast("--subjects floor --workload mixed")),
    goal(
        "database",
        "--workload database",
        MAIN_NUMBER,
        Fast("--subjects floor --workload database"),
    ),
    goal(
        "two-cores",
        "--workload mixed --cores 2",
        MAIN_NUMBER,
        Times(1.5, "--subjects floor --workload mixed --cores 2"),
    ),
    goal(
        "database-two-cores",
        "--workload database --cores 2",
        MAIN_NUMBER,
        Times(1.5, "--subjects floor --workload database --cores 2"),
    ),
    goal("twice-peak", "--workload mixed --rate 16666", MAIN_NUMBER, AtMost(1000.0)),
    goal("database-twice", "--workload database --rate 16666", MAIN_NUMBER, AtMost(1000.0)),
    goal("destage", MIXED, "array_busy_share", AtLeast(0.95)),
    goal("bulk", BESIDE_BULK, "bulk_achieved_megabytes_per_second", AtLeast(1500.0)),
    goal("beside-bulk", BESIDE_BULK, MAIN_NUMBER, AtMost(400.0)),
    goal("far-mirror", FAR_MIRROR, TOTAL, AtLeast(5900.0)),
    goal("mixed-migrating", "migration --workload mixed", OTHER_DISKS, AtMost(400.0)),
    goal("database-migrating", "migration --workload database", OTHER_DISKS, AtMost(400.0)),
    goal("repair", REPAIRING, REPAIR_RATE, ShareOf(0.5, REPAIRING_IDLY)),
    goal("repairing", REPAIRING, "p99_during_repair_us", AtMost(400.0)),
    goal("mixed-nbd", "--workload mixed --front-end nbd", MAIN_NUMBER, Times(2.0, MIXED)),
    goal(
        "plain-nbd",
        "--workload plain --front-end nbd",
        MAIN_NUMBER,
        Times(0.2, "--subjects qemu --workload plain --front-end nbd"),
    ),
    // Polling would count as work.
    goal(
        "mib",
        "one-disk --polling never --hosts 2 --duration 1s",
        US_PER_MIB,
        AtMost(OVER_FLOOR * FLOOR_US_PER_MIB),
    ),
    goal(
        "max-rate",
        "max-rate --flash-io mapped --rate 500000 --duration 1s",
        PER_HOST,
        AtLeast(500_000.0),
    ),
    goal("peak-cores", PEAK, MEAN_CORES, AtMost(2.0)),
];

fn all_goals() -> impl Iterator<Item = &'static Goal> + Clone {
    GOALS.iter().chain(&faults::GOALS)
}

const fn goal(name: &'static str, run: &'static str, figure: &'static str, limit: Limit) -> Goal {
    Goal { name, run, figure, limit }
}

/// What `tandem-lab bench-goals` found. `Display` gives its table.
#[derive(Serialize)]
pub struct Goals(Vec<Verdict>);

#[derive(Serialize)]
struct Verdict {
    goal: &'static str,
    subject: String,
    figure: &'static str,
    measured: Spread,
    /// The figure of another run that the limit follows.
    beside: Option<Spread>,
    limit: f64,
    fell_behind: bool,
    had_errors: bool,
    is_met: bool,
}

/// Measures the chosen goals, and what each is compared with, in turn.
pub fn measure_goals(args: &GoalArgs, timeout: Option<Duration>) -> Result<Goals> {
    interrupt::install(timeout)?;
    let is_chosen = |it: &&Goal| match &args.goals[..] {
        [] => faults::GOALS.iter().any(|goal| goal.name == it.name) == args.faults,
        names => names.iter().any(|name| name == it.name),
    };
    let goals = all_goals().filter(is_chosen);
    let runs = goals.clone().flat_map(|it| [Some(it.run), it.compared_with()]).flatten();
    let mut reports: IndexMap<_, Vec<Report>> = runs.map(|run| (run, Vec::new())).collect();
    for round in 1..=args.runs {
        for (run, reports) in &mut reports {
            eprintln!("run {round} of {}: {run}", args.runs);
            let flags = args.flags.iter().map(String::as_str);
            let line = BenchLine::try_parse_from(flags.chain(run.split(' ')))?.args;
            let subjects = match &line.subjects[..] {
                [] => vec![crate::Subject::tandem()],
                [.., own] if run.starts_with("--subjects") => vec![own.clone()],
                given => given.to_vec(),
            };
            reports.extend(crate::run_once(&line.with_machine_cores()?, subjects)?);
        }
    }
    let found = |run: &str| Comparison::new(&reports[run]);
    let verdicts = goals.map(|goal| goal.judge(found(goal.run), goal.compared_with().map(found)));
    Ok(Goals(verdicts.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect()))
}

impl Goal {
    fn compared_with(&self) -> Option<&'static str> {
        match self.limit {
            Times(_, run) | ShareOf(_, run) | Fast(run) | AlwaysFast(run) => Some(run),
            AtLeast(_) | AtMost(_) => None,
        }
    }

    fn judge(&self, own: Comparison, other: Option<Comparison>) -> Result<Vec<Verdict>> {
        let judge = |(subject, figures): (String, IndexMap<_, Spread>)| {
            // Where both runs are of Tandem, each build is compared with itself.
            let other = other.as_ref().and_then(|it| it.0.get(&subject).or(it.0.values().next()));
            let followed = if let ShareOf(..) = self.limit { self.figure } else { MAIN_NUMBER };
            let beside = other.and_then(|figures| figures.get(followed).copied());
            let median_beside = beside.map_or(0.0, |it| it.median);
            let limit = match self.limit {
                AtLeast(limit) | AtMost(limit) => limit,
                Times(times, _) | ShareOf(times, _) => times * median_beside,
                Fast(_) | AlwaysFast(_) => GOAL_US.max(OVER_FLOOR * median_beside),
            };
            let measured = *figures
                .get(self.figure)
                .with_context(|| format!("{} gave no figure", self.name))?;
            let ever = |name| figures.get(name).is_some_and(|it| it.worst > 0.0);
            // Where the rate is judged, it shows that better than the waits do.
            let (fell_behind, had_errors) = (ever(BEHIND) && self.figure != TOTAL, ever("errors"));
            let is_within = match self.limit {
                AtLeast(_) | ShareOf(..) => measured.median >= limit,
                AlwaysFast(_) => measured.worst <= limit,
                _ => measured.median <= limit,
            };
            let (goal, figure) = (self.name, self.figure);
            let is_met = is_within && !fell_behind && !had_errors;
            Ok(Verdict {
                goal,
                subject,
                figure,
                measured,
                beside,
                limit,
                fell_behind,
                had_errors,
                is_met,
            })
        };
        own.0.into_iter().map(judge).collect()
    }
}

impl Display for Goals {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let mut row = |[goal, subject, measured, beside, limit, verdict]: [&str; 6]| {
            writeln!(f, "{goal:<18} {subject:<7} {measured:>15} {beside:>11} {limit:>6} {verdict}")
        };
        row(["goal", "subject", "median (worst)", "beside", "limit", ""])?;
        let spread = |it: Spread| format!("{} ({})", number(it.median), number(it.worst));
        self.0.iter().try_for_each(|it| {
            let verdict = match it {
                Verdict { is_met: true, .. } => "met",
                Verdict { had_errors: true, .. } => "ERRORS",
                Verdict { fell_behind: true, .. } => "FELL BEHIND",
                _ => "MISSED",
            };
            let beside = it.beside.map(spread).unwrap_or_default();
            row([it.goal, &it.subject, &spread(it.measured), &beside, &number(it.limit), verdict])
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_goal_is_a_command_line_that_the_benchmark_takes() {
        for run in all_goals().flat_map(|it| [Some(it.run), it.compared_with()]).flatten() {
            assert!(BenchLine::try_parse_from(run.split(' ')).is_ok(), "{run}");
        }
    }

    #[test]
    fn a_slow_floor_raises_the_limit_and_one_run_that_falls_behind_misses_it() {
        let runs = |runs: &[(f64, u8)]| {
            let report = |&(p99_us, behind)| {
                let mut report = Report::default();
                report.figures.set(MAIN_NUMBER, p99_us);
                report.figures.set(BEHIND, behind);
                report
            };
            Comparison::new(&runs.iter().map(report).collect::<Vec<_>>())
        };
        let is_met = |limit, own, floor_us| {
            let goal = goal("mixed", MIXED, MAIN_NUMBER, limit);
            goal.judge(runs(own), Some(runs(&[(floor_us, 0)]))).unwrap()[0].is_met
        };
        let fast = Fast("");
        assert!(is_met(fast, &[(190.0, 0)], 50.0) && is_met(fast, &[(250.0, 0)], 200.0));
        assert!(!is_met(fast, &[(201.0, 0)], 160.0));
        assert!(!is_met(fast, &[(150.0, 0), (150.0, 0), (9e5, 1)], 120.0));
        let one_slow = &[(150.0, 0), (150.0, 0), (210.0, 0)];
        assert!(is_met(fast, one_slow, 120.0) && !is_met(AlwaysFast(""), one_slow, 120.0));
    }
}
