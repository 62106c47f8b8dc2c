//! Connections for control traffic, with or without TLS.

use std::error::Error;
use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use rustls::{AlertDescription, CertificateError, ClientConfig, RootCertStore};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::any_server::AnyServer;
use crate::credentials::provider;
use crate::{Certificate, Credentials, Role};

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
    Ok(dial_and_identify(address, credentials, peer, protocol).await?.0)
}

/// The same, with the certificate that `peer` showed.
pub async fn dial_and_identify(
    address: &str,
    credentials: Option<&Credentials>,
    peer: Role,
    protocol: &str,
) -> io::Result<(Box<dyn Stream>, Option<Certificate>)> {
    let socket = TcpStream::connect(address).await?;
    prepare_socket(&socket)?;
    let Some(credentials) = credentials else { return Ok((Box::new(socket), None)) };
    let stream = shake_hands(socket, credentials, peer, protocol).await?;
    let shown = credentials.admit(stream.get_ref().1)?;
    Ok((Box::new(stream), Some(shown)))
}

async fn shake_hands(
    socket: TcpStream,
    credentials: &Credentials,
    peer: Role,
    protocol: &str,
) -> io::Result<TlsStream<TcpStream>> {
    let mut config = Arc::unwrap_or_clone(credentials.client_config());
    config.alpn_protocols = vec![protocol.into()];
    let name = peer.server_name().map_err(io::Error::other)?;
    TlsConnector::from(Arc::new(config)).connect(name, socket).await
}

/// What a port made of a key.
#[derive(Clone, Debug)]
pub enum Knock {
    /// It answered, and this is its own certificate.
    Admitted(Box<Certificate>),
    /// It took the connection, and ended it without an answer.
    Refused,
}

/// Finds out whether `peer` answers `request` when it comes with this key. In TLS 1.3 the caller's
/// handshake ends before the other side has judged its certificate, so only an answer tells.
pub async fn knock(
    address: &str,
    credentials: &Credentials,
    peer: Role,
    request: &[u8],
) -> io::Result<Knock> {
    let socket = TcpStream::connect(address).await?;
    prepare_socket(&socket)?;
    let asking = async {
        let mut stream = shake_hands(socket, credentials, peer, "http/1.1").await?;
        stream.write_all(request).await?;
        stream.read_u8().await?;
        credentials.admit(stream.get_ref().1)
    };
    Ok(match asking.await {
        Ok(certificate) => Knock::Admitted(Box::new(certificate)),
        Err(_) => Knock::Refused,
    })
}

/// Whether the other end of `socket` answers `request` when it comes with this key, whichever certificate it shows itself.
pub async fn is_open_to(
    socket: TcpStream,
    credentials: &Credentials,
    peer: Role,
    request: &[u8],
) -> io::Result<bool> {
    let mut config = Arc::unwrap_or_clone(credentials.client_config());
    config.dangerous().set_certificate_verifier(Arc::new(AnyServer));
    config.alpn_protocols = vec![b"http/1.1".into()];
    let name = peer.server_name().map_err(io::Error::other)?;
    let mut stream = TlsConnector::from(Arc::new(config)).connect(name, socket).await?;
    Ok(stream.write_all(request).await.is_ok() && stream.read_u8().await.is_ok())
}

/// Whether `peer` shows a certificate at `address`, from whichever authority. It needs no key.
pub async fn shows_certificate(address: &str, peer: Role) -> bool {
    let asking = async {
        let config = ClientConfig::builder_with_provider(Arc::new(provider()))
            .with_protocol_versions(&[&rustls::version::TLS13])
            .ok()?
            .with_root_certificates(RootCertStore::empty())
            .with_no_client_auth();
        let (name, socket) = (peer.server_name().ok()?, TcpStream::connect(address).await.ok()?);
        let error = TlsConnector::from(Arc::new(config)).connect(name, socket).await.err()?;
        Some(matches!(error.get_ref()?.downcast_ref()?, rustls::Error::InvalidCertificate(_)))
    };
    asking.await == Some(true)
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
