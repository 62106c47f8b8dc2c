//! One connection to one member of etcd, replaced as soon as that member falls silent.
//!
//! Spreading calls over all members would make every third one wait for a member that is cut off.
//! Keeping a connection through a partition would leave it deep in TCP's back-off when that heals.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use backon::{BackoffBuilder, ExponentialBuilder};
use etcd_client::{Channel, Client, ConnectOptions};
use hyper_util::rt::TokioIo;
use parking_lot::{Mutex, MutexGuard};
use tandem_protocol::RegistryConnection;
use tandem_tls::{Credentials, Role, dial_and_identify};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tonic::transport::Endpoint;

use crate::cluster::Binding;
use crate::join::Registration;
use crate::keys::Keys;
use crate::patience::Patience;
use crate::shared_reads::WaitingReads;
use crate::swap_queues::SwapQueues;
use crate::swaps::Waiting;
use crate::window::Window;
use crate::{Error, Result};

/// How long a call waits for a connection and an answer, unless etcd has been [slow](Patience).
pub(crate) const TIMEOUT: Duration = Duration::from_secs(2);
/// The pause between attempts, so that an outage costs little CPU.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// While no member answers, the pause doubles up to this, and up to as much again is added at random. So a
/// fleet does not return to etcd all at once, and each host still does before its lease lapses.
const LONGEST_PAUSE: Duration = Duration::from_millis(600);
/// A member that has served nothing for this long is left, even if it is there.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(6);
/// The pause after a refusal that lasts until an operator acts. Every owner has a compare-and-swap
/// that it keeps trying.
pub(crate) const REFUSED_PAUSE: Duration = Duration::from_secs(1);

/// Where the registry is.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Each member as `HOST:PORT`.
    pub addresses: Vec<String>,
    /// What this cluster's keys start with.
    pub prefix: String,
    /// This process's certificate, or `None` for no TLS.
    pub credentials: Option<Credentials>,
}

/// A client of the registry. It connects when first used, and clones share the connection.
///
/// Every call answers within a few seconds, or longer while etcd is slow, if only with [`Error::Unavailable`].
#[derive(Clone)]
pub struct Registry(Arc<Shared>);

struct Shared {
    keys: Keys,
    addresses: Vec<String>,
    credentials: Option<Credentials>,
    /// When the certificate ends that each address last showed.
    certificate_ends: Arc<Mutex<BTreeMap<String, SystemTime>>>,
    link: tokio::sync::Mutex<Option<EtcdConnection>>,
    /// The number of the newest connection.
    connected: watch::Sender<RegistryConnection>,
    /// Why there is no connection, while there is none.
    last_error: Mutex<Option<String>>,
    /// etcd is over its quota, and refuses every change.
    is_full: AtomicBool,
    /// The member in use was last seen to refuse every change until `tandem recover` has run.
    is_halted: AtomicBool,
    /// Since when members have answered, and none of them has been open.
    none_open_since: Mutex<Option<Instant>>,
    /// The run that this client acts for, once it has joined.
    registration: Mutex<Option<Registration>>,
    /// Signalled when a compare-and-swap finds that etcd does not name that run.
    registration_in_doubt: Notify,
    /// The only cluster that this client may use, once it has entered one.
    binding: Mutex<Option<Binding>>,
    free_to_rejoin: CancellationToken,
    queues: Mutex<SwapQueues<Waiting>>,
    window: Window,
    waiting_reads: Mutex<WaitingReads>,
    patience: Arc<Patience>,
}

#[derive(Clone)]
pub(crate) struct EtcdConnection {
    pub client: Client,
    pub number: RegistryConnection,
    /// Whoever finds the connection wanting says so here, and all its users move on.
    pub broken: CancellationToken,
    last_served: Arc<Mutex<Instant>>,
    patience: Arc<Patience>,
}

impl EtcdConnection {
    /// Waits `time_limit` or longer for the answer to a `call` that needs a quorum.
    pub async fn expect<T>(
        &self,
        time_limit: Duration,
        call: impl Future<Output = std::result::Result<T, etcd_client::Error>>,
    ) -> Result<T> {
        let answer = self.patience.wait(time_limit, call).await;
        if let Err(error @ Error::Unavailable(_)) = &answer {
            self.leave_unless_busy(error).await;
        }
        answer
    }

    /// Call it when the member has answered a read or a transaction. It needs no working disk to renew a lease
    /// or to open a watch.
    pub fn note_served(&self) {
        *self.last_served.lock() = Instant::now();
    }

    /// Gives up on the connection after an `error`, unless its member is only slow.
    pub async fn leave_unless_busy(&self, error: &Error) {
        let has_served =
            self.last_served.lock().elapsed() < self.patience.limit(LONGEST_STANDSTILL);
        let may_be_busy = error.is_timeout() && has_served;
        if !(may_be_busy && self.patience.is_only_slow(self.client.clone()).await) {
            self.broken.cancel();
        }
    }
}

impl Registry {
    /// Makes a client, without any I/O.
    pub fn new(Settings { addresses, prefix, credentials }: Settings) -> Self {
        let (link, last_error, registration, binding, free_to_rejoin) = Default::default();
        Self(Arc::new(Shared {
            keys: Keys { prefix },
            addresses,
            credentials,
            certificate_ends: Arc::default(),
            link,
            connected: watch::Sender::default(),
            last_error,
            is_full: AtomicBool::new(false),
            is_halted: AtomicBool::new(false),
            none_open_since: Mutex::default(),
            registration,
            registration_in_doubt: Notify::new(),
            binding,
            free_to_rejoin,
            queues: Mutex::new(SwapQueues::new(Instant::now())),
            window: Window::default(),
            waiting_reads: Mutex::default(),
            patience: Arc::default(),
        }))
    }

    /// Reports the number of the newest connection, now and whenever there is another.
    pub async fn follow_connections(&self, report: impl Fn(RegistryConnection)) {
        let mut connected = self.0.connected.subscribe();
        connected.mark_changed();
        while connected.changed().await.is_ok() {
            let newest = *connected.borrow_and_update();
            report(newest);
        }
    }

    /// Why etcd cannot be reached, if that is so now.
    pub fn connection_error(&self) -> Option<String> {
        self.0.last_error.lock().clone()
    }

    /// Why etcd cannot be reached or takes no changes for want of space, if either is so now.
    pub fn trouble(&self) -> Option<String> {
        self.connection_error().or_else(|| self.is_full().then(|| Error::Full.to_string()))
    }

    pub(crate) fn is_full(&self) -> bool {
        self.0.is_full.load(Ordering::Relaxed)
    }

    /// When the first of the members' certificates ends, as they last showed them.
    pub fn certificate_ends(&self) -> Option<SystemTime> {
        self.0.certificate_ends.lock().values().min().copied()
    }

    /// Whether etcd was halted when a host last [audited](Self::audit_member) it.
    pub fn is_halted(&self) -> bool {
        self.0.is_halted.load(Ordering::Relaxed)
    }

    pub(crate) fn set_halted(&self, is_halted: bool) {
        self.0.is_halted.store(is_halted, Ordering::Relaxed);
    }

    pub(crate) fn set_full(&self, is_full: bool) {
        match (self.0.is_full.swap(is_full, Ordering::Relaxed), is_full) {
            (false, true) => tracing::error!("{}", Error::Full),
            (true, false) => tracing::info!("etcd has space again"),
            _ => {}
        }
    }

    pub(crate) fn addresses(&self) -> &[String] {
        &self.0.addresses
    }

    pub(crate) fn none_open_since(&self) -> MutexGuard<'_, Option<Instant>> {
        self.0.none_open_since.lock()
    }

    pub(crate) fn keys(&self) -> &Keys {
        &self.0.keys
    }

    pub(crate) fn registration(&self) -> MutexGuard<'_, Option<Registration>> {
        self.0.registration.lock()
    }

    pub(crate) fn registration_in_doubt(&self) -> &Notify {
        &self.0.registration_in_doubt
    }

    pub(crate) fn binding(&self) -> MutexGuard<'_, Option<Binding>> {
        self.0.binding.lock()
    }

    pub(crate) fn window(&self) -> &Window {
        &self.0.window
    }

    pub(crate) fn patience(&self) -> &Patience {
        &self.0.patience
    }

    pub(crate) fn waiting_reads(&self) -> MutexGuard<'_, WaitingReads> {
        self.0.waiting_reads.lock()
    }

    pub(crate) fn queues(&self) -> MutexGuard<'_, SwapQueues<Waiting>> {
        self.0.queues.lock()
    }

    pub(crate) fn free_to_rejoin(&self) -> &CancellationToken {
        &self.0.free_to_rejoin
    }

    /// Makes the next call use a new connection.
    pub(crate) async fn disconnect(&self) {
        self.0.link.lock().await.iter().for_each(|link| link.broken.cancel());
    }

    /// Makes one request, once.
    pub(crate) async fn call<T, F>(&self, request: impl FnOnce(Client) -> F) -> Result<T>
    where
        F: Future<Output = std::result::Result<T, etcd_client::Error>>,
    {
        self.call_over(None, request).await
    }

    /// The same, but if a connection is named, the request is not sent over any other.
    pub(crate) async fn call_over<T, F>(
        &self,
        only: Option<RegistryConnection>,
        request: impl FnOnce(Client) -> F,
    ) -> Result<T>
    where
        F: Future<Output = std::result::Result<T, etcd_client::Error>>,
    {
        let link = timeout(TIMEOUT, self.link()).await;
        let why = |_| self.connection_error().map_or_else(Error::timed_out, Error::Unavailable);
        let link = link.map_err(why)?;
        if only.is_some_and(|number| number != link.number) {
            return Err(Error::Unavailable("the connection has been replaced".into()));
        }
        // This future and the search for a member are large. Inline, the daemon's task holds enough
        // copies of them to overflow its stack.
        let answer = link.expect(TIMEOUT, Box::pin(request(link.client.clone()))).await;
        if !matches!(answer, Err(Error::Unavailable(_))) {
            link.note_served();
        }
        if matches!(answer, Err(Error::Full)) {
            self.set_full(true);
        }
        answer
    }

    /// Runs `session` on one connection after another, for ever.
    pub(crate) async fn persist<F>(
        &self,
        purpose: &str,
        mut session: impl FnMut(EtcdConnection) -> F,
    ) where
        F: Future<Output = Result<()>>,
    {
        loop {
            let link = self.link().await;
            if let Some(Err(error)) = link.broken.run_until_cancelled(session(link.clone())).await {
                tracing::info!(purpose, %error, "reconnecting to etcd");
                link.leave_unless_busy(&error).await;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Waits for a connection to a member that can reach the leader.
    pub(crate) async fn link(&self) -> EtcdConnection {
        let mut slot = self.0.link.lock().await;
        let mut was_wrong_etcd = false;
        let pauses =
            ExponentialBuilder::new().with_min_delay(RETRY_PAUSE).with_max_delay(LONGEST_PAUSE);
        let mut pauses = pauses.with_jitter().without_max_times().build();
        loop {
            if let Some(link) = slot.as_ref().filter(|link| !link.broken.is_cancelled()) {
                return link.clone();
            }
            match Box::pin(self.find_member()).await {
                Ok(client) => {
                    if self.0.last_error.lock().take().is_some() {
                        tracing::info!("etcd answers again");
                    }
                    self.0.connected.send_modify(|newest| newest.0 += 1);
                    let (number, broken) = (*self.0.connected.borrow(), CancellationToken::new());
                    let last_served = Arc::new(Mutex::new(Instant::now()));
                    let patience = self.0.patience.clone();
                    *slot = Some(EtcdConnection { client, number, broken, last_served, patience });
                }
                Err(failure) => {
                    // An etcd that answers, but is the wrong one, is news even after an outage.
                    let before = self.0.last_error.lock().replace(failure.message.clone());
                    if before.is_none() || (failure.is_wrong_etcd && !was_wrong_etcd) {
                        was_wrong_etcd |= failure.is_wrong_etcd;
                        let failure = failure.message;
                        tracing::warn!(failure, "waiting for etcd");
                    }
                    sleep(pauses.next().expect("they have no end")).await;
                }
            }
        }
    }

    /// The connection must not be used before its member has been judged.
    pub(crate) async fn connect(&self, address: &str) -> Result<Client> {
        let endpoint = Endpoint::from_shared(format!("http://{address}"))
            .map_err(|error| Error::Unavailable(error.to_string()))?;
        let ends = self.0.certificate_ends.clone();
        let target = Arc::new((address.to_owned(), self.0.credentials.clone(), ends));
        // The channel would dial again by itself, and might reach an etcd with other data unchecked.
        let has_dialled = Arc::new(AtomicBool::new(false));
        let connector = tower::service_fn(move |_| {
            let (target, is_again) = (target.clone(), has_dialled.swap(true, Ordering::Relaxed));
            async move {
                if is_again {
                    return Err(std::io::Error::other("the connection was lost"));
                }
                let (address, credentials, ends) = &*target;
                let (stream, shown) =
                    dial_and_identify(address, credentials.as_ref(), Role::Etcd, "h2").await?;
                ends.lock().extend(shown.map(|it| (address.clone(), it.expires_at())));
                Ok(TokioIo::new(stream))
            }
        });
        let channel = Channel::Tonic(endpoint.connect_with_connector_lazy(connector));
        // This makes an etcd member that has no leader end its watches, and not leave them silent.
        let options = ConnectOptions::new().with_require_leader(true);
        Ok(Client::from_channel(channel, Some(options)).await?)
    }
}
