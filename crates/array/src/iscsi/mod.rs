//! Volumes on a real SAN, through libiscsi, fenced by SCSI-3 persistent reservations.
//!
//! A host has a [`pair`] of sessions to each target, and each token has a [`channel`] on one of them.
//! [`reservation`](crate::scsi::reservation) has the fencing rules, and journal/shared-iscsi-sessions.md says why sharing keeps them.

mod address;
mod caller;
mod channel;
mod context;
mod ending;
mod history;
mod host;
mod initiator;
mod kind;
mod library;
mod names;
mod pair;
mod path;
mod screen;
mod session;
mod uri;

use std::rc::Rc;
use std::time::Instant;

use async_trait::async_trait;
use futures_util::future::LocalBoxFuture;
use tandem_log::{Epoch, HostId};
use tandem_protocol::{ArrayError, DiskOnVolume, SessionsOf, Token, Window};

use self::caller::Caller;
use self::channel::Channel;
use self::ending::Endings;
pub(crate) use self::host::OwnSessions;
pub use self::kind::count_target_ports;
use self::names::initiator_name;
use self::pair::Side;
pub(crate) use self::uri::Lun;
use self::uri::Target;
use crate::backend::{Connect, OnHost, Portals, Session};
use crate::lun::look::{Look, Taken};
use crate::lun::{Transport, on_own_thread};
use crate::scsi::Fault;
use crate::scsi::reservation::Key;
use crate::{AdminError, BadUri};

impl Transport for Target {
    type Link = session::Session;
    type Caller = Caller;
    type Route = (Rc<Caller>, Side);

    fn to_stored(lun: &Lun) -> String {
        lun.to_uri()
    }

    fn command(lun: &Lun, listed_as: Option<HostId>, turn: u64) -> Caller {
        let Some(name) = listed_as else { return Caller::of_command(lun, turn) };
        let [usual, _] = names::of_host(name, initiator_name(), lun);
        Caller::of_named_command(lun, usual, turn)
    }

    async fn login(lun: &Lun) -> Result<Channel, Fault> {
        Ok(Caller::of_command(lun, 0).open(lun).await?.1)
    }

    async fn login_as(lun: &Lun, name: HostId) -> Result<Channel, Fault> {
        Ok(Self::command(lun, Some(name), 0).open(lun).await?.1)
    }

    async fn login_twice(lun: &Lun) -> Result<[Channel; 2], Fault> {
        let caller = Caller::of_command(lun, 0);
        let (side, first) = caller.open(lun).await?;
        Ok([first, caller.insist_on(side.other(), lun).await?])
    }

    async fn open(caller: Rc<Caller>, lun: &Lun) -> Result<(Self::Route, Channel), Fault> {
        let (side, channel) = caller.open(lun).await?;
        Ok(((caller, side), channel))
    }

    async fn take(look: Look<Self>, lun: &Lun, key: Key) -> Result<Taken<Self::Link>, Fault> {
        initiator::take(look, lun, key).await
    }

    async fn has_lost_its_holder(look: &Look<Self>, lun: &Lun) -> Result<bool, Fault> {
        initiator::has_lost_its_holder(look, lun).await
    }

    fn window(caller: &Caller) -> Option<Window> {
        caller.history.window()
    }

    async fn check_paths(lun: &Lun) -> Result<Option<Key>, Fault> {
        path::check_all(lun, &[]).await
    }

    async fn end_sessions_of(
        lun: &Lun,
        host: HostId,
        initiator: &str,
        lost_portal: Option<&str>,
    ) -> Result<(), Fault> {
        let portals = ending::portals(lun, lost_portal);
        let sessions = ending::all_of(host, initiator, lun, &portals, Instant::now());
        Endings::default().end(lun, &sessions).await
    }
}

#[async_trait]
impl Portals for Lun {
    fn portals(&self) -> &[String] {
        &self.portals
    }

    fn with_portals(&self, portals: &[String]) -> Result<String, BadUri> {
        let mut lun = self.clone();
        lun.address.portals.truncate(1);
        portals.iter().try_for_each(|portal| lun.add_portal(portal))?;
        Ok(lun.to_stored())
    }

    fn with_login_of(&self, other: &str) -> Result<String, BadUri> {
        let other = other.strip_prefix("iscsi://").ok_or(BadUri("is not a LUN's"))?;
        let mut lun = self.clone();
        lun.address.chap = Self::parse(other, None)?.address.chap.or(lun.address.chap);
        Ok(lun.to_stored())
    }

    async fn check_paths(&self, known: &[String], epoch: Epoch) -> Result<(), AdminError> {
        path::check_paths(self.clone(), known.to_vec(), epoch).await
    }

    async fn check_groups(&self, known: &[String]) -> Result<(), AdminError> {
        path::check_groups(self.clone(), known.to_vec()).await
    }

    async fn check_window(&self, window: &Window) -> Result<(), AdminError> {
        let window = window.clone();
        let check =
            async move |lun: &Lun| Endings::default().check_window(lun, &window, None).await;
        on_own_thread(self.clone(), check).await
    }

    async fn lacks_group_of(&self, window: &Window) -> Result<bool, AdminError> {
        path::lacks_group(self.clone(), window.group).await
    }
}

impl Connect for OnHost<'_, Lun, OwnSessions> {
    fn prepare(&mut self, _: DiskOnVolume) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    fn session(&mut self, disk: DiskOnVolume, token: Token) -> Rc<dyn Session> {
        self.volume.session(
            self.shared.caller(&self.volume, disk.id, token),
            disk,
            token,
            self.host,
        )
    }

    fn end_sessions(
        &mut self,
        whose: SessionsOf,
        lost_portal: Option<String>,
    ) -> LocalBoxFuture<'static, Result<(), ArrayError>> {
        let lun = self.volume.clone();
        let ending = self.shared.end(lun.clone(), whose, lost_portal);
        Box::pin(async move { ending.await.map_err(|fault| fault.to_array_error(&lun)) })
    }
}
