//! A login that is about to take a LUN's reservation, and what every transport needs in order to take it.

use std::rc::Rc;

use tandem_log::HostId;

use super::channel::{Channel, LOOK_EVERY, Link};
use super::{Lun, Transport};
use crate::scsi::reservation::{self, Key, Registrar, Reservations};
use crate::scsi::{Fault, mark};

/// Takes the reservation for a command's `key`, whatever the mark says.
pub(crate) async fn login_and_take<T: Transport>(
    lun: &Lun<T>,
    key: Key,
) -> Result<Taken<T::Link>, Fault> {
    Look::for_command(lun, key).await?.take(lun, key).await
}

/// The channel that holds the reservation.
pub(crate) struct Taken<L: Link> {
    pub channel: Channel<L>,
    /// The highest key that it has preempted.
    pub displaced: Option<Key>,
}

impl<L: Link> Taken<L> {
    /// Whether it has preempted a disk's key, under which a write may be running.
    pub(crate) fn had_an_owner(&self) -> bool {
        self.displaced.is_some_and(Key::is_an_owners)
    }
}

/// A login that has changed nothing yet, and what it has found.
pub(crate) struct Look<T: Transport> {
    pub route: T::Route,
    pub channel: Channel<T::Link>,
    pub mark: Option<Key>,
    pub keys: Vec<Key>,
}

impl<T: Transport> Look<T> {
    /// [`Self::at`], through sessions of its own.
    pub(crate) async fn for_command(lun: &Lun<T>, key: Key) -> Result<Self, Fault> {
        Self::at(T::command(lun, None, key.token()?.number()).into(), lun, key).await
    }

    /// The same for a command that an entry lists as `name`.
    pub(crate) async fn for_listed_command(
        lun: &Lun<T>,
        key: Key,
        name: HostId,
    ) -> Result<Self, Fault> {
        Self::at(T::command(lun, Some(name), key.token()?.number()).into(), lun, key).await
    }

    /// Logs in, and fails if the LUN's keys rule `key` out. So a host that is already fenced leaves
    /// no key behind. On a drive that has stalled it waits here, where that does no harm.
    pub(crate) async fn at(caller: Rc<T::Caller>, lun: &Lun<T>, key: Key) -> Result<Self, Fault> {
        let (route, channel) = T::open(caller, lun).await?;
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
        Ok(Self { route, channel, mark, keys })
    }

    /// Takes the reservation for `key`.
    pub(crate) async fn take(self, lun: &Lun<T>, key: Key) -> Result<Taken<T::Link>, Fault> {
        T::take(self, lun, key).await
    }
}

/// Waits until every command of the sessions that `key` has preempted has ended, as PREEMPT AND
/// ABORT would have. tgt answers only the last of the resets that wait for one command, and that may
/// be a stale taker's, so it is sent again.
pub(crate) async fn outwait_losers(taken: &Taken<impl Link>, key: Key) -> Result<(), Fault> {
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
pub(crate) async fn unless_fenced<T>(
    registrar: &Registrar<'_, Channel<impl Link>>,
    key: Key,
    work: impl Future<Output = Result<T, Fault>>,
) -> Result<T, Fault> {
    tokio::select! {
        result = work => result,
        Err(fault) = until_fenced(registrar, key) => Err(fault),
    }
}

async fn until_fenced(
    registrar: &Registrar<'_, Channel<impl Link>>,
    key: Key,
) -> Result<(), Fault> {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        reservation::keys_up_to(registrar, key).await?;
    }
}

/// The holder's key, if this session holds the reservation. It may have taken that for an earlier token, or
/// inherited it from an earlier session of its name. Registering would then make it the holder without a
/// PREEMPT, and so abort nothing. RESERVE succeeds only for the holder, and changes nothing.
pub(crate) async fn held_by_session(
    registrar: &Registrar<'_, Channel<impl Link>>,
) -> Result<Option<Key>, Fault> {
    let Some(holder) = registrar.holder().await? else { return Ok(None) };
    match registrar.reserve(holder).await {
        // LIO gives the second answer if the reservation is changing hands just then.
        Err(Fault::Conflict | Fault::Failed { .. }) => Ok(None),
        reserved => reserved.map(|()| Some(holder)),
    }
}

/// The holder that all of these channels show. If they disagree, it fails with the reason `differ`.
pub(crate) async fn common_holder(
    channels: &[Channel<impl Link>],
    differ: &str,
) -> Result<Option<Key>, Fault> {
    loop {
        let mut holders = Vec::new();
        for channel in channels.iter().chain(channels.first()) {
            holders.push(Registrar { channel, abort: false }.holder().await?);
        }
        if holders.iter().all(|holder| *holder == holders[0]) {
            return Ok(holders.pop().flatten());
        }
        // Otherwise a host has taken the LUN meanwhile.
        if holders.first() == holders.last() {
            return Err(Fault::Unusable(differ.into()));
        }
    }
}
