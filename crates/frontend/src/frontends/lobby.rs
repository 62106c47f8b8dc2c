//! Connections that have been accepted, and wait to be judged.
//!
//! Each first waits for its process to be [recognised](super::errands). A QEMU may then wait a
//! moment for the disk's last one to go. One that has been told to quit takes some time over it, and
//! its successor may be quicker.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant};

use mio::net::UnixStream;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tandem_log::DiskId;

use crate::closer::Guarded;
use crate::listener::{Protocol, Scope};
use crate::process::Process;
use crate::qemu::Program;

/// QEMU tries a vhost-user socket four times before it gives up, and each try takes this long.
const GRACE: Duration = Duration::from_secs(1);
const MOST_PER_DISK: usize = 4;
/// With this many waiting to be recognised, a disk's further connections stay in their backlogs.
const MOST_STRANGERS_PER_DISK: usize = 16;

/// A connection that has been accepted, and not yet admitted.
pub(super) struct Caller {
    pub socket: Guarded<UnixStream>,
    pub disk: DiskId,
    pub scope: Scope,
    pub protocol: Protocol,
    pub program: Program,
}

pub(super) struct Lobby {
    /// Those whose processes are being recognised, oldest first.
    strangers: Vec<(Process, Caller)>,
    /// Oldest first, each with the end of its wait.
    waiting: VecDeque<(Instant, Caller)>,
    timer: OwnedFd,
}

impl Lobby {
    /// The end of a wait causes an event with `token`.
    pub fn new(registry: &Registry, token: Token) -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        registry.register(&mut SourceFd(&timer.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self { strangers: Vec::new(), waiting: VecDeque::new(), timer })
    }

    pub fn has_room_for_a_stranger(&self, disk: DiskId) -> bool {
        self.strangers.iter().filter(|(_, it)| it.disk == disk).count() < MOST_STRANGERS_PER_DISK
    }

    pub fn push_stranger(&mut self, process: Process, caller: Caller) {
        self.strangers.push((process, caller));
    }

    /// The connections of a process that has now been recognised, oldest first.
    pub fn take_strangers(&mut self, disk: DiskId, process: Process) -> Vec<Caller> {
        let is_its = |it: &mut (Process, Caller)| (it.1.disk, it.0) == (disk, process);
        self.strangers.extract_if(.., is_its).map(|(_, caller)| caller).collect()
    }

    pub fn has_room(&self, disk: DiskId) -> bool {
        self.waiting.iter().filter(|(_, it)| it.disk == disk).count() < MOST_PER_DISK
    }

    pub fn push(&mut self, caller: Caller) {
        self.waiting.push_back((Instant::now() + GRACE, caller));
        self.set_timer();
    }

    /// A caller whose wait is over. After an event, call it until there is none.
    pub fn pop_due(&mut self) -> Option<Caller> {
        let due = self.waiting.pop_front_if(|(until, _)| *until <= Instant::now());
        self.set_timer();
        due.map(|(_, caller)| caller)
    }

    fn set_timer(&self) {
        let Some((until, _)) = self.waiting.front() else { return };
        // A time of zero would stop the timer.
        let left = until.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        let it_value = Timespec::try_from(left).expect("the wait is short");
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once).expect("the time is valid");
    }
}
