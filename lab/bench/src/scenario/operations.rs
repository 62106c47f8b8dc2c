//! What everything but a write takes on an idle cluster, small and large, one request at a time.

use std::ops::Range;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tandem_cluster::harness::TIMEOUT;
use tandem_guest::{Client, Request, SECTOR_BYTES, Transfer};

use crate::args::Args;
use crate::load::Guest;
use crate::plan::{DEFAULTS, Defaults, Plan};
use crate::report::{Report, Summary};
use crate::subject::Subject;
use crate::trial::Trial;
use crate::workload::{LARGEST, PREWRITE_SIZES};

const SECTOR: u64 = SECTOR_BYTES as u64;
const SMALL: Size = Size { name: "small", bytes: 4 << 10, requests: 2000 };
const LARGE: Size = Size { name: "large", bytes: 1 << 20, requests: 200 };
/// What is large for a trim, which moves no data.
const HUGE: Size = Size { name: "large", bytes: 16 << 20, requests: 10 };
/// The array's budget is not what is measured here.
const ARRAY_OPS_PER_HOST: f64 = 50_000.0;

#[derive(Clone, Copy)]
struct Size {
    name: &'static str,
    bytes: u64,
    requests: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Operation {
    Read,
    Trim,
    Zero,
}

pub fn run(args: &Args, subject: &Subject) -> Result<Report> {
    let mut args = args.clone();
    // Only a drain destages.
    args.build.tuning.insert(0, "hold=1h".into());
    let (dirty_bytes, flash_bytes) = (Some(400 << 20), Some(4 << 30));
    let defaults =
        Defaults { owners: Some(1), disks: 1, rate: 1.0, dirty_bytes, flash_bytes, ..DEFAULTS };
    let mut plan = Plan::new(&args, defaults)?;
    plan.shape = LARGEST;
    plan.array_iops_per_host = args.array_iops.map_or(ARRAY_OPS_PER_HOST, f64::from);
    let mut trial = Trial::start(plan, subject)?;
    let (cluster, disk) = (trial.cluster()?, trial.guests[0].seat.name.clone());
    let drain = || {
        let started = Instant::now();
        cluster.drain(&disk).map(|()| started.elapsed().as_secs_f64())
    };
    trial.write_end_to_end(|_| true, PREWRITE_SIZES)?;
    let written_bytes = trial.guests[0].ledger.written_bytes();
    trial.move_to_generators_core()?;
    let (guest, figures) = (&mut trial.guests[0], &mut trial.report.figures);

    let mut timed = Vec::new();
    let mut time = |guest: &mut Guest, name, operation, sizes: [Size; 2]| -> Result<()> {
        for Size { name: size, bytes, requests } in sizes {
            let bytes = bytes.min(written_bytes);
            let one = |_| {
                let start = fastrand::u64(..written_bytes / bytes) * bytes;
                time_one(guest, operation, start..start + bytes)
            };
            let latencies_us: Vec<_> = (0..requests).map(one).collect::<Result<_>>()?;
            timed.push((format!("{size}_{name}"), Summary::of(latencies_us)));
        }
        Ok(())
    };
    time(guest, "read", Operation::Read, [SMALL, LARGE])?;

    let export: Value = cluster.json(&["disk", "checkpoint", &disk, "--job", "bench"])?;
    let export = Client::connect(export["nbd"].as_str().context("no export")?, TIMEOUT)?;
    let own = guest.client.replace(export);
    time(guest, "export_read", Operation::Read, [SMALL, LARGE])?;
    guest.client = own;
    cluster.run(&["disk", "checkpoint", &disk, "--job", "bench", "--release"])?;

    figures.set("drain_megabytes_per_second", written_bytes as f64 / 1e6 / drain()?);
    guest.write(0..SMALL.bytes / SECTOR)?;
    figures.set("small_drain_seconds", drain()?);

    time(guest, "trim", Operation::Trim, [SMALL, HUGE])?;
    figures.set("drain_of_trims_seconds", drain()?);
    time(guest, "zero", Operation::Zero, [SMALL, HUGE])?;
    figures.set("drain_of_zeros_seconds", drain()?);

    for (name, summary) in timed {
        trial.report.figures.set(&format!("{name}_p50_us"), summary.p50);
        trial.report.add_latency(&name, summary);
    }
    trial.finish("small_read_p50_us")
}

/// Spins until the answer comes, and returns the microseconds that it took. A read is checked.
fn time_one(guest: &mut Guest, operation: Operation, bytes: Range<u64>) -> Result<f32> {
    let client = guest.client.as_mut().context("the guest has no connection")?;
    let (offset, len) = (bytes.start, u32::try_from(bytes.end - bytes.start)?);
    let (started, mut answer) = (Instant::now(), None);
    match operation {
        Operation::Read => client.transfer(0, Transfer::Read { offset, buffer: 0..len as usize }),
        Operation::Trim => client.submit(0, Request::Trim { offset, len }),
        Operation::Zero => client.submit(0, Request::Zero { offset, len }),
    }?;
    while answer.is_none() && started.elapsed() < TIMEOUT {
        client.poll(|it| answer = Some(it.result.is_ok()))?;
    }
    let took_us = started.elapsed().as_secs_f32() * 1e6;
    ensure!(answer == Some(true), "a request failed, or went unanswered");
    match operation {
        Operation::Read => guest.ledger.check(offset / SECTOR, client.buffer(0..len as usize))?,
        _ => guest.ledger.record(offset / SECTOR..bytes.end / SECTOR, Some(0)),
    }
    Ok(took_us)
}
