//! When background work goes. While guests' requests come thick and fast it waits for a lull, but
//! never for long, and then gets a share of the time that it waited.

use std::time::Duration;

use tandem_protocol::Time;

/// The time that a turn gives to background work. A guest's request may wait this long.
const SLICE: Duration = Duration::from_micros(5);
/// How long after a guest's last sign of life a lull begins. A write's next step comes sooner.
const LULL: Duration = Duration::from_micros(70);
const LONGEST_DEFERRAL: Duration = Duration::from_micros(800);
const SLICE_DIVISOR: u32 = 16;
const LONGEST_SLICE: Duration = Duration::from_micros(500);

#[derive(Default)]
pub struct Lulls {
    last_slice_end: Time,
}

impl Lulls {
    /// If background work should go now, for how long. `quiet` is the time since a guest's last
    /// sign of life, or `None` if the thread would sleep rather than wait for a lull.
    pub fn slice(&mut self, now: Time, quiet: Option<Duration>) -> Option<Duration> {
        let waited = now - self.last_slice_end;
        let in_burst = quiet.is_some_and(|quiet| quiet < LULL);
        if in_burst && waited < LONGEST_DEFERRAL {
            return None;
        }
        let slice = if in_burst { (waited / SLICE_DIVISOR).min(LONGEST_SLICE) } else { SLICE };
        self.last_slice_end = now + slice;
        Some(slice)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn background_work_gets_a_small_share_of_a_burst_that_never_ends() {
        let (mut lulls, mut now, mut given) = (Lulls::default(), Time(0), Duration::ZERO);
        while now - Time(0) < Duration::from_secs(1) {
            let slice = lulls.slice(now, Some(Duration::ZERO)).unwrap_or_default();
            given += slice;
            now = now + slice + Duration::from_micros(10);
        }
        assert!((0.04..0.08).contains(&given.as_secs_f64()), "{given:?}");
    }
}
