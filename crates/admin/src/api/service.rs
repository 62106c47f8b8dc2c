//! Keeping new guests off a host that `host evacuate` may have said can be switched off.
//!
//! A force is never refused for this, since it may be the only way to fail a guest over.

use std::sync::Arc;

use tandem_log::HostId;
use tandem_protocol::Entry;

use super::routes::Answer;
use super::{Daemon, Problem};
use crate::Error;

impl Daemon {
    /// The hosts that it knows to be evacuating. It leaves itself out while a disk that it has admitted is on its way,
    /// so that the evacuation waits, and then finds that disk.
    pub(super) fn known_evacuations(&self) -> Vec<HostId> {
        let fleet = self.fleet.borrow();
        let hosts = fleet.iter().filter(|(_, it)| it.record.evacuating).map(|(host, _)| *host);
        hosts.filter(|it| *it != self.host || Arc::strong_count(&self.arrivals) == 1).collect()
    }

    /// Fails if this host is out of service, unless the disk is here already in `entry`. Keep the result until the entry has changed.
    pub(super) async fn admit(&self, entry: &Entry) -> Answer<Option<Arc<()>>> {
        let is_here =
            entry.attachment.iter().chain(&entry.migration).any(|it| it.host == self.host);
        let arrival = (!is_here).then(|| self.arrivals.clone());
        let may_be_evacuating =
            self.fleet.borrow().get(&self.host).is_none_or(|it| it.record.evacuating);
        if is_here || !may_be_evacuating {
            return Ok(arrival);
        }
        // This host may not have heard yet of a `host resume` that has returned.
        let (registry, host) = (self.registry.clone(), self.host);
        let member = self.registry_thread.spawn(async move { registry.member(host).await }).await;
        let member = member.map_err(Problem::unavailable)?.map_err(Problem::unavailable)?;
        if member.is_none_or(|it| !it.record.evacuating) {
            return Ok(arrival);
        }
        let why = "it is out of service until `tandem host resume`";
        Err(Error::UnfitHost { host: self.host, why }.into())
    }
}
