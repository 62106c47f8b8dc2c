//! The ledger: this host's copy, on its own flash, of the newest registry entry that it has seen
//! of each disk.
//!
//! It shows when the registry has gone back in time, and `tandem recover` rebuilds the registry
//! from all hosts' ledgers. So an entry is written here before the host acts on it. If the flash
//! fails, the host acts all the same, but it neither frees records nor acknowledges as a mirror.

mod frame;
mod table;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tandem_log::{ClusterId, DiskId, Epoch, HostId};

pub(crate) use self::table::Table;
use crate::holder::FlashError;
use crate::limits::LEDGER_WRITE_TIMEOUT;
use crate::node::Node;
use crate::task::Signal;
use crate::{Entry, Era, FlashOp, Revision, Urgency};

const RETRY: Duration = Duration::from_millis(500);
const READ_BYTES: u64 = 64 << 10;
const READS_AT_ONCE: usize = 8;

/// What a ledger has on one disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerRecord {
    /// The registry's revision of the entry.
    pub revision: Revision,
    /// The entry.
    pub entry: Entry,
    /// The last epoch that this ledger followed from when its host claimed it. For that epoch it has
    /// every watermark that the owner relied on.
    pub owned: Epoch,
}

impl LedgerRecord {
    /// Its place in the registry's history.
    pub fn position(&self) -> (Era, Revision) {
        (self.entry.era, self.revision)
    }

    /// Whether a registry that had this record can have `entry` later, without having lost anything.
    pub fn is_followed_by(&self, entry: &Entry, revision: Revision) -> bool {
        let position = (entry.era, revision);
        entry.era > self.entry.era
            || (position == self.position() && *entry == self.entry)
            || (position > self.position() && entry.descends_from(&self.entry))
    }
}

/// The ledger as a host's tasks share it.
#[derive(Default)]
pub struct SharedLedger {
    /// `None` until the flash has been read.
    table: RefCell<Option<Table>>,
    has_tried_to_read: Cell<bool>,
    /// The last write failed or is overdue. Nothing new is taken until one succeeds.
    failing: Cell<bool>,
    full: Cell<bool>,
    cluster: Cell<Option<ClusterId>>,
    /// `tandem recover` has read this ledger in order to begin that era.
    frozen_until: Cell<Era>,
    changed: Signal,
}

impl SharedLedger {
    fn look<T>(&self, at: impl FnOnce(&Table) -> Option<T>) -> Option<T> {
        self.table.borrow().as_ref().and_then(at)
    }

    pub fn join(&self, cluster: ClusterId) {
        self.cluster.set(Some(cluster));
        self.table.borrow_mut().iter_mut().for_each(|table| table.set_cluster(cluster));
        self.changed.notify();
    }

    /// The cluster that the ledger belongs to, or `None` if it cannot be read or belongs to none.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.look(Table::cluster)
    }

    /// Waits until the ledger has been read, or has once failed to be.
    pub async fn first_read(&self) {
        self.changed.until(|| self.has_tried_to_read.get()).await;
    }

    pub fn records(&self) -> Vec<Rc<LedgerRecord>> {
        self.look(|table| Some(table.records().cloned().collect())).unwrap_or_default()
    }

    /// The disks in which `host` had a role, as far as the ledger knows.
    pub fn disks_of(&self, host: HostId) -> Vec<DiskId> {
        let records = self.records().into_iter().filter(|record| record.entry.concerns(host));
        records.map(|record| record.entry.spec.id).collect()
    }

    /// The newest record of a disk that flash may have.
    pub fn latest(&self, disk: DiskId) -> Option<Rc<LedgerRecord>> {
        self.look(|table| table.latest(disk).cloned())
    }

    /// The newest record of a disk that flash is known to have.
    pub fn durable(&self, disk: DiskId) -> Option<Rc<LedgerRecord>> {
        self.look(|table| table.durable(disk).cloned())
    }

    /// Whether a disk that is in use has been refused for want of room.
    pub fn is_full(&self) -> bool {
        self.full.get()
    }

    pub fn freeze(&self, until: Era) {
        self.frozen_until.set(until);
    }

    pub fn frozen_until(&self) -> Era {
        self.frozen_until.get()
    }

    /// Starts to make a record durable, if the ledger works and has room. It is offered again later.
    pub fn offer(&self, record: &Rc<LedgerRecord>, in_use: impl Fn(DiskId) -> bool) {
        let mut table = self.table.borrow_mut();
        let Some(table) = table.as_mut().filter(|_| !self.failing.get()) else { return };
        if table.latest(record.entry.spec.id).is_some_and(|it| it.position() >= record.position()) {
            return;
        }
        if table.put(record.clone(), in_use).is_err() {
            self.full.set(true);
        }
        self.changed.notify();
    }

    /// Waits until a record that has been offered is durable, or will not be soon.
    pub async fn written(&self, record: &LedgerRecord) {
        let disk = record.entry.spec.id;
        let covers =
            |it: Option<Rc<LedgerRecord>>| it.is_some_and(|it| it.position() >= record.position());
        let is_settled =
            || self.failing.get() || covers(self.durable(disk)) || !covers(self.latest(disk));
        self.changed.until(is_settled).await;
    }
}

/// The one task that reads and writes the ledger.
pub async fn keep(node: Rc<Node>) {
    let ledger = &node.ledger;
    let mut table = read(&node).await;
    ledger.cluster.get().into_iter().for_each(|cluster| table.set_cluster(cluster));
    ledger.table.replace(Some(table));
    ledger.has_tried_to_read.set(true);
    ledger.changed.notify();

    let needs_write = || ledger.look(|table| Some(table.needs_write())) == Some(true);
    let mut has_missed_records = true;
    loop {
        let was_full = ledger.full.take();
        if std::mem::take(&mut has_missed_records) || was_full {
            let disks = node.disks.borrow();
            let in_use = disks.values().filter(|disk| disk.watched_entry().is_some());
            in_use.for_each(|disk| disk.offer_to_ledger());
        }
        if ledger.is_full() {
            if !was_full {
                tracing::error!("the ledger is full: move disks away, or use larger flash");
            }
            node.clock.within(RETRY, ledger.changed.until(needs_write)).await;
        } else {
            ledger.changed.until(|| needs_write() || ledger.is_full()).await;
        }
        if needs_write() {
            has_missed_records = write(&node).await;
        }
    }
}

/// Makes one write. Returns whether the ledger had been refusing records, and now takes them again.
async fn write(node: &Rc<Node>) -> bool {
    let ledger = &node.ledger;
    let request = ledger.table.borrow_mut().as_mut().expect("it has been read").begin_write();
    let mut write = std::pin::pin!(node.flash(Urgency::Guest, request));
    let succeeded = match node.clock.within(LEDGER_WRITE_TIMEOUT, &mut write).await {
        Some(result) => result.is_ok(),
        None => {
            ledger.failing.set(true);
            ledger.changed.notify();
            write.await.is_ok()
        }
    };
    ledger.table.borrow_mut().as_mut().expect("it has been read").finish_write(succeeded);
    let was_failing = ledger.failing.replace(!succeeded);
    ledger.changed.notify();
    if !succeeded {
        if !was_failing {
            tracing::error!("cannot write the ledger: this host goes on without it");
        }
        node.clock.sleep(RETRY).await;
    } else {
        let disks: Vec<_> = node.disks.borrow().values().cloned().collect();
        disks.iter().for_each(|disk| disk.ledger_advanced());
    }
    succeeded && was_failing
}

/// Reads the ledger, however long the device takes to allow that. Sectors that fail twice running
/// on a device that works are taken for bad.
async fn read(node: &Node) -> Table {
    let mut bad_before = Vec::new();
    loop {
        match read_region(node).await {
            Ok((region, bad)) if bad.is_empty() || bad == bad_before => {
                let mut table = Table::load(node.me.flash, node.geometry, &region);
                if bad.len() > 1 {
                    tracing::warn!(bad_sectors = bad.len(), "part of the ledger cannot be read");
                    table.allow_for_lost_frames();
                }
                return table;
            }
            Ok((_, bad)) if bad_before.is_empty() => bad_before = bad,
            outcome => {
                bad_before = outcome.map(|(_, bad)| bad).unwrap_or_default();
                if !node.ledger.has_tried_to_read.replace(true) {
                    tracing::error!("cannot read the ledger: this host goes on without it");
                }
                node.ledger.changed.notify();
                node.clock.sleep(RETRY).await;
            }
        }
    }
}

/// The ledger's bytes with zeros for bad sectors, and the offsets of those.
async fn read_region(node: &Node) -> Result<(Vec<u8>, Vec<u64>), FlashError> {
    let read = |offset, len| node.flash(Urgency::Background, FlashOp::Read { offset, len });
    let starts = stream::iter(node.geometry.ledger().step_by(READ_BYTES as usize));
    let chunks = starts.map(|start| async move { (start, read(start, READ_BYTES).await) });
    let mut chunks = chunks.buffered(READS_AT_ONCE);
    let (mut region, mut bad, sector_bytes) = (Vec::new(), Vec::new(), node.geometry.sector_bytes);
    while let Some((start, chunk)) = chunks.next().await {
        if chunk != Err(FlashError::Medium) {
            region.extend_from_slice(&chunk?);
            continue;
        }
        for offset in (start..start + READ_BYTES).step_by(sector_bytes as usize) {
            match read(offset, sector_bytes).await {
                Err(FlashError::Medium) => {
                    bad.push(offset);
                    region.resize(region.len() + sector_bytes as usize, 0);
                }
                sector => region.extend_from_slice(&sector?),
            }
        }
    }
    Ok((region, bad))
}
