//! What must be so before a drive leaves a host's roster, and is no longer missed.
//!
//! A drive that can be read is emptied into the others, and no other host takes part. One that cannot
//! is left to the owners' repair, and they say when that is done. So are a drive's damaged records.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use rangemap::RangeSet;
use tandem_log::record::Record;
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
use crate::{DriveIndex, Entry, Identity, Urgency};

const ASK_OWNER_EVERY: Duration = Duration::from_secs(1);
const OWNER_TIMEOUT: Duration = Duration::from_secs(5);
const DISKS_AT_ONCE: usize = 8;

/// What some records of a drive that is leaving need next.
enum Step {
    /// No drive that stays has them.
    Copy(Range<Seq>),
    /// One has, but that copy may be damaged: damage is the usual reason for a second copy.
    Verify(Range<Seq>),
}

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

    /// Returns once the needed records that were damaged on a vacated drive have all their copies
    /// again. Until then, only that drive would tell a later start that this host lacks them.
    pub async fn until_damage_is_repaired(&self, id: DriveId) {
        let drive = self.drives().into_iter().find(|it| it.id == id && it.is_read);
        if let Some(drive) = drive.filter(|_| holds(Rule::DamagedIsNotMoved)) {
            self.in_every_shard(Chore::AwaitRepairOfDamage(drive.index)).await;
        }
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
        let mut verified = RangeSet::new();
        while self.holder.store.borrow().is_held(disk, id) {
            let step = self.holder.store.borrow().next_step(id, &verified);
            let progress = match step {
                Some(Step::Copy(seqs)) => self.store_again(disk, seqs).await,
                Some(Step::Verify(seqs)) => (self.read_chunk(disk, seqs).await)
                    .map(|(records, _)| verified.extend(records.iter().map(Record::seqs))),
                None if self.holder.store.borrow_mut().finish_move(id) => return,
                None => None,
            };
            if progress.is_none() {
                self.clock.sleep(HEARTBEAT).await;
            }
        }
    }

    /// A read that meets damage has it mapped, which brings out any other copy on this host.
    async fn read_chunk(
        self: &Rc<Self>,
        disk: DiskId,
        seqs: Range<Seq>,
    ) -> Option<(Vec<Record>, Bytes)> {
        let chunk = seqs.start..seqs.end.min(seqs.start + COPY_CHUNK_SECTORS);
        self.read_records(disk, chunk, Urgency::Background).await
    }

    /// Copies the first records of `seqs` to a drive that stays, within the room and the rate of a repair.
    async fn store_again(self: &Rc<Self>, disk: DiskId, seqs: Range<Seq>) -> Option<()> {
        (self.holder.store.borrow().fullness_of_writable() < Fullness::REPAIR).then_some(())?;
        let (records, bytes) = self.read_chunk(disk, seqs).await?;
        self.put(disk, &records).await.then_some(())?;
        self.clock.sleep_until(self.pace_copy(bytes.len() as u64, true)).await;
        Some(())
    }

    pub(super) async fn await_repair_of_damage(self: &Rc<Self>, drive: DriveIndex) {
        let store = &self.holder.store;
        let disks = store.borrow().disks();
        let await_repair = async |id| {
            let has_lost_records = || {
                let segments = store.borrow_mut().held_on(drive, id);
                segments.into_iter().any(|it| store.borrow().has_lost_records(it))
            };
            while has_lost_records() && !Disk::follow(self, id).does_without_absent_drives().await {
                self.clock.sleep(ASK_OWNER_EVERY).await;
            }
        };
        stream::iter(disks).for_each_concurrent(DISKS_AT_ONCE, await_repair).await;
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
    async fn does_without_absent_drives(self: &Rc<Self>) -> bool {
        let node = &self.node;
        let away_until = node.holder.store.borrow().away_until(self.id);
        let has_left =
            |entry: &Entry| entry.removed || entry.holders.iter().all(|it| it.host != node.me.host);
        let Some(entry) = self.watched_entry() else {
            // Without a watch, no watermark would ever pass the damage that this host remembers.
            return away_until == Seq(0) || self.refresh().await.is_ok_and(|it| has_left(&it));
        };
        if has_left(&entry) {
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

    /// What is left to do for a segment's needed records, of which `verified` were read elsewhere.
    fn next_step(&self, id: SegmentId, verified: &RangeSet<Seq>) -> Option<Step> {
        let segment = self.segments.get(id)?;
        let extents = &self.extents[&segment.disk];
        let is_needed = |seqs: &Range<Seq>| seqs.end > extents.watermark;
        segment.intact_runs().find_map(|run| {
            extents.runs.overlapping(&run.seqs).find_map(|(seqs, at)| {
                let seqs = seqs.overlap(&run.seqs).filter(is_needed)?;
                if !self.view.writable.has(at.segment.drive()) {
                    return Some(Step::Copy(seqs));
                }
                let unread = verified.gaps(&seqs).find(is_needed);
                unread.filter(|_| holds(Rule::VerifyOtherCopy)).map(Step::Verify)
            })
        })
    }

    /// Whether a segment has lost a needed record of which this host has no other copy.
    fn has_lost_records(&self, id: SegmentId) -> bool {
        self.segments.get(id).is_some_and(|segment| {
            let extents = &self.extents[&segment.disk];
            let mut gaps = segment.runs.iter().flat_map(|run| extents.runs.gaps(&run.seqs));
            !segment.holes.is_empty() && gaps.any(|gap| gap.end > extents.watermark)
        })
    }

    /// Empties a segment whose intact records have all been moved, unless it is the evidence of a
    /// lost one. Returns false if more records may be on their way to it.
    fn finish_move(&mut self, id: SegmentId) -> bool {
        let is_closed = self.segment(id).writer.is_none();
        if is_closed && !self.has_lost_records(id) {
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
