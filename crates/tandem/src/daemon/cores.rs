//! Dividing the cores that the operator gave the daemon among its threads.

use anyhow::ensure;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tandem_protocol::MAX_SHARDS;

/// Which threads run where.
#[derive(Debug, PartialEq, Eq)]
pub struct Placement {
    /// For each shard of the data path, the core that it has to itself, if any.
    pub shards: Vec<Option<usize>>,
    /// The cores of all other threads. With none, they may use any.
    pub others: Vec<usize>,
}

impl Placement {
    /// The array client and etcd wake thousands of times a second, and each time would hold up a
    /// shard that shared their core. So they keep one, and with too few cores nothing is pinned.
    pub fn new(cores: &[usize], wanted_shards: usize) -> Self {
        let count = if wanted_shards == 0 { cores.len().saturating_sub(1) } else { wanted_shards };
        let count = count.clamp(1, MAX_SHARDS);
        if count >= cores.len() {
            return Self { shards: vec![None; count], others: cores.to_vec() };
        }
        let (others, shards) = cores.split_at(cores.len() - count);
        Self { shards: shards.iter().copied().map(Some).collect(), others: others.to_vec() }
    }
}

/// Confines this thread, and so those that it starts. With no cores it does nothing.
pub fn confine_to(cores: &[usize]) -> anyhow::Result<()> {
    if cores.is_empty() {
        return Ok(());
    }
    let mut wanted = CpuSet::new();
    for &core in cores {
        ensure!(core < CpuSet::MAX_CPU, "there is no core {core}");
        wanted.set(core);
    }
    // The kernel leaves out the cores that it cannot give, and fails only if that is all of them.
    let given = sched_setaffinity(None, &wanted).and_then(|()| sched_getaffinity(None));
    for &core in cores {
        let is_given = given.is_ok_and(|given| given.is_set(core));
        ensure!(is_given, "core {core} is missing, offline, or outside this process's cpuset");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_get_every_core_but_one_and_share_what_there_is_if_that_is_too_little() {
        let place = |cores: &[usize], wanted| {
            let Placement { shards, others } = Placement::new(cores, wanted);
            (shards, others)
        };
        assert_eq!(place(&[4, 5, 6, 7], 0), (vec![Some(5), Some(6), Some(7)], vec![4]));
        assert_eq!(place(&[4, 5, 6, 7], 2), (vec![Some(6), Some(7)], vec![4, 5]));
        assert_eq!(place(&[4], 0), (vec![None], vec![4]));
        assert_eq!(place(&[], 0), (vec![None], vec![]));
        assert_eq!(place(&[4, 5], 3), (vec![None; 3], vec![4, 5]));
    }
}
