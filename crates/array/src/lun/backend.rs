//! A LUN as hosts and commands see it, on any transport.

use std::fmt;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tandem_log::{Epoch, HostId, SECTOR_BYTES};
use tandem_protocol::{ArrayError, ArrayOp, DiskOnVolume, Growth, Token, Volume};

use super::entrance::Entrance;
use super::{Lun, Transport, layout, on_own_thread, preparing, reading, removal, trial};
use crate::backend::{Backend, Host, Reserved, Session};
use crate::login::{self, Login};
use crate::recheck::Recheck;
use crate::scsi::reservation::Key;
use crate::{AdminError, Adopted, FenceTrial, VolumeInfo};

#[async_trait]
impl<T: Transport> Backend for Lun<T> {
    fn to_stored(&self) -> String {
        Lun::to_stored(self)
    }

    async fn inspect(&self) -> Result<VolumeInfo, AdminError> {
        reading::inspect(self.clone()).await
    }

    async fn adopt(
        &self,
        journal: Range<u64>,
        allow_no_abort: bool,
    ) -> Result<Adopted, AdminError> {
        trial::survey(self.clone(), journal, allow_no_abort && !T::NEEDS_ABORT).await
    }

    async fn write_first_superblock(
        &self,
        slots: [u64; 2],
        data: Bytes,
        recheck: Recheck,
    ) -> Result<bool, AdminError> {
        preparing::write_unless_reserved(self.clone(), slots, data, recheck).await.map(|()| true)
    }

    async fn grow(&self, from: &Volume, size_bytes: u64) -> Result<Growth, AdminError> {
        layout::grow(self.clone(), from.clone(), size_bytes).await
    }

    async fn read_spare(&self, journal: Range<u64>) -> Result<(Vec<u8>, Option<u64>), AdminError> {
        reading::read_spare(self.clone(), journal).await
    }

    async fn peek(
        &self,
        extents: [Range<u64>; 2],
    ) -> Result<(Token, [Option<Bytes>; 2]), AdminError> {
        reading::peek(self.clone(), extents).await
    }

    async fn fence(&self, token: Token) -> Result<(), AdminError> {
        removal::fence(self.clone(), token).await
    }

    async fn zero(
        &self,
        parts: Vec<Range<u64>>,
        epoch: Epoch,
        recheck: Recheck,
    ) -> Result<(), AdminError> {
        removal::zero(self.clone(), parts, epoch, recheck).await
    }

    async fn give_back(&self, epoch: Epoch, recheck: Recheck) -> Result<(), AdminError> {
        removal::give_back(self.clone(), epoch, recheck).await
    }
}

#[async_trait]
impl<T: Transport> Reserved for Lun<T> {
    fn with_journal_end(&self, offset: u64) -> String {
        let mark_sector = Some(offset / tandem_log::SECTOR_BYTES);
        Self { mark_sector, old_mark_sector: None, ..self.clone() }.to_stored()
    }

    async fn lay_out_if_reserved(&self, journal: Range<u64>) -> Result<Option<Volume>, AdminError> {
        trial::lay_out_if_reserved(self.clone(), journal).await
    }

    async fn search_for_fences(
        &self,
        only_further_on: Option<Duration>,
    ) -> Result<Vec<Token>, AdminError> {
        reading::search_for_marks(self.clone(), only_further_on).await
    }

    fn with_findable_journal(&self, journal: Range<u64>) -> Option<Volume> {
        layout::with_findable_journal(self, journal)
    }

    async fn try_unmapping(
        &self,
        ring: Range<u64>,
        recheck: Recheck,
    ) -> Result<(String, Option<String>), AdminError> {
        preparing::try_unmapping(self.clone(), ring, recheck).await
    }

    async fn try_fence(
        &self,
        is_reserved: bool,
        allow_no_abort: bool,
    ) -> Result<FenceTrial, AdminError> {
        trial::try_fence(self.clone(), is_reserved, allow_no_abort && !T::NEEDS_ABORT).await
    }

    async fn end_trial(&self) -> Result<(), AdminError> {
        trial::end_trial(self.clone()).await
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
        let (initiator, lost_portal) = (initiator.to_owned(), lost_portal.map(str::to_owned));
        let end = async move |lun: &Self| {
            T::end_sessions_of(lun, host, &initiator, lost_portal.as_deref()).await
        };
        on_own_thread(self.clone(), end).await
    }
}

impl<T: Transport> Lun<T> {
    /// Begins a host's use of the LUN under `token`.
    pub(crate) fn session(
        &self,
        caller: T::Caller,
        disk: DiskOnVolume,
        token: Token,
        host: &Host,
    ) -> Rc<dyn Session> {
        let lun = Self { disk: Some(disk.id), ..self.clone() };
        login::session(LunLogin { lun, caller: caller.into() }, token, host.complete.clone())
    }
}

struct LunLogin<T: Transport> {
    lun: Lun<T>,
    caller: Rc<T::Caller>,
}

impl<T: Transport> fmt::Display for LunLogin<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.lun.fmt(f)
    }
}

impl<T: Transport> Login for LunLogin<T> {
    type Tenure = Entrance<T>;

    async fn begin(&self, token: Token) -> Result<Entrance<T>, ArrayError> {
        let begin =
            async { Entrance::begin(self.caller.clone(), &self.lun, Key::of(token)?).await };
        begin.await.map_err(|fault| fault.to_array_error(self))
    }

    async fn apply(&self, entrance: &Entrance<T>, request: ArrayOp) -> Result<Bytes, ArrayError> {
        let wants_window = matches!(request, ArrayOp::Fence | ArrayOp::Probe);
        let answer = entrance.apply(&self.lun, request).await?;
        let window = wants_window.then(|| T::window(&self.caller)).flatten();
        Ok(window.map_or(answer, |it| it.to_answer()))
    }
}
