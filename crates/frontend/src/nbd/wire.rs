//! The sending side of a client's socket, which any thread may use.
//!
//! Whoever sends takes along all the small replies that wait. Large replies join them a piece at a time. So a
//! small reply never waits for a thread that is not sending, and for one piece at most. For a client without
//! structured replies, that piece is a whole reply.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

use arrayvec::ArrayVec;
use mio::net::UnixStream;
use rustix::io::Errno;
use rustix::net::{SendAncillaryBuffer, SendFlags, sendmsg};

use super::reply::{Frame, Reply};
use crate::closer::Guarded;
use crate::connection::Hangup;

const MAX_SLICES: usize = 256;

/// Replies of one size go in the order in which they were queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Size {
    Small,
    Large,
}

/// What came of [`Wire::send`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sent {
    /// Some bytes are left, or another thread is sending.
    Part,
    All,
    /// The socket is full.
    Nothing,
}

/// In the order of the stream, each with the size of the reply that it ends, if it ends one.
type Frames = VecDeque<(Frame, Option<Size>)>;

#[derive(Debug, Default)]
struct Queued {
    small: Frames,
    large: VecDeque<Reply>,
}

#[derive(Debug)]
pub struct Wire {
    pub socket: Guarded<UnixStream>,
    /// Never held during a system call.
    queued: Mutex<Queued>,
    /// Held by the thread that is sending. Nobody waits for it.
    sending: Mutex<Frames>,
    /// How many replies of each size have gone since the shard last asked.
    gone: [AtomicUsize; 2],
}

impl Wire {
    pub fn new(socket: Guarded<UnixStream>) -> Self {
        let (queued, sending, gone) = Default::default();
        Self { socket, queued, sending, gone }
    }

    fn queued(&self) -> MutexGuard<'_, Queued> {
        self.queued.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn push_small(&self, frame: Frame) {
        self.queued().small.push_back((frame, Some(Size::Small)));
    }

    pub fn push_large(&self, reply: Reply) {
        self.queued().large.push_back(reply);
    }

    /// How many replies of a size have gone since the last call.
    pub fn take_gone(&self, size: Size) -> usize {
        self.gone[size as usize].swap(0, Relaxed)
    }

    /// Writes once: the replies that are no larger than `size`, and the rest of any piece that has been begun.
    pub fn send(&self, size: Size) -> Result<Sent, Hangup> {
        let Ok(mut frames) = self.sending.try_lock() else { return Ok(Sent::Part) };
        let wants_piece =
            size == Size::Large && frames.iter().all(|(_, ends)| *ends == Some(Size::Small));
        self.queued().take(&mut frames, if wants_piece { knob!("OUT", 64) << 10 } else { 0 });
        if !frames.is_empty() {
            let mut bytes = write(&self.socket, &frames)?;
            if bytes == 0 {
                return Ok(Sent::Nothing);
            }
            while let Some((done, ends)) = frames.pop_front_if(|(frame, _)| frame.len() <= bytes) {
                bytes -= done.len();
                if let Some(size) = ends {
                    self.gone[size as usize].fetch_add(1, Relaxed);
                }
            }
            frames.front_mut().into_iter().for_each(|(frame, _)| frame.advance(bytes));
        }
        let is_all = frames.is_empty() && (size == Size::Small || self.queued().large.is_empty());
        Ok(if is_all { Sent::All } else { Sent::Part })
    }
}

impl Queued {
    /// Moves the small replies to `frames`, and then about `room_bytes` of the large ones.
    fn take(&mut self, frames: &mut Frames, mut room_bytes: usize) {
        frames.append(&mut self.small);
        while room_bytes > 0
            && let Some(reply) = self.large.front_mut()
        {
            let (before, frame) = (reply.data_bytes(), reply.next_frame(room_bytes));
            room_bytes = room_bytes.saturating_sub(before - reply.data_bytes());
            let done = self.large.pop_front_if(|reply| reply.data_bytes() == 0);
            frames.push_back((frame, done.map(|_| Size::Large)));
        }
    }
}

/// Returns how many bytes went. There is room for a piece, and for as much again of small replies.
fn write(socket: &UnixStream, frames: &Frames) -> Result<usize, Hangup> {
    let mut room_bytes = 2 * (knob!("OUT", 64) << 10);
    let parts = frames.iter().flat_map(|(frame, _)| frame.buffers());
    let clipped = parts.map_while(|part| {
        let len = part.len().min(room_bytes);
        room_bytes -= len;
        (len > 0).then(|| IoSlice::new(&part[..len]))
    });
    let mut slices = ArrayVec::<_, MAX_SLICES>::new();
    slices.extend(clipped.take(MAX_SLICES));
    match sendmsg(socket, &slices, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL) {
        Err(Errno::AGAIN) => Ok(0),
        result => Ok(result?),
    }
}
