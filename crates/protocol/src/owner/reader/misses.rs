//! Reading from the array what no flash has.
//!
//! The array charges as much for 64 KiB as for one sector. So a miss also fetches what follows it, as
//! far as its last operation reaches, and a miss that such a fetch will cover waits for that.
//!
//! A miss also waits for a read of the volume's stamp, which may be up to a second older. Both reads are
//! sent together, unless the miss needs a permit.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join, join_all, maybe_done};
use tandem_log::index::Version;
use tandem_log::{SECTOR_BYTES, Sector, Span};

use super::Reader;
use crate::holder::Stream;
use crate::limits::MISS_WINDOW_OPERATIONS;
use crate::owner::Owner;
use crate::owner::array::{MediumError, OPERATION_SECTORS, operations};
use crate::owner::fetch::Part;
use crate::owner::log::{Lock, Mode};
use crate::share::MissDemand;
use crate::task::{Signal, Window};
use crate::volume::stamp::Round;
use crate::{ArrayOp, Time, Urgency};

/// How long misses wait for flash to take the data that was fetched ahead for them.
const FILL_WAIT: Duration = Duration::from_millis(10);

/// Bounds a disk's data that waits to be cached, and the search for a fetch that covers a miss.
const MOST_FETCHES_AHEAD: usize = 256;

/// One disk's misses.
pub struct Misses {
    /// They wait for this before they are sent, and so before their deadline starts.
    window: Window,
    demand: MissDemand,
    /// The last one needed no permit, so a read of the stamp needs none either.
    was_light: Cell<bool>,
    /// The fetches that reach beyond their reads, until their data is cached.
    ahead: RefCell<BTreeMap<u64, Range<Sector>>>,
    next_key: Cell<u64>,
    fetch_ended: Signal,
    pub(super) timings: RefCell<crate::timings::MissTimings>,
}

impl Default for Misses {
    fn default() -> Self {
        let (demand, was_light, ahead, next_key, fetch_ended) = Default::default();
        let window = Window::new(MISS_WINDOW_OPERATIONS);
        Self {
            window,
            demand,
            was_light,
            ahead,
            next_key,
            fetch_ended,
            timings: RefCell::default(),
        }
    }
}

/// A fetch that reaches beyond its read.
pub struct FetchAhead {
    owner: Rc<Owner>,
    key: u64,
    range: Range<Sector>,
    /// What the index said, under the lock, of the sectors beyond the read that are worth caching.
    unasked: Vec<Part>,
    _lock: Lock,
}

impl Drop for FetchAhead {
    fn drop(&mut self) {
        let misses = &self.owner.reader.misses;
        misses.ahead.borrow_mut().remove(&self.key);
        misses.fetch_ended.notify();
    }
}

fn missing_span(parts: &[Part]) -> Option<Range<Sector>> {
    let mut missing = parts.iter().filter(|part| part.data.is_none());
    let first = missing.next()?;
    Some(first.range.start..missing.next_back().unwrap_or(first).range.end)
}

/// Covers the parts that have no data, with as few operations as can be.
fn spans_to_read(parts: &[Part]) -> Vec<Range<Sector>> {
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
    spans
}

impl Reader {
    /// If a fetch that is under way covers all that these parts lack, returns a wait for its end.
    pub(super) fn covering_fetch(&self, parts: &[Part]) -> Option<impl Future<Output = ()>> {
        let (misses, span) = (&self.misses, missing_span(parts)?);
        let covers = |fetch: &Range<Sector>| fetch.start <= span.start && span.end <= fetch.end;
        let key = *misses.ahead.borrow().iter().find(|(_, fetch)| covers(fetch))?.0;
        Some(misses.fetch_ended.until(move || !misses.ahead.borrow().contains_key(&key)))
    }

    /// Gives a guest's read what no flash had, and fetches ahead of it. The caller has a lock on the
    /// parts. Returns whether any needed the array.
    pub(super) async fn read_guests_misses(&self, owner: &Rc<Owner>, parts: &mut [Part]) -> bool {
        let Some(last) = spans_to_read(parts).pop() else { return false };
        let ahead = self.plan_ahead(owner, last, parts[parts.len() - 1].range.end).await;
        let misses = &self.misses;
        self.read_misses(owner, parts, &misses.demand, ahead).await;
        if misses.was_light.get() {
            self.verify_volume_ahead(owner);
        }
        true
    }

    /// Reads from the array what no flash had. A part with a bad sector is left without data.
    pub async fn read_misses(
        &self,
        owner: &Owner,
        parts: &mut [Part],
        demand: &MissDemand,
        mut ahead: Option<FetchAhead>,
    ) {
        let spans = spans_to_read(parts);
        let reads =
            spans.iter().rev().map(|span| self.read_span(owner, span, demand, ahead.take()));
        for (span, read) in spans.iter().rev().zip(join_all(reads).await) {
            let missing =
                |part: &&mut Part| part.data.is_none() && span.contains(&part.range.start);
            for part in parts.iter_mut().filter(missing) {
                match &read {
                    Ok(bytes) => part.fill_from(span.start, bytes),
                    Err(MediumError) if part.range == *span => {}
                    // The bad sector may lie between the parts, under data that flash has.
                    Err(MediumError) => {
                        part.data = self.read_array(owner, &part.range, demand).await.ok()
                    }
                }
            }
        }
    }

    /// Whether parts that the index called clean in `round` may since have been read from a volume
    /// that has lost their destage.
    pub fn may_be_dirty_again(&self, owner: &Owner, parts: &[Part], round: Round) -> bool {
        let is_destaged = |it: Version| !it.is_dirty() && !it.seq().is_fill();
        owner.volume.round() != round && parts.iter().any(|it| it.version.is_some_and(is_destaged))
    }

    /// Lengthens the last miss of a read that ends at `asked_end`, if that is free and of some use.
    async fn plan_ahead(
        &self,
        owner: &Rc<Owner>,
        miss: Range<Sector>,
        asked_end: Sector,
    ) -> Option<FetchAhead> {
        let paid_end = miss.start + operations(&miss) * OPERATION_SECTORS;
        let beyond = asked_end..paid_end.min(Sector(owner.entry().spec.size_bytes / SECTOR_BYTES));
        let is_possible = owner.node().tuning.get().fetch_ahead
            && !beyond.is_empty()
            && self.may_fill(&owner.claim)
            && !owner.volume.unfinished().overlaps(&beyond)
            && self.misses.ahead.borrow().len() < MOST_FETCHES_AHEAD
            && owner.log.index().look_up(&beyond).is_ok()
            // The read holds a lock already, so a wait for another could deadlock with a write-through.
            && !owner.log.locks().has_writer(&beyond);
        is_possible.then_some(())?;
        let _lock = owner.log.lock(owner, beyond.clone(), Mode::Shared).await;
        let mut unasked = owner.log.parts(&beyond);
        unasked.retain(|part| {
            part.version.is_none_or(|version| self.is_worth_filling(&owner.claim, version))
        });
        let range = miss.start..unasked.last()?.range.end;

        let misses = &self.misses;
        let key = misses.next_key.replace(misses.next_key.get() + 1);
        misses.ahead.borrow_mut().insert(key, range.clone());
        Some(FetchAhead { owner: owner.clone(), key, range, unasked, _lock })
    }

    async fn read_span(
        &self,
        owner: &Owner,
        span: &Range<Sector>,
        demand: &MissDemand,
        ahead: Option<FetchAhead>,
    ) -> Result<Bytes, MediumError> {
        if let Some(ahead) = ahead
            && let Ok(bytes) = self
                .read_checked(owner, &ahead.range, demand, || {
                    owner.volume.attempt_optional_read(&owner.claim, &ahead.range)
                })
                .await
        {
            let wanted = bytes.slice(..span.bytes() as usize);
            ahead.owner.clone().spawn(Urgency::GuestBulk, |_| ahead.cache(bytes));
            return Ok(wanted);
        }
        self.read_array(owner, span, demand).await
    }

    async fn read_array(
        &self,
        owner: &Owner,
        range: &Range<Sector>,
        demand: &MissDemand,
    ) -> Result<Bytes, MediumError> {
        self.read_checked(owner, range, demand, || {
            owner.volume.retry_unless_medium_error(&owner.claim, ArrayOp::read(range))
        })
        .await
    }

    /// Does a read of the array once the disk's window and the host's have room for it. Its result counts
    /// only if the stamp is found in order over the same connection.
    async fn read_checked<E, F: Future<Output = Result<Bytes, E>>>(
        &self,
        owner: &Owner,
        range: &Range<Sector>,
        demand: &MissDemand,
        read: impl Fn() -> F,
    ) -> Result<Bytes, E> {
        let (node, share) = (owner.node(), owner.share().misses());
        let _room = self.misses.window.take(operations(range)).await;
        loop {
            owner.volume.fenced().await;
            let asked = node.now();
            let permit = share.admit(asked, demand, operations(range), owner.weight()).await;
            self.misses.was_light.set(permit.is_none());
            let mut check = Box::pin(maybe_done(owner.volume.verify_volume_for_miss(&owner.claim)));
            // A disk that is held to the host's window must not add the stamp's read to the array's queue.
            if permit.is_some() && !owner.volume.is_being_checked() {
                node.clock.within(share.overdue_after(), &mut check).await;
            }
            let timed = async {
                (
                    self.read_on_permit(owner, permit, asked, demand, read()).await,
                    owner.volume.round(),
                )
            };
            let ((), (result, round)) = join(check, timed).await;
            if round == owner.volume.round() {
                return result;
            }
        }
    }

    async fn read_on_permit<E>(
        &self,
        owner: &Owner,
        mut permit: Option<impl Sized + 'static>,
        asked: Time,
        demand: &MissDemand,
        read: impl Future<Output = Result<Bytes, E>>,
    ) -> Result<Bytes, E> {
        let (node, share) = (owner.node(), owner.share().misses());
        let is_beside_stamp = owner.volume.is_being_checked();
        let (sent, mut read) = (node.now(), std::pin::pin!(read));
        let result = match node.clock.within(share.overdue_after(), &mut read).await {
            Some(result) => result,
            None => {
                demand.charge_overdue(owner.weight());
                permit.take();
                read.await
            }
        };
        // A failure can be quick, and says nothing of the array's queue. Nor does a wait behind the stamp's read.
        if result.is_ok() && !is_beside_stamp {
            let rest = share.took(node.now() - sent, node.shard.is_link_flooded());
            if let Some(permit) = permit.filter(|_| !rest.is_zero()) {
                let clock = node.clock.clone();
                node.spawn(Urgency::Guest, async move {
                    clock.sleep(rest).await;
                    drop(permit);
                });
            }
            owner.share().read_in(node.now(), node.now() - asked);
        }
        result
    }

    /// Reads the stamp again shortly before the last read is too old, so that the next miss need not wait.
    fn verify_volume_ahead(&self, owner: &Rc<Owner>) {
        if let Some(soon) = owner.volume.next_check(owner.node().now()) {
            owner.spawn(Urgency::Guest, async move |owner| {
                owner.volume.verify_volume_until(&owner.claim, soon).await
            });
        }
    }
}

impl FetchAhead {
    /// It is cached as a scan's data is, so that it displaces little unless it is read.
    async fn cache(mut self, bytes: Bytes) {
        self.unasked.iter_mut().for_each(|part| part.fill_from(self.range.start, &bytes));
        let owner = &self.owner;
        if let Some(written) = owner.reader.admit_fills(owner, &self.unasked, Stream::Scan).await {
            owner.node().clock.within(FILL_WAIT, written).await;
        }
    }
}
