//! The finished writes of one trace.
//!
//! Writes are summed in buckets by their total time. The slowest hundredth is then the top buckets,
//! whatever the length of the trace, and shards' summaries add up.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use tandem_log::{DiskId, HostId};

use tandem_protocol::SMALL_REQUEST_BYTES;

use super::{Stage, Work};

/// A bucket is at most 1/32 of its lower bound wide.
const PRECISION_BITS: u32 = 5;
/// How many writes of each size are kept whole.
const SLOWEST_KEPT: usize = 5;

/// What a trace found.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    /// Writes of up to 16 KiB.
    pub small: Distribution,
    /// The others.
    pub large: Distribution,
    /// The disks with writes that were still waiting at the end, whenever those began.
    pub unanswered: BTreeMap<DiskId, Unanswered>,
}

/// One disk's writes that have no answer yet.
#[derive(Clone, Copy, Debug, Default)]
pub struct Unanswered {
    /// How many the host has been given.
    pub writes: u64,
    /// How long the oldest has waited.
    pub longest_nanos: u64,
}

/// One finished write.
#[derive(Clone, Debug)]
pub struct TracedWrite {
    /// Its disk.
    pub disk: DiskId,
    /// Its size.
    pub bytes: u64,
    pub(super) peer: Option<HostId>,
    pub(super) total_nanos: u64,
    pub(super) stage_nanos: [u64; Stage::COUNT],
    pub(super) work_nanos: [u64; Work::COUNT],
}

/// Finished writes, by their total time.
#[derive(Clone, Debug, Default)]
pub struct Distribution {
    buckets: BTreeMap<u64, Sums>,
    /// The slowest first.
    slowest: Vec<TracedWrite>,
}

/// Where some writes' time went, in nanoseconds for each write.
#[derive(Clone, Debug)]
pub struct Mean {
    /// The sum of the stages.
    pub total: f64,
    /// What they waited for.
    pub stages: BTreeMap<Stage, f64>,
    /// What their thread did meanwhile.
    pub work: BTreeMap<Work, f64>,
    /// The peer that they waited for most.
    pub peer: Option<HostId>,
    /// The disk whose writes took most of the time.
    pub disk: Option<DiskId>,
}

/// Nanoseconds, summed over `writes`.
#[derive(Clone, Debug, Default)]
struct Sums {
    writes: f64,
    stages: [f64; Stage::COUNT],
    work: [f64; Work::COUNT],
    peers: BTreeMap<HostId, f64>,
    disks: BTreeMap<DiskId, f64>,
}

impl Summary {
    pub(super) fn add(&mut self, write: &TracedWrite) {
        if write.bytes <= SMALL_REQUEST_BYTES { &mut self.small } else { &mut self.large }
            .add(write);
    }

    /// Adds another shard's, whose disks are others.
    pub(crate) fn merge(mut self, other: Self) -> Self {
        self.small.merge(other.small);
        self.large.merge(other.large);
        self.unanswered.extend(other.unanswered);
        self
    }
}

impl TracedWrite {
    /// Where its time went.
    pub fn times(&self) -> Mean {
        let mut sums = Sums::default();
        sums.add(self);
        sums.mean()
    }
}

impl Distribution {
    fn add(&mut self, write: &TracedWrite) {
        let shift = write.total_nanos.max(1).ilog2().saturating_sub(PRECISION_BITS);
        self.buckets.entry(write.total_nanos >> shift << shift).or_default().add(write);
        self.keep_if_slow(write);
    }

    fn keep_if_slow(&mut self, write: &TracedWrite) {
        let rank = self.slowest.partition_point(|kept| kept.total_nanos >= write.total_nanos);
        if rank < SLOWEST_KEPT {
            self.slowest.insert(rank, write.clone());
            self.slowest.truncate(SLOWEST_KEPT);
        }
    }

    fn merge(&mut self, other: Self) {
        for (bound, sums) in &other.buckets {
            self.buckets.entry(*bound).or_default().add_part(sums, 1.0);
        }
        other.slowest.iter().for_each(|write| self.keep_if_slow(write));
    }

    /// How many there are.
    pub fn writes(&self) -> u64 {
        self.buckets.values().map(|sums| sums.writes as u64).sum()
    }

    /// The slowest few, the slowest first.
    pub fn slowest(&self) -> &[TracedWrite] {
        &self.slowest
    }

    /// The total in nanoseconds that this fraction of the writes stayed within, to about 3%.
    pub fn quantile(&self, fraction: f64) -> Option<f64> {
        let mut left = (self.writes() as f64 * fraction).ceil();
        let sums = self.buckets.values().find(|sums| {
            left -= sums.writes;
            left <= 0.0
        })?;
        Some(sums.mean().total)
    }

    /// The mean of the slowest `fraction` of the writes, and of at least one.
    pub fn mean_of_slowest(&self, fraction: f64) -> Option<Mean> {
        let wanted = (self.writes() as f64 * fraction).ceil();
        let mut taken = Sums::default();
        for sums in self.buckets.values().rev() {
            if taken.writes + 0.5 < wanted {
                taken.add_part(sums, ((wanted - taken.writes) / sums.writes).min(1.0));
            }
        }
        (wanted > 0.0).then(|| taken.mean())
    }
}

impl Sums {
    fn add(&mut self, write: &TracedWrite) {
        self.writes += 1.0;
        add_each(&mut self.stages, write.stage_nanos.map(|nanos| nanos as f64));
        add_each(&mut self.work, write.work_nanos.map(|nanos| nanos as f64));
        *self.disks.entry(write.disk).or_default() += write.total_nanos as f64;
        if let Some(peer) = write.peer {
            let stages = Stage::ALL.iter().filter(|stage| stage.is_at_a_peer());
            let nanos: u64 = stages.map(|stage| write.stage_nanos[*stage as usize]).sum();
            *self.peers.entry(peer).or_default() += nanos as f64;
        }
    }

    fn add_part(&mut self, other: &Self, part: f64) {
        self.writes += other.writes * part;
        add_each(&mut self.stages, other.stages.map(|nanos| nanos * part));
        add_each(&mut self.work, other.work.map(|nanos| nanos * part));
        for (peer, nanos) in &other.peers {
            *self.peers.entry(*peer).or_default() += nanos * part;
        }
        for (disk, nanos) in &other.disks {
            *self.disks.entry(*disk).or_default() += nanos * part;
        }
    }

    fn mean(&self) -> Mean {
        let each = |nanos: f64| nanos / self.writes;
        Mean {
            total: each(self.stages.iter().sum()),
            stages: Stage::ALL.iter().copied().zip(self.stages.map(each)).collect(),
            work: Work::ALL.iter().copied().zip(self.work.map(each)).collect(),
            peer: largest(&self.peers),
            disk: largest(&self.disks),
        }
    }
}

fn add_each<const N: usize>(sums: &mut [f64; N], more: [f64; N]) {
    sums.iter_mut().zip(more).for_each(|(sum, more)| sum.add_assign(more));
}

fn largest<K: Copy>(sums: &BTreeMap<K, f64>) -> Option<K> {
    sums.iter().max_by(|a, b| a.1.total_cmp(b.1)).map(|(key, _)| *key)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(disk: u64, stage: Stage, nanos: u64) -> TracedWrite {
        let mut stage_nanos = [0; Stage::COUNT];
        stage_nanos[stage as usize] = nanos;
        let (disk, work_nanos) = (DiskId(disk), Default::default());
        TracedWrite { disk, bytes: 512, peer: None, total_nanos: nanos, stage_nanos, work_nanos }
    }

    #[test]
    fn the_slowest_hundredth_of_two_shards_is_found_among_many_writes_in_few_buckets() {
        let (mut one, mut other) = (Summary::default(), Summary::default());
        (0..99_000).for_each(|n| one.add(&write(1, Stage::Link, 50_000 + n)));
        (0..1000).for_each(|n| other.add(&write(2, Stage::OwnFlash, 1_000_000 + 2 * n)));
        let all = one.merge(other).small;
        assert!(all.writes() == 100_000 && all.buckets.len() < 100);

        let slow = all.mean_of_slowest(0.01).unwrap();
        assert_eq!((slow.total, slow.stages[&Stage::Link]), (1_000_999.0, 0.0));
        assert_eq!(slow.disk, Some(DiskId(2)));
        assert_eq!(all.mean_of_slowest(1.0).unwrap().disk, Some(DiskId(1)));
        assert!((all.quantile(0.5).unwrap() / 100_000.0 - 1.0).abs() < 0.03);
        let slowest: Vec<_> = all.slowest().iter().map(|it| it.total_nanos - 1_000_000).collect();
        assert_eq!(slowest, [1998, 1996, 1994, 1992, 1990]);
    }

    #[test]
    fn no_writes_have_no_figures() {
        let none = Distribution::default();
        assert!(none.quantile(0.5).is_none() && none.mean_of_slowest(0.01).is_none());
    }
}
