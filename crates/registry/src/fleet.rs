//! Reading the fleet, and following it.

use std::collections::{BTreeMap, BTreeSet};

use etcd_client::{EventType, KeyValue, WatchOptions};
use tandem_log::HostId;
use tokio::sync::watch;

use crate::follow::next_response;
use crate::keys::{Keys, decode, host_of};
use crate::link::{EtcdConnection, TIMEOUT};
use crate::scan::NOW;
use crate::{Fleet, HostRecord, Member, Registry, Result};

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

    fn fleet(&self) -> Fleet {
        let member = |(host, record): (&HostId, &HostRecord)| {
            (*host, Member { record: record.clone(), live: self.live.contains(host) })
        };
        self.records.iter().map(member).collect()
    }
}

impl Registry {
    /// Every host that has ever joined.
    pub async fn fleet(&self) -> Result<Fleet> {
        Ok(self.fleet_and_revision().await?.0)
    }

    pub(crate) async fn fleet_and_revision(&self) -> Result<(Fleet, i64)> {
        let (folder, read_at) = self.read_fleet().await?;
        Ok((folder.fleet(), read_at))
    }

    /// Keeps `latest` current for as long as this is polled. A slow reader sees only the newest.
    pub async fn follow_fleet(&self, latest: &watch::Sender<Fleet>) {
        self.persist("fleet", |link| self.watch_fleet(link, latest)).await;
    }

    async fn read_fleet(&self) -> Result<(Folder, i64)> {
        let (pairs, read_at) = self.read_folder(&self.keys().fleet(), NOW).await?;
        let mut folder = Folder::default();
        pairs.iter().for_each(|pair| folder.apply(self.keys(), EventType::Put, pair));
        Ok((folder, read_at))
    }

    async fn watch_fleet(&self, link: EtcdConnection, latest: &watch::Sender<Fleet>) -> Result<()> {
        let (mut folder, read_at) = self.read_fleet().await?;
        let options = WatchOptions::new().with_prefix().with_start_revision(read_at + 1);
        let mut client = link.client.clone();
        let opening = client.watch(self.keys().fleet(), Some(options));
        let (_requests, mut responses) = link.expect(TIMEOUT, opening).await?.split();
        loop {
            let fleet = folder.fleet();
            latest.send_if_modified(|known| std::mem::replace(known, fleet) != *known);
            let response = next_response(&mut responses).await?;
            if response.canceled() {
                // Its start was compacted away. Begin again from a new reading.
                return Ok(());
            }
            for event in response.events() {
                event.kv().inspect(|pair| folder.apply(self.keys(), event.event_type(), pair));
            }
        }
    }
}
