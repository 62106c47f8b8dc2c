//! How long small requests may keep everything else off the thread.
//!
//! A small write waits for about four turns, so whatever else those turns hold is added to its
//! latency four times. A turn that has served a small request therefore does nothing more, and large
//! requests and background work get all the turns in between. A surge may leave none for milliseconds,
//! which they can bear. In a lasting overload they are sure of a quarter of the thread.
//! See journal/repair-and-bulk.md.

use std::time::Duration;

use super::Strain;

/// Small requests may have so many parts of the time, for one that is left to all else.
const PARTS: u32 = 3;
/// A surge may take this much more.
const ALLOWANCE: Duration = Duration::from_millis(10);
const LONGEST_SLICE: Duration = Duration::from_millis(1);

pub struct Precedence(Strain);

impl Default for Precedence {
    fn default() -> Self {
        Self(Strain::new(PARTS, ALLOWANCE + LONGEST_SLICE * PARTS))
    }
}

impl Precedence {
    /// Small requests have taken `time`. Returns how long other work may go on in this turn, if at all.
    pub fn after_small_requests(&mut self, time: Duration) -> Option<Duration> {
        self.0.add(time);
        Some(self.0.excess().checked_sub(ALLOWANCE)? / PARTS)
    }

    /// The thread has spent `time` on other work, or on none. If there is none, nothing is saved up for it.
    pub fn after_other_work(&mut self, time: Duration, has_more: bool) {
        self.0.relieve(time);
        if !has_more {
            self.0.forgive_beyond(ALLOWANCE);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_micros(10);
    const SECOND: Duration = Duration::from_secs(1);

    /// Serves small requests in every turn for `span`. Returns other work's share of that, and its longest slice.
    fn overload(precedence: &mut Precedence, turn: Duration, span: Duration) -> (f64, Duration) {
        let [mut spent, mut given, mut longest] = [Duration::ZERO; 3];
        while spent + given < span {
            spent += turn;
            if let Some(slice) = precedence.after_small_requests(turn) {
                let used = STEP * (slice.div_duration_f64(STEP).ceil() as u32).max(1);
                (given, longest) = (given + used, used.max(longest));
                precedence.after_other_work(used, true);
            }
        }
        (given.div_duration_f64(span), longest)
    }

    #[test]
    fn a_surge_has_the_thread_to_itself_and_a_short_pause_pays_for_it() {
        let (mut precedence, surge) = (Precedence::default(), ALLOWANCE - STEP);
        for _ in 0..10 {
            assert_eq!(overload(&mut precedence, STEP, surge).0, 0.0);
            precedence.after_other_work(surge / PARTS, true);
        }
    }

    #[test]
    fn other_work_gets_a_quarter_of_an_overloaded_thread_whatever_the_length_of_its_turns() {
        for turn in [1, 20, 300, 2000].map(Duration::from_micros) {
            let (share, _) = overload(&mut Precedence::default(), turn, SECOND);
            assert!((0.24..0.26).contains(&share), "{share} beside turns of {turn:?}");
        }
    }

    #[test]
    fn while_turns_are_short_a_request_waits_for_one_step_even_if_there_was_long_no_other_work() {
        let mut precedence = Precedence::default();
        for _ in 0..10_000 {
            precedence.after_small_requests(STEP);
            precedence.after_other_work(Duration::ZERO, false);
        }
        assert_eq!(overload(&mut precedence, 2 * STEP, SECOND).1, STEP);
    }
}
