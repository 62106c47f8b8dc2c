//! The list of a host's drives, which every frame of its ledger carries.
//!
//! A drive takes no record until an earlier member durably lists it. So a host that has read every
//! member of its merged roster has seen every drive that may have its records, and one that has not
//! knows that it has not. journal/several-drives.md has the argument.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tandem_log::{DriveId, FlashId};

use crate::DriveStage;

/// The longest path that a drive may have. Every ledger frame repeats it.
pub const MAX_DRIVE_PATH_BYTES: usize = 255;
/// A removed drive that has been forgotten passes for a member if it returns. That costs a wait.
const MOST_REMOVED: usize = 64;

/// Every drive that a host has had, in the order in which they joined or took another's path.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    drives: Vec<RosterEntry>,
}

/// What a host knows of one of its drives, whether or not that is there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterEntry {
    /// The id in its superblock.
    pub id: DriveId,
    /// Whether it may have records.
    pub stage: DriveStage,
    /// Where it was last found.
    pub path: Option<String>,
    /// Whether the operator has removed it. A drive that the host removed by itself may join again.
    pub is_dismissed: bool,
    /// The serial number of the last ledger frame that it is known to have.
    has: u64,
    /// That of the last frame that it may have.
    sent: u64,
}

impl RosterEntry {
    /// Whether it is known to have the ledger frame with this serial number, or a later one.
    pub(crate) fn has_frame(&self, serial: u64) -> bool {
        self.has >= serial
    }
}

/// What a drive that has been found is to its host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It is listed, and has all the ledger frames that it is known to have had.
    Member,
    /// It is not listed yet.
    New,
    /// It is an older copy of a member, whose newer self may yet return.
    Old,
    /// It was given up or removed. It can join again only under a new id.
    Left,
}

impl Roster {
    /// The drives, oldest first.
    pub fn entries(&self) -> &[RosterEntry] {
        &self.drives
    }

    /// Each drive's stage, which is what the registry keeps of a roster.
    pub fn stages(&self) -> Vec<(DriveId, DriveStage)> {
        self.drives.iter().map(|it| (it.id, it.stage)).collect()
    }

    /// What is known of one drive.
    pub fn get(&self, id: DriveId) -> Option<&RosterEntry> {
        self.drives.iter().find(|it| it.id == id)
    }

    fn get_mut(&mut self, id: DriveId) -> Option<&mut RosterEntry> {
        self.drives.iter_mut().find(|it| it.id == id)
    }

    /// The drives that may have records.
    pub fn members(&self) -> impl Iterator<Item = &RosterEntry> {
        self.drives.iter().filter(|it| it.stage == DriveStage::Member)
    }

    /// Whether this is one of them.
    pub fn is_member(&self, id: DriveId) -> bool {
        self.members().any(|it| it.id == id)
    }

    /// Whether the host has ever had a second drive. Until then no roster is stored, so that release
    /// 0.3.0 finds the ledger as it would have written it.
    pub fn is_stored(&self) -> bool {
        self.drives.len() > 1
    }

    /// The paths at which the host expects a drive. They include those of drives that it has
    /// removed by itself.
    pub fn wanted_paths(&self) -> BTreeSet<&str> {
        let paths = self.drives.iter().filter_map(|it| it.path.as_deref());
        paths.filter(|path| !self.is_dismissed(path)).collect()
    }

    /// Whether the last drive at this path was removed by the operator, who may have other plans for it.
    pub fn is_dismissed(&self, path: &str) -> bool {
        let mut here = self.drives.iter().filter(|it| it.path.as_deref() == Some(path));
        here.clone().all(|it| it.stage > DriveStage::Member)
            && here.next_back().is_some_and(|it| it.is_dismissed)
    }

    /// Judges a drive by the serial number of the last frame in its ledger.
    pub fn standing_at(&self, id: DriveId, serial: u64) -> Standing {
        match self.get(id) {
            None => Standing::New,
            Some(entry) if entry.stage > DriveStage::Member => Standing::Left,
            Some(entry) if serial < entry.has => Standing::Old,
            Some(_) => Standing::Member,
        }
    }

    /// Whether the ledger that has this roster already includes a drive's frames up to `serial`.
    pub(crate) fn covers(&self, id: DriveId, serial: u64) -> bool {
        self.get(id).is_some_and(|it| it.sent >= serial)
    }

    /// Lists the first drive of `flash`, if no ledger had a roster.
    pub(crate) fn list_founder(&mut self, flash: FlashId) {
        if self.drives.is_empty() {
            self.raise(DriveId(flash.0), DriveStage::Member);
        }
    }

    /// Lists a drive if it is not listed, and takes it to `stage` if it is not past that.
    pub fn raise(&mut self, id: DriveId, stage: DriveStage) {
        self.add(&RosterEntry { id, stage, path: None, is_dismissed: false, has: 0, sent: 0 });
    }

    /// Adds what an older roster knows.
    pub(crate) fn merge(&mut self, older: &Self) {
        older.drives.iter().for_each(|entry| self.add(entry));
    }

    /// The same for a roster that is kept elsewhere, whose frames are left out. Drives that have all
    /// gone back in time together are still the best that their host has.
    pub fn merge_listing(&mut self, other: &Self) {
        other.drives.iter().for_each(|it| self.add(&RosterEntry { has: 0, sent: 0, ..it.clone() }));
    }

    fn add(&mut self, other: &RosterEntry) {
        let Some(entry) = self.get_mut(other.id) else { return self.drives.push(other.clone()) };
        entry.stage = entry.stage.max(other.stage);
        entry.path = entry.path.take().or_else(|| other.path.clone());
        entry.is_dismissed |= other.is_dismissed;
        (entry.has, entry.sent) = (entry.has.max(other.has), entry.sent.max(other.sent));
    }

    pub(crate) fn dismiss(&mut self, id: DriveId) {
        self.get_mut(id).into_iter().for_each(|it| it.is_dismissed = true);
    }

    /// Makes a drive the last one at a path.
    pub(crate) fn set_path(&mut self, id: DriveId, path: &str) {
        let Some(place) = self.drives.iter().position(|it| it.id == id) else { return };
        self.drives[place].path = Some(path.to_owned());
        let last = self.drives.iter().rposition(|it| it.path.as_deref() == Some(path));
        self.drives[place..=last.unwrap_or(place)].rotate_left(1);
    }

    pub(crate) fn note_sent(&mut self, id: DriveId, serial: u64) {
        self.get_mut(id).into_iter().for_each(|it| it.sent = it.sent.max(serial));
    }

    pub(crate) fn note_durable(&mut self, id: DriveId, serial: u64) {
        self.get_mut(id).into_iter().for_each(|it| it.has = it.has.max(serial));
    }

    pub(crate) fn forget_oldest_removed(&mut self) {
        let is_removed = |it: &RosterEntry| it.stage == DriveStage::Removed;
        let removed = self.drives.iter().filter(|it| is_removed(it)).count();
        let surplus = removed.saturating_sub(MOST_REMOVED);
        self.drives.extract_if(.., |it| is_removed(it)).take(surplus).for_each(drop);
    }

    /// Whether the two differ only in the frames that they have counted.
    pub(crate) fn lists_the_same(&self, other: &Self) -> bool {
        fn listing(it: &RosterEntry) -> impl PartialEq {
            (it.id, it.stage, &it.path, it.is_dismissed)
        }
        self.drives.iter().map(listing).eq(other.drives.iter().map(listing))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: DriveId = DriveId(1);
    const B: DriveId = DriveId(2);

    fn with(drives: &[(DriveId, &str)]) -> Roster {
        let mut roster = Roster::default();
        for (id, path) in drives {
            roster.raise(*id, DriveStage::Member);
            roster.set_path(*id, path);
        }
        roster
    }

    #[test]
    fn a_merge_lowers_no_stage_and_keeps_the_newer_path() {
        let (mut newer, mut older) = (with(&[(A, "/new")]), with(&[(A, "/old"), (B, "/b")]));
        newer.raise(A, DriveStage::Removed);
        older.raise(A, DriveStage::GivenUp);
        newer.merge(&older);
        assert_eq!(newer.get(A).unwrap().stage, DriveStage::Removed);
        assert!(newer.is_member(B) && newer.wanted_paths() == ["/b", "/new"].into());
    }

    #[test]
    fn a_drive_is_old_only_if_it_lacks_a_frame_that_it_had() {
        let mut roster = with(&[(A, "/a")]);
        roster.note_durable(A, 5);
        roster.note_sent(A, 6);
        let standings = [4, 5, 7].map(|serial| roster.standing_at(A, serial));
        assert_eq!(standings, [Standing::Old, Standing::Member, Standing::Member]);
        assert_eq!(roster.standing_at(B, 0), Standing::New);
    }

    #[test]
    fn the_last_drive_at_a_path_decides_whether_the_path_is_wanted() {
        for (dismissed, is_wanted) in [(A, true), (B, false)] {
            let mut roster = with(&[(A, "/slot"), (B, "/slot")]);
            roster.dismiss(dismissed);
            roster.raise(dismissed, DriveStage::Removed);
            assert!(!roster.is_dismissed("/slot"), "a member was last seen there");
            [A, B].into_iter().for_each(|id| roster.raise(id, DriveStage::Removed));
            assert_eq!(roster.wanted_paths().contains("/slot"), is_wanted);
        }
    }

    #[test]
    fn the_last_drive_at_a_path_need_not_be_the_last_that_joined() {
        let older = with(&[(A, "/a"), (B, "/slot")]);
        let mut roster = older.clone();
        roster.set_path(A, "/slot");
        [A, B].into_iter().for_each(|id| roster.raise(id, DriveStage::Removed));
        roster.dismiss(A);
        roster.merge(&older);
        assert!(roster.is_dismissed("/slot"));
    }

    #[test]
    fn only_the_oldest_removed_drives_are_forgotten() {
        let mut roster = with(&[(A, "/a")]);
        (100..200).for_each(|id| roster.raise(DriveId(id), DriveStage::Removed));
        roster.forget_oldest_removed();
        assert_eq!(roster.entries().len(), 1 + MOST_REMOVED);
        assert!(roster.is_member(A) && roster.get(DriveId(199)).is_some());
    }
}
