//! A holder keeps records on its flash, for its own disks and for other hosts'.
//!
//! It obeys only the newest claim that it has seen in a disk's entry. So seeing a takeover's claim
//! *is* being sealed, and a restart, which forgets the entry, must read it afresh before it obeys
//! anyone.

mod append;
mod cache;
mod copy;
mod read;
mod recovery;
mod store;
mod unread;

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tandem_log::record::Record;
use tandem_log::{Epoch, HostId, Seq};

pub use self::append::{Stream, Then};
pub use self::copy::{CopyPace, MAX_PAUSE};
pub use self::recovery::{recover, scrub};
pub use self::store::{Fullness, SegmentId, Store};
pub use self::unread::read_unread_segments;
use crate::calls::Answer;
use crate::disk::Disk;
use crate::message::{Asked, Body, HolderRequest, Reply};
use crate::node::{Node, Stage};
use crate::rules::{Rule, holds};
use crate::{Lane, Urgency};

/// How long a request waits for this host to see the claim that it is made under.
const CLAIM_PATIENCE: Duration = Duration::from_millis(500);

impl Disk {
    fn obeys(&self, host: HostId, epoch: Epoch) -> bool {
        self.entry().is_some_and(|entry| {
            (entry.epoch == epoch && entry.taker == Some(host))
                || (!holds(Rule::Seal) && entry.epoch > epoch)
        })
    }

    fn has_seen(&self, epoch: Epoch) -> bool {
        self.entry().is_some_and(|entry| entry.epoch >= epoch)
    }

    async fn await_claim(&self, epoch: Epoch) -> Option<()> {
        self.node.clock.within(CLAIM_PATIENCE, self.changed.until(|| self.has_seen(epoch))).await
    }

    /// An acknowledgement is also a lease, so the seal is checked at the moment of sending it.
    pub fn acknowledge(&self, to: HostId, asked: Asked, seqs: std::ops::Range<Seq>) {
        if self.obeys(to, asked.epoch) {
            self.node.send(to, Lane::Fast, Body::Ack { asked, seqs, health: self.node.health() });
        }
    }
}

/// The mirror's half of the write path. Without a record, it only renews the owner's lease.
pub fn append(node: &Rc<Node>, from: HostId, asked: Asked, record: Option<Bytes>) {
    if node.stage.get() == Stage::Recovering {
        return;
    }
    let disk = Disk::follow(node, asked.disk);
    if disk.has_seen(asked.epoch) {
        return accept(&disk, from, asked, record);
    }
    let watched = disk.in_use();
    node.spawn(Urgency::Guest, async move {
        let _watched = watched;
        if disk.await_claim(asked.epoch).await.is_some() {
            accept(&disk, from, asked, record);
        }
    });
}

fn accept(disk: &Disk, from: HostId, asked: Asked, record: Option<Bytes>) {
    let Some(bytes) = record else { return disk.acknowledge(from, asked, Seq(0)..Seq(0)) };
    let node = &disk.node;
    let record = Record::parse(&bytes).ok().filter(|record| disk.fits(record));
    let Some(record) = record.filter(|_| disk.obeys(from, asked.epoch)) else { return };
    if node.store.borrow().has(disk.id, &record.seqs()) {
        disk.acknowledge(from, asked, record.seqs());
    } else if node.append(disk.id, Stream::Live, &[record], Then::Acknowledge(from, asked)) == 0 {
        node.pong(from, None);
    }
}

/// Serves the claimant of `epoch`, which may be this host itself.
pub async fn serve(
    disk: &Disk,
    from: HostId,
    epoch: Epoch,
    urgency: Urgency,
    request: HolderRequest,
) -> Option<Reply> {
    disk.await_claim(epoch).await?;
    if !disk.obeys(from, epoch) {
        return None;
    }
    let node = &disk.node;
    Some(match request {
        HolderRequest::Seal => Reply::Inventory(node.store.borrow().inventory(disk.id)),
        HolderRequest::Outlines(seqs) => Reply::Outlines(node.outlines(disk.id, seqs).await),
        HolderRequest::Fetch(seqs) => {
            Reply::Bytes(Record::join(&node.read_records(disk.id, seqs, urgency).await))
        }
        HolderRequest::Copy { lender, seqs, needed } => {
            disk.copy_from(lender, seqs, needed).await?
        }
        HolderRequest::Put(bytes) => {
            let records = Record::parse_run(disk.id, &bytes);
            let size: usize = records.iter().map(|record| record.bytes().len()).sum();
            let sound = size == bytes.len() && records.iter().all(|record| disk.fits(record));
            (sound && node.put(disk.id, &records).await).then_some(Reply::Done)?
        }
    })
}

impl Disk {
    /// Whether a record from a peer belongs in this disk's log, on this host's kind of flash.
    fn fits(&self, record: &Record) -> bool {
        let outline = record.outline();
        let (seq, align) = (outline.seqs.start, self.node.geometry.sector_bytes);
        record.header().disk == self.id
            && !outline.seqs.end.is_fill()
            && *outline
                == tandem_log::record::Outline::new(seq, outline.kind, outline.range.clone(), align)
    }

    /// Asks one of this disk's holders, which may be this host itself.
    pub async fn ask_holder(
        &self,
        holder: HostId,
        epoch: Epoch,
        urgency: Urgency,
        patience: Duration,
        request: HolderRequest,
    ) -> Option<Answer> {
        let node = &self.node;
        if holder != node.me.host {
            let request = crate::message::Request::Holder(epoch, request);
            return node.call(holder, urgency, patience, self.id, request).await;
        }
        let reply = serve(self, holder, epoch, urgency, request).await?;
        Some(Answer { from: node.me, health: node.health(), reply })
    }
}
