//! Who may use the array next, and when. It has no clock: time is an argument.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use crate::connection::ConnectionId;
use tandem_array::BudgetStats;

/// Urgent requests leave background ones an operation in this many, so that destage never starves.
const BACKGROUND_GETS_ONE_IN: u64 = 10;

/// A number of operations a second, shared out among waiting requests.
pub(crate) struct Budget<T> {
    iops: u64,
    /// How much unused budget is kept. An array overlaps as many operations as fit in its latency.
    burst: Duration,
    /// When everything granted so far is paid for. A request pays after it starts, so that a large
    /// one on an idle array takes one latency too.
    paid_at: Instant,
    urgent: FairQueue<T>,
    background: FairQueue<T>,
    /// Urgent operations granted while background ones waited.
    overtaken_ops: u64,
    stats: BudgetStats,
}

/// A request that waits.
pub(crate) struct Waiting<T> {
    pub item: T,
    pub ops: u64,
    pub arrived: Instant,
}

impl<T> Budget<T> {
    pub(crate) fn new(iops: u64, burst: Duration, now: Instant) -> Self {
        let (urgent, background) = (FairQueue::new(), FairQueue::new());
        let stats = BudgetStats::default();
        Self { iops, burst, paid_at: now, urgent, background, overtaken_ops: 0, stats }
    }

    pub(crate) fn push(&mut self, from: ConnectionId, urgent: bool, waiting: Waiting<T>) {
        if urgent { &mut self.urgent } else { &mut self.background }.push(from, waiting);
        self.stats.queued += 1;
    }

    /// When [`pop`](Self::pop) next has something.
    pub(crate) fn next_at(&self) -> Option<Instant> {
        (self.stats.queued > 0).then_some(self.paid_at)
    }

    /// The next request that may start, and when it could have. That may be before `now`, so that
    /// a late timer costs no throughput. A request that `is_void` is charged nothing.
    pub(crate) fn pop(&mut self, now: Instant, is_void: fn(&T) -> bool) -> Option<(T, Instant)> {
        if self.paid_at > now {
            return None;
        }
        let Waiting { item, ops, arrived } = self.choose()?;
        let start = self.paid_at.max(arrived);
        self.stats.queued -= 1;
        if !is_void(&item) {
            let price = Duration::from_nanos(ops * 1_000_000_000 / self.iops);
            let oldest_credit = arrived.checked_sub(self.burst).unwrap_or(arrived);
            self.paid_at = self.paid_at.max(oldest_credit) + price;
            self.stats.requests += 1;
            self.stats.ops += ops;
            self.stats.busy += price;
        }
        Some((item, start))
    }

    fn choose(&mut self) -> Option<Waiting<T>> {
        let Some(background_ops) = self.background.first_ops() else { return self.urgent.pop() };
        if self.overtaken_ops < background_ops * (BACKGROUND_GETS_ONE_IN - 1)
            && let Some(waiting) = self.urgent.pop()
        {
            self.overtaken_ops += waiting.ops;
            return Some(waiting);
        }
        self.overtaken_ops = 0;
        self.background.pop()
    }

    pub(crate) fn stats(&self) -> BudgetStats {
        self.stats
    }
}

/// Start-time fair queueing: each connection gets as many operations as any other that wants them,
/// whatever the size and number of its requests.
struct FairQueue<T> {
    /// By turn, then by arrival.
    waiting: BTreeMap<(u64, u64), Waiting<T>>,
    next_turns: HashMap<ConnectionId, u64>,
    turn: u64,
    arrivals: u64,
}

impl<T> FairQueue<T> {
    fn new() -> Self {
        Self { waiting: BTreeMap::new(), next_turns: HashMap::new(), turn: 0, arrivals: 0 }
    }

    fn push(&mut self, from: ConnectionId, waiting: Waiting<T>) {
        if !self.next_turns.contains_key(&from) {
            self.next_turns.retain(|_, next| *next > self.turn);
        }
        let next = self.next_turns.entry(from).or_default();
        let turn = self.turn.max(*next);
        *next = turn + waiting.ops;
        self.arrivals += 1;
        self.waiting.insert((turn, self.arrivals), waiting);
    }

    fn first_ops(&self) -> Option<u64> {
        self.waiting.first_key_value().map(|(_, waiting)| waiting.ops)
    }

    fn pop(&mut self) -> Option<Waiting<T>> {
        let ((turn, _), waiting) = self.waiting.pop_first()?;
        self.turn = turn;
        if self.waiting.is_empty() {
            // What a connection used while nobody else waited is not held against it.
            self.next_turns.clear();
        }
        Some(waiting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const LATENCY: Duration = Duration::from_millis(4);

    /// Operations granted to each of `flows` (urgent, ops a request) when all queue without limit.
    fn shares(iops: u64, span: Duration, flows: &[(bool, u64)]) -> Vec<u64> {
        let arrived = Instant::now();
        let mut budget = Budget::new(iops, LATENCY, arrived);
        for (item, &(urgent, ops)) in flows.iter().enumerate() {
            for _ in 0..2 * iops * span.as_secs() {
                budget.push(ConnectionId(item as u64), urgent, Waiting { item, ops, arrived });
            }
        }
        let mut shares = vec![0; flows.len()];
        while let Some((flow, _)) = budget.pop(arrived + span, |_| false) {
            shares[flow] += flows[flow].1;
        }
        shares
    }

    fn assert_near(shares: &[u64], expected: &[u64]) {
        let near = |(got, want): (&u64, &u64)| got.abs_diff(*want) * 50 <= *want;
        assert!(shares.iter().zip(expected).all(near), "{shares:?} is not {expected:?}");
    }

    #[test]
    fn a_backlog_is_served_at_the_budget() {
        assert_near(&shares(20, 10 * SECOND, &[(false, 1)]), &[200]);
        assert_near(&shares(150_000, SECOND, &[(false, 1)]), &[150_000]);
    }

    #[test]
    fn large_requests_win_no_larger_share() {
        assert_near(&shares(10_000, SECOND, &[(false, 16), (false, 1)]), &[5000, 5000]);
    }

    #[test]
    fn urgent_requests_go_first_but_starve_nobody() {
        assert_near(&shares(10_000, SECOND, &[(false, 4), (true, 1)]), &[1000, 9000]);
    }

    #[test]
    fn idle_time_is_not_saved_up() {
        let start = Instant::now();
        let mut budget = Budget::new(1000, LATENCY, start);
        let arrived = start + 60 * SECOND;
        for _ in 0..100 {
            budget.push(ConnectionId(0), false, Waiting { item: (), ops: 1, arrived });
        }
        assert_eq!(std::iter::from_fn(|| budget.pop(arrived, |()| false)).count(), 5);
    }

    #[test]
    fn void_requests_cost_nothing() {
        let arrived = Instant::now();
        let mut budget = Budget::new(1, LATENCY, arrived);
        for _ in 0..100 {
            budget.push(ConnectionId(0), false, Waiting { item: (), ops: 1, arrived });
        }
        assert_eq!(std::iter::from_fn(|| budget.pop(arrived, |()| true)).count(), 100);
    }
}
