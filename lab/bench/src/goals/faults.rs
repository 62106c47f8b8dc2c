//! The goals for how long a fault may hold a guest, at peak.

use super::Limit::AtMost;
use super::{Goal, goal};

const SMALL_WRITE: &str = "longest_small_write_us";
const ANY_REQUEST: &str = "longest_request_us";
const SETTLED: &str = "settled_p99_us";
const SETTLED_READS: &str = "settled_read_p99_us";
const SERVED: &str = "served_after_seconds";

pub const GOALS: [Goal; 18] = [
    goal("mirror-dies", "mirror-loss --fault kill", SMALL_WRITE, AtMost(10e3)),
    goal("mirror-pauses", "mirror-loss --fault pause", SMALL_WRITE, AtMost(10e3)),
    goal("mirror-slow", "slow-mirror", SMALL_WRITE, AtMost(10e3)),
    goal("slow-flash-p99", "slow-flash", SETTLED, AtMost(1e3)),
    goal("slow-flash-reads", "slow-flash", SETTLED_READS, AtMost(1e3)),
    goal("slow-flash-max", "slow-flash", ANY_REQUEST, AtMost(1e6)),
    goal("hung-flash-p99", "hung-flash --no-drain", SETTLED, AtMost(1e3)),
    goal("hung-flash-reads", "hung-flash --no-drain", SETTLED_READS, AtMost(1e3)),
    goal("hung-flash-max", "hung-flash --no-drain", ANY_REQUEST, AtMost(1e6)),
    goal("slow-holder-p99", "slow-holder", SETTLED, AtMost(1e3)),
    goal("slow-holder-reads", "slow-holder", SETTLED_READS, AtMost(1e3)),
    goal("slow-holder-max", "slow-holder", ANY_REQUEST, AtMost(1e6)),
    goal("slow-array", "slow-array", ANY_REQUEST, AtMost(1e6)),
    goal("host-dies", "host-failover --lost-disks 21", SERVED, AtMost(2.0)),
    goal("host-forced", "host-failover --lost-disks 21 --force", SERVED, AtMost(0.3)),
    goal("survivors", "host-failover --lost-disks 21", "p99_during_repair_us", AtMost(400.0)),
    goal("ten-migrate", "migration", SMALL_WRITE, AtMost(25e3)),
    goal("power-cut", "power-cut", SERVED, AtMost(5.0)),
];
