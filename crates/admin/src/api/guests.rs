//! Starting a guest on this host wherever its disks are, and giving a running guest a disk.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use serde_json::{Value, json};
use tandem_frontend::Qemu;
use tandem_protocol::{Attachment, Command, Entry, Refusal, Resumption, Ticket};
use tandem_registry::MOST_DISKS_IN_GROUP;
use tandem_tls::Role;
use tokio::task::spawn_blocking;

use super::access::forbidden;
use super::errands::Errands;
use super::input::from_json;
use super::routes::{ASK_AGAIN, Answer};
use super::takeovers::Unmoved;
use super::{Daemon, Problem, ProblemCode};
use crate::guest_run::GuestRun;
use crate::operations::{Purpose, Start, group_of_guest};
use crate::{Error, Operator};

/// After this long the hook is told what the wait is for, and asks again.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default, serde::Deserialize)]
#[serde(default)]
pub(super) struct Addresses {
    printed: String,
}

/// Bring a starting guest's disks to this host, and make them its group
///
/// The libvirt hook sends this. The disks are taken only from a host that says they are unused, or that its
/// partners find silent. The body is for the same version of `tandem` only.
#[utoipa::path(
    post,
    path = "/v1/starts",
    params(("printed" = Option<String>, Query, description = "The file names of the guest's printed addresses, with slashes between them.")),
    request_body(content = Object, description = "The guest and its disks."),
    responses(
        (status = OK, description = "No other host has any of the disks.", body = Object),
        (status = FORBIDDEN, description = "The caller's certificate is neither this host's nor the admin's.", body = Problem),
        (status = CONFLICT, description = "The guest may be running elsewhere. No disk has moved.", body = Problem),
        (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
    ),
)]
pub(super) async fn start(
    State(daemon): State<Arc<Daemon>>,
    Extension(errands): Extension<Errands>,
    Extension(caller): Extension<Role>,
    Query(Addresses { printed }): Query<Addresses>,
    body: Bytes,
) -> Answer<Json<Value>> {
    if matches!(caller, Role::Host(host) if host != daemon.host) {
        return Err(forbidden());
    }
    let printed = printed.split_terminator('/').map(String::from).collect();
    let start = Start { printed, ..from_json(&body)? };
    errands.run(caller, async move |it: &Operator| daemon.start_guest(it, &start).await).await??;
    Ok(Json(json!({})))
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Asker {
    except: Option<Ticket>,
}

/// What uses a disk on this host
///
/// Another host asks this before it takes the disk for a guest that is starting there.
#[utoipa::path(
    get,
    path = "/v1/guests/{name}",
    params(
        ("name" = String, Path, description = "The disk."),
        ("except" = Option<u64>, Query, description = "The ticket of the guest that is starting."),
    ),
    responses(
        (status = OK, description = "The user in words, or null.", body = Option<String>, content_type = "application/json"),
        (status = NOT_FOUND, description = "There is no such disk.", body = Problem),
        (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
    ),
)]
pub(super) async fn user_of(
    State(daemon): State<Arc<Daemon>>,
    Path(name): Path<String>,
    Query(Asker { except }): Query<Asker>,
) -> Answer<Json<Option<String>>> {
    daemon.user_of(&name, except).await.map(Json)
}

#[derive(Default, serde::Deserialize)]
#[serde(default)]
pub(super) struct Selection {
    staying: bool,
}

/// Which guests have a disk on this host
///
/// `disk migrate --to` and `--finish` ask this of the source, and the libvirt hook of a guest's host.
#[utoipa::path(
    get,
    path = "/v1/guests/{name}/names",
    params(
        ("name" = String, Path, description = "The disk."),
        ("staying" = Option<bool>, Query, description = "Leave out a guest that cannot migrate, or has been seen to leave."),
    ),
    responses(
        (status = OK, description = "Each one's `-name`, which is empty if it is not known.", body = Vec<String>),
        (status = NOT_FOUND, description = "There is no such disk.", body = Problem),
        (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
    ),
)]
pub(super) async fn guests_of(
    State(daemon): State<Arc<Daemon>>,
    Path(name): Path<String>,
    Query(Selection { staying }): Query<Selection>,
) -> Answer<Json<Vec<String>>> {
    let entry = daemon.entry_of(&name).await?;
    if staying && daemon.ask(daemon.handle.is_free_to_leave(entry.spec.id)).await? == Some(true) {
        return Ok(Json(Vec::new()));
    }
    let mut rights = entry.attachment.iter().chain(&entry.migration);
    let Some(right) = rights.find(|it| it.host == daemon.host) else { return Ok(Json(Vec::new())) };
    daemon.guests_of(&entry, right).await.map(Json)
}

/// Let a running guest hot-plug a disk at its fixed address
///
/// `tandem disk attach --guest` sends this once the disk is attached here.
#[utoipa::path(
    post,
    path = "/v1/guests/{name}",
    params(("name" = String, Path, description = "The disk.")),
    request_body(content = String, description = "The guest's name."),
    responses(
        (status = OK, description = "It is done.", body = Object),
        (status = FORBIDDEN, description = "The caller's certificate is not the admin's.", body = Problem),
        (status = NOT_FOUND, description = "There is no such disk.", body = Problem),
        (status = CONFLICT, description = "No such guest runs here, or it may not have the disk.", body = Problem),
        (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
    ),
)]
pub(super) async fn admit_guest(
    State(daemon): State<Arc<Daemon>>,
    Path(name): Path<String>,
    guest: String,
) -> Answer<Json<Value>> {
    let refuse = |why: String| Error::GuestNotAdmitted { guest: guest.clone(), why };
    let wanted = guest.clone();
    let found =
        spawn_blocking(move || Qemu::all_named(&wanted)).await.map_err(Problem::unavailable)?;
    let [qemu] = found[..] else {
        let count = found.len();
        return Err(refuse(format!(
            "{count} QEMUs of that name run here: check `virsh list` on this host"
        ))
        .into());
    };
    let entry = daemon.entry_of(&name).await?;
    let right = entry.attachment.filter(|it| it.host == daemon.host).ok_or(Refusal::NotAttached)?;
    let admitted = daemon.handle.admit_guest(entry.spec.id, right.generation, qemu).await?;
    let qemu = admitted.map_err(|why| refuse(why.to_string()))?;
    // A guest that libvirt has not started has no ticket.
    if let Some(run) = daemon.runs().await?.into_iter().find(|run| run.guest == guest) {
        let plug =
            Command::Resumption(entry.spec.id, Resumption::Plug { ticket: run.ticket, qemu });
        daemon.handle.command(Command::AsOf(entry.decisions, plug.into())).await??;
    }
    Ok(Json(json!({})))
}

impl Daemon {
    async fn start_guest(&self, operator: &Operator, start: &Start) -> Answer<()> {
        if start.purpose != Purpose::Arrival {
            let is_restore = |run: &GuestRun| Some(run.ticket) == start.ticket && run.is_restore;
            let as_planned = match self.runs().await?.iter().any(is_restore) {
                true => &Start { purpose: Purpose::Restore, ..start.clone() },
                false => start,
            };
            let plan =
                operator.within(PATIENCE, operator.plan_start(self.host, as_planned)).await?;
            let mut is_used_here = false;
            for name in &start.disks {
                if !plan.iter().any(|it| it.is_force) {
                    self.admit(&self.entry_of(name).await?).await?;
                }
                is_used_here |= self.is_anothers(name, start).await?;
            }
            if start.purpose == Purpose::Restore {
                return Ok(());
            }
            match self.move_group(&plan).await {
                Ok(_) if plan.is_empty() => {}
                Ok(_) => {
                    tracing::info!(guest = start.guest, ?plan, "took a starting guest's disks")
                }
                Err(Unmoved::Declined(why)) => return Err(Error::GroupNotMoved(why).into()),
                // The hook asks again, and the hosts are asked afresh.
                Err(Unmoved::Missed(it)) => {
                    return Err(Problem { code: ProblemCode::Unavailable, ..it });
                }
            }
            // Its QEMU will be refused, and the disks belong in the other guest's group.
            if is_used_here {
                return Ok(());
            }
        }
        let (mut disks, mut are_all) = (start.disks.clone(), true);
        for address in &start.printed {
            let name = operator.within(PATIENCE, operator.disk_at_address(address, self.host));
            let Some(name) = name.await? else {
                // It may be another host's address for any member, and the guest may be running there.
                are_all = false;
                continue;
            };
            let may_join = start.purpose == Purpose::Arrival
                || self.entry_of(&name).await?.spec.group == Some(group_of_guest(&start.guest))
                || !self.is_anothers(&name, start).await?;
            if may_join && disks.len() < MOST_DISKS_IN_GROUP {
                disks.insert(name);
            }
        }
        Ok(operator.within(PATIENCE, operator.form_group(&start.guest, &disks, are_all)).await?)
    }

    async fn is_anothers(&self, name: &str, start: &Start) -> Answer<bool> {
        Ok(self.user_of(name, start.ticket).await?.is_some()
            && !self.entry_of(name).await?.spec.is_shared)
    }

    pub(super) async fn user_of(
        &self,
        name: &str,
        except: Option<Ticket>,
    ) -> Answer<Option<String>> {
        // A guest connects before it gets the disk's ticket, so the entry is read before the clients are.
        let (runs, entry) = (self.runs().await?, self.entry_of(name).await?);
        let mut rights = entry.attachment.iter().chain(&entry.migration);
        let Some(right) = rights.find(|it| it.host == self.host) else { return Ok(None) };
        let is_in_use = self.ask(self.handle.is_in_use(entry.spec.id, right.generation)).await?;
        let is_in_use = is_in_use.ok_or_else(|| Problem::unavailable("it has not joined etcd"))?;
        // A note outlasts a QEMU that dies while libvirt is down. Once a QEMU has connected, its exit is seen.
        let run = runs.into_iter().find(|run| {
            run.disks.contains(name)
                && Some(run.ticket) != except
                && (is_in_use || !entry.tickets.has_seen(run.ticket))
        });
        let seen = self.guests_of(&entry, right).await?.into_iter().find(|it| !it.is_empty());
        let guest = seen.or(run.map(|run| run.guest));
        let guest = guest.map(|it| format!("guest {it} is running or starting"));
        Ok(guest.or(is_in_use.then(|| "a guest or a tool has it open".into())))
    }

    pub(super) async fn guests_of(&self, entry: &Entry, right: &Attachment) -> Answer<Vec<String>> {
        let guests = self.ask(self.handle.guests_of(entry.spec.id, right.generation)).await?;
        let mut guests = guests.ok_or_else(|| Problem::unavailable("it has not joined etcd"))?;
        // A QEMU is listed for each of its connections.
        let mut listed = BTreeSet::new();
        guests.retain(|it| it.is_none_or(|qemu| listed.insert(qemu.process)));
        let names = guests.into_iter().map(|it| it.and_then(Qemu::name).unwrap_or_default());
        spawn_blocking(|| names.collect()).await.map_err(Problem::unavailable)
    }

    async fn runs(&self) -> Answer<Vec<GuestRun>> {
        let socket_dir = self.socket_dir.clone();
        let runs = spawn_blocking(move || GuestRun::all(&socket_dir)).await;
        runs.map_err(Problem::unavailable)?.map_err(Problem::unavailable)
    }
}
