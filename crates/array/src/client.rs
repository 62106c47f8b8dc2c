//! A host's way to its volumes.

use std::collections::hash_map::{Entry, HashMap};
use std::convert::Infallible;
use std::io;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::OptionFuture;
use tandem_protocol::{ArrayError, ArrayOp, DiskOnVolume, OpId, SessionsOf, Token, Volume};
use tokio::sync::mpsc;
use tokio::task::LocalSet;

use crate::backend::{Host, Session};
use crate::drivers::{Driver, HostResources};
use crate::{ClientOptions, wire};

/// Carries out [`ArrayOp`]s on a thread of its own. Dropping it closes every connection.
#[derive(Debug)]
pub struct ArrayClient {
    /// Bounded by the caller, whose windows limit what it has in flight.
    orders: mpsc::UnboundedSender<Order>,
    thread: tokio::runtime::Handle,
    /// Dropped last, when the thread has been told to end.
    _closing: Closing,
}

/// Gives sessions time to log out, which spares the next owner of an RBD image the blocklist.
#[derive(Debug)]
struct Closing(Mutex<std::sync::mpsc::Receiver<Infallible>>);

impl Drop for Closing {
    fn drop(&mut self) {
        const LIMIT: Duration = Duration::from_secs(2);
        let _ = self.0.get_mut().map(|sessions| sessions.recv_timeout(LIMIT));
    }
}

#[derive(Debug)]
enum Order {
    Find { op: OpId, volume: Arc<Volume> },
    Prepare { op: OpId, volume: Arc<Volume>, disk: DiskOnVolume },
    Submit { op: OpId, volume: Arc<Volume>, disk: DiskOnVolume, token: Token, request: ArrayOp },
    Release { volume: Arc<Volume>, token: Token },
    EndSessions { op: OpId, volume: Arc<Volume>, whose: SessionsOf, lost_portal: Option<String> },
}

impl ArrayClient {
    /// Connects to nothing yet. `complete` is called once for each submitted operation, from the
    /// client's thread, and must not block.
    pub fn start(
        options: ClientOptions,
        complete: impl Fn(OpId, Result<Bytes, ArrayError>) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let thread = runtime.handle().clone();
        let (orders, mut inbox) = mpsc::unbounded_channel();
        let (keep_alive, closed) = std::sync::mpsc::channel();
        std::thread::Builder::new().name("array-client".into()).spawn(move || {
            let host = Host {
                may_make_room: Rc::default(),
                complete: Arc::new(complete),
                outdated: options.outdated.clone(),
                keep_alive,
            };
            let shared = HostResources::new(host, &options);
            let mut router = Router { options, shared, sessions: HashMap::new() };
            LocalSet::new().block_on(&runtime, async {
                while let Some(order) = inbox.recv().await {
                    router.route(order);
                }
            });
        })?;
        Ok(Self { orders, thread, _closing: Closing(closed.into()) })
    }

    /// Runs a task on the client's thread, which works in steps of a few microseconds.
    pub fn share_thread(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.thread.spawn(task);
    }

    /// Starts an operation. It only queues it, and never blocks. Every operation under one token, and
    /// its release, must name the volume exactly as the fence did.
    pub fn submit(
        &self,
        op: OpId,
        volume: Arc<Volume>,
        disk: DiskOnVolume,
        token: Token,
        request: ArrayOp,
    ) {
        self.order(Order::Submit { op, volume, disk, token, request });
    }

    /// Gets ready to fence a volume soon. `op` completes when that is done, and never fails.
    pub fn prepare(&self, op: OpId, volume: Arc<Volume>, disk: DiskOnVolume) {
        self.order(Order::Prepare { op, volume, disk });
    }

    /// Looks for a volume, and changes nothing. `op` succeeds if it is there.
    pub fn find(&self, op: OpId, volume: Arc<Volume>) {
        self.order(Order::Find { op, volume });
    }

    /// Says that nothing more will be submitted under `token`. What is in flight still completes,
    /// as broken if the array does not answer within a few seconds.
    pub fn release(&self, volume: Arc<Volume>, token: Token) {
        self.order(Order::Release { volume, token });
    }

    /// Ends iSCSI sessions to a volume. `op` succeeds once none of their writes can still arrive.
    pub fn end_sessions(
        &self,
        op: OpId,
        volume: Arc<Volume>,
        whose: SessionsOf,
        lost_portal: Option<String>,
    ) {
        self.order(Order::EndSessions { op, volume, whose, lost_portal });
    }

    fn order(&self, order: Order) {
        // Carrying on would leave the host waiting for ever, while it looks alive to its peers.
        assert!(self.orders.send(order).is_ok(), "the array client's thread has panicked");
    }
}

struct Router {
    options: ClientOptions,
    shared: HostResources,
    /// Each lasts from its token's fence to its release.
    sessions: HashMap<(Arc<Volume>, Token), Rc<dyn Session>>,
}

impl Router {
    fn route(&mut self, order: Order) {
        match order {
            Order::Prepare { op, volume, disk } => {
                let backend = Driver::of(&volume, &self.options);
                let prepared = backend.map(|backend| backend.on(&mut self.shared).prepare(disk));
                let complete = self.shared.host.complete.clone();
                tokio::task::spawn_local(async move {
                    OptionFuture::from(prepared.ok()).await;
                    complete(op, Ok(Bytes::new()));
                });
            }
            Order::Find { op, volume } => {
                let (backend, complete) =
                    (Driver::of(&volume, &self.options), self.shared.host.complete.clone());
                tokio::task::spawn_local(async move {
                    let found = async { backend?.inspect().await }.await.map(|_| Bytes::new());
                    complete(op, found.map_err(|it| ArrayError::Broken(it.to_string())));
                });
            }
            Order::Submit { op, volume, disk, token, request } => {
                self.shared.host.may_make_room.update(|it| it || disk.may_make_room);
                match self.session_for(volume, disk, token, &request) {
                    Ok(session) => session.submit(op, request),
                    Err(error) => (self.shared.host.complete)(op, Err(error)),
                }
            }
            Order::EndSessions { op, volume, whose, lost_portal } => {
                let backend = Driver::of(&volume, &self.options);
                let ending = backend
                    .map(|backend| backend.on(&mut self.shared).end_sessions(whose, lost_portal));
                let complete = self.shared.host.complete.clone();
                tokio::task::spawn_local(async move {
                    let ended =
                        async { ending.map_err(|it| ArrayError::Broken(it.to_string()))?.await };
                    complete(op, ended.await.map(|()| Bytes::new()));
                });
            }
            Order::Release { volume, token } => {
                if let Some(session) = self.sessions.remove(&(volume, token)) {
                    session.release();
                }
            }
        }
    }

    fn session_for(
        &mut self,
        volume: Arc<Volume>,
        disk: DiskOnVolume,
        token: Token,
        request: &ArrayOp,
    ) -> Result<Rc<dyn Session>, ArrayError> {
        wire::check_range(request, u64::MAX)?;
        match self.sessions.entry((volume, token)) {
            Entry::Occupied(session) => Ok(session.get().clone()),
            Entry::Vacant(place) if matches!(request, ArrayOp::Fence) => {
                let backend = Driver::of(&place.key().0, &self.options)
                    .map_err(|error| ArrayError::Broken(error.to_string()))?;
                Ok(place.insert(backend.on(&mut self.shared).session(disk, token)).clone())
            }
            Entry::Vacant(_) => Err(ArrayError::Broken("this token has not fenced".into())),
        }
    }
}
