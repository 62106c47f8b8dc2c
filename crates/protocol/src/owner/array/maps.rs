//! Whole maps of written chunks: beginning one, joining those since a job, and moving them with the journal.
//!
//! A new map's write that fails leaves sectors which are not the map's, and whoever reads those marks everything.

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream};

use super::{Failure, FencedVolume};
use crate::entry::written::Eviction;
use crate::owner::Claim;
use crate::rules::{Rule, holds};
use crate::task::{unless, yield_now};
use crate::volume::chunks::{Chunks, Page};
use crate::volume::map_area::{MapArea, MapId};
use crate::volume::stamp::Round;
use crate::{ArrayOp, Comparison, Gap, Generation, JobName};

/// How often the array must fail a read or a write of a map before that is given up.
const TRIES: u32 = 3;
const PAGES_AT_ONCE: usize = 16;
/// How long one wait for the superblock lasts. A full pool may refuse it for good.
pub const SUPERBLOCK_TIMEOUT: Duration = Duration::from_secs(5);

/// Goes on after a failure, because a write that is dropped costs its connection. A refusal outranks a
/// broken connection.
pub async fn for_each_page<F: Future<Output = Result<(), Failure>>>(
    pages: impl IntoIterator<Item = usize>,
    work: impl Fn(usize) -> F,
) -> Result<(), Failure> {
    let results: Vec<_> = stream::iter(pages).map(work).buffered(PAGES_AT_ONCE).collect().await;
    let failures = results.into_iter().filter_map(Result::err);
    failures.min_by_key(|it| *it == Failure::Disconnected).map_or(Ok(()), Err)
}

impl FencedVolume {
    pub async fn place_new_map(
        &self,
        claim: &Claim,
        id: Generation,
        since: Option<JobName>,
    ) -> Result<MapId, Gap> {
        self.shorten_ring(claim).await?;
        loop {
            let Eviction { map, heir } = match claim.entry().place_map(id, since) {
                Ok(map) => return Ok(map),
                Err(eviction) => eviction,
            };
            let has_marks = match heir.filter(|_| holds(Rule::FoldBeforeEvicting)) {
                Some(heir) => self.fold(claim, map, heir).await.is_some(),
                None => true,
            };
            let evicted = claim.change_entry(|entry| {
                self.record_stamp(entry);
                entry.evict_map(map, has_marks);
            });
            evicted.await.map_err(|_| Gap::NoRoom)?;
        }
    }

    /// Gives `heir` the marks of `map`, and stamps that.
    async fn fold(&self, claim: &Claim, map: MapId, heir: MapId) -> Option<()> {
        let area = MapArea::of(&claim.entry().spec);
        loop {
            self.fenced().await;
            let round = self.round();
            let mut both = self.read_map(claim, area, heir).await?;
            both.add(&self.read_map(claim, area, map).await?);
            // What was read in an earlier round may be from an old copy of the volume.
            match self.try_to_write_map(claim, heir, &both, round).await {
                Ok(()) => self.stamp_unless_refused(claim).await.ok()?,
                Err(Failure::Disconnected) => continue,
                Err(Failure::Medium | Failure::Rejected) => return None,
            }
            if self.round() == round {
                return Some(());
            }
        }
    }

    /// Takes the maps' area from the journal's ring, unless that has been done.
    async fn shorten_ring(&self, claim: &Claim) -> Result<(), Gap> {
        claim.node().has_fourth_format().then_some(()).ok_or(Gap::OlderRelease)?;
        MapArea::of(&claim.entry().spec).has_room().then_some(()).ok_or(Gap::NoRoom)?;
        if claim.entry().short_ring_from.is_none() {
            let from = self.journal.borrow_mut().plan_to_shorten().ok_or(Gap::NoRoom)?;
            let shortened =
                claim.change_entry(|entry| _ = entry.short_ring_from.get_or_insert(from));
            shortened.await.map_err(|_| Gap::NoRoom)?;
        }
        // The superblock's head may still be in the last lap. A recovery from there would replay the frames
        // before a map, and miss the newer ones behind it.
        let entry = claim.entry();
        let has_wrapped = entry.short_ring_from > Some(0);
        if has_wrapped && entry.running_map().is_none() && holds(Rule::SuperblockBeforeMaps) {
            let refused =
                async { while !self.is_superblock_refused(claim, SUPERBLOCK_TIMEOUT).await {} };
            unless(refused, self.write_superblock(claim)).await.ok_or(Gap::Damaged)?;
        }
        Ok(())
    }

    /// What was written between the last checkpoint and the one that it is compared with, if that is known.
    pub async fn read_difference(&self, claim: &Claim) -> Option<Chunks> {
        let entry = claim.entry();
        let Comparison { since, .. } = entry.comparison().filter(|it| it.marked.is_ok())?;
        let maps = entry.maps_since(since).ok()?;
        loop {
            self.fenced().await;
            let round = self.round();
            let written = self.join_maps(claim, maps.split_last()?.1).await;
            // An older copy of the volume has the same maps, with fewer marks.
            self.verify_volume(claim).await;
            if self.round() == round {
                return written;
            }
        }
    }

    pub async fn join_maps(&self, claim: &Claim, maps: &[MapId]) -> Option<Chunks> {
        let area = MapArea::of(&claim.entry().spec);
        let mut all = Chunks::new(area.grid());
        for map in maps {
            all.add(&self.read_map(claim, area, *map).await?);
        }
        Some(all)
    }

    /// For a takeover that finishes a resize: the maps that are intact in the journal's old place.
    pub(super) async fn read_old_maps(
        &self,
        claim: &Claim,
        journal: Range<u64>,
    ) -> Vec<(MapId, Chunks)> {
        let (area, mut intact) = (MapArea::in_journal(journal), Vec::new());
        for map in claim.entry().maps() {
            intact.extend(self.read_map(claim, area, map).await.map(|marks| (map, marks)));
        }
        intact
    }

    /// Writes all of a map in a place that has none of its sectors.
    pub async fn write_map(&self, claim: &Claim, map: MapId, marks: &Chunks) {
        loop {
            self.fenced().await;
            let written = self.try_to_write_map(claim, map, marks, self.round()).await;
            if written != Err(Failure::Disconnected) {
                return;
            }
        }
    }

    async fn try_to_write_map(
        &self,
        claim: &Claim,
        map: MapId,
        marks: &Chunks,
        round: Round,
    ) -> Result<(), Failure> {
        let write = async |page| {
            yield_now().await;
            self.write_to_map(claim, map, marks.page(page).encode(map.checkpoint, None), round)
                .await
        };
        for_each_page(map.grid.pages(), write).await
    }

    async fn read_map(&self, claim: &Claim, area: MapArea, map: MapId) -> Option<Chunks> {
        loop {
            self.fenced().await;
            let (marks, round) = (RefCell::new(Chunks::new(map.grid)), self.round());
            let read = async |page| {
                let found = self.read_page(claim, area, map, page, round).await?;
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
    pub async fn read_page(
        &self,
        claim: &Claim,
        area: MapArea,
        map: MapId,
        page: usize,
        round: Round,
    ) -> Result<Page, Failure> {
        let Range { start, end } = map.grid.page_bytes(page);
        let offset = area.offset_of(map).ok_or(Failure::Medium)? + start;
        let bytes =
            self.ask_in_round(claim, ArrayOp::Read { offset, len: end - start }, round).await?;
        Page::decode(map.checkpoint, map.grid, page, &bytes).ok_or(Failure::Medium)
    }

    /// Writes some bytes at an offset in a map.
    pub async fn write_to_map(
        &self,
        claim: &Claim,
        map: MapId,
        (start, bytes): (u64, Vec<u8>),
        round: Round,
    ) -> Result<(), Failure> {
        let offset =
            MapArea::of(&claim.entry().spec).offset_of(map).ok_or(Failure::Medium)? + start;
        let write = ArrayOp::Write { offset, data: bytes.into(), durable: true };
        self.ask_in_round(claim, write, round).await.map(drop)
    }

    /// Sends a request only within `round`, and does not give up at the first refusal.
    async fn ask_in_round(
        &self,
        claim: &Claim,
        request: ArrayOp,
        round: Round,
    ) -> Result<Bytes, Failure> {
        let mut result = Err(Failure::Rejected);
        for _ in 0..TRIES {
            self.fenced().await;
            (self.round() == round).then_some(()).ok_or(Failure::Disconnected)?;
            result = self.attempt(claim, request.clone()).await.map(|(bytes, _)| bytes);
            if matches!(result, Ok(_) | Err(Failure::Disconnected)) {
                break;
            }
        }
        result
    }
}
