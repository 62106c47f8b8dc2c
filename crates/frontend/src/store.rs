//! Listening sockets kept by systemd while the daemon restarts. A client then waits in the backlog
//! and is served at once, where a refusal would make QEMU back off for seconds.

use std::collections::HashMap;
use std::io;
use std::os::fd::{AsFd, FromRawFd, OwnedFd};
use std::os::unix::net::UnixListener;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::net::sockopt::socket_cookie;
use sd_notify::NotifyState;
use tandem_log::DiskId;

use crate::closer::Closer;
use crate::listener::{Protocol, Scope};

/// How the name of a relay's safe begins. No disk's id does.
const SAFE_PREFIX: &str = "safe.";

/// Listening sockets that systemd kept while the daemon restarted. The default has none.
#[derive(Debug, Default)]
pub struct SocketStore {
    inherited: HashMap<String, OwnedFd>,
    supervised: bool,
}

impl SocketStore {
    /// Takes the sockets that systemd passed in, and from now on gives it each new one to keep.
    /// Does nothing outside systemd. Call it once, before opening any file.
    #[allow(unsafe_code)]
    pub fn from_systemd() -> Self {
        static TAKEN: AtomicBool = AtomicBool::new(false);
        if TAKEN.swap(true, Ordering::Relaxed) {
            return Self::default();
        }
        let passed = sd_notify::listen_fds_with_names()
            .inspect_err(|error| tracing::warn!(%error, "cannot take sockets back from systemd"));
        // SAFETY: systemd passed these descriptors to this process, and `TAKEN` lets only one
        // caller claim them.
        let own = |(fd, name)| (name, unsafe { OwnedFd::from_raw_fd(fd) });
        Self { inherited: passed.into_iter().flatten().map(own).collect(), supervised: true }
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
        let stale: Vec<_> =
            self.inherited.extract_if(|label, _| label.starts_with(&prefix)).collect();
        stale.into_iter().for_each(|(label, socket)| self.discard(&label, socket));
    }

    pub(crate) fn for_safes(&self) -> SafeStore {
        SafeStore { supervised: self.supervised }
    }

    /// The safes of earlier daemons' relays, which may be alive or dead.
    pub(crate) fn take_safes(&mut self) -> Vec<StoredSafe> {
        let safes = self.inherited.extract_if(|label, _| label.starts_with(SAFE_PREFIX));
        safes.map(|(label, socket)| StoredSafe { socket, label: Some(label) }).collect()
    }

    fn discard(&self, label: &str, socket: OwnedFd) {
        self.forget(label);
        Closer::default().close(socket);
    }

    pub(crate) fn keep(&self, label: &str, socket: impl AsFd) {
        let state = [NotifyState::FdStore, NotifyState::FdName(label)];
        self.tell_systemd(|| sd_notify::notify_with_fds(&state, &[socket.as_fd()]));
    }

    pub(crate) fn forget(&self, label: &str) {
        self.tell_systemd(|| remove(label));
    }

    fn tell_systemd(&self, send: impl FnOnce() -> io::Result<()>) {
        if self.supervised {
            warn_on_error(send());
        }
    }
}

/// Gives systemd the sockets in which a relay leaves its wills.
#[derive(Clone, Copy, Debug, Default)]
pub struct SafeStore {
    supervised: bool,
}

impl SafeStore {
    pub fn keep(self, socket: OwnedFd) -> StoredSafe {
        let cookie = socket_cookie(&socket).ok().filter(|_| self.supervised);
        let label = cookie.map(|it| format!("{SAFE_PREFIX}{it}"));
        if let Some(label) = &label {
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
    label: Option<String>,
}

impl StoredSafe {
    pub fn leave_to_the_next_daemon(mut self) {
        self.label = None;
    }
}

impl Drop for StoredSafe {
    fn drop(&mut self) {
        self.label.iter().for_each(|label| warn_on_error(remove(label)));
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
