//! When a claim stamps its volume, and what it does about a volume that has gone back in time.
//!
//! `crate::volume::stamp` decides when a stamp is due, and `superblock` reads and writes it.

use std::cell::{Cell, RefCell, RefMut};
use std::ops::Range;
use std::time::Duration;

use tandem_log::{Epoch, Sector};

use super::superblock::Finding;
use super::{Backoff, Failure, FencedVolume, VolumeUser};
use crate::destage::sweeps::Progress;
use crate::limits::LAST_STAMP_LIMIT;
use crate::owner::progress::Reporting;
use crate::owner::{Claim, Phase};
use crate::rules::{Rule, holds};
use crate::task::{OnDrop, Signal, unless};
use crate::volume::stamp::{Coverage, Mark, Round, Stamps};
use crate::{Breakage, Entry, Gap, Refusal, Stamp, Time};

/// How long misses go on without a read of the stamp, when the last one could read neither slot.
const UNREADABLE_STAMP_PAUSE: Duration = Duration::from_secs(30);

/// How long before it runs out a read of the stamp is repeated, if the disk has just had a miss.
const READ_STAMP_AHEAD: Duration = Duration::from_millis(100);

/// What one claim knows of its volume's stamps.
#[derive(Default)]
pub(super) struct Stamping {
    stamps: RefCell<Stamps>,
    reporting: RefCell<Reporting>,
    /// The last write to the volume that no log could repeat, as [`Stamps::covers`] counts them.
    last_unlogged_write: Cell<u64>,
    /// What the last login found, if that was a volume that has gone back in time.
    rollback: RefCell<Option<Refusal>>,
    /// How the array has refused both the stamp and the counter, unless it has taken either since.
    blockage: Cell<Option<Failure>>,
    /// How many tasks wait for a stamp although the epoch may not be open.
    wanted_early: Cell<u32>,
    /// A miss that is sent by then needs no new read of the stamp.
    checked_until: Cell<Time>,
    /// Misses share one such read.
    is_being_checked: Cell<bool>,
    check_ended: Signal,
}

impl Stamping {
    /// A claim begins by owing a stamp, for whatever the disk's earlier epochs have left without one.
    pub fn new(entry: &Entry, now: Time, stamp_interval: Duration) -> Self {
        let mut stamps = Stamps::new(entry.epoch, now, stamp_interval);
        if entry.log.opened > Epoch(0) {
            stamps.wish(now);
            stamps.hurry();
        }
        Self { stamps: stamps.into(), ..Self::default() }
    }

    /// A read of the superblock that was sent at this time has found the volume in order.
    pub fn note_check(&self, sent: Time) {
        self.checked_until.update(|until| until.max(sent + self.stamps.borrow().read_lasts()));
    }

    /// The newest stamp that this claim has put in both slots.
    pub fn held(&self) -> Stamp {
        self.stamps.borrow().held()
    }

    /// The same, or a later counter that has stood in for a stamp.
    pub fn mark(&self) -> Stamp {
        self.stamps.borrow().mark()
    }

    /// The stamp for the next write of a superblock in which `found` was read.
    pub fn issue(&self, found: Option<Stamp>) -> Stamp {
        self.stamps.borrow_mut().issue(found)
    }

    /// A login has found the right volume.
    pub fn forget_rollback(&self) {
        self.rollback.take();
    }
}

impl Entry {
    /// The newest stamp or counter that the volume is known to have had.
    pub(crate) fn mark(&self) -> Stamp {
        self.stamp.max(self.counter.unwrap_or_default())
    }
}

impl FencedVolume {
    pub fn reporting(&self) -> RefMut<'_, Reporting> {
        self.stamping.reporting.borrow_mut()
    }

    pub fn is_being_checked(&self) -> bool {
        self.stamping.is_being_checked.get()
    }

    pub fn set_stamp_interval(&self, interval: Duration) {
        self.stamping.stamps.borrow_mut().set_interval(interval);
    }

    /// The volume is sure to have a write only if this has not changed since the write was sent, or if
    /// a stamp covers the write.
    pub fn round(&self) -> Round {
        self.stamping.stamps.borrow().round()
    }

    /// Destage marks a range clean.
    pub fn note_destaged(&self, range: Range<Sector>) {
        self.stamping.stamps.borrow_mut().note_destaged(range);
    }

    /// Destage has written something in an earlier round, and must write that again.
    pub fn note_repeat(&self) {
        self.stamping.stamps.borrow_mut().note_repeat();
    }

    /// Whether destage should flush its `unflushed` writes now, because sessions have been breaking.
    pub fn wants_flush(&self, unflushed: usize) -> bool {
        self.stamping.stamps.borrow().wants_flush(unflushed)
    }

    /// Returns once a new read has found the superblock in order. An idle claim would not notice for a
    /// long while that its volume has gone back in time. If it has, the claim ends.
    pub async fn verify_volume(&self, claim: &Claim) {
        let mut backoff = Backoff::default();
        loop {
            self.fenced().await;
            let sent = claim.node().now();
            match self.examine_superblock(claim, self.token(claim)).await {
                Ok(Finding::InOrder(found)) => {
                    let is_hidden = found.stamp(&claim.entry().spec).is_none();
                    let pause = if is_hidden { UNREADABLE_STAMP_PAUSE } else { Duration::ZERO };
                    return self.stamping.note_check(sent + pause);
                }
                // The login finds the same, and stops the disk.
                Ok(_) => self.log_in_again(),
                Err(_) => claim.back_off(&mut backoff).await,
            }
        }
    }

    /// Returns once the volume was found in order at most a second before now. A volume that goes back
    /// without breaking its sessions causes no login, so nothing else would show that to a reader.
    pub async fn verify_volume_for_miss(&self, claim: &Claim) {
        self.verify_volume_until(claim, claim.node().now()).await;
    }

    pub async fn verify_volume_until(&self, claim: &Claim, moment: Time) {
        let is_needed =
            || moment > self.stamping.checked_until.get() && holds(Rule::StampBeforeMiss);
        let Stamping { is_being_checked, check_ended, .. } = &self.stamping;
        check_ended.until(|| !is_needed() || !is_being_checked.get()).await;
        if is_needed() {
            is_being_checked.set(true);
            let _ended = OnDrop(|| {
                is_being_checked.set(false);
                check_ended.notify();
            });
            self.verify_volume(claim).await;
        }
    }

    /// A takeover that has yet to use the volume goes on logging in until the right one is back. Any
    /// other claim ends, so that nothing is served from the cache either, and such a takeover follows.
    pub(super) async fn stop_for_rollback(
        &self,
        claim: &Claim,
        user: &impl VolumeUser,
        refusal: Refusal,
    ) {
        if self.stamping.rollback.replace(Some(refusal.clone())).is_none() {
            tracing::error!(disk = claim.entry().spec.name, "{refusal}");
            claim.disk().changed.notify();
        }
        let is_open = claim.phase() > Phase::Opening;
        if is_open {
            claim.enter(Phase::Closing);
        }
        // The next login may be another host's, and may be unable to read the superblock.
        let recorded = claim.disk().update(|entry| {
            (entry.epoch == claim.epoch()).then_some(()).ok_or(Refusal::NotOwner)?;
            self.record_stamp(entry);
            self.record_counter(claim, entry);
            entry.rolled_back_to = self.rolled_back_to();
            entry.forget_written(Gap::Rollback);
            // Its export may have served old blocks since the stamp was last read.
            entry.break_checkpoint(Breakage::Rollback);
            Ok(())
        });
        let _ = recorded.await;
        if !is_open && !self.superblock.has_passed() {
            return;
        }
        user.end_claim("its volume has gone back in time");
    }

    /// Whether the array refuses the stamp or the counter.
    pub fn are_stamps_refused(&self) -> bool {
        self.stamping.stamps.borrow().is_refused() || self.counter.is_refused()
    }

    /// Why the volume is not used, if it has gone back in time.
    pub fn rollback(&self) -> Option<Refusal> {
        self.stamping.rollback.borrow().clone()
    }

    pub fn rolled_back_to(&self) -> Option<Stamp> {
        let Refusal::VolumeRolledBack { found, .. } = self.rollback()? else { return None };
        Some(found)
    }

    /// Why the volume is not used, once it is a takeover that waits for the operator.
    pub fn stopped_by_rollback(&self, claim: &Claim) -> Option<Refusal> {
        self.rollback().filter(|_| claim.phase() == Phase::Opening)
    }

    pub(super) fn is_stamp_due(&self, claim: &Claim, user: &impl VolumeUser) -> bool {
        (claim.borrow_entry().log.opened == claim.epoch() || self.stamping.wanted_early.get() > 0)
            && {
                let haste = user.haste();
                self.stamping.stamps.borrow().is_due(claim.node().now(), haste)
            }
    }

    /// What a stamp will vouch for, if it is written from now on.
    pub(super) fn begin_stamp(&self, user: &impl VolumeUser) -> Coverage {
        self.stamping.stamps.borrow().begin(user.sweep_progress())
    }

    /// Both slots have `stamp`, or else the array has refused it. After a few refusals the counter stands in,
    /// since one bad sector must not keep flash from being freed. Returns whether that is refused too.
    pub(super) async fn finish_stamp(
        &self,
        claim: &Claim,
        coverage: Coverage,
        stamp: Option<Stamp>,
    ) -> bool {
        let Stamping { stamps, blockage, last_unlogged_write, .. } = &self.stamping;
        stamps.borrow_mut().note_try(stamp.is_some());
        let needs_counter = stamps.borrow().is_refused() && holds(Rule::MarkOrWait);
        let mark = match needs_counter {
            true => match self.write_counter_sector(claim).await {
                Err(Failure::Medium | Failure::Rejected) if !stamps.borrow().needs_mark() => {
                    Ok(Mark::Counter(self.counter.raised()))
                }
                counter => counter.map(Mark::Counter),
            },
            false => Ok(stamp.map_or(Mark::Nothing, Mark::Stamp)),
        };
        blockage.set(mark.err().filter(|it| *it != Failure::Disconnected));
        let stamps = &mut *stamps.borrow_mut();
        let guards_only_copy = !stamps.covers(last_unlogged_write.get());
        stamps.finish(claim.node().now(), coverage, mark.unwrap_or(Mark::Nothing));
        if guards_only_copy {
            self.reporting().note_stamp_of_unlogged(stamps.mark());
        }
        claim.changed().notify();
        blockage.get().is_some()
    }

    /// Stamps all that is durable now, or returns the reason why the array takes no mark.
    pub async fn stamp_unless_refused(&self, claim: &Claim) -> Result<(), Failure> {
        self.note_durable_write(claim);
        self.stamping.blockage.take();
        let is_blocked = claim.changed().until(|| self.stamping.blockage.get().is_some());
        let stamped = unless(is_blocked, self.stamp_at_once(claim)).await;
        stamped.ok_or(self.stamping.blockage.get().unwrap_or(Failure::Rejected))
    }

    /// The same, and returns the mark.
    pub(super) async fn stamp_in_place_of_counter(&self, claim: &Claim) -> Result<Stamp, Failure> {
        let stamped = self.stamp_unless_refused(claim).await;
        // A stamp from after a resize has copied the superblock is one that the new place never has.
        let _before_any_resize = self.hold_counter().await;
        stamped.map(|()| self.stamping.mark())
    }

    /// Data has become durable on the volume, and the next stamp must vouch for it.
    pub fn note_durable_write(&self, claim: &Claim) {
        self.stamping.stamps.borrow_mut().note_write(claim.node().now());
    }

    /// The same for data that is in no log, and is being counted. The registry gets its stamp within a turn.
    pub(super) fn note_unlogged_write(&self, claim: &Claim) {
        self.require_stamp(claim);
        self.stamping.last_unlogged_write.set(self.stamping.stamps.borrow().writes());
    }

    /// Has the next drain stamp the volume even if nothing was written. The old stamp is read first,
    /// so that drain does not vouch for a volume that has gone back in time.
    pub fn require_stamp(&self, claim: &Claim) {
        self.stamping.stamps.borrow_mut().wish(claim.node().now());
    }

    /// An RBD image gets room for a stamp with the next one, which an idle disk would never write.
    pub fn stamp_rbd_image(&self, claim: &Claim) {
        if claim.entry().spec.volume.is_rbd_image() {
            self.require_stamp(claim);
            self.stamping.stamps.borrow_mut().hurry();
            claim.changed().notify();
        }
    }

    /// Waits until the registry has a stamp that vouches for all that is durable on the volume now.
    pub async fn stamp_volume(&self, claim: &Claim) {
        self.stamp_written(claim).await;
        self.stamp_recorded(claim).await;
    }

    async fn stamp_written(&self, claim: &Claim) {
        let stamps = &self.stamping.stamps;
        let writes = stamps.borrow_mut().hurry();
        claim.changed().notify();
        claim.changed().until(|| stamps.borrow().covers(writes)).await;
    }

    /// Stamps what is durable now, even if the epoch is not open. The caller's next swap records the stamp.
    pub async fn stamp_at_once(&self, claim: &Claim) {
        self.stamping.wanted_early.update(|count| count + 1);
        let _done = OnDrop(|| self.stamping.wanted_early.update(|count| count - 1));
        self.stamp_written(claim).await;
    }

    /// A disk whose epoch is closed at rest has no next claim to stamp its last writes. An array that is
    /// away does not keep the epoch open.
    pub async fn stamp_last_writes(&self, claim: &Claim) {
        self.set_stamp_interval(Duration::ZERO);
        claim.node().clock.within(LAST_STAMP_LIMIT, self.stamp_volume(claim)).await;
    }

    /// If that stamp has not come about, the entry that closes the epoch calls for another owner.
    pub fn record_owed_stamp(&self, entry: &mut Entry) {
        self.record_stamp(entry);
        entry.owes_stamp = self.stamping.stamps.borrow().is_owed();
    }

    /// Whether a stamp covers every write to the volume, and the registry has it.
    pub fn are_stamps_settled(&self, claim: &Claim) -> bool {
        !self.stamping.stamps.borrow().is_owed() && claim.entry().mark() >= self.stamping.mark()
    }

    /// Gives the next entry the volume's newest stamp.
    pub fn record_stamp(&self, entry: &mut Entry) {
        entry.stamp = entry.stamp.max(self.stamping.held());
        entry.counter = Some(entry.mark().max(self.stamping.mark())).filter(|it| *it > entry.stamp);
    }

    /// Waits until the registry has the newest stamp that has been written by now.
    pub async fn stamp_recorded(&self, claim: &Claim) {
        let mark = self.stamping.mark();
        if claim.entry().mark() < mark {
            self.reporting().want_stamp(mark);
            claim.changed().notify();
            claim.changed().until(|| claim.entry().mark() >= mark).await;
        }
    }

    /// If the last read of the stamp will soon be too old for a miss, and no other is under way, returns when.
    pub fn next_check(&self, now: Time) -> Option<Time> {
        let soon = now + READ_STAMP_AHEAD;
        (soon > self.stamping.checked_until.get() && !self.is_being_checked()).then_some(soon)
    }

    /// How much of the sweeps' `progress` a stamp covers.
    pub fn stamped(&self, progress: Progress) -> Progress {
        self.stamping.stamps.borrow_mut().stamped(progress)
    }

    /// Begins a new round, and returns what was destaged and has no stamp.
    pub fn begin_round(&self) -> Vec<Range<Sector>> {
        self.stamping.stamps.borrow_mut().begin_round()
    }
}
