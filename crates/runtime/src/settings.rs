//! What a daemon is started with.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tandem_log::HostId;
use tandem_protocol::Tuning;
use tandem_tls::Credentials;

/// Everything that the data path needs to know.
#[derive(Clone, Debug)]
pub struct Settings {
    /// This host.
    pub name: HostId,
    /// Where peers reach it. Its own connections to them come from the same IP address.
    pub listen: SocketAddr,
    /// Its flash.
    pub flash: FlashSettings,
    /// Where its disks' sockets are made.
    pub socket_dir: PathBuf,
    /// A directory that outlasts a reboot. No data depends on it.
    pub state_dir: Option<PathBuf>,
    /// Its certificate, or `None` to talk to peers and the array without TLS.
    pub credentials: Option<Credentials>,
    /// The protocol's settings.
    pub tuning: Tuning,
    /// How it waits for work.
    pub polling: Polling,
    /// Its data threads: for each, the core that it is pinned to, if any. There is at least one.
    pub shard_cores: Vec<Option<usize>>,
    /// Whether there is a core to spare for a thread that only moves bulk bytes between hosts.
    pub has_bulk_thread: bool,
}

/// A host's flash.
#[derive(Clone, Debug)]
pub struct FlashSettings {
    /// A file or a block device.
    pub path: PathBuf,
    /// How much to use when formatting. `None` takes all of an existing file or device.
    /// Flash that is already formatted keeps its size.
    pub size_bytes: Option<u64>,
    /// The smallest write that leaves its neighbours alone: 512 or 4096, the same on every host.
    pub sector_bytes: u64,
    /// The least time that any operation takes, to make a file in memory behave like flash.
    pub latency: Duration,
}

/// How the event loop waits. Waking a sleeping core takes tens of microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Polling {
    /// Never sleep, and so use a whole core.
    Always,
    /// Sleep whenever there is nothing to do, unless a timer is only microseconds away.
    Never,
    /// Poll while guests are active and nothing else wants the core.
    #[default]
    Adaptive,
}
