//! Volumes on a real SAN, through libiscsi, fenced by SCSI-3 persistent reservations.
//!
//! Each token has a session of its own, and ends with it. [`reservation`] has the fencing rules.

mod context;
mod identity;
mod initiator;
mod library;
mod mark;
pub(crate) mod probe;
mod reservation;
mod scsi;
mod session;
mod tenure;
mod uri;

use std::collections::HashMap;
use std::rc::Rc;

use bytes::Bytes;
use tandem_protocol::{ArrayError, ArrayOp, Token};
use tokio::sync::{OnceCell, SetOnce};

use self::reservation::Key;
use self::scsi::Fault;
use self::tenure::Tenure;
pub use self::uri::Lun;
use crate::{liveness, wire};

/// A host's sessions, by LUN and token.
#[derive(Default)]
pub(crate) struct Sessions(HashMap<(String, Token), Rc<Slot>>);

#[derive(Default)]
struct Slot {
    /// Filled once, by the token's first fence.
    tenure: OnceCell<Result<Tenure, Fault>>,
    /// Ends whatever still waits for the target, a while after the token's release.
    abandoned: SetOnce<()>,
}

impl Slot {
    async fn run(&self, lun: &Lun, token: Token, op: ArrayOp) -> Result<Bytes, ArrayError> {
        let tenure = match self.tenure.get_or_init(|| begin(lun, token)).await {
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

    /// The session closes when its last operation ends, which a lost command would never do.
    fn retire(self: &Rc<Self>) {
        let slot = Rc::downgrade(self);
        tokio::task::spawn_local(async move {
            tokio::time::sleep(liveness::LINGER_AFTER_RELEASE).await;
            if let Some(slot) = slot.upgrade() {
                let _ = slot.abandoned.set(());
            }
        });
    }
}

impl Sessions {
    pub(crate) fn submit(
        &mut self,
        lun: Lun,
        token: Token,
        op: ArrayOp,
    ) -> impl Future<Output = Result<Bytes, ArrayError>> + use<> {
        let (id, is_fence) = ((lun.to_string(), token), matches!(op, ArrayOp::Fence));
        if is_fence {
            let older = self.0.extract_if(|(other, older), _| *other == id.0 && *older < token);
            older.for_each(|(_, slot)| slot.retire());
            self.0.entry(id.clone()).or_default();
        }
        let slot = self.0.get(&id).cloned();
        async move {
            let slot =
                slot.ok_or_else(|| ArrayError::Broken("this token has not fenced".into()))?;
            tokio::select! {
                biased;
                result = slot.run(&lun, token, op) => result,
                _ = slot.abandoned.wait() => Err(ArrayError::Broken(format!("{lun} never answered"))),
            }
        }
    }

    /// Closes the token's session once its operations have ended. Its key stays, as the fence.
    pub(crate) fn release(&mut self, lun: &Lun, token: Token) {
        if let Some(slot) = self.0.remove(&(lun.to_string(), token)) {
            slot.retire();
        }
    }
}

async fn begin(lun: &Lun, token: Token) -> Result<Tenure, Fault> {
    let tenure = Tenure::begin(lun, Key::of(token)?).await;
    if tenure.as_ref().is_err_and(|fault| *fault != Fault::Fenced) {
        tokio::time::sleep(liveness::REDIAL_AFTER).await;
    }
    tenure
}
