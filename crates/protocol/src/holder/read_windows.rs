//! How much of one disk's reading may be at the flash.
//!
//! One read of a fragmented range is hundreds of flash operations, and a guest may have hundreds of
//! reads in flight. They wait here, so that the flash's queue holds only a window of them, and
//! another disk's read finds little ahead of it.

use tandem_log::Span;
use tandem_log::excerpt::Excerpt;
use tandem_log::index::Piece;

use crate::Urgency;
use crate::disk::Disk;
use crate::limits::{FLASH_READ_WINDOW_BYTES, SMALLEST_READ_BYTES};
use crate::task::{Room, Window};

/// A read of more pieces than this takes its room in several turns.
const PIECES_PER_TURN: usize = (FLASH_READ_WINDOW_BYTES / SMALLEST_READ_BYTES / 2) as usize;

/// A window for each urgency, so that a disk's small reads wait for neither its large ones nor destage.
pub struct ReadWindows([Window; 3]);

impl Default for ReadWindows {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Window::new(FLASH_READ_WINDOW_BYTES)))
    }
}

impl ReadWindows {
    /// Room for a read that cannot wait.
    pub fn try_take<'a>(
        &self,
        pieces: impl IntoIterator<Item = &'a Piece>,
        urgency: Urgency,
    ) -> Option<Room> {
        self.0[urgency as usize].try_take(cost(pieces))
    }
}

fn cost<'a>(pieces: impl IntoIterator<Item = &'a Piece>) -> u64 {
    pieces.into_iter().map(|piece| piece.range.bytes().max(SMALLEST_READ_BYTES)).sum()
}

impl Disk {
    /// For each piece, what `keep` makes of its excerpt, if this flash has that intact. An excerpt
    /// keeps the flash's buffers in use, so none is held while the next turn is awaited.
    pub async fn read_excerpts<T>(
        &self,
        pieces: &[Piece],
        urgency: Urgency,
        keep: impl Fn(Excerpt) -> T,
    ) -> Vec<Option<T>> {
        let mut kept = Vec::with_capacity(pieces.len());
        for pieces in pieces.chunks(PIECES_PER_TURN) {
            let room = self.read_windows.0[urgency as usize].take(cost(pieces)).await;
            let excerpts = self.node.read_batch(self.id, pieces, urgency, room).await;
            kept.extend(excerpts.into_iter().map(|excerpt| excerpt.map(&keep)));
        }
        kept
    }
}
