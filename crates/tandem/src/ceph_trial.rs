//! The child process in which a Ceph configuration is tried, since a bad one can abort its process.

use std::os::unix::process::CommandExt;
use std::process::Command;

pub fn command() -> Command {
    // This is the parent's own program, even after an upgrade has replaced the file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("tandem").arg("ceph-trial");
    command
}

pub fn run(uri: &str) -> anyhow::Result<()> {
    // A host repeats a trial that fails, and must not fill its disk with core dumps.
    rlimit::Resource::CORE.set(0, 0)?;
    Ok(tandem_array::run_ceph_trial(uri)?)
}
