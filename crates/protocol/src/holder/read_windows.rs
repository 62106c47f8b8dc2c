//! How much reading may be at the flash.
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

/// A read of more pieces than this takes its room in several turns. It is 128 KiB of whole blocks.
const PIECES_PER_TURN: usize = 32;

/// The window that all of a shard's disks share for their guests' large reads. If each had its own,
/// a neighbour would wait behind all of them.
pub struct LargeReadWindow(Window);

impl Default for LargeReadWindow {
    fn default() -> Self {
        Self(Window::new(FLASH_READ_WINDOW_BYTES))
    }
}

/// One disk's windows, so that its small reads wait for neither its large ones nor destage.
pub struct ReadWindows {
    small: Window,
    background: Window,
    large: Window,
    /// Only one of the disk's reads at a time is in line for the shared window, so disks take turns.
    place_in_line: Window,
}

impl ReadWindows {
    pub fn new(shared: &LargeReadWindow) -> Self {
        let [small, background] = [FLASH_READ_WINDOW_BYTES; 2].map(Window::new);
        Self { small, background, large: shared.0.clone(), place_in_line: Window::new(1) }
    }

    /// Room for a guest's read that cannot wait.
    pub fn try_take<'a>(
        &self,
        pieces: impl IntoIterator<Item = &'a Piece>,
        urgency: Urgency,
    ) -> Option<Room> {
        match urgency {
            Urgency::Guest => self.small.try_take(cost(pieces)),
            _ => self.place_in_line.try_take(1).and_then(|_| self.large.try_take(cost(pieces))),
        }
    }

    async fn take(&self, pieces: &[Piece], urgency: Urgency) -> Room {
        match urgency {
            Urgency::Guest => self.small.take(cost(pieces)).await,
            Urgency::Background => self.background.take(cost(pieces)).await,
            Urgency::GuestBulk => {
                let _place = self.place_in_line.take(1).await;
                self.large.take(cost(pieces)).await
            }
        }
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
            let room = self.read_windows.take(pieces, urgency).await;
            let excerpts = self.node.read_batch(self.id, pieces, urgency, room).await;
            kept.extend(excerpts.into_iter().map(|excerpt| excerpt.map(&keep)));
        }
        kept
    }
}
