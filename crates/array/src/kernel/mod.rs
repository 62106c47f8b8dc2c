//! LUNs that the kernel reaches over Fibre Channel.
//!
//! A token has one [`path`], and a [`carrier`](crate::carrier) sends its commands. Changing path is a new fence.
//! journal/kernel-paths.md has the rules, and the experiments behind them.

mod fence;
mod host;
mod path;
mod session;
mod uri;

use std::rc::Rc;

use futures_util::future::LocalBoxFuture;
use tandem_log::HostId;
use tandem_protocol::{ArrayError, DiskOnVolume, SessionsOf, Token};

use self::host::Caller;
pub(crate) use self::host::OwnPaths;
use self::path::Purpose;
use self::uri::Wwid;
pub(crate) use self::uri::of_device;
use crate::backend::{Connect, OnHost, Session};
use crate::lun::Transport;
use crate::lun::look::{Look, Taken};
use crate::scsi::Fault;
use crate::scsi::reservation::Key;

pub(crate) type Lun = crate::lun::Lun<Wwid>;
type Channel = crate::lun::Channel<session::Session>;

impl Transport for Wwid {
    type Link = session::Session;
    type Caller = Caller;
    type Route = ();

    /// A fence by reset rests on a unit attention.
    const NEEDS_ABORT: bool = true;

    fn to_stored(lun: &Lun) -> String {
        lun.to_string() + &lun.options(None, None)
    }

    fn command(_: &Lun, _: Option<HostId>, turn: u64) -> Caller {
        Caller::of_command(turn)
    }

    async fn login(lun: &Lun) -> Result<Channel, Fault> {
        path::choose(lun, Purpose::Reading, 0).await
    }

    async fn login_as(lun: &Lun, _: HostId) -> Result<Channel, Fault> {
        fence::open_unreserved(lun).await
    }

    async fn login_twice(lun: &Lun) -> Result<[Channel; 2], Fault> {
        fence::open_two(lun).await
    }

    async fn login_beside(lun: &Lun, used: &[Channel]) -> Result<Vec<Channel>, Fault> {
        let mut paths = lun.paths().await?;
        paths.retain(|path| {
            path.is_running() && used.iter().all(|it| it.session.address != path.address)
        });
        let mut active = Vec::new();
        for channel in path::open_all(lun, &paths, Purpose::Changing).await? {
            match channel.check_active().await {
                Err(Fault::Standby) => {}
                checked => active.push(checked.map(|()| channel)?),
            }
        }
        Ok(active)
    }

    async fn open(caller: Rc<Caller>, lun: &Lun) -> Result<((), Channel), Fault> {
        Ok(((), caller.open(lun).await?))
    }

    async fn take(look: Look<Self>, lun: &Lun, key: Key) -> Result<Taken<Self::Link>, Fault> {
        fence::take(look, lun, key).await
    }

    async fn check_paths(lun: &Lun) -> Result<Option<Key>, Fault> {
        fence::check_paths(lun).await
    }

    async fn end_sessions_of(
        lun: &Lun,
        host: HostId,
        initiator: &str,
        _: Option<&str>,
    ) -> Result<(), Fault> {
        host::end_for_another(lun, host, initiator, None).await
    }
}

impl Connect for OnHost<'_, Lun, OwnPaths> {
    fn prepare(&mut self, _: DiskOnVolume) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    fn session(&mut self, disk: DiskOnVolume, token: Token) -> Rc<dyn Session> {
        self.volume.session(self.shared.caller(&self.volume, token), disk, token, self.host)
    }

    fn end_sessions(
        &mut self,
        whose: SessionsOf,
        _: Option<String>,
    ) -> LocalBoxFuture<'static, Result<(), ArrayError>> {
        let lun = self.volume.clone();
        let ending = self.shared.end(lun.clone(), whose);
        Box::pin(async move { ending.await.map_err(|fault| fault.to_array_error(&lun)) })
    }
}
