//! Listening sockets kept by systemd while the daemon restarts. A client then waits in the backlog
//! and is served at once, where a refusal would make QEMU back off for seconds.

use std::collections::HashMap;
use std::io;
use std::os::fd::{AsFd, FromRawFd, OwnedFd};
use std::os::unix::net::UnixListener;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use sd_notify::NotifyState;
use tandem_log::DiskId;

use crate::closer::Closer;
use crate::listener::{Protocol, Scope};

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

    fn discard(&self, label: &str, socket: OwnedFd) {
        self.forget(label);
        Closer::default().close(socket);
    }

    pub(crate) fn keep(&self, label: &str, socket: impl AsFd) {
        let state = [NotifyState::FdStore, NotifyState::FdName(label)];
        self.tell_systemd(|| sd_notify::notify_with_fds(&state, &[socket.as_fd()]));
    }

    pub(crate) fn forget(&self, label: &str) {
        let state = [NotifyState::FdStoreRemove, NotifyState::FdName(label)];
        self.tell_systemd(|| sd_notify::notify(&state));
    }

    fn tell_systemd(&self, send: impl FnOnce() -> io::Result<()>) {
        if self.supervised
            && let Err(error) = send()
        {
            tracing::warn!(%error, "cannot reach systemd; a socket may not survive a restart");
        }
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
