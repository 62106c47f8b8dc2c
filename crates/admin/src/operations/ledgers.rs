//! Asking the hosts' ledgers whether etcd is to be believed.
//!
//! A restored etcd looks sound until a host that knows better has reached it, and has halted it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tandem_log::HostId;
use tandem_protocol::Era;
use tandem_protocol::recovery::{
    Facts, HostFacts, HostLedger, LedgerHealth, Options, RegistryFacts,
};
use tandem_registry::{Disk, Fleet};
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

    /// Comes first in a command that could succeed on etcd's word alone. It fails if the first of the disk's hosts
    /// to answer knows a later entry than etcd. Returns whether any has answered.
    pub(crate) async fn check_with_its_hosts(&self, name: &str) -> Result<bool> {
        let found = self.entry(name).await?;
        let hosts = BTreeSet::from_iter(found.hosts());
        let mut answers =
            FuturesUnordered::from_iter(hosts.into_iter().map(|it| self.ledger_of(it)));
        while let Some(answer) = answers.next().await {
            let mut records = answer.iter().flat_map(|it| &it.ledger.records);
            let Some(known) = records.find(|it| it.entry.spec.id == found.spec.id) else {
                continue;
            };
            let Disk { entry, revision } = self.disk(name).await?;
            let entries = [(found.spec.id, (revision, entry))].into();
            // The verdict reads every entry, so it is spared unless this one gives cause.
            if (RegistryFacts { entries, ..Default::default() }).is_behind(known, self.era().await?)
            {
                self.compare_with(answer).await?;
            }
            return Ok(true);
        }
        Ok(false)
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

/// Puts a URI back wherever a host has given the digest of the one in etcd. Any other digest stays, and
/// differs from etcd's URI just as the host's own does.
fn with_uris(mut host: HostFacts, registry: &RegistryFacts) -> HostFacts {
    for spec in host.ledger.records.iter_mut().map(|it| &mut it.entry.spec) {
        if let Some((_, stored)) = registry.entries.get(&spec.id)
            && spec.volume.uri == digest_of_uri(&stored.spec.volume.uri)
        {
            spec.volume.uri.clone_from(&stored.spec.volume.uri);
        }
    }
    host
}
