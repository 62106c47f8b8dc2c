//! Who may ask for what, and the record of who did.
//!
//! Any key of the cluster may `GET`. Everything else takes the admin's, except that a host's key may
//! do what the libvirt hook and a backup need, and a control plane's or the backups' may start operations.
//!
//! A daemon that carries out an operation has judged its caller. Another host accepts the operation's
//! [steps](super::steps) once that daemon has confirmed them, and never on a host's key alone.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tandem_log::HostId;
use tandem_protocol::{Entry, Resumption};
use tandem_tls::Role;
use tracing::field::Empty;
use tracing::{Instrument, Span};

use super::steps::STEP_HEADER;
use super::{Daemon, Overrides, Problem, ProblemCode, Verb};

/// The account that the caller says it runs under. Unlike its role, that is not proved.
pub(super) const USER_HEADER: &str = "tandem-user";

/// Stands in front of every route.
pub(super) async fn guard(
    State(daemon): State<Arc<Daemon>>,
    Extension(role): Extension<Role>,
    Extension(address): Extension<SocketAddr>,
    mut request: Request,
    next: Next,
) -> Response {
    if request.method() == Method::GET {
        return next.run(request).await;
    }
    let headers = request.headers();
    let header = |name| Some(headers.get(name)?.to_str().ok()?.to_owned());
    let (user, token) = (header(USER_HEADER).unwrap_or_default(), header(STEP_HEADER));
    let (key, uri) = (role.dns_name(), request.uri().to_string());
    let change =
        tracing::info_span!("change", key, from = %address.ip(), user, uri, on_behalf_of = Empty);
    let judge = async {
        let role = match (role, token) {
            (Role::Host(host), Some(token)) if is_step(&uri) => {
                Span::current()
                    .record("on_behalf_of", daemon.confirm_step(host, &token, &uri).await?);
                Role::Admin
            }
            _ => role,
        };
        request.extensions_mut().insert(role);
        may_ask(role, daemon.host, request.uri().path()).then_some(request).ok_or_else(forbidden)
    };
    let carry_out = async {
        tracing::info!("asked");
        let response = match judge.await {
            Ok(request) => next.run(request).await,
            Err(problem) => problem.into_response(),
        };
        match response.status() {
            status if status.is_success() => tracing::info!("done"),
            status => tracing::warn!(status = status.as_u16(), "refused"),
        }
        response
    };
    carry_out.instrument(change).await
}

fn may_ask(role: Role, here: HostId, path: &str) -> bool {
    match role {
        Role::Admin => true,
        // The route allows only checkpoints.
        Role::Host(host) if path.starts_with("/v1/operations") => host == here,
        // The route judges it, once it has the disk's entry.
        Role::Host(_) => {
            is_disk_command(path) || path.starts_with("/v1/resumptions/") || path == "/v1/starts"
        }
        // The route judges the command.
        Role::Control | Role::Backup => path.starts_with("/v1/operations"),
        _ => false,
    }
}

/// Whether an operation can ask a host for this. None starts another operation, or fetches a ledger.
fn is_step(uri: &str) -> bool {
    uri.starts_with("/v1/") && !uri.starts_with("/v1/operations") && !uri.starts_with("/v1/ledger")
}

fn is_disk_command(path: &str) -> bool {
    let verb = path.strip_prefix("/v1/disks/").and_then(|rest| rest.split_once('/'));
    verb.is_some_and(|(_, verb)| serde_json::from_value::<Verb>(verb.into()).is_ok())
}

pub(super) fn forbidden() -> Problem {
    Problem::new(ProblemCode::Forbidden, "this takes the admin's key: ask where that is kept")
}

/// A host's hook checks that host's own guests. Only the operator vouches for one that fails the check.
pub(super) fn host_may_decide(caller: HostId, here: HostId, step: &Resumption) -> bool {
    caller == here && !matches!(step, Resumption::Vouch { .. })
}

/// Whether the key of host `caller` may have the host `here` carry out a command.
///
/// A host may bring a disk to itself, but never by force. It may finish a migration that it is a
/// party to, and abort one that it is the destination of.
pub(super) fn host_may_command(
    caller: HostId,
    here: HostId,
    (verb, overrides): (Verb, Overrides),
    entry: &Entry,
) -> bool {
    let source = entry.attachment.map(|right| right.host);
    let destination = entry.migration.map(|intent| intent.host);
    overrides == Overrides::default()
        && match verb {
            Verb::Attach | Verb::PrepareMigration => caller == here,
            // Once the disk has moved, or the intent is gone, these change nothing.
            Verb::FinishMigration => caller == here || [Some(caller), Some(here)].contains(&source),
            Verb::AbortMigration => destination.is_none_or(|host| host == caller),
            _ => false,
        }
}
