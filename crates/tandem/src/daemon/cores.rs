//! Dividing the cores that the operator gave the daemon among its threads.

use anyhow::ensure;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tandem_protocol::MAX_SHARDS;

/// Which threads run where.
#[derive(Debug, PartialEq, Eq)]
pub struct Placement {
    /// There is a data thread for each shard. These are the cores that they have to themselves, if any.
    pub shards: Vec<Option<usize>>,
    /// The same for the link threads.
    pub links: Vec<Option<usize>>,
    /// The cores of all other threads. With none, they may use any.
    pub others: Vec<usize>,
    /// Whether those leave a core for the bulk thread, which is one of the others.
    pub has_bulk_thread: bool,
}

/// One link thread cannot receive all of one disk's surge, and a shard cannot keep a third busy.
const LINKS_PER_SHARD: usize = 2;
/// A host that has been given no cores has the threads of up to this many. They sleep while they are idle.
const DEFAULT_CORES: usize = 4;
/// It has one for this many of the machine's cores, so that guests keep most of them.
const MACHINE_CORES_PER_THREAD: usize = 4;
/// It has one for this much flash, because a small host may be one of hundreds on its machine.
const FLASH_BYTES_PER_THREAD: u64 = 512 << 20;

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
    /// The array client and etcd would each hold up a thread that shared their core. So they keep one, with
    /// the bulk thread or else the only link thread. With too few cores nothing is pinned.
    pub fn new(cores: &[usize], wanted_shards: usize, machine: Machine) -> Self {
        let by_flash = machine.flash_bytes.unwrap_or(u64::MAX) / FLASH_BYTES_PER_THREAD;
        let threads = match cores.len() {
            0 if wanted_shards > 1 => wanted_shards + LINKS_PER_SHARD + 1,
            0 => DEFAULT_CORES.min(machine.cores / MACHINE_CORES_PER_THREAD).min(by_flash as usize),
            given => given,
        };
        let for_own_use = threads.saturating_sub(1);
        let shards = match wanted_shards {
            0 => for_own_use / (1 + LINKS_PER_SHARD),
            wanted => wanted,
        };
        let shards = shards.clamp(1, MAX_SHARDS);
        let links = for_own_use.saturating_sub(shards).min(LINKS_PER_SHARD * shards);
        let pinned = Some(shards + links).filter(|it| *it < cores.len()).unwrap_or(0);
        let (others, own) = cores.split_at(cores.len() - pinned);
        let mut own = own.iter().rev().copied();
        Self {
            shards: (0..shards).map(|_| own.next()).collect(),
            links: (0..links.max(1)).map(|_| own.next()).collect(),
            others: others.to_vec(),
            has_bulk_thread: links > 0,
        }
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
    fn shards_and_then_links_get_every_core_but_one_and_share_what_there_is_if_that_is_too_little()
    {
        let place = |cores: &[usize], wanted| {
            let machine = Machine { cores: 2, flash_bytes: None };
            let it = Placement::new(cores, wanted, machine);
            (it.shards, it.links, it.others, it.has_bulk_thread)
        };
        let own = |cores: &[usize]| Vec::from_iter(cores.iter().copied().map(Some));
        assert_eq!(place(&[4, 5, 6, 7], 0), (own(&[7]), own(&[6, 5]), vec![4], true));
        assert_eq!(place(&[4, 5, 6, 7], 2), (own(&[7, 6]), own(&[5]), vec![4], true));
        assert_eq!(place(&[4, 5, 6, 7], 3), (own(&[7, 6, 5]), vec![None], vec![4], false));
        assert_eq!(place(&[3, 4, 5, 6, 7], 0), (own(&[7]), own(&[6, 5]), vec![3, 4], true));
        assert_eq!(place(&[1, 2, 3, 4, 5, 6, 7], 0).0, own(&[7, 6]));
        assert_eq!(place(&[4, 5], 0), (own(&[5]), vec![None], vec![4], false));
        assert_eq!(place(&[4], 0), (vec![None], vec![None], vec![4], false));
        assert_eq!(place(&[], 0), (vec![None], vec![None], vec![], false));
        assert_eq!(place(&[], 2), (vec![None; 2], vec![None; 2], vec![], true));
        assert_eq!(place(&[4, 5], 3), (vec![None; 3], vec![None], vec![4, 5], false));
    }

    #[test]
    fn a_host_with_no_cores_setting_gets_threads_by_the_size_of_its_machine_and_its_flash() {
        let threads = |cores, flash_bytes| {
            let placement = Placement::new(&[], 0, Machine { cores, flash_bytes });
            (placement.shards.len(), placement.links.len(), placement.has_bulk_thread)
        };
        assert_eq!(threads(64, None), (1, 2, true));
        assert_eq!(threads(12, None), (1, 1, true));
        assert_eq!(threads(64, Some(32 << 20)), (1, 1, false));
        assert_eq!(threads(1, None), (1, 1, false));
    }
}
