//! A host's login, with the two places at which it may have to wait for the registry's word.
//!
//! The keys alone keep a stale owner out only while the LUN has had an owner's key without a break.
//! A target that restarts may forget them, and `disk remove` takes them away. The mark can refuse a
//! login, but it admits none: after a resize or a removal, its place is somebody else's.
//!
//! So a host that finds no owner's key, or no mark, asks the registry before it registers. It goes
//! on in the same session, which a restart of the target would have ended. It may have been paused
//! while the disk was removed, so if it then preempts no owner or finds no mark, it asks again, under
//! its reservation, before it writes.
//!
//! A registry that has been restored may not know of a resize. The guest then has the places of the
//! mark and the superblock, and may have imitated both. So a host that finds no owner's key first looks for
//! its disk's journal further on. One that finds no mark may also read the superblock before it writes one.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;

use bytes::Bytes;
use tandem_protocol::{ArrayError, ArrayOp};

use super::look::Look;
use super::reading;
use super::tenure::Tenure;
use super::{Lun, Transport};
use crate::scsi::Fault;
use crate::scsi::mark;
use crate::scsi::reservation::Key;
use crate::wire;

pub(crate) struct Entrance<T: Transport> {
    key: Key,
    /// Taking the reservation removes the sign of that, so the registry must hear of it first.
    has_lost_its_holder: bool,
    /// Until the reservation is taken.
    look: Cell<Option<Look<T>>>,
    tenure: OnceCell<Tenure<T::Link>>,
}

impl<T: Transport> Entrance<T> {
    /// Goes as far as it can without the registry.
    pub(super) async fn begin(
        caller: Rc<T::Caller>,
        lun: &Lun<T>,
        key: Key,
    ) -> Result<Self, Fault> {
        let look = Look::at(caller, lun, key).await?;
        mark::check(look.mark, key)?;
        let has_owner = look.keys.iter().any(|key| key.is_an_owners());
        if !has_owner && reading::has_journal_further_on(&look.channel, lun).await? {
            return Err(Fault::Fenced);
        }
        let has_lost_its_holder = T::has_lost_its_holder(&look, lun).await?;
        let is_fenced =
            has_owner && !has_lost_its_holder && look.mark.is_some() == lun.mark_sector.is_some();
        let entrance =
            Self { key, has_lost_its_holder, look: Some(look).into(), tenure: OnceCell::new() };
        if is_fenced {
            entrance.advance(lun).await?;
        }
        Ok(entrance)
    }

    /// Takes the reservation, or else writes the mark.
    async fn advance(&self, lun: &Lun<T>) -> Result<(), Fault> {
        let Some(look) = self.look.take() else {
            let failed = || Fault::Lost("its login has failed".into());
            return self.tenure.get().ok_or_else(failed)?.complete().await;
        };
        let tenure = Tenure::take(look, lun, self.key).await?;
        self.tenure.get_or_init(|| tenure);
        Ok(())
    }

    fn complete(&self) -> Option<&Tenure<T::Link>> {
        self.tenure.get().filter(|tenure| tenure.is_complete())
    }

    pub(super) async fn apply(&self, lun: &Lun<T>, request: ArrayOp) -> Result<Bytes, ArrayError> {
        if self.complete().is_none() && matches!(request, ArrayOp::Probe) {
            self.advance(lun).await.map_err(|fault| fault.to_array_error(lun))?;
        }
        let without_mark = self.tenure.get().filter(|tenure| tenure.found_no_mark.get());
        let tenure = match (self.complete(), without_mark, &request) {
            (Some(tenure), ..) | (None, Some(tenure), ArrayOp::Read { .. }) => tenure,
            (None, Some(_), ArrayOp::Fence | ArrayOp::Probe) => return Err(ArrayError::FirstCopy),
            (None, None, ArrayOp::Fence) if self.has_lost_its_holder => {
                return Err(ArrayError::LostFence);
            }
            (None, None, ArrayOp::Fence | ArrayOp::Probe) => return Err(ArrayError::FirstFence),
            _ => return Err(ArrayError::Broken("this token has not fenced".into())),
        };
        wire::check_range(&request, tenure.limits.size_bytes)?;
        tenure.apply(request).await.map_err(|fault| fault.to_array_error(lun))
    }
}
