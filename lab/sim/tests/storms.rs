//! The storms, on small fleets. Time is virtual, so their goals do not depend on the machine.

use clap::Parser;
use tandem_sim::{Args, Output, run};

#[derive(Parser)]
struct Line {
    #[command(flatten)]
    args: Args,
}

/// Fails if a promise is broken. Returns the goals that were missed.
fn misses(line: &str) -> Vec<&'static str> {
    let args = Line::parse_from(["sim"].into_iter().chain(line.split(' '))).args;
    match run(args, None) {
        Ok(Output::Storm(report)) => {
            println!("{report}");
            report.misses()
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
    assert_eq!(misses("--storm maintenance --hosts 6"), [""; 0]);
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
