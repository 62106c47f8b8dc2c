//! A guest's read.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, future::join_all, stream};
use tandem_log::{Sector, Span};

use super::Owner;
use super::array::{Backoff, MediumError, operations};
use super::fetch::{Part, join};
use super::locks::Mode;
use crate::holder::Stream;
use crate::rules::{Rule, holds};
use crate::write::cut;
use crate::{ArrayOp, GuestError, Urgency};

/// A large read is done in slices, so that no step of it holds up other guests for long.
const SLICE_SECTORS: u64 = 256;
const SLICES_AT_ONCE: usize = 8;
const RETRY: Duration = Duration::from_millis(10);

impl Owner {
    pub async fn read(self: &Rc<Self>, range: Range<Sector>) -> Result<Bytes, GuestError> {
        let stream = self.clean.stream_for(&range);
        // A takeover may have adopted a write that is about to be repeated. Whoever saw it now
        // could overwrite it, and see it come back.
        let settled = || {
            !self.writes.borrow().admission.is_in_doubt(&range) || !holds(Rule::RepeatBeforeReads)
        };
        self.progress.until(settled).await;
        self.await_lease().await;
        let (data, missed) = if range.sectors() <= SLICE_SECTORS {
            self.read_slice(range, stream).await?
        } else {
            let whole = (Vec::with_capacity(range.bytes() as usize), false);
            let slices =
                stream::iter(cut(range, SLICE_SECTORS)).map(|it| self.read_slice(it, stream));
            let gather = async |(mut all, any): (Vec<u8>, bool), (data, missed): (Bytes, bool)| {
                all.extend_from_slice(&data);
                Ok((all, any || missed))
            };
            let (all, missed) = slices.buffered(SLICES_AT_ONCE).try_fold(whole, gather).await?;
            (all.into(), missed)
        };
        let mut figures = self.figures.borrow_mut();
        *(if missed { &mut figures.read_misses } else { &mut figures.read_hits }) += 1;
        Ok(data)
    }

    /// Returns the data, and whether any came from the array.
    async fn read_slice(
        self: &Rc<Self>,
        range: Range<Sector>,
        stream: Stream,
    ) -> Result<(Bytes, bool), GuestError> {
        let mut backoff = Backoff::default();
        loop {
            let lock = self.lock(range.clone(), Mode::Shared).await;
            let mut parts = self.parts(&range);
            self.gather(&mut parts, Urgency::Guest).await;

            let stranded = parts.iter().filter(|part| part.is_dirty() && part.data.is_none());
            let stranded: Vec<_> = stranded.filter_map(|part| part.version).collect();
            if stranded.is_empty() {
                let missed = self.read_misses(&mut parts).await;
                self.admit_fills(&parts, stream);
                let unreadable = || parts.iter().filter(|part| part.data.is_none());
                if unreadable().next().is_none() {
                    return Ok((join(&parts), missed));
                }
                if unreadable().any(|part| !self.holders_may_have(part)) {
                    return Err(GuestError::Damaged);
                }
                drop(lock);
                self.back_off(&mut backoff).await;
                continue;
            }
            // Its holders may come back, or it may be destaged or overwritten meanwhile.
            drop(lock);
            let (holes, now) = (self.holes(), self.parts(&range));
            let hopeless = |version| now.iter().any(|part| part.version == Some(version));
            if stranded.into_iter().any(|it| holes.contains(&it.seq()) && hopeless(it)) {
                return Err(GuestError::Damaged);
            }
            self.node.clock.sleep(RETRY).await;
        }
    }

    /// Whether a destaged part is still in the log, on a holder that may just be slow to answer.
    fn holders_may_have(&self, part: &Part) -> bool {
        let in_log = part.version.filter(|version| version.is_logged(self.watermark()));
        in_log.is_some_and(|version| !self.holes().contains(&version.seq()))
    }

    /// Reads from the array what no flash had, in as few operations as can be. A part with a bad
    /// sector is left without data. Returns whether any part needed the array.
    async fn read_misses(&self, parts: &mut [Part]) -> bool {
        let mut spans: Vec<Range<Sector>> = Vec::new();
        for part in parts.iter().filter(|part| part.data.is_none()) {
            match spans.last_mut() {
                Some(last)
                    if last.end == part.range.start
                        || operations(&(last.start..part.range.end))
                            < operations(last) + operations(&part.range) =>
                {
                    last.end = part.range.end;
                }
                _ => spans.push(part.range.clone()),
            }
        }
        let reads = join_all(spans.iter().map(|span| self.read_array(span))).await;
        for (span, read) in spans.iter().zip(reads) {
            let missing =
                |part: &&mut Part| part.data.is_none() && span.contains(&part.range.start);
            for part in parts.iter_mut().filter(missing) {
                match &read {
                    Ok(bytes) => part.fill_from(span.start, bytes),
                    Err(MediumError) if part.range == *span => {}
                    // The bad sector may lie between the parts, under data that flash has.
                    Err(MediumError) => part.data = self.read_array(&part.range).await.ok(),
                }
            }
        }
        !spans.is_empty()
    }

    async fn read_array(&self, range: &Range<Sector>) -> Result<Bytes, MediumError> {
        let asked = self.node.now();
        let bytes = self.retry_unless_medium_error(ArrayOp::read(range)).await?;
        self.node.share.read_in(self.node.now(), self.node.now() - asked);
        Ok(bytes)
    }
}
