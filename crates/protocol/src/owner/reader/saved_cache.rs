//! Keeping the read cache across a clean restart.
//!
//! Cached data stays on flash through a restart, but only the index knew which of it was current. So
//! a clean shutdown writes the index out as *pages*, which are fills that no index names. Each page
//! has a fresh token, and the compare-and-swap that closes the epoch puts that token in the entry.
//! [`Entry::usable_saved_cache`](crate::Entry) says for how long it counts.
//!
//! The next epoch reads the pages while it serves, and uses them only where its index has nothing.
//! Each page is true by itself, so one that is late, evicted or damaged costs only some misses.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tandem_log::index::{Index, Piece, Version};
use tandem_log::record::{MAX_DATA_SECTORS, Record, SECTOR_LIMIT};
use tandem_log::{SECTOR_BYTES, Sector, Seq, Span};

use super::Reader;
use crate::fullness::Fullness;
use crate::holder::{Completion, Stream};
use crate::limits::{CACHE_SAVE_LIMIT, CACHE_SYNC_LIMIT};
use crate::owner::{Claim, Owner};
use crate::rules::{Rule, holds};
use crate::task::{Signal, yield_now};
use crate::{SavedCache, Time, Urgency};

const PIECES_PER_PAGE: usize = 1024;
/// Three numbers of variable length.
const MOST_PIECE_BYTES: usize = 30;
const _: () =
    assert!(PIECES_PER_PAGE * MOST_PIECE_BYTES + 32 <= (MAX_DATA_SECTORS * SECTOR_BYTES) as usize);
/// This many take a few microseconds to restore.
const PIECES_IN_A_STEP: usize = 32;
/// For this long, reads wait for their page instead of going to the array.
const READS_WAIT: Duration = Duration::from_millis(250);
const BACKLOG_PAUSE: Duration = Duration::from_micros(100);

/// A stretch of the index, in address order.
#[derive(Serialize, Deserialize)]
struct Page {
    token: u64,
    /// The sectors since the end of the last piece, the piece's own, and its version.
    pieces: Vec<(u64, u64, Version)>,
}

impl Page {
    /// Takes the next pieces from `from` on, and moves it past them.
    fn take(token: u64, index: &Index, from: &mut Sector) -> Self {
        let mut end = Sector(0);
        let pieces = index.pieces(*from..SECTOR_LIMIT).take(PIECES_PER_PAGE);
        let pieces = pieces.map(|Piece { range, version }| {
            (range.start - std::mem::replace(&mut end, range.end), range.sectors(), version)
        });
        let page = Self { token, pieces: pieces.collect() };
        *from = end.max(*from);
        page
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_extend(self, Vec::new()).expect("a vector takes anything");
        bytes.resize(bytes.len().next_multiple_of(SECTOR_BYTES as usize), 0);
        bytes
    }

    fn decode(record: &Record) -> Option<Self> {
        postcard::from_bytes(&record.data(&record.meta().range)?).ok()
    }

    fn into_pieces(self) -> impl Iterator<Item = Piece> {
        self.pieces.into_iter().scan(0u64, |end, (gap, sectors, version)| {
            let start = end.checked_add(gap)?;
            *end = start.checked_add(sectors).filter(|end| *end <= SECTOR_LIMIT.0)?;
            Some(Piece { range: Sector(start)..Sector(*end), version }).filter(Piece::is_sound)
        })
    }
}

/// The restoring of a saved cache, if one is under way.
#[derive(Default)]
pub struct Restore {
    /// Where this epoch has changed the index. The pages are out of date there.
    changed: RefCell<Option<RangeSet<Sector>>>,
    /// The pages before this address have been read.
    reached: Cell<Sector>,
    reads_wait_until: Cell<Time>,
    advanced: Signal,
}

impl Restore {
    #[inline]
    pub fn note_change(&self, range: &Range<Sector>) {
        if let Some(changed) = &mut *self.changed.borrow_mut() {
            changed.insert(range.clone());
        }
    }

    fn has_passed(&self, range: &Range<Sector>) -> bool {
        self.changed.borrow().is_none() || self.reached.get() >= range.end
    }
}

impl Reader {
    /// Writes the index to flash, or as much of it as there is time for. The caller has made sure
    /// that the guest's data changes no more.
    pub async fn save_cache(&self, owner: &Owner) -> Option<SavedCache> {
        let (node, attachment) = (owner.node(), owner.disk().attached()?);
        owner.log.is_index_loaded().then_some(())?;
        let (token, first) = (node.rng.borrow_mut().u64(..), self.clean.end_of_fills());
        self.clean.number_fills_from(first);
        let is_whole = node.clock.within(CACHE_SAVE_LIMIT, self.write_pages(owner, token)).await;
        if is_whole != Some(true) {
            tracing::warn!(disk = owner.entry().spec.name, "not all of the read cache was saved");
        }
        node.clock.within(CACHE_SYNC_LIMIT, node.close_fills(owner.disk().id)).await;
        let (lineage, pages) = (self.clean.lineage.get(), first..self.clean.end_of_fills());
        let saved = SavedCache { token, attachment, last_epoch: owner.epoch(), lineage, pages };
        Some(saved).filter(|saved| !saved.pages.is_empty())
    }

    /// Returns whether the flash took them all.
    async fn write_pages(&self, owner: &Owner, token: u64) -> bool {
        let mut from = Sector(0);
        loop {
            let page = Page::take(token, &owner.log.loaded_index(), &mut from);
            if page.pieces.is_empty() {
                return true;
            }
            while !owner.node().holder.store().backlog.has_room_for_fills() {
                owner.node().clock.sleep(BACKLOG_PAUSE).await;
            }
            let bytes = page.encode();
            let range = Sector(0)..Sector(bytes.len() as u64 / SECTOR_BYTES);
            if self
                .append_fill(&owner.claim, range, &bytes, Stream::Fill, Completion::Nothing)
                .is_none()
            {
                return false;
            }
            yield_now().await;
        }
    }

    /// Goes on with a saved cache. The epoch is about to open, and has changed nothing yet.
    pub fn start_restoring_cache(&self, owner: &Rc<Owner>, saved: SavedCache) {
        self.clean.lineage.set(saved.lineage);
        self.clean.number_fills_from(saved.pages.end);
        let restore = &self.clean.restore;
        restore.changed.replace(Some(RangeSet::new()));
        if !owner.node().is_reading_flash() {
            restore.reads_wait_until.set(owner.node().now() + READS_WAIT);
        }
        let watermark = owner.watermark();
        owner.spawn(Urgency::GuestBulk, async move |owner| {
            owner.reader.restore_cache(&owner, saved, watermark).await
        });
    }

    /// Whether it may yet need fills that the start has found, although the entry's token has ended.
    pub fn is_restoring_cache(&self) -> bool {
        self.clean.restore.changed.borrow().is_some()
    }

    /// `watermark` is where the adopted log starts. Its records are the load's to put in the index.
    async fn restore_cache(&self, owner: &Rc<Owner>, saved: SavedCache, watermark: Seq) {
        owner.node().flash_read_or_failed().await;
        let is_wanted = |lineage| lineage == saved.lineage || !holds(Rule::SameToken);
        owner.node().holder.store_mut().adopt_found_fills(owner.disk().id, is_wanted);
        owner.log.index_loaded(&owner.claim).await;
        let (restore, began, mut sectors) = (&self.clean.restore, owner.node().now(), 0);
        let mut unread = saved.pages;
        while let Some(records) = self.next_pages(&owner.claim, &mut unread).await
            && owner.node().index_fullness() < Fullness::SHORT
        {
            let pages = records.iter().filter_map(Page::decode);
            let pages = pages.filter(|page| page.token == saved.token || !holds(Rule::SameToken));
            for (count, Piece { range, version }) in (1..).zip(pages.flat_map(Page::into_pieces)) {
                restore.reached.set(range.end);
                // What was dirty at the shutdown, and is in the log no more, has been destaged.
                if !version.is_logged(watermark) && self.is_local(&owner.claim, version) {
                    sectors += self.restore_piece(owner, range, version.settled());
                }
                if count % PIECES_IN_A_STEP == 0 {
                    yield_now().await;
                }
            }
            restore.advanced.notify();
        }
        restore.changed.take();
        restore.advanced.notify();
        let (disk, took) = (&owner.entry().spec.name, owner.node().now() - began);
        tracing::info!(disk, sectors, ?took, "restored the read cache");
    }

    /// The next few records of `unread` that this flash has, which it moves past them.
    async fn next_pages(&self, claim: &Claim, unread: &mut Range<Seq>) -> Option<Vec<Record>> {
        let run = claim.node().holder.store().first_run_within(claim.disk().id, unread)?;
        let (records, _) = claim
            .node()
            .read_records(claim.disk().id, run.clone(), Urgency::GuestBulk)
            .await
            .unwrap_or_default();
        unread.start = records.last().map_or(run.end, |last| last.seqs().end);
        Some(records)
    }

    /// Gives a version to the parts of a range that the index has never had. Returns their sectors.
    fn restore_piece(&self, owner: &Owner, range: Range<Sector>, version: Version) -> u64 {
        // While this is out of its place, the restore's own changes are not noted.
        let changed = self.clean.restore.changed.take().expect("the restore is under way");
        let mut sectors = 0;
        let mut set = |range: Range<Sector>| {
            owner.log.change_index(owner, &range, |index| index.set(range.clone(), Some(version)));
            sectors += range.sectors();
        };
        for part in owner.log.parts(&range).into_iter().filter(|part| part.version.is_none()) {
            match holds(Rule::RestoreUnderWrites) {
                true => changed.gaps(&part.range).for_each(&mut set),
                false => set(part.range),
            }
        }
        self.clean.restore.changed.replace(Some(changed));
        sectors
    }

    /// Waits a moment for the pages of a range, so that a restart sends no rush of reads to the array.
    pub(super) async fn await_restore(&self, claim: &Claim, range: &Range<Sector>) {
        let (restore, now) = (&self.clean.restore, claim.node().now());
        if now < restore.reads_wait_until.get() {
            let passed = restore.advanced.until(|| restore.has_passed(range));
            claim.node().clock.within(restore.reads_wait_until.get() - now, passed).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::record::{Kind, RecordMeta};

    use super::*;

    #[test]
    fn pages_list_every_piece_of_an_index_once() {
        let (mut index, mut rng) = (Index::default(), fastrand::Rng::with_seed(1));
        for number in 0..3 * PIECES_PER_PAGE as u64 {
            let start = Sector(rng.u64(..SECTOR_LIMIT.0 >> (number % 30)).saturating_sub(64));
            let (kind, range) = ([Kind::Data, Kind::Zero][rng.usize(..2)], start..start + 57);
            index.apply(&RecordMeta::new(Seq(number * 100), kind, range, 512));
        }
        let mut from = Sector(0);
        let pages = std::iter::repeat_with(|| Page::take(7, &index, &mut from));
        let pages: Vec<_> = pages.take_while(|it| !it.pieces.is_empty()).collect();
        assert!(pages.len() > 2);
        let decode = |page: &Page| postcard::from_bytes::<Page>(&page.encode()).unwrap();
        let pieces = pages.iter().map(decode).flat_map(Page::into_pieces);
        assert!(pieces.eq(index.pieces(Sector(0)..SECTOR_LIMIT)));
    }
}
