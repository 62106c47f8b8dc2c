//! Trying a LUN's fencing before a disk is put on it, and giving the LUN back afterwards.
//!
//! The trial uses tokens of epoch zero, which every real owner outranks. On a forgotten disk's LUN it goes on from
//! that disk's last token, and leaves the LUN reserved, since nobody knows all the sessions that may hold a write.

use std::cell::Cell;
use std::ops::Range;

use bytes::Bytes;
use tandem_log::{Epoch, SECTOR_BYTES};
use tandem_protocol::{Token, Volume};
use tokio::time::{sleep, timeout};

use super::channel::{Channel, LOOK_EVERY, Link};
use super::layout::find_or_place_mark;
use super::look::{self, login_and_take};
use super::{Lun, Transport, on_own_thread};
use crate::scsi::reservation::{Key, Registrar, Reservations};
use crate::scsi::{Command, Fault, Nexus, mark};
use crate::{AdminError, Adopted, FenceTrial};

const NO_ABORT_RISK: &str = "a write that an old owner had already sent when it was fenced may \
    still land, on top of newer data, unless LOGICAL UNIT RESET waits for it, as it does on tgt";

/// Makes every check that a user of the LUN does not notice. It takes no reservation, and resets nothing.
pub(super) async fn survey<T: Transport>(
    lun: Lun<T>,
    mut journal: Range<u64>,
    allow_no_abort: bool,
) -> Result<Adopted, AdminError> {
    on_own_thread(lun, async move |lun| {
        // Before anything is registered, in case a portal leads elsewhere.
        T::check_paths(lun).await?;
        let (channel, mut lun) = (T::login(lun).await?, lun.clone());
        let mark_offset = find_or_place_mark(&channel, &mut lun, &mut journal).await?;
        let first = next_key(&registered_keys(&channel).await?, Epoch(0))?;
        if !allow_no_abort && lacks_abort(&lun, first).await? {
            return Err(no_abort::<T>());
        }
        match check_flush(&channel).await {
            // Another `disk add` is in its trial. This one's will flush again.
            Err(Fault::Conflict) => {}
            flushed => flushed?,
        }
        let mark = mark::read(&channel, mark_offset).await?;
        let fence_epoch = mark.map(Key::token).transpose()?.unwrap_or_default().epoch;
        let (uri, journal_bytes) = (lun.to_stored(), journal.end - journal.start);
        let volume = Volume { uri, identity: lun.identity, journal_bytes };
        Ok(Adopted { volume, fence_epoch, warnings: Vec::new(), objection: None })
    })
    .await
}

/// Whether the target rejects a PREEMPT AND ABORT between two keys that hold no reservation. That concerns
/// only their own sessions. Any other failure is left for [`try_fence`] to judge.
async fn lacks_abort<T: Transport>(lun: &Lun<T>, loser_key: Key) -> Result<bool, Fault> {
    let ([loser, winner], winner_key) = (T::login_twice(lun).await?, Key(loser_key.0 + 1));
    let [loser, winner] = [&loser, &winner].map(|channel| Registrar { channel, abort: true });
    let trial = async {
        loser.register(loser_key).await?;
        winner.register(winner_key).await?;
        let answer = winner.preempt(winner_key, loser_key).await;
        Ok::<_, Fault>(matches!(answer, Err(Fault::Unsupported(_))))
    };
    let is_rejected = trial.await;
    let (first, second) = (loser.register(Key::NONE).await, winner.register(Key::NONE).await);
    Ok(is_rejected? || first.and(second).map(|()| false)?)
}

/// Ends the reservation of a [`try_fence`] that was interrupted. It fails if a disk has the LUN.
pub(super) async fn end_trial<T: Transport>(lun: Lun<T>) -> Result<(), AdminError> {
    on_own_thread(Lun { abort: false, ..lun }, async move |lun| {
        let keys = registered_keys(&T::login(lun).await?).await?;
        if keys.is_empty() {
            return Ok(());
        }
        let taken = login_and_take(lun, next_key(&keys, Epoch(0))?).await?;
        Registrar { channel: &taken.channel, abort: false }.register(Key::NONE).await
    })
    .await
}

/// Has one session fence another. Every other initiator's writes fail meanwhile.
pub(super) async fn try_fence<T: Transport>(
    lun: Lun<T>,
    is_reserved: bool,
    allow_no_abort: bool,
) -> Result<FenceTrial, AdminError> {
    on_own_thread(lun, async move |lun| {
        // Before anything is registered, in case a portal leads elsewhere.
        T::check_paths(lun).await?;
        let keys = registered_keys(&T::login(lun).await?).await?;
        let epoch = if is_reserved { last_epoch(&keys)? } else { Epoch(0) };
        let (first, has_sent_data) = (next_key(&keys, epoch)?, Cell::new(false));
        // Another `disk add` removes this one's keys, and then the trial proves nothing.
        let aborts = match try_fencing(lun, allow_no_abort, first, &has_sent_data).await {
            Err(Fault::Fenced | Fault::TokenUsed) => None,
            tried => tried?,
        };
        let Some(abort) = aborts else {
            sleep(LOOK_EVERY.mul_f64(fastrand::f64())).await;
            return Err(Fault::Lost("another command is trying its reservations".into()));
        };
        if !abort && !allow_no_abort {
            return Err(no_abort::<T>());
        }
        let warning = (!abort)
            .then(|| format!("fencing without PREEMPT AND ABORT has a risk: {NO_ABORT_RISK}"));
        let uri = Lun { abort, ..lun.clone() }.to_stored();
        Ok(FenceTrial { uri, warning, has_sent_data: has_sent_data.get() })
    })
    .await
}

fn no_abort<T: Transport>() -> Fault {
    if T::NEEDS_ABORT {
        return Fault::Unusable("the target has no PREEMPT AND ABORT, so an old owner's write could land on newer data: use another target".into());
    }
    Fault::Unusable(format!(
        "the target has no PREEMPT AND ABORT, so {NO_ABORT_RISK}. Use another target, or \
         accept that risk with --allow-preempt-without-abort"
    ))
}

async fn registered_keys(channel: &Channel<impl Link>) -> Result<Vec<Key>, Fault> {
    Registrar { channel, abort: false }.keys().await.map_err(|fault| match fault {
        Fault::Unsupported(_) => Fault::Unusable(
            "the target has no SCSI-3 persistent reservations, so it cannot stop an old owner \
             from writing: turn them on, or use another target"
                .into(),
        ),
        fault => fault,
    })
}

async fn check_flush(channel: &Channel<impl Link>) -> Result<(), Fault> {
    match channel.retry(&Command::synchronize_cache()).await {
        Err(fault @ (Fault::Unsupported(_) | Fault::Failed { .. })) => {
            Err(Fault::Unusable(format!(
                "SYNCHRONIZE CACHE does not work ({fault}), so nothing destaged would be known \
                 to be durable: use another target"
            )))
        }
        flushed => flushed.map(drop),
    }
}

/// The latest epoch among a LUN's keys. It fails if one of them is another program's.
fn last_epoch(keys: &[Key]) -> Result<Epoch, Fault> {
    keys.iter().try_fold(Epoch(0), |last, key| Ok(last.max(key.token()?.epoch)))
}

/// Has one session fence another, through the next portal if there are several, and leaves the LUN as it was. Returns whether the target has
/// PREEMPT AND ABORT, or `None` if the trial was disturbed.
async fn try_fencing<T: Transport>(
    lun: &Lun<T>,
    allow_no_abort: bool,
    Key(first): Key,
    has_sent_data: &Cell<bool>,
) -> Result<Option<bool>, Fault> {
    let take =
        async |step, abort| login_and_take(&Lun { abort, ..lun.clone() }, Key(first + step)).await;

    let taken = take(0, false).await?;
    if taken.had_an_owner() {
        // No later taker will find a key by which to abort the last owner's writes.
        look::outwait_losers(&taken, Key(first)).await?;
    }
    let mut channels = vec![taken.channel];
    let trial = async {
        if T::check_paths(lun).await? != Some(Key(first)) {
            return Ok(None);
        }
        let (new, aborts) = match take(1, true).await {
            Err(Fault::Unsupported(_)) => (take(2, false).await?, false),
            taken => (taken?, true),
        };
        channels.push(new.channel);
        if new.displaced < Some(Key(first)) {
            return Ok(None);
        }
        check_flush(&channels[1]).await?;
        if !aborts && allow_no_abort {
            try_reset(&channels[1]).await?;
        }
        let registrar = Registrar { channel: &channels[1], abort: false };
        let holder = Key(first + if aborts { 1 } else { 2 });
        for writer in [&channels[0]].into_iter().chain(&T::login_beside(lun, &channels).await?) {
            if is_shut_out(writer, &channels[1], has_sent_data).await? {
                continue;
            }
            return match registrar.holder().await? == Some(holder) {
                true => Err(Fault::Unusable(
                    "the target does not enforce its reservations: use another target".into(),
                )),
                false => Ok(None),
            };
        }
        Ok(Some(aborts))
    };
    let fencing = trial.await;
    if let Some(channel) = channels.last().filter(|_| !Key(first).is_an_owners()) {
        Registrar { channel, abort: false }.register(Key::NONE).await?;
    }
    fencing
}

/// Whether the target refuses a write that would change nothing.
async fn is_shut_out<L: Link>(
    writer: &Channel<L>,
    holder: &Channel<L>,
    has_sent_data: &Cell<bool>,
) -> Result<bool, Fault> {
    // Nobody will end this session, so a write could be held up, and land at any later time. These two
    // would change nothing. LIO takes the first from anybody.
    for write in [Command::write(0, Bytes::new()), Command::rewrite_zeros(0)] {
        if writer.retry(&write).await == Err(Fault::Conflict) {
            return Ok(true);
        }
    }
    // The bytes that are there already, in case the target lets them through.
    let sector = holder.retry(&Command::read(0, SECTOR_BYTES)).await?;
    has_sent_data.set(true);
    match writer.retry(&Command::write(0, sector)).await {
        Err(Fault::Conflict) => Ok(true),
        written => written.map(|_| false),
    }
}

/// tgt answers only the last of the resets that wait for one command, so silence is no refusal.
async fn try_reset(channel: &Channel<impl Link>) -> Result<(), Fault> {
    match timeout(10 * LOOK_EVERY, channel.reset()).await {
        Ok(Err(why @ (Fault::NoReset | Fault::ResetRefused))) => Err(Fault::Unusable(format!(
            "the target has no PREEMPT AND ABORT, and {why}: use another target"
        ))),
        Ok(reset) => reset,
        Err(_) => Err(Fault::Lost("it has not answered LOGICAL UNIT RESET".into())),
    }
}

/// A key of `epoch` above all of `keys`. A key of a later epoch means that a disk is on the LUN.
pub(super) fn next_key(keys: &[Key], epoch: Epoch) -> Result<Key, Fault> {
    let mut next = Token { epoch, connection: 0 };
    for key in keys {
        let token = key.token()?;
        next = next.max(Token { connection: token.connection + 1, ..token });
    }
    if next.epoch > epoch {
        return Err(Fault::Unusable(
            "another Tandem disk is on it: use `disk remove` there. If etcd has lost that disk, add \
             it again with --recover. To do without the writes in its journal, clear the LUN's \
             reservations"
                .into(),
        ));
    }
    Key::of(next)
}

pub(super) async fn lay_out_if_reserved<T: Transport>(
    lun: Lun<T>,
    mut journal: Range<u64>,
) -> Result<Option<Volume>, AdminError> {
    on_own_thread(lun, async move |lun| {
        let (channel, mut lun) = (T::login(lun).await?, lun.clone());
        let keys = Registrar { channel: &channel, abort: false }.keys().await?;
        find_or_place_mark(&channel, &mut lun, &mut journal).await?;
        let (uri, journal_bytes) = (lun.to_stored(), journal.end - journal.start);
        let volume = Volume { uri, identity: lun.identity.clone(), journal_bytes };
        Ok((last_epoch(&keys)? > Epoch(0)).then_some(volume))
    })
    .await
}
