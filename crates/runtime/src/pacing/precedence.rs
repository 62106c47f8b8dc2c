//! How long small requests may keep everything else off the thread.
//!
//! A small write waits for about four turns, so whatever else those turns hold is added to its
//! latency four times. A turn that has served a small request therefore does nothing more, and large
//! requests and background work get the turns in between. A surge may leave none for milliseconds,
//! which they can bear. A lasting overload must be shared, so small requests draw on an allowance.

use std::time::Duration;

use tandem_protocol::Time;

/// The time for which small requests may have the thread to themselves. All other time refills it.
const ALLOWANCE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Precedence {
    last_turn: Time,
    spent: Duration,
}

impl Precedence {
    /// Whether this turn should end once its small requests, if it had any, have been served.
    pub fn ends_turn(&mut self, now: Time, had_small_requests: bool) -> bool {
        let elapsed = now - std::mem::replace(&mut self.last_turn, now);
        self.spent = match had_small_requests {
            true => (self.spent + elapsed).min(ALLOWANCE),
            false => self.spent.saturating_sub(elapsed),
        };
        had_small_requests && self.spent < ALLOWANCE
    }

    /// The thread has slept since the last turn.
    pub fn rested(&mut self, now: Time) {
        self.ends_turn(now, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TURN: Duration = Duration::from_micros(20);

    /// Takes `count` turns, and returns how many of them were left to small requests alone.
    fn turns(precedence: &mut Precedence, count: usize, had_small_requests: bool) -> usize {
        let turn =
            |_: &usize| precedence.ends_turn(precedence.last_turn + TURN, had_small_requests);
        (0..count).filter(turn).count()
    }

    #[test]
    fn a_surge_has_the_thread_to_itself_and_a_lasting_overload_does_not() {
        let mut precedence = Precedence::default();
        assert_eq!(turns(&mut precedence, 400, true), 400);
        assert_eq!(turns(&mut precedence, 400, false), 0);
        assert_eq!(turns(&mut precedence, 100_000, true), 499);
    }

    #[test]
    fn a_short_pause_in_an_overload_earns_only_as_much_again() {
        let mut precedence = Precedence::default();
        turns(&mut precedence, 1000, true);
        turns(&mut precedence, 5, false);
        assert_eq!(turns(&mut precedence, 1000, true), 4);
    }

    #[test]
    fn the_first_request_after_a_sleep_is_not_charged_for_it() {
        let (mut precedence, woken) = (Precedence::default(), Time(0) + Duration::from_secs(1));
        precedence.rested(woken);
        assert!(precedence.ends_turn(woken + TURN, true));
    }
}
