//! Putting off all else while a surge of small requests lasts.
//!
//! A small write waits for about four turns. In a surge, whatever else a turn holds makes it longer,
//! so more requests gather for the next, which is longer again. Most surges are over within
//! milliseconds, and large requests and background work can wait for that long.

use std::time::Duration;

use tandem_protocol::Time;

/// A turn is part of a surge if it took this long over this many small requests.
const LONG_TURN: Duration = Duration::from_micros(20);
const REQUESTS: usize = 2;
/// The surge is over when no turn has been part of it for this long.
const CALM: Duration = Duration::from_micros(60);
/// Nothing is put off beyond this, so a lasting overload is shared as if there were no surge.
const LONGEST: Duration = Duration::from_millis(8);

#[derive(Default)]
pub struct Surge {
    began: Time,
    last_turn: Time,
}

impl Surge {
    /// Takes note of a turn's small requests. Returns whether other work should wait.
    pub fn note(&mut self, requests: usize, began: Time, now: Time) -> bool {
        if requests >= REQUESTS && now - began >= LONG_TURN {
            if began - self.last_turn > CALM {
                self.began = began;
            }
            self.last_turn = now;
        }
        now - self.last_turn < CALM && now - self.began < LONGEST
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = Time(1_000_000_000);

    #[test]
    fn only_a_long_turn_of_several_requests_begins_a_surge_and_a_calm_ends_it() {
        let (mut surge, end) = (Surge::default(), START + LONG_TURN);
        assert!(!surge.note(REQUESTS - 1, START, end));
        assert!(!surge.note(REQUESTS, START, START + LONG_TURN / 2));
        assert!(surge.note(REQUESTS, START, end));
        assert!(surge.note(0, end, end + CALM / 2));
        assert!(!surge.note(0, end, end + CALM));
    }

    #[test]
    fn a_lasting_overload_puts_nothing_off_after_its_start() {
        let (mut surge, mut now) = (Surge::default(), START);
        while now - START < LONGEST * 10 {
            let began = now;
            now = began + LONG_TURN;
            assert_eq!(surge.note(REQUESTS, began, now), now - START < LONGEST);
        }
    }
}
