//! Noticing that flash has been erased somewhere between its guards.
//!
//! A host judges each segment by its marks as it starts (the protocol's `holder/marks.rs`). That says
//! nothing while it runs, nor before the flash is first written to. So the daemon also samples short
//! *stretches* of segments all over the flash. Whatever a host writes at a segment's ends has a magic,
//! and it writes one end only while the other is whole. So a stretch with no magic at any of its ends
//! has been overwritten by somebody else, and not torn by a power cut.
//!
//! Release 0.3.0 marked only the stretches.

use std::io;

use bytes::Bytes;
use tandem_log::segment::{UNUSED_MARK, is_an_end};
use tandem_log::{Geometry, SECTOR_BYTES};

use super::deadline::Progress;
use super::device::{Access, MAX_IN_FLIGHT};
use super::{SEGMENTS_OFFSET, Superblock};

/// Rot that has harmed a sixth of all sectors takes all eight ends of one stretch in a million.
const STRETCH_SEGMENTS: u32 = 4;
/// A start reads one sector of each, while its host's guests wait.
pub const MOST_STRETCHES: u32 = 1024;
/// This many reads may each be slow to fail. The rest share a deadline.
const SLOW_FAILURES: usize = 8;

/// Where the sampled segments are.
#[derive(Clone, Copy)]
pub struct Stretches {
    geometry: Geometry,
    pub count: u32,
}

impl Stretches {
    pub fn of(superblock: &Superblock) -> Self {
        let Superblock { geometry, has_marks, .. } = *superblock;
        let count = (geometry.segments / STRETCH_SEGMENTS).min(MOST_STRETCHES);
        Self { geometry, count: if has_marks { count } else { 0 } }
    }

    /// The offsets of the first and the last 512 bytes of each of a stretch's segments.
    pub fn ends(self, stretch: u32) -> impl Iterator<Item = [u64; 2]> {
        let Geometry { segments, segment_bytes, .. } = self.geometry;
        let first = u64::from(stretch) * u64::from(segments) / u64::from(self.count);
        let segments = first..first + u64::from(STRETCH_SEGMENTS);
        let starts = segments.map(move |segment| SEGMENTS_OFFSET + segment * segment_bytes);
        starts.map(move |start| [start, start + segment_bytes - SECTOR_BYTES])
    }

    /// `read` gives the whole sector at an offset. If it fails, there is no verdict.
    pub fn is_erased<Sector: AsRef<[u8]>>(
        self,
        stretch: u32,
        read: impl FnMut(u64) -> Option<Sector>,
    ) -> Option<bool> {
        self.have_no_magic(self.ends(stretch).flatten(), read)
    }

    fn have_no_magic<Sector: AsRef<[u8]>>(
        self,
        ends: impl IntoIterator<Item = u64>,
        mut read: impl FnMut(u64) -> Option<Sector>,
    ) -> Option<bool> {
        for offset in ends {
            let within = offset % self.geometry.sector_bytes;
            let sector = read(offset - within)?;
            if is_an_end(&sector.as_ref()[within as usize..][..SECTOR_BYTES as usize]) {
                return Some(false);
            }
        }
        Some(true)
    }

    fn read(self, drive: &Access, offset: u64) -> Option<Bytes> {
        drive.read(offset, self.geometry.sector_bytes).ok()
    }

    pub fn erased(self, drive: &Access, progress: &Progress) -> io::Result<Vec<u32>> {
        let (mut erased, mut failures) = (Vec::new(), 0);
        for stretch in 0..self.count {
            if failures < SLOW_FAILURES {
                progress.step()?;
            }
            match self.is_erased(stretch, |offset| self.read(drive, offset)) {
                Some(is_erased) => erased.extend(is_erased.then_some(stretch)),
                None => failures += 1,
            }
        }
        Ok(erased)
    }

    /// Call it once the flash has its new id, since it removes the signs of an erasure. No start
    /// finds a record in a segment that has neither end, so this hides none.
    ///
    /// Each segment is judged by itself. If a read that failed left all of a stretch without marks,
    /// that would pass for erased as soon as the read worked.
    pub fn mark_erased(self, drive: &Access, progress: &Progress) -> io::Result<()> {
        let (mut unmarked, mut failures) = (Vec::new(), 0);
        for ends in (0..self.count).flat_map(|stretch| self.ends(stretch)) {
            if failures < SLOW_FAILURES {
                progress.step()?;
            }
            let is_unmarked = self.have_no_magic(ends, |offset| self.read(drive, offset));
            failures += usize::from(is_unmarked.is_none());
            unmarked.extend(ends.into_iter().filter(|_| is_unmarked == Some(true)));
        }
        for offsets in unmarked.chunks(MAX_IN_FLIGHT) {
            let marks = offsets.iter().map(|offset| (*offset, Bytes::from_static(&UNUSED_MARK)));
            if let Err(error) = drive.write_together(marks, progress) {
                tracing::warn!(%error, "not all segments of the flash could be marked");
            }
            progress.step()?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tandem_protocol::FlashOp;

    use super::*;
    use crate::flash::device::{Completion, Device, Missing, Ticket};
    use crate::flash::tests::Scratch;

    /// Flash that fails the reads at one offset.
    struct Failing<'a> {
        good: Box<dyn Device + 'a>,
        bad: Missing,
        at: u64,
    }

    impl Device for Failing<'_> {
        fn start(&mut self, ticket: Ticket, request: FlashOp) {
            match request {
                FlashOp::Read { offset, .. } if offset == self.at => {
                    self.bad.start(ticket, request)
                }
                _ => self.good.start(ticket, request),
            }
        }

        fn submit(&mut self) -> bool {
            self.good.submit()
        }

        fn reap(&mut self) -> Option<Completion> {
            self.bad.reap().or_else(|| self.good.reap())
        }
    }

    /// A host writes one end of a segment only while the other is whole, so this is the worst power cut.
    #[test]
    fn flash_keeps_its_id_however_one_end_of_every_segment_is_torn() {
        let noise = Vec::from_iter((0..4096).map(|it: u32| (it * 251 % 255 + 1) as u8));
        for (tear, torn_ends) in
            [noise, vec![0; 4096]].iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)])
        {
            let scratch = Scratch::new();
            let superblock = scratch.open().unwrap().superblock;
            let Geometry { segments, segment_bytes, .. } = superblock.geometry;
            for segment in 0..u64::from(segments) {
                let end = [0, 1, segment % 2][torn_ends] * (segment_bytes - 4096);
                scratch.overwrite(SEGMENTS_OFFSET + segment * segment_bytes + end, tear);
            }
            assert_eq!(scratch.open().unwrap().superblock, superblock);
        }
    }

    #[test]
    fn a_read_that_fails_during_formatting_does_not_cost_the_flash_its_id_later() {
        for end in 0..2 * STRETCH_SEGMENTS as usize {
            let scratch = Scratch::new();
            let medium = scratch.open().unwrap();
            let (superblock, stretches) = (medium.superblock, Stretches::of(&medium.superblock));
            scratch.overwrite(SEGMENTS_OFFSET, &vec![0; superblock.geometry.bytes() as usize]);
            let at = stretches.ends(1).flatten().nth(end).unwrap();
            let failing = |good| Failing { good, bad: Missing::default(), at };
            let drive = Access::blocking(&medium.file).wrapped(failing);
            stretches.mark_erased(&drive, &Progress::UNWATCHED).unwrap();
            drop(drive);
            drop(medium);
            assert_eq!(scratch.open().unwrap().superblock, superblock);
        }
    }
}
