//! Whether a control group's quota of processor time leaves room for polling.
//!
//! The kernel freezes every thread of a group that has spent its quota, for up to a tenth of a second.

use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fs, io, thread};

/// An operator can set a quota while the daemon runs.
const LOOK_EVERY: Duration = Duration::from_secs(1);

pub static IS_TOO_SMALL: AtomicBool = AtomicBool::new(false);

/// Keeps [`IS_TOO_SMALL`] up to date, for a process that keeps up to so many `cores` busy if it polls.
pub fn watch(cores: usize) -> io::Result<()> {
    let keep_looking = move || {
        loop {
            let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
            let quota = least_quota(Path::new("/sys/fs/cgroup"), &groups);
            let is_too_small = quota.is_some_and(|it| it < cores as f64);
            if !IS_TOO_SMALL.swap(is_too_small, Relaxed) && is_too_small {
                tracing::warn!(
                    quota,
                    cores,
                    "threads do not poll, because the CPU quota is too small"
                );
            }
            thread::sleep(LOOK_EVERY);
        }
    };
    thread::Builder::new().name("cpu-quota".into()).spawn(keep_looking).map(drop)
}

/// The least quota, in cores, of the `groups` that `/proc/PID/cgroup` lists and of those above them.
fn least_quota(root: &Path, groups: &str) -> Option<f64> {
    let of_line = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        let (mount, files) = match controllers {
            "" => (root.into(), &["cpu.max"][..]),
            _ if controllers.split(',').any(|it| it == "cpu") => {
                (root.join("cpu"), &["cpu.cfs_quota_us", "cpu.cfs_period_us"][..])
            }
            _ => return None,
        };
        let groups = Path::new(path.trim_start_matches('/')).ancestors();
        groups.filter_map(|group| quota_in(&mount.join(group), files)).reduce(f64::min)
    };
    groups.lines().filter_map(of_line).reduce(f64::min)
}

/// The `files` have the time that is allowed and then its period. `max` and `-1` stand for no limit.
fn quota_in(group: &Path, files: &[&str]) -> Option<f64> {
    let text = files.iter().map(|it| fs::read_to_string(group.join(it)).ok());
    let text = text.collect::<Option<String>>()?;
    let mut numbers = text.split_whitespace().map(|it| it.parse::<u64>().ok());
    Some(numbers.next()?? as f64 / numbers.next()?? as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_quota_above_the_process_counts_in_either_version_of_control_groups() {
        let root = tempfile::tempdir().unwrap();
        for (file, text) in [
            ("free/cpu.max", "max 100000\n"),
            ("slice/cpu.max", "150000 100000\n"),
            ("slice/unit/cpu.max", "400000 100000\n"),
            ("cpu/cpu.cfs_quota_us", "-1\n"),
            ("cpu/cpu.cfs_period_us", "100000\n"),
            ("cpu/unit/cpu.cfs_quota_us", "25000\n"),
            ("cpu/unit/cpu.cfs_period_us", "50000\n"),
        ] {
            let path = root.path().join(file);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        let groups = [
            "0::/free",
            "0::/slice/unit",
            "3:cpuset:/unit\n2:cpu,cpuacct:/\n0::/",
            "2:cpu,cpuacct:/unit\n0::/",
            "nonsense",
        ];
        let quotas = groups.map(|it| least_quota(root.path(), it));
        assert_eq!(quotas, [None, Some(1.5), None, Some(0.5), None]);
    }
}
