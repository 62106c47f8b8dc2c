//! How far a migration to this host has come.

use std::cell::Cell;

use crate::Attachment;

/// Each fact names the intent that it is about, so none carries over to a later migration.
#[derive(Default)]
pub struct Arrival {
    guest: Cell<Option<Attachment>>,
    index: Cell<Option<Attachment>>,
    unwritable: Cell<Option<Attachment>>,
}

impl Arrival {
    /// The guest is here, so ownership should move. Returns whether that is news.
    pub fn note_guest(&self, intent: Attachment) -> bool {
        self.guest.replace(Some(intent)) != Some(intent)
    }

    pub fn has_guest(&self, intent: Attachment) -> bool {
        self.guest.get() == Some(intent)
    }

    /// The source has begun to send its index. Returns whether that is news.
    pub fn note_following(&self, intent: Attachment) -> bool {
        self.index.replace(Some(intent)) != Some(intent)
    }

    pub fn is_following(&self, intent: Attachment) -> bool {
        self.index.get() == Some(intent)
    }

    /// The source has said that the volume's superblock cannot be written.
    pub fn note_unwritable(&self, intent: Attachment) {
        self.unwritable.set(Some(intent));
    }

    /// A repeated command waits for a new answer from the source.
    pub fn forget_unwritable(&self) {
        self.unwritable.take();
    }

    pub fn is_unwritable(&self, intent: Attachment) -> bool {
        self.unwritable.get() == Some(intent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Generation;

    fn intent(generation: u64) -> Attachment {
        Attachment { host: "h2".parse().unwrap(), generation: Generation(generation) }
    }

    #[test]
    fn nothing_carries_over_to_a_later_migration() {
        let arrival = Arrival::default();
        assert!(arrival.note_guest(intent(1)) && arrival.note_following(intent(1)));
        arrival.note_unwritable(intent(1));
        let known =
            |it| [arrival.has_guest(it), arrival.is_following(it), arrival.is_unwritable(it)];
        assert_eq!([known(intent(1)), known(intent(2))], [[true; 3], [false; 3]]);
        arrival.forget_unwritable();
        assert_eq!(known(intent(1)), [true, true, false]);
    }

    #[test]
    fn a_guest_is_news_once_in_each_migration() {
        let arrival = Arrival::default();
        assert_eq!([1, 1, 2].map(|it| arrival.note_guest(intent(it))), [true, false, true]);
    }
}
