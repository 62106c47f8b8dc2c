//! Letting callers in.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use tandem_tls::{Certificate, Role, Stream};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::Array;
use crate::connection::{self, ConnectionId};
use tandem_array::liveness;
use tandem_array::wire::{self, FrameReader, FrameWriter};

const MAX_CONNECTIONS: usize = 4096;
const MAX_HANDSHAKES: usize = 1024;
const HANDSHAKE_WITHIN: Duration = Duration::from_secs(10);

pub(crate) fn bind(address: SocketAddr) -> io::Result<(SocketAddr, TcpListener)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok((socket.local_addr()?, socket.listen(MAX_CONNECTIONS as u32)?))
}

pub(crate) async fn accept(listener: TcpListener, array: Arc<Array>) {
    let slots = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    let mut handshakes = VecDeque::<JoinHandle<()>>::new();
    for id in (0..).map(ConnectionId) {
        let (tcp, from) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        // The oldest makes room, so callers that never finish cannot keep a host out.
        handshakes.retain(|handshake| !handshake.is_finished());
        if handshakes.len() >= MAX_HANDSHAKES
            && let Some(oldest) = handshakes.pop_front()
        {
            oldest.abort();
        }
        let (array, slots) = (array.clone(), slots.clone());
        handshakes.push_back(tokio::spawn(async move {
            let greeted = timeout(HANDSHAKE_WITHIN, handshake(tcp, &array)).await;
            match (greeted.unwrap_or_else(|late| Err(late.into())), slots.try_acquire_owned()) {
                (Ok((frames, caller)), Ok(slot)) => drop(tokio::spawn(async move {
                    connection::serve(&array, id, frames, caller).await;
                    drop(slot);
                })),
                (Ok(_), Err(_)) => tracing::warn!(%from, "too many connections"),
                (Err(error), _) => tracing::debug!(%from, %error, "turned a caller away"),
            }
        }));
    }
}

async fn handshake(
    tcp: TcpStream,
    array: &Array,
) -> io::Result<((FrameReader, FrameWriter), Option<Certificate>)> {
    liveness::keep_alive(tcp.as_fd())?;
    tandem_tls::avoid_pacing(&tcp);
    let (stream, caller): (Box<dyn Stream>, _) = match &array.credentials {
        None => (Box::new(tcp), None),
        Some(credentials) => {
            let tls = TlsAcceptor::from(credentials.server_config()).accept(tcp).await?;
            let caller = credentials.admit(tls.get_ref().1)?;
            match caller.role() {
                Some(Role::Host(_) | Role::Admin) => (Box::new(tls), Some(caller)),
                _ => return Err(wire::invalid("it is neither a host nor an admin")),
            }
        }
    };
    Ok((wire::greet(stream, false).await?, caller))
}
