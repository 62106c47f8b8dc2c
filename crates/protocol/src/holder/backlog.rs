//! The records that a shard has asked its flash to write, and that are not yet written.
//!
//! A record that finds the backlog full is refused, just as if the flash were. A fill is then
//! dropped, and an owner sends a log record again when it is late.

use std::ops::Range;

use tandem_log::{Seq, Span};

use crate::limits::{FILL_BACKLOG_BYTES, LOG_BACKLOG_BYTES};

/// Fills and log records are counted apart, so that a reader cannot keep a writer out.
#[derive(Default)]
pub struct Backlog {
    fill_bytes: u64,
    log_bytes: u64,
}

impl Backlog {
    /// Whether the record at this position may be written.
    pub fn has_room_for(&self, seq: Seq) -> bool {
        match seq.is_fill() {
            true => self.fill_bytes < FILL_BACKLOG_BYTES,
            false => self.log_bytes < LOG_BACKLOG_BYTES,
        }
    }

    pub(super) fn add(&mut self, seqs: &Range<Seq>) {
        *self.bytes(seqs.start) += seqs.bytes();
    }

    pub(super) fn remove(&mut self, seqs: &Range<Seq>) {
        *self.bytes(seqs.start) -= seqs.bytes();
    }

    fn bytes(&mut self, seq: Seq) -> &mut u64 {
        if seq.is_fill() { &mut self.fill_bytes } else { &mut self.log_bytes }
    }
}
