//! When a commit point that has stopped moving is worth a swap of the entry.
//!
//! Each record carries the commit point of its time, so only the last records have no witness. If
//! their last copy rots, a takeover cannot tell that they existed, unless the entry says so. The same
//! swap calls the disk idle: see [`crate::Entry::idle_at`].

use std::time::Duration;

use tandem_log::Seq;

use crate::Time;

const STILL_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Standstill {
    committed: Seq,
    since: Time,
    /// When one was last recorded for that reason.
    recorded_at: Option<Time>,
}

impl Standstill {
    /// Whether to record the commit point now, if that `is_news`. It is done at most once in `interval`.
    pub fn is_due(&mut self, now: Time, committed: Seq, is_news: bool, interval: Duration) -> bool {
        if committed != self.committed {
            (self.committed, self.since) = (committed, now);
        }
        is_news
            && now - self.since >= STILL_FOR
            && self.recorded_at.is_none_or(|at| now - at >= interval)
    }

    pub fn note_recorded(&mut self, now: Time) {
        self.recorded_at = Some(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_commit_point_that_stands_still_is_recorded_and_not_too_often() {
        let (mut standstill, interval) = (Standstill::default(), Duration::from_secs(10));
        let at = |second| Time(0) + Duration::from_secs(second);
        assert!((1..=20).all(|second| !standstill.is_due(at(second), Seq(second), true, interval)));
        assert!(standstill.is_due(at(22), Seq(20), true, interval));
        standstill.note_recorded(at(22));
        assert!(!standstill.is_due(at(23), Seq(21), true, interval));
        assert!(!standstill.is_due(at(31), Seq(21), true, interval));
        assert!(standstill.is_due(at(32), Seq(21), true, interval));
        assert!(!standstill.is_due(at(99), Seq(21), false, interval));
    }
}
