//! When a short sweep appends due data to the log again, and does not spend an array operation on it.
//!
//! The watermark then passes the old record, and the data waits for another lap of the log. That pays in two
//! cases. Data with few dirty neighbours gathers more. And a log that is mostly overwritten records is
//! *compacted* at the speed of flash, where the array would take far longer to free it.

use std::time::Duration;

use tandem_log::index::BLOCK_SECTORS;

use crate::Time;
use crate::fullness::Fullness;

/// Data is logged again at most so often, so that it reaches the array under endless load too.
pub const MOST_RELOGS: u8 = 3;
/// Copies take space before they free any, so none is made from here on.
const RELOG_ENDS: Fullness = Fullness(870);
/// Three times the memory of the rates that the throttle goes by.
const SLOW_LAP: Duration = Duration::from_secs(15);
const COMPACT_FROM: Fullness = Fullness(650);
/// A log is compacted while less than this part of it is live.
const COMPACT_BELOW: f64 = 0.5;
const WAIT_COUNTS_FOR: Duration = Duration::from_secs(5);
/// The usual gain is the mean of about so many writes.
const MEMORY_WRITES: u32 = 256;

/// The state of a disk's log as a record falls due.
#[derive(Clone, Copy)]
pub struct Lap {
    /// How long the record has been in the log.
    pub took: Duration,
    /// The part of the log that is live.
    pub live: f64,
    pub pressure: Fullness,
}

#[derive(Default)]
pub struct Relogs {
    /// The dirty sectors that short sweeps' writes have lately cleaned.
    usual_gain: f64,
    writes: u32,
    waited_at: Option<Time>,
    /// All the log that copies have added, and the part that has been set against what sweeps have freed.
    added_bytes: u64,
    offset_bytes: u64,
}

impl Relogs {
    /// Whether data is better logged again than written with this gain.
    pub fn pays(&self, gain: u64, reach_sectors: u64, Lap { took, live, pressure }: Lap) -> bool {
        // On a sparse disk nearly every write is just below the mean, and another lap would not help it.
        let is_poor = ((gain + BLOCK_SECTORS / 2) as f64) < self.usual_gain;
        let compacts = pressure >= COMPACT_FROM && live < COMPACT_BELOW;
        // Copies lie in bands, so space comes back in waves that last for a lap. The throttle follows slow
        // waves smoothly, but on small flash a slowed writer would feel each one.
        let is_wanted = match took >= SLOW_LAP {
            true => (is_poor || compacts) && pressure < RELOG_ENDS,
            false => compacts && pressure < Fullness::SLOW,
        };
        is_wanted && gain * 4 < reach_sectors * 3
    }

    pub fn note_wait(&mut self, now: Time) {
        self.waited_at = Some(now);
    }

    /// Whether a short sweep has lately had to wait for its turn at the array. The array's latency would
    /// be a flickering sign of that, since each sweep begins with the queue empty.
    pub fn has_waited(&self, now: Time) -> bool {
        self.waited_at.is_some_and(|at| now - at < WAIT_COUNTS_FOR)
    }

    /// The scale model gives a `count`, since each of its writes stands for many.
    pub fn note_writes(&mut self, gain: u64, count: u32) {
        let count = count.clamp(1, MEMORY_WRITES / 16);
        // One lucky first write must not set the standard, since only writes can lower it again.
        self.writes = (self.writes + count).clamp(MEMORY_WRITES / 16, MEMORY_WRITES);
        self.usual_gain +=
            (gain as f64 - self.usual_gain) * f64::from(count) / f64::from(self.writes);
    }

    pub fn note_copy(&mut self, log_bytes: u64) {
        self.added_bytes += log_bytes;
    }

    pub fn added_bytes(&self) -> u64 {
        self.added_bytes
    }

    /// How much room guests gain when a sweep frees this much log.
    pub fn net_of_copies(&mut self, freed_bytes: u64) -> u64 {
        let copied = (self.added_bytes - self.offset_bytes).min(freed_bytes);
        self.offset_bytes += copied;
        freed_bytes - copied
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gains are in blocks.
    fn pays(earlier: &[u64], gain: u64, pressure: u16, live: f64) -> bool {
        let (mut relogs, reach) = (Relogs::default(), 128);
        earlier.iter().cycle().take(100).for_each(|it| relogs.note_writes(it * BLOCK_SECTORS, 1));
        let lap = Lap { took: SLOW_LAP, live, pressure: Fullness(pressure) };
        relogs.pays(gain * BLOCK_SECTORS, reach, lap)
    }

    #[test]
    fn a_lone_block_is_logged_again_on_a_dense_disk_and_not_on_a_sparse_one() {
        assert!(pays(&[5, 7], 1, 850, 0.9) && !pays(&[5, 7], 6, 850, 0.9));
        assert!(!pays(&[1, 1, 1, 2], 1, 850, 0.9));
    }

    #[test]
    fn copies_end_before_flash_is_full_and_sooner_if_the_log_laps_in_seconds() {
        let pays = |pressure, seconds| {
            let (took, pressure) = (Duration::from_secs(seconds), Fullness(pressure));
            Relogs::default().pays(8, 128, Lap { took, live: 0.3, pressure })
        };
        assert!(pays(860, 3600) && !pays(880, 3600) && pays(790, 5) && !pays(810, 5));
    }

    #[test]
    fn a_mostly_dead_log_is_compacted_once_flash_is_filling_but_a_dense_window_is_written() {
        assert!(pays(&[], 4, 700, 0.3) && !pays(&[], 4, 600, 0.3) && !pays(&[], 12, 700, 0.3));
    }

    #[test]
    fn copies_do_not_count_as_freed_space() {
        let mut relogs = Relogs::default();
        relogs.note_copy(150);
        assert_eq!([100; 3].map(|it| relogs.net_of_copies(it)), [0, 50, 100]);
    }
}
