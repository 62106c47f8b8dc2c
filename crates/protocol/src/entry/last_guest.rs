//! Which guests a disk was last given to. No host acts on this: it tells backups and fail-overs what goes together.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Attachment, Entry, Generation};

/// How many guests a shared disk names. Each makes its entry longer, and takes an operation in a write to etcd.
const MOST_NAMED_GUESTS: usize = 32;
/// Stands for the guests that a shared disk had no room to name. No group has this name.
pub const UNNAMED_GUESTS: &str = "";

/// The guests that have a disk open, or had when they stopped. Only a shared disk gains a second.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LastGuest {
    /// Counts the changes, so that a recovery can tell the later of two copies.
    changes: u32,
    /// By the names of their groups.
    #[serde(default)]
    guests: BTreeMap<String, GuestUse>,
    /// Those that have left since a guest was last named, so that their keys in the registry can be found.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    former: BTreeSet<String>,
}

/// What is known of one guest's use of a disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(default)]
pub struct GuestUse {
    /// The attachment under which it is known to hold. Release 0.6.0 moves a disk without changing this.
    generation: Generation,
    /// The group that an unshared disk was in when the guest opened it, unless that was the guest's own.
    #[serde(skip_serializing_if = "Option::is_none")]
    found_in: Option<String>,
    /// Whether the daemon has seen the guest's own QEMU on the disk. If not, the guest may be behind a proxy.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_direct: bool,
    /// Whether all of the guest's disks are shared. If not, a group without members is only a part of the guest.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_only_shared: bool,
}

impl LastGuest {
    /// Whether the disk has never named a guest.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl Entry {
    /// The guests that last had this disk, and have not given it up. A detach ends them all, but a guest that boots
    /// is named just before its disk is attached.
    pub fn last_guests(&self) -> impl Iterator<Item = &str> {
        self.last_guest.guests.keys().map(String::as_str).filter(|it| self.use_by(it).is_some())
    }

    /// The same, with those that have left lately.
    pub fn last_guests_ever(&self) -> impl Iterator<Item = &str> {
        self.last_guest.guests.keys().chain(&self.last_guest.former).map(String::as_str)
    }

    /// The last guest, if there is exactly one.
    pub fn last_guest(&self) -> Option<&str> {
        self.last_guests().next().filter(|_| self.last_guests().count() == 1)
    }

    /// What is known of `guest`, if it is one of those.
    pub fn use_by(&self, guest: &str) -> Option<&GuestUse> {
        let usage = self.last_guest.guests.get(guest);
        usage.filter(|it| self.attachment.is_some() || it.generation == Generation::NONE)
    }

    /// Whether the disk is known to be this guest's. It is not if an earlier release has attached it anew, perhaps
    /// for another guest, or if several had it and it is no longer shared.
    pub fn is_surely_of(&self, guest: &str) -> bool {
        self.use_by(guest).is_some_and(|it| it.generation == self.present_generation())
            && (self.spec.is_shared || self.last_guest().is_some())
    }

    /// Whether it has been given another's group since `guest` opened it. Release 0.6.0 does so and keeps the name.
    pub fn has_been_taken_from(&self, guest: &str) -> bool {
        let found_in = self.use_by(guest).and_then(|it| it.found_in.as_deref());
        !self.spec.is_shared && ![None, Some(guest), found_in].contains(&self.spec.group.as_deref())
    }

    /// Says that `guest` has the disk under its present attachment. Returns whether that changes the entry.
    pub fn name_guest(&mut self, guest: &str, amend: impl FnOnce(&mut GuestUse)) -> bool {
        let mut usage = self.use_by(guest).cloned().unwrap_or_default();
        usage.generation = self.present_generation();
        usage.found_in = self.spec.group.clone().filter(|it| it != guest && !self.spec.is_shared);
        amend(&mut usage);
        let mut guests = self.guests_where(|it| self.spec.is_shared && it != guest);
        match guests.keys().filter(|it| *it != UNNAMED_GUESTS).count() < MOST_NAMED_GUESTS {
            true => guests.insert(guest.into(), usage),
            false => guests.insert(UNNAMED_GUESTS.into(), GuestUse::default()),
        };
        let is_change = self.set_guests(guests);
        if is_change {
            self.last_guest.former.clear();
        }
        is_change
    }

    /// Says that `guest` no longer has the disk. Returns whether that changes the entry.
    pub fn forget_guest(&mut self, guest: &str) -> bool {
        self.set_guests(self.guests_where(|it| it != guest))
    }

    /// Says that none has it any longer.
    pub fn forget_all_guests(&mut self) {
        self.set_guests(BTreeMap::new());
    }

    /// Comes before `next` replaces the attachment. A disk that only moves stays its guests'.
    pub(super) fn carry_last_guest(&mut self, next: Attachment) {
        let mut guests = self.guests_where(|_| true);
        for usage in guests.values_mut().filter(|it| it.generation == self.present_generation()) {
            usage.generation = next.generation;
        }
        self.set_guests(guests);
    }

    fn present_generation(&self) -> Generation {
        self.attachment.map_or(Generation::NONE, |it| it.generation)
    }

    fn guests_where(&self, is_kept: impl Fn(&str) -> bool) -> BTreeMap<String, GuestUse> {
        let mut guests = self.last_guest.guests.clone();
        guests.retain(|name, _| self.use_by(name).is_some() && is_kept(name));
        guests
    }

    fn set_guests(&mut self, guests: BTreeMap<String, GuestUse>) -> bool {
        let last = &mut self.last_guest;
        let is_change = guests != last.guests;
        last.changes = last.changes.saturating_add(is_change.into());
        let old = std::mem::replace(&mut last.guests, guests);
        last.former.extend(old.into_keys().filter(|it| !last.guests.contains_key(it)));
        is_change
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recovery::tests::{attached_entry, host};

    fn alices() -> Entry {
        let mut entry = attached_entry();
        assert!(entry.name_guest("alice", |_| {}) && !entry.name_guest("alice", |_| {}));
        entry
    }

    fn guest(entry: &Entry) -> Option<(&str, bool)> {
        entry.last_guest().map(|it| (it, !entry.is_surely_of(it)))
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
        entry.name_guest("alice", |_| {});
        for group in [Some("former"), Some("alice"), None, Some("bob")] {
            entry.spec.group = group.map(Into::into);
            assert_eq!(entry.has_been_taken_from("alice"), group == Some("bob"));
        }
    }

    #[test]
    fn each_guest_of_a_shared_disk_ends_only_its_own_doubt() {
        let mut entry = alices();
        entry.spec.is_shared = true;
        entry.name_guest("bob", |_| {});
        assert!(entry.is_surely_of("alice") && entry.is_surely_of("bob"));
        entry.attachment = Some(entry.new_attachment(host(3)));
        entry.name_guest("bob", |_| {});
        assert!(!entry.is_surely_of("alice") && entry.is_surely_of("bob"));
        entry.spec.is_shared = false;
        assert!(!entry.is_surely_of("bob"));
        entry.name_guest("bob", |_| {});
        assert_eq!(guest(&entry), Some(("bob", false)));
    }

    #[test]
    fn a_guest_that_boots_keeps_a_disk_that_is_attached_for_it() {
        let mut entry = alices();
        (entry.spec.is_shared, entry.attachment) = (true, None);
        entry.name_guest("bob", |_| {});
        entry.attach_to(host(3));
        assert_eq!(guest(&entry), Some(("bob", false)));
    }

    #[test]
    fn a_shared_disk_that_has_no_room_for_a_guest_says_so_and_drops_none() {
        let mut entry = alices();
        entry.spec.is_shared = true;
        for number in 1..100 {
            entry.name_guest(&number.to_string(), |_| {});
            assert_eq!(entry.is_surely_of(&number.to_string()), number < MOST_NAMED_GUESTS);
            assert_eq!(entry.use_by(UNNAMED_GUESTS).is_some(), number >= MOST_NAMED_GUESTS);
        }
        assert_eq!(entry.last_guests().count(), MOST_NAMED_GUESTS + 1);
        assert!(entry.is_surely_of("alice") && !entry.name_guest("alice", |_| {}));
    }

    #[test]
    fn a_recovery_keeps_the_later_word() {
        for later in [None, Some("aaron")] {
            let mut new = alices();
            match later {
                Some(guest) => new.name_guest(guest, |_| {}),
                None => new.forget_guest("alice"),
            };
            assert!(new.has_same_log(&alices()));
            for (mut kept, other) in [(alices(), new.clone()), (new, alices())] {
                kept.keep_latest_attachment(&other);
                assert_eq!(kept.last_guest(), later);
            }
        }
    }
}
