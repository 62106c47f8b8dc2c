//! Write-through: a write that is acknowledged from the array.
//!
//! Suppose that a block is dirty on a mirror, a newer version is written through, and the owner
//! dies. The takeover would replay the old version over the new one. So if the log has anything on
//! the range, an *invalidation record* follows the write, and must commit before the write is
//! acknowledged. While the index loads, the log may have something on any range that it does not know.
//!
//! Before either, the write is counted, so that a volume which loses it is noticed: see `super::array::counter`.
//!
//! If the array cannot write some sector, the data goes into the log after all, and stays dirty. The
//! array's cache may show what it has failed to write, so that holds even where the write cannot be
//! acknowledged from there: if this host died, its successor would read the write, and later lose it.
//! `super::array::unfinished` covers a host that dies before it has logged the write.
//! A write that the array refuses, as when its pool is full, or that finds it away, goes
//! into the log once write-back works again. So does one that is still waiting for its turn at the array.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures_channel::oneshot;
use tandem_log::record::{Kind, MAX_DATA_SECTORS, MAX_RANGE_SECTORS};
use tandem_log::{SECTOR_BYTES, Sector};

use super::Owner;
use super::array::{Backoff, Failure, OPERATION_SECTORS};
use super::log::{Lock, Mode, Waiter};
use super::payload::Payload;
use crate::rules::{Rule, holds};
use crate::task::{unless, yield_now};
use crate::write::admission::WritePart;
use crate::write::cut;
use crate::{ArrayOp, Breakage, MAX_ARRAY_BYTES, Policy};

/// How a write-through shares the array with destage.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    /// It goes to the array at once.
    AheadOfDestage,
    /// It waits for a permit, and so shares the array with the sweeps that free space.
    BesideDestage,
}

/// Where a write-through's data ended up.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stored {
    InPlace,
    InLog,
}

impl Owner {
    /// Writes a guest's data or zeros in place, and then answers the guest.
    pub(super) async fn write_through(
        self: Rc<Self>,
        whole: WritePart,
        payload: Payload,
        priority: Priority,
    ) {
        self.progress().until(|| self.log.writes().admission.is_next_to_finish(&whole)).await;
        self.node().counters.borrow_mut().write_throughs += 1;
        let limit = match (payload.has_data(), priority) {
            (false, _) => self.volume.zero_sectors(),
            (true, Priority::AheadOfDestage) => MAX_ARRAY_BYTES / SECTOR_BYTES,
            (true, Priority::BesideDestage) => OPERATION_SECTORS,
        };
        let mut unwritten = whole.range.clone();
        while let Some(part) = cut(unwritten.clone(), limit).next() {
            // Destage keeps its locks while the array is away, and a write to the log needs none.
            let Some(lock) = unless(self.log_opens(), self.lock_for_write_through(&part)).await
            else {
                unwritten.start = self.log_start_of(&whole, payload.slice(part)).await;
                continue;
            };
            unwritten.start = part.end;
            let stored = self.write_in_place(payload.slice(part.clone()), priority, &lock).await;

            let mut rest = part;
            while !rest.is_empty() {
                let step = self.log.index().first_step(rest.clone());
                rest.start = step.end;
                // Records in the log supersede the older ones by themselves.
                if stored == Stored::InPlace {
                    self.supersede(&step).await;
                }
                self.write_path().finish(&whole.piece(step));
                if !rest.is_empty() {
                    yield_now().await;
                }
            }
        }
    }

    fn log_takes_writes(&self) -> bool {
        self.entry().spec.policy == Policy::WriteBack
            && self.write_path().check_write_back().is_ok()
    }

    /// Waits until the log is the better way for a write that has not been sent. A disk that is being
    /// slowed keeps to the array while there is one, or it would take the room as fast as that was freed.
    fn log_opens(&self) -> impl Future<Output = ()> {
        self.changed().until(|| {
            self.log_takes_writes()
                && self.takes_writes()
                && self.write_path().has_room_to_append()
                && !(self.volume.is_fenced() && self.write_path().is_slowed())
        })
    }

    /// Logs one record of a part that the array has never been sent, just as admission would have. Returns
    /// where that ends, once the rest may follow.
    async fn log_start_of(&self, whole: &WritePart, part: Payload) -> Sector {
        let first = match part.has_data() {
            true => cut(part.range.clone(), MAX_DATA_SECTORS).next().expect("no part is empty"),
            false => self.log.index().first_step(part.range.clone()),
        };
        let Payload { range, kind, data } = part.slice(first);
        let rest = whole.piece(range.end..whole.range.end);
        self.write_path().append(kind, range.clone(), &data, Waiter::Guest(whole.piece(range)));
        if !rest.range.is_empty() {
            self.progress().until(|| self.log.writes().admission.is_next_to_finish(&rest)).await;
        }
        rest.range.start
    }

    /// Makes the index, and any takeover, look to the array for a range that was written in place.
    async fn supersede(&self, range: &Range<Sector>) {
        // Without an invalidation record, only the watermark and the voids keep old records from a
        // replay.
        while !self.log.is_logged(&self.claim, range)
            && !self.volume.is_entry_recoverable(&self.claim)
        {
            self.volume.write_superblock(&self.claim).await;
        }
        if self.log.is_logged(&self.claim, range) && holds(Rule::Supersede) {
            self.progress().until(|| self.write_path().has_room_to_append()).await;
            self.append_and_commit(Kind::Invalidate, range.clone(), &[]).await;
        } else {
            self.log.forget_range(self, range);
        }
    }

    /// Writes durably to the array. A failed write may have landed in part, so the caller keeps its
    /// lock until this returns.
    async fn write_in_place(&self, payload: Payload, priority: Priority, lock: &Lock) -> Stored {
        let write = payload.to_request(true);
        let (mut backoff, mut is_in_log) = (Backoff::default(), false);
        let mut listed = None;
        let log_takes_it = || self.log_takes_writes();
        let mut attempt = async || {
            unless(
                self.changed().until(|| !self.volume.is_fenced() && log_takes_it()),
                self.volume.fenced(),
            )
            .await
            .ok_or(Failure::Disconnected)?;
            self.volume
                .withdraw_old_checkpoint(&self.claim)
                .await
                .then_some(())
                .ok_or(Failure::Rejected)?;
            let work = async {
                // It keeps its old place in the list until it has a new one, unless others need the room.
                listed.take_if(|_| self.volume.unfinished().is_crowded());
                listed = self.volume.list_write_through(&self.claim, &payload.range).await?;
                self.written.store_as_written(&self.claim, &self.volume, &payload.range).await?;
                let round = self.volume.round();
                self.write_timed(write.clone(), priority).await?;
                listed = None;
                self.volume.count_write(&self.claim, round).await
            };
            match priority {
                Priority::AheadOfDestage => work.await,
                Priority::BesideDestage => {
                    let permit =
                        unless(self.log_opens(), self.destager.permit_to_write_through(self)).await;
                    self.volume
                        .on_permit(&self.claim, permit.ok_or(Failure::Disconnected)?, work)
                        .await
                }
            }
        };
        while let Err(failure) = attempt().await {
            // The next try waits for the next fence, which backs off by itself. If the log takes the write
            // instead, this try can land only before that fence, and so before the range is destaged.
            if failure == Failure::Disconnected && !log_takes_it() {
                continue;
            }
            // This comes first, since a record may have to wait for destage.
            lock.mark_stuck();
            // The lock keeps destage from logging these blocks again, so this has the room for that.
            let has_room = self.can_commit()
                || (self.log.is_logged(&self.claim, &payload.range)
                    && self.volume.journal().has_room_to_log_again());
            let is_write_back = self.entry().spec.policy == Policy::WriteBack;
            let belongs_in_log = failure == Failure::Medium || log_takes_it();
            if belongs_in_log && !is_in_log && has_room {
                // A disk with the write-through policy promises that the volume has what it
                // acknowledges, so it goes on trying. It must leave room for its invalidation records.
                let may_log = || {
                    is_write_back
                        || (!self.volume.journal().is_filling() && holds(Rule::LogFailedWrite))
                };
                let limit = if payload.has_data() { MAX_DATA_SECTORS } else { MAX_RANGE_SECTORS };
                for part in cut(payload.range.clone(), limit) {
                    self.progress().until(|| self.write_path().has_room_to_append()).await;
                    if may_log() {
                        self.log_and_commit(payload.slice(part)).await;
                        is_in_log = true;
                    }
                }
                if is_write_back {
                    return Stored::InLog;
                }
            }
            self.back_off(&mut backoff).await;
        }
        Stored::InPlace
    }

    async fn write_timed(&self, write: ArrayOp, priority: Priority) -> Result<(), Failure> {
        let asked = self.node().now();
        let _bypass = (priority == Priority::AheadOfDestage).then(|| self.share().bypass());
        self.volume.attempt(&self.claim, write).await?;
        if priority == Priority::BesideDestage {
            self.share().wrote_in(self.node().now() - asked, Duration::ZERO);
        }
        Ok(())
    }

    /// Appends a record of data or zeros, and waits until it commits.
    pub(super) async fn log_and_commit(&self, Payload { range, kind, data }: Payload) {
        self.append_and_commit(kind, range, &data).await;
    }

    /// Callers go on to acknowledge a write, so this must never return without the commit. If the
    /// claim ends first, the caller's task is cancelled.
    async fn append_and_commit(&self, kind: Kind, range: Range<Sector>, data: &[u8]) {
        let (sender, committed) = oneshot::channel();
        self.write_path().append(kind, range, data, Waiter::Task(sender));
        committed.await.expect("a record leaves the commit queue only by committing");
    }

    /// Whether a new record has somewhere to go.
    pub(super) fn can_commit(&self) -> bool {
        self.volume.journal().has_room() || self.write_path().check_write_back().is_ok()
    }

    /// Locks the range. If an invalidation record would be needed and could not commit, this waits
    /// without the lock: a sweep of the range removes the need, and the lock would block that
    /// sweep. It also waits until a checkpoint has been broken.
    async fn lock_for_write_through(self: &Rc<Self>, range: &Range<Sector>) -> Lock {
        loop {
            let lock = self.log.lock(self, range.clone(), Mode::Exclusive).await;
            // Each of the others may need a record too, and all that wait are woken together.
            let coming_bytes = self.volume.journal_bytes_for(self.log.locks().writers() - 1);
            let has_room = self.volume.journal().has_paced_room(coming_bytes)
                || self.write_path().check_write_back().is_ok();
            let may_go =
                self.takes_writes() && (has_room || !self.log.is_logged(&self.claim, range));
            if may_go && (self.image().is_none() || !holds(Rule::BreakBeforeWritingPast)) {
                return lock;
            }
            drop(lock);
            if self.takes_writes() {
                self.give_up_checkpoint(Breakage::WriteThrough);
            }
            self.destager.hurry();
            self.changed().next().await;
        }
    }
}
