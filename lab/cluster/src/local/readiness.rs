//! The wait between a host opening its ports and the cluster knowing of it.

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use tandem_admin::api::{DriveState, DriveStatus};

use super::dir::ClusterDir;
use super::launch::Launched;
use super::{Deadline, Service};
use crate::binaries;
use crate::harness::run_tool;

/// A firewall may keep a host from etcd for as long as it likes, so `start` waits only this long.
const REJOIN_LIMIT: Duration = Duration::from_secs(3);

#[derive(Deserialize)]
struct Status {
    hosts: Vec<HostStatus>,
}

#[derive(Deserialize)]
struct HostStatus {
    name: String,
    up: Option<bool>,
    detail: Option<String>,
    drives: Option<Vec<DriveStatus>>,
}

/// Waits until `status` works, and shows every host that was just started as up.
pub(super) fn wait_for_cluster(
    dir: &ClusterDir,
    launched: &[Launched],
    deadline: Deadline,
) -> Result<()> {
    let all_alive = || launched.iter().try_for_each(Launched::check_alive);
    let mut seen = Ok(());
    deadline.wait(|| {
        seen = check_status(dir, launched);
        seen.is_ok() || all_alive().is_err()
    });
    all_alive()?;
    seen.with_context(|| format!("the cluster is not ready in time; see {dir}/logs"))
}

/// Gives a restarted process a moment to show in `status`, unless etcd is not there to show it.
pub(super) fn wait_for_rejoin(
    dir: &ClusterDir,
    launched: &Launched,
    deadline: Deadline,
) -> Result<()> {
    let etcd = dir.roster()?.processes.remove(&Service::Etcd.to_string());
    let etcd_runs = etcd.is_some_and(|it| it.is_alive() && !it.identity().is_paused());
    if etcd_runs && launched.service != Service::Array {
        let just_this = std::slice::from_ref(launched);
        let _ = wait_for_cluster(dir, just_this, deadline.within(REJOIN_LIMIT));
    }
    launched.check_alive()
}

/// A daemon runs on without flash that it cannot format, which would spoil a measurement unseen.
pub(super) fn check_flash(dir: &ClusterDir) -> Result<()> {
    for detail in read_status(dir)?.hosts.into_iter().filter_map(|host| host.detail) {
        let is_unmade =
            detail.contains("could not be opened") || detail.contains("cannot allocate");
        ensure!(!is_unmade, "{detail}; see {dir}/logs");
    }
    Ok(())
}

fn read_status(dir: &ClusterDir) -> Result<Status> {
    let mut command = Command::new(binaries::tandem()?);
    command.args(["status", "--json", "--timeout", "3s", "--config"]).arg(dir.config());
    Ok(serde_json::from_str(&run_tool(&mut command)?)?)
}

fn check_status(dir: &ClusterDir, launched: &[Launched]) -> Result<()> {
    let status = read_status(dir)?;
    for service in launched.iter().map(|it| it.service).filter(|it| matches!(it, Service::Host(_)))
    {
        let name = service.to_string();
        let host = status.hosts.iter().find(|host| host.name == name && host.up == Some(true));
        let mut drives =
            host.with_context(|| format!("{name} has not joined"))?.drives.iter().flatten();
        ensure!(drives.all(|it| it.state != DriveState::Starting), "{name} is formatting a drive");
    }
    Ok(())
}
