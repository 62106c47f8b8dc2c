//! Taking a LUN's reservation, through whichever session of a pair can.

use std::cell::Cell;

use super::caller::Caller;
use super::kind::Kind;
use super::session::Session;
use super::uri::{Lun, Target};
use crate::lun::Taker;
use crate::lun::look::{Look, Taken, held_by_session, unless_fenced};
use crate::scsi::reservation::{self, Key, Registrar, Reservations};
use crate::scsi::{Command, Fault, Nexus, Query, field};

/// How often the two sessions take turns. The holder's name can change while takers race.
const MAX_TURNS: usize = 12;

/// Whether LIO has dropped the LUN's reservation and has not restarted, as when the holder's access list is deleted.
/// LIO hides that list's sessions, and may generate another list with the same window.
///
/// PRgeneration is zero after a restart, which has ended every command. Each key that is registered then adds one.
pub(super) async fn has_lost_its_holder(look: &Look<Target>, lun: &Lun) -> Result<bool, Fault> {
    let Look { route: (caller, _), channel, keys, .. } = look;
    if caller.history.kind.get() == Some(Kind::Other) {
        return Ok(false);
    }
    let answer = channel.retry(&Command::query(Query::Reservation)).await?;
    let is_lost = field(&answer, 4, 4)? == 0
        && field(&answer, 0, 4)? > keys.len() as u64
        && Kind::read(channel, lun.identity.as_ref()).await?.is_lio();
    if is_lost {
        caller.history.note_lost_holder(lun);
    }
    Ok(is_lost)
}

/// Takes the reservation for `key`.
pub(super) async fn take(look: Look<Target>, lun: &Lun, key: Key) -> Result<Taken<Session>, Fault> {
    let Look { route: (caller, mut side), mut channel, mark, .. } = look;
    if caller.is_host() {
        caller.history.kind.set(Some(Kind::read(&channel, lun.identity.as_ref()).await?));
    }
    let (settled, displaced) = (Cell::new(mark), Cell::new(None));
    // The channel on the other side, and whether the key is registered through each.
    let (mut spare, mut registered) = (None, [false; 2]);
    for _ in 0..MAX_TURNS {
        let registrar = Registrar { channel: &channel, abort: lun.abort };
        let held = if caller.is_host() { held_by_session(&registrar).await? } else { None };
        // If this session made the last fence, and has had every change answered since, no command is
        // left to stop. A new key is then enough, which is better than ending the other session.
        let is_own_fence = held
            .is_some_and(|held| channel.session.fences.borrow().get(&lun.number) == Some(&held));
        if is_own_fence && spare.is_none() {
            spare = caller.open_promptly(side.other(), lun).await.ok();
        }
        if held.is_none() || (is_own_fence && spare.is_none()) {
            let taker =
                Taker::new(&registrar, lun, &settled, &displaced, could_block(&caller, lun));
            registered[side as usize] = true;
            match unless_fenced(&registrar, key, reservation::take(&taker, key)).await {
                Err(Fault::Conflict) => {}
                Err(fault) => return Err(fault),
                Ok(()) => {
                    channel.session.fences.borrow_mut().insert(lun.number, key);
                    caller.history.note_fence(side, &channel.session.state);
                    // That one holds nothing, and the key stays registered through the holder.
                    if let Some(channel) = &spare.filter(|_| registered[side.other() as usize]) {
                        let _ = Registrar { channel, abort: false }.register(Key::NONE).await;
                    }
                    return Ok(Taken { channel, displaced: displaced.get().max(held) });
                }
            }
        }
        let other = match spare.take() {
            Some(other) => other,
            None => caller.insist_on(side.other(), lun).await?,
        };
        // The look holds for the other session only if the target has not restarted in between,
        // which would have ended this one.
        let keys = reservation::keys_up_to(&registrar, key).await?;
        if registered.contains(&true) && !keys.contains(&key) {
            return Err(Fault::Lost("its reservations have gone".into()));
        }
        (side, spare) = (side.other(), Some(std::mem::replace(&mut channel, other)));
    }
    let refusal = caller.pair.refusal.borrow().clone();
    Err(refusal.unwrap_or(Fault::Conflict))
}

/// Another host's stalled write cannot be seen, so LIO is always reset. Any other array is reset only if
/// this host has a command unanswered, since a reset disturbs those who read the LUN.
fn could_block(caller: &Caller, lun: &Lun) -> bool {
    lun.abort
        && caller.has_neighbours()
        && (caller.history.identified(lun).kind.is_lio() || caller.history.may_have_stalled(lun))
}
