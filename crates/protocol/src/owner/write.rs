//! Admission: which write goes next, and whether to the log or through to the array.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use slab::Slab;
use tandem_log::record::{Kind, MAX_DATA_SECTORS, MAX_RANGE_SECTORS};
use tandem_log::{Sector, Span};

use super::commit::Waiter;
use super::through::Manner;
use super::{Owner, Phase, cut};
use crate::rules::{Rule, holds};
use crate::*;

/// Larger writes queue apart, and only a little of them is ever ahead of a small one.
const SMALL_WRITE_SECTORS: u64 = 32;
/// The rate of large writes that a disk is sure of, for round trips up to the longest.
const LARGE_BYTES_PER_MICROSECOND: u64 = 100;
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(5);
/// How long writes wait for a new mirror before they go through to the array.
const MIRROR_GRACE: Duration = Duration::from_millis(15);

#[derive(Clone, Copy)]
pub struct WriteKey(usize);

#[derive(Default)]
pub struct Writes {
    all: Slab<Write>,
    small: VecDeque<usize>,
    large: VecDeque<usize>,
    /// The writes that an earlier claim began.
    resumed: Vec<usize>,
    large_uncommitted_bytes: u64,
    last_was_large: bool,
    arrivals: u64,
    /// Since when writes have found no way into the log.
    unmirrored_since: Option<Time>,
}

struct Write {
    request: GuestRequest,
    arrival: u64,
    range: Range<Sector>,
    /// Where the part that has not been admitted starts.
    admitted: Sector,
    /// Where the part that is not yet safe starts. Parts finish in order.
    finished: Sector,
    /// Where the part that earlier claims tried ends.
    tried: Sector,
}

/// How far a write had got when its claim ended. What lies before this range has taken effect, and
/// may have been overwritten since. The range itself may or may not have.
pub struct InDoubt(Range<Sector>);

impl Write {
    fn is_large(&self) -> bool {
        matches!(self.request.op, GuestOp::Write { .. })
            && self.range.sectors() > SMALL_WRITE_SECTORS
    }

    /// Its data for a part of its range, or `None` for zeros.
    fn data(&self, part: &Range<Sector>) -> Option<Bytes> {
        let GuestOp::Write { data, .. } = &self.request.op else { return None };
        let from = (self.range.start..part.start).bytes() as usize;
        Some(data.slice(from..from + part.bytes() as usize))
    }
}

impl Writes {
    pub fn into_unfinished(self) -> impl Iterator<Item = (GuestRequest, InDoubt)> {
        let mut writes: Vec<_> = self.all.into_iter().map(|(_, write)| write).collect();
        writes.sort_by_key(|write| write.arrival);
        writes.into_iter().map(|it| (it.request, InDoubt(it.finished..it.admitted.max(it.tried))))
    }

    /// Whether some of `range` may hold an earlier claim's try at a write that is to be repeated.
    pub fn is_in_doubt(&self, range: &Range<Sector>) -> bool {
        let mut resumed = self.resumed.iter().map(|key| &self.all[*key]);
        resumed.any(|write| write.finished.max(range.start) < write.tried.min(range.end))
    }

    pub fn none_queued(&self) -> bool {
        self.small.is_empty() && self.large.is_empty()
    }

    /// The oldest write, passing over large ones while their window is full. Where writes are
    /// paced it never fills, so a small one also goes after each part of a large one.
    fn next(&self, large_window_bytes: u64) -> Option<usize> {
        let gives_way = self.large_uncommitted_bytes >= large_window_bytes
            || (self.last_was_large && !self.small.is_empty());
        let large = self.large.front().filter(|_| !gives_way);
        large
            .into_iter()
            .chain(self.small.front())
            .copied()
            .min_by_key(|key| self.all[*key].arrival)
    }

    /// Takes up to `limit` sectors from a write at the head of its queue.
    fn take(&mut self, key: usize, limit: u64) -> (Range<Sector>, Option<Bytes>) {
        let write = &mut self.all[key];
        let rest = write.admitted..write.range.end;
        let part = cut(rest, limit).next().expect("a queued write has sectors left");
        write.admitted = part.end;
        self.last_was_large = write.is_large();
        if part.end == write.range.end {
            if write.is_large() { &mut self.large } else { &mut self.small }.pop_front();
        }
        (part.clone(), write.data(&part))
    }
}

enum Route {
    Log,
    Through(Manner),
    /// Wait, until then or until the next commit.
    Wait(Option<Time>),
}

impl Owner {
    pub fn write(
        self: &Rc<Self>,
        request: GuestRequest,
        range: Range<Sector>,
        doubt: Option<InDoubt>,
    ) {
        {
            let writes = &mut *self.writes.borrow_mut();
            writes.arrivals += 1;
            let doubt = doubt.map_or(range.start..range.start, |it| it.0);
            let finished = if holds(Rule::KeepFinishedParts) { doubt.start } else { range.start };
            let (arrival, tried) = (writes.arrivals, doubt.end);
            if finished < tried {
                writes.resumed.push(writes.all.vacant_key());
            }
            let write = Write { request, arrival, range, admitted: finished, finished, tried };
            let queue = if write.is_large() { &mut writes.large } else { &mut writes.small };
            queue.push_back(writes.all.insert(write));
        }
        self.admit();
    }

    pub(super) fn admit(self: &Rc<Self>) {
        while self.phase() == Phase::Serving {
            let Some(key) = self.writes.borrow().next(self.large_window_bytes()) else { return };
            let (is_zero, is_large) = {
                let write = &self.writes.borrow().all[key];
                (matches!(write.request.op, GuestOp::Zero { .. }), write.is_large())
            };
            match self.route() {
                Route::Log => {
                    let limit = if is_zero { MAX_RANGE_SECTORS } else { MAX_DATA_SECTORS };
                    let (part, data) = self.writes.borrow_mut().take(key, limit);
                    let large_bytes = if is_large { part.bytes() } else { 0 };
                    self.writes.borrow_mut().large_uncommitted_bytes += large_bytes;
                    let kind = if is_zero { Kind::Zero } else { Kind::Data };
                    let waiter = Waiter::Guest { key: WriteKey(key), large_bytes };
                    let log_bytes = self.log(kind, part, &data.unwrap_or_default(), waiter);
                    self.spend(1, log_bytes);
                }
                Route::Through(manner) => {
                    let (part, data) = self.writes.borrow_mut().take(key, u64::MAX);
                    self.spend(
                        if is_zero { 1 } else { part.sectors().div_ceil(MAX_DATA_SECTORS) },
                        0,
                    );
                    self.spawn(Urgency::Guest, |owner| async move {
                        let is_next = || owner.writes.borrow().all[key].finished == part.start;
                        owner.progress.until(is_next).await;
                        owner.write_through(WriteKey(key), part, data, manner).await;
                    });
                }
                Route::Wait(until) => return until.into_iter().for_each(|at| self.alarm.set(at)),
            }
        }
    }

    /// What is merely on its way to a distant mirror is in nobody's way, so the window grows with
    /// the round trip.
    fn large_window_bytes(&self) -> u64 {
        let round_trip = self.mirrors.borrow().round_trip.min(LONGEST_ROUND_TRIP);
        let on_its_way = round_trip.as_micros() as u64 * LARGE_BYTES_PER_MICROSECOND;
        self.node.tuning.large_write_window_bytes.max(1) + on_its_way
    }

    fn route(&self) -> Route {
        let now = self.node.now();
        if now < self.credit.limit.next() {
            return Route::Wait(Some(self.credit.limit.next()));
        }
        if self.entry.borrow().spec.policy == Policy::WriteThrough {
            return Route::Through(Manner::First);
        }
        if !self.tail_has_room() {
            return Route::Wait(None);
        }
        if !self.can_write_back() {
            return self.route_without_mirrors();
        }
        if self
            .writes
            .borrow_mut()
            .unmirrored_since
            .take()
            .is_some_and(|at| now - at > MIRROR_GRACE)
        {
            tracing::info!(disk = self.entry().spec.name, "back to write-back");
        }
        if now < self.credit.space.next() && self.is_slowed() {
            self.seek_room();
            if self.is_slowed() {
                return Route::Wait(Some(self.credit.space.next()));
            }
        }
        Route::Log
    }

    fn route_without_mirrors(&self) -> Route {
        let now = self.node.now();
        let since = *self.writes.borrow_mut().unmirrored_since.get_or_insert_with(|| {
            tracing::warn!(
                disk = self.entry().spec.name,
                why = self.why_not_write_back(),
                "falling back to the array"
            );
            now
        });
        if now < since + MIRROR_GRACE {
            Route::Wait(Some(since + MIRROR_GRACE))
        } else if self.is_mirrored() {
            // Only space is lacking, and going first would starve the destage that frees it.
            Route::Through(Manner::InTurn)
        } else {
            Route::Through(Manner::First)
        }
    }

    /// Acknowledges a write once its last part is safe.
    pub(super) fn finish_part(&self, WriteKey(key): WriteKey, end: Sector, large_bytes: u64) {
        let mut writes = self.writes.borrow_mut();
        writes.large_uncommitted_bytes = writes.large_uncommitted_bytes.saturating_sub(large_bytes);
        let Some(write) = writes.all.get_mut(key) else { return };
        write.finished = end;
        if end == write.range.end {
            writes.resumed.retain(|resumed| *resumed != key);
            let id = writes.all.remove(key).request.id;
            self.figures.borrow_mut().guest_writes += 1;
            self.node.act(Action::Answer { id, result: Ok(Bytes::new()) });
        }
    }
}
