//! The thread that makes and accepts connections. A TLS handshake takes longer than a whole write
//! may, so the event loop sees a connection only when it is ready for messages.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tandem_log::HostId;
use tandem_protocol::Lane;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::connection::Connection;
use super::handshake::{HandshakeError, Local};
use crate::doorbell;

/// The most callers that have yet to prove who they are. The oldest makes way for a new one, so
/// silent connections cannot lock real peers out.
pub const MAX_STRANGERS: usize = 256;
/// When `accept` fails, it is for want of descriptors or memory.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Where each host's peer port is.
pub type Addresses = BTreeMap<HostId, SocketAddr>;

/// A request for a connection. A link has at most one outstanding.
pub struct Dial {
    pub to: HostId,
    pub lane: Lane,
    pub after: Duration,
}

/// What the thread tells the loop.
pub enum Report {
    Accepted(Box<Connection>),
    /// Answers a [`Dial`].
    Dialled {
        to: HostId,
        lane: Lane,
        result: Result<Box<Connection>, HandshakeError>,
    },
}

struct Connector {
    local: Local,
    addresses: watch::Receiver<Addresses>,
    reports: doorbell::Sender<Report>,
}

/// Starts the thread, which ends when the returned sender is dropped.
pub fn spawn(
    local: Local,
    listener: std::net::TcpListener,
    addresses: watch::Receiver<Addresses>,
    reports: doorbell::Sender<Report>,
) -> io::Result<mpsc::UnboundedSender<Dial>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    listener.set_nonblocking(true)?;
    let listener = {
        let _context = runtime.enter();
        TcpListener::from_std(listener)?
    };
    let connector = Arc::new(Connector { local, addresses, reports });
    let (dials, mut requests) = mpsc::unbounded_channel();
    runtime.spawn(connector.clone().listen(listener));
    std::thread::Builder::new().name("connector".into()).spawn(move || {
        runtime.block_on(async {
            while let Some(dial) = requests.recv().await {
                tokio::spawn(connector.clone().dial(dial));
            }
        });
    })?;
    Ok(dials)
}

impl Connector {
    async fn dial(self: Arc<Self>, Dial { to, lane, after }: Dial) {
        if !after.is_zero() {
            sleep(after).await;
        }
        let address = self.addresses.borrow().get(&to).copied();
        let result = match address {
            Some(address) => self.local.dial(to, lane, address).await.map(Box::new),
            None => Err(HandshakeError::NoAddress),
        };
        self.reports.send(Report::Dialled { to, lane, result });
    }

    async fn listen(self: Arc<Self>, listener: TcpListener) {
        let mut strangers: VecDeque<JoinHandle<()>> = VecDeque::new();
        loop {
            let Ok((socket, caller)) = listener.accept().await else {
                sleep(ACCEPT_PAUSE).await;
                continue;
            };
            strangers.retain(|handshake| !handshake.is_finished());
            if strangers.len() == MAX_STRANGERS {
                strangers.pop_front().inspect(|oldest| oldest.abort());
            }
            let this = self.clone();
            strangers.push_back(tokio::spawn(async move {
                match this.local.accept(socket).await {
                    Ok(connection) => this.reports.send(Report::Accepted(Box::new(connection))),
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
