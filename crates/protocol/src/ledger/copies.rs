//! The ledger's copies, one on each member of the host's set of drives. It does no I/O itself.
//!
//! A frame is sent to every member that works, and is durable once one of them has it. That is
//! enough, because a host that cannot read every member does not vouch with its ledger.

use std::collections::{BTreeMap, BTreeSet};

use tandem_log::DriveId;

use super::cursor::{Cursor, Writes};
use super::stored::newest_first;
use super::{DriveLedger, Table};
use crate::{DriveStage, Roster, Standing};

#[derive(Default)]
pub struct Copies {
    roster: Roster,
    /// The roster in the last frame that was begun.
    written: Roster,
    /// That in the last durable frame that had news.
    announced: Roster,
    /// The stages that did not originate in this run: those on the drives, and in the registry.
    read: BTreeMap<DriveId, DriveStage>,
    /// The drives that this run has listed, and has yet to write to.
    joining: BTreeSet<DriveId>,
    /// The members whose ledgers have been read.
    cursors: BTreeMap<DriveId, Cursor>,
    /// Where the driver has found each drive, listed or not.
    paths: BTreeMap<DriveId, String>,
}

impl Copies {
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn edit_roster(&mut self, edit: impl FnOnce(&mut Roster)) {
        edit(&mut self.roster);
        self.paths.iter().for_each(|(id, path)| self.roster.set_path(*id, path));
    }

    /// Adds the stages that somebody else knows of.
    pub fn hear(&mut self, stages: impl IntoIterator<Item = (DriveId, DriveStage)>) {
        for (id, stage) in stages {
            let known = self.read.entry(id).or_insert(stage);
            *known = stage.max(*known);
        }
        // The drives' own rosters come first, because they know in what order the drives joined.
        if !self.roster.entries().is_empty() {
            self.read.iter().for_each(|(id, stage)| self.roster.raise(*id, *stage));
        }
    }

    pub fn stages_read(&self) -> BTreeMap<DriveId, DriveStage> {
        self.read.clone()
    }

    /// Returns whether a roster that has become durable has any news.
    pub fn note_announced(&mut self, roster: &Roster) -> bool {
        let has_news = roster.is_stored() && !roster.lists_the_same(&self.announced);
        self.announced.clone_from(roster);
        has_news
    }

    pub fn is_joining(&self, id: DriveId) -> bool {
        self.joining.contains(&id)
    }

    pub fn set_path(&mut self, id: DriveId, path: String) {
        self.roster.set_path(id, &path);
        self.paths.retain(|_, it| *it != path);
        self.paths.insert(id, path);
    }

    pub fn has_read(&self, id: DriveId) -> bool {
        self.cursors.contains_key(&id)
    }

    pub fn has_read_all(&self) -> bool {
        self.roster.members().all(|it| self.has_read(it.id) || self.is_joining(it.id))
    }

    /// Merges into `table` the ledgers of those drives that are members, and not old.
    pub fn take_in(&mut self, table: &mut Table, ledgers: &[DriveLedger]) {
        let is_start = self.cursors.is_empty();
        let mut news = Vec::new();
        for ledger in newest_first(ledgers) {
            // A copy that only lags would bring back records that have been dropped since.
            news.push((ledger, !self.roster.covers(ledger.drive.id, ledger.serial)));
            self.roster.merge(&ledger.roster);
        }
        self.read.iter().for_each(|(id, stage)| self.roster.raise(*id, *stage));
        self.edit_roster(|roster| roster.list_founder(table.flash()));
        self.hear(ledgers.iter().flat_map(|it| it.roster.stages()));
        for (ledger, has_news) in news {
            if self.roster.standing(ledger) == Standing::Member {
                if has_news || self.cursors.is_empty() {
                    table.merge(ledger);
                }
                self.allow_for(table, ledger);
                self.start_writing(ledger);
            }
        }
        if is_start && !self.has_read_all() {
            table.allow_for_lost_frames();
        }
    }

    /// Lists a new drive. It gets no frame, and no record, until an earlier member has this roster.
    pub fn list(&mut self, table: &mut Table, ledger: &DriveLedger) {
        self.edit_roster(|roster| roster.raise(ledger.drive.id, DriveStage::Member));
        self.roster.forget_oldest_removed();
        self.joining.insert(ledger.drive.id);
        self.allow_for(table, ledger);
    }

    /// Makes the next frames outrank all that a drive has, and fit in its ledger.
    fn allow_for(&mut self, table: &mut Table, ledger: &DriveLedger) {
        table.number_past(ledger.serial);
        table.fit_into(ledger.drive.geometry);
        self.roster.note_sent(ledger.drive.id, ledger.serial);
    }

    pub fn start_writing(&mut self, ledger: &DriveLedger) {
        self.joining.remove(&ledger.drive.id);
        self.cursors.insert(ledger.drive.id, Cursor::after(ledger));
    }

    pub fn needs_write(&self) -> bool {
        self.roster.is_stored() && !self.roster.lists_the_same(&self.written)
    }

    /// Whether a drive wants another frame, in order to erase passwords. One that has missed the last
    /// frame goes on once it takes another.
    pub fn is_erasing(&self, table: &Table) -> bool {
        table.encrypts()
            && self.cursors.values().any(|it| it.has(table.serial()) && !it.is_erased())
    }

    /// Each failed write counts against a drive, so a sector that takes none must not be tried again.
    pub fn give_up_erasing(&mut self, id: DriveId) {
        self.cursors.get_mut(&id).expect("a write was begun").give_up_erasing();
    }

    /// The writes of the next frame. They go to the members that work, or to all if none does.
    pub fn begin_write(
        &mut self,
        table: &mut Table,
        works: impl Fn(DriveId) -> bool,
    ) -> Vec<(DriveId, Writes)> {
        let members = Vec::from_iter(self.roster.members().map(|it| it.id));
        let any_works = members.iter().any(|id| self.has_read(*id) && works(*id));
        let mut targets = Vec::from_iter(self.cursors.iter_mut().filter(|(id, cursor)| {
            members.contains(id) && (works(**id) || !any_works) && cursor.writing().is_none()
        }));
        targets.iter().for_each(|(id, _)| self.roster.note_sent(**id, table.serial() + 1));
        self.written.clone_from(&self.roster);
        let frame = table.begin_write(Some(&self.roster).filter(|it| it.is_stored()));
        targets.iter_mut().filter_map(|(id, it)| Some((**id, it.begin(&frame)?))).collect()
    }

    pub fn finish_write(&mut self, id: DriveId, succeeded: bool) {
        let cursor = self.cursors.get_mut(&id).expect("a write was begun");
        cursor.finish(succeeded).into_iter().for_each(|it| self.roster.note_durable(id, it));
    }

    pub fn is_writing(&self, serial: u64) -> bool {
        self.cursors.values().any(|it| it.writing() == Some(serial))
    }

    /// The drives on which this frame is the last.
    pub fn ending_with(&self, serial: u64) -> impl Iterator<Item = DriveId> {
        self.cursors.iter().filter(move |(_, it)| it.has(serial)).map(|(id, _)| *id)
    }
}

#[cfg(test)]
mod tests;
