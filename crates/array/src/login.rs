//! The [`Session`] of a back end on which each token has a login of its own.

use std::fmt;
use std::rc::Rc;

use bytes::Bytes;
use tandem_protocol::{ArrayError, ArrayOp, OpId, Token};
use tokio::sync::{OnceCell, SetOnce};
use tokio::time::sleep;

use crate::backend::{Complete, Session};
use crate::liveness;

/// A way to a volume. `Display` says which.
pub(crate) trait Login: fmt::Display + 'static {
    /// A login that has fenced. Dropping it logs out, and leaves the fence.
    type Tenure;

    /// Logs in, and raises the fence to `token`.
    async fn begin(&self, token: Token) -> Result<Self::Tenure, ArrayError>;

    /// Carries out a request. It may be dropped before it ends.
    async fn apply(&self, tenure: &Self::Tenure, request: ArrayOp) -> Result<Bytes, ArrayError>;
}

pub(crate) fn session(login: impl Login, token: Token, complete: Complete) -> Rc<dyn Session> {
    Rc::new(Slot { login, token, complete, tenure: OnceCell::new(), abandoned: SetOnce::new() })
}

struct Slot<L: Login> {
    login: L,
    token: Token,
    complete: Complete,
    /// Filled once, by the token's first fence.
    tenure: OnceCell<Result<L::Tenure, ArrayError>>,
    /// Ends whatever still waits for the array, a while after the token's release.
    abandoned: SetOnce<()>,
}

impl<L: Login> Slot<L> {
    async fn run(&self, request: ArrayOp) -> Result<Bytes, ArrayError> {
        let begin = async || {
            let tenure = self.login.begin(self.token).await;
            if tenure.as_ref().is_err_and(|error| *error != ArrayError::Fenced) {
                sleep(liveness::REDIAL_AFTER).await;
            }
            tenure
        };
        match self.tenure.get_or_init(begin).await {
            Ok(tenure) => self.login.apply(tenure, request).await,
            Err(
                error @ (ArrayError::Fenced
                | ArrayError::WrongVolume { .. }
                | ArrayError::Broken(_)),
            ) => Err(error.clone()),
            Err(ArrayError::TokenUsed) if matches!(request, ArrayOp::Fence) => {
                Err(ArrayError::TokenUsed)
            }
            // No failure of a login leaves a connection that still works.
            Err(error) => Err(ArrayError::Broken(format!("cannot use {}: {error}", self.login))),
        }
    }
}

impl<L: Login> Session for Slot<L> {
    fn submit(self: Rc<Self>, op: OpId, request: ArrayOp) {
        tokio::task::spawn_local(async move {
            let result = tokio::select! {
                biased;
                result = self.run(request) => result,
                _ = self.abandoned.wait() => Err(ArrayError::Broken(format!("{} never answered", self.login))),
            };
            (self.complete)(op, result);
        });
    }

    /// The login closes when its last request ends, which a lost one would never do.
    fn release(self: Rc<Self>) {
        let slot = Rc::downgrade(&self);
        tokio::task::spawn_local(async move {
            sleep(liveness::LINGER_AFTER_RELEASE).await;
            if let Some(slot) = slot.upgrade() {
                let _ = slot.abandoned.set(());
            }
        });
    }
}
