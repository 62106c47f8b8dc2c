//! A digest of the disk that an image restores, whichever images of its chain the data is in.
//!
//! It is a sum over the clusters that are not zeros, so a run brings it up to date from the clusters that it copies.
//! The disk is dealt into stripes, each with its own sum, so that a run can verify a part of a large one.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::Result;
use crc_fast::CrcAlgorithm::Crc64Nvme;
use serde::{Deserialize, Serialize};
use tandem_nbd::STATE_ZERO;

use super::image::{CLUSTER_BYTES, cluster_runs, is_zeros};
use super::libnbd::Connection;

const STRIPES: usize = 32;
/// So much of the disk goes to one stripe, and the next as much to the next.
const REGION_BYTES: u64 = 256 << 20;
/// A run verifies at least so many, however much data they have.
const FEWEST_STRIPES: usize = STRIPES / 4;
const READ_BYTES: u64 = 2 << 20;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    stripes: [Stripe; STRIPES],
    /// Where the next run begins to verify.
    next_stripe: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Stripe {
    sum: u64,
    clusters: u64,
}

/// How much of an image's data has been compared with its digest.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Coverage {
    pub verified_bytes: u64,
    pub unverified_bytes: u64,
}

impl Stripe {
    fn add(&mut self, sum: u64, clusters: u64) {
        *self = Self {
            sum: self.sum.wrapping_add(sum),
            clusters: self.clusters.wrapping_add(clusters),
        };
    }
}

fn stripe_at(offset: u64) -> usize {
    (offset / REGION_BYTES) as usize % STRIPES
}

impl Digest {
    /// Reads ranges of an image, which must begin at clusters. What lies past its end counts as zeros.
    pub fn of(image: &Connection, ranges: impl IntoIterator<Item = Range<u64>>) -> Result<Self> {
        let (size_bytes, mut digest, mut buffer) =
            (image.size_bytes()?, Self::default(), Vec::new());
        let has_data = |flags| flags & STATE_ZERO == 0;
        for Range { start, end } in ranges {
            cluster_runs(image, start..end.min(size_bytes), has_data, |run, has_data| {
                for at in run.clone().step_by(READ_BYTES as usize).take_while(|_| has_data) {
                    buffer.resize(READ_BYTES.min(run.end - at) as usize, 0);
                    image.read(at, &mut buffer)?;
                    digest.add_data(at, &buffer);
                }
                Ok(())
            })?;
        }
        Ok(digest)
    }

    /// `data` begins at a cluster, and ends with one or with the disk.
    pub fn add_data(&mut self, offset: u64, data: &[u8]) {
        let clusters = (offset..).step_by(CLUSTER_BYTES).zip(data.chunks(CLUSTER_BYTES));
        for (at, cluster) in clusters.filter(|(_, it)| !is_zeros(it)) {
            let mut checksum = crc_fast::Digest::new(Crc64Nvme);
            checksum.update(cluster);
            // A disk that grows gets zeros there.
            checksum.update(&vec![0; CLUSTER_BYTES - cluster.len()]);
            // The factor is odd, so it keeps any two checksums apart, and it shows data that has moved.
            let term = checksum.finalize().wrapping_mul(at / CLUSTER_BYTES as u64 * 2 + 1);
            self.stripes[stripe_at(at)].add(term, 1);
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.stripes
            .iter_mut()
            .zip(other.stripes)
            .for_each(|(own, it)| own.add(it.sum, it.clusters));
    }

    pub fn subtract(&mut self, other: &Self) {
        for (own, it) in self.stripes.iter_mut().zip(other.stripes) {
            own.add(it.sum.wrapping_neg(), it.clusters.wrapping_neg());
        }
    }

    /// Verifies the stripes whose turn it is, until they have `enough_bytes` of data, and passes the turn to the next
    /// ones. Returns `None` unless they are in `image` as this says.
    pub fn verify(&mut self, image: &Connection, enough_bytes: u64) -> Result<Option<Coverage>> {
        let mut due = self.take_turn(enough_bytes);
        // These need no reads, and the coverage has no bytes to show that they were left out.
        due.extend((0..STRIPES).filter(|at| self.stripes[*at].clusters == 0));
        let starts = (0..image.size_bytes()?).step_by(REGION_BYTES as usize);
        let regions = starts.filter(|at| due.contains(&stripe_at(*at)));
        let found = Self::of(image, regions.map(|at| at..at + REGION_BYTES))?;
        let is_intact = due.iter().all(|at| found.stripes[*at] == self.stripes[*at]);
        let verified_bytes = found.data_bytes();
        let unverified_bytes = self.data_bytes().saturating_sub(verified_bytes);
        Ok(is_intact.then_some(Coverage { verified_bytes, unverified_bytes }))
    }

    /// Counts whole clusters, and none that is zeros.
    fn data_bytes(&self) -> u64 {
        let clusters = self.stripes.iter().map(|it| it.clusters).fold(0, u64::saturating_add);
        clusters.saturating_mul(CLUSTER_BYTES as u64)
    }

    fn take_turn(&mut self, enough_bytes: u64) -> BTreeSet<usize> {
        let (mut due, mut clusters) = (BTreeSet::new(), 0_u64);
        while due.len() < FEWEST_STRIPES
            || (due.len() < STRIPES && clusters < enough_bytes / CLUSTER_BYTES as u64)
        {
            let stripe = self.next_stripe % STRIPES;
            due.insert(stripe);
            clusters = clusters.saturating_add(self.stripes[stripe].clusters);
            self.next_stripe = (stripe + 1) % STRIPES;
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(clusters: &[(u64, &[u8])]) -> Digest {
        let mut digest = Digest::default();
        clusters.iter().for_each(|(at, data)| digest.add_data(at * CLUSTER_BYTES as u64, data));
        digest
    }

    #[test]
    fn a_digest_shows_changed_and_moved_data_but_not_added_zeros() {
        let digest = of(&[(0, b"a"), (1, b"b")]);
        assert_ne!(digest, of(&[(0, b"a"), (1, b"c")]));
        assert_ne!(digest, of(&[(0, b"b"), (1, b"a")]));
        assert_ne!(digest, of(&[(0, b"a")]));
        assert_eq!(digest, of(&[(0, b"a"), (1, b"b\0\0"), (2, b"\0")]));
    }

    #[test]
    fn a_small_disk_is_verified_in_each_run_and_any_other_in_four() {
        for (gib, runs) in [(0, 1), (64, 1), (128, 2), (256, 4), (65_536, 4)] {
            let clusters = (gib << 30) / (STRIPES * CLUSTER_BYTES) as u64;
            let mut digest =
                Digest { stripes: [Stripe { sum: 0, clusters }; STRIPES], next_stripe: 5 };
            let mut due = Vec::from_iter((0..runs).flat_map(|_| digest.take_turn(64 << 30)));
            due.sort();
            assert_eq!(due, Vec::from_iter(0..STRIPES), "{gib} GiB");
        }
    }
}
