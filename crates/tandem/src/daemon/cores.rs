//! Dividing the cores that the operator gave the daemon among its threads.

use anyhow::ensure;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tandem_protocol::MAX_SHARDS;

/// Which threads run where.
#[derive(Debug, PartialEq, Eq)]
pub struct Placement {
    /// There is a data thread for each shard. These are the cores that they have to themselves, if any.
    pub shards: Vec<Option<usize>>,
    /// The cores of all other threads. With none, they may use any.
    pub others: Vec<usize>,
    /// Whether the shards leave a core for the bulk thread, which is one of those others.
    pub has_bulk_thread: bool,
}

/// A host that has been given no cores has up to this many shards. They sleep while they are idle.
const DEFAULT_SHARDS: usize = 3;
/// It has one for this many of the machine's cores, so that guests keep most of them.
const MACHINE_CORES_PER_SHARD: usize = 4;
/// It has one for this much flash, because a small host may be one of hundreds on its machine.
const FLASH_BYTES_PER_SHARD: u64 = 1 << 30;

/// What decides the threads of a host that has been given no cores.
#[derive(Clone, Copy)]
pub struct Machine {
    pub cores: usize,
    /// `None` is a whole device.
    pub flash_bytes: Option<u64>,
}

impl Machine {
    pub fn this(flash_bytes: Option<u64>) -> Self {
        Self { cores: std::thread::available_parallelism().map_or(1, usize::from), flash_bytes }
    }
}

impl Placement {
    /// The bulk thread, the array client and etcd would each hold up a shard that shared their core.
    /// So they keep one, and with too few cores nothing is pinned.
    pub fn new(cores: &[usize], wanted_shards: usize, machine: Machine) -> Self {
        let count = match (wanted_shards, cores.len()) {
            (0, 0) => {
                let by_flash = machine.flash_bytes.unwrap_or(u64::MAX) / FLASH_BYTES_PER_SHARD;
                DEFAULT_SHARDS.min(machine.cores / MACHINE_CORES_PER_SHARD).min(by_flash as usize)
            }
            (0, cores) => cores - 1,
            (wanted, _) => wanted,
        };
        let count = count.clamp(1, MAX_SHARDS);
        if count >= cores.len() {
            let has_bulk_thread = cores.is_empty() && machine.cores > 1;
            return Self { shards: vec![None; count], others: cores.to_vec(), has_bulk_thread };
        }
        let (others, shards) = cores.split_at(cores.len() - count);
        let shards = shards.iter().copied().map(Some).collect();
        Self { shards, others: others.to_vec(), has_bulk_thread: true }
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
            let machine = Machine { cores: 2, flash_bytes: None };
            let Placement { shards, others, .. } = Placement::new(cores, wanted, machine);
            (shards, others)
        };
        assert_eq!(place(&[4, 5, 6, 7], 0), (vec![Some(5), Some(6), Some(7)], vec![4]));
        assert_eq!(place(&[4, 5, 6, 7], 2), (vec![Some(6), Some(7)], vec![4, 5]));
        assert_eq!(place(&[4], 0), (vec![None], vec![4]));
        assert_eq!(place(&[], 0), (vec![None], vec![]));
        assert_eq!(place(&[4, 5], 3), (vec![None; 3], vec![4, 5]));
    }

    #[test]
    fn a_host_with_no_cores_setting_gets_threads_by_the_size_of_its_machine_and_its_flash() {
        let threads = |given: &[usize], cores, flash_bytes| {
            let placement = Placement::new(given, 0, Machine { cores, flash_bytes });
            (placement.shards.len(), placement.has_bulk_thread)
        };
        assert_eq!(threads(&[], 64, None), (3, true));
        assert_eq!(threads(&[], 8, None), (2, true));
        assert_eq!(threads(&[], 64, Some(32 << 20)), (1, true));
        assert_eq!(threads(&[], 1, None), (1, false));
        assert_eq!(threads(&[4], 64, None), (1, false));
        assert_eq!(threads(&[4, 5], 64, None), (1, true));
    }
}
