//! The drives of a host's flash. They lie one after another on its medium, so that a fault of the
//! whole flash strikes them all.

use std::ops::Range;

use fastrand::Rng;
use tandem_log::{DriveId, FlashId, SECTOR_BYTES};
use tandem_protocol::{DriveConfig, DriveIndex, DriveLedger, DriveStage, Roster};

use super::Flash;
use crate::world::medium::{Medium, bay_bytes};

/// What a drive's superblock says, and what the simulator knows of its past.
#[derive(Clone, Copy)]
pub(super) struct Drive {
    id: DriveId,
    pub is_marked: bool,
    /// It was erased or replaced with an older copy, and its ledger has not been written since.
    pub has_gone_back: bool,
    /// It was erased under the running daemon, which has begun no frame for any drive since.
    pub is_erased_unseen: bool,
    /// The first byte of the last ledger frame that it has taken, and the byte after it.
    last_frame: (u64, u64),
    has_rot_in_last_frame: bool,
}

impl Drive {
    fn new(id: DriveId, is_marked: bool) -> Self {
        Self {
            id,
            is_marked,
            has_gone_back: false,
            is_erased_unseen: false,
            last_frame: (0, 0),
            has_rot_in_last_frame: false,
        }
    }
}

/// The first has the number of the flash id, as a real one does.
pub(super) fn new_drives(flash: FlashId, count: usize, is_marked: bool) -> Vec<Drive> {
    let drive = |bay| Drive::new(DriveId(flash.0 ^ bay as u64), is_marked);
    (0..count).map(drive).collect()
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

    /// Notes a write that has succeeded.
    pub(super) fn note_written(&mut self, offset: u64, len: u64) {
        let is_a_frame = self.geometry.ledger().contains(&(offset % bay_bytes(self.geometry)));
        let bay = self.bay_at(offset);
        if is_a_frame {
            let Drive { id, is_marked, .. } = self.drives[bay];
            self.drives[bay] =
                Drive { last_frame: (offset, offset + len), ..Drive::new(id, is_marked) };
        }
    }

    pub(super) fn note_rot(&mut self, offset: u64) {
        for drive in &mut self.drives {
            drive.has_rot_in_last_frame |=
                (drive.last_frame.0..drive.last_frame.1).contains(&offset);
        }
    }

    pub fn has_rot_in_last_frame(&self, id: DriveId) -> bool {
        self.drives.iter().any(|it| it.id == id && it.has_rot_in_last_frame)
    }

    pub fn is_erased_unseen(&self, id: DriveId) -> bool {
        self.drives.iter().any(|it| it.id == id && it.is_erased_unseen)
    }

    /// The host stops, or begins a frame, which it owes to every drive.
    pub(super) fn end_unseen_erasure(&mut self) {
        self.drives.iter_mut().for_each(|it| it.is_erased_unseen = false);
    }

    pub fn drive_id(&self, bay: usize) -> DriveId {
        self.drives[bay].id
    }

    pub fn has_gone_back(&self, bay: usize) -> bool {
        self.drives[bay].has_gone_back
    }

    fn config(&self, bay: usize) -> DriveConfig {
        let Drive { id, is_marked, .. } = self.drives[bay];
        DriveConfig { id, geometry: self.geometry, is_marked, physical_bytes: self.physical_bytes }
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
        self.drives[bay] = Drive::new(DriveId(rng.u64(..)), true);
        self.put_in_bay(bay, &Medium::formatted(self.geometry));
    }

    /// Does nothing without a snapshot of this flash.
    pub fn roll_drive_back(&mut self, bay: usize) {
        if let Some((_, drives, medium)) = self.snapshot.clone().filter(|it| it.0 == self.id) {
            self.drives[bay] = Drive { has_gone_back: true, ..drives[bay] };
            self.put_in_bay(bay, &medium);
        }
    }

    fn put_in_bay(&mut self, bay: usize, medium: &Medium) {
        let sectors = self.sectors_of(bay);
        self.unreadable.retain(|sector| !sectors.contains(sector));
        self.medium.copy_from(medium, sectors);
    }
}
