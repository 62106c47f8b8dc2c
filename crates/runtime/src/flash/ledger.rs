//! Reading the ledger before the host runs. `tandem recover` may depend on what is found here, so a
//! bad sector costs no more than it does the host's own reading.

use std::io;
use std::panic::resume_unwind;
use std::thread::Builder;

use bytes::Bytes;
use tandem_log::Geometry;

use super::SEGMENTS_OFFSET;
use super::deadline::Progress;

const READ_BYTES: u64 = 64 << 10;
const PAGE_BYTES: u64 = 4096;
const MAX_PASSES: usize = 3;
/// This many sectors may each be slow to fail, which is two of a drive's own pages. The rest share
/// a deadline, or a device that has died would keep its host's guests waiting for hours.
const SLOW_BAD_SECTORS: usize = 16;

/// What flash has in the ledger's place. The default is a ledger that cannot be read.
#[derive(Default)]
pub struct LedgerImage {
    /// With zeros for the bad sectors.
    pub bytes: Vec<u8>,
    /// Their offsets.
    pub bad_sectors: Vec<u64>,
    start: u64,
}

impl LedgerImage {
    /// Sectors that fail in two passes running are taken for bad, unless all of them do.
    pub fn read(
        geometry: Geometry,
        progress: &Progress,
        read: impl Fn(u64, u64) -> io::Result<Bytes> + Sync,
    ) -> io::Result<Self> {
        let mut bad_before = Vec::new();
        for _ in 0..MAX_PASSES {
            let image = Self::read_once(geometry, progress, &read)?;
            if image.bad_sectors.is_empty() || image.bad_sectors == bad_before {
                let bad_bytes = image.bad_sectors.len() * geometry.sector_bytes as usize;
                return Ok(if bad_bytes < image.bytes.len() { image } else { Self::default() });
            }
            bad_before = image.bad_sectors;
        }
        Ok(Self::default())
    }

    fn read_once(
        geometry: Geometry,
        progress: &Progress,
        read: impl Fn(u64, u64) -> io::Result<Bytes> + Sync,
    ) -> io::Result<Self> {
        let bytes = vec![0; geometry.ledger_bytes() as usize];
        let mut image =
            Self { bytes, start: SEGMENTS_OFFSET + geometry.ledger().start, ..Self::default() };
        for start in geometry.ledger().step_by(READ_BYTES as usize).map(|it| SEGMENTS_OFFSET + it) {
            progress.step()?;
            if let Ok(bytes) = read(start, READ_BYTES) {
                image.fill(start, &bytes);
                continue;
            }
            progress.step()?;
            for page in (start..start + READ_BYTES).step_by(PAGE_BYTES as usize) {
                image.read_page(page, geometry.sector_bytes, progress, &read)?;
            }
        }
        Ok(image)
    }

    /// Most of a large ledger has never been written, and zeros that are not copied take no memory.
    fn fill(&mut self, offset: u64, bytes: &[u8]) {
        let place = &mut self.bytes[(offset - self.start) as usize..][..bytes.len()];
        if place != bytes {
            place.copy_from_slice(bytes);
        }
    }

    /// The sectors of a page tend to fail together, so they are all asked for at once. A drive may
    /// still take them in turn and in any order, so each answer starts the deadline anew.
    fn read_page(
        &mut self,
        page: u64,
        sector_bytes: u64,
        progress: &Progress,
        read: &(impl Fn(u64, u64) -> io::Result<Bytes> + Sync),
    ) -> io::Result<()> {
        let may_be_slow = self.bad_sectors.len() < SLOW_BAD_SECTORS;
        let read_sector = |offset| {
            let sector = read(offset, sector_bytes);
            may_be_slow.then(|| progress.step()).transpose().map(|_| (offset, sector))
        };
        std::thread::scope(|scope| {
            let start = |offset| Builder::new().spawn_scoped(scope, move || read_sector(offset));
            let offsets = (page..page + PAGE_BYTES).step_by(sector_bytes as usize);
            for reader in offsets.map(start).collect::<io::Result<Vec<_>>>()? {
                let (offset, sector) =
                    reader.join().unwrap_or_else(|panic| resume_unwind(panic))?;
                self.bad_sectors.extend(sector.is_err().then_some(offset));
                self.fill(offset, &sector.unwrap_or_default());
            }
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
    use std::sync::{Condvar, Mutex};
    use std::time::Duration;

    use super::*;
    use crate::flash::deadline;

    const GEOMETRY: Geometry = Geometry::new(512, 128 << 10, 8);

    /// Reads a ledger that is all ones, on a device that fails the reads that `fails` picks.
    fn read(fails: impl Fn(Range<u64>) -> bool + Sync) -> LedgerImage {
        let start = SEGMENTS_OFFSET + GEOMETRY.ledger().start;
        let device = |offset, len| match fails(offset - start..offset - start + len) {
            true => Err(io::Error::from_raw_os_error(libc::EIO)),
            false => Ok(vec![1; len as usize].into()),
        };
        LedgerImage::read(GEOMETRY, &Progress::UNWATCHED, device).unwrap()
    }

    #[test]
    fn bad_sectors_cost_only_themselves() {
        let image = read(|bytes| bytes.contains(&512) || bytes.contains(&70_000));
        assert_eq!(image.bad_sectors.len(), 2);
        assert_eq!(image.bytes.iter().filter(|byte| **byte == 0).count(), 1024);
    }

    #[test]
    fn a_bad_page_whose_sectors_are_each_slow_to_fail_does_not_pass_for_a_hang() {
        let start = SEGMENTS_OFFSET + GEOMETRY.ledger().start;
        let one_at_a_time = Mutex::new(());
        let device = move |offset, len| {
            if offset >= start + 4096 {
                return Ok(vec![1; len as usize].into());
            }
            let _turn = one_at_a_time.lock();
            std::thread::sleep(Duration::from_millis(400));
            Err(io::Error::from_raw_os_error(libc::EIO))
        };
        let read = move |progress: &Progress| Ok(LedgerImage::read(GEOMETRY, progress, device)?);
        assert_eq!(deadline::run(Duration::from_millis(2500), read).unwrap().bad_sectors.len(), 8);
    }

    #[test]
    fn the_sectors_of_a_bad_page_are_waited_for_together() {
        let (asked, another) = (Mutex::new(0usize), Condvar::new());
        let image = read(|bytes| {
            if bytes.end <= 4096 {
                let mut asked = asked.lock().unwrap();
                *asked += 1;
                another.notify_all();
                let all = asked.next_multiple_of(8);
                let wait =
                    another.wait_timeout_while(asked, Duration::from_secs(60), |it| *it < all);
                assert!(!wait.unwrap().1.timed_out(), "a sector was asked for by itself");
            }
            bytes.start < 4096
        });
        assert_eq!(image.bad_sectors.len(), 8);
    }

    #[test]
    fn a_passing_failure_costs_nothing() {
        let reads = AtomicUsize::new(0);
        let image = read(|_| reads.fetch_add(1, SeqCst) < 50);
        assert!(image.bad_sectors.is_empty() && image.bytes.first() == Some(&1));
    }

    #[test]
    fn a_ledger_of_which_nothing_can_be_read_does_not_pass_for_a_new_one() {
        assert!(read(|_| true).bytes.is_empty());
    }
}
