//! How recently an owner is known to have been the owner, and when it must ask again.
//!
//! Every request that can earn a lease gets a number, higher than all before it. A read takes a
//! [`Moment`] from the same counter, and only the answer to a higher number covers it. The counter keeps
//! up with the clock, so that an echoed number also gives a round trip. But it rises even if the clock
//! stands still.

use std::time::Duration;

use crate::Time;

/// How long reads leave it to a write's acknowledgement to cover them. A drive takes about this long
/// to give their data, and a mirror whose own drive is slow must not hold them up.
const PATIENCE: Duration = Duration::from_micros(80);

/// A point among an owner's requests. The answer to any later request covers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(Time);

#[derive(Default)]
pub struct Proof {
    last_number: Time,
    /// No successor had served when the request with this number was sent. That stays true for good.
    proven: Time,
    wanted: Option<Moment>,
    /// The number of the last request that was sent only for a lease.
    last_renewal: Time,
    /// A moment that has been left to the writes in flight, and until when.
    left_to_writes: Option<(Moment, Time)>,
}

/// What an owner should do for the reads that wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// None waits.
    Rest,
    Ask,
    WaitUntil(Time),
    /// Those who were asked are late.
    AskOthers,
}

impl Proof {
    /// The number for a request that is about to be sent.
    pub fn next_number(&mut self, now: Time) -> Time {
        self.last_number = now.max(Time(self.last_number.0 + 1));
        self.last_number
    }

    /// The same for a request that carries no record.
    pub fn next_renewal(&mut self, now: Time) -> Time {
        self.last_renewal = self.next_number(now);
        self.last_renewal
    }

    /// Whether an echoed number can be one of this owner's.
    pub fn has_given(&self, number: Time) -> bool {
        number <= self.last_number
    }

    /// A moment that no request sent so far covers.
    pub fn moment(&self) -> Moment {
        Moment(self.last_number)
    }

    pub fn want(&mut self, moment: Moment) {
        self.wanted = self.wanted.max(Some(moment));
    }

    pub fn covers(&self, moment: Moment) -> bool {
        moment.0 < self.proven
    }

    /// Enough members have answered the request with this number, or the array has. Returns whether
    /// that is news.
    pub fn prove(&mut self, number: Time) -> bool {
        let is_news = number > self.proven;
        self.proven = self.proven.max(number);
        is_news
    }

    /// A disk has one renewal in flight at most, and sends none while a mirror is about to acknowledge
    /// a write. So the busier the disk, the fewer renewals it sends for each read.
    pub fn next_step(&mut self, now: Time, awaits_mirror: bool, late_after: Duration) -> Step {
        let Some(wanted) = self.wanted.filter(|it| !self.covers(*it)) else { return Step::Rest };
        if self.last_renewal > self.proven {
            let late_at = self.last_renewal + late_after;
            return if now < late_at { Step::WaitUntil(late_at) } else { Step::AskOthers };
        }
        let left = self.left_to_writes.filter(|(moment, _)| !self.covers(*moment));
        let (_, until) = *self.left_to_writes.insert(left.unwrap_or((wanted, now + PATIENCE)));
        if awaits_mirror && now < until { Step::WaitUntil(until) } else { Step::Ask }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Time = Time(1_000_000_000);
    const LATE: Duration = Duration::from_micros(500);

    fn read(proof: &mut Proof) -> Moment {
        proof.want(proof.moment());
        proof.moment()
    }

    #[test]
    fn only_a_later_request_covers_a_read_although_the_clock_stands_still() {
        let mut proof = Proof::default();
        let (before, moment, after) =
            (proof.next_number(NOW), read(&mut proof), proof.next_number(NOW));
        assert!(proof.prove(before) && !proof.covers(moment));
        assert!(proof.prove(after) && proof.covers(moment));
        assert!(!proof.prove(before) && proof.covers(moment) && !proof.covers(proof.moment()));
        assert!(!proof.has_given(Time(after.0 + 1)));
    }

    #[test]
    fn reads_share_a_renewal_and_others_are_asked_when_it_is_late() {
        let mut proof = Proof::default();
        assert_eq!(proof.next_step(NOW, false, LATE), Step::Rest);
        read(&mut proof);
        assert_eq!(proof.next_step(NOW, false, LATE), Step::Ask);
        let renewal = proof.next_renewal(NOW);
        read(&mut proof);
        assert_eq!(proof.next_step(NOW, false, LATE), Step::WaitUntil(NOW + LATE));
        assert_eq!(proof.next_step(NOW + LATE, false, LATE), Step::AskOthers);
        proof.prove(renewal);
        assert_eq!(proof.next_step(NOW + LATE, false, LATE), Step::Ask);
    }

    #[test]
    fn later_reads_do_not_lengthen_the_wait_for_a_writes_acknowledgement() {
        let mut proof = Proof::default();
        for now in [NOW, NOW + PATIENCE / 2] {
            proof.next_number(now);
            read(&mut proof);
            assert_eq!(proof.next_step(now, true, LATE), Step::WaitUntil(NOW + PATIENCE));
        }
        assert_eq!(proof.next_step(NOW + PATIENCE, true, LATE), Step::Ask);
    }
}
