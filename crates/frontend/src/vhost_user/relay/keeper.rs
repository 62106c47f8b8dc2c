//! The daemon's side of its relay: starting it, and keeping the safes that hold its [wills](super::will).
//!
//! Each safe is given to systemd as well, so a will survives a kill of the daemon and its relay together.

use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{ioctl_fionbio, retry_on_intr};
use rustix::net::{Shutdown, shutdown};

use super::{connection, message, packet_pair, will};
use crate::store::{SafeStore, StoredSafe};

/// The pause before a will is offered again. A relay that is dying may have taken the last offer.
const OFFER_INTERVAL: Duration = Duration::from_millis(100);

pub type Launch = Box<dyn FnMut(OwnedFd) -> io::Result<()> + Send>;

pub struct Keeper {
    this: Weak<Self>,
    launch: Mutex<Launch>,
    /// It leads to the latest relay.
    socket: Mutex<Option<Arc<OwnedFd>>>,
    pub store: Mutex<SafeStore>,
}

impl Keeper {
    pub fn start(launch: Launch) -> io::Result<Arc<Self>> {
        let keeper = Arc::new_cyclic(|this| Self {
            this: this.clone(),
            launch: Mutex::new(launch),
            socket: Mutex::default(),
            store: Mutex::default(),
        });
        *keeper.socket.lock() = Some(keeper.launch()?);
        Ok(keeper)
    }

    fn launch(&self) -> io::Result<Arc<OwnedFd>> {
        let (ours, theirs) = packet_pair()?;
        ioctl_fionbio(&ours, true)?;
        self.launch.lock()(theirs)?;
        let socket = Arc::new(ours);
        let (this, relay) = (self.this.clone(), Arc::clone(&socket));
        spawn(move || receive_safes(&this, &relay)).map(|()| socket)
    }

    pub fn is_behind(&self) -> bool {
        self.socket.lock().as_ref().is_some_and(|socket| {
            poll(&mut [PollFd::new(socket, PollFlags::OUT)], Some(&Timespec::default())) == Ok(0)
        })
    }

    /// Starts another relay if the last has died.
    pub fn send(&self, text: &[u8], files: &[BorrowedFd]) -> io::Result<()> {
        let mut socket = self.socket.lock();
        match socket.as_ref().map(|it| message::send(it, text, files)) {
            Some(Ok(())) => Ok(()),
            Some(Err(error)) if !connection::is_hangup(&error) => Err(io::Error::other(format!(
                "the vhost-user relay is not taking connections: {error}"
            ))),
            _ => message::send(socket.insert(self.launch()?), text, files),
        }
    }

    /// Waits, on a thread, until the safe's connection has ended or has been given to an heir.
    pub fn watch(&self, safe: StoredSafe) {
        let this = self.this.clone();
        let watch = move || {
            let _ = wait(&safe.socket, PollFlags::RDHUP);
            while will::is_in(&safe.socket) {
                let Some(keeper) = this.upgrade() else { return safe.leave_to_the_next_daemon() };
                // If it fails, the will is still there at the next look.
                let _ = keeper.send(will::SAFE, &[safe.socket.as_fd()]);
                drop(keeper);
                thread::sleep(OFFER_INTERVAL);
            }
        };
        if let Err(error) = spawn(watch) {
            tracing::warn!(%error, "a migration will not survive a kill of the vhost-user relay");
        }
    }
}

/// A thread has the socket too, so dropping it would not tell the relay.
impl Drop for Keeper {
    fn drop(&mut self) {
        if let Some(socket) = self.socket.get_mut() {
            let _ = shutdown(socket, Shutdown::Both);
        }
    }
}

fn receive_safes(keeper: &Weak<Keeper>, relay: &OwnedFd) {
    while wait(relay, PollFlags::IN).is_ok() {
        let mut safes = Vec::new();
        let received = message::receive_once(relay, &mut [0], &mut safes);
        let has_ended = received.is_err_and(|error| error.kind() == ErrorKind::UnexpectedEof);
        let Some(keeper) = keeper.upgrade().filter(|_| !has_ended) else { return };
        let store = keeper.store.lock().clone();
        safes.into_iter().for_each(|safe| keeper.watch(store.keep(safe)));
    }
}

pub fn wait(socket: &OwnedFd, events: PollFlags) -> io::Result<()> {
    Ok(retry_on_intr(|| poll(&mut [PollFd::new(socket, events)], None)).map(drop)?)
}

fn spawn(run: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name("keeper".into()).spawn(run).map(drop)
}
