//! Whether a daemon can restart without stopping its guests for longer than that takes.

use std::time::Duration;

use futures_util::future::join_all;
use tandem_array::{AdminError, ArrayAdmin, ClientOptions};
use tandem_log::FlashId;
use tandem_protocol::DiskState::{Throttled, WriteBack, WriteThrough};
use tandem_protocol::{Cause, DiskReport};
use tokio::time::timeout;

use super::Daemon;

/// For one answer of etcd or of the array.
const PATIENCE: Duration = Duration::from_secs(10);

impl Daemon {
    /// A guest that is served now gets its disk back from the next run only through etcd and the array.
    /// And there is no next run if that would find `flash` retired.
    pub async fn reason_not_to_restart(&self, flash: FlashId) -> Option<&'static str> {
        if self.fleet.borrow().get(&self.host).is_some_and(|it| it.record.retired.contains(&flash))
        {
            return Some("it was retired, so erase it, and then restart the daemon yourself");
        }
        let Ok(status) = self.status().await else { return Some("the disks' state is not known") };
        let disks = || status.report.disks.iter();
        let served =
            || disks().filter(|it| matches!(it.state, WriteBack | Throttled | WriteThrough));
        served().next()?;
        let answers = matches!(timeout(PATIENCE, self.registry.position()).await, Ok(Ok(_)));
        if !answers || status.etcd_trouble.is_some() {
            return Some("guests would stop until etcd works");
        }
        // One volume that is gone for good must not keep another disk from its data.
        let waiting = disks().filter(|it| it.waiting_for.contains(&self.host));
        let reach = async |disk| timeout(PATIENCE, self.reaches_volume(disk)).await == Ok(true);
        let would_stop = join_all(served().map(reach)).await.contains(&false);
        (would_stop && !join_all(waiting.map(reach)).await.contains(&true))
            .then_some("guests would stop until the array answers")
    }

    /// An idle owner does not know that, so this asks the array.
    async fn reaches_volume(&self, disk: &DiskReport) -> bool {
        if disk.slow.iter().any(|it| it.cause == Cause::ArrayUnreachable) {
            return false;
        }
        let Ok(stored) = self.registry.get(disk.disk).await else { return false };
        let Some(Ok(uri)) = stored.entry.map(|it| it.spec.volume.uri.parse()) else { return true };
        let options =
            ClientOptions { credentials: self.credentials.clone(), ..ClientOptions::default() };
        !matches!(ArrayAdmin::new(options).inspect(&uri).await, Err(AdminError::Unreachable { .. }))
    }
}
