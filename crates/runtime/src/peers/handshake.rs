//! From a TCP connection to a known peer: TLS, then a hello each way.
//!
//! The caller speaks first, and the other side answers only a hello that it accepts.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};
use tandem_log::HostId;
use tandem_protocol::{Identity, Lane, WIRE_VERSION};
use tandem_tls::{Credentials, Role};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::connection::Connection;

/// TCP doubles its wait after every lost SYN. Starting again finds a healed network sooner.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(700);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The kernel breaks a connection whose data goes unacknowledged for this long. Otherwise one
/// that outlived a partition would be retrying only once a minute when it healed.
const BLACK_HOLE_TIMEOUT: Duration = Duration::from_secs(2);
/// How soon a connection that carries nothing finds out that its other end is gone.
const KEEPALIVE_IDLE: Duration = Duration::from_secs(10);

/// A hello is this, the wire version (16 bits), the length of the rest (8 bits), and the rest.
const MAGIC: [u8; 6] = *b"TANDEM";

/// Why there is no connection.
#[derive(Debug, thiserror::Error)]
pub enum HandshakeError {
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("it did not answer in time")]
    Timeout(#[from] tokio::time::error::Elapsed),
    #[error("its address is not known yet")]
    NoAddress,
    #[error("it is not a Tandem host, or only one side uses TLS")]
    Garbage,
    #[error("it speaks version {0}, and this host {WIRE_VERSION}: run the same release on both")]
    Version(u16),
    #[error("its flash has sectors of {0} bytes: use one sector size in the whole cluster")]
    SectorSize(u64),
    #[error("it says that it is {0}, which is not the host expected: check the addresses")]
    WrongHost(HostId),
    #[error("it says that it is {0}, but has no certificate for that host")]
    Impostor(HostId),
    #[error("it is {from}, calling {to}: check the hosts' names and addresses")]
    Misdirected { from: HostId, to: HostId },
}

/// A shard's number within its daemon.
pub type ShardIndex = u8;

#[derive(Serialize, Deserialize)]
struct Hello {
    from: Identity,
    to: HostId,
    lane: Lane,
    sector_bytes: u64,
    /// The shard that made the call. The answer repeats it.
    caller: ShardIndex,
}

/// This host, as it presents itself to others.
pub struct Local {
    pub identity: Identity,
    /// Where its calls come from, so that firewalls know a host by one address.
    pub source: Option<IpAddr>,
    pub sector_bytes: u64,
    pub credentials: Option<Credentials>,
}

impl Local {
    /// Calls `to` at `address`, for the shard `caller`.
    pub async fn dial(
        &self,
        caller: ShardIndex,
        to: HostId,
        lane: Lane,
        address: SocketAddr,
    ) -> Result<Connection, HandshakeError> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        if let Some(ip) = self.source.filter(|ip| ip.is_ipv4() == address.is_ipv4()) {
            socket.bind(SocketAddr::new(ip, 0))?;
        }
        let mut socket = timeout(CONNECT_TIMEOUT, socket.connect(address)).await??;
        configure(&socket)?;
        let handshake = async {
            let Some(credentials) = &self.credentials else {
                let peer = self.introduce(&mut socket, caller, to, lane).await?;
                return finish(peer, caller, lane, socket, None);
            };
            let name = Role::Host(to).server_name().map_err(io::Error::other)?;
            let connector = TlsConnector::from(credentials.client_config());
            let mut stream = connector.connect(name, socket).await?;
            let peer = self.introduce(&mut stream, caller, to, lane).await?;
            let (socket, tls) = stream.into_inner();
            finish(peer, caller, lane, socket, Some(tls.into()))
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }

    /// Finds out who is calling.
    pub async fn accept(&self, mut socket: TcpStream) -> Result<Connection, HandshakeError> {
        configure(&socket)?;
        let handshake = async {
            let Some(credentials) = &self.credentials else {
                let hello = self.welcome(&mut socket, |_| true).await?;
                return finish(hello.from, hello.caller, hello.lane, socket, None);
            };
            let mut stream = TlsAcceptor::from(credentials.server_config()).accept(socket).await?;
            let role = Role::of_peer(stream.get_ref().1);
            let hello = self.welcome(&mut stream, |host| role == Some(Role::Host(host))).await?;
            let (socket, tls) = stream.into_inner();
            finish(hello.from, hello.caller, hello.lane, socket, Some(tls.into()))
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }

    async fn introduce(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        caller: ShardIndex,
        to: HostId,
        lane: Lane,
    ) -> Result<Identity, HandshakeError> {
        self.write_hello(stream, caller, to, lane).await?;
        let Hello { from, .. } = self.read_hello(stream).await?;
        if from.host != to {
            return Err(HandshakeError::WrongHost(from.host));
        }
        Ok(from)
    }

    async fn welcome(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        is_certified: impl Fn(HostId) -> bool,
    ) -> Result<Hello, HandshakeError> {
        let hello = self.read_hello(stream).await?;
        if !is_certified(hello.from.host) {
            return Err(HandshakeError::Impostor(hello.from.host));
        }
        self.write_hello(stream, hello.caller, hello.from.host, hello.lane).await?;
        Ok(hello)
    }

    async fn write_hello(
        &self,
        stream: &mut (impl AsyncWrite + Unpin),
        caller: ShardIndex,
        to: HostId,
        lane: Lane,
    ) -> io::Result<()> {
        let hello =
            Hello { from: self.identity, to, lane, sector_bytes: self.sector_bytes, caller };
        let body = postcard::to_stdvec(&hello).map_err(io::Error::other)?;
        let len = u8::try_from(body.len()).map_err(io::Error::other)?;
        stream
            .write_all(&[&MAGIC[..], &WIRE_VERSION.to_le_bytes(), &[len], &body].concat())
            .await?;
        stream.flush().await
    }

    async fn read_hello(
        &self,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> Result<Hello, HandshakeError> {
        let mut magic = [0; MAGIC.len()];
        stream.read_exact(&mut magic).await?;
        if magic != MAGIC {
            return Err(HandshakeError::Garbage);
        }
        let version = stream.read_u16_le().await?;
        if version != WIRE_VERSION {
            return Err(HandshakeError::Version(version));
        }
        let mut body = vec![0; stream.read_u8().await?.into()];
        stream.read_exact(&mut body).await?;
        let hello: Hello = postcard::from_bytes(&body).map_err(|_| HandshakeError::Garbage)?;
        if hello.to != self.identity.host || hello.from.host == self.identity.host {
            return Err(HandshakeError::Misdirected { from: hello.from.host, to: hello.to });
        }
        if hello.sector_bytes != self.sector_bytes {
            return Err(HandshakeError::SectorSize(hello.sector_bytes));
        }
        Ok(hello)
    }
}

fn configure(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    tandem_tls::avoid_pacing(socket);
    let socket = SockRef::from(socket);
    socket.set_tcp_user_timeout(Some(BLACK_HOLE_TIMEOUT))?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_IDLE).with_interval(BLACK_HOLE_TIMEOUT);
    socket.set_tcp_keepalive(&keepalive)
}

fn finish(
    peer: Identity,
    caller: ShardIndex,
    lane: Lane,
    socket: TcpStream,
    tls: Option<rustls::Connection>,
) -> Result<Connection, HandshakeError> {
    Ok(Connection::new(peer, caller, lane, mio::net::TcpStream::from_std(socket.into_std()?), tls))
}
