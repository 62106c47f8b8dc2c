//! Turning hosts' running totals into the last second's rates and latencies.

use std::collections::BTreeMap;
use std::time::Instant;

use serde::Serialize;
use tandem_admin::api::{Buckets, LatencyReport};
use tandem_admin::view::ClusterView;
use tandem_admin::{Error, Operator};
use tandem_log::HostId;

/// The cluster now, and what it did since the sample before.
#[derive(Default, Serialize)]
pub struct Sample {
    #[serde(flatten)]
    pub view: ClusterView,
    pub host_activity: BTreeMap<HostId, HostActivity>,
    pub disk_writes: BTreeMap<String, Activity>,
}

#[derive(Clone, Copy, Serialize)]
pub struct HostActivity {
    pub writes: Activity,
    pub reads: Activity,
    pub repair_bytes_per_second: u64,
}

/// Requests of one kind.
#[derive(Clone, Copy, Serialize)]
pub struct Activity {
    pub per_second: u64,
    /// The upper bound of the bucket that the 99th percentile is in.
    pub p99_micros: Option<u64>,
}

impl Activity {
    fn between(earlier: &Buckets, later: &Buckets, seconds: f64) -> Self {
        let window = later.since(earlier);
        Self {
            per_second: (window.total() as f64 / seconds).round() as u64,
            p99_micros: window.quantile(0.99).map(|bound| bound.as_micros() as u64),
        }
    }
}

struct Totals {
    at: Instant,
    latencies: LatencyReport,
    repaired_bytes: u64,
}

pub struct Sampler {
    operator: Operator,
    last: BTreeMap<HostId, Totals>,
}

impl Sampler {
    pub fn new(operator: Operator) -> Self {
        Self { operator, last: BTreeMap::new() }
    }

    pub async fn next(&mut self) -> Result<Sample, Error> {
        let mut sample = Sample { view: self.operator.status().await?, ..Sample::default() };
        let up = || sample.view.hosts.iter().filter(|host| host.up);
        let at = Instant::now();
        let mut answers = self.operator.latencies(up().map(|host| host.name)).await;
        let owners: BTreeMap<_, _> =
            sample.view.disks.iter().map(|it| (&it.name, it.owner)).collect();
        for host in up() {
            let Some(latencies) = answers.remove(&host.name) else { continue };
            let now = Totals { at, latencies, repaired_bytes: host.repaired_bytes.unwrap_or(0) };
            if let Some(then) = self.last.get(&host.name) {
                let seconds = (now.at - then.at).as_secs_f64();
                let (earlier, later) = (&then.latencies, &now.latencies);
                let repaired_bytes = now.repaired_bytes.saturating_sub(then.repaired_bytes);
                let activity = HostActivity {
                    writes: Activity::between(&earlier.write, &later.write, seconds),
                    reads: Activity::between(&earlier.read, &later.read, seconds),
                    repair_bytes_per_second: (repaired_bytes as f64 / seconds) as u64,
                };
                sample.host_activity.insert(host.name, activity);
                for (disk, writes) in &later.disk_writes {
                    if let Some(before) = earlier.disk_writes.get(disk)
                        && owners.get(disk) == Some(&Some(host.name))
                    {
                        sample
                            .disk_writes
                            .insert(disk.clone(), Activity::between(before, writes, seconds));
                    }
                }
            }
            self.last.insert(host.name, now);
        }
        Ok(sample)
    }
}
