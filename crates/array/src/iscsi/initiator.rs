//! Taking a LUN's reservation, through whichever session of a pair can.

use std::cell::Cell;
use std::rc::Rc;

use tandem_log::HostId;

use super::caller::Caller;
use super::channel::{Channel, LOOK_EVERY};
use super::names;
use super::pair::Side;
use super::taker::Taker;
use super::uri::Lun;
use crate::scsi::Fault;
use crate::scsi::mark;
use crate::scsi::reservation::{self, Key, Registrar, Reservations};

/// How often the two sessions take turns. The holder's name can change while takers race.
const MAX_TURNS: usize = 12;

/// Logs in for a command, under this machine's usual name.
pub(super) async fn login(lun: &Lun) -> Result<Channel, Fault> {
    Ok(Caller::of_command(lun, 0).open(lun).await?.1)
}

/// The same for a command that an entry lists as `name`, so that others can end the session.
pub(super) async fn login_as(lun: &Lun, name: HostId) -> Result<Channel, Fault> {
    Ok(listed_command(lun, name, 0).open(lun).await?.1)
}

fn listed_command(lun: &Lun, name: HostId, turn: u64) -> Caller {
    let [usual, _] = names::of_host(name, names::initiator_name(), lun);
    Caller::of_named_command(lun, usual, turn)
}

/// Takes the reservation for a command's `key`, whatever the mark says.
pub(super) async fn login_and_take(lun: &Lun, key: Key) -> Result<Taken, Fault> {
    Look::for_command(lun, key).await?.take(lun, key).await
}

/// The channel that holds the reservation.
pub(super) struct Taken {
    pub channel: Channel,
    /// The highest key that it has preempted.
    pub displaced: Option<Key>,
}

impl Taken {
    /// Whether it has preempted a disk's key, under which a write may be running.
    pub(super) fn had_an_owner(&self) -> bool {
        self.displaced.is_some_and(Key::is_an_owners)
    }
}

/// A login that has changed nothing yet, and what it has found.
pub(super) struct Look {
    caller: Rc<Caller>,
    side: Side,
    pub channel: Channel,
    pub mark: Option<Key>,
    pub keys: Vec<Key>,
}

impl Look {
    /// [`Self::at`], through sessions of its own.
    pub(super) async fn for_command(lun: &Lun, key: Key) -> Result<Self, Fault> {
        Self::at(Caller::of_command(lun, key.token()?.number()).into(), lun, key).await
    }

    /// The same for a command that an entry lists as `name`.
    pub(super) async fn for_listed_command(
        lun: &Lun,
        key: Key,
        name: HostId,
    ) -> Result<Self, Fault> {
        Self::at(listed_command(lun, name, key.token()?.number()).into(), lun, key).await
    }

    /// Logs in, and fails if the LUN's keys rule `key` out. So a host that is already fenced leaves
    /// no key behind. On a drive that has stalled it waits here, where that does no harm.
    pub(super) async fn at(caller: Rc<Caller>, lun: &Lun, key: Key) -> Result<Self, Fault> {
        let (side, channel) = caller.open(lun).await?;
        let registrar = Registrar { channel: &channel, abort: false };
        let mark = unless_fenced(&registrar, key, mark::of(&channel, lun.mark_sector)).await;
        let has_owner =
            async || Ok::<_, Fault>(registrar.keys().await?.into_iter().any(Key::is_an_owners));
        let mark =
            if mark::is_bad(&mark, lun.mark_sector) && has_owner().await? { None } else { mark? };
        let keys = reservation::keys_up_to(&registrar, key).await?;
        if keys.contains(&key) {
            return Err(Fault::TokenUsed);
        }
        Ok(Self { caller, side, channel, mark, keys })
    }

    /// Takes the reservation for `key`.
    pub(super) async fn take(self, lun: &Lun, key: Key) -> Result<Taken, Fault> {
        let Self { caller, mut side, mut channel, mark, .. } = self;
        let (settled, displaced) = (Cell::new(mark), Cell::new(None));
        // The channel on the other side, and whether the key is registered through each.
        let (mut spare, mut registered) = (None, [false; 2]);
        for _ in 0..MAX_TURNS {
            let registrar = Registrar { channel: &channel, abort: lun.abort };
            let held = if caller.is_host() { held_by_session(&registrar).await? } else { None };
            // If this session made the last fence, and has had every change answered since, no command is
            // left to stop. A new key is then enough, which is better than ending the other session.
            let is_own_fence = held.is_some_and(|held| {
                channel.session.fences.borrow().get(&lun.number) == Some(&held)
            });
            if is_own_fence && spare.is_none() {
                spare = caller.open_promptly(side.other(), lun).await.ok();
            }
            if held.is_none() || (is_own_fence && spare.is_none()) {
                let taker = Taker::new(&registrar, lun, &settled, &displaced, &caller);
                registered[side as usize] = true;
                match unless_fenced(&registrar, key, reservation::take(&taker, key)).await {
                    Err(Fault::Conflict) => {}
                    Err(fault) => return Err(fault),
                    Ok(()) => {
                        channel.session.fences.borrow_mut().insert(lun.number, key);
                        caller.history.note_fence(side, &channel.session.state.nexus);
                        // That one holds nothing, and the key stays registered through the holder.
                        if let Some(channel) = &spare.filter(|_| registered[side.other() as usize])
                        {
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
}

/// The holder's key, if this session holds the reservation. It may have taken that for an earlier token, or
/// inherited it from an earlier session of its name. Registering would then make it the holder without a
/// PREEMPT, and so abort nothing. RESERVE succeeds only for the holder, and changes nothing.
async fn held_by_session(registrar: &Registrar<'_, Channel>) -> Result<Option<Key>, Fault> {
    let Some(holder) = registrar.holder().await? else { return Ok(None) };
    match registrar.reserve(holder).await {
        // LIO gives the second answer if the reservation is changing hands just then.
        Err(Fault::Conflict | Fault::Failed { .. }) => Ok(None),
        reserved => reserved.map(|()| Some(holder)),
    }
}

/// Waits until every command of the sessions that `key` has preempted has ended, as PREEMPT AND
/// ABORT would have. tgt answers only the last of the resets that wait for one command, and that may
/// be a stale taker's, so it is sent again.
pub(super) async fn outwait_losers(taken: &Taken, key: Key) -> Result<(), Fault> {
    let channel = &taken.channel;
    let (registrar, mut limit) = (Registrar { channel, abort: false }, 2 * LOOK_EVERY);
    loop {
        match tokio::time::timeout(limit, unless_fenced(&registrar, key, channel.reset())).await {
            // `disk add` refuses such a target, but a disk that 0.2.0 put there must be able to leave it.
            Ok(Err(Fault::NoReset)) if !taken.had_an_owner() => return Ok(()),
            Ok(Err(why @ Fault::NoReset)) => {
                return Err(Fault::Unusable(format!(
                    "{why}. Restart the target, or clear the LUN's reservations once it is idle, and \
                     then move the disk to another target"
                )));
            }
            Ok(result) => return result,
            Err(_) => limit *= 2,
        }
    }
}

/// Does `work`, and reads the keys while that waits. This also shows that the path is alive.
async fn unless_fenced<T>(
    registrar: &Registrar<'_, Channel>,
    key: Key,
    work: impl Future<Output = Result<T, Fault>>,
) -> Result<T, Fault> {
    tokio::select! {
        result = work => result,
        Err(fault) = until_fenced(registrar, key) => Err(fault),
    }
}

async fn until_fenced(registrar: &Registrar<'_, Channel>, key: Key) -> Result<(), Fault> {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        reservation::keys_up_to(registrar, key).await?;
    }
}
