//! The table of sockets, and whose turn it is.

mod admission;
mod exports;

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::{AsRawFd, OwnedFd};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;
use std::{io, mem};

use bytes::Bytes;
use exports::{Listener, Offer};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use slab::Slab;
use tandem_log::DiskId;
use tandem_protocol::{Clients, Generation, GuestError, GuestId, GuestRequest};

use crate::budget::HostBudget;
use crate::connection::{Connection, Hangup, Intake, Session, Unanswered};
use crate::directory::SocketDirectory;
use crate::listener::Protocol;

/// Every export of one shard, with its connections. It stays on the thread that made it.
pub struct Frontends {
    registry: Rc<Registry>,
    /// Wakes the loop and means nothing more.
    wake_token: Token,
    /// Says that another shard has changed the directory. The endpoints' tokens follow it.
    watch_token: Token,
    _watcher: Arc<OwnedFd>,
    directory_changed: bool,
    directory: SocketDirectory,
    serves: Box<dyn Fn(DiskId) -> bool>,
    budget: HostBudget,
    offers: BTreeMap<DiskId, Offer>,
    /// The disks whose clients have come or gone since the host was last told.
    recount: BTreeSet<DiskId>,
    endpoints: Slab<Endpoint>,
    /// The endpoints that get a turn. Idle ones cost nothing.
    active: Vec<usize>,
    unanswered: Slab<Unanswered>,
    /// Something has happened since the last `poll` began, so the next may have work.
    stirred: bool,
}

struct Endpoint {
    active: bool,
    role: Role,
}

enum Role {
    Listener(Listener),
    Client(Client),
}

struct Client {
    protocol: Protocol,
    connection: Box<dyn Connection>,
    session: Session,
}

impl Client {
    fn generation(&self) -> Generation {
        self.session.export.generation
    }
}

impl Frontends {
    /// The front ends of the disks that `serves` accepts. No other [`Frontends`] of `directory` may
    /// accept any of those. Every token from `first_token` upwards belongs to this.
    pub fn new(
        registry: Registry,
        first_token: Token,
        directory: SocketDirectory,
        serves: impl Fn(DiskId) -> bool + 'static,
    ) -> io::Result<Self> {
        let (watcher, watch_token) = (directory.lock().watch()?, Token(first_token.0 + 1));
        registry.register(&mut SourceFd(&watcher.as_raw_fd()), watch_token, Interest::READABLE)?;
        Ok(Self {
            registry: Rc::new(registry),
            wake_token: first_token,
            watch_token,
            _watcher: watcher,
            directory_changed: true,
            budget: HostBudget::share(directory.shards()),
            directory,
            serves: Box::new(serves),
            offers: BTreeMap::new(),
            recount: BTreeSet::new(),
            endpoints: Slab::new(),
            active: Vec::new(),
            unanswered: Slab::new(),
            stirred: false,
        })
    }

    /// Takes note of an event with one of its tokens. Pass on all the events of one wait before
    /// calling anything else, because tokens are reused.
    pub fn ready(&mut self, event: &mio::event::Event) {
        self.stirred = true;
        self.directory_changed |= event.token() == self.watch_token;
        let Some(key) = event.token().0.checked_sub(self.token(0).0) else { return };
        if let Some(client) = self.client(key) {
            client.connection.ready(event);
        }
        self.activate(key);
    }

    /// Gives every connection one short turn, and appends what the guests ask for. Returns
    /// whether anything happened or is left to do, in which case the loop should keep polling.
    pub fn poll(&mut self, requests: &mut Vec<GuestRequest>) -> bool {
        let stirred_before = mem::take(&mut self.stirred);
        if mem::take(&mut self.directory_changed) {
            self.expire(Instant::now());
        }
        self.for_each_active(|this, key| match &mut this.endpoints[key].role {
            Role::Listener(_) => Ok(this.accept(key)),
            Role::Client(client) => {
                let mut intake = Intake { unanswered: &mut this.unanswered, requests };
                client.connection.poll(&client.session, &mut intake)
            }
        });
        stirred_before || self.stirred
    }

    /// The next change in how many clients use a disk's attachment. Call it after [`Self::poll`].
    pub fn next_client_count(&mut self) -> Option<Clients> {
        loop {
            let disk = self.recount.pop_first()?;
            if let Some(generation) = self.offers.get(&disk).map(|offer| offer.export.generation) {
                let count = self.clients(disk).filter(|it| it.generation() == generation).count();
                return Some(Clients { disk, generation, count });
            }
        }
    }

    /// Queues the answer to a request from [`Self::poll`]. Every request must get exactly one.
    pub fn answer(&mut self, id: GuestId, result: Result<Bytes, GuestError>) {
        let Some(Unanswered { key, tag, permit }) = self.unanswered.try_remove(id.0 as usize)
        else {
            return tracing::error!(id = id.0, "a request was answered twice");
        };
        self.stirred = true;
        if !permit.is_orphan()
            && let Some(client) = self.client(key)
        {
            client.connection.answer(tag, result, permit);
            self.activate(key);
        }
    }

    /// Sends queued answers, a bounded amount for each connection.
    pub fn flush(&mut self) {
        self.for_each_active(|this, key| {
            this.client(key).map_or(Ok(false), |client| client.connection.flush())
        });
        self.active.retain(|&key| {
            let endpoint = &mut self.endpoints[key];
            endpoint.active =
                !matches!(&endpoint.role, Role::Client(client) if client.connection.is_idle());
            endpoint.active
        });
    }

    /// Asks guests to wake the loop again. Returns whether it may sleep now; if not, poll again.
    pub fn prepare_to_sleep(&mut self) -> bool {
        !self.stirred
            && self.active.iter().all(|&key| match &mut self.endpoints[key].role {
                Role::Listener(_) => true,
                Role::Client(client) => client.connection.prepare_to_sleep(),
            })
    }

    /// A turn may add and remove endpoints. One that is skipped for that is reached next time.
    fn for_each_active(&mut self, mut turn: impl FnMut(&mut Self, usize) -> Result<bool, Hangup>) {
        let mut position = 0;
        while let Some(&key) = self.active.get(position) {
            match turn(self, key) {
                Ok(progressed) => self.stirred |= progressed,
                Err(hangup) => self.hang_up(key, &hangup),
            }
            position += usize::from(self.active.get(position) == Some(&key));
        }
    }

    fn hang_up(&mut self, key: usize, hangup: &Hangup) {
        let Role::Client(client) = self.remove(key) else { return };
        let (disk, protocol) = (&client.session.export.name, client.protocol);
        if let Some(offer) = self.offers.get_mut(&client.session.export.disk) {
            offer.clients.retain(|&other| other != key);
            self.recount.insert(offer.export.disk);
            if !matches!(hangup, Hangup::Left) && offer.complaints.worth_logging() {
                tracing::warn!(disk, ?protocol, reason = %hangup, "closed a guest's connection");
            }
        }
    }

    fn insert(&mut self, role: Role) -> usize {
        let key = self.endpoints.insert(Endpoint { active: false, role });
        self.activate(key);
        self.stirred = true;
        key
    }

    fn remove(&mut self, key: usize) -> Role {
        self.deactivate(key);
        self.stirred = true;
        self.endpoints.remove(key).role
    }

    fn activate(&mut self, key: usize) {
        if let Some(endpoint) = self.endpoints.get_mut(key)
            && !mem::replace(&mut endpoint.active, true)
        {
            self.active.push(key);
        }
    }

    fn deactivate(&mut self, key: usize) {
        self.endpoints[key].active = false;
        self.active.retain(|&other| other != key);
    }

    fn client(&mut self, key: usize) -> Option<&mut Client> {
        match &mut self.endpoints.get_mut(key)?.role {
            Role::Client(client) => Some(client),
            Role::Listener(_) => None,
        }
    }

    /// A disk's clients, oldest first.
    fn clients(&self, disk: DiskId) -> impl Iterator<Item = &Client> + Clone {
        self.offers[&disk].clients.iter().map(|&key| match &self.endpoints[key].role {
            Role::Client(client) => client,
            Role::Listener(_) => unreachable!("an offer lists a listener as a client"),
        })
    }

    fn token(&self, key: usize) -> Token {
        Token(self.watch_token.0 + 1 + key)
    }
}
