//! How busy a data thread is, and so how many of them a host needs.

use std::time::Duration;

use tandem_protocol::Time;

use crate::knob;

/// What a thread did in one period.
pub struct Period {
    /// The share of it that went to work.
    pub percent: u32,
    /// The thread should give a shard away.
    pub is_overload: bool,
    /// The shard that took most time.
    pub busiest: usize,
}

pub struct Load {
    began: Time,
    /// The work of this period, by shard.
    worked: Vec<Duration>,
    /// The end of the last period in which the thread had time to spare.
    at_ease: Time,
    /// The end of the last period in which a spare thread was needed.
    needed: Time,
}

impl Load {
    pub fn spare_stays() -> Duration {
        Duration::from_micros(knob!("STAY", 1000))
    }

    pub fn new(shards: usize, now: Time) -> Self {
        Self { began: now, worked: vec![Duration::ZERO; shards], at_ease: now, needed: now }
    }

    pub fn add(&mut self, shard: usize, worked: Duration) {
        self.worked[shard] += worked;
    }

    /// Ends the period, if it has lasted long enough.
    pub fn end_period(&mut self, now: Time) -> Option<Period> {
        let length = Some(now - self.began)
            .filter(|it| *it >= Duration::from_micros(knob!("PERIOD", 200)))?;
        let percent =
            (100.0 * self.worked.iter().sum::<Duration>().div_duration_f64(length)) as u32;
        let busiest = (0..self.worked.len()).max_by_key(|it| self.worked[*it])?;
        self.worked.fill(Duration::ZERO);
        self.began = now;
        if percent < knob!("HIGH", 80) as u32 {
            self.at_ease = now;
        }
        Some(Period {
            percent,
            is_overload: now - self.at_ease >= Duration::from_micros(knob!("OVER", 400)),
            busiest,
        })
    }

    /// Whether a spare thread should keep its shard, while the first thread is `first_percent` busy.
    pub fn is_needed(&mut self, now: Time, first_percent: u32) -> bool {
        if self
            .end_period(now)
            .is_some_and(|it| it.percent + first_percent >= knob!("LOW", 80) as u32)
        {
            self.needed = now;
        }
        now - self.needed < Self::spare_stays()
    }
}
