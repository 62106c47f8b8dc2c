//! `tandem disk remove`, and what may become of a volume that has been given back.

use tandem_log::{DiskId, Epoch};
use tandem_protocol::{Command, Token};
use tracing::info;

use super::World;
use super::medium::Medium;
use crate::Node;

/// What its next user does with a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Afterlife {
    /// Uses it as a plain image, and leaves the journal alone.
    Kept,
    /// Overwrites all of it, the note of its fence included.
    Erased,
    /// Switches its array off.
    Gone,
}

impl World {
    /// Removes a disk that is detached and at rest. Only the hosts in `told` hear of that at once. From
    /// then on, any request to its volume breaks a promise, but for those by which an earlier claim finds out.
    pub fn remove(&mut self, disk: DiskId, afterlife: Afterlife, told: &[Node]) {
        info!("operator: removes d{}, whose volume is then {afterlife:?}; tells {told:?}", disk.0);
        let mut entry = self.entry(disk).clone();
        assert!(entry.attachment.is_none() && entry.is_at_rest(), "the command would refuse");
        entry.epoch = Epoch(entry.epoch.0 + 1);
        let mut volume = self.array.volumes.remove(&disk).expect("every disk has a volume");
        volume.fence = Token::giving_back(entry.epoch);
        if afterlife == Afterlife::Erased {
            (volume.fence, volume.visible) = (Token::default(), Medium::default());
        }
        if afterlife != Afterlife::Gone {
            self.array.given_back.insert(disk, volume);
        }
        self.array.forget(disk);
        self.registry.put(entry.tombstone(), &mut self.agenda);
        for node in told {
            self.command(*node, Command::NoteRemoval(disk));
        }
    }

    /// Puts the tombstone of a disk into the registry, and leaves its volume as a copy from before would be.
    pub fn remove_entry(&mut self, disk: DiskId, told: &[Node]) {
        self.registry.put(self.entry(disk).tombstone(), &mut self.agenda);
        told.iter().for_each(|node| _ = self.command(*node, Command::NoteRemoval(disk)));
    }
}
