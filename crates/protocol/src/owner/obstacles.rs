//! What keeps a claim from opening its epoch.

use std::cell::{Cell, RefCell};

use tandem_log::HostId;

use crate::takeover::BlockedReason;

/// What a bad sector in the journal has done to a takeover.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum JournalDamage {
    #[default]
    None,
    /// The takeover waits to be able to read this byte of the volume.
    Blocks(u64),
    /// The takeover waits to be able to zero this byte, which a resize has taken from the journal.
    NotZeroed(u64),
    /// The operator had the disk opened without the journal's end, so how far the log reached is unknown.
    CutShort,
}

#[derive(Default)]
pub struct Obstacles {
    /// Why the holders' answers allow no verdict.
    blocked: RefCell<Option<BlockedReason>>,
    journal: Cell<JournalDamage>,
}

impl Obstacles {
    pub fn blocked(&self) -> Option<BlockedReason> {
        self.blocked.borrow().clone()
    }

    pub fn waits_for(&self, host: HostId) -> bool {
        self.blocked.borrow().as_ref().is_some_and(|it| it.waiting_for.contains(&host))
    }

    /// Returns whether the reason is a new one, and so worth logging.
    pub fn block(&self, reason: &BlockedReason) -> bool {
        self.blocked.replace(Some(reason.clone())).as_ref() != Some(reason)
    }

    /// A reason that names hosts stays until [`Self::unblock`].
    pub fn unblock_unless_waiting_for_hosts(&self) {
        self.blocked.borrow_mut().take_if(|reason| reason.waiting_for.is_empty());
    }

    /// The epoch is open.
    pub fn unblock(&self) {
        self.blocked.take();
    }

    pub fn journal_damage(&self) -> JournalDamage {
        self.journal.get()
    }

    /// Returns what was known before.
    pub fn note_journal(&self, damage: JournalDamage) -> JournalDamage {
        self.journal.replace(damage)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reason_is_news_once_and_outlasts_a_verdict_only_if_it_names_hosts() {
        let (obstacles, host) = (Obstacles::default(), "h2".parse().unwrap());
        for waiting_for in [vec![host], vec![]] {
            let reason = BlockedReason { what: "no quorum".into(), waiting_for };
            assert!(obstacles.block(&reason) && !obstacles.block(&reason));
            obstacles.unblock_unless_waiting_for_hosts();
            let stays = !reason.waiting_for.is_empty();
            assert_eq!([obstacles.blocked().is_some(), obstacles.waits_for(host)], [stays; 2]);
        }
    }
}
