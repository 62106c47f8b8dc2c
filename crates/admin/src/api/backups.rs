//! What a backup asks a host before it makes a checkpoint.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use serde::{Deserialize, Serialize};
use tandem_log::HostId;
use tandem_registry::Disk;
use utoipa::ToSchema;

use super::routes::{ASK_AGAIN, Answer};
use super::{Daemon, Problem};
use crate::operations::group_of_guest;

/// Where a disk is, and whose checkpoint it has.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct BackupFacts {
    /// The host that it is attached to.
    #[schema(value_type = Option<String>)]
    pub attached_to: Option<HostId>,
    /// Whether several guests may have it.
    pub shared: bool,
    /// The job whose checkpoint has not been released. It is empty if release 0.3.0 made that without a name.
    pub checkpoint_job: Option<String>,
    /// Whether that checkpoint has broken.
    pub checkpoint_broken: bool,
}

/// Where a disk is, and whose checkpoint it has
#[utoipa::path(
    get,
    path = "/v1/backups/disks/{name}",
    operation_id = "backup_facts",
    params(("name" = String, Path, description = "The disk.")),
    responses(
        (status = OK, description = "What etcd says now.", body = BackupFacts),
        (status = NOT_FOUND, description = "There is no such disk.", body = Problem),
        (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
    ),
)]
pub(super) async fn of_disk(
    State(daemon): State<Arc<Daemon>>,
    Path(name): Path<String>,
) -> Answer<Json<BackupFacts>> {
    let entry = daemon.entry_of(&name).await?;
    let checkpoint = entry.unreleased_checkpoint();
    Ok(Json(BackupFacts {
        attached_to: entry.attachment.map(|it| it.host),
        shared: entry.spec.is_shared,
        checkpoint_job: checkpoint.map(|it| it.job.map(String::from).unwrap_or_default()),
        checkpoint_broken: checkpoint.is_some_and(|it| it.broken.is_some()),
    }))
}

/// The disks that a group's guest has open on this host
///
/// A backup of the group covers them, even if they are not in the group.
#[utoipa::path(
    get,
    path = "/v1/backups/guests/{group}",
    operation_id = "disks_of_guest",
    params(("group" = String, Path, description = "The group, which is named after the guest.")),
    responses(
        (status = OK, description = "Their names.", body = Vec<String>),
        (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
    ),
)]
pub(super) async fn of_guest(
    State(daemon): State<Arc<Daemon>>,
    Path(group): Path<String>,
) -> Answer<Json<Vec<String>>> {
    let (registry, host, mut names) = (daemon.registry.clone(), daemon.host, Vec::new());
    let disks = daemon.registry_thread.spawn(async move { registry.scan(&[host]).await }).await;
    for Disk { entry, .. } in disks.map_err(Problem::unavailable)?.map_err(Problem::unavailable)? {
        let mut rights = entry.attachment.iter().chain(&entry.migration);
        if let Some(right) = rights.find(|it| it.host == host)
            && daemon
                .guests_of(&entry, right)
                .await?
                .iter()
                .any(|it| !it.is_empty() && group_of_guest(it) == group)
        {
            names.push(entry.spec.name);
        }
    }
    Ok(Json(names))
}
