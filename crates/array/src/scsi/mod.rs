//! SCSI that does not depend on how commands reach the LUN: the commands themselves, the fence that is made of
//! reservations, and that fence's copy on the LUN.

mod command;
pub(crate) mod identity;
pub(crate) mod mark;
pub(crate) mod reservation;
pub(crate) mod thin;

use bytes::Bytes;

pub(crate) use self::command::*;

/// One initiator port's way to a LUN. A registration belongs to that port, so no command may take another.
pub(crate) trait Nexus {
    /// Runs a command that is safe to send twice, again after a unit attention or an abort.
    async fn retry(&self, command: &Command) -> Result<Bytes, Fault>;
}
