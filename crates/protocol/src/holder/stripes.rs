//! Which of a host's drives gets each stretch of a log.
//!
//! Data is lost when every drive that has some record is ruined. If hosts chose apart, any drive of one
//! would share records with any drive of its partner. So they all choose by the disk and the position in
//! its log, and a drive shares records with only one drive of a like partner. This is a preference, and
//! no promise rests on it.

use tandem_log::{DiskId, Seq};

/// A stripe's last segment is closed half full on average, which wastes 1.6% of the log's space.
pub(super) const SEGMENTS_IN_A_STRIPE: u64 = 32;
/// On a smaller drive, a few stripes would fill it while its neighbours stood empty.
pub(super) const LEAST_SEGMENTS: u32 = 32 * SEGMENTS_IN_A_STRIPE as u32;

/// A stretch of one disk's log that goes to one drive.
pub(super) struct Stripe {
    pub end: Seq,
    /// Its place along a host's drives, in parts of 2^64.
    point: u64,
}

impl Stripe {
    pub fn around(disk: DiskId, seq: Seq, sectors: u64) -> Self {
        /// Steps of the golden ratio spread any run of stripes evenly.
        const STEP: u64 = 0x9e37_79b9_7f4a_7c15;
        let (number, first) = (seq.0 / sectors, fastrand::Rng::with_seed(disk.0).u64(..));
        let end = Seq((number + 1) * sectors);
        Self { end, point: first.wrapping_add(number.wrapping_mul(STEP)) }
    }

    /// Its drive, among these with their sizes. Each gets stripes in proportion to its size.
    pub fn choose<D: Copy>(&self, drives: &[(D, u32)]) -> Option<D> {
        let total: u128 = drives.iter().map(|it| u128::from(it.1)).sum();
        let (target, mut passed) = ((u128::from(self.point) * total) >> u64::BITS, 0);
        drives.iter().find_map(|(drive, size)| {
            passed += u128::from(*size);
            (target < passed).then_some(*drive)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn stripes() -> impl Iterator<Item = Stripe> {
        (0..400).map(|number| Stripe::around(DiskId(7), Seq(number * 100 + 50), 100))
    }

    #[test]
    fn one_log_fills_drives_in_proportion_to_their_sizes() {
        let mut counts = [0usize; 3];
        stripes().for_each(|it| counts[it.choose(&[(0, 10), (1, 10), (2, 20)]).unwrap()] += 1);
        assert!(counts.iter().zip([100, 100, 200]).all(|(got, due)| got.abs_diff(due) <= 3));
    }

    #[test]
    fn hosts_with_unlike_drives_share_records_between_few_pairs_of_them() {
        let drives = |count| Vec::from_iter((0..count).map(|drive| (drive, 10)));
        let pairs = |one, other| {
            let pair = |it: Stripe| (it.choose(&drives(one)), it.choose(&drives(other)));
            BTreeSet::from_iter(stripes().map(pair)).len()
        };
        assert_eq!([pairs(8, 8), pairs(8, 4), pairs(8, 7)], [8, 8, 14]);
    }
}
