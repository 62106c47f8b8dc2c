//! What data writes wait for on Linux's LIO.
//!
//! Its fence passes over the commands of a connection that has closed, so one that is stalled in the drive can
//! land on newer data. Only a login that replaces that session waits for it, and only within the session's portal
//! group. Meanwhile the whole group takes connections and answers no login, whoever has caused that.
//!
//! So writes wait until the sessions have ended at every portal that is not down, and a silent portal is not down.
//! See journal/bugs/closed-connection-escapes-the-fence.md.

use std::time::Instant;

use tokio::time::timeout;

use super::super::names::{self, SessionName};
use super::super::session::{Nexus, Session};
use super::super::uri::Lun;
use super::{Endings, Step, warn_of_refusal};
use crate::liveness::CONNECT_WITHIN;
use crate::scsi::Fault;

/// Why the sessions at a portal have not ended.
enum Obstacle {
    /// Writes go on without this portal.
    Down(Fault),
    /// LIO may be waiting for a stalled command.
    Busy(Fault),
}

impl Endings {
    /// Sees that each name has had a login since its time, at every portal that is up. It fails if none is.
    ///
    /// At the `hung` portals, a session that was logged in has stopped answering pings. No ending causes that,
    /// so those count as down until they answer again.
    pub(in crate::iscsi) async fn end_at_every_portal(
        &self,
        lun: &Lun,
        names: &[(SessionName, Instant)],
        own_portal: &str,
        hung: &[String],
    ) -> Result<(), Fault> {
        let (mut portals, mut down) = (lun.portals.clone(), Vec::new());
        portals.sort_by_key(|it| (!self.is_clogged(it), it != own_portal));
        for portal in &portals {
            let through = |fault| format!("through {portal}, {fault}");
            match self.end_at(lun, names, portal, hung.contains(portal)).await {
                Ok(()) => {}
                Err(Obstacle::Down(fault)) => down.push(through(fault)),
                // The next portal could fall silent too, and other LUNs depend on it.
                Err(Obstacle::Busy(fault)) => return Err(Fault::Lost(through(fault))),
            }
        }
        (down.len() < portals.len()).then_some(()).ok_or_else(|| Fault::Lost(down.join("; ")))
    }

    async fn end_at(
        &self,
        lun: &Lun,
        names: &[(SessionName, Instant)],
        portal: &str,
        is_hung: bool,
    ) -> Result<(), Obstacle> {
        let at_portal = |name: &SessionName| Nexus { name: name.clone(), portal: portal.into() };
        let mut sessions: Vec<_> = names.iter().map(|(name, at)| (at_portal(name), *at)).collect();
        sessions.retain(|(nexus, since)| self.last_login(lun, nexus) <= Some(*since));
        let Some((last, since)) = sessions.iter().max_by_key(|(_, since)| since) else {
            return Ok(());
        };
        let check_answers = || self.check_answers(lun, portal, is_hung);
        let try_name = || self.trial(last, lun, *since, Instant::now());
        let end = async {
            let asked_at = Instant::now();
            for (nexus, since) in &sessions {
                self.end_after_trial(nexus, lun, *since, asked_at).await?;
            }
            Ok(())
        };

        // A trial that fails may have met another host's ending. Only one that fails again, while the portal
        // answers this host, shows that something hangs up on that name or ignores it.
        check_answers().await?;
        if try_name().await.is_err() {
            check_answers().await?;
            if let Err(why @ Fault::Lost(_)) = try_name().await {
                return check_answers().await.map(|()| warn_of_refusal(lun, &why));
            }
        }
        match end.await {
            Err(why @ Fault::NotAdmitted(_)) => warn_of_refusal(lun, &why),
            // If the portal has gone down meanwhile, the next try sees that.
            ended => ended.map_err(Obstacle::Busy)?,
        }
        Ok(())
    }

    /// Succeeds if the portal answers a login that ends no session. All LUNs that wait meanwhile share one.
    async fn check_answers(&self, lun: &Lun, portal: &str, is_hung: bool) -> Result<(), Obstacle> {
        let [name, ..] = names::of_command();
        let own = Nexus { name, portal: portal.to_owned() };
        let log_in = async {
            match Session::log_in(&own, lun, true).await {
                Err(Fault::NotAdmitted(_)) => Ok(()),
                logged_in => logged_in.map(drop),
            }
        };
        let check = async {
            if is_hung && !self.is_clogged(portal) {
                let no_answer = |_| Fault::Lost(format!("it has hung for {CONNECT_WITHIN:?}"));
                return timeout(CONNECT_WITHIN, log_in).await.map_err(no_answer)?;
            }
            self.note_silence(portal, log_in).await
        };
        let step = self.progress(lun, Step::Check { portal: portal.to_owned(), is_hung });
        let now = Instant::now();
        step.once(lun, now, now, check).await.map_err(|fault| match self.is_clogged(portal) {
            true => Obstacle::Busy(fault),
            false => Obstacle::Down(fault),
        })
    }

    /// When the last login under this name began, at any portal that is known to be in the same group.
    pub(super) fn last_login_in_group(&self, lun: &Lun, nexus: &Nexus) -> Option<Instant> {
        let groups = self.groups.borrow();
        let group_of = |portal: &String| groups.get(&(lun.target.clone(), portal.clone()));
        let group = group_of(&nexus.portal)?;
        let alike = lun.portals.iter().filter(|portal| group_of(portal) == Some(group));
        let at = |portal: &String| Nexus { portal: portal.clone(), ..nexus.clone() };
        alike.filter_map(|portal| self.last_login(lun, &at(portal))).max()
    }
}
