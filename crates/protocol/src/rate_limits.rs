//! Holding a disk's requests to the operator's limits on reads, writes and bytes.
//!
//! Each limit is a token bucket that may go into debt. A request goes when none of its buckets is in debt, and
//! then pays in full. So a request that is larger than the burst goes too, and the mean rate is exact. Small and
//! large requests have separate queues and debts, so that neither waits for the other. See journal/limits.md.

use std::collections::VecDeque;
use std::time::Duration;

use crate::timings::HeldTime;
use crate::{Cause, DiskSpec, GuestOp, GuestRequest, SMALL_REQUEST_BYTES, Slowdown, Time, Timings};

/// A read or a write counts once for each started piece of this size.
const OPERATION_BYTES: u64 = 32 << 10;
/// With less, every timer that is late would cost the disk a part of its rate.
const LEAST_BURST: Duration = Duration::from_millis(10);

const READS: usize = 0;
const WRITES: usize = 1;
const BYTES: usize = 2;

const SMALL: usize = 0;
const LARGE: usize = 1;

/// What a disk may do each second, by bucket, and for how long it may save that up.
#[derive(Clone, Copy, Default)]
pub struct Rates {
    per_second: [Option<u64>; 3],
    burst: Duration,
}

impl Rates {
    /// `None` if the disk has no limit.
    pub fn of(spec: &DiskSpec) -> Option<Self> {
        let per_second =
            [spec.read_limit.map(u64::from), spec.write_limit.map(u64::from), spec.bandwidth_limit];
        (per_second != [None; 3]).then(|| Self { per_second, burst: spec.burst().max(LEAST_BURST) })
    }
}

#[derive(Default)]
struct Bucket {
    /// `None` while it has no limit, so that a new limit begins with a full bucket.
    saved: Option<f64>,
    /// By size.
    debts: [f64; 2],
    held: HeldTime,
}

impl Bucket {
    fn charge(&mut self, size: usize, cost: f64) {
        if let Some(saved) = &mut self.saved {
            self.debts[size] += (cost - *saved).max(0.0);
            *saved = (*saved - cost).max(0.0);
        }
    }

    /// The two debts get equal parts, and what they leave is saved.
    fn earn(&mut self, mut tokens: f64, most_saved: f64) {
        let part = (tokens / 2.0).min(self.debts[SMALL]).min(self.debts[LARGE]);
        tokens -= 2.0 * part;
        for debt in &mut self.debts {
            let more = tokens.min(*debt - part);
            (*debt, tokens) = (*debt - part - more, tokens - more);
        }
        self.saved = Some(self.saved.map_or(most_saved, |it| (it + tokens).min(most_saved)));
    }

    /// What it must earn until each debt is paid.
    fn shortfalls(&self) -> [f64; 2] {
        self.debts.map(|own| self.debts.iter().map(|it| it.min(own)).sum())
    }

    fn lift(&mut self) {
        (self.saved, self.debts) = Default::default();
    }
}

/// One disk's buckets, and the requests that wait for them.
#[derive(Default)]
pub struct Limiter {
    buckets: [Bucket; 3],
    filled_at: Time,
    /// The reads and the writes, by size, each with its place in the order of arrival.
    waiting: [[VecDeque<(u64, GuestRequest)>; 2]; 2],
    arrivals: u64,
}

/// What [`Limiter::next`] has found.
pub enum Next {
    Request(GuestRequest),
    WaitUntil(Time),
    Nothing,
}

/// A request's own bucket, and the data that it moves. Trims and write-zeroes move none.
fn classify(op: &GuestOp) -> (usize, u64) {
    match op {
        GuestOp::Read { len, .. } => (READS, *len),
        GuestOp::Write { data, .. } => (WRITES, data.len() as u64),
        _ => (WRITES, 0),
    }
}

impl Limiter {
    pub fn push(&mut self, request: GuestRequest) {
        self.arrivals += 1;
        let (kind, bytes) = classify(&request.op);
        let size = if bytes > SMALL_REQUEST_BYTES { LARGE } else { SMALL };
        self.waiting[kind][size].push_back((self.arrivals, request));
    }

    pub fn has_writes(&self) -> bool {
        self.waiting[WRITES].iter().any(|it| !it.is_empty())
    }

    /// Takes a write, whatever the limits say.
    pub fn take_write(&mut self) -> Option<GuestRequest> {
        self.waiting[WRITES].iter_mut().find_map(VecDeque::pop_front).map(|(_, request)| request)
    }

    /// Takes the chosen requests out, unpaid.
    pub fn remove(&mut self, is_chosen: impl Fn(&GuestRequest) -> bool) -> Vec<GuestRequest> {
        let mut removed = Vec::new();
        for queue in self.waiting.as_flattened_mut() {
            let chosen;
            (chosen, *queue) = queue.drain(..).partition(|(_, it)| is_chosen(it));
            removed.extend(chosen.into_iter().map(|(_, request)| request));
        }
        removed
    }

    /// Takes the oldest request that may go now, and charges for it.
    pub fn next(&mut self, now: Time, rates: Rates) -> Next {
        let paid_at = self.fill(now, rates);
        let queues = [READS, WRITES].into_iter().flat_map(|kind| [(kind, SMALL), (kind, LARGE)]);
        let heads = queues.filter_map(|(kind, size)| {
            let (arrival, _) = self.waiting[kind][size].front()?;
            Some((paid_at[kind][size].max(paid_at[BYTES][size]), *arrival, kind, size))
        });
        let Some((due, _, kind, size)) = heads.clone().min() else { return Next::Nothing };
        if due > now {
            for (.., kind, size) in heads {
                for at in [kind, BYTES] {
                    self.buckets[at].held.hold(now, paid_at[at][size]);
                }
            }
            return Next::WaitUntil(due);
        }
        let (_, request) = self.waiting[kind][size].pop_front().expect("it has a head");
        let (_, bytes) = classify(&request.op);
        for (at, cost) in [(kind, bytes.div_ceil(OPERATION_BYTES).max(1)), (BYTES, bytes)] {
            self.buckets[at].charge(size, cost as f64);
        }
        Next::Request(request)
    }

    /// Drops the debts of each bucket that has no limit now.
    pub fn forget_lifted(&mut self, rates: Rates) {
        let all = self.buckets.iter_mut().zip(rates.per_second);
        all.filter(|(_, rate)| rate.is_none()).for_each(|(bucket, _)| bucket.lift());
    }

    /// Adds what each bucket has earned. Returns when each of its debts will be paid.
    fn fill(&mut self, now: Time, rates: Rates) -> [[Time; 2]; 3] {
        let seconds = (now - std::mem::replace(&mut self.filled_at, now)).as_secs_f64();
        self.forget_lifted(rates);
        std::array::from_fn(|at| {
            let Some(rate) = rates.per_second[at].map(|it| it as f64) else { return [now; 2] };
            let bucket = &mut self.buckets[at];
            bucket.earn(rate * seconds, rate * rates.burst.as_secs_f64());
            bucket.shortfalls().map(|it| now + Duration::from_secs_f64(it / rate))
        })
    }

    /// The limits that have lately held requests back for a notable part of the time.
    pub fn slowdowns(&self, now: Time) -> Vec<Slowdown> {
        let causes = [
            (Cause::ReadLimit, "its read limit holds reads"),
            (Cause::WriteLimit, "its write limit holds writes"),
            (Cause::BandwidthLimit, "its bandwidth limit holds requests"),
        ];
        let all = self.buckets.iter().zip(causes);
        all.filter_map(|(it, (cause, what))| it.held.slowdown(now, cause, what)).collect()
    }

    pub fn add_held_times(&self, mut timings: Timings) -> Timings {
        [
            timings.read_limited_seconds,
            timings.limited_seconds,
            timings.bandwidth_limited_seconds,
        ] = self.buckets.each_ref().map(|it| it.held.seconds());
        timings
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::DiskId;

    use super::*;
    use crate::{Generation, GuestId};

    const SECOND: Duration = Duration::from_secs(1);

    fn rates(per_second: [Option<u64>; 3]) -> Rates {
        Rates { per_second, burst: SECOND }
    }

    fn push(limiter: &mut Limiter, kind: usize, len: u64) {
        let op = match kind {
            READS => GuestOp::Read { offset: 0, len },
            _ => GuestOp::Write { offset: 0, data: vec![0; len as usize].into() },
        };
        let (id, disk, generation) = (GuestId(0), DiskId(1), Generation(1));
        limiter.push(GuestRequest { id, disk, generation, seen: Time(0), op });
    }

    /// How many reads and writes go from `now` until `span` has passed.
    fn passed(limiter: &mut Limiter, rates: Rates, mut now: Time, span: Duration) -> [u32; 2] {
        let (end, mut counts) = (now + span + Duration::from_micros(1), [0; 2]);
        while now < end {
            match limiter.next(now, rates) {
                Next::Request(request) => counts[classify(&request.op).0] += 1,
                Next::WaitUntil(due) => now = due,
                Next::Nothing => break,
            }
        }
        counts
    }

    #[test]
    fn an_idle_disk_saves_one_burst_and_a_large_request_counts_many_times() {
        let (mut limiter, rates) = (Limiter::default(), rates([Some(100), None, None]));
        (0..1000).for_each(|_| push(&mut limiter, READS, OPERATION_BYTES + 512));
        assert_eq!(passed(&mut limiter, rates, Time(0), 2 * SECOND), [151, 0]);
        assert_eq!(passed(&mut limiter, rates, Time(0) + 60 * SECOND, Duration::ZERO), [51, 0]);
    }

    #[test]
    fn reads_and_writes_share_the_bytes_in_order_and_neither_waits_for_the_others_own_limit() {
        for (read_limit, expected) in [(None, 101), (Some(10), 21)] {
            let (mut limiter, rates) =
                (Limiter::default(), rates([read_limit, None, Some(51_200)]));
            (0..1000).for_each(|at| push(&mut limiter, at % 2, 512));
            let [reads, writes] = passed(&mut limiter, rates, Time(0), SECOND);
            assert!(reads.abs_diff(expected) <= 1 && reads + writes == 201, "{reads}, {writes}");
        }
    }

    #[test]
    fn a_limit_that_is_lowered_charges_nothing_for_what_the_higher_one_allowed() {
        let mut limiter = Limiter::default();
        (0..20_000).for_each(|_| push(&mut limiter, READS, 512));
        passed(&mut limiter, rates([Some(10_000), None, None]), Time(0), Duration::ZERO);
        assert_eq!(passed(&mut limiter, rates([Some(5), None, None]), Time(0), SECOND), [5, 0]);
        let causes = limiter.slowdowns(Time(0) + SECOND).into_iter().map(|it| it.cause);
        assert!(causes.eq([Cause::ReadLimit]));
    }
}
