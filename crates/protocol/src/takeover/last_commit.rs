//! What an owner still knows after `tandem recover` has ended its claim.
//!
//! A takeover asks the write set where the log ends because it cannot ask the old owner. But a
//! recovery supersedes healthy owners, and each then takes over from itself. That run alone
//! acknowledged the epoch's writes, so it knows where they end, whatever has become of its mirrors.

use std::cell::Cell;

use tandem_log::{Epoch, HostId, Seq};

use crate::Entry;

/// The last epoch that this run served, and its final commit point.
#[derive(Default)]
pub struct LastCommit(Cell<Option<(Epoch, Seq)>>);

impl LastCommit {
    /// The caller has made sure that nothing more commits in `epoch`.
    pub fn note(&self, epoch: Epoch, committed: Seq) {
        self.0.set(Some((epoch, committed)));
    }

    pub fn get(&self) -> Option<(Epoch, Seq)> {
        self.0.get()
    }

    /// Where the acknowledged writes of the entry's open epoch end, if this run served that epoch.
    ///
    /// The entry must be a rebuilt one, for which the ledgers were searched for later epochs. Any
    /// other may be from a restored registry, and then it is the holders who know better. If a rebuilt
    /// entry is itself restored, the array's fence stops the takeover.
    pub fn of(&self, entry: &Entry, me: HostId) -> Option<Seq> {
        let ((epoch, committed), tenure) = (self.0.get()?, entry.owner?);
        // After a restore, another host may have opened an epoch with the same number.
        (entry.rebuilt && (tenure.host, tenure.epoch) == (me, epoch)).then_some(committed)
    }
}
