//! Asking libvirt whether a guest that has arrived elsewhere is still stopped here.
//!
//! NBD does not show that, and libvirt calls no hook at the source for as long as it keeps the QEMU. Its
//! read-only socket is open to every user. `LIBVIRT_DEFAULT_URI`, which the packaged unit sets, names that.

use std::process::{Command, Stdio};

use tandem_log::DiskId;
use tandem_protocol::{GuestState, Ticket};

use super::Frontends;
use crate::qemu::Qemu;

/// The run that a question was for, and the guest's state or why libvirt did not give it.
pub(super) type Answer = (Ticket, Result<Option<GuestState>, String>);

impl Frontends {
    /// Asks about the guest of a disk, unless that is under way.
    pub fn ask_libvirt(&mut self, disk: DiskId, run: Ticket) {
        if self.offers.contains_key(&disk)
            && let Some(qemu) = self.sole_qemu(disk).filter(|it| it.is_libvirts)
            && let Err(error) = self.questions.begin(disk, move || (run, ask(qemu)))
        {
            tracing::debug!(%error, "cannot start a thread to ask libvirt");
        }
    }

    /// The next answer that proves anything.
    pub fn next_guest_state(&mut self) -> Option<(DiskId, Ticket, GuestState)> {
        loop {
            match self.questions.pop_finished()? {
                (disk, (run, Ok(Some(state)))) => return Some((disk, run, state)),
                (_, (_, Ok(None))) => {}
                (disk, (_, Err(error))) => {
                    if let Some(offer) = self.offers.get_mut(&disk)
                        && offer.complaints.worth_logging()
                    {
                        let disk = &offer.export.name;
                        tracing::warn!(disk, error, "cannot ask libvirt whether a guest has left");
                    }
                }
            }
        }
    }
}

fn ask(qemu: Qemu) -> Result<Option<GuestState>, String> {
    let Some(uuid) = qemu.uuid() else { return Ok(None) };
    let mut virsh = Command::new("virsh");
    virsh.args(["--readonly", &format!("domcontrol {uuid}; domstate --reason {uuid}")]);
    let said = virsh.env("LC_ALL", "C").stdin(Stdio::null()).output();
    let said = said.map_err(|error| format!("virsh: {error}"))?;
    // At the end of most migrations the guest is gone before libvirt has answered.
    match said.status.success() || qemu.process.is_dying() {
        true => Ok(state_in(&String::from_utf8_lossy(&said.stdout))),
        false => Err(String::from_utf8_lossy(&said.stderr).trim().to_owned()),
    }
}

/// While libvirt waits for QEMU's monitor, it may have resumed a guest that it still calls paused.
fn state_in(said: &str) -> Option<GuestState> {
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
