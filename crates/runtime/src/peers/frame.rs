//! Messages in a connection's bytes.
//!
//! A connection carries one stream for each [`Class`] of message. The streams are cut into chunks,
//! so that a small message can be sent in the middle of a large one. Numbers are little-endian.
//!
//! ```text
//! chunk:    | class (8 bits) | length (16) | that many bytes of the class's stream |
//! message:  | head's length (32 bits) | data's length (32) | head | data |
//! ```

use std::io;

use bytes::{Bytes, BytesMut};
use tandem_log::{DiskId, buffer};
use tandem_protocol::{MAX_MESSAGE_BYTES, Message};

pub const CHUNK_HEADER_BYTES: usize = 3;
const PREFIX_BYTES: usize = 2 * size_of::<u32>();
/// A buffer that has grown past this for one long head is given back afterwards.
const KEPT_BYTES: usize = 16 << 10;

/// What a link can carry.
pub trait Payload: Sized {
    /// Appends all but its data to `head`, as wire version `version` has it, and returns the data.
    fn split(self, version: u16, head: &mut Vec<u8>) -> Bytes;
    /// Undoes [`Self::split`].
    fn join(version: u16, head: &[u8], data: Bytes) -> io::Result<Self>;
    fn size_hint(&self) -> usize;
    /// The disk whose log it extends. Such messages must not overtake one another.
    fn appends_to(&self) -> Option<DiskId>;
}

/// Wire version 7 only adds messages, and none of those is sent until every host speaks it.
impl Payload for Message {
    fn split(self, _version: u16, head: &mut Vec<u8>) -> Bytes {
        self.split(head)
    }

    fn join(_version: u16, head: &[u8], data: Bytes) -> io::Result<Self> {
        Self::join(head, data).map_err(io::Error::other)
    }

    fn size_hint(&self) -> usize {
        self.size_hint()
    }

    fn appends_to(&self) -> Option<DiskId> {
        self.appends_to()
    }
}

/// Where chunks are written.
pub trait Output {
    fn put(&mut self, bytes: &[u8]);
}

impl Output for Vec<u8> {
    fn put(&mut self, bytes: &[u8]) {
        self.extend_from_slice(bytes);
    }
}

/// Messages of one class arrive in the order in which they were queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Small,
    /// Large records, and the small records that follow them in the same log.
    Records,
    /// Any other large message. These can be megabytes long.
    Long,
}

pub const CLASSES: usize = 3;

/// Writes one class's messages, one after another.
#[derive(Default)]
pub struct Writer {
    /// The prefix and head of the current message, or nothing if there is none.
    head: Vec<u8>,
    data: Bytes,
    /// How much of the two has been written.
    written: usize,
    /// The wire version that `head` is in.
    version: u16,
}

impl Writer {
    pub fn start(&mut self, message: impl Payload, version: u16) {
        assert!(self.is_finished());
        self.version = version;
        self.head.resize(PREFIX_BYTES, 0);
        self.data = message.split(version, &mut self.head);
        let lengths = [self.head.len() - PREFIX_BYTES, self.data.len()];
        let lengths = lengths.map(|len| (len as u32).to_le_bytes());
        self.head[..PREFIX_BYTES].copy_from_slice(lengths.as_flattened());
    }

    /// Whether it has no current message.
    pub fn is_finished(&self) -> bool {
        self.head.is_empty()
    }

    /// Whether part of the current message has been written.
    pub fn is_midway(&self) -> bool {
        self.written > 0
    }

    /// Goes back to the start of the current message.
    pub fn rewind(&mut self) {
        self.written = 0;
    }

    /// Gives up the current message unless it is in `version`. A peer that was restarted in the
    /// middle of a message may have come back as another release.
    pub fn take_back_unless<M: Payload>(&mut self, version: u16) -> Option<M> {
        if self.version == version {
            return None;
        }
        assert!(!self.is_midway(), "a message is finished on the connection that it began on");
        let Self { head, data, version, .. } = std::mem::take(self);
        Some(M::join(version, &head[PREFIX_BYTES..], data).expect("this host has encoded it"))
    }

    /// Appends a chunk with up to `limit` bytes of the current message. Returns how many.
    pub fn write_chunk(&mut self, class: Class, limit: usize, out: &mut impl Output) -> usize {
        let head = self.head.get(self.written..).unwrap_or_default();
        let data = &self.data[self.written.saturating_sub(self.head.len())..];
        let left = head.len() + data.len();
        let len = left.min(limit).min(u16::MAX.into());
        let head = &head[..len.min(head.len())];
        let [low, high] = (len as u16).to_le_bytes();
        out.put(&[class as u8, low, high]);
        out.put(head);
        out.put(&data[..len - head.len()]);
        self.written += len;
        if len == left {
            self.head.clear();
            self.head.shrink_to(KEPT_BYTES);
            (self.data, self.written) = (Bytes::new(), 0);
        }
        len
    }
}

/// Finds messages in bytes that arrive in any pieces.
#[derive(Default)]
pub struct Reader {
    /// The connection's wire version.
    version: u16,
    header: Vec<u8>,
    /// The class of the current chunk, and how much of the chunk is still to come.
    class: usize,
    left: usize,
    streams: [Stream; CLASSES],
}

impl Reader {
    pub fn new(version: u16) -> Self {
        Self { version, ..Self::default() }
    }

    /// Gives `deliver` every message that `bytes` completes.
    pub fn feed<M: Payload>(
        &mut self,
        mut bytes: &[u8],
        deliver: &mut impl FnMut(M),
    ) -> io::Result<()> {
        while !bytes.is_empty() {
            if self.left > 0 {
                let piece = take(&mut bytes, self.left);
                self.left -= piece.len();
                self.streams[self.class].feed(piece, self.version, deliver)?;
            } else if fill(&mut self.header, CHUNK_HEADER_BYTES, &mut bytes) {
                self.class = self.header[0].into();
                self.left = u16::from_le_bytes([self.header[1], self.header[2]]).into();
                self.header.clear();
                if self.class >= CLASSES {
                    return Err(io::Error::other("a chunk is of no known class"));
                }
            }
        }
        Ok(())
    }
}

/// What has arrived of one class's current message.
#[derive(Default)]
struct Stream {
    /// The prefix and the head.
    head: Vec<u8>,
    /// It is aligned, so a record goes from here to flash without another copy.
    data: Option<BytesMut>,
}

impl Stream {
    fn feed<M: Payload>(
        &mut self,
        mut bytes: &[u8],
        version: u16,
        deliver: &mut impl FnMut(M),
    ) -> io::Result<()> {
        while fill(&mut self.head, PREFIX_BYTES, &mut bytes) {
            let (head_len, data_len) = self.lengths()?;
            if !fill(&mut self.head, PREFIX_BYTES + head_len, &mut bytes) {
                break;
            }
            if data_len > 0 {
                let data = self.data.get_or_insert_with(|| buffer::take(data_len));
                data.extend_from_slice(take(&mut bytes, data_len - data.len()));
                if data.len() < data_len {
                    break;
                }
            }
            let data = self.data.take().map(BytesMut::freeze).unwrap_or_default();
            deliver(M::join(version, &self.head[PREFIX_BYTES..], data)?);
            self.head.clear();
            self.head.shrink_to(KEPT_BYTES);
        }
        Ok(())
    }

    fn lengths(&self) -> io::Result<(usize, usize)> {
        let (words, _) = self.head.as_chunks();
        let [head, data] = [words[0], words[1]].map(|word| u32::from_le_bytes(word) as usize);
        match head.saturating_add(data) {
            ..=MAX_MESSAGE_BYTES => Ok((head, data)),
            len => Err(io::Error::other(format!("a message of {len} bytes is too long"))),
        }
    }
}

/// Removes up to `limit` bytes from the front of `bytes`.
fn take<'a>(bytes: &mut &'a [u8], limit: usize) -> &'a [u8] {
    let piece;
    (piece, *bytes) = bytes.split_at(limit.min(bytes.len()));
    piece
}

/// Moves `bytes` to `buffer` until that has at least `len`. Returns whether it does.
fn fill(buffer: &mut Vec<u8>, len: usize, bytes: &mut &[u8]) -> bool {
    buffer.extend_from_slice(take(bytes, len.saturating_sub(buffer.len())));
    buffer.len() >= len
}

#[cfg(test)]
mod tests {
    use super::*;

    /// These all keep their order.
    impl Payload for Vec<u8> {
        fn split(self, _: u16, head: &mut Vec<u8>) -> Bytes {
            let mut data = Bytes::from(self);
            head.extend_from_slice(&data.split_to(data.len().min(4)));
            data
        }

        fn join(_: u16, head: &[u8], data: Bytes) -> io::Result<Self> {
            assert!(data.is_empty() || data.as_ptr().addr().is_multiple_of(buffer::ALIGN));
            Ok([head, &data].concat())
        }

        fn size_hint(&self) -> usize {
            self.len()
        }

        fn appends_to(&self) -> Option<DiskId> {
            Some(DiskId(0))
        }
    }

    #[test]
    fn messages_are_found_however_the_stream_is_cut() {
        let sent: Vec<Vec<u8>> = [3, 0, 1, 70, 0, 5].map(|len| (0..len).collect()).into();
        for chunk in [1, 2, 7, 11, 100] {
            let (mut writer, mut stream) = (Writer::default(), Vec::new());
            for message in &sent {
                writer.start(message.clone(), 0);
                while !writer.is_finished() {
                    writer.write_chunk(Class::Long, chunk, &mut stream);
                }
            }
            for piece in 1..=stream.len() {
                let (mut reader, mut received) = (Reader::default(), Vec::<Vec<u8>>::new());
                for bytes in stream.chunks(piece) {
                    reader.feed(bytes, &mut |message| received.push(message)).unwrap();
                }
                assert_eq!(received, sent, "chunks of {chunk} in pieces of {piece}");
            }
        }
    }

    #[test]
    fn chunks_and_messages_have_the_layout_that_released_versions_read() {
        let (mut writer, mut stream) = (Writer::default(), Vec::new());
        writer.start(b"headdata".to_vec(), 0);
        writer.write_chunk(Class::Records, 13, &mut stream);
        writer.write_chunk(Class::Records, 13, &mut stream);
        assert_eq!(stream, b"\x01\x0d\0\x04\0\0\0\x04\0\0\0headd\x01\x03\0ata");
    }

    fn is_refused(bytes: &[u8]) -> bool {
        Reader::default().feed::<Vec<u8>>(bytes, &mut drop).is_err()
    }

    #[test]
    fn an_overlong_message_is_refused_before_it_arrives() {
        let most = MAX_MESSAGE_BYTES as u32;
        let chunk =
            |lengths: [u32; 2]| [&[0, 8, 0], lengths.map(u32::to_le_bytes).as_flattened()].concat();
        for lengths in [[most + 1, 0], [0, most + 1], [most, 1], [u32::MAX, u32::MAX]] {
            assert!(is_refused(&chunk(lengths)));
        }
        assert!(!is_refused(&chunk([1, most - 1])));
    }

    #[test]
    fn garbage_never_makes_the_reader_panic_or_hoard_memory() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            // Mostly zeros, so that many lengths are possible ones.
            let byte = |_| if rng.u8(..4) == 0 { rng.u8(..12) } else { 0 };
            let (bytes, mut reader): (Vec<_>, _) =
                ((0..500).map(byte).collect(), Reader::default());
            let _ = reader.feed::<Vec<u8>>(&bytes, &mut drop);
            let mut buffers = reader.streams.iter().flat_map(|stream| &stream.data);
            assert!(buffers.all(|data| data.capacity() <= MAX_MESSAGE_BYTES));
        }
    }

    #[test]
    fn a_chunk_of_an_unknown_class_is_refused() {
        assert!(is_refused(&[CLASSES as u8, 1, 0]));
    }
}
