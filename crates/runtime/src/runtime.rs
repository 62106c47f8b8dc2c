//! Starting a daemon's data path.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::panic::resume_unwind;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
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

use crate::bulk::{BulkQueue, Job};
use crate::carrier::{Carrier, Pipes};
use crate::clock::{self, Alarm};
use crate::control_channel::{ControlChannel, Services};
use crate::crashes::{self, InFlight};
use crate::data_thread::DataThread;
use crate::doorbell::Doorbell;
use crate::event_loop::{EventLoop, FIRST_GUEST, WAKE, Wiring};
use crate::flash::device::Drive;
use crate::flash::{Drives, FlashError, FlashKeeper, MakeDevice, Opener};
use crate::guests::Guests;
use crate::handle::{Handle, Inbox, RegistryCall};
use crate::links::Links;
use crate::pacing::{Linger, Poller, quota, scheduler};
use crate::peers::{self, Addresses, Endpoint, Local};
use crate::pipe::pipe;
use crate::{FlashSettings, PasswordKey, Settings};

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
    password_key: PasswordKey,
    inboxes: Vec<Inbox>,
    /// The link threads', and then the bulk thread's.
    carrier_inboxes: Vec<Inbox>,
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
        let (mut drive_ledgers, late_drives) = (found.ledgers(), found.late_drives(&opener));
        let password_key = PasswordKey::open(settings.state_dir.as_deref())?;
        drive_ledgers.iter_mut().for_each(|it| it.decrypt_passwords(&password_key));
        let memory = rustix::system::sysinfo();
        let incarnation = Incarnation(crate::random()?);
        let identity = Identity { host: settings.name, incarnation, flash };

        let address = settings.listen;
        let open = |count| (0..count).map(|_| Inbox::new()).collect::<io::Result<(_, _)>>();
        let (senders, inboxes) = open(settings.shard_cores.len())?;
        let (carriers, carrier_inboxes) =
            open(settings.link_cores.len() + usize::from(settings.has_bulk_thread))?;
        let (publish, addresses) = watch::channel(Addresses::new());
        let handle = Handle::new(senders, carriers, publish);
        let flash_keeper = FlashKeeper::new(opener.clone(), found, handle.clone())?;
        Ok(Self {
            ledger: HostLedger::from_drives(identity, geometry, &drive_ledgers),
            drive_ledgers,
            password_key,
            config: HostConfig {
                identity,
                initiator: tandem_array::initiator_name().into(),
                geometry,
                drives,
                memory_bytes: memory.totalram * u64::from(memory.mem_unit),
                tuning: settings.tuning,
            },
            inboxes,
            carrier_inboxes,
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
        let Self { settings, config, inboxes, carrier_inboxes, handle, .. } = self;
        let (count, credentials) = (inboxes.len(), settings.credentials.clone());
        if settings.polling == crate::Polling::Adaptive {
            // The threads that do not poll need some time too. With cores of its own, the daemon has no more.
            let own = settings.shard_cores.iter().chain(&settings.link_cores).flatten().count();
            let shared =
                rustix::thread::sched_getaffinity(None).map_or(1, |it| it.count() as usize);
            quota::watch((count + carrier_inboxes.len() + 1).min(own + shared))?;
        }

        let source = Some(settings.listen.ip()).filter(|ip| !ip.is_unspecified());
        let (outdated, mut outdated_logins) = tokio::sync::mpsc::unbounded_channel();
        let (options, shards) = (
            ClientOptions {
                credentials: credentials.clone(),
                source,
                host: Some(config.identity.host),
                outdated: Some(outdated),
                scsi_socket: None,
            },
            handle.clone(),
        );
        let in_flight = InFlight::default();
        let holds = settings.state_dir.as_deref().map(|it| crashes::begin_run(it, &in_flight));
        let holds = holds.transpose().unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot note crashes in the state directory");
            None
        });
        let (holds, ending) = (holds.unwrap_or_default(), in_flight.clone());
        let array = ArrayClient::start(options, move |op, result| {
            ending.end(op);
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
            in_flight,
            registry: Arc::new(registry),
            shards: handle.into(),
            flash,
        };

        let sector_bytes = config.geometry.sector_bytes;
        let local = Local { identity: config.identity, source, sector_bytes, credentials };
        let (links, has_bulk_thread) = (settings.link_cores.len(), settings.has_bulk_thread);
        let threads = peers::Threads { links, has_bulk_thread };
        let endpoints = peers::listen(local, self.listener, self.addresses, threads)?;
        let bells = |inboxes: &[Inbox]| Vec::from_iter(inboxes.iter().map(|it| it.bell.clone()));
        let (shard_bells, carrier_bells) = (bells(&inboxes), bells(&carrier_inboxes));
        let (shards_ends, carriers_ends) = lay_pipes(&shard_bells, &carrier_bells, links);
        let (link_bells, bulk_bell) = (&carrier_bells[..links], carrier_bells.get(links));
        let bulk = BulkQueue::new(bulk_bell.cloned(), link_bells.into(), shard_bells).into();
        let path = settings.socket_dir.clone();
        let directory = SocketDirectory::open(path.clone(), self.kept_sockets, count)
            .map_err(|error| Error::SocketDir { path, error })?;
        if let Some(dir) = &settings.state_dir {
            directory.keep_offers_in(&dir.join("offers"));
        }
        if let Some(relay) = self.relay {
            directory.set_relay(relay);
        }

        let drives = vec![drives; count].into();
        let common = &Common { settings, config, drives, directory, services, bulk, holds };
        let shards = Shard::split(count);
        shards[0].give_ledgers(self.drive_ledgers);
        shards[0].give_cipher(Arc::new(self.password_key), common.services.flash.format());
        let mut shards = shards.into_iter().zip(inboxes).zip(shards_ends);
        let ((first, inbox), first_links) = shards.next().expect("there is a shard");
        let carriers = carrier_inboxes.into_iter().zip(endpoints).zip(carriers_ends).enumerate();
        std::thread::scope(|scope| {
            let named = |name| std::thread::Builder::new().name(name);
            let shards = shards.map(|((shard, inbox), links)| {
                named(format!("data-{}", shard.index()))
                    .spawn_scoped(scope, move || common.run_shard(shard, inbox, links))
            });
            let carriers = carriers.map(|(index, ((inbox, endpoint), pipes))| {
                named(if index < links { format!("link-{index}") } else { "bulk".into() })
                    .spawn_scoped(scope, move || common.run_carrier(index, inbox, endpoint, pipes))
            });
            let others = shards.chain(carriers).collect::<io::Result<Vec<_>>>();
            let others = others.inspect_err(|_| common.services.shards.stop())?;
            let result = common.run_shard(first, inbox, first_links);
            let joined =
                others.into_iter().map(|it| it.join().unwrap_or_else(|panic| resume_unwind(panic)));
            Ok(joined.fold(result, Result::and)?)
        })
    }
}

/// Joins every shard to every carrier, of which the first `links` are link threads. Returns the ends of each.
pub(crate) fn lay_pipes(
    shards: &[Arc<Doorbell>],
    carriers: &[Arc<Doorbell>],
    links: usize,
) -> (Vec<Links>, Vec<Pipes>) {
    let mut far_ends = Vec::from_iter(carriers.iter().map(|_| Pipes::default()));
    let join = |shard| {
        let (mut outgoing, mut incoming) = (Vec::new(), Vec::new());
        for (index, (carrier, far)) in carriers.iter().zip(&mut far_ends).enumerate() {
            let (inlet, outlet) = pipe(shard);
            far.incoming.push(inlet);
            incoming.push(outlet);
            if index < links {
                let (inlet, outlet) = pipe(carrier);
                outgoing.push(inlet);
                far.outgoing.push(outlet);
            }
        }
        Links::new(outgoing, incoming)
    };
    (shards.iter().map(join).collect(), far_ends)
}

/// What every thread starts from.
struct Common {
    settings: Settings,
    config: HostConfig,
    /// The drives that the run starts with. Each shard takes one of these lists.
    drives: Mutex<Vec<Vec<Arc<Drive>>>>,
    directory: SocketDirectory,
    services: Services,
    /// The disks that are suspected of the last runs' crashes, and how long each is held back.
    holds: Vec<(tandem_log::DiskId, Duration)>,
    bulk: Arc<BulkQueue>,
}

impl Common {
    /// A host with one thread missing would look alive and serve only some requests, so all end together.
    fn run_shard(&self, shard: Shard, inbox: Inbox, links: Links) -> io::Result<()> {
        let poller = self.poller(self.settings.shard_cores[shard.index()]);
        let mut thread = self
            .start_shard(shard, inbox, links)
            .inspect_err(|_| self.stop())
            .map(|it| DataThread::new(it, poller))?;
        let result = thread.run();
        self.stop();
        result
    }

    fn run_carrier(
        &self,
        index: usize,
        inbox: Inbox,
        endpoint: Endpoint,
        pipes: Pipes,
    ) -> io::Result<()> {
        let run = || {
            let poller = match self.settings.link_cores.get(index) {
                Some(&core @ Some(_)) if index > 0 => {
                    settle_on(core)?;
                    Poller::new(self.settings.polling, Linger::FOR_SURGES)
                }
                Some(&core) => settle_on(core).map(|()| self.poller(core))?,
                None => Poller::new(self.settings.polling, Linger::BETWEEN_JOBS),
            };
            prefault_buffers();
            Carrier::new(inbox, endpoint, pipes, self.bulk.clone(), poller)?.run()
        };
        let result = run();
        self.stop();
        result
    }

    fn stop(&self) {
        self.services.shards.stop();
        self.services.flash.stop();
    }

    fn poller(&self, own_core: Option<usize>) -> Poller {
        let linger = own_core.map_or(Linger::ON_ANY_CORE, |_| Linger::ON_OWN_CORE);
        Poller::new(self.settings.polling, linger)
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

    fn start_shard(&self, shard: Shard, inbox: Inbox, links: Links) -> io::Result<EventLoop> {
        let (Inbox { poll, bell, messages }, index, count) = (inbox, shard.index(), shard.count());
        let tokens = || poll.registry().try_clone();
        let make_device = self.device_maker(index, tokens()?, bell.clone())?;
        let mut flash = Drives::new(make_device, self.settings.flash[0].latency);
        let drives = self.drives.lock().expect("a panic ends the daemon").pop();
        drives.into_iter().flatten().try_for_each(|drive| flash.open(drive))?;
        settle_on(self.settings.shard_cores[index])?;
        prefault_buffers();

        let serves = move |disk| shard_of(disk, count) == index;
        let frontends = Frontends::new(tokens()?, FIRST_GUEST, self.directory.clone(), serves)?;
        let mut host = Host::new(self.config.clone(), shard, clock::now());
        for &(disk, span) in self.holds.iter().filter(|it| serves(it.0)) {
            tracing::error!(%disk, ?span, "this disk is suspected of the last crashes: holding it back");
            host.handle(clock::now(), Event::HoldBack { disk, span });
        }
        for (disk, generation) in frontends.former_exports() {
            host.handle(clock::now(), Event::FormerExport { disk, generation });
        }
        let wiring = Wiring {
            alarm: Alarm::new(poll.registry(), WAKE)?,
            flash,
            links,
            guests: Guests::new(frontends, self.services.shards.new_clients.clone()),
            control: ControlChannel::new(index, messages, self.services.clone()),
            bulk: self.bulk.clone(),
            poll,
            bell,
        };
        Ok(EventLoop::new(host, wiring))
    }
}

/// Prepares this thread to serve small requests, perhaps on a core of its own.
fn settle_on(own_core: Option<usize>) -> io::Result<()> {
    scheduler::ask_for_short_slices();
    own_core.map_or(Ok(()), scheduler::pin_to)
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
