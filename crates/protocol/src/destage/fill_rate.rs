//! How fast a host's flash has lately been written, and has been filling. `outlook` improves on this trend.
//!
//! Space comes back in lumps, when a sweep ends, so the flash in use is a sawtooth whose teeth can last
//! for minutes. Two things smooth it. What running sweeps have already written is counted as freed. And the
//! further away the limit is, the further back the rate is taken from.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The rate is taken over at least so many samples, unless the flash began to fill since. A flash that
/// has not grown in any of them is not filling.
const FEWEST_SAMPLES: usize = 10;
/// On large flash the limit is hours away, but a change of load must show sooner.
const MOST_SAMPLES: usize = 600;
/// A flash that has emptied within so many samples may only be between two waves.
const WAVE_SAMPLES: usize = 60;

/// The part of a disk's log that has been destaged, and that the watermark has yet to pass.
#[derive(Default)]
pub struct Earned {
    bytes: u64,
    settled_bytes: u64,
    watermark_bytes: u64,
}

impl Earned {
    /// `settled_bytes` is all that has ever become clean. The log also has headers and overwritten records,
    /// which cost a sweep nothing. So each byte that becomes clean earns its share of all that is still owed.
    pub fn sample(
        &mut self,
        settled_bytes: u64,
        watermark_bytes: u64,
        log_bytes: u64,
        dirty_bytes: u64,
    ) {
        let settled = settled_bytes - std::mem::replace(&mut self.settled_bytes, settled_bytes);
        let freed = watermark_bytes - std::mem::replace(&mut self.watermark_bytes, watermark_bytes);
        let owed = (log_bytes + freed).saturating_sub(self.bytes);
        let share = settled as f64 / (settled + dirty_bytes).max(1) as f64;
        let earned = self.bytes + (owed as f64 * share) as u64;
        self.bytes = earned.saturating_sub(freed).min(log_bytes);
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }
}

#[derive(Default)]
pub struct FillRate {
    /// The newest first.
    samples: VecDeque<Sample>,
}

#[derive(Clone, Copy)]
struct Sample {
    at: Time,
    held_bytes: u64,
    /// The part of that which no sweep has written yet.
    owed_bytes: u64,
    written_bytes: u64,
}

impl FillRate {
    pub fn sample(&mut self, at: Time, held_bytes: u64, earned_bytes: u64, written_bytes: u64) {
        if self.samples.front().is_none_or(|last| at >= last.at + SAMPLE_INTERVAL) {
            let owed_bytes = held_bytes.saturating_sub(earned_bytes);
            self.samples.push_front(Sample { at, held_bytes, owed_bytes, written_bytes });
            self.samples.truncate(MOST_SAMPLES);
        }
    }

    pub fn written_bytes_per_second(&self) -> Option<f64> {
        let (now, then) = (self.samples.front()?, self.samples.back()?);
        let bytes = now.written_bytes - then.written_bytes;
        (now.at > then.at).then(|| bytes as f64 / (now.at - then.at).as_secs_f64())
    }

    /// How much less is held now than at the last minute's highest.
    pub fn dip_bytes(&self) -> u64 {
        let mut held = self.samples.iter().take(WAVE_SAMPLES).map(|it| it.held_bytes);
        held.next().map_or(0, |now| held.fold(now, u64::max) - now)
    }

    /// Like [`Self::seconds_for`], if what sweeps write is never freed.
    pub fn seconds_without_freeing(&self, room_bytes: u64) -> Option<f64> {
        let recent = self
            .samples
            .front()
            .zip(self.samples.iter().take(FEWEST_SAMPLES + 1).min_by_key(|it| it.held_bytes));
        recent.filter(|(now, lowest)| now.at > lowest.at).map(|(now, lowest)| {
            (now.at - lowest.at).as_secs_f64() * room_bytes as f64
                / (now.held_bytes - lowest.held_bytes) as f64
        })
    }

    /// How long it would take to use up `room_bytes`, if the flash is filling.
    pub fn seconds_for(&self, room_bytes: u64) -> Option<f64> {
        let (now, earlier) = (self.samples.front()?, self.samples.iter().skip(1));
        let mut recent = self.samples.iter().zip(earlier.clone()).take(FEWEST_SAMPLES);
        recent.find(|(later, earlier)| later.held_bytes > earlier.held_bytes)?;

        // Look back for as long as it took to gain half of the room that is left.
        let gain = |then: &Sample| now.owed_bytes.saturating_sub(then.owed_bytes);
        let far_enough = earlier.clone().position(|it| gain(it) >= room_bytes / 2);
        let window = far_enough.map_or(MOST_SAMPLES, |at| FEWEST_SAMPLES.max(at + 1));
        let lowest = earlier.take(window).min_by_key(|it| it.owed_bytes)?;
        let seconds = (now.at - lowest.at).as_secs_f64();
        (gain(lowest) > 0).then(|| seconds * room_bytes as f64 / gain(lowest) as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn forecast(held: impl Iterator<Item = u64>, room_bytes: u64) -> Option<u64> {
        let mut rate = FillRate::default();
        for (held_bytes, second) in held.zip(0..) {
            rate.sample(Time(0) + Duration::from_secs(second), held_bytes, 0, 0);
        }
        rate.seconds_for(room_bytes).map(|seconds| seconds.round() as u64)
    }

    #[test]
    fn idle_time_does_not_thin_the_rate_out_and_a_load_that_has_stopped_fills_nothing() {
        let load = || std::iter::repeat_n(0, 500).chain(0..4);
        assert_eq!(forecast(load(), 100), Some(100));
        assert_eq!(forecast(load().chain([3; 11]), 100), None);
    }

    #[test]
    fn a_mirror_that_sees_only_lumps_is_right_at_every_point_of_a_tooth() {
        let sawtooth = |second: u64| second * 30 - second / 20 * 400;
        for now in 200..220 {
            let seconds = forecast((0..now).map(sawtooth), 3000).unwrap();
            assert!((200..450).contains(&seconds), "{seconds} at {now}");
        }
    }

    #[test]
    fn without_the_registry_what_sweeps_have_written_does_not_count_as_freed() {
        let mut rate = FillRate::default();
        for second in 0..20 {
            rate.sample(Time(0) + Duration::from_secs(second), 10 * second, 9 * second, 0);
        }
        let mut report = crate::HostReport {
            seconds_to_full: rate.seconds_for(300),
            seconds_to_full_without_freeing: rate.seconds_without_freeing(300),
            ..Default::default()
        };
        report.forecast(false);
        assert!(report.seconds_to_full.is_some_and(|it| it <= 30.0), "{report:?}");
    }

    #[test]
    fn a_dip_counts_for_a_minute() {
        let mut rate = FillRate::default();
        let dips = Vec::from_iter((0..=60).map(|second| {
            let held_bytes = if second == 0 { 76 } else { 57 };
            rate.sample(Time(0) + Duration::from_secs(second), held_bytes, 0, 0);
            rate.dip_bytes()
        }));
        assert_eq!([0, 1, 59, 60].map(|second| dips[second]), [0, 19, 19, 0]);
    }

    #[test]
    fn a_sweep_earns_its_share_of_the_log_until_the_watermark_passes_that() {
        let mut earned = Earned::default();
        let steps = [(0, 5000), (800, 5000), (800, 6000), (800, 9000)];
        let bytes = steps.map(|(settled, watermark)| {
            earned.sample(settled, watermark, 15_000 - watermark, 4000 - settled);
            earned.bytes()
        });
        assert_eq!(bytes, [0, 2000, 1000, 0]);
    }
}
