//! Asking the hosts' ledgers whether etcd is to be believed.
//!
//! A restored etcd looks sound until a host that knows better has reached it, and has halted it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use tandem_log::HostId;
use tandem_protocol::Era;
use tandem_protocol::recovery::{HostLedger, LedgerHealth};
use tokio::time::{sleep, timeout};

use super::Operator;
use crate::Error;
use crate::error::Result;

/// How long a host has to give its ledger, before it counts as silent for one round.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_secs(1);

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

    /// Asks each host once. A write that is only on flash is known to ledgers in two fault domains, so
    /// the hosts of one domain may be silent.
    pub(super) async fn try_to_confirm_by_ledgers(&self) -> Result<()> {
        let domains = self.fault_domains().await?;
        let answers = join_all(domains.keys().map(|host| self.ledger_of(*host))).await;
        let mut ledgers: Vec<_> = answers.into_iter().flatten().collect();
        self.compare_with(&ledgers).await?;

        ledgers.retain(|it| it.health != LedgerHealth::Unreadable);
        let is_silent = |host: &&HostId| !ledgers.iter().any(|it| it.identity.host == **host);
        let silent: Vec<_> = domains.keys().filter(is_silent).collect();
        if silent.iter().map(|host| &domains[host]).collect::<BTreeSet<_>>().len() <= 1 {
            return Ok(());
        }
        let names: Vec<_> = silent.iter().map(|host| host.as_str()).collect();
        Err(Error::EtcdUnconfirmed(names.join(", ")))
    }

    /// Fails if etcd has lost anything that one of `ledgers` has.
    pub(super) async fn compare_with(&self, ledgers: &[HostLedger]) -> Result<()> {
        let registry = self.believe(|| self.registry.facts()).await?;
        let era = self.era().await?;
        let is_ahead = |it: &&HostLedger| it.records.iter().any(|it| registry.is_behind(it, era));
        ledgers.iter().find(is_ahead).map_or(Ok(()), |it| Err(Error::EtcdBehind(it.identity.host)))
    }

    pub(super) async fn ledger_of(&self, host: HostId) -> Option<HostLedger> {
        let asking = async { self.client(host).await.ok()?.ledger(Era(0), &[]).await.ok() };
        Some(timeout(LEDGER_TIMEOUT, asking).await.ok()??.ledger)
    }

    /// Every host that is not retired. One that only the config names may have joined after a snapshot.
    async fn fault_domains(&self) -> Result<BTreeMap<HostId, String>> {
        let listed = self.config.hosts.iter();
        let mut domains: BTreeMap<_, _> = listed
            .map(|(host, it)| (*host, it.domain.clone().unwrap_or_else(|| host.to_string())))
            .collect();
        for (host, member) in self.with_retries(|| self.registry.fleet()).await? {
            match member.record.is_retired() {
                true => domains.remove(&host),
                false => domains.insert(host, member.record.domain),
            };
        }
        Ok(domains)
    }
}
