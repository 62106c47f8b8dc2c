//! Keeping a guest from going back to a snapshot of its memory, which its disks have left behind.
//!
//! Such a snapshot has the ticket of a run that went on writing, and libvirt calls no hook when it takes
//! one. So a run that ends without a save loses its ticket. A run may also end in a power cut, or in a
//! save, so a ticket is not believed either while libvirt lists a snapshot that has it.

use std::fs;
use std::path::Path;

use roxmltree::Document;
use tandem_protocol::Ticket;

use super::autostart::would_be_resumed;

/// Where libvirt describes each guest's snapshots.
const SNAPSHOTS: &str = "/var/lib/libvirt/qemu/snapshot";
/// Where libvirt says why each run of a guest has ended. It does not tell a hook.
const LOGS: &str = "/var/log/libvirt/qemu";

/// Whether the memory that comes with `ticket` could be a snapshot's. A managed save is libvirt's own
/// choice at a start, and is always the end of its run.
pub fn may_be_snapshot(guest: &str, ticket: Ticket) -> bool {
    let files = fs::read_dir(Path::new(SNAPSHOTS).join(guest)).into_iter().flatten().flatten();
    let mut snapshots = files.filter_map(|file| fs::read_to_string(file.path()).ok());
    !would_be_resumed(guest) && snapshots.any(|xml| has_memory_of(&xml, ticket))
}

fn has_memory_of(snapshot: &str, ticket: Ticket) -> bool {
    let Ok(document) = Document::parse(snapshot) else { return false };
    let memory = document.root_element().children().find(|it| it.has_tag_name("memory"));
    memory.is_some_and(|it| it.attribute("snapshot") != Some("no"))
        && snapshot.contains(&ticket.to_string())
}

/// Whether the guest's last run is known to have ended in neither a save nor a migration.
pub fn has_stopped_unsaved(guest: &str) -> bool {
    let log = fs::read(Path::new(LOGS).join(format!("{guest}.log"))).unwrap_or_default();
    ends_unsaved(&String::from_utf8_lossy(&log))
}

fn ends_unsaved(log: &str) -> bool {
    let last_run = log.rsplit(": starting up libvirt").next().unwrap_or_default();
    let reason = last_run.lines().rev().find_map(|it| it.split_once(": shutting down, reason="));
    matches!(reason, Some((_, "shutdown" | "destroyed" | "crashed" | "from-snapshot")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_snapshot_of_that_runs_memory_counts() {
        let counts = |memory, ticket| {
            let domain = format!("<domain><memory>1</memory><t>{}</t></domain>", Ticket(1));
            let xml = format!("<s><memory snapshot='{memory}'/>{domain}</s>");
            has_memory_of(&xml, Ticket(ticket))
        };
        assert!(counts("external", 1) && counts("internal", 1));
        assert!(!counts("no", 1) && !counts("external", 2));
    }

    #[test]
    fn only_the_end_of_the_last_run_counts() {
        let (start, end) = ("1: starting up libvirt version: 9\n", "2: shutting down, reason=");
        let earlier = format!("{start}{end}destroyed\n{start}");
        assert!(!ends_unsaved(&earlier) && !ends_unsaved(""));
        let ends = ["saved", "migrated", "failed", "shutdown", "crashed"];
        let unsaved = ends.map(|reason| ends_unsaved(&format!("{earlier}{end}{reason}\n")));
        assert_eq!(unsaved, [false, false, false, true, true]);
    }
}
