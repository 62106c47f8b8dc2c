//! [`Protection`]: which holder has which part of the log, and the requests that change that.

mod inventory;
mod records;
mod repair;
mod spares;

use std::cell::{Cell, RefCell};
use std::ops::Range;

use tandem_log::{HostId, Seq};

pub use self::inventory::SealReply;
pub use self::repair::{Lack, Work};
use super::Claim;
use crate::Identity;
use crate::message::Health;
use crate::replica_map::ReplicaMap;

/// What one claim knows of the copies of its log.
pub struct Protection {
    replica_map: ReplicaMap,
    /// The holders whose answers are awaited and may add to that map, once for each answer.
    questioned: RefCell<Vec<HostId>>,
    is_freeing_spares: Cell<bool>,
    exposed: Cell<bool>,
    was_holder: bool,
}

impl Protection {
    pub fn new(claim: &Claim) -> Self {
        let (entry, me) = (claim.entry(), claim.node().me.host);
        Self {
            replica_map: ReplicaMap::new(&entry, me),
            questioned: RefCell::default(),
            is_freeing_spares: Cell::default(),
            exposed: Cell::default(),
            was_holder: entry
                .holders
                .iter()
                .any(|it| (it.host, it.flash) == (me, claim.node().me.flash)),
        }
    }

    /// The claim's entry shows its epoch open.
    pub fn open(&self, claim: &Claim) {
        self.replica_map.open(&claim.entry());
    }

    pub fn replica_map(&self) -> &ReplicaMap {
        &self.replica_map
    }

    /// Makes a holder count. A takeover does so ahead of the compare-and-swap that opens this epoch and lists it.
    pub fn list(&self, host: HostId) {
        self.replica_map.list(host);
    }

    /// Stops relying on a holder, before the registry drops it.
    pub fn unlist(&self, host: HostId) {
        self.replica_map.unlist(host);
    }

    /// This host's flash has made some records durable.
    #[inline]
    pub fn note_stored(&self, claim: &Claim, seqs: Range<Seq>) {
        self.replica_map.add(claim.node().me, claim.node().health(), seqs);
    }

    #[inline]
    pub fn note_acknowledged(&self, from: Identity, health: Health, seqs: Range<Seq>) {
        self.replica_map.add_acknowledged(from, health, seqs);
    }

    /// Whether some of the log is short of copies that repair cannot give it.
    pub fn is_exposed(&self) -> bool {
        self.exposed.get()
    }

    /// Repair has found nothing to copy.
    pub fn note_protected(&self) {
        self.exposed.set(false);
    }

    /// Whether the entry listed this host, with the flash that it has now, as a holder when the claim began.
    pub fn was_holder(&self) -> bool {
        self.was_holder
    }
}
