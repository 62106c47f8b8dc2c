//! Turns the byte ranges that a reader wants into few flash reads, and finds each range in the results.

use std::ops::Range;

use bytes::Bytes;

/// Reading through a gap of this size costs less than a second operation does.
const MAX_GAP_BYTES: u64 = 4 << 10;
/// 64 KiB of data in records of 4 KiB, with their headers. A longer read would save little, and
/// would keep small requests waiting for longer.
const MAX_READ_BYTES: u64 = 72 << 10;

/// It is used in three stages: ranges are added, they are merged, and the reads finish.
#[derive(Default)]
pub struct Coalescer {
    reads: Vec<Read>,
    unfinished: usize,
}

struct Read {
    at: Range<u64>,
    /// `None` until the read has succeeded.
    bytes: Option<Bytes>,
}

impl Coalescer {
    /// Asks for a range, which will lie whole in one read.
    pub fn add(&mut self, at: Range<u64>, sector_bytes: u64) {
        let at = at.start - at.start % sector_bytes..at.end.next_multiple_of(sector_bytes);
        if !at.is_empty() {
            self.reads.push(Read { at, bytes: None });
        }
    }

    /// Merges ranges that overlap or are near. Returns how many reads that makes.
    pub fn merge(&mut self) -> usize {
        self.reads.sort_unstable_by_key(|read| (read.at.start, read.at.end));
        self.reads.dedup_by(|next, last| {
            let end = last.at.end.max(next.at.end);
            let is_merged = next.at.start <= last.at.end + MAX_GAP_BYTES
                && (end == last.at.end || end - last.at.start <= MAX_READ_BYTES);
            if is_merged {
                last.at.end = end;
            }
            is_merged
        });
        self.unfinished = self.reads.len();
        self.unfinished
    }

    /// What one of the reads must fetch.
    pub fn read(&self, index: usize) -> Range<u64> {
        self.reads[index].at.clone()
    }

    /// Takes a read's bytes, or `None` if it failed. Returns whether it was the last.
    pub fn finish(&mut self, index: usize, bytes: Option<Bytes>) -> bool {
        self.reads[index].bytes = bytes;
        self.unfinished -= 1;
        self.unfinished == 0
    }

    /// The bytes in a range, if a read that succeeded has them all.
    pub fn get(&self, at: Range<u64>) -> Option<Bytes> {
        // Both ends of the reads ascend, so the last that starts early enough reaches furthest.
        let index = self.reads.partition_point(|read| read.at.start <= at.start).checked_sub(1)?;
        let Read { at: read, bytes } = &self.reads[index];
        let within = (at.start - read.start) as usize..(at.end - read.start) as usize;
        bytes.as_ref().filter(|bytes| within.end <= bytes.len()).map(|bytes| bytes.slice(within))
    }

    /// Makes it as new, but keeps its memory.
    pub fn clear(&mut self) {
        assert_eq!(self.unfinished, 0);
        self.reads.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn merged(wanted: &[Range<u64>], sector_bytes: u64) -> (Coalescer, Vec<Range<u64>>) {
        let mut coalescer = Coalescer::default();
        wanted.iter().for_each(|at| coalescer.add(at.clone(), sector_bytes));
        let reads = (0..coalescer.merge()).map(|index| coalescer.read(index)).collect();
        (coalescer, reads)
    }

    #[test]
    fn a_header_is_read_with_a_block_that_is_near_and_apart_from_one_that_is_far() {
        assert!(merged(&[0..512, 4608..8704], 512).1.into_iter().eq(Some(0..8704)));
        assert_eq!(merged(&[8704..12800, 0..512], 512).1, [0..512, 8704..12800]);
    }

    #[test]
    fn a_failed_read_loses_only_its_own_ranges() {
        let (mut coalescer, _) = merged(&[0..512, 8704..12800], 512);
        assert!(!coalescer.finish(1, None));
        assert!(coalescer.finish(0, Some(vec![1; 512].into())));
        assert!(coalescer.get(0..512).is_some() && coalescer.get(8704..12800).is_none());
    }

    #[test]
    fn whatever_is_asked_for_is_found_in_aligned_reads_of_bounded_size() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut flash = vec![0; 1 << 20];
        rng.fill(&mut flash);
        let flash = Bytes::from(flash);
        let slice = |at: &Range<u64>| flash.slice(at.start as usize..at.end as usize);
        for sector_bytes in [512, 4096].repeat(200) {
            let starts: Vec<_> = (0..rng.u32(1..80)).map(|_| rng.u64(..1900) * 512).collect();
            let wanted: Vec<_> = starts.iter().map(|at| *at..at + rng.u64(1..72) * 512).collect();
            let (mut coalescer, reads) = merged(&wanted, sector_bytes);
            for (index, at) in reads.iter().enumerate() {
                assert!(
                    (at.start | at.end) % sector_bytes == 0 && at.end - at.start <= MAX_READ_BYTES
                );
                coalescer.finish(index, Some(slice(at)));
            }
            assert!(wanted.iter().all(|at| coalescer.get(at.clone()) == Some(slice(at))));
        }
    }
}
