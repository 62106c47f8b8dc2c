//! Hosts that have lost a disk by force, and may still run its old guest.
//!
//! Without libvirt, nothing shows where a migrating guest comes from. So while an old guest may exist,
//! a later attachment or intent takes an incoming QEMU only after somebody has checked that guest.

use serde::{Deserialize, Serialize};
use tandem_log::HostId;

use super::{Entry, Generation};

/// Those hosts, for one disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForcedOut {
    /// The latest first. None is listed twice, and none is dropped until it has reported.
    hosts: Vec<HostId>,
    /// The last generation before the first of those forces. Guests that had set out by then are spared.
    after: Generation,
    /// The attachment and the intent whose incoming guest the operator or the libvirt hook answers for.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    checked: Vec<Generation>,
}

impl ForcedOut {
    /// The hosts that have yet to report that their old QEMU is gone.
    pub fn hosts(&self) -> &[HostId] {
        &self.hosts
    }

    pub(super) fn is_empty(&self) -> bool {
        self.hosts.is_empty()
    }

    /// Whether an incoming QEMU is refused under the attachment or intent `generation`.
    pub fn refuses_incoming(&self, generation: Generation) -> bool {
        !self.is_empty() && generation > self.after && !self.checked.contains(&generation)
    }

    pub(super) fn add(&mut self, host: HostId, last_generation: Generation) {
        if self.is_empty() {
            self.after = last_generation;
        }
        self.hosts.retain(|it| *it != host);
        self.hosts.insert(0, host);
    }

    pub(crate) fn remove(&mut self, gone: &[HostId]) {
        self.hosts.retain(|it| !gone.contains(it));
        if self.is_empty() {
            *self = Self::default();
        }
    }

    /// Lists the hosts of both. One that has reported already is simply asked again.
    pub(super) fn merge(&mut self, other: &Self, is_other_later: bool) {
        let own = self.clone();
        for copy in if is_other_later { [&own, other] } else { [other, &own] } {
            copy.hosts.iter().rev().for_each(|host| self.add(*host, copy.after));
        }
        self.checked.extend(&other.checked);
        self.checked.sort();
        self.checked.dedup();
    }
}

impl Entry {
    /// Lets an incoming QEMU in under the attachment or intent `generation`.
    pub(crate) fn admit_incoming(&mut self, generation: Generation) {
        if self.forced_out.refuses_incoming(generation) {
            let rights = [self.attachment, self.migration].map(|it| Some(it?.generation));
            self.forced_out.checked.retain(|it| rights.contains(&Some(*it)));
            self.forced_out.checked.push(generation);
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::recovery::tests::{attached_entry, host};

    #[test]
    fn only_later_attachments_refuse_and_only_until_every_host_has_reported() {
        let mut entry = attached_entry();
        let (source, intent) = (entry.attachment.unwrap(), entry.new_attachment(host(3)));
        entry.migration = Some(intent);
        entry.note_force();
        let later = entry.new_attachment(host(4));
        entry.reattach(later);
        assert!(!entry.forced_out.refuses_incoming(intent.generation));
        entry.forced_out.remove(&[source.host]);
        assert!(entry.forced_out.refuses_incoming(later.generation));
        entry.forced_out.remove(&[intent.host]);
        assert!(!entry.forced_out.refuses_incoming(later.generation));
    }

    #[test]
    fn no_number_of_later_forces_makes_a_disk_forget_a_host() {
        let mut entry = attached_entry();
        let later = Vec::from_iter((3..10).map(host));
        later.iter().for_each(|it| entry.attach_to(*it));
        entry.forced_out.remove(&later);
        assert!(entry.forced_out.refuses_incoming(entry.generation));
    }

    #[test]
    fn a_recovery_does_not_let_an_older_copys_hosts_crowd_out_the_latest() {
        let (mut entry, mut copies) = (attached_entry(), Vec::new());
        for next in 3..8 {
            if next == 7 {
                let reported = entry.forced_out.hosts().to_vec();
                entry.forced_out.remove(&reported);
            }
            entry.note_force();
            let right = entry.new_attachment(host(next));
            entry.reattach(right);
            copies.push(entry.clone());
        }
        for (mut one, other) in [(copies[3].clone(), &copies[4]), (copies[4].clone(), &copies[3])] {
            one.keep_latest_attachment(other);
            assert_eq!(one.forced_out.hosts()[0], host(6));
        }
    }

    #[test]
    fn a_check_covers_one_attachment_and_survives_a_recovery() {
        let mut entry = attached_entry();
        entry.note_force();
        let forced = entry.new_attachment(host(3));
        entry.reattach(forced);
        let mut unchecked = entry.clone();
        entry.admit_incoming(forced.generation);
        let intent = entry.new_attachment(host(4));
        unchecked.keep_latest_attachment(&entry);
        let refuses = |generation| unchecked.forced_out.refuses_incoming(generation);
        assert!(!refuses(forced.generation) && refuses(intent.generation));
    }
}
