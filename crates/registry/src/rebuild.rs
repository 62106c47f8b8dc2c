//! What `tandem recover` writes.

use std::collections::BTreeSet;

use etcd_client::{Compare, CompareOp, Txn, TxnOp};
use tandem_log::ClusterId;
use tandem_protocol::{DiskSpec, Entry, Era, Revision};

use crate::cluster::Admission;
use crate::disks::unchanged;
use crate::keys::{encode, revision_of};
use crate::scan::{BATCH_KEYS, NOW};
use crate::{Disk, Error, Registry, Result};

/// What must not have changed for a rebuilt entry to be written.
#[derive(Clone, Copy, Debug)]
pub enum Precondition {
    /// The halt that [`Registry::begin_recovery`] made at this revision.
    Halt(Revision),
    /// The entry, which is stopped and has this revision, and the era.
    Entry(Revision),
}

/// Whether a disk has its name and its volume.
#[derive(Clone, Copy, Debug)]
pub enum Listing<'a> {
    /// It has.
    Listed,
    /// It gives up those of this spec, if they are still its own. A tombstone does not name its volume.
    Unlisted(&'a DiskSpec),
}

impl Registry {
    /// Every entry, tombstones included.
    pub async fn entries(&self) -> Result<Vec<Disk>> {
        let (pairs, _) = self.read_folder(&self.keys().disks(), NOW).await?;
        pairs.iter().map(Disk::decode).collect()
    }

    /// Halts the registry, and makes the writes of any other recovery fail.
    pub async fn begin_recovery(&self) -> Result<Revision> {
        let halted = Admission::Halted("a recovery has begun and not finished".into());
        let put = TxnOp::put(self.keys().admission(), encode(&halted), None);
        let response = self.transact(Txn::new().and_then([put])).await?;
        Ok(Revision(revision_of(response.header()).cast_unsigned()))
    }

    /// Writes an entry whatever was there, and says what becomes of its name and its volume.
    pub async fn rewrite(
        &self,
        entry: &Entry,
        listing: Listing<'_>,
        only_if: Precondition,
    ) -> Result<()> {
        let key = self.keys().disk(entry.spec.id);
        let conditions = match only_if {
            Precondition::Halt(revision) => vec![unchanged(&self.keys().admission(), revision)],
            Precondition::Entry(revision) => {
                vec![unchanged(&key, revision), self.is_open_in(entry.era)]
            }
        };
        let mut writes = vec![TxnOp::put(key, encode(entry), None)];
        match listing {
            Listing::Listed => writes.extend(self.take_unique_keys(&entry.spec)),
            Listing::Unlisted(spec) => {
                let name = self.keys().name(&spec.name);
                let is_ours = Compare::value(name, CompareOp::Equal, encode(&spec.id));
                let release = Txn::new().when([is_ours]).and_then(self.release_unique_keys(spec));
                writes.push(TxnOp::txn(release));
            }
        }
        // A rebuilt entry can have more hosts than a transaction has room for operations.
        let mut roles = self.add_roles(entry);
        let more_roles = roles.split_off(roles.len().min(BATCH_KEYS));
        writes.extend(roles);
        let response = self.transact(Txn::new().when(conditions).and_then(writes)).await?;
        if !response.succeeded() {
            return Err(Error::RecoveryOvertaken);
        }
        for roles in more_roles.chunks(BATCH_KEYS) {
            self.transact(Txn::new().and_then(roles)).await?;
        }
        Ok(())
    }

    /// Lets the hosts of these clusters in, and lets them change the entries of `era`.
    pub async fn finish_recovery(
        &self,
        halt: Revision,
        clusters: &BTreeSet<ClusterId>,
        era: Era,
    ) -> Result<()> {
        let key = self.keys().admission();
        let ids = clusters.iter().map(|id| TxnOp::put(self.keys().cluster_id(*id), [], None));
        let writes: Vec<_> =
            ids.chain([TxnOp::put(&*key, encode(&Admission::Open(era)), None)]).collect();
        let finish = Txn::new().when([unchanged(&key, halt)]).and_then(writes);
        // A try that timed out may have landed.
        if self.transact(finish).await?.succeeded() || self.cluster().await?.era().ok() == Some(era)
        {
            return Ok(());
        }
        Err(Error::RecoveryOvertaken)
    }
}
