//! Loading the index of an adopted log from the holders' summaries. No data is read.
//!
//! The epoch opens meanwhile, because a write needs nothing from the old index. `super::index` says
//! what is known until the load ends. A read waits until the summaries have been read, since any of
//! them may list its range, and then only for its own region of the disk to be sorted.
//!
//! The shard only fetches outlines. Other threads replay and sort them, in short jobs.

use std::cell::Ref;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use futures_util::{StreamExt, stream};
use rangemap::RangeSet;
use tandem_log::index::{Index, Piece, Replay};
use tandem_log::outline::Outline;
use tandem_log::record::RecordMeta;
use tandem_log::{SECTOR_BYTES, Sector, Seq};

use super::Log;
use crate::Urgency;
use crate::holder::IndexCharge;
use crate::node::Node;
use crate::owner::{Claim, Owner, OwnerIndex};
use crate::task::yield_now;

const RETRY: Duration = Duration::from_millis(100);
/// The log is outlined in spans of this many segments. One reply covers a span of 4 KiB writes.
const SPAN_SEGMENTS: u64 = 32;
const SPANS_AT_ONCE: usize = 3;
/// Each of these takes a few microseconds.
const RECORDS_IN_A_STEP: usize = 512;
const MERGE_STEPS_AT_A_TIME: usize = 4;
const DISMANTLING_STEPS_AT_A_TIME: usize = 64;

/// A log whose summaries are being read, oldest first.
struct Load {
    unread: RangeSet<Seq>,
    /// The records that the takeover or this load has found in the array journal, in order.
    journaled: Vec<RecordMeta>,
    replay: Replay,
    charge: IndexCharge,
}

impl Load {
    fn new(node: &Node, log: &RangeSet<Seq>, journaled: &[RecordMeta]) -> Self {
        let (replay, charge) = (Replay::default(), node.charge_for_index(0));
        Self { unread: log.clone(), journaled: journaled.to_vec(), replay, charge }
    }

    /// Reads on to the end of the log, or else returns the position whose summary no holder gave.
    async fn read_summaries(&mut self, owner: &Owner) -> Result<(), Seq> {
        while let Some(seqs) = self.unread.first().cloned() {
            pause(owner.node(), owner.node().tuning.get().index_load_pause).await;
            let mut rest = seqs.clone();
            match self.journaled.binary_search_by_key(&seqs.start, |it| it.seqs.start) {
                Ok(at) => {
                    replay(&mut self.replay, &mut rest, self.journaled[at..].iter()).await;
                }
                Err(_) => self.read_from_holders(owner, &mut rest).await,
            }
            if rest == seqs {
                // The takeover may have copied the tail to the journal, and its holders may be gone.
                let records = owner.volume.fetch_from_journal(&owner.claim, seqs.clone()).await;
                replay(&mut self.replay, &mut rest, records.iter().map(|it| it.meta())).await;
                if rest != seqs && !rest.is_empty() {
                    // Thousands of small frames may follow, of which no holder has a record either.
                    self.journaled
                        .extend(owner.volume.list_journal_from(&owner.claim, rest.start).await);
                    self.journaled.sort_by_key(|meta| meta.seqs.start);
                    self.journaled.dedup();
                }
            }
            if rest == seqs {
                return Err(seqs.start);
            }
            self.unread.remove(seqs.start..rest.start);
            owner.log.index.borrow_mut().set_stalled_at(None);
        }
        Ok(())
    }

    /// Replays as much of `rest` as holders outline without a gap. Spans are cut anywhere, so a
    /// record may be in two.
    async fn read_from_holders(&mut self, owner: &Owner, rest: &mut Range<Seq>) {
        let sectors = SPAN_SEGMENTS * owner.node().geometry.segment_bytes / SECTOR_BYTES;
        let (starts, end) = ((rest.start.0..rest.end.0).step_by(sectors as usize), rest.end);
        let spans = starts.map(Seq).map(|start| start..end.min(start + sectors));
        let fetch = async |span: Range<Seq>| {
            (
                span.end,
                owner.protection.fetch_outlines(&owner.claim, span, Urgency::GuestBulk).await,
            )
        };
        let mut spans = stream::iter(spans).map(fetch).buffered(SPANS_AT_ONCE);
        let mut next = spans.next().await;
        while let Some((end, outlines)) = next {
            let Some(last) = outlines.last() else { return };
            let (began_at, has_gap) = (rest.start, last.seqs.end < end);
            // The later spans make progress only while they are polled.
            let fetched = async { if has_gap { None } else { spans.next().await } };
            ((), next) = join(self.replay_outlines(owner.node(), rest, outlines), fetched).await;
            if rest.start > began_at {
                owner.log.index.borrow_mut().set_stalled_at(None);
                if !rest.is_empty() {
                    pause(owner.node(), owner.node().tuning.get().index_load_pause).await;
                }
            }
            if rest.start < end {
                return;
            }
        }
    }

    /// Replays the records that follow one another from the start of `rest`, and takes them out of it.
    async fn replay_outlines(
        &mut self,
        node: &Node,
        rest: &mut Range<Seq>,
        outlines: Vec<Outline>,
    ) {
        let (mut replay, mut left) = (std::mem::take(&mut self.replay), rest.clone());
        let bytes = outlines.iter().map(|it| it.words.len() as u64).sum();
        let sector_bytes = node.geometry.sector_bytes;
        let work = async move {
            replay.push_all(&mut left, &outlines, sector_bytes, yield_now).await;
            (replay, left)
        };
        (self.replay, *rest) = node.compute_in_steps(bytes, work).await;
        self.charge.set(self.replay.bytes());
    }

    /// Makes `index` complete for the region that a sector is in.
    async fn sort(&mut self, node: &Node, at: Sector, index: &mut Index) {
        let Some(region) = self.replay.take_region(at) else { return };
        let (bytes, mut sorted) = (region.bytes(), std::mem::take(index));
        let work = async move {
            region.sort(&mut sorted, yield_now).await;
            sorted
        };
        *index = node.compute_in_steps(bytes, work).await;
        self.charge.set(self.replay.bytes() + index.memory_bytes());
    }

    async fn finish(mut self, node: &Node) -> Index {
        let mut index = Index::default();
        while let Some(at) = self.replay.unsorted() {
            self.sort(node, at, &mut index).await;
        }
        index
    }
}

/// Replays the journal's records that follow one another from the start of `rest`, and takes them out of it.
async fn replay(
    replay: &mut Replay,
    rest: &mut Range<Seq>,
    metas: impl Iterator<Item = &RecordMeta>,
) {
    for (count, meta) in (1..).zip(metas) {
        if meta.seqs.start == rest.start && !rest.is_empty() {
            replay.push(meta);
            rest.start = meta.seqs.end;
        } else if meta.seqs.end > rest.start {
            return;
        }
        if count % RECORDS_IN_A_STEP == 0 {
            yield_now().await;
        }
    }
}

async fn pause(node: &Node, span: Duration) {
    if !span.is_zero() {
        node.clock.sleep(span).await;
    }
}

/// In tests, makes one of the many small steps of loading or copying an index take a while.
pub async fn pause_between_steps(node: &Node) {
    pause(node, node.tuning.get().index_load_pause / 64).await;
}

/// Freeing a large index in one go would hold up every guest.
pub fn discard_index(node: &Node, index: OwnerIndex) {
    let (charge, mut steps) = (node.charge_for_index(index.memory_bytes()), index.dismantle());
    node.spawn(Urgency::Background, async move {
        let _charge = charge;
        while steps.nth(DISMANTLING_STEPS_AT_A_TIME).is_some() {
            yield_now().await;
        }
    });
}

impl Log {
    /// Loads the index before the epoch opens, or returns the position whose summary no holder gave.
    pub async fn load_index(
        &self,
        owner: &Owner,
        log: &RangeSet<Seq>,
        journaled: &[RecordMeta],
    ) -> Result<(), Seq> {
        let mut load = Load::new(owner.node(), log, journaled);
        load.read_summaries(owner).await?;
        let index = load.finish(owner.node()).await;
        discard_index(owner.node(), self.index.replace(index.into()));
        Ok(())
    }

    /// Starts to load the index of the log that this epoch is about to open with.
    ///
    /// The load has the urgency of a large read, because guests' reads wait for it. In the
    /// background it would share its time with the repair that follows a takeover.
    pub fn start_loading_index(
        &self,
        owner: &Rc<Owner>,
        log: &RangeSet<Seq>,
        journaled: &[RecordMeta],
    ) {
        discard_index(owner.node(), self.index.take());
        let load = Load::new(owner.node(), log, journaled);
        owner.spawn(Urgency::GuestBulk, async |owner| owner.log.keep_loading(&owner, load).await);
    }

    /// Loads the index of the log that this epoch has opened with, under what it knows already.
    pub async fn load_from_summaries(&self, owner: &Owner, log: &RangeSet<Seq>) {
        self.keep_loading(owner, Load::new(owner.node(), log, &[])).await;
    }

    /// A summary is never skipped: any sector might be dirty in the records that it lists.
    async fn keep_loading(&self, owner: &Owner, mut load: Load) {
        let (began, mut logged) = (owner.node().now(), None);
        let disk = owner.entry().spec.name.clone();
        while let Err(position) = load.read_summaries(owner).await {
            self.index.borrow_mut().set_stalled_at(Some(position));
            if logged.replace(position) != Some(position) {
                tracing::warn!(disk, %position, "reads wait: no holder gives the log's summary");
            }
            owner.node().clock.sleep(RETRY).await;
        }
        let (mut adopted, read_in) = (Index::default(), owner.node().now() - began);
        while let Some(unwanted) = load.replay.unsorted() {
            for range in self.take_wanted() {
                load.sort(owner.node(), range.start, &mut adopted).await;
                self.reveal(&owner.claim, range.clone(), adopted.pieces(range));
                yield_now().await;
            }
            pause_between_steps(owner.node()).await;
            load.sort(owner.node(), unwanted, &mut adopted).await;
        }
        let dirty_sectors = adopted.dirty_sectors();
        drop(load);
        self.merge_index(&owner.claim, adopted).await;
        let took = owner.node().now() - began;
        tracing::info!(disk, dirty_sectors, summaries = ?read_in, ?took, "loaded the index");
    }

    /// Ends the load with the whole index of what the epoch opened with.
    pub async fn merge_index(&self, claim: &Claim, adopted: Index) {
        self.index.borrow_mut().begin_merge(adopted);
        let merge_step = |_| self.index.borrow_mut().merge_step();
        let replaced = loop {
            for range in self.take_wanted() {
                self.index.borrow_mut().reveal_from_merge(range);
                claim.changed().notify();
                yield_now().await;
            }
            match (0..MERGE_STEPS_AT_A_TIME).find_map(merge_step) {
                Some(replaced) => break replaced,
                None => yield_now().await,
            }
        };
        discard_index(claim.node(), replaced);
        claim.changed().notify();
    }

    /// The index of a part of the log, however long its holders take to give their summaries.
    pub async fn replay(&self, owner: &Owner, log: &RangeSet<Seq>) -> Index {
        let mut load = Load::new(owner.node(), log, &[]);
        while load.read_summaries(owner).await.is_err() {
            owner.node().clock.sleep(RETRY).await;
        }
        load.finish(owner.node()).await
    }

    /// Waits until the index knows a range, and has the load see to that first.
    pub async fn index_knows(&self, claim: &Claim, range: &Range<Sector>) {
        let is_known = || {
            let mut index = self.index.borrow_mut();
            let is_known = index.look_up(range).is_ok();
            if !is_known && !range.is_empty() {
                index.want(range.clone());
                if index.stalled_at().is_some() {
                    self.writes.borrow_mut().timings.read_is_stranded(claim.node().now());
                }
            }
            is_known
        };
        claim.changed().until(is_known).await;
    }

    /// The ranges that reads wait for. Each lies in one region.
    pub fn take_wanted(&self) -> Vec<Range<Sector>> {
        self.index.borrow_mut().take_wanted()
    }

    /// Lets the reads of a range go on. `pieces` are all that the adopted index has there.
    pub fn reveal(
        &self,
        claim: &Claim,
        range: Range<Sector>,
        pieces: impl IntoIterator<Item = Piece>,
    ) {
        self.index.borrow_mut().reveal(range, pieces);
        claim.changed().notify();
    }

    pub fn is_index_loaded(&self) -> bool {
        self.index.borrow().whole().is_ok()
    }

    pub async fn index_loaded(&self, claim: &Claim) {
        claim.changed().until(|| self.is_index_loaded()).await;
    }

    /// The whole index, for a task that has waited for it.
    pub fn loaded_index(&self) -> Ref<'_, Index> {
        Ref::map(self.index.borrow(), |it| it.whole().expect("the caller has waited for the load"))
    }
}
