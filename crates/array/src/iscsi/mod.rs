//! Volumes on a real SAN, through libiscsi, fenced by SCSI-3 persistent reservations.
//!
//! Each token has a session of its own, and ends with it. [`reservation`] has the fencing rules.

mod address;
mod context;
mod identity;
mod initiator;
mod library;
mod mark;
mod path;
mod probe;
mod reservation;
mod scsi;
mod session;
mod tenure;
mod thin;
mod uri;

use std::ops::Range;
use std::rc::Rc;

use async_trait::async_trait;
use bytes::Bytes;
use tandem_log::Epoch;
use tandem_protocol::{ArrayError, ArrayOp, OpId, Token};
use tokio::sync::{OnceCell, SetOnce};

use self::reservation::Key;
use self::scsi::Fault;
use self::tenure::Tenure;
pub(crate) use self::uri::Lun;
use crate::backend::{Backend, Complete, HostResources, Session};
use crate::{AdminError, Adopted, BadUri, VolumeInfo, liveness, wire};

#[async_trait]
impl Backend for Lun {
    fn to_stored(&self) -> String {
        Lun::to_stored(self)
    }

    fn portals(&self) -> &[String] {
        &self.portals
    }

    fn with_portals(&self, portals: &[String]) -> Result<String, BadUri> {
        let mut lun = self.clone();
        lun.portals.truncate(1);
        portals.iter().try_for_each(|portal| lun.add_portal(portal))?;
        Ok(lun.to_stored())
    }

    async fn check_paths(&self) -> Result<(), AdminError> {
        probe::check_paths(self.clone()).await
    }

    fn session(&self, token: Token, host: &mut HostResources) -> Rc<dyn Session> {
        let (tenure, abandoned) = Default::default();
        Rc::new(Slot {
            lun: self.clone(),
            token,
            complete: host.complete.clone(),
            tenure,
            abandoned,
        })
    }

    async fn inspect(&self) -> Result<VolumeInfo, AdminError> {
        probe::inspect(self.clone()).await
    }

    async fn adopt(
        &self,
        journal: Range<u64>,
        allow_no_abort: bool,
    ) -> Result<Adopted, AdminError> {
        probe::adopt(self.clone(), journal, allow_no_abort).await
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

    async fn give_back(&self, epoch: Epoch) -> Result<(), AdminError> {
        probe::give_back(self.clone(), epoch).await
    }
}

/// A token's login, from before it has begun.
struct Slot {
    lun: Lun,
    token: Token,
    complete: Complete,
    /// Filled once, by the token's first fence.
    tenure: OnceCell<Result<Tenure, Fault>>,
    /// Ends whatever still waits for the target, a while after the token's release.
    abandoned: SetOnce<()>,
}

impl Slot {
    async fn run(&self, op: ArrayOp) -> Result<Bytes, ArrayError> {
        let lun = &self.lun;
        let tenure = match self.tenure.get_or_init(|| begin(lun, self.token)).await {
            Ok(tenure) => tenure,
            Err(fault @ (Fault::Fenced | Fault::WrongLun { .. })) => {
                return Err(fault.to_array_error(lun));
            }
            Err(Fault::TokenUsed) if matches!(op, ArrayOp::Fence) => {
                return Err(ArrayError::TokenUsed);
            }
            Err(fault) => return Err(ArrayError::Broken(format!("cannot use {lun}: {fault}"))),
        };
        wire::check_range(&op, tenure.limits.size_bytes)?;
        tenure.apply(op).await.map_err(|fault| fault.to_array_error(lun))
    }
}

impl Session for Slot {
    fn submit(self: Rc<Self>, op: OpId, request: ArrayOp) {
        tokio::task::spawn_local(async move {
            let result = tokio::select! {
                biased;
                result = self.run(request) => result,
                _ = self.abandoned.wait() => Err(ArrayError::Broken(format!("{} never answered", self.lun))),
            };
            (self.complete)(op, result);
        });
    }

    /// The session closes when its last operation ends, which a lost command would never do. Its key
    /// stays, as the fence.
    fn release(self: Rc<Self>) {
        let slot = Rc::downgrade(&self);
        tokio::task::spawn_local(async move {
            tokio::time::sleep(liveness::LINGER_AFTER_RELEASE).await;
            if let Some(slot) = slot.upgrade() {
                let _ = slot.abandoned.set(());
            }
        });
    }
}

async fn begin(lun: &Lun, token: Token) -> Result<Tenure, Fault> {
    let tenure = Tenure::begin(lun, Key::of(token)?).await;
    if tenure.as_ref().is_err_and(|fault| *fault != Fault::Fenced) {
        tokio::time::sleep(liveness::REDIAL_AFTER).await;
    }
    tenure
}
