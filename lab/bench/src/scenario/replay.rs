//! A recorded trace on an empty cache. Each disk makes its requests one at a time, with no pauses.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tandem_guest::SECTOR_BYTES;

use crate::args::Args;
use crate::load::{Guest, Seat};
use crate::plan::{DEFAULTS, Defaults, Plan, host_name};
use crate::report::Report;
use crate::subject::{Subject, array, cluster};
use crate::trial::Trial;
use crate::workload::{MIN_DISK_BYTES, Op};
use crate::{interrupt, parallel};

pub fn run(args: &Args, subject: &Subject) -> Result<Report> {
    let path = args.requests.as_ref().context("pass --requests")?;
    let text = std::fs::read_to_string(path).with_context(|| path.display().to_string())?;
    let disks = parse(&text)?;
    let seat = |(rank, (name, requests)): (usize, (&String, &Vec<Op>))| {
        let end = requests.iter().map(|op| op.sectors().end).max().unwrap_or(0);
        let size_bytes = (end * SECTOR_BYTES as u64).next_multiple_of(MIN_DISK_BYTES);
        let name = name.clone();
        Seat { name, host: 0, rank, share: 1.0, size_bytes, cold_share: 0.0, bulk_bytes: 0 }
    };
    let seats = disks.iter().enumerate().map(seat).collect();
    let defaults = Defaults { hosts: 2, owners: Some(1), flash_bytes: Some(6 << 30), ..DEFAULTS };
    let mut trial = Trial::start_with(Plan::new(args, defaults)?, subject, seats)?;
    let cluster = trial.cluster()?;

    let before = array::stats(&cluster)?.reads.ops;
    let reading = parallel::map(&mut trial.guests, |guest| {
        let requests = &disks[&guest.seat.name];
        requests.iter().map(|op| time_reading(guest, op)).sum::<Result<Duration>>()
    })?;
    let [hits, misses] = cluster::read_counts(&cluster)?;
    let figures = &mut trial.report.figures;
    figures.set("read_misses", misses);
    figures.set("read_hit_share", hits as f64 / (hits + misses) as f64);
    figures.set("array_read_ops", array::stats(&cluster)?.reads.ops - before);
    figures.set("cached_bytes", cluster::used_bytes(&cluster, &host_name(0))?);
    figures.set("reading_seconds", reading.into_iter().sum::<Duration>().as_secs_f64());
    trial.finish("array_read_ops")
}

/// Makes a request, and returns how long it took if it is a read.
fn time_reading(guest: &mut Guest, op: &Op) -> Result<Duration> {
    interrupt::check()?;
    let started = Instant::now();
    match op.is_write() {
        true => guest.write(op.sectors()).map(|()| Duration::ZERO),
        false => guest.read(op.sectors()).map(|()| started.elapsed()),
    }
}

/// Each disk's requests, by the name that it gets.
fn parse(text: &str) -> Result<BTreeMap<String, Vec<Op>>> {
    let mut disks = BTreeMap::<_, Vec<_>>::new();
    for (number, line) in (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty()) {
        let (disk, op) = parse_line(line).with_context(|| format!("line {number} of the trace"))?;
        disks.entry(format!("{}-d{disk}", host_name(0))).or_default().push(op);
    }
    Ok(disks)
}

fn parse_line(line: &str) -> Result<(u16, Op)> {
    let [disk, kind, first, count] = line.split_whitespace().collect::<Vec<_>>()[..] else {
        bail!("it must have four fields");
    };
    let (first, count) = (u64::from(first.parse::<u32>()?), u64::from(count.parse::<u16>()?));
    let op: fn(Range<u64>) -> Op = match kind {
        "R" => Op::Read,
        "W" => Op::Write,
        _ => bail!("its second field must be R or W"),
    };
    Ok((disk.parse()?, op(first..first + count)))
}
