//! Every `disk` and `host` command, carried out by this host for a caller that need not stay.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use serde_json::value::{RawValue, to_raw_value};
use tandem_registry::HostLease;
use tandem_tls::Role;
use tokio::time::{Instant, sleep, timeout};
use tracing::Instrument;
use utoipa::openapi::{RefOr, Schema};

use super::access::forbidden;
use super::callers::{CallerSocket, Callers};
use super::errands::Errands;
use super::input::{from_json, malformed};
use super::operation_table::{Failure, Operation, OperationState, OperationTable, Shared};
use super::routes::Answer;
use super::{Daemon, Problem, ProblemCode, versions};
use crate::Operator;
use crate::commands::Kind;
use crate::commands::json::{Request, schema};
use crate::operations::Subject;
use crate::units::parse_duration;

const MAX_ID_BYTES: usize = 128;
const USUAL_WAIT: Duration = Duration::from_secs(10);
/// How long even `wait=0` waits for an operation's first read, so that it is tied to its disk before its caller leaves.
const FIRST_READ_WAIT: Duration = Duration::from_secs(1);

/// Who has sent a request, under which lease of this host's, over which connection, and with which headers.
type Origin = (Extension<Role>, Extension<Option<HostLease>>, Extension<CallerSocket>, HeaderMap);
/// What a request changes, and the version of it that the request names.
type Condition = (Subject, Option<String>);
type Report = (StatusCode, Json<Operation>);

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Wait {
    /// How long to wait for the operation's end before answering, as in `0`, `30s` or `2h`. The default is `10s`.
    wait: Option<String>,
}

impl Wait {
    fn span(&self) -> Answer<Duration> {
        self.wait.as_deref().map_or(Ok(USUAL_WAIT), parse_duration).map_err(malformed)
    }
}

/// Stands for a request's body in the OpenAPI document.
struct Command;

impl utoipa::PartialSchema for Command {
    fn schema() -> RefOr<Schema> {
        serde_json::from_value(schema()).expect("it is a schema")
    }
}

impl utoipa::ToSchema for Command {}

/// Carry out a command, once
///
/// The host finds whichever other hosts the command needs. The operation goes on if the caller hangs up. A
/// repeat with the same id and body starts nothing, and answers as the first would.
#[utoipa::path(
    put,
    path = "/v1/operations/{id}",
    operation_id = "put_operation",
    params(("id" = String, Path, description = "A new name for it, such as a UUID."), Wait, ("If-Match" = Option<String>, Header, description = "What `/v1/versions` gave. A command that changes something needs it.")),
    request_body = Command,
    responses(
        (status = OK, description = "It is done.", body = Operation),
        (status = ACCEPTED, description = "It is still running.", body = Operation),
        (status = UNPROCESSABLE_ENTITY, description = "It has failed.", body = Operation),
        (status = BAD_REQUEST, description = "The request is malformed.", body = Problem),
        (status = FORBIDDEN, description = "The caller's certificate does not allow that command.", body = Problem),
        (status = CONFLICT, description = "Another request has that id.", body = Problem),
        (status = PAYLOAD_TOO_LARGE, description = "The body has over 64 KiB.", body = Problem),
        (status = SERVICE_UNAVAILABLE, description = "The host is running too many operations, or has not joined etcd.", body = Problem),
    ),
)]
pub(super) async fn begin_as(
    State(daemon): State<Arc<Daemon>>,
    Extension(table): Extension<Arc<OperationTable>>,
    Extension(errands): Extension<Errands>,
    (Extension(caller), Extension(lease), Extension(socket), headers): Origin,
    Path(id): Path<String>,
    Query(wait): Query<Wait>,
    body: Bytes,
) -> Answer<Report> {
    if id.len() > MAX_ID_BYTES
        || !id.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c))
    {
        return Err(malformed(
            "an id has at most 128 letters, digits, dots, hyphens and underscores",
        ));
    }
    let (mut wait, fields) = (wait.span()?, from_json(&body)?);
    let request = Request::from_json(&fields).map_err(malformed)?;
    match request.command.kind() {
        _ if !matches!(caller, Role::Admin | Role::Control) && !request.command.is_checkpoint() => {
            return Err(forbidden());
        }
        Kind::AdminOnly | Kind::RevokesKey if caller != Role::Admin => return Err(forbidden()),
        Kind::RevokesKey if daemon.credentials.is_some() => {
            let why = "no host can revoke a key: give `keep_key`, and run `tandem certs revoke` where ca.key is kept";
            return Err(Problem::new(ProblemCode::Forbidden, why));
        }
        _ => {}
    }
    let not_joined = || Problem::unavailable("this host has not joined etcd: ask another");
    let lease = (!request.command.is_harmless_if_late())
        .then(|| lease.ok_or_else(not_joined))
        .transpose()?;
    if lease.is_some() && lease != daemon.registry.own_lease() && table.get(&id, caller).is_err() {
        let why = "this host has been out of touch with etcd since it last answered on this connection: send the request again if it is still wanted";
        return Err(Problem::unavailable(why));
    }
    let subject = lease.map(|_| versions::subject_of(&request.command, &fields)).transpose()?;
    let condition = subject.map(|it| (it, versions::named_in(&headers)));
    let (operation, callers, is_new) = table.enter(&id, caller, &fields, socket.clone())?;
    let _waiting = callers.note_waiting(socket);
    if is_new {
        // A volume's URI may have a password.
        let shown = serde_json::Value::from_iter(fields.into_iter().filter(|it| it.0 != "volume"));
        tracing::info!(id, command = %shown, "an operation begins");
        let ties = lease.map(|it| (it, callers.clone()));
        tokio::spawn(
            supervise(errands, caller, ties, condition, request, operation.clone())
                .in_current_span(),
        );
    }
    if lease.is_some() {
        let began = Instant::now();
        tokio::select! {
            () = callers.until_decided() => {}
            () = ended(&operation) => return Ok(report(&operation, Duration::ZERO).await),
            () = sleep(wait.max(FIRST_READ_WAIT)) => { callers.accept(); }
        }
        wait = wait.saturating_sub(began.elapsed());
    }
    Ok(report(&operation, wait).await)
}

/// Carry out a command
///
/// The same as `PUT`, with an id that the host chooses. So a repeat carries the command out again.
#[utoipa::path(
    post,
    path = "/v1/operations",
    operation_id = "post_operation",
    params(Wait, ("If-Match" = Option<String>, Header, description = "What `/v1/versions` gave. A command that changes something needs it.")),
    request_body = Command,
    responses(
        (status = OK, description = "It is done.", body = Operation),
        (status = ACCEPTED, description = "It is still running.", body = Operation),
        (status = UNPROCESSABLE_ENTITY, description = "It has failed.", body = Operation),
        (status = FORBIDDEN, description = "The caller's certificate does not allow that command.", body = Problem),
        (status = "default", description = "It was not begun, for one of the reasons that `PUT` lists.", body = Problem),
    ),
)]
pub(super) async fn begin(
    daemon: State<Arc<Daemon>>,
    table: Extension<Arc<OperationTable>>,
    errands: Extension<Errands>,
    caller: Origin,
    wait: Query<Wait>,
    body: Bytes,
) -> Answer<Report> {
    let id = format!("{:016x}", getrandom::u64().expect("the kernel has randomness"));
    begin_as(daemon, table, errands, caller, Path(id), wait, body).await
}

/// Follow an operation
#[utoipa::path(
    get,
    path = "/v1/operations/{id}",
    operation_id = "get_operation",
    params(("id" = String, Path), Wait),
    responses(
        (status = OK, description = "It is done.", body = Operation),
        (status = ACCEPTED, description = "It is still running.", body = Operation),
        (status = UNPROCESSABLE_ENTITY, description = "It has failed.", body = Operation),
        (status = NOT_FOUND, description = "This run of the daemon has no such operation of the caller's.", body = Problem),
    ),
)]
pub(super) async fn follow(
    Extension(table): Extension<Arc<OperationTable>>,
    Extension(caller): Extension<Role>,
    Path(id): Path<String>,
    Query(wait): Query<Wait>,
) -> Answer<Report> {
    Ok(report(&table.get(&id, caller)?, wait.span()?).await)
}

/// The operations that this host is running for the caller, or for anybody if that is the admin
#[utoipa::path(get, path = "/v1/operations", operation_id = "list_operations", responses(
    (status = OK, description = "In the order of their ids.", body = Vec<Operation>),
))]
pub(super) async fn list(
    Extension(table): Extension<Arc<OperationTable>>,
    Extension(caller): Extension<Role>,
) -> Json<Vec<Operation>> {
    Json(table.running(caller))
}

/// Interrupt an operation
///
/// It fails with the code `cancelled`, unless it has ended. As with an interrupted command, what it has
/// done stands.
#[utoipa::path(
    delete,
    path = "/v1/operations/{id}",
    operation_id = "cancel_operation",
    params(("id" = String, Path)),
    responses(
        (status = OK, description = "It has ended.", body = Operation),
        (status = FORBIDDEN, description = "The caller's certificate is neither the admin's nor a control plane's.", body = Problem),
        (status = NOT_FOUND, description = "This run of the daemon has no such operation of the caller's.", body = Problem),
    ),
)]
pub(super) async fn cancel(
    Extension(table): Extension<Arc<OperationTable>>,
    Extension(caller): Extension<Role>,
    Path(id): Path<String>,
) -> Answer<Json<Operation>> {
    let operation = table.get(&id, caller)?;
    let failure = Failure {
        code: "cancelled".into(),
        message: "it was cancelled, and what it had done stands".into(),
    };
    operation.send_modify(|it| it.end(None, Some(failure)));
    Ok(report(&operation, Duration::ZERO).await.1)
}

async fn report(operation: &Shared, wait: Duration) -> Report {
    timeout(wait, ended(operation)).await.ok();
    let operation = operation.borrow().clone();
    let status = match operation.state {
        OperationState::Running => StatusCode::ACCEPTED,
        OperationState::Done => StatusCode::OK,
        OperationState::Failed => StatusCode::UNPROCESSABLE_ENTITY,
    };
    (status, Json(operation))
}

async fn ended(operation: &Shared) {
    operation.subscribe().wait_for(Operation::has_ended).await.ok();
}

async fn supervise(
    errands: Errands,
    caller: Role,
    ties: Option<(HostLease, Callers)>,
    condition: Option<Condition>,
    request: Request,
    operation: Shared,
) {
    let followed = operation.clone();
    let work = errands.run(caller, async move |operator: &Operator| {
        if let Some((lease, callers)) = ties {
            operator.stop_with(lease, callers);
        }
        carry_out(operator, condition, request, &followed).await
    });
    let (result, error) = tokio::select! {
        outcome = work => outcome.unwrap_or_else(|Problem { code, reason, message }| {
            (None, Some(Failure { code: reason.unwrap_or(<&str>::from(code).into()), message }))
        }),
        () = ended(&operation) => return,
    };
    tracing::info!(error = error.as_ref().map(|it| &it.code), "the operation has ended");
    operation.send_modify(|it| it.end(result, error));
}

async fn carry_out(
    operator: &Operator,
    condition: Option<Condition>,
    Request { timeout, command }: Request,
    operation: &Shared,
) -> (Option<Box<RawValue>>, Option<Failure>) {
    let (limit, mut progress) = (timeout.unwrap_or(command.time_limit()), operator.progress());
    let mut work = std::pin::pin!(operator.within(limit, async {
        if let Some((subject, version)) = &condition {
            operator.hold_to(subject, version.as_deref()).await?;
        }
        command.run(operator).await
    }));
    let outcome = loop {
        tokio::select! {
            outcome = &mut work => break outcome,
            Ok(()) = progress.changed() => {
                operation.send_modify(|it| it.progress = it.progress.take().map(|_| progress.borrow().clone()));
            }
        }
    };
    match outcome {
        Ok(outcome) => {
            let left =
                outcome.unfinished().map(|message| Failure { code: "unfinished".into(), message });
            (Some(to_raw_value(&outcome).expect("every key is a string")), left)
        }
        Err(error) => {
            (None, Some(Failure { code: error.code().into(), message: error.to_string() }))
        }
    }
}
