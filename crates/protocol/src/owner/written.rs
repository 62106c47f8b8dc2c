//! Keeping the volume's map of what has been written since the last checkpoint (`entry/written.rs`).
//!
//! A commit only marks its chunks in memory. That is enough for as long as its record is above the
//! watermark, because the next owner then finds it in the log. The watermark passes destaged data only once
//! a stamp covers that, so the map is written just before each stamp. A write-through has no record, and
//! must wait until the map has its chunks.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use tandem_log::Sector;

use super::array::{Failure, SUPERBLOCK_TIMEOUT, for_each_page};
use super::{Claim, FencedVolume, Phase};
use crate::rules::{Rule, holds};
use crate::task::{Window, yield_now};
use crate::volume::chunks::Chunks;
use crate::volume::map_area::{MapArea, MapId};
use crate::write::tracker::Tracker;
use crate::{Comparison, Gap, Generation, JobName, Refusal};

/// What one claim keeps for incremental backups.
pub struct WrittenMaps {
    running: RefCell<Option<Rc<RunningMap>>>,
    /// One checkpoint at a time gets a place for its map.
    preparing: Window,
    /// A first map may be in the entry before it is on the volume.
    is_writing_first: Cell<bool>,
}

impl Default for WrittenMaps {
    fn default() -> Self {
        Self {
            running: RefCell::default(),
            preparing: Window::new(1),
            is_writing_first: Cell::default(),
        }
    }
}

/// What the swap that stores a checkpoint says of the maps.
#[derive(Clone, Copy)]
pub struct Prepared {
    pub map: Result<MapId, Gap>,
    pub comparison: Option<Comparison>,
}

/// The map that the disk's writes are being marked in.
pub struct RunningMap {
    id: MapId,
    tracker: RefCell<Tracker>,
    /// The tracker has the records that the log had before it.
    has_inherited: Cell<bool>,
    /// The volume's map may lack marks for good. The entry must say so before anything relies on it.
    has_failed: Cell<bool>,
    /// Each page has one write in flight at a time, so none can undo a later one.
    turns: Vec<Window>,
}

impl RunningMap {
    /// Marks a record that the log had before this map began.
    pub fn mark_inherited(&self, range: &Range<Sector>) {
        assert!(!self.has_inherited.get());
        self.tracker.borrow_mut().mark(range);
    }

    pub fn has_marks(&self) -> bool {
        !self.tracker.borrow().touched_pages().is_empty()
    }

    /// All such records have been marked.
    pub fn finish_inheriting(&self) {
        assert!(!self.has_inherited.get());
        self.has_inherited.set(true);
    }
}

impl WrittenMaps {
    /// Must be told of every record of a guest's as it commits.
    pub fn note_commit(&self, range: &Range<Sector>) {
        if let Some(map) = &*self.running.borrow() {
            map.tracker.borrow_mut().mark(range);
        }
    }

    /// Starts or stops keeping a map, as the entry says. The caller must give a new one the log that it inherits.
    pub fn follow_entry(&self, claim: &Claim) -> Option<Rc<RunningMap>> {
        let wanted = claim.entry().running_map();
        if claim.phase() == Phase::Opening || self.running_map().map(|it| it.id) == wanted {
            return None;
        }
        let begin = |id: MapId| {
            Rc::new(RunningMap {
                id,
                tracker: Tracker::new(id.grid).into(),
                has_inherited: Cell::default(),
                has_failed: Cell::default(),
                turns: id.grid.pages().map(|_| Window::new(1)).collect(),
            })
        };
        self.running.replace(wanted.map(begin));
        self.running_map()
    }

    fn running_map(&self) -> Option<Rc<RunningMap>> {
        self.running.borrow().clone()
    }

    /// Whether a stamp that begins now would leave no committed write out of the map.
    pub fn knows_all_written(&self) -> bool {
        self.running_map().is_none_or(|it| it.has_inherited.get())
    }

    pub fn has_running_map_failed(&self) -> bool {
        self.running_map().is_some_and(|it| it.has_failed.get())
    }

    /// Makes every mark so far durable, or else notes that the map has failed. The only error is a broken
    /// connection.
    pub async fn store_running_map(
        &self,
        claim: &Claim,
        volume: &FencedVolume,
    ) -> Result<(), Failure> {
        let Some(map) = self.running_map() else { return Ok(()) };
        let pages = map.tracker.borrow().touched_pages();
        self.store_pages(claim, volume, &map, pages).await
    }

    async fn store_pages(
        &self,
        claim: &Claim,
        volume: &FencedVolume,
        map: &RunningMap,
        pages: Vec<usize>,
    ) -> Result<(), Failure> {
        match for_each_page(pages, |page| self.store_page(claim, volume, map, page)).await {
            Err(Failure::Medium | Failure::Rejected) if !map.has_failed.replace(true) => {
                let disk = &claim.entry().spec.name;
                tracing::warn!(disk, "its next backup will be full: {}", Gap::Damaged);
                claim.changed().notify();
                Ok(())
            }
            Err(Failure::Disconnected) if !map.has_failed.get() => Err(Failure::Disconnected),
            _ => Ok(()),
        }
    }

    pub async fn first_map_written(&self, claim: &Claim) {
        claim.changed().until(|| !self.is_writing_first.get()).await;
    }

    async fn store_page(
        &self,
        claim: &Claim,
        volume: &FencedVolume,
        map: &RunningMap,
        page: usize,
    ) -> Result<(), Failure> {
        let RunningMap { id, tracker, .. } = map;
        let _turn = map.turns[page].take(1).await;
        if map.has_failed.get() {
            return Ok(());
        }
        self.first_map_written(claim).await;
        yield_now().await;
        volume.fenced().await;
        let (area, round) = (MapArea::of(&claim.entry().spec), volume.round());
        // An earlier round may have seen an old copy of the volume, so its read does not count.
        if tracker.borrow().stored_in(page, round).is_none() {
            let found = volume.read_page(claim, area, *id, page, round).await?;
            tracker.borrow_mut().load(&found);
        }
        let Some(news) = tracker.borrow().news(page, round) else { return Ok(()) };
        let update = news.encode(id.checkpoint, tracker.borrow().stored_in(page, round));
        volume.write_to_map(claim, *id, update, round).await?;
        tracker.borrow_mut().note_stored(page, news, round);
        Ok(())
    }

    /// Returns once a write-through may change a range over the present connection, which is then fenced.
    pub async fn store_as_written(
        &self,
        claim: &Claim,
        volume: &FencedVolume,
        range: &Range<Sector>,
    ) -> Result<(), Failure> {
        loop {
            volume.fenced().await;
            let Some(map) = self.running_map().filter(|_| holds(Rule::MapBeforeWriteThrough))
            else {
                return Ok(());
            };
            let pages = map.tracker.borrow().pages_without(range, volume.round());
            if pages.is_empty() {
                return Ok(());
            }
            map.tracker.borrow_mut().mark(range);
            self.store_pages(claim, volume, &map, pages).await?;
            if map.has_failed.get() {
                self.give_up_maps(claim, volume, Gap::Damaged)
                    .await
                    .map_err(|_| Failure::Rejected)?;
                // The registry's answer may have ended this claim, which cancels this task when it yields.
                yield_now().await;
            }
        }
    }

    /// Returns once the volume may be changed without a mark.
    pub async fn give_up_maps(
        &self,
        claim: &Claim,
        volume: &FencedVolume,
        why: Gap,
    ) -> Result<(), Refusal> {
        if claim.entry().running_map().is_some() {
            claim.change_entry(|entry| entry.forget_written(why)).await?;
            // A registry that is restored may lose that swap. A takeover must then find the volume ahead.
            claim.node().clock.within(SUPERBLOCK_TIMEOUT, volume.write_superblock(claim)).await;
        }
        Ok(())
    }

    /// For a checkpoint whose position is fixed: writes its blank map, and completes the one that it ends.
    /// If it ends none, `ready` is called without waiting for the array.
    pub async fn prepare_maps(
        &self,
        claim: &Claim,
        volume: &FencedVolume,
        id: Generation,
        since: Option<JobName>,
        ready: impl FnOnce(Prepared),
    ) {
        let _turn = self.preparing.take(1).await;
        let placed = volume.place_new_map(claim, id, since).await;
        let write_blank = async || {
            if let Ok(map) = placed {
                volume.write_map(claim, map, &Chunks::new(map.grid)).await;
            }
        };
        if claim.entry().running_map().is_none() {
            self.is_writing_first.set(true);
            ready(self.compare(claim, volume, placed, since).await);
            write_blank().await;
            self.is_writing_first.set(false);
            return claim.changed().notify();
        }
        write_blank().await;
        claim.changed().until(|| self.knows_all_written()).await;
        // Without a stamp, a volume that has lost the end of the running map would go unnoticed.
        let is_refused =
            holds(Rule::MapBeforeCheckpoint) && volume.stamp_unless_refused(claim).await.is_err();
        ready(
            self.compare(claim, volume, if is_refused { Err(Gap::Damaged) } else { placed }, since)
                .await,
        );
    }

    async fn compare(
        &self,
        claim: &Claim,
        volume: &FencedVolume,
        map: Result<MapId, Gap>,
        since: Option<JobName>,
    ) -> Prepared {
        let Some(since) = since else { return Prepared { map, comparison: None } };
        let marked = match map {
            Ok(_) => self.bytes_written_since(claim, volume, since).await,
            Err(gap) => Err(gap),
        };
        Prepared { map, comparison: Some(Comparison { since, marked }) }
    }

    async fn bytes_written_since(
        &self,
        claim: &Claim,
        volume: &FencedVolume,
        job: JobName,
    ) -> Result<u64, Gap> {
        let maps = claim.entry().maps_since(job)?;
        (!self.has_running_map_failed()).then_some(()).ok_or(Gap::Damaged)?;
        Ok(volume.join_maps(claim, &maps).await.ok_or(Gap::Damaged)?.marked_bytes())
    }
}
