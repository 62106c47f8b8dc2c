//! Making and releasing a checkpoint.

use std::time::Duration;

use tandem_protocol::JobName;
use tandem_registry::Disk;

use super::Operator;
use super::attachment::ask_the_owner;
use super::owner_routing::Step;
use crate::Error;
use crate::api::{Overrides, Sockets, Verb};
use crate::error::Result;

impl Operator {
    /// Fixes the disk as it is now, unless it has a checkpoint already, and returns the NBD URI of
    /// that image. With `to_array`, it returns only when the volume is exactly the image.
    pub async fn checkpoint(
        &self,
        name: &str,
        keep_for: Duration,
        to_array: bool,
        job: Option<JobName>,
    ) -> Result<String> {
        let keep_for_seconds = Some(keep_for.as_secs().max(1));
        let how = Overrides { to_array, keep_for_seconds, job, ..Overrides::default() };
        let route = async |Disk { entry, .. }: &Disk| match entry.attachment {
            Some(_) => Ok(ask_the_owner(entry)),
            None => Err(Error::NothingToCheckpoint(name.to_owned())),
        };
        let ask = async |host| self.retry::<Sockets>(host, name, Verb::Checkpoint, how, None).await;
        Ok(self.route(name, route, ask).await?.expect("only a host's answer ends it").nbd)
    }

    /// Lets the disk's checkpoint go. It fails if that had broken, also when it is repeated.
    pub async fn release_checkpoint(&self, name: &str, job: Option<JobName>) -> Result<()> {
        let route = async |Disk { entry, .. }: &Disk| match entry.outcome_of_release(job) {
            Some(outcome) => outcome.map(|()| Step::Done).map_err(Error::Unusable),
            None => Ok(ask_the_owner(entry)),
        };
        let how = Overrides { job, ..Overrides::default() };
        self.route_to_owner(name, Verb::ReleaseCheckpoint, how, route).await
    }
}
