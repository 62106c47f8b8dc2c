//! Keeping new guests off a host that `host evacuate` may have said can be switched off.
//!
//! A force is never refused for this, since it may be the only way to fail a guest over.

use tandem_protocol::Entry;

use super::routes::Answer;
use super::{Daemon, Problem};
use crate::Error;

impl Daemon {
    /// Fails if this host is out of service, unless the disk was here already in `entry`.
    pub(super) async fn check_takes_new_disk(&self, entry: &Entry) -> Answer<()> {
        let is_here =
            entry.attachment.iter().chain(&entry.migration).any(|it| it.host == self.host);
        let may_be_evacuating =
            self.fleet.borrow().get(&self.host).is_none_or(|it| it.record.evacuating);
        if is_here || !may_be_evacuating {
            return Ok(());
        }
        // This host may not have heard yet of a `host resume` that has returned.
        let (registry, host) = (self.registry.clone(), self.host);
        let member = self.registry_thread.spawn(async move { registry.member(host).await }).await;
        let member = member.map_err(Problem::unavailable)?.map_err(Problem::unavailable)?;
        if member.is_none_or(|it| !it.record.evacuating) {
            return Ok(());
        }
        let why = "it is out of service until `tandem host resume`";
        Err(Error::UnfitHost { host: self.host, why }.into())
    }
}
