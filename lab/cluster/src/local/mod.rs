//! `tandem-lab local`: etcd, the test array and some hosts on one machine, each its own process.
//!
//! ```text
//! DIR/tandem.toml     the config, which may be edited between starts
//! DIR/cluster.json    each process's id, address, namespace and flash
//! DIR/local.json      the flags that `up` was given, and the cluster's block of addresses
//! DIR/flash/ array/ etcd/ certs/ logs/ sockets/
//! ```

mod config;
mod dir;
mod launch;
mod lifecycle;
mod namespaces;
mod network;
mod readiness;
mod service;
mod shape;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;

use self::dir::ClusterDir;
use self::service::Service;
pub use self::shape::FlashIo;
use self::shape::Shape;
use crate::roster::Roster;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(300);

/// The arguments of `tandem-lab local`.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Start etcd, the array and the hosts, or bring back the cluster that was in DIR
    Up {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        shape: Box<Shape>,
    },
    /// Start a dead process again, on whatever files it finds
    Start {
        #[command(flatten)]
        place: Place,
        /// etcd, array, or a host such as h1
        name: Service,
    },
    /// Stop every process and remove the namespaces. The files stay
    Down {
        #[command(flatten)]
        place: Place,
    },
}

#[derive(clap::Args)]
struct Place {
    /// The directory that holds all of the cluster's files
    #[arg(long)]
    dir: PathBuf,
}

/// What a command did.
#[derive(Serialize)]
pub struct Report {
    /// The same for people.
    #[serde(skip)]
    pub summary: String,
    /// The cluster's config file.
    pub config: PathBuf,
    /// What `cluster.json` now holds.
    #[serde(flatten)]
    pub roster: Roster,
}

/// Runs `tandem-lab local`. The array is this executable, and hosts are [`crate::binaries::tandem`].
pub fn run(args: Args, timeout: Option<Duration>) -> Result<Report> {
    let deadline = Deadline::after(timeout.unwrap_or(DEFAULT_TIMEOUT));
    let (Verb::Up { place, .. } | Verb::Start { place, .. } | Verb::Down { place }) = &args.verb;
    let dir = ClusterDir::new(&place.dir)?;
    let summary = match args.verb {
        Verb::Up { shape, .. } => lifecycle::up(&dir, *shape, deadline)?,
        Verb::Start { name, .. } => lifecycle::start(&dir, name, deadline)?,
        Verb::Down { .. } => lifecycle::down(&dir, deadline)?,
    };
    Ok(Report { summary, config: dir.config(), roster: dir.roster()? })
}

/// When a command gives up.
#[derive(Clone, Copy)]
struct Deadline {
    since: Instant,
    limit: Duration,
}

impl Deadline {
    fn after(limit: Duration) -> Self {
        Self { since: Instant::now(), limit }
    }

    /// This deadline, or one `limit` from now if that is sooner.
    fn within(self, limit: Duration) -> Self {
        Self::after(limit.min(self.limit.saturating_sub(self.since.elapsed())))
    }

    /// Returns whether `condition` came to hold in time.
    fn wait(self, mut condition: impl FnMut() -> bool) -> bool {
        while !condition() {
            if self.since.elapsed() >= self.limit {
                return false;
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        true
    }
}
