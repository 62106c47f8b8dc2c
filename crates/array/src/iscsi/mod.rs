//! Volumes on a real SAN, through libiscsi, fenced by SCSI-3 persistent reservations.
//!
//! Each token has a session of its own, and ends with it. [`reservation`] has the fencing rules.

mod context;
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
use tokio::sync::OnceCell;

use self::reservation::Key;
use self::scsi::Fault;
use self::tenure::Tenure;
pub use self::uri::Lun;
use crate::{liveness, wire};

/// A host's sessions, by LUN and token.
#[derive(Default)]
pub(crate) struct Sessions(HashMap<(String, Token), Rc<Slot>>);

/// Filled once, by the token's first fence.
type Slot = OnceCell<Result<Tenure, Fault>>;

impl Sessions {
    pub(crate) fn submit(
        &mut self,
        lun: Lun,
        token: Token,
        op: ArrayOp,
    ) -> impl Future<Output = Result<Bytes, ArrayError>> + use<> {
        let (id, is_fence) = ((lun.to_string(), token), matches!(op, ArrayOp::Fence));
        if is_fence {
            self.0.retain(|(other, older), _| *other != id.0 || *older >= token);
            self.0.entry(id.clone()).or_default();
        }
        let slot = self.0.get(&id).cloned();
        async move {
            let slot =
                slot.ok_or_else(|| ArrayError::Broken("this token has not fenced".into()))?;
            let failed = |fault: &Fault| match fault {
                Fault::Fenced => ArrayError::Fenced,
                fault => ArrayError::Broken(format!("cannot use {lun}: {fault}")),
            };
            let tenure = slot.get_or_init(|| begin(&lun, token)).await.as_ref().map_err(failed)?;
            wire::check_range(&op, tenure.limits.size_bytes)?;
            tenure.apply(op).await.map_err(|fault| failed(&fault))
        }
    }

    /// Closes the token's session once its operations have ended. Its key stays, as the fence.
    pub(crate) fn release(&mut self, lun: &Lun, token: Token) {
        self.0.remove(&(lun.to_string(), token));
    }
}

async fn begin(lun: &Lun, token: Token) -> Result<Tenure, Fault> {
    let tenure = Tenure::begin(lun, Key::of(token)?).await;
    if tenure.as_ref().is_err_and(|fault| *fault != Fault::Fenced) {
        tokio::time::sleep(liveness::REDIAL_AFTER).await;
    }
    tenure
}
