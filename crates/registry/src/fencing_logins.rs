//! The logins of commands that raise a LUN's fence, and cannot list themselves in its disk's entry first.
//!
//! A recovery fences before it stores an entry, and a discard changes none that it may have to keep.

use etcd_client::{KeyValue, Txn, TxnOp};
use tandem_log::{DiskId, HostId};

use crate::keys::{decode, encode, host_of};
use crate::scan::NOW;
use crate::{Registry, Result};

/// One try at a fence, whose write is not known to have been answered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FencingLogin {
    /// The disk whose LUN it fences.
    pub disk: DiskId,
    /// The name from which its ISIDs follow. No other try has it.
    pub name: HostId,
    /// Its machine's initiator name.
    pub initiator: String,
}

impl Registry {
    /// Records a login that is about to be made.
    pub async fn record_fencing_login(&self, login: &FencingLogin) -> Result<()> {
        let key = self.keys().fencing_login(login.disk, login.name);
        let put = TxnOp::put(key, encode(&login.initiator), None);
        self.transact(Txn::new().and_then([put])).await.map(drop)
    }

    /// Forgets one whose write was answered, or which an entry now lists.
    pub async fn forget_fencing_login(&self, login: &FencingLogin) -> Result<()> {
        let delete = TxnOp::delete(self.keys().fencing_login(login.disk, login.name), None);
        self.transact(Txn::new().and_then([delete])).await.map(drop)
    }

    /// Every login that is recorded.
    pub async fn fencing_logins(&self) -> Result<Vec<FencingLogin>> {
        let (pairs, _) = self.read_folder(&self.keys().fencing_logins(), NOW).await?;
        let login = |pair: &KeyValue| {
            let disk = u64::from_str_radix(pair.key_str().ok()?.rsplit('/').nth(1)?, 16).ok()?;
            let name = host_of(pair)?;
            Some(decode(pair).map(|initiator| FencingLogin { disk: DiskId(disk), name, initiator }))
        };
        pairs.iter().filter_map(login).collect()
    }
}
