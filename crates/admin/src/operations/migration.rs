//! Preparing, finishing and aborting a live move.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::try_join_all;
use serde::de::IgnoredAny;
use tandem_log::HostId;
use tandem_protocol::{Attachment, Decisions, Entry};
use tandem_registry::Disk;
use tokio::time::{sleep, timeout};

use super::guests_disks::attached_to;
use super::owner_routing::Step;
use super::{Guests, Operator, POLL};
use crate::Error;
use crate::api::{CallError, HostClient, Overrides, ProblemCode, Sockets, Verb};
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
        if let Some(Attachment { host, .. }) = attachment.filter(|it| it.host != to) {
            match self.guests_at(host, name).await? {
                // Guests keep a disk that is no longer shared, so any disk may have several.
                Guests::Named(names) if names.len() > 1 => {
                    return Err(Error::SeveralGuests { name: spec.name, host, count: names.len() });
                }
                Guests::Unknown if spec.is_shared => {
                    return Err(Error::GuestsUncounted { name: spec.name, host });
                }
                // An intent takes nothing, and an unshared disk follows it only when somebody says that its guest has left.
                Guests::Named(_) | Guests::Unknown => {}
            }
        }
        self.export(name, to, Verb::PrepareMigration, Overrides::default()).await
    }

    /// Moves ownership to the destination, unless it has moved already.
    pub async fn finish_migration(&self, name: &str) -> Result<()> {
        self.advise(FINISH_ADVICE);
        self.finish_migration_in(&self.entry(name).await?).await
    }

    /// Fails unless the source says that it has seen its guests leave. The one at the destination may otherwise
    /// be another, unless the libvirt hook has checked it.
    pub(super) async fn refuse_while_guest_stays(&self, entry: &Entry) -> Result<()> {
        let by_hand = entry.migration.filter(|it| !entry.tickets.awaits_run_under(it.generation));
        let (Some(host), name) = (by_hand.and(attached_to(entry)), &entry.spec.name) else {
            return Ok(());
        };
        let ask = async |client: &HostClient| client.staying_guests_of(name).await;
        let refusal = match self.ask_for_guests(host, ask).await? {
            Guests::Named(names) if names.is_empty() => return Ok(()),
            Guests::Named(_) => Error::GuestStays { name: name.clone(), host },
            Guests::Unknown => Error::SourceSilent { name: name.clone(), host },
        };
        // The disk may have followed its guest meanwhile.
        if attached_to(&self.entry(name).await?) == Some(host) { Err(refusal) } else { Ok(()) }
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
    /// Once this returns, the destination serves no request.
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
        let (mut tried, mut informed) = (BTreeSet::new(), BTreeSet::new());
        while meant.is_some() && entry.migration == meant {
            match self.any_live_host(&entry, &tried).await? {
                Some(host) => {
                    tried.insert(host);
                    self.note(format!("{host} has not answered"));
                    match self.ask_to_abort(host, name, entry.decisions).await? {
                        Ok(()) => drop(informed.insert(host)),
                        Err(CallError::Answered(it)) if it.is_overtaken() => {
                            tried.remove(&host);
                        }
                        Err(error) => self.note(error),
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
            (attachment, _) => {
                self.await_last_forwarded_read(&entry, meant, informed).await?;
                Ok(attachment.map(|right| right.host))
            }
        }
    }

    /// A destination's reads go to the disk's owner, and are answered for as long as neither host has heard from
    /// etcd. So this waits until one of them has read `aborted` or a later entry, or the owner has been replaced.
    /// An entry does not say where an earlier abort's destination was, so without `intent` it may be any host.
    async fn await_last_forwarded_read(
        &self,
        aborted: &Entry,
        intent: Option<Attachment>,
        mut informed: BTreeSet<HostId>,
    ) -> Result<()> {
        let had_intent = aborted.attachment.is_some_and(|it| it.generation < aborted.generation);
        let Some(owner) = aborted.owner.map(|it| it.host).filter(|_| had_intent) else {
            return Ok(());
        };
        let mut fleet = self.with_retries(|| self.registry.fleet()).await?;
        fleet.retain(|_, it| it.live || !it.record.is_retired());
        // An owner that is not the source is a caretaker, and may be the destination too.
        fleet.retain(|host, _| {
            intent.map_or(attached_to(aborted) != Some(*host), |it| it.host == *host)
        });
        let destinations = BTreeSet::from_iter(fleet.into_keys());
        // With a count that is over, a host reads the entry and aborts nothing.
        let (name, as_of) = (&aborted.spec.name, Decisions(aborted.decisions.0.wrapping_sub(1)));
        let tell = async |host| -> Result<_> {
            Ok(match self.ask_to_abort(host, name, as_of).await? {
                Err(CallError::Answered(it)) if it.code == ProblemCode::Unavailable => None,
                Err(CallError::Silent(_)) => None,
                _ => Some(host),
            })
        };
        let sides = [BTreeSet::from([owner]), destinations];
        for side in sides.iter().cycle() {
            if sides.iter().any(|it| it.is_subset(&informed))
                || self.entry(name).await?.owner != aborted.owner
            {
                break;
            }
            self.note(format!(
                "the migration is called off, but neither {owner} nor the destination has heard of that, so the destination may still answer reads"
            ));
            let told = try_join_all(side.difference(&informed).map(|host| tell(*host))).await?;
            if told.contains(&None) {
                sleep(POLL).await;
            }
            informed.extend(told.into_iter().flatten());
        }
        Ok(())
    }

    async fn ask_to_abort(
        &self,
        host: HostId,
        name: &str,
        as_of: Decisions,
    ) -> Result<std::result::Result<(), CallError>> {
        let client = self.client(host).await?;
        let call = client.command(name, Verb::AbortMigration, Overrides::default(), Some(as_of));
        let silent = |_| Err(CallError::Silent(format!("{host} has not answered")));
        Ok(timeout(ABORT_TIMEOUT, call).await.unwrap_or_else(silent).map(|IgnoredAny| ()))
    }
}
