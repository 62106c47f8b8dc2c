//! What the demo prints. Each command that it shows is the command that it runs.

use std::io::{IsTerminal, Write};
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;

use crate::harness::{Attachment, Cluster};

const BOLD: u8 = 1;
const CYAN: u8 = 36;
const BAR_COLUMNS: f64 = 36.0;

/// How long some writes took.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs)]
pub struct Latency {
    pub writes: u64,
    pub p50_us: f64,
    pub p99_us: f64,
    pub max_us: f64,
}

impl Latency {
    pub(super) fn of(mut waits: Vec<Duration>) -> Self {
        waits.sort_unstable();
        let percentile = |percent: usize| {
            let rank = (waits.len() * percent).div_ceil(100).saturating_sub(1);
            waits.get(rank).map_or(f64::NAN, |wait| wait.as_secs_f64() * 1e6)
        };
        let [p50_us, p99_us, max_us] = [50, 99, 100].map(percentile);
        Self { writes: waits.len() as u64, p50_us, p99_us, max_us }
    }
}

pub(super) struct Narrator {
    quiet: bool,
    colour: bool,
    steps: u32,
}

impl Narrator {
    pub fn new(quiet: bool) -> Self {
        let colour = std::io::stdout().is_terminal() && std::env::var_os("NO_COLOR").is_none();
        Self { quiet, colour, steps: 0 }
    }

    fn print(&self, style: Option<u8>, line: &str) {
        let mut out = std::io::stdout();
        // The demo cleans up after itself even if nobody is reading.
        let _ = match style.filter(|_| self.colour) {
            _ if self.quiet => Ok(()),
            Some(style) => writeln!(out, "\x1b[{style}m{line}\x1b[0m"),
            None => writeln!(out, "{line}"),
        };
    }

    pub fn step(&mut self, title: &str) {
        self.steps += 1;
        self.print(Some(BOLD), &format!("\n{}. {title}", self.steps));
    }

    pub fn say(&self, text: impl AsRef<str>) {
        self.print(None, &format!("   {}", text.as_ref()));
    }

    pub fn command(&self, line: &str) {
        self.print(Some(CYAN), &format!("   $ {line}"));
    }

    /// Shows and runs `tandem LINE`, and returns its JSON.
    pub fn run(&self, cluster: &Cluster, line: &str) -> Result<serde_json::Value> {
        self.command(&format!("tandem {line}"));
        cluster.json(&line.split(' ').collect::<Vec<_>>())
    }

    /// The same for a command that gives a disk an address, which it returns.
    pub fn attach(&self, cluster: &Cluster, line: &str) -> Result<String> {
        Ok(serde_json::from_value::<Attachment>(self.run(cluster, line)?)?.nbd)
    }

    pub fn compare(&self, tandem: &Latency, bare_array: &Latency) {
        self.say(format!("{:12}{:>9}{:>9}", "", "p50", "p99"));
        let longest_us = tandem.p99_us.max(bare_array.p99_us);
        for (name, latency) in [("Tandem", tandem), ("bare array", bare_array)] {
            let bar = "█".repeat((latency.p99_us / longest_us * BAR_COLUMNS).ceil() as usize);
            let [p50, p99] = [latency.p50_us, latency.p99_us].map(time);
            self.say(format!("{name:12}{p50:>9}{p99:>9}  {bar}"));
        }
        self.print(None, "");
        self.say("`tandem-lab bench` measures a fleet's peak, with many disks on every host.");
    }
}

pub(super) fn time(micros: f64) -> String {
    match micros {
        ..1e3 => format!("{micros:.0} µs"),
        ..1e6 => format!("{:.1} ms", micros / 1e3),
        _ => format!("{:.1} s", micros / 1e6),
    }
}

pub(super) fn count(number: u64) -> String {
    match number {
        ..1000 => number.to_string(),
        _ => format!("{},{:03}", count(number / 1000), number % 1000),
    }
}
