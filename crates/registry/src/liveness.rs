//! Joining the fleet, and staying live in it.
//!
//! Liveness only says when a caretaker should look in. No promise rests on it, so a lease that
//! lapses by mistake costs a little work and nothing more.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use etcd_client::PutOptions;
use tandem_log::HostId;
use tokio::time::sleep;

use crate::link::{Link, PATIENCE, RETRY_PAUSE};
use crate::{Error, HostRecord, Registry, Result};

const LEASE_SECONDS: i64 = 3;
/// With [`RENEWAL_PATIENCE`], leaves time to find another member before the lease lapses.
const RENEWAL_PERIOD: Duration = Duration::from_millis(600);
const RENEWAL_PATIENCE: Duration = Duration::from_millis(1200);
const NO_LEASE: i64 = 0;

impl Registry {
    /// Records that `host` has started as `fresh` describes, keeping what the operator has said of
    /// it. Waits for etcd however long that takes, and refuses flash that was retired.
    pub async fn join(&self, host: HostId, fresh: &HostRecord) -> Result<()> {
        let merge = |old: Option<HostRecord>| match old {
            None => Some(fresh.clone()),
            Some(old) if old.retired.contains(&fresh.flash) => None,
            Some(old) => Some(HostRecord {
                // The replacement of a retired host starts in service.
                evacuating: old.evacuating && !old.is_retired(),
                retired: old.retired,
                ..fresh.clone()
            }),
        };
        loop {
            match self.update_host(host, merge).await {
                Ok(Some(record)) if record.retired.contains(&fresh.flash) => {
                    return Err(Error::Retired { host, flash: fresh.flash });
                }
                Err(Error::Unavailable(_)) => sleep(RETRY_PAUSE).await,
                outcome => return outcome.map(drop),
            }
        }
    }

    /// Keeps `host` live for as long as this is polled. The renewals are also what finds out a
    /// silent connection, on behalf of the watches that share it.
    pub async fn stay_live(&self, host: HostId) {
        let lease = AtomicI64::new(NO_LEASE);
        self.persist("lease", |link| self.hold_lease(link, host, &lease)).await;
    }

    /// Returns when the lease has lapsed, as it does during a pause.
    async fn hold_lease(&self, link: Link, host: HostId, lease: &AtomicI64) -> Result<()> {
        let mut client = link.client.clone();
        if lease.load(Ordering::Relaxed) == NO_LEASE {
            let granted = link.expect(PATIENCE, client.lease_grant(LEASE_SECONDS, None)).await?;
            let options = PutOptions::new().with_lease(granted.id());
            link.expect(PATIENCE, client.put(self.keys().live(host), [], Some(options))).await?;
            lease.store(granted.id(), Ordering::Relaxed);
        }
        let opened = link.expect(RENEWAL_PATIENCE, async {
            match client.lease_keep_alive(lease.load(Ordering::Relaxed)).await {
                Err(etcd_client::Error::LeaseKeepAliveError(_)) => Ok(None),
                other => other.map(Some),
            }
        });
        if let Some((mut keeper, mut answers)) = opened.await? {
            loop {
                sleep(RENEWAL_PERIOD).await;
                let renewal = link.expect(RENEWAL_PATIENCE, async {
                    keeper.keep_alive().await?;
                    answers.message().await
                });
                if renewal.await?.ok_or_else(crate::follow::stream_ended)?.ttl() <= 0 {
                    break;
                }
            }
        }
        tracing::warn!("this host's lease in etcd lapsed; taking a new one");
        lease.store(NO_LEASE, Ordering::Relaxed);
        Ok(())
    }
}
