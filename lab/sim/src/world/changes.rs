//! Growing a disk, and what a volume that forgets its fence does to that.

use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::{Change, Command, Growth, Token};
use tracing::info;

use super::World;

impl World {
    /// Grows a disk's volume, and returns the command that gives the disk that much more. An image on
    /// Ceph is left to its owner.
    pub fn grow_volume(&mut self, disk: DiskId, more_bytes: u64) -> Command {
        let spec = self.entry(disk).spec.clone();
        let (size_bytes, end) = (spec.size_bytes + more_bytes, spec.journal_end() + more_bytes);
        let volume = self.array.volume(disk);
        let moves_journal_until = (!volume.keeps_journal_apart).then_some(end);
        if moves_journal_until.is_some() {
            info!("operator: d{}'s volume grows to {end} bytes", disk.0);
            volume.grow(end / SECTOR_BYTES);
        }
        let (from, volume) = (spec.volume.clone(), spec.volume);
        let growth = Growth { size_bytes, from, volume, moves_journal_until };
        Command::Change(disk, Change::Growth(growth).into(), None)
    }

    /// Does what the operator's command does before it asks a host, and returns what it would ask.
    pub fn announce(&mut self, disk: DiskId, change: Change) -> Command {
        let stored = self.registry.stored(disk);
        let mut entry = stored.entry.expect("the registry has the disk");
        change.announce_in(&mut entry, stored.revision);
        self.registry.put(entry, &mut self.agenda);
        Command::Change(disk, change.into(), Some(stored.revision))
    }

    /// The same, for growth that takes its space from the start of the journal.
    pub fn grow_into_journal(&mut self, disk: DiskId, more_bytes: u64) -> Command {
        let spec = self.entry(disk).spec.clone();
        let (size_bytes, end) = (spec.size_bytes + more_bytes, spec.journal_end());
        let volume = self.array.volume(disk);
        volume.grow((end + more_bytes) / SECTOR_BYTES);
        volume
            .shorter_journals
            .insert(size_bytes / SECTOR_BYTES, (end - size_bytes) / SECTOR_BYTES);
        let (from, mut volume) = (spec.volume.clone(), spec.volume);
        volume.journal_bytes -= more_bytes;
        let growth = Growth { size_bytes, from, volume, moves_journal_until: Some(end) };
        Command::Change(disk, Change::Growth(growth).into(), None)
    }

    /// Gives a disk another further portal, as the operator does: with no word to its owner.
    pub fn set_portal(&mut self, disk: DiskId, portal: u32) {
        info!("operator: d{} gets portal {portal}", disk.0);
        let Some(mut entry) = self.registry.stored(disk).entry else { return };
        let uri = entry.spec.volume.uri.clone();
        let (place, old) = uri.split_once("?portal=").unwrap_or((&uri, ""));
        entry.spec.volume.uri = format!("{place}?portal={portal}");
        let old = Vec::from_iter(old.split_terminator('&').map(str::to_owned));
        entry.change_portals(&old, &[portal.to_string()]);
        if self.registry.era == Some(entry.era) {
            self.registry.put(entry, &mut self.agenda);
        }
    }

    /// The array restarts without its reservations, and the next host finds no copy of the fence. So
    /// it is for a host that knows only the size that the disk had before it grew.
    pub fn forget_fence(&mut self, disk: DiskId) {
        self.array.stop(false, &mut self.agenda);
        let volume = self.array.volume(disk);
        (volume.fence, volume.has_no_fence) = (Token::default(), true);
    }

    /// From when an epoch has opened with a larger size, that much of the volume is the guest's.
    pub(super) fn note_size(&mut self, disk: DiskId) {
        if let Some(volume) = self.array.volumes.get_mut(&disk) {
            volume.disk_sectors = self.promises.history(disk).sectors();
            if let Some(sectors) = volume.shorter_journals.get(&volume.disk_sectors) {
                volume.journal_sectors = *sectors;
            }
        }
    }
}
