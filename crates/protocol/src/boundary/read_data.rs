//! The data of a read, in the buffers that flash or the array filled.

use std::collections::VecDeque;

use bytes::Bytes;
use tandem_log::buffer;

/// Consecutive bytes in several buffers. A large read is never joined, because a front end can copy
/// or send each buffer from where it is. With one buffer, it allocates nothing.
#[derive(Clone, Debug, Default)]
pub struct ReadData {
    /// Empty only if there is no data at all.
    first: Bytes,
    rest: VecDeque<Bytes>,
    len: usize,
}

impl ReadData {
    /// Adds bytes at the end.
    pub fn push(&mut self, bytes: Bytes) {
        self.len += bytes.len();
        if self.first.is_empty() {
            self.first = bytes;
        } else if !bytes.is_empty() {
            self.rest.push_back(bytes);
        }
    }

    /// How many bytes it has.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it has none, as the answer to anything but a read does.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Its bytes, in order.
    pub fn buffers(&self) -> impl Iterator<Item = &[u8]> {
        [&self.first].into_iter().chain(&self.rest).map(|bytes| &bytes[..])
    }

    /// Drops bytes from the start. It must have that many.
    pub fn advance(&mut self, mut count: usize) {
        self.len = self.len.checked_sub(count).expect("it has that many bytes");
        while count > 0 && count >= self.first.len() {
            count -= self.first.len();
            self.first = self.rest.pop_front().unwrap_or_default();
        }
        bytes::Buf::advance(&mut self.first, count);
    }

    /// Takes bytes from the start. It must have that many.
    pub fn split_to(&mut self, count: usize) -> Self {
        let mut front = Self::default();
        while front.len < count {
            let part = self.first.slice(..self.first.len().min(count - front.len));
            assert!(!part.is_empty(), "it has that many bytes");
            self.advance(part.len());
            front.push(part);
        }
        front
    }

    /// Its bytes in one buffer, which takes a copy if they are in several.
    pub fn into_bytes(self) -> Bytes {
        if self.rest.is_empty() {
            return self.first;
        }
        let mut joined = buffer::take(self.len);
        self.buffers().for_each(|bytes| joined.extend_from_slice(bytes));
        joined.freeze()
    }
}

impl From<Bytes> for ReadData {
    fn from(bytes: Bytes) -> Self {
        Self { len: bytes.len(), first: bytes, rest: VecDeque::new() }
    }
}

impl From<Vec<u8>> for ReadData {
    fn from(bytes: Vec<u8>) -> Self {
        Bytes::from(bytes).into()
    }
}

impl Extend<Bytes> for ReadData {
    fn extend<I: IntoIterator<Item = Bytes>>(&mut self, buffers: I) {
        buffers.into_iter().for_each(|bytes| self.push(bytes));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_advances_by_any_amount_across_its_buffers() {
        for count in 0..=6 {
            let mut data = ReadData::default();
            data.extend(["", "ab", "", "c", "def"].map(Bytes::from));
            data.advance(count);
            assert_eq!(data.len(), 6 - count);
            assert_eq!(data.into_bytes(), "abcdef"[count..]);
        }
    }
}
