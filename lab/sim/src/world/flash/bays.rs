//! The drives of a host's flash. They lie one after another on its medium, so that a fault of the
//! whole flash strikes them all.

use std::ops::Range;

use fastrand::Rng;
use tandem_log::{DriveId, FlashId, SECTOR_BYTES};
use tandem_protocol::{DriveConfig, DriveIndex, DriveLedger, DriveStage, Roster};

use super::Flash;
use crate::world::medium::{Medium, bay_bytes};

/// What a drive's superblock says.
#[derive(Clone, Copy)]
pub(super) struct Drive {
    id: DriveId,
    pub is_marked: bool,
}

/// The first has the number of the flash id, as a real one does.
pub(super) fn new_drives(flash: FlashId, count: usize, is_marked: bool) -> Vec<Drive> {
    (0..count as u64).map(|bay| Drive { id: DriveId(flash.0 ^ bay), is_marked }).collect()
}

impl Flash {
    pub fn bays(&self) -> Range<usize> {
        0..self.drives.len()
    }

    pub fn bay_at(&self, offset: u64) -> usize {
        (offset / bay_bytes(self.geometry)) as usize
    }

    pub(super) fn start_of(&self, bay: usize) -> u64 {
        bay as u64 * bay_bytes(self.geometry)
    }

    fn sectors_of(&self, bay: usize) -> Range<u64> {
        self.start_of(bay) / SECTOR_BYTES..self.start_of(bay + 1) / SECTOR_BYTES
    }

    pub fn is_in_ledger(&self, offset: u64) -> bool {
        offset % bay_bytes(self.geometry) >= self.geometry.ledger().start
    }

    pub fn drive_id(&self, bay: usize) -> DriveId {
        self.drives[bay].id
    }

    fn config(&self, bay: usize) -> DriveConfig {
        let Drive { id, is_marked } = self.drives[bay];
        DriveConfig { id, geometry: self.geometry, is_marked }
    }

    pub fn ledger(&self, bay: usize) -> DriveLedger {
        let Range { start, end } = self.geometry.ledger();
        let [start, end] = [start, end].map(|it| (self.start_of(bay) + it) / SECTOR_BYTES);
        let bad_sectors = self.unreadable.range(start..end).count();
        DriveLedger::read(
            self.id,
            self.config(bay),
            &self.medium.read(start, end - start),
            bad_sectors,
        )
    }

    pub fn open(&mut self, bay: usize) -> (DriveIndex, DriveConfig) {
        self.opened.push(Some(bay));
        (DriveIndex(self.opened.len() as u8 - 1), self.config(bay))
    }

    /// The number under which the daemon has the drive in this bay open.
    pub fn index_of(&self, bay: usize) -> Option<DriveIndex> {
        self.opened.iter().position(|it| *it == Some(bay)).map(|index| DriveIndex(index as u8))
    }

    pub(super) fn bay_of(&self, drive: DriveIndex) -> Option<usize> {
        self.opened[usize::from(drive.0)]
    }

    /// Whatever has been asked of the drive under its number, or is asked later, fails.
    fn close(&mut self, bay: usize) {
        self.opened.iter_mut().filter(|it| **it == Some(bay)).for_each(|it| *it = None);
    }

    pub fn note_marked(&mut self, drive: DriveIndex) {
        self.bay_of(drive).into_iter().for_each(|bay| self.drives[bay].is_marked = true);
    }

    /// Closes the drives that have left. The operator puts a blank one in place of each that was dismissed.
    pub fn note_roster(&mut self, roster: Roster, rng: &mut Rng) {
        for bay in self.bays() {
            match roster.get(self.drive_id(bay)).filter(|it| it.stage > DriveStage::Member) {
                Some(left) if left.is_dismissed => self.replace_drive(bay, rng),
                Some(_) => self.close(bay),
                None => {}
            }
        }
        self.roster = roster;
    }

    /// The drive keeps its records.
    pub fn rename_drive(&mut self, bay: usize, rng: &mut Rng) {
        self.drives[bay].id = DriveId(rng.u64(..));
    }

    pub fn replace_drive(&mut self, bay: usize, rng: &mut Rng) {
        self.close(bay);
        self.drives[bay] = Drive { id: DriveId(rng.u64(..)), is_marked: true };
        self.put_in_bay(bay, &Medium::formatted(self.geometry));
    }

    /// Does nothing without a snapshot of this flash.
    pub fn roll_drive_back(&mut self, bay: usize) {
        if let Some((_, drives, medium)) = self.snapshot.clone().filter(|it| it.0 == self.id) {
            self.drives[bay] = drives[bay];
            self.put_in_bay(bay, &medium);
        }
    }

    fn put_in_bay(&mut self, bay: usize, medium: &Medium) {
        let sectors = self.sectors_of(bay);
        self.unreadable.retain(|sector| !sectors.contains(sector));
        self.medium.copy_from(medium, sectors);
    }
}
