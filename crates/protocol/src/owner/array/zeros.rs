//! How many zeros go in one request.
//!
//! A thin volume unmaps a gigabyte in milliseconds, and a thick one may have to write every sector. One
//! such request would miss its deadline, and hold up the flushes and write-throughs that wait for it. So
//! each volume's requests are sized by the time that they take.

use std::cell::Cell;
use std::time::Duration;

use tandem_log::SECTOR_BYTES;
use tandem_log::record::MAX_RANGE_SECTORS;

const AIM: Duration = Duration::from_millis(500);
/// The first request has this size. It costs a thin volume about as much as one write does.
pub const ZERO_BYTES_PER_PERMIT: u64 = 64 << 20;
/// A queue at the array makes requests of every size slow, and smaller ones would only lengthen it.
const FEWEST_BYTES: u64 = 4 << 20;

/// Always a power of two, so that requests keep the alignment of their range.
pub struct ZeroSize(Cell<u64>);

impl Default for ZeroSize {
    fn default() -> Self {
        Self(ZERO_BYTES_PER_PERMIT.into())
    }
}

impl ZeroSize {
    pub fn sectors(&self) -> u64 {
        self.0.get() / SECTOR_BYTES
    }

    /// A request has ended after `took`, and has zeroed so many bytes.
    pub fn note(&self, bytes: u64, took: Duration) {
        let in_time = (bytes as f64 * AIM.div_duration_f64(took)) as u64;
        let size = match took > AIM {
            true => self.0.get().min(in_time).max(self.0.get() / 8),
            false => self.0.get().max(in_time.min(4 * bytes)),
        };
        self.0.set(1 << size.clamp(FEWEST_BYTES, MAX_RANGE_SECTORS * SECTOR_BYTES).ilog2());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_settle_at_what_the_volume_zeroes_in_half_a_second() {
        let size = ZeroSize::default();
        let settled_mib = [100_000, 100, 1, 300].map(|mib_per_second| {
            for _ in 0..4 {
                let bytes = size.sectors() * SECTOR_BYTES;
                size.note(bytes, Duration::from_secs(bytes >> 20) / mib_per_second);
            }
            (size.sectors() * SECTOR_BYTES) >> 20
        });
        assert_eq!(settled_mib, [1024, 32, 4, 128]);
    }
}
