//! Whether a host is silent. `host failover` and the libvirt hook share this test.
//!
//! No data rests on it, since a takeover shuts the old owner out. A wrong verdict stops running guests.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use tandem_log::HostId;
use tandem_protocol::{Witness, domain_key};
use tandem_registry::{Fleet, Member};
use tokio::time::{Instant, sleep_until, timeout};

use super::{Operator, POLL};
use crate::error::Result;

/// How long a host must answer nobody. A busy machine can stall for a good part of a second.
const SILENCE: Duration = Duration::from_secs(1);
/// How long a witness has to answer. It waits 250 ms of that for the other host.
pub(super) const WITNESS_TIMEOUT: Duration = Duration::from_millis(750);
/// As many as a host can have partners.
const MOST_WITNESSES: usize = 24;
/// A fault domain is silent if this many of its hosts are, those with a lease being asked first.
const ASKED_IN_A_DOMAIN: usize = 3;
/// Hosts whose leases lapse within this many seconds have fallen silent together.
const TOGETHER_SECONDS: u64 = 60;

pub(super) type Witnesses = BTreeMap<HostId, Witness>;

/// What came of listening for a host.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// It has answered this asker.
    HeardBy(String),
    /// Only etcd hears it.
    RenewsLease,
    /// Nobody hears it, but too few fault domains say so.
    TooFewWitnesses,
    Silent,
}

impl Operator {
    /// Listens for `host` for a second, or until somebody hears it.
    pub(super) async fn judge_silence(&self, host: HostId, fleet: &Fleet) -> Result<Verdict> {
        let began = Instant::now();
        let by_partners = async {
            loop {
                let (asked, peers) = (Instant::now(), choose_witnesses(host, fleet));
                let witnesses = self.ask_witnesses(peers, Some(host), WITNESS_TIMEOUT).await;
                if let Some((peer, _)) = witnesses.iter().find(|(_, it)| it.hears_host) {
                    return Verdict::HeardBy(peer.to_string());
                } else if began.elapsed() < SILENCE {
                    sleep_until(asked + POLL).await;
                } else if are_enough(&witnesses, host, fleet) {
                    return Verdict::Silent;
                } else {
                    return Verdict::TooFewWitnesses;
                }
            }
        };
        let answer = async { self.ask_witnesses([host], None, 2 * SILENCE).await.remove(&host) };
        let verdict = tokio::select! {
            Some(own) = answer => match own.is_isolated {
                // Its guests can write nothing, so it has given its disks up.
                true => return Ok(Verdict::Silent),
                false => Verdict::HeardBy("this command".into()),
            },
            verdict = by_partners => verdict,
        };
        let renews = !matches!(verdict, Verdict::HeardBy(_))
            && self.with_retries(|| self.registry.has_just_renewed(host)).await?;
        Ok(if renews { Verdict::RenewsLease } else { verdict })
    }

    /// The other fault domains that have fallen silent together with `host`. If there are any, the fault
    /// may be in the network, and the asker on its wrong side.
    pub(super) async fn domains_silent_with(&self, host: HostId, fleet: &Fleet) -> Vec<String> {
        let domains = other_domains(host, fleet).into_values();
        let asked = domains.flat_map(|hosts| hosts.into_iter().take(ASKED_IN_A_DOMAIN));
        silent_together(host, fleet, &self.ask_witnesses(asked, None, 2 * SILENCE).await)
    }

    /// Asks each of `hosts` what it has, and whether it hears `about`. Without that, none has to wait.
    pub(super) async fn ask_witnesses(
        &self,
        hosts: impl IntoIterator<Item = HostId>,
        about: Option<HostId>,
        limit: Duration,
    ) -> Witnesses {
        let ask = async |host| {
            let about = about.unwrap_or(host);
            let asking = async { self.client(host).await.ok()?.witness(about).await.ok() };
            Some((host, timeout(limit, asking).await.ok()??))
        };
        join_all(hosts.into_iter().map(ask)).await.into_iter().flatten().collect()
    }
}

pub(super) fn is_in_service(member: &Member) -> bool {
    !member.record.evacuating && !member.record.is_retired()
}

/// The hosts in service of each fault domain but that of `host`, those with a lease first.
fn other_domains(host: HostId, fleet: &Fleet) -> BTreeMap<String, Vec<HostId>> {
    let mut domains = BTreeMap::<_, Vec<_>>::new();
    for (other, member) in fleet.iter().filter(|(_, it)| is_in_service(it)) {
        domains.entry(domain_key(&member.record.domain)).or_default().push(*other);
    }
    fleet.get(&host).map(|own| domains.remove(&domain_key(&own.record.domain)));
    domains.values_mut().for_each(|hosts| hosts.sort_by_key(|it| !fleet[it].live));
    domains
}

/// One host of each other domain in turn, and then any host.
fn choose_witnesses(host: HostId, fleet: &Fleet) -> Vec<HostId> {
    let domains = other_domains(host, fleet).into_values();
    let turns: BTreeMap<_, _> = domains.flat_map(|hosts| hosts.into_iter().zip(0..)).collect();
    let mut live = Vec::from_iter(fleet.keys().copied().filter(|it| *it != host && fleet[it].live));
    live.sort_by_key(|it| turns.get(it).copied().unwrap_or(usize::MAX));
    live.truncate(MOST_WITNESSES);
    live
}

/// It takes the word of two other fault domains, or of as many as there are, and of one host at least.
fn are_enough(witnesses: &Witnesses, host: HostId, fleet: &Fleet) -> bool {
    let ready = BTreeSet::from_iter(witnesses.iter().filter(|(_, it)| it.ready).map(|it| it.0));
    let domains = other_domains(host, fleet);
    let speaking = domains.values().filter(|hosts| hosts.iter().any(|it| ready.contains(it)));
    !ready.is_empty() && speaking.count() >= domains.len().min(2)
}

fn silent_together(host: HostId, fleet: &Fleet, answers: &Witnesses) -> Vec<String> {
    let left_earlier = |other: &HostId| {
        answers.values().any(|witness| {
            let lapsed = |host| witness.lapsed_seconds.get(host).copied().unwrap_or(0);
            lapsed(other).saturating_sub(lapsed(&host)) > TOGETHER_SECONDS
        })
    };
    let mut domains = other_domains(host, fleet);
    domains.retain(|_, hosts| {
        !hosts.iter().any(|it| answers.contains_key(it)) && !hosts.iter().all(left_earlier)
    });
    domains.into_keys().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(number: usize) -> HostId {
        format!("h{number}").parse().unwrap()
    }

    /// Hosts h0, h1 and so on, in the domains that these letters name.
    fn fleet(domains: &str) -> Fleet {
        let member = |domain| {
            let record = serde_json::json!({
                "domain": domain, "flash": 1, "peer": "", "admin": "", "evacuating": false, "retired": [],
            });
            Member { record: serde_json::from_value(record).unwrap(), live: true }
        };
        (0..).map(host).zip(domains.chars().map(member)).collect()
    }

    fn answers(hosts: &[usize]) -> Witnesses {
        hosts.iter().map(|it| (host(*it), Witness { ready: true, ..Witness::default() })).collect()
    }

    #[test]
    fn it_takes_two_other_domains_or_all_that_there_are() {
        let enough = |domains, hosts| are_enough(&answers(hosts), host(0), &fleet(domains));
        assert!(enough("aabbcd", &[2, 4]) && !enough("aabbcd", &[1, 2, 3]));
        assert!(enough("aabb", &[2]) && !enough("aabb", &[1]));
        assert!(enough("aa", &[1]) && !enough("aa", &[]));
    }

    #[test]
    fn a_host_that_is_starting_is_no_witness_and_one_in_maintenance_is_not_needed() {
        let (mut fleet, mut witnesses) = (fleet("abc"), answers(&[1]));
        witnesses.insert(host(2), Witness::default());
        assert!(!are_enough(&witnesses, host(0), &fleet));
        fleet.get_mut(&host(2)).unwrap().record.evacuating = true;
        assert!(are_enough(&witnesses, host(0), &fleet));
    }

    #[test]
    fn a_large_fleet_is_asked_in_every_domain_but_not_at_every_host() {
        let fleet = fleet(&["a", "b", "c", "d"].map(|it| it.repeat(100)).concat());
        let chosen = choose_witnesses(host(0), &fleet);
        let count = |domain| chosen.iter().filter(|it| fleet[it].record.domain == domain).count();
        assert_eq!(["a", "b", "c", "d"].map(count), [0, 8, 8, 8]);
    }

    #[test]
    fn a_domain_counts_as_silent_too_unless_it_fell_silent_long_before() {
        let (fleet, mut witnesses) = (fleet("abbcd"), answers(&[1, 3]));
        assert_eq!(silent_together(host(0), &fleet, &witnesses), ["d"]);
        for (own_lapse, is_together) in [(0, false), (3590, true)] {
            let lapses = [(host(4), 3600), (host(0), own_lapse)];
            witnesses.get_mut(&host(1)).unwrap().lapsed_seconds = lapses.into();
            assert_eq!(!silent_together(host(0), &fleet, &witnesses).is_empty(), is_together);
        }
    }
}
