//! What commands read from a LUN without a fence: its size, its journal, and the marks of earlier disks.

use std::collections::BTreeSet;
use std::future::ready;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tandem_log::SECTOR_BYTES;
use tandem_protocol::recovery::{JournalSuperblock, VolumeFacts};
use tandem_protocol::{JOURNAL_BYTES, Token};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::channel::{Channel, Link};
use super::layout::{MARK_ROOM_BYTES, mark_offset, searched_places};
use super::tenure::Limits;
use super::{Lun, Transport, on_own_thread};
use crate::journal_area::is_zeros;
use crate::labels::{HEAD_BYTES, Label};
use crate::scsi::mark::{self, is_mark};
use crate::scsi::reservation::{Key, Registrar, Reservations};
use crate::scsi::{Command, Fault, Nexus, identity};
use crate::types::LONGEST_SILENCE;
use crate::{AdminError, VolumeInfo};

const READS_AT_ONCE: usize = 64;
/// How long a recovery's search waits for an answer that needs no sector. Every other disk waits with it.
const SHORT_SILENCE: Duration = Duration::from_secs(10);
/// Version 0.2.0 could leave a mark in any sector. All are read this near to where one is most likely.
const NEAR_BYTES: u64 = 2 * JOURNAL_BYTES;

/// It changes nothing, so it ends when its caller gives up. A login that hangs would keep its thread.
pub(super) async fn inspect<T: Transport>(lun: Lun<T>) -> Result<VolumeInfo, AdminError> {
    let look = async |lun: &Lun<T>| {
        let channel = T::login(lun).await?;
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

/// Reads each place where `place_mark` can have put a mark, and all where a disk of about this one's
/// size has it, or of the size that the LUN's contents state, or one that about fills the LUN.
/// With `only_further_on`, it reads only those of the first
/// kind that are past this disk's own, and gives up once no read has ended for that long.
pub(super) async fn search_for_marks<T: Transport>(
    lun: Lun<T>,
    only_further_on: Option<Duration>,
) -> Result<Vec<Token>, AdminError> {
    on_own_thread(lun, async move |lun| {
        let [short, long] = only_further_on.map_or([Duration::MAX; 2], |it| [SHORT_SILENCE, it]);
        let channel = unless_silent(short, T::login(lun)).await?;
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

/// A bad sector among a guest's data must not keep its LUN out, so a search passes over it.
async fn read_unless_bad(
    channel: &Channel<impl Link>,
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

/// Reads the journal's place. It also returns the offset of the mark's, if that holds other data. A recovery
/// searches with this, so it gives up if the LUN stops answering.
pub(super) async fn read_spare<T: Transport>(
    lun: Lun<T>,
    journal: Range<u64>,
) -> Result<(Vec<u8>, Option<u64>), AdminError> {
    on_own_thread(lun, async move |lun| {
        let channel = unless_silent(LONGEST_SILENCE, T::login(lun)).await?;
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
pub(super) async fn peek<T: Transport>(
    lun: Lun<T>,
    extents: [Range<u64>; 2],
) -> Result<(Token, [Option<Bytes>; 2]), AdminError> {
    on_own_thread(lun, async move |lun| {
        let channel = T::login(lun).await?;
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
async fn read_finding_bad_sectors<T: Transport>(
    channel: &Channel<T::Link>,
    lun: &Lun<T>,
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

/// Whether the disk has had its journal further on than `lun` has it. Only a mark that follows this disk's
/// own superblock counts: its guest has never reached that, and an earlier disk's guest did not know its id.
pub(super) async fn has_journal_further_on<T: Transport>(
    channel: &Channel<T::Link>,
    lun: &Lun<T>,
) -> Result<bool, Fault> {
    let (Some(disk), Some(_)) = (lun.disk, lun.mark_sector) else { return Ok(false) };
    let (own_end, lun_bytes) = (mark_offset(lun), Limits::read(channel).await?.size_bytes);
    let shows_move = async |place| {
        let sector = read_unless_bad(channel, place, SECTOR_BYTES).await?;
        if !sector.is_some_and(|it| is_mark(&it)) {
            return Ok(false);
        }
        let (start, len) = (place - JournalSuperblock::BYTES, JournalSuperblock::BYTES / 2);
        let first = read_unless_bad(channel, start, len).await?;
        let second = read_unless_bad(channel, start + len, len).await?;
        let facts = VolumeFacts::new(Token::default(), lun_bytes, &[first, second]);
        Ok(facts.last_entry().is_some_and(|it| it.spec.id == disk && it.had_journal_past(own_end)))
    };
    let places = stream::iter(searched_places(own_end.saturating_add(1)..lun_bytes));
    places.map(&shows_move).buffer_unordered(READS_AT_ONCE).try_any(ready).await
}
