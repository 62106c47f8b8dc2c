//! Writing and reading the array journal. `crate::volume::journal` knows what is where in it.
//!
//! A bad sector past the last frame does no harm. One that hides a frame, or the place where the
//! next would start, makes a takeover wait until it can be read or the operator accepts the loss.

use std::cell::Ref;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use tandem_log::record::{Record, RecordMeta};
use tandem_log::{SECTOR_BYTES, Seq, Span, frame};

use super::{Backoff, Failure, FencedVolume, MediumError};
use crate::owner::Claim;
use crate::volume::journal::{Frame, Journal};
use crate::{ArrayOp, Entry};

/// How often a takeover tries again to read a bad sector.
const REREAD_INTERVAL: Duration = Duration::from_secs(1);

/// What a bad sector in the journal has done to a takeover.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum JournalDamage {
    #[default]
    None,
    /// The takeover waits to be able to read this byte of the volume.
    Blocks(u64),
    /// The takeover waits to be able to zero this byte, which a resize has taken from the journal.
    NotZeroed(u64),
    /// The operator had the disk opened without the journal's end, so how far the log reached is unknown.
    CutShort,
}

impl FencedVolume {
    /// What is where in the journal. Never hold it across an `await`.
    pub fn journal(&self) -> Ref<'_, Journal> {
        self.journal.borrow()
    }

    pub fn journal_damage(&self) -> JournalDamage {
        self.journal_damage.get()
    }

    /// Frees the frames that an entry has done with. The claim must still have the entry before it.
    pub fn release_journal(&self, claim: &Claim, entry: &Entry) {
        let mut journal = self.journal.borrow_mut();
        journal.shorten(entry.short_ring_from);
        journal.release(entry.journal_head);
        let bytes_until = |end| claim.log_bytes_between(claim.watermark(), end);
        journal.pace(claim.watermark()..entry.watermark, bytes_until);
    }

    /// Takes the frames that a migration's source has written.
    pub fn adopt_journal(&self, frames: Vec<Frame>, tail: u64) {
        self.journal.borrow_mut().adopt(frames, tail);
    }

    /// The ring may have other than zeros up to this position.
    pub fn note_journal_data_until(&self, position: u64) {
        self.journal.borrow_mut().note_data_until(position);
    }

    async fn read_journal(
        &self,
        claim: &Claim,
        positions: Range<u64>,
    ) -> Result<Bytes, MediumError> {
        let read = |at: Range<u64>| {
            self.retry_unless_medium_error(
                claim,
                ArrayOp::Read { offset: at.start, len: at.end - at.start },
            )
        };
        let extents = self.journal.borrow().extents_of(positions);
        let halves = join_all(extents.map(read)).await;
        Ok(halves.into_iter().collect::<Result<Vec<_>, _>>()?.concat().into())
    }

    /// Reads as far as the first bad sector, which it finds by halving.
    async fn read_journal_prefix(&self, claim: &Claim, positions: Range<u64>) -> Bytes {
        let (mut prefix, mut step) = (Vec::new(), positions.end - positions.start);
        loop {
            let from = positions.start + prefix.len() as u64;
            step = step.min(positions.end - from);
            if step == 0 {
                return prefix.into();
            }
            match self.read_journal(claim, from..from + step).await {
                Ok(bytes) => {
                    prefix.extend_from_slice(&bytes);
                    step *= 2;
                }
                Err(MediumError) => step = step / SECTOR_BYTES / 2 * SECTOR_BYTES,
            }
        }
    }

    /// The last frame that a takeover reads may be one whose write had failed, and that only the array's
    /// cache shows. So it is written again, and counts as no copy unless that succeeds.
    pub async fn rewrite_inherited_frame(&self, claim: &Claim) {
        let Some(positions) = self.journal.borrow().inherited_frame() else { return };
        self.journal.borrow_mut().doubt_last_frame();
        if self.journal.borrow().inherited_bytes.is_none() {
            let is_whole =
                |it: &Bytes| frame::decode(claim.disk().id, positions.start, it).is_some();
            let read = self.read_journal(claim, positions.clone()).await.ok().filter(is_whole);
            self.journal.borrow_mut().inherited_bytes = read;
        }
        let Some(mut bytes) = self.journal.borrow().inherited_bytes.clone() else { return };
        let extents = self.journal.borrow().extents_of(positions);
        for at in extents {
            let data = bytes.split_to((at.end - at.start) as usize);
            let write = ArrayOp::Write { offset: at.start, data, durable: true };
            loop {
                match self.attempt(claim, write.clone()).await {
                    Ok(_) => break,
                    Err(Failure::Disconnected) => {}
                    Err(Failure::Medium | Failure::Rejected) => return,
                }
            }
        }
        self.journal.borrow_mut().note_written();
        claim.changed().notify();
    }

    /// Appends one frame. Only one is ever in flight, so a torn frame is always the last.
    pub async fn append_frame(&self, claim: &Claim, records: &[Record]) {
        claim.changed().until(|| self.journal.borrow().knows_next_place()).await;
        let position = self.journal.borrow().tail();
        let packed = frame::pack(position, records);
        let frame = packed.unwrap_or_else(|| frame::encode(position, records));
        // A resize does not wait for a frame whose records the mirrors have committed meanwhile.
        self.journal.borrow_mut().note_data_until(position + frame.len() as u64);
        // A recovery must find this frame's epoch, and a head that the frame does not overwrite.
        self.write_superblock(claim).await;
        claim.node().counters.borrow_mut().journal_bytes += frame.len() as u64;
        let mut backoff = Backoff::default();
        loop {
            self.fenced().await;
            let (mut bytes, round) = (frame.clone(), self.round());
            let extents = self.journal.borrow().extents_of(position..position + bytes.len() as u64);
            let writes = extents.map(|at| {
                let data = bytes.split_to((at.end - at.start) as usize);
                self.retry(claim, ArrayOp::Write { offset: at.start, data, durable: true })
            });
            join_all(writes).await;
            match self.count_write(claim, round).await {
                Ok(()) => break,
                Err(Failure::Disconnected) => {}
                Err(Failure::Medium | Failure::Rejected) => claim.back_off(&mut backoff).await,
            }
        }
        assert_eq!(self.journal().tail(), position, "one frame is in flight at a time");
        self.journal.borrow_mut().push(records, frame.len() as u64);
        self.journal.borrow_mut().note_written();
    }

    /// Reads the journal, after the login's fence and flush. Returns its records' metadata, and the highest commit
    /// point in them.
    pub async fn load_journal(&self, claim: &Claim) -> (Vec<RecordMeta>, Seq) {
        let (start, size) = (self.journal.borrow().tail(), self.journal.borrow().size_bytes());
        let (mut metas, mut committed) = (Vec::new(), Seq(0));
        let mut buffer = self.read_journal_prefix(claim, start..start + frame::HEADER_BYTES).await;
        loop {
            let position = self.journal.borrow().tail();
            // The size of the frame here, or of the header that shows that there is none.
            let needed = |bytes: &[u8]| {
                frame::peek(claim.disk().id, position, bytes).unwrap_or(frame::HEADER_BYTES)
            };
            if (buffer.len() as u64) < needed(&buffer) {
                let ahead = position..position + size.min(2 * frame::MAX_BYTES);
                buffer = self.read_journal_prefix(claim, ahead).await;
            }
            let len = needed(&buffer);
            if (buffer.len() as u64) < len.min(size) {
                if self.may_stop_at_bad_sector(claim, position + buffer.len() as u64) {
                    break;
                }
                claim.node().clock.sleep(REREAD_INTERVAL).await;
                continue;
            }
            self.journal_damage.set(JournalDamage::None);
            let Some(records) = frame::decode(claim.disk().id, position, &buffer) else { break };
            self.journal.borrow_mut().push(&records, len);
            committed = records.iter().map(|it| it.header().committed).fold(committed, Seq::max);
            metas.extend(records.iter().map(|record| record.meta().clone()));
            self.journal.borrow_mut().inherited_bytes = Some(buffer.split_to(len as usize));
        }
        self.rewrite_inherited_frame(claim).await;
        metas.sort_by_key(|meta| meta.seqs.start);
        metas.dedup();
        (metas, committed)
    }

    /// Whether a takeover may go on without what follows a bad sector. If not, it notes why it waits.
    fn may_stop_at_bad_sector(&self, claim: &Claim, position: u64) -> bool {
        let entry = claim.entry();
        let (disk, offset) = (&entry.spec.name, self.journal.borrow().offset_of(position));
        let was_blocked = self.journal_damage.take() != JournalDamage::None;
        // Only a closed and drained log needs no frame. A record there may have no other sound copy,
        // even if some holder lists it.
        if entry.is_closed_and_drained() {
            return true;
        }
        if claim.disk().consent.accepts_loss() {
            tracing::warn!(disk, offset, "giving up the array journal from a bad sector on");
            self.journal_damage.set(JournalDamage::CutShort);
            return true;
        }
        if !was_blocked {
            tracing::warn!(disk, offset, "the takeover waits: the array cannot read its journal");
        }
        self.journal_damage.set(JournalDamage::Blocks(offset));
        false
    }

    /// Lists the records of the frame that has `seq` and of all later ones, as far as they are intact.
    pub async fn list_journal_from(&self, claim: &Claim, seq: Seq) -> Vec<RecordMeta> {
        let mut unread = self.journal.borrow().frames_from(seq);
        let mut metas = Vec::new();
        while !unread.is_empty() {
            let ahead = unread.start..unread.end.min(unread.start + 2 * frame::MAX_BYTES);
            let mut buffer = self.read_journal_prefix(claim, ahead.clone()).await;
            while let Some(records) = frame::decode(claim.disk().id, unread.start, &buffer) {
                let bytes =
                    frame::peek(claim.disk().id, unread.start, &buffer).expect("it is a frame");
                metas.extend(records.iter().map(|record| record.meta().clone()));
                unread.start += bytes;
                buffer = buffer.slice(bytes as usize..);
            }
            if unread.start == ahead.start {
                break;
            }
        }
        metas
    }

    /// What so many invalidation records count for against the journal's pace, and against its room.
    pub fn journal_bytes_for(&self, records: u64) -> (u64, u64) {
        let frames = records / frame::MAX_PACKED_RECORDS as u64;
        (frames * frame::HEADER_BYTES, records * frame::HEADER_BYTES)
    }

    async fn fetch_from_packed_frame(
        &self,
        claim: &Claim,
        positions: Range<u64>,
        seqs: Range<Seq>,
    ) -> Vec<Record> {
        let Ok(sector) = self.read_journal(claim, positions.clone()).await else {
            self.journal.borrow_mut().mark_damaged(seqs.start);
            return Vec::new();
        };
        self.records_in_frame(claim, positions.start, &sector, seqs)
    }

    /// A frame's records within `seqs`, from the one at its start.
    fn records_in_frame(
        &self,
        claim: &Claim,
        position: u64,
        bytes: &Bytes,
        seqs: Range<Seq>,
    ) -> Vec<Record> {
        let records = frame::decode(claim.disk().id, position, bytes).unwrap_or_default();
        let wanted = records.into_iter().skip_while(|it| it.seqs().start != seqs.start);
        wanted.take_while(|it| it.seqs().start < seqs.end).collect()
    }

    /// Takes records from this claim's copy of a frame that it could not write again, and that the array may have lost.
    fn fetch_from_inherited_frame(&self, claim: &Claim, seqs: Range<Seq>) -> Option<Vec<Record>> {
        let journal = self.journal.borrow();
        let (positions, bytes) = (journal.inherited_frame()?, journal.inherited_bytes.as_ref()?);
        Some(self.records_in_frame(claim, positions.start, bytes, seqs)).filter(|it| !it.is_empty())
    }

    pub async fn fetch_from_journal(&self, claim: &Claim, seqs: Range<Seq>) -> Vec<Record> {
        if let Some(records) = self.fetch_from_inherited_frame(claim, seqs.clone()) {
            return records;
        }
        let packed = self.journal.borrow().packed_frame_with(seqs.start);
        if let Some(positions) = packed {
            return self.fetch_from_packed_frame(claim, positions, seqs).await;
        }
        let Some(Range { start, end }) = self.journal.borrow().locate(seqs.start) else {
            return Vec::new();
        };
        // A record's checksum covers its padding too.
        let len = seqs.bytes().next_multiple_of(claim.node().geometry.sector_bytes);
        let len = len.min(end - start);
        let bytes = self.read_journal_prefix(claim, start..start + len).await;
        let mut records = Record::parse_run(claim.disk().id, &bytes);
        if records.first().is_none_or(|first| first.seqs().start != seqs.start) {
            records.clear();
        }
        if records.is_empty() && (bytes.len() as u64) < len {
            self.journal.borrow_mut().mark_damaged(seqs.start);
        }
        records
    }
}
