//! Finding a network that passes small packets and drops large ones, as a switch port with too small an MTU does.
//!
//! Pings are small, so hosts on such a path look well until a guest writes.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::join_all;
use rustix::net::sockopt::set_tcp_user_timeout;
use tandem_log::HostId;
use tandem_registry::Fleet;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// It fills a jumbo frame. A peer takes it for a stranger's garbage, and hangs up.
const PROBE: [u8; 10 << 10] = [0; 10 << 10];
/// A connection that takes longer has lost a small packet, so the path proves nothing about large ones.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
/// TCP sends the probe four times in this time.
const ACK_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_EVERY: Duration = Duration::from_secs(5);
/// A host whose own port is at fault need not name every peer.
const MOST_NAMED: usize = 3;

/// Whether the peer port at `address` takes connections, but acknowledges no packet of full size.
pub async fn are_dropped_to(address: &str) -> bool {
    let connect = async || timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await.ok()?.ok();
    let send = async |mut socket: TcpStream| -> io::Result<()> {
        set_tcp_user_timeout(&socket, ACK_TIMEOUT.as_millis() as u32)?;
        socket.write_all(&PROBE).await?;
        socket.read(&mut [0]).await.map(drop)
    };
    let Some(socket) = connect().await else { return false };
    // The kernel of a daemon that has stalled still acknowledges, so only this kernel's own time-out counts.
    let outcome = timeout(2 * ACK_TIMEOUT, send(socket)).await;
    matches!(outcome, Ok(Err(it)) if it.kind() == ErrorKind::TimedOut) && connect().await.is_some()
}

/// The peers that a daemon's large packets do not reach.
#[derive(Default)]
pub struct Unreached(watch::Sender<Vec<HostId>>);

impl Unreached {
    pub(crate) fn hosts(&self) -> Vec<HostId> {
        self.0.borrow().clone()
    }

    /// Tries those again and again, and one other peer each time. Each host begins with the next one by name, so
    /// every host is tried in every round.
    pub(crate) async fn watch(&self, own: HostId, fleet: &watch::Receiver<Fleet>) {
        for round in 0usize.. {
            sleep(PROBE_EVERY).await;
            let is_remote =
                |it: &str| !it.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback());
            let (known, mut peers) = (self.hosts(), Vec::new());
            for (host, it) in fleet.borrow().iter() {
                if *host != own && it.live && is_remote(&it.record.peer) {
                    peers.push((*host, it.record.peer.clone()));
                }
            }
            peers.sort_by_key(|(host, _)| *host < own);
            let due = peers.iter().enumerate().filter(|(at, (host, _))| {
                known.contains(host) || (*at == round % peers.len() && known.len() < MOST_NAMED)
            });
            let probes = Vec::from_iter(due.map(|(_, (host, address))| async move {
                are_dropped_to(address).await.then_some(*host)
            }));
            self.0.send_replace(join_all(probes).await.into_iter().flatten().collect());
        }
    }
}
