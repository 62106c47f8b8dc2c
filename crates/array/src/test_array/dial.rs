//! Opening a connection to the test array, and watching over it.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;

use tandem_tls::{Role, Stream};
use tokio::io::BufReader;
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use super::yielding_stream::YieldingStream;
use crate::wire::{self, FrameReader, FrameWriter};
use crate::{ClientOptions, liveness};

const TLS_RECORD_BYTES: usize = 17 << 10;

/// Connects, and runs `talk` until it ends or the array's machine goes silent.
pub(super) async fn dial<T>(
    address: &str,
    options: &ClientOptions,
    talk: impl AsyncFnOnce(FrameReader, FrameWriter) -> io::Result<T>,
) -> io::Result<T> {
    let tcp = connect(address, options.source).await?;
    liveness::keep_alive(tcp.as_fd())?;
    tandem_tls::avoid_pacing(&tcp);
    let socket = tcp.as_fd().try_clone_to_owned()?;
    let watch = async {
        loop {
            sleep(liveness::CHECK_EVERY).await;
            liveness::check(socket.as_fd())?;
        }
    };
    let work = async {
        let stream: Box<dyn Stream> = match &options.credentials {
            None => Box::new(tcp),
            Some(credentials) => {
                let name = Role::Array.server_name().map_err(io::Error::other)?;
                // Left to read the socket itself, rustls makes a system call for every 4 KiB.
                let tcp = BufReader::with_capacity(TLS_RECORD_BYTES, tcp);
                Box::new(TlsConnector::from(credentials.client_config()).connect(name, tcp).await?)
            }
        };
        let yielding = YieldingStream::new(stream, socket.try_clone()?);
        let (reader, writer) = wire::greet(Box::new(yielding), true).await?;
        talk(reader, writer).await
    };
    tokio::select! {
        result = work => result,
        silence = watch => silence,
    }
}

async fn connect(address: &str, source: Option<IpAddr>) -> io::Result<TcpStream> {
    let mut failure = io::Error::other("its name has no address");
    for target in lookup_host(address).await? {
        let socket = if target.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        if let Some(source) = source.filter(|source| source.is_ipv4() == target.is_ipv4()) {
            socket.bind(SocketAddr::new(source, 0))?;
        }
        match timeout(liveness::CONNECT_WITHIN, socket.connect(target)).await {
            Ok(Ok(stream)) => return Ok(stream),
            Ok(Err(error)) => failure = error,
            Err(_) => failure = io::ErrorKind::TimedOut.into(),
        }
    }
    Err(failure)
}
