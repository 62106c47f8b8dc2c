//! What the operator has allowed a takeover to do without proof.

use std::cell::{Cell, RefCell};

use crate::Identity;
use crate::task::OnDrop;

#[derive(Default)]
pub struct Consent {
    /// How many commands in progress accept the loss of data.
    loss: Cell<u32>,
    /// How many accept only that the superblock cannot be read.
    superblock: Cell<u32>,
    /// The runs that are said to have started with their latest flash.
    vouched_runs: RefCell<Vec<Identity>>,
}

impl Consent {
    /// Accepts a loss, or only an unreadable superblock, for as long as the result lives.
    pub(super) fn accept(&self, only_superblock: bool) -> impl Sized {
        let count = if only_superblock { &self.superblock } else { &self.loss };
        count.update(|it| it + 1);
        OnDrop(|| count.update(|it| it - 1))
    }

    pub fn accepts_loss(&self) -> bool {
        self.loss.get() > 0
    }

    pub fn excuses_superblock(&self) -> bool {
        self.accepts_loss() || self.superblock.get() > 0
    }

    pub(super) fn vouch_for(&self, runs: Vec<Identity>) {
        self.vouched_runs.replace(runs);
    }

    pub fn vouched_runs(&self) -> Vec<Identity> {
        self.vouched_runs.borrow().clone()
    }
}

#[test]
fn consent_ends_with_its_command_and_that_for_the_superblock_gives_up_no_write() {
    let consent = Consent::default();
    let command = consent.accept(true);
    assert!(consent.excuses_superblock() && !consent.accepts_loss());
    drop(command);
    assert!(!consent.excuses_superblock());
}
