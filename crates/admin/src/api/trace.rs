//! Where one host's writes waited during a trace, as it goes over the API.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tandem_log::{DiskId, HostId};
use tandem_protocol::HostReport;
use tandem_runtime::trace::{Distribution, Mean, Summary};
pub use tandem_runtime::trace::{Stage, Work};
use utoipa::ToSchema;

/// A trace cannot be longer, so that one whose caller has vanished ends by itself.
pub const LONGEST_TRACE: Duration = Duration::from_secs(600);

/// A host's answer to `POST /v1/trace`. It covers the writes that began and ended in that time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TraceReport {
    /// The host.
    pub host: HostId,
    /// How long it was traced.
    pub seconds: f64,
    /// Writes of up to 16 KiB. `None` if there were none.
    pub small: Option<TracedWrites>,
    /// Larger writes. `None` if there were none.
    pub large: Option<TracedWrites>,
    /// The disks with writes that were still waiting at the end, the longest wait first.
    pub unanswered: Vec<UnansweredWrites>,
}

/// The writes of one size. Percentiles are exact to about 3%.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[allow(missing_docs)]
pub struct TracedWrites {
    pub writes: u64,
    pub p50_us: f64,
    pub p90_us: f64,
    pub p99_us: f64,
    pub p999_us: f64,
    pub max_us: f64,
    /// The mean of all of them.
    pub all: Times,
    /// The mean of the slowest 1%.
    pub slowest_percent: Times,
    /// The slowest few, the slowest first.
    pub slowest: Vec<SlowWrite>,
    /// The longest stage of the slowest 1%.
    #[schema(value_type = String)]
    pub dominant: Stage,
    /// One sentence that says so.
    pub verdict: String,
}

/// Where the time of a write went, or the mean for several.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Times {
    /// The sum of the stages.
    pub total_us: f64,
    /// What it waited for. The runbook describes the stages.
    #[schema(value_type = BTreeMap<String, f64>)]
    pub stages_us: BTreeMap<Stage, f64>,
    /// What the disk's data thread did meanwhile.
    #[schema(value_type = BTreeMap<String, f64>)]
    pub behind_us: BTreeMap<Work, f64>,
    /// Its disk, or the one whose writes took most of the time.
    pub disk: String,
    /// The mirror that was waited for most, if any was.
    pub peer: Option<HostId>,
}

/// One of the slowest writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SlowWrite {
    /// Its size.
    pub bytes: u64,
    /// Where its time went.
    #[serde(flatten)]
    pub times: Times,
}

/// One disk's writes that had no answer at the end of the trace, whenever they began.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UnansweredWrites {
    /// The disk.
    pub disk: String,
    /// How many, apart from any in the front end's queue.
    pub writes: u64,
    /// How long the oldest had waited.
    pub longest_us: f64,
}

fn micros(nanos: f64) -> f64 {
    (nanos / 100.0).round() / 10.0
}

/// A disk that has left the host meanwhile goes by its id.
fn name(disk: DiskId, report: &HostReport) -> String {
    let known = report.disks.iter().find(|it| it.disk == disk);
    known.map_or_else(|| disk.to_string(), |it| it.name.clone())
}

impl TraceReport {
    pub(super) fn new(host: HostId, span: Duration, summary: &Summary, names: &HostReport) -> Self {
        let unanswered = summary.unanswered.iter().map(|(disk, it)| UnansweredWrites {
            disk: name(*disk, names),
            writes: it.writes,
            longest_us: micros(it.longest_nanos as f64),
        });
        let mut unanswered: Vec<_> = unanswered.collect();
        unanswered.sort_by(|a, b| b.longest_us.total_cmp(&a.longest_us));
        Self {
            host,
            seconds: span.as_secs_f64(),
            small: TracedWrites::new("small", &summary.small, names),
            large: TracedWrites::new("large", &summary.large, names),
            unanswered,
        }
    }
}

impl TracedWrites {
    fn new(size: &str, writes: &Distribution, names: &HostReport) -> Option<Self> {
        let slowest_percent = Times::new(writes.mean_of_slowest(0.01)?, names);
        let slowest = writes.slowest().iter();
        let slowest: Vec<_> = slowest
            .map(|write| SlowWrite { bytes: write.bytes, times: Times::new(write.times(), names) })
            .collect();
        let quantile = |fraction| writes.quantile(fraction).map(micros);
        Some(Self {
            writes: writes.writes(),
            p50_us: quantile(0.5)?,
            p90_us: quantile(0.9)?,
            p99_us: quantile(0.99)?,
            p999_us: quantile(0.999)?,
            max_us: slowest.first()?.times.total_us,
            all: Times::new(writes.mean_of_slowest(1.0)?, names),
            dominant: slowest_percent.longest_stages().first()?.0,
            verdict: slowest_percent.verdict(size)?,
            slowest_percent,
            slowest,
        })
    }
}

impl Times {
    fn new(mean: Mean, names: &HostReport) -> Self {
        Self {
            total_us: micros(mean.total),
            stages_us: mean.stages.into_iter().map(|(stage, it)| (stage, micros(it))).collect(),
            behind_us: mean.work.into_iter().map(|(work, it)| (work, micros(it))).collect(),
            disk: mean.disk.map(|disk| name(disk, names)).unwrap_or_default(),
            peer: mean.peer,
        }
    }

    /// The stages, the longest first.
    pub fn longest_stages(&self) -> Vec<(Stage, f64)> {
        longest_first(&self.stages_us)
    }

    /// The kinds of work, the longest first.
    pub fn longest_work(&self) -> Vec<(Work, f64)> {
        longest_first(&self.behind_us)
    }

    /// A stage in words, with the peer if it has one.
    pub fn describe(&self, stage: Stage) -> String {
        match self.peer.filter(|_| stage.is_at_a_peer()) {
            Some(peer) => format!("{} ({peer})", stage.words()),
            None => stage.words().into(),
        }
    }

    fn verdict(&self, size: &str) -> Option<String> {
        let percent = |part: f64| (100.0 * part / self.total_us.max(0.1)).min(100.0).round();
        let (stages, (work, work_us)) = (self.longest_stages(), *self.longest_work().first()?);
        let (stage, stage_us) = *stages.first()?;
        // A queue is only as slow as the writes at its head.
        let is_queue = |it| matches!(it, Stage::FrontEnd | Stage::Window | Stage::EarlierRecord);
        let cause = stages.iter().find(|(it, _)| !is_queue(*it)).filter(|_| is_queue(stage));
        let cause =
            cause.map(|(it, _)| format!(" and, queues aside, most for {}", self.describe(*it)));
        Some(format!(
            "The slowest 1% of {size} writes, most of all {}'s, waited {}% of their time for {}{}; \
             their data thread's time was {}% {}.",
            self.disk,
            percent(stage_us),
            self.describe(stage),
            cause.unwrap_or_default(),
            percent(work_us),
            work.words(),
        ))
    }
}

fn longest_first<K: Copy>(times: &BTreeMap<K, f64>) -> Vec<(K, f64)> {
    let mut times: Vec<_> = times.iter().map(|(key, time)| (*key, *time)).collect();
    times.sort_by(|a, b| b.1.total_cmp(&a.1));
    times
}
