//! Choosing the one portal that a session goes through.
//!
//! Under a Write Exclusive reservation only one session can write. So a token has one path, and
//! changing path is a new fence with the next connection number, as any other reconnection is.

use std::rc::Rc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tandem_log::Epoch;
use tokio::time::{sleep, timeout};

use super::channel::Channel;
use super::kind::Kind;
use super::names::{self, SessionName};
use super::session::{Nexus, Session};
use super::uri::{Lun, Target};
use crate::AdminError;
use crate::lun::look::common_holder;
use crate::lun::{Transport, on_own_thread};
use crate::scsi::reservation::Key;
use crate::scsi::{Fault, mark};

/// How long a portal has to itself before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(500);
/// How long a login waits for its LUN to say whether the portal suits it. Other LUNs may be waiting too.
const LUN_CHECK_LIMIT: Duration = Duration::from_secs(2);

/// Logs in through the first of `portals` that works for the LUN.
///
/// Two logins under one name end each other if their portals share a target port. So a portal that is
/// tried beside another gets a login under another ISID, which only shows that it works.
pub(super) async fn open(
    name: &SessionName,
    lun: &Lun,
    portals: &[String],
) -> Result<Rc<Session>, Fault> {
    let open_active = async |name: &SessionName, portal: &str| {
        let session = log_in(name, lun, portal).await?;
        if portals.len() > 1 {
            let channel = Channel::open(&session, lun.number)?;
            let check = async {
                channel.find(lun).await?;
                channel.check_active().await
            };
            timeout(LUN_CHECK_LIMIT, check).await.unwrap_or(Ok(()))?;
        }
        Ok(session)
    };
    let mut untried = portals.iter();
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

/// That two portals show no reservation proves nothing. One that shows this disk's own is under its
/// fence, even if no `known` portal answers. A key below the mark has lost the LUN, so a portal that
/// shows one has reservations of its own.
pub(super) async fn check_paths(
    lun: Lun,
    known: Vec<String>,
    epoch: Epoch,
) -> Result<(), AdminError> {
    on_own_thread(lun, async move |lun| {
        let new: Vec<_> = lun.portals.iter().filter(|it| !known.contains(it)).cloned().collect();
        if new.is_empty() {
            return Ok(());
        }
        let mut holder = check_all(lun, &known).await?;
        let mark = mark::of(&Target::login(lun).await?, lun.mark_sector).await?;
        // A login may have come in between.
        if holder < mark {
            holder = check_all(lun, &known).await?;
        }
        let holder = holder.filter(|key| key.is_an_owners() && Some(*key) >= mark);
        match holder.map(Key::token).transpose()? {
            Some(token) if token.epoch <= epoch => Ok(()),
            _ => Err(Fault::Unusable(format!(
                "through {}, this disk does not hold its reservation, so nothing shows that a fence \
                 there would stop an old owner: attach the disk first, and give only the portals of \
                 one array",
                new.join(" and ")
            ))),
        }
    })
    .await
}

/// On LIO, refuses a portal that is not `known` and would bring a further portal group. A failure of either group's
/// paths would then hold up the disk's writes.
///
/// A known portal that is down may be gone for good, and its disk's data needs some path. So any group is accepted then.
pub(super) async fn check_groups(lun: Lun, known: Vec<String>) -> Result<(), AdminError> {
    let (old, new): (Vec<_>, Vec<_>) =
        lun.portals.iter().cloned().partition(|it| known.contains(it) || *it == lun.portals[0]);
    if new.is_empty() {
        return Ok(());
    }
    on_own_thread(lun, async move |lun| {
        let [name, ..] = names::of_command();
        let group_of = async |it| log_in(&name, lun, it).await.map(|it| it.state.portal_group());
        if Kind::read(&Target::login(lun).await?, lun.identity.as_ref()).await?
            != (Kind::Lio { has_one_group: false })
        {
            return Ok(());
        }
        let mut groups = Vec::new();
        for portal in &old {
            match group_of(portal).await {
                Err(Fault::Lost(_)) if known.contains(portal) => return Ok(()),
                group => groups.push(group?),
            }
        }
        for portal in &new {
            if !groups.contains(&group_of(portal).await?) {
                return Err(Fault::Unusable(format!(
                    "{portal} is in another portal group than {}, so on LIO a failure of either \
                     would hold up writes to the LUN: put all of the target's portals in one group, \
                     or leave {portal} out",
                    old[0]
                )));
            }
        }
        Ok(())
    })
    .await
}

pub(super) async fn lacks_group(lun: Lun, group: Option<u16>) -> Result<bool, AdminError> {
    on_own_thread(lun, async move |lun| {
        let [name, ..] = names::of_command();
        for portal in &lun.portals {
            if log_in(&name, lun, portal).await?.state.portal_group() == group {
                return Ok(false);
            }
        }
        Ok(true)
    })
    .await
}

/// Checks that each portal leads to the LUN, and to the same reservation, and returns its holder.
/// Portals that are `known` have been checked before, and may be down.
pub(super) async fn check_all(lun: &Lun, known: &[String]) -> Result<Option<Key>, Fault> {
    let mut channels = Vec::new();
    for portal in &lun.portals {
        let [name, ..] = names::of_command();
        let open = async {
            let channel = Channel::open(&log_in(&name, lun, portal).await?, lun.number)?;
            channel.find(lun).await.map(|()| channel)
        };
        match open.await {
            Ok(channel) => channels.push(channel),
            Err(Fault::Lost(_)) if known.contains(portal) => {}
            Err(Fault::Lost(why)) => return Err(Fault::Lost(format!("through {portal}, {why}"))),
            Err(fault) => return Err(Fault::Unusable(format!("through {portal}, {fault}"))),
        }
    }
    let differ = "its portals do not show the same reservation, so a fence through one would not \
                  stop an old owner on another: give only the portals of one array";
    common_holder(&channels, differ).await
}

async fn log_in(name: &SessionName, lun: &Lun, portal: &str) -> Result<Rc<Session>, Fault> {
    let nexus = Nexus { name: name.clone(), portal: portal.to_owned() };
    Ok(Session::log_in(&nexus, lun, lun.portals.len() > 1).await?)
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
