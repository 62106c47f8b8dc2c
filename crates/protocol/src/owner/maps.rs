//! Whole maps of written chunks: beginning one, joining those since a job, and moving them with the journal.
//!
//! A write here that fails leaves sectors which are not the map's, and whoever reads those marks everything.

use std::ops::Range;

use futures_util::future::join_all;
use tandem_log::{SECTOR_BYTES, Sector, Span};

use super::Owner;
use super::array::Failure;
use super::written::SUPERBLOCK_TIMEOUT;
use crate::entry::written::MapId;
use crate::rules::{Rule, holds};
use crate::task::unless;
use crate::volume::chunks::Chunks;
use crate::volume::map_area::{MapArea, SLOTS};
use crate::{ArrayOp, Comparison, Gap, Generation, JobName};

/// What the swap that stores a checkpoint says of the maps.
#[derive(Clone, Copy)]
pub struct Prepared {
    pub map: Result<MapId, Gap>,
    pub comparison: Option<Comparison>,
}

impl Owner {
    /// For a checkpoint whose position is fixed: writes its blank map, and completes the one that it ends.
    pub(super) async fn prepare_maps(&self, id: Generation, since: Option<JobName>) -> Prepared {
        let map = self.make_room_for_maps().await.map(|()| self.entry().next_map(id));
        if let Ok(map) = map {
            self.write_map(map, &MapArea::of(&self.entry().spec).blank_map()).await;
        }
        self.changed.until(|| self.knows_all_written()).await;
        if self.entry().running_map().is_some() && holds(Rule::MapBeforeCheckpoint) {
            self.require_stamp();
            self.stamp_written().await;
        }
        let Some(since) = since else { return Prepared { map, comparison: None } };
        let marked = match map {
            Ok(_) => self.bytes_written_since(since).await,
            Err(gap) => Err(gap),
        };
        Prepared { map, comparison: Some(Comparison { since, marked }) }
    }

    /// Shortens the journal's ring, unless that has been done.
    async fn make_room_for_maps(&self) -> Result<(), Gap> {
        self.node.has_second_format().then_some(()).ok_or(Gap::OlderRelease)?;
        let ring = self.entry().spec.journal_ring();
        (MapArea::bytes_in(ring.end - ring.start) > 0).then_some(()).ok_or(Gap::NoRoom)?;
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
        let entry = self.entry();
        let maps = entry.maps_since(job)?;
        // The new checkpoint will push that job's map out.
        (maps.len() + 1 < SLOTS.into()).then_some(()).ok_or(Gap::UnknownJob)?;
        (!self.has_running_map_failed()).then_some(()).ok_or(Gap::Damaged)?;
        let written = self.join_maps(&maps).await.ok_or(Gap::Damaged)?;
        let runs = written.runs(Sector(0)..Sector(entry.spec.size_bytes / SECTOR_BYTES));
        Ok(runs.filter(|(_, is_marked)| *is_marked).map(|(run, _)| run.bytes()).sum())
    }

    /// What was written between the last checkpoint and the one that it is compared with, if that is known.
    pub(super) async fn read_difference(&self) -> Option<Chunks> {
        let entry = self.entry();
        let Comparison { since, .. } = entry.comparison().filter(|it| it.marked.is_ok())?;
        let written = self.join_maps(entry.maps_since(since).ok()?.split_last()?.1).await;
        // An older copy of the volume has the same maps, with fewer marks.
        self.verify_volume().await;
        written
    }

    async fn join_maps(&self, maps: &[MapId]) -> Option<Chunks> {
        let area = MapArea::of(&self.entry().spec);
        let mut all = area.blank_map();
        for map in join_all(maps.iter().map(|map| self.read_map(area, *map))).await {
            all.add(&map?);
        }
        Some(all)
    }

    /// For a takeover that finishes a resize: the maps that are intact in the journal's old place.
    pub(super) async fn read_old_maps(&self, journal: Range<u64>) -> Vec<(MapId, Chunks)> {
        let (entry, area) = (self.entry(), MapArea::in_journal(journal));
        let read = async |map| Some((map, self.read_map(area, map).await?));
        join_all(entry.maps().map(read)).await.into_iter().flatten().collect()
    }

    /// Replaces all of a map.
    pub(super) async fn write_map(&self, MapId(checkpoint, slot): MapId, marks: &Chunks) {
        let area = MapArea::of(&self.entry().spec);
        let (mut map, place) = (area.blank_map(), area.extent(slot));
        map.add(marks);
        let (_, bytes) = map.encode(checkpoint, None).expect("a disk is not empty");
        let write = ArrayOp::Write { offset: place.start, data: bytes.into(), durable: true };
        while !place.is_empty()
            && self.ask_for_map(write.clone()).await == Err(Failure::Disconnected)
        {}
    }

    async fn read_map(&self, area: MapArea, map: MapId) -> Option<Chunks> {
        loop {
            match self.try_to_read_map(area, map).await {
                Err(Failure::Disconnected) => {}
                other => return other.ok(),
            }
        }
    }
}
