//! Replacing the daemon with a new run of its program, because a run cannot change its flash or its cluster.

use std::convert::Infallible;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::thread::{CpuSet, sched_setaffinity};
use sd_notify::NotifyState;

/// Tells the new run why it was started.
const REASON_VARIABLE: &str = "TANDEM_STARTED_AFRESH";

/// Ends a run that has not joined the cluster, so that the next can have other drives.
#[derive(Clone, Copy, Debug)]
pub enum Afresh {
    /// The run lacked one of its drives.
    LateDrive,
    /// The process began without flash, and could not ask whether the one that has appeared is retired.
    LateFlash,
    /// That flash is retired, so the next run leaves it out.
    RetiredFlash,
}

impl Afresh {
    pub fn began_this_run(self) -> bool {
        std::env::var(REASON_VARIABLE).is_ok_and(|it| it == format!("{self:?}"))
    }
}

impl std::fmt::Display for Afresh {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::LateDrive | Self::LateFlash => {
                "a drive that was missing can be opened now, so the daemon starts afresh"
            }
            Self::RetiredFlash => {
                "the flash that has come back was retired, so the daemon goes on without it: erase \
                 it, and then restart the daemon"
            }
        })
    }
}

impl std::error::Error for Afresh {}

/// The process keeps its pid, so it needs no supervisor.
pub fn start(cores: &CpuSet, reason: Option<&Afresh>) -> anyhow::Result<Infallible> {
    sched_setaffinity(None, cores)?;
    let mut program = Command::new(std::env::current_exe()?);
    program.args(std::env::args_os().skip(1));
    // The descriptors that the first three describe have been closed.
    for name in ["LISTEN_PID", "LISTEN_FDS", "LISTEN_FDNAMES", REASON_VARIABLE] {
        program.env_remove(name);
    }
    // Guests would wait for ever in the backlog of a socket that only systemd still has.
    for name in std::env::var("LISTEN_FDNAMES").iter().flat_map(|it| it.split(':')) {
        sd_notify::notify(&[NotifyState::FdStoreRemove, NotifyState::FdName(name)])?;
    }
    program.envs(reason.map(|it| (REASON_VARIABLE, format!("{it:?}"))));
    Err(program.exec().into())
}
