//! `tandem sim`.

use std::num::NonZeroUsize;
use std::ops::Range;

use anyhow::{Context, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use tracing::level_filters::LevelFilter;

use crate::{Batch, play, traced};

/// Run the protocol through random faults on virtual time, and check every promise.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Replay one seed, with a trace on standard error.
    #[arg(long, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// Play every seed from A up to, but not including, B.
    #[arg(long, value_name = "A..B", value_parser = parse_seeds, default_value = "0..1000")]
    seeds: Range<u64>,
    /// How much the trace tells: info (faults), debug (requests and entries) or trace.
    #[arg(long, value_name = "LEVEL", default_value = "debug", requires = "seed")]
    trace: LevelFilter,
    /// How many seeds to play at once [default: one for each core].
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
}

/// Plays the seeds and prints what came of them. Fails if any broke a promise.
pub fn run(args: Args, json: bool) -> anyhow::Result<()> {
    let batch = match args.seed {
        Some(seed) => replay(seed, args.trace),
        None => search(args.seeds, args.jobs.map_or_else(std::thread::available_parallelism, Ok)?)?,
    };
    if json {
        println!("{}", serde_json::to_string_pretty(&batch)?);
    } else {
        for failure in &batch.failures {
            println!("seed {}: {}", failure.seed, failure.violation);
        }
        print!("{}", batch.totals);
    }
    if let Some(first) = batch.failures.first() {
        let (failed, runs) = (batch.failures.len(), batch.totals.runs);
        bail!(
            "{failed} of {runs} seeds broke a promise: see why with `tandem sim --seed {}`",
            first.seed
        );
    }
    Ok(())
}

fn replay(seed: u64, detail: LevelFilter) -> Batch {
    let (totals, verdict) = traced(detail, || play(seed));
    let mut batch = Batch::default();
    batch.add(seed, totals, verdict);
    batch
}

fn search(seeds: Range<u64>, jobs: NonZeroUsize) -> anyhow::Result<Batch> {
    let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} seeds, {eta} left {msg}")?;
    let bar = ProgressBar::new(seeds.end - seeds.start).with_style(style);
    let batch = Batch::play(seeds, jobs, |seed, verdict| {
        bar.inc(1);
        if verdict.is_err() {
            bar.set_message(format!("(seed {seed} failed)"));
        }
    });
    bar.finish_and_clear();
    Ok(batch)
}

fn parse_seeds(text: &str) -> anyhow::Result<Range<u64>> {
    let (start, end) = text.split_once("..").context("write a range, such as 0..1000")?;
    let seeds = start.parse()?..end.parse()?;
    ensure!(!seeds.is_empty(), "the range is empty: its end must be above its start");
    Ok(seeds)
}
