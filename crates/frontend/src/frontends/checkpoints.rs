//! Checkpoints' exports: NBD alone, read-only, and apart from any attachment.
//!
//! Their clients have a budget of their own, so a backup takes nothing from the guest's, and they do
//! not count as using the disk. Nothing is kept through a restart: the host offers them again.

use std::io;
use std::rc::Rc;

use mio::Interest;
use mio::net::{UnixListener, UnixStream};
use tandem_log::DiskId;
use tandem_protocol::Export;

use super::exports::Listener;
use super::{Client, Frontends, Role};
use crate::budget::DiskBudget;
use crate::closer::{Closer, Guarded};
use crate::connection::{Hangup, Session};
use crate::listener::{self, Protocol, Scope};

/// The most connections to one checkpoint.
const CONNECTION_LIMIT: usize = 32;

/// A checkpoint that has a socket.
pub(super) struct CheckpointOffer {
    export: Export,
    listener: usize,
    budget: DiskBudget,
}

impl Frontends {
    /// The clients of the disk's earlier checkpoints have had their errors, and are dropped now.
    pub(super) fn export_checkpoint(&mut self, export: &Export) -> io::Result<()> {
        let (disk, scope) = (export.disk, Scope::Attachment(export.generation));
        self.withdraw_checkpoint(disk);
        for key in self.checkpoint_clients(disk) {
            self.hang_up(key, &Hangup::Left);
        }
        let socket_dir = self.directory.lock().path.clone();
        listener::create_directory(&socket_dir)?;
        let (protocol, key) = (Protocol::Nbd, self.endpoints.vacant_key());
        let path = protocol.path(&socket_dir, export, scope);
        let socket = listener::bind(&socket_dir, &path)?;
        socket.set_nonblocking(true)?;
        let mut socket = Closer::default().guard(UnixListener::from_std(socket));
        self.registry.register(&mut *socket, self.token(key), Interest::READABLE)?;
        self.insert(Role::Listener(Listener { socket, path, disk, scope, protocol }));
        let (export, budget) = (export.clone(), self.budget.open_disk());
        self.checkpoints.insert(disk, CheckpointOffer { export, listener: key, budget });
        Ok(())
    }

    /// Closes the socket of a disk's checkpoint. Its clients stay, and their reads fail.
    pub fn withdraw_checkpoint(&mut self, disk: DiskId) {
        let Some(offer) = self.checkpoints.remove(&disk) else { return };
        let Role::Listener(mut listener) = self.remove(offer.listener) else {
            unreachable!("a checkpoint's listener is a client");
        };
        let _ = self.registry.deregister(&mut *listener.socket);
        // If it stays, it refuses connections, and the next start removes it.
        let _ = std::fs::remove_file(&listener.path);
    }

    pub(super) fn admit_to_checkpoint(
        &mut self,
        socket: Guarded<UnixStream>,
        disk: DiskId,
    ) -> io::Result<()> {
        if self.checkpoint_clients(disk).len() >= CONNECTION_LIMIT {
            return Err(io::Error::other("the checkpoint has too many connections; close some"));
        }
        let (key, offer) = (self.endpoints.vacant_key(), &self.checkpoints[&disk]);
        let server =
            crate::nbd::Server::accept(socket, Rc::clone(&self.registry), self.token(key))?;
        let session = Session::new(key, offer.export.clone(), offer.budget.open_connection());
        let (protocol, connection) = (Protocol::Nbd, Box::new(server));
        self.insert(Role::Client(Client::new(protocol, connection, session)));
        Ok(())
    }

    fn checkpoint_clients(&self, disk: DiskId) -> Vec<usize> {
        let is_one =
            |it: &Client| it.session.export.disk == disk && it.generation().is_checkpoint();
        let clients =
            self.endpoints.iter().filter(|(_, it)| matches!(it, Role::Client(it) if is_one(it)));
        clients.map(|(key, _)| key).collect()
    }
}
