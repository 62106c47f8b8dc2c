//! Making a range of a LUN read as zeros, and giving its space back if the LUN can be trusted to.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tandem_log::SECTOR_BYTES;
use tandem_protocol::HoleMap;
use tandem_protocol::recovery::JournalSuperblock;
use tokio::time::Instant;

use super::{Tenure, pieces};
use crate::journal_area::is_zeros;
use crate::lun::{Link, unmapping};
use crate::scsi::thin::{Granules, decode_status};
use crate::scsi::{Command, Fault, field};

/// tgt carries out a WRITE SAME one sector at a time, and the session's other commands must wait for it.
/// Longer runs of zeros go to it as plain writes.
const MAX_LONE_WRITE_SAME_BYTES: u64 = 16 << 10;
/// How much is read back at each end of a range that has been unmapped.
const UNMAP_CHECK_BYTES: u64 = 64 << 10;
/// No journal's ring is shorter.
const LEAST_RING_BYTES: u64 = 16 << 20;
pub(super) const IGNORES_UNMAP: &str = "sectors that it had unmapped did not read as zeros";
/// The bit of the Caching page that says that the LUN has a write cache (WCE).
const WRITE_CACHE_ENABLED: u64 = 0x04;

/// A search for holes sends no command after this long. What the LUN has not told of by then counts as data.
const SEARCH_LIMIT: Duration = Duration::from_secs(1);

impl<L: Link> Tenure<L> {
    /// Only a thin LUN that promises zeros, and has not been seen to break that, is asked.
    pub(super) async fn find_holes(&self, range: Range<u64>) -> Result<Bytes, Fault> {
        let (mut data, mut rest) = (Vec::new(), range.clone());
        let latest = Instant::now() + SEARCH_LIMIT;
        while self.granules.get().is_some() {
            let command = Command::lba_status(rest.start);
            let Some(answer) = self.status_pacing.run(latest, self.run(&command)).await else {
                break;
            };
            let runs = match answer {
                Ok(answer) => decode_status(rest.start, &answer),
                Err(Fault::Unsupported(_)) => break,
                // It may be the failure of a cached write, which no flush would then report.
                Err(fault) => return Err(self.channel.end(fault.of_whole_channel())),
            };
            rest.start = runs.last().map_or(rest.start, |(run, _)| run.end);
            data.extend(runs.iter().filter(|(_, is_hole)| !is_hole).map(|(run, _)| run.clone()));
            if runs.is_empty() || rest.is_empty() {
                break;
            }
        }
        Ok(HoleMap::encode(range, data.into_iter().chain([rest])))
    }

    async fn zero(&self, offset: u64, len: u64) -> Result<(), Fault> {
        for (at, step) in pieces(len, self.limits.write_same_bytes) {
            let is_too_slow = self.is_fenced_by_reset && step > MAX_LONE_WRITE_SAME_BYTES;
            if self.has_write_same.get() && !is_too_slow {
                match self.run(&Command::write_zeros(offset + at, step, false)).await {
                    Ok(_) => continue,
                    Err(Fault::Unsupported(_)) => self.has_write_same.set(false),
                    Err(fault) => return Err(fault),
                }
            }
            self.write(offset + at, vec![0; step as usize].into()).await?;
        }
        Ok(())
    }

    /// Unmaps the whole granules in a range, and writes zeros to the rest. SBC says that
    /// WRITE SAME zeroes all that it is given, but LIO passes it on as a discard, which need not.
    pub(super) async fn unmap(&self, range: Range<u64>, granules: Granules) -> Result<(), Fault> {
        let whole = granules.whole_in(&range);
        if !self.unmap_whole(&whole, granules).await? {
            self.zero(whole.start, whole.end - whole.start).await?;
        }
        // An end that reads as zeros is written too, although that may allocate its granule. The read
        // could show the target's cache, after an earlier flush has failed to write those zeros.
        let edges = [range.start..whole.start, whole.end..range.end];
        let around = |edge: &Range<u64>| {
            let granule = granules.around(edge.start)?;
            (!edge.is_empty() && granule.end <= self.limits.size_bytes).then_some(granule)
        };
        let mut result = Ok(());
        for edge in &edges {
            if let Some(granule) = around(edge)
                && self.unmap_if_refused_and_empty(granule).await?
            {
                continue;
            }
            let zeroed =
                self.beside_other_writes(self.zero(edge.start, edge.end - edge.start)).await;
            let granule = around(edge).map(|granule| granule.start);
            match zeroed {
                // These zeros may now be only in the target's cache.
                Ok(()) => drop(granule.map(|it| self.refused_granules.borrow_mut().remove(&it))),
                // The error may be another write's, so it is the next try that does without space.
                Err(fault) if self.may_be_full_pool(&fault).await? => {
                    self.refused_granules.borrow_mut().extend(granule);
                    result = Err(fault);
                }
                Err(fault) => return Err(fault),
            }
        }
        result
    }

    /// Returns whether whole granules now read as zeros. Their ends show nothing if they were zeros before.
    async fn unmap_whole(&self, whole: &Range<u64>, granules: Granules) -> Result<bool, Fault> {
        let len = whole.end - whole.start;
        for (at, step) in pieces(len, granules.bytes_per_command) {
            if !self.try_unmap(whole.start + at, step).await? {
                return Ok(false);
            }
        }
        let is_in_doubt = || self.granules.get().is_some() && !self.is_known_to_unmap();
        if len > 2 * UNMAP_CHECK_BYTES && is_in_doubt() {
            self.try_unmapping_for(whole).await?;
            if is_in_doubt() {
                self.read_back(std::slice::from_ref(whole)).await?;
            }
        }
        // Zeros that are read may be a failed write's, which only the target's cache has. Written again, they
        // are durable after the next flush, whether the unmap that follows does anything or not.
        if is_in_doubt() {
            for (at, step) in pieces(len, granules.bytes_per_command) {
                self.zero(whole.start + at, step).await?;
                self.try_unmap(whole.start + at, step).await?;
            }
        }
        Ok(self.granules.get().is_some())
    }

    fn is_known_to_unmap(&self) -> bool {
        self.was_tried || self.has_unmapped_data.get()
    }

    /// The ring is tried once. What is `unmapped` past the mark is a resize's new space, and nobody's
    /// until it has been zeroed, so it can take the trial itself.
    async fn try_unmapping_for(&self, unmapped: &Range<u64>) -> Result<(), Fault> {
        let mut has_tried_ring = self.trial.lock().await;
        let place = match self.mark_offset {
            Some(mark) if unmapped.start > mark => unmapped.clone(),
            Some(mark) if !*has_tried_ring => {
                *has_tried_ring = true;
                let end = mark.saturating_sub(JournalSuperblock::BYTES);
                end.saturating_sub(LEAST_RING_BYTES)..end
            }
            _ => return Ok(()),
        };
        let _alone = self.writing.write().await;
        match unmapping::works(async |it| self.run(&it).await, self.limits, place).await? {
            Some(true) => self.has_unmapped_data.set(true),
            Some(false) => self.note_ignored_unmap().await?,
            None => {}
        }
        Ok(())
    }

    /// Returns whether what has been unmapped reads as zeros. If not, this channel unmaps no more.
    async fn read_back(&self, ranges: &[Range<u64>]) -> Result<bool, Fault> {
        match self.reads_as_zeros(ranges).await {
            Ok(true) => return Ok(true),
            Ok(false) => self.note_ignored_unmap().await?,
            Err(Fault::Medium(_)) => {
                self.stop_unmapping("sectors that it has unmapped cannot be read")
            }
            Err(fault) => return Err(fault),
        }
        Ok(false)
    }

    /// This comes before any zeros are written in the unmap's place.
    async fn note_ignored_unmap(&self) -> Result<(), Fault> {
        self.rewrite_mark(Some(true)).await.map(|()| self.stop_unmapping(IGNORES_UNMAP))
    }

    /// Whether an unmap may be tried in place of a write that has failed in this way. LIO says no more of a
    /// full pool than of a bad sector, whose zeros it may go on showing from its page cache. But with a
    /// write cache, a page cache takes every write, and only the flush fails. Without, both look the same, so
    /// the LUN must have shown that its unmaps work. Whatever the cache has, one then makes the zeros durable.
    async fn may_be_full_pool(&self, fault: &Fault) -> Result<bool, Fault> {
        if !fault.is_vague() {
            return Ok(*fault == Fault::NoSpace);
        }
        if self.is_known_to_unmap() {
            return Ok(true);
        }
        let page = match self.run(&Command::caching()).await {
            Err(Fault::Unsupported(_)) => return Ok(false),
            page => page?,
        };
        // The page follows a header, which ends with the length of what lies between them.
        let flags = field(&page, 3, 1).and_then(|gap| field(&page, 4 + gap as usize + 2, 1));
        Ok(flags.is_ok_and(|flags| flags & WRITE_CACHE_ENABLED != 0))
    }

    /// Zeroes the ragged end of a trim without allocating, if the rest of its granule is zeros too.
    /// Returns whether it has.
    async fn unmap_if_refused_and_empty(&self, granule: Range<u64>) -> Result<bool, Fault> {
        let is_refused = || self.refused_granules.borrow().contains(&granule.start);
        if !is_refused() {
            return Ok(false);
        }
        let _alone = self.writing.write().await;
        match self.reads_as_zeros(std::slice::from_ref(&granule)).await {
            Ok(true) if is_refused() => {
                self.try_unmap(granule.start, granule.end - granule.start).await
            }
            Ok(_) | Err(Fault::Medium(_)) => Ok(false),
            Err(fault) => Err(fault),
        }
    }

    /// Writes zeros whose space no trim beside them may give back.
    pub(super) async fn zero_and_allocate(&self, range: Range<u64>) -> Result<(), Fault> {
        self.zero(range.start, range.end - range.start).await?;
        self.refused_granules.take();
        Ok(())
    }

    pub(super) async fn beside_other_writes<T>(&self, write: impl Future<Output = T>) -> T {
        let _shared = self.writing.read().await;
        write.await
    }

    /// Returns whether it worked. Once it has not, this channel unmaps no more.
    async fn try_unmap(&self, offset: u64, len: u64) -> Result<bool, Fault> {
        if self.granules.get().is_none() {
            return Ok(false);
        }
        let (end, checked) = (offset + len, len.min(UNMAP_CHECK_BYTES));
        let ends = [offset..offset + checked, (end - checked).max(offset + checked)..end];
        // This also brings that data into any page cache, where it shows an unmap that leaves it there.
        let had_data =
            !self.has_unmapped_data.get() && self.reads_as_zeros(&ends).await == Ok(false);
        let unmap = Command::write_zeros(offset, len, true);
        let why = match self.run(&unmap).await {
            Err(Fault::Unsupported(_)) => "it rejects WRITE SAME with the UNMAP bit",
            // Its store cannot unmap if it takes plain zeros there, and then fails in the same way. The
            // operation fails in any case, since the error may be that of another write.
            Err(fault) if fault.is_vague() => {
                self.zero(offset, SECTOR_BYTES).await?;
                match self.run(&unmap).await {
                    Err(again) if again == fault => self.stop_unmapping(&fault.to_string()),
                    result => drop(result?),
                }
                return Err(fault);
            }
            Err(fault) => return Err(fault),
            Ok(_) => {
                let has_worked = self.read_back(&ends).await?;
                self.has_unmapped_data.update(|has| has || (had_data && has_worked));
                return Ok(has_worked);
            }
        };
        self.stop_unmapping(why);
        Ok(false)
    }

    pub(super) fn stop_unmapping(&self, why: &str) {
        if self.granules.take().is_some() {
            tracing::warn!(lun = ?self.identity, "trims will not give space back to a thin LUN: {why}");
        }
    }

    async fn reads_as_zeros(&self, ranges: &[Range<u64>]) -> Result<bool, Fault> {
        for range in ranges {
            for (at, step) in pieces(range.end - range.start, self.limits.transfer_bytes) {
                let read = async || self.read(range.start + at, step).await;
                if !is_zeros(&self.finding_bad_sectors(true, read).await?) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}
