//! The operations that this run of the daemon has been asked for.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use serde::Serialize;
use serde_json::value::RawValue;
use serde_json::{Map, Value};
use tandem_tls::Role;
use tokio::sync::watch;
use utoipa::ToSchema;

use super::callers::{CallerSocket, Callers};
use super::routes::Answer;
use super::{Problem, ProblemCode};
use crate::operations::Progress;

/// Each has a connection to etcd and may hold one to a host, which has only 256.
const MOST_RUNNING: usize = 128;
/// An operation that has ended is kept for this long, unless those after it take this much memory.
const KEPT_FOR: Duration = Duration::from_secs(24 * 3600);
const KEPT_BYTES: usize = 32 << 20;
/// About what one takes, apart from its result.
const RECORD_BYTES: usize = 1 << 10;

/// A command that a host is carrying out, or has.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub(super) struct Operation {
    /// Its name on this host.
    pub id: String,
    /// Which command it is, as in `disk drain`.
    pub command: String,
    pub state: OperationState,
    /// What it is waiting for, while it runs.
    pub progress: Option<Progress>,
    /// What the command prints with `--json`. One that has failed with the code `unfinished` has that too.
    #[schema(value_type = Option<Object>)]
    pub result: Option<Box<RawValue>>,
    /// Why it has failed.
    pub error: Option<Failure>,
    #[serde(skip)]
    ended: Option<Instant>,
}

/// How far an operation has got. `done` means that its work is durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub(super) enum OperationState {
    Running,
    Done,
    Failed,
}

/// A command's error, as it prints that with `--json`.
#[derive(Clone, Debug, Serialize, serde::Deserialize, ToSchema)]
pub(super) struct Failure {
    /// For programs. `docs/scripting.md` lists them.
    pub code: String,
    /// For people.
    pub message: String,
}

impl Operation {
    pub fn has_ended(&self) -> bool {
        self.ended.is_some()
    }

    /// Does nothing if it has ended already.
    pub fn end(&mut self, result: Option<Box<RawValue>>, error: Option<Failure>) {
        if !self.has_ended() {
            self.state =
                if error.is_some() { OperationState::Failed } else { OperationState::Done };
            (self.progress, self.result, self.error) = (None, result, error);
            self.ended = Some(Instant::now());
        }
    }
}

pub(super) type Shared = Arc<watch::Sender<Operation>>;

struct Record {
    caller: Role,
    /// The request itself is not kept, since it may have a password.
    request_hash: u64,
    operation: Shared,
    callers: Callers,
}

impl Record {
    fn is_visible_to(&self, role: Role) -> bool {
        role == Role::Admin || role == self.caller
    }
}

#[derive(Default)]
pub(super) struct OperationTable {
    records: Mutex<BTreeMap<String, Record>>,
    hasher: std::hash::RandomState,
}

impl OperationTable {
    /// Returns the operation `id`, and whether it is new, so that the caller must start it. A repeat of one that
    /// its callers had abandoned is new.
    pub fn enter(
        &self,
        id: &str,
        caller: Role,
        request: &Map<String, Value>,
        socket: CallerSocket,
    ) -> Answer<(Shared, Callers, bool)> {
        let request_hash = std::hash::BuildHasher::hash_one(&self.hasher, request);
        let records = &mut *self.records.lock().expect("a panic ends the daemon");
        if let Some(record) = records.get(id) {
            if (record.caller, record.request_hash) != (caller, request_hash) {
                let why = format!("operation {id} is another request's: choose a new id");
                return Err(Problem::new(ProblemCode::Conflict, why));
            }
            if record.callers.add(socket.clone()) {
                return Ok((record.operation.clone(), record.callers.clone(), false));
            }
        }
        if forget_old(records) >= MOST_RUNNING {
            let why = format!(
                "this host is running {MOST_RUNNING} operations: ask another, or ask again"
            );
            return Err(Problem::unavailable(why));
        }
        let operation = Arc::new(watch::Sender::new(Operation {
            id: id.to_owned(),
            command: request.get("command").and_then(Value::as_str).unwrap_or_default().to_owned(),
            state: OperationState::Running,
            progress: Some(Progress::default()),
            result: None,
            error: None,
            ended: None,
        }));
        let callers = Callers::new(socket);
        let record =
            Record { caller, request_hash, operation: operation.clone(), callers: callers.clone() };
        records.insert(id.to_owned(), record);
        Ok((operation, callers, true))
    }

    pub fn get(&self, id: &str, asker: Role) -> Answer<Shared> {
        let records = self.records.lock().expect("a panic ends the daemon");
        let record = records.get(id).filter(|it| it.is_visible_to(asker));
        let why = "this host has no such operation, perhaps because it has restarted: send the command again";
        record
            .map(|it| it.operation.clone())
            .ok_or_else(|| Problem::new(ProblemCode::NoSuchOperation, why))
    }

    pub fn running(&self, asker: Role) -> Vec<Operation> {
        let records = self.records.lock().expect("a panic ends the daemon");
        let visible = records.values().filter(|it| it.is_visible_to(asker));
        visible
            .map(|it| it.operation.borrow())
            .filter(|it| !it.has_ended())
            .map(|it| it.clone())
            .collect()
    }
}

/// Returns how many operations are running.
fn forget_old(records: &mut BTreeMap<String, Record>) -> usize {
    let ended = records.values().map(|it| it.operation.borrow()).filter_map(|it| {
        let result_bytes = it.result.as_ref().map_or(0, |it| it.get().len());
        let error_bytes = it.error.as_ref().map_or(0, |it| it.message.len());
        Some((it.ended?, RECORD_BYTES + result_bytes + error_bytes))
    });
    let mut ended = Vec::from_iter(ended);
    ended.sort_unstable();
    let (running, mut later_bytes) = (records.len() - ended.len(), 0);
    let last_to_go = ended.into_iter().rfind(|(at, bytes)| {
        let must_go = later_bytes >= KEPT_BYTES || at.elapsed() > KEPT_FOR;
        later_bytes += bytes;
        must_go
    });
    if let Some((last, _)) = last_to_go {
        records.retain(|_, it| it.operation.borrow().ended.is_none_or(|at| at > last));
    }
    running
}

#[cfg(test)]
mod tests {
    use super::*;

    fn enter(table: &OperationTable, id: usize) -> Answer<Shared> {
        table
            .enter(&id.to_string(), Role::Control, &Map::new(), CallerSocket::default())
            .map(|it| it.0)
    }

    #[test]
    fn a_full_host_refuses_a_new_operation_but_not_a_repeat() {
        let table = OperationTable::default();
        (0..MOST_RUNNING).for_each(|id| drop(enter(&table, id).unwrap()));
        assert_eq!(enter(&table, MOST_RUNNING).unwrap_err().code, ProblemCode::Unavailable);
        enter(&table, 0).unwrap().send_modify(|it| it.end(None, None));
        assert!(enter(&table, MOST_RUNNING).is_ok());
    }

    #[test]
    fn large_results_push_out_the_oldest_but_never_one_that_runs() {
        let table = OperationTable::default();
        let large = RawValue::from_string(format!("\"{}\"", "x".repeat(KEPT_BYTES / 2))).unwrap();
        enter(&table, 0).unwrap();
        for id in 1..=3 {
            enter(&table, id).unwrap().send_modify(|it| it.end(Some(large.clone()), None));
        }
        enter(&table, 4).unwrap();
        let is_kept = |id| table.get(id, Role::Admin).is_ok();
        assert_eq!(["0", "1", "2", "3"].map(is_kept), [true, false, true, true]);
    }
}
