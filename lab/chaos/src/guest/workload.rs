//! What a guest asks for next.

use std::collections::VecDeque;
use std::ops::Range;

use crate::check::Check;
use crate::history::Op;

const BLOCK_SECTORS: u64 = 8;
/// All the guests of a disk fight over its first blocks.
const HOT_SECTORS: u64 = 48 * BLOCK_SECTORS;
/// How many of its writes a guest remembers, to read them again.
const RECENT_WRITES: usize = 128;

/// A seeded mix of everything that a guest may do.
pub struct Workload {
    rng: fastrand::Rng,
    sectors: u64,
    recent: VecDeque<Range<u64>>,
    /// How many of `recent` are to be read back before anything else.
    suspect: usize,
}

impl Workload {
    /// A workload over a disk's first `sectors`.
    pub fn new(seed: u64, sectors: u64) -> Self {
        Self { rng: fastrand::Rng::with_seed(seed), sectors, recent: VecDeque::new(), suspect: 0 }
    }

    /// A crash is likeliest to lose the last writes, so read them before they are overwritten.
    pub fn crashed(&mut self) {
        self.suspect = self.recent.len();
    }

    /// The next request.
    pub fn next(&mut self, may_write: bool) -> (Op, Range<u64>) {
        if let Some(index) = self.suspect.checked_sub(1) {
            self.suspect = index;
            return (Op::Read(Check::NothingAcknowledgedIsLost), self.recent[index].clone());
        }
        let read = Op::Read(Check::ReadsAreLatest);
        let op = match self.rng.u8(..100) {
            0..3 => return (Op::Flush, 0..0),
            3..18 if !self.recent.is_empty() => {
                return (read, self.recent[self.rng.usize(..self.recent.len())].clone());
            }
            40..44 if may_write => Op::Zero,
            44.. if may_write => Op::Write,
            _ => read,
        };
        let range = self.range();
        if op != read {
            self.recent.truncate(RECENT_WRITES - 1);
            self.recent.push_front(range.clone());
        }
        (op, range)
    }

    fn range(&mut self) -> Range<u64> {
        let length = match self.rng.u16(..1000) {
            0..600 => BLOCK_SECTORS,
            600..800 => self.rng.u64(1..BLOCK_SECTORS),
            800..970 => self.rng.u64(BLOCK_SECTORS..=4 * BLOCK_SECTORS),
            970..998 => self.rng.u64(4 * BLOCK_SECTORS..=32 * BLOCK_SECTORS),
            _ => self.rng.u64(32 * BLOCK_SECTORS..=256 * BLOCK_SECTORS),
        };
        let last_start = self.sectors.saturating_sub(length);
        let start = match self.rng.u8(..100) {
            0..25 => self.rng.u64(..HOT_SECTORS),
            25..35 => self.recent.front().map_or(0, |last| last.end),
            35 => last_start,
            _ => self.rng.u64(..=last_start),
        };
        let start = if self.rng.u8(..4) == 0 { start } else { start - start % BLOCK_SECTORS };
        let start = start.min(last_start);
        start..(start + length).min(self.sectors)
    }
}
