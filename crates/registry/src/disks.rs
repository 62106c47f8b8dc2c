//! Reading, making and removing one disk's entry.

use std::collections::BTreeSet;

use etcd_client::{
    Compare, CompareOp, GetOptions, GetResponse, KeyValue, SortOrder, SortTarget, Txn, TxnOp,
    TxnResponse,
};
use tandem_log::{DiskId, HostId};
use tandem_protocol::{
    DiskSpec, Entry, RegistryConnection, RegistryOp, RegistryReply, Revision, Stored, Volume,
    VolumeId,
};
use tokio::time::{sleep, timeout};

use crate::keys::{decode, encode, paired_reads_of, reads_of, revision_of};
use crate::link::{REFUSED_PAUSE, RETRY_PAUSE, TIMEOUT};
use crate::scan::NOW;
use crate::{Error, Label, Registry, Result};

/// A disk that exists.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Disk {
    /// Its entry.
    pub entry: Entry,
    /// When that last changed.
    pub revision: Revision,
}

/// A stretch of time in which no disk has some name. It is known by when the last disk of that name was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Vacancy(pub Revision);

/// What came of making a disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Insertion {
    /// It is made.
    Made,
    /// A disk has that name already.
    NameTaken,
    /// A disk has had that name since the caller looked, and has been removed.
    NameUsedSince,
    /// This other disk has the volume.
    VolumeTaken(String),
    /// This other disk has a volume of the same identity, at another address.
    IdentityTaken(String),
}

impl Disk {
    pub(crate) fn decode(pair: &KeyValue) -> Result<Self> {
        Ok(Self { entry: decode(pair)?, revision: Revision(pair.mod_revision().cast_unsigned()) })
    }

    pub(crate) fn from_stored(stored: Stored) -> Option<Self> {
        Some(Self { entry: stored.entry.filter(|it| !it.removed)?, revision: stored.revision })
    }
}

impl From<Disk> for Stored {
    fn from(Disk { entry, revision }: Disk) -> Self {
        Self { disk: entry.spec.id, revision, entry: Some(entry) }
    }
}

/// What a read at revision `read_at` says of a disk.
pub(crate) fn stored(disk: DiskId, found: Option<&KeyValue>, read_at: i64) -> Result<Stored> {
    match found {
        Some(pair) => Ok(Disk::decode(pair)?.into()),
        None => Ok(Stored { disk, revision: Revision(read_at.cast_unsigned()), entry: None }),
    }
}

/// One entry that only a later release can read must not hide the other disks from a host.
pub(crate) fn readable(stored: Result<Stored>) -> Option<Stored> {
    stored.inspect_err(|error| tracing::error!(%error)).ok()
}

pub(crate) fn absent(key: &str) -> Compare {
    Compare::create_revision(key, CompareOp::Equal, 0)
}

pub(crate) fn present(key: &str) -> Compare {
    Compare::create_revision(key, CompareOp::Greater, 0)
}

pub(crate) fn put_if_absent(key: String) -> TxnOp {
    TxnOp::txn(Txn::new().when([absent(&key)]).and_then([TxnOp::put(key, [], None)]))
}

pub(crate) fn unchanged(key: &str, revision: Revision) -> Compare {
    Compare::mod_revision(key, CompareOp::Equal, revision.0.cast_signed())
}

impl Registry {
    /// Carries out a host's request. A compare-and-swap is sent at most once.
    pub async fn serve(&self, request: RegistryOp) -> RegistryReply {
        // A little over one call's timeout, so that a silent connection is found out and replaced.
        let calls = match request {
            // A read or a swap may first wait for the one before its own.
            RegistryOp::Get(_)
            | RegistryOp::GetIfWritable(_)
            | RegistryOp::CompareAndSwap { .. } => 2,
            RegistryOp::Scan(_) | RegistryOp::Halt { .. } => 3,
        };
        let is_queued = matches!(request, RegistryOp::Get(_) | RegistryOp::CompareAndSwap { .. });
        let limit = self.patience().limit(TIMEOUT);
        let attempt =
            async { timeout(calls * limit + limit / 4, self.attempt(request)).await.ok() };
        let outcome = if is_queued {
            attempt.await
        } else {
            self.window().send(limit, attempt).await.flatten()
        };
        match outcome {
            Some(Ok(reply)) => return reply,
            Some(Err(error @ Error::Unreadable { .. })) => {
                tracing::error!(%error);
                sleep(REFUSED_PAUSE).await;
            }
            Some(Err(Error::Halted(_) | Error::NoCluster | Error::Full)) => {
                sleep(REFUSED_PAUSE).await
            }
            Some(Err(error)) => tracing::debug!(%error),
            None => {}
        }
        // The host will ask again at once.
        sleep(RETRY_PAUSE).await;
        RegistryReply::Unknown
    }

    async fn attempt(&self, request: RegistryOp) -> Result<RegistryReply> {
        Ok(match request {
            RegistryOp::GetIfWritable(_) if self.is_full() => return Err(Error::Full),
            RegistryOp::GetIfWritable(disk) => {
                self.cluster().await?.era()?;
                RegistryReply::Current(Box::new(self.get(disk).await?))
            }
            RegistryOp::Get(disk) => {
                RegistryReply::Current(Box::new(self.get_in_turn(disk).await?))
            }
            RegistryOp::CompareAndSwap { expected, entry, new_hosts, over, haste } => {
                match self.swap_over(over, expected, &entry, new_hosts, haste).await? {
                    Ok(revision) => {
                        self.note_version(entry.era, revision);
                        RegistryReply::Swapped(revision)
                    }
                    Err(current) => RegistryReply::Current(Box::new(current)),
                }
            }
            RegistryOp::Halt { seen, evidence_of, reason } => {
                self.halt(&seen, evidence_of, reason).await?;
                RegistryReply::Current(Box::new(self.get(seen.disk).await?))
            }
            RegistryOp::Scan(_) if self.cluster().await?.era().is_err() => RegistryReply::Halted,
            RegistryOp::Scan(hosts) => {
                RegistryReply::Found(self.scan(&hosts).await?.into_iter().map(Into::into).collect())
            }
        })
    }

    /// Reads an entry.
    pub async fn get(&self, disk: DiskId) -> Result<Stored> {
        self.get_all(&[disk]).await?.remove(0)
    }

    /// Reads as many entries as fit in one request.
    pub(crate) async fn get_all(&self, disks: &[DiskId]) -> Result<Vec<Result<Stored>>> {
        let reads = Vec::from_iter(disks.iter().flat_map(|it| self.read_either_place(*it, NOW)));
        let read = Txn::new().when(Vec::from_iter(self.is_own_cluster()));
        let response = self.transact(read.and_then(reads)).await?;
        if !response.succeeded() {
            return Err(self.reject_cluster().await);
        }
        let (mut found, now) = (paired_reads_of(&response), revision_of(response.header()));
        let decode = |disk: &DiskId| {
            let pair =
                found.next().ok_or(Error::Unavailable("it answered another request".into()))?;
            stored(*disk, pair.as_ref(), now).inspect(|it| self.note(it))
        };
        Ok(disks.iter().map(decode).collect())
    }

    pub(crate) fn note(&self, stored: &Stored) {
        stored.entry.iter().for_each(|entry| self.note_version(entry.era, stored.revision));
    }

    pub(crate) fn add_roles(&self, disk: DiskId, hosts: BTreeSet<HostId>) -> Vec<TxnOp> {
        hosts.into_iter().map(|host| put_if_absent(self.keys().role(host, disk))).collect()
    }

    /// Looks a disk up by its name.
    pub async fn find(&self, name: &str) -> Result<Option<Disk>> {
        let named = self.read(self.keys().name(name), None).await?;
        let Some(pair) = named.kvs().first() else { return Ok(None) };
        Ok(Disk::from_stored(self.get(decode(pair)?).await?))
    }

    /// Like [`Self::find`], but tells one vacancy of the name from the next.
    pub async fn look_up(&self, name: &str) -> Result<std::result::Result<Disk, Vacancy>> {
        let last = GetOptions::new().with_prefix().with_limit(1);
        let last = last.with_sort(SortTarget::Create, SortOrder::Descend);
        let reads =
            [TxnOp::get(self.keys().name(name), None), TxnOp::get(self.bearers(name), Some(last))];
        let mut found = reads_of(&self.transact(Txn::new().and_then(reads)).await?);
        let [named, last] = [(); 2].map(|()| found.next().flatten());
        let vacancy = Vacancy(Revision(last.map_or(0, |it| it.create_revision().cast_unsigned())));
        let Some(pair) = named else { return Ok(Err(vacancy)) };
        Ok(Disk::from_stored(self.get(decode(&pair)?).await?).ok_or(vacancy))
    }

    /// The folder that has a key for each disk that has had this name.
    fn bearers(&self, name: &str) -> String {
        self.keys().index(&Label::Name(name).path())
    }

    /// The name of the disk that has this volume.
    pub async fn user_of(&self, volume: &VolumeId) -> Result<Option<String>> {
        self.read(self.keys().volume_id(volume), None).await?.kvs().first().map(decode).transpose()
    }

    /// The name of the disk that has this volume's address.
    pub async fn user_at(&self, volume: &Volume) -> Result<Option<String>> {
        self.read(self.keys().volume(volume), None).await?.kvs().first().map(decode).transpose()
    }

    /// Makes a disk, unless its volume is taken or that `vacancy` of its name has ended.
    pub async fn insert(&self, entry: &Entry, vacancy: Vacancy) -> Result<Insertion> {
        let era = self.cluster().await?.era()?;
        let (entry, spec) = (&Entry { era, ..entry.clone() }, &entry.spec);
        let (key, unique) = (self.keys().disk(spec.id), self.unique_keys(spec));
        let puts = self.take_unique_keys(spec).into_iter().chain(self.index(spec));
        let (bearers, end) = (self.bearers(&spec.name), vacancy.0.0.cast_signed() + 1);
        let is_vacant = Compare::create_revision(bearers, CompareOp::Less, end).with_prefix();
        let insert = Txn::new()
            .when(
                unique
                    .iter()
                    .map(|key| absent(key))
                    .chain([is_vacant, self.is_open_in(era)])
                    .collect::<Vec<_>>(),
            )
            .and_then(puts.chain([TxnOp::put(key, encode(entry), None)]).collect::<Vec<_>>())
            .or_else(unique.iter().map(|key| TxnOp::get(&**key, None)).collect::<Vec<_>>());
        let response = self.transact(insert).await?;
        let mut found = reads_of(&response);
        Ok(match [(); 3].map(|()| found.next().flatten()) {
            [None, None, None] if response.succeeded() => Insertion::Made,
            [None, ..] if self.look_up(&spec.name).await?.is_err_and(|now| now != vacancy) => {
                Insertion::NameUsedSince
            }
            [None, None, None] => return Err(Error::Unavailable("it was halted meanwhile".into())),
            [Some(_), ..] => Insertion::NameTaken,
            [_, Some(user), _] => Insertion::VolumeTaken(decode(&user)?),
            [.., Some(user)] => Insertion::IdentityTaken(decode(&user)?),
        })
    }

    /// Leaves only a tombstone of a disk, if its entry is still as given. Returns whether it was.
    pub async fn remove(&self, disk: &Disk) -> Result<bool> {
        self.move_tombstones().await?;
        let key = self.keys().disk(disk.entry.spec.id);
        let era = self.cluster().await?.era()?;
        let mut writes = self.release_unique_keys(&disk.entry.spec);
        writes.extend(self.end_memberships(&disk.entry));
        writes.extend(self.keys_in_index(&disk.entry.spec).map(put_if_absent));
        let tombstone = Entry { era: disk.entry.era.min(era), ..disk.entry.tombstone() };
        writes.extend(self.put_tombstone(&tombstone));
        let remove = Txn::new()
            .when([unchanged(&key, disk.revision), self.is_open_in(era)])
            .and_then(writes);
        Ok(self.transact(remove).await?.succeeded())
    }

    pub(crate) fn take_unique_keys(&self, spec: &DiskSpec) -> Vec<TxnOp> {
        let values = [encode(&spec.id), encode(&spec.name), encode(&spec.name)];
        let keys = self.unique_keys(spec).into_iter();
        keys.zip(values).map(|(key, value)| TxnOp::put(key, value, None)).collect()
    }

    pub(crate) fn release_unique_keys(&self, spec: &DiskSpec) -> Vec<TxnOp> {
        self.unique_keys(spec).into_iter().map(|key| TxnOp::delete(key, None)).collect()
    }

    /// The keys of what no two disks may share: a name, a volume's address, and its identity.
    fn unique_keys(&self, spec: &DiskSpec) -> Vec<String> {
        let keys = self.keys();
        let identity = spec.volume.identity.iter().map(|identity| keys.volume_id(identity));
        [keys.name(&spec.name), keys.volume(&spec.volume)].into_iter().chain(identity).collect()
    }

    pub(crate) async fn transact(&self, transaction: Txn) -> Result<TxnResponse> {
        self.transact_over(None, transaction).await
    }

    pub(crate) async fn transact_over(
        &self,
        only: Option<RegistryConnection>,
        transaction: Txn,
    ) -> Result<TxnResponse> {
        self.call_over(only, |mut client| async move { client.txn(transaction).await }).await
    }

    pub(crate) async fn read(
        &self,
        key: impl Into<Vec<u8>>,
        options: Option<GetOptions>,
    ) -> Result<GetResponse> {
        let key = key.into();
        self.call(|mut client| async move { client.get(key, options).await }).await
    }
}
