//! The hosts whose ledgers can stand in for a superblock that cannot be written.
//!
//! The write set in the superblock names the *witnesses*. An owner that cannot write there goes on once
//! every witness has recorded its entry, and a takeover goes on only once one of them has answered. So a
//! takeover from a restored entry meets either a later superblock or a later ledger.

use crate::volume::entry_version::EntryVersion;
use crate::{Entry, Identity};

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

    /// A write is about to be sent. Even one that the array refuses may land.
    pub fn add(&mut self, version: EntryVersion) {
        self.0.push(version);
    }

    pub fn newest(&self) -> Option<&EntryVersion> {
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

    /// The hosts that must all record `entry`, or `None` if a takeover might ask none of them.
    ///
    /// Another attachment may follow a detach. A write set of the owner alone acknowledges nothing without
    /// the superblock, so it need not bind anybody. The owner of the superblock's own epoch is left out, since
    /// its flash may have failed: a takeover believes only that very run of it.
    pub fn to_tell(&self, entry: &Entry) -> Option<Vec<Identity>> {
        let (attachment, owner) =
            (entry.attachment.map(|it| it.generation), entry.write_set.first());
        let is_enough = |it: &EntryVersion| {
            it.attachment == attachment
                && (it.witnesses().len() >= entry.spec.copies || entry.write_set.len() == 1)
        };
        let mut hosts = Vec::from_iter(self.0.iter().flat_map(EntryVersion::witnesses).copied());
        if self
            .0
            .iter()
            .all(|it| it.log.opened == entry.log.opened && it.write_set.first() == owner)
        {
            hosts.retain(|it| Some(it) != owner);
        }
        hosts.sort_by_key(|it| (it.host, it.flash));
        hosts.dedup_by_key(|it| (it.host, it.flash));
        (!self.0.is_empty() && self.0.iter().all(is_enough)).then_some(hosts)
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
        let told = found(&[&older, &newest, &oldest]).to_tell(&newest);
        assert_eq!(told, Some(hosts(&[3, 4, 5])));
        assert_eq!(found(&[&oldest, &older]).to_hear(&oldest), hosts(&[3, 4]));
        assert_eq!(found(&[&newest, &oldest]).to_hear(&oldest), hosts(&[4, 5]));
    }

    #[test]
    fn too_few_witnesses_bind_nobody_and_so_vouch_for_no_mirror() {
        let (alone, mirrored) = (entry(1, &[1]), entry(2, &[1, 2]));
        assert_eq!(found(&[&alone]).to_hear(&alone), []);
        assert_eq!(found(&[&alone]).to_tell(&alone), Some(Vec::new()));
        assert_eq!(found(&[&mirrored]).to_tell(&mirrored), Some(hosts(&[2])));
        assert_eq!(found(&[&alone]).to_tell(&mirrored), None);
        assert_eq!(found(&[]).to_tell(&alone), None);
    }

    #[test]
    fn a_detach_frees_a_disk_of_its_witnesses() {
        let attached = entry(1, &[1, 2]);
        let mut later = Entry { attachment: None, holders: Vec::new(), ..attached.clone() };
        assert_eq!(found(&[&attached]).to_hear(&later), []);
        later.attachment = Some(later.new_attachment(attached.write_set[0].host));
        assert_eq!(found(&[&attached]).to_tell(&later), None);
    }
}
