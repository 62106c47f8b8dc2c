//! The settings that trade one good thing for another. None affects safety.

use std::time::Duration;

use documented::{Documented, DocumentedFields};
use serde::{Deserialize, Serialize};

use crate::units::{deserialize_size, time};

/// Settings that trade one good thing for another. None affects safety, and hosts may differ in them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Documented, DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// Members of a write set beyond `copies`, which take late records without a change in etcd. If this is
    /// lowered, a disk sheds a standby when it next changes a mirror.
    pub standbys: usize,
    /// How late a record must be, at the least, before it is sent to a standby.
    #[serde(with = "time")]
    pub hedge_after: Duration,
    /// How many hosts this one chooses its mirrors from.
    pub partners: usize,
    /// How much log a disk writes before it changes a mirror.
    #[serde(deserialize_with = "deserialize_size")]
    pub rotate_bytes: u64,
    /// How long dirty data waits for overwrites before a sweep begins.
    #[serde(with = "time")]
    pub hold: Duration,
    /// The most that this host sends each second for repair, and the most that it takes in.
    #[serde(deserialize_with = "deserialize_size")]
    pub repair_bytes_per_second: u64,
    /// How much of its flash this host verifies each second. 0 turns the scrub off.
    #[serde(deserialize_with = "deserialize_size")]
    pub scrub_bytes_per_second: u64,
    /// How much of a disk's large writes may be on its way to flash, and so ahead of a small write.
    #[serde(deserialize_with = "deserialize_size")]
    pub large_write_window_bytes: u64,
    /// The RAM that indexes may use before writers are slowed.
    /// With 0, that is 4G for each TiB of flash, up to a quarter of the machine's RAM, and at least 12G.
    #[serde(deserialize_with = "deserialize_size")]
    pub index_budget_bytes: u64,
    /// How long a takeover waits before it asks for each batch of summaries. Each later step of a
    /// load, and each page of a migration's index, waits for a 64th of it. Only tests set this, so
    /// that their small indexes take as long as real ones.
    // Off by default. It lets a test's faults and requests arrive while an index loads, which
    // otherwise takes microseconds in the simulator. What the pause alone adds to the bugs found
    // was not measured. It is off because it only delays a takeover. Set it in tests, and never in
    // production. See journal/lazy-index.md.
    #[serde(with = "time")]
    pub index_load_pause: Duration,
    /// The most that destage writes in one operation, from 64K to 1M. Raise it as far as the array takes such
    /// writes at its full rate of operations: `tandem sizing --array-bandwidth` advises a size. Thin volumes
    /// then allocate more.
    #[serde(deserialize_with = "deserialize_size")]
    pub array_operation_bytes: u64,
    /// The most dirty data that this host appends to its logs again each second, where that saves array
    /// operations. It costs flash wear. 0 turns it off, and anything else counts as at least 1M.
    #[serde(deserialize_with = "deserialize_size")]
    pub relog_bytes_per_second: u64,
    /// Data is not logged again if it would then be on flash alone for longer than this.
    #[serde(with = "time")]
    pub relog_age_limit: Duration,
    /// Whether destage may read a gap from the array, when that saves a write and writes are scarce.
    pub bridge_from_array: bool,
    /// Whether a read that misses also caches what follows it, up to a multiple of 64 KiB. Turn it off if
    /// the array is short of bandwidth rather than of operations.
    pub fetch_ahead: bool,
    /// How many shards a host has. With 0, it has one for every three of its `cores` but the first, and
    /// at least one.
    pub shards: usize,
    /// How long an array command may take before its connection is replaced. The deadline doubles
    /// each time that it is missed, so an array that is slower than this still makes progress. On Ceph
    /// it applies only to a login, and other commands may take 16 minutes.
    #[serde(with = "time")]
    pub array_deadline: Duration,
    /// How long data on a volume may wait for the stamp that would show a roll-back past it. A stamp
    /// costs two writes and two reads. A miss checks the stamp if that was last done over a tenth of this ago,
    /// and over a second ago.
    #[serde(with = "time")]
    pub stamp_interval: Duration,
    /// Flash is named as a cause of slowness when even its quickest write takes this long.
    #[serde(with = "time")]
    pub slow_flash: Duration,
    /// A link is named when even its quickest round trip takes this long, without the mirror's own time.
    #[serde(with = "time")]
    pub slow_link: Duration,
    /// The array is named when its answers take this long on average.
    #[serde(with = "time")]
    pub slow_array: Duration,
    /// Whether the metrics give each disk's requests, bytes and latency. That is 51 series a disk, so turn it
    /// off if a dense host's scrapes are too large.
    pub disk_traffic_metrics: bool,
    /// The longest that a disk which is being slowed waits between two writes. It is no setting: only a
    /// simulation that divides all rates changes it.
    #[serde(skip)]
    pub longest_pause: Duration,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            standbys: 1,
            hedge_after: Duration::from_micros(500),
            partners: 24,
            rotate_bytes: 2 << 30,
            hold: Duration::from_secs(1),
            repair_bytes_per_second: 1_000_000_000,
            scrub_bytes_per_second: 16 << 20,
            large_write_window_bytes: 256 << 10,
            index_budget_bytes: 0,
            index_load_pause: Duration::ZERO,
            array_operation_bytes: 64 << 10,
            relog_bytes_per_second: 200_000_000,
            relog_age_limit: Duration::from_secs(7 * 86_400),
            bridge_from_array: true,
            fetch_ahead: true,
            shards: 0,
            array_deadline: Duration::from_secs(15),
            stamp_interval: Duration::from_secs(10),
            slow_flash: Duration::from_millis(1),
            slow_link: Duration::from_millis(2),
            slow_array: Duration::from_millis(20),
            disk_traffic_metrics: true,
            // So that no second passes without progress.
            longest_pause: Duration::from_millis(400),
        }
    }
}
