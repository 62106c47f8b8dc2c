//! Processes that outlive whoever started them, and signals that must never reach another process
//! with the same id.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::net::SocketAddrV4;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

/// A process id with the process's start time. Ids are reused; the pair is not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Identity {
    pub pid: u32,
    pub start_ticks: u64,
}

/// The fields of `/proc/PID/stat` that matter here.
struct Stat {
    state: char,
    parent: u32,
    threads: u32,
    start_ticks: u64,
}

impl Stat {
    fn read(pid: u32) -> Option<Self> {
        let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // The command's name comes first, in brackets, and may hold anything.
        let fields: Vec<_> = text.rsplit_once(") ")?.1.split(' ').collect();
        Some(Self {
            state: fields.first()?.chars().next()?,
            parent: fields.get(1)?.parse().ok()?,
            threads: fields.get(17)?.parse().ok()?,
            start_ticks: fields.get(19)?.parse().ok()?,
        })
    }
}

/// Starts `command` in a session of its own, with its output appended to `log`. It keeps none of
/// our descriptors, so a caller that reads our output to its end does not wait for it.
#[allow(unsafe_code)]
pub(crate) fn spawn_detached(command: &mut Command, log: &Path) -> io::Result<Identity> {
    let log = File::options().create(true).append(true).open(log)?;
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    // SAFETY: between fork and exec the closure makes two system calls, and touches no memory.
    unsafe {
        command.pre_exec(|| {
            libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC);
            Ok(rustix::process::setsid().map(drop)?)
        });
    }
    // The child is never waited for, so its id is not reused while we run.
    let pid = command.spawn()?.id();
    let stat = Stat::read(pid).ok_or_else(|| io::Error::other("/proc is not mounted"))?;
    Ok(Identity { pid, start_ticks: stat.start_ticks })
}

impl Identity {
    fn stat(self) -> Option<Stat> {
        Stat::read(self.pid).filter(|stat| stat.start_ticks == self.start_ticks)
    }

    /// The processes that it has started.
    pub fn children(self) -> io::Result<Vec<Self>> {
        let child = |entry: fs::DirEntry| {
            let pid = entry.file_name().to_str()?.parse().ok()?;
            let stat = Stat::read(pid).filter(|stat| stat.parent == self.pid)?;
            Some(Self { pid, start_ticks: stat.start_ticks })
        };
        let children = fs::read_dir("/proc")?.flatten().filter_map(child).collect();
        Ok(if self.is_alive() { children } else { Vec::new() })
    }

    /// A zombie is dead once its other threads have gone: until then they hold its files and ports.
    pub fn is_alive(self) -> bool {
        self.stat().is_some_and(|stat| !matches!(stat.state, 'Z' | 'X') || stat.threads > 1)
    }

    /// Whether even its zombie has gone.
    pub fn is_reaped(self) -> bool {
        self.stat().is_none()
    }

    pub fn is_paused(self) -> bool {
        self.stat().is_some_and(|stat| stat.state == 'T')
    }

    /// Whether it has been sent SIGKILL. A large process takes a while to go.
    pub fn is_doomed(self) -> bool {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).unwrap_or_default();
        let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
        let pending = pending.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
        pending.is_some_and(|mask| mask & (1 << (libc::SIGKILL - 1)) != 0)
    }

    /// Whether this very process listens at `address`. No packet is sent, so no firewall matters.
    pub fn listens_at(self, address: SocketAddrV4) -> bool {
        const LISTEN: &str = "0A";
        let wanted =
            format!("{:08X}:{:04X}", u32::from_ne_bytes(address.ip().octets()), address.port());
        let Ok(table) = File::open(format!("/proc/{}/net/tcp", self.pid)) else { return false };
        // The kernel lists listening sockets first.
        let rows = BufReader::new(table).lines().skip(1).map_while(Result::ok);
        rows.map(|row| row.split_whitespace().map(str::to_owned).collect::<Vec<_>>())
            .take_while(|row| row.len() > 9 && row[3] == LISTEN)
            .any(|row| row[1] == wanted && self.has_open(&format!("socket:[{}]", row[9])))
    }

    fn has_open(self, target: &str) -> bool {
        let descriptors = fs::read_dir(format!("/proc/{}/fd", self.pid)).into_iter().flatten();
        descriptors.flatten().any(|fd| fs::read_link(fd.path()).is_ok_and(|it| it == *target))
    }

    /// Does nothing if the process has gone.
    pub fn signal(self, signal: Signal) -> io::Result<()> {
        let pid = i32::try_from(self.pid).ok().and_then(Pid::from_raw);
        match pid.filter(|_| self.is_alive()).map(|pid| kill_process(pid, signal)) {
            None | Some(Ok(()) | Err(rustix::io::Errno::SRCH)) => Ok(()),
            Some(Err(error)) => Err(error.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::{SocketAddr, TcpListener};

    use super::*;
    use crate::harness::wait_until;

    fn sleeper() -> Identity {
        spawn_detached(Command::new("sleep").arg("600"), Path::new("/dev/null")).unwrap()
    }

    #[test]
    fn a_zombie_is_dead() {
        let process = sleeper();
        assert!(process.is_alive() && !process.is_doomed());
        process.signal(Signal::KILL).unwrap();
        assert!(process.is_doomed());
        wait_until("it to die", || !process.is_alive()).unwrap();
        assert!(!process.is_reaped());
    }

    #[test]
    fn a_stranger_with_a_recycled_id_is_not_signalled() {
        let stranger = sleeper();
        let ours = Identity { start_ticks: stranger.start_ticks - 1, ..stranger };
        ours.signal(Signal::KILL).unwrap();
        assert!(!ours.is_alive() && stranger.is_alive() && !stranger.is_doomed());
        stranger.signal(Signal::KILL).unwrap();
    }

    #[test]
    fn a_port_counts_only_for_the_process_that_holds_it() {
        let other = sleeper();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let SocketAddr::V4(address) = listener.local_addr().unwrap() else { panic!() };
        let pid = std::process::id();
        let this = Identity { pid, start_ticks: Stat::read(pid).unwrap().start_ticks };
        wait_until("our port to show", || this.listens_at(address)).unwrap();
        assert!(!other.listens_at(address));
        other.signal(Signal::KILL).unwrap();
    }
}
