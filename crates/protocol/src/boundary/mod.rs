//! Everything that passes between a host and its driver, and what the driver must guarantee.

mod array;
mod command;
mod flash;
mod guest;
mod probe;
mod read_data;
mod registry;
mod status;
mod timings;

use std::collections::BTreeSet;
use std::ops::{Add, Sub};
use std::sync::Arc;
use std::time::Duration;

pub use array::*;
use bytes::Bytes;
pub use command::*;
pub use flash::*;
pub use guest::*;
pub use probe::*;
pub use read_data::ReadData;
pub use registry::*;
use serde::{Deserialize, Serialize};
pub use status::*;
use tandem_log::{ClusterId, DiskId, DriveId, HostId};
pub use timings::*;

use crate::routing::{shard_of, shard_of_tag};
use crate::{Generation, Identity, Lane, Message, Roster, Tuning, Volume};

/// Nanoseconds on a clock that never goes back, and runs through a pause. Its rate may differ from
/// other hosts'.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Add<Duration> for Time {
    type Output = Self;
    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(span.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl Sub for Time {
    type Output = Duration;
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// Pairs an action with the one event that completes it. Every such action must complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OpId(pub u64);

/// Whether a guest is waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// One is.
    Guest,
    /// None is, so this may queue behind the others.
    Background,
    /// One is, for a large request. Small requests go first.
    GuestBulk,
}

/// Work on bytes that are in memory, such as verifying them. It touches no state of the host's.
pub struct Computation {
    /// About how many bytes it goes through.
    pub bytes: u64,
    pub(crate) work: Box<dyn FnOnce() + Send>,
}

impl Computation {
    /// Does it, on any thread.
    pub fn run(self) {
        (self.work)();
    }
}

impl std::fmt::Debug for Computation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Computation")
    }
}

/// Something that happened.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
#[allow(clippy::large_enum_variant, reason = "events are passed on, never stored in bulk")]
pub enum Event {
    /// A guest asks for something.
    Guest(GuestRequest),
    /// These unanswered requests' clients have gone. The host may fail those that it has not begun.
    Abandoned { disk: DiskId, requests: BTreeSet<GuestId> },
    /// A client has connected or gone.
    Clients(Clients),
    /// Answers [`Action::AskLibvirt`], with a state that the guest had at some time after that action.
    GuestState { disk: DiskId, run: crate::Ticket, state: GuestState },
    /// Answers [`Action::AskHook`], if the hook has seen the guest leave under that intent.
    GuestMigrated { disk: DiskId, intent: Generation },
    /// A process has been turned away at one of a disk's addresses.
    ClientRefused { disk: DiskId, reason: String },
    /// An earlier run exported this disk, last under this generation, and its guests may still be
    /// reconnecting. The host exports the disk again, or withdraws it once it knows that it is over.
    FormerExport { disk: DiskId, generation: Generation },
    /// Earlier runs have crashed while they used this disk's volume, so the host does not claim it for this long.
    /// It comes before the host has joined.
    HoldBack { disk: DiskId, span: std::time::Duration },
    /// A peer's message. The driver vouches for `from.host`; the rest is the peer's own word.
    Message { from: Identity, message: Message },
    /// A hint that a connection to this peer broke or was refused, so messages may have been lost.
    Unreachable(HostId),
    /// Completes [`Action::Flash`].
    FlashDone { op: OpId, result: Result<Bytes, FlashFailed> },
    /// Whether a start would still find this drive, under the id that it has in this run. A driver
    /// says so whenever that changes.
    FlashRecognisable(DriveIndex, bool),
    /// A drive that fails all reads has come back as another device, which the driver is about to use.
    DriveReopened(DriveIndex),
    /// The driver has opened another drive, under the next index. It is a new one, or a member that
    /// was missing at the start.
    DriveOpened(DriveIndex, DriveConfig),
    /// Where the driver has found a drive. The roster keeps that for later starts.
    DrivePath(DriveId, String),
    /// The stages of this host's drives as the registry has them, before anything else from there.
    DriveStages(Vec<(DriveId, DriveStage)>),
    /// Completes [`Action::Array`]. Only a read returns bytes.
    ArrayDone { op: OpId, result: Result<Bytes, ArrayError> },
    /// A hint that this token's connection to its volume should be replaced, although it may be idle.
    LoginOutdated { disk: DiskId, token: Token },
    /// Completes [`Action::Compute`].
    Computed { op: OpId },
    /// Completes [`Action::Registry`].
    RegistryDone { op: OpId, reply: RegistryReply },
    /// A watched entry, at the start of the watch and after changes. It may be late or repeated,
    /// and may skip revisions, but the latest arrives in the end.
    Entry(Box<Stored>),
    /// Every host that the registry knows, this one included: at the start, and at any later time.
    Fleet(Vec<HostInfo>),
    /// The hosts that have changed since.
    HostsChanged(Vec<HostInfo>),
    /// The driver has made a new connection to the registry. It may skip some, but not the latest.
    RegistryConnected(RegistryConnection),
    /// The cluster that this host has joined, before anything else from the registry.
    Joined(ClusterId),
    /// The host has joined, and its certificate is from this authority now.
    Authority(crate::Authority),
    /// The cluster's format: before the first [`Event::Fleet`], and whenever it may have risen.
    Format(u16),
    /// The operator has changed the settings. The number of shards stays as it was.
    Retune(Tuning),
    /// An operator asks for something. It is tried until it is done, refused or abandoned.
    Command { id: CommandId, command: Command },
    /// Nobody waits for this command any more. What it has set in motion goes on.
    Abandon(CommandId),
    /// Another shard of this host has returned [`Action::WakeShards`].
    ShardsChanged,
}

const _: () = assert!(size_of::<Event>() <= 256, "a small write moves several events by value");

/// Which of a host's shards an event is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipient {
    /// The one with this index.
    Shard(usize),
    /// Whichever it has reached.
    Any,
    /// Every one.
    All,
}

impl Event {
    /// Which of `count` shards must take it. A command for all of them is answered by each, and
    /// [`Outcome::merge`] makes one answer of those.
    pub fn recipient(&self, count: usize) -> Recipient {
        let with = |disk| Recipient::Shard(shard_of(disk, count));
        match self {
            Self::Guest(GuestRequest { disk, .. })
            | Self::Abandoned { disk, .. }
            | Self::Clients(Clients { disk, .. })
            | Self::ClientRefused { disk, .. }
            | Self::GuestState { disk, .. }
            | Self::GuestMigrated { disk, .. }
            | Self::LoginOutdated { disk, .. }
            | Self::HoldBack { disk, .. }
            | Self::FormerExport { disk, .. } => with(*disk),
            Self::Entry(stored) => with(stored.disk),
            Self::Message { message, .. } => {
                message.shard(count).map_or(Recipient::Any, Recipient::Shard)
            }
            Self::FlashDone { op, .. }
            | Self::ArrayDone { op, .. }
            | Self::Computed { op }
            | Self::RegistryDone { op, .. } => Recipient::Shard(shard_of_tag(op.0, count)),
            Self::Command { command, .. } => command.disk().map_or(Recipient::All, with),
            Self::DrivePath(..) | Self::DriveStages(_) => Recipient::Shard(0),
            Self::Unreachable(_)
            | Self::FlashRecognisable(..)
            | Self::DriveReopened(_)
            | Self::DriveOpened(..)
            | Self::Fleet(_)
            | Self::HostsChanged(_)
            | Self::RegistryConnected(_)
            | Self::Joined(_)
            | Self::Authority(_)
            | Self::Format(_)
            | Self::Retune(_)
            | Self::Abandon(_)
            | Self::ShardsChanged => Recipient::All,
        }
    }
}

/// Something for the driver to do.
#[derive(Debug)]
#[allow(missing_docs)]
pub enum Action {
    /// Answer a guest. Only a read returns bytes.
    Answer { id: GuestId, result: Result<ReadData, GuestError> },
    /// Send a message, connecting first if need be. It may be lost, delayed, reordered or repeated.
    Send { to: HostId, lane: Lane, message: Message },
    /// Read or write one of this host's drives. Call [`crate::Host::flash_started`] when the device has it.
    Flash { op: OpId, drive: DriveIndex, urgency: Urgency, request: FlashOp },
    /// Every segment of a drive has its marks now. Remember that with the drive, for
    /// [`DriveConfig::is_marked`]. If that fails, the next run says it again.
    FlashMarked(DriveIndex),
    /// The roster has changed, and is durable. Close the drives that have left, and give the registry
    /// the stages. A host that has only ever had one drive does not say this.
    RosterChanged(Roster),
    /// Use a volume on the array. `disk` is the same for all of a token's requests.
    Array { op: OpId, volume: Arc<Volume>, disk: DiskOnVolume, token: Token, request: ArrayOp },
    /// This host will probably fence the volume within [`PREPARED_VOLUME_LIFETIME`](crate::PREPARED_VOLUME_LIFETIME).
    /// Do what makes that quick and disturbs nobody, and then answer as for any array operation.
    PrepareVolume { op: OpId, volume: Arc<Volume>, disk: DiskOnVolume },
    /// Look for the volume without disturbing anybody, and answer as for any array operation.
    FindVolume { op: OpId, volume: Arc<Volume> },
    /// Nothing more will be sent under this token: its connection can be closed. What is still in
    /// flight must complete soon, if only as broken.
    ReleaseVolume { volume: Arc<Volume>, token: Token },
    /// End sessions to a LUN, and answer as for any array operation, within about a minute. After a
    /// success, nothing that they have sent can still reach the LUN. It concerns only
    /// `lost_portal` if that is given, and otherwise all of the volume's portals.
    EndSessions { op: OpId, volume: Arc<Volume>, whose: SessionsOf, lost_portal: Option<String> },
    /// Run this on whichever of the host's threads has time.
    Compute { op: OpId, work: Computation },
    /// Use the registry.
    Registry { op: OpId, request: RegistryOp },
    /// Report this disk's entry from now on, through any outage of the registry.
    Watch(DiskId),
    /// Stop reporting it.
    Unwatch(DiskId),
    /// Offer an attachment to guests. The addresses of earlier ones keep their own generation.
    /// It comes again when the disk has grown. An attachment never shrinks, whatever size it names.
    /// If the generation is a checkpoint's, offer that over NBD, read-only, beside the attachment.
    Export(Export),
    /// No attachment of this disk is here any more. Guests that remain may be kept, to get errors.
    Withdraw(DiskId),
    /// Ask libvirt about the disk's guest, whose `run` has arrived elsewhere. There may be no answer.
    AskLibvirt { disk: DiskId, run: crate::Ticket, question: Question },
    /// No copy of the disk's guest can have been made under this intent by the time `at`. Note that, where
    /// later runs find it.
    NoteIntent { disk: DiskId, intent: Generation, at: Time },
    /// Tell libvirt's hook that the disk's guest is migrating under this intent, and look for its word.
    /// `run` is the disk's present ticket, by which the hook names a migration that this host had not heard of.
    AskHook { disk: DiskId, intent: Generation, run: Option<crate::Ticket> },
    /// The disk's checkpoint has ended. Its clients may be kept, to get errors.
    WithdrawCheckpoint(DiskId),
    /// Completes [`Event::Command`].
    CommandDone { id: CommandId, result: Result<Outcome, Refusal> },
    /// Give every other shard of this host [`Event::ShardsChanged`], soon and without fail.
    WakeShards,
    /// For a driver that has asked for these with [`Host::set_probing`](crate::Host::set_probing).
    Probe(ProbeEvent),
}
