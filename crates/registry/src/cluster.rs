//! Which cluster this etcd holds, and whether its entries may be changed.
//!
//! An etcd that starts on an empty folder answers as readily as the real one. So a host uses only an
//! etcd that has its cluster's id, and takes any other for one that is down.

use std::collections::BTreeSet;

use etcd_client::{Client, Compare, CompareOp, GetOptions, Txn, TxnOp};
use serde::{Deserialize, Serialize};
use tandem_log::ClusterId;
use tandem_protocol::{Era, FORMATS, Revision, Stored};
use tokio::time::sleep;

use crate::disks::{absent, present};
use crate::keys::{cluster_of, decode, encode, reads_of, revision_of};
use crate::link::RETRY_PAUSE;
use crate::members::Standing;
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
    /// The furthest that this run has found the members which it has used, whatever had changed there.
    furthest: (Era, Revision),
}

impl Binding {
    /// An etcd that has not got this far has lost data.
    fn known(self) -> (Era, Revision) {
        self.newest.max(self.furthest)
    }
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
    /// never joined one founds a cluster in an empty etcd, in the newest format.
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
                Ok(None) | Err(Error::Unavailable(_) | Error::Full) => {}
                Err(error) => return Err(error),
            }
            sleep(RETRY_PAUSE).await;
        };
        *self.binding() = Some(Binding { cluster, newest, furthest: newest });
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
            TxnOp::put(self.keys().format(), encode(&FORMATS.newest), None),
            TxnOp::put(self.keys().index("complete"), [], None),
        ]);
        if self.transact(found).await?.succeeded() {
            tracing::info!(cluster = %id, "etcd was empty: founded a cluster");
        }
        Ok(self.cluster().await?.ids.first().copied())
    }

    /// Reads what one member holds. It fails if that is not this client's cluster. Restored data
    /// keeps the cluster's id, but its revision is behind.
    pub(crate) async fn standing(&self, mut member: Client) -> Result<Standing> {
        // Only a read that began after a revision was known can show that the revision is gone.
        let binding = *self.binding();
        let id = binding.map(|binding| self.keys().cluster_id(binding.cluster));
        let keys = [self.keys().admission()].into_iter().chain(id);
        let reads: Vec<_> = keys.map(|key| TxnOp::get(key, None)).collect();
        let response = member.txn(Txn::new().and_then(reads)).await?;
        let mut found = reads_of(&response);
        let admission = found.next().flatten().as_ref().map(decode).transpose()?;
        let has_id = found.next().flatten().is_some();

        if let Some(Binding { cluster, .. }) = binding {
            match (&admission, has_id) {
                (Some(_), true) => {}
                (Some(Admission::Open(_)), false) => {
                    self.rejoin_if_unused();
                    return Err(Error::ForeignFlash(cluster));
                }
                _ => return Err(Error::OtherCluster(cluster)),
            }
        }
        let revision = Revision(revision_of(response.header()).cast_unsigned());
        Ok(match admission {
            None => Standing::Empty,
            Some(Admission::Halted(_)) => Standing::Halted(revision),
            Some(Admission::Open(era))
                if binding.is_some_and(|it| (era, revision) < it.known()) =>
            {
                Standing::Behind(era, revision)
            }
            Some(Admission::Open(era)) => Standing::Open(era, revision),
        })
    }

    /// Halts a member that was found behind or restored, and whatever quorum it belongs to.
    pub(crate) async fn halt_if_gone_back(
        &self,
        mut member: Client,
        found: Standing,
    ) -> Result<()> {
        let newest = self.binding().map(Binding::known).unwrap_or_default();
        let (era, reason) = match found {
            Standing::Restored(era) => (era, "etcd has been restored from a snapshot".into()),
            Standing::Behind(era, revision) => (
                era,
                format!(
                    "etcd has gone back in time: it was found at revision {} of era {}, and a host had \
                     seen revision {} of era {}",
                    revision.0, era.0, newest.1.0, newest.0.0
                ),
            ),
            Standing::Empty | Standing::Halted(_) | Standing::Open(..) => return Ok(()),
        };
        tracing::error!("{}", Error::Halted(reason.clone()));
        member.txn(self.halt_txn(era, Vec::new(), reason)).await?;
        Ok(())
    }

    /// Etcd is not what this host joined. That matters only to one which has seen a disk.
    pub fn rejoin_if_unused(&self) {
        if self.binding().is_some_and(|it| it.newest == Default::default()) {
            self.free_to_rejoin().cancel();
        }
    }

    /// Returns when etcd holds another cluster, or an older format, and this client has never seen a disk.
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

    /// Notes how far the member is that the host uses. So even one without disks notices a restore.
    pub(crate) fn note_standing(&self, standing: Standing) {
        if let (Some(binding), Standing::Open(era, revision)) = (&mut *self.binding(), standing) {
            binding.furthest = binding.furthest.max((era, revision));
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
    /// changed since, or etcd has been rebuilt since the evidence was made.
    pub(crate) async fn halt(&self, seen: &Stored, evidence_of: Era, reason: String) -> Result<()> {
        let Some(Admission::Open(era)) = self.cluster().await?.admission else { return Ok(()) };
        if era > evidence_of {
            return Ok(());
        }
        // The same revision may since have been given to a rebuilt entry.
        if self.get(seen.disk).await?.entry == seen.entry {
            self.transact(self.halt_txn(era, self.is_still(seen), reason)).await?;
        }
        Ok(())
    }
}
