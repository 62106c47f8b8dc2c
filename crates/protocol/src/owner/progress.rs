//! When the registry is told of a disk's progress: its stamp, its watermark and its commit point.
//!
//! Unless a command, a journal or a slowed guest waits for it, progress is sent only in the host's turns, each of which the
//! registry stores in one write. A delay frees no log early, because holders go by the registry's watermark.

use std::time::Duration;

use tandem_log::Seq;

use super::{Owner, Phase};
use crate::fullness::Fullness;
use crate::{Entry, Stamp, Time};

/// Progress that can wait gathers for this long, on a host with several disks.
const BATCH_PERIOD: Duration = Duration::from_secs(1);
/// A host's turns are at least this far apart, whatever its guests do.
const BETWEEN_TURNS: Duration = Duration::from_millis(600);
/// A disk that comes this late still gets into a turn's write, since the driver waits a little longer.
const TURN_LASTS: Duration = Duration::from_millis(10);
/// When more disks have news at once, the rest get later turns.
const DISKS_IN_A_TURN: u32 = 32;
/// A disk that can free this part of the flash does not wait for its next commit point.
const WORTH_FREEING_AT_ONCE: Fullness = Fullness(1);

/// How long a new entry may wait before it is sent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Leeway {
    None,
    /// It goes at once if the host has had no turn lately, and otherwise in the next.
    NextTurn,
    NextBatch,
    /// It may wait to go with the disk's next commit point.
    Long,
}

/// The latest turn that any of a host's disks has been given.
#[derive(Default)]
pub struct Turns {
    at: Option<Time>,
    disks: u32,
}

impl Turns {
    /// Returns the time of the first turn with room.
    fn join(&mut self, now: Time) -> Time {
        let open = self.at.filter(|at| now <= *at + TURN_LASTS && self.disks < DISKS_IN_A_TURN);
        let at = open.unwrap_or_else(|| self.at.map_or(now, |last| now.max(last + BETWEEN_TURNS)));
        *self = Self { at: Some(at), disks: open.map_or(0, |_| self.disks) + 1 };
        at
    }
}

/// What one claim's tasks wait for the registry to have, and when it is next told.
#[derive(Default)]
pub struct Reporting {
    wanted_watermark: Seq,
    wanted_stamp: Stamp,
    last_sent: Time,
    next_batch: Option<Time>,
    turn: Option<Time>,
    /// Another host has heard the counter of the last write that is in no log.
    has_a_peer_the_counter: bool,
    /// The stamp that vouches for the last such write.
    stamp_of_unlogged: Stamp,
}

impl Reporting {
    pub fn want_watermark(&mut self, watermark: Seq) {
        self.wanted_watermark = self.wanted_watermark.max(watermark);
    }

    pub fn want_stamp(&mut self, stamp: Stamp) {
        self.wanted_stamp = self.wanted_stamp.max(stamp);
    }

    pub fn note_counter(&mut self, has_a_peer_heard: bool) {
        self.has_a_peer_the_counter = has_a_peer_heard;
    }

    /// A stamp vouches for writes that are in no log. It can wait for a turn only if a peer has their
    /// counter, and so could show a roll-back should this host be lost.
    pub fn note_stamp_of_unlogged(&mut self, stamp: Stamp) {
        self.stamp_of_unlogged = self.stamp_of_unlogged.max(stamp);
        if !self.has_a_peer_the_counter {
            self.want_stamp(stamp);
        }
    }

    /// When to send a new entry. A disk records a commit point at most once in `interval`.
    pub fn time_to_send(
        &mut self,
        now: Time,
        leeway: Leeway,
        interval: Duration,
        turns: &mut Turns,
    ) -> Time {
        let period = interval.min(BATCH_PERIOD).as_nanos().max(1) as u64;
        let batch_after = |time: Time| Time(time.0.next_multiple_of(period));
        let first = match leeway {
            Leeway::None => return now,
            Leeway::NextTurn => now,
            Leeway::NextBatch => batch_after(now),
            Leeway::Long => batch_after(now.max(self.last_sent + 2 * interval)),
        };
        let due = *self.next_batch.insert(self.next_batch.map_or(first, |it| it.min(first)));
        if now < due {
            return due;
        }
        *self.turn.get_or_insert_with(|| turns.join(now))
    }

    pub fn note_nothing_to_send(&mut self) {
        (self.next_batch, self.turn) = (None, None);
    }

    pub fn note_sent(&mut self, now: Time) {
        self.last_sent = now;
        self.note_nothing_to_send();
    }
}

impl Owner {
    /// How long the registry may be left without the stamp and the watermark of `next`, or may keep
    /// holders that are no longer needed. Any other change of the entry cannot wait.
    pub(super) fn leeway_for(&self, next: &Entry) -> Leeway {
        let known = self.entry();
        if *next == *known {
            return Leeway::Long;
        }
        let Entry { watermark, committed, stamp, counter, .. } = *next;
        let mut progressed = Entry { watermark, committed, stamp, counter, ..Entry::clone(&known) };
        progressed.holders.retain(|holder| next.holders.contains(holder));
        let (reporting, conditions) =
            (self.volume.reporting(), self.destager.sweep_conditions(self));
        let is_wanted = known.watermark < reporting.wanted_watermark;
        // Nobody waits for a caretaker that drains the disk of a host which is away.
        let is_unattended = known.attachment.is_some_and(|it| it.host != self.node().me.host)
            && known.migration.is_none();
        let is_awaited = *next != progressed
            || (!is_unattended && (is_wanted || known.mark() < reporting.wanted_stamp))
            || self.phase() != Phase::Serving;
        let is_pressing = is_wanted
            || next.holders != known.holders
            || known.mark() < reporting.wanted_stamp.max(reporting.stamp_of_unlogged)
            || self.protection.is_exposed()
            || self.frees_a_holder(next)
            || self.underprotected().first().is_some_and(|seqs| seqs.start < watermark)
            || self.write_path().check_write_back().is_err()
            || self.node().index_fullness() >= Fullness::SHORT;
        let freed_bytes = self.log_bytes_between(known.watermark, watermark);
        let frees_much =
            Fullness::of(freed_bytes, self.node().geometry.bytes()) >= WORTH_FREEING_AT_ONCE;
        let pressure = conditions.usage.pressure;
        match pressure >= Fullness::SHORT {
            _ if is_awaited => Leeway::None,
            // Writers wait for this space. It is gigabytes of real flash, so no array frees it often.
            true if frees_much && pressure >= Fullness::NEARLY_SLOW => Leeway::None,
            _ if is_pressing => Leeway::NextTurn,
            true if frees_much => Leeway::NextTurn,
            true => Leeway::NextBatch,
            false if frees_much => Leeway::NextBatch,
            false => Leeway::Long,
        }
    }

    /// Whether the watermark of `next` is past all records of some holder outside the write set.
    fn frees_a_holder(&self, next: &Entry) -> bool {
        next.holders.iter().any(|holder| {
            let has_above = |at| self.protection.replica_map().may_have_above(holder.host, at);
            next.write_set.iter().all(|member| member.host != holder.host)
                && has_above(self.watermark())
                && !has_above(next.watermark)
        })
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::Epoch;

    use super::*;

    const INTERVAL: Duration = Duration::from_secs(30);

    fn at(millis: u64) -> Time {
        Time(0) + Duration::from_millis(millis)
    }

    #[test]
    fn a_task_that_wakes_late_is_not_put_off_to_the_batch_after() {
        let (mut reporting, turns) = (Reporting::default(), &mut Turns::default());
        assert_eq!(reporting.time_to_send(at(1300), Leeway::NextBatch, INTERVAL, turns), at(2000));
        assert_eq!(reporting.time_to_send(at(2001), Leeway::NextBatch, INTERVAL, turns), at(2001));
        reporting.note_sent(at(2001));
        assert_eq!(reporting.time_to_send(at(2002), Leeway::NextBatch, INTERVAL, turns), at(3000));
    }

    #[test]
    fn a_long_wait_ends_once_there_is_less_leeway() {
        let (mut reporting, turns) = (Reporting::default(), &mut Turns::default());
        assert_eq!(reporting.time_to_send(at(500), Leeway::Long, INTERVAL, turns), at(60_000));
        assert_eq!(reporting.time_to_send(at(4500), Leeway::NextBatch, INTERVAL, turns), at(5000));
        assert_eq!(reporting.time_to_send(at(4600), Leeway::None, INTERVAL, turns), at(4600));
    }

    #[test]
    fn disks_that_find_a_turn_full_or_over_wait_for_the_next() {
        let turns = &mut Turns::default();
        let mut due =
            |ms| Reporting::default().time_to_send(at(ms), Leeway::NextTurn, INTERVAL, turns);
        assert_eq!([1000, 1005, 1100, 1500].map(&mut due), [1000, 1000, 1600, 1600].map(at));
        let crowd = (0..34).map(|_| due(5000));
        assert!(crowd.eq([at(5000); 32].into_iter().chain([at(5600); 2])));
    }

    #[test]
    fn the_stamp_of_a_write_whose_counter_no_peer_has_heard_waits_for_no_turn() {
        for has_heard in [true, false] {
            let (mut reporting, stamp) = (Reporting::default(), Stamp::first_of(Epoch(1)));
            reporting.note_counter(has_heard);
            reporting.note_stamp_of_unlogged(stamp);
            assert_eq!(reporting.wanted_stamp == stamp, !has_heard);
        }
    }
}
