//! Confirming that a request with a host's key is a step of an operation that its daemon is carrying out.
//!
//! The daemon sends a random token with each step. Before it acts, the other host calls the daemon back at
//! its registered address, and redeems the token. Somebody who has only the key cannot answer that call.
//! See journal/whole-api.md.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use axum::extract::Path;
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use tandem_log::HostId;
use tandem_tls::Role;
use tokio::time::timeout;

use super::access::forbidden;
use super::routes::Answer;
use super::{CallError, Daemon, HostClient, Problem, ProblemCode};

/// Carries a step's token.
pub(super) const STEP_HEADER: &str = "tandem-step";
const CALL_BACK_TIMEOUT: Duration = Duration::from_secs(5);

tokio::task_local! {
    /// In a daemon, the key whose request this task is carrying out, and where its steps are noted.
    static ON_BEHALF_OF: (Role, OpenSteps);
}

/// A request that a daemon has sent for one of its callers.
#[derive(Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub(super) struct Step {
    /// The host that it was sent to.
    to: HostId,
    /// Its path and query.
    uri: String,
    /// The name in the key of the operation's caller.
    on_behalf_of: String,
}

/// The steps that this daemon is waiting for, and that nobody has redeemed, by their tokens.
#[derive(Clone, Default)]
pub(super) struct OpenSteps(Arc<Mutex<HashMap<String, Step>>>);

impl OpenSteps {
    /// Makes every request that `work` sends a step on behalf of `caller`.
    pub async fn on_behalf_of<T>(self, caller: Role, work: impl Future<Output = T>) -> T {
        ON_BEHALF_OF.scope((caller, self), work).await
    }

    /// A token is good once, and only for the host that it was sent to.
    fn redeem(&self, token: &str, asker: Role) -> Option<Step> {
        let mut steps = self.lock();
        steps.get(token).filter(|step| asker == Role::Host(step.to))?;
        steps.remove(token)
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<String, Step>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

/// A step's token, which can be redeemed until this is dropped.
pub(super) struct StepToken {
    pub text: String,
    steps: OpenSteps,
}

impl StepToken {
    /// Returns `None` unless this task is carrying out an operation.
    pub fn issue(to: HostId, uri: &str) -> Option<Self> {
        let (caller, steps) = ON_BEHALF_OF.try_get().ok()?;
        let [high, low] = [(); 2].map(|()| getrandom::u64().expect("the kernel has randomness"));
        let text = format!("{high:016x}{low:016x}");
        let step = Step { to, uri: uri.into(), on_behalf_of: caller.dns_name() };
        steps.lock().insert(text.clone(), step);
        Some(Self { text, steps })
    }
}

impl Drop for StepToken {
    fn drop(&mut self) {
        self.steps.lock().remove(&self.text);
    }
}

/// Confirm that this host has sent a request as a step of an operation
///
/// A host asks this when another host's key sends it a request with the header `tandem-step`.
#[utoipa::path(
    get,
    path = "/v1/steps/{token}",
    operation_id = "redeem_step",
    params(("token" = String, Path, description = "The header's value.")),
    responses(
        (status = OK, description = "It has. The token is now spent.", body = Step),
        (status = NOT_FOUND, description = "It is waiting for no such request to the caller.", body = Problem),
    ),
)]
pub(super) async fn redeem(
    Extension(steps): Extension<OpenSteps>,
    Extension(asker): Extension<Role>,
    Path(token): Path<String>,
) -> Answer<Json<Step>> {
    let unknown = || Problem::new(ProblemCode::NoSuchOperation, "no operation has sent that step");
    steps.redeem(&token, asker).map(Json).ok_or_else(unknown)
}

impl Daemon {
    /// Asks the daemon of `host` whether it has sent `uri` with this token. Returns whom it acts for.
    pub(super) async fn confirm_step(
        &self,
        host: HostId,
        token: &str,
        uri: &str,
    ) -> Answer<String> {
        if !token.bytes().all(|it| it.is_ascii_hexdigit()) {
            return Err(forbidden());
        }
        let unconfirmed = |why: &str| {
            Problem::unavailable(format!("{} cannot confirm the request: {why}", self.host))
        };
        let config = self.config.with_addresses_of(&self.fleet.borrow());
        let address = (config.hosts.get(&host).map(|it| it.admin.clone()))
            .or_else(|| Some(self.fleet.borrow().get(&host)?.record.admin.clone()))
            .ok_or_else(|| unconfirmed(&format!("it knows no address of {host}")))?;
        let client = HostClient { host, address, credentials: self.credentials.clone() };
        match timeout(CALL_BACK_TIMEOUT, client.redeem_step(token)).await {
            Ok(Ok(step)) if step.uri == uri => Ok(step.on_behalf_of),
            Ok(Ok(_) | Err(CallError::Answered(_))) => Err(forbidden()),
            Ok(Err(CallError::Silent(why))) => Err(unconfirmed(&why)),
            Err(_) => Err(unconfirmed(&format!("{host} does not answer"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_token_is_good_once_for_its_own_host_while_its_step_lasts() {
        let [to, other] = ["h1", "h2"].map(|name| name.parse().unwrap());
        assert!(StepToken::issue(to, "/").is_none());

        let steps = OpenSteps::default();
        let issue = async { [(); 2].map(|()| StepToken::issue(to, "/v1/reload").unwrap()) };
        let [token, abandoned] = steps.clone().on_behalf_of(Role::Control, issue).await;
        for stranger in [Role::Host(other), Role::Monitor] {
            assert_eq!(steps.redeem(&token.text, stranger), None);
        }
        let step = Step { to, uri: "/v1/reload".into(), on_behalf_of: "control.tandem".into() };
        assert_eq!(steps.redeem(&token.text, Role::Host(to)), Some(step));
        assert_eq!(steps.redeem(&token.text, Role::Host(to)), None);

        let text = abandoned.text.clone();
        drop(abandoned);
        assert_eq!(steps.redeem(&text, Role::Host(to)), None);
    }
}
