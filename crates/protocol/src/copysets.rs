//! The fixed sets of hosts on which disks with three copies are placed.
//!
//! Data is lost when all three of its hosts lose their flash together. The fewer different threes hold
//! any data, the less likely a power cut is to ruin one. This is only a preference, and no promise rests on it.

use std::collections::{BTreeMap, BTreeSet};

use tandem_log::HostId;

use crate::HostInfo;
use crate::fleet::scatter;

/// Three copies and a standby.
const HOSTS_IN_A_SET: usize = 4;
/// How many sets a host is in. More would share a repair among more hosts, and raise the chance of a loss.
const SETS_OF_A_HOST: u64 = 4;

/// The other hosts of each set that `me` is in. Each of several rounds shuffles the fleet, and deals it into
/// sets whose hosts differ in fault domain. Every host deals alike, whoever is down.
pub fn sets_of(me: HostId, hosts: &BTreeMap<HostId, HostInfo>) -> Vec<Vec<HostId>> {
    let mut fleet = Vec::from_iter(hosts.values().filter(|it| !it.retired.contains(&it.flash)));
    let size = BTreeSet::from_iter(fleet.iter().map(|it| &it.domain)).len().min(HOSTS_IN_A_SET);
    let deal = |round| {
        fleet.sort_by_cached_key(|it| scatter(it.host, round));
        let mut unfinished = Vec::<Vec<&HostInfo>>::new();
        for &host in &fleet {
            let fits = |set: &Vec<&HostInfo>| set.iter().all(|it| it.domain != host.domain);
            let place = unfinished.iter().position(fits).unwrap_or(unfinished.len());
            unfinished.resize(unfinished.len().max(place + 1), Vec::new());
            unfinished[place].push(host);
            if unfinished[place].len() == size {
                let set = unfinished.remove(place).into_iter().map(|it| it.host);
                let others = Vec::from_iter(set.filter(|it| *it != me));
                if others.len() < size {
                    return Some(others);
                }
            }
        }
        None
    };
    (1..=SETS_OF_A_HOST).filter_map(deal).collect()
}

#[cfg(test)]
mod tests {
    use tandem_log::FlashId;

    use super::*;

    #[test]
    fn hosts_agree_on_their_sets_and_no_set_has_a_fault_domain_twice() {
        for (count, racks) in [(240, 12), (500, 25), (30, 3)] {
            let info = |number| HostInfo {
                host: format!("h{number}").parse().unwrap(),
                domain: format!("rack{}", number % racks),
                flash: FlashId(1),
                live: true,
                evacuating: false,
                retired: Vec::new(),
            };
            let hosts = BTreeMap::from_iter((0..count).map(info).map(|it| (it.host, it)));
            let mut namings = BTreeMap::<BTreeSet<HostId>, usize>::new();
            for &me in hosts.keys() {
                let sets = sets_of(me, &hosts);
                assert!(sets.len() >= 2);
                for others in sets {
                    *namings.entry(others.into_iter().chain([me]).collect()).or_default() += 1;
                }
            }
            for (set, times) in namings {
                let domains = BTreeSet::from_iter(set.iter().map(|it| &hosts[it].domain));
                assert_eq!((domains.len(), times % set.len()), (racks.min(HOSTS_IN_A_SET), 0));
            }
        }
    }
}
