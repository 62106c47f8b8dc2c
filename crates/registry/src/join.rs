//! Joining the fleet under a name that no other running daemon has.
//!
//! A run of a daemon takes its host's name in one transaction, which writes the host's record, the
//! key `runs/HOST` and the leased key `fleet/live/HOST`. It may do so when nobody holds the lease,
//! or when the holder is provably dead. From then on etcd refuses the compare-and-swaps of every
//! other run.
//!
//! An etcd that was emptied or restored names no run or an earlier one, and its revisions say
//! nothing about which run came first. So a run knows that it was displaced only if `replaced/HOST`
//! names it. In any other case it joins again, by the same rule as at its start.

use std::net::SocketAddr;
use std::time::Duration;

use etcd_client::{Compare, CompareOp, KeyValue, PutOptions, Txn, TxnOp};
use serde::{Deserialize, Serialize};
use tandem_log::HostId;
use tandem_protocol::{Incarnation, Revision};
use tokio::time::{Instant, sleep};

use crate::disks::unchanged;
use crate::format::format_in;
use crate::keys::{decode, encode, reads_of};
use crate::link::{REFUSED_PAUSE, RETRY_PAUSE};
use crate::{Error, HostRecord, Registry, Result};

/// etcd rounds a lease's remaining time down to whole seconds. The rest allows for clocks' rates.
const TTL_UNCERTAINTY: Duration = Duration::from_millis(1500);
/// A member that is losing the leadership reports every lease as all but endless.
const LONGEST_REAL_TTL: Duration = Duration::from_secs(3600);

/// One run of a host's daemon.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// New at every start.
    pub incarnation: Incarnation,
    /// The port that it listens on until it exits, if it can tell which kernel that belongs to.
    pub port: Option<BoundPort>,
}

/// A listening port of one running kernel. Only one process can hold it at a time, so a run that
/// holds the same port as an earlier run knows that the earlier one has exited.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BoundPort {
    /// The kernel's random number for this boot.
    pub boot_id: String,
    /// The inode of the network namespace.
    pub network_namespace: u64,
    /// The address that is bound.
    pub address: SocketAddr,
}

impl Run {
    fn may_replace_at_once(&self, holder: &Self) -> bool {
        // A run meets itself when a transaction that timed out has landed.
        self.incarnation == holder.incarnation || (self.port.is_some() && self.port == holder.port)
    }

    pub(crate) fn is_named_by(&self, pair: Option<&KeyValue>) -> bool {
        pair.is_some_and(|pair| pair.value() == encode(self))
    }
}

/// What a client remembers of having joined.
#[derive(Clone)]
pub(crate) struct Registration {
    pub host: HostId,
    pub record: HostRecord,
    pub run: Run,
    /// The lease that it took last.
    pub lease: i64,
}

impl Registration {
    /// Holds while this run has the host's name.
    pub fn is_latest(&self, registry: &Registry) -> Compare {
        Compare::value(registry.keys().run(self.host), CompareOp::Equal, encode(&self.run))
    }

    /// Fails unless `latest`, which is the host's key under `runs/`, names this run. `replaced` is
    /// its key under `replaced/`.
    pub fn check(
        &self,
        registry: &Registry,
        latest: Option<&KeyValue>,
        replaced: Option<&KeyValue>,
    ) -> Result<()> {
        if self.run.is_named_by(latest) {
            return Ok(());
        }
        registry.registration_in_doubt().notify_one();
        Err(match self.run.is_named_by(replaced) {
            true => Error::Displaced(self.host),
            false => Error::Unavailable("it has forgotten this run, which must join again".into()),
        })
    }
}

/// Tells a lease that is being renewed from one that is running out.
#[derive(Default)]
struct ExpiryBound {
    /// The lease and the leader's term. A new leader extends every lease, with no renewal.
    subject: (i64, u64),
    /// When the lease ends at the latest, unless it is renewed.
    expires_by: Option<Instant>,
}

impl ExpiryBound {
    /// Takes in a reading of `ttl` that etcd made at some time in `asked`.
    fn shows_renewal(
        &mut self,
        subject: (i64, u64),
        ttl: Duration,
        asked: std::ops::Range<Instant>,
    ) -> bool {
        if std::mem::replace(&mut self.subject, subject) != subject {
            self.expires_by = None;
        }
        if ttl.is_zero() || ttl > LONGEST_REAL_TTL {
            return false;
        }
        asked.start + ttl > *self.expires_by.get_or_insert(asked.end + ttl + TTL_UNCERTAINTY)
    }
}

enum Attempt {
    Joined {
        format: u16,
    },
    /// A key changed between the reading and the transaction.
    Raced,
    /// Another run holds the name under this lease, and may be alive.
    Held {
        lease: i64,
        peer: String,
    },
}

impl Registry {
    /// Takes the name `host` for `run`, and records that it has started as `fresh` describes,
    /// keeping what the operator has said of it. This client's compare-and-swaps are then made for
    /// that run. Returns the cluster's format.
    ///
    /// It waits for etcd however long that takes, and for an earlier run's lease to lapse. It
    /// refuses, having changed nothing, if that lease is being renewed, if the flash was retired, if
    /// the cluster has a later format than the host's release, or if its flash has another sector size.
    pub async fn join(&self, host: HostId, fresh: &HostRecord, run: &Run) -> Result<u16> {
        let mut bound = ExpiryBound::default();
        let (mut has_waited, mut has_warned) = (false, false);
        loop {
            match self.try_to_join(host, fresh, run).await {
                Ok(Attempt::Joined { format }) => return Ok(format),
                Ok(Attempt::Raced) => continue,
                Ok(Attempt::Held { lease, peer }) => {
                    if !std::mem::replace(&mut has_waited, true) {
                        tracing::warn!(%host, peer, "waiting for an earlier run's lease to lapse");
                    }
                    if matches!(self.is_renewed(lease, &mut bound).await, Ok(true)) {
                        return Err(Error::NameInUse { host, peer });
                    }
                }
                Err(Error::Unavailable(_)) => {}
                Err(Error::Full) => sleep(REFUSED_PAUSE).await,
                // A recovery may have to put the format back, and needs this host's ledger for that.
                Err(error @ Error::OldFormat(_)) => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!("{error}");
                    }
                }
                Err(refusal) => return Err(refusal),
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn try_to_join(&self, host: HostId, fresh: &HostRecord, run: &Run) -> Result<Attempt> {
        let keys = self.keys();
        let keys = [
            keys.record(host),
            keys.live(host),
            keys.run(host),
            keys.replaced_run(host),
            keys.format(),
        ];
        let reads = keys.clone().map(|key| TxnOp::get(key, None));
        let found: Vec<_> = reads_of(&self.transact(Txn::new().and_then(reads)).await?).collect();
        let [record, live, latest, replaced, format] = &found[..] else {
            return Err(Error::Unavailable("it left reads unanswered".into()));
        };

        let predecessor = latest.as_ref().filter(|pair| !run.is_named_by(Some(pair)));
        if predecessor.is_some() && run.is_named_by(replaced.as_ref()) {
            return Err(Error::Displaced(host));
        }
        let old: Option<HostRecord> = record.as_ref().map(decode).transpose()?;
        if old.as_ref().is_some_and(|old| old.retired.contains(&fresh.flash)) {
            return Err(Error::Retired { host, flash: fresh.flash });
        }
        let cluster = format_in(format.as_ref())?;
        let formats = fresh.release.as_ref().map(|release| release.formats);
        if let Some(ours) = formats.filter(|ours| !ours.contains(cluster)) {
            return Err(match cluster < ours.oldest {
                true => Error::OldFormat(cluster),
                false => Error::OtherFormat { cluster, ours },
            });
        }
        let sets_sector_size = self.check_sector_size(host, fresh).await?;
        // Version 0.2.0 leaves this key empty, so its lease is always waited out.
        if let Some(live) = live
            && !decode(live).is_ok_and(|holder| run.may_replace_at_once(&holder))
        {
            let peer = old.map_or_else(|| "an unknown address".into(), |old| old.peer);
            return Ok(Attempt::Held { lease: live.lease(), peer });
        }

        let as_read = keys.iter().zip(&found).map(|(key, pair)| {
            let revision = pair.as_ref().map_or(0, KeyValue::mod_revision);
            unchanged(key, Revision(revision.cast_unsigned()))
        });
        let is_first_of_its_size = sets_sector_size.is_some();
        let take_name = Txn::new().when(as_read.chain(sets_sector_size).collect::<Vec<_>>());
        let lease = self.grant_lease().await?;
        let [record_key, live_key, run_key, replaced_key, _] = keys;
        let record = old.clone().map_or_else(|| fresh.clone(), |old| old.restarted_as(fresh));
        let mut writes = vec![
            TxnOp::put(live_key, encode(run), Some(PutOptions::new().with_lease(lease))),
            TxnOp::put(run_key, encode(run), None),
        ];
        // Every host is sent a record that is written.
        if old.as_ref() != Some(&record) || is_first_of_its_size {
            writes.push(TxnOp::put(record_key, encode(&record), None));
        }
        writes.extend(predecessor.map(|pair| TxnOp::put(replaced_key, pair.value(), None)));
        let response = self.transact(take_name.and_then(writes)).await?;
        if !response.succeeded() {
            return Ok(Attempt::Raced);
        }
        *self.registration() =
            Some(Registration { host, record: fresh.clone(), run: run.clone(), lease });
        live.iter().for_each(|live| self.revoke_soon(live.lease()));
        Ok(Attempt::Joined { format: cluster })
    }

    async fn is_renewed(&self, lease: i64, bound: &mut ExpiryBound) -> Result<bool> {
        let asked = Instant::now();
        let ask = |mut client: etcd_client::Client| async move {
            client.lease_time_to_live(lease, None).await
        };
        let answer = self.call(ask).await?;
        let term = answer.header().map_or(0, etcd_client::ResponseHeader::raft_term);
        let ttl = Duration::from_secs(answer.ttl().try_into().unwrap_or(0));
        Ok(bound.shows_renewal((lease, term), ttl, asked..Instant::now()))
    }

    /// A copy of a running machine has the same boot id, so a run that was taken for dead can be
    /// alive. Losing its lease is how it finds out. Nothing waits for this.
    fn revoke_soon(&self, lease: i64) {
        let registry = self.clone();
        tokio::spawn(async move {
            let revoke = |mut client: etcd_client::Client| async move {
                // A lease that has lapsed already is no fault of the connection.
                Ok(client.lease_revoke(lease).await.ok())
            };
            registry.call(revoke).await.ok()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Readings ten times a second, of a lease whose true time to live `ttl_at` gives in tenths.
    fn looks_renewed(ttl_at: impl Fn(u64) -> u64, term_at: impl Fn(u64) -> u64) -> bool {
        let (start, mut bound) = (Instant::now(), ExpiryBound::default());
        (0..100).any(|tenth| {
            let now = start + Duration::from_millis(100 * tenth);
            let ttl = Duration::from_secs(ttl_at(tenth) / 10);
            bound.shows_renewal((7, term_at(tenth)), ttl, now..now)
        })
    }

    #[test]
    fn a_lease_that_is_renewed_is_told_from_one_that_runs_out() {
        assert!(looks_renewed(|tenth| 29 - tenth % 6, |_| 1));
        for first in 1..=30u64 {
            assert!(!looks_renewed(|tenth| first.saturating_sub(tenth), |_| 1));
        }
    }

    #[test]
    fn a_lease_that_each_new_leader_extends_does_not_count_as_renewed() {
        assert!(!looks_renewed(|tenth| 39 - tenth % 20, |tenth| tenth / 20));
    }
}
