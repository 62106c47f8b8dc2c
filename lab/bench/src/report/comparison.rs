//! The subjects side by side: each figure's median and worst over their runs.

use indexmap::IndexMap;
use serde::Serialize;

use super::{BEHIND, MAIN_NUMBER, MEAN_CORES, PER_HOST, Report, TOTAL, TYPICAL, US_PER_MIB};
use crate::subject::Subject;

/// Which end of a figure is the bad one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Worst {
    Highest,
    Lowest,
}
use Worst::{Highest, Lowest};

/// The figures that are compared, in order, wherever a scenario has them.
const COMPARED: &[(&str, Worst)] = &[
    ("worst_host_p50_us", Highest),
    (MAIN_NUMBER, Highest),
    (TYPICAL, Highest),
    ("worst_host_p99_9_us", Highest),
    ("round_trip_p50_us", Highest),
    ("round_trip_p99_us", Highest),
    ("small_write_beside_bulk_p50_us", Highest),
    ("small_write_beside_bulk_p99_us", Highest),
    ("bulk_write_p50_us", Highest),
    ("bulk_write_p99_us", Highest),
    ("bulk_offered_megabytes_per_second", Lowest),
    ("bulk_achieved_megabytes_per_second", Lowest),
    ("small_read_p50_us", Highest),
    ("small_read_p99_us", Highest),
    ("large_write_p50_us", Highest),
    ("large_write_p99_us", Highest),
    ("large_read_p50_us", Highest),
    ("large_read_p99_us", Highest),
    ("small_export_read_p50_us", Highest),
    ("large_export_read_p50_us", Highest),
    ("small_trim_p50_us", Highest),
    ("large_trim_p50_us", Highest),
    ("small_zero_p50_us", Highest),
    ("large_zero_p50_us", Highest),
    ("small_drain_seconds", Highest),
    ("drain_megabytes_per_second", Lowest),
    ("drain_of_trims_seconds", Highest),
    ("drain_of_zeros_seconds", Highest),
    ("backlog_at_end_us", Highest),
    (BEHIND, Highest),
    ("errors", Highest),
    ("offered_writes_per_second", Lowest),
    (TOTAL, Lowest),
    (PER_HOST, Lowest),
    ("highest_rate_within_goal", Lowest),
    ("limit_writes_per_second", Lowest),
    ("share_of_limit_when_overloaded", Lowest),
    ("write_megabytes_per_second", Lowest),
    ("read_megabytes_per_second", Lowest),
    (US_PER_MIB, Highest),
    ("fair_share_p99_us", Highest),
    ("seconds_without_progress", Highest),
    ("bulk_megabytes_per_second_per_host", Lowest),
    ("miss_over_bare_array_p99", Highest),
    ("cold_disk_reads_per_second", Lowest),
    ("array_busy_share_before", Lowest),
    ("hit_share_before_stop", Lowest),
    ("hit_share_after_stop", Lowest),
    ("hit_share_on_older_flash", Highest),
    ("stop_seconds", Highest),
    ("read_misses", Highest),
    ("array_read_ops", Highest),
    ("cached_bytes", Highest),
    ("reading_seconds", Highest),
    ("longest_request_us", Highest),
    ("settled_p99_us", Highest),
    ("settled_read_p99_us", Highest),
    ("longest_write_us", Highest),
    ("longest_small_write_us", Highest),
    ("bulk_writes_in_flight_at_fault", Lowest),
    ("p99_during_repair_us", Highest),
    ("p99_after_repair_us", Highest),
    ("protected_again_after_seconds", Highest),
    ("ended_unprotected", Highest),
    ("dirty_at_failover_bytes", Lowest),
    ("failover_command_seconds", Highest),
    ("first_write_seconds", Highest),
    ("first_read_seconds", Highest),
    ("indexes_loaded_seconds", Highest),
    ("served_after_seconds", Highest),
    ("moved_protected_after_seconds", Highest),
    (super::REPAIR_RATE, Lowest),
    ("best_repair_megabytes_per_second", Lowest),
    ("failover_seconds", Highest),
    ("restart_seconds", Highest),
    ("longest_wait_us", Highest),
    ("longest_wait_before_us", Highest),
    ("other_disks_p99_us", Highest),
    ("other_disks_p99_before_us", Highest),
    ("prepare_seconds", Highest),
    ("first_second_hit_share", Lowest),
    ("flash_failures", Highest),
    ("link_drops", Highest),
    ("peers_taken_for_down", Highest),
    ("array_timeouts", Highest),
    ("ram_beyond_index_most_bytes", Highest),
    ("neighbour_read_p99_us", Highest),
    ("neighbour_read_longest_us", Highest),
    ("neighbour_read_misses", Highest),
    ("neighbour_write_p99_us", Highest),
    ("cold_read_megabytes_per_second", Lowest),
    ("fragment_read_megabytes_per_second", Lowest),
    ("failed_over_megabytes_per_second", Lowest),
    ("large_write_megabytes_per_second", Lowest),
    ("small_write_megabytes_per_second", Lowest),
    ("fail_overs", Lowest),
    ("status_seconds", Highest),
    ("etcd_writes_per_second", Highest),
    ("read_hit_share", Lowest),
    ("least_dirty_share_at_start", Lowest),
    ("array_busy_share", Lowest),
    ("guest_writes_per_array_op", Lowest),
    ("host_cores_most", Highest),
    (MEAN_CORES, Highest),
    ("host_ram_most_bytes", Highest),
    ("generator_lateness_p99_us", Highest),
    ("generator_busy_share", Highest),
    ("generator_busy_share_in_reads", Highest),
];

/// Figures that are divided by one of the floor's.
const OVER_FLOOR: &[(&str, &str)] = &[
    ("worst_host_p50_us", "worst_host_p50_us"),
    (MAIN_NUMBER, MAIN_NUMBER),
    ("worst_host_p99_9_us", "worst_host_p99_9_us"),
    ("small_write_beside_bulk_p99_us", "small_write_beside_bulk_p99_us"),
    ("small_read_p99_us", "small_read_p99_us"),
    (TOTAL, TOTAL),
];

/// One figure of one subject, over the runs that have it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Spread {
    pub median: f64,
    pub worst: f64,
    /// The median over the floor's median.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub over_floor: Option<f64>,
}

/// For each subject, its figures by name.
#[derive(Clone, Debug, Serialize)]
pub struct Comparison(pub IndexMap<String, IndexMap<&'static str, Spread>>);

impl Comparison {
    pub fn new(runs: &[Report]) -> Self {
        let mut subjects = IndexMap::new();
        for subject in runs.iter().map(|run| &run.subject) {
            let of_figure = |&(name, worst): &(&'static str, Worst)| {
                let own = runs.iter().filter(|run| run.subject == *subject);
                Some((name, spread(own.filter_map(|run| run.figures.get(name)).collect(), worst)?))
            };
            let figures: IndexMap<_, _> = COMPARED.iter().filter_map(of_figure).collect();
            subjects.insert(subject.clone(), figures);
        }
        let is_floor = |name: &str| name == Subject::Floor.name();
        let floor = subjects.iter().find(|(subject, _)| is_floor(subject));
        let floor = floor.map(|(_, figures)| figures.clone()).unwrap_or_default();
        for (_, figures) in subjects.iter_mut().filter(|(subject, _)| !is_floor(subject)) {
            for (name, floors) in OVER_FLOOR {
                if let Some((own, floor)) = figures.get_mut(name).zip(floor.get(floors)) {
                    own.over_floor = Some(own.median / floor.median);
                }
            }
        }
        Self(subjects)
    }

    /// Each figure that some subject has, with every subject's spread.
    pub fn rows(&self) -> impl Iterator<Item = (&'static str, Vec<Option<Spread>>)> {
        let across = |name| self.0.values().map(|figures| figures.get(name).copied()).collect();
        let rows = COMPARED.iter().map(move |(name, _)| (*name, across(name)));
        rows.filter(|(_, spreads): &(_, Vec<_>)| spreads.iter().any(Option::is_some))
    }
}

fn spread(mut values: Vec<f64>, worst: Worst) -> Option<Spread> {
    values.sort_by(f64::total_cmp);
    let worst = *if worst == Highest { values.last() } else { values.first() }?;
    let median = (values[(values.len() - 1) / 2] + values[values.len() / 2]) / 2.0;
    Some(Spread { median, worst, over_floor: None })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(subject: &str, p99_us: f64, rate: f64) -> Report {
        let mut report = Report { subject: subject.into(), ..Report::default() };
        report.figures.set(MAIN_NUMBER, p99_us);
        report.figures.set(PER_HOST, rate);
        report
    }

    #[test]
    fn the_worst_latency_is_the_highest_and_the_worst_rate_the_lowest() {
        let own = [(900.0, 5.0), (200.0, 9.0), (300.0, 7.0)].map(|(us, rate)| run("a", us, rate));
        let Comparison(subjects) =
            Comparison::new(&[&own[..], &[run("floor", 150.0, 1.0)]].concat());
        let p99 = Spread { median: 300.0, worst: 900.0, over_floor: Some(2.0) };
        assert_eq!(subjects["a"][MAIN_NUMBER], p99);
        assert_eq!(subjects["a"][PER_HOST], Spread { median: 7.0, worst: 5.0, over_floor: None });
    }
}
