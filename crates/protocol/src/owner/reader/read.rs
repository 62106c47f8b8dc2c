//! A guest's read.
//!
//! A small read of data that is all on this flash is a *direct read*: plain calls, with no lock. So
//! is one of up to a slice, except that a short task waits for its data to be verified. Every
//! other read is a task, and so is a direct read that meets trouble.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::{StreamExt, stream};
use tandem_log::excerpt::{BadExcerpt, Excerpt};
use tandem_log::index::BLOCK_SECTORS;
use tandem_log::{Sector, Span};

use super::Reader;
use crate::holder::{self, Batch, Stream};
use crate::owner::array::Backoff;
use crate::owner::fetch::{Part, join, unpinned, zeros};
use crate::owner::log::Mode;
use crate::owner::{Claim, Owner};
use crate::task::{unless, yield_now};
use crate::write::cut;
use crate::{GuestError, GuestRequest, ReadData, SMALL_REQUEST_BYTES, Urgency};

/// A large read is done in slices, each by a task of its own, so that a poll advances only one.
pub const SLICE_SECTORS: u64 = 256;
const SLICES_AT_ONCE: usize = 8;
/// A large read of more pieces than this is a task, since looking them up would hold up small requests.
const DIRECT_PIECES: usize = 8;
const RETRY: Duration = Duration::from_millis(10);

/// The data of consecutive parts, and whether any came from the array.
type Slice = (Vec<Part>, bool);

pub fn read_urgency(range: &Range<Sector>) -> Urgency {
    if range.bytes() <= SMALL_REQUEST_BYTES { Urgency::Guest } else { Urgency::GuestBulk }
}

/// Joins a slice's parts if they are tiny, because each keeps a buffer of a block or more in use
/// until the guest has the answer.
async fn compact(parts: Vec<Part>, range: &Range<Sector>) -> Vec<Part> {
    if parts.len() as u64 <= range.sectors().div_ceil(BLOCK_SECTORS) + 1 {
        return parts;
    }
    yield_now().await;
    vec![Part { range: range.clone(), version: None, data: Some(join(&parts)) }]
}

impl Reader {
    /// Starts a direct read, or gives the request back if it needs a task.
    ///
    /// The read takes effect now, when the index is consulted. It needs no range lock, because it
    /// neither reads the array nor fills the cache: a later write-through cannot change its data.
    pub fn start_direct_read(
        &self,
        owner: &Owner,
        request: GuestRequest,
        range: &Range<Sector>,
    ) -> Result<(), GuestRequest> {
        let urgency = read_urgency(range);
        if range.sectors() > SLICE_SECTORS
            || owner.node().holder.responsiveness.is_in_doubt()
            || owner.log.is_in_doubt(range)
            || owner.log.locks().has_writer(range)
        {
            return Err(request);
        }
        let index = owner.log.index();
        let Ok(pieces) = index.look_up(range) else { return Err(request) };
        let (mut batch, mut reached) = (owner.node().new_batch(), range.start);
        for piece in pieces {
            let end = piece.range.end;
            let is_at_hand = piece.range.start == reached
                && (urgency == Urgency::Guest || batch.wanted().len() < DIRECT_PIECES)
                && (piece.version.is_zero()
                    || owner.node().add_to_batch(&mut batch, owner.disk().id, piece));
            if !is_at_hand {
                break;
            }
            reached = end;
        }
        drop(index);
        let pieces = batch.wanted().iter().map(|wanted| &wanted.piece);
        let room = owner.disk().read_windows.try_take(pieces, urgency);
        let Some(room) = room.filter(|_| reached == range.end && !batch.wanted().is_empty()) else {
            owner.node().recycle_batch(batch);
            return Err(request);
        };
        self.clean.stream_for(range);
        let reader = holder::Reader::Guest(request, owner.epoch(), self.ask_for_lease(owner));
        owner.node().start_batch(batch, urgency, room, reader);
        Ok(())
    }

    /// The answer to a direct read, given what became of verifying each of its pieces, unless flash has failed
    /// to give some of it.
    pub fn finish_direct_read(
        &self,
        claim: &Claim,
        range: &Range<Sector>,
        batch: &Batch,
        verified: impl IntoIterator<Item = Result<Excerpt, BadExcerpt>>,
    ) -> Option<ReadData> {
        let (mut data, mut reached) = (ReadData::default(), range.start);
        for (wanted, found) in batch.wanted().iter().zip(verified) {
            // What lies between the pieces that were read is zeros.
            data.push(zeros(&(reached..wanted.piece.range.start)));
            let piece = self.trusted_data(claim.node().accept(wanted, found).ok()?)?;
            data.push(if wanted.piece.range == *range { piece } else { unpinned(piece) });
            reached = wanted.piece.range.end;
        }
        data.push(zeros(&(reached..range.end)));
        self.hits.update(|count| count + 1);
        Some(data)
    }

    /// Any read. The caller must give up on it when the claim ends.
    pub async fn read(
        &self,
        owner: &Rc<Owner>,
        range: Range<Sector>,
    ) -> Result<ReadData, GuestError> {
        let (stream, urgency) =
            (self.clean.stream_for_miss(&owner.claim, &range), read_urgency(&range));
        let began = owner.node().now();
        owner.log.index_knows(&owner.claim, &range).await;
        self.await_restore(&owner.claim, &range).await;
        owner.await_unfinished_writes(&range).await;
        owner.progress().until(|| !owner.log.is_in_doubt(&range)).await;
        let arrived = self.ask_for_lease(owner);
        let (mut data, mut any_missed) = (ReadData::default(), false);
        let mut take = |(parts, missed): Slice| {
            data.extend(parts.into_iter().map(|part| part.data.expect("a slice has all its data")));
            any_missed |= missed;
        };
        if range.sectors() <= SLICE_SECTORS {
            take(self.read_slice(owner, range, stream, urgency).await?);
        } else {
            let slices = cut(range, SLICE_SECTORS).map(|it| self.spawn_slice(owner, it, stream));
            let mut slices = stream::iter(slices).buffered(SLICES_AT_ONCE);
            while let Some(slice) = slices.next().await {
                take(slice?);
            }
        }
        self.await_lease(arrived).await;
        (if any_missed { &self.missed } else { &self.hits }).update(|count| count + 1);
        if any_missed {
            self.misses.timings.borrow_mut().missed(owner.node().now(), began, self.hits.get());
        }
        Ok(data)
    }

    /// Reads a slice in a task, which stops if the returned future is dropped.
    fn spawn_slice(
        &self,
        owner: &Rc<Owner>,
        range: Range<Sector>,
        stream: Stream,
    ) -> impl Future<Output = Result<Slice, GuestError>> + use<> {
        let (mut sender, slice) = oneshot::channel();
        owner.spawn(Urgency::GuestBulk, |owner| async move {
            let read = owner.reader.read_slice(&owner, range, stream, Urgency::GuestBulk);
            if let Some(result) = unless(sender.cancellation(), read).await {
                drop(sender.send(result));
            }
        });
        async {
            match slice.await {
                Ok(result) => result,
                // The claim has ended.
                Err(oneshot::Canceled) => std::future::pending().await,
            }
        }
    }

    async fn read_slice(
        &self,
        owner: &Rc<Owner>,
        range: Range<Sector>,
        stream: Stream,
        urgency: Urgency,
    ) -> Result<Slice, GuestError> {
        let (mut backoff, mut earlier) = (Backoff::default(), Vec::new());
        let mut has_waited = false;
        loop {
            let lock = owner.log.lock(owner, range.clone(), Mode::Shared).await;
            let (mut parts, round) = (owner.log.parts(&range), owner.volume.round());
            parts.iter_mut().for_each(|part| part.keep_from(&earlier));
            self.gather(owner, &mut parts, urgency).await;

            let stranded = parts.iter().filter(|part| part.is_dirty() && part.data.is_none());
            let stranded: Vec<_> = stranded.filter_map(|part| part.version).collect();
            if stranded.is_empty() {
                if let Some(fetch) = self.covering_fetch(&parts).filter(|_| !has_waited) {
                    drop(lock);
                    fetch.await;
                    has_waited = true;
                    continue;
                }
                let missed = self.read_guests_misses(owner, &mut parts).await || has_waited;
                if missed && self.may_be_dirty_again(owner, &parts, round) {
                    continue;
                }
                self.admit_fills(owner, &parts, stream).await;
                let unreadable = || parts.iter().filter(|part| part.data.is_none());
                if unreadable().next().is_none() {
                    return Ok((compact(parts, &range).await, missed));
                }
                if unreadable().any(|part| !self.holders_may_have(owner, part)) {
                    return Err(self.confirm_damage(owner).await);
                }
                drop(lock);
                owner.back_off(&mut backoff).await;
                continue;
            }
            // Its holders may come back, or it may be destaged or overwritten meanwhile.
            drop(lock);
            earlier = parts;
            let now = owner.log.parts(&range);
            let hopeless = |version| now.iter().any(|part| part.version == Some(version));
            if stranded.into_iter().any(|it| hopeless(it) && owner.holes().contains(&it.seq())) {
                return Err(self.confirm_damage(owner).await);
            }
            owner.log.note_stranded_read(&owner.claim);
            owner.node().clock.sleep(RETRY).await;
        }
    }

    /// A successor may have written the block since, so this answer needs a lease as any other does.
    async fn confirm_damage(&self, owner: &Owner) -> GuestError {
        self.await_lease(self.ask_for_lease(owner)).await;
        GuestError::Damaged
    }

    /// Whether a destaged part is still in the log, on a holder that may just be slow to answer.
    fn holders_may_have(&self, owner: &Owner, part: &Part) -> bool {
        let in_log = part.version.filter(|version| version.is_logged(owner.watermark()));
        in_log.is_some_and(|version| !owner.holes().contains(&version.seq()))
    }
}
