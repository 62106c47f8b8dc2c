//! Puts a disk's records back in order when they have come by different links.
//!
//! A mirror takes records in any order, but each gap splits its copy of the log, which costs memory for as
//! long as it keeps that. Waiting costs a write nothing, since its record cannot commit before the earlier ones.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use tandem_log::record::Header;
use tandem_log::{DiskId, Seq};
use tandem_protocol::Time;

/// The earlier records may have been lost, or never have been meant for this host.
const LONGEST_HOLD: Duration = Duration::from_micros(300);
/// Nothing says when a disk has gone, so with more than this all are forgotten.
const MOST_DISKS: usize = 16 << 10;
/// With this many held, the oldest goes at once.
const MOST_HELD: usize = 256;

pub struct LogOrder<T> {
    /// The end of each disk's furthest record that has been passed on.
    reached: HashMap<DiskId, Seq>,
    /// Oldest first, each with the end of its wait.
    held: VecDeque<(Header, Time, T)>,
    /// A record has been passed on since the held ones were last looked at.
    has_advanced: bool,
}

impl<T> Default for LogOrder<T> {
    fn default() -> Self {
        Self { reached: HashMap::default(), held: VecDeque::new(), has_advanced: false }
    }
}

/// What had committed when a record was made is no longer on its way.
fn follows(header: &Header, reached: Seq) -> bool {
    header.meta.seqs.start <= reached.max(header.committed)
}

impl<T> LogOrder<T> {
    /// Whether earlier records may be on their way. If not, this one counts as passed on.
    pub fn is_early(&mut self, header: &Header) -> bool {
        if self.reached.len() > MOST_DISKS {
            self.reached.clear();
        }
        let reached = self.reached.entry(header.disk).or_default();
        if !follows(header, *reached) {
            return true;
        }
        *reached = header.meta.seqs.end.max(*reached);
        self.has_advanced = true;
        false
    }

    pub fn hold(&mut self, header: Header, item: T, now: Time) {
        self.held.push_back((header, now + LONGEST_HOLD, item));
    }

    /// A held record whose turn has come, or that has waited long enough.
    pub fn next_ready(&mut self, now: Time) -> Option<T> {
        let is_overdue = self.deadline()? <= now || self.held.len() > MOST_HELD;
        let reached = |disk| self.reached.get(disk).copied().unwrap_or_default();
        let in_turn = || self.held.iter().position(|(it, ..)| follows(it, reached(&it.disk)));
        let place = self.has_advanced.then(in_turn).flatten().or(is_overdue.then_some(0));
        self.has_advanced = place.is_some();
        let (header, _, item) = self.held.remove(place?)?;
        let reached = self.reached.entry(header.disk).or_default();
        *reached = header.meta.seqs.end.max(*reached);
        Some(item)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.held.front().map(|(_, until, _)| *until)
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::record::{Kind, RecordMeta};
    use tandem_log::{Epoch, Sector};

    use super::*;

    /// Offers records of one sector each, as disk, position and commit point. Returns those that pass.
    fn offer(order: &mut LogOrder<u64>, records: &[(u64, u64, u64)], now: Time) -> Vec<u64> {
        let mut passed = Vec::new();
        for &(disk, seq, committed) in records {
            let meta = RecordMeta::new(Seq(seq), Kind::Zero, Sector(0)..Sector(1), 512);
            let (disk, committed) = (DiskId(disk), Seq(committed));
            let header = Header { disk, epoch: Epoch(1), committed, meta };
            match order.is_early(&header) {
                true => order.hold(header, seq, now),
                false => passed.push(seq),
            }
            passed.extend(std::iter::from_fn(|| order.next_ready(now)));
        }
        passed
    }

    #[test]
    fn a_record_waits_for_earlier_ones_of_its_own_disk_alone() {
        let records = [(1, 13, 10), (1, 11, 10), (2, 50, 50), (1, 10, 10), (1, 12, 10)];
        assert_eq!(offer(&mut LogOrder::default(), &records, Time(0)), [50, 10, 11, 12, 13]);
    }

    #[test]
    fn neither_a_repeat_nor_a_record_behind_committed_ones_waits() {
        let records = [(1, 10, 10), (1, 90, 90), (1, 10, 10), (1, 91, 10)];
        assert_eq!(offer(&mut LogOrder::default(), &records, Time(0)), [10, 90, 10, 91]);
    }

    #[test]
    fn records_behind_a_lost_one_wait_only_once() {
        let mut order = LogOrder::default();
        assert_eq!(offer(&mut order, &[(1, 11, 10)], Time(0)), [0u64; 0]);
        let due = order.deadline().unwrap();
        assert_eq!(offer(&mut order, &[(1, 12, 10), (1, 13, 10)], due), [11, 12, 13]);
        assert_eq!(order.deadline(), None);
    }

    #[test]
    fn a_peer_that_skips_positions_takes_a_bounded_amount_of_memory() {
        let (mut order, disks) = (LogOrder::default(), 0..2 * MOST_DISKS as u64);
        let passed = offer(&mut order, &Vec::from_iter(disks.map(|it| (it, 1, 0))), Time(0));
        assert_eq!(passed.len(), 2 * MOST_DISKS - MOST_HELD);
        assert!(order.reached.len() <= MOST_DISKS + 2);
    }
}
