//! The relay's thread for one connection. It forwards messages while the daemon lives, then answers
//! them itself, and ends by handing the connection to the next daemon's relay.

use std::io::{self, ErrorKind, Read};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{ioctl_fionread, retry_on_intr};
use rustix::net::sockopt::set_socket_send_buffer_size;
use vhost::vhost_user::message::FrontendReq;

use super::Attachment;
use super::address_space::Share;
use super::message::{self, Message, Packet, Received, malformed};
use super::receipts::Receipts;
use super::successor::Successor;
use super::vmm_state::{RELAY_FEATURES, VmmState};
use super::will::{Affairs, Claim, Custodians, Duties, Estate, MOST_DEATHS, Safe, Side};
use crate::connection::Complaints;
use crate::process;

/// How long a VMM may take to send the rest of a message, or to make room for a reply.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// How often the thread is signalled. That starts a socket's timeout again, so it must be the longer.
pub const INTERRUPT_INTERVAL: Duration = MESSAGE_TIMEOUT.saturating_add(Duration::from_secs(2));
/// How often the attachment's address is tried while no daemon listens there.
const CONNECT_INTERVAL: Duration = Duration::from_millis(20);
/// The pause after a daemon has refused the device's set-up, which it may well do again.
const REFUSAL_INTERVAL: Duration = Duration::from_secs(1);
/// The bounds of the pause between two looks at whether a VMM has read a reply.
const FIRST_PAUSE: Duration = Duration::from_micros(100);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// How long a VMM must have been silent before it is told of a new size. QEMU 7.2 serves that request
/// even while it waits for a reply, and then takes one reply for the other.
const QUIET: Duration = Duration::from_millis(50);

#[derive(Debug)]
pub struct Sockets {
    /// Dropped first, so that a refused connection is closed while the daemon still has its copy.
    /// The last close can wait, and the daemon leaves that to a [`Closer`](crate::closer::Closer).
    ///
    /// At first this may lead to an earlier daemon's relay, which then sends the VMM's own.
    vmm: Mutex<Arc<UnixStream>>,
    daemon: UnixStream,
}

impl Sockets {
    pub fn new(vmm: UnixStream, daemon: UnixStream) -> Self {
        Self { vmm: Mutex::new(Arc::new(vmm)), daemon }
    }

    fn vmm(&self) -> Arc<UnixStream> {
        Arc::clone(&self.vmm.lock())
    }

    fn with<T>(&self, side: Side, act: impl FnOnce(&UnixStream) -> T) -> T {
        match side {
            Side::Vmm => act(&self.vmm()),
            Side::Daemon => act(&self.daemon),
        }
    }

    /// If the VMM has hung up, lets the daemon know now.
    pub fn pass_on_hangup(&self) {
        if wait([(&self.vmm(), PollFlags::RDHUP)], None, Some(Duration::ZERO)).is_ok_and(|[it]| it)
        {
            let _ = self.daemon.shutdown(Shutdown::Both);
        }
    }
}

pub fn run(
    attachment: &Attachment,
    sockets: &Sockets,
    estate: Option<(Claim, Estate)>,
    custodians: Custodians,
    share: Share,
    complaints: &Mutex<Complaints>,
) {
    let (disk, state) = (attachment.export.name.as_str(), VmmState::new(attachment, share));
    let (safe, affairs, peeked, peer) = Default::default();
    let (claim, estate) = estate.unzip();
    let mut connection = Connection {
        safe,
        claim,
        affairs,
        peeked,
        custodians,
        attachment,
        sockets,
        complaints,
        state,
        peer,
    };
    let outcome = set_timeouts(&sockets.vmm())
        // The least buffer holds a few messages. So few descriptors wait for a daemon that is busy.
        .and_then(|()| Ok(set_socket_send_buffer_size(&sockets.daemon, 0)?))
        .and_then(|()| connection.identify_peer())
        .and_then(|()| estate.map_or(Ok(()), |estate| connection.inherit(estate)))
        .and_then(|()| connection.forward())
        .and_then(|()| attachment.address.as_ref().map_or(Ok(()), |it| connection.stand_in(it)));
    let Connection { safe, claim, state, peer, .. } = connection;
    drop((safe, claim));
    let has_stale_memory = state.has_stale_memory();
    drop(state);
    if has_stale_memory {
        return hold(disk, sockets, &peer, complaints);
    }
    if let Err(error) = outcome
        && !is_hangup(&error)
        && complaints.lock().worth_logging()
    {
        tracing::warn!(disk, reason = %error, "the relay closed a vhost-user connection");
    }
    if peer.owes_a_read {
        let _ = sockets.daemon.shutdown(Shutdown::Both);
        while message::has_unread(&sockets.vmm()) {
            std::thread::sleep(LONGEST_PAUSE);
        }
    }
}

/// The process at the other end of the VMM's socket.
#[derive(Default)]
struct Peer {
    /// It is root, or has the relay's user, as an earlier relay does.
    is_trusted: bool,
    /// Any other's connection ends with it. Its socket need not close then, because it may have sent
    /// that very socket to the relay or the daemon.
    exit: Option<OwnedFd>,
    /// It has been sent a descriptor, and has not taken it.
    owes_a_read: bool,
}

impl Peer {
    /// Like [`wait`], but fails once the process has exited.
    fn wait<const N: usize>(
        &self,
        sockets: [(&UnixStream, PollFlags); N],
        timeout: Option<Duration>,
    ) -> io::Result<[bool; N]> {
        wait(sockets, self.exit.as_ref(), timeout)
    }
}

struct Connection<'a> {
    /// Only while the VMM logs. Dropped first, so that a will never has the last copy of a descriptor.
    safe: Option<Safe>,
    /// Only until an heir has written its own will.
    claim: Option<Claim>,
    affairs: Affairs,
    /// The message in hand is still on its socket, and has so many bytes.
    peeked: Option<(Side, usize)>,
    custodians: Custodians<'a>,
    attachment: &'a Attachment,
    sockets: &'a Sockets,
    /// Shared by the attachment's connections, so that they cannot fill the log.
    complaints: &'a Mutex<Complaints>,
    state: VmmState<'a>,
    peer: Peer,
}

impl Connection<'_> {
    /// Counts the guest's memory against the process at the other end of the socket, and watches it.
    fn identify_peer(&mut self) -> io::Result<()> {
        let vmm = self.sockets.vmm();
        let (pid, is_trusted) = process::credentials(&*vmm)?;
        self.state.share.charge_to(pid);
        // A manager may connect for a VMM, and then exit.
        let exit = if is_trusted { None } else { process::watch_behind(&*vmm)? };
        self.peer = Peer { is_trusted, exit, owes_a_read: false };
        Ok(())
    }

    /// Takes the place of a relay that was killed.
    fn inherit(&mut self, estate: Estate) -> io::Result<()> {
        let (setup, mut affairs, duties) = estate.unpack()?;
        let has_message = |side| self.sockets.with(side, |it| ioctl_fionread(it) != Ok(0));
        let is_busy = has_message(Side::Vmm) || has_message(Side::Daemon);
        affairs.deaths = if is_busy { affairs.deaths.saturating_add(1) } else { 0 };
        if affairs.deaths > MOST_DEATHS {
            return Err(io::Error::other("its relays keep dying on one message"));
        }
        setup.iter().try_for_each(|message| self.state.observe(message))?;
        self.affairs = affairs;
        let receipts = self.write_will(&duties);
        let disk = &self.attachment.export.name;
        tracing::warn!(disk, "a migrating guest's relay was killed, and another has taken over");
        self.carry_out(&duties, receipts)
    }

    /// Without a will the connection goes on, and closes if the relay dies.
    fn write_will(&mut self, duties: &Duties) -> Option<Receipts> {
        let claim = self.claim.take();
        if !self.state.is_logging() {
            self.safe = None;
            return None;
        }
        let safe = self.safe.take().map_or_else(|| Safe::deposit(self.custodians), Ok);
        let written = safe.and_then(|safe| {
            let mut attachment = self.attachment.clone();
            attachment.export.size_bytes = self.state.size_bytes;
            let (sockets, setup) =
                ([&*self.sockets.vmm(), &self.sockets.daemon], self.state.bequest());
            self.safe.insert(safe).put(attachment, sockets, &setup, &self.affairs, duties, claim)
        });
        // A daemon that has gone adds nothing to the log, and the next has a relay of its own.
        if let Err(error) = &written
            && !is_hangup(error)
            && self.complaints.lock().worth_logging()
        {
            let disk = &self.attachment.export.name;
            tracing::warn!(disk, %error, "a migration will not survive a kill of the relay");
        }
        written.ok()
    }

    /// The next message. The will stays right until [`Self::conclude`], which must follow.
    fn receive(&mut self, from: Side) -> io::Result<Received> {
        if let Some(safe) = &self.safe {
            if let Some((received, bytes)) = self.sockets.with(from, Received::peek)? {
                self.peeked = Some((from, bytes));
                return Ok(received);
            }
            safe.revoke();
        }
        self.sockets.with(from, Received::read)
    }

    /// Ends the handling of a message, once the state has all that follows from it.
    fn conclude(&mut self, send: Option<(Side, Packet)>) -> io::Result<()> {
        let duties = Duties { discard: self.peeked.take(), send };
        self.affairs.deaths = 0;
        let receipts = self.write_will(&duties);
        self.carry_out(&duties, receipts)
    }

    fn carry_out(&self, duties: &Duties, mut receipts: Option<Receipts>) -> io::Result<()> {
        if let Some((from, bytes)) = duties.discard {
            self.sockets.with(from, |mut socket| match &mut receipts {
                Some(receipts) => receipts.discard(socket, bytes),
                None => socket.read_exact(&mut vec![0; bytes]),
            })?;
        }
        let Some((to, packet)) = &duties.send else { return Ok(()) };
        match self.sockets.with(*to, |socket| send(socket, packet, receipts)) {
            // The next wait finds that the daemon has gone.
            Err(error) if *to == Side::Daemon && is_hangup(&error) => Ok(()),
            sent => sent,
        }
    }

    /// Passes messages both ways. Returns `Ok` when the daemon has gone, and the VMM has had every
    /// reply that it waited for.
    fn forward(&mut self) -> io::Result<()> {
        let daemon = &self.sockets.daemon;
        while !self.affairs.is_handing_over {
            // A VMM sends nothing while it waits for a reply. If it does, that waits its turn.
            let is_waiting = self.affairs.unanswered.is_some();
            let wanted = if is_waiting { PollFlags::RDHUP } else { PollFlags::IN };
            let vmm = self.sockets.vmm();
            let quiet = (!is_waiting && self.state.owes_new_size()).then_some(QUIET);
            let [from_vmm, from_daemon] =
                self.peer.wait([(&vmm, wanted), (daemon, PollFlags::IN)], quiet)?;
            if from_daemon {
                match self.receive(Side::Daemon) {
                    Ok(Received::Message(mut reply)) => {
                        if reply.request == FrontendReq::GET_PROTOCOL_FEATURES {
                            reply.edit_bits(|features| features | RELAY_FEATURES)?;
                        }
                        self.affairs.unanswered = None;
                        self.reply(&reply)?;
                    }
                    Ok(Received::NewSize(size_bytes)) => {
                        self.state.size_bytes = size_bytes;
                        self.conclude(None)?;
                    }
                    // The daemon has logged why.
                    Ok(_) => return Err(ErrorKind::ConnectionReset.into()),
                    Err(error) if is_hangup(&error) => break,
                    Err(error) => return Err(error),
                }
            } else if !from_vmm {
                self.state.tell_new_size();
            } else if is_waiting {
                return Err(ErrorKind::UnexpectedEof.into());
            } else if let Some(mut message) = self.accept_message()? {
                if VmmState::is_for_the_relay(&message) {
                    self.answer(&message)?;
                    continue;
                }
                if message.request == FrontendReq::SET_PROTOCOL_FEATURES {
                    message.edit_bits(|features| features & !RELAY_FEATURES)?;
                }
                let packet = message.packet();
                self.affairs.unanswered = Some(message).filter(|it| self.state.awaits_reply_to(it));
                self.conclude(Some((Side::Daemon, packet)))?;
            }
        }
        self.state.daemon_gone()?;
        self.affairs.unanswered.take().map_or(Ok(()), |message| self.answer(&message))
    }

    /// Answers for a daemon that has gone, until the one that listens at `address` has taken over.
    fn stand_in(&mut self, address: &Path) -> io::Result<()> {
        let (mut successor, mut next_try) = (None, Instant::now());
        loop {
            let vmm = self.sockets.vmm();
            if successor.is_none() && Instant::now() >= next_try {
                successor = Successor::call(address).ok();
                next_try = Instant::now() + CONNECT_INTERVAL;
            }
            // A daemon that a killed relay had set up serves the rings until it sees that relay's end.
            // So the heir tells the VMM nothing, and leaves its messages to that daemon.
            let wanted =
                if self.affairs.is_handing_over { PollFlags::RDHUP } else { PollFlags::IN };
            // Under systemd the call waits in a backlog for as long as the daemon is away.
            let [from_vmm, has_answered] = match &successor {
                Some(it) => self.peer.wait([(&vmm, wanted), (it.socket(), PollFlags::IN)], None)?,
                None => [self.peer.wait([(&vmm, wanted)], Some(CONNECT_INTERVAL))?[0], false],
            };
            if from_vmm {
                self.accept_message()?.map_or(Ok(()), |message| self.answer(&message))?;
            } else if let Some(Ok(ready)) =
                successor.take_if(|_| has_answered).map(Successor::greet)
            {
                self.affairs.is_handing_over = true;
                let receipts = self.write_will(&Duties::default());
                let hand_over = |to: &UnixStream| send(to, &Packet::hand_over(&vmm)?, receipts);
                match ready.take_over(self.state.replay(), hand_over) {
                    Ok(()) => return Ok(()),
                    Err(_) => next_try = Instant::now() + REFUSAL_INTERVAL,
                }
                // That daemon may have served the rings for a moment.
                self.state.daemon_gone()?;
                self.affairs.is_handing_over = false;
                self.conclude(None)?;
            }
        }
    }

    /// Takes in what the VMM has sent. Returns `None` if that needs nothing more.
    fn accept_message(&mut self) -> io::Result<Option<Message>> {
        match self.receive(Side::Vmm)? {
            Received::Message(message) => {
                message.check_files(self.state.allows_files)?;
                self.state.observe(&message)?;
                if self.state.has_stale_memory() {
                    return Err(io::Error::other("the guest's memory is stale"));
                }
                Ok(Some(message))
            }
            // A VMM could hand over a socket of its neighbour's process, or of one that never exits.
            Received::HandOver(_) if !self.peer.is_trusted => {
                Err(malformed("a hand-over from a user other than the daemon's"))
            }
            Received::HandOver(socket) => {
                set_timeouts(&socket)?;
                let former = std::mem::replace(&mut *self.sockets.vmm.lock(), Arc::new(socket));
                self.identify_peer()?;
                // The next will has the VMM's own socket, so this message is not among its duties.
                let peeked = self.peeked.take().map_or(0, |it| it.1);
                // The daemon has seen only the earlier relay, and must know which process it serves.
                self.conclude(Some((Side::Daemon, Packet::hand_over(&self.sockets.vmm())?)))?;
                (&*former).read_exact(&mut vec![0; peeked])?;
                former.shutdown(Shutdown::Both).map(|()| None)
            }
            Received::Dismissal | Received::NewSize(_) => Err(malformed("an unknown message")),
        }
    }

    /// Replies in the daemon's place, if the VMM waits for a reply.
    fn answer(&mut self, message: &Message) -> io::Result<()> {
        if !self.state.awaits_reply_to(message) {
            return self.conclude(None);
        }
        self.reply(&self.state.reply_to(message)?)
    }

    fn reply(&mut self, reply: &Message) -> io::Result<()> {
        self.state.observe_reply(reply)?;
        self.conclude(Some((Side::Vmm, reply.packet())))?;
        if reply.has_files() {
            self.wait_until_read(&self.sockets.vmm())?;
        }
        Ok(())
    }

    /// The kernel counts an unread descriptor against the sender's user, even after it has hung up,
    /// and lets a user with too many send none. So this connection keeps its place among its
    /// attachment's few until the VMM has read the reply or closed its socket.
    fn wait_until_read(&mut self, vmm: &UnixStream) -> io::Result<()> {
        self.peer.owes_a_read = true;
        let (mut pause, mut warn_at) = (FIRST_PAUSE, Some(Instant::now() + MESSAGE_TIMEOUT));
        while message::has_unread(vmm) {
            self.peer.wait([], Some(pause))?;
            pause = LONGEST_PAUSE.min(2 * pause);
            self.sockets.pass_on_hangup();
            if warn_at.take_if(|at| Instant::now() >= *at).is_some()
                && self.complaints.lock().worth_logging()
            {
                let disk = &self.attachment.export.name;
                tracing::warn!(disk, "a VMM does not read the relay's reply");
            }
        }
        self.peer.owes_a_read = false;
        Ok(())
    }
}

/// Leaves the VMM waiting for a reply, before it has run the guest. Hanging up would let it go on.
/// The daemon has not seen the rings start, so the disk stays with the source.
fn hold(disk: &str, sockets: &Sockets, peer: &Peer, complaints: &Mutex<Complaints>) {
    if complaints.lock().worth_logging() {
        tracing::error!(
            disk,
            "a migrated guest's memory is incomplete, because its source's vhost-user relay was killed; \
             kill this QEMU with SIGKILL, resume the source's, and migrate again"
        );
    }
    let _ = sockets.daemon.shutdown(Shutdown::Both);
    let _ = peer.wait([(&sockets.vmm(), PollFlags::RDHUP)], None);
}

fn send(socket: &UnixStream, packet: &Packet, receipts: Option<Receipts>) -> io::Result<()> {
    match receipts {
        Some(mut receipts) => receipts.send(socket, &packet.bytes, &packet.borrow_files()),
        None => packet.write(socket),
    }
}

fn set_timeouts(vmm: &UnixStream) -> io::Result<()> {
    vmm.set_nonblocking(false)?;
    vmm.set_read_timeout(Some(MESSAGE_TIMEOUT))?;
    vmm.set_write_timeout(Some(MESSAGE_TIMEOUT))
}

/// Which of the sockets have the given events, or have been hung up on. It fails if `exit` is readable.
fn wait<const N: usize>(
    sockets: [(&UnixStream, PollFlags); N],
    exit: Option<&OwnedFd>,
    timeout: Option<Duration>,
) -> io::Result<[bool; N]> {
    let timeout = timeout.map(|it| Timespec::try_from(it).expect("timeouts are short"));
    let mut files = Vec::from(sockets.map(|(socket, events)| PollFd::new(socket, events)));
    files.extend(exit.map(|it| PollFd::new(it, PollFlags::IN)));
    retry_on_intr(|| poll(&mut files, timeout.as_ref()))?;
    let is_ready = |at: usize| files.get(at).is_some_and(|it| !it.revents().is_empty());
    if is_ready(N) {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    Ok(std::array::from_fn(is_ready))
}

pub fn is_hangup(error: &io::Error) -> bool {
    use ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof)
}
