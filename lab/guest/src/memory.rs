//! The guest's own buffers, for requests whose data is not copied as they are sent or answered.

use std::ops::Range;

use vm_memory::MmapRegion;

/// How much memory each client has for [`Transfer`]s. It costs only the pages that are used.
pub const BUFFER_MEMORY_BYTES: usize = 128 << 20;

/// A read or write of a range of the client's [buffer memory](crate::Client::buffer).
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum Transfer {
    Read { offset: u64, buffer: Range<usize> },
    Write { offset: u64, buffer: Range<usize>, fua: bool },
}

/// A range of the buffer memory, which is the end of `region`.
#[allow(unsafe_code)]
pub(crate) fn buffer(region: &mut MmapRegion, range: Range<usize>) -> &mut [u8] {
    assert!(range.start <= range.end && range.end <= BUFFER_MEMORY_BYTES);
    let start = region.size() - BUFFER_MEMORY_BYTES + range.start;
    // SAFETY: the range is inside the mapping, which is borrowed exclusively for as long as the
    // result lives. A back end touches a buffer only while a transfer of it is in flight.
    unsafe { std::slice::from_raw_parts_mut(region.as_ptr().add(start), range.len()) }
}
