//! A stretch of a log without its data: all that an index is built from.
//!
//! Each record is one word, as in a segment's summary. A holder passes the words on as they are, so
//! the outline of 400 GB in 4 KiB writes takes 800 MB.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::record::{Kind, RecordMeta};
use crate::{Sector, Seq, Span};

/// Consecutive records. It may come from a peer, so nothing in it is trusted to be sound.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outline {
    /// From the start of the first to the end of the last.
    pub seqs: Range<Seq>,
    /// A little-endian word for each.
    pub words: Bytes,
}

impl Outline {
    /// Its records, up to the first that is not sound, on flash with sectors of this size.
    pub fn metas(&self, sector_bytes: u64) -> impl Iterator<Item = RecordMeta> {
        let (seq, words) = (self.seqs.start.min(Seq::LIMIT), self.words.as_chunks().0);
        Metas { seq, words, sector_bytes }
    }
}

/// Loading an index spends its time here. A chain of adapters took five times as long.
struct Metas<'a> {
    seq: Seq,
    words: &'a [[u8; 8]],
    sector_bytes: u64,
}

impl Iterator for Metas<'_> {
    type Item = RecordMeta;

    #[inline(always)]
    fn next(&mut self) -> Option<RecordMeta> {
        let (word, rest) = self.words.split_first()?;
        let meta = unpack(self.seq, u64::from_le_bytes(*word), self.sector_bytes)?;
        (self.seq, self.words) = (meta.seqs.end, rest);
        Some(meta)
    }
}

/// A record's position is left out, because it follows from the lengths of those before it.
pub(crate) fn pack(RecordMeta { kind, range, .. }: &RecordMeta) -> u64 {
    range.start.0 << 24 | range.sectors() << 2 | *kind as u64
}

/// The record that starts at `seq`, if the word describes a sound one.
#[inline(always)]
pub(crate) fn unpack(seq: Seq, word: u64, sector_bytes: u64) -> Option<RecordMeta> {
    let (kind, start) = (Kind::from_code(word & 3)?, Sector(word >> 24));
    let range = start..start + (word >> 2 & 0x3f_ffff);
    let meta = RecordMeta::new(seq, kind, range, sector_bytes);
    meta.is_sound().then_some(meta)
}
