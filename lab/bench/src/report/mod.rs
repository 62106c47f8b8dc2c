//! What a benchmark found, for tables, JSON and plots alike.

mod comparison;
mod plot;
mod summary;
mod table;

use indexmap::IndexMap;
pub use plot::redraw;
use serde::Serialize;
use serde_json::Value;
pub use summary::Summary;

pub use self::comparison::{Comparison, Spread};
pub use self::table::number;
use crate::args::spelling;
use crate::load::{Fate, Kind, Record, Sample};
use crate::plan::{Plan, host_name, is_in_memory};
use crate::rota::TURN_SECONDS;
use crate::subject::Subject;
use crate::subject::array::Bare;
use crate::workload::BULK_BLOCK_BYTES;

/// The main number's name among the figures.
pub const MAIN_NUMBER: &str = "worst_host_p99_us";
/// Writes acknowledged each second, on all hosts and on an average owner.
pub const TOTAL: &str = "achieved_writes_per_second";
pub const PER_HOST: &str = "writes_per_second_per_host";
/// The median of the p99s of each tenth of a second, on the worst host. Rare stalls do not move it.
const TYPICAL: &str = "typical_p99_us";
pub const BEHIND: &str = "hosts_that_fell_behind";
pub const MEAN_CORES: &str = "host_cores_mean";
/// The processor time of all hosts together, polling included, for each MiB that a guest writes.
pub const US_PER_MIB: &str = "processor_time_per_mib_us";
/// What an average survivor repairs after a host's death.
pub const REPAIR_RATE: &str = "repair_megabytes_per_second";
/// The condition that says how flash was reached.
pub const FLASH_PATH: &str = "flash_reached_by";
/// A host has fallen behind if most requests in the last tenth of the run took longer than this.
const BEHIND_US: f64 = 10_000.0;
const WORST_HOST: &str = "worst_host";
/// With more hosts than this, only the worst gets a row.
const MAX_HOST_ROWS: usize = 8;

/// Values in order, by names that end in their unit. One that is not known is `null`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Figures(IndexMap<String, Value>);

impl Figures {
    pub fn set(&mut self, name: &str, value: impl Into<Value>) {
        self.0.insert(name.to_owned(), value.into());
    }

    pub fn get(&self, name: &str) -> Option<f64> {
        self.0.get(name)?.as_f64()
    }

    pub fn extend(&mut self, other: Self) {
        self.0.extend(other.0);
    }
}

/// One run of one subject.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub subject: String,
    /// The figure that the scenario is about.
    pub headline: &'static str,
    pub conditions: Figures,
    pub latency_us: IndexMap<String, Summary>,
    pub figures: Figures,
}

impl Report {
    pub fn new(subject: &Subject, plan: &Plan) -> Self {
        let (args, mut conditions) = (plan.args, Figures::default());
        conditions.set("scenario", spelling(&args.scenario));
        conditions.set("workload", spelling(&plan.workload));
        conditions.set("hosts", plan.hosts);
        conditions.set("disks", plan.seats().len());
        conditions.set("rate", plan.rate.round() as u64);
        conditions.set("seconds", plan.seconds);
        conditions.set("machine_cores", args.machine_cores().len());
        conditions.set("other_cores_busy", args.build.busy);
        if !matches!(subject, Subject::Uris) {
            conditions.set("front_end", spelling(&args.front_end()));
            let medium = if is_in_memory(args.flash_dir()) { "memory" } else { "disk" };
            let device = if args.build.loop_device { "a loop device over " } else { "" };
            conditions.set("flash_on", format!("{device}{medium}"));
            if let Some(rate) = args.bulk {
                conditions.set("bulk_megabytes_per_second", rate);
            }
        }
        if matches!(subject, Subject::Tandem { .. }) {
            conditions.set("flash_latency_us", args.flash_latency.as_secs_f64() * 1e6);
            conditions.set("flash_bytes", plan.flash_bytes());
            conditions.set("array_iops_per_host", plan.array_iops_per_host);
            if let Some(gigabits) = args.build.link {
                conditions.set("link_gigabits_per_second", gigabits);
            }
            conditions.set("in_turns", args.turns);
            conditions.set("tls", !args.build.no_tls);
            conditions.set("polling", args.build.polling.as_deref().unwrap_or("default"));
            conditions.set("tuning", args.build.tuning.clone());
            conditions.set("array_checked", !args.no_drain);
            conditions.set("result", "real processes, scaled sizes");
        }
        Self { subject: subject.name().to_owned(), conditions, ..Self::default() }
    }

    /// Leaves out a kind of request that never occurred.
    pub fn add_latency(&mut self, name: &str, summary: Summary) {
        if summary.count > 0 {
            self.latency_us.insert(name.to_owned(), summary);
        }
    }

    pub fn add_bare_array(&mut self, bare: Bare) {
        self.add_latency("bare_array_writes", bare.writes);
        self.add_latency("bare_array_reads", bare.reads);
        self.figures.set("bare_array_writes_per_second", bare.writes_per_second);
    }

    /// Adds what every run of load reports, ahead of what is there already.
    pub fn add_record(&mut self, record: &Record) {
        let earlier = (std::mem::take(&mut self.latency_us), std::mem::take(&mut self.figures));
        self.add_small_writes(record);
        for (name, kind) in [
            ("small_write_beside_bulk", Kind::SmallWriteBesideBulk),
            ("bulk_write", Kind::BulkWrite),
            ("small_read", Kind::SmallRead),
            ("large_write", Kind::LargeWrite),
            ("large_read", Kind::LargeRead),
            ("cold_read", Kind::ColdRead),
            ("flush", Kind::Flush),
        ] {
            let worst = Summary::worst(of_each_host(record, |sample| sample.kind == kind));
            if worst.count > 0 {
                self.figures.set(&format!("{name}_p50_us"), worst.p50);
                self.figures.set(&format!("{name}_p99_us"), worst.p99);
            }
            self.add_latency(name, worst);
        }
        self.add_bulk_rate(record);
        let sent = record.all().filter(|it| it.fate != Fate::Unsent);
        let lateness = Summary::of(sent.map(|it| it.lateness_us));
        if record.tracks.iter().any(|track| track.is_open_loop) {
            self.figures.set("generator_lateness_p99_us", lateness.p99);
            self.add_latency("generator_lateness", lateness);
        }
        self.figures.set("generator_busy_share", record.busiest_thread_share);

        let count = |counted: fn(&Sample) -> bool| record.all().filter(|it| counted(it)).count();
        if record.tracks.iter().all(|track| track.is_open_loop) {
            self.add_backlog(record);
            let offered = count(Sample::is_write) as f64 / record.seconds();
            self.figures.set("offered_writes_per_second", offered);
        }
        let figures = &mut self.figures;
        figures.set(TOTAL, record.achieved_writes_per_second());
        figures.set("errors", count(|sample| sample.fate == Fate::Failed));
        figures.set("unsent", count(|sample| sample.fate == Fate::Unsent));
        figures.extend(earlier.1);
        self.latency_us.extend(earlier.0);
        self.conditions.set("generator_threads", record.threads.cores.len());
        self.conditions.set("generator_polls", record.threads.polling);
    }

    /// Adds the small writes of each second, which show when a fault struck and for how long.
    pub fn add_timeline(&mut self, record: &Record) {
        let seconds = of_each_span(record, 1.0, record.all().filter(|it| it.is_small_write()));
        let each = |figure: fn(&Summary) -> Option<f64>| seconds.iter().map(figure).collect();
        let (p99, longest): (Vec<_>, Vec<_>) = (each(|it| it.p99), each(|it| it.max));
        self.figures.set("p99_of_each_second_us", p99);
        self.figures.set("longest_of_each_second_us", longest);
    }

    fn add_bulk_rate(&mut self, record: &Record) {
        let is_bulk = |sample: &&Sample| sample.kind == Kind::BulkWrite;
        let rate = |count| count as f64 * BULK_BLOCK_BYTES as f64 / 1e6 / record.seconds();
        let offered = record.all().filter(is_bulk).count();
        if offered > 0 {
            let achieved = record.achieved().filter(is_bulk).count();
            self.figures.set("bulk_offered_megabytes_per_second", rate(offered));
            self.figures.set("bulk_achieved_megabytes_per_second", rate(achieved));
        }
    }

    fn add_backlog(&mut self, record: &Record) {
        let last_tenth = record.measured.end - record.seconds() / 10.0;
        let at_end = of_each_host(record, |sample| f64::from(sample.due_seconds) >= last_tenth);
        let backlogs = at_end.iter().filter_map(|host| host.p50);
        self.figures.set("backlog_at_end_us", backlogs.clone().reduce(f64::max));
        self.figures.set(BEHIND, backlogs.filter(|us| *us > BEHIND_US).count());
    }

    fn add_small_writes(&mut self, record: &Record) {
        let small = |sample: &&Sample| sample.kind == Kind::SmallWrite;
        let hosts = of_each_host(record, |sample| small(&sample));
        let owners = hosts.len();
        let worst = Summary::worst(hosts.clone());
        self.figures
            .set("worst_host_p50_us", hosts.iter().filter_map(|it| it.p50).reduce(f64::max));
        self.figures.set(MAIN_NUMBER, worst.p99);
        self.figures
            .set("worst_host_p99_9_us", hosts.iter().filter_map(|it| it.p99_9).reduce(f64::max));
        self.add_latency(WORST_HOST, worst);
        for (host, summary) in hosts.into_iter().enumerate().filter(|_| owners <= MAX_HOST_ROWS) {
            self.add_latency(&host_name(host), summary);
        }

        let disks = record.tracks.iter().map(|track| record.measured_in(track).filter(small));
        self.add_latency("worst_disk", Summary::worst(disks.map(Summary::of_samples)));

        let seconds = of_each_span(record, 1.0, record.all().filter(small));
        self.add_latency("worst_second", Summary::worst(seconds));
        let typical = |host| {
            let own = record.of(|seat| seat.host == host).filter(small);
            let p99s = of_each_span(record, TURN_SECONDS, own).into_iter().filter_map(|it| it.p99);
            Summary::of(p99s.map(|us| us as f32)).p50
        };
        self.figures.set(TYPICAL, (0..owners).filter_map(typical).reduce(f64::max));
    }
}

/// What is left over after the last whole span counts with it.
fn of_each_span<'a>(
    record: &Record,
    span_seconds: f64,
    samples: impl Iterator<Item = &'a Sample>,
) -> Vec<Summary> {
    let mut spans = vec![Vec::new(); ((record.seconds() / span_seconds) as usize).max(1)];
    for sample in samples {
        let span = (f64::from(sample.due_seconds) - record.measured.start) / span_seconds;
        let span = (span as usize).min(spans.len() - 1);
        spans[span].push(sample.latency_us);
    }
    spans.into_iter().map(Summary::of).collect()
}

fn of_each_host(record: &Record, counted: impl Fn(&Sample) -> bool) -> Vec<Summary> {
    let owners = record.tracks.iter().map(|track| track.seat.host + 1).max().unwrap_or(0);
    let of_host = |host| record.of(move |seat| seat.host == host).filter(|it| counted(it));
    (0..owners).map(|host| Summary::of_samples(of_host(host))).collect()
}

/// Everything that one `tandem-lab bench` measured. `Display` gives its tables.
#[derive(Clone, Debug, Serialize)]
pub struct Outcome {
    headline: &'static str,
    subjects: Comparison,
    runs: Vec<Report>,
    /// Whether the tables show each run.
    #[serde(skip)]
    details: bool,
}

impl Outcome {
    pub(crate) fn new(runs: Vec<Report>, details: bool) -> Self {
        let headline = runs.first().map_or("", |run| run.headline);
        Self { headline, subjects: Comparison::new(&runs), runs, details }
    }
}
