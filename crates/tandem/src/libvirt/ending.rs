//! Why a guest's last run has ended. libvirt writes that in its log, and does not tell a hook.

use std::fs;
use std::path::PathBuf;

/// Where libvirt keeps a log of each guest.
pub fn log_dir() -> PathBuf {
    std::env::var_os("TANDEM_LIBVIRT_LOGS").unwrap_or_else(|| "/var/log/libvirt/qemu".into()).into()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Saved,
    Migrated,
    /// Its memory is gone.
    Stopped,
    /// It never began, or libvirt lost it. Either way it was not sent anywhere.
    Failed,
    /// The log does not say.
    Unknown,
}

impl Ending {
    pub fn of(guest: &str) -> Self {
        let log = fs::read(log_dir().join(format!("{guest}.log"))).unwrap_or_default();
        Self::in_log(&String::from_utf8_lossy(&log))
    }

    fn in_log(log: &str) -> Self {
        let last_run = log.rsplit(": starting up libvirt").next().unwrap_or_default();
        match last_run.lines().rev().find_map(|it| it.split_once(": shutting down, reason=")) {
            Some((_, "saved")) => Self::Saved,
            Some((_, "migrated")) => Self::Migrated,
            Some((_, "shutdown" | "destroyed" | "crashed" | "from snapshot")) => Self::Stopped,
            Some(_) => Self::Failed,
            None => Self::Unknown,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Ending::{self, *};

    #[test]
    fn only_the_end_of_the_last_run_counts() {
        let (start, end) = ("1: starting up libvirt version: 9\n", "2: shutting down, reason=");
        let earlier = format!("{start}{end}destroyed\n{start}");
        assert_eq!([&earlier, ""].map(Ending::in_log), [Unknown; 2]);
        let reasons = ["saved", "migrated", "failed", "shutdown", "crashed"];
        let endings = reasons.map(|reason| Ending::in_log(&format!("{earlier}{end}{reason}\n")));
        assert_eq!(endings, [Saved, Migrated, Failed, Stopped, Stopped]);
    }
}
