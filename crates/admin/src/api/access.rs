//! Who may ask for what, and the record of who did.
//!
//! Any key of the cluster may `GET`. Everything else takes the admin's, except that a host's key may
//! do what the libvirt hook needs, and a control plane's may start operations.
//!
//! A daemon that carries out an operation has judged its caller, and the other hosts take its word. That
//! gives a host's key nothing new, since it can write every entry in etcd.

use std::net::SocketAddr;

use axum::Extension;
use axum::extract::Request;
use axum::http::Method;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tandem_log::HostId;
use tandem_protocol::{Entry, Resumption};
use tandem_tls::Role;
use tracing::Instrument;

use super::{Overrides, Problem, ProblemCode, Verb};

/// The account that the caller says it runs under. Unlike its role, that is not proved.
pub(super) const USER_HEADER: &str = "tandem-user";

/// Names the key whose request a daemon is carrying out. It counts only from a host.
pub(super) const BEHALF_HEADER: &str = "tandem-on-behalf-of";

/// Stands in front of every route.
pub(super) async fn guard(
    Extension(role): Extension<Role>,
    Extension(address): Extension<SocketAddr>,
    mut request: Request,
    next: Next,
) -> Response {
    if request.method() == Method::GET {
        return next.run(request).await;
    }
    let user = request.headers().get(USER_HEADER).and_then(|it| it.to_str().ok()).unwrap_or("");
    let (key, uri) = (role.dns_name(), request.uri().to_string());
    let on_behalf_of = request.headers().get(BEHALF_HEADER).and_then(|it| it.to_str().ok());
    let change = tracing::info_span!("change", key, from = %address.ip(), user, uri, on_behalf_of);
    let is_deputy = matches!(role, Role::Host(_)) && on_behalf_of.is_some() && is_step(&uri);
    let role = if is_deputy { Role::Admin } else { role };
    request.extensions_mut().insert(role);
    let may_ask = match role {
        Role::Admin => true,
        // The route judges it, once it has the disk's entry.
        Role::Host(_) => {
            let path = request.uri().path();
            is_disk_command(path) || path.starts_with("/v1/resumptions/") || path == "/v1/starts"
        }
        // The route judges the command.
        Role::Control => uri.starts_with("/v1/operations"),
        _ => false,
    };
    let carry_out = async {
        tracing::info!("asked");
        let response = if may_ask { next.run(request).await } else { forbidden().into_response() };
        match response.status() {
            status if status.is_success() => tracing::info!("done"),
            status => tracing::warn!(status = status.as_u16(), "refused"),
        }
        response
    };
    carry_out.instrument(change).await
}

/// Whether a `disk` or `host` command can ask a host for this. None starts an operation or a recovery.
fn is_step(uri: &str) -> bool {
    let is_recovery = uri.starts_with("/v1/ledger") && uri != "/v1/ledger?freeze=0";
    uri.starts_with("/v1/") && !uri.starts_with("/v1/operations") && !is_recovery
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
