//! When the data in each part of a disk's log was first written, and how often it has been logged again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tandem_log::Seq;
use tandem_log::index::BLOCK_SECTORS;

use super::relog::MOST_RELOGS;
use crate::Time;

/// A period lasts for this part of the log's age, or for one heartbeat. Ages are too high by at most that.
const PERIODS_IN_A_LOG: u32 = 64;
/// A page has a count of two bits for each of so many blocks of log.
const PAGE_BLOCKS: u64 = 4096;
const _: () = assert!(MOST_RELOGS < 4);

/// It knows nothing of earlier epochs. Their records count from when it began, and are not logged again.
#[derive(Default)]
pub struct Ages {
    periods: VecDeque<Period>,
    inherited_until: Seq,
    /// Records that start in the same block share the highest of their counts.
    counts: BTreeMap<u64, Box<[u8; PAGE_BLOCKS as usize / 4]>>,
}

struct Period {
    /// Its records reach from here to the next period's.
    start: Seq,
    began: Time,
    /// When the oldest data was first written that has been logged again once, twice and so on.
    copies: [Option<Time>; MOST_RELOGS as usize],
}

impl Ages {
    pub fn inherit(&mut self, until: Seq) {
        self.inherited_until = until;
    }

    /// Call it at each heartbeat. The log's next record will start at `end`.
    pub fn sample(&mut self, now: Time, watermark: Seq, end: Seq) {
        while self.periods.get(1).is_some_and(|next| next.start <= watermark) {
            self.periods.pop_front();
        }
        while let Some(page) =
            self.counts.first_entry().filter(|it| *it.key() < locate(watermark).0)
        {
            page.remove();
        }
        if watermark >= end {
            self.periods.clear();
        }
        let longest = self.periods.front().map(|first| (now - first.began) / PERIODS_IN_A_LOG);
        match self.periods.back_mut() {
            None => self.periods.push_back(Period::new(watermark, now)),
            Some(empty) if empty.start >= end => empty.began = now,
            Some(last) if Some(now - last.began) >= longest => {
                self.periods.push_back(Period::new(end, now))
            }
            Some(_) => {}
        }
    }

    /// The data of the record at `original` has just been appended at `copy`.
    pub fn note_copy(&mut self, original: Seq, copy: Seq) {
        let (count, born) = (MOST_RELOGS.min(self.relogs(original) + 1), self.born(original));
        if let Some(last) = self.periods.back_mut() {
            let oldest = &mut last.copies[usize::from(count - 1)];
            *oldest = oldest.iter().chain(&born).min().copied();
        }
        let (shared, (page, byte, shift)) = (count.max(self.relogs(copy)), locate(copy));
        let byte = &mut self.counts.entry(page).or_insert_with(|| Box::new([0; _]))[byte];
        *byte = *byte & !(3 << shift) | shared << shift;
    }

    /// How often a record's data has been logged again, at most.
    pub fn relogs(&self, seq: Seq) -> u8 {
        let (page, byte, shift) = locate(seq);
        match seq < self.inherited_until {
            true => MOST_RELOGS,
            false => self.counts.get(&page).map_or(0, |counts| counts[byte] >> shift & 3),
        }
    }

    /// When a record was appended.
    pub fn appended(&self, seq: Seq) -> Option<Time> {
        Some(self.periods.get(self.place_of(seq))?.began)
    }

    /// How old a record's data would be, if a copy of it waited as long as the record has.
    pub fn after_another_lap(&self, now: Time, seq: Seq) -> Duration {
        [self.born(seq), self.appended(seq)].into_iter().flatten().map(|then| now - then).sum()
    }

    fn born(&self, seq: Seq) -> Option<Time> {
        Some(self.periods.get(self.place_of(seq))?.born(self.relogs(seq)))
    }

    /// How long ago the oldest data was written that the log has from `seq` on.
    pub fn oldest(&self, now: Time, seq: Seq) -> Duration {
        let born = self.periods.range(self.place_of(seq)..).map(|it| it.born(MOST_RELOGS)).min();
        now - born.unwrap_or(now)
    }

    fn place_of(&self, seq: Seq) -> usize {
        self.periods.partition_point(|it| it.start <= seq).saturating_sub(1)
    }
}

impl Period {
    fn new(start: Seq, began: Time) -> Self {
        Self { start, began, copies: Default::default() }
    }

    fn born(&self, most_relogs: u8) -> Time {
        self.copies[..most_relogs.into()].iter().flatten().copied().fold(self.began, Time::min)
    }
}

/// The page, the byte and the bit at which a record's count is.
fn locate(seq: Seq) -> (u64, usize, u64) {
    let block = seq.0 / BLOCK_SECTORS;
    (block / PAGE_BLOCKS, (block % PAGE_BLOCKS / 4) as usize, block % 4 * 2)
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
    fn a_copy_keeps_its_age_and_counts_its_laps_and_inherited_records_have_none_left() {
        let mut ages = Ages::default();
        ages.inherit(Seq(100));
        ages.sample(at(0), Seq(0), Seq(100));
        for lap in 1..=3 {
            let (original, copy) = (Seq(lap * 100), Seq(lap * 100 + 100));
            ages.sample(at(lap * 10), original, copy);
            assert_eq!(ages.after_another_lap(at(lap * 10), original).as_secs(), lap * 10 + 10);
            ages.note_copy(original, copy);
        }
        assert_eq!(
            [0, 100, 200, 300, 400, 500].map(|seq| ages.relogs(Seq(seq))),
            [3, 0, 1, 2, 3, 0]
        );
        assert_eq!(ages.oldest(at(35), Seq(400)).as_secs(), 35);
    }

    #[test]
    fn idle_time_does_not_count_towards_the_age_of_what_follows_it() {
        let mut ages = Ages::default();
        (0..100).for_each(|second| ages.sample(at(second), Seq(0), Seq(8)));
        ages.sample(at(100), Seq(0), Seq(16));
        assert_eq!([0, 8].map(|seq| ages.oldest(at(100), Seq(seq)).as_secs()), [100, 1]);
    }
}
