//! Why a host refuses a command.

use serde::{Deserialize, Serialize};
use tandem_log::HostId;

use crate::{Breakage, Stamp};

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
    /// The checkpoint exists, and is compared with another job or with none.
    #[error(
        "this job's checkpoint was made with {0}, and that cannot change: repeat the command as it was, or release the checkpoint and make another"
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
        "this is not known to be the disk's present guest, and it could overwrite newer data: stop it or discard its saved memory. If it is, see \"A guest may not migrate or be restored\" in the runbook"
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
