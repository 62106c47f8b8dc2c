//! A drive's volatile write cache, over a file.
//!
//! The file always has what a read of the drive would return. The cache is a list of what the
//! unsynced writes replaced, and losing power puts some of that back.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

const SECTOR_BYTES: usize = 512;
/// When more writes than this are unsynced, the oldest becomes durable by itself.
const CAPACITY: usize = 4096;

#[derive(Default)]
pub(super) struct VolatileCache {
    unsynced: VecDeque<Unsynced>,
    writes: u64,
}

struct Unsynced {
    serial: u64,
    offset: u64,
    replaced: Vec<u8>,
}

impl VolatileCache {
    pub fn write(&mut self, file: &File, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut replaced = vec![0; data.len()];
        file.read_exact_at(&mut replaced, offset)?;
        if self.unsynced.len() == CAPACITY {
            self.unsynced.pop_front();
        }
        self.unsynced.push_back(Unsynced { serial: self.writes, offset, replaced });
        self.writes += 1;
        file.write_all_at(data, offset)
    }

    /// How many writes it has taken. A sync covers only those that came before it began.
    pub fn writes(&self) -> u64 {
        self.writes
    }

    /// Makes the first `writes` durable.
    pub fn sync(&mut self, writes: u64) {
        while self.unsynced.pop_front_if(|it| it.serial < writes).is_some() {}
    }

    /// Each unsynced write is kept, lost, or torn between its sectors, whatever befalls the others.
    /// Returns how many sectors are lost.
    pub fn lose(&mut self, file: &File, rng: &mut fastrand::Rng) -> io::Result<u64> {
        let mut lost = 0;
        while let Some(Unsynced { offset, replaced, .. }) = self.unsynced.pop_back() {
            let lost_in_8 = [0, 1, 4, 8, 8][rng.usize(..5)];
            for (at, sector) in (offset..).step_by(SECTOR_BYTES).zip(replaced.chunks(SECTOR_BYTES))
            {
                if rng.u8(..8) < lost_in_8 {
                    file.write_all_at(sector, at)?;
                    lost += 1;
                }
            }
        }
        Ok(lost)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_power_cut_keeps_what_a_sync_covered_and_any_sectors_of_the_rest() -> io::Result<()> {
        let mut outcomes = BTreeSet::new();
        for seed in 0..200 {
            let (file, mut cache) = (tempfile::tempfile()?, VolatileCache::default());
            file.set_len(3 * 512)?;
            cache.write(&file, 0, &[1; 3 * 512])?;
            let covered = cache.writes();
            cache.write(&file, 512, &[2; 2 * 512])?;
            cache.sync(covered);
            cache.lose(&file, &mut fastrand::Rng::with_seed(seed))?;
            let mut bytes = [0; 3 * 512];
            file.read_exact_at(&mut bytes, 0)?;
            outcomes.insert([bytes[0], bytes[512], bytes[1024]]);
        }
        assert_eq!(outcomes, [[1, 1, 1], [1, 1, 2], [1, 2, 1], [1, 2, 2]].into());
        Ok(())
    }
}
