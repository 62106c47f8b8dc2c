//! Which cluster this etcd holds, and whether its entries may be changed.
//!
//! An etcd that starts on an empty folder answers as readily as the real one. So a host uses only an
//! etcd that has its cluster's id, and takes any other for one that is down.

use std::collections::BTreeSet;

use etcd_client::{Client, Compare, CompareOp, GetOptions, Txn, TxnOp};
use serde::{Deserialize, Serialize};
use tandem_log::ClusterId;
use tandem_protocol::{Era, Revision, Stored};
use tokio::time::sleep;

use crate::disks::{absent, present, unchanged};
use crate::keys::{cluster_of, decode, encode, reads_of, revision_of};
use crate::link::RETRY_PAUSE;
use crate::{Error, Registry, Result};

/// Whether entries can be changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Admission {
    /// Those of this era can.
    Open(Era),
    /// None can until `tandem recover` has finished, for this reason.
    Halted(String),
}

/// What etcd says of the cluster as a whole.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cluster {
    /// Its id. It has several if a recovery took in a host that had founded a cluster of its own.
    pub ids: BTreeSet<ClusterId>,
    /// `None` if no host has ever joined this etcd.
    pub admission: Option<Admission>,
}

impl Cluster {
    /// The era in which entries can be changed, or why none can.
    pub fn era(&self) -> Result<Era> {
        open_era(self.admission.clone())
    }
}

pub(crate) fn open_era(admission: Option<Admission>) -> Result<Era> {
    match admission {
        Some(Admission::Open(era)) => Ok(era),
        Some(Admission::Halted(reason)) => Err(Error::Halted(reason)),
        None => Err(Error::NoCluster),
    }
}

/// What a host's etcd client remembers of the cluster that it has joined.
#[derive(Clone, Copy)]
pub(crate) struct Binding {
    cluster: ClusterId,
    /// The newest change to any entry that the host has heard of.
    newest: (Era, Revision),
}

impl Registry {
    /// Reads the cluster's id, and whether it is halted.
    pub async fn cluster(&self) -> Result<Cluster> {
        let everything = Some(GetOptions::new().with_prefix());
        let mut cluster = Cluster::default();
        for pair in self.read(self.keys().cluster(), everything).await?.kvs() {
            match pair.key() == self.keys().admission().as_bytes() {
                true => cluster.admission = Some(decode(pair)?),
                false => cluster.ids.extend(cluster_of(pair)),
            }
        }
        Ok(cluster)
    }

    /// Ties this client to one cluster for good, and waits until etcd has that one.
    ///
    /// `bound` is the cluster that the host's flash last joined, and `newest` the last change that
    /// it has on record. Flash with no record takes the cluster that etcd has. Only flash that has
    /// never joined one founds a cluster in an empty etcd.
    pub async fn enter(
        &self,
        bound: Option<ClusterId>,
        newest: (Era, Revision),
    ) -> Result<ClusterId> {
        let mut has_warned = false;
        let cluster = loop {
            let found = match bound {
                Some(cluster) if newest != Default::default() => Ok(Some(cluster)),
                Some(_) => self.cluster().await.map(|cluster| cluster.ids.first().copied()),
                None => self.find_or_found().await,
            };
            match found {
                Ok(Some(cluster)) => break cluster,
                Ok(None) if !std::mem::replace(&mut has_warned, true) => {
                    tracing::warn!("{}", Error::NoCluster);
                }
                Ok(None) | Err(Error::Unavailable(_)) => {}
                Err(error) => return Err(error),
            }
            sleep(RETRY_PAUSE).await;
        };
        *self.binding() = Some(Binding { cluster, newest });
        self.disconnect().await;
        self.link().await;
        Ok(cluster)
    }

    /// Returns `None` while a recovery is filling an empty etcd.
    async fn find_or_found(&self) -> Result<Option<ClusterId>> {
        let (admission, id) = (self.keys().admission(), ClusterId(fastrand::u64(1..)));
        let found = Txn::new().when([absent(&admission)]).and_then([
            TxnOp::put(admission, encode(&Admission::Open(Era(0))), None),
            TxnOp::put(self.keys().cluster_id(id), [], None),
        ]);
        if self.transact(found).await?.succeeded() {
            tracing::info!(cluster = %id, "etcd was empty: founded a cluster");
        }
        Ok(self.cluster().await?.ids.first().copied())
    }

    /// Checks a new connection before anything else uses it. Restored data keeps the cluster's id,
    /// but its revision is behind, and then the registry is halted at once.
    pub(crate) async fn check_cluster(&self, client: &mut Client) -> Result<()> {
        let Some(Binding { cluster, newest }) = *self.binding() else {
            client.get(self.keys().admission(), None).await?;
            return Ok(());
        };
        let keys = [self.keys().cluster_id(cluster), self.keys().admission()];
        let response = client.txn(Txn::new().and_then(keys.map(|it| TxnOp::get(it, None)))).await?;
        let mut found = reads_of(&response);
        let (id, admission) = (found.next().flatten(), found.next().flatten());
        let is_open = |pair| matches!(decode(pair), Ok(Admission::Open(_)));
        if id.is_none() && admission.as_ref().is_some_and(is_open) && newest == Default::default() {
            self.free_to_rejoin().cancel();
        }
        let (Some(_), Some(admission)) = (id, admission) else {
            return Err(Error::OtherCluster(cluster));
        };
        let revision = Revision(revision_of(response.header()).cast_unsigned());
        if let Admission::Open(era) = decode(&admission)?
            && (era, revision) < newest
        {
            let reason = format!(
                "etcd has gone back in time: it was found at revision {} of era {}, and a host had \
                 acted on revision {} of era {}",
                revision.0, era.0, newest.1.0, newest.0.0
            );
            tracing::error!("{}", Error::Halted(reason.clone()));
            client.txn(self.halt_txn(era, Vec::new(), reason)).await?;
        }
        Ok(())
    }

    /// Returns when etcd holds another cluster, and this client has never seen a disk in its own.
    /// That happens to new flash that founded a cluster while the real etcd was away.
    pub async fn until_free_to_rejoin(&self) -> Error {
        self.free_to_rejoin().cancelled().await;
        Error::MustRejoin
    }

    /// Notes a version of an entry that the host is told of.
    pub(crate) fn note_version(&self, era: Era, revision: Revision) {
        if let Some(binding) = &mut *self.binding() {
            binding.newest = binding.newest.max((era, revision));
        }
    }

    /// Holds while etcd has this client's cluster. Keys can be deleted under a live connection.
    pub(crate) fn is_own_cluster(&self) -> Option<Compare> {
        self.binding().map(|binding| present(&self.keys().cluster_id(binding.cluster)))
    }

    /// Drops a connection on which [`Self::is_own_cluster`] has failed.
    pub(crate) async fn reject_cluster(&self) -> Error {
        self.disconnect().await;
        Error::OtherCluster(self.binding().map(|binding| binding.cluster).unwrap_or_default())
    }

    pub(crate) fn is_open_in(&self, era: Era) -> Compare {
        Compare::value(self.keys().admission(), CompareOp::Equal, encode(&Admission::Open(era)))
    }

    fn halt_txn(&self, era: Era, mut conditions: Vec<Compare>, reason: String) -> Txn {
        conditions.extend(self.is_own_cluster().into_iter().chain([self.is_open_in(era)]));
        let halt = TxnOp::put(self.keys().admission(), encode(&Admission::Halted(reason)), None);
        Txn::new().when(conditions).and_then([halt])
    }

    /// Refuses all compare-and-swaps from now on, unless the entry that gives the reason has
    /// changed since.
    pub(crate) async fn halt(&self, seen: &Stored, reason: String) -> Result<()> {
        let Some(Admission::Open(era)) = self.cluster().await?.admission else { return Ok(()) };
        let key = self.keys().disk(seen.disk);
        let same = if seen.entry.is_some() { unchanged(&key, seen.revision) } else { absent(&key) };
        // The same revision may since have been given to a rebuilt entry.
        if self.get(seen.disk).await?.entry == seen.entry {
            self.transact(self.halt_txn(era, vec![same], reason)).await?;
        }
        Ok(())
    }
}
