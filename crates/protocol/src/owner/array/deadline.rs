//! How long an array command may take.
//!
//! A lost command looks like a slow one. Giving up on a command fences everything that was sent
//! with it, so under a fixed deadline an array that is always slower would complete nothing. The
//! deadline therefore doubles when it is missed, and comes down again once answers are prompt.
//!
//! Ceph's client repeats a lost request by itself, and giving up on one bans that client with all of
//! its disks. So there only a fence has this deadline, and the other commands have the longest.

use std::time::Duration;

use crate::{ArrayOp, Time, Volume};

/// A shorter setting would replace connections faster than a fence completes.
const SHORTEST: Duration = Duration::from_millis(100);
/// Bounds the wait for a command that is lost just after a long outage.
const LONGEST: Duration = Duration::from_secs(16 * 60);

pub struct Deadline {
    usual: Duration,
    current: Duration,
    /// Since when every answer has taken under a quarter of the current deadline. After a miss that
    /// counts from the next answer, because the pause before a login says nothing of the array.
    prompt_since: Option<Time>,
}

impl Deadline {
    pub fn new(usual: Duration) -> Self {
        let usual = usual.clamp(SHORTEST, LONGEST);
        Self { usual, current: usual, prompt_since: None }
    }

    /// Starts afresh if the setting has changed. Otherwise what it has learned of the array stays.
    pub fn set_usual(&mut self, usual: Duration) {
        let fresh = Self::new(usual);
        if fresh.usual != self.usual {
            *self = fresh;
        }
    }

    pub fn limit_for(&self, request: &ArrayOp, volume: &Volume) -> Duration {
        match volume.is_rbd_image() && !matches!(request, ArrayOp::Fence) {
            true => LONGEST,
            false => self.current,
        }
    }

    /// A command that was given `limit` is overdue. Those that were sent together are overdue
    /// together, and count as one miss. Prompt answers to other commands since then, such as writes
    /// while reads queue, do not undo the doubling.
    pub fn missed(&mut self, limit: Duration) {
        self.current = self.current.max(limit * 2).min(LONGEST);
        self.prompt_since = None;
    }

    pub fn met(&mut self, now: Time, took: Duration) {
        let since = *self.prompt_since.get_or_insert(now);
        if took > self.current / 4 {
            self.prompt_since = Some(now);
        } else if now - since >= self.usual {
            self.current = (self.current / 2).max(self.usual);
            self.prompt_since = Some(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USUAL: Duration = Duration::from_secs(15);

    /// Sends commands one after another that each need `latency`. Returns how many were overdue.
    fn misses(deadline: &mut Deadline, now: &mut Time, latency: Duration, count: u32) -> u32 {
        let mut misses = 0;
        for _ in 0..count {
            *now = *now + latency.min(deadline.current);
            if latency > deadline.current {
                deadline.missed(deadline.current);
                misses += 1;
            } else {
                deadline.met(*now, latency);
            }
        }
        misses
    }

    #[test]
    fn an_array_that_stays_slow_misses_only_its_first_deadlines() {
        let (mut deadline, mut now) = (Deadline::new(USUAL), Time(0));
        assert_eq!(misses(&mut deadline, &mut now, Duration::from_secs(100), 1000), 3);
    }

    #[test]
    fn prompt_answers_to_other_commands_do_not_keep_a_slow_one_from_finishing() {
        let (mut deadline, mut now) = (Deadline::new(USUAL), Time(0));
        for expected in [1, 2, 4, 8].map(|times| USUAL * times) {
            // The login comes after a long pause, and the slow command is sent straight after it.
            now = now + USUAL * 2;
            deadline.met(now, Duration::ZERO);
            let limit = deadline.current;
            assert_eq!(limit, expected);
            misses(&mut deadline, &mut now, Duration::from_secs(1), limit.as_secs() as u32);
            deadline.missed(limit);
        }
    }

    #[test]
    fn prompt_answers_bring_the_deadline_back() {
        let (mut deadline, mut now) = (Deadline::new(USUAL), Time(0));
        misses(&mut deadline, &mut now, Duration::MAX, 20);
        assert_eq!(deadline.current, LONGEST);
        misses(&mut deadline, &mut now, Duration::from_secs(1), 120);
        assert_eq!(deadline.current, USUAL);
    }
}
