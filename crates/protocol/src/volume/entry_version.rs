//! The superblock's last sector: which version of the entry was last written, and whom that names.
//!
//! With the two slots it makes three places. An owner writes two and a taker reads two, so they have one in
//! common, and no single bad sector stops either.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tandem_log::{DiskId, Epoch, SECTOR_BYTES, checksum};

use crate::entry::soundness::MAX_COUNT;
use crate::limits::MAX_WRITE_SET;
use crate::{Entry, Generation, Identity, LogVersion};

const MAGIC: [u8; 4] = *b"TDV1";

/// As much of an entry as a takeover needs from the superblock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryVersion {
    pub disk: DiskId,
    pub log: LogVersion,
    /// The generation of its attachment.
    pub attachment: Option<Generation>,
    pub write_set: Vec<Identity>,
    pub owner_is_flashless: bool,
}

impl EntryVersion {
    pub fn of(entry: &Entry) -> Self {
        Self {
            disk: entry.spec.id,
            log: entry.log,
            attachment: entry.attachment.map(|it| it.generation),
            write_set: entry.write_set.iter().copied().take(MAX_WRITE_SET).collect(),
            owner_is_flashless: entry.owner_is_flashless,
        }
    }

    /// Stands for versions that nobody can list. No attachment has its generation, so no witness can stand in for it.
    pub fn unknown(disk: DiskId) -> Self {
        let (log, write_set, owner_is_flashless) = Default::default();
        Self { disk, log, attachment: Some(Generation::NONE), write_set, owner_is_flashless }
    }

    /// The same for whatever lies under a torn slot, should only the array's cache be torn.
    pub fn under_tear(disk: DiskId) -> Self {
        Self { log: LogVersion { opened: Epoch(1), ..Default::default() }, ..Self::unknown(disk) }
    }

    /// Whether both are of one epoch, and name the same hosts.
    pub fn has_members_of(&self, other: &Self) -> bool {
        self.log.opened == other.log.opened && self.witnesses() == other.witnesses()
    }

    /// Whether they are of one attachment too, and so ask the same of an owner and of a takeover.
    pub fn binds_like(&self, other: &Self) -> bool {
        self.has_members_of(other) && self.attachment == other.attachment
    }

    /// The members whose flash works, and so has a ledger.
    pub fn witnesses(&self) -> &[Identity] {
        self.write_set.get(usize::from(self.owner_is_flashless)..).unwrap_or_default()
    }

    /// Whether `entry` cannot have come from this version. An entry that a recovery has rebuilt counts more
    /// changes than any version that the recovery saw.
    pub fn is_ahead_of(&self, entry: &Entry) -> bool {
        let is_given_up = entry.rebuilt && entry.log.changes > self.log.changes;
        !is_given_up && !entry.has_version(self.log, self.write_set.first())
    }
}

/// What the sector holds. Earlier releases read only the version, and leave zeros after it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionSector {
    pub version: EntryVersion,
    lacks_room_for_list: bool,
    hidden: Vec<EntryVersion>,
}

impl VersionSector {
    /// The versions that the volume may still have if only the array's cache has this write, unless they did not fit.
    pub fn hidden(&self) -> Option<&[EntryVersion]> {
        (!self.lacks_room_for_list).then_some(&self.hidden)
    }

    pub fn encode(version: &EntryVersion, hidden: Vec<EntryVersion>) -> Bytes {
        let mut sector = vec![0; SECTOR_BYTES as usize];
        let whole = Self { version: version.clone(), lacks_room_for_list: false, hidden };
        if postcard::to_slice(&whole, &mut sector[8..]).is_err() {
            let short = Self { lacks_room_for_list: true, hidden: Vec::new(), ..whole };
            sector.fill(0);
            postcard::to_slice(&short, &mut sector[8..]).expect("the largest write set fits");
        }
        let sum = checksum(&sector[8..]).to_le_bytes();
        sector[..8].copy_from_slice(&[MAGIC, sum].concat());
        sector.into()
    }

    /// `None` if the sector has never been written, or holds anything else.
    pub fn decode(sector: &[u8]) -> Option<Self> {
        let (sum, rest) = sector.strip_prefix(&MAGIC)?.split_first_chunk()?;
        let rest = Some(rest).filter(|rest| u32::from_le_bytes(*sum) == checksum(rest))?;
        // A recovery counts on from here.
        postcard::from_bytes(rest).ok().filter(|it: &Self| it.version.log.changes < MAX_COUNT / 2)
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::{FlashId, Seq};

    use super::*;
    use crate::Incarnation;
    use crate::recovery::tests::{after, attached_entry};

    #[test]
    fn the_largest_version_fits_in_a_sector_and_damage_is_noticed() {
        let host = "h".repeat(32).parse().unwrap();
        let member =
            Identity { host, incarnation: Incarnation(u64::MAX), flash: FlashId(u64::MAX) };
        let (opened, changes) = (Epoch(MAX_COUNT), MAX_COUNT / 2 - 1);
        let version = EntryVersion {
            disk: DiskId(u64::MAX),
            log: LogVersion { opened, changes, opened_at: changes },
            attachment: Some(Generation(MAX_COUNT)),
            write_set: vec![member; MAX_WRITE_SET],
            owner_is_flashless: true,
        };
        let mut sector = VersionSector::encode(&version, vec![version.clone(); 2]).to_vec();
        let found = VersionSector::decode(&sector).unwrap();
        assert_eq!((&found.version, found.hidden()), (&version, None));
        sector[100] ^= 1;
        assert_eq!(VersionSector::decode(&sector), None);
    }

    #[test]
    fn a_release_without_lists_reads_the_sector_and_writes_an_empty_list() {
        let version = EntryVersion::of(&attached_entry());
        let listing = VersionSector::encode(&version, vec![version.clone()]);
        assert_eq!(postcard::from_bytes(&listing[8..]), Ok(version.clone()));
        let mut earlier = [0; SECTOR_BYTES as usize - 8];
        postcard::to_slice(&version, &mut earlier).unwrap();
        assert_eq!(VersionSector::encode(&version, Vec::new())[8..], earlier);
    }

    #[test]
    fn a_version_is_ahead_of_earlier_entries_until_a_recovery_has_counted_past_it() {
        let old = attached_entry();
        let new = after(&old, |entry| entry.raise_watermark(Seq(8)));
        assert!(EntryVersion::of(&new).is_ahead_of(&old));
        assert!(!EntryVersion::of(&new).is_ahead_of(&new));
        assert!(!EntryVersion::of(&old).is_ahead_of(&new));

        let mut later_epoch = EntryVersion::of(&old);
        later_epoch.log.opened.0 += 1;
        assert!(later_epoch.is_ahead_of(&new));
        assert!(!later_epoch.is_ahead_of(&Entry { rebuilt: true, ..new }));
        assert!(later_epoch.is_ahead_of(&Entry { rebuilt: true, ..old }));
    }
}
