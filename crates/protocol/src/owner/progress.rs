//! When the registry is told of a disk's progress: its stamp, its watermark and its commit point.
//!
//! Progress that nothing waits for is sent at the same moments by all of a host's disks, so that the
//! registry stores it in one write. A delay frees no log early, because holders go by the registry's watermark.

use std::time::Duration;

use tandem_log::Seq;

use super::{Owner, Phase};
use crate::fullness::Fullness;
use crate::{Entry, Stamp, Time};

/// How often a host with several disks sends their progress.
const BATCH_PERIOD: Duration = Duration::from_secs(1);
/// While space is short, a disk frees this part of the flash without waiting for the next batch.
const WORTH_FREEING_AT_ONCE: Fullness = Fullness(1);

/// How long a new entry may wait before it is sent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Leeway {
    None,
    NextBatch,
    /// It may wait to go with the disk's next commit point.
    Long,
}

/// What one claim's tasks wait for the registry to have, and when it is next told.
#[derive(Default)]
pub struct Reporting {
    wanted_watermark: Seq,
    wanted_stamp: Stamp,
    last_sent: Time,
    next_batch: Option<Time>,
}

impl Reporting {
    pub fn want_watermark(&mut self, watermark: Seq) {
        self.wanted_watermark = self.wanted_watermark.max(watermark);
    }

    pub fn want_stamp(&mut self, stamp: Stamp) {
        self.wanted_stamp = self.wanted_stamp.max(stamp);
    }

    /// When to send a new entry. A disk records a commit point at most once in `interval`.
    pub fn time_to_send(&mut self, now: Time, leeway: Leeway, interval: Duration) -> Time {
        let earliest = match leeway {
            Leeway::None => return now,
            Leeway::NextBatch => now,
            Leeway::Long => now.max(self.last_sent + 2 * interval),
        };
        let period = interval.min(BATCH_PERIOD).as_nanos().max(1) as u64;
        let batch = Time(earliest.0.next_multiple_of(period));
        *self.next_batch.insert(self.next_batch.map_or(batch, |it| it.min(batch)))
    }

    pub fn note_nothing_to_send(&mut self) {
        self.next_batch = None;
    }

    pub fn note_sent(&mut self, now: Time) {
        (self.last_sent, self.next_batch) = (now, None);
    }
}

impl Owner {
    /// How long the registry may be left without the stamp and the watermark of `next`. Any other change
    /// of the entry cannot wait.
    pub(super) fn leeway_for(&self, next: &Entry) -> Leeway {
        let known = self.entry();
        if *next == *known {
            return Leeway::Long;
        }
        let Entry { watermark, committed, stamp, counter, .. } = *next;
        let progressed = Entry { watermark, committed, stamp, counter, ..Entry::clone(&known) };
        let (reporting, conditions) = (self.stamping.reporting(), self.sweep_conditions());
        let is_awaited = *next != progressed
            || known.watermark < reporting.wanted_watermark
            || known.stamp < reporting.wanted_stamp
            || self.phase() != Phase::Serving
            || self.exposed.get()
            || self.write_path().check_write_back().is_err()
            || self.node.index_fullness() >= Fullness::SHORT;
        let freed_bytes = self.log_bytes_between(known.watermark, watermark);
        let frees_much =
            Fullness::of(freed_bytes, self.node.geometry.bytes()) >= WORTH_FREEING_AT_ONCE;
        match conditions.usage.pressure >= Fullness::SHORT {
            _ if is_awaited => Leeway::None,
            true if frees_much => Leeway::None,
            true => Leeway::NextBatch,
            false if frees_much => Leeway::NextBatch,
            false => Leeway::Long,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_secs(30);

    fn at(millis: u64) -> Time {
        Time(0) + Duration::from_millis(millis)
    }

    #[test]
    fn a_task_that_wakes_late_is_not_put_off_to_the_batch_after() {
        let mut reporting = Reporting::default();
        assert_eq!(reporting.time_to_send(at(1300), Leeway::NextBatch, INTERVAL), at(2000));
        assert_eq!(reporting.time_to_send(at(2001), Leeway::NextBatch, INTERVAL), at(2000));
        reporting.note_sent(at(2001));
        assert_eq!(reporting.time_to_send(at(2002), Leeway::NextBatch, INTERVAL), at(3000));
    }

    #[test]
    fn a_long_wait_ends_once_there_is_less_leeway() {
        let mut reporting = Reporting::default();
        assert_eq!(reporting.time_to_send(at(500), Leeway::Long, INTERVAL), at(60_000));
        assert_eq!(reporting.time_to_send(at(4500), Leeway::NextBatch, INTERVAL), at(5000));
        assert_eq!(reporting.time_to_send(at(4600), Leeway::None, INTERVAL), at(4600));
    }
}
