//! Accepting connections, with a bound on everything that an unauthenticated client can use.

use std::collections::VecDeque;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tandem_registry::{HostLease, Registry};
use tandem_tls::{Certificate, Credentials, Role, Stream, prepare_socket};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, Semaphore};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::callers::CallerSocket;
use super::routes::{Daemon, router};

/// Beyond this the oldest handshake is dropped, so that idle clients cannot shut anyone out.
const MAX_HANDSHAKES: usize = 128;
pub(super) const MAX_CONNECTIONS: usize = 256;
/// For keys that may only read. They wait for no place, and keep theirs for one request.
const MAX_READERS: usize = 8;
/// For the handshake, and then for each request's head.
const INPUT_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_HEAD_BYTES: usize = 16 << 10;
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Serves a host's admin API for as long as this is polled. Without TLS, everyone is an operator.
pub async fn serve(listener: TcpListener, credentials: Option<&Credentials>, daemon: Arc<Daemon>) {
    tokio::spawn(super::plugged::follow_guests(daemon.clone()));
    let (registry, router) = (daemon.registry.clone(), router(daemon.clone()));
    tokio::spawn(async move { daemon.unreached.watch(daemon.host, &daemon.fleet).await });
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    let readers = Arc::new(Semaphore::new(MAX_READERS));
    // A control plane's callers wait for operations, which need the hosts' places to end.
    let controllers = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    let mut handshakes = VecDeque::<JoinHandle<_>>::new();
    loop {
        let Ok((socket, address)) = listener.accept().await else {
            // Out of descriptors, most likely, and so it would fail again at once.
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        handshakes.retain(|handshake| !handshake.is_finished());
        if handshakes.len() == MAX_HANDSHAKES {
            handshakes.pop_front().inspect(JoinHandle::abort);
        }
        let (credentials, router) = (credentials.cloned(), router.clone());
        let (registry, lease) = (registry.clone(), registry.own_lease());
        let (places, readers, controllers) = (places.clone(), readers.clone(), controllers.clone());
        handshakes.push_back(tokio::spawn(timeout(INPUT_TIMEOUT, async move {
            let descriptor = Arc::new(socket.as_fd().try_clone_to_owned().ok()?);
            let (stream, certificate) = authenticate(socket, credentials.as_ref()).await?;
            let role = certificate.as_ref().map_or(Some(Role::Admin), Certificate::role)?;
            let router = router.layer(Extension(role)).layer(Extension(address));
            let router = router.layer(Extension(CallerSocket(Arc::downgrade(&descriptor))));
            let router = router
                .layer(from_fn_with_state((registry, Arc::new(Mutex::new(lease))), add_lease));
            let (place, is_trusted) = match role {
                Role::Admin | Role::Host(_) => (places.acquire_owned().await.ok()?, true),
                Role::Control | Role::Backup => (controllers.acquire_owned().await.ok()?, true),
                _ => (readers.try_acquire_owned().ok()?, false),
            };
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = Credentials::until_barred(credentials.as_ref(), certificate.as_ref()) => {}
                    () = converse(stream, router, is_trusted) => {}
                }
                drop((place, descriptor));
            });
            Some(())
        })));
    }
}

/// Gives a request the lease that this host had before the request can have been sent: when the connection was
/// accepted, or last answered. A request may have lain in a socket for all the time that the host was down.
async fn add_lease(
    State((registry, lease)): State<(Registry, Arc<Mutex<Option<HostLease>>>)>,
    mut request: Request,
    next: Next,
) -> Response {
    let mut lease = lease.lock().await;
    request.extensions_mut().insert(*lease);
    let response = next.run(request).await;
    *lease = registry.own_lease();
    response
}

async fn authenticate(
    socket: TcpStream,
    credentials: Option<&Credentials>,
) -> Option<(Box<dyn Stream>, Option<Certificate>)> {
    prepare_socket(&socket).ok()?;
    let Some(credentials) = credentials else { return Some((Box::new(socket), None)) };
    let stream = TlsAcceptor::from(credentials.server_config()).accept(socket).await.ok()?;
    let certificate = credentials.admit(stream.get_ref().1).ok()?;
    Some((Box::new(stream), Some(certificate)))
}

/// A caller that hangs up drops its request's future, which abandons its command.
async fn converse(stream: Box<dyn Stream>, router: Router, keep_alive: bool) {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(INPUT_TIMEOUT).max_buf_size(MAX_HEAD_BYTES);
    http.keep_alive(keep_alive);
    let service = TowerToHyperService::new(router);
    if let Err(error) = http.serve_connection(TokioIo::new(stream), service).await {
        tracing::debug!(%error, "an admin connection ended");
    }
}
