//! A host's way to its volumes.

pub(crate) mod dial;
mod link;
mod yielding_stream;

use std::collections::HashMap;
use std::io;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use tandem_protocol::{ArrayError, ArrayOp, OpId, Token, Volume};
use tokio::sync::mpsc;
use tokio::task::LocalSet;

use self::link::ArrayConnection;
use crate::iscsi::Sessions;
use crate::{ClientOptions, VolumeUri, wire};

/// Where completions go.
pub(crate) type Complete = Arc<dyn Fn(OpId, Result<Bytes, ArrayError>) + Send + Sync>;

/// Carries out [`ArrayOp`]s on a thread of its own. Dropping it closes every connection.
#[derive(Debug)]
pub struct ArrayClient {
    /// Bounded by the caller, whose windows limit what it has in flight.
    orders: mpsc::UnboundedSender<Order>,
    thread: tokio::runtime::Handle,
}

#[derive(Debug)]
enum Order {
    Submit { op: OpId, volume: Arc<Volume>, token: Token, request: ArrayOp },
    Release { volume: Arc<Volume>, token: Token },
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
        std::thread::Builder::new().name("array-client".into()).spawn(move || {
            let (complete, links, luns) = (Arc::new(complete), HashMap::new(), Sessions::default());
            let mut router = Router { options, complete, links, luns };
            LocalSet::new().block_on(&runtime, async {
                while let Some(order) = inbox.recv().await {
                    router.route(order);
                }
            });
        })?;
        Ok(Self { orders, thread })
    }

    /// Runs a task on the client's thread, which works in steps of a few microseconds.
    pub fn share_thread(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.thread.spawn(task);
    }

    /// Starts an operation. It only queues it, and never blocks.
    pub fn submit(&self, op: OpId, volume: Arc<Volume>, token: Token, request: ArrayOp) {
        self.order(Order::Submit { op, volume, token, request });
    }

    /// Says that nothing more will be submitted under `token`. What is in flight still completes,
    /// as broken if the array does not answer within a few seconds.
    pub fn release(&self, volume: Arc<Volume>, token: Token) {
        self.order(Order::Release { volume, token });
    }

    fn order(&self, order: Order) {
        // Carrying on would leave the host waiting for ever, while it looks alive to its peers.
        assert!(self.orders.send(order).is_ok(), "the array client's thread has panicked");
    }
}

struct Router {
    options: ClientOptions,
    complete: Complete,
    /// By the array's address.
    links: HashMap<String, Rc<ArrayConnection>>,
    luns: Sessions,
}

impl Router {
    fn route(&mut self, order: Order) {
        match order {
            Order::Submit { op, volume, token, request } => {
                if let Err(error) = self.submit(op, &volume, token, request) {
                    (self.complete)(op, Err(error));
                }
            }
            Order::Release { volume, token } => match volume.uri.parse() {
                Ok(VolumeUri::Iscsi(lun)) => self.luns.release(&lun, token),
                Ok(VolumeUri::Test { address, name }) => {
                    if let Some(link) = self.links.get(&address) {
                        link.release(name, token);
                    }
                }
                Err(_) => {}
            },
        }
    }

    fn submit(
        &mut self,
        op: OpId,
        volume: &Volume,
        token: Token,
        request: ArrayOp,
    ) -> Result<(), ArrayError> {
        wire::check_range(&request, u64::MAX)?;
        match volume.uri.parse().map_err(|error| ArrayError::Broken(format!("{error}")))? {
            VolumeUri::Test { address, name } => {
                let link = self.links.entry(address).or_insert_with_key(|address| {
                    ArrayConnection::spawn(
                        address.clone(),
                        self.options.clone(),
                        self.complete.clone(),
                    )
                });
                let identity =
                    volume.identity.as_ref().filter(|_| matches!(request, ArrayOp::Fence)).cloned();
                link.submit(op, wire::Call::Io { volume: name, identity, token, op: request });
            }
            VolumeUri::Iscsi(lun) => {
                let (outcome, complete) = (
                    self.luns.submit(lun.expecting(volume), token, request),
                    self.complete.clone(),
                );
                tokio::task::spawn_local(async move { complete(op, outcome.await) });
            }
        }
        Ok(())
    }
}
