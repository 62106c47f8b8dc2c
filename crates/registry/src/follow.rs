//! Following the entries of the few disks that one host cares about.
//!
//! Each disk is watched from the present, and read once etcd has confirmed the watch. No change
//! can fall between the two, and since no history is needed, an outage of any length and a
//! compaction are mended in the same way: start again.

use std::collections::BTreeMap;
use std::sync::Arc;

use etcd_client::{
    EventType, WatchOptions, WatchRequestSender, WatchResponse, WatchResponseStream,
};
use futures_util::FutureExt;
use parking_lot::Mutex;
use tandem_log::DiskId;
use tandem_protocol::{Revision, Stored};
use tokio::sync::{Notify, Semaphore};
use tokio::time::sleep;

use crate::disks::{readable, stored};
use crate::link::{EtcdConnection, RETRY_PAUSE, TIMEOUT};
use crate::scan::NOW;
use crate::{Error, Registry, Result};

/// A fleet that reconnects begins its watches no faster than etcd confirms them.
const WATCHES_BEGUN_AT_ONCE: usize = 16;

/// The disks to follow. Clones share the set, and no method waits for I/O.
#[derive(Clone, Default)]
pub struct Watches(Arc<Shared>);

#[derive(Default)]
struct Shared {
    wanted: Mutex<Wanted>,
    changed: Notify,
}

/// etcd's name for one watch on a stream. None is used twice, so watching a disk again always
/// reports its entry again.
type WatchId = i64;

#[derive(Default)]
struct Wanted {
    last_id: WatchId,
    ids: BTreeMap<DiskId, WatchId>,
    watches: BTreeMap<WatchId, Watch>,
}

struct Watch {
    disk: DiskId,
    reported: Option<Revision>,
}

impl Watches {
    /// Reports this disk's entry now, and after every change.
    pub fn watch(&self, disk: DiskId) {
        let wanted = &mut *self.0.wanted.lock();
        wanted.last_id += 1;
        if let Some(replaced) = wanted.ids.insert(disk, wanted.last_id) {
            wanted.watches.remove(&replaced);
        }
        wanted.watches.insert(wanted.last_id, Watch { disk, reported: None });
        self.0.changed.notify_one();
    }

    /// Stops reporting it.
    pub fn unwatch(&self, disk: DiskId) {
        let wanted = &mut *self.0.wanted.lock();
        if let Some(id) = wanted.ids.remove(&disk) {
            wanted.watches.remove(&id);
            self.0.changed.notify_one();
        }
    }

    fn disk(&self, id: WatchId) -> Option<DiskId> {
        self.0.wanted.lock().watches.get(&id).map(|watch| watch.disk)
    }

    /// Whether `stored` is news to this watch, which then counts it as reported.
    fn advance(&self, id: WatchId, stored: &Stored) -> bool {
        let mut wanted = self.0.wanted.lock();
        let behind = wanted.watches.get_mut(&id).filter(|it| it.reported < Some(stored.revision));
        behind.map(|watch| watch.reported = Some(stored.revision)).is_some()
    }
}

pub(crate) fn stream_ended() -> Error {
    Error::Unavailable("it closed the stream".into())
}

pub(crate) async fn next_response(stream: &mut WatchResponseStream) -> Result<WatchResponse> {
    stream.message().await?.ok_or_else(stream_ended)
}

impl Registry {
    /// Calls `look` on each new connection and after each change of `key`, for as long as this is
    /// polled.
    pub(crate) async fn follow_key(&self, key: String, look: impl AsyncFn() -> Result<()>) {
        let session = async |link: EtcdConnection| {
            let mut client = link.client.clone();
            let (_requests, mut responses) =
                link.expect(TIMEOUT, client.watch(&*key, None)).await?.split();
            // The first response confirms the watch, so no change falls before the first look.
            while !next_response(&mut responses).await?.canceled() {
                look().await?;
            }
            Ok(())
        };
        self.persist(&key, |link| Box::pin(session(link))).await;
    }

    /// Reports the entries of `watches` for as long as this is polled. Each new connection reports
    /// them all again, and then their changes in rising order.
    pub async fn follow_disks(&self, watches: &Watches, report: impl Fn(Stored)) {
        self.persist("disks", |link| self.watch_disks(link, watches, &report)).await;
    }

    async fn watch_disks(
        &self,
        link: EtcdConnection,
        watches: &Watches,
        report: impl Fn(Stored),
    ) -> Result<()> {
        // This may be an etcd that was restored, whose revisions are lower.
        watches.0.wanted.lock().watches.values_mut().for_each(|watch| watch.reported = None);
        // A stream opens with a watch. This one, whose id is 0, is on a key that is never written.
        let mut client = link.client.clone();
        let opening = client.watch(self.keys().disks(), None);
        let (requests, responses) = link.expect(TIMEOUT, opening).await?.split();
        let room = Semaphore::new(WATCHES_BEGUN_AT_ONCE);
        tokio::select! {
            ended = self.request_watches(requests, watches, &room) => ended,
            ended = self.report_changes(responses, watches, &room, report) => ended,
        }
    }

    /// Keeps the stream's watches the same as the wanted ones.
    async fn request_watches(
        &self,
        mut requests: WatchRequestSender,
        watches: &Watches,
        room: &Semaphore,
    ) -> Result<()> {
        let mut open = BTreeMap::new();
        loop {
            let wanted = watches.0.wanted.lock().ids.clone();
            for (disk, id) in &wanted {
                if open.get(disk) != Some(id) {
                    room.acquire().await.expect("it is never closed").forget();
                    let options = WatchOptions::new().with_watch_id(*id);
                    requests.watch(self.keys().disk(*disk), Some(options)).await?;
                }
            }
            for (disk, id) in open {
                if wanted.get(&disk) != Some(&id) {
                    requests.cancel(id).await?;
                }
            }
            open = wanted;
            watches.0.changed.notified().await;
        }
    }

    async fn report_changes(
        &self,
        mut responses: WatchResponseStream,
        watches: &Watches,
        room: &Semaphore,
        report: impl Fn(Stored),
    ) -> Result<()> {
        let report = |id, stored: Option<Stored>| {
            if let Some(stored) = stored.filter(|stored| watches.advance(id, stored)) {
                self.note(&stored);
                report(stored);
            }
        };
        let (mut unread_ids, mut unread, mut confirmed) = (Vec::new(), Vec::new(), 0);
        loop {
            // Confirmations that arrive together are read together.
            let response = match next_response(&mut responses).now_or_never() {
                Some(response) => response?,
                None => {
                    let entries = match self.get_many(&unread, NOW).await {
                        // Ending the session would end all its watches.
                        Err(error) if error.is_timeout() => {
                            sleep(RETRY_PAUSE).await;
                            continue;
                        }
                        entries => entries?,
                    };
                    unread.clear();
                    room.add_permits(std::mem::take(&mut confirmed));
                    unread_ids.drain(..).zip(entries).for_each(|(id, stored)| report(id, stored));
                    next_response(&mut responses).await?
                }
            };
            confirmed += usize::from(response.created());
            let id = response.watch_id();
            let Some(disk) = watches.disk(id) else { continue };
            if response.canceled() {
                return Ok(());
            }
            if response.created() {
                unread_ids.push(id);
                unread.push(disk);
            }
            if let Some(event) = response.events().last()
                && let Some(pair) = event.kv()
            {
                let found = (event.event_type() == EventType::Put).then_some(pair);
                report(id, readable(stored(disk, found, pair.mod_revision())));
            }
        }
    }
}
