//! Keeping the daemon on the cores that the operator gave it.

use anyhow::ensure;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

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
