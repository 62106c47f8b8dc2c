//! Keeping the volume's map of what has been written since the last checkpoint (`entry/written.rs`).
//!
//! A commit only marks its chunks in memory. That is enough for as long as its record is above the
//! watermark, because the next owner then finds it in the log. The watermark passes destaged data only once
//! a stamp covers that, so the map is written just before each stamp. A write-through has no record, and
//! must wait until the map has its chunks.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use tandem_log::{Sector, Seq};

use super::array::Failure;
use super::{Owner, Phase};
use crate::entry::written::MapId;
use crate::rules::{Rule, holds};
use crate::task::{Window, yield_now};
use crate::volume::chunks::Chunks;
use crate::volume::map_area::MapArea;
use crate::volume::stamp::Round;
use crate::write::tracker::{Tracker, Update};
use crate::{ArrayOp, Gap, Refusal, Urgency};

/// How often the array must fail a read or a write of a map before that is given up.
const TRIES: u32 = 3;
/// How long one wait for the superblock lasts. A full pool may refuse it for good.
pub(super) const SUPERBLOCK_TIMEOUT: Duration = Duration::from_secs(5);

/// The running map, as one claim keeps it.
pub struct RunningMap {
    id: MapId,
    tracker: RefCell<Tracker>,
    /// The tracker has the records that the log had before it.
    has_inherited: Cell<bool>,
    /// The volume's map may lack marks for good. The entry must say so before anything relies on it.
    has_failed: Cell<bool>,
    /// One update is in flight at a time, so none can undo a later one.
    updating: Window,
}

impl RunningMap {
    pub fn mark(&self, range: &Range<Sector>) {
        self.tracker.borrow_mut().mark(range);
    }
}

impl Owner {
    fn running_map(&self) -> Option<Rc<RunningMap>> {
        self.writes.borrow().running_map.clone()
    }

    /// Starts or stops keeping a map, as the entry says.
    pub(super) fn follow_running_map(self: &Rc<Self>) {
        let entry = self.entry();
        if self.phase() == Phase::Opening
            || self.running_map().map(|it| it.id) == entry.running_map()
        {
            return;
        }
        let begin = |(id, checkpoint): (_, crate::Checkpoint)| {
            let map = Rc::new(RunningMap {
                id,
                tracker: Tracker::new(MapArea::of(&entry.spec).blank_map()).into(),
                has_inherited: Cell::default(),
                has_failed: Cell::default(),
                updating: Window::new(1),
            });
            let floor = checkpoint.position.max(entry.watermark);
            self.spawn(Urgency::Background, |owner| owner.mark_inherited_log(map.clone(), floor));
            map
        };
        let map = entry.running_map().zip(entry.checkpoint).map(begin);
        self.writes.borrow_mut().running_map = map;
    }

    /// The index keeps every live record above the watermark, and no sweep begins until this is done. A
    /// write that replaces one meanwhile marks its chunks by itself.
    async fn mark_inherited_log(self: Rc<Self>, map: Rc<RunningMap>, floor: Seq) {
        let has_records = self.entry().log_until(self.committed()).iter().any(|it| it.end > floor);
        if has_records && holds(Rule::MarkInheritedLog) {
            self.index_loaded().await;
            let mut from = Sector(0);
            while let Some(pieces) = self.stride(&mut from).await {
                let logged = pieces.iter().filter(|it| it.version.is_logged(floor));
                logged.for_each(|it| map.mark(&it.range));
            }
            // The last owner may have destaged those records, and have failed to write the map.
            if map.tracker.borrow().has_marked() {
                self.require_stamp();
            }
        }
        map.has_inherited.set(true);
        self.changed.notify();
    }

    /// Whether a stamp that begins now would leave no committed write out of the map.
    pub(super) fn knows_all_written(&self) -> bool {
        self.running_map().is_none_or(|it| it.has_inherited.get())
    }

    pub(super) fn has_running_map_failed(&self) -> bool {
        self.running_map().is_some_and(|it| it.has_failed.get())
    }

    /// Makes every mark so far durable, or else notes that the map has failed. The only error is a broken
    /// connection.
    pub(super) async fn store_running_map(&self) -> Result<(), Failure> {
        let Some(map) = self.running_map() else { return Ok(()) };
        let _turn = map.updating.take(1).await;
        if !map.has_failed.get() {
            match self.update_map(&map).await {
                Err(Failure::Medium | Failure::Rejected) => map.has_failed.set(true),
                other => return other,
            }
            tracing::warn!(
                disk = self.entry().spec.name,
                "its next backup will be full: {}",
                Gap::Damaged
            );
            self.changed.notify();
        }
        Ok(())
    }

    async fn update_map(&self, RunningMap { id, tracker, .. }: &RunningMap) -> Result<(), Failure> {
        let area = MapArea::of(&self.entry().spec);
        self.fenced().await;
        let round = self.stamping.round();
        if tracker.borrow().needs_load(round) {
            let found = self.try_to_read_map(area, *id).await?;
            tracker.borrow_mut().load(&found, round);
            self.fenced_in(round).await?;
        }
        let update = tracker.borrow().update(id.0, round);
        if let Some(Update { offset, bytes, result }) = update {
            let offset = area.extent(id.1).start + offset;
            self.ask_for_map(ArrayOp::Write { offset, data: bytes.into(), durable: true }).await?;
            tracker.borrow_mut().note_stored(result, round);
        }
        Ok(())
    }

    /// A map that is not whole counts as a bad sector.
    pub(super) async fn try_to_read_map(
        &self,
        area: MapArea,
        id: MapId,
    ) -> Result<Chunks, Failure> {
        let Range { start, end } = area.extent(id.1);
        let bytes = self.ask_for_map(ArrayOp::Read { offset: start, len: end - start }).await?;
        Chunks::decode(id.0, &bytes).ok_or(Failure::Medium)
    }

    /// Reads or writes a map within one round, and does not give up at the first refusal.
    pub(super) async fn ask_for_map(&self, request: ArrayOp) -> Result<bytes::Bytes, Failure> {
        self.fenced().await;
        let round = self.stamping.round();
        for _ in 1..TRIES {
            match self.attempt(request.clone()).await {
                Err(Failure::Medium | Failure::Rejected) => self.fenced_in(round).await?,
                other => return Ok(other?.0),
            }
        }
        Ok(self.attempt(request).await?.0)
    }

    async fn fenced_in(&self, round: Round) -> Result<(), Failure> {
        self.fenced().await;
        (self.stamping.round() == round).then_some(()).ok_or(Failure::Disconnected)
    }

    /// Returns once a write-through may change a range over the present connection, which is then fenced.
    pub(super) async fn store_as_written(&self, range: &Range<Sector>) -> Result<(), Failure> {
        loop {
            self.fenced().await;
            let map = self.running_map().filter(|_| holds(Rule::MapBeforeWriteThrough));
            let round = self.stamping.round();
            let Some(map) = map.filter(|it| !it.tracker.borrow().is_stored(range, round)) else {
                return Ok(());
            };
            map.mark(range);
            self.store_running_map().await?;
            if map.has_failed.get() {
                self.give_up_maps(Gap::Damaged).await.map_err(|_| Failure::Rejected)?;
                // The registry's answer may have ended this claim, which cancels this task when it yields.
                yield_now().await;
            }
        }
    }

    /// Returns once the volume may be changed without a mark.
    pub(super) async fn give_up_maps(&self, why: Gap) -> Result<(), Refusal> {
        if self.entry().running_map().is_some() {
            self.change_entry(|entry| entry.forget_written(why)).await?;
            // A registry that is restored may lose that swap. A takeover must then find the volume ahead.
            self.node.clock.within(SUPERBLOCK_TIMEOUT, self.write_superblock()).await;
        }
        Ok(())
    }
}
