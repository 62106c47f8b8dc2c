//! The relay's thread for one connection: first it forwards, and then it stands in for the daemon.

use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use tandem_log::DiskId;
use vhost::vhost_user::message::FrontendReq;

use super::message::Message;
use super::vmm_state::{STATUS, VmmState};

/// How long a VMM may take to send the rest of a message, or to make room for a reply.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// How often the dirty log is looked at. The VMM gives no sign when it has collected it.
const LOG_CHECK_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 20_000_000 };

#[derive(Debug)]
pub struct Sockets {
    pub vmm: UnixStream,
    pub daemon: UnixStream,
}

impl Sockets {
    /// If the VMM has hung up, lets the daemon know now.
    pub fn pass_on_hangup(&self) {
        if wait([(&self.vmm, PollFlags::RDHUP)], Some(&Timespec::default())).is_ok_and(|[it]| it) {
            let _ = self.daemon.shutdown(Shutdown::Both);
        }
    }
}

pub fn run(disk: DiskId, sockets: &Sockets) {
    let mut state = VmmState::default();
    let outcome = forward(sockets, &mut state)
        .and_then(|unanswered| stand_in(disk, &sockets.vmm, &mut state, unanswered));
    if state.has_stale_memory() {
        return hold(disk, sockets);
    }
    if let Err(error) = outcome
        && !is_hangup(&error)
    {
        tracing::warn!(%disk, reason = %error, "the relay closed a vhost-user connection");
    }
}

/// Passes messages both ways until the daemon hangs up. Returns the one that it still had to answer.
fn forward(Sockets { vmm, daemon }: &Sockets, state: &mut VmmState) -> io::Result<Option<Message>> {
    vmm.set_nonblocking(false)?;
    vmm.set_read_timeout(Some(MESSAGE_TIMEOUT))?;
    vmm.set_write_timeout(Some(MESSAGE_TIMEOUT))?;
    let mut unanswered: Option<Message> = None;
    loop {
        // A VMM sends nothing while it waits for a reply. If it does, that waits its turn.
        let wanted = if unanswered.is_some() { PollFlags::RDHUP } else { PollFlags::IN };
        match wait([(vmm, wanted), (daemon, PollFlags::IN)], None)? {
            [_, true] => match Message::read(daemon) {
                Ok(mut reply) => {
                    if reply.request == FrontendReq::GET_PROTOCOL_FEATURES {
                        reply.edit_bits(|features| features | STATUS)?;
                    }
                    unanswered.take().map_or(Ok(()), |message| state.replying_to(&message))?;
                    reply.write(vmm)?;
                }
                Err(error) if is_hangup(&error) => return Ok(unanswered),
                Err(error) => return Err(error),
            },
            _ if unanswered.is_some() => return Err(ErrorKind::UnexpectedEof.into()),
            _ => {
                let mut message = accept_message(vmm, state)?;
                if matches!(message.request, FrontendReq::GET_STATUS | FrontendReq::SET_STATUS) {
                    let reply =
                        state.reply_to(&message)?.filter(|_| state.awaits_reply_to(&message));
                    reply.map_or(Ok(()), |reply| reply.write(vmm))?;
                    continue;
                }
                if message.request == FrontendReq::SET_PROTOCOL_FEATURES {
                    message.edit_bits(|features| features & !STATUS)?;
                }
                match message.write(daemon) {
                    Err(error) if !is_hangup(&error) => return Err(error),
                    _ => unanswered = Some(message).filter(|it| state.awaits_reply_to(it)),
                }
            }
        }
    }
}

/// Answers for a daemon that has gone, until the VMM can safely be told so.
fn stand_in(
    disk: DiskId,
    vmm: &UnixStream,
    state: &mut VmmState,
    mut unanswered: Option<Message>,
) -> io::Result<()> {
    state.daemon_gone()?;
    if state.awaits_collection() {
        tracing::warn!(
            %disk,
            "the daemon left in a live migration, so the guest's requests wait until QEMU has \
             collected the dirty log or the migration is cancelled"
        );
    }
    loop {
        if let Some(message) = unanswered.take() {
            let Some(reply) = state.reply_to(&message)? else { return Ok(()) };
            state.replying_to(&message)?;
            reply.write(vmm)?;
        }
        if state.may_hang_up()? {
            return Ok(());
        }
        let timeout = state.awaits_collection().then_some(&LOG_CHECK_INTERVAL);
        if wait([(vmm, PollFlags::IN)], timeout)? == [true] {
            unanswered = Some(accept_message(vmm, state)?).filter(|it| state.awaits_reply_to(it));
        }
    }
}

/// Leaves the VMM waiting for a reply, before it has run the guest. Hanging up would let it go on.
/// The daemon has not seen the rings start, so the disk stays with the source.
fn hold(disk: DiskId, Sockets { vmm, daemon }: &Sockets) {
    tracing::error!(
        %disk,
        "a migrated guest's memory is incomplete, because its source's vhost-user relay was killed; \
         kill this QEMU with SIGKILL, resume the source's, and migrate again"
    );
    let _ = daemon.shutdown(Shutdown::Both);
    let _ = wait([(vmm, PollFlags::RDHUP)], None);
}

fn accept_message(vmm: &UnixStream, state: &mut VmmState) -> io::Result<Message> {
    let message = Message::read(vmm)?;
    message.check_files()?;
    state.observe(&message)?;
    if state.has_stale_memory() {
        return Err(io::Error::other("the guest's memory is stale"));
    }
    Ok(message)
}

/// Which of the sockets have the given events, or have been hung up on.
fn wait<const N: usize>(
    sockets: [(&UnixStream, PollFlags); N],
    timeout: Option<&Timespec>,
) -> io::Result<[bool; N]> {
    let mut sockets = sockets.map(|(socket, events)| PollFd::new(socket, events));
    retry_on_intr(|| poll(&mut sockets, timeout))?;
    Ok(sockets.map(|socket| !socket.revents().is_empty()))
}

fn is_hangup(error: &io::Error) -> bool {
    use ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof)
}
