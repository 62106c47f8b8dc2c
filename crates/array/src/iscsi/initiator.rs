//! Logging in and taking the reservation, under whichever of this host's [`names`] can.

use std::cell::Cell;

use super::names::{self, SessionName};
use super::reservation::{self, Key, Registrar, Reservations};
use super::scsi::Fault;
use super::session::{LOOK_EVERY, Session};
use super::taker::Taker;
use super::uri::Lun;
use super::{mark, path};

/// More than there are names, since the holder's name can change while takers race.
const MAX_LOGINS: usize = 12;

fn own_names(lun: &Lun) -> [SessionName; 3] {
    match &lun.caller {
        Some(caller) => names::of_host(caller.host, names::initiator_name(), lun),
        None => names::of_command(),
    }
}

/// Logs in under this machine's usual name.
pub(super) async fn login(lun: &Lun) -> Result<Session, Fault> {
    path::open(&own_names(lun)[0], lun, 0).await
}

/// Takes the reservation for `key`, whatever the mark says.
pub(super) async fn login_and_take(lun: &Lun, key: Key) -> Result<Taken, Fault> {
    Look::at(lun, key).await?.take(lun, key).await
}

/// The session that holds the reservation.
pub(super) struct Taken {
    pub session: Session,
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
    pub session: Session,
    pub mark: Option<Key>,
    pub keys: Vec<Key>,
}

impl Look {
    /// Logs in, and fails if the LUN's keys rule `key` out. So a host that is already fenced leaves
    /// no key behind. On a drive that has stalled it waits here, where that does no harm.
    pub(super) async fn at(lun: &Lun, key: Key) -> Result<Self, Fault> {
        let session = path::open(&own_names(lun)[0], lun, key.token()?.number()).await?;
        let registrar = Registrar { session: &session, abort: false };
        let mark = unless_fenced(&registrar, key, mark::of(&session, lun)).await?;
        let keys = reservation::keys_up_to(&registrar, key).await?;
        if keys.contains(&key) {
            return Err(Fault::TokenUsed);
        }
        Ok(Self { session, mark, keys })
    }

    /// Takes the reservation for `key`.
    pub(super) async fn take(self, lun: &Lun, key: Key) -> Result<Taken, Fault> {
        let (mut first, mut turned_down) = (Some(self.session), Vec::new());
        let (mut heir, mut refusal) = (None, None);
        let (settled, displaced) = (Cell::new(self.mark), Cell::new(None));
        for name in std::iter::repeat_with(|| own_names(lun)).flatten().take(MAX_LOGINS) {
            let session = match first.take() {
                Some(session) => session,
                None => match path::open(&name, lun, key.token()?.number()).await {
                    Err(fault @ Fault::NotAdmitted(_)) if name.is_optional => {
                        refusal = Some(fault);
                        continue;
                    }
                    opened => opened?,
                },
            };
            let registrar = Registrar { session: &session, abort: lun.abort };
            // The look holds for a later session only if the target has not restarted in between.
            // That would have ended the session before it, or dropped the key that one registered.
            if let Some(session) = &heir.take() {
                reservation::keys_up_to(&Registrar { session, abort: false }, key).await?;
            } else if !turned_down.is_empty()
                && !reservation::keys_up_to(&registrar, key).await?.contains(&key)
            {
                return Err(Fault::Lost("its reservations have gone".into()));
            }
            if lun.caller.is_some() && has_inherited(&registrar).await? {
                heir = Some(session);
                continue;
            }
            let taker =
                Taker { registrar: &registrar, lun, settled: &settled, displaced: &displaced };
            match unless_fenced(&registrar, key, reservation::take(&taker, key)).await {
                Err(Fault::Conflict) => turned_down.push(session),
                Err(fault) => return Err(fault),
                Ok(()) => {
                    // These hold nothing, and the key stays registered through the holder.
                    for session in &turned_down {
                        let _ = Registrar { session, abort: false }.register(Key::NONE).await;
                    }
                    return Ok(Taken { session, displaced: displaced.get() });
                }
            }
        }
        Err(refusal.unwrap_or(Fault::Conflict))
    }
}

/// Whether a new session holds the reservation, which an earlier one of its name took. Registering
/// would then make it the holder without a PREEMPT, and so abort nothing. RESERVE succeeds only for the
/// holder, and changes nothing.
async fn has_inherited(registrar: &Registrar<'_>) -> Result<bool, Fault> {
    let Some(holder) = registrar.holder().await? else { return Ok(false) };
    match registrar.reserve(holder).await {
        // LIO gives the second answer if the reservation is changing hands just then.
        Err(Fault::Conflict | Fault::Failed { .. }) => Ok(false),
        reserved => reserved.map(|()| true),
    }
}

/// Waits until every command of the sessions that `key` has preempted has ended, as PREEMPT AND
/// ABORT would have. tgt answers only the last of the resets that wait for one command, and that may
/// be a stale taker's, so it is sent again.
pub(super) async fn outwait_losers(taken: &Taken, key: Key) -> Result<(), Fault> {
    let session = &taken.session;
    let (registrar, mut limit) = (Registrar { session, abort: false }, 2 * LOOK_EVERY);
    loop {
        match tokio::time::timeout(limit, unless_fenced(&registrar, key, session.reset())).await {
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
    registrar: &Registrar<'_>,
    key: Key,
    work: impl Future<Output = Result<T, Fault>>,
) -> Result<T, Fault> {
    tokio::select! {
        result = work => result,
        Err(fault) = until_fenced(registrar, key) => Err(fault),
    }
}

async fn until_fenced(registrar: &Registrar<'_>, key: Key) -> Result<(), Fault> {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        reservation::keys_up_to(registrar, key).await?;
    }
}
