//! Write-throughs that their owner did not live to finish.
//!
//! A target with a page cache keeps showing a write that its drive has failed, and reports the failure
//! only once. If the owner dies before it has logged that write, the next one would read it, and later
//! read the data from before it. So on a LUN, a write-through's range is listed in the counter's sector
//! before the write is sent. The next claim reads each listed range and writes the same bytes back, or
//! logs them if that fails. That changes nothing that a guest could see, so a stale list does no harm.
//!
//! Only reads of those ranges wait for it. The rest is done in the background, and stays listed till then.

use std::cell::RefCell;
use std::ops::Range;

use tandem_log::record::SECTOR_LIMIT;
use tandem_log::{SECTOR_BYTES, Sector, Span};

use super::{Failure, FencedVolume};
use crate::MAX_ARRAY_BYTES;
use crate::owner::Claim;
use crate::rules::{Rule, holds};
use crate::task::{OnDrop, Signal};
use crate::volume::superblock::JournalSuperblock;
use crate::volume::unfinished::Unfinished;
use crate::write::cut;

/// One claim's list of unfinished write-throughs.
#[derive(Default)]
pub struct UnfinishedWrites {
    list: RefCell<Unfinished>,
    changed: Signal,
}

impl UnfinishedWrites {
    pub fn list(&self) -> Vec<Range<Sector>> {
        self.list.borrow().list()
    }

    pub fn is_crowded(&self) -> bool {
        self.list.borrow().is_crowded()
    }

    /// Whether the array may show, somewhere in a range, a write that it has failed.
    pub fn overlaps(&self, range: &Range<Sector>) -> bool {
        self.list.borrow().in_doubt(range).next().is_some()
    }

    /// What a resize or a checkpoint would wait for, if anything.
    pub fn detail(&self) -> Option<String> {
        let bytes: u64 =
            self.list.borrow().in_doubt(&(Sector(0)..SECTOR_LIMIT)).map(|it| it.bytes()).sum();
        (bytes > 0).then(|| {
            format!("resizes and checkpoints wait while {bytes} bytes of writes that its last owner left unfinished are written again")
        })
    }

    /// Waits until all that the claim has inherited is rewritten.
    pub async fn settled(&self) {
        self.changed.until(|| self.is_settled()).await;
    }

    pub fn is_settled(&self) -> bool {
        self.list.borrow().is_settled()
    }

    /// The parts of a range where the array may show a write that it has failed.
    pub fn in_doubt(&self, range: &Range<Sector>) -> Vec<Range<Sector>> {
        self.list.borrow().in_doubt(range).collect()
    }

    /// Waits until no part of a range is in doubt.
    pub async fn settled_in(&self, range: &Range<Sector>) {
        self.changed.until(|| !self.overlaps(range)).await;
    }

    /// A try at rewriting has ended, and has `settled` a range or has failed.
    pub fn note_try(&self, settled: Option<Range<Sector>>) {
        settled.into_iter().for_each(|range| self.list.borrow_mut().settle(range));
        self.changed.notify();
    }
}

impl FencedVolume {
    pub fn unfinished(&self) -> &UnfinishedWrites {
        &self.unfinished
    }

    pub fn lists_write_throughs(&self, claim: &Claim) -> bool {
        claim.borrow_entry().spec.volume.traits().caches_failed_writes
            && holds(Rule::ListBeforeWritingThrough)
    }

    /// Puts a range in the list on the volume. It stays there for as long as the result lives.
    pub async fn list_write_through(
        &self,
        claim: &Claim,
        range: &Range<Sector>,
    ) -> Result<Option<impl Sized + use<'_>>, Failure> {
        if !self.lists_write_throughs(claim) {
            return Ok(None);
        }
        let (UnfinishedWrites { list, changed }, mut key) = (&self.unfinished, None);
        let add = || {
            key = list.borrow_mut().add(range.clone());
            key.is_some()
        };
        changed.until(add).await;
        let listed = OnDrop(move || {
            list.borrow_mut().remove(key.expect("the range was added"));
            changed.notify();
        });
        match self.write_counter_sector(claim).await {
            Err(Failure::Disconnected) => Err(Failure::Disconnected),
            Ok(_) | Err(Failure::Medium | Failure::Rejected) => Ok(Some(listed)),
        }
    }

    /// For a claim's first login: takes over the list that the volume has.
    pub(super) fn inherit_unfinished_writes(&self, claim: &Claim, superblock: &JournalSuperblock) {
        if self.lists_write_throughs(claim) && !self.unfinished.list.borrow().has_inherited() {
            let found = superblock.counter(&claim.entry().spec).unwrap_or_default();
            let end = Sector(claim.entry().spec.size_bytes / SECTOR_BYTES);
            self.unfinished.list.borrow_mut().inherit(&found.unfinished, end);
        }
    }

    pub fn first_in_doubt(&self, range: &Range<Sector>) -> Option<Range<Sector>> {
        let first = self.unfinished.list.borrow().in_doubt(range).next()?;
        cut(first, MAX_ARRAY_BYTES / SECTOR_BYTES).next()
    }
}
