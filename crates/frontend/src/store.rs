//! Listening sockets kept by systemd while the daemon restarts. A client then waits in the backlog
//! and is served at once, where a refusal would make QEMU back off for seconds.

use std::collections::{HashMap, HashSet};
use std::os::fd::{AsFd, FromRawFd, OwnedFd};
use std::os::unix::net::{UnixDatagram, UnixListener};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::{io, thread};

use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::net::sockopt::socket_cookie;
use sd_notify::NotifyState;
use tandem_log::DiskId;
use tandem_protocol::MOST_DISKS_ON_HOST;

use crate::closer::Closer;
use crate::listener::{Protocol, Scope};

/// How the name of a relay's safe begins. No disk's id does.
const SAFE_PREFIX: &str = "safe.";
/// systemd gives the next daemon all names in one variable, and Linux starts no program that has one of 128 KiB.
const NAMES_BYTES: usize = 131_000;
/// A disk's four labels, up to its thousandth attachment. The rest is for safes.
const LISTENERS_NAMES_BYTES: usize = MOST_DISKS_ON_HOST * 116;
const _: () = assert!(LISTENERS_NAMES_BYTES + 3000 <= NAMES_BYTES);

/// Listening sockets that systemd kept while the daemon restarted. The default has none.
#[derive(Debug, Default)]
pub struct SocketStore {
    inherited: HashMap<String, OwnedFd>,
    systemd: Option<Systemd>,
}

#[derive(Debug)]
struct Systemd {
    names: Arc<Mutex<Names>>,
    /// Each label with a socket to keep, or with none to let go. A thread sends these in order, because
    /// systemd takes milliseconds over each once it has thousands.
    changes: mpsc::Sender<(String, Option<OwnedFd>)>,
}

/// What systemd has, or is about to be given.
#[derive(Debug, Default)]
struct Names {
    labels: HashSet<String>,
    bytes: usize,
    has_warned: bool,
}

impl Names {
    /// Returns whether the label is new, and all then take at most `limit_bytes`.
    fn add(&mut self, label: &str, limit_bytes: usize) -> bool {
        if self.labels.contains(label) {
            return false;
        }
        let fits = self.bytes + label.len() < limit_bytes;
        if fits {
            self.bytes += label.len() + 1;
            self.labels.insert(label.into());
        } else if !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(
                "systemd can keep no more sockets, so some guests will reconnect later after a restart: \
                 move disks to other hosts"
            );
        }
        fits
    }

    fn remove(&mut self, label: &str) -> bool {
        let was_there = self.labels.remove(label);
        self.bytes -= usize::from(was_there) * (label.len() + 1);
        was_there
    }
}

impl Systemd {
    fn start<'a>(inherited: impl Iterator<Item = &'a String>) -> io::Result<Self> {
        let ((changes, queue), mut names) = (mpsc::channel(), Names::default());
        inherited.for_each(|label| _ = names.add(label, usize::MAX));
        thread::Builder::new().name("socket-store".into()).spawn(|| send_changes(queue))?;
        Ok(Self { names: Arc::new(names.into()), changes })
    }
}

fn send_changes(queue: mpsc::Receiver<(String, Option<OwnedFd>)>) {
    let closer = Closer::default();
    for (label, socket) in queue {
        let Some(socket) = socket else {
            warn_on_error(remove(&label));
            continue;
        };
        let state = [NotifyState::FdStore, NotifyState::FdName(&label)];
        warn_on_error(sd_notify::notify_with_fds(&state, &[socket.as_fd()]));
        closer.close(socket);
    }
}

/// Whether a listener's file has gone, or leads to a socket that has been closed. A datagram socket
/// can tell without making a connection.
fn is_unreachable(listener: &OwnedFd) -> bool {
    let probe = || -> io::Result<()> {
        let address = UnixListener::from(listener.try_clone()?).local_addr()?;
        UnixDatagram::unbound()?.connect_addr(&address)
    };
    let error = probe().err().and_then(|it| Errno::from_io_error(&it));
    matches!(error, Some(Errno::NOENT | Errno::CONNREFUSED))
}

impl SocketStore {
    /// Takes the sockets that systemd passed in, and from now on gives it each new one to keep.
    /// Does nothing outside systemd. Call it once, before opening any file.
    #[allow(unsafe_code)]
    pub fn from_systemd() -> Self {
        static TAKEN: AtomicBool = AtomicBool::new(false);
        if TAKEN.swap(true, Ordering::Relaxed) || std::env::var_os("NOTIFY_SOCKET").is_none() {
            return Self::default();
        }
        let passed = sd_notify::listen_fds_with_names()
            .inspect_err(|error| tracing::warn!(%error, "cannot take sockets back from systemd"));
        // SAFETY: systemd passed these descriptors to this process, and `TAKEN` lets only one
        // caller claim them.
        let own = |(fd, name)| (name, unsafe { OwnedFd::from_raw_fd(fd) });
        let inherited: HashMap<_, _> = passed.into_iter().flatten().map(own).collect();
        let systemd = Systemd::start(inherited.keys()).map_err(|it| warn_on_error(Err(it))).ok();
        let mut store = Self { inherited, systemd };
        // The last daemon may have died before it had told systemd of every change.
        store.discard_where(|label, socket| {
            !label.starts_with(SAFE_PREFIX) && is_unreachable(socket)
        });
        store
    }

    /// The socket with this label, if it is still the one at `path`.
    pub(crate) fn take(&mut self, label: &str, path: &Path) -> Option<UnixListener> {
        let socket = UnixListener::from(self.inherited.remove(label)?);
        if socket.local_addr().is_ok_and(|at| at.as_pathname() == Some(path)) && path.exists() {
            return Some(socket);
        }
        self.discard(label, socket.into());
        None
    }

    /// Closes what is left of a disk's inherited sockets, and so whoever waits in their backlog.
    pub(crate) fn discard_inherited(&mut self, disk: DiskId) {
        let prefix = format!("{disk}.");
        self.discard_where(|label, _| label.starts_with(&prefix));
    }

    fn discard_where(&mut self, is_stale: impl Fn(&str, &OwnedFd) -> bool) {
        let stale = Vec::from_iter(self.inherited.extract_if(|label, it| is_stale(label, it)));
        stale.into_iter().for_each(|(label, socket)| self.discard(&label, socket));
    }

    pub(crate) fn for_safes(&self) -> SafeStore {
        SafeStore(self.systemd.as_ref().map(|it| it.names.clone()))
    }

    /// The safes of earlier daemons' relays, which may be alive or dead.
    pub(crate) fn take_safes(&mut self) -> Vec<StoredSafe> {
        let safes = self.inherited.extract_if(|label, _| label.starts_with(SAFE_PREFIX));
        let label = |label| Some((label, self.systemd.as_ref()?.names.clone()));
        safes.map(|(name, socket)| StoredSafe { socket, label: label(name) }).collect()
    }

    fn discard(&self, label: &str, socket: OwnedFd) {
        self.forget(label);
        Closer::default().close(socket);
    }

    /// Does nothing if systemd has the label already, or has no room for it.
    pub(crate) fn keep(&self, label: &str, socket: impl AsFd) {
        let Some(Systemd { names, changes }) = &self.systemd else { return };
        if names.lock().add(label, LISTENERS_NAMES_BYTES) {
            let copy = socket.as_fd().try_clone_to_owned();
            warn_on_error(copy.map(|it| drop(changes.send((label.into(), Some(it))))));
        }
    }

    pub(crate) fn forget(&self, label: &str) {
        let Some(Systemd { names, changes }) = &self.systemd else { return };
        if names.lock().remove(label) {
            drop(changes.send((label.into(), None)));
        }
    }
}

/// Gives systemd the sockets in which a relay leaves its wills.
#[derive(Clone, Debug, Default)]
pub struct SafeStore(Option<Arc<Mutex<Names>>>);

impl SafeStore {
    pub fn keep(&self, socket: OwnedFd) -> StoredSafe {
        let label = socket_cookie(&socket).ok().map(|it| format!("{SAFE_PREFIX}{it}"));
        let label =
            label.zip(self.0.clone()).filter(|(it, names)| names.lock().add(it, NAMES_BYTES));
        if let Some((label, _)) = &label {
            // systemd would otherwise close it as the relay dies, which is just when it is needed.
            let state =
                [NotifyState::FdStore, NotifyState::FdName(label), NotifyState::Custom("FDPOLL=0")];
            warn_on_error(sd_notify::notify_with_fds(&state, &[socket.as_fd()]));
        }
        StoredSafe { socket, label }
    }
}

/// systemd lets go of it when this is dropped.
#[derive(Debug)]
pub struct StoredSafe {
    pub socket: OwnedFd,
    label: Option<(String, Arc<Mutex<Names>>)>,
}

impl StoredSafe {
    pub fn leave_to_the_next_daemon(mut self) {
        self.label = None;
    }
}

impl Drop for StoredSafe {
    fn drop(&mut self) {
        if let Some((label, names)) = &self.label {
            warn_on_error(remove(label));
            names.lock().remove(label);
        }
    }
}

fn remove(label: &str) -> io::Result<()> {
    sd_notify::notify(&[NotifyState::FdStoreRemove, NotifyState::FdName(label)])
}

fn warn_on_error(sent: io::Result<()>) {
    if let Err(error) = sent {
        tracing::warn!(%error, "cannot reach systemd; a socket may not survive a restart");
    }
}

/// The name under which systemd keeps a socket.
///
/// A fixed socket outlives attachments, backlog and all. That is safe because each connection to it
/// is judged by the age of its process, however long it has waited.
pub(crate) fn label(disk: DiskId, scope: Scope, protocol: Protocol) -> String {
    match scope {
        Scope::Fixed => format!("{disk}.fixed.{protocol:?}"),
        Scope::Attachment(generation) => format!("{disk}.{}.{protocol:?}", generation.0),
    }
}
