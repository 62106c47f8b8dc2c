//! Whole maps of written chunks: beginning one, joining those since a job, and moving them with the journal.
//!
//! A new map's write that fails leaves sectors which are not the map's, and whoever reads those marks everything.

use std::cell::RefCell;
use std::ops::Range;

use bytes::Bytes;
use futures_util::{StreamExt, stream};

use super::Owner;
use super::array::Failure;
use super::written::SUPERBLOCK_TIMEOUT;
use crate::entry::written::Eviction;
use crate::rules::{Rule, holds};
use crate::task::{unless, yield_now};
use crate::volume::chunks::{Chunks, Page};
use crate::volume::map_area::{MapArea, MapId};
use crate::volume::stamp::Round;
use crate::{ArrayOp, Comparison, Gap, Generation, JobName};

/// How often the array must fail a read or a write of a map before that is given up.
const TRIES: u32 = 3;
const PAGES_AT_ONCE: usize = 16;

/// What the swap that stores a checkpoint says of the maps.
#[derive(Clone, Copy)]
pub struct Prepared {
    pub map: Result<MapId, Gap>,
    pub comparison: Option<Comparison>,
}

/// Goes on after a failure, because a write that is dropped costs its connection. A refusal outranks a
/// broken connection.
pub(super) async fn for_each_page<F: Future<Output = Result<(), Failure>>>(
    pages: impl IntoIterator<Item = usize>,
    work: impl Fn(usize) -> F,
) -> Result<(), Failure> {
    let results: Vec<_> = stream::iter(pages).map(work).buffered(PAGES_AT_ONCE).collect().await;
    let failures = results.into_iter().filter_map(Result::err);
    failures.min_by_key(|it| *it == Failure::Disconnected).map_or(Ok(()), Err)
}

impl Owner {
    /// For a checkpoint whose position is fixed: writes its blank map, and completes the one that it ends.
    /// If it ends none, `ready` is called without waiting for the array.
    pub(super) async fn prepare_maps(
        &self,
        id: Generation,
        since: Option<JobName>,
        ready: impl FnOnce(Prepared),
    ) {
        let _turn = self.tracking.preparing.take(1).await;
        let placed = self.place_new_map(id, since).await;
        let write_blank = async || {
            if let Ok(map) = placed {
                self.write_map(map, &Chunks::new(map.grid)).await;
            }
        };
        if self.entry().running_map().is_none() {
            self.tracking.is_writing_first.set(true);
            ready(self.compare(placed, since).await);
            write_blank().await;
            self.tracking.is_writing_first.set(false);
            return self.changed.notify();
        }
        write_blank().await;
        self.changed.until(|| self.knows_all_written()).await;
        // Without a stamp, a volume that has lost the end of the running map would go unnoticed.
        let is_refused =
            holds(Rule::MapBeforeCheckpoint) && self.stamp_unless_refused().await.is_err();
        ready(self.compare(if is_refused { Err(Gap::Damaged) } else { placed }, since).await);
    }

    async fn compare(&self, map: Result<MapId, Gap>, since: Option<JobName>) -> Prepared {
        let Some(since) = since else { return Prepared { map, comparison: None } };
        let marked = match map {
            Ok(_) => self.bytes_written_since(since).await,
            Err(gap) => Err(gap),
        };
        Prepared { map, comparison: Some(Comparison { since, marked }) }
    }

    async fn place_new_map(&self, id: Generation, since: Option<JobName>) -> Result<MapId, Gap> {
        self.shorten_ring().await?;
        loop {
            let Eviction { map, heir } = match self.entry().place_map(id, since) {
                Ok(map) => return Ok(map),
                Err(eviction) => eviction,
            };
            let has_marks = match heir.filter(|_| holds(Rule::FoldBeforeEvicting)) {
                Some(heir) => self.fold(map, heir).await.is_some(),
                None => true,
            };
            let evicted = self.change_entry(|entry| {
                self.record_stamp(entry);
                entry.evict_map(map, has_marks);
            });
            evicted.await.map_err(|_| Gap::NoRoom)?;
        }
    }

    /// Gives `heir` the marks of `map`, and stamps that.
    async fn fold(&self, map: MapId, heir: MapId) -> Option<()> {
        let area = MapArea::of(&self.entry().spec);
        loop {
            self.fenced().await;
            let round = self.stamping.round();
            let mut both = self.read_map(area, heir).await?;
            both.add(&self.read_map(area, map).await?);
            // What was read in an earlier round may be from an old copy of the volume.
            match self.try_to_write_map(heir, &both, round).await {
                Ok(()) => self.stamp_unless_refused().await.ok()?,
                Err(Failure::Disconnected) => continue,
                Err(Failure::Medium | Failure::Rejected) => return None,
            }
            if self.stamping.round() == round {
                return Some(());
            }
        }
    }

    /// Takes the maps' area from the journal's ring, unless that has been done.
    async fn shorten_ring(&self) -> Result<(), Gap> {
        self.node.has_fourth_format().then_some(()).ok_or(Gap::OlderRelease)?;
        MapArea::of(&self.entry().spec).has_room().then_some(()).ok_or(Gap::NoRoom)?;
        if self.entry().short_ring_from.is_none() {
            let from = self.journal.borrow_mut().plan_to_shorten().ok_or(Gap::NoRoom)?;
            let shortened =
                self.change_entry(|entry| _ = entry.short_ring_from.get_or_insert(from));
            shortened.await.map_err(|_| Gap::NoRoom)?;
        }
        // The superblock's head may still be in the last lap. A recovery from there would replay the frames
        // before a map, and miss the newer ones behind it.
        let entry = self.entry();
        let has_wrapped = entry.short_ring_from > Some(0);
        if has_wrapped && entry.running_map().is_none() && holds(Rule::SuperblockBeforeMaps) {
            let refused = async { while !self.is_superblock_refused(SUPERBLOCK_TIMEOUT).await {} };
            unless(refused, self.write_superblock()).await.ok_or(Gap::Damaged)?;
        }
        Ok(())
    }

    async fn bytes_written_since(&self, job: JobName) -> Result<u64, Gap> {
        let maps = self.entry().maps_since(job)?;
        (!self.has_running_map_failed()).then_some(()).ok_or(Gap::Damaged)?;
        Ok(self.join_maps(&maps).await.ok_or(Gap::Damaged)?.marked_bytes())
    }

    /// What was written between the last checkpoint and the one that it is compared with, if that is known.
    pub(super) async fn read_difference(&self) -> Option<Chunks> {
        let entry = self.entry();
        let Comparison { since, .. } = entry.comparison().filter(|it| it.marked.is_ok())?;
        let maps = entry.maps_since(since).ok()?;
        loop {
            self.fenced().await;
            let round = self.stamping.round();
            let written = self.join_maps(maps.split_last()?.1).await;
            // An older copy of the volume has the same maps, with fewer marks.
            self.verify_volume().await;
            if self.stamping.round() == round {
                return written;
            }
        }
    }

    async fn join_maps(&self, maps: &[MapId]) -> Option<Chunks> {
        let area = MapArea::of(&self.entry().spec);
        let mut all = Chunks::new(area.grid());
        for map in maps {
            all.add(&self.read_map(area, *map).await?);
        }
        Some(all)
    }

    /// For a takeover that finishes a resize: the maps that are intact in the journal's old place.
    pub(super) async fn read_old_maps(&self, journal: Range<u64>) -> Vec<(MapId, Chunks)> {
        let (area, mut intact) = (MapArea::in_journal(journal), Vec::new());
        for map in self.entry().maps() {
            intact.extend(self.read_map(area, map).await.map(|marks| (map, marks)));
        }
        intact
    }

    /// Writes all of a map in a place that has none of its sectors.
    pub(super) async fn write_map(&self, map: MapId, marks: &Chunks) {
        loop {
            self.fenced().await;
            let written = self.try_to_write_map(map, marks, self.stamping.round()).await;
            if written != Err(Failure::Disconnected) {
                return;
            }
        }
    }

    async fn try_to_write_map(
        &self,
        map: MapId,
        marks: &Chunks,
        round: Round,
    ) -> Result<(), Failure> {
        let write = async |page| {
            yield_now().await;
            self.write_to_map(map, marks.page(page).encode(map.checkpoint, None), round).await
        };
        for_each_page(map.grid.pages(), write).await
    }

    async fn read_map(&self, area: MapArea, map: MapId) -> Option<Chunks> {
        loop {
            self.fenced().await;
            let (marks, round) = (RefCell::new(Chunks::new(map.grid)), self.stamping.round());
            let read = async |page| {
                let found = self.read_page(area, map, page, round).await?;
                marks.borrow_mut().add_page(&found);
                Ok(())
            };
            match for_each_page(map.grid.pages(), read).await {
                Err(Failure::Disconnected) => {}
                other => return other.ok().map(|()| marks.into_inner()),
            }
        }
    }

    /// A page that is not intact counts as a bad sector.
    pub(super) async fn read_page(
        &self,
        area: MapArea,
        map: MapId,
        page: usize,
        round: Round,
    ) -> Result<Page, Failure> {
        let Range { start, end } = map.grid.page_bytes(page);
        let offset = area.offset_of(map).ok_or(Failure::Medium)? + start;
        let bytes = self.ask_in_round(ArrayOp::Read { offset, len: end - start }, round).await?;
        Page::decode(map.checkpoint, map.grid, page, &bytes).ok_or(Failure::Medium)
    }

    /// Writes some bytes at an offset in a map.
    pub(super) async fn write_to_map(
        &self,
        map: MapId,
        (start, bytes): (u64, Vec<u8>),
        round: Round,
    ) -> Result<(), Failure> {
        let offset = MapArea::of(&self.entry().spec).offset_of(map).ok_or(Failure::Medium)? + start;
        let write = ArrayOp::Write { offset, data: bytes.into(), durable: true };
        self.ask_in_round(write, round).await.map(drop)
    }

    /// Sends a request only within `round`, and does not give up at the first refusal.
    async fn ask_in_round(&self, request: ArrayOp, round: Round) -> Result<Bytes, Failure> {
        let mut result = Err(Failure::Rejected);
        for _ in 0..TRIES {
            self.fenced().await;
            (self.stamping.round() == round).then_some(()).ok_or(Failure::Disconnected)?;
            result = self.attempt(request.clone()).await.map(|(bytes, _)| bytes);
            if matches!(result, Ok(_) | Err(Failure::Disconnected)) {
                break;
            }
        }
        result
    }
}
