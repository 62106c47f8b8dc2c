//! The fences that commands raise, in order to shut owners out or to give a LUN back.

use std::ops::Range;

use tandem_log::Epoch;
use tandem_protocol::{ArrayOp, Token};

use super::look::Look;
use super::tenure::Tenure;
use super::trial::next_key;
use super::{Lun, Transport, confirm_unused, on_own_thread};
use crate::AdminError;
use crate::recheck::Recheck;
use crate::scsi::reservation::{Key, Registrar, Reservations};
use crate::scsi::{Fault, mark};

/// Raises the fence to `token`, unless it is there or higher already. A key alone does not show that:
/// a try that was cut short may have registered it, and preempted nobody.
pub(super) async fn fence<T: Transport>(lun: Lun<T>, token: Token) -> Result<(), AdminError> {
    on_own_thread(lun, async move |lun| {
        let (own, channel) = (Key::of(token)?, T::login(lun).await?);
        let registrar = Registrar { channel: &channel, abort: false };
        let (mark, keys) = (mark::of(&channel, lun.mark_sector).await?, registrar.keys().await?);
        let holder = registrar.holder().await?;
        // A later owner's mark may have moved with its journal.
        let has_later_owner =
            holder.map(Key::token).transpose()?.unwrap_or_default().epoch > token.epoch;
        if has_later_owner || (mark >= Some(own) && holder.is_none_or(|holder| holder >= own)) {
            return Ok(());
        }
        let keys: Vec<_> = keys.into_iter().chain(mark).collect();
        if keys.iter().any(|key| key.token().is_ok_and(|it| it.epoch > token.epoch)) {
            return Err(Fault::Unusable(
                "a later owner has begun to fence it, and has not finished: run the command again"
                    .into(),
            ));
        }
        let key = next_key(&keys, token.epoch)?.max(own);
        let fence = async { Tenure::fence(Look::for_command(lun, key).await?, lun, key).await };
        match fence.await {
            Err(Fault::Fenced | Fault::TokenUsed) => {
                Err(Fault::Lost("somebody else is fencing it".into()))
            }
            result => result,
        }
    })
    .await
}

/// Takes the reservation under a key which says that the LUN is given back in `epoch`.
///
/// The command may have been paused while a repeat gave the LUN back. `recheck` shows that of a pause before it.
/// After a later one, the mark is the repeat's, or has been overwritten.
async fn take_for_removal<T: Transport>(
    lun: &Lun<T>,
    epoch: Epoch,
    recheck: Recheck,
) -> Result<Tenure<T::Link>, Fault> {
    let channel = T::login(lun).await?;
    let mut keys = Registrar { channel: &channel, abort: false }.keys().await?;
    let mark = mark::of(&channel, lun.mark_sector).await?;
    keys.extend(mark);
    let listed_as = recheck.listed_as;
    confirm_unused(recheck).await?;
    let key = next_key(&keys, epoch)?.max(Key::of(Token::giving_back(epoch))?);
    let look = Look::for_listed_command(lun, key, listed_as).await?;
    mark::check(look.mark, key)?;
    let tenure = Tenure::take(look, lun, key).await?;
    if mark.is_some() && tenure.found_no_mark.get() {
        Registrar { channel: &tenure.channel, abort: false }.register(Key::NONE).await?;
        return Err(Fault::Lost("the copy of its fence has gone".into()));
    }
    tenure.complete().await?;
    Ok(tenure)
}

pub(super) async fn zero<T: Transport>(
    lun: Lun<T>,
    parts: Vec<Range<u64>>,
    epoch: Epoch,
    recheck: Recheck,
) -> Result<(), AdminError> {
    on_own_thread(lun, async move |lun| {
        let tenure = take_for_removal(lun, epoch, recheck).await?;
        for Range { start: offset, end } in parts {
            tenure
                .apply(ArrayOp::Zero { offset, len: end - offset, unmap: false, durable: true })
                .await?;
        }
        Ok(())
    })
    .await
}

pub(super) async fn give_back<T: Transport>(
    lun: Lun<T>,
    epoch: Epoch,
    recheck: Recheck,
) -> Result<(), AdminError> {
    on_own_thread(lun, async move |lun| {
        let tenure = take_for_removal(lun, epoch, recheck).await?;
        // The LUN's next disk tries unmapping afresh.
        tenure.rewrite_mark(Some(false)).await?;
        Registrar { channel: &tenure.channel, abort: false }.register(Key::NONE).await
    })
    .await
}
