//! Replies, cut into the frames that go on the wire.

use arrayvec::ArrayVec;
use tandem_nbd::{
    CHUNK_HEADER_BYTES, REPLY_FLAG_DONE, REPLY_TYPE_ERROR, REPLY_TYPE_OFFSET_DATA,
    SIMPLE_REPLY_MAGIC, STRUCTURED_REPLY_MAGIC,
};
use tandem_protocol::ReadData;

use super::Errno;
use super::contexts::StatusRequest;

/// What a reply must know of its request.
#[derive(Clone, Copy, Debug)]
pub struct Asker {
    pub cookie: u64,
    /// Where a read's next byte is on the disk, if its reply is structured. All other replies are simple.
    pub chunks_from: Option<u64>,
    /// What it has asked, if that is the status of some blocks.
    pub status: Option<StatusRequest>,
}

/// The part of a reply that has not been made into frames.
#[derive(Debug)]
pub struct Reply {
    pub to: Asker,
    pub result: Result<ReadData, Errno>,
}

impl Reply {
    pub fn data_bytes(&self) -> usize {
        self.result.as_ref().map_or(0, ReadData::len)
    }

    /// Takes the next frame, which is the last if no data is left. A simple reply is one frame however long
    /// it is, and a chunk has at most `most_bytes` of data.
    pub fn next_frame(&mut self, most_bytes: usize) -> Frame {
        let cookie = self.to.cookie;
        match (&mut self.to.chunks_from, &mut self.result) {
            (None, Ok(data)) => Frame::simple(cookie, 0, std::mem::take(data)),
            (None, Err(errno)) => Frame::simple(cookie, *errno as u32, ReadData::default()),
            (Some(offset), Ok(rest)) => {
                let data = match rest.len() > most_bytes {
                    true => rest.split_to(most_bytes),
                    false => std::mem::take(rest),
                };
                let at = std::mem::replace(offset, *offset + data.len() as u64).to_be_bytes();
                Frame::chunk(cookie, REPLY_TYPE_OFFSET_DATA, rest.is_empty(), &at, data)
            }
            (Some(_), Err(errno)) => {
                // The number takes four bytes, and the length of an empty message two.
                let error = [0, 0, 0, *errno as u8, 0, 0];
                Frame::chunk(cookie, REPLY_TYPE_ERROR, true, &error, ReadData::default())
            }
        }
    }
}

/// Bytes that nothing may interrupt in the stream.
#[derive(Debug)]
pub struct Frame {
    header: ArrayVec<u8, { CHUNK_HEADER_BYTES + size_of::<u64>() }>,
    data: ReadData,
}

impl Frame {
    pub fn new(fields: &[&[u8]], data: ReadData) -> Self {
        Self { header: fields.iter().copied().flatten().copied().collect(), data }
    }

    fn simple(cookie: u64, errno: u32, data: ReadData) -> Self {
        Self::new(
            &[&SIMPLE_REPLY_MAGIC.to_be_bytes(), &errno.to_be_bytes(), &cookie.to_be_bytes()],
            data,
        )
    }

    fn chunk(cookie: u64, kind: u16, is_last: bool, prefix: &[u8], data: ReadData) -> Self {
        let flags = if is_last { REPLY_FLAG_DONE } else { 0 };
        let [magic, len] =
            [STRUCTURED_REPLY_MAGIC, (prefix.len() + data.len()) as u32].map(u32::to_be_bytes);
        let [flags, kind] = [flags, kind].map(u16::to_be_bytes);
        Self::new(&[&magic, &flags, &kind, &cookie.to_be_bytes(), &len, prefix], data)
    }

    pub fn len(&self) -> usize {
        self.header.len() + self.data.len()
    }

    pub fn buffers(&self) -> impl Iterator<Item = &[u8]> {
        [&self.header[..]].into_iter().chain(self.data.buffers()).filter(|it| !it.is_empty())
    }

    /// Forgets so many of its first bytes.
    pub fn advance(&mut self, bytes: usize) {
        let of_header = bytes.min(self.header.len());
        self.header.drain(..of_header);
        self.data.advance(bytes - of_header);
    }
}
