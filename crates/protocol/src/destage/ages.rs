//! When the data in each part of a disk's log was written.

use std::collections::VecDeque;
use std::time::Duration;

use tandem_log::Seq;

use crate::Time;

/// A period lasts for this part of the log's age, or for one heartbeat. Ages are too high by at most that.
const PERIODS_IN_A_LOG: u32 = 64;

/// It knows nothing of earlier epochs, so their records count from when it began.
#[derive(Default)]
pub struct Ages {
    periods: VecDeque<Period>,
}

struct Period {
    /// Its records reach from here to the next period's.
    start: Seq,
    began: Time,
}

impl Ages {
    /// Call it at each heartbeat.
    pub fn sample(&mut self, now: Time, watermark: Seq, committed: Seq) {
        while self.periods.get(1).is_some_and(|next| next.start <= watermark) {
            self.periods.pop_front();
        }
        if watermark >= committed {
            self.periods.clear();
        } else if self.periods.back().is_some_and(|it| it.start >= committed) {
            self.periods.pop_back();
            return self.periods.push_back(Period::new(committed, now));
        }
        match self.periods.front().zip(self.periods.back()) {
            None => self.periods.push_back(Period::new(watermark, now)),
            Some((first, last)) if now - last.began >= (now - first.began) / PERIODS_IN_A_LOG => {
                self.periods.push_back(Period::new(committed, now));
            }
            Some(_) => {}
        }
    }

    /// How long ago the oldest data was written that the log has from `seq` on.
    pub fn oldest(&self, now: Time, seq: Seq) -> Duration {
        let born = self.periods.range(self.place_of(seq)..).map(|it| it.began).min();
        now - born.unwrap_or(now)
    }

    fn place_of(&self, seq: Seq) -> usize {
        self.periods.partition_point(|it| it.start <= seq).saturating_sub(1)
    }
}

impl Period {
    fn new(start: Seq, began: Time) -> Self {
        Self { start, began }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Time {
        Time(0) + Duration::from_secs(seconds)
    }

    #[test]
    fn a_week_of_log_takes_little_memory_and_its_age_is_right_within_two_percent() {
        let (mut ages, week) = (Ages::default(), 7 * 86_400);
        for second in 0..3 * week {
            ages.sample(at(second), Seq(second.saturating_sub(week)), Seq(second));
        }
        let age = ages.oldest(at(3 * week), Seq(2 * week)).as_secs();
        assert!((week..week + week / 50).contains(&age) && ages.periods.len() < 100);
    }

    #[test]
    fn idle_time_does_not_count_towards_the_age_of_what_follows_it() {
        let mut ages = Ages::default();
        (0..100).for_each(|second| ages.sample(at(second), Seq(0), Seq(8)));
        ages.sample(at(100), Seq(0), Seq(16));
        assert_eq!([0, 8].map(|seq| ages.oldest(at(100), Seq(seq)).as_secs()), [100, 1]);
    }
}
