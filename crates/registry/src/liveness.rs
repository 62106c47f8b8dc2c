//! Staying live in the fleet.
//!
//! Liveness says when a caretaker should look in, and when another daemon may take the host's name.
//! It also ends the operations that the host was carrying out for callers of its API. A lease that lapses by
//! mistake costs a little work and nothing more.

use std::time::Duration;

use etcd_client::{Txn, TxnOp};
use tokio::time::{sleep, timeout};

use crate::join::Registration;
use crate::keys::reads_of;
use crate::link::{EtcdConnection, RETRY_PAUSE};
use crate::{Error, Registry, Result};

const LEASE_SECONDS: i64 = 3;
/// With [`RENEWAL_TIMEOUT`], leaves time to find another member before the lease lapses.
const RENEWAL_PERIOD: Duration = Duration::from_millis(600);
const RENEWAL_TIMEOUT: Duration = Duration::from_millis(1200);
/// Keys can be deleted under a connection and a lease that both live on.
const REGISTRATION_CHECK_PERIOD: Duration = Duration::from_secs(10);

/// One unbroken stretch of a host's being live. A host whose lease has lapsed takes another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostLease {
    /// The host.
    pub host: tandem_log::HostId,
    id: i64,
}

impl Registry {
    /// The lease that this client took last, which may have lapsed. It has none until it has joined.
    pub fn own_lease(&self) -> Option<HostLease> {
        self.registration().as_ref().map(|it| HostLease { host: it.host, id: it.lease })
    }

    /// Whether anybody can have found the host down since it took this lease.
    pub async fn has_lapsed(&self, lease: HostLease) -> Result<bool> {
        let live = self.read(self.keys().live(lease.host), None).await?;
        Ok(live.kvs().first().is_none_or(|it| it.lease() != lease.id))
    }

    /// Keeps the host that this client has [joined](Self::join) as live, for as long as this is
    /// polled, and joins again whenever etcd has forgotten it. Returns only if that is refused. The
    /// renewals are also what finds out a silent connection, on behalf of the watches that share it.
    ///
    /// # Panics
    /// If this client has not joined.
    pub async fn stay_live(&self) -> Error {
        loop {
            let link = self.link().await;
            let registration = self.registration().clone().expect("a host joins first");
            let Registration { host, record, run, lease } = &registration;
            let session = async {
                tokio::select! {
                    lapsed = renew(&link, *lease) => lapsed?,
                    forgotten = self.until_unregistered(&registration) => forgotten?,
                }
                tracing::warn!("this host's lease in etcd lapsed or was lost; joining again");
                self.join(*host, record, run).await
            };
            match link.broken.run_until_cancelled(session).await {
                Some(Err(Error::NameInUse { .. } | Error::Displaced(_))) => {
                    return Error::Displaced(*host);
                }
                Some(Err(
                    refusal @ (Error::Retired { .. }
                    | Error::OtherFormat { .. }
                    | Error::OtherSectorSize { .. }),
                )) => {
                    return refusal;
                }
                Some(Err(error)) => {
                    tracing::info!(purpose = "lease", %error, "reconnecting to etcd");
                    link.leave_unless_busy(&error).await;
                }
                Some(Ok(_)) | None => {}
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Whether `host` has renewed its lease within the last second. That shows its death two seconds
    /// sooner than the lapse does.
    pub async fn has_just_renewed(&self, host: tandem_log::HostId) -> Result<bool> {
        const { assert!(RENEWAL_PERIOD.as_millis() < 1000) };
        let live = self.read(self.keys().live(host), None).await?.take_kvs().pop();
        let Some(lease) = live.map(|it| it.lease()) else { return Ok(false) };
        let ask = |mut client: etcd_client::Client| async move {
            client.lease_time_to_live(lease, None).await
        };
        // A key without a lease never lapses. etcd rounds the time that is left down to whole seconds.
        Ok(lease == 0 || self.call(ask).await?.ttl() >= LEASE_SECONDS - 1)
    }

    pub(crate) async fn grant_lease(&self) -> Result<i64> {
        let grant = |mut client: etcd_client::Client| async move {
            client.lease_grant(LEASE_SECONDS, None).await
        };
        Ok(self.call(grant).await?.id())
    }

    /// Returns when etcd does not show this run as the host's latest, and as live under its lease.
    async fn until_unregistered(&self, registration: &Registration) -> Result<()> {
        let Registration { host, run, lease, .. } = registration;
        loop {
            let keys = [self.keys().run(*host), self.keys().live(*host)];
            let read = Txn::new().when(Vec::from_iter(self.is_own_cluster()));
            let response =
                self.transact(read.and_then(keys.map(|it| TxnOp::get(it, None)))).await?;
            if !response.succeeded() {
                return Err(self.reject_cluster().await);
            }
            let mut found = reads_of(&response);
            let [latest, live] = [(); 2].map(|()| found.next().flatten());
            if !run.is_named_by(latest.as_ref()) || live.is_none_or(|it| it.lease() != *lease) {
                return Ok(());
            }
            timeout(REGISTRATION_CHECK_PERIOD, self.registration_in_doubt().notified()).await.ok();
        }
    }
}

/// Returns when the lease has lapsed, as it does during a pause.
async fn renew(link: &EtcdConnection, lease: i64) -> Result<()> {
    let mut client = link.client.clone();
    let opened = link.expect(RENEWAL_TIMEOUT, async {
        match client.lease_keep_alive(lease).await {
            Err(etcd_client::Error::LeaseKeepAliveError(_)) => Ok(None),
            other => other.map(Some),
        }
    });
    let Some((mut keeper, mut answers)) = opened.await? else { return Ok(()) };
    loop {
        sleep(RENEWAL_PERIOD).await;
        let renewal = link.expect(RENEWAL_TIMEOUT, async {
            keeper.keep_alive().await?;
            answers.message().await
        });
        if renewal.await?.ok_or_else(crate::follow::stream_ended)?.ttl() <= 0 {
            return Ok(());
        }
    }
}
