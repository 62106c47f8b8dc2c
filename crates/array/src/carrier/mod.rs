//! `tandem-scsi-carrier`: the privileged process that sends one session's commands down one kernel path, by SG_IO.
//!
//! systemd starts one for each connection to its socket. It is a process of its own because reservations need
//! capabilities that the daemon lacks, and because a thread in SG_IO cannot be killed: it would keep a dead daemon's
//! ports and flash. journal/kernel-paths.md has the rules that it is a part of.

mod device;
mod lock;
pub mod messages;
mod policy;
pub(crate) mod sysfs;

use std::fs::File;
use std::io::{self, BufReader, Write};
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Mutex, PoisonError};
use std::thread;
use std::time::Duration;

use tandem_protocol::VolumeId;

use self::device::Device;
use self::lock::PathLock;
use self::messages::{MAX_COMMANDS, Path, Reply, Request};
use self::sysfs::ports_of;
use crate::scsi::{Fault, identity};

const CHECK_STATE_EVERY: Duration = Duration::from_millis(250);

/// Serves the connection on standard input. It returns only when the kernel has returned every command.
pub fn run() -> io::Result<()> {
    let socket = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let (mut requests, replies) = (BufReader::new(socket.try_clone()?), Replies(socket.into()));
    if let Err(fault) = serve(&mut requests, &replies) {
        replies.fail(&fault);
    }
    Ok(())
}

struct Replies(Mutex<File>);

impl Replies {
    /// A client that has gone is noticed where requests are read.
    fn send(&self, reply: &Reply) {
        let frame = messages::encode(reply);
        let _ = self.0.lock().unwrap_or_else(PoisonError::into_inner).write_all(&frame);
    }

    fn fail(&self, fault: &Fault) {
        self.send(&match fault {
            Fault::Lost(why) => Reply::Lost(why.clone()),
            other => Reply::Refused(other.to_string()),
        });
    }
}

fn serve(requests: &mut BufReader<File>, replies: &Replies) -> Result<(), Fault> {
    match messages::read(requests)? {
        Request::Paths { wwid } => {
            policy::check_allowed(&wwid)?;
            let mut paths = sysfs::paths(&wwid)?;
            // Two numbers on one pair of ports are one path.
            paths.sort_by_key(|it| (ports_of(&it.address).to_owned(), !it.is_running()));
            paths.dedup_by(|a, b| ports_of(&a.address) == ports_of(&b.address));
            let mut gone = PathLock::unsettled(&wwid)?;
            gone.retain(|ports| paths.iter().all(|it| ports_of(&it.address) != ports));
            paths.extend(gone.into_iter().map(Path::gone));
            replies.send(&Reply::Paths(paths));
        }
        Request::CheckUnused { wwid } => {
            policy::check_allowed(&wwid)?;
            sysfs::paths(&wwid)?.iter().try_for_each(|it| policy::check_unused(&it.device))?;
            replies.send(&Reply::Unused);
        }
        Request::Open { wwid, address, may_change } => {
            policy::check_allowed(&wwid)?;
            let device = Device::open(&wwid, &address)?;
            let lock = may_change.then(|| PathLock::take(&wwid, &address)).transpose()?;
            // sysfs has only what the LUN said when it was scanned.
            futures_executor::block_on(identity::check(&device, Some(&VolumeId(wwid))))?;
            lock.iter().try_for_each(PathLock::settle)?;
            replies.send(&Reply::Opened { transfer_bytes: device.transfer_bytes()? });
            let has_failed = AtomicBool::new(false);
            Session { device, lock, replies, running: 0.into(), has_failed }.carry(requests)?;
        }
        Request::Run { .. } | Request::Reset { .. } => return Err(out_of_order()),
    }
    Ok(())
}

fn out_of_order() -> Fault {
    Fault::Unusable("its carrier got a request out of order".into())
}

struct Session<'a> {
    device: Device,
    lock: Option<PathLock>,
    replies: &'a Replies,
    running: AtomicUsize,
    /// A command has ended without the target's answer, or the path is down. Nothing is sent after that.
    has_failed: AtomicBool,
}

impl Session<'_> {
    fn carry(&self, requests: &mut BufReader<File>) -> Result<(), Fault> {
        let is_unanswered = AtomicBool::new(false);
        thread::scope(|threads| {
            let (_watching, stop) = mpsc::channel::<()>();
            threads.spawn(move || self.watch(&stop));
            while let Ok(request) = messages::read(requests) {
                if let Err(fault) = self.admit(&request) {
                    return self.fail(&fault);
                }
                threads.spawn(|| {
                    let request = request;
                    let reply = self.carry_out(&request);
                    self.running.fetch_sub(1, SeqCst);
                    match reply {
                        Ok(reply) => self.replies.send(&reply),
                        Err(fault) => {
                            is_unanswered.fetch_or(request.is_change(), SeqCst);
                            self.fail(&fault);
                        }
                    }
                });
            }
        });
        self.lock.iter().filter(|_| !is_unanswered.load(SeqCst)).try_for_each(PathLock::settle)
    }

    fn admit(&self, request: &Request) -> Result<(), Fault> {
        if self.has_failed.load(SeqCst) {
            return Err(Fault::Lost("its path has failed".into()));
        }
        match request {
            Request::Run { command, .. } => policy::check_command(command)?,
            Request::Reset { .. } => {}
            _ => return Err(out_of_order()),
        }
        if request.is_change() {
            self.lock.as_ref().ok_or_else(out_of_order)?.unsettle()?;
        }
        match self.running.fetch_add(1, SeqCst) < MAX_COMMANDS {
            true => Ok(()),
            false => Err(Fault::Unusable("its carrier got too many commands at once".into())),
        }
    }

    fn carry_out(&self, request: &Request) -> Result<Reply, Fault> {
        Ok(match request {
            Request::Run { tag, command } => {
                Reply::Answer { tag: *tag, answer: self.device.run(command)? }
            }
            Request::Reset { tag } => Reply::Reset {
                tag: *tag,
                failure: self.device.reset().err().map(|it| it.to_string()),
            },
            _ => return Err(out_of_order()),
        })
    }

    /// The kernel keeps the commands of a path that is down, and says so only here.
    fn watch(&self, stop: &mpsc::Receiver<()>) {
        while stop.recv_timeout(CHECK_STATE_EVERY) == Err(RecvTimeoutError::Timeout) {
            if let Err(fault) = self.device.check_running() {
                return self.fail(&fault);
            }
        }
    }

    fn fail(&self, fault: &Fault) {
        self.has_failed.store(true, SeqCst);
        self.replies.fail(fault);
    }
}
