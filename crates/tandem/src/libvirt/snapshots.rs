//! Keeping a guest from going back to a snapshot of its memory, which its disks have left behind.
//!
//! Such a snapshot has the ticket of a run that went on writing, and libvirt calls no hook when it takes
//! one. So a run that ends without a save loses its ticket. One may also end in a power cut, so only a
//! managed save is restored unless the save was reported. Nor is a ticket believed while libvirt lists a snapshot that has it,
//! or in any other image while this host has that run's managed save.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use roxmltree::Document;
use tandem_protocol::{Entry, Ticket};

use super::autostart::managed_save;
use super::images::{is_being_read, is_of_run, may_be_reading_run};

/// Where libvirt describes each guest's snapshots.
const SNAPSHOTS: &str = "/var/lib/libvirt/qemu/snapshot";

/// Picks snapshots by what libvirt says of their memory.
type Kinds = fn(&str) -> bool;
const ANY_MEMORY: Kinds = |kind| kind != "no";

/// Whether the memory that comes with `ticket` could be a snapshot's. A managed save is always the end of its run.
pub fn may_be_snapshot(guest: &str, ticket: Ticket) -> bool {
    match is_listed(guest, ticket) {
        true => !is_managed_save(guest),
        false => {
            is_of_run(&managed_save(guest), ticket).unwrap_or(true)
                && !is_managed_save(guest)
                && may_be_reading_run(ticket)
        }
    }
}

/// Whether the run with this ticket has ended in a save that this host may restore.
pub fn is_known_save(guest: &str, ticket: Ticket, entry: &Entry) -> bool {
    !entry.tickets.is_unsaved(ticket)
        || is_of_run(&managed_save(guest), ticket).unwrap_or(false)
        || is_managed_save(guest)
}

/// A report admits every image of the run on every host. So there is none if a snapshot is known, and none of a
/// managed save, which its host can tell from other images.
pub fn may_report_save(guest: &str, ticket: Ticket) -> bool {
    !is_listed(guest, ticket) && !is_of_run(&managed_save(guest), ticket).unwrap_or(true)
}

/// Whether libvirt may be giving saved memory to a guest whose definition has `ticket`.
pub fn may_be_restoring(guest: &str, ticket: Option<Ticket>) -> bool {
    is_managed_save(guest) || ticket.is_some_and(may_be_reading_run)
}

/// Whether this host's libvirt may list any snapshot of the guest.
pub fn may_have_any(guest: &str) -> bool {
    let files = fs::read_dir(Path::new(SNAPSHOTS).join(guest));
    files.map_or_else(|it| it.kind() != ErrorKind::NotFound, |mut it| it.next().is_some())
}

/// Whether the memory that libvirt is restoring is the guest's managed save.
fn is_managed_save(guest: &str) -> bool {
    is_being_read(&managed_save(guest))
}

/// Whether this host's libvirt may list a snapshot of the memory of that run.
fn is_listed(guest: &str, ticket: Ticket) -> bool {
    may_be_listed(&Path::new(SNAPSHOTS).join(guest), ticket, ANY_MEMORY)
}

/// The same for a snapshot whose memory is inside an image. A newer libvirt loads that through QEMU's
/// monitor, so neither a call of the hook nor QEMU's command line tells it from a boot.
pub fn is_listed_as_internal(guest: &str, ticket: Ticket) -> bool {
    may_be_listed(&Path::new(SNAPSHOTS).join(guest), ticket, |kind| kind == "internal")
}

/// A description that cannot be read may be of that run.
fn may_be_listed(folder: &Path, ticket: Ticket, kinds: Kinds) -> bool {
    let is_there = |error: io::Error| error.kind() != ErrorKind::NotFound;
    let may_have_it = |file: io::Result<fs::DirEntry>| {
        let xml = file.and_then(|it| fs::read_to_string(it.path()));
        xml.map_or_else(is_there, |xml| has_memory_of(&xml, ticket, kinds))
    };
    fs::read_dir(folder).map_or_else(is_there, |mut files| files.any(may_have_it))
}

fn has_memory_of(snapshot: &str, ticket: Ticket, kinds: Kinds) -> bool {
    let ticket = ticket.to_string();
    let has_memory = |document: Document<'_>| {
        let part = |name| document.root_element().children().find(|it| it.has_tag_name(name));
        // <inactiveDomain> is the stored definition, which may have any earlier run's ticket.
        part("domain").is_none_or(|it| snapshot[it.range()].contains(&ticket))
            && part("memory").is_some_and(|it| it.attribute("snapshot").is_none_or(kinds))
    };
    snapshot.contains(&ticket) && Document::parse(snapshot).map_or(true, has_memory)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_snapshot_of_that_runs_memory_counts() {
        let counts = |memory, ticket| {
            let domain = format!("<domain><memory>1</memory><t>{}</t></domain>", Ticket(1));
            let stored = format!("<inactiveDomain><t>{}</t></inactiveDomain>", Ticket(2));
            let xml = format!("<s><memory snapshot='{memory}'/>{domain}{stored}</s>");
            has_memory_of(&xml, Ticket(ticket), ANY_MEMORY)
        };
        assert!(counts("external", 1) && counts("internal", 1));
        assert!(!counts("no", 1) && !counts("external", 2));
    }

    #[test]
    fn a_list_that_cannot_be_read_is_not_an_empty_one() {
        let dir = tempfile::tempdir().unwrap();
        assert!(!may_be_listed(&dir.path().join("none"), Ticket(1), ANY_MEMORY));
        assert!(!may_be_listed(dir.path(), Ticket(1), ANY_MEMORY));
        fs::write(dir.path().join("garbled.xml"), [0xff]).unwrap();
        assert!(may_be_listed(dir.path(), Ticket(1), ANY_MEMORY));
    }
}
