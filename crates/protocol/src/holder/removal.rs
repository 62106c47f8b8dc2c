//! What must be so before a drive leaves a host's roster, and is no longer missed.
//!
//! A drive that can be read is emptied into the others, and no other host takes part. One that cannot
//! is left to the owners' repair, and they say when that is done.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tandem_log::{DiskId, DriveId, Seq, Span};

use super::cache::Class;
use super::chores::Chore;
use super::recovery::outlive_earlier_runs;
use super::store::{SegmentId, Store};
use crate::disk::Disk;
use crate::fullness::Fullness;
use crate::limits::{COPY_CHUNK_SECTORS, HEARTBEAT};
use crate::message::{Reply, Request};
use crate::node::Node;
use crate::rules::{Rule, holds};
use crate::task::{OnDrop, yield_now};
use crate::{DriveIndex, Identity, Urgency};

const ASK_OWNER_EVERY: Duration = Duration::from_secs(1);
const OWNER_TIMEOUT: Duration = Duration::from_secs(5);
const DISKS_AT_ONCE: usize = 8;

impl Node {
    /// Moves a drive's needed records to the other drives. It takes no new ones while this runs, or
    /// while the result lives. Without room or a way to read them, this waits for destage.
    pub async fn vacate_drive(self: &Rc<Self>, id: DriveId) -> impl Sized + use<> {
        let find = || self.drives().into_iter().find(|it| it.id == id && it.is_read);
        self.changed.until(|| find().is_some()).await;
        let (drive, node) = (find().expect("a drive stays read").index, self.clone());
        self.change_flash_status(|status| status.drive(drive).removals += 1);
        let leaving = OnDrop(move || node.change_flash_status(|it| it.drive(drive).removals -= 1));
        if holds(Rule::MoveBeforeRemoving) {
            self.in_every_shard(Chore::Vacate(drive)).await;
        }
        leaving
    }

    /// Returns once no takeover can depend on what an earlier run of this host acknowledged.
    pub async fn earlier_runs_outlived(&self) {
        self.in_every_shard(Chore::OutliveEarlierRuns).await;
    }

    /// Returns at a moment when no takeover and no read could need the drives that do not work.
    pub async fn until_absent_drives_are_spare(&self) {
        let damage = || self.shard.common().flash.lock().report().damage;
        let mut repaired = None;
        while repaired != Some(damage()) && holds(Rule::RepairBeforeRemoving) {
            repaired = Some(damage());
            self.in_every_shard(Chore::AwaitRepairs).await;
        }
    }

    pub(super) async fn move_records_off(self: &Rc<Self>, drive: DriveIndex) {
        self.refresh_flash_report();
        let disks = self.holder.store.borrow().disks();
        let move_disk = async |disk| {
            let segments = self.holder.store.borrow_mut().held_on(drive, disk);
            for id in segments {
                self.move_segment(disk, id).await;
                yield_now().await;
            }
        };
        stream::iter(disks).for_each_concurrent(DISKS_AT_ONCE, move_disk).await;
        // Only the drive's bad sectors would tell a later start that a record may be missing.
        if !self.holder.store.borrow_mut().space(drive).unread.is_empty() {
            outlive_earlier_runs(self).await;
        }
    }

    /// Each record stays readable here until it is durable elsewhere, so the inventory never shrinks.
    async fn move_segment(self: &Rc<Self>, disk: DiskId, id: SegmentId) {
        self.close_segment(id);
        while self.holder.store.borrow().is_held(disk, id) {
            let unmoved = self.holder.store.borrow().first_unmoved(id);
            let has_moved = match unmoved {
                Some(seqs) => self.store_again(disk, seqs).await.is_some(),
                None => self.holder.store.borrow_mut().free_moved(id),
            };
            if !has_moved {
                self.clock.sleep(HEARTBEAT).await;
            }
        }
    }

    /// Copies the first records of `seqs` to a drive that stays, within the room and the rate of a repair.
    async fn store_again(self: &Rc<Self>, disk: DiskId, seqs: Range<Seq>) -> Option<()> {
        (self.holder.store.borrow().fullness_of_writable() < Fullness::REPAIR).then_some(())?;
        let chunk = seqs.start..seqs.end.min(seqs.start + COPY_CHUNK_SECTORS);
        let (records, bytes) = self.read_records(disk, chunk, Urgency::Background).await?;
        self.put(disk, &records).await.then_some(())?;
        self.clock.sleep_until(self.pace_copy(bytes.len() as u64, true)).await;
        Some(())
    }

    pub(super) async fn await_repairs(self: &Rc<Self>) {
        outlive_earlier_runs(self).await;
        self.refresh_flash_report();
        let disks: Vec<_> = self.disks.borrow().keys().copied().collect();
        let await_repair = async |id| {
            while let Some(disk) = self.known_disk(id)
                && !disk.does_without_absent_drives().await
            {
                self.clock.sleep(ASK_OWNER_EVERY).await;
            }
        };
        stream::iter(disks).for_each_concurrent(DISKS_AT_ONCE, await_repair).await;
    }
}

impl Disk {
    async fn does_without_absent_drives(&self) -> bool {
        let node = &self.node;
        let away_until = node.holder.store.borrow().away_until(self.id);
        let Some(entry) = self.watched_entry() else { return away_until == Seq(0) };
        if entry.removed || entry.holders.iter().all(|it| it.host != node.me.host) {
            return true;
        }
        let Some(owner) = entry.owner else { return entry.watermark >= entry.committed };
        // Repair may have put the copies outside the write set. A later run of this host would not know
        // that it lacks them, so a takeover must be bound to look for them.
        let recorded = node.ledger.durable(self.id).map_or(Seq(0), |it| it.entry.committed);
        let damage = node.health().damage;
        let reply = if owner.host == node.me.host {
            self.confirm_repair(node.me, damage).await
        } else {
            let request = Request::HasRepaired { damage };
            let answer =
                node.call(owner.host, Urgency::Background, OWNER_TIMEOUT, self.id, request);
            answer.await.map(|answer| answer.reply)
        };
        matches!(reply, Some(Reply::Done)) && recorded >= away_until
    }

    pub async fn confirm_repair(&self, holder: Identity, damage: u64) -> Option<Reply> {
        self.serving()?.confirm_repair(holder, damage).await
    }
}

impl Store {
    fn is_held(&self, disk: DiskId, id: SegmentId) -> bool {
        let Some(key) = self.segments.get(id).map(|segment| (segment.end, id)) else {
            return false;
        };
        self.extents[&disk].held.range(key..).next() == Some(&key)
    }

    /// The first needed records in a segment that no drive which stays has too.
    fn first_unmoved(&self, id: SegmentId) -> Option<Range<Seq>> {
        let segment = self.segments.get(id)?;
        let extents = &self.extents[&segment.disk];
        segment.intact_runs().find_map(|run| {
            let copies = extents.runs.overlapping(&run.seqs);
            let leaving = copies.filter(|(_, at)| !self.view.writable.has(at.segment.drive()));
            leaving
                .filter_map(|(seqs, _)| seqs.overlap(&run.seqs))
                .find(|it| it.end > extents.watermark)
        })
    }

    /// Empties a segment whose records have all been moved, unless more may be on their way to it.
    fn free_moved(&mut self, id: SegmentId) -> bool {
        let is_closed = self.segment(id).writer.is_none();
        if is_closed {
            assert!(self.first_unmoved(id).is_none());
            self.stop_holding(id, Class::Spare);
            self.leave_cache(id);
            self.clear(id);
            self.offer(id, Class::Spare);
        }
        is_closed
    }

    /// The end of a disk's last needed record that this run has had, and that is on no working drive.
    fn away_until(&self, disk: DiskId) -> Seq {
        let next = |from: Option<Seq>| Some(self.inventory(disk, from?));
        let pages = std::iter::successors(next(Some(Seq(0))), |(page, _)| next(page.continues_at));
        let ends = pages.flat_map(|(page, it)| {
            let suspect_until = it.suspect.last().map_or(Seq(0), |seqs| seqs.end);
            [page.damaged_until, it.away_until, suspect_until]
        });
        ends.max().unwrap_or_default()
    }
}
