//! What the front ends of all a host's shards have in common: the socket directory and all that is
//! kept about it. Requests never come here, only changes of attachments and connections.

use std::collections::{BTreeSet, HashMap};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::{fs, io};

use parking_lot::{Mutex, MutexGuard};
use rustix::event::{EventfdFlags, eventfd};
use rustix::thread::{CpuSet, sched_getaffinity};
use tandem_log::DiskId;
use tandem_protocol::Export;

use crate::address::is_checkpoint_socket;
use crate::listener;
use crate::offer_log::OfferLog;
use crate::store::SocketStore;
use crate::vhost_user::Relay;

/// A host's socket directory. Each shard's [`Frontends`](crate::Frontends) gets a clone.
#[derive(Clone)]
pub struct SocketDirectory {
    shards: usize,
    state: Arc<Mutex<Directory>>,
}

impl SocketDirectory {
    /// Creates the directory if need be, and reads what earlier runs left there. The host's memory
    /// and descriptors are divided equally between `shards` front ends.
    pub fn open(path: PathBuf, store: SocketStore, shards: usize) -> io::Result<Self> {
        assert!(shards > 0);
        listener::create_directory(&path)?;
        for file in fs::read_dir(&path)?.flatten() {
            // The checkpoint may have ended while no daemon ran. If not, it is offered again.
            if file.file_name().to_str().is_some_and(is_checkpoint_socket) {
                let _ = fs::remove_file(file.path());
            }
        }
        let directory = Directory {
            log: OfferLog::open(&path)?,
            path,
            store,
            relay: None,
            spare_cores: sched_getaffinity(None).ok(),
            owners: HashMap::new(),
            superseded: BTreeSet::new(),
            watchers: Vec::new(),
        };
        Ok(Self { shards, state: Arc::new(Mutex::new(directory)) })
    }

    /// Has every vhost-user connection go through `relay`. Without one, a guest that is migrating
    /// as the front ends stop can arrive with wrong memory.
    pub fn set_relay(&self, relay: Relay) {
        self.lock().relay = Some(relay);
    }

    /// Keeps copies of the offers' times in `dir`, which should outlast a reboot. Without them, a guest
    /// that starts before the daemon after a reboot is turned away at its fixed address.
    pub fn keep_offers_in(&self, dir: &Path) {
        if let Err(error) = self.lock().log.keep_copies_in(dir) {
            tracing::warn!(?dir, %error, "cannot keep the times of offers through a reboot");
        }
    }

    pub(crate) fn shards(&self) -> usize {
        self.shards
    }

    /// The lock is held for the whole of an export or a withdrawal, so that those of two disks with
    /// one name never interleave.
    pub(crate) fn lock(&self) -> MutexGuard<'_, Directory> {
        self.state.lock()
    }
}

pub struct Directory {
    pub path: PathBuf,
    pub store: SocketStore,
    pub log: OfferLog,
    pub relay: Option<Relay>,
    /// Those of the thread that opened the directory, before any data thread was pinned.
    pub spare_cores: Option<CpuSet>,
    /// Whose listener each socket file leads to.
    owners: HashMap<PathBuf, DiskId>,
    /// Removed disks whose name a new disk has taken, until their own shards have heard.
    superseded: BTreeSet<DiskId>,
    watchers: Vec<Weak<OwnedFd>>,
}

impl Directory {
    /// An eventfd that is signalled whenever a disk is superseded.
    pub fn watch(&mut self) -> io::Result<Arc<OwnedFd>> {
        let watcher = Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
        self.watchers.push(Arc::downgrade(&watcher));
        Ok(watcher)
    }

    /// The other disks on record that have the same name as `export`.
    pub fn namesakes(&self, export: &Export) -> Vec<DiskId> {
        let is_namesake = |it: &&Export| it.name == export.name && it.disk != export.disk;
        self.log.exports().filter(is_namesake).map(|it| it.disk).collect()
    }

    /// Tells the shards of `export`'s namesakes that those have been removed.
    pub fn supersede_namesakes(&mut self, export: &Export) {
        let namesakes = self.namesakes(export);
        if namesakes.is_empty() {
            return;
        }
        self.superseded.extend(namesakes);
        for watcher in self.watchers.iter().filter_map(Weak::upgrade) {
            // Only a full counter could fail it, and that takes 2⁶⁴ signals.
            let _ = rustix::io::write(watcher, &1u64.to_ne_bytes());
        }
    }

    pub fn take_superseded(&mut self, serves: impl Fn(DiskId) -> bool) -> Vec<DiskId> {
        self.superseded.extract_if(.., |disk| serves(*disk)).collect()
    }

    /// Listens at `path` for `disk`, with the socket that systemd kept as `label` if there is one.
    pub fn listen(&mut self, disk: DiskId, path: &Path, label: &str) -> io::Result<UnixListener> {
        let inherited = self.store.take(label, path);
        let socket = inherited.map_or_else(|| listener::bind(&self.path, path), Ok)?;
        self.owners.insert(path.to_owned(), disk);
        Ok(socket)
    }

    /// Removes a socket file, unless another disk has taken its place.
    pub fn unlink(&mut self, disk: DiskId, path: &Path) {
        if self.owners.get(path) == Some(&disk) {
            self.owners.remove(path);
            // If it stays, it refuses connections, and the next listener there replaces it.
            let _ = fs::remove_file(path);
        }
    }
}
