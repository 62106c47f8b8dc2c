//! The journal's superblock: a copy of the disk's entry on its own volume, under the same fence.
//!
//! A write-through below the watermark leaves no invalidation record, and holders still have
//! records that are destaged or void. A recovery from an older entry would replay those over it. So
//! nothing is acknowledged on the array's word until the entry is here too. It also shows a
//! takeover that its entry is out of date, even when every host that knows better is away.
//!
//! It is written in the background when an epoch opens or the write set changes, and otherwise only
//! when a write-through or the journal needs it. Write-back and takeovers never wait for that.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use futures_util::future::join_all;
use tandem_log::{SECTOR_BYTES, checksum};

use super::Owner;
use super::array::{Backoff, MediumError};
use crate::limits::JOURNAL_SUPERBLOCK_BYTES;
use crate::rules::{Rule, holds};
use crate::share::{Permit, Turn};
use crate::task::{Signal, either, unless};
use crate::{ArrayOp, DiskSpec, Entry, LogVersion};

const MAGIC: [u8; 4] = *b"TDE1";
/// The magic, the checksum of the entry and its length.
const HEADER_BYTES: usize = 12;
const SLOT_BYTES: u64 = JOURNAL_SUPERBLOCK_BYTES / 2;

/// What the last [`JournalSuperblock::BYTES`] of a volume's journal hold. There are two slots, which
/// are written in turn, so that a torn write leaves the entry before it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct JournalSuperblock {
    slots: [Option<Entry>; 2],
}

impl JournalSuperblock {
    /// Its size.
    pub const BYTES: u64 = JOURNAL_SUPERBLOCK_BYTES;

    /// Where it is on the volume of a disk that [has a journal](DiskSpec::has_journal).
    pub fn extent(spec: &DiskSpec) -> Range<u64> {
        let start = spec.journal_ring().end;
        start..start + Self::BYTES
    }

    /// Whether a sector is the first of a slot that has been written.
    pub fn starts_slot(sector: &[u8]) -> bool {
        sector.starts_with(&MAGIC)
    }

    /// Reads both slots. One that is damaged or was never written counts as empty.
    pub fn decode(bytes: &[u8]) -> Self {
        let slot = |index: usize| {
            let bytes = bytes.get(index * SLOT_BYTES as usize..)?;
            let (header, rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
            let [magic, sum, len] = header.as_chunks().0 else { return None };
            let json = rest.get(..u32::from_le_bytes(*len) as usize)?;
            let intact = *magic == MAGIC && u32::from_le_bytes(*sum) == checksum(json);
            serde_json::from_slice(intact.then_some(json)?).ok()
        };
        Self { slots: [slot(0), slot(1)] }
    }

    /// The newest entry of this disk, and its slot. An earlier disk on the volume may have left others.
    fn newest_slot(&self, spec: &DiskSpec) -> Option<(u64, &Entry)> {
        let entries = (0..).zip(&self.slots).filter_map(|(slot, it)| Some((slot, it.as_ref()?)));
        entries.filter(|(_, it)| it.spec.id == spec.id).max_by_key(|(_, it)| it.log)
    }

    #[cfg(test)]
    pub(crate) fn holding(entry: Entry) -> Self {
        Self { slots: [Some(entry), None] }
    }

    /// The entries in both slots, whichever disks they are of.
    pub(crate) fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.slots.iter().flatten()
    }

    /// The newest entry of this disk.
    pub fn entry(&self, spec: &DiskSpec) -> Option<Entry> {
        let mut entry = self.newest_slot(spec)?.1.clone();
        entry.spec.volume.uri.clone_from(&spec.volume.uri);
        Some(entry)
    }

    fn encode(entry: &Entry) -> Bytes {
        let mut entry = entry.clone();
        // It may hold a password.
        entry.spec.volume.uri.clear();
        let json = loop {
            let json = serde_json::to_vec(&entry).expect("an entry has no maps");
            if HEADER_BYTES + json.len() <= SLOT_BYTES as usize {
                break json;
            }
            if !entry.unknown.is_empty() || !entry.spec.unknown.is_empty() {
                (entry.unknown, entry.spec.unknown) = Default::default();
                continue;
            }
            // A takeover from such an entry finds a gap in the log, and says so.
            assert!(!entry.voids.is_empty() || !entry.holders.is_empty(), "the rest is small");
            match entry.voids.len() {
                0 => entry.holders.truncate(entry.holders.len() / 2),
                voids => entry.voids.truncate(voids / 2),
            }
        };
        let (sum, len) = (checksum(&json).to_le_bytes(), (json.len() as u32).to_le_bytes());
        let mut bytes = [&MAGIC[..], &sum, &len, &json].concat();
        bytes.resize(bytes.len().next_multiple_of(SECTOR_BYTES as usize), 0);
        bytes.into()
    }
}

/// How far one claim has got with the superblock.
#[derive(Default)]
pub struct Progress {
    checked: Cell<bool>,
    written: Cell<Option<LogVersion>>,
    wanted: Cell<Option<LogVersion>>,
    changed: Signal,
    turn: Turn,
}

impl Owner {
    /// Ends a claim that the array has shown to be behind, and has the disk stopped unless the
    /// registry has a newer claim.
    pub(super) fn end_as_outdated(&self, reason: String) {
        self.disk.outdated_claim.replace(Some((self.epoch, reason)));
        self.end("the array knows of a newer owner");
    }

    pub(super) fn is_in_superblock(&self, offset: u64) -> bool {
        JournalSuperblock::extent(&self.entry.borrow().spec).contains(&offset)
    }

    /// Checks the entry against the superblock once the volume is fenced, and then keeps that current.
    pub(super) async fn keep_superblock(self: Rc<Self>) {
        let (progress, spec) = (&self.superblock, self.entry().spec.clone());
        let extent = JournalSuperblock::extent(&spec);
        let found = self.read_superblock(extent.start).await;
        let newest = found.newest_slot(&spec);
        if let Some((_, ahead)) = newest.filter(|(_, it)| !self.entry().log.descends_from(it.log))
            && holds(Rule::CheckSuperblock)
        {
            return self.end_as_outdated(format!(
                "etcd has gone back in time: the volume has a later entry, of epoch {}",
                ahead.log.opened
            ));
        }
        progress.checked.set(true);
        progress.changed.notify();

        let (mut slot, mut write_set) = (newest.map_or(1, |(slot, _)| slot), Vec::new());
        let mut backoff = Backoff::default();
        loop {
            let entry = self.entry();
            let has_new_members = entry.log.opened == self.epoch && entry.write_set != write_set;
            let is_wanted = || progress.wanted.get() > progress.written.get();
            if !has_new_members && !is_wanted() {
                either(self.changed.next(), progress.changed.next()).await;
                continue;
            }
            // Unless a guest waits for it, it takes its turn at the array like destage.
            let permit = unless(progress.changed.until(is_wanted), self.superblock_turn()).await;
            let entry = self.entry();
            slot = 1 - slot;
            let (offset, data) =
                (extent.start + slot * SLOT_BYTES, JournalSuperblock::encode(&entry));
            let write = ArrayOp::Write { offset, data, durable: true };
            let write = self.retry_unless_medium_error(write);
            let written = match permit {
                Some(permit) => self.on_permit(permit, write).await,
                None => write.await,
            };
            if let Err(MediumError) = written {
                // The other slot is next. With one slot left, a torn write leaves none.
                self.back_off(&mut backoff).await;
                continue;
            }
            backoff = Backoff::default();
            write_set.clone_from(&entry.write_set);
            progress.written.set(Some(entry.log));
            progress.changed.notify();
        }
    }

    async fn superblock_turn(&self) -> Permit {
        self.fenced().await;
        self.node.share.permit(&self.superblock.turn, self.weight()).await
    }

    /// A bad sector must not keep the disk closed. Its slot counts as empty until it is written again.
    async fn read_superblock(&self, offset: u64) -> JournalSuperblock {
        let read = |offset, len| self.retry_unless_medium_error(ArrayOp::Read { offset, len });
        if let Ok(bytes) = read(offset, JournalSuperblock::BYTES).await {
            return JournalSuperblock::decode(&bytes);
        }
        let slots = join_all([offset, offset + SLOT_BYTES].map(|at| read(at, SLOT_BYTES))).await;
        let slots =
            slots.into_iter().map(|it| it.unwrap_or_else(|_| vec![0; SLOT_BYTES as usize].into()));
        JournalSuperblock::decode(&slots.collect::<Vec<_>>().concat())
    }

    /// Waits until the entry is known not to be behind the superblock.
    pub async fn superblock_checked(&self) {
        self.superblock.changed.until(|| self.superblock.checked.get()).await;
    }

    /// Waits until the superblock has the entry as it is now.
    pub async fn write_superblock(&self) {
        let (progress, entry) = (&self.superblock, self.entry());
        if !self.is_entry_recoverable() {
            progress.wanted.set(Some(entry.log));
            progress.changed.notify();
            progress.changed.until(|| progress.written.get() >= Some(entry.log)).await;
        }
    }

    /// Whether a recovery would find the entry as it is now.
    pub(super) fn is_entry_recoverable(&self) -> bool {
        self.superblock.written.get() >= Some(self.entry.borrow().log)
            || !holds(Rule::SuperblockBeforeWriteThrough)
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::{DiskId, Seq};

    use super::*;
    use crate::recovery::tests::{after, attached_entry};

    fn slots(first: &Entry, second: &Entry) -> Vec<u8> {
        let mut bytes = JournalSuperblock::encode(first).to_vec();
        bytes.resize(SLOT_BYTES as usize, 0);
        [bytes, JournalSuperblock::encode(second).to_vec()].concat()
    }

    #[test]
    fn the_newest_intact_slot_of_the_disk_counts() {
        let old = attached_entry();
        let new = after(&old, |entry| entry.raise_watermark(Seq(8)));
        let mut bytes = slots(&new, &old);
        assert_eq!(JournalSuperblock::decode(&bytes).entry(&old.spec), Some(new));
        bytes[100] ^= 1;
        assert_eq!(JournalSuperblock::decode(&bytes).entry(&old.spec).as_ref(), Some(&old));
        let other = DiskSpec { id: DiskId(99), ..old.spec };
        assert_eq!(JournalSuperblock::decode(&bytes).entry(&other), None);
    }

    #[test]
    fn an_entry_too_large_for_a_slot_keeps_its_watermark() {
        let mut entry = after(&attached_entry(), |entry| entry.raise_watermark(Seq(8)));
        entry.voids = (1..5000).map(|at| Seq(at * 100)..Seq(at * 100 + 1)).collect();
        let read = JournalSuperblock::decode(&slots(&entry, &entry)).entry(&entry.spec).unwrap();
        assert_eq!(read.watermark, Seq(8));
    }
}
