//! Preparing, finishing and aborting a live move.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::de::IgnoredAny;
use tandem_log::HostId;
use tandem_protocol::{Attachment, Entry};
use tandem_registry::Disk;
use tokio::time::{sleep, timeout};

use super::owner_routing::Step;
use super::{Operator, POLL};
use crate::Error;
use crate::api::{CallError, Overrides, Sockets, Verb};
use crate::error::Result;

/// An abort is one compare-and-swap. A host that takes longer is passed over, and asked again last.
const ABORT_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) const PREPARE_ADVICE: &str = "The guest can stay where it is, but the migration may be on record. Repeat the command, or call it off with `tandem disk migrate --abort`";
pub(super) const FINISH_ADVICE: &str = "The disk may have moved, or may yet. Mend what `tandem status` names, and repeat `tandem disk migrate --finish`";
pub(super) const ABORT_ADVICE: &str = "A guest at the destination may still take the disk. Stop that QEMU, and repeat `tandem disk migrate --abort`";

impl Operator {
    /// Records the intent to move a disk, and returns when `to` is ready for it.
    pub async fn prepare_migration(&self, name: &str, to: HostId) -> Result<Sockets> {
        self.advise(PREPARE_ADVICE);
        self.note_earlier_arrivals(name, to).await?;
        let Entry { spec, attachment, .. } = self.entry(name).await?;
        if let Some(Attachment { host, .. }) =
            attachment.filter(|it| spec.is_shared && it.host != to)
            && let count @ 2.. = self.guests_at(host, name).await.len()
        {
            return Err(Error::SeveralGuests { name: spec.name, host, count });
        }
        self.export(name, to, Verb::PrepareMigration, Overrides::default()).await
    }

    /// Moves ownership to the destination, unless it has moved already.
    pub async fn finish_migration(&self, name: &str) -> Result<()> {
        self.advise(FINISH_ADVICE);
        self.finish_migration_in(&self.entry(name).await?).await
    }

    /// Finishes the migration that `found` shows, and no later one.
    pub(super) async fn finish_migration_in(&self, found: &Entry) -> Result<()> {
        let name = &found.spec.name;
        let is_later = |now: &Entry| now.migration.is_some() && now.migration != found.migration;
        self.overtake_late_swaps(name).await?;
        let route = async |Disk { entry, .. }: &Disk| match (entry.migration, entry.attachment) {
            _ if is_later(entry) => Err(Error::Superseded(name.to_owned())),
            (Some(destination), _) => Ok(Step::Ask(destination.host)),
            // The caller may go on to quit the source's guest, so no intent is not enough.
            (None, Some(right)) if entry.has_arrived() => {
                let settled = entry.owner.is_some_and(|owner| owner.epoch == entry.epoch);
                Ok(if settled || entry.is_at_rest() { Step::Done } else { Step::Ask(right.host) })
            }
            _ => Err(Error::NotMigrating(name.to_owned())),
        };
        let (verb, how) = (Verb::FinishMigration, Overrides::default());
        let ask =
            async |host| self.insist_unless::<IgnoredAny>(is_later, host, name, verb, how).await;
        self.route(name, route, ask).await.map(drop)
    }

    /// Forgets the intent, if there is one. Returns the host that the disk is attached to.
    ///
    /// The destination is asked if it is up, so that it answers with errors once this returns.
    pub async fn abort_migration(&self, name: &str) -> Result<Option<HostId>> {
        self.advise(ABORT_ADVICE);
        self.abort_intent(name, self.entry(name).await?.migration).await
    }

    /// Forgets the intent `meant`, and no other.
    pub async fn abort_intent(
        &self,
        name: &str,
        meant: Option<Attachment>,
    ) -> Result<Option<HostId>> {
        self.overtake_late_swaps(name).await?;
        let mut entry = self.disk(name).await?.entry;
        let mut tried = BTreeSet::new();
        while meant.is_some() && entry.migration == meant {
            match self.any_live_host(&entry, &tried).await? {
                Some(host) => {
                    tried.insert(host);
                    self.note(format!("{host} has not answered"));
                    let client = self.client(host).await?;
                    let (verb, overrides) = (Verb::AbortMigration, Overrides::default());
                    let call =
                        client.command::<IgnoredAny>(name, verb, overrides, Some(entry.decisions));
                    if let Ok(Err(error)) = timeout(ABORT_TIMEOUT, call).await {
                        if matches!(&error, CallError::Answered(it) if it.is_overtaken()) {
                            tried.remove(&host);
                        }
                        self.note(error);
                    }
                }
                None => {
                    tried.clear();
                    sleep(POLL).await;
                }
            }
            entry = self.disk(name).await?.entry;
        }
        match (entry.attachment, meant) {
            (Some(right), Some(intent)) if right.host == intent.host => {
                Err(Error::AlreadyMoved(intent.host))
            }
            (attachment, _) => Ok(attachment.map(|right| right.host)),
        }
    }
}
