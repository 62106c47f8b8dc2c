//! When a claim stamps its volume, and what it does about a volume that has gone back in time.
//!
//! `crate::volume::stamp` decides when a stamp is due, and `superblock` reads and writes it.

use std::cell::{Cell, RefCell, RefMut};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use tandem_log::index::{Index, Piece};
use tandem_log::{Epoch, Sector};

use super::array::{Backoff, Failure};
use super::progress::Reporting;
use super::superblock::Finding;
use super::{Owner, OwnerIndex, Phase};
use crate::destage::sweeps::Progress;
use crate::limits::{LAST_STAMP_LIMIT, ROOM_ENDS};
use crate::rules::{Rule, holds};
use crate::task::{OnDrop, Signal, unless};
use crate::volume::stamp::{Coverage, Haste, Mark, Round, Stamps};
use crate::{Breakage, Entry, Gap, Refusal, Stamp, Time, Urgency};

/// How long misses go on without a read of the stamp, when the last one could read neither slot.
const UNREADABLE_STAMP_PAUSE: Duration = Duration::from_secs(30);

/// How long before it runs out a read of the stamp is repeated, if the disk has just had a miss.
const READ_STAMP_AHEAD: Duration = Duration::from_millis(100);

/// What one claim knows of its volume's stamps.
#[derive(Default)]
pub struct Stamping {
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

    pub(super) fn reporting(&self) -> RefMut<'_, Reporting> {
        self.reporting.borrow_mut()
    }

    pub fn is_being_checked(&self) -> bool {
        self.is_being_checked.get()
    }

    /// A read of the superblock that was sent at this time has found the volume in order.
    pub fn note_check(&self, sent: Time) {
        self.checked_until.update(|until| until.max(sent + self.stamps.borrow().read_lasts()));
    }

    pub fn set_interval(&self, interval: Duration) {
        self.stamps.borrow_mut().set_interval(interval);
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

    /// The volume is sure to have a write only if this has not changed since the write was sent, or if
    /// a stamp covers the write.
    pub fn round(&self) -> Round {
        self.stamps.borrow().round()
    }

    /// Destage marks a range clean.
    pub fn note_destaged(&self, range: Range<Sector>) {
        self.stamps.borrow_mut().note_destaged(range);
    }

    /// Destage has written something in an earlier round, and must write that again.
    pub fn note_repeat(&self) {
        self.stamps.borrow_mut().note_repeat();
    }

    /// Whether destage should flush its `unflushed` writes now, because sessions have been breaking.
    pub fn wants_flush(&self, unflushed: usize) -> bool {
        self.stamps.borrow().wants_flush(unflushed)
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

impl Owner {
    /// Returns once a new read has found the superblock in order. An idle claim would not notice for a
    /// long while that its volume has gone back in time. If it has, the claim ends.
    pub async fn verify_volume(&self) {
        let mut backoff = Backoff::default();
        loop {
            self.fenced().await;
            let sent = self.node.now();
            match self.examine_superblock(self.token()).await {
                Ok(Finding::InOrder(found)) => {
                    let is_hidden = found.stamp(&self.entry().spec).is_none();
                    let pause = if is_hidden { UNREADABLE_STAMP_PAUSE } else { Duration::ZERO };
                    return self.stamping.note_check(sent + pause);
                }
                // The login finds the same, and stops the disk.
                Ok(_) => self.log_in_again(),
                Err(_) => self.back_off(&mut backoff).await,
            }
        }
    }

    /// Returns once the volume was found in order at most a second before now. A volume that goes back
    /// without breaking its sessions causes no login, so nothing else would show that to a reader.
    pub(super) async fn verify_volume_for_miss(&self) {
        self.verify_volume_until(self.node.now()).await;
    }

    async fn verify_volume_until(&self, moment: Time) {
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
            self.verify_volume().await;
        }
    }

    /// Reads the stamp again shortly before the last read is too old, so that the next miss need not wait.
    pub(super) fn verify_volume_ahead(self: &Rc<Self>) {
        let soon = self.node.now() + READ_STAMP_AHEAD;
        if soon > self.stamping.checked_until.get() && !self.stamping.is_being_checked() {
            self.spawn(Urgency::Guest, async move |owner| owner.verify_volume_until(soon).await);
        }
    }

    /// A takeover that has yet to use the volume goes on logging in until the right one is back. Any
    /// other claim ends, so that nothing is served from the cache either, and such a takeover follows.
    pub(super) async fn stop_for_rollback(&self, refusal: Refusal) {
        if self.stamping.rollback.replace(Some(refusal.clone())).is_none() {
            tracing::error!(disk = self.entry().spec.name, "{refusal}");
            self.disk.changed.notify();
        }
        let is_open = self.phase() > Phase::Opening;
        if is_open {
            self.enter(Phase::Closing);
        }
        // The next login may be another host's, and may be unable to read the superblock.
        let recorded = self.disk.update(|entry| {
            (entry.epoch == self.epoch).then_some(()).ok_or(Refusal::NotOwner)?;
            self.record_stamp(entry);
            self.record_counter(entry);
            entry.rolled_back_to = self.rolled_back_to();
            entry.forget_written(Gap::Rollback);
            if entry.checkpoint.is_some_and(|it| it.on_array) {
                entry.break_checkpoint(Breakage::Rollback);
            }
            Ok(())
        });
        let _ = recorded.await;
        if !is_open && !self.superblock.has_passed() {
            return;
        }
        self.end("its volume has gone back in time");
    }

    /// Whether the array refuses the stamp or the counter.
    pub(super) fn are_stamps_refused(&self) -> bool {
        self.stamping.stamps.borrow().is_refused() || self.counter.is_refused()
    }

    /// Why the volume is not used, if it has gone back in time.
    pub(super) fn rollback(&self) -> Option<Refusal> {
        self.stamping.rollback.borrow().clone()
    }

    fn rolled_back_to(&self) -> Option<Stamp> {
        let Refusal::VolumeRolledBack { found, .. } = self.rollback()? else { return None };
        Some(found)
    }

    /// Why the volume is not used, once it is a takeover that waits for the operator.
    pub fn stopped_by_rollback(&self) -> Option<Refusal> {
        self.rollback().filter(|_| self.phase() == Phase::Opening)
    }

    pub(super) fn is_stamp_due(&self) -> bool {
        (self.borrow_entry().log.opened == self.epoch || self.stamping.wanted_early.get() > 0) && {
            let haste = self.haste();
            self.stamping.stamps.borrow().is_due(self.node.now(), haste)
        }
    }

    fn haste(&self) -> Haste {
        if self.stamped().swept() == self.sweeps.borrow().swept() {
            return Haste::default();
        }
        let conditions = self.sweep_conditions();
        Haste {
            is_array_idle: !self.node.share.is_busy(),
            is_all_swept: conditions.backlog_sectors == 0,
            is_space_short: conditions.space_is_short(),
            is_nearly_full: conditions.usage.pressure >= ROOM_ENDS,
            is_awaited: self.exposed.get() || conditions.call_for_stamp(self.unstamped_bytes()),
        }
    }

    /// The log that has been swept, and waits for a stamp.
    pub fn unstamped_bytes(&self) -> u64 {
        let (stamped, swept) = (self.stamped().swept(), self.sweeps.borrow().swept());
        if stamped < swept { self.log_bytes_between(stamped, swept) } else { 0 }
    }

    /// How much of the sweeps' progress a stamp covers.
    pub(super) fn stamped(&self) -> Progress {
        self.stamping.stamps.borrow_mut().stamped(self.sweeps.borrow().progress())
    }

    /// Makes dirty again all that was destaged since the last stamp, and has the sweeps repeat it.
    pub fn doubt_unstamped(&self) {
        if !holds(Rule::RepeatUnstampedDestage) {
            return;
        }
        let stamped = self.stamped();
        let ranges = self.stamping.stamps.borrow_mut().begin_round();
        let floor = stamped.swept().max(self.watermark());
        let clean_in = |index: &OwnerIndex, range| -> Vec<Piece> {
            let pieces = index.look_up(range).into_iter().flatten();
            pieces.filter(|it| !it.version.is_dirty() && it.version.is_logged(floor)).collect()
        };
        let unsettle = |index: &mut Index, it: &Piece| {
            index.set(it.range.clone(), Some(it.version.unsettled()));
        };
        for range in &ranges {
            let live = clean_in(&self.index.borrow(), range);
            live.iter().for_each(|it| self.change_index(&it.range, |index| unsettle(index, it)));
            if let Some(image) = self.image() {
                let of_image = &mut *image.index.borrow_mut();
                for piece in clean_in(of_image, range) {
                    of_image.change(&piece.range, |index| unsettle(index, &piece));
                }
            }
        }
        self.sweeps.borrow_mut().go_back(stamped, ranges);
        self.changed.notify();
    }

    /// What a stamp will vouch for, if it is written from now on.
    pub(super) fn begin_stamp(&self) -> Coverage {
        self.stamping.stamps.borrow().begin(self.sweeps.borrow().progress())
    }

    /// Both slots have `stamp`, or else the array has refused it. After a few refusals the counter stands in,
    /// since one bad sector must not keep flash from being freed. Returns whether that is refused too.
    pub(super) async fn finish_stamp(&self, coverage: Coverage, stamp: Option<Stamp>) -> bool {
        let Stamping { stamps, blockage, last_unlogged_write, .. } = &self.stamping;
        stamps.borrow_mut().note_try(stamp.is_some());
        let needs_counter = stamps.borrow().is_refused() && holds(Rule::MarkOrWait);
        let mark = match needs_counter {
            true => match self.write_counter_sector().await {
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
        stamps.finish(self.node.now(), coverage, mark.unwrap_or(Mark::Nothing));
        if guards_only_copy {
            self.stamping.reporting().note_stamp_of_unlogged(stamps.mark());
        }
        self.changed.notify();
        blockage.get().is_some()
    }

    /// Stamps all that is durable now, or returns the reason why the array takes no mark.
    pub(super) async fn stamp_unless_refused(&self) -> Result<(), Failure> {
        self.note_durable_write();
        self.stamping.blockage.take();
        let is_blocked = self.changed.until(|| self.stamping.blockage.get().is_some());
        let stamped = unless(is_blocked, self.stamp_at_once()).await;
        stamped.ok_or(self.stamping.blockage.get().unwrap_or(Failure::Rejected))
    }

    /// The same, and returns the mark.
    pub(super) async fn stamp_in_place_of_counter(&self) -> Result<Stamp, Failure> {
        let stamped = self.stamp_unless_refused().await;
        // A stamp from after a resize has copied the superblock is one that the new place never has.
        let _before_any_resize = self.counter.hold().await;
        stamped.map(|()| self.stamping.mark())
    }

    /// Data has become durable on the volume, and the next stamp must vouch for it.
    pub(super) fn note_durable_write(&self) {
        self.stamping.stamps.borrow_mut().note_write(self.node.now());
    }

    /// The same for data that is in no log, and is being counted. The registry gets its stamp within a turn.
    pub(super) fn note_unlogged_write(&self) {
        self.require_stamp();
        self.stamping.last_unlogged_write.set(self.stamping.stamps.borrow().writes());
    }

    /// Has the next drain stamp the volume even if nothing was written. The old stamp is read first,
    /// so that drain does not vouch for a volume that has gone back in time.
    pub fn require_stamp(&self) {
        self.stamping.stamps.borrow_mut().wish(self.node.now());
    }

    /// An RBD image gets room for a stamp with the next one, which an idle disk would never write.
    pub fn stamp_rbd_image(&self) {
        if self.entry().spec.volume.is_rbd_image() {
            self.require_stamp();
            self.stamping.stamps.borrow_mut().hurry();
            self.changed.notify();
        }
    }

    /// Waits until the registry has a stamp that vouches for all that is durable on the volume now.
    pub(super) async fn stamp_volume(&self) {
        self.stamp_written().await;
        self.stamp_recorded().await;
    }

    async fn stamp_written(&self) {
        let stamps = &self.stamping.stamps;
        let writes = stamps.borrow_mut().hurry();
        self.changed.notify();
        self.changed.until(|| stamps.borrow().covers(writes)).await;
    }

    /// Stamps what is durable now, even if the epoch is not open. The caller's next swap records the stamp.
    pub(super) async fn stamp_at_once(&self) {
        self.stamping.wanted_early.update(|count| count + 1);
        let _done = OnDrop(|| self.stamping.wanted_early.update(|count| count - 1));
        self.stamp_written().await;
    }

    /// A disk whose epoch is closed at rest has no next claim to stamp its last writes. An array that is
    /// away does not keep the epoch open.
    pub(super) async fn stamp_last_writes(&self) {
        self.stamping.set_interval(Duration::ZERO);
        self.node.clock.within(LAST_STAMP_LIMIT, self.stamp_volume()).await;
    }

    /// If that stamp has not come about, the entry that closes the epoch calls for another owner.
    pub(super) fn record_owed_stamp(&self, entry: &mut Entry) {
        self.record_stamp(entry);
        entry.owes_stamp = self.stamping.stamps.borrow().is_owed();
    }

    /// Whether a stamp covers every write to the volume, and the registry has it.
    pub(super) fn are_stamps_settled(&self) -> bool {
        !self.stamping.stamps.borrow().is_owed() && self.entry().mark() >= self.stamping.mark()
    }

    /// Gives the next entry the volume's newest stamp.
    pub fn record_stamp(&self, entry: &mut Entry) {
        entry.stamp = entry.stamp.max(self.stamping.held());
        entry.counter = Some(entry.mark().max(self.stamping.mark())).filter(|it| *it > entry.stamp);
    }

    /// Waits until the registry has the newest stamp that has been written by now.
    pub async fn stamp_recorded(&self) {
        let mark = self.stamping.mark();
        if self.entry().mark() < mark {
            self.stamping.reporting().want_stamp(mark);
            self.changed.notify();
            self.changed.until(|| self.entry().mark() >= mark).await;
        }
    }

    /// Gives the next entry the volume's newest stamp, and the watermark that the stamp covers.
    pub(super) fn record_stamp_and_watermark(&self, entry: &mut Entry) {
        self.record_stamp(entry);
        entry.rolled_back_to = self.rolled_back_to();
        if self.has_running_map_failed() {
            entry.forget_written(Gap::Damaged);
        }
        entry.raise_watermark(match holds(Rule::StampBeforeWatermark) {
            true => self.stamped().swept(),
            false => self.sweeps.borrow().swept(),
        });
    }
}
