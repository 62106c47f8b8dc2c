//! Starting a daemon's data path.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use tandem_array::{ArrayClient, ClientOptions};
use tandem_frontend::{Frontends, Relay, SocketDirectory, SocketStore};
use tandem_log::FlashId;
use tandem_protocol::recovery::HostLedger;
use tandem_protocol::{Event, FlashFailure, Host, HostConfig, Identity, Incarnation};
use tokio::sync::watch;

use crate::Settings;
use crate::clock::{self, Alarm};
use crate::doorbell::Doorbell;
use crate::event_loop::{EventLoop, FIRST_GUEST, NETWORK, WAKE, Wiring};
use crate::flash::device::Drive;
use crate::flash::{Flash, FlashError, Medium, Superblock, deadline};
use crate::guests::Guests;
use crate::handle::{Handle, Mail, RegistryCall};
use crate::mailroom::Mailroom;
use crate::network::Network;
use crate::pacing::scheduler;
use crate::peers::{self, Addresses, Local, Peers};

/// Room for a whole fleet that calls at once.
const LISTEN_BACKLOG: i32 = 1024;
/// How long one step of opening the flash may take. Guests wait meanwhile, but the first step can be
/// a sync of all that a busy file system has cached, and giving up costs the whole run its flash.
const OPEN_STEP_LIMIT: Duration = Duration::from_secs(15);

/// Why the daemon could not start or go on.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    #[error("cannot use {} as flash: {error}", path.display())]
    Flash { path: PathBuf, error: FlashError },
    #[error("cannot listen on {address}: {error}; is it this machine's address, and free?")]
    Listen { address: SocketAddr, error: io::Error },
    #[error("cannot keep sockets in {}: {error}", path.display())]
    SocketDir { path: PathBuf, error: io::Error },
    #[error("the operating system refused a request")]
    System(#[from] io::Error),
}

/// A daemon whose flash is open and whose port is bound, and which has not yet begun to serve.
pub struct Runtime {
    settings: Settings,
    config: HostConfig,
    ledger: HostLedger,
    poll: mio::Poll,
    bell: Arc<Doorbell>,
    drive: Drive,
    listener: TcpListener,
    kept_sockets: SocketStore,
    relay: Option<Relay>,
    handle: Handle,
    inbox: mpsc::Receiver<Mail>,
    addresses: watch::Receiver<Addresses>,
}

impl Runtime {
    /// Opens the flash, formatting it if it is new, and binds the peers' port. If the device is
    /// absent, fails or hangs, the daemon runs without it.
    pub fn open(settings: Settings) -> Result<Self, Error> {
        let kept_sockets = SocketStore::from_systemd();
        let poll = mio::Poll::new()?;
        let bell = Doorbell::new(poll.registry(), WAKE)?;

        let path = settings.flash.path.clone();
        let ((Superblock { flash, geometry, .. }, ledger, drive), flash_failure) =
            match open_flash(&settings) {
                Ok(opened) => (opened, None),
                Err(error) if error.is_device_failure() => {
                    tracing::error!(
                        path = %path.display(),
                        %error,
                        "starting without flash: guests are served from peers and the array",
                    );
                    (stand_in_for_flash(&settings)?, Some(FlashFailure::NotOpened))
                }
                Err(error) => return Err(Error::Flash { path, error }),
            };
        let incarnation = Incarnation(crate::random()?);
        let identity = Identity { host: settings.name, incarnation, flash };

        let address = settings.listen;
        let (mail, inbox) = bell.channel();
        let (publish, addresses) = watch::channel(Addresses::new());
        Ok(Self {
            ledger: HostLedger::from_flash(identity, geometry, &ledger),
            config: HostConfig {
                identity,
                geometry,
                flash_failure,
                tuning: settings.tuning.clone(),
            },
            poll,
            bell,
            drive,
            listener: listen(address).map_err(|error| Error::Listen { address, error })?,
            kept_sockets,
            relay: None,
            handle: Handle::new(mail, publish),
            inbox,
            addresses,
            settings,
        })
    }

    /// Has guests' vhost-user connections go through `relay`.
    pub fn set_relay(&mut self, relay: Relay) {
        self.relay = Some(relay);
    }

    /// Who this run is.
    pub fn identity(&self) -> Identity {
        self.config.identity
    }

    /// Whether the flash could be opened. If not, the identity's flash id names no device.
    pub fn has_flash(&self) -> bool {
        self.config.flash_failure.is_none()
    }

    /// The ledger as the last run left it, which says what cluster this host may join.
    pub fn ledger(&self) -> HostLedger {
        self.ledger.clone()
    }

    /// The way in for other threads. What they send before [`Runtime::run`] waits for it.
    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// Makes this thread the data path, until [`Handle::stop`]. `registry` must not block.
    pub fn run(self, registry: impl FnMut(RegistryCall) + 'static) -> Result<(), Error> {
        let Self { settings, config, poll, bell, drive, handle, .. } = self;
        let flash = Flash::new(drive.device(poll.registry(), WAKE, &bell)?, settings.flash.latency);
        let Settings { listen, socket_dir, credentials, .. } = settings;

        let source = Some(listen.ip()).filter(|ip| !ip.is_unspecified());
        let options = ClientOptions { credentials: credentials.clone(), source };
        let array = ArrayClient::start(options, move |op, result| {
            handle.deliver(Event::ArrayDone { op, result });
        })?;

        let sector_bytes = config.geometry.sector_bytes;
        let local = Local { identity: config.identity, source, sector_bytes, credentials };
        let sockets = mio::Poll::new()?;
        let tokens = (sockets.registry().try_clone()?, mio::Token(0));
        let endpoint = peers::listen(local, self.listener, self.addresses, 1)?.remove(0);
        let peers = Peers::new(endpoint, tokens, &bell);
        let tokens = (poll.registry().try_clone()?, NETWORK);
        let network =
            Network::new(peers, sockets, tokens, &bell, &array, scheduler::cores_are_spare)?;
        let mailroom = Mailroom::new(self.inbox, array, Box::new(registry));

        let tokens = poll.registry().try_clone()?;
        let directory = SocketDirectory::open(socket_dir.clone(), self.kept_sockets, 1)
            .map_err(|error| Error::SocketDir { path: socket_dir, error })?;
        if let Some(relay) = self.relay {
            directory.set_relay(relay);
        }
        let frontends = Frontends::new(tokens, FIRST_GUEST, directory, |_| true)?;
        let former_exports = frontends.former_exports();

        let alarm = Alarm::new(poll.registry(), WAKE)?;
        let wiring = Wiring { poll, alarm, bell, flash, network, guests: Guests::new(frontends) };
        // Only now, because new threads would inherit it.
        scheduler::ask_for_short_slices();
        let mut host = Host::new(config, clock::now());
        for (disk, generation) in former_exports {
            host.handle(clock::now(), Event::FormerExport { disk, generation });
        }
        Ok(EventLoop::new(host, wiring, mailroom, settings.polling).run()?)
    }
}

/// Its superblock, the bytes of its ledger, and the drive.
type OpenedFlash = (Superblock, Vec<u8>, Drive);

fn open_flash(settings: &Settings) -> Result<OpenedFlash, FlashError> {
    let (host, flash) = (settings.name, settings.flash.clone());
    deadline::run(OPEN_STEP_LIMIT, move |progress| {
        let medium = Medium::open(host, &flash, progress)?;
        Ok((medium.superblock, medium.read_ledger(), Drive::new(medium)?))
    })
}

/// Its id is new, so that no other host takes it for flash that holds records.
fn stand_in_for_flash(settings: &Settings) -> io::Result<OpenedFlash> {
    const NOMINAL_BYTES: u64 = 32 << 20;
    let (flash, sector_bytes) = (FlashId(crate::random()?), settings.flash.sector_bytes);
    let superblock = Superblock::new(flash, settings.name, NOMINAL_BYTES, sector_bytes);
    Ok((superblock, Vec::new(), Drive::Missing))
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}
