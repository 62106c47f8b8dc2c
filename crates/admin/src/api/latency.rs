//! Latencies in fixed buckets, which can be subtracted over time and added over hosts.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use tandem_protocol::HostReport;
use tandem_runtime::Latencies;
use utoipa::ToSchema;

/// The upper bound of each bucket but the last, closest around the goal of 200 µs.
pub(super) const BOUNDS_MICROS: [u64; 20] = [
    20, 30, 40, 50, 75, 100, 125, 150, 200, 300, 500, 1_000, 2_000, 5_000, 10_000, 25_000, 100_000,
    1_000_000, 5_000_000, 30_000_000,
];

/// A host's answer to `GET /v1/latencies`: from a request's arrival to its answer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LatencyReport {
    /// Reads.
    pub read: Buckets,
    /// Writes, trims and write-zeroes.
    pub write: Buckets,
    /// Flushes.
    pub flush: Buckets,
    /// The writes of each disk that the host owns, by name.
    pub disk_writes: BTreeMap<String, Buckets>,
}

/// A histogram of latencies.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Buckets {
    /// How many requests fell in each bucket. The bounds are those of the metric
    /// `tandem_request_duration_seconds`.
    #[schema(value_type = Vec<u64>)]
    pub counts: [u64; BOUNDS_MICROS.len() + 1],
    /// All their latencies together.
    pub sum_seconds: f64,
}

impl LatencyReport {
    pub(super) fn new(latencies: &Latencies, report: &HostReport) -> Self {
        let named = report.disks.iter().filter_map(|disk| {
            Some((disk.name.clone(), Buckets::new(&latencies.disks.get(&disk.disk)?.write)))
        });
        Self {
            read: Buckets::new(&latencies.read),
            write: Buckets::new(&latencies.write),
            flush: Buckets::new(&latencies.flush),
            disk_writes: named.collect(),
        }
    }
}

impl Buckets {
    pub(super) fn new(nanos: &Histogram<u64>) -> Self {
        let mut buckets = Self::default();
        for step in nanos.iter_recorded() {
            let value = nanos.median_equivalent(step.value_iterated_to());
            let bucket = BOUNDS_MICROS.partition_point(|bound| bound * 1000 < value);
            buckets.counts[bucket] += step.count_at_value();
            buckets.sum_seconds += value as f64 * 1e-9 * step.count_at_value() as f64;
        }
        buckets
    }

    /// How many requests there were.
    pub fn total(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// What was added after `earlier`. If the counts have started again since, all of it was.
    pub fn since(&self, earlier: &Self) -> Self {
        if self.counts.iter().zip(&earlier.counts).any(|(now, then)| now < then) {
            return self.clone();
        }
        Self {
            counts: std::array::from_fn(|bucket| self.counts[bucket] - earlier.counts[bucket]),
            sum_seconds: self.sum_seconds - earlier.sum_seconds,
        }
    }

    /// The lowest bound that this share of requests met, or the highest bound if none will do.
    /// `None` if there were no requests.
    pub fn quantile(&self, share: f64) -> Option<Duration> {
        let needed = self.total() as f64 * share;
        let mut seen = 0;
        let bucket = self.counts.iter().position(|count| {
            seen += count;
            seen > 0 && seen as f64 >= needed
        })?;
        Some(Duration::from_micros(BOUNDS_MICROS[bucket.min(BOUNDS_MICROS.len() - 1)]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_forgets_the_slow_requests_before_it() {
        let mut nanos = Histogram::new(3).unwrap();
        nanos.record_n(4_000_000, 10).unwrap();
        let before = Buckets::new(&nanos);
        nanos.record_n(60_000, 100).unwrap();
        let after = Buckets::new(&nanos);

        assert_eq!(after.quantile(0.99), Some(Duration::from_millis(5)));
        assert_eq!(after.since(&before).quantile(0.99), Some(Duration::from_micros(75)));
        assert_eq!(after.since(&after).quantile(0.99), None);
        assert_eq!(before.since(&after), before, "a restart begins the counts again");
    }
}
