//! Asking the hosts' ledgers whether etcd is to be believed.
//!
//! A restored etcd looks sound until a host that knows better has reached it, and has halted it.

use std::collections::{BTreeMap, BTreeSet};
use std::slice;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::{join_all, try_join_all};
use futures_util::stream::FuturesUnordered;
use tandem_log::{DiskId, HostId};
use tandem_protocol::recovery::{
    Facts, HostFacts, HostLedger, LedgerHealth, Options, RegistryFacts,
};
use tandem_protocol::{Entry, Era, LedgerRecord};
use tandem_registry::Fleet;
use tandem_tls::{Credentials, Role};
use tokio::time::{sleep, timeout};

use super::Operator;
use crate::Error;
use crate::api::digest_of_uri;
use crate::error::Result;

/// How long a host has to give its ledger, before it counts as silent for one round.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(5);
pub(super) const PAUSE: Duration = Duration::from_secs(1);

impl Operator {
    /// Returns once the ledgers show that etcd has lost nothing.
    pub(super) async fn confirm_by_ledgers(&self) -> Result<()> {
        self.note("the hosts have not given their ledgers");
        loop {
            match self.try_to_confirm_by_ledgers().await {
                Err(why @ Error::EtcdUnconfirmed(_)) => self.note(why),
                result => return result,
            }
            sleep(PAUSE).await;
        }
    }

    /// Fails if the first of the disk's hosts to answer knows a later entry than etcd. Returns whether any has answered.
    pub(super) async fn check_with_its_hosts(&self, found: &Entry) -> Result<bool> {
        let hosts = BTreeSet::from_iter(found.hosts());
        let mut answers =
            FuturesUnordered::from_iter(hosts.into_iter().map(|it| self.ledger_of(it)));
        while let Some(answer) = answers.next().await {
            let mut records = answer.iter().flat_map(|it| &it.ledger.records);
            if records.any(|it| it.entry.spec.id == found.spec.id) {
                return self.check_answers(slice::from_ref(found), answer).await.map(|()| true);
            }
        }
        Ok(false)
    }

    /// Comes first in `disk set`. An attached disk's settings are known to its own hosts, and a detached one's may
    /// be in any two ledgers.
    pub(crate) async fn check_settings(&self, disks: &[Entry]) -> Result<()> {
        let fleet = self.with_retries(|| self.registry.fleet()).await?;
        let own = BTreeSet::from_iter(disks.iter().flat_map(Entry::hosts));
        let own_hosts_will_do = disks.iter().all(|it| it.attachment.is_some())
            && own.iter().all(|host| is_live(&fleet, host));
        if own_hosts_will_do {
            let heard = self.check_with(&own, disks, &fleet).await?;
            let knows = |host, disk| heard.get(&host).is_some_and(|it| it.contains(disk));
            if disks.iter().all(|it| it.hosts().all(|host| knows(host, &it.spec.id))) {
                return Ok(());
            }
        }
        self.check_with_every_host(disks).await
    }

    /// Fails if any host that answers knows a later entry of one of these disks than etcd. Silent hosts are waited
    /// for only if no host that answers has reached this etcd, since a large fleet always has some.
    pub(super) async fn check_with_every_host(&self, disks: &[Entry]) -> Result<()> {
        let fleet = self.with_retries(|| self.registry.fleet()).await?;
        let hosts = self.fault_domains(&fleet).into_keys().collect();
        let heard = self.check_with(&hosts, disks, &fleet).await?;
        if !heard.keys().any(|host| is_live(&fleet, host)) {
            self.confirm_by_ledgers().await?;
        }
        Ok(())
    }

    /// Asks each of `hosts` once about disks of these names. Returns those that have answered, and which they know.
    async fn check_with(
        &self,
        hosts: &BTreeSet<HostId>,
        disks: &[Entry],
        fleet: &Fleet,
    ) -> Result<BTreeMap<HostId, BTreeSet<DiskId>>> {
        self.note("the hosts have not given their ledgers");
        let left = self.deadline.get().map(|it| it.saturating_duration_since(Instant::now()));
        let longest = left.map_or(LEDGER_TIMEOUT, |it| LEDGER_TIMEOUT.min(it / 4));
        // An etcd that no host has reached shows them all as down.
        let shows_who_is_down = fleet.values().any(|it| it.live);
        let ask = async |host: &HostId| {
            let is_down = shows_who_is_down && !is_live(fleet, host);
            let limit = if is_down { self.time_limit.get() } else { longest };
            let mut answer = timeout(limit, self.ledger_of(*host)).await.ok()??;
            answer.ledger.records.retain(|it| is_about(disks, it));
            let known = answer.ledger.records.iter().map(|it| it.entry.spec.id).collect();
            Some(((*host, known), answer))
        };
        let answers = join_all(hosts.iter().map(ask)).await;
        let (heard, answers): (_, Vec<_>) = answers.into_iter().flatten().unzip();
        self.check_answers(disks, answers).await.map(|()| heard)
    }

    /// Fails if one of the answers has a later entry of one of these disks than etcd has now.
    async fn check_answers(
        &self,
        disks: &[Entry],
        answers: impl IntoIterator<Item = HostFacts>,
    ) -> Result<()> {
        let now = try_join_all(disks.iter().map(|it| self.disk(&it.spec.name))).await?;
        let entries = now.into_iter().map(|it| (it.entry.spec.id, (it.revision, it.entry)));
        let registry = RegistryFacts { entries: entries.collect(), ..Default::default() };
        let (era, answers) = (self.era().await?, Vec::from_iter(answers));
        let gives_cause = answers
            .iter()
            .flat_map(|it| &it.ledger.records)
            .any(|known| is_about(disks, known) && registry.is_behind(known, era));
        // The verdict reads every entry, so it is spared unless one of these gives cause.
        if gives_cause {
            self.compare_with(answers).await?;
        }
        Ok(())
    }

    /// Asks each host once. A write that is only on flash is known to ledgers in two fault domains, so
    /// the hosts of one domain may be silent.
    pub(super) async fn try_to_confirm_by_ledgers(&self) -> Result<()> {
        let domains = self.fault_domains(&self.with_retries(|| self.registry.fleet()).await?);
        let answers = join_all(domains.keys().map(|host| self.ledger_of(*host))).await;
        let heard = self.compare_with(answers.into_iter().flatten()).await?;
        let silent: Vec<_> = domains.keys().filter(|host| !heard.contains(host)).collect();
        if silent.iter().map(|host| &domains[host]).collect::<BTreeSet<_>>().len() <= 1 {
            return Ok(());
        }
        let names: Vec<_> = silent.iter().map(|host| host.as_str()).collect();
        Err(Error::EtcdUnconfirmed(names.join(", ")))
    }

    /// Fails if etcd has lost anything that one of these hosts has. Returns those whose ledgers are evidence:
    /// one that is unreadable or another cluster's says nothing of what its host has known.
    pub(super) async fn compare_with(
        &self,
        answers: impl IntoIterator<Item = HostFacts>,
    ) -> Result<BTreeSet<HostId>> {
        let registry = self.believe(|| self.registry.facts()).await?;
        let answers = answers.into_iter().map(|it| with_uris(it, &registry));
        let hosts = answers.map(|it| (it.ledger.identity.host, Ok(it))).collect();
        let era = self.era().await?;
        let facts = Facts { hosts, registry, ..Facts::default() };
        let options = Options::default();
        let is_ahead =
            |it: &&HostLedger| it.records.iter().any(|it| facts.registry.is_behind(it, era));
        if let Some(ahead) = facts.own_ledgers(&options).find(is_ahead) {
            return Err(Error::EtcdBehind(ahead.identity.host));
        }
        let readable =
            facts.own_ledgers(&options).filter(|it| it.health != LedgerHealth::Unreadable);
        Ok(readable.map(|it| it.identity.host).collect())
    }

    pub(super) async fn ledger_of(&self, host: HostId) -> Option<HostFacts> {
        let asking = async {
            let client = self.client(host).await.ok()?;
            match self.credentials.as_ref().map(Credentials::role) {
                Some(Role::Host(_)) => client.known_entries().await.ok(),
                _ => client.ledger(Era(0), &[]).await.ok(),
            }
        };
        let answer = timeout(LEDGER_TIMEOUT, asking).await.ok()??;
        let fleet = answer.fleet.iter().map(|(host, record)| (*host, record.history())).collect();
        Some(HostFacts { ledger: answer.ledger, fleet })
    }

    /// Every host that is not retired. One that only the config names may have joined after a snapshot.
    pub(super) fn fault_domains(&self, fleet: &Fleet) -> BTreeMap<HostId, String> {
        let listed = self.config.hosts.iter();
        let mut domains: BTreeMap<_, _> = listed
            .map(|(host, it)| (*host, it.domain.clone().unwrap_or_else(|| host.to_string())))
            .collect();
        for (host, member) in fleet {
            match member.record.is_retired() {
                true => domains.remove(host),
                false => domains.insert(*host, member.record.domain.clone()),
            };
        }
        domains
    }
}

/// A disk may have been removed since a snapshot, and another made under its name.
fn is_about(disks: &[Entry], record: &LedgerRecord) -> bool {
    let spec = &record.entry.spec;
    disks.iter().any(|it| it.spec.id == spec.id || it.spec.name == spec.name)
}

fn is_live(fleet: &Fleet, host: &HostId) -> bool {
    fleet.get(host).is_some_and(|it| it.live)
}

/// Puts a URI back wherever a host has given the digest of the one in etcd, with or without its password.
/// Any other digest stays, and differs from etcd's URI just as the host's own does.
fn with_uris(mut host: HostFacts, registry: &RegistryFacts) -> HostFacts {
    for spec in host.ledger.records.iter_mut().map(|it| &mut it.entry.spec) {
        if let Some((_, stored)) = registry.entries.get(&spec.id)
            && let volume = &stored.spec.volume
            && [volume, &volume.with_encrypted_password("")]
                .map(|it| digest_of_uri(&it.uri))
                .contains(&spec.volume.uri)
        {
            spec.volume.uri.clone_from(&volume.uri);
        }
    }
    host
}
