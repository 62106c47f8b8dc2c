//! The storms, on small fleets. Time is virtual, so their goals do not depend on the machine.

use clap::Parser;
use tandem_protocol::{Sizing, Tuning};
use tandem_sim::{Args, Output, run};

#[derive(Parser)]
struct Line {
    #[command(flatten)]
    args: Args,
}

/// Returns the goals that were missed.
fn misses(line: &str) -> Vec<&'static str> {
    play(line, "").0
}

fn figure(line: &str, name: &str) -> f64 {
    play(line, name).1.expect("the storm has that figure")
}

/// Fails if a promise is broken. Returns the goals that were missed, and one figure.
fn play(line: &str, figure: &str) -> (Vec<&'static str>, Option<f64>) {
    let args = Line::parse_from(["sim"].into_iter().chain(line.split(' '))).args;
    match run(args, None) {
        Ok(Output::Storm(report)) => {
            println!("{report}");
            (report.misses(), report.figure(figure))
        }
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_burst_drains_with_few_more_operations_than_it_must() {
    assert_eq!(misses("--storm burst --hosts 12"), [""; 0]);
}

#[test]
fn rolling_maintenance_with_stale_owners_leaves_nothing_underprotected() {
    // A host that is cut off adds a fifth to each of the others, which may take the room for repair.
    let (misses, fullest) = play("--storm maintenance --hosts 6", "fullest host, %");
    assert!(misses.is_empty() && fullest.is_some_and(|it| it < 96.0), "{misses:?} {fullest:?}");
}

/// Only from this size on do a host's partners have more disks than its ledger has room for.
#[test]
#[ignore = "takes a quarter of an hour; `make release-storm` runs it"]
fn rolling_maintenance_goes_round_a_fleet_whose_hosts_have_all_their_partners() {
    let (misses, fullest) = play("--storm maintenance --hosts 48", "fullest host, %");
    assert!(misses.is_empty() && fullest.is_some_and(|it| it <= 90.0), "{misses:?} {fullest:?}");
}

/// At the default scale, openings and partly filled segments cost enough to fill the flash by themselves.
#[test]
#[ignore = "takes some minutes; `make release-storm` runs it"]
fn a_round_of_maintenance_in_debt_fills_no_flash_to_where_writers_are_slowed() {
    let storm = "--storm maintenance --quick-journals --hosts 12 --shrink 25000 --slow 50";
    let (misses, fullest) = play(storm, "fullest host, %");
    assert!(misses.is_empty() && fullest.is_some_and(|it| it < 80.0), "{misses:?} {fullest:?}");
}

#[test]
fn a_dead_rack_loses_nothing_and_repair_leaves_room() {
    assert_eq!(misses("--storm rack --hosts 24 --shrink 50000"), [""; 0]);
}

#[test]
fn repair_ends_although_lenders_are_asked_for_more_than_they_can_read_in_time() {
    assert_eq!(misses("--storm rack --hosts 13 --disks 130 --dirty-gb 850"), [""; 0]);
}

#[test]
fn a_full_cache_slows_the_heavy_disks_and_spares_the_modest() {
    assert_eq!(misses("--storm debt --hosts 6"), [""; 0]);
}

#[test]
fn a_dead_hosts_data_is_repaired_by_many_hosts_within_two_minutes() {
    assert_eq!(misses("--storm reprotection --hosts 28"), [""; 0]);
}

#[test]
fn the_benchmarks_fail_over_can_be_simulated() {
    assert_eq!(misses("--storm benchmark --hosts 4 --shrink 32 --slow 32"), [""; 0]);
}

/// The storms' fleet, as `tandem sizing` would be told of it.
fn fleet(overwritten: f64) -> Sizing {
    Sizing {
        hosts: 240.0,
        // A storm's segments are so small that each holds only 14 of these records.
        flash_bytes: 3e12 * 14.0 * 4.5 / 68.0,
        flash_sector_bytes: 512.0,
        copies: 2.0,
        array_writes_per_second: 150e3,
        operation_bytes: 65_536.0,
        peak_writes_per_second: 2e6,
        write_bytes: 4096.0,
        overwritten,
        area_bytes: 5000.0 * 300e9,
        busiest_tenth: 0.4,
        peak_seconds: 4.0 * 3600.0,
        off_peak: 0.1,
        tuning: Tuning::default(),
    }
}

fn assert_is_within_a_fifth(answer: Option<f64>, simulated: f64) {
    let ratio = answer.expect("there is an answer") / simulated;
    assert!((0.8..1.2).contains(&ratio), "{answer:?} against {simulated}");
}

fn check_peak_from_empty(storm: &str, overwritten: f64) {
    let hours = figure(storm, "hours of peak until writers are slowed");
    assert_is_within_a_fifth(fleet(overwritten).seconds_from_empty(), hours * 3600.0);
}

#[test]
fn sizing_says_how_long_a_peak_can_last() {
    check_peak_from_empty("--storm full --hosts 4 --workload plain --shrink 10000 --hours 12", 0.0);
}

#[test]
fn sizing_says_how_long_a_peak_can_last_that_the_array_nearly_keeps_up_with() {
    let storm = "--storm full --hosts 4 --workload overwriting --shrink 10000 --hours 26";
    check_peak_from_empty(storm, 2.0 / 3.0);
}
