//! Telling whether LIO may hide a session whose socket is closed or lost.
//!
//! A change of an access list's `cmdsn_depth` sets the new window, and then closes the list's sessions, which hides them
//! from every login. The change holds its portal group's lock until their last command has ended, so nobody can undo it
//! meanwhile. A login that is granted the old window therefore shows that no such change is under way.

use std::time::Instant;

use tandem_protocol::Window;

use super::super::kind::Kind;
use super::super::names::SessionName;
use super::super::session::{LoginFailure, Nexus, Session};
use super::super::uri::Lun;
use super::verdict::{Place, reaches};
use super::{Endings, Step};
use crate::scsi::Fault;

impl Endings {
    /// Succeeds if the session's group still grants its name that window. It must come after the login that was to end
    /// the session. It tries `own_portal` first.
    pub(in crate::iscsi) async fn check_window(
        &self,
        lun: &Lun,
        old: &Window,
        own_portal: Option<&str>,
    ) -> Result<(), Fault> {
        // Only LIO's sessions have a window on record, whatever is known of the target now.
        let kind = if lun.kind.is_lio() { lun.kind } else { Kind::Lio { has_one_group: false } };
        let mut portals: Vec<_> = lun.portals.iter().collect();
        portals.extend(Some(&old.portal).filter(|it| !lun.portals.contains(it)));
        portals.sort_by_key(|it| Some(it.as_str()) != own_portal);

        let (asked_at, mut failures) = (Instant::now(), Vec::new());
        for portal in portals {
            let step = Step::Window { portal: portal.clone(), initiator: old.initiator.clone() };
            let progress = self.progress(lun, step);
            let ask = async {
                let found = ask_for_window(lun, &old.initiator, portal).await?;
                progress.window.replace(Some(found));
                Ok(())
            };
            let asked = progress.once(lun, asked_at, asked_at, ask).await;
            match asked.map(|()| progress.window.borrow().clone()) {
                Ok(Some(now)) if reaches(kind, place(&now), place(old)) => {
                    return compare(old, &now);
                }
                Ok(_) => failures.push(format!("{portal} is not in the session's portal group")),
                Err(failure) => failures.push(format!("through {portal}, {}", failure.fault)),
            }
        }
        Err(Fault::Lost(failures.join("; ")))
    }
}

fn place(window: &Window) -> Place<'_> {
    Place { portal: &window.portal, group: window.group }
}

/// It ends nobody's session. LIO opens the window only after the login, so this waits for the answer to a ping.
async fn ask_for_window(lun: &Lun, initiator: &str, portal: &str) -> Result<Window, LoginFailure> {
    let nexus = Nexus { name: SessionName::of_nobody(initiator), portal: portal.to_owned() };
    let session = Session::log_in(&nexus, lun, true).await?;
    session.state.has_delivered_all().await;
    let unanswered = || Fault::Lost("it has not answered a ping".into()).into();
    session.state.window().ok_or_else(unanswered)
}

fn compare(old: &Window, now: &Window) -> Result<(), Fault> {
    match old.commands == now.commands {
        true => Ok(()),
        false => Err(Fault::Lost(format!(
            "the command window of {} has changed from {} to {}, and LIO hides a session that it \
             closes for such a change",
            old.initiator, old.commands, now.commands
        ))),
    }
}
