//! Taking the reservation on a kernel path, and what a LUN must be able to do for that to be safe.

use std::cell::Cell;

use super::path::{self, Purpose};
use super::session::Session;
use super::{Channel, Lun, Wwid};
use crate::lun::Taker;
use crate::lun::look::{Look, Taken, common_holder, unless_fenced};
use crate::scsi::reservation::{self, Key, Registrar, Reservations};
use crate::scsi::{Command, Fault, Nexus, Query, field};

/// The bytes of REPORT CAPABILITIES whose lowest bits are PTPL_C and PTPL_A.
const CAN_PERSIST_AT: usize = 2;
const PERSISTS_AT: usize = 3;

/// The look was made under the path's lock, so no command of an earlier user of this path is in the kernel.
pub(super) async fn take(look: Look<Wwid>, lun: &Lun, key: Key) -> Result<Taken<Session>, Fault> {
    let Look { channel, mark, .. } = look;
    let registrar = Registrar { channel: &channel, abort: lun.abort };
    let (settled, displaced) = (Cell::new(mark), Cell::new(None));
    let fence = async {
        let before = registrar.holder().await?;
        registrar.register(key).await?;
        // On the holder's path the new key has the reservation already, and nothing has been aborted. Without a
        // holder, anybody may have a write in the target. Only a reset waits for either.
        let holder = registrar.holder().await?;
        let is_inherited = holder == Some(key);
        let taker = Taker::new(&registrar, lun, &settled, &displaced, false);
        unless_fenced(&registrar, key, reservation::take(&taker, key)).await?;
        if is_inherited || holder.is_none() || before.is_none() {
            channel.reset().await?;
            if registrar.holder().await? != Some(key) {
                reservation::keys_up_to(&registrar, key).await?;
                return Err(Fault::Lost("its reservation has gone".into()));
            }
        }
        check_persistence(&channel, PERSISTS_AT).await?;
        Ok(displaced.get().max(before.filter(|_| is_inherited)))
    };
    match fence.await {
        Ok(displaced) => Ok(Taken { channel, displaced }),
        Err(fault) => {
            // A trial that fails must leave the LUN to its user.
            if !key.is_an_owners() {
                let _ = registrar.unregister(key).await;
            }
            Err(fault)
        }
    }
}

/// The kernel logs in again by itself, and then sends what it had queued. Only the reservation stops that.
async fn check_persistence(channel: &Channel, at: usize) -> Result<(), Fault> {
    match channel.retry(&Command::query(Query::Capabilities)).await {
        Ok(answer) if field(&answer, at, 1)? & 1 == 1 => Ok(()),
        Ok(_) | Err(Fault::Unsupported(_)) => Err(Fault::Unusable(
            "it does not keep reservations through a restart (APTPL), so an old owner's queued writes could land \
             after one: turn that on, or use another target"
                .into(),
        )),
        Err(fault) => Err(fault),
    }
}

/// `disk add`'s checks of this machine and its paths. Returns the holder that they all show.
pub(super) async fn check_paths(lun: &Lun) -> Result<Option<Key>, Fault> {
    let mut paths = lun.paths().await?;
    paths.retain(|it| it.is_running());
    if paths.len() < 2 {
        return Err(Fault::Unusable(format!(
            "trying its fence takes two working paths, and this machine has {}: check the zoning and the LUN's \
             mapping, and rescan",
            paths.len()
        )));
    }
    lun.check_unused().await?;
    let channels = path::open_all(lun, &paths, Purpose::Reading).await?;
    check_persistence(&channels[0], CAN_PERSIST_AT).await?;
    let differ = "its paths do not show the same reservation, so a fence through one would not stop an old owner on \
                  another: map it through only one array";
    common_holder(&channels, differ).await
}

/// A path for a writer that has no key. It may be the holder's, and then the target would not stop that writer.
pub(super) async fn open_unreserved(lun: &Lun) -> Result<Channel, Fault> {
    let channel = path::choose(lun, Purpose::Changing, 0).await?;
    match (Registrar { channel: &channel, abort: false }).holder().await? {
        None => Ok(channel),
        Some(_) => Err(Fault::Conflict),
    }
}

/// Two paths for a trial's keys, which would replace any that an owner has left on them.
pub(super) async fn open_two(lun: &Lun) -> Result<[Channel; 2], Fault> {
    let first = path::choose(lun, Purpose::Changing, 0).await?;
    let second = path::choose(lun, Purpose::Changing, 1).await?;
    let keys = Registrar { channel: &first, abort: false }.keys().await?;
    match keys.into_iter().any(Key::is_an_owners) {
        true => Err(Fault::Fenced),
        false => Ok([first, second]),
    }
}
