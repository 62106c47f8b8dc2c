//! Messages in a stream of bytes: each is its length, as 32 little-endian bits, and its encoding.

use std::io;

use tandem_protocol::{MAX_MESSAGE_BYTES, Message};

const PREFIX_BYTES: usize = size_of::<u32>();
/// A buffer that has grown past this for one large message is given back afterwards.
pub const KEPT_BYTES: usize = 512 << 10;

/// What a link can carry.
pub trait Payload: Sized {
    fn encode(&self, out: &mut Vec<u8>);
    fn decode(bytes: &[u8]) -> io::Result<Self>;
    fn size_hint(&self) -> usize;
}

impl Payload for Message {
    fn encode(&self, out: &mut Vec<u8>) {
        self.encode(out);
    }

    fn decode(bytes: &[u8]) -> io::Result<Self> {
        Self::decode(bytes).map_err(io::Error::other)
    }

    fn size_hint(&self) -> usize {
        self.size_hint()
    }
}

/// Appends `message` to `out`.
pub fn write(message: &impl Payload, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend_from_slice(&[0; PREFIX_BYTES]);
    message.encode(out);
    let len = (out.len() - start - PREFIX_BYTES) as u32;
    out[start..start + PREFIX_BYTES].copy_from_slice(&len.to_le_bytes());
}

/// Finds messages in bytes that arrive in any pieces. One that arrives whole is not copied.
#[derive(Default)]
pub struct Reader {
    partial: Vec<u8>,
}

impl Reader {
    /// Appends to `messages` all that `bytes` completes.
    pub fn feed<M: Payload>(&mut self, mut bytes: &[u8], messages: &mut Vec<M>) -> io::Result<()> {
        while !bytes.is_empty() {
            if self.partial.is_empty()
                && let Some((frame, rest)) = bytes.split_at_checked(frame_bytes(bytes)?)
            {
                messages.push(M::decode(&frame[PREFIX_BYTES..])?);
                bytes = rest;
                continue;
            }
            let missing = frame_bytes(&self.partial)? - self.partial.len();
            let (piece, rest) = bytes.split_at(missing.min(bytes.len()));
            self.partial.reserve(missing);
            self.partial.extend_from_slice(piece);
            bytes = rest;
            if self.partial.len() == frame_bytes(&self.partial)? {
                messages.push(M::decode(&self.partial[PREFIX_BYTES..])?);
                self.partial.clear();
                self.partial.shrink_to(KEPT_BYTES);
            }
        }
        Ok(())
    }
}

/// The length of the frame that `bytes` begins, as far as they tell.
fn frame_bytes(bytes: &[u8]) -> io::Result<usize> {
    let len = bytes.first_chunk().map_or(0, |prefix| u32::from_le_bytes(*prefix) as usize);
    if len > MAX_MESSAGE_BYTES {
        return Err(io::Error::other(format!("a message of {len} bytes is too long")));
    }
    Ok(PREFIX_BYTES + len)
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Payload for Vec<u8> {
        fn encode(&self, out: &mut Vec<u8>) {
            out.extend_from_slice(self);
        }

        fn decode(bytes: &[u8]) -> io::Result<Self> {
            Ok(bytes.to_vec())
        }

        fn size_hint(&self) -> usize {
            self.len()
        }
    }

    #[test]
    fn messages_are_found_however_the_stream_is_cut() {
        let sent: Vec<_> = [3, 0, 1, 70, 0, 5].map(|len| vec![len; len.into()]).into();
        let mut stream = Vec::new();
        sent.iter().for_each(|message| write(message, &mut stream));
        for piece in 1..=stream.len() {
            let (mut reader, mut received) = (Reader::default(), Vec::<Vec<u8>>::new());
            stream.chunks(piece).for_each(|bytes| reader.feed(bytes, &mut received).unwrap());
            assert_eq!(received, sent, "pieces of {piece}");
        }
    }

    #[test]
    fn an_overlong_message_is_refused_before_it_arrives() {
        let prefix = (MAX_MESSAGE_BYTES as u32 + 1).to_le_bytes();
        assert!(Reader::default().feed::<Vec<u8>>(&prefix, &mut Vec::new()).is_err());
    }
}
