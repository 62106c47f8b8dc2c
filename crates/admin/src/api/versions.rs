//! The versions that a caller reads before it changes something, and sends back as `If-Match`.

use axum::extract::Path;
use axum::http::{HeaderMap, HeaderName, header};
use axum::{Extension, Json};
use serde::Serialize;
use serde_json::{Map, Value};
use tandem_log::HostId;
use tandem_tls::Role;
use utoipa::ToSchema;

use super::errands::Errands;
use super::input::malformed;
use super::routes::{ASK_AGAIN, Answer};
use super::{Daemon, Problem};
use crate::commands::{Command, DiskCommand, LOOK_LIMIT};
use crate::operations::Subject;
use crate::{Error, Operator};

/// The state of some disks or of a host.
#[derive(Serialize, serde::Deserialize, ToSchema)]
pub(super) struct Version {
    /// The same as the `ETag` header. It only matters whether two are equal.
    pub etag: String,
}

type Tagged = ([(HeaderName, String); 1], Json<Version>);

/// The version that a command for these disks must name
#[utoipa::path(
    get,
    path = "/v1/versions/disks/{names}",
    operation_id = "version_of_disks",
    params(("names" = String, Path, description = "The command's disks in its order, with commas between them. They need not exist.")),
    responses(
        (status = OK, description = "Send it as `If-Match`.", body = Version),
        (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
    ),
)]
pub(super) async fn of_disks(
    Extension(errands): Extension<Errands>,
    Extension(caller): Extension<Role>,
    Path(names): Path<String>,
) -> Answer<Tagged> {
    read(errands, caller, Subject::Disks(names.split(',').map(String::from).collect())).await
}

/// The names of a group's disks, for a command that must list them
///
/// It includes the other disks that the group's guest has, such as shared ones.
#[utoipa::path(
    get,
    path = "/v1/groups/{name}",
    operation_id = "disks_of_group",
    params(("name" = String, Path, description = "The group.")),
    responses(
        (status = OK, description = "There is at least one.", body = Vec<String>),
        (status = "default", description = "There is no such group, or etcd does not answer.", body = Problem),
    ),
)]
pub(super) async fn group(
    Extension(errands): Extension<Errands>,
    Extension(caller): Extension<Role>,
    Path(name): Path<String>,
) -> Answer<Json<std::collections::BTreeSet<String>>> {
    let work = async move |it: &Operator| it.within(LOOK_LIMIT, it.names_in_group(&name)).await;
    Ok(Json(errands.run(caller, work).await??))
}

/// The version that a command for this host or its drives must name
#[utoipa::path(
    get,
    path = "/v1/versions/hosts/{name}",
    operation_id = "version_of_host",
    params(("name" = String, Path, description = "The host.")),
    responses(
        (status = OK, description = "Send it as `If-Match`.", body = Version),
        (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
    ),
)]
pub(super) async fn of_host(
    Extension(errands): Extension<Errands>,
    Extension(caller): Extension<Role>,
    Path(name): Path<HostId>,
) -> Answer<Tagged> {
    read(errands, caller, Subject::Host(name)).await
}

async fn read(errands: Errands, caller: Role, subject: Subject) -> Answer<Tagged> {
    let work = async move |operator: &Operator| {
        operator.within(LOOK_LIMIT, operator.version_of(&subject)).await
    };
    let etag = quoted(&errands.run(caller, work).await??);
    Ok(([(header::ETAG, etag.clone())], Json(Version { etag })))
}

/// The version that a request names.
pub(super) fn named_in(headers: &HeaderMap) -> Option<String> {
    let value = headers.get(header::IF_MATCH)?;
    Some(String::from_utf8_lossy(value.as_bytes()).trim_matches('"').to_owned())
}

/// The header that names a `version`.
pub(super) fn naming(version: Option<&str>) -> HeaderMap {
    let value = version.and_then(|it| quoted(it).parse().ok());
    HeaderMap::from_iter(value.map(|it| (header::IF_MATCH, it)))
}

fn quoted(version: &str) -> String {
    format!("\"{version}\"")
}

/// What the `command` that was parsed from these `fields` is about.
pub(super) fn subject_of(command: &Command, fields: &Map<String, Value>) -> Answer<Subject> {
    let word = |it: &Value| it.as_str().map_or_else(|| it.to_string(), String::from);
    let names = match fields.get("name") {
        Some(Value::Array(names)) => names.iter().map(word).collect(),
        name => Vec::from_iter(name.filter(|it| !it.is_null()).map(word)),
    };
    match command {
        Command::Disk(DiskCommand::Checkpoint(_)) if names.is_empty() => {
            Err(malformed("a version is that of named disks: list the group's disks in `name`"))
        }
        Command::Disk(_) => Ok(Subject::Disks(names)),
        Command::Host(_) => names.concat().parse().map(Subject::Host).map_err(malformed),
    }
}

impl Daemon {
    /// Fails if a step names another version of `host` than its present one.
    pub(super) async fn require_version_of(&self, host: HostId, headers: &HeaderMap) -> Answer<()> {
        let Some(seen) = named_in(headers) else { return Ok(()) };
        let registry = self.registry.clone();
        let found = self.registry_thread.spawn(async move { registry.host_record(host).await });
        let (_, now) = found.await.map_err(Problem::unavailable)?.map_err(Problem::unavailable)?;
        if seen == now.to_string() { Ok(()) } else { Err(Error::Changed(host.to_string()).into()) }
    }
}
