//! The errors that a volume has given lately, for `status` and for a log that is not flooded.

use std::time::Duration;

use crate::Time;

const LOG_INTERVAL: Duration = Duration::from_secs(10);
/// Failed writes are retried far more often, so `status` shows them for as long as they last.
const SHOWN_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct RecentErrors {
    last: Option<(Time, String)>,
    logged: Option<Time>,
    unlogged: u64,
}

impl RecentErrors {
    /// If this error is to be logged, returns how many were left out before it.
    pub fn record(&mut self, now: Time, what: String) -> Option<u64> {
        self.last = Some((now, what));
        if self.logged.is_some_and(|at| now - at < LOG_INTERVAL) {
            self.unlogged += 1;
            return None;
        }
        self.logged = Some(now);
        Some(std::mem::take(&mut self.unlogged))
    }

    pub fn latest(&self, now: Time) -> Option<&str> {
        self.last.as_ref().filter(|(at, _)| now - *at < SHOWN_FOR).map(|(_, what)| &**what)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_logged_once_in_an_interval_and_shown_until_it_is_over() {
        let mut errors = RecentErrors::default();
        let at = |second| Time(0) + Duration::from_secs(second);
        let logged: Vec<_> =
            (0..25).filter_map(|second| errors.record(at(second), second.to_string())).collect();
        assert_eq!(logged, [0, 9, 9]);
        assert_eq!(errors.latest(at(25)), Some("24"));
        assert_eq!(errors.latest(at(24) + SHOWN_FOR), None);
    }
}
