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
/// Twice what a host sends on average. When all its guests begin to write at once, some disks wait for a later batch.
const DISKS_IN_A_BATCH: u32 = 8;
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

/// The latest batch that any of a host's disks has joined.
#[derive(Default)]
pub struct Batch {
    at: Time,
    disks: u32,
}

impl Batch {
    fn join(&mut self, at: Time) -> bool {
        if at > self.at {
            *self = Self { at, disks: 0 };
        }
        self.disks += 1;
        self.disks <= DISKS_IN_A_BATCH
    }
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
    pub fn time_to_send(
        &mut self,
        now: Time,
        leeway: Leeway,
        interval: Duration,
        batch: &mut Batch,
    ) -> Time {
        let earliest = match leeway {
            Leeway::None => return now,
            Leeway::NextBatch => now,
            Leeway::Long => now.max(self.last_sent + 2 * interval),
        };
        let period = interval.min(BATCH_PERIOD).as_nanos().max(1) as u64;
        let first = Time(earliest.0.next_multiple_of(period));
        let due = self.next_batch.map_or(first, |it| it.min(first));
        let is_full = due <= now && !batch.join(due);
        *self.next_batch.insert(if is_full {
            Time((now.0 + 1).next_multiple_of(period))
        } else {
            due
        })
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
            || known.mark() < reporting.wanted_stamp
            || self.phase() != Phase::Serving
            || self.exposed.get()
            || self.frees_a_holder(next)
            || self.underprotected().first().is_some_and(|seqs| seqs.start < watermark)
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

    /// Whether the watermark of `next` is past all records of some holder outside the write set.
    fn frees_a_holder(&self, next: &Entry) -> bool {
        next.holders.iter().any(|holder| {
            let has_above = |at| self.replica_map.borrow().may_have_above(holder.host, at);
            next.write_set.iter().all(|member| member.host != holder.host)
                && has_above(self.watermark())
                && !has_above(next.watermark)
        })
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
        let (mut reporting, batch) = (Reporting::default(), &mut Batch::default());
        assert_eq!(reporting.time_to_send(at(1300), Leeway::NextBatch, INTERVAL, batch), at(2000));
        assert_eq!(reporting.time_to_send(at(2001), Leeway::NextBatch, INTERVAL, batch), at(2000));
        reporting.note_sent(at(2001));
        assert_eq!(reporting.time_to_send(at(2002), Leeway::NextBatch, INTERVAL, batch), at(3000));
    }

    #[test]
    fn a_long_wait_ends_once_there_is_less_leeway() {
        let (mut reporting, batch) = (Reporting::default(), &mut Batch::default());
        assert_eq!(reporting.time_to_send(at(500), Leeway::Long, INTERVAL, batch), at(60_000));
        assert_eq!(reporting.time_to_send(at(4500), Leeway::NextBatch, INTERVAL, batch), at(5000));
        assert_eq!(reporting.time_to_send(at(4600), Leeway::None, INTERVAL, batch), at(4600));
    }

    #[test]
    fn disks_that_find_a_batch_full_wait_for_the_next() {
        let batch = &mut Batch::default();
        let due =
            |_| Reporting::default().time_to_send(at(1000), Leeway::NextBatch, INTERVAL, batch);
        assert!((0..10).map(due).eq([at(1000); 8].into_iter().chain([at(2000); 2])));
    }
}
