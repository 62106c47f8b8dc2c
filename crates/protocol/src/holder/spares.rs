//! Giving up copies that the owner no longer needs here. `owner/protection/spares.rs` decides which those are.
//!
//! Space comes back a segment at a time, so the holder first *offers* the segments that lie wholly in
//! what is spare. The owner stops counting just those, and then takes the offer up by its number.
//! An offer lapses when the holder is asked what it has, and when it restarts. So a request that is
//! late or repeated cannot free a copy that the owner has begun to count again.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use rangemap::RangeSet;
use tandem_log::{DiskId, Epoch, Seq};

use super::cache::Class;
use super::store::{SegmentId, Store};
use crate::disk::Disk;
use crate::limits::{MAX_SPARE_RUNS, RELEASE_TIMEOUT};
use crate::message::{OfferId, Reply};
use crate::node::Node;
use crate::rules::{Rule, holds};
use crate::{Action, Era, Probe, ProbeEvent, Revision, Urgency};

/// Each costs two small writes, which all begin at once.
const SEGMENTS_PER_OFFER: usize = 64;

/// The records of one disk that this holder has last offered to give up.
#[derive(Default)]
pub struct Offer(RefCell<Option<(OfferId, RangeSet<Seq>)>>);

impl Offer {
    pub(super) fn withdraw(&self) {
        self.0.borrow_mut().take_if(|_| holds(Rule::ReleaseOnlyAsOffered));
    }
}

impl Disk {
    /// `version` is that of the entry which lists the holders that keep `spare`.
    pub(super) async fn offer_spares(
        &self,
        version: (Era, Revision),
        spare: Vec<Range<Seq>>,
    ) -> Option<Reply> {
        let node = &self.node;
        let is_recorded = || {
            node.ledger.durable(self.id).is_some_and(|it| it.position() >= version)
                || !holds(Rule::LedgerBeforeReleasing)
        };
        node.clock.within(RELEASE_TIMEOUT / 2, self.changed.until(is_recorded)).await?;
        let spare = spare.into_iter().filter(|seqs| !seqs.is_empty()).collect();
        let store = node.holder.store.borrow();
        let segments = store.segments_within(self.id, &spare);
        let offered: RangeSet<_> = segments.into_iter().flat_map(|id| store.seqs_in(id)).collect();
        let (id, seqs) =
            (OfferId(node.rng.borrow_mut().u64(..)), offered.iter().cloned().collect());
        self.offer.0.replace(Some((id, offered)));
        Some(Reply::Offered(id, seqs))
    }

    /// The caller has just seen that `epoch` is the newest.
    pub(super) fn release_spares(&self, epoch: Epoch, id: OfferId) -> Option<Reply> {
        let (node, (_, offered)) =
            (&self.node, self.offer.0.borrow_mut().take_if(|it| it.0 == id)?);
        let segments = node.holder.store.borrow().segments_within(self.id, &offered);
        tracing::debug!(disk = %self.id, segments = segments.len(), "released spare copies");
        let places = segments.iter().map(|id| (id.drive(), node.flash_offset(*id, 0))).collect();
        let probe = Probe::Released { epoch, segments: places };
        node.act(Action::Probe(ProbeEvent { at: node.now(), disk: self.id, probe }));
        segments.into_iter().for_each(|id| node.release_segment(id));
        Some(Reply::Done)
    }
}

impl Node {
    fn release_segment(self: &Rc<Self>, id: SegmentId) {
        self.holder.store.borrow_mut().stop_holding(id, Class::Spare);
        if holds(Rule::UnmapReleased) {
            self.spawn(Urgency::Background, self.erase_segment(id));
        }
    }

    /// Forgets a freed segment's records at once. The result makes it pass for unused at a start.
    pub(super) fn erase_segment(
        self: &Rc<Self>,
        id: SegmentId,
    ) -> impl Future<Output = ()> + use<> {
        let mut store = self.holder.store.borrow_mut();
        store.leave_cache(id);
        store.clear(id);
        let node = self.clone();
        async move {
            let is_blank = node.mark_unused(id).await;
            let mut store = node.holder.store.borrow_mut();
            if is_blank {
                store.offer(id, Class::Spare)
            } else {
                store.quarantine(id)
            }
            store.pool_is_stale = true;
        }
    }
}

impl Store {
    /// Whether a segment can be written, has no write under way, and is no evidence of a lost record.
    pub(super) fn may_erase(&self, id: SegmentId) -> bool {
        let writer = self.segments.get(id).and_then(|it| it.writer.as_ref());
        writer.is_none_or(|it| it.is_idle())
            && self.view.writable.has(id.drive())
            && !self.shard.drive(id.drive()).recovery.lock().must_keep(id)
    }

    fn seqs_in(&self, id: SegmentId) -> impl Iterator<Item = Range<Seq>> {
        self.segments.get(id).into_iter().flat_map(|it| &it.runs).map(|run| run.seqs.clone())
    }

    /// The first needed segments of a disk that have only records in `seqs`. One that is evidence of
    /// damage stays.
    fn segments_within(&self, disk: DiskId, seqs: &RangeSet<Seq>) -> Vec<SegmentId> {
        let Some(extents) = self.extents.get(&disk) else { return Vec::new() };
        let ending_in = |seqs: &Range<Seq>| {
            let (start, limit) = (seqs.start, seqs.end);
            let held = extents.held.range((start, SegmentId(0))..);
            held.skip_while(move |it| it.0 == start).take_while(move |it| it.0 <= limit)
        };
        let may_go = |id: &SegmentId| {
            self.segments.get(*id).is_some_and(|it| it.holes.is_empty())
                && self.seqs_in(*id).all(|run| seqs.gaps(&run).next().is_none())
                && self.may_erase(*id)
        };
        let mut runs = 0;
        let fits = |id: &SegmentId| {
            let runs_before = runs;
            runs += self.seqs_in(*id).count();
            runs_before < MAX_SPARE_RUNS
        };
        let ids = seqs.iter().flat_map(ending_in).map(|(_, id)| *id);
        ids.filter(may_go).take_while(fits).take(SEGMENTS_PER_OFFER).collect()
    }
}
