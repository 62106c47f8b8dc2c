//! Percentiles, taken exactly from every sample.

use serde::Serialize;

use crate::load::Sample;

/// Points on a curve for each nine of a percentile.
pub const POINTS_PER_NINE: usize = 6;

/// The percentile of a curve's point, in nines: 0.3 is the median and 2 is p99.
pub fn nines(point: usize) -> f64 {
    (point + 1) as f64 / POINTS_PER_NINE as f64
}

/// A set of latencies, in microseconds. The percentiles of an empty set are `None`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Summary {
    pub count: usize,
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p99_9: Option<f64>,
    pub max: Option<f64>,
    /// The latency at each of [`nines`], as far as there are samples.
    #[serde(skip)]
    pub curve: Vec<f64>,
}

impl Summary {
    pub fn of(latencies_us: impl IntoIterator<Item = f32>) -> Self {
        let mut sorted: Vec<f32> = latencies_us.into_iter().collect();
        sorted.sort_unstable_by(f32::total_cmp);
        let count = sorted.len();
        let at = |quantile: f64| {
            let rank = ((quantile * count as f64).ceil() as usize).max(1);
            sorted.get(rank - 1).map(|value| (f64::from(*value) * 10.0).round() / 10.0)
        };
        let curve = (0..)
            .map(nines)
            .take_while(|nines| 10f64.powf(*nines) <= count as f64)
            .filter_map(|nines| at(1.0 - 10f64.powf(-nines)))
            .collect();
        Self { count, p50: at(0.5), p99: at(0.99), p99_9: at(0.999), max: at(1.0), curve }
    }

    pub fn of_samples<'a>(samples: impl IntoIterator<Item = &'a Sample>) -> Self {
        Self::of(samples.into_iter().map(|sample| sample.latency_us))
    }

    /// The one with the highest p99.
    pub fn worst(summaries: impl IntoIterator<Item = Self>) -> Self {
        let p99 = |summary: &Self| summary.p99.unwrap_or(0.0);
        summaries.into_iter().max_by(|a, b| p99(a).total_cmp(&p99(b))).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_percentile_is_the_least_value_that_covers_its_share() {
        let summary = Summary::of((1..=1000u16).rev().map(f32::from));
        let found = [summary.p50, summary.p99, summary.p99_9, summary.max];
        assert_eq!(found, [500.0, 990.0, 999.0, 1000.0].map(Some));
    }

    #[test]
    fn no_samples_give_no_figures() {
        assert_eq!(Summary::of([]).p99, None);
    }
}
