//! What a host reports of itself and of its disks.

use serde::{Deserialize, Serialize};
use tandem_log::{DiskId, Epoch, HostId};
use utoipa::ToSchema;

use crate::destage::drain_rate::share_array;
use crate::destage::outlook::{Outlook, forecast_filling};
use crate::{FlashState, Policy, Slowdown, Timings};

/// What a host can tell whoever is about to fail another over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Witness {
    /// Whether the other host answered a ping that was sent after the question came.
    pub hears_host: bool,
    /// Whether this one has given its disks up: see [`HostReport::is_isolated`].
    #[serde(default)]
    pub is_isolated: bool,
    /// Whether this one can take disks.
    pub ready: bool,
    /// What its flash can take before writers are slowed. Flash that does not work has no room.
    pub room_bytes: u64,
    /// The disks that it owns or is taking over, with the size of each one's log.
    pub owned: Vec<LogSize>,
    /// The disks that it has records of, with the flash that those take.
    pub held: Vec<LogSize>,
    /// For how many seconds it has seen each host without a lease in etcd.
    #[serde(default)]
    pub lapsed_seconds: std::collections::BTreeMap<HostId, u64>,
}

/// How much there is of a disk's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[allow(missing_docs)]
pub struct LogSize {
    pub disk: DiskId,
    pub bytes: u64,
}

impl Witness {
    pub(super) fn merge(mut self, other: Self) -> Self {
        self.hears_host |= other.hears_host;
        self.ready &= other.ready;
        self.is_isolated |= other.is_isolated;
        self.owned.extend(other.owned);
        self.held.extend(other.held);
        self
    }
}

/// A host's view of itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HostReport {
    /// Whether it has read its flash and learned its disks from the registry.
    pub ready: bool,
    /// Whether it reaches neither the array nor any other host, so that its guests can write nothing.
    #[serde(default)]
    pub is_isolated: bool,
    /// Whether its flash has stopped counting as a copy.
    pub flash_failing: bool,
    /// How far it trusts its flash, and why.
    pub flash_state: FlashState,
    /// The size of its flash.
    pub flash_bytes: u64,
    /// The drives that this run has opened. The driver knows the rest, and reports all of them.
    #[serde(skip)]
    pub drives: Vec<crate::DriveReport>,
    /// Flash that holds records still needed, its own and other hosts'.
    pub held_bytes: u64,
    /// Flash that holds clean data.
    pub cached_bytes: u64,
    /// RAM in the indexes of its disks.
    pub index_bytes: u64,
    /// The soonest that writers will be slowed, at the recent rate. `None` if the flash is not filling.
    pub seconds_to_full: Option<f64>,
    /// The latest that they will be. `None` if the flash may level off.
    #[serde(default)]
    pub seconds_to_full_at_most: Option<f64>,
    /// When all its disks would be clean if writes stopped. `None` if that can't be known yet.
    pub seconds_to_drain: Option<f64>,
    /// How often in a day it would write all of its flash, at the rate of the last ten minutes.
    #[serde(default)]
    pub drive_writes_per_day: Option<f64>,
    /// How many destage requests it keeps in flight.
    pub array_window: u32,
    /// Totals since it started.
    pub counters: Counters,
    /// The disks that it owns or is taking over.
    pub disks: Vec<DiskReport>,
}

impl HostReport {
    /// Works out how long its disks would take to drain together, and to fill the flash. Until then each
    /// disk's time to drain is for its present share of the array, and the times to full are trends. Call it
    /// once, on the report of all shards. It takes some milliseconds if the flash is filling.
    pub fn forecast(&mut self) {
        forecast_filling(self);
        share_array(self.disks.iter_mut().filter_map(|disk| disk.figures.as_mut()));
        let mut drains = self.disks.iter().map(|disk| disk.figures.as_ref()?.seconds_to_drain);
        self.seconds_to_drain = drains.try_fold(0.0, |all, one| Some(one?.max(all)));
    }

    /// The figures of the flash as a whole are the same in every shard's report.
    pub(super) fn merge(mut self, other: Self) -> Self {
        self.ready &= other.ready;
        self.is_isolated |= other.is_isolated;
        self.cached_bytes += other.cached_bytes;
        self.index_bytes += other.index_bytes;
        self.array_window += other.array_window;
        self.counters.add(other.counters);
        self.disks.extend(other.disks);
        self.disks.sort_by_key(|report| report.disk);
        self
    }
}

/// Totals since a host started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Counters {
    /// Takeovers completed.
    pub takeovers: u64,
    /// Disks received by migration.
    pub handovers: u64,
    /// Times that late records were sent to a standby.
    pub hedges: u64,
    /// Writes that went straight to the array.
    pub write_throughs: u64,
    /// Bytes appended to array journals.
    pub journal_bytes: u64,
    /// Bytes copied to restore protection.
    pub repaired_bytes: u64,
    /// Times that a segment was found damaged.
    pub damaged_segments: u64,
    /// Array commands that met a sector that cannot be read or written.
    pub array_medium_errors: u64,
    /// Array commands that were turned down for another reason, such as a full thin pool.
    pub array_rejections: u64,
    /// Array commands that missed their deadline.
    pub array_timeouts: u64,
    /// Attempts to connect to a volume and fence it.
    pub array_logins: u64,
    /// Records from peers that were dropped because they did not pass their checks.
    pub rejected_records: u64,
    /// Bytes of records written to flash: its own, other hosts', and cached reads.
    #[serde(default)]
    pub flash_written_bytes: u64,
    /// Bytes that its disks have appended to their logs again, to spare the array.
    #[serde(default)]
    pub relogged_bytes: u64,
    /// Requests for a checkpoint that it has refused, so that a backup was missed.
    #[serde(default)]
    pub refused_checkpoints: u64,
}

impl Counters {
    fn add(&mut self, other: Self) {
        // No `..`, so that a new counter cannot be left out.
        let Self {
            takeovers,
            handovers,
            hedges,
            write_throughs,
            journal_bytes,
            repaired_bytes,
            damaged_segments,
            array_medium_errors,
            array_rejections,
            array_timeouts,
            array_logins,
            rejected_records,
            flash_written_bytes,
            relogged_bytes,
            refused_checkpoints,
        } = other;
        self.takeovers += takeovers;
        self.handovers += handovers;
        self.hedges += hedges;
        self.write_throughs += write_throughs;
        self.journal_bytes += journal_bytes;
        self.repaired_bytes += repaired_bytes;
        self.damaged_segments += damaged_segments;
        self.array_medium_errors += array_medium_errors;
        self.array_rejections += array_rejections;
        self.array_timeouts += array_timeouts;
        self.array_logins += array_logins;
        self.rejected_records += rejected_records;
        self.flash_written_bytes += flash_written_bytes;
        self.relogged_bytes += relogged_bytes;
        self.refused_checkpoints += refused_checkpoints;
    }
}

/// What a disk is doing.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, strum::VariantNames,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum DiskState {
    /// A takeover is under way.
    Recovering,
    /// A takeover cannot go on, or some data cannot be had, until some host answers.
    Waiting,
    /// Acknowledged data is gone, and the operator must accept that.
    Lost,
    /// Writes are acknowledged from flash.
    WriteBack,
    /// The same, but slowed for want of space.
    Throttled,
    /// Writes are acknowledged from the array.
    WriteThrough,
    /// Held for a host that is silent.
    Caretaker,
    /// The registry or the volume has gone back in time. Guests wait for the operator.
    Stopped,
}

/// A disk as its owner or taker sees it. A figure that can't be known now is `None`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiskReport {
    /// The disk.
    pub disk: DiskId,
    /// Its name.
    pub name: String,
    /// Its size.
    pub size_bytes: u64,
    /// When its operator wants writes acknowledged. `state` says when they are.
    pub policy: Policy,
    /// The epoch of this claim. Of two reports on one disk, the higher epoch is right.
    pub epoch: Epoch,
    /// What it is doing.
    pub state: DiskState,
    /// Whether it has no attachment, so that this host only drains it.
    #[serde(default)]
    pub detached: bool,
    /// Whether its checkpoint has broken, and has yet to be released.
    #[serde(default)]
    pub checkpoint_broken: bool,
    /// Why, and what the operator can do, when that needs saying.
    pub detail: Option<String>,
    /// Whom it is waiting for.
    pub waiting_for: Vec<HostId>,
    /// The owner, then the mirrors in use, then the other holders.
    pub holders: Vec<HostId>,
    /// The owner's figures; `None` during a takeover.
    pub figures: Option<DiskFigures>,
    /// What makes it slow, the weightiest first.
    #[serde(default)]
    pub slow: Vec<Slowdown>,
}

/// An owner's figures. Counts run from when it took over.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiskFigures {
    /// Live data that is not yet in place on the array, without trims and write-zeroes. Zero only when the
    /// log is empty, and `None` while the index loads.
    pub dirty_bytes: Option<u64>,
    /// The space that has been trimmed or zeroed, and not yet on the array. It takes next to no flash.
    #[serde(default)]
    pub dirty_zero_bytes: Option<u64>,
    /// How long ago the oldest data in its log was written. What its owner took over counts from then.
    #[serde(default)]
    pub dirty_age_seconds: Option<f64>,
    /// The log above the watermark, overwritten records and headers included.
    pub log_bytes: u64,
    /// The part of that log with too few copies on hosts that answer and are in service.
    pub underprotected_bytes: u64,
    /// Whether the write set, as the registry has it, is made of such hosts, and no other holder
    /// has begun to fall silent.
    pub write_set_sound: bool,
    /// The array refuses to write the volume's stamp or counter, so a roll-back might not be noticed.
    #[serde(default)]
    pub stamps_refused: bool,
    /// Writes, trims and write-zeroes acknowledged.
    pub guest_writes: u64,
    /// Write requests sent to the array.
    pub array_writes: u64,
    /// The same, counted as the array charges: one for each started `array_operation_bytes`.
    pub array_write_ops: u64,
    /// Reads answered without the array.
    pub read_hits: u64,
    /// Reads that needed the array.
    pub read_misses: u64,
    /// The soonest that its writes will be slowed, at the recent rate. `None` if space is not running out.
    pub seconds_to_full: Option<f64>,
    /// The latest that they will be. `None` if they may never be.
    #[serde(default)]
    pub seconds_to_full_at_most: Option<f64>,
    /// When it would be clean if writes stopped. `None` if that can't be known yet.
    pub seconds_to_drain: Option<f64>,
    /// About how many array writes a drain would take.
    #[serde(default)]
    pub writes_to_drain: u64,
    /// What `seconds_to_full` is worked out from.
    #[serde(default)]
    pub outlook: Outlook,
    /// How long flash, its mirrors and the array have lately taken.
    #[serde(default)]
    pub timings: Timings,
}
