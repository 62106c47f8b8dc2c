//! Offering attachments, and closing the addresses of those that have ended.
//!
//! An ended attachment's addresses stay open for a while. They stamp connections with its dead
//! generation, so a guest that reconnects gets errors, where a refusal would make it wait for ever.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::{Duration, Instant};
use std::{fs, io};

use mio::Interest;
use mio::net::UnixListener;
use tandem_log::DiskId;
use tandem_protocol::{Export, Generation};

use super::absentees::Absentees;
use super::{Frontends, Role};
use crate::budget::{Budget, DiskBudget};
use crate::closer::{Closer, Guarded};
use crate::connection::Complaints;
use crate::directory::Directory;
use crate::listener::{self, Protocol, Scope};
use crate::process::Tick;
use crate::store::label;
use crate::vhost_user::Reaper;

/// How long an ended attachment's addresses wait for its guests. QEMU tries every 16 s at least.
const LINGER: Duration = Duration::from_secs(600);

/// A disk that has sockets.
pub(super) struct Offer {
    /// Its latest attachment here.
    pub export: Export,
    /// The attachments that are known to be over, and since when.
    ended: BTreeMap<Generation, Instant>,
    /// For the latest attachment's connections alone, so that stale clients cannot starve them.
    budget: DiskBudget,
    stale_budget: DiskBudget,
    /// Likewise.
    reaper: Reaper,
    stale_reaper: Reaper,
    /// Likewise, at the fixed addresses, where the two kinds meet. A listener's own closer there gets
    /// only the connections that are refused unread.
    pub closer: Closer,
    pub stale_closer: Closer,
    listeners: Vec<usize>,
    /// Oldest first.
    pub clients: Vec<usize>,
    /// Of the latest attachment.
    pub absentees: Absentees,
    pub complaints: Complaints,
}

impl Offer {
    /// The budget of a new connection that is stamped with `generation`.
    pub fn open_budget(&self, generation: Generation) -> Budget {
        let is_latest = generation == self.export.generation;
        if is_latest { &self.budget } else { &self.stale_budget }.open_connection()
    }

    /// Who frees the memory of a VMM whose connection is stamped with `generation`.
    pub fn reaper(&self, generation: Generation) -> &Reaper {
        if generation == self.export.generation { &self.reaper } else { &self.stale_reaper }
    }
}

/// How far [`Frontends::find_deleted_socket`] has come.
#[derive(Clone, Copy, Default)]
pub(super) struct Patrol {
    last: Option<DiskId>,
    has_missed_file: bool,
}

pub(super) struct Listener {
    pub socket: Guarded<UnixListener>,
    pub path: PathBuf,
    pub disk: DiskId,
    pub scope: Scope,
    pub protocol: Protocol,
}

impl Frontends {
    /// The disks that earlier runs offered, each with its last generation. Their addresses stay
    /// shut until the disk is exported or withdrawn. Call it before either.
    pub fn former_exports(&self) -> BTreeMap<DiskId, Generation> {
        let dir = self.directory.lock();
        let own = dir.log.exports().filter(|export| (self.serves)(export.disk));
        own.map(|export| (export.disk, export.generation)).collect()
    }

    /// Offers an attachment, or a checkpoint. The connections and addresses of earlier attachments
    /// keep their generation. After an error, call it again.
    pub fn export(&mut self, export: &Export) -> io::Result<()> {
        assert!((self.serves)(export.disk), "the disk is another shard's");
        if export.generation.is_checkpoint() {
            return self.export_checkpoint(export);
        }
        self.with_directory(|this, dir| {
            listener::create_directory(&dir.path)?;
            // An entry that has gone back in time may have a smaller size than the guest was told.
            let same = |it: &&Export| (it.disk, it.generation) == (export.disk, export.generation);
            let sizes = dir.log.exports().filter(same).map(|it| it.size_bytes);
            let export =
                &Export { size_bytes: sizes.fold(export.size_bytes, u64::max), ..export.clone() };
            let noted = dir.log.note(export, Tick::now());
            // A removed disk of the same name has the fixed addresses, and a record to clear away.
            dir.supersede_namesakes(export);
            this.end_superseded(dir);
            let listening =
                this.open(dir, export).and_then(|()| this.listen(dir, export.disk, Scope::Fixed));
            this.update_store(dir, export.disk);
            this.update_clients(export);
            if noted.is_ok() {
                this.note_recorded(export.disk);
            }
            this.clients_changed(export.disk);
            this.close_expired(dir, Instant::now());
            listening.and(noted)
        })
    }

    /// Looks at one disk's socket files, and the next call at the next disk's. Returns the disk's export
    /// if two calls in a row have missed a file, so that one which is being replaced by a link is left alone.
    pub fn find_deleted_socket(&mut self) -> Option<Export> {
        let Patrol { last, has_missed_file } = self.patrol;
        let mut offers = self.offers.iter();
        let is_due = |disk| Some(disk) > last || has_missed_file && Some(disk) == last;
        let (&disk, offer) = offers.clone().find(|it| is_due(*it.0)).or(offers.next())?;
        let is_deleted = |&key: &usize| matches!(&self.endpoints[key], Role::Listener(it) if fs::symlink_metadata(&it.path).is_err());
        let misses_file = !offer.ended.contains_key(&offer.export.generation)
            && offer.listeners.iter().any(is_deleted);
        self.patrol = Patrol { last: Some(disk), has_missed_file: misses_file && !has_missed_file };
        (misses_file && has_missed_file).then(|| offer.export.clone())
    }

    /// An attachment whose clients could not be recorded. Their first writes wait until it is exported again.
    pub fn next_unrecorded(&mut self) -> Option<Export> {
        let is_open = |it: &&Offer| !it.ended.contains_key(&it.export.generation);
        let mut disks = std::iter::from_fn(|| self.unrecorded.pop_first());
        disks.find_map(|it| self.offers.get(&it).filter(is_open)).map(|it| it.export.clone())
    }

    /// NBD cannot tell a client of a new size, but one that has learnt it otherwise may use it.
    fn update_clients(&mut self, export: &Export) {
        for key in self.offers[&export.disk].clients.clone() {
            let client = self.client(key).expect("an offer lists only clients");
            let told = &mut client.session.export;
            if told.generation != export.generation {
                continue;
            }
            told.refuses_writes = export.refuses_writes;
            client.connection.change_settings(export);
            if told.size_bytes < export.size_bytes {
                told.size_bytes = export.size_bytes;
                client.connection.grow(export.size_bytes, client.relayed.is_some());
            }
        }
    }

    /// Declares every attachment of a disk over. Its sockets go at once, unless a guest is
    /// connected or may be trying to reconnect.
    pub fn withdraw(&mut self, disk: DiskId) {
        assert!((self.serves)(disk), "the disk is another shard's");
        self.with_directory(|this, dir| this.end_attachments(dir, disk));
    }

    fn end_attachments(&mut self, dir: &mut Directory, disk: DiskId) {
        // An attachment that a namesake has ended may be an earlier run's, whose guest is on its way.
        let is_unused = |offer: &Offer| {
            offer.clients.is_empty()
                && offer.absentees.count_expected() == 0
                && !offer.ended.contains_key(&offer.export.generation)
                && dir.log.with_live_qemu(disk).all(|it| it == offer.export.generation)
        };
        if self.offers.get(&disk).is_some_and(is_unused) {
            self.close(dir, disk);
        } else if let Some(last) = self.end_last_attachment(dir, disk)
            && dir.namesakes(&last).is_empty()
            && let Err(error) = self.listen(dir, disk, Scope::Fixed)
        {
            tracing::warn!(disk = last.name, %error, "a stale guest may wait for ever");
        }
        self.update_store(dir, disk);
        self.close_expired(dir, Instant::now());
    }

    /// Has systemd keep a disk's sockets while it is attached here. The room there is limited, and the guest of
    /// an ended attachment can just as well get its errors at a later try.
    fn update_store(&self, dir: &mut Directory, disk: DiskId) {
        dir.store.discard_inherited(disk);
        let Some(offer) = self.offers.get(&disk) else { return };
        for &key in &offer.listeners {
            let Role::Listener(Listener { socket, scope, protocol, .. }) = &self.endpoints[key]
            else {
                unreachable!("an offer lists a client as a listener");
            };
            let generation = match *scope {
                Scope::Fixed => offer.export.generation,
                Scope::Attachment(generation) => generation,
            };
            let label = label(disk, *scope, *protocol);
            if offer.ended.contains_key(&generation) {
                dir.store.forget(&label);
            } else {
                dir.store.keep(&label, &**socket);
            }
        }
    }

    /// Closes the addresses of attachments that ended long before `now` and have no client. It runs
    /// whenever another attachment begins or ends, so that they cannot pile up.
    pub fn expire(&mut self, now: Instant) {
        self.with_directory(|this, dir| this.close_expired(dir, now));
    }

    /// Locks the directory, and catches up with what other shards have done there before `change`.
    pub(super) fn with_directory<T>(
        &mut self,
        change: impl FnOnce(&mut Self, &mut Directory) -> T,
    ) -> T {
        let directory = self.directory.clone();
        let dir = &mut *directory.lock();
        self.end_superseded(dir);
        change(self, dir)
    }

    fn end_superseded(&mut self, dir: &mut Directory) {
        for disk in dir.take_superseded(&self.serves) {
            self.stop_listening(dir, disk, Scope::Fixed);
            self.end_last_attachment(dir, disk);
        }
    }

    fn close_expired(&mut self, dir: &mut Directory, now: Instant) {
        let mut expired = Vec::new();
        for (&disk, offer) in &self.offers {
            let old = offer.ended.iter().filter(|(_, ended)| now > **ended + LINGER);
            expired.extend(old.map(|(&generation, _)| (disk, generation)));
        }
        for (disk, generation) in expired {
            let Some(offer) = self.offers.get(&disk) else { continue };
            // An idle NBD guest has no connection after a restart, and only this record tells of it.
            if dir.log.with_live_qemu(disk).any(|it| it == generation) {
                continue;
            }
            if generation == offer.export.generation {
                // The records of all earlier attachments go with the last.
                if offer.clients.is_empty() && dir.log.with_live_qemu(disk).next().is_none() {
                    self.close(dir, disk);
                }
            } else if self.clients(disk).all(|client| client.generation() != generation) {
                self.stop_listening(dir, disk, Scope::Attachment(generation));
                dir.log.forget(disk, generation);
                self.offer(disk).ended.remove(&generation);
            }
        }
    }

    /// Makes `export` its disk's latest, and listens at its addresses and at the earlier ones'.
    fn open(&mut self, dir: &mut Directory, export: &Export) -> io::Result<()> {
        let offer = self.offers.entry(export.disk).or_insert_with(|| Offer {
            export: export.clone(),
            ended: BTreeMap::new(),
            budget: self.budget.open_disk(),
            stale_budget: self.budget.open_disk(),
            reaper: Reaper::new(dir.spare_cores),
            stale_reaper: Reaper::new(dir.spare_cores),
            closer: Closer::default(),
            stale_closer: Closer::default(),
            listeners: Vec::new(),
            clients: Vec::new(),
            absentees: Absentees::new(Rc::clone(&self.registry), self.watch_token)
                .inherit(&export.name, &dir.log.attendance(export)),
            complaints: Complaints::default(),
        });
        if offer.export.generation != export.generation {
            // The connections that are open now keep the old one.
            offer.budget = self.budget.open_disk();
            offer.reaper = Reaper::new(dir.spare_cores);
            offer.closer = Closer::default();
            offer.absentees.clear();
        }
        offer.export.clone_from(export);
        offer.ended.remove(&export.generation);
        for earlier in generations(dir, export.disk) {
            if earlier < export.generation {
                self.offer(export.disk).ended.entry(earlier).or_insert_with(Instant::now);
                if let Err(error) = self.listen(dir, export.disk, Scope::Attachment(earlier)) {
                    tracing::warn!(disk = export.name, %error, "a stale guest may wait for ever");
                }
            }
        }
        self.listen(dir, export.disk, Scope::Attachment(export.generation))
    }

    /// Marks the last attachment on record as ended, and returns it.
    fn end_last_attachment(&mut self, dir: &mut Directory, disk: DiskId) -> Option<Export> {
        let last = dir.log.exports().filter(|export| export.disk == disk).last()?.clone();
        if !self.offers.contains_key(&disk)
            && let Err(error) = self.open(dir, &last)
        {
            tracing::warn!(disk = last.name, %error, "a stale guest may wait for ever");
        }
        let offer = self.offer(disk);
        offer.ended.entry(offer.export.generation).or_insert_with(Instant::now);
        Some(last)
    }

    /// Removes all trace of a disk that has no clients, and whose former guests have all gone.
    fn close(&mut self, dir: &mut Directory, disk: DiskId) {
        self.stop_listening(dir, disk, Scope::Fixed);
        for generation in generations(dir, disk) {
            self.stop_listening(dir, disk, Scope::Attachment(generation));
            dir.log.forget(disk, generation);
        }
        let offer = self.offers.remove(&disk).expect("only a disk on offer is closed");
        assert!(offer.clients.is_empty() && offer.listeners.is_empty());
        crate::intent_note::forget(&dir.path, disk);
        dir.store.discard_inherited(disk);
    }

    /// Listens for both protocols at one of a disk's addresses, unless it does already.
    fn listen(&mut self, dir: &mut Directory, disk: DiskId, scope: Scope) -> io::Result<()> {
        for protocol in Protocol::ALL {
            let path = protocol.path(&dir.path, &self.offers[&disk].export, scope);
            // The file may have been deleted, or replaced by a link to an attachment's own socket.
            let in_place = fs::symlink_metadata(&path).is_ok_and(|file| !file.is_symlink());
            match self.listener(disk, scope, protocol) {
                Some(_) if in_place => continue,
                Some(key) => self.close_listener(dir, key),
                None => {}
            }
            let socket = dir.listen(disk, &path, &label(disk, scope, protocol))?;
            socket.set_nonblocking(true)?;
            let mut socket = Closer::default().guard(UnixListener::from_std(socket));
            let key = self.endpoints.vacant_key();
            self.registry.register(&mut *socket, self.token(key), Interest::READABLE)?;
            self.offer(disk).listeners.push(key);
            self.insert(Role::Listener(Listener { socket, path, disk, scope, protocol }));
        }
        Ok(())
    }

    fn stop_listening(&mut self, dir: &mut Directory, disk: DiskId, scope: Scope) {
        for protocol in Protocol::ALL {
            if let Some(key) = self.listener(disk, scope, protocol) {
                self.close_listener(dir, key);
            }
        }
    }

    fn close_listener(&mut self, dir: &mut Directory, key: usize) {
        let Role::Listener(mut listener) = self.remove(key) else {
            unreachable!("an offer lists a client as a listener");
        };
        self.offer(listener.disk).listeners.retain(|&other| other != key);
        // systemd's copy would keep the registration alive.
        let _ = self.registry.deregister(&mut *listener.socket);
        dir.store.forget(&label(listener.disk, listener.scope, listener.protocol));
        dir.unlink(listener.disk, &listener.path);
    }

    pub(super) fn listener(&self, disk: DiskId, scope: Scope, protocol: Protocol) -> Option<usize> {
        self.offers.get(&disk)?.listeners.iter().copied().find(|&key| {
            let role = &self.endpoints[key];
            matches!(role, Role::Listener(it) if (it.scope, it.protocol) == (scope, protocol))
        })
    }

    fn offer(&mut self, disk: DiskId) -> &mut Offer {
        self.offers.get_mut(&disk).expect("the disk is on offer")
    }
}

fn generations(dir: &Directory, disk: DiskId) -> Vec<Generation> {
    dir.log.exports().filter(|it| it.disk == disk).map(|it| it.generation).collect()
}
