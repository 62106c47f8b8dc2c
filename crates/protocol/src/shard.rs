//! A host that runs on several threads.
//!
//! Each thread runs a [`Host`](crate::Host) of its own, called a *shard*. A disk belongs to one
//! shard, as owner and as holder, so everything about one disk happens on one thread, in one order.
//! To other hosts the shards are one host: they have one identity, and share what is in [`Common`].
//!
//! A guest's request takes a lock here only when it opens a new segment. A shard that changes
//! something that the others must look at returns
//! [`Action::WakeShards`](crate::Action::WakeShards).

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tandem_log::DiskId;

use crate::holder::{Chores, CopyPace, FlashStatus, SharedDrive};
use crate::ledger::LedgerState;
use crate::node::Totals;
use crate::owner::Unanswered;
use crate::{DriveIndex, MAX_DRIVES, MAX_SHARDS, shard_of};

/// One thread's part of a host, and its handle on what the parts share.
pub struct Shard {
    index: usize,
    common: Arc<Common>,
    must_wake_others: Cell<bool>,
    /// What its disks have sent to their mirrors and still wait for.
    pub(crate) unanswered: [Unanswered; 2],
}

/// What a host's shards share. Each lock is held for a few instructions, and never with another.
pub(crate) struct Common {
    count: usize,
    /// One for each index that a drive can have.
    drives: Box<[SharedDrive; MAX_DRIVES]>,
    /// Counts the segments that have entered any shard's cache, which puts them all in one order.
    insertions: AtomicU64,
    /// The registry has left the host's last swap unanswered, so no log can be freed.
    pub is_registry_stuck: AtomicBool,
    /// How many disks are attached to the host, or on their way there.
    pub taken_places: AtomicUsize,
    pub flash: Locked<FlashStatus>,
    pub chores: Locked<Chores>,
    pub ledger: Locked<LedgerState>,
    pub copy_pace: Locked<CopyPace>,
    pub relog_pace: Locked<crate::pace::Pacer>,
    pub turns: Locked<crate::owner::progress::Turns>,
    pub meetings: Locked<crate::owner::Meetings>,
    pub totals: Locked<Vec<Totals>>,
    pub witnesses: Locked<crate::migration::Witnesses>,
}

/// A mutex that ignores poisoning, because a panic on any thread ends the daemon.
#[derive(Default)]
pub(crate) struct Locked<T>(Mutex<T>);

impl<T> Locked<T> {
    pub fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Shard {
    /// The shards of one run of a host.
    pub fn split(count: usize) -> Vec<Self> {
        assert!((1..=MAX_SHARDS).contains(&count));
        let common = Arc::new(Common {
            count,
            drives: Box::new(std::array::from_fn(|_| SharedDrive::new(count))),
            insertions: AtomicU64::new(1),
            is_registry_stuck: AtomicBool::new(false),
            taken_places: AtomicUsize::new(0),
            flash: Locked::new(FlashStatus::new(count)),
            chores: Locked::default(),
            ledger: Locked::default(),
            copy_pace: Locked::default(),
            witnesses: Locked::default(),
            relog_pace: Locked::default(),
            turns: Locked::default(),
            meetings: Locked::default(),
            totals: Locked::new(vec![Totals::default(); count]),
        });
        let shard = |index| Self {
            index,
            common: common.clone(),
            must_wake_others: false.into(),
            unanswered: Default::default(),
        };
        (0..count).map(shard).collect()
    }

    /// Spares the host reading the ledgers that its driver has just read.
    pub fn give_ledgers(&self, ledgers: Vec<crate::DriveLedger>) {
        self.common.ledger.lock().read_by_driver = ledgers;
    }

    /// Has the ledger keep passwords encrypted, once the cluster's format allows that. Call it before
    /// the host starts. The first frame may be written before any event, so this takes the `format` too.
    pub fn give_cipher(&self, cipher: Arc<dyn crate::PasswordCipher>, format: u16) {
        let mut ledger = self.common.ledger.lock();
        (ledger.cipher, ledger.may_encrypt) = (Some(cipher), format >= crate::FOURTH_FORMAT);
    }

    /// The only shard of a host that runs on one thread.
    pub fn only() -> Self {
        Self::split(1).remove(0)
    }

    /// Makes a number into one that says which shard made it, so that its answer finds its way back.
    pub(crate) fn tag(&self, number: u64) -> u64 {
        number * self.count() as u64 + self.index as u64
    }

    pub(crate) fn untag(&self, number: u64) -> u64 {
        number / self.count() as u64
    }

    /// Its place among the host's shards.
    pub fn index(&self) -> usize {
        self.index
    }

    /// How many shards the host has.
    pub fn count(&self) -> usize {
        self.common.count
    }

    pub(crate) fn has(&self, disk: DiskId) -> bool {
        shard_of(disk, self.count()) == self.index
    }

    pub(crate) fn common(&self) -> &Common {
        &self.common
    }

    pub(crate) fn drive(&self, drive: DriveIndex) -> &SharedDrive {
        &self.common.drives[usize::from(drive.0)]
    }

    pub(crate) fn next_insertion(&self) -> u64 {
        self.common.insertions.fetch_add(1, Relaxed)
    }

    pub(crate) fn insertions(&self) -> u64 {
        self.common.insertions.load(Relaxed)
    }

    pub(crate) fn wake_others(&self) {
        self.must_wake_others.set(self.count() > 1);
    }

    pub(crate) fn take_wake(&self) -> bool {
        self.must_wake_others.take()
    }
}
