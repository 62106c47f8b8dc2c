//! What `tandem recover` reads and writes.

use std::collections::BTreeSet;

use etcd_client::{Compare, CompareOp, Txn, TxnOp};
use tandem_log::ClusterId;
use tandem_protocol::recovery::{Precondition, RegistryFacts, Rewrite};
use tandem_protocol::{Era, Revision};

use crate::cluster::Admission;
use crate::disks::unchanged;
use crate::keys::{decode, encode, reads_of, revision_of};
use crate::scan::BATCH_KEYS;
use crate::{Registry, Result};

impl Registry {
    /// All that a recovery needs. The admission is read first, so that a halt which is conditional on
    /// its revision fails if another recovery has overlapped the reading.
    pub async fn facts(&self) -> Result<RegistryFacts> {
        let keys = [self.keys().admission(), self.keys().last_recovery()];
        let response =
            self.transact(Txn::new().and_then(keys.map(|it| TxnOp::get(it, None)))).await?;
        let mut found = reads_of(&response);
        let [admission, last_recovery] = [(); 2].map(|()| found.next().flatten());
        let revision = admission.as_ref().map_or(0, |pair| pair.mod_revision().cast_unsigned());
        let admission = admission.as_ref().map(decode).transpose()?.map(|it| match it {
            Admission::Open(era) => Ok(era),
            Admission::Halted(reason) => Err(reason),
        });
        let entries = self.entries().await?.into_iter();
        let fleet = self.fleet().await?.into_iter();
        Ok(RegistryFacts {
            clusters: self.cluster().await?.ids,
            authority: None,
            admission,
            admission_revision: Revision(revision),
            last_recovery: last_recovery.as_ref().map(decode).transpose()?.unwrap_or_default(),
            entries: entries.map(|it| (it.entry.spec.id, (it.revision, it.entry))).collect(),
            fleet: fleet.map(|(host, member)| (host, member.record.history())).collect(),
        })
    }

    /// Halts the registry for a recovery of `era`, if the admission is still at `seen`. The writes of
    /// any other recovery fail from then on. It also gives the cluster its `format` back, before any host
    /// can see a rebuilt entry. Returns the revision of the halt.
    pub async fn begin_recovery(
        &self,
        seen: Revision,
        era: Era,
        format: Option<u16>,
    ) -> Result<Option<Revision>> {
        let (key, halted) = (
            self.keys().admission(),
            Admission::Halted("a recovery has begun and not finished".into()),
        );
        let mut writes = vec![
            TxnOp::put(&*key, encode(&halted), None),
            TxnOp::put(self.keys().last_recovery(), encode(&era), None),
            TxnOp::delete(self.keys().raft_index(), None),
        ];
        writes.extend(format.map(|it| TxnOp::put(self.keys().format(), encode(&it), None)));
        let begin = Txn::new().when([unchanged(&key, seen)]).and_then(writes);
        let response = self.transact(begin).await?;
        Ok(response.succeeded().then(|| Revision(revision_of(response.header()).cast_unsigned())))
    }

    /// A revision alone could recur, if etcd is lost again in the meantime.
    fn is_halted_for(&self, halt: Revision, era: Era) -> Vec<Compare> {
        let is_era = Compare::value(self.keys().last_recovery(), CompareOp::Equal, encode(&era));
        vec![unchanged(&self.keys().admission(), halt), is_era]
    }

    /// Writes an entry, and takes or gives up its name and its volume. Returns whether it did.
    pub async fn rewrite(&self, what: &Rewrite, only_if: Precondition) -> Result<bool> {
        let Rewrite { entry, replaces, gives_up } = what;
        let key = self.keys().disk(entry.spec.id);
        let conditions = match only_if {
            Precondition::Halt(halt) => self.is_halted_for(halt, entry.era),
            Precondition::Entry => vec![unchanged(&key, *replaces), self.is_open_in(entry.era)],
        };
        let mut writes = match entry.removed {
            true => self.put_tombstone(entry).into(),
            false => vec![TxnOp::put(key, encode(entry), None)],
        };
        writes.extend(self.index(&entry.spec));
        writes.extend(self.index_by_guest(entry));
        match gives_up {
            None => writes.extend(self.take_unique_keys(&entry.spec)),
            Some(spec) => {
                let name = self.keys().name(&spec.name);
                let is_ours = Compare::value(name, CompareOp::Equal, encode(&spec.id));
                let release = Txn::new().when([is_ours]).and_then(self.release_unique_keys(spec));
                writes.push(TxnOp::txn(release));
            }
        }
        // A rebuilt entry can have more hosts than a transaction has room for operations.
        let mut roles = self.add_roles(entry.spec.id, entry.hosts().collect());
        let more_roles = roles.split_off(roles.len().min(BATCH_KEYS));
        writes.extend(roles);
        if !self.transact(Txn::new().when(conditions).and_then(writes)).await?.succeeded() {
            return Ok(false);
        }
        for roles in more_roles.chunks(BATCH_KEYS) {
            self.transact(Txn::new().and_then(roles)).await?;
        }
        Ok(true)
    }

    /// Lets the hosts of these clusters join, if that halt is still in force. Returns whether it is.
    pub async fn admit(
        &self,
        halt: Revision,
        era: Era,
        clusters: &BTreeSet<ClusterId>,
    ) -> Result<bool> {
        let ids = clusters.iter().map(|id| TxnOp::put(self.keys().cluster_id(*id), [], None));
        let admit = Txn::new().when(self.is_halted_for(halt, era)).and_then(Vec::from_iter(ids));
        Ok(self.transact(admit).await?.succeeded())
    }

    /// Lets the entries of `era` change, if that halt is still in force. Returns whether it was.
    pub async fn finish_recovery(&self, halt: Revision, era: Era) -> Result<bool> {
        let open = TxnOp::put(self.keys().admission(), encode(&Admission::Open(era)), None);
        let finish = Txn::new().when(self.is_halted_for(halt, era)).and_then([open]);
        Ok(self.transact(finish).await?.succeeded())
    }

    /// The era that is open, and the revision that etcd has reached.
    pub async fn position(&self) -> Result<(Era, Revision)> {
        let response = self.read(self.keys().admission(), None).await?;
        let era = crate::cluster::open_era(response.kvs().first().map(decode).transpose()?)?;
        Ok((era, Revision(revision_of(response.header()).cast_unsigned())))
    }
}
