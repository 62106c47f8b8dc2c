//! What each of a host's drives may be used for, in a form that every shard keeps a copy of.

use crate::{DriveIndex, MAX_DRIVES};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DriveSet(u32);

const _: () = assert!(MAX_DRIVES <= u32::BITS as usize);

impl DriveSet {
    pub fn has(self, drive: DriveIndex) -> bool {
        self.0 >> drive.0 & 1 == 1
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn len(self) -> u32 {
        self.0.count_ones()
    }

    pub fn set(&mut self, drive: DriveIndex, is_in: bool) {
        self.0 = self.0 & !(1 << drive.0) | u32::from(is_in) << drive.0;
    }

    pub fn without(self, others: Self) -> Self {
        Self(self.0 & !others.0)
    }

    /// This set, or `other` if this one is empty.
    pub fn or(self, other: Self) -> Self {
        if self.is_empty() { other } else { self }
    }

    pub fn iter(mut self) -> impl Iterator<Item = DriveIndex> {
        std::iter::from_fn(move || {
            let first = (!self.is_empty()).then(|| DriveIndex(self.0.trailing_zeros() as u8))?;
            self.0 &= self.0 - 1;
            Some(first)
        })
    }
}

impl FromIterator<DriveIndex> for DriveSet {
    fn from_iter<I: IntoIterator<Item = DriveIndex>>(drives: I) -> Self {
        Self(drives.into_iter().fold(0, |bits, drive| bits | 1 << drive.0))
    }
}

/// Each of the first four sets lies within the one before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DriveView {
    /// The drives whose segments this run has read, or should read.
    pub members: DriveSet,
    /// The members that every shard has read, and that have not failed.
    pub readable: DriveSet,
    /// The readable drives that are as good as the host says that its flash is. While any drive
    /// works, that leaves out the suspect ones.
    pub vouched_for: DriveSet,
    /// The working drives that take new records, which one that is being removed does not.
    pub writable: DriveSet,
    /// The drives that were given up or removed in this run.
    pub gone: DriveSet,
    /// The drives that the host's fullness is taken over.
    pub measured: DriveSet,
    /// How many segments the measured drives have, without those that are being removed.
    pub segments: u64,
    /// How many segments the members have, whatever their states.
    pub member_segments: u64,
    /// Every drive that the run began with has been read, has failed, or is no longer waited for.
    pub is_known: bool,
    /// Some drive that the run began with is still being read, and has not failed.
    pub is_starting: bool,
    /// Some member is missing or has yet to be read, and earlier runs may have stored anything there.
    pub has_unread: bool,
    /// Some member's ledger has not been read, and may have the newest frames.
    pub has_unread_ledger: bool,
    /// Some drive was given up, with whatever earlier runs stored there.
    pub has_given_up: bool,
}

impl DriveView {
    /// Of two copies of a record on this host, the one on the drive with the higher rank is used.
    pub fn rank(&self, drive: DriveIndex) -> u8 {
        let sets = [self.members, self.readable, self.vouched_for, self.writable];
        sets.into_iter().map(|set| u8::from(set.has(drive))).sum()
    }

    /// Whether the same records give the same inventory under both views.
    pub fn lists_same_as(&self, other: &Self) -> bool {
        let basis =
            |it: &Self| (it.readable, it.vouched_for, it.gone, it.has_unread, it.has_given_up);
        basis(self) == basis(other)
    }
}
