//! The host's cores, its flash, and the folder for its sockets.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{major, minor, statfs, statvfs};
use rustix::thread::{Pid, sched_getaffinity};
use tandem_admin::problems::{count, some_of};
use tandem_admin::units::format_size;
use tandem_frontend::Addresses;
use tandem_runtime::{
    FlashContents, FlashSettings, MountNote, check_io_uring, examine_flash, why_unprotected,
};

use super::{Finding, Subject, failed, is_denied, ok, refused, warning};
use crate::daemon::cores::{Machine, Placement, confine_to};

/// The `StateDirectory` of tandem-host.service.
const UNITS_STATE_DIR: &str = "/var/lib/tandem";
/// The magic numbers of tmpfs and ramfs.
const IN_MEMORY: [u64; 2] = [0x0102_1994, 0x8584_58f6];

pub fn cores(Subject { name, section, config, .. }: &Subject) -> Vec<Finding> {
    let machine = Machine::this(section.total_flash_size());
    let placement = Placement::new(&section.cores, config.tuning.shards, machine);
    // This check has a thread of its own.
    if let Err(error) = confine_to(&section.cores) {
        return vec![failed(error, format!("correct hosts.{name}.cores"))];
    }
    let Placement { shards, links, .. } = placement;
    let threads =
        [count(shards.len(), "data thread"), count(links.len(), "link thread")].join(" and ");
    let own = Vec::from_iter(shards.into_iter().chain(links).flatten());
    if own.is_empty() {
        let remedy = format!(
            "for a steady tail, give hosts.{name}.cores four cores, and more than there are shards"
        );
        return vec![warning(format!("{threads}, none with a core to itself"), remedy)];
    }
    let mut findings = vec![ok(format!("{threads}, on cores {own:?}"))];
    let intruders = Vec::from_iter(qemus_on(&own));
    if !intruders.is_empty() {
        let found = format!("QEMU may run on those cores too, as process {}", some_of(&intruders));
        findings.push(warning(found, "keep guests off them, with <vcpu cpuset> and <emulatorpin>"));
    }
    let governor = |core| format!("/sys/devices/system/cpu/cpu{core}/cpufreq/scaling_governor");
    let mut governors = own.iter().filter_map(|core| fs::read_to_string(governor(core)).ok());
    if let Some(other) = governors.find(|it| it.trim() != "performance") {
        let found = format!("their frequency governor is {}", other.trim());
        findings.push(warning(found, "set it to performance"));
    }
    findings
}

/// The QEMUs that have a thread which may run on any of these cores.
fn qemus_on(cores: &[usize]) -> BTreeSet<i32> {
    let numbered = |dir: PathBuf| {
        let entries = fs::read_dir(dir).into_iter().flatten().flatten();
        entries.filter_map(|it| it.file_name().to_str()?.parse::<i32>().ok())
    };
    let is_qemu = |pid: &i32| {
        let name = fs::read_to_string(format!("/proc/{pid}/comm")).unwrap_or_default();
        name.starts_with("qemu-system") || name.starts_with("qemu-kvm")
    };
    let intrudes = |thread| {
        sched_getaffinity(Pid::from_raw(thread))
            .is_ok_and(|set| cores.iter().any(|it| set.is_set(*it)))
    };
    let qemus = numbered("/proc".into()).filter(is_qemu);
    qemus.filter(|pid| numbered(format!("/proc/{pid}/task").into()).any(intrudes)).collect()
}

pub fn flash(subject: &Subject) -> Vec<Finding> {
    let drives = subject.section.flash_settings(&subject.config);
    let mut findings = Vec::from_iter(drives.iter().flat_map(|it| drive(subject, it)));
    findings.extend(check_io_uring().err().map(|error| {
        let remedy =
            "flash will be slower: see the sysctl kernel.io_uring_disabled, and any seccomp filter";
        warning(format!("io_uring cannot be used ({error})"), remedy)
    }));
    findings
}

fn drive(subject: &Subject, settings: &FlashSettings) -> Vec<Finding> {
    let Subject { name, section, .. } = subject;
    let (path, shown) = (&settings.path, settings.path.display());
    let state_dir = crate::daemon::state_dir().unwrap_or(UNITS_STATE_DIR.into());
    let mounted = MountNote::new(Some(&state_dir)).refuse_if_unmounted(path);
    let mut findings = vec![match mounted.and_then(|()| examine_flash(*name, settings)) {
        Err(error) => return vec![refused(format!("{shown}: {error}"))],
        Ok(FlashContents::Formatted(bytes)) => {
            ok(format!("{shown} is {name}'s, with {}", format_size(bytes)))
        }
        Ok(FlashContents::Blank(bytes)) => {
            ok(format!("{shown} is blank, and the daemon will format {}", format_size(bytes)))
        }
        Ok(FlashContents::Damaged) => warning(
            format!("{shown} has lost both superblocks, or was partly erased"),
            "the daemon will join with it as new flash, if it still has records; look at the device's health",
        ),
    }];
    if let Some(why) = fs::File::open(path).ok().and_then(|it| why_unprotected(&it)) {
        findings.push(refused(format!("{shown}: {why}")));
    }
    match fs::metadata(path) {
        Ok(found) if found.file_type().is_block_device() => {
            findings.extend(device(path, found.rdev()))
        }
        _ if statfs(path).is_ok_and(|it| IN_MEMORY.contains(&(it.f_type as u64))) => {
            let found = "it is in memory, so a power cut at two hosts loses acknowledged writes";
            findings.push(warning(found, "use a drive, except for a trial"));
        }
        _ => findings.push(warning(
            "it is a file",
            "a whole device is faster: name one under /dev/disk/by-id",
        )),
    }
    let free_bytes = statvfs(path).map_or(u64::MAX, |it| it.f_bavail * it.f_frsize);
    if fs::metadata(path).is_ok_and(|it| it.is_file() && it.len() == 0)
        && section.flash_size > Some(free_bytes)
    {
        let found = format!("its file system has only {} free", format_size(free_bytes));
        findings.push(failed(found, format!("make room, or lower hosts.{name}.flash_size")));
    }
    if let Some(user) = subject.service_user().filter(|user| is_denied(user, "-w", path)) {
        let remedy =
            format!("make {user} its owner, for a device with a udev rule as in install.md");
        findings.push(failed(format!("{user} cannot write {shown}"), remedy));
    }
    findings
}

fn device(path: &Path, number: u64) -> Vec<Finding> {
    let node = PathBuf::from(format!("/sys/dev/block/{}:{}", major(number), minor(number)));
    // A partition's queue is its drive's.
    let queue = |name| {
        ["queue", "../queue"]
            .iter()
            .find_map(|it| fs::read_to_string(node.join(it).join(name)).ok())
    };
    let mut findings = Vec::new();
    if path.parent() == Some(Path::new("/dev")) {
        findings.push(warning(
            "that name can change at a reboot",
            "use its name under /dev/disk/by-id",
        ));
    }
    if queue("rotational").is_some_and(|it| it.trim() == "1") {
        findings.push(warning("the kernel takes it for a rotating disk", "use flash"));
    }
    if queue("write_cache").is_some_and(|it| it.trim() == "write back") {
        let found = "it has a volatile cache, so each write waits for a flush";
        findings.push(warning(found, "a drive with power-loss protection is faster"));
    }
    findings
}

fn nearest_existing(path: &Path) -> &Path {
    path.ancestors().find(|it| it.exists()).unwrap_or(path)
}

pub fn sockets(subject: &Subject) -> Vec<Finding> {
    let Subject { name, section, config, .. } = subject;
    let (dir, shown) = (&section.socket_dir, section.socket_dir.display());
    let mut findings = vec![match subject.service_user() {
        _ if !nearest_existing(dir).is_dir() => {
            failed(format!("{shown} is not a folder"), format!("correct hosts.{name}.socket_dir"))
        }
        _ if !dir.exists() => ok(format!("{shown} will be made when the daemon starts")),
        Some(user) if is_denied(user, "-w", dir) => {
            failed(format!("{user} cannot write in {shown}"), format!("chown {user}: {shown}"))
        }
        _ => ok(format!("they are in {shown}")),
    }];
    let differing = config.hosts.iter().filter(|(_, it)| it.socket_dir != *dir);
    let differing: Vec<_> = differing.map(|(host, _)| host).collect();
    if !differing.is_empty() {
        let found = format!(
            "socket_dir differs on {}, so libvirt cannot migrate there",
            some_of(&differing)
        );
        findings.push(warning(found, "give every host the same"));
    }
    if !Addresses::fixed(dir, "disk").vhost_user.starts_with(dir) {
        let found = "that path is too long for a socket, so guests reach it by a link";
        findings.push(warning(found, "choose a shorter one, such as /run/tandem"));
    }
    let mounts = fs::read_to_string("/proc/mounts").unwrap_or_default();
    if mounts.lines().any(|line| line.contains(" /proc ") && line.contains("hidepid=")) {
        let found = "/proc has hidepid, and the fixed sockets must see when a QEMU started";
        findings.push(warning(found, "put the daemon's user in the mount's gid= group"));
    }
    findings
}
