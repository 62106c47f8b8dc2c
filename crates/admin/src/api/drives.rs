//! A host's drives: how each is doing, and adding and removing them.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::HeaderMap;
use serde::{Deserialize, Serialize};
use tandem_log::DriveId;
use tandem_protocol::{
    Command, DriveReport, DriveStage, FlashState, HostReport, MAX_DRIVE_PATH_BYTES, Outcome,
};
use tandem_runtime::{AddOptions, DriveSlot, FlashError};
use tokio::time::{Instant, sleep};
use utoipa::ToSchema;

use super::input::{from_json, malformed};
use super::routes::{ASK_AGAIN, Answer};
use super::{Daemon, Problem, SEEN_DRIVES_HEADER};
use crate::Error;

const JOIN_POLL: Duration = Duration::from_millis(20);
/// How long a new drive waits for another to work again and list it.
const OTHER_DRIVES_GRACE: Duration = Duration::from_secs(10);
const CANNOT_JOIN: &str = "it cannot join until another drive works: if none will, list only working drives in `flash`, and restart the daemon";

/// A drive that a host has, or should have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DriveStatus {
    /// Its id, in hexadecimal. `None` for a path whose drive is no member.
    pub id: Option<String>,
    /// Where it is, or was last seen.
    pub path: Option<String>,
    /// How it is doing.
    pub state: DriveState,
    /// The room that it has for records, if it is open.
    pub bytes: Option<u64>,
    /// How much of that holds records that are still needed.
    pub held_bytes: Option<u64>,
    /// What is wrong with it. For one that is working, that is why a power cut can harm it.
    pub detail: Option<String>,
}

/// How a drive is doing.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, strum::IntoStaticStr,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum DriveState {
    /// It is being opened, formatted or read.
    Starting,
    /// It takes records.
    Working,
    /// Its records are being moved to the other drives.
    Leaving,
    /// It is open, but its records do not count as copies.
    Failing,
    /// It is a member that could not be opened. A takeover may have to wait for it.
    Missing,
    /// What is at its path is an older copy of a member.
    Old,
    /// The path has no drive that can be used, and nothing depends on one.
    Unused,
}

impl DriveState {
    /// Whether the operator should look at the drive.
    pub fn is_faulty(self) -> bool {
        !matches!(self, Self::Starting | Self::Working | Self::Leaving)
    }
}

impl DriveStatus {
    fn new(slot: DriveSlot, reports: &[DriveReport]) -> Self {
        let report = reports.iter().find(|it| slot.is_open && Some(it.id) == slot.id);
        let (state, detail) = match (report, slot.error.as_deref()) {
            (Some(report), _) => match report.state {
                FlashState::Suspect(why) | FlashState::Failed(why) => {
                    (DriveState::Failing, Some(why.to_string()))
                }
                FlashState::Working if report.is_leaving => (DriveState::Leaving, None),
                FlashState::Working if report.is_read => {
                    (DriveState::Working, slot.unprotected.map(|it| it.to_string()))
                }
                FlashState::Working
                    if report.stage.is_none() && !reports.iter().any(is_working_member) =>
                {
                    (DriveState::Unused, Some(CANNOT_JOIN.into()))
                }
                FlashState::Working => (DriveState::Starting, None),
            },
            (None, Some(old @ FlashError::Old(_))) => (DriveState::Old, Some(old.to_string())),
            (None, error) if slot.id.is_some() && !slot.is_open => {
                (DriveState::Missing, Some(error.map_or("it is not there".into(), describe)))
            }
            (None, Some(error)) => (DriveState::Unused, Some(describe(error))),
            (None, None) => (DriveState::Starting, None),
        };
        Self {
            id: slot.id.map(|it| it.to_string()),
            path: slot.path.map(|it| it.display().to_string()),
            state,
            bytes: report.map(|it| it.geometry.bytes()),
            held_bytes: report.filter(|it| it.is_read).map(|it| it.held_bytes),
            detail,
        }
    }

    /// Why a power cut can destroy acknowledged writes on it, if it is working.
    pub fn why_unprotected(&self) -> Option<&str> {
        self.detail.as_deref().filter(|_| self.state == DriveState::Working)
    }

    /// Its path, or else its id.
    pub fn name(&self) -> &str {
        self.path.as_ref().or(self.id.as_ref()).map_or("", String::as_str)
    }
}

fn is_working_member(drive: &DriveReport) -> bool {
    drive.stage == Some(DriveStage::Member) && drive.state.is_working()
}

fn describe(error: &FlashError) -> String {
    match error {
        FlashError::Blank => "it is blank: `tandem host drive add` formats it".into(),
        other => other.to_string(),
    }
}

/// The body of `POST /v1/drives`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewDrive {
    /// The absolute path of a block device or a file. A file that is missing is made.
    pub path: String,
    /// How many bytes to format. By default, the host's `flash_size` or else all.
    #[serde(default)]
    pub size: Option<u64>,
    /// Format it although it has data between its blank ends.
    #[serde(default)]
    pub erase: bool,
}

/// The body of `POST /v1/drive-removals`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DriveRemoval {
    /// The drive's path or id.
    pub drive: String,
    /// Give a failed or missing drive up at once, with any records that no other host has.
    #[serde(default)]
    pub force: bool,
}

/// Add a drive to this host
///
/// The answer comes when the drive takes records. Hanging up does not stop the formatting.
#[utoipa::path(post, path = "/v1/drives", operation_id = "add_drive", request_body = NewDrive, responses(
    (status = OK, description = "The drive is in use.", body = DriveStatus),
    (status = FORBIDDEN, description = "The caller's certificate is not the admin's.", body = Problem),
    (status = CONFLICT, description = "The drive cannot be used.", body = Problem),
    (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
))]
pub(super) async fn add(
    State(daemon): State<Arc<Daemon>>,
    headers: HeaderMap,
    body: Bytes,
) -> Answer<Json<DriveStatus>> {
    let NewDrive { path, size: size_bytes, erase } = from_json(&body)?;
    check_drive_path(&path).map_err(malformed)?;
    let unusable = |why: String| Problem::from(Error::DriveUnusable { path: path.clone(), why });
    if daemon.report().await?.flash_failing {
        return Err(Error::NoWorkingDrive(daemon.host).into());
    }
    daemon.require_version_of(daemon.host, &headers).await?;
    let added = daemon.flash.add(Path::new(&path), AddOptions { size_bytes, erase }).await;
    let id = added.map_err(|error| unusable(error.to_string()))?.to_string();
    let mut could_join = Instant::now();
    loop {
        let mut drives = daemon.drives(&daemon.report().await?).into_iter();
        match drives.find(|it| it.id.as_ref() == Some(&id)) {
            Some(drive) if drive.state == DriveState::Starting => could_join = Instant::now(),
            Some(drive) if drive.state == DriveState::Unused => {
                if could_join.elapsed() > OTHER_DRIVES_GRACE {
                    return Err(Error::NoWorkingDrive(daemon.host).into());
                }
            }
            Some(drive) if drive.state == DriveState::Working => return Ok(Json(drive)),
            Some(DriveStatus { detail: Some(why), .. }) => {
                let remedy = "remove it with `tandem host drive remove`";
                return Err(unusable(format!("the host has it, but it fails ({why}): {remedy}")));
            }
            _ => {
                return Err(unusable("it is being removed: repeat this command afterwards".into()));
            }
        }
        sleep(JOIN_POLL).await;
    }
}

/// Remove a drive from this host
///
/// The answer comes when nothing depends on the drive. Hanging up before that puts it back in use.
#[utoipa::path(post, path = "/v1/drive-removals", operation_id = "remove_drive", request_body = DriveRemoval, responses(
    (status = OK, description = "The id of the drive, which the host no longer uses.", body = String, content_type = "application/json"),
    (status = FORBIDDEN, description = "The caller's certificate is not the admin's.", body = Problem),
    (status = CONFLICT, description = "The host has no such drive, or no other.", body = Problem),
    (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
))]
pub(super) async fn remove(
    State(daemon): State<Arc<Daemon>>,
    headers: HeaderMap,
    body: Bytes,
) -> Answer<Json<String>> {
    let DriveRemoval { drive: name, force } = from_json(&body)?;
    let drives = daemon.report().await?.drives;
    let drive = daemon.drive_named(name.clone()).await?;
    let seen = headers.get(SEEN_DRIVES_HEADER).and_then(|it| it.to_str().ok());
    let is_unseen = seen.is_some_and(|ids| ids.split(',').all(|it| it != drive.to_string()));
    // A drive that has been removed is not listed, and its removal can be repeated.
    if is_unseen && daemon.flash.slots().iter().any(|it| it.id == Some(drive)) {
        return Err(Error::DriveReplaced { host: daemon.host, name }.into());
    }
    if !daemon.flash.can_start_without(drive) {
        return Err(Error::OtherDrivesUnlisted(daemon.host).into());
    }
    let was_working = drives.iter().any(|it| it.id == drive && is_working_member(it));
    // A drive that was only about to join has nothing to leave yet, and is removed once it has joined.
    loop {
        daemon.handle.command(Command::RemoveDrive { drive, force }).await??;
        daemon.flash.closed(drive, was_working).await;
        let is_in_use = daemon.flash.slots().iter().any(|it| it.id == Some(drive) && it.is_open);
        if !is_in_use || daemon.flash.roster().borrow().get(drive).is_some_and(|it| it.is_dismissed)
        {
            return Ok(Json(drive.to_string()));
        }
    }
}

/// Erase a drive that has been removed from this host
///
/// The answer comes when all of it has been overwritten with zeros, apart from one sector that has its id. Hanging up does not stop that.
#[utoipa::path(post, path = "/v1/drive-erasures/{id}", operation_id = "erase_drive", params(("id" = String, Path, description = "The drive.")), responses(
    (status = OK, description = "Null if it is erased, and otherwise why it is not.", body = Option<String>, content_type = "application/json"),
    (status = FORBIDDEN, description = "The caller's certificate is not the admin's.", body = Problem),
    (status = CONFLICT, description = "The host has had no such drive.", body = Problem),
    (status = SERVICE_UNAVAILABLE, description = ASK_AGAIN, body = Problem),
))]
pub(super) async fn erase(
    State(daemon): State<Arc<Daemon>>,
    axum::extract::Path(id): axum::extract::Path<String>,
) -> Answer<Json<Option<String>>> {
    daemon.report().await?;
    Ok(Json(daemon.flash.erase(daemon.drive_named(id).await?).await.err()))
}

/// Says what is wrong with the path of a further drive.
pub(crate) fn check_drive_path(path: &str) -> Result<String, String> {
    let is_fit = path.starts_with('/')
        && path.len() <= MAX_DRIVE_PATH_BYTES
        && !path.contains(char::is_control);
    is_fit.then(|| path.to_owned()).ok_or(format!(
        "give the drive's absolute path on its host, in {MAX_DRIVE_PATH_BYTES} printable bytes at most"
    ))
}

impl Daemon {
    pub(super) fn drives(&self, report: &HostReport) -> Vec<DriveStatus> {
        self.flash.slots().into_iter().map(|slot| DriveStatus::new(slot, &report.drives)).collect()
    }

    async fn report(&self) -> Answer<HostReport> {
        match self.ask(self.handle.command(Command::Report)).await? {
            Some(Ok(Outcome::Report(report))) => Ok(report),
            _ => Err(Problem::unavailable(
                "it has not joined etcd. If that has lost its data, run `tandem recover` first",
            )),
        }
    }

    async fn drive_named(&self, name: String) -> Answer<DriveId> {
        let (flash, host) = (self.flash.clone(), self.host);
        let find = move || flash.named(&name).ok_or(Error::NoSuchDrive { host, name });
        Ok(tokio::task::spawn_blocking(find).await.expect("a panic ends the daemon")?)
    }
}
