//! The test array: raw files behind a latency, a budget and a fence.
//!
//! ```text
//! connection ──► throttle ──► landing ──► volume ──► answer
//!                waits for    waits out   checks the fence,
//!                its budget   the latency does the I/O, syncs
//! ```

mod budget;
mod connection;
mod faults;
mod fence_file;
mod identity_file;
mod landing;
mod listener;
mod store;
mod throttle;
mod volume;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tandem_tls::Credentials;
use tokio::runtime::Runtime;

use self::landing::Landing;
use self::store::Store;
use self::throttle::Throttle;

/// What a test array is started with.
#[derive(Clone, Debug)]
pub struct ServerConfig {
    /// Where it listens.
    pub listen: SocketAddr,
    /// Where volume NAME is the file `NAME.raw`, and its fence is `NAME.fence`.
    pub dir: PathBuf,
    /// Write operations a second, and separately reads.
    pub iops: u64,
    /// A request costs one operation for each of these that it starts.
    pub operation_bytes: u64,
    /// How long a request takes when it need not queue.
    pub latency: Duration,
    /// Start each write on its way to the disk at once. A flush then does not flood a disk that
    /// others use, but a power cut loses fewer of the writes that were never flushed.
    pub write_early: bool,
    /// The array's certificate, or `None` to admit anyone, without TLS.
    pub credentials: Option<Credentials>,
}

/// Why a test array did not start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ServerError {
    #[error("cannot keep volumes in {}: {source}", dir.display())]
    Dir { dir: PathBuf, source: io::Error },
    #[error("another array is serving {}: stop it first", .0.display())]
    InUse(PathBuf),
    #[error("cannot listen on {address}: {source}; choose another address")]
    Listen { address: SocketAddr, source: io::Error },
    #[error("the array's budget is 0: give it at least one operation a second")]
    NoBudget,
    #[error("cannot start the array's threads: {0}")]
    Threads(#[from] io::Error),
}

/// Runs a test array until the process ends. Killing it at any moment is safe.
///
/// It blocks, and brings its own tokio runtime.
pub fn serve(config: ServerConfig) -> Result<Infallible, ServerError> {
    let _server = Server::start(config)?;
    loop {
        std::thread::park();
    }
}

/// A test array on threads of its own. Dropping it cuts every connection, as a crash would.
pub struct Server {
    address: SocketAddr,
    _runtime: Runtime,
}

/// What connections share.
struct Array {
    store: Arc<Store>,
    landing: Landing,
    reads: Throttle,
    writes: Throttle,
    credentials: Option<Credentials>,
    started: Instant,
}

impl Server {
    /// Returns once it listens.
    pub fn start(config: ServerConfig) -> Result<Self, ServerError> {
        let ServerConfig { listen, dir, iops, operation_bytes, latency, write_early, credentials } =
            config;
        if iops == 0 {
            return Err(ServerError::NoBudget);
        }
        let store = Arc::new(Store::open(dir)?);
        let threads = std::thread::available_parallelism().map_or(2, |n| n.get().min(8));
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads)
            .max_blocking_threads(128)
            .thread_name("array")
            .enable_all()
            .build()?;
        let (address, listener) = runtime
            .block_on(async { listener::bind(listen) })
            .map_err(|source| ServerError::Listen { address: listen, source })?;

        let landing = Landing::start(threads, latency, write_early, runtime.handle())?;
        let throttle = || Throttle::start(iops, operation_bytes, latency, landing.clone());
        let (reads, writes) = (throttle()?, throttle()?);
        let array = Array { store, landing, reads, writes, credentials, started: Instant::now() };
        runtime.spawn(listener::accept(listener, Arc::new(array)));
        tracing::info!(%address, iops, ?latency, "the test array is serving");
        Ok(Self { address, _runtime: runtime })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}
