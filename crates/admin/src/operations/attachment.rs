//! Attaching, draining and detaching.

use tandem_log::HostId;
use tandem_protocol::{Entry, Generation};
use tandem_registry::Disk;

use super::Operator;
use super::pursuit::Step;
use crate::Error;
use crate::api::{Overrides, Sockets, Verb};
use crate::error::Result;
use crate::view::claimant;

impl Operator {
    /// Attaches a disk to a host, and returns when it is served there.
    pub async fn attach(&self, name: &str, host: HostId, overrides: Overrides) -> Result<Sockets> {
        self.export(name, host, Verb::Attach, overrides).await
    }

    /// Returns when all that was written before is in place on the array.
    pub async fn drain(&self, name: &str) -> Result<()> {
        let route = async |Disk { entry, .. }: &Disk| {
            Ok(if entry.is_at_rest() { Step::Done } else { ask_the_owner(entry) })
        };
        self.pursue(name, Verb::Drain, route).await
    }

    /// Drains a disk, and ends its attachment.
    pub async fn detach(&self, name: &str) -> Result<()> {
        let route = async |disk: &Disk| match disk.entry.attachment {
            _ if !disk.entry.is_at_rest() => Ok(ask_the_owner(&disk.entry)),
            None => Ok(Step::Done),
            Some(_) => self.detach_closed(disk).await,
        };
        self.pursue(name, Verb::Detach, route).await
    }

    /// A host that was shut down with nothing dirty leaves its disk attached but without an owner
    /// to ask. No epoch is open, so nobody serves it, and ending the attachment takes only a swap.
    async fn detach_closed(&self, disk: &Disk) -> Result<Step> {
        let generation = Generation(disk.entry.generation.0 + 1);
        let detached =
            Entry { attachment: None, migration: None, generation, ..disk.entry.clone() };
        Ok(match self.registry.swap(disk.revision, &detached).await {
            Ok(Ok(_)) => Step::Done,
            _ => Step::Wait,
        })
    }

    /// Asks for something that only `host` can do, and that gives the disk sockets there.
    pub(super) async fn export(
        &self,
        name: &str,
        host: HostId,
        verb: Verb,
        overrides: Overrides,
    ) -> Result<Sockets> {
        let fleet = self.patiently(|| self.registry.fleet());
        let (_, fleet) = tokio::try_join!(self.disk(name), fleet)?;
        if fleet.get(&host).is_some_and(|it| it.record.is_retired())
            && self.trouble_of(host).await.is_some()
        {
            return Err(Error::Retired(host));
        }
        self.insist(host, name, verb, overrides).await
    }
}

fn ask_the_owner(entry: &Entry) -> Step {
    claimant(entry).or(entry.attachment.map(|right| right.host)).map_or(Step::Wait, Step::Ask)
}
