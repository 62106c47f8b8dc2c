//! The hosts whose ledgers can stand in for a superblock that cannot be written.
//!
//! The write set in the superblock names the *witnesses*. An owner that cannot write there goes on once
//! every witness has recorded its entry, and a takeover goes on only once one of them has answered. So a
//! takeover from a restored entry meets either a later superblock or a later ledger.
//!
//! An array's cache can show a write that it has refused, and later show the old data again. So a read does
//! not tell which versions a takeover may find. Each place therefore lists the versions that it may be hiding,
//! and only a write that two places have taken ends the need to tell their witnesses.

use std::collections::BTreeSet;

use tandem_log::HostId;

use crate::rules::{Rule, holds};
use crate::volume::entry_version::EntryVersion;
use crate::volume::superblock::JournalSuperblock;
use crate::{DiskSpec, Entry, Identity};

/// The longest list of hidden versions that a slot gets.
const MOST_HIDDEN: usize = 16;

/// The versions that a takeover may find to be the superblock's newest.
#[derive(Debug, Default)]
pub struct Witnesses(Vec<EntryVersion>);

impl Witnesses {
    /// From the versions in the places that could be read. A takeover reads two of the three, so it finds
    /// one of the newest two.
    pub fn found(mut versions: Vec<EntryVersion>) -> Self {
        versions.sort_by_key(|it| std::cmp::Reverse(it.log));
        versions.truncate(2);
        Self(versions)
    }

    /// What a claim's first read of the superblock says.
    pub fn read(superblock: &JournalSuperblock, spec: &DiskSpec) -> Self {
        let mut all = Self::found(superblock.versions(spec));
        if holds(Rule::ListHiddenVersions) {
            let unknown = || vec![EntryVersion::unknown(spec.id)];
            let hidden = superblock.hidden_versions(spec).unwrap_or_else(unknown);
            hidden.into_iter().for_each(|version| all.add(version));
        }
        if superblock.is_harmed() && holds(Rule::DoubtTornSlot) {
            all.add(EntryVersion::under_tear(spec.id));
        }
        all
    }

    /// Takes in a later read. Only one without damage can show that a refused write has not landed.
    pub fn read_again(&mut self, superblock: &JournalSuperblock, spec: &DiskSpec) {
        let shown = Self::found(superblock.versions(spec));
        if !holds(Rule::KeepUnseenWitnesses) {
            *self = shown;
        } else if superblock.hidden_versions(spec).is_some() && !superblock.is_harmed() {
            *self = Self::read(superblock, spec);
        } else {
            shown.0.into_iter().for_each(|version| self.add(version));
        }
    }

    /// A write is about to be sent. Even one that the array refuses may land.
    pub fn add(&mut self, version: EntryVersion) {
        match self.0.iter_mut().find(|it| it.binds_like(&version)) {
            Some(known) => known.log = known.log.max(version.log),
            None => self.0.push(version),
        }
    }

    /// The versions that a write of `version` would hide, if the array's cache alone took it. One is left out
    /// if it asks nothing more of an owner than those before it.
    pub fn hidden_by(&self, version: &EntryVersion) -> Vec<EntryVersion> {
        let mut others = Vec::from_iter(self.0.iter().filter(|it| !it.binds_like(version)));
        others.sort_by_key(|it| it.log);
        let (mut hosts, mut kinds) = (BTreeSet::new(), BTreeSet::new());
        others.retain(|it| {
            let known = hosts.len();
            hosts.extend(it.witnesses().iter().map(|it| (it.host, it.flash)));
            kinds.insert((it.attachment, it.witnesses().len())) || hosts.len() > known
        });
        match others.len() <= MOST_HIDDEN {
            true => others.into_iter().cloned().collect(),
            false => vec![EntryVersion::unknown(version.disk)],
        }
    }

    fn newest(&self) -> Option<&EntryVersion> {
        self.0.iter().max_by_key(|it| it.log)
    }

    /// The hosts of which a takeover must hear one, if there are any.
    ///
    /// Fewer hosts than the disk has copies may all fail, so nobody waits for those. Nor does a disk that
    /// has been detached since, which leaves it no holders.
    pub fn to_hear(&self, entry: &Entry) -> &[Identity] {
        let newest = self.newest().map_or(&[][..], EntryVersion::witnesses);
        let is_binding = newest.len() >= entry.spec.copies && !entry.holders.is_empty();
        if is_binding { newest } else { &[] }
    }

    /// Every host that a takeover might believe.
    pub fn named(&self) -> impl Iterator<Item = &Identity> {
        self.0.iter().flat_map(EntryVersion::witnesses)
    }

    /// Those that have left, and that a takeover might wait for after as many deaths as `copies` allows for.
    pub fn still_needed(&self, copies: usize, is_there: impl Fn(&Identity) -> bool) -> Vec<HostId> {
        let is_short = |named: &&[Identity]| {
            named.len() >= copies && named.iter().filter(|it| is_there(it)).count() < copies
        };
        let named = self.0.iter().map(EntryVersion::witnesses).filter(is_short).flatten();
        named.filter(|it| !is_there(it)).map(|it| it.host).collect()
    }

    /// The hosts that must all record `entry`, or `None` if a takeover might ask none of them.
    ///
    /// Another attachment may follow a detach. A write set of the owner alone acknowledges nothing without
    /// the superblock, so it need not bind anybody. The owner of the superblock's own epoch is left out, since
    /// its flash may have failed: a takeover believes only that very run of it.
    ///
    /// A full pool tears slots all the time, and a cache keeps only a write that its drive has failed. So a tear
    /// counts only if the superblock `has_bad_sectors`.
    pub fn to_tell(&self, entry: &Entry, has_bad_sectors: bool) -> Option<Vec<Identity>> {
        let tear = EntryVersion::under_tear(entry.spec.id);
        let versions = || self.0.iter().filter(|it| has_bad_sectors || **it != tear);
        let (attachment, owner) =
            (entry.attachment.map(|it| it.generation), entry.write_set.first());
        let is_enough = |it: &EntryVersion| {
            it.attachment == attachment
                && (it.witnesses().len() >= entry.spec.copies || entry.write_set.len() == 1)
        };
        let mut hosts = Vec::from_iter(versions().flat_map(EntryVersion::witnesses).copied());
        if versions().all(|it| it.log.opened == entry.log.opened && it.write_set.first() == owner) {
            hosts.retain(|it| Some(it) != owner);
        }
        hosts.sort_by_key(|it| (it.host, it.flash));
        hosts.dedup_by_key(|it| (it.host, it.flash));
        (versions().next().is_some() && versions().all(is_enough)).then_some(hosts)
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::FlashId;

    use super::*;
    use crate::Incarnation;
    use crate::recovery::tests::attached_entry;

    fn hosts(numbers: &[u64]) -> Vec<Identity> {
        let host = |n: &u64| Identity {
            host: format!("h{n}").parse().unwrap(),
            incarnation: Incarnation(1),
            flash: FlashId(*n),
        };
        numbers.iter().map(host).collect()
    }

    fn entry(changes: u64, write_set: &[u64]) -> Entry {
        let mut entry = attached_entry();
        entry.log.changes = changes;
        entry.set_write_set(hosts(write_set));
        entry
    }

    fn found(entries: &[&Entry]) -> Witnesses {
        Witnesses::found(entries.iter().copied().map(EntryVersion::of).collect())
    }

    #[test]
    fn an_owner_tells_whoever_a_taker_may_ask_after_reading_any_two_places() {
        let [oldest, older, newest] = [entry(1, &[1, 2]), entry(2, &[3, 4]), entry(3, &[4, 5])];
        let told = found(&[&older, &newest, &oldest]).to_tell(&newest, false);
        assert_eq!(told, Some(hosts(&[3, 4, 5])));
        assert_eq!(found(&[&oldest, &older]).to_hear(&oldest), hosts(&[3, 4]));
        assert_eq!(found(&[&newest, &oldest]).to_hear(&oldest), hosts(&[4, 5]));
    }

    #[test]
    fn too_few_witnesses_bind_nobody_and_so_vouch_for_no_mirror() {
        let (alone, mirrored) = (entry(1, &[1]), entry(2, &[1, 2]));
        assert_eq!(found(&[&alone]).to_hear(&alone), []);
        assert_eq!(found(&[&alone]).to_tell(&alone, false), Some(Vec::new()));
        assert_eq!(found(&[&mirrored]).to_tell(&mirrored, false), Some(hosts(&[2])));
        assert_eq!(found(&[&alone]).to_tell(&mirrored, false), None);
        assert_eq!(found(&[]).to_tell(&alone, false), None);
    }

    #[test]
    fn a_slot_lists_every_witness_that_it_may_hide_or_else_rules_all_out() {
        let hidden_after = |write_sets: Vec<Vec<u64>>| {
            let mut sent = Witnesses::default();
            write_sets.iter().for_each(|it| sent.add(EntryVersion::of(&entry(1, it))));
            let last = entry(2, &[1, 99]);
            Witnesses(sent.hidden_by(&EntryVersion::of(&last))).to_tell(&last, false)
        };
        let pairs = (2..9).flat_map(|one| (one + 1..9).map(move |other| vec![1, one, other]));
        assert_eq!(hidden_after(pairs.collect()), Some(hosts(&[2, 3, 4, 5, 6, 7, 8])));
        assert_eq!(hidden_after(vec![vec![1, 2], vec![1]]), None);
        assert_eq!(hidden_after((2..40).map(|other| vec![1, other]).collect()), None);
    }

    #[test]
    fn a_detach_frees_a_disk_of_its_witnesses() {
        let attached = entry(1, &[1, 2]);
        let mut later = Entry { attachment: None, holders: Vec::new(), ..attached.clone() };
        assert_eq!(found(&[&attached]).to_hear(&later), []);
        later.attachment = Some(later.new_attachment(attached.write_set[0].host));
        assert_eq!(found(&[&attached]).to_tell(&later, false), None);
    }
}
