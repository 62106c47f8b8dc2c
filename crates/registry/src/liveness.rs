//! Staying live in the fleet.
//!
//! Liveness says when a caretaker should look in, and when another daemon may take the host's name.
//! No promise rests on it, so a lease that lapses by mistake costs a little work and nothing more.

use std::time::Duration;

use etcd_client::{PutOptions, Txn, TxnOp};
use tokio::time::sleep;

use crate::join::Registration;
use crate::keys::encode;
use crate::link::{EtcdConnection, RETRY_PAUSE};
use crate::{Error, Registry, Result};

const LEASE_SECONDS: i64 = 3;
/// With [`RENEWAL_TIMEOUT`], leaves time to find another member before the lease lapses.
const RENEWAL_PERIOD: Duration = Duration::from_millis(600);
const RENEWAL_TIMEOUT: Duration = Duration::from_millis(1200);

impl Registry {
    /// Keeps the host that this client has [joined](Self::join) as live, for as long as this is
    /// polled. Returns only with [`Error::Displaced`]. The renewals are also what finds out a
    /// silent connection, on behalf of the watches that share it.
    ///
    /// # Panics
    /// If this client has not joined.
    pub async fn stay_live(&self) -> Error {
        let mut registration = self.registration().clone().expect("a host joins first");
        loop {
            let link = self.link().await;
            let session = async {
                renew(&link, registration.lease).await?;
                tracing::warn!("this host's lease in etcd lapsed; taking a new one");
                self.take_new_lease(&registration).await
            };
            match link.broken.run_until_cancelled(session).await {
                Some(Ok(lease)) => {
                    registration.lease = lease;
                    *self.registration() = Some(registration.clone());
                }
                Some(Err(displaced @ Error::Displaced(_))) => return displaced,
                Some(Err(error)) => {
                    tracing::info!(purpose = "lease", %error, "reconnecting to etcd");
                    link.broken.cancel();
                }
                None => {}
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    pub(crate) async fn grant_lease(&self) -> Result<i64> {
        let grant = |mut client: etcd_client::Client| async move {
            client.lease_grant(LEASE_SECONDS, None).await
        };
        Ok(self.call(grant).await?.id())
    }

    async fn take_new_lease(&self, registration: &Registration) -> Result<i64> {
        let Registration { host, run, .. } = registration;
        let lease = self.grant_lease().await?;
        let leased = PutOptions::new().with_lease(lease);
        let put = TxnOp::put(self.keys().live(*host), encode(run), Some(leased));
        let guarded = Txn::new().when([registration.is_latest(self)]).and_then([put]);
        match self.transact(guarded).await?.succeeded() {
            true => Ok(lease),
            false => Err(Error::Displaced(*host)),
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
