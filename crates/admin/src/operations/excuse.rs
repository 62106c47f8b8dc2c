//! Letting disks go on without a host that has stayed off after a power cut.

use futures_util::future::join_all;
use tandem_log::HostId;
use tandem_protocol::DiskState;
use tokio::time::{sleep, timeout};

use super::{Operator, POLL, TIMEOUT};
use crate::error::Result;
use crate::view::State;

impl Operator {
    /// Tells the takeovers that wait for `host` that no other host has old flash. Returns when none waits for it.
    pub async fn excuse(&self, host: HostId) -> Result<()> {
        self.require_commit("`host excuse`").await?;
        self.client(host).await?;
        self.advise("Those disks lack more than one host, so the others may not have all of their writes. `tandem disk show` names the hosts to start");
        loop {
            let mut disks = self.status().await?.disks;
            disks.retain(|it| {
                it.state == State::Reported(DiskState::Waiting) && it.waiting_for.contains(&host)
            });
            let Some(first) = disks.first() else { return Ok(()) };
            self.note(format!(
                "disks that wait for {host}: {}, such as {}",
                disks.len(),
                first.name
            ));
            let mut calls = Vec::new();
            for (other, member) in self.with_retries(|| self.registry.fleet()).await? {
                if member.live {
                    let client = self.client(other).await?;
                    calls.push(timeout(TIMEOUT, async move { client.excuse(host).await }));
                }
            }
            join_all(calls).await;
            sleep(POLL).await;
        }
    }
}
