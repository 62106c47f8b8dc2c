//! A volume that goes back in time: to a snapshot, or to a replica that lags.
//!
//! While [`Fault::VolumeRolledBack`] is in force, hosts reach the old copy. The real volume waits
//! aside, and takes whatever was on its way there.

use std::ops::Range;

use bytes::Bytes;
use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::{Command, DiskReport, DiskState, Stamp};
use tracing::info;

use super::{Fault, Medium, World};
use crate::promises::{Promise, Verdict, ensure};
use crate::{Node, TIMEOUT};

/// The magic of a superblock, and a checksum that is wrong.
const DAMAGED_SLOT: &[u8; 8] = b"TDE1????";

fn is_stopped_for_rollback(report: &DiskReport) -> bool {
    let says_so = report.detail.as_ref().is_some_and(|it| it.contains("volume has gone back"));
    report.state == DiskState::Stopped && says_so
}

impl World {
    /// Copies what is durable on a volume, for [`Fault::VolumeRolledBack`].
    pub fn snapshot_volume(&mut self, disk: DiskId) {
        if !self.suffers(Fault::VolumeRolledBack(disk)) {
            info!("d{}'s volume is copied", disk.0);
            let volume = self.array.volume(disk);
            volume.snapshot = volume.durable.clone();
        }
    }

    /// Puts a volume back to that copy for good, which breaks its connections. The copy has the same
    /// superblock as the volume, so hosts cannot notice this, and must mend it.
    pub fn slip_volume_back(&mut self, disk: DiskId) {
        assert!(self.is_snapshot_recent(disk), "the superblock has been written since the copy");
        self.restore_volume(disk);
    }

    /// The same for a copy of any age.
    pub fn restore_volume(&mut self, disk: DiskId) {
        info!("d{}'s volume slips back to its copy", disk.0);
        self.array.volume(disk).keep_snapshot();
        self.array.break_sessions(disk, &mut self.agenda);
    }

    /// Has hosts reach that copy over the connections that they have, until
    /// [`Fault::VolumeRolledBack`] is lifted.
    pub fn roll_back_under_sessions(&mut self, disk: DiskId) {
        self.array.volume(disk).keeps_sessions = true;
        self.inject(Fault::VolumeRolledBack(disk));
        self.array.volume(disk).keeps_sessions = false;
    }

    /// Whether the superblock has not been written since the snapshot.
    pub fn is_snapshot_recent(&self, disk: DiskId) -> bool {
        let volume = &self.array.volumes[&disk];
        let found = self.superblock_on(disk, &volume.snapshot);
        [&volume.visible, &volume.durable].iter().all(|it| self.superblock_on(disk, it) == found)
    }

    /// Whether hosts must mend [`Self::slip_volume_back`] now. They need not if the volume is of another size
    /// than its entry says.
    pub(crate) fn may_slip_back(&self, disk: DiskId) -> bool {
        let Some(volume) = self.array.volumes.get(&disk) else { return false };
        !self.needs_recovery()
            && !self.suffers(Fault::VolumeRolledBack(disk))
            && self.entry(disk).spec.journal_end() == volume.sectors * SECTOR_BYTES
            && self.is_snapshot_recent(disk)
    }

    /// Whether the volume durably has other data in these sectors than the snapshot.
    pub fn has_changed_since_snapshot(&self, disk: DiskId, sectors: Range<u64>) -> bool {
        let volume = &self.array.volumes[&disk];
        let read = |copy: &Medium| copy.read(sectors.start, sectors.end - sectors.start);
        read(&volume.durable) != read(&volume.snapshot)
    }

    fn superblock_on(&self, disk: DiskId, copy: &Medium) -> Bytes {
        let spec = &self.entry(disk).spec;
        let start = JournalSuperblock::extent(spec).start;
        let first = self.array.volumes[&disk].journal_sector(spec.size_bytes, start);
        copy.read(first, JournalSuperblock::BYTES / SECTOR_BYTES)
    }

    /// Makes a sector of that copy unreadable. It has none of the volume's own bad sectors.
    pub fn spoil_snapshot(&mut self, disk: DiskId, sector: u64) {
        self.array.volume(disk).bad_in_snapshot.push(sector);
    }

    /// Makes all of that copy readable again.
    pub fn mend_snapshot(&mut self, disk: DiskId) {
        self.array.volume(disk).bad_in_snapshot.clear();
    }

    /// The stamp that a host would find on a copy of the volume, if it could read only some slots.
    fn stamp_on(&self, disk: DiskId, copy: &Medium, readable: [bool; 2]) -> Option<Stamp> {
        let spec = &self.entry(disk).spec;
        let mut bytes = self.superblock_on(disk, copy).to_vec();
        let slots = bytes.chunks_mut(JournalSuperblock::BYTES as usize / 2).zip(readable);
        slots
            .filter(|(_, is_readable)| !is_readable)
            .for_each(|(slot, _)| slot[..8].copy_from_slice(DAMAGED_SLOT));
        JournalSuperblock::decode(&bytes).stamp(spec)
    }

    /// Whether the snapshot is from before the entry's stamp, so that a roll-back must be noticed.
    pub(crate) fn is_snapshot_outdated(&self, disk: DiskId) -> bool {
        let stamp = self.stamp_on(disk, &self.array.volumes[&disk].snapshot, [true; 2]);
        stamp.is_some_and(|it| it < self.entry(disk).stamp)
    }

    /// Checks that no power loss and no bad sector could make a sound volume look rolled back now.
    pub(crate) fn check_stamp(&self, disk: DiskId) -> Verdict {
        let (volume, known) = (&self.array.volumes[&disk], self.entry(disk).stamp);
        // A restored entry may look for the superblock where the guest has its data now.
        if self.needs_recovery()
            && self.entry(disk).spec.journal_end() < volume.sectors * SECTOR_BYTES
        {
            return Ok(());
        }
        for copy in [&volume.visible, &volume.durable] {
            for readable in [[true, false], [false, true], [true, true]] {
                if let Some(found) = self.stamp_on(disk, copy, readable) {
                    let what = format_args!("stamp {found}, and its entry has {known}");
                    ensure!(found >= known, Promise::Drain, "a slot of d{} has {what}", disk.0);
                }
            }
        }
        Ok(())
    }

    /// Checks that a disk is not stopped for a roll-back that never happened.
    pub(super) fn check_alarm(&self, report: &DiskReport) -> Verdict {
        let is_false =
            is_stopped_for_rollback(report) && !self.array.volumes[&report.disk].was_rolled_back;
        ensure!(!is_false, Promise::Drain, "a false alarm: {report:?}");
        Ok(())
    }

    /// Waits until a disk is stopped because its volume has gone back in time, and says so.
    pub fn wait_for_rollback_alarm(&mut self, disk: DiskId) -> Verdict {
        let has_stopped =
            |world: &mut Self| Ok(world.disk_report(disk)?.iter().any(is_stopped_for_rollback));
        match self.run_until(TIMEOUT, has_stopped)? {
            true => Ok(()),
            false => Err(self.stuck(Promise::LatestRead, "the volume's roll-back is not noticed")),
        }
    }

    /// The roll-back that is in force was meant. Checks that the disk then is exactly the snapshot.
    pub fn accept_restore(&mut self, node: Node, disk: DiskId) -> Verdict {
        info!("operator: keeps the restored volume of d{}", disk.0);
        let snapshot = self.array.volume(disk).keep_snapshot();
        self.lift(Fault::VolumeRolledBack(disk));
        let now = self.promises.tick();
        self.promises.history(disk).forgive(now);
        self.require(node, Command::AttachRestored { disk, force: true })?;
        self.read_back(node, disk)?;
        let now = self.promises.tick();
        self.promises.check_image(disk, &snapshot, now)
    }
}
