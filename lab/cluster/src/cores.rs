//! Which of the machine's cores a process runs on. Cores are numbered as the kernel numbers them.

use anyhow::{Context, Result, ensure};
use rustix::io::Errno;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::local::FlashIo;

/// The cores that this thread may use.
pub fn allowed() -> Result<Vec<usize>> {
    Ok(list(&sched_getaffinity(None)?))
}

/// Confines this thread, and the threads and processes that it starts from now on.
pub fn confine_this_thread(cores: &[usize]) -> Result<()> {
    let confined = sched_setaffinity(None, &set(cores)?).is_ok() && allowed()? == cores;
    ensure!(confined, "this process may not use all of the cores {cores:?}: choose others");
    Ok(())
}

/// Confines every thread of another process. A process that has gone is no error.
pub fn confine_process(pid: u32, cores: &[usize]) -> Result<()> {
    let set = set(cores)?;
    for thread in std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
        let id = thread.file_name().to_str().and_then(|id| Pid::from_raw(id.parse().ok()?));
        match sched_setaffinity(Some(id.context("a thread has no id")?), &set) {
            Ok(()) | Err(Errno::SRCH) => {}
            Err(error) => return Err(error).context(format!("cannot confine process {pid}")),
        }
    }
    Ok(())
}

/// Cores of their own for some hosts, and those that are left.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Allotment {
    /// Each host's cores.
    pub hosts: Vec<Vec<usize>>,
    /// The core of each host's stand-in for a drive, if hosts have them.
    pub stand_ins: Vec<usize>,
    /// The lowest cores, where the machine's own work tends to run. There may be none.
    pub rest: Vec<usize>,
}

impl Allotment {
    /// Gives each host `each` of `cores`, and one more if its flash is polled.
    pub fn new(cores: &[usize], hosts: usize, each: usize, flash_io: FlashIo) -> Result<Self> {
        let extra = flash_io.cores_per_host();
        let each = each + extra;
        let spare = cores.len().checked_sub(hosts * each).with_context(|| {
            let (needed, found) = (hosts * each, cores.len());
            format!("{hosts} hosts need {needed} cores, and there are {found}: lower --cores")
        })?;
        let (rest, given) = cores.split_at(spare);
        let (stand_ins, hosts): (Vec<_>, _) =
            given.chunks(each).map(|own| (&own[..extra], own[extra..].to_vec())).unzip();
        Ok(Self { hosts, stand_ins: stand_ins.concat(), rest: rest.into() })
    }
}

/// Reads a list such as `0-3,8`, as `taskset` takes it. The result is in order.
pub fn parse_list(text: &str) -> Result<Vec<usize>> {
    let mut cores = CpuSet::new();
    for part in text.split(',') {
        let (first, last) = part.split_once('-').unwrap_or((part, part));
        let range = first.parse::<usize>().ok().zip(last.parse().ok());
        let range = range.filter(|&(first, last)| first <= last && last < CpuSet::MAX_CPU);
        let (first, last) = range.context("write a list of cores, as in 0-3,8")?;
        (first..=last).for_each(|core| cores.set(core));
    }
    Ok(list(&cores))
}

fn set(cores: &[usize]) -> Result<CpuSet> {
    let mut set = CpuSet::new();
    for &core in cores {
        ensure!(core < CpuSet::MAX_CPU, "there is no core {core}");
        set.set(core);
    }
    Ok(set)
}

fn list(set: &CpuSet) -> Vec<usize> {
    (0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_get_the_highest_cores_and_share_none() {
        let allot = |each, flash_io| {
            let it = Allotment::new(&[0, 1, 4, 5, 9], 2, each, flash_io).ok()?;
            Some((it.hosts, it.stand_ins, it.rest))
        };
        assert_eq!(
            allot(2, FlashIo::Mapped),
            Some((vec![vec![1, 4], vec![5, 9]], vec![], vec![0]))
        );
        assert_eq!(allot(1, FlashIo::Polled), Some((vec![vec![4], vec![9]], vec![1, 5], vec![0])));
        assert_eq!([allot(3, FlashIo::Mapped), allot(2, FlashIo::Polled)], [None, None]);
    }

    #[test]
    fn a_list_has_cores_and_ranges() {
        assert_eq!(parse_list("8,0-2,1").unwrap(), [0, 1, 2, 8]);
        assert!(["", "3-1", "a", "0-99999"].iter().all(|text| parse_list(text).is_err()));
    }
}
