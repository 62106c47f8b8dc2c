//! Keeping the volume's map of what has been written since the last checkpoint (`entry/written.rs`).
//!
//! A commit only marks its chunks in memory. That is enough for as long as its record is above the
//! watermark, because the next owner then finds it in the log. The watermark passes destaged data only once
//! a stamp covers that, so the map is written just before each stamp. A write-through has no record, and
//! must wait until the map has its chunks.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use tandem_log::{Sector, Seq};

use super::array::{Failure, SUPERBLOCK_TIMEOUT, for_each_page};
use super::{Owner, Phase};
use crate::rules::{Rule, holds};
use crate::task::{Window, yield_now};
use crate::volume::map_area::{MapArea, MapId};
use crate::write::tracker::Tracker;
use crate::{Gap, Refusal, Urgency};

/// What one claim keeps for incremental backups.
pub struct Tracking {
    running: RefCell<Option<Rc<RunningMap>>>,
    /// One checkpoint at a time gets a place for its map.
    pub(super) preparing: Window,
    /// A first map may be in the entry before it is on the volume.
    pub(super) is_writing_first: Cell<bool>,
}

impl Default for Tracking {
    fn default() -> Self {
        Self {
            running: RefCell::default(),
            preparing: Window::new(1),
            is_writing_first: Cell::default(),
        }
    }
}

impl Tracking {
    /// Must be told of every record of a guest's as it commits.
    pub fn note_commit(&self, range: &Range<Sector>) {
        if let Some(map) = &*self.running.borrow() {
            map.tracker.borrow_mut().mark(range);
        }
    }
}

struct RunningMap {
    id: MapId,
    tracker: RefCell<Tracker>,
    /// The tracker has the records that the log had before it.
    has_inherited: Cell<bool>,
    /// The volume's map may lack marks for good. The entry must say so before anything relies on it.
    has_failed: Cell<bool>,
    /// Each page has one write in flight at a time, so none can undo a later one.
    turns: Vec<Window>,
}

impl Owner {
    fn running_map(&self) -> Option<Rc<RunningMap>> {
        self.tracking.running.borrow().clone()
    }

    /// Starts or stops keeping a map, as the entry says.
    pub(super) fn follow_running_map(self: &Rc<Self>) {
        let entry = self.entry();
        if self.phase() == Phase::Opening
            || self.running_map().map(|it| it.id) == entry.running_map()
        {
            return;
        }
        let begin = |id: MapId| {
            let map = Rc::new(RunningMap {
                id,
                tracker: Tracker::new(id.grid).into(),
                has_inherited: Cell::default(),
                has_failed: Cell::default(),
                turns: id.grid.pages().map(|_| Window::new(1)).collect(),
            });
            let floor = entry.running_from().max(entry.watermark);
            self.spawn(Urgency::Background, |owner| owner.mark_inherited_log(map.clone(), floor));
            map
        };
        self.tracking.running.replace(entry.running_map().map(begin));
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
                logged.for_each(|it| map.tracker.borrow_mut().mark(&it.range));
            }
            // The last owner may have destaged those records, and have failed to write the map.
            if !map.tracker.borrow().touched_pages().is_empty() {
                self.volume.require_stamp(&self.claim);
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
        let pages = map.tracker.borrow().touched_pages();
        self.store_pages(&map, pages).await
    }

    async fn store_pages(&self, map: &RunningMap, pages: Vec<usize>) -> Result<(), Failure> {
        match for_each_page(pages, |page| self.store_page(map, page)).await {
            Err(Failure::Medium | Failure::Rejected) if !map.has_failed.replace(true) => {
                let disk = &self.entry().spec.name;
                tracing::warn!(disk, "its next backup will be full: {}", Gap::Damaged);
                self.changed.notify();
                Ok(())
            }
            Err(Failure::Disconnected) if !map.has_failed.get() => Err(Failure::Disconnected),
            _ => Ok(()),
        }
    }

    pub(super) async fn first_map_written(&self) {
        self.changed.until(|| !self.tracking.is_writing_first.get()).await;
    }

    async fn store_page(&self, map: &RunningMap, page: usize) -> Result<(), Failure> {
        let RunningMap { id, tracker, .. } = map;
        let _turn = map.turns[page].take(1).await;
        if map.has_failed.get() {
            return Ok(());
        }
        self.first_map_written().await;
        yield_now().await;
        self.volume.fenced().await;
        let (area, round) = (MapArea::of(&self.entry().spec), self.volume.round());
        // An earlier round may have seen an old copy of the volume, so its read does not count.
        if tracker.borrow().stored_in(page, round).is_none() {
            let found = self.volume.read_page(&self.claim, area, *id, page, round).await?;
            tracker.borrow_mut().load(&found);
        }
        let Some(news) = tracker.borrow().news(page, round) else { return Ok(()) };
        let update = news.encode(id.checkpoint, tracker.borrow().stored_in(page, round));
        self.volume.write_to_map(&self.claim, *id, update, round).await?;
        tracker.borrow_mut().note_stored(page, news, round);
        Ok(())
    }

    /// Returns once a write-through may change a range over the present connection, which is then fenced.
    pub(super) async fn store_as_written(&self, range: &Range<Sector>) -> Result<(), Failure> {
        loop {
            self.volume.fenced().await;
            let Some(map) = self.running_map().filter(|_| holds(Rule::MapBeforeWriteThrough))
            else {
                return Ok(());
            };
            let pages = map.tracker.borrow().pages_without(range, self.volume.round());
            if pages.is_empty() {
                return Ok(());
            }
            map.tracker.borrow_mut().mark(range);
            self.store_pages(&map, pages).await?;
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
            self.node
                .clock
                .within(SUPERBLOCK_TIMEOUT, self.volume.write_superblock(&self.claim))
                .await;
        }
        Ok(())
    }
}
