//! A small process that stands between each VMM's vhost-user socket and the daemon, and outlives it.
//!
//! QEMU cannot safely lose its back end. In a live migration it throws away the dirty log that it
//! has not yet collected, and goes on to complete the migration without those pages. If the socket
//! closes as it turns logging on or off, it aborts. Before release 9.1 it also never negotiates
//! again if the device was stopped at the time.
//!
//! So QEMU never sees the daemon go. The relay holds the socket, passes the control messages on, and
//! keeps those that make up the device's [`setup`]. When the daemon goes, the relay answers for it,
//! and then hands the connection to its [`successor`]. Requests never pass through the relay: the
//! daemon gets the guest's memory and eventfds, and uses them itself.
//!
//! If the relay is itself killed in a migration, another carries on from its [`will`], if need be a
//! [`spare`]. Where that is lost too, the destination's relay can tell by a [`marker`], and does not let the guest run.

mod address_space;
mod connection;
mod keeper;
mod marker;
mod message;
mod receipts;
mod setup;
mod spare;
mod successor;
mod vmm_state;
mod will;

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::{Arc, Weak};
use std::thread::{self, ScopedJoinHandle};

use parking_lot::Mutex;
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};
use serde::{Deserialize, Serialize};
use tandem_log::DiskId;
use tandem_protocol::{Export, Generation};

use self::address_space::AddressSpace;
use self::connection::Sockets;
use self::keeper::Keeper;
pub(super) use self::message::{HAND_OVER, announce_size, dismiss, take_hand_over};
use self::spare::SpareCommand;
use self::will::{Claim, Custodians, Estate, Inheritance};
use crate::closer::Interruptions;
use crate::connection::Complaints;
use crate::process::Process;
use crate::store::SocketStore;

/// Four times the daemon's own limit, which does not count those that wait to be closed.
const MAX_CONNECTIONS_PER_ATTACHMENT: usize = 16;
/// Far more than a disk's name and a socket's path.
const MAX_ATTACHMENT_BYTES: usize = 16 << 10;

type AttachmentId = (DiskId, Generation);
/// A connection that is new, or is inherited.
type Arrival = (Option<(Claim, Estate)>, Attachment, Sockets);

/// What a connection belongs to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Attachment {
    /// With the generation that the connection is stamped with.
    pub export: Export,
    /// The vhost-user address of that generation. A process that the fixed address has judged stale
    /// has none. It is hung up on when the daemon goes, and judged again by the next.
    pub address: Option<PathBuf>,
    /// As [`Relay::allows_files`].
    pub allows_files: bool,
    /// The VMM is a QEMU that has booted its guest itself, so no migration can have lost any page.
    pub has_booted_here: bool,
}

/// The daemon's end of its relay.
pub struct Relay {
    /// Whether a VMM may share memory that is a file on a disk or a network. A data thread waits for
    /// each page of it, and so do all of that thread's disks.
    pub allows_files: bool,
    keeper: Arc<Keeper>,
    process: Arc<Mutex<Option<Process>>>,
}

impl Relay {
    /// The name of each connection's thread. A panic there need end only that connection.
    pub const CONNECTION_THREAD: &str = "vhost-user";

    /// Runs `command`, which must call [`Relay::serve`] on its standard input.
    pub fn spawn(mut command: impl FnMut() -> Command + Send + 'static) -> io::Result<Self> {
        let mut running: Option<Child> = None;
        let process = Arc::<Mutex<Option<Process>>>::default();
        let latest = Arc::clone(&process);
        let relay = Self::start(move |socket| {
            let child = command().stdin(socket).spawn()?;
            *latest.lock() = Process::with_pid(child.id().cast_signed());
            if let Some(mut dead) = running.replace(child) {
                // It may take seconds to unmap its guests' memory.
                let _ = thread::Builder::new().name("reaper".into()).spawn(move || {
                    let status = dead.wait().ok();
                    tracing::warn!(?status, "the vhost-user relay had died, and was started again");
                });
            }
            Ok(())
        })?;
        Ok(Self { process, ..relay })
    }

    /// `launch` must have its argument passed to [`Relay::serve`]. It is called again if that ends.
    pub fn start(
        launch: impl FnMut(OwnedFd) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let keeper = Keeper::start(Box::new(launch))?;
        Ok(Self { keeper, allows_files: false, process: Arc::default() })
    }

    /// Its process, if it has one of its own.
    pub(crate) fn process(&self) -> Option<Process> {
        *self.process.lock()
    }

    /// Has systemd keep this relay's wills, and carries out those that it has kept from earlier ones.
    pub fn keep_wills_in(&self, store: &mut SocketStore) {
        *self.keeper.store.lock() = store.for_safes();
        store.take_safes().into_iter().for_each(|safe| self.keeper.watch(safe));
    }

    /// Whether it has so many connections still to take that another might not fit.
    pub(crate) fn is_behind(&self) -> bool {
        self.keeper.is_behind()
    }

    /// Gives a VMM's new connection to the relay, and returns the socket to serve in its place.
    pub(crate) fn interpose(
        &mut self,
        attachment: &Attachment,
        vmm: impl AsFd,
    ) -> io::Result<UnixStream> {
        let (ours, theirs) = UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        // A relay that has room for only one descriptor loses the VMM's, while ours is still open.
        let (text, sockets) = (serde_json::to_vec(attachment)?, [theirs.as_fd(), vmm.as_fd()]);
        self.keeper.send(&text, &sockets).map(|()| ours)
    }

    /// The relay itself. Returns when the daemon has gone, and every connection has been handed
    /// over or closed.
    pub fn serve(daemon: impl AsFd) -> io::Result<()> {
        Self::serve_with_spares(daemon, None)
    }

    /// Like [`Self::serve`], but each migrating guest's connection gets a process that outlives this one.
    pub fn serve_with_spares(daemon: impl AsFd, spare: Option<SpareCommand>) -> io::Result<()> {
        let (space, daemon) = (&AddressSpace::default(), daemon.as_fd());
        let custodians = Custodians { keeper: daemon, spare };
        thread::scope(|scope| {
            let mut threads: Vec<(AttachmentId, Weak<Sockets>, ScopedJoinHandle<()>)> = Vec::new();
            let mut complaints: BTreeMap<AttachmentId, Arc<Mutex<Complaints>>> = BTreeMap::new();
            loop {
                let (estate, attachment, sockets) = match next_connection(daemon) {
                    Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(()),
                    // Out of descriptors. The VMM sees its connection close, and tries again.
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => continue,
                    // The daemon has gone with a safe unread. The connections that it sent come next.
                    Err(error) if error.kind() == io::ErrorKind::ConnectionReset => continue,
                    received => received?,
                };
                let id = (attachment.export.disk, attachment.export.generation);
                threads.retain(|(.., thread)| !thread.is_finished());
                let siblings = threads.iter().filter(|(other, ..)| *other == id);
                let siblings: Vec<_> = siblings.map(|(_, sockets, _)| sockets.clone()).collect();
                let complaints = Arc::clone(complaints.entry(id).or_default());
                if siblings.len() >= MAX_CONNECTIONS_PER_ATTACHMENT {
                    if complaints.lock().worth_logging() {
                        let disk = &attachment.export.name;
                        tracing::warn!(disk, "the relay has too many of this disk's connections");
                    }
                    continue;
                }
                let sockets = Arc::new(sockets);
                let watched = Arc::downgrade(&sockets);
                let run = move || {
                    // A VMM's socket that lingers must not keep this thread, and its guest's memory.
                    let _interruptions = Interruptions::start(connection::INTERRUPT_INTERVAL);
                    let sockets = sockets;
                    // A VMM that reconnects must not have its rings served twice, even for a moment.
                    siblings.iter().filter_map(Weak::upgrade).for_each(|it| it.pass_on_hangup());
                    let share = space.open(id);
                    let run = || {
                        connection::run(
                            &attachment,
                            &sockets,
                            estate,
                            custodians,
                            share,
                            &complaints,
                        );
                    };
                    if catch_unwind(AssertUnwindSafe(run)).is_err() {
                        let disk = &attachment.export.name;
                        tracing::error!(disk, "a bug in the relay closed a vhost-user connection");
                    }
                };
                match thread::Builder::new()
                    .name(Self::CONNECTION_THREAD.into())
                    .spawn_scoped(scope, run)
                {
                    Ok(thread) => threads.push((id, watched, thread)),
                    Err(error) => {
                        tracing::warn!(disk = %id.0, %error, "the relay cannot take a connection");
                    }
                }
            }
        })
    }
}

/// The daemon sends a new connection's two sockets, or the safe of a relay that was killed. A spare is sent
/// the safe of one that lives.
fn next_connection(daemon: impl AsFd) -> io::Result<Arrival> {
    let (mut packet, mut files) = (vec![0; MAX_ATTACHMENT_BYTES], Vec::new());
    let len = message::receive_once(daemon, &mut packet, &mut files)?;
    let inherit: Option<fn(&OwnedFd) -> _> = match &packet[..len] {
        will::SAFE => Some(will::claim),
        spare::STAND_BY => Some(spare::stand_by),
        _ => None,
    };
    if let Some(inherit) = inherit {
        let inherited = files.pop().and_then(|safe| inherit(&safe).ok());
        let Inheritance { claim, estate, sockets: [vmm, daemon] } =
            inherited.ok_or(io::ErrorKind::InvalidData)?;
        let attachment = estate.will.attachment.clone();
        return Ok((Some((claim, estate)), attachment, Sockets::new(vmm, daemon)));
    }
    let [daemon, vmm] = <[OwnedFd; 2]>::try_from(files).map_err(|_| io::ErrorKind::InvalidData)?;
    let sockets = Sockets::new(vmm.into(), daemon.into());
    Ok((None, serde_json::from_slice(&packet[..len])?, sockets))
}

fn packet_pair() -> io::Result<(OwnedFd, OwnedFd)> {
    Ok(socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?)
}
