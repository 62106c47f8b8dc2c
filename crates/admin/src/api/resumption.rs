//! The requests that decide which guest may resume with a disk.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::HeaderMap;
use axum::response::Response;
use axum::{Extension, Json};
use tandem_frontend::has_unplugged;
use tandem_protocol::Command;
use tandem_tls::Role;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::access::{forbidden, host_may_decide};
use super::routes::{ASK_AGAIN, Answer, as_of};
use super::{Daemon, Problem, ProblemCode};

/// After this the guest counts as still having the disk. A later answer would make the host pass for silent.
const LIBVIRT_TIMEOUT: Duration = Duration::from_millis(700);

/// Say which guest may resume with a disk on this host
///
/// The libvirt hook sends this, and so do `disk attach --resume` and `disk migrate --from`. The body
/// `{"Vouch": {"from": null}}` lets the next guest in, after `attach` or `prepare-migration`. Other
/// bodies are for the same version of `tandem` only. It waits until an upgrade from 0.3.0 is committed.
#[utoipa::path(
    post,
    path = "/v1/resumptions/{name}",
    operation_id = "resumption",
    params(("name" = String, Path, description = "The disk.")),
    request_body(content = Object, description = "The step."),
    responses(
        (status = OK, description = "It is done.", body = Object),
        (status = FORBIDDEN, description = "The caller's certificate is not the admin's.", body = Problem),
        (status = NOT_FOUND, description = "There is no such disk.", body = Problem),
        (status = CONFLICT, description = "The guest may not resume, or the disk is not here.", body = Problem),
        (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
    ),
)]
pub(super) async fn decide(
    State(daemon): State<Arc<Daemon>>,
    Extension(caller): Extension<Role>,
    Path(name): Path<String>,
    headers: HeaderMap,
    body: Bytes,
) -> Answer<Response> {
    let bad =
        |cause| Problem::new(ProblemCode::Conflict, format!("the step cannot be read: {cause}"));
    let step = serde_json::from_slice(&body).map_err(bad)?;
    if matches!(caller, Role::Host(host) if !host_may_decide(host, daemon.host, &step)) {
        return Err(forbidden());
    }
    let disk = daemon.entry_of(&name).await?.spec.id;
    daemon.carry_out(as_of(&headers, Command::Resumption(disk, step)), &name, disk).await
}

/// Whether a QEMU that has lost a disk still runs on this host
///
/// `disk attach` and `disk migrate --to` ask this of each host that the disk was taken from by force.
#[utoipa::path(
    get,
    path = "/v1/resumptions/{name}",
    params(("name" = String, Path, description = "The disk.")),
    responses(
        (status = OK, description = "The answer.", body = bool, content_type = "application/json"),
        (status = NOT_FOUND, description = "There is no such disk.", body = Problem),
        (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
    ),
)]
pub(super) async fn has_old_qemu(
    State(daemon): State<Arc<Daemon>>,
    Path(name): Path<String>,
) -> Answer<Json<bool>> {
    let entry = daemon.entry_of(&name).await?;
    let found = daemon.ask(daemon.handle.attachments_with_qemu(entry.spec.id)).await?;
    let found = found.ok_or_else(|| Problem::unavailable("it has not joined etcd"))?;
    let is_present = |generation| {
        let mut rights = entry.attachment.iter().chain(&entry.migration);
        rights.any(|it| (it.host, it.generation) == (daemon.host, generation))
    };
    for generation in found.into_iter().filter(|it| !is_present(*it)) {
        // This daemon has not seen a guest unplug the disk while it was down.
        let guests = daemon.ask(daemon.handle.guests_of(entry.spec.id, generation)).await?;
        let (guests, name) = (guests.unwrap_or_default(), entry.spec.name.clone());
        let is_free = move || {
            !guests.is_empty()
                && guests.iter().all(|it| it.is_some_and(|qemu| has_unplugged(qemu, &name)))
        };
        if !matches!(timeout(LIBVIRT_TIMEOUT, spawn_blocking(is_free)).await, Ok(Ok(true))) {
            return Ok(Json(true));
        }
    }
    Ok(Json(false))
}
