//! What each request does.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json, Router};
use serde::Serialize;
use tandem_frontend::{Addresses, until_next_tick};
use tandem_log::{DiskId, HostId};
use tandem_protocol::recovery::HostLedger;
use tandem_protocol::{
    Change, Command, Decisions, Entry, Era, FORMATS, HostReport, Outcome, Refusal, Revision,
    Witness,
};
use tandem_registry::{Disk, Fleet, HostRecord, Registry};
use tandem_runtime::{FlashKeeper, Handle, Stopped};
use tandem_tls::{Credentials, Role};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use utoipa::{OpenApi, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::access::{forbidden, guard, host_may_command};
use super::drains::Drains;
use super::errands::Errands;
use super::openapi::Preamble;
use super::operation_table::OperationTable;
use super::{
    AS_OF_HEADER, FORMAT_HEADER, HostStatus, LONGEST_TRACE, LatencyReport, LedgerAnswer,
    NO_WAIT_HEADER, Overrides, Problem, ProblemCode, Sockets, TraceReport, Verb, digest_of_uri,
    metrics,
};
use super::{drives, guests, input, operations, resumption, steps, takeovers};
use crate::settings::{Reload, RunningConfig};

pub(super) const ASK_AGAIN: &str = "The host is stopping, or cannot reach etcd. Ask again.";
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

/// The running host that the API speaks for.
pub struct Daemon {
    /// Its name.
    pub host: HostId,
    /// Where its disks' sockets are.
    pub socket_dir: PathBuf,
    /// The way to its data path.
    pub handle: Handle,
    /// What keeps the cluster's format on its flash.
    pub flash: FlashKeeper,
    /// Its client of the registry.
    pub registry: Registry,
    /// Where calls to the registry run. One that ran on the API's thread could leave the shared
    /// connection there, and with it the lease.
    pub registry_thread: tokio::runtime::Handle,
    /// The fleet as its data path was last told of it. Empty until the host has joined.
    pub fleet: watch::Receiver<Fleet>,
    /// What it registers about itself.
    pub record: HostRecord,
    /// The config that it runs with.
    pub config: Arc<RunningConfig>,
    /// Its certificate, or `None` for no TLS.
    pub credentials: Option<Credentials>,
    /// What its flash held. Nothing changes that until the host has joined.
    pub ledger_at_start: HostLedger,
    /// Shares one report among the callers that wait for it.
    pub reports: super::Reports,
    /// The peers that its large packets do not reach.
    pub unreached: crate::large_packets::Unreached,
    /// Each command that is bringing it a disk has a clone of this.
    pub arrivals: Arc<()>,
}

#[derive(Default, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
struct LedgerQuery {
    freeze: u64,
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct TraceQuery {
    milliseconds: u64,
}

pub(super) type Answer<T> = Result<T, Problem>;

/// `attach`, `prepare-migration` and `checkpoint` answer with sockets, and the rest with an empty object.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
enum Done {
    Sockets(Sockets),
    Empty(Empty),
}

#[derive(Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Empty {}

fn documented_routes() -> OpenApiRouter<Arc<Daemon>> {
    OpenApiRouter::with_openapi(Preamble::openapi())
        .routes(routes!(scrape))
        .routes(routes!(describe))
        .routes(routes!(status))
        .routes(routes!(latencies))
        .routes(routes!(trace))
        .routes(routes!(reload))
        .routes(routes!(ledger))
        .routes(routes!(known_entries))
        .routes(routes!(steps::redeem))
        .routes(routes!(note_removal))
        .routes(routes!(excuse))
        .routes(routes!(record))
        .routes(routes!(log_command))
        .routes(routes!(command))
        .routes(routes!(change))
        .routes(routes!(witness))
        .routes(routes!(resumption::decide, resumption::has_old_qemu))
        .routes(routes!(drives::add))
        .routes(routes!(drives::remove))
        .routes(routes!(drives::erase))
        .routes(routes!(takeovers::take))
        .routes(routes!(guests::start))
        .routes(routes!(guests::guests_of))
        .routes(routes!(guests::user_of, guests::admit_guest))
        .routes(routes!(super::versions::of_disks))
        .routes(routes!(super::versions::of_host))
        .routes(routes!(super::versions::group))
        .routes(routes!(super::backups::of_disk))
        .routes(routes!(super::backups::of_guest))
        .routes(routes!(operations::begin, operations::list))
        .routes(routes!(operations::begin_as, operations::follow, operations::cancel))
}

pub(super) fn router(daemon: Arc<Daemon>) -> Router {
    let steps = steps::OpenSteps::default();
    let errands = Errands::start(&daemon, steps.clone());
    Router::from(documented_routes().with_state(daemon.clone()))
        .layer(Extension(steps))
        .layer(Extension(errands))
        .layer(Extension(Arc::new(Drains::new(super::listener::MAX_CONNECTIONS / 2))))
        .layer(Extension(Arc::new(OperationTable::default())))
        .layer(axum::extract::DefaultBodyLimit::disable())
        .layer(axum::middleware::from_fn(input::check))
        .layer(axum::middleware::from_fn_with_state(daemon, guard))
}

/// The OpenAPI document, as JSON. It is made from the same definitions as the routes.
pub fn openapi() -> String {
    let json = documented_routes().into_openapi().to_pretty_json().expect("every key is a string");
    // The descriptions are the types' doc comments, which speak Rust.
    json.replace("`None`", "`null`") + "\n"
}

/// This document
#[utoipa::path(get, path = "/v1/openapi.json", operation_id = "openapi", responses(
    (status = OK, description = "The document.", body = Object),
))]
async fn describe() -> impl IntoResponse {
    ([(header::CONTENT_TYPE, "application/json")], openapi())
}

/// The host's view of itself and of the disks that it owns or is taking over
#[utoipa::path(get, path = "/v1/status", responses(
    (status = OK, description = "It does not wait for etcd.", body = HostStatus),
    (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
))]
async fn status(State(daemon): State<Arc<Daemon>>) -> Answer<Json<HostStatus>> {
    daemon.status().await.map(Json)
}

/// How long guests have waited since the host started
#[utoipa::path(get, path = "/v1/latencies", responses(
    (status = OK, description = "Histograms.", body = LatencyReport),
    (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
))]
async fn latencies(State(daemon): State<Arc<Daemon>>) -> Answer<Json<LatencyReport>> {
    daemon.latencies(&daemon.status().await?.report).await.map(Json)
}

/// Trace the host's writes, and say where they waited
///
/// The answer comes when the time is over. Hanging up ends the trace. Four can run at once.
#[utoipa::path(
    post,
    path = "/v1/trace",
    params(("milliseconds" = u64, Query, description = "How long to trace. More than ten minutes counts as ten.")),
    responses(
        (status = OK, description = "What the trace found.", body = TraceReport),
        (status = FORBIDDEN, description = "The caller's certificate is not the admin's.", body = Problem),
        (status = CONFLICT, description = "Too many traces are running.", body = Problem),
        (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
    ),
)]
async fn trace(
    State(daemon): State<Arc<Daemon>>,
    Query(TraceQuery { milliseconds }): Query<TraceQuery>,
) -> Answer<Json<TraceReport>> {
    let busy = "too many traces of this host are running: try again when one has ended";
    let trace = daemon.handle.trace().ok_or_else(|| Problem::new(ProblemCode::Conflict, busy))?;
    let span = Duration::from_millis(milliseconds).min(LONGEST_TRACE);
    tracing::info!(?span, "an operator traces writes");
    sleep(span).await;
    let summary = daemon.ask(trace.finish()).await?.unwrap_or_default();
    Ok(Json(TraceReport::new(daemon.host, span, &summary, &daemon.status().await?.report)))
}

/// Have the host read its config file again
///
/// Tuning takes effect at once, and other changes at the next start. `SIGHUP` does the same.
#[utoipa::path(post, path = "/v1/reload", responses(
    (status = OK, description = "What has changed, and what has yet to.", body = Reload),
    (status = FORBIDDEN, description = "The caller's certificate is not the admin's.", body = Problem),
    (status = CONFLICT, description = "The file cannot be used, and nothing has changed.", body = Problem),
))]
async fn reload(State(daemon): State<Arc<Daemon>>) -> Answer<Json<Reload>> {
    let reload = daemon.config.reload(&daemon.handle).await;
    reload.map(Json).map_err(|error| Problem::new(ProblemCode::Config, error))
}

/// The host's figures, for Prometheus
#[utoipa::path(get, path = "/metrics", operation_id = "metrics", responses(
    (status = OK, description = "OpenMetrics text.", body = String,
        content_type = "application/openmetrics-text"),
    (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
))]
async fn scrape(State(daemon): State<Arc<Daemon>>) -> Answer<Response> {
    let status = daemon.status().await?;
    let mut latencies = daemon.ask(daemon.handle.latencies()).await?.unwrap_or_default();
    if !daemon.config.current().tuning.disk_traffic_metrics {
        latencies.disks.clear();
    }
    let fleet = daemon.fleet.borrow().clone();
    let text = metrics::render(status, latencies, fleet);
    Ok(([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], text).into_response())
}

/// The newest entry that this host knows of each disk, for `tandem recover`
///
/// It answers even while the host waits for etcd. Both bodies are for the same version of `tandem` only.
#[utoipa::path(
    post,
    path = "/v1/ledger",
    params(("freeze" = Option<u64>, Query, description = "From now on, act on no further entry from before this era.")),
    request_body(content = Option<Object>, description = "The recovery's doubts, for the ledger to keep."),
    responses(
        (status = OK, description = "The ledger, and the hosts' records.", body = Object),
        (status = FORBIDDEN, description = "The caller's certificate is not the admin's.", body = Problem),
        (status = CONFLICT, description = "The caller's release lacks this host's format.", body = Problem),
        (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
    ),
)]
async fn ledger(
    State(daemon): State<Arc<Daemon>>,
    Query(LedgerQuery { freeze }): Query<LedgerQuery>,
    headers: HeaderMap,
    body: Bytes,
) -> Answer<Json<LedgerAnswer>> {
    let format = daemon.flash.format();
    let callers = number_in(&headers, FORMAT_HEADER);
    // An older recovery would leave etcd with the wrong format, and would not merge the newer fields.
    if freeze > 0 && callers < Some(format.max(FORMATS.oldest)) {
        let (host, version) = (daemon.host, env!("CARGO_PKG_VERSION"));
        let why = format!(
            "{host} uses format {format} and runs {version}: run the `tandem recover` of {version}"
        );
        return Err(Problem::new(ProblemCode::Conflict, why));
    }
    let bad = |cause: String| {
        Problem::new(ProblemCode::Conflict, format!("the doubts cannot be read: {cause}"))
    };
    let doubts = match body.is_empty() {
        true => Vec::new(),
        false => serde_json::from_slice(&body).map_err(|it| bad(it.to_string()))?,
    };
    let read = daemon.handle.command(Command::ReadLedger { freeze: Era(freeze), doubts });
    let ledger = match daemon.ask(read).await?.transpose()? {
        Some(Outcome::Ledger(ledger)) => ledger,
        _ => daemon.ledger_at_start.clone(),
    };
    let fleet = daemon.fleet.borrow().iter().map(|(host, it)| (*host, it.record.clone())).collect();
    Ok(Json(LedgerAnswer { ledger, record: daemon.record.clone(), fleet, format: Some(format) }))
}

/// The entries that this host knows, without their volumes
///
/// A daemon that carries out an operation may not fetch a ledger. It compares these with etcd instead, to learn
/// whether etcd has lost data. Each volume's URI is replaced by a digest. The body is for the same version of
/// `tandem` only.
#[utoipa::path(post, path = "/v1/known-entries", responses(
    (status = OK, description = "The entries, and the hosts' records.", body = Object),
    (status = FORBIDDEN, description = "The caller's certificate is not the admin's.", body = Problem),
    (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
))]
async fn known_entries(daemon: State<Arc<Daemon>>) -> Answer<Json<LedgerAnswer>> {
    let mut answer = ledger(daemon, Query::default(), HeaderMap::new(), Bytes::new()).await?;
    for record in &mut answer.ledger.records {
        let volume = &mut record.entry.spec.volume;
        // The caller cannot know a ciphertext.
        if volume.encrypted_password().is_some() {
            *volume = volume.with_encrypted_password("");
        }
        volume.uri = digest_of_uri(&volume.uri);
        record.doubt = None;
    }
    Ok(answer)
}

/// Tell this host that a disk has been removed
///
/// The host checks that in etcd, and replaces the disk's entry in its ledger by the tombstone.
#[utoipa::path(
    post,
    path = "/v1/removals/{id}",
    params(("id" = u64, Path, description = "The disk's id.")),
    responses(
        (status = OK, description = "The host has looked the disk up, or does not know it.", body = Object),
        (status = FORBIDDEN, description = "The caller's certificate is not the admin's.", body = Problem),
        (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
    ),
)]
async fn note_removal(
    State(daemon): State<Arc<Daemon>>,
    Path(id): Path<u64>,
) -> Answer<Json<serde_json::Value>> {
    daemon.ask(daemon.handle.command(Command::NoteRemoval(DiskId(id)))).await?;
    Ok(Json(serde_json::json!({})))
}

/// Let this host's takeovers go on without a host that stays off
///
/// `tandem host excuse` tells every host this. The caller vouches that neither etcd nor any other host's flash is an older copy.
#[utoipa::path(
    post,
    path = "/v1/excuses/{host}",
    params(("host" = String, Path, description = "The host that stays off.")),
    responses(
        (status = OK, description = "The takeovers that wait for it have been told.", body = Object),
        (status = FORBIDDEN, description = "The caller's certificate is not the admin's.", body = Problem),
        (status = CONFLICT, description = "`If-Match` names an earlier version of that host.", body = Problem),
        (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
    ),
)]
async fn excuse(
    State(daemon): State<Arc<Daemon>>,
    Path(host): Path<HostId>,
    headers: HeaderMap,
) -> Answer<Json<serde_json::Value>> {
    daemon.require_version_of(host, &headers).await?;
    daemon.ask(daemon.handle.command(Command::Excuse(host))).await?;
    Ok(Json(serde_json::json!({})))
}

/// Have this host record a disk's entry
///
/// The host reads the entry from etcd, and writes it to its ledger, so that `tandem recover` finds the disk's
/// present settings.
#[utoipa::path(
    post,
    path = "/v1/records/{id}",
    params(("id" = u64, Path, description = "The disk's id.")),
    responses(
        (status = OK, description = "The host's ledger has the entry.", body = Object),
        (status = FORBIDDEN, description = "The caller's certificate is not the admin's.", body = Problem),
        (status = NOT_FOUND, description = "There is no such disk.", body = Problem),
        (status = CONFLICT, description = "The disk is stopped, or the ledger does not take it.", body = Problem),
        (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
    ),
)]
async fn record(
    State(daemon): State<Arc<Daemon>>,
    Path(id): Path<u64>,
) -> Answer<Json<serde_json::Value>> {
    let answer = daemon.ask(daemon.handle.command(Command::Record(DiskId(id)))).await?;
    answer.ok_or_else(|| Problem::unavailable("it has not joined etcd"))??;
    Ok(Json(serde_json::json!({})))
}

/// Log that the caller runs a command
///
/// `tandem` sends this for every command that may change something, since many go straight to etcd.
#[utoipa::path(
    post,
    path = "/v1/commands",
    request_body(content = String, description = "The command line."),
    responses(
        (status = OK, description = "It is logged.", body = Object),
        (status = FORBIDDEN, description = "The caller's certificate is not the admin's.", body = Problem),
    ),
)]
async fn log_command(body: Bytes) -> Answer<Json<Empty>> {
    tracing::info!(command = &*String::from_utf8_lossy(&body), "an operator runs a command");
    Ok(Json(Empty {}))
}

/// Have this host carry out a command
///
/// The answer comes when the command is done and durable, which for a drain may take hours. Hanging
/// up abandons the wait, not the work. Every command can be repeated, a checkpoint with its `caller`.
///
/// Send `attach`, `prepare-migration` and `finish-migration` to the host that is to have the disk;
/// `abort-migration` to the destination or, if that is down, to any host; `drain`, `checkpoint` and
/// `release-checkpoint` to the owner; `detach` to the attached host or, if that is down, to any host with
/// `force`. A detach ends the attachment first, and the disk then drains by itself. To wait for that again,
/// repeat it at the owner.
#[utoipa::path(
    post,
    path = "/v1/disks/{name}/{verb}",
    params(
        ("name" = String, Path, description = "The disk."),
        ("verb" = Verb, Path),
        ("tandem-no-wait" = Option<String>, Header, description = "With any value, `detach` answers as soon as the attachment has ended."),
        Overrides,
    ),
    responses(
        (status = OK, description = "It is done.", body = Done),
        (status = BAD_REQUEST, description = "The verb or the query is wrong.", body = Problem),
        (status = FORBIDDEN, description = "The caller's certificate is not the admin's.", body = Problem),
        (status = NOT_FOUND, description = "There is no such disk.", body = Problem),
        (status = CONFLICT, description = "The disk's state forbids it, or another host must be asked.", body = Problem),
        (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
    ),
)]
async fn command(
    State(daemon): State<Arc<Daemon>>,
    Extension(caller): Extension<Role>,
    Extension(drains): Extension<Arc<Drains>>,
    Path((name, verb)): Path<(String, Verb)>,
    Query(overrides): Query<Overrides>,
    headers: HeaderMap,
) -> Answer<Response> {
    let overrides = Overrides { no_wait: headers.contains_key(NO_WAIT_HEADER), ..overrides };
    let entry = daemon.entry_of(&name).await?;
    if let Role::Host(host) = caller
        && !host_may_command(host, daemon.host, (verb, overrides), &entry)
    {
        return Err(forbidden());
    }
    let brings_disk = matches!(verb, Verb::Attach | Verb::PrepareMigration) && !overrides.force;
    let _arrival = if brings_disk { daemon.admit(&entry).await? } else { None };
    let mut rights = entry.attachment.iter().chain(&entry.migration);
    if matches!(verb, Verb::PrepareMigration)
        && entry.attachment.is_some()
        && !rights.any(|right| right.host == daemon.host)
    {
        daemon.check_path_to(&entry.spec.volume).await?;
    }
    if matches!(verb, Verb::Attach) {
        daemon.check_size(&entry, overrides).await?;
    }
    let is_repeat = verb == Verb::Attach && daemon.has_noted_force(&entry);
    let overrides = Overrides { force: overrides.force && !is_repeat, ..overrides };
    let disk = entry.spec.id;
    let waits =
        verb == Verb::Drain || (verb == Verb::Detach && !overrides.no_wait) || overrides.to_array;
    let command = as_of(&headers, verb.command(disk, overrides)?);
    if let Some(id) = number_in(&headers, super::WAIT_ID_HEADER).filter(|_| waits) {
        let work = async move { daemon.export_by(command, &name, disk).await };
        return drains.join((disk, id), work).await.map(done);
    }
    let place = (waits && !entry.is_at_rest()).then(|| drains.place()).transpose();
    // A detach still ends access at once, and its drain needs no connection.
    if place.is_err() && verb == Verb::Detach && entry.attachment.is_some() {
        let end = Command::EndAttachment { disk, force: overrides.force };
        daemon.carry_out(as_of(&headers, end), &name, disk).await?;
    }
    let _place = place?;
    daemon.carry_out(command, &name, disk).await
}

fn done(sockets: Option<Sockets>) -> Response {
    Json(sockets.map_or(Done::Empty(Empty {}), Done::Sockets)).into_response()
}

fn number_in<T: std::str::FromStr>(headers: &HeaderMap, name: &str) -> Option<T> {
    headers.get(name)?.to_str().ok()?.parse().ok()
}

/// A caller that gives no count is not held to one, since it would not know to ask again.
pub(super) fn as_of(headers: &HeaderMap, command: Command) -> Command {
    match number_in(headers, AS_OF_HEADER) {
        Some(count) => Command::AsOf(Decisions(count), command.into()),
        None => command,
    }
}

/// Have this host change a disk's size, copies or policy
///
/// `tandem disk resize` and `tandem disk set` send this to the disk's owner or, if it needs none, to any
/// host. The body is for the same version of `tandem` only. It can be repeated.
#[utoipa::path(
    post,
    path = "/v1/changes/{name}",
    params(("name" = String, Path, description = "The disk."), Patience),
    request_body(content = Object, description = "The change."),
    responses(
        (status = OK, description = "It is done.", body = Done),
        (status = FORBIDDEN, description = "The caller's certificate is not the admin's.", body = Problem),
        (status = NOT_FOUND, description = "There is no such disk.", body = Problem),
        (status = CONFLICT, description = "The disk's state forbids it, or another host must be asked.", body = Problem),
        (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
    ),
)]
async fn change(
    State(daemon): State<Arc<Daemon>>,
    Path(name): Path<String>,
    Query(Patience { go_on_after_ms, announced_as }): Query<Patience>,
    body: Bytes,
) -> Answer<Response> {
    let bad =
        |cause| Problem::new(ProblemCode::Conflict, format!("the change cannot be read: {cause}"));
    let change: Change = serde_json::from_slice(&body).map_err(bad)?;
    let disk = daemon.disk_to_open(&name).await?;
    tracing::info!(disk = name, ?change, "an operator changes a disk");
    // Any other change goes on by itself, for as long as its claim lasts. After that it could undo a later one.
    let go_on_after = go_on_after_ms.filter(|_| matches!(change, Change::Growth(_)));
    let command = Command::Change(disk, change.into(), announced_as.map(Revision));
    let mut work = Box::pin(async move { daemon.carry_out(command, &name, disk).await });
    match timeout(go_on_after.map_or(Duration::MAX, Duration::from_millis), &mut work).await {
        Ok(answer) => answer,
        Err(_) => tokio::spawn(work).await.unwrap_or_else(|failure| {
            Err(Problem::new(ProblemCode::Unavailable, failure.to_string()))
        }),
    }
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
struct Patience {
    /// Closing the connection calls a resize off, unless that is after so many milliseconds.
    go_on_after_ms: Option<u64>,
    /// What the command has put in the disk's entry. The change is not begun once another has replaced that.
    announced_as: Option<u64>,
}

/// Whether this host hears another, and what it could do for that host's disks
///
/// `tandem host failover` asks this before it chooses where the disks go. A host that is asked about itself answers at once.
#[utoipa::path(
    get,
    path = "/v1/witness/{host}",
    params(("host" = String, Path, description = "The host that is said to be dead.")),
    responses(
        (status = OK, description = "It waits 250 ms at most for the other host.", body = Witness),
        (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
    ),
)]
async fn witness(
    State(daemon): State<Arc<Daemon>>,
    Path(host): Path<HostId>,
) -> Answer<Json<Witness>> {
    Ok(Json(match daemon.ask(daemon.handle.command(Command::Witness(host))).await? {
        Some(Ok(Outcome::Witness(witness))) => witness,
        _ => Witness::default(),
    }))
}

impl Daemon {
    pub(super) async fn entry_of(&self, name: &str) -> Answer<Entry> {
        Ok(self.find(name).await?.entry)
    }

    pub(super) async fn find(&self, name: &str) -> Answer<Disk> {
        let (registry, wanted) = (self.registry.clone(), name.to_owned());
        let found = self.registry_thread.spawn(async move { registry.find(&wanted).await }).await;
        let found = found.map_err(Problem::unavailable)?.map_err(Problem::unavailable)?;
        Ok(found.ok_or(Refusal::NoSuchDisk)?)
    }

    pub(super) async fn disk_to_open(&self, name: &str) -> Answer<DiskId> {
        let entry = self.entry_of(name).await?;
        self.check_size(&entry, Overrides::default()).await.map(|()| entry.spec.id)
    }

    pub(super) async fn carry_out(
        &self,
        command: Command,
        name: &str,
        disk: DiskId,
    ) -> Answer<Response> {
        self.export_by(command, name, disk).await.map(done)
    }

    /// Carries out a command, and returns the sockets that it has exported the disk at, if any.
    pub(super) async fn export_by(
        &self,
        command: Command,
        name: &str,
        disk: DiskId,
    ) -> Answer<Option<Sockets>> {
        let is_force = super::recent_forces::is_force(&command);
        let Outcome::Exported(generation) = self.handle.command(command).await?? else {
            return Ok(None);
        };
        if is_force {
            self.note_force(disk).await?;
        }
        let mut failed = self.handle.failed_exports().await?.into_iter();
        if let Some((_, why)) =
            failed.find(|(it, _)| (it.disk, it.generation) == (disk, generation))
        {
            return Err(Problem::unavailable(self.no_sockets(&why)));
        }
        // Whatever the caller starts next must count as younger than the offer, at the fixed addresses.
        sleep(until_next_tick()).await;
        let Addresses { nbd_socket, nbd_uri, vhost_user } =
            Addresses::of_attachment(&self.socket_dir, name, disk, generation);
        let vhost_user = (!generation.is_checkpoint()).then_some(vhost_user);
        if !vhost_user.iter().chain([&nbd_socket]).all(|socket| socket.exists()) {
            let why = match generation.is_checkpoint() {
                true => {
                    "their files have been deleted, and only a restart of its daemon makes them again"
                }
                false => "their files have been deleted, and it has yet to make them again",
            };
            return Err(Problem::unavailable(self.no_sockets(why)));
        }
        Ok(Some(Sockets { nbd: nbd_uri, vhost_user }))
    }

    fn no_sockets(&self, why: &str) -> String {
        format!(
            "{} cannot make the disk's sockets in {}: {why}",
            self.host,
            self.socket_dir.display()
        )
    }

    /// The host's view of itself.
    pub async fn status(&self) -> Answer<HostStatus> {
        // Read first: the report must take account of every host that is listed.
        let evacuating = self.known_evacuations();
        self.ask(self.handle.command(Command::ProbeReplicas)).await?;
        let gather = async {
            Ok(match self.ask(self.handle.command(Command::Report)).await? {
                Some(Ok(Outcome::Report(report))) => Some(report),
                _ => None,
            })
        };
        let has_registry = self.registry.trouble().is_none() && !self.registry.is_halted();
        let mut report = self.reports.fresh(gather, move |it| it.forecast(has_registry)).await?;
        for (export, why) in self.ask(self.handle.failed_exports()).await?.unwrap_or_default() {
            if let Some(disk) = report.disks.iter_mut().find(|it| it.disk == export.disk) {
                disk.detail.get_or_insert_with(|| self.no_sockets(&why));
            }
        }
        Ok(HostStatus {
            host: self.host,
            version: env!("CARGO_PKG_VERSION").into(),
            format: Some(self.flash.format()),
            settings: self.config.settings(),
            certificate_ends: (self.credentials.as_ref())
                .map(|it| it.expires_at().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()),
            etcd_certificate_ends: (self.registry.certificate_ends())
                .map(|it| it.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()),
            etcd_trouble: self.registry.trouble(),
            etcd_halted: self.registry.is_halted(),
            evacuating,
            large_packets_lost_to: self.unreached.hosts(),
            drives: self.drives(&report),
            report,
        })
    }

    async fn latencies(&self, report: &HostReport) -> Answer<LatencyReport> {
        let latencies = self.ask(self.handle.latencies()).await?;
        Ok(latencies.map(|it| LatencyReport::new(&it, report)).unwrap_or_default())
    }

    /// Asks the data path, which does not run until the host has joined the fleet.
    pub(super) async fn ask<T>(
        &self,
        call: impl Future<Output = Result<T, Stopped>>,
    ) -> Answer<Option<T>> {
        if self.fleet.borrow().is_empty() {
            return Ok(None);
        }
        let stuck = |_| Problem::unavailable("the data path does not answer");
        Ok(Some(timeout(REPORT_TIMEOUT, call).await.map_err(stuck)??))
    }
}
