//! What a shard's thread has spent its time on.
//!
//! It keeps running totals and no history, so what the thread did during a write of any length is
//! the difference between two copies of them.

use std::collections::VecDeque;
use std::time::Duration;

use tandem_protocol::Time;

use super::Work;

/// A step that took this long may have lost its core. Asking the kernel takes a system call.
const SUSPECT_STEP: Duration = Duration::from_micros(30);
/// The kernel is asked at least this often, so that small losses do not add up in one step.
const CHECK_EVERY: Duration = Duration::from_millis(1);
/// How many looks at the guests are remembered for the requests that still wait in a front end.
const LOOKS: usize = 8192;

/// Nanoseconds of each kind of [`Work`].
pub type Spent = [u64; Work::COUNT];

/// One look at the guests' rings and sockets. What it found arrived between `since` and `at`.
#[derive(Clone, Copy)]
pub struct Look {
    pub at: Time,
    /// The look before, or the end of a sleep, which a request would have cut short.
    pub since: Time,
    /// The totals at `since`.
    pub spent: Spent,
}

pub struct Timeline {
    spent: Spent,
    until: Time,
    /// When a request could last have been noticed, and the totals then.
    watched: (Time, Spent),
    looks: VecDeque<Look>,
    /// Reads how long this thread has been on a core.
    thread_time: fn() -> Duration,
    checked: (Time, Duration),
}

impl Timeline {
    pub fn new(now: Time, thread_time: fn() -> Duration) -> Self {
        let (spent, looks) = (Spent::default(), VecDeque::with_capacity(LOOKS));
        let checked = (now, thread_time());
        Self { spent, until: now, watched: (now, spent), looks, thread_time, checked }
    }

    pub fn spent(&self) -> &Spent {
        &self.spent
    }

    /// The time since the last call went to `work`, but for any in which the thread had no core.
    pub fn did(&mut self, work: Work, now: Time) {
        let step = now - std::mem::replace(&mut self.until, now);
        let mut lost = Duration::ZERO;
        if work == Work::Asleep || step >= SUSPECT_STEP || now - self.checked.0 >= CHECK_EVERY {
            let (then, ran) = std::mem::replace(&mut self.checked, (now, (self.thread_time)()));
            if work != Work::Asleep && step >= SUSPECT_STEP {
                lost = (now - then).saturating_sub(self.checked.1 - ran).min(step);
            }
        }
        self.spent[Work::Descheduled as usize] += lost.as_nanos() as u64;
        self.spent[work as usize] += (step - lost).as_nanos() as u64;
        if work == Work::Asleep {
            self.watched = (now, self.spent);
        }
    }

    pub fn look(&mut self, now: Time) {
        let (since, spent) = std::mem::replace(&mut self.watched, (now, self.spent));
        if self.looks.len() == LOOKS {
            self.looks.pop_front();
        }
        self.looks.push_back(Look { at: now, since, spent });
    }

    /// The last look found nothing, so no write will ask for it.
    pub fn forget_look(&mut self) {
        self.looks.pop_back();
    }

    /// The look made at `at`. If that is forgotten, the totals are the oldest that are known.
    pub fn look_at(&self, at: Time) -> Look {
        match self.looks.get(self.looks.partition_point(|look| look.at < at)) {
            Some(look) if look.at == at => *look,
            later => Look { at, since: at, spent: later.map_or(self.spent, |look| look.spent) },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    thread_local!(static RAN_MICROS: Cell<u64> = const { Cell::new(0) });

    fn micros(count: u64) -> Time {
        Time(count * 1000)
    }

    fn timeline() -> Timeline {
        Timeline::new(Time(0), || Duration::from_micros(RAN_MICROS.get()))
    }

    #[test]
    fn the_part_of_a_long_step_without_a_core_is_descheduled_and_a_sleep_is_not() {
        let mut timeline = timeline();
        timeline.did(Work::Asleep, micros(5000));
        RAN_MICROS.set(100);
        timeline.did(Work::Background, micros(5400));
        let spent = [Work::Asleep, Work::Background, Work::Descheduled]
            .map(|work| timeline.spent()[work as usize] / 1000);
        assert_eq!(spent, [5000, 100, 300]);
    }

    #[test]
    fn a_request_may_have_waited_since_the_look_before_but_not_through_a_sleep() {
        let mut timeline = timeline();
        timeline.look(micros(10));
        timeline.forget_look();
        timeline.look(micros(25));
        timeline.did(Work::Asleep, micros(900));
        timeline.look(micros(902));
        let since = [25, 902].map(|at| timeline.look_at(micros(at)).since);
        assert_eq!(since, [micros(10), micros(900)]);
    }

    #[test]
    fn only_so_many_looks_are_remembered() {
        let mut timeline = timeline();
        (1..=2 * LOOKS as u64).for_each(|at| timeline.look(micros(at)));
        assert_eq!((timeline.looks.len(), timeline.look_at(micros(5)).since), (LOOKS, micros(5)));
    }
}
