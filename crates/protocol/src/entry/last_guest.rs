//! Which guest a disk was last given to. No host acts on this: it tells backups and fail-overs what goes together.

use serde::{Deserialize, Serialize};

use super::{Attachment, Entry, Generation};

/// The guest that has a disk open, or had when it stopped.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LastGuest {
    /// Counts the changes to the other fields, so that a recovery can tell the later of two copies.
    changes: u32,
    /// The name of its group. It stays when the guest gives the disk up, so that its key in the registry can be found.
    name: Option<String>,
    /// The attachment under which that is known to hold, if any. Release 0.6.0 moves a disk without changing this.
    generation: Generation,
    /// The group that the disk was in when the guest opened it, unless that was the guest's own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    found_in: Option<String>,
}

impl LastGuest {
    pub(super) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl Entry {
    /// The guest that last had this disk, unless that has given it up or it has been detached since.
    pub fn last_guest(&self) -> Option<&str> {
        self.attachment
            .and(self.last_guest_ever())
            .filter(|_| self.last_guest.generation != Generation::NONE)
    }

    /// The same, even if the disk is no longer that guest's.
    pub fn last_guest_ever(&self) -> Option<&str> {
        self.last_guest.name.as_deref()
    }

    /// Whether an earlier release has attached the disk anew since then, perhaps for another guest.
    pub fn is_last_guest_in_doubt(&self) -> bool {
        self.attachment.is_some_and(|it| it.generation != self.last_guest.generation)
    }

    /// Whether it has been given another's group since that guest opened it. Release 0.6.0 does so and keeps the name.
    pub fn has_changed_hands(&self) -> bool {
        let LastGuest { name, found_in, .. } = &self.last_guest;
        ![&None, name, found_in].contains(&&self.spec.group)
    }

    /// Says whose the present attachment is. Returns whether that changes the entry.
    pub fn set_last_guest(&mut self, name: Option<&str>) -> bool {
        let generation = name.and(self.attachment).map_or(Generation::NONE, |it| it.generation);
        let changes = self.last_guest.changes;
        let found_in = self.spec.group.clone().filter(|it| name.is_some_and(|name| name != it));
        let name = name.or(self.last_guest_ever()).map(Into::into);
        let new = LastGuest { changes, name, generation, found_in };
        let is_change = new != self.last_guest;
        if is_change {
            self.last_guest = LastGuest { changes: changes.saturating_add(1), ..new };
        }
        is_change
    }

    /// Comes before `next` replaces the attachment. A disk that only moves stays its guest's.
    pub(super) fn carry_last_guest(&mut self, next: Attachment) {
        if self.last_guest().is_none() {
            self.set_last_guest(None);
        } else if !self.is_last_guest_in_doubt() {
            self.last_guest.generation = next.generation;
            self.last_guest.changes = self.last_guest.changes.saturating_add(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::Entry;
    use crate::recovery::tests::{attached_entry, host};

    fn alices() -> Entry {
        let mut entry = attached_entry();
        assert!(entry.set_last_guest(Some("alice")) && !entry.set_last_guest(Some("alice")));
        entry
    }

    fn guest(entry: &Entry) -> Option<(&str, bool)> {
        entry.last_guest().map(|it| (it, entry.is_last_guest_in_doubt()))
    }

    #[test]
    fn a_disk_stays_its_guests_through_any_move_but_not_through_a_detach() {
        let mut entry = alices();
        for (to, intent, is_force) in [(3, 4, true), (4, 4, true), (3, 5, false)] {
            entry.migration = Some(entry.new_attachment(host(intent)));
            entry.move_with_group(host(to), is_force);
            assert_eq!(guest(&entry), Some(("alice", false)));
        }
        entry.attachment = None;
        assert_eq!(guest(&entry), None);
        entry.attach_to(host(3));
        assert_eq!(guest(&entry), None);
    }

    #[test]
    fn a_move_by_an_earlier_release_leaves_a_doubt_that_no_later_move_ends() {
        let mut entry = alices();
        entry.attachment = Some(entry.new_attachment(host(3)));
        entry.move_with_group(host(4), true);
        assert_eq!(guest(&entry), Some(("alice", true)));
    }

    #[test]
    fn a_disk_changes_hands_with_a_group_that_its_guest_did_not_find_it_in() {
        let mut entry = attached_entry();
        entry.spec.group = Some("former".into());
        entry.set_last_guest(Some("alice"));
        for group in [Some("former"), Some("alice"), None, Some("bob")] {
            entry.spec.group = group.map(Into::into);
            assert_eq!(entry.has_changed_hands(), group == Some("bob"));
        }
    }

    #[test]
    fn a_recovery_keeps_the_later_word() {
        for later in [None, Some("aaron")] {
            let mut new = alices();
            new.set_last_guest(later);
            assert!(new.has_same_log(&alices()));
            for (mut kept, other) in [(alices(), new.clone()), (new, alices())] {
                kept.keep_latest_attachment(&other);
                assert_eq!(kept.last_guest(), later);
            }
        }
    }
}
