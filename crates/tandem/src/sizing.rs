//! `tandem sizing`: whether a day's peak fits, and what would lengthen it.

use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Serialize;
use tandem_admin::view::ClusterView;
use tandem_protocol::units::{format_seconds, format_size, parse_duration, parse_size};
use tandem_protocol::{Load, MAX_ARRAY_BYTES, Policy, Sizing, Tuning};

use crate::global::Global;
use crate::operate::look;
use crate::tables::align;

const DAY: Duration = Duration::from_secs(86_400);

#[derive(clap::Args)]
#[command(after_help = "Unless --hosts, --flash, --array-iops, --peak-iops and --area are all \
                        given, what is missing is read from the running cluster.")]
pub struct Args {
    /// How many hosts there are
    #[arg(long, value_parser = positive_count)]
    hosts: Option<f64>,
    /// The flash of each host, as in 3TB
    #[arg(long, value_name = "SIZE", value_parser = positive_size)]
    flash: Option<f64>,
    /// The size of the flash's sectors [default: 512]
    #[arg(long, value_name = "SIZE", value_parser = positive_size)]
    flash_sector: Option<f64>,
    /// How many hosts keep each write [default: 2]
    #[arg(long, value_parser = clap::value_parser!(u8).range(2..=3))]
    copies: Option<u8>,
    /// The writes that the array takes each second, as in 150k
    #[arg(long, value_name = "COUNT", value_parser = positive_count)]
    array_iops: Option<f64>,
    /// What the array can write each second, as in 20GB; an operation size is then advised
    #[arg(long, value_name = "SIZE", value_parser = positive_size)]
    array_bandwidth: Option<f64>,
    /// The most that destage writes in one operation [default: 64K]
    #[arg(long, value_name = "SIZE", value_parser = positive_size)]
    operation_size: Option<f64>,
    /// The writes of all guests in each second of the peak, as in 2M
    #[arg(long, value_name = "COUNT", value_parser = positive_count)]
    peak_iops: Option<f64>,
    /// Their mean size [default: 4K]
    #[arg(long, value_name = "SIZE", value_parser = positive_size)]
    write_size: Option<f64>,
    /// How much of all disks together they land on in a few days, as in 1.5PB
    #[arg(long, value_name = "SIZE", value_parser = positive_size)]
    area: Option<f64>,
    /// The part of the writes that lands on the busiest tenth of that area [default: 40%]
    #[arg(long, value_name = "PERCENT", value_parser = part)]
    busiest_tenth: Option<f64>,
    /// The part of the writes that is overwritten within minutes [default: 0%]
    #[arg(long, value_name = "PERCENT", value_parser = part)]
    overwritten: Option<f64>,
    /// How long the peak lasts each day
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "4h")]
    peak: Duration,
    /// The load during the rest of the day, as a part of the peak's
    #[arg(long, value_name = "PERCENT", value_parser = part, default_value = "10%")]
    off_peak: f64,
}

fn positive_size(text: &str) -> anyhow::Result<f64> {
    let bytes = parse_size(text.trim_end_matches("/s"))?;
    ensure!(bytes >= 512, "it is less than a sector: give a unit, as in 4K or 3TB");
    Ok(bytes as f64)
}

fn positive_count(text: &str) -> anyhow::Result<f64> {
    let number = text.to_lowercase().replace([',', '_'], "").replace('k', "e3").replace('m', "e6");
    let count = number.parse().ok().filter(|it| (1.0..=1e12).contains(it));
    count.context("give a number of at least 1, as in 240, 150k or 2M")
}

fn part(text: &str) -> anyhow::Result<f64> {
    let percent = text.trim_end_matches('%').parse().ok().filter(|it| (0.0..=99.0).contains(it));
    percent.map(|it: f64| it / 100.0).context("give a percentage from 0% to 99%")
}

/// How long the peak can last with some equipment.
#[derive(Serialize)]
struct Endurance {
    with: String,
    /// `None` means for ever.
    seconds_from_empty: Option<f64>,
    seconds_each_day: f64,
}

#[derive(Serialize)]
struct Answer {
    given: Sizing,
    fits: bool,
    fullest_percent: Option<f64>,
    advised_operation_bytes: Option<u64>,
    /// The cluster as it is comes first.
    peaks: Vec<Endurance>,
}

pub fn run(global: &Global, mut args: Args) -> anyhow::Result<()> {
    ensure!(args.peak <= DAY, "--peak is longer than a day: give at most 24h");
    let mut tuning = Tuning::default();
    if [args.hosts, args.flash, args.array_iops, args.peak_iops, args.area].contains(&None) {
        let hint = "without a running cluster, give --hosts, --flash, --array-iops, --peak-iops and --area";
        let config = global.load_config().context(hint)?;
        let sector = config.hosts.values().map(|it| it.flash_sector_size as f64).next();
        (tuning, args.flash_sector) = (config.tuning, args.flash_sector.or(sector));
        args.fill_in(&look(global, async |operator| operator.status().await).context(hint)?);
    }
    let given = args.sizing(tuning)?;
    let advised =
        args.array_bandwidth.map(|it| advised_operation_bytes(it, given.array_writes_per_second));
    let larger =
        advised.map_or(given.operation_bytes * 4.0, |it| it as f64).min(MAX_ARRAY_BYTES as f64);
    let choices = [
        ("this cluster".into(), given, 1.0),
        ("twice the flash".into(), Sizing { flash_bytes: given.flash_bytes * 2.0, ..given }, 1.0),
        ("twice the array".into(), given, 2.0),
        (
            format!("operations of {}", format_size(larger as u64)),
            Sizing { operation_bytes: larger, ..given },
            1.0,
        ),
    ];
    let within_bandwidth = |sizing: Sizing, arrays: f64| {
        let most = args.array_bandwidth.map_or(f64::INFINITY, |it| it / sizing.operation_bytes);
        Sizing {
            array_writes_per_second: arrays * most.min(sizing.array_writes_per_second),
            ..sizing
        }
    };
    let endurance = |(with, sizing, arrays)| {
        let sizing = within_bandwidth(sizing, arrays);
        Endurance {
            with,
            seconds_from_empty: sizing.seconds_from_empty(),
            seconds_each_day: sizing.longest_daily_peak_seconds(),
        }
    };
    let shown = choices.len() - usize::from(larger == given.operation_bytes);
    let fullest = within_bandwidth(given, 1.0).fullest();
    let answer = Answer {
        given,
        fits: fullest.is_some(),
        fullest_percent: fullest.map(|it| it * 100.0),
        advised_operation_bytes: advised,
        peaks: choices.into_iter().take(shown).map(endurance).collect(),
    };
    global.print(&answer, text)
}

/// The largest power of two that the array can take at its full rate of operations.
fn advised_operation_bytes(bytes_per_second: f64, writes_per_second: f64) -> u64 {
    1 << ((bytes_per_second / writes_per_second) as u64).clamp(64 << 10, MAX_ARRAY_BYTES).ilog2()
}

impl Args {
    /// Takes what was not given from the cluster, whose present load counts as the peak.
    fn fill_in(&mut self, view: &ClusterView) {
        let positive = |number: f64| Some(number).filter(|it| *it > 0.0);
        let flash: Vec<_> = view.hosts.iter().filter_map(|it| it.flash_bytes).collect();
        self.hosts = self.hosts.or(positive(flash.len() as f64));
        self.flash = self.flash.or(positive(flash.iter().sum::<u64>() as f64 / flash.len() as f64));
        let largest = view.disks.iter().max_by_key(|it| it.log_bytes);
        self.copies = self.copies.or(largest.and_then(|it| Some(it.copies? as u8)));

        let outlooks = || view.disks.iter().filter_map(|it| it.outlook);
        // An array that keeps up shows only what it was given.
        if view.hosts.iter().any(|it| it.seconds_to_full.is_some()) {
            let seen = outlooks().map(|it| it.array_writes_per_second).sum();
            self.array_iops = self.array_iops.or(positive(seen));
        }
        // Write-throughs go first, and destage gets what is left.
        let through = view.disks.iter().filter(|it| it.policy == Some(Policy::WriteThrough));
        let taken: f64 = through.filter_map(|it| Some(it.outlook?.array_writes_per_second)).sum();
        self.array_iops = self.array_iops.map(|all| (all - taken).max(all / 100.0));
        let sum = |of: fn(Load) -> f64| outlooks().filter_map(|it| it.load).map(of).sum::<f64>();
        let Some(runs) = Some(sum(|it| it.runs_per_second)).filter(|it| *it >= 1.0) else { return };
        let run_bytes = sum(|it| it.runs_per_second * it.run_bytes) / runs;
        let sector = self.flash_sector.unwrap_or(512.0);
        let writes = (sum(|it| it.log_bytes_per_second) / (run_bytes + sector)).max(runs);
        self.peak_iops.get_or_insert(writes);
        self.write_size.get_or_insert((run_bytes / 512.0).round().max(1.0) * 512.0);
        self.overwritten.get_or_insert((1.0 - runs / writes).min(0.99));
        if self.area.is_none() {
            // On an area of this size, even writes have as many neighbours as the real ones do.
            self.area = Some(runs * runs / sum(|it| it.runs_per_second.powi(2) / it.spread_bytes));
            self.busiest_tenth.get_or_insert(0.1);
        }
    }

    fn sizing(&self, tuning: Tuning) -> anyhow::Result<Sizing> {
        let operation_bytes = self.operation_size.unwrap_or(tuning.array_operation_bytes as f64);
        ensure!(
            operation_bytes <= MAX_ARRAY_BYTES as f64,
            "--operation-size is over the limit: give at most 1M"
        );
        Ok(Sizing {
            hosts: self.hosts.context("no host answers: give --hosts")?,
            flash_bytes: self.flash.context("no host answers: give --flash")?,
            flash_sector_bytes: self.flash_sector.unwrap_or(512.0),
            copies: self.copies.unwrap_or(2).into(),
            peak_writes_per_second: self
                .peak_iops
                .context("no guest is writing now: give --peak-iops and --area")?,
            area_bytes: self.area.context("no guest is writing now: give --area")?,
            array_writes_per_second: self
                .array_iops
                .context("the array keeps up now, so its limit does not show: give --array-iops")?,
            operation_bytes,
            write_bytes: self.write_size.unwrap_or(4096.0),
            overwritten: self.overwritten.unwrap_or(0.0),
            busiest_tenth: self.busiest_tenth.unwrap_or(0.4).max(0.1),
            peak_seconds: self.peak.as_secs_f64(),
            off_peak: self.off_peak,
            tuning,
        })
    }
}

fn text(Answer { given, fullest_percent, advised_operation_bytes, peaks, .. }: &Answer) -> String {
    let size = |bytes: f64| format_size(bytes as u64);
    let day = format!(
        "{} of peak a day, and {:.0}% of its load otherwise,",
        format_seconds(given.peak_seconds),
        given.off_peak * 100.0
    );
    let verdict = match fullest_percent {
        Some(percent) => format!("{day} fits: flash gets {percent:.0}% full.\n"),
        None => format!("{day} does not fit: writers would be slowed.\n"),
    };
    let inputs = align([
        [
            "flash".into(),
            format!(
                "{} on each of {} hosts, {} copies",
                size(given.flash_bytes),
                given.hosts,
                given.copies
            ),
        ],
        [
            "array".into(),
            format!(
                "{:.0} writes a second, of up to {}",
                given.array_writes_per_second,
                size(given.operation_bytes)
            ),
        ],
        [
            "peak".into(),
            format!(
                "{:.0} writes a second of {}, over {}, {:.0}% soon overwritten",
                given.peak_writes_per_second,
                size(given.write_bytes),
                size(given.area_bytes),
                given.overwritten * 100.0
            ),
        ],
    ]);
    let row = |it: &Endurance| {
        [
            it.with.clone(),
            it.seconds_from_empty.map_or("for ever".into(), format_seconds),
            format_seconds(it.seconds_each_day),
        ]
    };
    let heading = ["THE PEAK CAN LAST, WITH", "FROM EMPTY", "EVERY DAY"].map(String::from);
    let table = align([heading].into_iter().chain(peaks.iter().map(row)));
    let advice = match advised_operation_bytes {
        Some(bytes) => format!(
            "This array suits array_operation_bytes = \"{}\" in [tuning].",
            format_size(*bytes)
        ),
        None => {
            "Larger operations need bandwidth: give --array-bandwidth to be advised a size.".into()
        }
    };
    [verdict, inputs, table, advice].join("\n")
}

#[cfg(test)]
mod tests {
    use clap::{Args as _, FromArgMatches};
    use tandem_admin::view::DiskView;
    use tandem_protocol::Outlook;

    use super::*;

    #[test]
    fn what_write_through_disks_take_of_the_array_is_not_left_for_destage() {
        let command = Args::augment_args(clap::Command::new("sizing"));
        let given = command.get_matches_from(["sizing", "--array-iops", "1000"]);
        let mut args = Args::from_arg_matches(&given).unwrap();
        let outlook = Some(Outlook { array_writes_per_second: 300.0, ..Outlook::default() });
        let disk = |policy| DiskView { policy: Some(policy), outlook, ..DiskView::default() };
        let disks = [Policy::WriteBack, Policy::WriteThrough].map(disk).into();
        args.fill_in(&ClusterView { disks, ..ClusterView::default() });
        assert_eq!(args.array_iops, Some(700.0));
    }
}
