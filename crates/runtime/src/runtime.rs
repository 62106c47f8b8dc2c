//! Starting a daemon's data path.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::panic::resume_unwind;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use rustix::thread::{sched_getaffinity, sched_setaffinity};
use socket2::{Domain, Socket, Type};
use tandem_array::{ArrayClient, ClientOptions};
use tandem_frontend::{Frontends, Relay, SocketDirectory, SocketStore};
use tandem_log::FlashId;
use tandem_protocol::recovery::HostLedger;
use tandem_protocol::{
    DriveLedger, Event, Host, HostConfig, Identity, Incarnation, Shard, shard_of,
};
use tokio::sync::watch;

use crate::bulk::{BulkQueue, BulkThread, Job};
use crate::clock::{self, Alarm};
use crate::control_channel::{ControlChannel, Services};
use crate::data_thread::{DataThread, Role, Roster};
use crate::doorbell::{self, Doorbell};
use crate::event_loop::{EventLoop, FIRST_GUEST, FIRST_PEER, WAKE, Wiring};
use crate::flash::device::Drive;
use crate::flash::{Drives, FlashError, FlashKeeper, MakeDevice, Opener};
use crate::guests::Guests;
use crate::handle::{ControlMessage, Handle, RegistryCall};
use crate::pacing::{Linger, Poller, scheduler};
use crate::peers::{self, Addresses, Endpoint, Local, Peers};
use crate::relief::Backlogs;
use crate::{FlashSettings, Settings};

/// The buffers that a thread's first burst of requests needs, as lengths and counts.
const PREFAULTED: [(usize, usize); 4] =
    [(4 << 10, 256), (8 << 10, 256), (32 << 10, 32), (128 << 10, 8)];

/// Room for a whole fleet that calls at once.
const LISTEN_BACKLOG: i32 = 1024;
const LOOK_FOR_FLASH_EVERY: Duration = Duration::from_secs(1);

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
    drive_ledgers: Vec<DriveLedger>,
    inboxes: Vec<Inbox>,
    bulk_inbox: Option<Inbox>,
    flash_keeper: FlashKeeper,
    /// The drives that may only be late.
    late_drives: Vec<FlashSettings>,
    opener: Opener,
    listener: TcpListener,
    kept_sockets: SocketStore,
    relay: Option<Relay>,
    handle: Handle,
    addresses: watch::Receiver<Addresses>,
}

impl Runtime {
    /// Opens the drives, formatting the first if all are new, and binds the peers' port. If a device
    /// is absent, fails or hangs, the daemon runs without it. The same goes for a missing file.
    pub fn open(settings: Settings) -> Result<Self, Error> {
        let kept_sockets = SocketStore::from_systemd();
        let opener = Opener::new(&settings);
        let found = match settings.is_flash_retired {
            true => opener.no_members(Default::default())?,
            false => opener.find_members()?,
        };
        let (flash, geometry, drives) = (found.flash, found.geometry, found.configs());
        let (drive_ledgers, late_drives) = (found.ledgers(), found.late_drives(&opener));
        let memory = rustix::system::sysinfo();
        let incarnation = Incarnation(crate::random()?);
        let identity = Identity { host: settings.name, incarnation, flash };

        let address = settings.listen;
        let channels = settings.shard_cores.iter().map(|_| Inbox::new());
        let (senders, inboxes) = channels.collect::<io::Result<(Vec<_>, Vec<_>)>>()?;
        let (bulk_sender, bulk_inbox) =
            settings.has_bulk_thread.then(Inbox::new).transpose()?.unzip();
        let (publish, addresses) = watch::channel(Addresses::new());
        let handle = Handle::new(senders, bulk_sender, publish);
        let flash_keeper = FlashKeeper::new(opener.clone(), found, handle.clone())?;
        Ok(Self {
            ledger: HostLedger::from_drives(identity, geometry, &drive_ledgers),
            drive_ledgers,
            config: HostConfig {
                identity,
                initiator: tandem_array::initiator_name().into(),
                geometry,
                drives,
                memory_bytes: memory.totalram * u64::from(memory.mem_unit),
                tuning: settings.tuning,
            },
            inboxes,
            bulk_inbox,
            flash_keeper,
            late_drives,
            opener,
            listener: listen(address).map_err(|error| Error::Listen { address, error })?,
            kept_sockets,
            relay: None,
            handle,
            addresses,
            settings,
        })
    }

    /// Has guests' vhost-user connections go through `relay`.
    pub fn set_relay(&mut self, relay: Relay) {
        relay.keep_wills_in(&mut self.kept_sockets);
        self.relay = Some(relay);
    }

    /// Who this run is.
    pub fn identity(&self) -> Identity {
        self.config.identity
    }

    /// Whether the flash could be opened. If not, the identity's flash id names no device.
    pub fn has_flash(&self) -> bool {
        !self.config.drives.is_empty()
    }

    /// Gives the id of flash that was absent or still claimed at the start, once it can be had. A run
    /// without flash keeps its identity, so only a new one can use it.
    pub fn late_flash(&self) -> io::Result<impl Future<Output = FlashId> + Send + use<>> {
        let (tell, told) = tokio::sync::oneshot::channel();
        if !self.late_drives.is_empty() {
            let (opener, drives) = (self.opener.clone(), self.late_drives.clone());
            std::thread::Builder::new().name("await-flash".into()).spawn(move || {
                while !tell.is_closed() {
                    if let Some(id) = drives.iter().find_map(|it| opener.ready_flash(it)) {
                        return tell.send(id).unwrap_or_default();
                    }
                    std::thread::sleep(LOOK_FOR_FLASH_EVERY);
                }
            })?;
        }
        Ok(async {
            match told.await {
                Ok(id) => id,
                Err(_) => std::future::pending().await,
            }
        })
    }

    /// The way to the drives for other threads.
    pub fn flash_keeper(&self) -> FlashKeeper {
        self.flash_keeper.clone()
    }

    /// The ledger as the last run left it, which says what cluster this host may join.
    pub fn ledger(&self) -> HostLedger {
        self.ledger.clone()
    }

    /// The way in for other threads. What they send before [`Runtime::run`] waits for it.
    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// Makes this the first data thread and starts the others, until [`Handle::stop`].
    /// `registry` must not block.
    pub fn run(self, registry: impl Fn(RegistryCall) + Send + Sync + 'static) -> Result<(), Error> {
        let flash = self.flash_keeper();
        let drives = flash.start(self.config.drives.len())?;
        let Self { settings, config, inboxes, bulk_inbox, handle, .. } = self;
        let (count, credentials) = (inboxes.len(), settings.credentials.clone());

        let source = Some(settings.listen.ip()).filter(|ip| !ip.is_unspecified());
        let (outdated, mut outdated_logins) = tokio::sync::mpsc::unbounded_channel();
        let (options, shards) = (
            ClientOptions {
                credentials: credentials.clone(),
                source,
                host: Some(config.identity.host),
                outdated: Some(outdated),
            },
            handle.clone(),
        );
        let array = ArrayClient::start(options, move |op, result| {
            shards.deliver(Event::ArrayDone { op, result });
        })?;
        let shards = handle.clone();
        array.share_thread(async move {
            while let Some((disk, token)) = outdated_logins.recv().await {
                shards.deliver(Event::LoginOutdated { disk, token });
            }
        });
        let services = Services {
            array: Arc::new(array),
            registry: Arc::new(registry),
            shards: handle.into(),
            flash,
        };

        let sector_bytes = config.geometry.sector_bytes;
        let local = Local { identity: config.identity, source, sector_bytes, credentials };
        let threads = peers::Threads { shards: count, has_bulk_thread: bulk_inbox.is_some() };
        let mut endpoints = peers::listen(local, self.listener, self.addresses, threads)?;
        let bell = |inbox: &Inbox| inbox.bell.clone();
        let bulk =
            BulkQueue::new(bulk_inbox.as_ref().map(bell), inboxes.iter().map(bell).collect());
        let bulk_thread = bulk_inbox.zip(endpoints.split_off(count).pop());
        let path = settings.socket_dir.clone();
        let directory = SocketDirectory::open(path.clone(), self.kept_sockets, count)
            .map_err(|error| Error::SocketDir { path, error })?;
        if let Some(dir) = &settings.state_dir {
            directory.keep_offers_in(&dir.join("offers"));
        }
        if let Some(relay) = self.relay {
            directory.set_relay(relay);
        }

        let (bulk, backlogs) = (bulk.into(), Backlogs::new(count));
        let seat = |inbox: &Inbox| Ok((inbox.poll.registry().try_clone()?, bell(inbox)));
        let roster = Roster::new(inboxes.iter().map(seat).collect::<io::Result<_>>()?);
        let common = &Common {
            roster,
            settings,
            config,
            drives: vec![drives; count].into(),
            directory,
            services,
            bulk,
            backlogs,
        };
        let shards = Shard::split(count);
        shards[0].give_ledgers(self.drive_ledgers);
        let mut shards = shards.into_iter().zip(inboxes).zip(endpoints).zip(Role::all(count));
        let (((first, inbox), endpoint), role) = shards.next().expect("there is a shard");
        std::thread::scope(|scope| {
            let spawn = |(((shard, inbox), endpoint), role): (((Shard, _), _), _)| {
                let thread = std::thread::Builder::new().name(format!("data-{}", shard.index()));
                thread.spawn_scoped(scope, move || {
                    common.run_data_thread(shard, inbox, endpoint, role)
                })
            };
            let spawn_bulk = |(inbox, endpoint)| {
                let thread = std::thread::Builder::new().name("bulk".into());
                thread.spawn_scoped(scope, move || common.run_bulk_thread(inbox, endpoint))
            };
            let others = shards.map(spawn).chain(bulk_thread.map(spawn_bulk));
            let others = others.collect::<io::Result<Vec<_>>>();
            let others = others.inspect_err(|_| common.services.shards.stop())?;
            let result = common.run_data_thread(first, inbox, endpoint, role);
            let joined =
                others.into_iter().map(|it| it.join().unwrap_or_else(|panic| resume_unwind(panic)));
            Ok(joined.fold(result, Result::and)?)
        })
    }
}

/// How other threads reach one shard, and what it sleeps on.
struct Inbox {
    poll: mio::Poll,
    bell: Arc<Doorbell>,
    messages: mpsc::Receiver<ControlMessage>,
}

impl Inbox {
    fn new() -> io::Result<(doorbell::Sender<ControlMessage>, Self)> {
        let poll = mio::Poll::new()?;
        let bell = Doorbell::new(poll.registry(), WAKE)?;
        let (sender, messages) = bell.channel();
        Ok((sender, Self { poll, bell, messages }))
    }
}

/// What every shard starts from.
struct Common {
    roster: Roster,
    settings: Settings,
    config: HostConfig,
    /// The drives that the run starts with. Each shard takes one of these lists.
    drives: Mutex<Vec<Vec<Arc<Drive>>>>,
    directory: SocketDirectory,
    services: Services,
    bulk: Arc<BulkQueue>,
    backlogs: Backlogs,
}

impl Common {
    /// A host with one shard missing would look alive and serve only some disks, so all end together.
    fn run_data_thread(
        &self,
        shard: Shard,
        inbox: Inbox,
        endpoint: Endpoint,
        role: Role,
    ) -> io::Result<()> {
        let (index, seat) = (shard.index(), self.roster.shard(shard.index()));
        let linger =
            self.settings.shard_cores[index].map_or(Linger::ON_ANY_CORE, |_| Linger::ON_OWN_CORE);
        let poller = Poller::new(self.settings.polling, linger);
        let started = seat.fill(|| self.start_shard(shard, inbox, endpoint));
        let result = started.and_then(|()| DataThread::new(&self.roster, index, poller).run(role));
        self.services.shards.stop();
        self.services.flash.stop();
        self.roster.stop();
        seat.clear();
        result
    }

    fn run_bulk_thread(&self, inbox: Inbox, endpoint: Endpoint) -> io::Result<()> {
        let Inbox { poll, bell, messages: inbox } = inbox;
        let result = poll.registry().try_clone().and_then(|tokens| {
            prefault_buffers();
            let peers = Peers::new(endpoint, (tokens, FIRST_PEER), &bell);
            let (queue, shards) = (self.bulk.clone(), self.services.shards.clone());
            BulkThread { poll, bell, inbox, peers, queue, shards }.run(self.settings.polling)
        });
        self.services.shards.stop();
        result
    }

    /// Call it before the thread is pinned. A device's own threads keep the cores that its maker has, so
    /// that gets all of them back for the moment.
    fn device_maker(
        &self,
        shard: usize,
        registry: mio::Registry,
        bell: Arc<Doorbell>,
    ) -> io::Result<MakeDevice> {
        let (bulk, all_cores) = (self.bulk.clone(), sched_getaffinity(None)?);
        Ok(Box::new(move |drive| {
            let (bulk, own_cores) = (bulk.clone(), sched_getaffinity(None)?);
            let hand_out = Box::new(move |work| bulk.push(Job::Run(work), shard, clock::now()));
            sched_setaffinity(None, &all_cores)?;
            let device = drive.device(&registry, WAKE, &bell, hand_out);
            sched_setaffinity(None, &own_cores)?;
            device
        }))
    }

    fn start_shard(&self, shard: Shard, inbox: Inbox, endpoint: Endpoint) -> io::Result<EventLoop> {
        let (Inbox { poll, bell, messages }, index, count) = (inbox, shard.index(), shard.count());
        let tokens = || poll.registry().try_clone();
        let make_device = self.device_maker(index, tokens()?, bell.clone())?;
        let mut flash = Drives::new(make_device, self.settings.flash[0].latency);
        let drives = self.drives.lock().expect("a panic ends the daemon").pop();
        drives.into_iter().flatten().try_for_each(|drive| flash.open(drive))?;
        self.settings.shard_cores[index].map_or(Ok(()), scheduler::pin_to)?;
        scheduler::ask_for_short_slices();
        prefault_buffers();

        let serves = move |disk| shard_of(disk, count) == index;
        let frontends = Frontends::new(tokens()?, FIRST_GUEST, self.directory.clone(), serves)?;
        let mut host = Host::new(self.config.clone(), shard, clock::now());
        for (disk, generation) in frontends.former_exports() {
            host.handle(clock::now(), Event::FormerExport { disk, generation });
        }
        let wiring = Wiring {
            relief: self.backlogs.relief_for(index),
            alarm: Alarm::new(poll.registry(), WAKE)?,
            flash,
            peers: Peers::new(endpoint, (tokens()?, FIRST_PEER), &bell),
            guests: Guests::new(frontends),
            control: ControlChannel::new(index, messages, self.services.clone()),
            bulk: self.bulk.clone(),
            poll,
            bell,
        };
        Ok(EventLoop::new(host, wiring))
    }
}

fn prefault_buffers() {
    PREFAULTED.into_iter().for_each(|(len, count)| tandem_log::buffer::prefault(len, count));
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}
