//! The volume's part in growing a disk: zeros, and the superblock at its new place. `crate::owner::change` has the steps.

use std::ops::Range;
use std::time::Duration;

use tandem_log::SECTOR_BYTES;

use super::journal::JournalDamage;
use super::{Failure, FencedVolume};
use crate::owner::Claim;
use crate::rules::{Rule, holds};
use crate::volume::map_area::MapArea;
use crate::volume::stamp::Round;
use crate::volume::superblock::JournalSuperblock;
use crate::{ArrayOp, DiskSpec, Refusal, Stamp};

/// How often a takeover tries again to zero a bad sector.
const REWRITE_INTERVAL: Duration = Duration::from_secs(1);

pub fn zero_request((offset, len): (u64, u64)) -> ArrayOp {
    ArrayOp::Zero { offset, len, unmap: true, durable: true }
}

impl FencedVolume {
    /// The offset and the length of each piece of a range that one request can zero, in order.
    pub fn pieces(&self, mut rest: Range<u64>) -> impl Iterator<Item = (u64, u64)> {
        std::iter::from_fn(move || {
            let most = self.connection.zero_size.sectors() * SECTOR_BYTES;
            let (offset, len) = (rest.start, most.min(rest.end.saturating_sub(rest.start)));
            rest.start += len;
            (len > 0).then_some((offset, len))
        })
    }

    /// Stamps the zeros that were written in `round`. Returns `false` if the volume may have lost some.
    pub async fn stamp_zeros(&self, claim: &Claim, round: Round) -> bool {
        if !holds(Rule::StampZeros) {
            return true;
        }
        if self.round() == round {
            self.note_durable_write(claim);
            self.stamp_at_once(claim).await;
        }
        self.round() == round
    }

    /// Tries a request through a few broken connections.
    pub async fn insist_on(&self, claim: &Claim, request: ArrayOp) -> Result<(), Refusal> {
        const TRIES: usize = 8;
        for _ in 0..TRIES {
            match self.attempt(claim, request.clone()).await {
                Ok(_) => return Ok(()),
                Err(Failure::Disconnected) => {}
                Err(Failure::Medium | Failure::Rejected) => break,
            }
        }
        let detail = self.detail(claim.node().now());
        Err(Refusal::NotChanged(detail.unwrap_or("the array keeps failing".into())))
    }

    /// Writes both slots of the superblock at their place for `spec`, and returns their stamp.
    pub async fn copy_superblock(&self, claim: &Claim, spec: &DiskSpec) -> Result<Stamp, Refusal> {
        let (data, stamp) = self.next_superblock(claim, spec).await;
        for slot in
            JournalSuperblock::slots(spec).into_iter().filter(|_| holds(Rule::StampNewSuperblock))
        {
            self.insist_on(
                claim,
                ArrayOp::Write { offset: slot.start, data: data.clone(), durable: true },
            )
            .await?;
        }
        Ok(stamp)
    }

    /// For a takeover: zeroes the journal's old place, if the disk has grown since the last epoch, and
    /// takes the maps of written chunks along. The swap that opens the epoch must record the stamp.
    pub async fn zero_old_journal(&self, claim: &Claim) {
        let Some(place) = claim.entry().old_journal.clone() else { return };
        let maps = self.read_old_maps(claim, place.clone()).await;
        loop {
            self.fenced().await;
            let round = self.round();
            self.zero_journal_at(claim, place.clone()).await;
            for (map, marks) in &maps {
                self.write_map(claim, *map, marks).await;
            }
            if self.stamp_zeros(claim, round).await {
                return;
            }
        }
    }

    /// The old superblock goes first. While it is there with the old size, a recovery may use the old journal.
    async fn zero_journal_at(&self, claim: &Claim, Range { start, end }: Range<u64>) {
        let superblock = end - JournalSuperblock::BYTES;
        if end == claim.entry().spec.journal_end() {
            self.write_superblock(claim).await;
        }
        // A LUN had the copy of its fence in the next sector. That was zeroed with the new space, but
        // any login before the switch has put it back.
        let end = JournalSuperblock::extent(&claim.entry().spec).start.min(end + SECTOR_BYTES);
        let pieces = self.pieces(superblock..end).chain(self.pieces(start..superblock));
        for piece in pieces.filter(|_| holds(Rule::ZeroOldJournal)) {
            self.zero_around_bad_sectors(claim, piece).await;
        }
    }

    /// Finds each sector that cannot be written by halving.
    async fn zero_around_bad_sectors(&self, claim: &Claim, piece: (u64, u64)) {
        let mut rest = vec![piece];
        while let Some((offset, len)) = rest.pop() {
            let request = zero_request((offset, len));
            let is_zeroed = match self.attempt(claim, request.clone()).await {
                // It may have been too large for its deadline.
                Err(Failure::Disconnected) => {
                    rest.extend(
                        Vec::from_iter(self.pieces(offset..offset + len)).into_iter().rev(),
                    );
                    continue;
                }
                Err(Failure::Rejected) => {
                    self.retry_unless_medium_error(claim, request).await.is_ok()
                }
                result => result.is_ok(),
            };
            if !is_zeroed && len > SECTOR_BYTES {
                let half = len / SECTOR_BYTES / 2 * SECTOR_BYTES;
                rest.extend([(offset + half, len - half), (offset, half)]);
            } else if is_zeroed || self.may_leave_unzeroed(claim, offset).await {
                self.journal_damage.set(JournalDamage::None);
            } else {
                claim.node().clock.sleep(REWRITE_INTERVAL).await;
                rest.push((offset, len));
            }
        }
    }

    /// Whether a takeover may go on without zeroing a sector. If not, it notes why it waits.
    async fn may_leave_unzeroed(&self, claim: &Claim, offset: u64) -> bool {
        let entry = claim.entry();
        // The zeros that a read finds may be the failed write's, so the sector must have had them before.
        let was_zeros = entry.old_journal.as_ref().is_some_and(|old| {
            let maps = entry.short_ring_from.map(|_| MapArea::in_journal(old.clone()).start);
            (old.start + entry.journal_head..maps.unwrap_or(old.end - JournalSuperblock::BYTES))
                .contains(&offset)
        });
        let read = ArrayOp::Read { offset, len: SECTOR_BYTES };
        let found = self.retry_unless_medium_error(claim, read).await;
        if was_zeros && found.is_ok_and(|bytes| bytes.iter().all(|byte| *byte == 0)) {
            return true;
        }
        let (disk, damage) = (&entry.spec.name, JournalDamage::NotZeroed(offset));
        if claim.disk().consent.accepts_loss() {
            tracing::warn!(disk, offset, "a sector of the new space keeps what the journal had");
            return true;
        }
        if self.journal_damage.replace(damage) != damage {
            tracing::warn!(
                disk,
                offset,
                "the takeover waits: the array cannot zero the old journal"
            );
        }
        false
    }
}
