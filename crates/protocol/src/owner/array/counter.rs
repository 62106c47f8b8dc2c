//! The counter, by which a login notices that its volume has lost a write-through or a journal frame.
//!
//! Such a write is answered on the array's word alone, long before the next stamp. So once it is durable,
//! the owner raises a counter on the volume, then in its ledger, and only then answers. Writes that end
//! together share one raise. If the array refuses the sector, a stamp stands in, and if it refuses that too, the
//! write waits. A login that finds the volume behind a counter that it knows stops the disk.
//! It knows its own host's ledger, the entry, and what its peers say: see `super::counter_peers`.
//! A handover puts the source's counter in the entry, since the destination's claim may end before its login.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::join;
use tandem_log::HostId;

use super::{Failure, FencedVolume, VolumeUser};
use crate::owner::Claim;
use crate::rules::{Rule, holds};
use crate::task::Window;
use crate::volume::counter::CounterSector;
use crate::volume::stamp::Round;
use crate::volume::superblock::JournalSuperblock;
use crate::{ArrayOp, Entry, Stamp, Time};

/// How often the array must fail a write of the sector before stamps stand in for it.
const TRIES: u32 = 3;
/// How long they then do so. Each failed write puts the writes beside it in doubt.
const REFUSAL_PAUSE: Duration = Duration::from_secs(10);

/// How many of a disk's waiting write-throughs go to a busy array together.
const BATCH_WRITES: u32 = 4;
/// How long the next write-throughs in a disk's queue may take to join a batch.
const BATCH_TIME: Duration = Duration::from_millis(1);

/// One claim's use of the counter's sector.
pub(super) struct Counter {
    /// The highest that this claim has made durable.
    raised: Cell<Stamp>,
    /// What the last owner has said that it had.
    inherited: Cell<Option<Stamp>>,
    /// One write is in flight at a time, so the counter never falls.
    writing: Window,
    writes_begun: Cell<u64>,
    /// The number of the last write that has succeeded.
    last_written: Cell<u64>,
    /// When and how the array last refused the sector, unless it has taken it since.
    refusal: Cell<Option<(Time, Failure)>>,
    /// The last read of the superblock could not see the sector, so the next login may not either.
    pub(super) is_hidden: Cell<bool>,
    /// Until when how many more write-throughs may follow the last one that got a permit.
    batch: Cell<(Time, u32)>,
}

impl Default for Counter {
    fn default() -> Self {
        let (raised, inherited, writes_begun, last_written, refusal) = Default::default();
        Self {
            raised,
            inherited,
            writing: Window::new(1),
            writes_begun,
            last_written,
            refusal,
            is_hidden: Cell::default(),
            batch: Cell::default(),
        }
    }
}

impl Counter {
    pub fn raised(&self) -> Stamp {
        self.raised.get()
    }

    pub fn is_refused(&self) -> bool {
        self.refusal.get().is_some()
    }
}

impl FencedVolume {
    /// Keeps the counter where it is for as long as the result lives.
    pub async fn hold_counter(&self) -> impl Sized + use<> {
        self.counter.writing.take(1).await
    }

    /// A write-through has got a permit. Those that wait behind it may go too, and share its raise.
    pub fn begin_batch(&self, now: Time) {
        self.counter.batch.set((now + BATCH_TIME, BATCH_WRITES - 1));
    }

    pub fn join_batch(&self, now: Time) -> bool {
        let (until, room) = self.counter.batch.get();
        self.counter.batch.set((until, room.saturating_sub(1)));
        now <= until && room > 0
    }

    /// Counts a write that has become durable in `round`, so that it can be answered. If this fails, nothing
    /// would show that the volume had lost that write, so it must be made again.
    pub async fn count_write(&self, claim: &Claim, round: Round) -> Result<(), Failure> {
        self.note_unlogged_write(claim);
        if !holds(Rule::CountBeforeAnswering) {
            return Ok(());
        }
        let mark = match self.write_counter_sector(claim).await {
            Ok(_) if self.counter.is_hidden.get() => self.stamp_in_place_of_counter(claim).await?,
            Err(Failure::Medium | Failure::Rejected) if !holds(Rule::MarkOrWait) => return Ok(()),
            Err(Failure::Medium | Failure::Rejected) => {
                self.stamp_in_place_of_counter(claim).await?
            }
            counter => counter?,
        };
        (self.round() == round).then_some(()).ok_or(Failure::Disconnected)?;
        join(
            claim.node().ledger.record_counter(claim.disk().id, mark),
            self.tell_a_peer(claim, mark),
        )
        .await;
        Ok(())
    }

    /// Returns the counter, once a write of the sector that began after this call is durable.
    pub(super) async fn write_counter_sector(&self, claim: &Claim) -> Result<Stamp, Failure> {
        let (counter, earlier) = (&self.counter, self.counter.writes_begun.get());
        let _turn = counter.writing.take(1).await;
        if counter.last_written.get() > earlier {
            return Ok(counter.raised.get());
        }
        if let Some((at, failure)) = counter.refusal.get()
            && claim.node().now() < at + REFUSAL_PAUSE
        {
            return Err(failure);
        }
        let (offset, mut tries) = (JournalSuperblock::counter_sector(&claim.entry().spec).start, 0);
        loop {
            self.fenced().await;
            counter.writes_begun.update(|count| count + 1);
            let sector = CounterSector {
                counter: self.stamping.issue(None),
                unfinished: self.unfinished.list(),
            };
            let data = sector.encode(claim.disk().id);
            let Err(failure) =
                self.attempt(claim, ArrayOp::Write { offset, data, durable: true }).await
            else {
                assert!(sector.counter >= counter.raised.get(), "the counter never falls");
                counter.raised.set(sector.counter);
                counter.last_written.set(counter.writes_begun.get());
                counter.refusal.set(None);
                return Ok(sector.counter);
            };
            tries += 1;
            if failure == Failure::Disconnected {
                return Err(failure);
            } else if tries == TRIES {
                counter.refusal.set(Some((claim.node().now(), failure)));
                return Err(failure);
            }
        }
    }

    /// Learns how far the last owner had counted. That host is fenced by now.
    pub(super) async fn inherit_counter(&self, claim: &Claim, user: &impl VolumeUser) {
        if self.counter.inherited.get().is_none() {
            self.counter.inherited.set(Some(self.ask_peers_for_counter(claim, user).await.0));
        }
    }

    /// Asks again before the epoch opens, since hosts may have started after the login. Returns those that
    /// are still silent, and may know a higher counter than those that answer.
    pub async fn confirm_counter(&self, claim: &Claim, user: &impl VolumeUser) -> Vec<HostId> {
        let (counter, silent) = self.ask_peers_for_counter(claim, user).await;
        if Some(counter) > self.counter.inherited.get() {
            self.counter.inherited.set(Some(counter));
            self.verify_volume(claim).await;
        }
        silent
    }

    /// A migration's source has told its counter already, unless this is `None`.
    pub fn set_inherited_counter(&self, counter: Option<Stamp>) {
        self.counter.inherited.set(counter);
    }

    /// The highest counter that the volume is known to have had.
    pub(super) fn known_counter(&self, claim: &Claim) -> Stamp {
        let entry = claim.entry();
        // Accepting a restore closes the epoch and clears the entry's stamp, but no ledger's counter.
        let still_counts = |it: &Stamp| {
            entry.stamp != Stamp::default() || entry.owner.is_some_and(|o| o.epoch == it.epoch())
        };
        let remembered =
            [claim.node().ledger.counter(claim.disk().id), self.counter.inherited.get()];
        let others = remembered.into_iter().flatten().filter(still_counts).chain(entry.counter);
        others.fold(self.counter.raised.get(), Stamp::max)
    }

    /// Leaves the counter to the next claim, which may be another host's.
    pub fn record_counter(&self, claim: &Claim, entry: &mut Entry) {
        entry.counter = Some(self.known_counter(claim)).filter(|it| *it > entry.stamp);
    }
}
