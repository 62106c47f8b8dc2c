//! Volumes on a real SAN, through libiscsi, fenced by SCSI-3 persistent reservations.
//!
//! A host has a [`pair`] of sessions to each target, and each token has a [`channel`] on one of them.
//! [`reservation`](crate::scsi::reservation) has the fencing rules, and journal/shared-iscsi-sessions.md says why sharing keeps them.

mod address;
mod caller;
mod channel;
mod context;
mod ending;
mod entrance;
mod history;
mod host;
mod identity;
mod initiator;
mod layout;
mod library;
mod names;
mod pair;
mod path;
mod probe;
mod screen;
mod session;
mod taker;
mod tenure;
mod traffic;
mod unmapping;
mod uri;

use std::fmt;
use std::ops::Range;
use std::rc::Rc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::future::LocalBoxFuture;
use tandem_log::{Epoch, HostId, SECTOR_BYTES};
use tandem_protocol::{ArrayError, ArrayOp, DiskOnVolume, Growth, SessionsOf, Token, Volume};

use self::caller::Caller;
use self::ending::Endings;
use self::entrance::Entrance;
pub(crate) use self::host::OwnSessions;
pub use self::names::initiator_name;
pub(crate) use self::uri::Lun;
use crate::backend::{Backend, Connect, OnHost, Portals, Reserved, Session};
use crate::login::{self, Login};
use crate::recheck::Recheck;
use crate::scsi::reservation::Key;
use crate::{AdminError, Adopted, BadUri, FenceTrial, VolumeInfo};

#[async_trait]
impl Backend for Lun {
    fn to_stored(&self) -> String {
        Lun::to_stored(self)
    }

    async fn inspect(&self) -> Result<VolumeInfo, AdminError> {
        probe::inspect(self.clone()).await
    }

    async fn adopt(
        &self,
        journal: Range<u64>,
        allow_no_abort: bool,
    ) -> Result<Adopted, AdminError> {
        probe::survey(self.clone(), journal, allow_no_abort).await
    }

    async fn write_first_superblock(
        &self,
        slots: [u64; 2],
        data: Bytes,
        recheck: Recheck,
    ) -> Result<bool, AdminError> {
        layout::write_unless_reserved(self.clone(), slots, data, recheck).await.map(|()| true)
    }

    async fn grow(&self, from: &Volume, size_bytes: u64) -> Result<Growth, AdminError> {
        probe::grow(self.clone(), from.clone(), size_bytes).await
    }

    async fn read_spare(&self, journal: Range<u64>) -> Result<(Vec<u8>, Option<u64>), AdminError> {
        probe::read_spare(self.clone(), journal).await
    }

    async fn peek(
        &self,
        extents: [Range<u64>; 2],
    ) -> Result<(Token, [Option<Bytes>; 2]), AdminError> {
        probe::peek(self.clone(), extents).await
    }

    async fn fence(&self, token: Token) -> Result<(), AdminError> {
        probe::fence(self.clone(), token).await
    }

    async fn zero(
        &self,
        parts: Vec<Range<u64>>,
        epoch: Epoch,
        recheck: Recheck,
    ) -> Result<(), AdminError> {
        probe::zero(self.clone(), parts, epoch, recheck).await
    }

    async fn give_back(&self, epoch: Epoch, recheck: Recheck) -> Result<(), AdminError> {
        probe::give_back(self.clone(), epoch, recheck).await
    }
}

#[async_trait]
impl Reserved for Lun {
    fn with_journal_end(&self, offset: u64) -> String {
        let mark_sector = Some(offset / tandem_log::SECTOR_BYTES);
        Self { mark_sector, old_mark_sector: None, ..self.clone() }.to_stored()
    }

    async fn lay_out_if_reserved(&self, journal: Range<u64>) -> Result<Option<Volume>, AdminError> {
        probe::lay_out_if_reserved(self.clone(), journal).await
    }

    async fn search_for_fences(
        &self,
        only_further_on: Option<Duration>,
    ) -> Result<Vec<Token>, AdminError> {
        probe::search_for_marks(self.clone(), only_further_on).await
    }

    fn with_findable_journal(&self, journal: Range<u64>) -> Option<Volume> {
        layout::with_findable_journal(self, journal)
    }

    async fn try_unmapping(
        &self,
        ring: Range<u64>,
        recheck: Recheck,
    ) -> Result<(String, Option<String>), AdminError> {
        probe::try_unmapping(self.clone(), ring, recheck).await
    }

    async fn try_fence(
        &self,
        is_reserved: bool,
        allow_no_abort: bool,
    ) -> Result<FenceTrial, AdminError> {
        probe::try_fence(self.clone(), is_reserved, allow_no_abort).await
    }

    async fn end_trial(&self) -> Result<(), AdminError> {
        probe::end_trial(self.clone()).await
    }

    fn forged_fence_copy(&self, epoch: Epoch) -> Option<u64> {
        let sector = self.mark_sector.filter(|_| epoch.0 >= Key::EPOCHS / 2)?;
        Some(sector * SECTOR_BYTES)
    }

    async fn end_sessions_of(
        &self,
        host: HostId,
        initiator: &str,
        lost_portal: Option<&str>,
    ) -> Result<(), AdminError> {
        let portals = ending::portals(self, lost_portal);
        let sessions = ending::all_of(host, initiator, self, &portals, Instant::now());
        let end = async move |lun: &Self| Endings::default().end(lun, &sessions).await;
        probe::on_own_thread(self.clone(), end).await
    }
}

#[async_trait]
impl Portals for Lun {
    fn portals(&self) -> &[String] {
        &self.portals
    }

    fn with_portals(&self, portals: &[String]) -> Result<String, BadUri> {
        let mut lun = self.clone();
        lun.portals.truncate(1);
        portals.iter().try_for_each(|portal| lun.add_portal(portal))?;
        Ok(lun.to_stored())
    }

    fn with_login_of(&self, other: &str) -> Result<String, BadUri> {
        let other = other.strip_prefix("iscsi://").ok_or(BadUri("is not a LUN's"))?;
        let chap = Self::parse(other, None)?.chap.or_else(|| self.chap.clone());
        Ok(Self { chap, ..self.clone() }.to_stored())
    }

    async fn check_paths(&self, known: &[String], epoch: Epoch) -> Result<(), AdminError> {
        probe::check_paths(self.clone(), known.to_vec(), epoch).await
    }
}

impl Connect for OnHost<'_, Lun, OwnSessions> {
    fn prepare(&mut self, _: DiskOnVolume) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    fn session(&mut self, disk: DiskOnVolume, token: Token) -> Rc<dyn Session> {
        let lun = Lun { disk: Some(disk.id), ..self.volume.clone() };
        let caller = self.shared.caller(&self.volume, token).into();
        login::session(LunLogin { lun, caller }, token, self.host.complete.clone())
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

struct LunLogin {
    lun: Lun,
    caller: Rc<Caller>,
}

impl fmt::Display for LunLogin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.lun.fmt(f)
    }
}

impl Login for LunLogin {
    type Tenure = Entrance;

    async fn begin(&self, token: Token) -> Result<Entrance, ArrayError> {
        let begin =
            async { Entrance::begin(self.caller.clone(), &self.lun, Key::of(token)?).await };
        begin.await.map_err(|fault| fault.to_array_error(self))
    }

    async fn apply(&self, entrance: &Entrance, request: ArrayOp) -> Result<Bytes, ArrayError> {
        entrance.apply(&self.lun, request).await
    }
}
