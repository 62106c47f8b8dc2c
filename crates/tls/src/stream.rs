//! Connections for control traffic, with or without TLS.

use std::error::Error;
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use rustls::{AlertDescription, CertificateError};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::{Credentials, Role};

/// A connection, encrypted or not.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// Connects to `peer` at `address`, to speak the version of HTTP that ALPN calls `protocol`.
pub async fn dial(
    address: &str,
    credentials: Option<&Credentials>,
    peer: Role,
    protocol: &str,
) -> io::Result<Box<dyn Stream>> {
    let socket = TcpStream::connect(address).await?;
    prepare_socket(&socket)?;
    let Some(credentials) = credentials else { return Ok(Box::new(socket)) };
    let mut config = Arc::unwrap_or_clone(credentials.client_config());
    config.alpn_protocols = vec![protocol.into()];
    let name = peer.server_name().map_err(io::Error::other)?;
    Ok(Box::new(TlsConnector::from(Arc::new(config)).connect(name, socket).await?))
}

/// Why a connection failed. HTTP libraries say only "connection error", and keep the reason in a
/// chain of causes.
pub fn root_cause(error: &(dyn Error + 'static)) -> String {
    use CertificateError::{Expired, ExpiredContext, NotValidYet, NotValidYetContext};
    let mut cause = error;
    // An I/O error's `source` passes over the error that it wraps.
    while let Some(next) = match cause.downcast_ref::<io::Error>().and_then(io::Error::get_ref) {
        Some(wrapped) => Some(wrapped as &dyn Error),
        None => cause.source(),
    } {
        cause = next;
    }
    match cause.downcast_ref() {
        Some(rustls::Error::AlertReceived(AlertDescription::CertificateExpired)) => {
            "by its clock, this machine's certificate has expired or is not valid yet: check both \
             clocks, and then renew the certificates"
                .into()
        }
        Some(rustls::Error::InvalidCertificate(
            Expired | ExpiredContext { .. } | NotValidYet | NotValidYetContext { .. },
        )) => format!("{cause}: check this machine's clock, and then renew the certificates"),
        _ => cause.to_string(),
    }
}

/// Keeps a socket from using BBR, which paces with timers, and every ten seconds cuts its window
/// to four packets for 200 ms. Reno is the algorithm that is always allowed.
pub fn avoid_pacing(socket: &impl AsFd) {
    let socket = SockRef::from(socket);
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno")).ok();
    }
}

/// Makes a socket send at once, and fail within seconds if the other machine vanishes. A request
/// may rightly wait for hours, so no time limit above this layer could tell the two apart.
pub fn prepare_socket(socket: &TcpStream) -> io::Result<()> {
    let probes = TcpKeepalive::new()
        .with_time(Duration::from_secs(2))
        .with_interval(Duration::from_secs(1))
        .with_retries(5);
    let raw = SockRef::from(socket);
    raw.set_tcp_keepalive(&probes)?;
    raw.set_tcp_user_timeout(Some(Duration::from_secs(7)))?;
    socket.set_nodelay(true)
}
