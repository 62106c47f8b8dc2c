//! Where a dead host's disks go. It is one pure function.
//!
//! A disk's *load* is 1, plus its log as a multiple of the mean disk's. The log stands for how much
//! the disk writes, and is all that survivors know of that.

use std::collections::{BTreeMap, BTreeSet};

use tandem_log::{DiskId, HostId};
use tandem_protocol::MOST_DISKS_ON_HOST;

/// A disk that arrives counts as this many that are settled: it brings a takeover, a repair and an
/// empty cache. So even an idle host gets only its share of a dead host's disks.
const ARRIVAL_FACTOR: f64 = 4.0;
/// Logs that are all smaller than this say nothing of load.
const LEAST_MEAN_LOG_BYTES: f64 = (64 << 20) as f64;

/// A disk that needs a host. A group is placed as one disk, which has all of its logs.
#[derive(Clone, Debug)]
pub struct Orphan {
    pub disk: DiskId,
    /// How many disks it stands for.
    pub count: usize,
    pub log_bytes: u64,
    /// How much of that log each host has.
    pub held_bytes: BTreeMap<HostId, u64>,
    /// The host that its guest was migrating to, and may be running on.
    pub bound_for: Option<HostId>,
    /// The hosts that would not serve it yet, because their daemons have crashed on it.
    pub held_back_by: BTreeSet<HostId>,
}

/// A host that can take disks.
#[derive(Clone, Debug)]
pub struct Candidate {
    pub host: HostId,
    /// The size of the log of each disk that it has.
    pub log_bytes: Vec<u64>,
    /// What its flash can take before writers are slowed. Failed flash has no room.
    pub room_bytes: u64,
}

/// Gives every disk a host, unless there is no candidate.
///
/// The largest disks choose first. Each takes the host with the least load, among those with room for
/// it if there are any. A host that lacks the disk's log counts as busier by one more such arrival.
/// One that would have too many disks comes after those, and one that holds the disk back comes last.
pub fn place(orphans: &[Orphan], candidates: &[Candidate]) -> BTreeMap<DiskId, HostId> {
    let settled = candidates.iter().flat_map(|host| host.log_bytes.iter().copied());
    let logs: Vec<_> = settled.chain(orphans.iter().map(|disk| disk.log_bytes)).collect();
    let mean_bytes =
        (logs.iter().sum::<u64>() as f64 / logs.len() as f64).max(LEAST_MEAN_LOG_BYTES);
    let load = |log_bytes: u64| 1.0 + log_bytes as f64 / mean_bytes;
    let start = |it: &Candidate| Target {
        host: it.host,
        load: it.log_bytes.iter().copied().map(load).sum(),
        room_bytes: it.room_bytes,
        disks: it.log_bytes.len(),
    };
    let mut targets: Vec<_> = candidates.iter().map(start).collect();

    let mut order: Vec<_> = orphans.iter().collect();
    order.sort_by_key(|it| (it.bound_for.is_none(), std::cmp::Reverse(it.log_bytes), it.disk));
    let choose = |disk: &Orphan| {
        let arrival = ARRIVAL_FACTOR * (load(disk.log_bytes) + (disk.count - 1) as f64);
        let lacks_bytes =
            |host| disk.log_bytes.saturating_sub(disk.held_bytes.get(&host).copied().unwrap_or(0));
        let rank = |it: &Target| {
            let lacked = lacks_bytes(it.host) as f64 / disk.log_bytes.max(1) as f64;
            let is_full = it.room_bytes <= lacks_bytes(it.host);
            let would_wait = disk.held_back_by.contains(&it.host);
            (
                disk.bound_for != Some(it.host),
                would_wait,
                it.disks + disk.count > MOST_DISKS_ON_HOST,
                is_full,
                it.load + arrival * lacked,
                it.host,
            )
        };
        let best = targets
            .iter_mut()
            .min_by(|a, b| rank(a).partial_cmp(&rank(b)).expect("loads are numbers"))?;
        best.load += arrival;
        best.disks += disk.count;
        best.room_bytes = best.room_bytes.saturating_sub(lacks_bytes(best.host));
        Some((disk.disk, best.host))
    };
    order.into_iter().filter_map(choose).collect()
}

/// A candidate, with the disks that it has been given so far.
struct Target {
    host: HostId,
    load: f64,
    room_bytes: u64,
    disks: usize,
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1 << 30;

    fn name(host: u64) -> HostId {
        format!("h{host}").parse().unwrap()
    }

    /// Hosts h0, h1 and so on, with these numbers of disks of 1 GB.
    fn hosts(disks: &[usize]) -> Vec<Candidate> {
        let host = |(host, disks): (u64, &usize)| Candidate {
            host: name(host),
            log_bytes: vec![GB; *disks],
            room_bytes: 1000 * GB,
        };
        (0..).zip(disks).map(host).collect()
    }

    fn orphan(disk: u64, log_bytes: u64, holder: u64) -> Orphan {
        let held_bytes = [(name(holder), log_bytes)].into();
        let (bound_for, held_back_by) = Default::default();
        Orphan { disk: DiskId(disk), count: 1, log_bytes, held_bytes, bound_for, held_back_by }
    }

    fn counts(orphans: &[Orphan], hosts: &[Candidate]) -> Vec<usize> {
        let places = place(orphans, hosts);
        assert_eq!(places.len(), orphans.len());
        hosts.iter().map(|it| places.values().filter(|to| **to == it.host).count()).collect()
    }

    #[test]
    fn among_hosts_of_about_equal_load_each_disk_goes_to_its_data() {
        let orphans: Vec<_> = (0..3).map(|disk| orphan(disk, GB, 2 - disk)).collect();
        let places = place(&orphans, &hosts(&[20, 21, 22, 20]));
        assert!(places.into_values().eq([2, 1, 0].map(name)));
    }

    #[test]
    fn neither_the_host_with_all_the_data_nor_an_empty_one_gets_all_the_disks() {
        let orphans: Vec<_> = (0..21).map(|disk| orphan(disk, GB, 0)).collect();
        assert_eq!(counts(&orphans, &hosts(&[20, 20, 20, 20])), [6, 5, 5, 5]);
        assert_eq!(counts(&orphans, &hosts(&[20, 20, 20, 0])), [5, 4, 4, 8]);
    }

    #[test]
    fn a_much_busier_host_gets_nothing_although_it_has_the_data() {
        let orphans: Vec<_> = (0..4).map(|disk| orphan(disk, GB, 0)).collect();
        assert_eq!(counts(&orphans, &hosts(&[60, 20, 20])), [0, 2, 2]);
    }

    #[test]
    fn one_heavy_disk_is_balanced_by_many_light_ones() {
        let orphans: Vec<_> =
            (0..7).map(|it| orphan(it, if it == 6 { 20 * GB } else { 0 }, 0)).collect();
        assert_eq!(counts(&orphans, &hosts(&[5, 5])), [1, 6]);
    }

    #[test]
    fn a_host_without_room_is_the_last_resort() {
        let orphans: Vec<_> = (0..4).map(|disk| orphan(disk, GB, 9)).collect();
        let mut hosts = hosts(&[0, 0, 50]);
        (hosts[0].room_bytes, hosts[1].room_bytes) = (0, GB + 1);
        assert_eq!(counts(&orphans, &hosts), [0, 1, 3]);
        assert_eq!(counts(&orphans, &hosts[..1]), [4]);
        assert!(place(&orphans, &[]).is_empty());
    }

    #[test]
    fn a_host_gets_more_disks_than_it_may_have_only_if_no_other_can_take_them() {
        let orphans: Vec<_> = (0..5).map(|disk| orphan(disk, GB, 0)).collect();
        let mut hosts = hosts(&[MOST_DISKS_ON_HOST - 2, 1000]);
        hosts[0].log_bytes.fill(0);
        assert_eq!(counts(&orphans, &hosts), [2, 3]);
        assert_eq!(counts(&orphans, &hosts[..1]), [5]);
    }

    #[test]
    fn a_host_that_holds_a_disk_back_comes_after_a_busy_and_full_one() {
        let orphans = [Orphan { held_back_by: [name(0)].into(), ..orphan(1, GB, 0) }];
        let mut hosts = hosts(&[0, 90]);
        hosts[1].room_bytes = 0;
        assert_eq!(counts(&orphans, &hosts), [0, 1]);
        assert_eq!(counts(&orphans, &hosts[..1]), [1]);
    }

    #[test]
    fn a_disk_that_was_migrating_goes_to_its_destination_if_that_is_a_candidate() {
        let bound_for = |host| [Orphan { bound_for: Some(name(host)), ..orphan(1, GB, 0) }];
        assert_eq!(counts(&bound_for(1), &hosts(&[0, 90])), [0, 1]);
        assert_eq!(counts(&bound_for(7), &hosts(&[0, 90])), [1, 0]);
    }
}
