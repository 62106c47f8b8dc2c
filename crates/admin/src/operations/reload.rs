//! Having hosts read their config files again.

use futures_util::future::join_all;
use serde::Serialize;
use tandem_log::HostId;
use tokio::time::{Duration, timeout};

use super::Operator;
use crate::error::Result;
use crate::settings::Reload;
use crate::view::HostState;

const PATIENCE: Duration = Duration::from_secs(10);

/// What came of one host's reload.
#[derive(Clone, Debug, Serialize)]
pub struct HostReload {
    /// The host.
    pub name: HostId,
    /// What it changed, and what it could not.
    #[serde(flatten)]
    pub reload: Reload,
    /// Why it did not reload, if it did not.
    pub problem: Option<String>,
}

impl Operator {
    /// Reloads these hosts or, if none is named, all that are meant to be running.
    pub async fn reload(&self, mut hosts: Vec<HostId>) -> Result<Vec<HostReload>> {
        if hosts.is_empty() {
            let all = self.status().await?.hosts.into_iter();
            let off = [HostState::Retired, HostState::Maintenance];
            hosts.extend(all.filter(|it| !off.contains(&it.state)).map(|it| it.name));
        }
        let mut clients = Vec::new();
        for host in hosts {
            clients.push(self.client(host).await?);
        }
        self.note("hosts are reloading");
        let reloads = clients.into_iter().map(async |client| {
            let (reload, problem) = match timeout(PATIENCE, client.reload()).await {
                Ok(Ok(reload)) => (reload, None),
                Ok(Err(error)) => (Reload::default(), Some(error.to_string())),
                Err(_) => (Reload::default(), Some("it does not answer (timed out)".into())),
            };
            HostReload { name: client.host, reload, problem }
        });
        Ok(join_all(reloads).await)
    }
}
