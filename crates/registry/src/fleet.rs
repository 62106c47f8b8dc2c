//! Reading the fleet, and following it.

use std::collections::{BTreeMap, BTreeSet};

use etcd_client::{Compare, CompareOp, EventType, GetOptions, KeyValue, Txn, TxnOp, WatchOptions};
use tandem_log::HostId;

use crate::follow::next_response;
use crate::keys::{Keys, decode, host_of, reads_of};
use crate::link::{EtcdConnection, TIMEOUT};
use crate::scan::NOW;
use crate::{Fleet, HostRecord, Member, Registry, Result};

/// What a host that follows the fleet has learned.
#[derive(Debug, Default)]
pub struct FleetNews {
    /// The hosts that have changed, as they are now.
    pub members: Fleet,
    /// There are no others. An etcd that was restored may have forgotten some.
    pub is_whole: bool,
}

impl FleetNews {
    /// Brings `fleet` up to date.
    pub fn apply_to(self, fleet: &mut Fleet) {
        if self.is_whole {
            fleet.clear();
        }
        fleet.extend(self.members);
    }

    /// Adds what was learned later.
    pub fn merge(&mut self, later: Self) {
        self.is_whole |= later.is_whole;
        later.apply_to(&mut self.members);
    }
}

/// The keys under `fleet/`, decoded.
#[derive(Default)]
struct Folder {
    records: BTreeMap<HostId, HostRecord>,
    live: BTreeSet<HostId>,
}

impl Folder {
    fn apply(&mut self, keys: &Keys, change: EventType, pair: &KeyValue) {
        let Some(host) = host_of(pair) else { return };
        let is_lease = pair.key() == keys.live(host).as_bytes();
        match (is_lease, change) {
            (true, EventType::Put) => drop(self.live.insert(host)),
            (true, EventType::Delete) => drop(self.live.remove(&host)),
            // Nothing of Tandem's deletes a record, and a host must go on reaching its mirrors.
            (false, EventType::Delete) => {}
            (false, EventType::Put) => match decode(pair) {
                Ok(record) => drop(self.records.insert(host, record)),
                // One bad record must not hide all the others.
                Err(error) => tracing::error!(%error),
            },
        }
    }

    fn members(&self, hosts: impl Iterator<Item = HostId>) -> Fleet {
        let member = |host| {
            let record = self.records.get(&host)?.clone();
            Some((host, Member { record, live: self.live.contains(&host) }))
        };
        hosts.filter_map(member).collect()
    }

    fn fleet(&self) -> Fleet {
        self.members(self.records.keys().copied())
    }
}

impl Registry {
    /// Every host that has ever joined.
    pub async fn fleet(&self) -> Result<Fleet> {
        Ok(self.fleet_and_revision().await?.0)
    }

    /// One of them.
    pub async fn member(&self, host: HostId) -> Result<Option<Member>> {
        let reads =
            [self.keys().record(host), self.keys().live(host)].map(|it| TxnOp::get(it, None));
        let mut folder = Folder::default();
        for pair in reads_of(&self.transact(Txn::new().and_then(reads)).await?).flatten() {
            folder.apply(self.keys(), EventType::Put, &pair);
        }
        Ok(folder.fleet().remove(&host))
    }

    pub(crate) async fn fleet_and_revision(&self) -> Result<(Fleet, i64)> {
        let (folder, read_at) = self.read_fleet().await?;
        Ok((folder.fleet(), read_at))
    }

    pub(crate) fn has_no_record_newer_than(&self, revision: i64) -> Compare {
        Compare::mod_revision(self.keys().records(), CompareOp::Less, revision + 1).with_prefix()
    }

    /// Reports the whole fleet on each new connection, and then its changes, for as long as this is polled.
    pub async fn follow_fleet(&self, report: impl Fn(FleetNews)) {
        self.persist("fleet", |link| self.watch_fleet(link, &report)).await;
    }

    /// The records of a few hosts that are live, at most `count`.
    pub(crate) async fn sample_of_live(&self, count: usize) -> Result<Vec<HostRecord>> {
        let options = GetOptions::new().with_prefix().with_keys_only().with_limit(count as i64);
        let live = self.read(self.keys().leases(), Some(options)).await?;
        let hosts = live.kvs().iter().filter_map(host_of);
        let reads = Vec::from_iter(hosts.map(|host| TxnOp::get(self.keys().record(host), None)));
        let response = self.transact(Txn::new().and_then(reads)).await?;
        Ok(reads_of(&response).flatten().filter_map(|pair| decode(&pair).ok()).collect())
    }

    async fn read_fleet(&self) -> Result<(Folder, i64)> {
        let (pairs, read_at) = self.read_folder(&self.keys().fleet(), NOW).await?;
        let mut folder = Folder::default();
        pairs.iter().for_each(|pair| folder.apply(self.keys(), EventType::Put, pair));
        Ok((folder, read_at))
    }

    async fn watch_fleet(&self, link: EtcdConnection, report: impl Fn(FleetNews)) -> Result<()> {
        let (mut folder, read_at) = self.read_fleet().await?;
        let options = WatchOptions::new().with_prefix().with_start_revision(read_at + 1);
        let mut client = link.client.clone();
        let opening = client.watch(self.keys().fleet(), Some(options));
        let (_requests, mut responses) = link.expect(TIMEOUT, opening).await?.split();
        report(FleetNews { members: folder.fleet(), is_whole: true });
        loop {
            let response = next_response(&mut responses).await?;
            if response.canceled() {
                // Its start was compacted away. Begin again from a new reading.
                return Ok(());
            }
            for event in response.events() {
                event.kv().inspect(|pair| folder.apply(self.keys(), event.event_type(), pair));
            }
            let changed = response.events().iter().filter_map(|event| host_of(event.kv()?));
            report(FleetNews { members: folder.members(changed), is_whole: false });
        }
    }
}
