//! [`Reader`]: a guest's reads, the lease that they need, and the clean data that serves them.

mod clean;
mod detour;
mod fill_numbers;
mod gather;
mod lease;
mod misses;
mod past_scans;
mod read;
mod saved_cache;

use std::cell::Cell;
use std::ops::Range;

use tandem_log::{Epoch, HostId, Sector, Seq};

pub use self::read::{SLICE_SECTORS, read_urgency};
use super::Claim;
use crate::{Slowdown, Time, Timing};

/// What one claim keeps in order to answer reads.
pub struct Reader {
    lease: lease::Lease,
    clean: clean::Clean,
    misses: misses::Misses,
    warm_source: Cell<Option<HostId>>,
    hits: Cell<u64>,
    missed: Cell<u64>,
}

impl Reader {
    pub fn new(claim: &Claim) -> Self {
        Self {
            lease: lease::Lease::new(claim.node()),
            clean: clean::Clean::new(claim.epoch()),
            misses: misses::Misses::default(),
            warm_source: Cell::default(),
            hits: Cell::default(),
            missed: Cell::default(),
        }
    }

    /// Goes on with the clean data of a migration's source, whose fills end at `next_fill`.
    pub fn adopt_cache(&self, source: HostId, lineage: Epoch, next_fill: Seq) {
        assert!(self.warm_source.get().is_none(), "a claim has one source");
        self.clean.lineage.set(lineage);
        self.clean.number_fills_from(next_fill);
        self.warm_source.set(Some(source));
    }

    /// The epoch that this claim's fills have in their headers.
    pub fn lineage(&self) -> Epoch {
        self.clean.lineage.get()
    }

    /// No fill of this lineage has a position from here on.
    pub fn end_of_fills(&self) -> Seq {
        self.clean.end_of_fills()
    }

    /// The host that this one was handed the disk by, while its cache is still of use.
    pub fn warm_source(&self) -> Option<HostId> {
        self.warm_source.get()
    }

    /// Must be told of every change to the index.
    #[inline]
    pub fn note_change(&self, range: &Range<Sector>) {
        self.clean.restore.note_change(range);
    }

    /// Whether this claim has sent a request with this number.
    #[inline]
    pub fn has_asked(&self, number: Time) -> bool {
        self.lease.has_given(number)
    }

    /// How many reads have been answered without the array, and how many with it.
    pub fn hits_and_misses(&self) -> (u64, u64) {
        (self.hits.get(), self.missed.get())
    }

    pub fn slowdown(&self, now: Time) -> Option<Slowdown> {
        self.misses.timings.borrow().slowdown(now, self.hits.get())
    }

    /// How long misses have lately taken, and what part of the reads they were.
    pub fn miss_timing(&self, now: Time) -> Option<(Timing, f64)> {
        self.misses.timings.borrow().timing(now, self.hits.get())
    }
}
