//! Clean data: admitting it, fetching it from a migration's source, and forgetting it.
//!
//! A *fill* is a record outside the log, on this host only, that copies what the array has.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use futures_channel::oneshot;
use futures_util::{StreamExt, stream};
use tandem_log::index::{Piece, Version};
use tandem_log::record::{Header, Kind, MAX_DATA_SECTORS, Record, RecordMeta};
use tandem_log::{Epoch, Sector, Seq, Span};

use super::Reader;
use super::fill_numbers::FillNumbers;
use super::past_scans::PastScans;
use super::saved_cache::Restore;
use crate::Urgency;
use crate::fullness::Fullness;
use crate::holder::{Completion, Stream};
use crate::owner::fetch::{Part, join};
use crate::owner::log::Mode;
use crate::owner::{Claim, Owner, Phase};
use crate::rules::{Rule, holds};
use crate::task::Steps;
use crate::write::cut;

/// Reads that follow one another for this long are a scan.
const SCAN_SECTORS: u64 = 1024;
const WARM_READS_AT_ONCE: usize = 4;

pub struct Clean {
    /// The epoch of the last takeover, which every fill has in its header. Fills are numbered afresh
    /// after each, and on through migrations and clean restarts, so a takeover discards all clean
    /// data by no longer trusting it.
    pub lineage: Cell<Epoch>,
    numbers: RefCell<FillNumbers>,
    pub(super) restore: Restore,
    run: Cell<(Sector, Sector)>,
    past_scans: RefCell<PastScans>,
}

impl Clean {
    pub fn new(lineage: Epoch) -> Self {
        let (restore, run, past_scans) = Default::default();
        let numbers = FillNumbers::starting_at(Seq::FIRST_FILL).into();
        Self { lineage: lineage.into(), numbers, restore, run, past_scans }
    }

    /// No fill of this lineage has a position from here on.
    pub fn end_of_fills(&self) -> Seq {
        self.numbers.borrow().end().min(Seq::LIMIT)
    }

    /// Gives later fills no position before `first`.
    pub fn number_fills_from(&self, first: Seq) {
        self.numbers.replace(FillNumbers::starting_at(first));
    }

    pub fn trusts(&self, header: &Header) -> bool {
        !header.meta.seqs.start.is_fill() || header.epoch == self.lineage.get()
    }

    /// Where a read's misses should be kept.
    pub fn stream_for(&self, read: &Range<Sector>) -> Stream {
        let (start, end) = self.run.get();
        let start = if read.start == end { start } else { read.start };
        self.run.set((start, read.end));
        if read.end - start > SCAN_SECTORS { Stream::Scan } else { Stream::Fill }
    }

    /// The same for a read that may miss, which is no longer a scan's if a scan has lately fetched it.
    pub fn stream_for_miss(&self, claim: &Claim, read: &Range<Sector>) -> Stream {
        let period = || claim.node().holder.store().cache_period();
        match self.stream_for(read) {
            Stream::Scan if self.past_scans.borrow_mut().repeats(read, period()) => Stream::Fill,
            stream => stream,
        }
    }
}

impl Reader {
    /// Whether a fill may replace `version` in the index. A version that a takeover would replay
    /// must stay there, or a write-through would not know to supersede it.
    pub(super) fn is_worth_filling(&self, claim: &Claim, version: Version) -> bool {
        !version.is_dirty()
            && !version.is_logged(claim.watermark())
            && !self.is_local(claim, version)
    }

    /// Whether there is room to cache more. Whoever goes on with this lineage has been told where its
    /// numbers end, so an owner that is closing caches nothing.
    pub(super) fn may_fill(&self, claim: &Claim) -> bool {
        claim.phase() == Phase::Serving
            && claim.node().health().fullness.has_room()
            && claim.node().index_fullness() < Fullness::SLOW
            && claim.node().holder.store().backlog.has_room_for_fills()
    }

    /// Caches on this host's flash the parts that were read from the array or a peer. The caller
    /// has held a lock on their range since it looked them up in the index. Returns a wait for the
    /// last fill's write, if it made any.
    pub(super) async fn admit_fills(
        &self,
        owner: &Owner,
        parts: &[Part],
        stream: Stream,
    ) -> Option<oneshot::Receiver<bool>> {
        let wanted = |part: &Part| {
            part.data.is_some()
                && part.version.is_none_or(|version| self.is_worth_filling(&owner.claim, version))
                && self.is_unchanged(owner, part, &part.range)
        };
        let runs = parts.chunk_by(|one, next| one.range.end == next.range.start);
        let runs = runs.flat_map(|run| run.split(|part| !wanted(part)));
        let runs: Vec<_> = runs.filter(|run| !run.is_empty()).collect();
        let (mut steps, mut written) = (Steps::default(), None);
        for run in runs {
            let whole = run[0].range.start..run[run.len() - 1].range.end;
            for range in cut(whole, MAX_DATA_SECTORS) {
                // The data may be joined, and is then copied into its record and checksummed.
                steps.make_room_for(2 * range.bytes()).await;
                if !self.may_fill(&owner.claim) {
                    return written;
                }
                // A write may have committed since the last step.
                if run.iter().all(|part| self.is_unchanged(owner, part, &range)) {
                    let within: Vec<_> =
                        run.iter().filter_map(|part| part.within(&range)).collect();
                    written = Some(self.fill(owner, &range, &join(&within), stream));
                }
            }
        }
        written
    }

    /// Whether the index still says of a part, as far as it lies in `range`, what it said before.
    fn is_unchanged(&self, owner: &Owner, part: &Part, range: &Range<Sector>) -> bool {
        let Some(both) = part.range.overlap(range) else { return true };
        matches!(&owner.log.parts(&both)[..], [now] if now.version == part.version)
            || !holds(Rule::FillBehindWrites)
    }

    /// The index names the fill at once. Until it is on flash, reads of it simply miss.
    fn fill(
        &self,
        owner: &Owner,
        range: &Range<Sector>,
        data: &[u8],
        stream: Stream,
    ) -> oneshot::Receiver<bool> {
        let (sender, written) = oneshot::channel();
        if let Some(meta) =
            self.append_fill(&owner.claim, range.clone(), data, stream, Completion::Tell(sender))
        {
            owner.log.change_index(owner, range, |index| index.apply(&meta));
        }
        written
    }

    /// Gives data the next number, and starts to write it, unless the flash cannot take it.
    pub(super) fn append_fill(
        &self,
        claim: &Claim,
        range: Range<Sector>,
        data: &[u8],
        stream: Stream,
        then: Completion,
    ) -> Option<RecordMeta> {
        let seq = self.clean.numbers.borrow_mut().next(stream);
        // After a migration, the position is the source's word.
        let meta = RecordMeta::new(seq, Kind::Data, range, claim.node().geometry.sector_bytes);
        // Once the claim has ended, the next numbers may be another host's.
        if !meta.is_sound() || claim.phase() == Phase::Ended {
            return None;
        }
        self.clean.numbers.borrow_mut().advance(stream, meta.seqs.end);
        let (disk, epoch) = (claim.disk().id, self.clean.lineage.get());
        let record = [Record::new(Header { disk, epoch, committed: Seq(0), meta }, data)];
        let is_taken = claim.node().append(disk, stream, &record, then) > 0;
        is_taken.then(|| record[0].meta().clone())
    }

    /// After a migration, copies the source's clean data: once at the start, and once more for
    /// what was dirty then and has been destaged since.
    pub async fn warm_up(&self, owner: &Rc<Owner>) {
        let Some(source) = self.warm_source.get() else { return };
        let handed_over = owner.log.committed();
        owner.log.index_loaded(&owner.claim).await;
        for watermark in [Seq(0), handed_over] {
            owner.changed().until(|| owner.watermark() >= watermark).await;
            let mut from = Sector(0);
            while let Some(pieces) = owner.log.stride(&mut from).await {
                let cold = pieces
                    .into_iter()
                    .filter(|piece| self.is_worth_filling(&owner.claim, piece.version));
                let warm = |piece: Piece| self.warm(owner, piece.range);
                stream::iter(cold).for_each_concurrent(WARM_READS_AT_ONCE, warm).await;
                if !owner.node().fleet.borrow().is_live(source) {
                    break;
                }
            }
        }
        self.warm_source.set(None);
    }

    async fn warm(&self, owner: &Rc<Owner>, range: Range<Sector>) {
        owner.node().clock.sleep_until(owner.node().pace_copy(range.bytes(), false)).await;
        let _lock = owner.log.lock(owner, range.clone(), Mode::Shared).await;
        let mut parts = owner.log.parts(&range);
        self.gather(owner, &mut parts, Urgency::Background).await;
        self.admit_fills(owner, &parts, Stream::Fill).await;
    }

    /// Drops from the index what has been evicted from flash, once there is enough of it to pay
    /// for the walk. When index memory is short, it drops all that is clean.
    pub async fn keep_index_small(&self, owner: &Rc<Owner>) {
        owner.log.index_loaded(&owner.claim).await;
        let evicted = || owner.node().holder.store().evicted_sectors(owner.disk().id);
        let tight = || owner.node().index_fullness() >= Fullness::SHORT;
        // A disk that only reads never moves its watermark, so each shortage is worth one walk.
        let has_walked = Cell::new(false);
        loop {
            let (evicted_then, watermark_then) = (evicted(), owner.watermark());
            let stale = || {
                // Data takes at least a byte of index for each sector, and a long run of zeros next to none.
                let index = owner.log.loaded_index();
                evicted() - evicted_then > index.sectors().min(index.memory_bytes()) / 8
            };
            let due = || {
                has_walked.update(|it| it && tight());
                stale() || (tight() && (!has_walked.get() || owner.watermark() > watermark_then))
            };
            owner.changed().until(|| self.warm_source.get().is_none() && due()).await;
            has_walked.set(tight());

            let mut from = Sector(0);
            while let Some(pieces) = owner.log.stride(&mut from).await {
                for Piece { range, version } in pieces {
                    let clean = !version.is_dirty() && !version.is_logged(owner.watermark());
                    let useless =
                        version.is_zero() || !self.is_local(&owner.claim, version) || tight();
                    // A read in progress tells by the index whether its range has been written.
                    if clean && useless && !owner.log.locks().overlaps(&range) {
                        owner
                            .log
                            .change_index(owner, &range, |index| index.set(range.clone(), None));
                    }
                }
            }
        }
    }
}
