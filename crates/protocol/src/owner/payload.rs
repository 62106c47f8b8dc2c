//! What one write puts in a range, whether in the log or on the array.

use std::ops::Range;

use bytes::Bytes;
use tandem_log::record::Kind;
use tandem_log::{SECTOR_BYTES, Sector, Span};

use crate::ArrayOp;

/// Data or zeros, and the sectors that they are for.
pub struct Payload {
    pub range: Range<Sector>,
    pub kind: Kind,
    /// Empty, unless the kind is data.
    pub data: Bytes,
}

impl Payload {
    pub fn has_data(&self) -> bool {
        self.kind == Kind::Data
    }

    /// As much of it as is for `part`, which lies within its range.
    pub fn slice(&self, part: Range<Sector>) -> Self {
        let skip = (self.range.start..part.start).bytes() as usize;
        let bytes = if self.has_data() { skip..skip + part.bytes() as usize } else { 0..0 };
        Self { range: part, kind: self.kind, data: self.data.slice(bytes) }
    }

    /// The request that writes it in place.
    pub fn to_request(&self, durable: bool) -> ArrayOp {
        let (offset, len) = (self.range.start.0 * SECTOR_BYTES, self.range.bytes());
        match self.kind {
            Kind::Data => ArrayOp::Write { offset, data: self.data.clone(), durable },
            kind => ArrayOp::Zero { offset, len, unmap: kind == Kind::Zero, durable },
        }
    }
}
