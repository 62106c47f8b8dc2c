//! Which disks of a group one guest has. Every command that moves a group plans from this.
//!
//! A migrating guest takes each disk along only when it writes there. So its disks can be attached to two
//! hosts, and have two tickets, for as long as nobody finishes the migration.

use tandem_log::HostId;
use tandem_protocol::Entry;

/// Returns the disks in `found`, and after them every other in `group` that has the same guest as one of those.
pub(super) fn guests_disks<'a>(mut found: Vec<&'a Entry>, group: &'a [Entry]) -> Vec<&'a Entry> {
    while let Some(next) = group.iter().find(|other| {
        found.iter().all(|it| it.spec.id != other.spec.id && !have_two_guests(it, other))
            && found.iter().any(|it| are_together(it, other))
    }) {
        found.push(next);
    }
    found
}

pub(super) fn attached_to(entry: &Entry) -> Option<HostId> {
    entry.attachment.map(|right| right.host)
}

pub(super) fn going_to(entry: &Entry) -> Option<HostId> {
    entry.migration.map(|right| right.host)
}

/// The host that a disk is attached to, if a migration has brought it there that the rest of its group may be
/// part of.
pub(super) fn arrived_at(entry: &Entry) -> Option<HostId> {
    let right = entry.attachment?;
    let generation = Some(right.generation);
    (entry.arrived >= generation && entry.arrived_alone < generation).then_some(right.host)
}

/// A disk that has been plugged into another guest shows that by its ticket.
fn have_two_guests(one: &Entry, other: &Entry) -> bool {
    let tickets = one.tickets.present().zip(other.tickets.present());
    tickets.is_some_and(|(ones, others)| {
        !one.tickets.has_seen(others) && !other.tickets.has_seen(ones)
    })
}

fn are_together(one: &Entry, other: &Entry) -> bool {
    let either_way = |test: fn(&Entry, &Entry) -> bool| test(one, other) || test(other, one);
    if attached_to(one) != attached_to(other) {
        return either_way(|late, early| {
            going_to(late).is_some() && going_to(late) == arrived_at(early)
        });
    }
    // A guest with a ticket has no claim on a disk that is shared, or that somebody else has written to.
    let is_left_out = |disk: &Entry, guests: &Entry| {
        guests.tickets.present().is_some()
            && disk.tickets.present().is_none()
            && (disk.needs_ticket() || disk.spec.is_shared)
    };
    one.attachment.is_some() && !either_way(is_left_out)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};
    use tandem_log::Epoch;

    use super::*;

    /// `place` is `a` for a disk on host a, `a>b` if it is migrating to b, and `>b` if it has arrived there.
    /// `tickets` has the present ticket and the next.
    fn disk(id: u64, (place, tickets): (&str, &[u64])) -> Entry {
        fn parse<T: serde::de::DeserializeOwned>(value: Value) -> T {
            serde_json::from_value(value).unwrap()
        }
        let spec = json!({
            "id": id, "name": "d", "size_bytes": 512, "copies": 2, "policy": "write-back", "weight": 1,
            "volume": { "uri": "", "journal_bytes": 0 },
        });
        let hosts = place.split('>').filter(|it| !it.is_empty()).zip(1..);
        let mut rights =
            hosts.map(|(host, number)| parse(json!({ "host": host, "generation": number })));
        let mut runs = tickets.iter().map(|it| json!({ "ticket": it, "generation": 1, "qemu": 1 }));
        let present = runs.next().map_or(json!("void"), |run| json!({ "valid": run }));
        Entry {
            attachment: rights.next(),
            migration: rights.next(),
            arrived: parse(json!(place.starts_with('>').then_some(1))),
            tickets: parse(json!({ "changes": 1, "present": present, "next": runs.next() })),
            ..Entry::above_fence(parse(spec), Epoch(0))
        }
    }

    fn together(one: (&str, &[u64]), other: (&str, &[u64])) -> bool {
        let group = [disk(1, one), disk(2, other)];
        let [first, second] = group.each_ref().map(|it| guests_disks(vec![it], &group).len());
        assert_eq!(first, second, "it matters which disk is named");
        first == 2
    }

    #[test]
    fn a_guest_keeps_its_disks_at_every_stage_of_a_migration() {
        assert!(together(("a", &[1]), ("a", &[1])));
        assert!(together(("a>b", &[1, 2]), ("a", &[1])));
        assert!(together((">b", &[2]), ("a>b", &[1, 2])));
        assert!(together((">b", &[]), ("a>b", &[])));
        assert!(together((">b", &[]), ("a>b", &[1])));
        assert!(together((">b", &[2]), (">b", &[2])));
        let never_had_a_ticket = Entry { tickets: Default::default(), ..disk(2, ("a", &[])) };
        assert_eq!(guests_disks(vec![&disk(1, ("a", &[1]))], &[never_had_a_ticket]).len(), 2);
        let chain = [disk(1, ("a", &[])), disk(2, (">b", &[])), disk(3, ("a>b", &[]))];
        assert_eq!(guests_disks(vec![&chain[0]], &chain).len(), 3);
    }

    #[test]
    fn a_lone_arrival_outlasts_a_recovery_but_not_the_next_migration() {
        let mut entry = disk(1, (">b", &[]));
        let later = tandem_protocol::Generation(1027);
        entry.arrived_alone = entry.arrived.replace(later);
        assert_eq!(arrived_at(&entry), None);
        entry.attachment.as_mut().unwrap().generation = later;
        assert_eq!(arrived_at(&entry), attached_to(&entry));
    }

    #[test]
    fn a_disk_that_is_detached_or_is_another_guests_is_left_out() {
        assert!(!together(("", &[]), ("", &[])));
        assert!(!together(("a", &[]), ("b", &[])));
        assert!(!together(("a", &[1]), ("a", &[2])));
        assert!(!together(("a", &[1]), ("a", &[])));
        assert!(!together(("b", &[]), ("a>b", &[])));
        assert!(!together((">b", &[3]), ("a>b", &[1, 2])));
        assert!(!together(("a>b", &[1, 2]), ("a>b", &[3, 4])));
    }
}
