//! Running the operator's operations inside a daemon, for a caller of its API.
//!
//! They have a thread of their own, since one can read every entry of the cluster, and other hosts must
//! not find this one's API silent meanwhile.

use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use tandem_log::HostId;
use tandem_registry::Fleet;
use tandem_tls::Role;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::{LocalSet, spawn_local};
use tracing::Instrument;

use super::routes::Answer;
use super::steps::OpenSteps;
use super::{Daemon, Problem};
use crate::Operator;
use crate::settings::RunningConfig;

/// The name of that thread. A panic there fails one operation, and must not stop the host's guests.
pub const OPERATIONS_THREAD: &str = "operations";
/// What the command line has, on its main thread.
const STACK_BYTES: usize = 8 << 20;

type Errand = Box<dyn FnOnce() -> LocalBoxFuture<'static, ()> + Send>;

/// The way to that thread, which ends with the last of these.
#[derive(Clone)]
pub(super) struct Errands {
    queue: mpsc::UnboundedSender<Errand>,
    host: HostId,
    config: Arc<RunningConfig>,
    fleet: watch::Receiver<Fleet>,
    steps: OpenSteps,
}

impl Errands {
    pub fn start(daemon: &Daemon, steps: OpenSteps) -> Self {
        let (queue, mut errands) = mpsc::unbounded_channel::<Errand>();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.expect("a daemon that is starting has descriptors to spare");
        let serve = move || {
            LocalSet::new().block_on(&runtime, async {
                while let Some(errand) = errands.recv().await {
                    spawn_local(errand());
                }
            });
        };
        let thread =
            std::thread::Builder::new().name(OPERATIONS_THREAD.into()).stack_size(STACK_BYTES);
        thread.spawn(serve).expect("a daemon that is starting can start a thread");
        Self {
            queue,
            host: daemon.host,
            config: daemon.config.clone(),
            fleet: daemon.fleet.clone(),
            steps,
        }
    }

    /// Does `work` with the authority of `caller`. Dropping the result abandons it.
    pub async fn run<T: Send + 'static>(
        &self,
        caller: Role,
        work: impl AsyncFnOnce(&Operator) -> T + Send + 'static,
    ) -> Answer<T> {
        let (mut reply, answer) = oneshot::channel();
        let (host, span) = (self.host, tracing::Span::current());
        let config = self.config.with_addresses_of(&self.fleet.borrow());
        let steps = self.steps.clone();
        let errand = move || {
            let work =
                async move { Ok(work(&Operator::with_role(Role::Host(host), config)?).await) };
            let until_abandoned = async move {
                tokio::select! {
                    outcome = steps.on_behalf_of(caller, work) => drop(reply.send(outcome)),
                    () = reply.closed() => {}
                }
            };
            until_abandoned.instrument(span).boxed_local()
        };
        self.queue.send(Box::new(errand)).ok();
        answer.await.map_err(|_| {
            Problem::unavailable("the daemon is stopping, or has met a bug that its log names")
        })?
    }
}
