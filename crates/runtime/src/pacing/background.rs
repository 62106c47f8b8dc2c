//! When background work gets the thread: destage, repair, takeover, the scrub.
//!
//! A request that arrives during a background step waits for it. So background work prefers the gaps
//! between requests. But it earns a share of the time that it is kept waiting, so however busy the
//! guests are, it is sure of a quarter of the thread.

use std::time::Duration;

use tandem_protocol::Time;

/// After this long without a sign of a guest, no write is waiting for its mirror.
const GAP: Duration = Duration::from_micros(100);
/// Background work earns one part of time for this many parts that others take.
const OTHERS_PARTS: u32 = 3;
/// It takes what it has earned once that is this much. Most surges end sooner.
const WORTH_TAKING: Duration = Duration::from_micros(500);
const MOST_OWED: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct BackgroundShare {
    last_turn: Time,
    owed: Duration,
    /// It is taking what it is owed, a slice in each turn.
    collecting: bool,
}

impl BackgroundShare {
    /// If background work should go in this turn, for how long: always at least one step. `quiet` is
    /// the time since the last sign of a guest, or `None` if the thread sleeps rather than wait.
    ///
    /// The slice is in proportion to the turn before it. So it is one step while turns are short, and
    /// a quarter of the time when the thread is saturated.
    pub fn slice(&mut self, now: Time, quiet: Option<Duration>) -> Option<Duration> {
        let earned =
            ((now - std::mem::replace(&mut self.last_turn, now)) / OTHERS_PARTS).min(MOST_OWED);
        if quiet.is_none_or(|quiet| quiet >= GAP) {
            self.owed = Duration::ZERO;
            return Some(Duration::ZERO);
        }
        self.owed = (self.owed + earned).min(MOST_OWED);
        self.collecting |= self.owed >= WORTH_TAKING;
        self.collecting.then_some(earned)
    }

    /// The turn has gone to small requests alone. That earns nothing, since `Precedence` bounds it.
    pub fn pass(&mut self, now: Time) {
        self.last_turn = now;
    }

    /// The slice has ended. Time is not saved up while there is nothing to do.
    pub fn end_slice(&mut self, now: Time, has_more: bool) {
        let used = now - std::mem::replace(&mut self.last_turn, now);
        self.owed = if has_more { self.owed.saturating_sub(used) } else { Duration::ZERO };
        self.collecting &= !self.owed.is_zero();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_micros(10);

    /// Background work's share of a second in which guests never pause, and its longest slice.
    fn beside_turns_of(turn: Duration) -> (f64, Duration) {
        let (mut share, mut now) = (BackgroundShare::default(), Time(0));
        let (mut given, mut longest) = (Duration::ZERO, Duration::ZERO);
        while now - Time(0) < Duration::from_secs(1) {
            now = now + turn;
            if let Some(slice) = share.slice(now, Some(Duration::ZERO)) {
                let used = STEP * (slice.div_duration_f64(STEP).ceil() as u32).max(1);
                (now, given, longest) = (now + used, given + used, longest.max(used));
                share.end_slice(now, true);
            }
        }
        (given.as_secs_f64(), longest)
    }

    #[test]
    fn background_work_gets_a_quarter_of_a_thread_whatever_the_length_of_its_turns() {
        for micros in [1, 20, 300, 2000] {
            let (share, _) = beside_turns_of(Duration::from_micros(micros));
            assert!((0.23..0.30).contains(&share), "{share} beside turns of {micros} µs");
        }
    }

    #[test]
    fn while_turns_are_short_a_request_waits_for_one_step_at_most() {
        assert_eq!(beside_turns_of(Duration::from_micros(20)).1, STEP);
    }
}
