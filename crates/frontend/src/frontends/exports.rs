//! Offering attachments, and closing the addresses of those that have ended.
//!
//! An ended attachment's addresses stay open for a while. They stamp connections with its dead
//! generation, so a guest that reconnects gets errors, where a refusal would make it wait for ever.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, io};

use mio::Interest;
use mio::net::UnixListener;
use tandem_log::DiskId;
use tandem_protocol::{Export, Generation};

use super::{Frontends, Role};
use crate::budget::DiskBudget;
use crate::connection::Complaints;
use crate::listener::{self, Protocol, Scope};
use crate::process::Tick;
use crate::store::label;

/// How long an ended attachment's addresses wait for its guests. QEMU tries every 16 s at least.
const LINGER: Duration = Duration::from_secs(600);

/// A disk that has sockets.
pub(super) struct Offer {
    /// Its latest attachment here.
    pub export: Export,
    /// The attachments that are known to be over, and since when.
    ended: BTreeMap<Generation, Instant>,
    pub budget: DiskBudget,
    listeners: Vec<usize>,
    /// Oldest first.
    pub clients: Vec<usize>,
    pub complaints: Complaints,
}

pub(super) struct Listener {
    pub socket: UnixListener,
    path: PathBuf,
    pub disk: DiskId,
    pub scope: Scope,
    pub protocol: Protocol,
}

impl Frontends {
    /// The disks that earlier runs offered, each with its last generation. Their addresses stay
    /// shut until the disk is exported or withdrawn. Call it before either.
    pub fn former_exports(&self) -> BTreeMap<DiskId, Generation> {
        self.log.exports().map(|export| (export.disk, export.generation)).collect()
    }

    /// Offers an attachment. The connections and addresses of earlier ones keep their generation.
    /// After an error, call it again.
    pub fn export(&mut self, export: &Export) -> io::Result<()> {
        listener::create_directory(&self.socket_dir)?;
        let noted = self.log.note(export, Tick::now());
        // A removed disk of the same name has the fixed addresses, and a record to clear away.
        let is_namesake = |it: &&Export| it.name == export.name && it.disk != export.disk;
        let namesakes: Vec<_> = self.log.exports().filter(is_namesake).map(|it| it.disk).collect();
        for disk in namesakes {
            self.stop_listening(disk, Scope::Fixed);
            self.end_last_attachment(disk);
        }
        let listening = self.open(export).and_then(|()| self.listen(export.disk, Scope::Fixed));
        self.store.discard_inherited(export.disk);
        self.recount.insert(export.disk);
        self.expire(Instant::now());
        listening.and(noted)
    }

    /// Declares every attachment of a disk over. Its sockets go at once, unless a guest is
    /// connected or may be trying to reconnect.
    pub fn withdraw(&mut self, disk: DiskId) {
        if self.offers.get(&disk).is_some_and(|offer| offer.clients.is_empty()) {
            self.close(disk);
        } else if let Some(last) = self.end_last_attachment(disk) {
            let is_taken = |it: &Export| it.name == last.name && it.disk != disk;
            if !self.log.exports().any(is_taken)
                && let Err(error) = self.listen(disk, Scope::Fixed)
            {
                tracing::warn!(disk = last.name, %error, "a stale guest may wait for ever");
            }
        }
        self.store.discard_inherited(disk);
        self.expire(Instant::now());
    }

    /// Closes the addresses of attachments that ended long before `now` and have no client. It runs
    /// whenever another attachment begins or ends, so that they cannot pile up.
    pub fn expire(&mut self, now: Instant) {
        let mut expired = Vec::new();
        for (&disk, offer) in &self.offers {
            let old = offer.ended.iter().filter(|(_, ended)| now > **ended + LINGER);
            expired.extend(old.map(|(&generation, _)| (disk, generation)));
        }
        for (disk, generation) in expired {
            let Some(offer) = self.offers.get(&disk) else { continue };
            if generation == offer.export.generation {
                if offer.clients.is_empty() {
                    self.close(disk);
                }
            } else if self.clients(disk).all(|client| client.generation() != generation) {
                self.stop_listening(disk, Scope::Attachment(generation));
                self.log.forget(disk, generation);
                self.offer(disk).ended.remove(&generation);
            }
        }
    }

    /// Makes `export` its disk's latest, and listens at its addresses and at the earlier ones'.
    fn open(&mut self, export: &Export) -> io::Result<()> {
        let offer = self.offers.entry(export.disk).or_insert_with(|| Offer {
            export: export.clone(),
            ended: BTreeMap::new(),
            budget: self.budget.open_disk(),
            listeners: Vec::new(),
            clients: Vec::new(),
            complaints: Complaints::default(),
        });
        offer.export.clone_from(export);
        offer.ended.remove(&export.generation);
        for earlier in self.generations(export.disk) {
            if earlier < export.generation {
                self.offer(export.disk).ended.entry(earlier).or_insert_with(Instant::now);
                if let Err(error) = self.listen(export.disk, Scope::Attachment(earlier)) {
                    tracing::warn!(disk = export.name, %error, "a stale guest may wait for ever");
                }
            }
        }
        self.listen(export.disk, Scope::Attachment(export.generation))
    }

    /// Marks the last attachment on record as ended, and returns it.
    fn end_last_attachment(&mut self, disk: DiskId) -> Option<Export> {
        let last = self.log.exports().filter(|export| export.disk == disk).last()?.clone();
        if !self.offers.contains_key(&disk)
            && let Err(error) = self.open(&last)
        {
            tracing::warn!(disk = last.name, %error, "a stale guest may wait for ever");
        }
        let offer = self.offer(disk);
        offer.ended.entry(offer.export.generation).or_insert_with(Instant::now);
        Some(last)
    }

    /// Removes all trace of a disk that has no clients.
    fn close(&mut self, disk: DiskId) {
        self.stop_listening(disk, Scope::Fixed);
        for generation in self.generations(disk) {
            self.stop_listening(disk, Scope::Attachment(generation));
            self.log.forget(disk, generation);
        }
        let offer = self.offers.remove(&disk).expect("only a disk on offer is closed");
        assert!(offer.clients.is_empty() && offer.listeners.is_empty());
        self.store.discard_inherited(disk);
    }

    /// Listens for both protocols at one of a disk's addresses, unless it does already.
    fn listen(&mut self, disk: DiskId, scope: Scope) -> io::Result<()> {
        for protocol in Protocol::ALL {
            let path = protocol.path(&self.socket_dir, &self.offers[&disk].export, scope);
            // The file may have been deleted, or replaced by a link to an attachment's own socket.
            let in_place = fs::symlink_metadata(&path).is_ok_and(|file| !file.is_symlink());
            match self.listener(disk, scope, protocol) {
                Some(_) if in_place => continue,
                Some(key) => self.close_listener(key),
                None => {}
            }
            let label = label(disk, scope, protocol);
            let inherited = self.store.take(&label, &path);
            let socket = inherited.map_or_else(|| listener::bind(&self.socket_dir, &path), Ok)?;
            socket.set_nonblocking(true)?;
            let mut socket = UnixListener::from_std(socket);
            let key = self.endpoints.vacant_key();
            self.registry.register(&mut socket, self.token(key), Interest::READABLE)?;
            self.store.keep(&label, &socket);
            self.offer(disk).listeners.push(key);
            self.insert(Role::Listener(Listener { socket, path, disk, scope, protocol }));
        }
        Ok(())
    }

    fn stop_listening(&mut self, disk: DiskId, scope: Scope) {
        for protocol in Protocol::ALL {
            if let Some(key) = self.listener(disk, scope, protocol) {
                self.close_listener(key);
            }
        }
    }

    fn close_listener(&mut self, key: usize) {
        let Role::Listener(mut listener) = self.remove(key) else {
            unreachable!("an offer lists a client as a listener");
        };
        self.offer(listener.disk).listeners.retain(|&other| other != key);
        // systemd's copy would keep the registration alive.
        let _ = self.registry.deregister(&mut listener.socket);
        self.store.forget(&label(listener.disk, listener.scope, listener.protocol));
        // If it stays, it refuses connections, and the next listener there replaces it.
        let _ = fs::remove_file(&listener.path);
    }

    fn listener(&self, disk: DiskId, scope: Scope, protocol: Protocol) -> Option<usize> {
        self.offers.get(&disk)?.listeners.iter().copied().find(|&key| {
            let role = &self.endpoints[key].role;
            matches!(role, Role::Listener(it) if (it.scope, it.protocol) == (scope, protocol))
        })
    }

    fn generations(&self, disk: DiskId) -> Vec<Generation> {
        self.log.exports().filter(|it| it.disk == disk).map(|it| it.generation).collect()
    }

    fn offer(&mut self, disk: DiskId) -> &mut Offer {
        self.offers.get_mut(&disk).expect("the disk is on offer")
    }
}
