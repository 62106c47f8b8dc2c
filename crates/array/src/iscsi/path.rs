//! Choosing the one portal that a session goes through.
//!
//! Under a Write Exclusive reservation only one session can write. So a token has one path, and
//! changing path is a new fence with the next connection number, as any other reconnection is.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::sleep;

use super::names::{self, SessionName};
use super::reservation::{Key, Registrar, Reservations};
use super::scsi::{Command, Fault};
use super::session::Session;
use super::uri::Lun;

/// How long a portal has to itself before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(500);
/// How long a path may leave every command unanswered, if a new login could take another. The target
/// is asked for its reservations each second meanwhile, which it answers from memory.
pub(super) const PATIENCE: Duration = Duration::from_secs(4);
const MAX_REDIRECTIONS: usize = 4;

/// Logs in through the first portal that works. Each `turn` starts at the next portal, so one that
/// takes logins and then fails is not chosen twice in a row.
///
/// Two logins under one name end each other if their portals share a target port. So a portal that is
/// tried beside another gets a login under another ISID, which only shows that it works.
pub(super) async fn open(name: &SessionName, lun: &Lun, turn: u64) -> Result<Session, Fault> {
    let count = lun.portals.len();
    let open_active = async |name: &SessionName, portal: &str| {
        let session = open_at(name, lun, portal).await?;
        match count == 1 || is_active(&session).await? {
            true => Ok(session),
            false => Err(Fault::Standby),
        }
    };
    let mut untried = lun.portals.iter().cycle().skip(turn as usize % count).take(count);
    let (mut trying, mut failures) = (FuturesUnordered::new(), Vec::new());
    let working = loop {
        let trial = (!trying.is_empty()).then(|| name.with_random_isid());
        trying.extend(untried.next().map(|portal| async move {
            let opened = open_active(trial.as_ref().unwrap_or(name), portal).await;
            (portal, opened.map(|session| trial.is_none().then_some(session)))
        }));
        tokio::select! {
            ended = trying.next() => match ended {
                Some((_, Ok(Some(session)))) => return Ok(session),
                Some((portal, Ok(None))) => break portal,
                Some((portal, Err(fault))) => failures.push((portal, fault)),
                None => return Err(summarize(failures)),
            },
            () = sleep(HEAD_START) => {}
        }
    };
    drop(trying);
    open_active(name, working).await
}

/// Checks that each portal leads to the LUN, and to the same reservation, and returns its holder.
/// Portals that are `known` have been checked before, and may be down.
pub(super) async fn check_all(lun: &Lun, known: &[String]) -> Result<Option<Key>, Fault> {
    let mut sessions = Vec::new();
    for portal in &lun.portals {
        let [name, ..] = names::of_command();
        match open_at(&name, lun, portal).await {
            Ok(session) => sessions.push(session),
            Err(Fault::Lost(_)) if known.contains(portal) => {}
            Err(Fault::Lost(why)) => return Err(Fault::Lost(format!("through {portal}, {why}"))),
            Err(fault) => return Err(Fault::Unusable(format!("through {portal}, {fault}"))),
        }
    }
    loop {
        let mut holders = Vec::new();
        for session in sessions.iter().chain(sessions.first()) {
            holders.push(Registrar { session, abort: false }.holder().await?);
        }
        if holders.iter().all(|holder| *holder == holders[0]) {
            return Ok(holders.pop().flatten());
        }
        // Otherwise a host has taken the LUN meanwhile.
        if holders.first() == holders.last() {
            return Err(Fault::Unusable(
                "its portals do not show the same reservation, so a fence through one would not \
                 stop an old owner on another: give only the portals of one array"
                    .into(),
            ));
        }
    }
}

async fn open_at(name: &SessionName, lun: &Lun, portal: &str) -> Result<Session, Fault> {
    let open = async |portal: &str, is_redirected| {
        let has_other_paths = lun.portals.len() > 1 || is_redirected;
        Session::open(name, lun, portal, has_other_paths.then_some(PATIENCE)).await
    };
    following_redirections(portal, open).await
}

/// Logs in at `portal`, or wherever that redirects to. A redirection holds for one login only.
pub(super) async fn following_redirections(
    portal: &str,
    log_in: impl AsyncFn(&str, bool) -> Result<Session, Fault>,
) -> Result<Session, Fault> {
    let mut portal = portal.to_owned();
    for redirections in 0..=MAX_REDIRECTIONS {
        match log_in(&portal, redirections > 0).await {
            Err(Fault::Redirected(next)) => portal = next,
            opened => return opened,
        }
    }
    Err(Fault::Lost("it keeps redirecting the login".into()))
}

/// A standby controller takes logins and reservations, but no reads or writes.
async fn is_active(session: &Session) -> Result<bool, Fault> {
    match session.retry(&Command::test_unit_ready()).await {
        Err(Fault::Standby) => Ok(false),
        Err(lost @ Fault::Lost(_)) => Err(lost),
        _ => Ok(true),
    }
}

/// A portal that answered has the most to say.
fn summarize(mut failures: Vec<(&String, Fault)>) -> Fault {
    let is_down = |fault: &Fault| matches!(fault, Fault::Lost(_) | Fault::Standby);
    if let Some(at) = failures.iter().position(|(_, it)| failures.len() == 1 || !is_down(it)) {
        return failures.swap_remove(at).1;
    }
    let each: Vec<_> = failures.iter().map(|(portal, why)| format!("{portal}: {why}")).collect();
    Fault::Lost(format!("no portal works ({})", each.join("; ")))
}
