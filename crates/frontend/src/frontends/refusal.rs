//! What a client that is turned away is told, through the log and `tandem status`.

use std::io;

use crate::party::Party;

/// Why a process is hung up on, or a tool's write fails. A QEMU that is starting then exits, and a running one tries again.
#[derive(Debug, thiserror::Error)]
pub(super) enum Refusal {
    #[error(transparent)]
    Unidentified(#[from] io::Error),
    #[error(
        "process {0} started before the attachment is known to have been offered here, so it may not use the fixed address; \
         restart it, or give it the address that `disk attach` prints"
    )]
    UnprovenAge(i32),
    #[error(
        "{newcomer} was refused, because {holder} has the disk; stop that one first. \
         If both are meant to share the disk, run `tandem disk set {name} --shared`"
    )]
    InUse { name: String, newcomer: Party, holder: Party },
    #[error(
        "{newcomer} was refused, because {holder} has the disk, and has yet to reconnect after a restart; stop that one first. \
         If it has closed or unplugged the disk, run `tandem disk detach {name} --force` and attach the disk again"
    )]
    Reserved { name: String, newcomer: Party, holder: Party },
    #[error(
        "{newcomer} was refused, because the disk is migrating with {holder}, and would be taken from a second guest. \
         Start it at the destination once the disk has moved, or run `tandem disk migrate {name} --abort`"
    )]
    Migrating { name: String, newcomer: Party, holder: Party },
    #[error(
        "{newcomer} was refused, because another client has taken the disk since it lost its connection in a restart. \
         What it knows of the disk may be out of date, so end that process and start it again"
    )]
    Displaced { newcomer: Party },
    #[error("process {0} was refused, because it has been killed")]
    Killed(i32),
    #[error("process {0} was refused, because its command line cannot be read: {1}")]
    Unrecognised(i32, io::ErrorKind),
    #[error(
        "incoming QEMU process {0} was refused, because a guest that was forced out may still run, and this could be it. \
         Give the guest's printed address to `tandem disk migrate --to HOST --from ADDRESS`, or for saved memory run `tandem disk attach --resume`"
    )]
    UncheckedGuest(i32),
    #[error(
        "incoming QEMU process {0} was refused, because the disk is not migrating here, and saved memory may no longer match it. \
         If nothing has written to the disk since the save, run `tandem disk attach --resume`. For a hot-plug, run `tandem disk attach --guest`"
    )]
    UncheckedMemory(i32),
}
