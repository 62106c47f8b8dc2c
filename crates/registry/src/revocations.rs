//! Carrying the revocation list from the authority to every host.
//!
//! etcd is only the carrier. Each host keeps the list on its own disk, believes only what the
//! authority has signed, and puts its list back if etcd has lost it.

use etcd_client::{Txn, TxnOp};
use tandem_protocol::Revision;
use tandem_tls::{Credentials, RevocationList};

use crate::disks::unchanged;
use crate::{Registry, Result};

/// The revocation list as etcd has it. Nothing says that it is authentic.
#[derive(Clone, Debug, Default)]
pub struct PublishedList {
    /// Empty if etcd has none that can be read.
    pub list: RevocationList,
    revision: Revision,
}

impl Registry {
    /// Reads the revocation list.
    pub async fn revocations(&self) -> Result<PublishedList> {
        let found = self.read(self.keys().revocations(), None).await?.take_kvs().pop();
        let published = found.map(|pair| PublishedList {
            list: RevocationList::parse(pair.value()).unwrap_or_default(),
            revision: Revision(pair.mod_revision().cast_unsigned()),
        });
        Ok(published.unwrap_or_default())
    }

    /// Replaces the list, if it is still `old`. Returns whether it was.
    pub async fn publish(&self, new: &RevocationList, old: &PublishedList) -> Result<bool> {
        let key = self.keys().revocations();
        let put = TxnOp::put(&*key, new.pem(), None);
        let swap = Txn::new().when([unchanged(&key, old.revision)]).and_then([put]);
        Ok(self.transact(swap).await?.succeeded())
    }

    /// Keeps this host's list and etcd's the same, for as long as this is polled.
    pub async fn follow_revocations(&self, credentials: &Credentials) {
        let compare = async || {
            let published = self.revocations().await?;
            credentials.learn(published.list.clone());
            let own = credentials.believed(&credentials.revocations());
            if !credentials.believed(&published.list).covers(&own) {
                // If this fails, the next connection or another host does it.
                self.publish(&own, &published).await.ok();
            }
            Ok(())
        };
        self.follow_key(self.keys().revocations(), compare).await;
    }
}
