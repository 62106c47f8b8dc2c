//! Whether reads should go round this host's flash.
//!
//! This is no verdict of failure: slow flash still counts as a copy. A wrong guess costs only some reads
//! from peers. It rests on the probe that each heartbeat makes, so no guest's read has to be timed.

use std::cell::Cell;
use std::time::Duration;

use crate::task::Signal;

/// A busy host delays some probes, and slow flash delays all of them.
const SLOW_PROBES_TO_GO_ROUND: u32 = 3;
const SLOW_PROBES_TO_REPORT: u32 = 10;

#[derive(Default)]
pub struct Responsiveness {
    /// How many probes in a row have been slow, and the time of the quickest of those.
    slow_probes: Cell<(u32, Duration)>,
    /// The last probe is still out, after a whole heartbeat.
    is_stalled: Cell<bool>,
    worsened: Signal,
}

impl Responsiveness {
    pub(super) fn probe_is_late(&self) {
        self.is_stalled.set(true);
        self.worsened.notify();
    }

    pub(super) fn probe_took(&self, took: Duration, limit: Duration) {
        self.is_stalled.set(false);
        self.slow_probes.update(|(count, quickest)| match count {
            _ if took < limit => (0, took),
            0 => (1, took),
            _ => (count.saturating_add(1), quickest.min(took)),
        });
        if self.is_slow() {
            self.worsened.notify();
        }
    }

    pub fn is_slow(&self) -> bool {
        self.is_stalled.get() || self.slow_probes.get().0 >= SLOW_PROBES_TO_GO_ROUND
    }

    pub fn slowed(&self) -> impl Future<Output = ()> {
        self.worsened.until(|| self.is_slow())
    }

    pub fn stalled(&self) -> impl Future<Output = ()> {
        self.worsened.until(|| self.is_stalled.get())
    }

    /// The least that a read takes, once the flash has been slow for long enough to tell the operator.
    pub fn lasting_delay(&self) -> Option<Duration> {
        let (count, quickest) = self.slow_probes.get();
        (count >= SLOW_PROBES_TO_REPORT).then_some(quickest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_three_slow_probes_in_a_row_or_one_that_does_not_return() {
        let (flash, ms) = (Responsiveness::default(), Duration::from_millis);
        let verdicts = [9, 9, 0, 9, 9, 9, 0].map(|took| {
            flash.probe_took(ms(took), ms(1));
            flash.is_slow()
        });
        assert_eq!(verdicts, [false, false, false, false, false, true, false]);
        flash.probe_is_late();
        assert!(flash.is_slow());
    }
}
