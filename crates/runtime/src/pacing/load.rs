//! How busy a data thread is, and so how many of them a host needs.
//!
//! A shard that moves starts with cold caches, so following each burst costs more than it gains. Shards
//! move only for a load that lasts, and are slow to move back. See journal/polling-cores.md.

use std::time::Duration;

use tandem_protocol::Time;

/// Load is measured over this long.
const PERIOD: Duration = Duration::from_millis(5);
/// From this load on, bursts queue behind one another, and the first thread gives a shard away.
const OVERLOAD_PERCENT: u32 = 40;
/// A spare thread is needed while its load and the first thread's add up to this much.
const NEEDED_PERCENT: u32 = 35;
/// It keeps its shard for this long after it was last needed.
pub const SPARE_STAYS: Duration = Duration::from_millis(50);

const _: () =
    assert!(NEEDED_PERCENT < OVERLOAD_PERCENT, "or a steady load would move shards for ever");

/// What a thread did in one period.
pub struct Period {
    /// The share of it that went to work.
    pub percent: u32,
    /// The shard that took most time.
    pub busiest: usize,
}

impl Period {
    pub fn is_overload(&self) -> bool {
        self.percent >= OVERLOAD_PERCENT
    }
}

pub struct Load {
    began: Time,
    /// The work of this period, by shard.
    worked: Vec<Duration>,
    /// The end of the last period in which a spare thread was needed.
    needed: Time,
}

impl Load {
    pub fn new(shards: usize, now: Time) -> Self {
        Self { began: now, worked: vec![Duration::ZERO; shards], needed: now }
    }

    pub fn add(&mut self, shard: usize, worked: Duration) {
        self.worked[shard] += worked;
    }

    /// Ends the period, if it has lasted long enough.
    pub fn end_period(&mut self, now: Time) -> Option<Period> {
        let length = Some(now - self.began).filter(|it| *it >= PERIOD)?;
        let percent = 100.0 * self.worked.iter().sum::<Duration>().div_duration_f64(length);
        let busiest = (0..self.worked.len()).max_by_key(|it| self.worked[*it])?;
        self.worked.fill(Duration::ZERO);
        self.began = now;
        Some(Period { percent: percent as u32, busiest })
    }

    /// Whether a spare thread should keep its shard, while the first thread is `first_percent` busy.
    pub fn is_needed(&mut self, now: Time, first_percent: u32) -> bool {
        if self.end_period(now).is_some_and(|it| it.percent + first_percent >= NEEDED_PERCENT) {
            self.needed = now;
        }
        now - self.needed < SPARE_STAYS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_moves_nothing_and_a_lasting_load_moves_the_busiest_shard() {
        let mut load = Load::new(3, Time(0));
        load.add(2, PERIOD / 5);
        assert!(load.end_period(Time(0) + PERIOD / 5).is_none());
        assert!(!load.end_period(Time(0) + PERIOD).unwrap().is_overload());
        load.add(1, PERIOD * 2 / 5);
        load.add(2, PERIOD / 3);
        let period = load.end_period(Time(0) + PERIOD * 2).unwrap();
        assert!(period.is_overload() && period.busiest == 1);
    }

    #[test]
    fn a_spare_stays_while_one_thread_would_be_overloaded_and_for_a_while_longer() {
        let (mut load, mut now) = (Load::new(2, Time(0)), Time(0));
        let mut stays = |first_percent| {
            now = now + PERIOD;
            load.add(1, PERIOD / 4);
            load.is_needed(now, first_percent)
        };
        assert!((0..100).all(|_| stays(40)));
        assert_eq!((1..100).find(|_| !stays(5)).map(|periods| PERIOD * periods), Some(SPARE_STAYS));
    }
}
