//! When the process behind a connection started, on the clock that the kernel uses for that.

use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};
use std::time::Duration;
use std::{fs, io};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{fstat, fstatfs};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, pidfd_open, test_kill_process};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Time since boot, rounded down to the kernel's clock ticks of 10 ms. Setting the date does not
/// move it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tick(pub u64);

impl Tick {
    pub fn now() -> Self {
        Self(nanos_since_boot() / tick_nanos())
    }
}

/// How long to wait, so that any process started afterwards is provably younger than this call.
pub fn until_next_tick() -> Duration {
    Duration::from_nanos(tick_nanos() - nanos_since_boot() % tick_nanos())
}

pub(crate) fn nanos_since_boot() -> u64 {
    let now = clock_gettime(ClockId::Boottime);
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}

fn tick_nanos() -> u64 {
    1_000_000_000 / rustix::param::clock_ticks_per_second()
}

/// What ticks are counted from. Only ticks with the same origin can be compared.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub boot_id: String,
    /// A time namespace shifts both the clock and the start times that its members read.
    pub time_offsets: String,
}

impl Origin {
    pub fn current() -> io::Result<Self> {
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        // A kernel without time namespaces has no such file.
        let time_offsets = fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
        Ok(Self { boot_id, time_offsets })
    }
}

/// The process that made a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Process {
    /// Zero if the daemon cannot see it in `/proc`.
    pub pid: i32,
    pub started: Tick,
    /// Names it in every namespace, for as long as the machine runs. Zero before Linux 6.9.
    #[serde(default)]
    pub inode: u64,
}

impl Process {
    /// The process that has `pid` now.
    pub fn with_pid(pid: i32) -> Option<Self> {
        let started = start_time(&fs::read(format!("/proc/{pid}/stat")).ok()?)?;
        Some(Self { pid, started, inode: 0 })
    }

    /// Its parent's pid.
    pub(crate) fn parent(self) -> Option<i32> {
        stat_field(&fs::read(format!("/proc/{}/stat", self.pid)).ok()?, 4)?.try_into().ok()
    }

    /// Its parent, if it is a copy of that which has never called `exec`, as each child of a forking proxy is.
    pub(crate) fn forked_from(self) -> Option<Self> {
        const PF_FORKNOEXEC: u64 = 0x40;
        let stat_of = |pid| fs::read(format!("/proc/{pid}/stat")).ok();
        let own = stat_of(self.pid).filter(|it| start_time(it) == Some(self.started))?;
        stat_field(&own, 9).filter(|flags| flags & PF_FORKNOEXEC != 0)?;
        let pid = stat_field(&own, 4)?.try_into().ok()?;
        // A daemon has been adopted by another program.
        let parents = stat_of(pid).filter(|it| stat_name(it) == stat_name(&own))?;
        Some(Self { pid, started: start_time(&parents)?, inode: 0 })
    }

    /// All that holds of it for a daemon that has other pids or another clock.
    pub fn unseen(self) -> Self {
        Self { pid: 0, started: Tick(0), ..self }
    }

    pub fn is_seen(self) -> bool {
        self.pid != 0
    }

    /// Whether `later` is certainly the same process. Nothing shows that of an unseen one without an inode.
    pub fn returns_as(self, later: Self) -> bool {
        match self.is_seen() {
            true => (self.pid, self.started) == (later.pid, later.started),
            false => self.inode != 0 && self.inode == later.inode,
        }
    }

    /// Whether it has been killed or has exited, and so will run no more of its program. A large
    /// guest's QEMU takes seconds from there to its end.
    pub fn is_dying(self) -> bool {
        const PF_EXITING: u64 = 4;
        let read = |file| fs::read(format!("/proc/{}/{file}", self.pid)).unwrap_or_default();
        let (status, stat) = (read("status"), read("stat"));
        has_pending_kill(&status)
            || stat_field(&stat, 9).is_some_and(|flags| flags & PF_EXITING != 0)
            || self.has_ended(&stat)
    }

    /// An unreadable `stat` proves nothing by itself: the daemon may be short of descriptors.
    fn has_ended(self, stat: &[u8]) -> bool {
        match start_time(stat) {
            Some(started) => started != self.started,
            None => {
                Pid::from_raw(self.pid).is_some_and(|it| test_kill_process(it) == Err(Errno::SRCH))
            }
        }
    }

    /// False only if it is known to have no descriptor of the socket with this inode.
    pub fn may_have_socket(self, inode: u64) -> bool {
        let name = format!("socket:[{inode}]");
        let may_be_it = |file: io::Result<fs::DirEntry>| match fs::read_link(file?.path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            target => target.map(|it| it.as_os_str() == name.as_str()),
        };
        let search = |mut files: fs::ReadDir| files.any(|it| may_be_it(it).unwrap_or(true));
        !self.is_dying() && fs::read_dir(format!("/proc/{}/fd", self.pid)).map_or(true, search)
    }

    /// A descriptor that becomes readable when the process exits. `None` proves nothing: the process may have
    /// exited, or the daemon may be short of descriptors.
    pub fn watch(self) -> Option<OwnedFd> {
        let pidfd = pidfd_open(Pid::from_raw(self.pid)?, PidfdFlags::empty()).ok()?;
        // If `/proc` hides the process that has the pid now, it may well be the same.
        let started = start_time(&fs::read(format!("/proc/{}/stat", self.pid)).unwrap_or_default());
        (started.is_none_or(|it| it == self.started) && !has_exited(&pidfd)).then_some(pidfd)
    }
}

/// Takes a descriptor from [`Process::watch`].
pub fn has_exited(pidfd: &OwnedFd) -> bool {
    is(pidfd, PollFlags::IN).unwrap_or(false)
}

/// Whether the other end has closed `socket`.
pub fn has_hung_up(socket: &impl AsFd) -> bool {
    is(socket, PollFlags::RDHUP).unwrap_or(false)
}

/// Whether the other end can neither send on `socket` nor hear an answer.
pub fn is_closed(socket: &impl AsFd) -> bool {
    is(socket, PollFlags::HUP).unwrap_or(false)
}

/// Why a connection's process cannot be identified.
#[derive(Debug, thiserror::Error)]
enum Unidentified {
    #[error("its process is outside the daemon's PID namespace")]
    OtherNamespace,
    #[error("/proc does not belong to the daemon's PID namespace")]
    ForeignProc,
    #[error("/proc/{0}/stat cannot be read: the process has gone, or /proc has hidepid")]
    Hidden(i32),
    #[error("its process has gone")]
    Gone,
}

impl From<Unidentified> for io::Error {
    fn from(reason: Unidentified) -> Self {
        Self::other(format!("the fixed address needs to know a client's age, but {reason}"))
    }
}

/// The process that connected `socket`, which must be a Unix socket that was just accepted.
pub fn behind(socket: &impl AsFd) -> io::Result<Process> {
    let [pid, _uid, _gid] = socket_option(socket, libc::SO_PEERCRED)?;
    if pid == 0 {
        return Err(Unidentified::OtherNamespace.into());
    }
    if fs::read_link("/proc/self")?.to_str() != Some(&std::process::id().to_string()) {
        return Err(Unidentified::ForeignProc.into());
    }
    let stat = fs::read(format!("/proc/{pid}/stat")).unwrap_or_default();
    let started = start_time(&stat).ok_or(Unidentified::Hidden(pid))?;
    // A connection can outlast its process in a backlog, and the pid may be a younger one's by now.
    if has_gone(socket)? {
        return Err(Unidentified::Gone.into());
    }
    Ok(Process { pid, started, inode: inode_behind(socket).unwrap_or(0) })
}

/// Like [`behind`], but also for a process that cannot be seen. `None` if it has gone.
pub fn client_behind(socket: &impl AsFd) -> Option<Process> {
    let unseen = || Process { pid: 0, started: Tick(0), inode: inode_behind(socket).unwrap_or(0) };
    behind(socket).ok().or_else(|| has_gone(socket).is_ok_and(|gone| !gone).then(unseen))
}

/// What pids are counted in.
pub fn pid_namespace() -> String {
    fs::read_link("/proc/self/ns/pid").unwrap_or_default().display().to_string()
}

fn inode_behind(socket: &impl AsFd) -> Option<u64> {
    const PID_FS_MAGIC: u32 = 0x5049_4446;
    let pidfd = pidfd_behind(socket).ok()?;
    (fstatfs(&pidfd).ok()?.f_type as u32 == PID_FS_MAGIC).then_some(fstat(&pidfd).ok()?.st_ino)
}

#[allow(unsafe_code)]
fn pidfd_behind(socket: &impl AsFd) -> io::Result<OwnedFd> {
    let [pidfd] = socket_option(socket, libc::SO_PEERPIDFD)?;
    // SAFETY: the kernel has just made this descriptor for the caller.
    Ok(unsafe { OwnedFd::from_raw_fd(pidfd) })
}

/// The pid of the process that connected `socket`, if it is in our PID namespace, and whether that
/// process had our user or was root.
pub fn credentials(socket: &impl AsFd) -> io::Result<(Option<i32>, bool)> {
    let [pid, uid, _gid] = socket_option(socket, libc::SO_PEERCRED)?;
    let is_trusted = [0, rustix::process::geteuid().as_raw()].contains(&uid.cast_unsigned());
    Ok(((pid != 0).then_some(pid), is_trusted))
}

/// A descriptor that becomes readable when the process that connected `socket` exits. Before Linux
/// 6.5 there is none for a process in another PID namespace.
pub fn watch_behind(socket: &impl AsFd) -> io::Result<Option<OwnedFd>> {
    match pidfd_behind(socket) {
        Err(error) if error.raw_os_error() == Some(libc::ENOPROTOOPT) => {
            let pid = credentials(socket)?.0.and_then(Pid::from_raw);
            Ok(pid.map(|it| pidfd_open(it, PidfdFlags::empty())).transpose()?)
        }
        pidfd => pidfd.map(Some),
    }
}

/// Whether the process that connected has exited. Before Linux 6.5 the only sign is that its end
/// of the connection is closed.
fn has_gone(socket: &impl AsFd) -> io::Result<bool> {
    match pidfd_behind(socket) {
        Ok(pidfd) => is(&pidfd, PollFlags::IN),
        Err(error) if error.raw_os_error() == Some(libc::ENOPROTOOPT) => is(socket, PollFlags::HUP),
        Err(error) => Err(error),
    }
}

fn is(fd: &impl AsFd, state: PollFlags) -> io::Result<bool> {
    let mut fds = [PollFd::new(fd, state)];
    rustix::io::retry_on_intr(|| poll(&mut fds, Some(&Timespec::default())))?;
    Ok(fds[0].revents().intersects(state))
}

/// Reads an option that consists of `N` integers. `rustix` lacks `SO_PEERPIDFD`, and its
/// credentials cannot hold the pid 0 that stands for a process in another namespace.
#[allow(unsafe_code)]
fn socket_option<const N: usize>(socket: &impl AsFd, option: i32) -> io::Result<[i32; N]> {
    let mut value = [0; N];
    let (fd, mut len) = (socket.as_fd().as_raw_fd(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the kernel writes at most `len` bytes to `value`, and any bits are valid integers.
    let result = unsafe {
        libc::getsockopt(fd, libc::SOL_SOCKET, option, value.as_mut_ptr().cast(), &raw mut len)
    };
    if result == 0 { Ok(value) } else { Err(io::Error::last_os_error()) }
}

/// Takes `/proc/PID/status`. A kill stays among the process's pending signals until it has gone.
fn has_pending_kill(status: &[u8]) -> bool {
    let status = String::from_utf8_lossy(status);
    let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
    let signals = pending.and_then(|it| u64::from_str_radix(it.trim(), 16).ok());
    signals.is_some_and(|it| it & 1 << (libc::SIGKILL - 1) != 0)
}

fn start_time(stat: &[u8]) -> Option<Tick> {
    stat_field(stat, 22).map(Tick)
}

fn stat_name(stat: &[u8]) -> Option<&[u8]> {
    let start = stat.iter().position(|&byte| byte == b'(')? + 1;
    stat.get(start..stat.iter().rposition(|&byte| byte == b')')?)
}

/// A field of `/proc/PID/stat`, counting from 1. Field 2 is a name in brackets, which may contain anything.
fn stat_field(stat: &[u8], number: usize) -> Option<u64> {
    let after_name = &stat[stat.iter().rposition(|&byte| byte == b')')? + 1..];
    str::from_utf8(after_name).ok()?.split_whitespace().nth(number - 3)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;
    use std::process::Command;

    use super::*;

    #[test]
    fn a_process_cannot_fake_its_age_with_its_name() {
        let fields = |start| format!("S {}{start} 0 0", "0 ".repeat(18));
        let stat = format!("7 (a) {}) {}", fields(999), fields(5));
        assert_eq!(start_time(stat.as_bytes()), Some(Tick(5)));
    }

    /// Before Linux 6.9 there are no inodes, and `detach` would then miss the idle guest.
    #[test]
    fn one_unseen_client_does_not_pass_for_another() {
        let [idle, other] = [7, 8].map(|pid| Process { pid, started: Tick(1), inode: 0 }.unseen());
        assert!(!idle.returns_as(other));
        let [idle, other] = [7, 8].map(|inode| Process { inode, ..idle });
        assert!(idle.returns_as(idle) && !idle.returns_as(other));
    }

    #[test]
    fn a_process_started_after_the_wait_is_younger_and_one_started_before_is_not() {
        let start = || {
            let stat = Command::new("cat").arg("/proc/self/stat").output().unwrap().stdout;
            start_time(&stat).unwrap()
        };
        for _ in 0..30 {
            let (before, offered) = (start(), Tick::now());
            std::thread::sleep(until_next_tick());
            assert!(before <= offered && offered < start());
        }
    }

    #[test]
    fn a_process_is_dying_from_the_moment_that_it_is_killed() {
        let mut child = Command::new("sleep").arg("1000").spawn().unwrap();
        let started = start_time(&fs::read(format!("/proc/{}/stat", child.id())).unwrap()).unwrap();
        let process = Process { pid: child.id().cast_signed(), started, inode: 0 };
        assert!(!process.is_dying());
        child.kill().unwrap();
        assert!(process.is_dying());
        child.wait().unwrap();
        assert!(process.is_dying());
    }

    #[test]
    fn a_connection_names_its_process() {
        let (ours, _theirs) = UnixStream::pair().unwrap();
        assert_eq!(behind(&ours).unwrap().pid as u32, std::process::id());
    }
}
