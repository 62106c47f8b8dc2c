//! The headers of simple replies, and of the chunks of structured ones.

use std::io;
use std::ops::Range;

use bytes::{Buf, TryGetError};
use tandem_nbd::{
    REPLY_FLAG_DONE, REPLY_TYPE_ERROR, REPLY_TYPE_NONE, REPLY_TYPE_OFFSET_DATA,
    REPLY_TYPE_OFFSET_HOLE, SIMPLE_REPLY_MAGIC, STRUCTURED_REPLY_MAGIC,
};

use crate::Refusal;
use crate::error::violation;

/// A reply, or a part of one.
#[derive(Default)]
pub(super) struct Frame {
    pub cookie: usize,
    /// The part of its read that it has yet to fill.
    pub left: Range<usize>,
    pub data_bytes: usize,
    /// That part is zeros, and nothing follows the header.
    pub is_hole: bool,
    pub refusal: Option<Refusal>,
    pub is_last: bool,
}

impl Frame {
    /// Takes a header from `input`, if all of it is there. `read_of` gives the bytes that a request reads.
    pub fn decode(
        input: &mut &[u8],
        read_of: impl Fn(usize) -> Option<Range<u64>>,
    ) -> io::Result<Option<Self>> {
        let Ok(header) = Self::take_header(input) else { return Ok(None) };
        let place = |(frame, bytes): (Self, Option<Range<u64>>)| {
            let read = read_of(frame.cookie)?;
            let bytes = bytes.unwrap_or(read.clone());
            if bytes.is_empty() {
                return Some(frame);
            }
            let start = bytes.start.checked_sub(read.start).filter(|_| bytes.end <= read.end)?;
            let left = start as usize..(bytes.end - read.start) as usize;
            Some(Self { data_bytes: left.len(), left, ..frame })
        };
        header
            .and_then(place)
            .map(Some)
            .ok_or_else(|| violation("the server's reply answers no request"))
    }

    /// Also returns the bytes of the disk that it has, unless that is all of its read. `None` is no valid header.
    #[allow(clippy::type_complexity, reason = "it has one caller")]
    fn take_header(input: &mut &[u8]) -> Result<Option<(Self, Option<Range<u64>>)>, TryGetError> {
        let (magic, word) = (input.try_get_u32()?, input.try_get_u32()?);
        let mut frame =
            Self { cookie: input.try_get_u64()? as usize, is_last: true, ..Self::default() };
        if magic != STRUCTURED_REPLY_MAGIC {
            frame.refusal = (word != 0).then_some(Refusal { errno: word as i32 });
            return Ok(
                (magic == SIMPLE_REPLY_MAGIC).then_some((frame, (word != 0).then_some(0..0)))
            );
        }
        frame.is_last = (word >> 16) as u16 & REPLY_FLAG_DONE != 0;
        let payload_bytes = input.try_get_u32()?;
        let (offset, len) = match word as u16 {
            REPLY_TYPE_NONE => (0, 0),
            REPLY_TYPE_OFFSET_DATA => (input.try_get_u64()?, payload_bytes.saturating_sub(8)),
            REPLY_TYPE_OFFSET_HOLE => {
                frame.is_hole = true;
                (input.try_get_u64()?, input.try_get_u32()?)
            }
            REPLY_TYPE_ERROR.. if (4..8192).contains(&payload_bytes) => {
                frame.refusal = Some(Refusal { errno: input.try_get_i32()? });
                input.try_copy_to_slice(&mut vec![0; payload_bytes as usize - 4])?;
                (0, 0)
            }
            _ => return Ok(None),
        };
        Ok(Some((frame, Some(offset..offset.saturating_add(len.into())))))
    }
}
