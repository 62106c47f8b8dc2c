//! Noticing that flash has been erased somewhere between its guards.
//!
//! A host judges each segment by its marks as it starts (the protocol's `holder/marks.rs`). That says
//! nothing while it runs, nor before the flash is first written to. So the daemon also samples short
//! *stretches* of segments all over the flash. Whatever a host writes at a segment's ends has a magic,
//! so a stretch with no magic at any of its ends has been overwritten by somebody else.
//!
//! Release 0.3.0 marked only the stretches.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use tandem_log::segment::{UNUSED_MARK, is_an_end};
use tandem_log::{Geometry, SECTOR_BYTES};

use super::deadline::Progress;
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

    fn read(self, file: &impl FileExt, offset: u64) -> Option<Vec<u8>> {
        let mut sector = vec![0; self.geometry.sector_bytes as usize];
        file.read_exact_at(&mut sector, offset).ok().map(|()| sector)
    }

    pub fn erased(self, file: &File, progress: &Progress) -> io::Result<Vec<u32>> {
        let (mut erased, mut failures) = (Vec::new(), 0);
        for stretch in 0..self.count {
            if failures < SLOW_FAILURES {
                progress.step()?;
            }
            match self.is_erased(stretch, |offset| self.read(file, offset)) {
                Some(is_erased) => erased.extend(is_erased.then_some(stretch)),
                None => failures += 1,
            }
        }
        Ok(erased)
    }

    /// Call it once the flash has its new id, since it removes the signs of an erasure. No start
    /// finds a record in a segment that has neither end, so this hides none.
    pub fn mark_erased(self, file: &File, progress: &Progress) -> io::Result<()> {
        self.write_marks(file, progress)?;
        progress.step()?;
        if let Err(error) = file.sync_data() {
            tracing::warn!(%error, "not all segments of the flash could be marked");
        }
        Ok(())
    }

    /// Each segment is judged by itself. If a read that failed left all of a stretch without marks,
    /// that would pass for erased as soon as the read worked.
    fn write_marks(self, file: &impl FileExt, progress: &Progress) -> io::Result<()> {
        let mut failures = 0;
        for ends in (0..self.count).flat_map(|stretch| self.ends(stretch)) {
            if failures < SLOW_FAILURES {
                progress.step()?;
            }
            let is_unmarked = self.have_no_magic(ends, |offset| self.read(file, offset));
            failures += usize::from(is_unmarked.is_none());
            for offset in ends.into_iter().filter(|_| is_unmarked == Some(true)) {
                if let Err(error) = file.write_all_at(&UNUSED_MARK, offset) {
                    tracing::warn!(%error, offset, "a segment of the flash cannot be marked");
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::flash::tests::Scratch;

    /// Flash that fails the reads at one offset.
    struct Failing<'a>(&'a File, u64);

    impl FileExt for Failing<'_> {
        fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
            match offset == self.1 {
                true => Err(io::Error::from_raw_os_error(libc::EIO)),
                false => self.0.read_at(bytes, offset),
            }
        }

        fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
            self.0.write_at(bytes, offset)
        }
    }

    #[test]
    fn a_read_that_fails_during_formatting_does_not_cost_the_flash_its_id_later() {
        for end in 0..2 * STRETCH_SEGMENTS as usize {
            let scratch = Scratch::new();
            let medium = scratch.open().unwrap();
            let (superblock, stretches) = (medium.superblock, Stretches::of(&medium.superblock));
            scratch.overwrite(SEGMENTS_OFFSET, &vec![0; superblock.geometry.bytes() as usize]);
            let failing = Failing(&medium.file, stretches.ends(1).flatten().nth(end).unwrap());
            stretches.write_marks(&failing, &Progress::UNWATCHED).unwrap();
            drop(medium);
            assert_eq!(scratch.open().unwrap().superblock, superblock);
        }
    }
}
