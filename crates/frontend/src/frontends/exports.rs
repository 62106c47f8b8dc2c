//! Offering disks, withdrawing them, and letting clients in.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::rc::Rc;
use std::{fs, mem};

use mio::Interest;
use mio::net::{UnixListener, UnixStream};
use rustix::process::{Resource, getrlimit};
use tandem_log::DiskId;
use tandem_protocol::Export;

use super::{Client, Frontends, Role};
use crate::budget::DiskBudget;
use crate::connection::{Complaints, Connection, Hangup, Session};
use crate::listener::{self, Protocol};
use crate::{nbd, vhost_user};

/// Connections that a socket may have even when the process is short of descriptors.
const RESERVED_CONNECTIONS: usize = 4;
/// The most that the kernel lets wait on one socket, by default.
const BACKLOG: usize = 4096;

/// A disk on offer.
pub(super) struct Offer {
    export: Export,
    budget: DiskBudget,
    listeners: Vec<usize>,
    /// Oldest first.
    pub clients: Vec<usize>,
    pub complaints: Complaints,
}

pub(super) struct Listener {
    socket: UnixListener,
    path: PathBuf,
    disk: DiskId,
    protocol: Protocol,
}

impl Frontends {
    /// Offers a disk, or changes its terms. Existing connections keep their generation.
    pub fn export(&mut self, export: &Export) -> io::Result<()> {
        if self.offers.contains_key(&export.disk) {
            self.restamp(export);
            return Ok(());
        }
        let namesake = self.offers.values().find(|offer| offer.export.name == export.name);
        if let Some(removed) = namesake.map(|offer| offer.export.disk) {
            self.withdraw(removed);
        }
        let offer = Offer {
            export: export.clone(),
            budget: self.budget.open_disk(),
            listeners: Vec::new(),
            clients: Vec::new(),
            complaints: Complaints::default(),
        };
        self.offers.insert(export.disk, offer);
        let listening = Protocol::ALL.into_iter().try_for_each(|kind| self.listen(export, kind));
        self.store.discard_inherited(export.disk);
        listening.inspect_err(|_| self.withdraw(export.disk))
    }

    /// Stops offering a disk and closes its connections. Late answers are dropped.
    pub fn withdraw(&mut self, disk: DiskId) {
        self.store.discard_inherited(disk);
        let Some(offer) = self.offers.remove(&disk) else { return };
        for &key in offer.listeners.iter().chain(&offer.clients) {
            match self.remove(key) {
                Role::Listener(mut listener) => {
                    // systemd's copy would keep the registration alive.
                    let _ = self.registry.deregister(&mut listener.socket);
                    self.store.forget(&offer.export, listener.protocol);
                    // If it stays, it refuses connections, and the next export replaces it.
                    let _ = fs::remove_file(&listener.path);
                }
                Role::Client(mut client) => while let Ok(true) = client.connection.flush() {},
            }
        }
    }

    fn listen(&mut self, export: &Export, protocol: Protocol) -> io::Result<()> {
        let path = protocol.path(&self.socket_dir, &export.name);
        let inherited = self.store.take(export, protocol, &path);
        let socket = inherited.map_or_else(|| listener::bind(&self.socket_dir, &path), Ok)?;
        socket.set_nonblocking(true)?;
        let mut socket = UnixListener::from_std(socket);
        let key = self.endpoints.vacant_key();
        self.registry.register(&mut socket, self.token(key), Interest::READABLE)?;
        self.store.keep(export, protocol, &socket);
        self.offers.entry(export.disk).and_modify(|offer| offer.listeners.push(key));
        self.insert(Role::Listener(Listener { socket, path, disk: export.disk, protocol }));
        Ok(())
    }

    fn restamp(&mut self, export: &Export) {
        // Whoever waits in a backlog came under the old terms.
        for key in self.offers[&export.disk].listeners.clone() {
            (0..BACKLOG).take_while(|_| self.accept(key)).for_each(drop);
        }
        let Some(offer) = self.offers.get_mut(&export.disk) else { return };
        let old = mem::replace(&mut offer.export, export.clone());
        for &key in offer.listeners.iter().filter(|_| old.generation != export.generation) {
            if let Role::Listener(listener) = &self.endpoints[key].role {
                self.store.forget(&old, listener.protocol);
                self.store.keep(export, listener.protocol, &listener.socket);
            }
        }
    }

    /// Takes one connection from a listener's backlog. Returns whether there was one.
    pub(super) fn accept(&mut self, key: usize) -> bool {
        let Role::Listener(listener) = &self.endpoints[key].role else { return false };
        let (disk, protocol) = (listener.disk, listener.protocol);
        let accepted = listener.socket.accept();
        if accepted.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
            self.deactivate(key);
            return false;
        }
        // After an error the listener stays active, because its backlog causes no second event.
        let progressed = accepted.is_ok();
        if let Err(error) = accepted.and_then(|(socket, _)| self.admit(socket, disk, protocol))
            && let Some(offer) = self.offers.get_mut(&disk)
            && offer.complaints.worth_logging()
        {
            tracing::warn!(disk = offer.export.name, %error, "cannot accept a guest's connection");
        }
        progressed
    }

    fn admit(
        &mut self,
        mut socket: UnixStream,
        disk: DiskId,
        protocol: Protocol,
    ) -> io::Result<()> {
        self.make_room(disk, protocol)?;
        let key = self.endpoints.vacant_key();
        let token = self.token(key);
        self.registry.register(&mut socket, token, Interest::READABLE)?;
        let Some(offer) = self.offers.get_mut(&disk) else { return Ok(()) };
        let registry = Rc::clone(&self.registry);
        let connection: Box<dyn Connection> = match protocol {
            Protocol::Nbd => Box::new(nbd::Server::new(socket, registry, token)),
            Protocol::VhostUser => {
                let kicks = vhost_user::Kicks { registry, token: self.wake_token };
                Box::new(vhost_user::Server::new(socket.into(), &offer.export, kicks)?)
            }
        };
        let budget = offer.budget.open_connection();
        let session = Session { key, export: offer.export.clone(), budget };
        offer.clients.push(key);
        self.insert(Role::Client(Client { protocol, connection, session }));
        Ok(())
    }

    /// At the limit, the oldest connection that never finished its handshake gives way.
    fn make_room(&mut self, disk: DiskId, protocol: Protocol) -> io::Result<()> {
        let rivals = self.offers[&disk].clients.iter().filter_map(|&key| {
            let Role::Client(client) = &self.endpoints[key].role else { return None };
            (client.protocol == protocol).then_some((key, client.connection.is_established()))
        });
        // Half of the descriptors are left for peers, the array and the reserves.
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let plenty = (self.endpoints.len() as u64) < descriptors / 2;
        let limit = if plenty { protocol.connection_limit() } else { RESERVED_CONNECTIONS };
        if rivals.clone().count() < limit {
            return Ok(());
        }
        let crowded = || io::Error::other("the disk has too many connections; close some");
        let (dawdler, _) =
            rivals.clone().find(|(_, established)| !established).ok_or_else(crowded)?;
        self.hang_up(dawdler, &Hangup::Io(crowded()));
        Ok(())
    }
}
