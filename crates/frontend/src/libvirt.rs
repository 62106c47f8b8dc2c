//! Asking libvirt about a guest. Each question waits for as long as libvirt takes.
//!
//! Its read-only socket is open to every user. `LIBVIRT_DEFAULT_URI`, which the packaged unit sets, names that.

use std::process::{Command, Stdio};

use tandem_protocol::{GuestState, Question};

use crate::address::label;
use crate::qemu::Qemu;

const STATE: &str = "domstate --reason";

/// Runs each of virsh's `commands` on the guest. It says nothing of one that has gone, or is not libvirt's.
fn ask(qemu: Qemu, commands: &[&str]) -> Result<String, String> {
    let Some(uuid) = qemu.uuid().filter(|_| qemu.is_libvirts) else { return Ok(String::new()) };
    let line = Vec::from_iter(commands.iter().map(|it| format!("{it} {uuid}"))).join("; ");
    let mut virsh = Command::new("virsh");
    let said = virsh.args(["--readonly", &line]).env("LC_ALL", "C").stdin(Stdio::null()).output();
    let said = said.map_err(|error| format!("virsh: {error}"))?;
    // At the end of most migrations the guest is gone before libvirt has answered.
    match said.status.success() || qemu.process.is_dying() {
        true => Ok(String::from_utf8_lossy(&said.stdout).into_owned()),
        false => Err(String::from_utf8_lossy(&said.stderr).trim().to_owned()),
    }
}

/// Whether libvirt shows that the guest no longer has the disk `name`.
pub fn has_unplugged(qemu: Qemu, name: &str) -> bool {
    ask(qemu, &["dominfo", "dumpxml"]).is_ok_and(|said| lacks_disk(&said, name))
}

/// libvirt does not follow a device of QEMU's arguments or monitor. A socket of another kind of name may be a link to the disk's.
pub fn lacks_disk(said: &str, name: &str) -> bool {
    let may_be_it = |disk: &str| {
        disk.contains("'unix'")
            && (disk.contains(&format!("/{}", label(name)))
                || !(disk.contains(".nbd'") || disk.contains(".vhost'")))
    };
    let mut disks = said.split("<disk ").skip(1).filter_map(|it| it.split("</disk>").next());
    said.contains("</domain>")
        && !["custom monitor", "qemu:commandline"].iter().any(|it| said.contains(it))
        && !disks.any(may_be_it)
}

pub(crate) fn state_of(qemu: Qemu, question: Question) -> Result<Option<GuestState>, String> {
    match question {
        Question::State => ask(qemu, &["domcontrol", STATE]).map(|said| state_in(&said)),
        Question::HasStayed => {
            // `domjobinfo` takes QEMU's monitor, so it is asked only if its answer can matter.
            let has_stayed = was_resumed(&ask(qemu, &[STATE])?)
                && runs_with_no_job(&ask(qemu, &["domjobinfo", STATE])?);
            Ok(has_stayed.then_some(GuestState::Stayed))
        }
    }
}

/// A guest that has run without a break since its QEMU started has been through no switch-over, and so has no copy.
pub fn was_resumed(state: &str) -> bool {
    let reason = state.trim().strip_prefix("running ");
    reason.is_some_and(|it| !["(booted)", "(migrated)", "(restored)"].contains(&it))
}

/// The job is asked for first: a guest also runs while it is being sent, and its job ends when it has left.
pub fn runs_with_no_job(said: &str) -> bool {
    Vec::from_iter(said.split_whitespace()).starts_with(&["Job", "type:", "None", "running"])
}

/// While libvirt waits for QEMU's monitor, it may have resumed a guest that it still calls paused.
pub fn state_in(said: &str) -> Option<GuestState> {
    let mut lines = said.lines().filter(|it| !it.is_empty());
    lines.next().filter(|control| *control == "ok" || control.starts_with("background job"))?;
    match lines.next()? {
        "paused (migrating)" | "paused (post-copy)" | "paused (post-copy failed)" => {
            Some(GuestState::SentAway)
        }
        state => state.starts_with("running").then_some(GuestState::Running),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_unplugged_only_if_a_whole_definition_has_nothing_that_could_be_it() {
        let with = |path| format!("<disk x><source type='unix' path='{path}'/></disk></domain>");
        assert!(lacks_disk(&with("/run/root.vhost"), "data"));
        for path in ["/run/data.vhost", "/run/data@1-ab.nbd", "/run/link"] {
            assert!(!lacks_disk(&with(path), "data"), "{path}");
        }
        for said in [
            "",
            "<qemu:commandline/></domain>",
            "tainted: custom monitor control commands issued</domain>",
        ] {
            assert!(!lacks_disk(said, "data"), "{said}");
        }
    }

    #[test]
    fn a_guest_has_stayed_only_if_it_runs_again_and_its_migration_is_over() {
        let states = ["running (migration canceled)", "running (booted)", "paused (migrating)", ""];
        assert_eq!(states.map(was_resumed), [true, false, false, false]);
        for (said, has_stayed) in [
            ("Job type:         None        \n\nrunning (unpaused)\n\n", true),
            ("Job type:         None        \n\npaused (migrating)\n\n", false),
            ("Job type:  Unbounded\nOperation: Outgoing migration\n\nrunning (unpaused)\n", false),
            ("\nrunning (unpaused)\n\n", false),
        ] {
            assert_eq!(runs_with_no_job(said), has_stayed, "{said}");
        }
    }

    #[test]
    fn only_a_settled_pause_for_a_migration_shows_that_a_guest_has_left() {
        for (said, state) in [
            ("ok\n\npaused (migrating)\n\n", Some(GuestState::SentAway)),
            ("background job (3.1s)\n\npaused (post-copy)\n\n", Some(GuestState::SentAway)),
            ("ok\n\nrunning (migration canceled)\n\n", Some(GuestState::Running)),
            ("occupied (0.1s)\n\npaused (migrating)\n\n", None),
            ("ok\n\npaused (user)\n\n", None),
            ("ok\n\npaused (saving)\n\n", None),
            ("\npaused (migrating)\n\n", None),
        ] {
            assert_eq!(state_in(said), state, "{said}");
        }
    }
}
