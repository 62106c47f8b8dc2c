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
    /// The drives in its config. There is at least one, and they differ only in their paths.
    pub flash: Vec<FlashSettings>,
    /// If so, no drive is opened, and the host runs without flash.
    pub is_flash_retired: bool,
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
    /// The same for its link threads.
    pub link_cores: Vec<Option<usize>>,
    /// Whether there is a core to spare for a thread that only moves bulk bytes between hosts.
    pub has_bulk_thread: bool,
}

/// One of a host's drives.
#[derive(Clone, Debug)]
pub struct FlashSettings {
    /// A file or a block device.
    pub path: PathBuf,
    /// How much to use when formatting. `None` takes all of an existing file or device.
    /// Flash that is already formatted keeps its size.
    pub size_bytes: Option<u64>,
    /// The smallest write that leaves its neighbours alone: 512 or 4096, the same on every host.
    pub sector_bytes: u64,
    /// Whether it may be a file in memory, which a power cut empties.
    pub may_be_in_memory: bool,
    /// The least time that any operation takes, to make a file in memory behave like flash.
    pub latency: Duration,
    /// Makes a file in memory play a drive. Otherwise such a file is mapped.
    pub stand_in: Option<StandIn>,
}

/// A kernel thread that plays a drive, so that benchmarks run the code that real drives use.
///
/// The thread polls every io_uring of the host, and copies to and from a file in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StandIn {
    /// The core that the thread has to itself, if any.
    pub core: Option<u32>,
}

impl StandIn {
    /// The least time that a read takes. A drive writes to its RAM, but reads from its NAND.
    pub const READ_LATENCY: Duration = Duration::from_micros(80);
}

/// How the event loop waits. Waking a sleeping core takes tens of microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Polling {
    /// Never sleep, and so use a whole core for each shard, each link thread and the bulk thread.
    // Not the default. It shortens small writes' p99 under `mixed` by about a tenth: 408 and 312 µs
    // against 440 and 359 (journal/mixed-traffic.md). It is off because it burns all its cores on an idle
    // host too, and because on shared cores it fell over a second behind at the peak
    // (journal/event-loop.md). Choose it where nothing else needs the cores.
    Always,
    /// Sleep whenever there is nothing to do, unless a timer is only microseconds away.
    // Not the default. It saves processor time: 1.0 cores against 2.0 on `peak`, in an early build.
    // It is off because p99 then rose from 300 to 906 µs (journal/write-path.md). Choose it where
    // cores matter more than latency. `Adaptive` already gives way on a contended core, and left
    // its neighbours 4.8 core-seconds against this mode's 5.1 (journal/event-loop.md).
    Never,
    /// Poll while guests are active and nothing else wants the core.
    #[default]
    Adaptive,
}
