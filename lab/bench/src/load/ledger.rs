//! What each sector of a disk must hold.
//!
//! Requests in flight together are not ordered, so the generator never lets two touch the same
//! sector. Every read then has exactly one right answer.

use std::ops::Range;

use anyhow::{Result, ensure};
use bytes::Buf;
use tandem_guest::{SECTOR_BYTES, Stamp, stamp};

const ARRAY_OP_SECTORS: usize = 128;
const CLAIMED: u32 = 1 << 31;
/// The version of a sector that may hold anything.
const UNKNOWN: u32 = CLAIMED - 1;

/// What can be expected of a disk's reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expect {
    /// It is new: zeros, until written.
    Everything,
    /// It has a past, so only what this run wrote is known.
    OwnWrites,
}

pub struct Ledger {
    run: u64,
    disk: u64,
    /// For each sector, the version last acknowledged and the `CLAIMED` bit.
    sectors: Vec<u32>,
    last_version: u32,
    written_sectors: u64,
    checked_sectors: u64,
}

impl Ledger {
    pub fn new(run: u64, disk: u64, sectors: u64, expect: Expect) -> Self {
        // Touch every page now, so that none is faulted in while a request is timed.
        let mut sectors = std::hint::black_box(vec![UNKNOWN; sectors as usize]);
        if expect == Expect::Everything {
            sectors.fill(0);
        }
        Self { run, disk, sectors, last_version: 0, written_sectors: 0, checked_sectors: 0 }
    }

    /// What a later run needs. A sector that is still claimed may have had a write in flight when
    /// the connection was lost, so it may hold anything.
    pub fn save(&self) -> Vec<u8> {
        let known = |entry: &u32| if entry & CLAIMED == 0 { *entry } else { UNKNOWN };
        let versions = self.sectors.iter().map(known).chain([self.last_version]);
        self.run.to_le_bytes().into_iter().chain(versions.flat_map(u32::to_le_bytes)).collect()
    }

    /// Goes on from what [`Self::save`] returned for the same disk.
    pub fn restore(&mut self, mut saved: &[u8]) -> Result<()> {
        ensure!(saved.len() == 8 + 4 * (self.sectors.len() + 1), "it is of a disk of another size");
        self.run = saved.get_u64_le();
        self.sectors.fill_with(|| saved.get_u32_le());
        self.last_version = saved.get_u32_le();
        Ok(())
    }

    pub fn written_bytes(&self) -> u64 {
        self.written_sectors * SECTOR_BYTES as u64
    }

    /// The array operations that it takes to write just what was written, all at once.
    pub fn fewest_array_ops(&self) -> u64 {
        let runs = self.sectors.split(|version| *version == 0);
        runs.map(|run| run.len().div_ceil(ARRAY_OP_SECTORS) as u64).sum()
    }

    /// Sectors that were read, or found on the array, and compared with what was written.
    pub fn checked_sectors(&self) -> u64 {
        self.checked_sectors
    }

    /// Reserves the sectors for one request, unless another has any of them.
    pub fn claim(&mut self, range: Range<u64>) -> bool {
        let sectors = self.slice(range);
        let free = sectors.iter().fold(0, |all, entry| all | entry) & CLAIMED == 0;
        if free {
            sectors.iter_mut().for_each(|entry| *entry |= CLAIMED);
        }
        free
    }

    pub fn release(&mut self, range: Range<u64>) {
        self.slice(range).iter_mut().for_each(|entry| *entry &= !CLAIMED);
    }

    pub fn new_version(&mut self) -> u32 {
        self.last_version += 1;
        self.last_version
    }

    pub fn stamp(&self, sector: u64, version: u32) -> Stamp {
        Stamp { run: self.run, disk: self.disk, sector, version: version.into() }
    }

    /// Records a write and releases its sectors. One that failed, `None`, may have landed or not.
    pub fn record(&mut self, range: Range<u64>, version: Option<u32>) {
        self.written_sectors += range.end - range.start;
        self.slice(range).fill(version.unwrap_or(UNKNOWN));
    }

    pub fn check(&mut self, first_sector: u64, data: &[u8]) -> Result<()> {
        for (found, sector) in stamp::contents(data).zip(first_sector..) {
            let expected = self.sectors[sector as usize] & !CLAIMED;
            if expected != UNKNOWN {
                ensure!(
                    found.version(self.run, self.disk, sector) == Ok(expected.into()),
                    "WRONG DATA: sector {sector} should hold version {expected}, and holds {found:?}"
                );
                self.checked_sectors += 1;
            }
        }
        Ok(())
    }

    fn slice(&mut self, range: Range<u64>) -> &mut [u32] {
        &mut self.sectors[range.start as usize..range.end as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stale_lost_and_unacknowledged_data_are_all_wrong() {
        let mut ledger = Ledger::new(1, 0, 16, Expect::Everything);
        ledger.record(4..6, Some(2));
        assert!(ledger.check(4, &ledger.stamp(4, 2).sectors(2)).is_ok());
        assert!(ledger.check(4, &ledger.stamp(4, 1).sectors(2)).is_err());
        assert!(ledger.check(4, &[0; 1024]).is_err());
        assert!(ledger.check(4, &ledger.stamp(4, 2).sectors(3)).is_err());
    }

    #[test]
    fn a_disk_with_a_past_is_checked_only_where_it_was_written() {
        let mut ledger = Ledger::new(1, 0, 16, Expect::OwnWrites);
        ledger.record(1..2, Some(1));
        assert!(ledger.check(0, &[7; 512]).is_ok());
        assert!(ledger.check(1, &[7; 512]).is_err());
    }

    #[test]
    fn a_later_run_checks_what_was_acknowledged_but_not_what_was_in_flight() {
        let mut earlier = Ledger::new(1, 0, 16, Expect::OwnWrites);
        let version = earlier.new_version();
        earlier.record(0..2, Some(version));
        earlier.claim(1..2);
        let mut later = Ledger::new(2, 0, 16, Expect::OwnWrites);
        later.restore(&earlier.save()).unwrap();
        assert!(later.check(0, &earlier.stamp(0, version).sectors(1)).is_ok());
        assert!(later.check(0, &[0; 512]).is_err() && later.check(1, &[0; 512]).is_ok());
        assert!(later.new_version() > version);
        assert!(Ledger::new(2, 0, 17, Expect::OwnWrites).restore(&earlier.save()).is_err());
    }

    #[test]
    fn neighbours_share_an_array_operation() {
        let mut ledger = Ledger::new(1, 0, 1024, Expect::Everything);
        for sectors in [0..8, 8..16, 24..32, 100..229] {
            ledger.record(sectors, Some(1));
        }
        assert_eq!(ledger.fewest_array_ops(), 4);
    }

    #[test]
    fn requests_never_overlap() {
        let mut ledger = Ledger::new(1, 0, 16, Expect::Everything);
        assert!(ledger.claim(0..8) && !ledger.claim(7..9) && ledger.claim(8..9));
        ledger.release(0..8);
        assert!(ledger.claim(7..8));
    }
}
