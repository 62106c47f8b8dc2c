//! The floor: `floor/write-path.c`, which makes the hops, copies, checksums, encryption and flash
//! waits of a mirrored 4 KiB write, and nothing else. It has its own load generator.

use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tandem_cluster::harness::{KillOnDrop, LoopDevice, TIMEOUT, run_tool};

use crate::interrupt;
use crate::layout::BusyCores;
use crate::plan::{PEAK_WRITES_PER_SECOND, Plan};
use crate::report::{FLASH_PATH, Figures, MAIN_NUMBER, PER_HOST, Report, TOTAL};
use crate::subject::Subject;
use crate::workload::skew::BUSIEST_HOST;

const SOURCES: [(&str, &str); 3] = [
    ("write-path.c", include_str!("../../floor/write-path.c")),
    ("write-path-uring.c", include_str!("../../floor/write-path-uring.c")),
    ("chosen-cores.c", include_str!("../../floor/chosen-cores.c")),
];
/// More than it can do, which keeps its window full.
const FLAT_OUT_WRITES_PER_SECOND: f64 = 1e6;
/// A guest, an owner and a mirror.
pub const MOST_THREADS_PER_HOST: usize = 3;

/// What a host of the floor writes to: 64 MiB of its own records, and as much of another's.
const DEVICE_BYTES: u64 = 128 << 20;

/// How the floor reaches its flash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flash {
    /// By `pwrite` to memory. This is the floor, and the others are its variants.
    Pwrite,
    /// By io_uring and direct I/O to a loop device, each write durable.
    Uring,
    /// The same with no flush, as for a drive that has no volatile cache.
    UringUnsynced,
}

impl Flash {
    pub const ALL: [Self; 3] = [Self::Pwrite, Self::Uring, Self::UringUnsynced];

    pub fn floor_name(self) -> &'static str {
        match self {
            Self::Pwrite => "floor",
            Self::Uring => "floor-uring",
            Self::UringUnsynced => "floor-uring-unsynced",
        }
    }

    fn cc_args(self) -> &'static [&'static str] {
        match self {
            Self::Pwrite => &["write-path.c"],
            Self::Uring => &["write-path-uring.c", "-DWRITE_FLAGS=RWF_DSYNC"],
            Self::UringUnsynced => &["write-path-uring.c", "-DWRITE_FLAGS=0"],
        }
    }
}

/// Offers every owner the busiest host's rate of writes.
pub fn at_planned_rate(plan: &Plan, flash: Flash) -> Result<Report> {
    run(plan, flash, plan.rate * plan.host_shares()[0], MAIN_NUMBER)
}

pub fn flat_out(plan: &Plan, flash: Flash, headline: &'static str) -> Result<Report> {
    let mut report = run(plan, flash, FLAT_OUT_WRITES_PER_SECOND, headline)?;
    // Its latencies are only the length of a backlog.
    let per_host = report.figures.get(PER_HOST);
    report.figures = Figures::default();
    report.figures.set(PER_HOST, per_host);
    report.figures.set(TOTAL, per_host.map(|rate| rate * plan.owners as f64));
    Ok(report)
}

fn run(
    plan: &Plan,
    flash: Flash,
    writes_per_second: f64,
    headline: &'static str,
) -> Result<Report> {
    ensure!(plan.hosts > 1, "the floor mirrors, so it needs --hosts 2 or more");
    let roles =
        if writes_per_second <= PEAK_WRITES_PER_SECOND * BUSIEST_HOST + 1.0 { 1 } else { 2 };
    let dir = tempfile::tempdir()?;
    let mut command = Command::new(build(dir.path(), flash)?);
    let mut devices = Vec::new();
    if flash != Flash::Pwrite {
        for _ in 0..plan.hosts {
            devices.push(LoopDevice::new(plan.args.flash_dir(), DEVICE_BYTES)?);
        }
        devices.iter().try_for_each(LoopDevice::populate)?;
        let paths: Vec<_> = devices.iter().map(|it| it.path().to_string_lossy()).collect();
        command.env("FLOOR_DEVICES", paths.join(" "));
    }
    command.args([writes_per_second, plan.seconds].map(|it| it.to_string()));
    command.args(
        [("hosts", plan.hosts), ("owners", plan.owners), ("roles", roles)]
            .map(|(name, value)| format!("{name}={value}")),
    );
    // It takes the cores after the first.
    let threads = plan.owners + plan.hosts * roles;
    let machine = plan.args.machine_cores();
    let others = machine.iter().skip(1 + threads).copied().filter(|_| plan.args.build.busy);
    let _busy = BusyCores::start(others);
    let printed = output(&mut command, Duration::from_secs_f64(plan.seconds) + TIMEOUT)?;

    let mut report = Report::new(&Subject::Floor(flash), plan);
    report
        .conditions
        .set(FLASH_PATH, if devices.is_empty() { "pwrite" } else { "io_uring, direct" });
    report.headline = headline;
    report.conditions.set("threads_per_host", roles);
    report.figures = parse(&printed).with_context(|| format!("the floor printed {printed:?}"))?;
    Ok(report)
}

fn build(dir: &Path, flash: Flash) -> Result<PathBuf> {
    let mut cc = Command::new("cc");
    cc.current_dir(dir).args(["-O2", "-msse4.2", "-o", "write-path"]);
    for (name, text) in SOURCES {
        std::fs::write(dir.join(name), text)?;
    }
    cc.args(flash.cc_args()).arg("chosen-cores.c");
    run_tool(cc.args(["-Wl,--wrap=pthread_setaffinity_np", "-lpthread", "-lcrypto", "-lm"]))
        .context("cannot build the floor: it needs x86-64, and what `make deps` installs")?;
    Ok(dir.join("write-path"))
}

fn output(command: &mut Command, limit: Duration) -> Result<String> {
    let started = Instant::now();
    let mut child = KillOnDrop(command.stdout(Stdio::piped()).spawn()?);
    let status = loop {
        if let Some(status) = child.try_wait()? {
            break status;
        }
        interrupt::check()?;
        ensure!(started.elapsed() < limit, "the floor does not end");
        std::thread::sleep(Duration::from_millis(100));
    };
    ensure!(status.success(), "the floor ended with {status}");
    let mut printed = String::new();
    child.stdout.take().context("the floor has no output")?.read_to_string(&mut printed)?;
    Ok(printed)
}

fn parse(printed: &str) -> Option<Figures> {
    let numbers = printed.split([' ', ',']).filter_map(|word| word.parse::<f64>().ok());
    let values: [f64; 4] = numbers.collect::<Vec<_>>().try_into().ok()?;
    let names = [PER_HOST, "worst_host_p50_us", MAIN_NUMBER, "worst_host_p99_9_us"];
    let mut figures = Figures::default();
    names.into_iter().zip(values).for_each(|(name, value)| figures.set(name, value));
    Some(figures)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn its_one_line_is_read() {
        let figures = parse("worst host: 12493 writes/s, p50 39, p99 145, p99.9 410 us\n").unwrap();
        assert_eq!([PER_HOST, MAIN_NUMBER].map(|it| figures.get(it)), [Some(12493.0), Some(145.0)]);
        assert!(parse("usage: write-path RATE SECONDS").is_none());
    }
}
