//! Shares a guest's buffer memory out between its requests.

use std::ops::Range;

use tandem_guest::BUFFER_MEMORY_BYTES;

const PAGE_BYTES: usize = 4096;
/// Buffers are a power of two of pages, up to 1 MiB.
const SIZE_CLASSES: usize = 9;

#[derive(Debug, Default)]
pub(super) struct Buffer {
    pub range: Range<usize>,
    /// Whether its pages may never have been touched.
    pub is_new: bool,
}

/// The buffer that was freed last is used first, so that few pages are ever touched.
#[derive(Default)]
pub(super) struct Buffers {
    free: [Vec<usize>; SIZE_CLASSES],
    first_unused: usize,
}

impl Buffers {
    /// `None` if there is none until another is freed.
    pub fn take(&mut self, len: usize) -> Option<Buffer> {
        if len == 0 {
            return Some(Buffer::default());
        }
        if let Some(start) = self.free[class(len)].pop() {
            return Some(Buffer { range: start..start + len, is_new: false });
        }
        let (start, end) = (self.first_unused, self.first_unused + (PAGE_BYTES << class(len)));
        (end <= BUFFER_MEMORY_BYTES).then(|| {
            self.first_unused = end;
            Buffer { range: start..start + len, is_new: true }
        })
    }

    pub fn free(&mut self, buffer: Buffer) {
        if !buffer.range.is_empty() {
            self.free[class(buffer.range.len())].push(buffer.range.start);
        }
    }

    /// Starts afresh, so that one size of buffer cannot keep the memory from another. Every
    /// buffer must be free.
    pub fn reset(&mut self) {
        *self = Self::default();
    }
}

fn class(len: usize) -> usize {
    len.div_ceil(PAGE_BYTES).next_power_of_two().ilog2() as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_never_overlap_and_are_reused() {
        let mut buffers = Buffers::default();
        let taken = [512, 12 << 10, 1 << 20, 4096].map(|len| buffers.take(len).unwrap());
        assert!(taken.windows(2).all(|pair| pair[0].range.end <= pair[1].range.start));
        let [_, second, ..] = taken;
        let start = second.range.start;
        buffers.free(second);
        let again = buffers.take(16 << 10).unwrap();
        assert_eq!((again.range, again.is_new), (start..start + (16 << 10), false));
    }

    #[test]
    fn the_memory_runs_out() {
        let mut buffers = Buffers::default();
        assert_eq!(std::iter::from_fn(|| buffers.take(1 << 20)).count(), BUFFER_MEMORY_BYTES >> 20);
    }
}
