//! Trying a LUN's fencing before a disk is put on it, and giving the LUN back afterwards.
//!
//! The trial uses tokens of epoch zero, which every real owner outranks. On a forgotten disk's LUN it goes on from
//! that disk's last token, and leaves the LUN reserved, since nobody knows all the sessions that may hold a write.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tandem_log::{Epoch, SECTOR_BYTES};
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::{ArrayOp, Growth, JOURNAL_BYTES, MAX_DISK_BYTES, Token, Volume};
use tokio::sync::oneshot;
use tokio::task::{LocalSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use super::caller::Caller;
use super::channel::{Channel, LOOK_EVERY};
use super::initiator::{self, Look, login, login_and_take, login_as};
use super::tenure::{Limits, Tenure};
use super::uri::Lun;
use super::{identity, path, unmapping};
use crate::journal_area::is_zeros;
use crate::labels::{HEAD_BYTES, Label};
use crate::recheck::Recheck;
use crate::scsi::mark;
use crate::scsi::reservation::{Key, Registrar, Reservations};
use crate::scsi::{Command, Fault, Nexus};
use crate::types::LONGEST_SILENCE;
use crate::{AdminError, Adopted, FenceTrial, VolumeInfo};

/// Taken from the journal for the mark, when the LUN has not a sector to spare.
const MARK_ROOM_BYTES: u64 = 1 << 20;

/// A size is round if it is up to [`MOST_UNITS`] of one of these.
const UNITS: [u64; 4] = [1 << 20, 1_000_000_000, 1 << 30, 1 << 40];
const MOST_UNITS: u64 = 2048;
/// The journal of a disk of any other size is shortened, so that its mark is at a multiple of this.
const MARK_STRIDE_BYTES: u64 = JOURNAL_BYTES / 2;
pub(super) const READS_AT_ONCE: usize = 64;
/// How long a recovery's search waits for an answer that needs no sector. Every other disk waits with it.
const SHORT_SILENCE: Duration = Duration::from_secs(10);
/// Version 0.2.0 could leave a mark in any sector. All are read this near to where one is most likely.
const NEAR_BYTES: u64 = 2 * JOURNAL_BYTES;

const NO_ABORT_RISK: &str = "a write that an old owner had already sent when it was fenced may \
    still land, on top of newer data, unless LOGICAL UNIT RESET waits for it, as it does on tgt";

/// It changes nothing, so it ends when its caller gives up. A login that hangs would keep its thread.
pub(super) async fn inspect(lun: Lun) -> Result<VolumeInfo, AdminError> {
    let look = async |lun: &Lun| {
        let channel = login(lun).await?;
        let identity = identity::read(&channel).await?;
        let size_bytes = Limits::read(&channel).await?.size_bytes;
        Ok(VolumeInfo { identity, size_bytes, fence: Token::default() })
    };
    let (_waiting, given_up) = oneshot::channel::<()>();
    on_own_thread(lun, async move |lun| {
        tokio::select! {
            found = look(lun) => found,
            _ = given_up => Err(Fault::Lost("nobody waits for its answer".into())),
        }
    })
    .await
}

/// That two portals show no reservation proves nothing. One that shows this disk's own is under its
/// fence, even if no `known` portal answers. A key below the mark has lost the LUN, so a portal that
/// shows one has reservations of its own.
pub(super) async fn check_paths(
    lun: Lun,
    known: Vec<String>,
    epoch: Epoch,
) -> Result<(), AdminError> {
    on_own_thread(lun, async move |lun| {
        let new: Vec<_> = lun.portals.iter().filter(|it| !known.contains(it)).cloned().collect();
        if new.is_empty() {
            return Ok(());
        }
        let mut holder = path::check_all(lun, &known).await?;
        let mark = mark::of(&login(lun).await?, lun.mark_sector).await?;
        // A login may have come in between.
        if holder < mark {
            holder = path::check_all(lun, &known).await?;
        }
        let holder = holder.filter(|key| key.is_an_owners() && Some(*key) >= mark);
        match holder.map(Key::token).transpose()? {
            Some(token) if token.epoch <= epoch => Ok(()),
            _ => Err(Fault::Unusable(format!(
                "through {}, this disk does not hold its reservation, so nothing shows that a fence \
                 there would stop an old owner: attach the disk first, and give only the portals of \
                 one array",
                new.join(" and ")
            ))),
        }
    })
    .await
}

/// Makes every check that a user of the LUN does not notice. It takes no reservation, and resets nothing.
pub(super) async fn survey(
    lun: Lun,
    mut journal: Range<u64>,
    allow_no_abort: bool,
) -> Result<Adopted, AdminError> {
    on_own_thread(lun, async move |lun| {
        // Before anything is registered, in case a portal leads elsewhere.
        path::check_all(lun, &[]).await?;
        let (channel, mut lun) = (login(lun).await?, lun.clone());
        let mark_offset = find_or_place_mark(&channel, &mut lun, &mut journal).await?;
        let first = next_key(&registered_keys(&channel).await?, Epoch(0))?;
        if !allow_no_abort && lacks_abort(&lun, first).await? {
            return Err(no_abort());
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
async fn lacks_abort(lun: &Lun, loser_key: Key) -> Result<bool, Fault> {
    let (caller, winner_key) = (Caller::of_command(lun, 0), Key(loser_key.0 + 1));
    let (side, loser) = caller.open(lun).await?;
    let winner = caller.insist_on(side.other(), lun).await?;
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
pub(super) async fn end_trial(lun: Lun) -> Result<(), AdminError> {
    on_own_thread(Lun { abort: false, ..lun }, async move |lun| {
        let keys = registered_keys(&login(lun).await?).await?;
        if keys.is_empty() {
            return Ok(());
        }
        let taken = login_and_take(lun, next_key(&keys, Epoch(0))?).await?;
        Registrar { channel: &taken.channel, abort: false }.register(Key::NONE).await
    })
    .await
}

/// Has one session fence another. Every other initiator's writes fail meanwhile.
pub(super) async fn try_fence(
    lun: Lun,
    is_reserved: bool,
    allow_no_abort: bool,
) -> Result<FenceTrial, AdminError> {
    on_own_thread(lun, async move |lun| {
        // Before anything is registered, in case a portal leads elsewhere.
        path::check_all(lun, &[]).await?;
        let keys = registered_keys(&login(lun).await?).await?;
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
            return Err(no_abort());
        }
        let warning = (!abort)
            .then(|| format!("fencing without PREEMPT AND ABORT has a risk: {NO_ABORT_RISK}"));
        let uri = Lun { abort, ..lun.clone() }.to_stored();
        Ok(FenceTrial { uri, warning, has_sent_data: has_sent_data.get() })
    })
    .await
}

fn no_abort() -> Fault {
    Fault::Unusable(format!(
        "the target has no PREEMPT AND ABORT, so {NO_ABORT_RISK}. Use another target, or \
         accept that risk with --allow-preempt-without-abort"
    ))
}

async fn registered_keys(channel: &Channel) -> Result<Vec<Key>, Fault> {
    Registrar { channel, abort: false }.keys().await.map_err(|fault| match fault {
        Fault::Unsupported(_) => Fault::Unusable(
            "the target has no SCSI-3 persistent reservations, so it cannot stop an old owner \
             from writing: turn them on, or use another target"
                .into(),
        ),
        fault => fault,
    })
}

async fn check_flush(channel: &Channel) -> Result<(), Fault> {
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

pub(super) async fn lay_out_if_reserved(
    lun: Lun,
    mut journal: Range<u64>,
) -> Result<Option<Volume>, AdminError> {
    on_own_thread(lun, async move |lun| {
        let (channel, mut lun) = (login(lun).await?, lun.clone());
        let keys = Registrar { channel: &channel, abort: false }.keys().await?;
        find_or_place_mark(&channel, &mut lun, &mut journal).await?;
        let (uri, journal_bytes) = (lun.to_stored(), journal.end - journal.start);
        let volume = Volume { uri, identity: lun.identity.clone(), journal_bytes };
        Ok((last_epoch(&keys)? > Epoch(0)).then_some(volume))
    })
    .await
}

/// Reads each place where [`place_mark`] can have put a mark, and all where a disk of about this one's
/// size has it, or of the size that the LUN's contents state, or one that about fills the LUN.
/// With `only_further_on`, it reads only those of the first
/// kind that are past this disk's own, and gives up once no read has ended for that long.
pub(super) async fn search_for_marks(
    lun: Lun,
    only_further_on: Option<Duration>,
) -> Result<Vec<Token>, AdminError> {
    on_own_thread(lun, async move |lun| {
        let [short, long] = only_further_on.map_or([Duration::MAX; 2], |it| [SHORT_SILENCE, it]);
        let channel = unless_silent(short, login(lun)).await?;
        let Limits { size_bytes: lun_bytes, transfer_bytes, .. } =
            unless_silent(short, Limits::read(&channel)).await?;
        let within = if only_further_on.is_some() { mark_offset(lun) + 1 } else { 0 }..lun_bytes;
        let sectors = searched_places(within).into_iter().map(|place| (place, SECTOR_BYTES));
        let read = async |(offset, len)| {
            let bytes = read_unless_bad(&channel, offset, len).await?;
            Ok::<_, Fault>(mark::tokens_in(&bytes.unwrap_or_default()))
        };
        let mut reads = stream::iter(sectors).map(&read).buffer_unordered(READS_AT_ONCE);
        let mut tokens = Vec::new();
        while let Some(found) = unless_silent(long, reads.try_next()).await? {
            tokens.extend(found);
        }
        if only_further_on.is_some() {
            return Ok(tokens);
        }

        // No mark is before the end of the shortest journal.
        let before =
            |place: u64| place.saturating_sub(NEAR_BYTES).max(JOURNAL_BYTES - MARK_ROOM_BYTES);
        let mut head = Vec::new();
        for offset in (0..HEAD_BYTES).step_by(transfer_bytes as usize) {
            let len = transfer_bytes.min(HEAD_BYTES - offset);
            head.extend(read_unless_bad(&channel, offset, len).await?.unwrap_or_default());
            head.resize((offset + len) as usize, 0);
        }
        let stated = Label::find(&head).map(|label| label.end.min(lun_bytes));
        let stated = stated.map(|size| size.next_multiple_of(SECTOR_BYTES) + JOURNAL_BYTES);
        let mut end = 0;
        for place in BTreeSet::from_iter(stated.into_iter().chain([mark_offset(lun), lun_bytes])) {
            let start = before(place).max(end);
            end = lun_bytes.min(place.saturating_add(NEAR_BYTES));
            for offset in (start..end).step_by(transfer_bytes as usize) {
                tokens.extend(read((offset, transfer_bytes.min(end - offset))).await?);
            }
        }
        Ok(tokens)
    })
    .await
}

/// Every place `within` a part of a LUN where [`place_mark`] can have put a mark.
pub(super) fn searched_places(within: Range<u64>) -> BTreeSet<u64> {
    let end = within.end.min(MAX_DISK_BYTES + JOURNAL_BYTES + 1);
    let strides = (0..end).step_by(MARK_STRIDE_BYTES as usize).skip(1);
    round_places().chain(strides).filter(|place| within.contains(place)).collect()
}

/// A bad sector among a guest's data must not keep its LUN out, so a search passes over it.
pub(super) async fn read_unless_bad(
    channel: &Channel,
    offset: u64,
    len: u64,
) -> Result<Option<Bytes>, Fault> {
    match channel.retry(&Command::read(offset, len)).await {
        Err(Fault::Medium(_) | Fault::Unusable(_) | Fault::Failed { .. }) => Ok(None),
        bytes => bytes.map(Some),
    }
}

async fn unless_silent<T>(
    limit: Duration,
    work: impl Future<Output = Result<T, Fault>>,
) -> Result<T, Fault> {
    timeout(limit, work)
        .await
        .unwrap_or_else(|_| Err(Fault::Lost(format!("it has not answered for {limit:?}"))))
}

/// It registers no key, so any reservation stops its writes. On tgt none stops an unmap, so it ends at the unit
/// attention that an owner's login leaves. It makes no flush, which could take an owner's error.
pub(super) async fn try_unmapping(
    lun: Lun,
    ring: Range<u64>,
    recheck: Recheck,
) -> Result<(String, Option<String>), AdminError> {
    on_own_thread(lun, async move |lun| {
        let channel = login_as(lun, recheck.listed_as).await?;
        let mut limits = Limits::read(&channel).await?;
        confirm_unused(recheck).await?;
        let run = async |command| run_until_disturbed(&channel, command).await;
        limits.granules.take_if(|_| !lun.unmap);
        // Another `disk add` writes zeros there, once, if its own unmap is ignored.
        let twice = async {
            match unmapping::works(&run, limits, ring.clone()).await? {
                Some(true) => unmapping::works(&run, limits, ring.clone()).await,
                first => Ok(first),
            }
        };
        let works = match twice.await {
            Err(fault @ (Fault::Lost(_) | Fault::Standby)) => return Err(fault),
            tried => tried.ok().flatten(),
        };
        let (unmap, has_unmapped_data) = (lun.unmap && works != Some(false), works == Some(true));
        let warning = (works == Some(false)).then(|| {
            "a sector that the LUN had unmapped did not read as zeros, so trims will write zeros, and \
             give no space back"
                .into()
        });
        Ok((Lun { unmap, has_unmapped_data, ..lun.clone() }.to_stored(), warning))
    })
    .await
}

/// Comes after the last command that is repeated at a unit attention, and before the first write.
pub(super) async fn confirm_unused(recheck: Recheck) -> Result<(), Fault> {
    recheck.passes().await.then_some(()).ok_or(Fault::Lost("the disk has come into use".into()))
}

/// Runs a command, and ends the session at a unit attention, which may be the only sign of an owner's login.
pub(super) async fn run_until_disturbed(
    channel: &Channel,
    command: Command,
) -> Result<Bytes, Fault> {
    match channel.run(&command).await {
        Err(event @ Fault::Attention(_)) => Err(channel.end(event)),
        answer => answer,
    }
}

/// The latest epoch among a LUN's keys. It fails if one of them is another program's.
fn last_epoch(keys: &[Key]) -> Result<Epoch, Fault> {
    keys.iter().try_fold(Epoch(0), |last, key| Ok(last.max(key.token()?.epoch)))
}

/// Reads the journal's place. It also returns the offset of the mark's, if that holds other data. A recovery
/// searches with this, so it gives up if the LUN stops answering.
pub(super) async fn read_spare(
    lun: Lun,
    journal: Range<u64>,
) -> Result<(Vec<u8>, Option<u64>), AdminError> {
    on_own_thread(lun, async move |lun| {
        let channel = unless_silent(LONGEST_SILENCE, login(lun)).await?;
        let most = unless_silent(LONGEST_SILENCE, Limits::read(&channel)).await?.transfer_bytes;
        let mut ring = Vec::new();
        for offset in journal.clone().step_by(most as usize) {
            let read = Command::read(offset, most.min(journal.end - offset));
            let read = channel.retry(&read);
            ring.extend_from_slice(&unless_silent(LONGEST_SILENCE, read).await?);
        }
        if ring.len() as u64 != journal.end - journal.start {
            return Err(Fault::Short);
        }
        let Some(offset) = lun.mark_sector.map(|sector| sector * SECTOR_BYTES) else {
            return Ok((ring, None));
        };
        let is_free = async {
            Ok(is_zeros(&channel.retry(&Command::read(offset, SECTOR_BYTES)).await?)
                || mark::read(&channel, offset).await?.is_some())
        };
        let is_free = unless_silent(LONGEST_SILENCE, is_free).await?;
        Ok((ring, (!is_free).then_some(offset)))
    })
    .await
}

/// The LUN's fence, and the bytes of each extent that has no bad sector. A reservation stops only writes.
pub(super) async fn peek(
    lun: Lun,
    extents: [Range<u64>; 2],
) -> Result<(Token, [Option<Bytes>; 2]), AdminError> {
    on_own_thread(lun, async move |lun| {
        let channel = login(lun).await?;
        let mut bytes = [None, None];
        for (read, Range { start, end }) in bytes.iter_mut().zip(extents) {
            let command = Command::read(start, end - start);
            *read = match read_finding_bad_sectors(&channel, lun, &command).await {
                Err(Fault::Medium(_)) => None,
                result => Some(result?),
            };
        }
        let mut keys = Registrar { channel: &channel, abort: false }.keys().await?;
        if let Some(sector) = lun.mark_sector {
            keys.extend(mark::read(&channel, sector.saturating_mul(SECTOR_BYTES)).await?);
        }
        let fence = keys.into_iter().max().map(Key::token).transpose()?.unwrap_or_default();
        Ok((fence, bytes))
    })
    .await
}

/// LIO does not say that a sector is bad. One is, if it fails again between two reads of the mark that work.
async fn read_finding_bad_sectors(
    channel: &Channel,
    lun: &Lun,
    read: &Command,
) -> Result<Bytes, Fault> {
    let first = match channel.retry(read).await {
        Err(fault) if fault.is_vague() && lun.mark_sector.is_some() => fault,
        result => return result,
    };
    mark::of(channel, lun.mark_sector).await?;
    match channel.retry(read).await {
        Err(again @ Fault::Failed { code, .. }) if again == first => {
            mark::of(channel, lun.mark_sector).await.and(Err(Fault::Medium(code)))
        }
        result => result,
    }
}

/// Raises the fence to `token`, unless it is there or higher already. A key alone does not show that:
/// a try that was cut short may have registered it, and preempted nobody.
pub(super) async fn fence(lun: Lun, token: Token) -> Result<(), AdminError> {
    on_own_thread(lun, async move |lun| {
        let (own, channel) = (Key::of(token)?, login(lun).await?);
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
async fn take_for_removal(lun: &Lun, epoch: Epoch, recheck: Recheck) -> Result<Tenure, Fault> {
    let channel = login(lun).await?;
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

pub(super) async fn zero(
    lun: Lun,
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

pub(super) async fn give_back(lun: Lun, epoch: Epoch, recheck: Recheck) -> Result<(), AdminError> {
    on_own_thread(lun, async move |lun| {
        let tenure = take_for_removal(lun, epoch, recheck).await?;
        // The LUN's next disk tries unmapping afresh.
        tenure.rewrite_mark(Some(false)).await?;
        Registrar { channel: &tenure.channel, abort: false }.register(Key::NONE).await
    })
    .await
}

/// Lays a larger disk out on a LUN that has grown. It writes nothing.
pub(super) async fn grow(
    mut lun: Lun,
    from: Volume,
    size_bytes: u64,
) -> Result<Growth, AdminError> {
    let lun_bytes = inspect(lun.clone()).await?.size_bytes;
    let mut journal = size_bytes..size_bytes + JOURNAL_BYTES;
    if journal.end > lun_bytes {
        return Err(AdminError::Refused(format!(
            "the LUN has {lun_bytes} bytes, and the disk and its journal would need {}: grow the LUN \
             on the SAN first",
            journal.end
        )));
    }
    let (old_end, last) = (mark_offset(&lun), last_place(journal.end, lun_bytes));
    // A disk that now fills its LUN needs no room for a mark that is there already.
    if [last, journal.end].into_iter().flat_map(places_for_mark).any(|place| place == old_end) {
        let volume = Volume { journal_bytes: old_end - size_bytes, ..from.clone() };
        let moves_journal_until = Some(old_end + SECTOR_BYTES);
        return Ok(Growth { size_bytes, from, volume, moves_journal_until });
    }
    lun.old_mark_sector = lun.mark_sector;
    // Version 0.2.0 may have ended the journal in any sector, from which it must move even if it
    // reaches no place that is searched. Its next move may reach one.
    if place_mark(&mut lun, &mut journal, lun_bytes)
        < old_end.saturating_add(JournalSuperblock::BYTES)
    {
        (journal.end, lun.mark_sector) = (last, Some(last / SECTOR_BYTES));
    }
    let moves_journal_until = Some(journal.end + SECTOR_BYTES);
    // The least growth puts the new superblock on the old mark, so no later login can read that. Until
    // then, the owner may yet note there that the LUN ignores unmaps.
    lun.unmap &= old_end != journal.end - JournalSuperblock::BYTES;
    let (uri, journal_bytes) = (lun.to_stored(), journal.end - journal.start);
    let volume = Volume { uri, journal_bytes, ..from.clone() };
    Ok(Growth { size_bytes, from, volume, moves_journal_until })
}

pub(super) fn mark_offset(lun: &Lun) -> u64 {
    lun.mark_sector.unwrap_or(0).saturating_mul(SECTOR_BYTES)
}

/// Where the disks of round sizes have their marks.
fn round_places() -> impl Iterator<Item = u64> {
    let sizes = UNITS.iter().flat_map(|unit| (1..=MOST_UNITS).map(move |count| count * unit));
    sizes.map(|size| size + JOURNAL_BYTES).flat_map(|end| [end, end - MARK_ROOM_BYTES])
}

/// The last place for a mark that a journal which may reach `end` leaves on the LUN.
fn last_place(end: u64, lun_bytes: u64) -> u64 {
    if end >= lun_bytes { end - MARK_ROOM_BYTES } else { end }
}

/// Where a journal that may reach `last` can end, in order: at the last place that [`search_for_marks`]
/// reads, or at one so near before it that a resize could not move a superblock from there.
pub(super) fn places_for_mark(last: u64) -> Vec<u64> {
    let stride = last - last % MARK_STRIDE_BYTES;
    let places: BTreeSet<_> = round_places().chain([stride]).filter(|it| *it <= last).collect();
    let best = places.last().copied().unwrap_or(stride);
    places.range(best.saturating_sub(JournalSuperblock::BYTES)..).copied().collect()
}

/// Ends the journal at a place that [`search_for_marks`] reads, puts the mark there, and returns its
/// offset. Once the target has lost its reservation, nothing else shows that the LUN was used.
pub(super) fn place_mark(lun: &mut Lun, journal: &mut Range<u64>, lun_bytes: u64) -> u64 {
    journal.end = places_for_mark(last_place(journal.end, lun_bytes)).into_iter().fold(0, u64::max);
    lun.mark_sector = Some(journal.end / SECTOR_BYTES);
    journal.end
}

/// The same, unless a disk of this size has left its mark in another place that it can have, whether it
/// filled its LUN then or not. Version 0.2.0 put every mark at the last. Of several, the latest counts.
async fn find_or_place_mark(
    channel: &Channel,
    lun: &mut Lun,
    journal: &mut Range<u64>,
) -> Result<u64, Fault> {
    let lun_bytes = Limits::read(channel).await?.size_bytes;
    let lasts = [journal.end, journal.end - MARK_ROOM_BYTES];
    let places: BTreeSet<_> = lasts.into_iter().flat_map(places_for_mark).chain(lasts).collect();
    place_mark(lun, journal, lun_bytes);
    let mut marks = Vec::new();
    for &place in places.range(..lun_bytes) {
        marks.extend(mark::read(channel, place).await?.map(|key| (key, place)));
    }
    if let Some((_, place)) = marks.into_iter().max() {
        (journal.end, lun.mark_sector) = (place, Some(place / SECTOR_BYTES));
    }
    Ok(journal.end)
}

/// Has one session fence another, through the next portal if there are several, and leaves the LUN as it was. Returns whether the target has
/// PREEMPT AND ABORT, or `None` if the trial was disturbed.
async fn try_fencing(
    lun: &Lun,
    allow_no_abort: bool,
    Key(first): Key,
    has_sent_data: &Cell<bool>,
) -> Result<Option<bool>, Fault> {
    let take =
        async |step, abort| login_and_take(&Lun { abort, ..lun.clone() }, Key(first + step)).await;

    let taken = take(0, false).await?;
    if taken.had_an_owner() {
        // No later taker will find a key by which to abort the last owner's writes.
        initiator::outwait_losers(&taken, Key(first)).await?;
    }
    let mut channels = vec![taken.channel];
    let trial = async {
        if path::check_all(lun, &[]).await? != Some(Key(first)) {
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
        // Nobody will end this session, so a write could be held up, and land at any later time. These two
        // would change nothing. LIO takes the first from anybody.
        for write in [Command::write(0, Bytes::new()), Command::rewrite_zeros(0)] {
            if channels[0].retry(&write).await == Err(Fault::Conflict) {
                return Ok(Some(aborts));
            }
        }
        // The bytes that are there already, in case the target lets them through.
        let sector = channels[1].retry(&Command::read(0, SECTOR_BYTES)).await?;
        has_sent_data.set(true);
        match channels[0].retry(&Command::write(0, sector)).await {
            Err(Fault::Conflict) => Ok(Some(aborts)),
            Err(fault) => Err(fault),
            Ok(_) if registrar.holder().await? != Some(holder) => Ok(None),
            Ok(_) => Err(Fault::Unusable(
                "the target does not enforce its reservations: use another target".into(),
            )),
        }
    };
    let fencing = trial.await;
    if let Some(channel) = channels.last().filter(|_| !Key(first).is_an_owners()) {
        Registrar { channel, abort: false }.register(Key::NONE).await?;
    }
    fencing
}

/// tgt answers only the last of the resets that wait for one command, so silence is no refusal.
async fn try_reset(channel: &Channel) -> Result<(), Fault> {
    match timeout(10 * LOOK_EVERY, channel.reset()).await {
        Ok(Err(why @ (Fault::NoReset | Fault::ResetRefused))) => Err(Fault::Unusable(format!(
            "the target has no PREEMPT AND ABORT, and {why}: use another target"
        ))),
        Ok(reset) => reset,
        Err(_) => Err(Fault::Lost("it has not answered LOGICAL UNIT RESET".into())),
    }
}

/// A key of `epoch` above all of `keys`. A key of a later epoch means that a disk is on the LUN.
fn next_key(keys: &[Key], epoch: Epoch) -> Result<Key, Fault> {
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

/// Sessions cannot move between threads, and callers' tasks can.
pub(super) async fn on_own_thread<T: Send + 'static>(
    lun: Lun,
    work: impl AsyncFnOnce(&Lun) -> Result<T, Fault> + Send + 'static,
) -> Result<T, AdminError> {
    let address = lun.to_string();
    let result = spawn_blocking(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        LocalSet::new().block_on(&runtime, work(&lun))
    });
    result.await.unwrap_or_else(|error| Err(Fault::Lost(error.to_string()))).map_err(|fault| {
        match fault {
            Fault::Lost(_) | Fault::Standby => {
                AdminError::Unreachable { address, source: std::io::Error::other(fault) }
            }
            fault => AdminError::Refused(format!("cannot use {address}: {fault}")),
        }
    })
}
