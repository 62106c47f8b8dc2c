//! Noticing that etcd has been restored from a snapshot, with no help from any host's memory.
//!
//! `snapshot restore` keeps every key, and begins a new raft log. So one key holds an index that the
//! log has reached, and a member whose log is shorter than that has been restored.

use etcd_client::{Client, KeyValue, Txn, TxnOp};
use futures_util::future::try_join;
use tandem_protocol::{Era, FOURTH_FORMAT, Revision};

use crate::disks::unchanged;
use crate::format::format_in;
use crate::keys::{decode, encode, reads_of};
use crate::link::TIMEOUT;
use crate::{Registry, Result};

/// The index at which the key is raised from `recorded`. A restore is missed once its new log is as long as that key says.
fn next_raise(recorded: u64) -> u64 {
    recorded + recorded / 4
}

fn index_in(pair: Option<&KeyValue>) -> Result<u64> {
    Ok(pair.map(decode).transpose()?.unwrap_or(0))
}

impl Registry {
    /// Whether this member's data has come from a snapshot since the last recovery.
    pub(crate) async fn is_restored(&self, mut member: Client) -> Result<bool> {
        let mut other = member.clone();
        let (found, status) =
            try_join(member.get(self.keys().raft_index(), None), other.status()).await?;
        let recorded = index_in(found.kvs().first())?;
        // The read is linearizable, so a lagging member has caught up by its end. Only a later index counts against it.
        Ok(status.raft_index() < recorded && member.status().await?.raft_index() < recorded)
    }

    /// Records the raft index if that is due, as a host does by itself every few seconds.
    pub async fn record_raft_index_now(&self) -> Result<()> {
        let era = self.cluster().await?.era()?;
        let ask = |mut member: Client| async move { Ok((member.status().await?, member)) };
        let (status, member) = self.call(ask).await?;
        let record = self.record_raft_index(member, era, status.raft_index());
        self.patience().wait(TIMEOUT, record).await.map(drop)
    }

    /// Records that the log of a member which is open in `era` has `reached` an index, if that is due.
    /// Returns the index past which it is next worth calling.
    pub(crate) async fn record_raft_index(
        &self,
        mut member: Client,
        era: Era,
        reached: u64,
    ) -> Result<u64> {
        let key = self.keys().raft_index();
        let reads = [key.clone(), self.keys().format()].map(|it| TxnOp::get(it, None));
        let response = member.txn(Txn::new().and_then(reads)).await?;
        let mut found = reads_of(&response);
        let [pair, format] = [(); 2].map(|()| found.next().flatten());
        let due = next_raise(index_in(pair.as_ref())?);
        // The `tandem recover` of 0.5.0 would leave the key, and etcd would be halted again.
        if reached > due && format_in(format.as_ref())? >= FOURTH_FORMAT {
            let seen = Revision(pair.map_or(0, |it| it.mod_revision().cast_unsigned()));
            let raise = Txn::new().when([unchanged(&key, seen), self.is_open_in(era)]);
            member.txn(raise.and_then([TxnOp::put(key, encode(&reached), None)])).await?;
        }
        Ok(due)
    }
}
