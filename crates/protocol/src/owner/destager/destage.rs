//! One pass through the disk in address order, making every array operation count.
//!
//! A write starts at a sector that is due, and takes along all dirty data that one operation
//! can reach. Gaps are bridged with cached clean data or, when the array has reads to spare,
//! with what the array already has there. In a short sweep most dirty data is not due, so a write
//! may start before the due sector, and a piece that would waste an operation is logged again.
//!
//! Trims go to the array as trims, however short, so that they allocate nothing on a thin volume.
//! Only one that lies between the dirty data of one write is written as zeros.
//!
//! One write that fails puts all that are unflushed in doubt, and a failed flush does not say which
//! it has lost. So the passes that follow are *careful*, until one is complete: each of their writes
//! is durable by itself. One that meets a bad sector is halved until the blocks that the array will
//! not take are known. Those are appended to the log again, so they stay dirty and protected, but do
//! not hold the watermark back.
//!
//! A pass walks either the live index or a checkpoint's, and ends if that stops being the right one.

use std::cell::{Cell, Ref, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tandem_log::index::{BLOCK_SECTORS, Index, Piece, Search};
use tandem_log::record::{Kind, MAX_DATA_SECTORS};
use tandem_log::{SECTOR_BYTES, Sector, Seq, Span};

use super::Destager;
use crate::destage::aim::Reach;
use crate::destage::sweeps::Arrears;
use crate::owner::array::{Failure, OPERATION_SECTORS, Streak, ZERO_BYTES_PER_PERMIT};
use crate::owner::fetch::{Part, parts_in};
use crate::owner::log::Mode;
use crate::owner::payload::Payload;
use crate::owner::{Claim, Image, Owner, OwnerIndex};
use crate::rules::{Rule, holds};
use crate::task::{Signal, Steps, Window, unless, yield_now};
use crate::volume::stamp::Round;
use crate::{ArrayOp, Urgency};

/// A long pass flushes as it goes, so that a broken connection costs little of its work.
const FLUSH_INTERVAL: Duration = Duration::from_secs(1);
/// With more unwritable blocks than this the volume has failed, and looking for each is no use.
const MAX_UNWRITABLE_BLOCKS: u32 = 256;
/// Copies commit in order with a guest's writes, so no more than one large record's worth is ahead of those.
const RELOG_WINDOW_BYTES: u64 = MAX_DATA_SECTORS * SECTOR_BYTES;

/// What a pass is to write.
pub(super) struct Goal {
    /// The checkpoint whose image it writes, if it does not write the live disk.
    pub image: Option<Rc<Image>>,
    pub from: Sector,
    /// Data is due if its record is before this position.
    pub due: Seq,
    pub is_short: bool,
}

/// How a pass ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PassOutcome {
    /// The array has flushed all that was due.
    Complete,
    /// The same, but for unwritable blocks, which now have newer records in the log.
    Relogged,
    /// The same, but some of those blocks could not be logged again, and are still due. The oldest has this record.
    Pinned(Seq),
    /// It was told to stop. The array has flushed all that was due before this sector.
    Stopped(Sector),
    /// Some data is still due, because the array failed its write.
    Rejected,
    /// Some data is still due for another reason.
    Incomplete,
}

#[derive(Default)]
struct Pass {
    /// The checkpoint whose image it writes, if it does not write the live disk.
    image: Option<Rc<Image>>,
    is_careful: bool,
    tasks: Cell<u32>,
    task_ended: Signal,
    unflushed: RefCell<Vec<Written>>,
    failed: Cell<bool>,
    rejected: Cell<bool>,
    /// The oldest record of the dirty data that it has had to pass by.
    oldest_left: Cell<Option<Seq>>,
    unwritable_blocks: Cell<u32>,
    arrears: RefCell<Arrears>,
}

impl Pass {
    fn index<'a>(&'a self, owner: &'a Owner) -> Ref<'a, OwnerIndex> {
        self.image.as_ref().map_or_else(|| owner.log.index(), |image| image.index.borrow())
    }

    fn loaded_index<'a>(&'a self, owner: &'a Owner) -> Ref<'a, Index> {
        Ref::map(self.index(owner), |it| it.whole().expect("a sweep waits for its index to load"))
    }

    /// Goes on without a range, which stays due.
    fn leave(&self, owner: &Owner, range: Range<Sector>) {
        self.rejected.set(true);
        let index = self.loaded_index(owner);
        let dirty = index.pieces(range).filter(|it| it.version.is_dirty());
        self.oldest_left.update(|oldest| dirty.map(|it| it.version.seq()).chain(oldest).min());
    }

    /// Whether a checkpoint has been made or has ended since it began. The live index then has
    /// data that must not be written, and an image has data that a write-through may have replaced.
    fn is_overtaken(&self, owner: &Owner) -> bool {
        !owner.sweeps_walk(self.image.as_ref()) && holds(Rule::EndPassAtCheckpoint)
    }
}

struct Written {
    range: Range<Sector>,
    /// The commit point when its data was chosen.
    before: Seq,
    streak: Streak,
    round: Round,
}

enum Plan {
    Zeros(Kind),
    /// Clean parts come from flash.
    Merge(Vec<Part>),
    /// Clean parts come from the array, unless they have become dirty again since this round.
    Patch(Vec<Part>, Round),
}

impl Destager {
    /// Destages every dirty sector, starting at `from`, whose record is before `due`. What it leaves
    /// undone is added to `arrears`.
    pub(super) async fn destage(
        &self,
        owner: &Rc<Owner>,
        Goal { image, mut from, mut due, is_short }: Goal,
        arrears: &mut Arrears,
        should_stop: impl Fn() -> bool,
    ) -> PassOutcome {
        let is_careful = self.has_failed_writes.get();
        let pass = Rc::new(Pass { image, is_careful, ..Pass::default() });
        pass.arrears.replace(std::mem::take(arrears));
        let (mut stopped_at, mut flushed_at) = (None, owner.node().now());
        let is_ordinary = is_short && pass.image.is_none() && !self.sweeps.borrow().is_draining();
        let may_relog = (is_ordinary || !holds(Rule::RelogOnlyInShortSweeps))
            && owner.underprotected().is_empty();
        let may_aim = (is_short || may_relog) && !is_careful;
        let (mut written_to, copies) = (from, Window::new(RELOG_WINDOW_BYTES));
        let mut last_commit = (owner.log.committed(), owner.node().now());
        while let Some(mut start) = self.next_due(owner, &pass, from, due).await {
            // Overdue writes are outside the window, so nothing else limits their number.
            self.destage_turn.caught_up().await;
            if should_stop() {
                stopped_at = Some(start);
                pass.arrears.borrow_mut().miss_all_from(start);
                break;
            }
            if !owner.volume.withdraw_old_checkpoint(&owner.claim).await {
                pass.failed.set(true);
                pass.rejected.set(true);
                pass.arrears.borrow_mut().miss_all_from(start);
                break;
            }
            // Once the guest has paused for `hold`, the next sweep would take its newer data at once. What
            // lies ahead costs fewer writes now, together with its older neighbours.
            if last_commit.0 != owner.log.committed() {
                last_commit = (owner.log.committed(), owner.node().now());
            } else if !is_short
                && pass.image.is_none()
                && !is_careful
                && owner.node().now() - last_commit.1 > owner.node().tuning.get().hold
            {
                due = due.max(owner.log.committed());
            }
            let (due_at, mut may_read, mut _read) = (start, true, None);
            if may_aim && let Some(piece) = self.due_data(owner, &pass, start, due) {
                // Two writes of a pass may be at the array together, and could land in either order.
                let floor = if holds(Rule::AimPastLastWrite) { written_to } else { Sector(0) };
                let aim = |reach: Reach| reach.aim(&pass.loaded_index(owner), &piece.range, floor);
                let best = aim(self.write_reach(&owner.claim));
                if may_relog
                    && !pass.is_overtaken(owner)
                    && self.should_relog(owner, &piece, best.gain)
                {
                    self.pace_relog(&owner.claim, piece.range.bytes()).await;
                    let room = copies.take(piece.range.bytes()).await;
                    from = piece.range.end;
                    self.spawn_in(owner, &pass, async move |owner, _| {
                        let _room = room;
                        owner.destager.relog(owner, piece).await
                    });
                    continue;
                }
                self.sweeps.borrow_mut().relogs.note_writes(best.gain, 1);
                let unread = aim(Reach { bridges: false, ..self.write_reach(&owner.claim) });
                if best.gain > unread.gain {
                    _read = owner.share().spare_reads().reserve(owner.node().now());
                    may_read = _read.is_some();
                }

                start = if may_read { best.start } else { unread.start };
            }
            // A write-through that keeps failing may be waiting for the room that this pass frees. And
            // whoever waits for its lock keeps later write-throughs from the rest of the range.
            let mut reach = self.reach(owner, &pass, start);
            match owner.log.locks().first_stuck(&reach) {
                Some(stuck) if stuck.start == start => {
                    pass.leave(owner, start..stuck.end);
                    pass.arrears.borrow_mut().miss(&(start..stuck.end));
                    from = stuck.end;
                    continue;
                }
                Some(stuck) => reach.end = stuck.start,
                None => {}
            }
            let stuck = owner.progress().until(|| owner.log.locks().first_stuck(&reach).is_some());
            let Some(lock) =
                unless(stuck, owner.log.lock(owner, reach.clone(), Mode::Shared)).await
            else {
                continue;
            };
            let asked = owner.node().now();
            let permit = self.array_turn(owner).await;
            if is_short && owner.node().now() > asked {
                self.sweeps.borrow_mut().relogs.note_wait(owner.node().now());
            }
            if pass.is_overtaken(owner) {
                // The checkpoint may be gone again before the writes that are under way have ended.
                pass.failed.set(true);
                pass.arrears.borrow_mut().miss_all_from(Sector(0));
                break;
            }
            let first_before = if start < due_at { Seq::LIMIT } else { due };
            let Some((range, plan)) = self.plan(owner, &pass, &reach, first_before, may_read)
            else {
                continue;
            };
            // A write that was aimed backwards may fall short of the due piece, which is then found again.
            (from, written_to) = (from.max(range.end), range.end);
            permit.charge(range.bytes() / ZERO_BYTES_PER_PERMIT);

            let before = pass.image.as_ref().map_or(owner.log.committed(), |image| image.position);
            self.spawn_in(owner, &pass, async move |owner, pass| {
                let _lock = lock;
                let work = owner.destager.carry_out(owner, range.clone(), plan, before, pass);
                let done = owner.volume.on_permit(&owner.claim, permit, work).await;
                if done.is_none() {
                    pass.arrears.borrow_mut().miss(&range);
                }
                done
            });
            let is_wanted = owner.volume.wants_flush(pass.unflushed.borrow().len());
            if is_wanted || owner.node().now() - flushed_at >= FLUSH_INTERVAL {
                flushed_at = owner.node().now();
                self.spawn_in(owner, &pass, async |owner, pass| {
                    owner.destager.flush(owner, pass).await
                });
            }
        }
        pass.task_ended.until(|| pass.tasks.get() == 0).await;
        let is_flushed = self.flush(owner, &pass).await.is_some()
            && !pass.failed.get()
            && !pass.is_overtaken(owner);
        let (is_rejected, is_relogged) = (pass.rejected.get(), pass.unwritable_blocks.get() > 0);
        *arrears = pass.arrears.take();
        if pass.is_overtaken(owner) {
            arrears.miss_all_from(Sector(0));
        }
        match (is_flushed, stopped_at) {
            (true, None) if is_rejected => {
                PassOutcome::Pinned(pass.oldest_left.get().unwrap_or(due))
            }
            (true, None) if is_relogged => PassOutcome::Relogged,
            (true, None) => {
                self.has_failed_writes.set(false);
                PassOutcome::Complete
            }
            _ if is_rejected => PassOutcome::Rejected,
            (true, Some(at)) if !is_relogged => PassOutcome::Stopped(at),
            _ => PassOutcome::Incomplete,
        }
    }

    fn spawn_in(
        &self,
        owner: &Rc<Owner>,
        pass: &Rc<Pass>,
        task: impl AsyncFnOnce(&Owner, &Pass) -> Option<()> + 'static,
    ) {
        let pass = pass.clone();
        pass.tasks.set(pass.tasks.get() + 1);
        owner.spawn(Urgency::Background, |owner| async move {
            if task(&owner, &pass).await.is_none() {
                pass.failed.set(true);
            }
            pass.tasks.set(pass.tasks.get() - 1);
            pass.task_ended.notify();
        });
    }

    async fn next_due(
        &self,
        owner: &Owner,
        pass: &Pass,
        mut from: Sector,
        due: Seq,
    ) -> Option<Sector> {
        loop {
            yield_now().await;
            let index = pass.loaded_index(owner);
            if index.dirty_sectors() == 0 {
                return None;
            }
            match index.search_dirty(from, due) {
                Search::Found(start) => return Some(start),
                Search::ResumeAt(sector) => from = sector,
                Search::Exhausted => return None,
            }
        }
    }

    /// What one write of data may cover now.
    pub fn write_reach(&self, claim: &Claim) -> Reach {
        let tuning = claim.node().tuning.get();
        let (share, now) = (claim.share(), claim.node().now());
        let are_cheaper = share.reads_are_cheaper(now)
            || (self.sweeps.borrow().relogs.has_waited(now) && !share.are_reads_reserved(now));
        Reach {
            sectors: tuning.array_operation_bytes / SECTOR_BYTES,
            bridges: tuning.bridge_from_array && are_cheaper,
        }
    }

    /// The piece of data that is due at `start`, unless write-throughs may be in the way of its write.
    fn due_data(&self, owner: &Owner, pass: &Pass, start: Sector, due: Seq) -> Option<Piece> {
        let piece = pass.loaded_index(owner).pieces(start..start + MAX_DATA_SECTORS).next()?;
        let Piece { range, version } = &piece;
        let is_due = range.start == start && version.is_dirty() && version.seq() < due;
        (is_due && !version.is_zero() && owner.log.locks().is_quiet()).then_some(piece)
    }

    /// The most that one operation from `start` could cover.
    fn reach(&self, owner: &Owner, pass: &Pass, start: Sector) -> Range<Sector> {
        let zeros_end =
            pass.loaded_index(owner).end_of_dirty_zeros(start..start + owner.volume.zero_sectors());
        start..zeros_end.max(self.write_reach(&owner.claim).end(start))
    }

    /// Chooses what to write, unless what was due has been overwritten during the wait.
    fn plan(
        &self,
        owner: &Owner,
        pass: &Pass,
        reach: &Range<Sector>,
        due: Seq,
        may_read: bool,
    ) -> Option<(Range<Sector>, Plan)> {
        let Piece { range, version } = pass.loaded_index(owner).pieces(reach.clone()).next()?;
        if range.start != reach.start || !version.is_dirty() || version.seq() >= due {
            return None;
        }
        let zeros = reach.start..pass.loaded_index(owner).end_of_dirty_zeros(reach.clone());
        if version.kind() == Kind::Zero || zeros.sectors() >= OPERATION_SECTORS {
            return Some((zeros, Plan::Zeros(version.kind())));
        }
        let end = reach.end.min(self.write_reach(&owner.claim).end(reach.start));
        let mut parts = parts_in(&pass.index(owner), &(reach.start..end));
        let needs_space =
            |part: &Part| part.version.is_some_and(|it| it.is_dirty() && it.kind() != Kind::Zero);
        let dirty_end = |parts: &[Part]| parts.iter().rposition(needs_space).map_or(0, |at| at + 1);
        let at_hand = |part: &Part| {
            part.is_dirty()
                || part.version.is_some_and(|it| owner.reader.is_local(&owner.claim, it))
        };
        let bridged = dirty_end(&parts[..parts.iter().take_while(|part| at_hand(part)).count()]);

        let patch =
            bridged < dirty_end(&parts) && may_read && self.write_reach(&owner.claim).bridges;
        parts.truncate(if patch { dirty_end(&parts) } else { bridged });
        let range = reach.start..parts.last()?.range.end;
        let round = owner.volume.round();
        Some((range, if patch { Plan::Patch(parts, round) } else { Plan::Merge(parts) }))
    }

    async fn carry_out(
        &self,
        owner: &Owner,
        range: Range<Sector>,
        plan: Plan,
        before: Seq,
        pass: &Pass,
    ) -> Option<()> {
        let began = owner.node().now();
        let write = async |range, kind, data| {
            let (payload, gathering) = (Payload { range, kind, data }, owner.node().now() - began);
            self.write_around_bad_sectors(owner, payload, before, gathering, pass).await
        };
        let parts = match plan {
            Plan::Zeros(kind) => return write(range, kind, Bytes::new()).await,
            Plan::Merge(mut parts) => {
                owner.reader.gather(owner, &mut parts, Urgency::Background).await;
                parts
            }
            Plan::Patch(mut parts, round) => {
                parts
                    .iter_mut()
                    .for_each(|part| part.version = part.version.filter(|it| it.is_dirty()));
                let old = owner.volume.attempt(&owner.claim, ArrayOp::read(&range)).await;
                if old == Err(Failure::Disconnected) || owner.volume.round() != round {
                    return None;
                }
                owner.reader.gather(owner, &mut parts, Urgency::Background).await;
                if let Ok((old, _)) = old {
                    let clean = parts.iter_mut().filter(|part| !part.is_dirty());
                    clean.for_each(|part| part.fill_from(range.start, &old));
                }
                parts
            }
        };
        // There is one run, unless a record or a gap could not be read after all.
        for run in
            parts.split(|part| part.data.is_none()).filter(|run| run.iter().any(Part::is_dirty))
        {
            let data = owner.reader.join_elsewhere(&owner.claim, run).await;
            write(run[0].range.start..run[run.len() - 1].range.end, Kind::Data, data).await?;
        }
        parts.iter().all(|part| part.data.is_some() || !part.is_dirty()).then_some(())
    }

    /// Writes what was chosen at the commit point `before`, and took `gathering` to read.
    async fn write_around_bad_sectors(
        &self,
        owner: &Owner,
        payload: Payload,
        before: Seq,
        gathering: Duration,
        pass: &Pass,
    ) -> Option<()> {
        let (mut next, mut later) = (Some(payload.range.clone()), Vec::new());
        while let Some(part) = next.take().or_else(|| later.pop()) {
            owner.volume.fenced().await;
            let (asked, round) = (owner.node().now(), owner.volume.round());
            let request = payload.slice(part.clone()).to_request(pass.is_careful);
            match owner
                .volume
                .attempt(&owner.claim, request)
                .await
                .inspect_err(|_| self.has_failed_writes.set(true))
            {
                Ok((_, streak)) => {
                    owner.share().wrote_in(owner.node().now() - asked, gathering);
                    let written = Written { range: part, before, streak, round };
                    pass.unflushed.borrow_mut().push(written);
                }
                Err(Failure::Disconnected) => return None,
                Err(Failure::Medium) if !pass.is_careful => return None,
                Err(Failure::Medium) if pass.unwritable_blocks.get() < MAX_UNWRITABLE_BLOCKS => {
                    if let Some(middle) = middle_block_boundary(&part) {
                        later.extend([middle..part.end, part.start..middle]);
                    } else if self
                        .relog_unwritable(owner, payload.slice(part.clone()), before, pass)
                        .await
                        .is_none()
                    {
                        pass.leave(owner, part);
                    }
                }
                Err(Failure::Medium | Failure::Rejected) => {
                    pass.rejected.set(true);
                    return None;
                }
            }
        }
        Some(())
    }

    /// Gives new records to what is dirty in an unwritable block and older than `before`. The
    /// caller's lock keeps write-throughs out.
    async fn relog_unwritable(
        &self,
        owner: &Owner,
        payload: Payload,
        before: Seq,
        pass: &Pass,
    ) -> Option<()> {
        let block = &payload.range;
        pass.arrears.borrow_mut().miss(block);
        // A new record would lie past the checkpoint, and so be no part of the image.
        if pass.image.is_some() {
            pass.unwritable_blocks.set(pass.unwritable_blocks.get() + 1);
            return None;
        }
        let oldest_piece = || {
            let index = owner.log.loaded_index();
            index
                .pieces(block.clone())
                .find(|it| it.version.is_dirty() && it.version.seq() < before)
        };
        // A block that a guest has overwritten meanwhile needs no new record, but the volume then has
        // neither version, so a drain is not over.
        if owner.log.loaded_index().pieces(block.clone()).any(|it| it.version.is_dirty()) {
            pass.unwritable_blocks.set(pass.unwritable_blocks.get() + 1);
        }
        loop {
            // The copy must not follow a guest's newer write that has yet to commit.
            let may_append =
                || owner.write_path().has_room_to_append() && !owner.log.is_being_logged(block);
            owner.progress().until(|| may_append() || oldest_piece().is_none()).await;
            let Some(Piece { range, version }) = oldest_piece() else { return Some(()) };
            let has_room = owner.write_path().check_write_back().is_ok()
                || self.may_copy_to_journal(owner, version.seq());
            if !owner.takes_writes() || !has_room {
                return None;
            }
            let copy = payload.slice(range);
            if holds(Rule::CopiesAreNotPaced) {
                owner.volume.journal().exempt_from_pace(copy.data.len() as u64);
            }
            self.append_copy(owner, copy, version.seq()).await;
        }
    }

    /// Whether the journal may take a copy of unwritable data that has this record. Once it is filling, each
    /// block is copied only once until the watermark has passed them all. Passes that fail would otherwise
    /// fill it with dead copies, and leave no room for the one that lets those go.
    fn may_copy_to_journal(&self, owner: &Owner, record: Seq) -> bool {
        let journal = owner.volume.journal();
        if journal.is_filling() && holds(Rule::CopyOncePerRound) {
            if owner.watermark() >= self.copy_round.get() {
                self.copy_round.set(owner.log.committed());
            }
            if record >= self.copy_round.get() {
                return false;
            }
        }
        // No frame can follow an inherited one that the array has lost. Only this pass can free that.
        journal.inherited_frame().is_none() && journal.has_room_to_log_again()
    }

    /// Marks clean what has been written, once the array has vouched for it.
    async fn flush(&self, owner: &Owner, pass: &Pass) -> Option<()> {
        let written = pass.unflushed.take();
        let Some(last) = written.last() else { return Some(()) };
        if written.iter().any(|it| it.round != owner.volume.round()) {
            owner.volume.note_repeat();
        }
        let flushed = match !pass.is_careful && holds(Rule::FlushBeforeWatermark) {
            true => owner
                .volume
                .attempt(&owner.claim, ArrayOp::Flush)
                .await
                .ok()
                .map(|(_, streak)| streak),
            false => Some(last.streak),
        };
        let is_durable = |it: &Written| pass.is_careful || Some(it.streak) == flushed;
        let is_all_durable = written.iter().all(is_durable);
        self.has_failed_writes.update(|it| it || !is_all_durable);
        for lost in written.iter().filter(|it| !is_durable(it)) {
            pass.arrears.borrow_mut().miss(&lost.range);
        }
        flushed?;
        owner.volume.note_durable_write(&owner.claim);
        // A migration's destination takes over the index, and not the list of what lacks a stamp.
        if owner.handover.is_followed() && holds(Rule::HandOverOnlyStamped) {
            owner.volume.stamp_volume(&owner.claim).await;
        }
        let (mut steps, mut is_all_settled) = (Steps::default(), is_all_durable);
        for written in written.iter().filter(|it| is_durable(it)) {
            // Settling a block in the index takes about as long as copying it does.
            steps.make_room_for(written.range.bytes()).await;
            if written.round == owner.volume.round() {
                self.settle(owner, pass, written);
            } else {
                pass.arrears.borrow_mut().miss(&written.range);
                is_all_settled = false;
            }
        }
        is_all_settled.then_some(())
    }

    /// What the live index has from before a checkpoint is in the image too, so both are settled.
    fn settle(&self, owner: &Owner, pass: &Pass, written: &Written) {
        let is_written = |it: &Piece| it.version.is_dirty() && it.version.seq() < written.before;
        let written_of = |index: &Index| -> Vec<_> {
            index.pieces(written.range.clone()).filter(is_written).collect()
        };
        let settle = |index: &mut Index, it: &Piece| {
            index.set(it.range.clone(), Some(it.version.settled()));
        };
        owner.volume.note_destaged(written.range.clone());
        let live = written_of(&owner.log.loaded_index());
        for piece in live {
            // Zeros take one header on flash, however long they are.
            let bytes = if piece.version.is_zero() {
                tandem_log::SECTOR_BYTES
            } else {
                piece.range.bytes()
            };
            self.sweeps.borrow_mut().count_settled(bytes);
            owner.log.change_index(owner, &piece.range, |index| settle(index, &piece));
        }
        if let Some(image) = &pass.image {
            let pieces = written_of(&pass.loaded_index(owner));
            for piece in pieces {
                image.index.borrow_mut().change(&piece.range, |index| settle(index, &piece));
            }
        }
    }
}

/// Where to halve a range, unless it lies within one block.
fn middle_block_boundary(range: &Range<Sector>) -> Option<Sector> {
    let blocks = range.start.0 / BLOCK_SECTORS..range.end.0.div_ceil(BLOCK_SECTORS);
    (blocks.end - blocks.start > 1)
        .then(|| Sector(blocks.start.midpoint(blocks.end) * BLOCK_SECTORS))
}
