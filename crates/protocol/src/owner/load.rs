//! Loading the index of an adopted log from the holders' summaries. No data is read.
//!
//! The epoch opens meanwhile, because a write needs nothing from the old index. `super::index` says
//! what is known until the load ends.

use std::cell::Ref;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use rangemap::RangeSet;
use tandem_log::Seq;
use tandem_log::index::{Index, Replay};
use tandem_log::record::RecordMeta;

use super::{Owner, OwnerIndex};
use crate::Urgency;
use crate::node::Node;
use crate::task::yield_now;

const RETRY: Duration = Duration::from_millis(100);
/// Each of these takes a few microseconds.
const RECORDS_IN_A_STEP: usize = 512;
const MERGE_STEPS_AT_A_TIME: usize = 4;
const DISMANTLING_STEPS_AT_A_TIME: usize = 64;

/// A log whose summaries are being read, oldest first.
struct Load {
    unread: RangeSet<Seq>,
    /// The records that the takeover found in the array journal, in order.
    journaled: Vec<RecordMeta>,
    replay: Replay,
}

impl Load {
    fn new(log: &RangeSet<Seq>, journaled: &[RecordMeta]) -> Self {
        Self { unread: log.clone(), journaled: journaled.to_vec(), replay: Replay::default() }
    }

    /// Reads on to the end of the log, or else returns the position whose summary no holder gave.
    async fn read_summaries(&mut self, owner: &Owner) -> Result<(), Seq> {
        while let Some(seqs) = self.unread.first().cloned() {
            let pause = owner.node.tuning.get().index_load_pause;
            if !pause.is_zero() {
                owner.node.clock.sleep(pause).await;
            }
            let fetched;
            let metas = match self.journaled.binary_search_by_key(&seqs.start, |it| it.seqs.start) {
                Ok(at) => &self.journaled[at..],
                Err(_) => {
                    fetched = owner.metas_from_anywhere(seqs.clone()).await;
                    &fetched[..]
                }
            };
            let mut next = seqs.start;
            for (count, meta) in (1..).zip(metas) {
                if meta.seqs.start != next || next >= seqs.end {
                    break;
                }
                self.replay.push(meta);
                next = meta.seqs.end;
                if count % RECORDS_IN_A_STEP == 0 {
                    yield_now().await;
                }
            }
            if next == seqs.start {
                return Err(next);
            }
            self.unread.remove(seqs.start..next);
            owner.index.borrow_mut().set_stalled_at(None);
        }
        Ok(())
    }
}

impl Owner {
    /// Loads the index before the epoch opens, or returns the position whose summary no holder gave.
    pub async fn load_index(
        &self,
        log: &RangeSet<Seq>,
        journaled: &[RecordMeta],
    ) -> Result<(), Seq> {
        let mut load = Load::new(log, journaled);
        load.read_summaries(self).await?;
        let index = load.replay.finish(yield_now).await;
        self.discard(self.index.replace(index.into()));
        Ok(())
    }

    /// Starts to load the index of the log that this epoch is about to open with.
    ///
    /// The load has the urgency of a large read, because guests' reads wait for it. In the
    /// background it would share its time with the repair that follows a takeover.
    pub fn start_loading_index(self: &Rc<Self>, log: &RangeSet<Seq>, journaled: &[RecordMeta]) {
        self.discard(self.index.take());
        let load = Load::new(log, journaled);
        self.spawn(Urgency::GuestBulk, |owner| owner.keep_loading(load));
    }

    /// A summary is never skipped: any sector might be dirty in the records that it lists.
    async fn keep_loading(self: Rc<Self>, mut load: Load) {
        let (began, mut logged) = (self.node.now(), None);
        let disk = self.entry().spec.name.clone();
        while let Err(position) = load.read_summaries(&self).await {
            self.index.borrow_mut().set_stalled_at(Some(position));
            if logged.replace(position) != Some(position) {
                tracing::warn!(disk, %position, "reads wait: no holder gives the log's summary");
            }
            self.node.clock.sleep(RETRY).await;
        }
        let adopted = load.replay.finish(yield_now).await;
        let dirty_sectors = adopted.dirty_sectors();
        self.index.borrow_mut().begin_merge(adopted);
        let merge_step = |_| self.index.borrow_mut().merge_step();
        let replaced = loop {
            match (0..MERGE_STEPS_AT_A_TIME).find_map(merge_step) {
                Some(replaced) => break replaced,
                None => yield_now().await,
            }
        };
        self.discard(replaced);
        self.changed.notify();
        tracing::info!(disk, dirty_sectors, took = ?self.node.now() - began, "loaded the index");
    }

    /// The index of a part of the log, however long its holders take to give their summaries.
    pub(super) async fn replay(&self, log: &RangeSet<Seq>) -> Index {
        let mut load = Load::new(log, &[]);
        while load.read_summaries(self).await.is_err() {
            self.node.clock.sleep(RETRY).await;
        }
        load.replay.finish(yield_now).await
    }

    /// The takeover may have copied the tail to the journal, and its holders may be gone since.
    async fn metas_from_anywhere(&self, seqs: Range<Seq>) -> Vec<RecordMeta> {
        let metas = self.fetch_metas(seqs.clone(), Urgency::GuestBulk).await;
        if !metas.is_empty() {
            return metas;
        }
        self.fetch_from_journal(seqs).await.iter().map(|record| record.meta().clone()).collect()
    }

    pub fn is_index_loaded(&self) -> bool {
        self.index.borrow().whole().is_ok()
    }

    pub(super) async fn index_loaded(&self) {
        self.changed.until(|| self.is_index_loaded()).await;
    }

    /// The whole index, for a task that has waited for it.
    pub fn loaded_index(&self) -> Ref<'_, Index> {
        Ref::map(self.index.borrow(), |it| it.whole().expect("the caller has waited for the load"))
    }

    pub(super) fn discard(&self, index: OwnerIndex) {
        discard(&self.node, index);
    }
}

/// Freeing a large index in one go would hold up every guest.
pub(super) fn discard(node: &Node, index: OwnerIndex) {
    let mut steps = index.dismantle();
    node.spawn(Urgency::Background, async move {
        while steps.nth(DISMANTLING_STEPS_AT_A_TIME).is_some() {
            yield_now().await;
        }
    });
}
