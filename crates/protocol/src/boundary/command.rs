//! What an operator can ask of a host.

use serde::{Deserialize, Serialize};
use tandem_log::{DiskId, HostId};

use super::{HostReport, Witness};
use crate::recovery::HostLedger;
use crate::{Change, Doubt, Era, Generation, JobName};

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
    /// With `since`, its export also tells what has been written since that job's checkpoint.
    Checkpoint {
        disk: DiskId,
        keep_for_seconds: u64,
        to_array: bool,
        job: JobName,
        since: Option<JobName>,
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
    /// A new checkpoint that is of one instant with those of the other seats, whose commands come to this host
    /// at about the same time. If they do not, it is refused as overtaken.
    Together(crate::Seat, Box<Command>),
    /// The disk has been removed: take its tombstone into the ledger, if that has the disk.
    NoteRemoval(DiskId),
    /// For any host: done when its ledger has the disk's present entry.
    Record(DiskId),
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
    /// The run with this ticket has ended without a save, so any copy of its memory is out of date.
    End(crate::Ticket),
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
            | Self::Resumption(disk, _)
            | Self::Checkpoint { disk, .. }
            | Self::ReleaseCheckpoint(disk, _)
            | Self::Change(disk, ..)
            | Self::EndAttachment { disk, .. }
            | Self::Detach { disk, .. } => Some(*disk),
            Self::AsOf(_, command) | Self::Together(_, command) => command.disk(),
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
