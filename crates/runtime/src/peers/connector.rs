//! The thread that makes and accepts connections. A TLS handshake takes longer than a whole write
//! may, so the event loop sees a connection only when it is ready for messages.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tandem_log::HostId;
use tandem_protocol::{Identity, Lane};
use tandem_tls::{Changes, Credentials};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::connection::Connection;
use super::handshake::{CarrierIndex, HandshakeError, Local};
use crate::doorbell;

/// The most callers that have yet to prove who they are. The oldest makes way for a new one, so
/// silent connections cannot lock real peers out.
pub const MAX_HANDSHAKES: usize = 256;
/// When `accept` fails, it is for want of descriptors or memory.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Where each host's peer port is.
pub type Addresses = BTreeMap<HostId, SocketAddr>;

/// A request for a connection. A link has at most one outstanding.
struct Dial {
    carrier: CarrierIndex,
    to: HostId,
    lane: Lane,
    after: Duration,
}

/// What the thread tells a carrier.
pub enum Report {
    Accepted(Box<Connection>),
    /// Another carrier has been connected to this run of a peer.
    Running(Identity),
    /// A certificate that was admitted may no longer be.
    Reconsider(Credentials),
    /// Answers [`Dialler::dial`].
    Dialled {
        to: HostId,
        lane: Lane,
        result: Result<Box<Connection>, HandshakeError>,
    },
}

/// What the bulk thread calls itself in place of a link thread's number.
const BULK_THREAD: CarrierIndex = CarrierIndex::MAX;

/// The threads of a daemon that have links.
#[derive(Clone, Copy)]
pub struct Threads {
    pub links: usize,
    /// It comes after the link threads.
    pub has_bulk_thread: bool,
}

impl Threads {
    fn names(self) -> impl Iterator<Item = CarrierIndex> {
        let carriers = CarrierIndex::try_from(self.links).expect("a daemon has under 256 carriers");
        (0..carriers).chain(self.has_bulk_thread.then_some(BULK_THREAD))
    }

    /// Which of them has this name, or stands in for a peer's thread that has.
    fn place_of(self, name: CarrierIndex) -> usize {
        match name {
            BULK_THREAD if self.has_bulk_thread => self.links,
            _ => usize::from(name) % self.links,
        }
    }
}

struct Connector {
    local: Local,
    addresses: watch::Receiver<Addresses>,
    threads: Threads,
    /// One for each thread.
    reports: Vec<doorbell::Sender<Report>>,
}

/// One carrier's share of the daemon's peer port, from which its thread makes its
/// [`Peers`](super::Peers).
pub struct Endpoint {
    pub(super) host: HostId,
    dialler: Dialler,
    attach: oneshot::Sender<doorbell::Sender<Report>>,
}

impl Endpoint {
    pub(super) fn is_bulk_thread(&self) -> bool {
        self.dialler.carrier == BULK_THREAD
    }

    /// Has the carrier's connections sent to `reports`.
    pub(super) fn attach(self, reports: doorbell::Sender<Report>) -> Dialler {
        // If the thread has ended, another carrier failed to start, and the daemon is ending too.
        let _ = self.attach.send(reports);
        self.dialler
    }
}

/// How a carrier asks for connections.
pub struct Dialler {
    carrier: CarrierIndex,
    dials: mpsc::UnboundedSender<Dial>,
}

impl Dialler {
    /// Returns whether a [`Report::Dialled`] will follow.
    pub fn dial(&self, to: HostId, lane: Lane, after: Duration) -> bool {
        self.dials.send(Dial { carrier: self.carrier, to, lane, after }).is_ok()
    }
}

/// Starts the thread, and returns an endpoint for each of `threads`. The thread begins to connect
/// once every endpoint has become a `Peers`, and ends when all of those have been dropped.
pub fn listen(
    local: Local,
    listener: std::net::TcpListener,
    addresses: watch::Receiver<Addresses>,
    threads: Threads,
) -> io::Result<Vec<Endpoint>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    listener.set_nonblocking(true)?;
    let listener = {
        let _context = runtime.enter();
        TcpListener::from_std(listener)?
    };
    let (dials, mut requests) = mpsc::unbounded_channel();
    let (endpoints, attachments): (Vec<_>, Vec<_>) = threads
        .names()
        .map(|carrier| {
            let (attach, attachment) = oneshot::channel();
            let dialler = Dialler { carrier, dials: dials.clone() };
            (Endpoint { host: local.identity.host, dialler, attach }, attachment)
        })
        .unzip();
    let changes = local.credentials.as_ref().map(|it| (it.clone(), it.changes()));
    std::thread::Builder::new().name("connector".into()).spawn(move || {
        runtime.block_on(async {
            let mut reports = Vec::new();
            for attachment in attachments {
                let Ok(carrier) = attachment.await else { return };
                reports.push(carrier);
            }
            let connector = Arc::new(Connector { local, addresses, threads, reports });
            tokio::spawn(connector.clone().accept(listener));
            if let Some((credentials, changes)) = changes {
                tokio::spawn(connector.clone().follow(credentials, changes));
            }
            while let Some(dial) = requests.recv().await {
                tokio::spawn(connector.clone().dial(dial));
            }
        });
    })?;
    Ok(endpoints)
}

impl Connector {
    async fn dial(self: Arc<Self>, Dial { carrier, to, lane, after }: Dial) {
        if !after.is_zero() {
            sleep(after).await;
        }
        let address = self.addresses.borrow().get(&to).copied();
        let result = match address {
            Some(address) => self.local.dial(carrier, to, lane, address).await,
            None => Err(HandshakeError::NoAddress),
        };
        let result = result.and_then(|it| self.readmit(it)).map(Box::new);
        let place = self.threads.place_of(carrier);
        if let Ok(connection) = &result {
            self.tell_other_carriers(place, connection.peer);
        }
        self.reports[place].send(Report::Dialled { to, lane, result });
    }

    async fn follow(self: Arc<Self>, credentials: Credentials, mut changes: Changes) {
        loop {
            changes.next().await;
            self.reports.iter().for_each(|it| it.send(Report::Reconsider(credentials.clone())));
        }
    }

    /// A certificate may be revoked between the handshake and the hello. This thread also tells the
    /// carriers of revocations, so one that comes after this check reaches them after the connection.
    fn readmit(&self, connection: Connection) -> Result<Connection, HandshakeError> {
        match &self.local.credentials {
            Some(credentials) if !connection.is_admitted_by(credentials) => {
                Err(HandshakeError::Revoked)
            }
            _ => Ok(connection),
        }
    }

    fn hand_over(&self, connection: Connection) {
        let carrier = self.threads.place_of(connection.caller);
        self.tell_other_carriers(carrier, connection.peer);
        self.reports[carrier].send(Report::Accepted(Box::new(connection)));
    }

    /// So that they drop their connections to the peer's earlier runs.
    fn tell_other_carriers(&self, carrier: usize, peer: Identity) {
        let others = self.reports.iter().enumerate().filter(|(other, _)| *other != carrier);
        others.for_each(|(_, reports)| reports.send(Report::Running(peer)));
    }

    async fn accept(self: Arc<Self>, listener: TcpListener) {
        let mut strangers: VecDeque<JoinHandle<()>> = VecDeque::new();
        loop {
            let Ok((socket, caller)) = listener.accept().await else {
                sleep(ACCEPT_PAUSE).await;
                continue;
            };
            strangers.retain(|handshake| !handshake.is_finished());
            if strangers.len() == MAX_HANDSHAKES {
                strangers.pop_front().inspect(|oldest| oldest.abort());
            }
            let this = self.clone();
            strangers.push_back(tokio::spawn(async move {
                match this.local.accept(socket).await.and_then(|it| this.readmit(it)) {
                    Ok(connection) => this.hand_over(connection),
                    // Anybody can cause these, and must not be able to fill the log.
                    Err(
                        error @ (HandshakeError::Io(_)
                        | HandshakeError::Timeout(_)
                        | HandshakeError::Garbage),
                    ) => tracing::debug!(%caller, %error, "turned a caller away"),
                    Err(error) => tracing::warn!(%caller, %error, "turned a host away"),
                }
            }));
        }
    }
}
