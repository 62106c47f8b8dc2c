//! From a write's id to its data, and from a read's data back to ids.

use std::ops::Range;

use tandem_guest::{Stamp, stamp};

use super::{Content, Outcome, RequestId};

/// The unit in which writes are atomic, and in which histories are judged.
pub const SECTOR_BYTES: u64 = stamp::SECTOR_BYTES as u64;

impl RequestId {
    /// What this write puts in `sectors`. The id alone tells runs and disks apart.
    pub fn data(self, sectors: &Range<u64>) -> Vec<u8> {
        let first = Stamp { run: 0, disk: 0, sector: sectors.start, version: self.0 };
        first.sectors((sectors.end - sectors.start) as usize)
    }
}

impl Outcome {
    /// A success that returned `data`, from sector `start` on.
    pub fn found(start: u64, data: &[u8]) -> Self {
        let mut runs: Vec<(Content, u32)> = Vec::new();
        for (address, sector) in (start..).zip(stamp::contents(data)) {
            let content = match sector.version(0, 0, address) {
                Ok(0) => Content::Zeros,
                Ok(id) => Content::Written(RequestId(id)),
                Err(_) => Content::Garbage,
            };
            match runs.last_mut() {
                Some((last, count)) if *last == content => *count += 1,
                _ => runs.push((content, 1)),
            }
        }
        Self::Done(runs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: RequestId = RequestId(77);

    #[test]
    fn data_names_its_write() {
        let read = [ID.data(&(5..8)), vec![0; 512]].concat();
        let runs = vec![(Content::Written(ID), 3), (Content::Zeros, 1)];
        assert_eq!(Outcome::found(5, &read), Outcome::Done(runs));
    }

    #[test]
    fn data_at_the_wrong_address_is_garbage() {
        let runs = vec![(Content::Garbage, 2)];
        assert_eq!(Outcome::found(6, &ID.data(&(5..7))), Outcome::Done(runs));
    }
}
