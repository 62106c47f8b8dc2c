//! What an operator can ask of a host, and what it reports.

use serde::{Deserialize, Serialize};
use tandem_log::{DiskId, Epoch, HostId};
use utoipa::ToSchema;

use crate::destage::drain_rate::share_array;
use crate::destage::outlook::{Outlook, forecast_filling};
use crate::recovery::HostLedger;
use crate::{
    Breakage, Caller, Change, Doubt, Era, FlashState, Generation, JobName, Policy, Slowdown, Stamp,
    Timings,
};

/// Chosen by the driver, and unique among its unanswered commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CommandId(pub u64);

/// Every command can be repeated safely.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Command {
    /// Attach a disk to this host. Done when it is exported and served. `force` ends the present
    /// attachment, on any host, unless a force has just made it here. `accept_loss` opens it with whatever records can be found, and keeps an
    /// attachment that is here.
    Attach { disk: DiskId, force: bool, accept_loss: bool },
    /// The same, but if the volume has gone back in time, first give up all that it lacks, and end
    /// the present attachment.
    AttachRestored { disk: DiskId, force: bool },
    /// Attach a disk to this host if it is attached to `from`. Done when it is exported and served.
    TakeFrom { disk: DiskId, from: HostId },
    /// Record the intent to move a disk to this host. Done when it is exported and the owner has
    /// begun to send its index, or at once if the disk is already attached here.
    PrepareMigration(DiskId),
    /// For the destination: take ownership now. Succeeds if the disk is already attached here.
    FinishMigration(DiskId),
    /// For the destination or, if that is down, any host: forget the intent.
    AbortMigration(DiskId),
    /// For the owner: done when all that was written before is in place on the array.
    Drain(DiskId),
    /// End the attachment. Only `force` does so under a client, or at a host that does not have it. The
    /// disk then drains by itself. Done when it has, which only the host that drains it waits for.
    Detach { disk: DiskId, force: bool },
    /// The same, but done as soon as no host can serve the attachment's guest.
    EndAttachment { disk: DiskId, force: bool },
    /// For the owner: make a checkpoint unless one is held, and keep it for this long at least.
    /// Done when it is exported here and, with `to_array`, when the volume is exactly its image.
    /// With `begun_by`, it is refused if anybody else has begun the job's checkpoint. With `since`, its export
    /// tells what has been written since that job's.
    Checkpoint {
        disk: DiskId,
        keep_for_seconds: u64,
        to_array: bool,
        job: JobName,
        since: Option<JobName>,
        begun_by: Option<Caller>,
    },
    /// For the owner: make a checkpoint at the instant when `caller` has asked this host that of so many `disks`.
    /// If the others do not come, it is refused as one that was overtaken.
    CheckpointTogether {
        disk: DiskId,
        keep_for_seconds: u64,
        job: JobName,
        since: Option<JobName>,
        caller: Caller,
        disks: usize,
    },
    /// For the owner: let the checkpoint go. It is refused if that had broken, and is gone all the same.
    /// Only a checkpoint that release 0.3.0 made without a name is released without one.
    ReleaseCheckpoint(DiskId, Option<JobName>),
    /// For the owner or, if the disk needs none, any host. Done when the entry has the change and,
    /// if the disk is attached here, it is served again. If it has the name that it was
    /// [announced](Change::announce_in) by, it gives way to a later command of its kind.
    Change(DiskId, Box<Change>, Option<crate::Revision>),
    /// An attach, a take, a detach or a step of a migration, whose caller found this count in the entry. It
    /// moves nothing once another command has been counted, since that may have come after the caller gave up.
    AsOf(crate::Decisions, Box<Command>),
    /// The disk has been removed: take its tombstone into the ledger, if that has the disk.
    NoteRemoval(DiskId),
    /// For any host: done when its ledger has the disk's present entry, and it has finished all writes if that
    /// says that the disk is read-only.
    Record(DiskId),
    /// Changes nothing. Answers [`Outcome::Exported`] if a forced attach would only repeat the force that gave
    /// this host its attachment.
    RecentForce(DiskId),
    /// Done when each peer has answered or is overdue, which takes two heartbeats at most. A report
    /// that follows does not vouch for a peer that fell silent a moment ago.
    ProbeReplicas,
    /// Say whether this peer still answers, and how much of each disk's log is on this host's flash.
    Witness(HostId),
    /// Describe this host, and the disks that it owns or is taking over. Waits for nothing.
    Report,
    /// Return the newest entry that this host knows of each disk, and from now on act on no
    /// further entry from before the era `freeze`, so that the answer stays true. The answer comes
    /// once the ledger has recorded that era and the `doubts`, or has failed to.
    ReadLedger { freeze: Era, doubts: Vec<(DiskId, Doubt)> },
    /// Close every epoch that this host owns, so that its next start waits for nobody. Requests
    /// from guests wait from now on. The driver exits when this is done, or tires of waiting.
    Shutdown,
    /// Before a shutdown: wait while this host is in the write set of an owner that does not answer.
    AwaitTakeovers,
    /// The takeovers that now wait for this host may believe the flash of the members that now answer.
    Excuse(HostId),
    /// For the host that has the attachment or the intent. It waits until the second format is committed.
    Resumption(DiskId, Resumption),
    /// The [move of a group](crate::Entry::move_with_group) has given this host the attachment
    /// `generation`. Done when it is exported and served.
    Serve { disk: DiskId, generation: Generation, was_forced: bool },
    /// Take one of this host's drives out of use. Done when nothing depends on it. With `force`, one
    /// that does not work is given up at once, and a takeover may then report its records as lost.
    RemoveDrive { drive: tandem_log::DriveId, force: bool },
}

/// A step in deciding which guest may resume with a disk on this host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Resumption {
    /// libvirt has started the QEMU that has the disk, for the run `ticket`. A guest that boots gets
    /// the disk's ticket at once. One that resumes is refused unless `last` shows that it may.
    Start { ticket: crate::Ticket, last: crate::LastRun },
    /// Every disk of a guest has admitted it, so its saved memory is used up. A migration's ticket
    /// waits for the handover.
    Confirm(crate::Ticket),
    /// For any host: the run with this ticket has ended, and no memory that it leaves matches the disk.
    End(crate::Ticket),
    /// The guest was running here when it was saved, so any copy that libvirt has sent elsewhere is stale.
    Saved,
    /// For any host: the run with this ticket has left memory that may be restored anywhere.
    Restorable(crate::Ticket),
    /// libvirt has ended the guest here after sending it away, so its destination may have the disk.
    Left,
    /// The libvirt hook will check the incoming guest, so the front end need not refuse it.
    AdmitIncoming,
    /// The operator says that the next guest may resume, provided that the attachment is `from`.
    Vouch { from: Option<Generation> },
    /// For any host: these hosts were forced out, and have no old QEMU now.
    OldGuestsGone(Vec<HostId>),
    /// The guest with this ticket, which runs in `qemu`, is about to hot-plug the disk.
    Plug { ticket: crate::Ticket, qemu: crate::QemuId },
}

impl Command {
    /// The disk that it is about, or `None` if it is about the whole host.
    pub fn disk(&self) -> Option<DiskId> {
        match self {
            Self::Attach { disk, .. }
            | Self::AttachRestored { disk, .. }
            | Self::TakeFrom { disk, .. }
            | Self::Serve { disk, .. }
            | Self::PrepareMigration(disk)
            | Self::FinishMigration(disk)
            | Self::AbortMigration(disk)
            | Self::Drain(disk)
            | Self::NoteRemoval(disk)
            | Self::Record(disk)
            | Self::RecentForce(disk)
            | Self::Resumption(disk, _)
            | Self::Checkpoint { disk, .. }
            | Self::CheckpointTogether { disk, .. }
            | Self::ReleaseCheckpoint(disk, _)
            | Self::Change(disk, ..)
            | Self::EndAttachment { disk, .. }
            | Self::Detach { disk, .. } => Some(*disk),
            Self::AsOf(_, command) => command.disk(),
            Self::ProbeReplicas
            | Self::Witness(_)
            | Self::Report
            | Self::ReadLedger { .. }
            | Self::AwaitTakeovers
            | Self::Excuse(_)
            | Self::RemoveDrive { .. }
            | Self::Shutdown => None,
        }
    }
}

/// The result of a command that was carried out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// It is done and durable.
    Done,
    /// The same, for an attach, a prepared migration or a checkpoint, whose addresses follow from this.
    Exported(Generation),
    /// The answer to [`Command::Witness`].
    Witness(Witness),
    /// The answer to [`Command::Report`].
    Report(HostReport),
    /// The answer to [`Command::ReadLedger`].
    Ledger(HostLedger),
}

impl Outcome {
    /// Puts together what two shards have answered to one command.
    pub fn merge(self, other: Self) -> Self {
        match (self, other) {
            (Self::Report(one), Self::Report(other)) => Self::Report(one.merge(other)),
            (Self::Witness(one), Self::Witness(other)) => Self::Witness(one.merge(other)),
            (Self::Ledger(one), Self::Ledger(other)) => Self::Ledger(one.merge(other)),
            (one, other) => {
                assert_eq!(one, other, "shards answer one command in one way");
                one
            }
        }
    }
}

/// Why a command was not carried out.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    thiserror::Error,
    strum::IntoStaticStr,
    strum::VariantNames,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Refusal {
    /// The disk does not exist.
    #[error("there is no such disk")]
    NoSuchDisk,
    /// Another host has it.
    #[error("the disk is attached to {0}: migrate it, or pass --force if {0} is dead or cut off")]
    AttachedElsewhere(HostId),
    /// No host has it.
    #[error("the disk is not attached: attach it first")]
    NotAttached,
    /// It is on its way to another host.
    #[error("the disk is migrating to {0}: finish or abort that first")]
    Migrating(HostId),
    /// It is not on its way here.
    #[error("no migration to this host is prepared: run `disk migrate --to` first")]
    NotMigrating,
    /// Another host owns it, or none does yet. Look at the entry and ask again.
    #[error("this host does not own the disk")]
    NotOwner,
    /// A guest or a tool is using it.
    #[error(
        "the disk has {0} open connection(s), on which every read and write would fail from then on: stop its guest, or pass --force"
    )]
    ClientsConnected(usize),
    /// Only the attached host can tell whether a guest is using it.
    #[error(
        "the disk is attached to {0}, and only that host can tell whether a guest is using it: bring {0} back, or pass --force if its guests are gone"
    )]
    ClientsUnknown(HostId),
    /// An attach has cancelled the detach.
    #[error(
        "the disk has been attached again, which cancels this detach, so its volume is not an image: run `tandem disk show` to see which host has it"
    )]
    AttachedAgain,
    /// It would change the volume, which must stay as it is.
    #[error(
        "the disk has a checkpoint: run `tandem disk checkpoint` with its --job and --release first"
    )]
    CheckpointHeld,
    /// A checkpoint would break at once.
    #[error("no checkpoint can be kept now, because {0}: try again when that has changed")]
    NoCheckpoint(Breakage),
    /// The last checkpoint has broken, and has yet to be released.
    #[error(
        "the disk's checkpoint broke, because {0}: run `tandem disk checkpoint` with its --job and --release, and then make another"
    )]
    CheckpointBroken(Breakage),
    /// The checkpoint had broken before it was released.
    #[error(
        "the checkpoint is released, but it had broken, because {0}: discard any snapshot of the volume that was taken for it, and make another"
    )]
    ReleasedBroken(Breakage),
    /// Somebody released the checkpoint while this command waited.
    #[error("the checkpoint was released meanwhile: make another")]
    CheckpointReleased,
    /// The last checkpoint was made under another job's name, or under none.
    #[error(
        "the disk's last checkpoint is another job's, which gave {0}, and it has not been touched. Discard any snapshot that was taken without your own. If that job has died, release its checkpoint as it would have"
    )]
    CheckpointOfOtherJob(String),
    /// The job has a checkpoint that this command did not begin.
    #[error(
        "job {0} has a checkpoint already, which may be of an earlier run, and it has not been touched. If this run made it, add --existing. Otherwise release it once that run is over"
    )]
    CheckpointExists(String),
    /// The checkpoint was made with another earlier job, or with none.
    #[error(
        "the job's checkpoint was made with {0}, which cannot be changed: release it, and make another"
    )]
    OtherSince(String),
    /// A checkpoint's command gave no job's name.
    #[error(
        "a checkpoint needs its backup job's name: give --job NAME (`job` in the admin API) with every command of one run, and a new name for each run, as in --job nightly-$(date +%F-%H%M)"
    )]
    JobNeeded,
    /// A disk only grows.
    #[error("the disk has {0} bytes, and cannot shrink: copy its data to a smaller disk instead")]
    Shrink(u64),
    /// The new superblock would overlap the old.
    #[error("the disk cannot grow by so little: choose a size that is at least 2M larger")]
    TooLittleGrowth,
    /// Another command has changed the disk's volume, or decided where it is, since this one looked.
    #[error("another command changed the disk meanwhile: repeat this one")]
    ChangedMeanwhile,
    /// The array failed, or kept waiting, a request that the change needs.
    #[error("the disk is as it was, because {0}: mend that, and repeat the command")]
    NotChanged(String),
    /// Waiting will not bring the data back.
    #[error("acknowledged data is lost ({0}): attach with --accept-loss to open what is left")]
    DataLost(String),
    /// The registry's entry cannot be trusted.
    #[error("the disk is stopped, because {0}: run `tandem recover`")]
    Stopped(String),
    /// The volume is an older copy of itself.
    #[error(
        "the disk is stopped, because its volume has gone back in time: it has stamp {found}, and has had {known}. The dirty data is kept, and the disk goes on when the volume is put right. If it was restored on purpose, stop the guest, and run `tandem disk attach` with --accept-restore, which gives up every write since"
    )]
    #[allow(missing_docs)]
    VolumeRolledBack { found: Stamp, known: Stamp },
    /// Version 0.2 added it on a volume with no room past the disk.
    #[error(
        "the disk has no journal, which every disk now needs, and it has not been touched: detach it with the version that added it, run `tandem disk remove`, grow its volume by 64M, and add it again with --size {0}"
    )]
    NoJournal(u64),
    /// A recovery of the registry could not learn of the disk from this host.
    #[error(
        "this host's ledger is full, or its partners' are, so `tandem recover` might not find the disk: choose another host, or move disks away from this one"
    )]
    LedgerFull,
    /// The host has [as many disks as it may](crate::MOST_DISKS_ON_HOST).
    #[error(
        "this host has {0} disks, and takes no more: choose another host, or move disks away from this one"
    )]
    TooManyDisks(usize),
    /// The disk is new, and a recovery of the registry could not learn of it from any host.
    #[error(
        "neither this host nor any that it can reach can record the disk on its flash, so `tandem recover` would not know of this command: mend this host's flash or its network, or choose another host"
    )]
    NoLedger,
    /// Another host could not open the disk.
    #[error(
        "the array refuses to write the disk's superblock, without which no other host can serve it: give the volume's pool room, or repair its sectors, and repeat the command"
    )]
    SuperblockUnwritable,
    /// The guest that would resume does not have the disk's ticket.
    #[error(
        "this is not known to be the disk's present guest, and it could overwrite newer data: stop it or discard its saved memory. If it is, and nothing has written to the disk or its volume since a save, `tandem disk attach NAME --host HOST --resume` allows the restore: see \"A guest may not migrate or be restored\" in the runbook"
    )]
    NotPresentGuest,
    /// The disk has never had a ticket, and the guest does not have its count of forces.
    #[error(
        "the disk has been taken by force, and this guest is not known to have booted since (its definition lacks {0}={1}): stop it or discard its saved memory. If it is the disk's present guest, see \"A guest may not migrate or be restored\" in the runbook"
    )]
    ForcedSinceBoot(String, u32),
    /// No other drive could record that this one has left.
    #[error(
        "no other drive of this host works: add one first, or if this one does not work either, replace them and restart the daemon"
    )]
    LastDrive,
}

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
    /// The disks that it leaves alone for now, because its daemon has crashed on them.
    #[serde(default)]
    pub held_back: Vec<DiskId>,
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
    fn merge(mut self, other: Self) -> Self {
        self.hears_host |= other.hears_host;
        self.ready &= other.ready;
        self.is_isolated |= other.is_isolated;
        self.owned.extend(other.owned);
        self.held.extend(other.held);
        self.held_back.extend(other.held_back);
        self
    }
}

/// A host's view of itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HostReport {
    /// Whether it has learned its disks from the registry.
    pub ready: bool,
    /// Whether it is still reading the drives that it started with. If it is ready, it serves without them.
    #[serde(default)]
    pub is_reading_flash: bool,
    /// Whether it reaches neither the array nor any other host, so that its guests can write nothing.
    #[serde(default)]
    pub is_isolated: bool,
    /// Whether its flash has stopped counting as a copy.
    pub flash_failing: bool,
    /// Whether its ledger has so little room left that it stands by for no further disk.
    #[serde(default)]
    pub is_ledger_full: bool,
    /// How far it trusts its flash, and why.
    pub flash_state: FlashState,
    /// The size of its flash.
    pub flash_bytes: u64,
    /// The drives that this run has opened. The driver knows the rest, and reports all of them.
    #[serde(skip)]
    pub drives: Vec<crate::DriveReport>,
    /// Its roster, with the frames that each drive has had.
    #[serde(skip)]
    pub roster: crate::Roster,
    /// Flash that holds records still needed, its own and other hosts'.
    pub held_bytes: u64,
    /// Flash that holds clean data.
    pub cached_bytes: u64,
    /// RAM in the indexes of its disks.
    pub index_bytes: u64,
    /// The soonest that writers will be slowed, at the recent rate. `None` if the flash is not filling.
    pub seconds_to_full: Option<f64>,
    /// The trend that [`Self::forecast`] uses instead while the registry is away.
    #[serde(skip)]
    pub seconds_to_full_without_freeing: Option<f64>,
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
    /// Unless the host `has_registry`, it can free no flash.
    pub fn forecast(&mut self, has_registry: bool) {
        forecast_filling(self, has_registry);
        share_array(self.disks.iter_mut().filter_map(|disk| disk.figures.as_mut()));
        let mut drains = self.disks.iter().map(|disk| disk.figures.as_ref()?.seconds_to_drain);
        self.seconds_to_drain = drains.try_fold(0.0, |all, one| Some(one?.max(all)));
    }

    /// The figures of the flash as a whole are the same in every shard's report.
    fn merge(mut self, other: Self) -> Self {
        self.ready &= other.ready;
        self.is_reading_flash |= other.is_reading_flash;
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
    /// Whether the write set, as the registry has it, is made of such hosts, no other holder
    /// has begun to fall silent, and no takeover would need a former member that is down or evacuated.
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
