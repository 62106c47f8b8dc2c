//! A small process that stands between each VMM's vhost-user socket and the daemon, and outlives it.
//!
//! QEMU cannot safely lose its back end at every moment. In a live migration it throws away the
//! dirty log that it has not yet collected, and goes on to complete the migration without those
//! pages. Before release 9.1 it also never negotiates again if the device was stopped at the time.
//!
//! So the relay holds the socket, and passes the control messages on. When the daemon goes, the
//! relay answers for it until a disconnection is harmless, and only then hangs up. Requests never
//! pass through the relay: the daemon gets the guest's memory and eventfds, and uses them itself.
//!
//! If the relay is itself killed in a migration, the destination's relay can tell by a [`marker`],
//! and does not let the guest run.

mod connection;
mod marker;
mod message;
mod vmm_state;

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::{Child, Command};
use std::sync::{Arc, Weak};
use std::thread;

use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};
use tandem_log::DiskId;
use tandem_protocol::Generation;
use vm_memory::ByteValued;

use self::connection::Sockets;

/// Four times the daemon's own limit, which does not count those that wait to be closed.
const MAX_CONNECTIONS_PER_ATTACHMENT: usize = 16;

type Launch = Box<dyn FnMut(OwnedFd) -> io::Result<()> + Send>;

/// The daemon's end of its relay.
pub struct Relay {
    launch: Launch,
    socket: OwnedFd,
}

impl Relay {
    /// Runs `command`, which must call [`Relay::serve`] on its standard input.
    pub fn spawn(mut command: impl FnMut() -> Command + Send + 'static) -> io::Result<Self> {
        let mut running: Option<Child> = None;
        Self::start(move |socket| {
            if let Some(mut dead) = running.replace(command().stdin(socket).spawn()?) {
                let status = dead.try_wait().ok().flatten();
                tracing::warn!(?status, "the vhost-user relay had died, and was started again");
            }
            Ok(())
        })
    }

    /// `launch` must have its argument passed to [`Relay::serve`]. It is called again if that ends.
    pub fn start(
        launch: impl FnMut(OwnedFd) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let mut launch: Launch = Box::new(launch);
        Ok(Self { socket: connect(&mut launch)?, launch })
    }

    /// Gives a VMM's new connection to the relay, and returns the socket to serve in its place.
    pub(crate) fn interpose(
        &mut self,
        disk: DiskId,
        generation: Generation,
        vmm: UnixStream,
    ) -> io::Result<UnixStream> {
        let (ours, theirs) = UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        let (attachment, sockets) = ([disk.0, generation.0], [vmm.as_fd(), theirs.as_fd()]);
        let id = ByteValued::as_slice(&attachment);
        if let Err(error) = message::send(&self.socket, id, &sockets) {
            if error.kind() == io::ErrorKind::WouldBlock {
                return Err(io::Error::other("the vhost-user relay is not taking connections"));
            }
            self.socket = connect(&mut self.launch)?;
            message::send(&self.socket, id, &sockets)?;
        }
        Ok(ours)
    }

    /// The relay itself. Returns when the daemon has gone and every connection is closed.
    pub fn serve(daemon: impl AsFd) -> io::Result<()> {
        let mut open: Vec<([u64; 2], Weak<Sockets>)> = Vec::new();
        thread::scope(|scope| {
            loop {
                let (mut attachment, mut files) = ([0u64; 2], Vec::new());
                match message::receive(
                    &daemon,
                    ByteValued::as_mut_slice(&mut attachment),
                    &mut files,
                ) {
                    Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(()),
                    // Out of descriptors. The VMM sees its connection close, and tries again.
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => continue,
                    received => received?,
                }
                let Ok([vmm, daemon]) = <[OwnedFd; 2]>::try_from(files) else { continue };
                let disk = DiskId(attachment[0]);

                open.retain(|(_, sockets)| sockets.strong_count() > 0);
                let siblings = open.iter().filter(|(other, _)| *other == attachment);
                let siblings = siblings.filter_map(|(_, sockets)| sockets.upgrade());
                // A VMM that reconnects must not have its rings served twice, even for a moment.
                if siblings.inspect(|it| it.pass_on_hangup()).count()
                    >= MAX_CONNECTIONS_PER_ATTACHMENT
                {
                    continue;
                }
                let sockets = Arc::new(Sockets { vmm: vmm.into(), daemon: daemon.into() });
                open.push((attachment, Arc::downgrade(&sockets)));
                let run = move || connection::run(disk, &sockets);
                if let Err(error) = thread::Builder::new().spawn_scoped(scope, run) {
                    tracing::warn!(%disk, %error, "the relay cannot take a vhost-user connection");
                }
            }
        })
    }
}

fn connect(launch: &mut Launch) -> io::Result<OwnedFd> {
    let (ours, theirs) =
        socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
    rustix::io::ioctl_fionbio(&ours, true)?;
    launch(theirs).map(|()| ours)
}
