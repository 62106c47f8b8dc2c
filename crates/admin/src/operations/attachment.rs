//! Attaching and draining.

use serde::de::DeserializeOwned;
use tandem_array::AdminError;
use tandem_log::{Epoch, HostId};
use tandem_protocol::recovery::VolumeFacts;
use tandem_protocol::{Decisions, DiskSpec, Entry, Token};
use tandem_registry::Disk;
use tokio::time::{sleep, timeout};

use super::array::ARRAY_LAST_CALL;
use super::owner_routing::Step;
use super::{Operator, POLL};
use crate::Error;
use crate::api::{Overrides, Sockets, Verb};
use crate::error::Result;
use crate::view::claimant;

pub(super) const ATTACH_ADVICE: &str = "The disk may be attached there already, or soon. Start no guest until `tandem disk attach` has succeeded: mend what `tandem status` names, and repeat it";

impl Operator {
    /// Attaches a disk to a host, and returns when it is served there.
    pub async fn attach(&self, name: &str, host: HostId, overrides: Overrides) -> Result<Sockets> {
        self.advise(ATTACH_ADVICE);
        self.export(name, host, Verb::Attach, overrides).await
    }

    /// A disk's entry. No host is asked.
    pub async fn entry(&self, name: &str) -> Result<Entry> {
        Ok(self.disk(name).await?.entry)
    }

    /// Returns when all that was written before is in place on the array.
    pub async fn drain(&self, name: &str) -> Result<()> {
        self.advise("What was started goes on. Look at `tandem status`, and repeat the command with a longer --timeout. A repeated drain must also destage all that was written meanwhile");
        let route = async |disk: &Disk| {
            let entry = &disk.entry;
            if !entry.is_at_rest() {
                return Ok(ask_the_owner(entry));
            }
            let Some(facts) = self.confirm_at_rest(disk).await? else { return Ok(Step::Wait) };
            check_is_whole(&facts, entry).map(|()| Step::Done)
        };
        self.route_to_owner(name, Verb::Drain, Overrides::default(), route).await
    }

    /// Has the volume bear out an entry which says that its disk is at rest. A restored etcd may say
    /// so while every host that knows better is away, but no epoch opens without raising the fence.
    /// The test holds for an open entry too. Returns `None` if the entry has changed meanwhile.
    pub(super) async fn confirm_at_rest(&self, disk: &Disk) -> Result<Option<VolumeFacts>> {
        let (array, Entry { spec, epoch, log, .. }) = (self.array(), &disk.entry);
        self.note("the array has not answered");
        let facts = self.ask_array(|| array.read_facts_at_rest(spec)).await?;
        let on_volume = facts.superblock.entry(spec);
        if facts.fence.epoch <= *epoch
            && on_volume.is_none_or(|it| log.descends_from(it.log))
            && !self.only_looks_unused(&facts, &disk.entry).await?
        {
            return Ok(Some(facts));
        }
        match self.find(&spec.name).await? {
            Some(now) if now == *disk => Err(Error::EntryBehind(spec.name.clone())),
            _ => Ok(None),
        }
    }

    /// A LUN that has forgotten its reservation looks unused to an entry from before its disk was opened
    /// and grew. The superblock is then further on. If there is too much to search, the ledgers are asked.
    async fn only_looks_unused(&self, facts: &VolumeFacts, entry: &Entry) -> Result<bool> {
        if facts.fence != Token::default() || entry.log.opened > Epoch(0) {
            return Ok(false);
        }
        let array = self.array();
        match timeout(ARRAY_LAST_CALL, array.has_moved_journal(&entry.spec)).await {
            Ok(Ok(has_moved)) => Ok(has_moved),
            _ => self.confirm_by_ledgers().await.map(|()| false),
        }
    }

    pub(super) async fn is_live(&self, host: HostId) -> Result<bool> {
        Ok(self
            .with_retries(|| self.registry.member(host))
            .await?
            .is_some_and(|member| member.live))
    }

    /// Asks for something that only `host` can do, and that gives the disk sockets there.
    pub(super) async fn export(
        &self,
        name: &str,
        host: HostId,
        verb: Verb,
        overrides: Overrides,
    ) -> Result<Sockets> {
        let export = async {
            // A fail-over must not wait for answers that it does not need.
            if overrides.force {
                return self.force_once(host, name, verb, overrides).await;
            }
            let found = self.entry_as_seen(&self.entry(name).await?);
            self.unlist_departed_guests(name, host).await?;
            // In every other case the host finds its work done, or refuses and says where the disk is.
            let is_superseded = |now: &Entry| {
                let would_give_a_right = match (verb, now.attachment) {
                    (Verb::PrepareMigration, Some(it)) => {
                        it.host != host && now.migration.is_none()
                    }
                    (Verb::PrepareMigration, None) => false,
                    (_, attachment) => attachment.is_none(),
                };
                let was_here =
                    found.attachment.iter().chain(&found.migration).any(|it| it.host == host);
                // Accepting a restore ends the attachment itself, and then needs another.
                would_give_a_right
                    && !overrides.accept_restore
                    && (was_here || now.generation != found.generation)
            };
            self.insist_unless(is_superseded, host, name, verb, overrides).await
        };
        tokio::select! {
            answer = export => answer,
            error = self.until_not_worth_waiting_for(host, verb) => Err(error),
        }
    }

    /// Like [`Self::insist`], but once the force has taken effect it asks without one. A daemon that has
    /// restarted would take a second force for a new one, and end the attachment that the first has made.
    async fn force_once(
        &self,
        host: HostId,
        name: &str,
        verb: Verb,
        overrides: Overrides,
    ) -> Result<Sockets> {
        let rights = |entry: &Entry| (entry.attachment, entry.migration);
        let mut entry = self.entry(name).await?;
        let found = self.entry_as_seen(&entry);
        loop {
            let is_here = entry.attachment.is_some_and(|right| right.host == host);
            let has_taken_effect =
                is_here && entry.migration.is_none() && rights(&entry) != rights(&found);
            let has_given_up_log = overrides.accept_restore && entry.attachment.is_none();
            if !has_taken_effect && !has_given_up_log && has_changed_hands(&found, &entry) {
                return Err(Error::Superseded(name.to_owned()));
            }
            let how = Overrides { force: !has_taken_effect, ..overrides };
            match self.retry(host, name, verb, how, Some(entry.decisions)).await {
                Err(Error::Refused { problem, .. }) if problem.is_overtaken() => {}
                answer => return answer,
            }
            entry = self.entry(name).await?;
        }
    }

    /// Like [`Self::insist`], but fails once `is_superseded`.
    pub(super) async fn insist_unless<T: DeserializeOwned>(
        &self,
        is_superseded: impl Fn(&Entry) -> bool,
        host: HostId,
        name: &str,
        verb: Verb,
        overrides: Overrides,
    ) -> Result<T> {
        let check = |now: &Entry| match is_superseded(now) {
            true => Err(Error::Superseded(name.to_owned())),
            false => Ok(()),
        };
        self.insist(check, host, name, verb, overrides).await
    }

    /// Asks for something that only a caller who is still there gets. `check` is given the very entry whose count
    /// of decisions is sent, so the host acts on no other.
    pub(super) async fn insist<T: DeserializeOwned>(
        &self,
        check: impl Fn(&Entry) -> Result<()>,
        host: HostId,
        name: &str,
        verb: Verb,
        overrides: Overrides,
    ) -> Result<T> {
        loop {
            let entry = self.entry(name).await?;
            check(&entry)?;
            match self.retry(host, name, verb, overrides, Some(entry.decisions)).await {
                Err(Error::Refused { problem, .. }) if problem.is_overtaken() => {}
                answer => return answer,
            }
        }
    }

    /// Asks with the entry's present count of decisions, and again whenever another command overtakes it.
    pub(super) async fn until_not_overtaken<T>(
        &self,
        name: &str,
        ask: impl AsyncFn(Decisions) -> Result<T>,
    ) -> Result<T> {
        loop {
            let answer = ask(self.disk(name).await?.entry.decisions).await;
            // Another command has come while this one still runs, so either may be the last.
            if !matches!(&answer, Err(Error::Refused { problem, .. }) if problem.is_overtaken()) {
                return answer;
            }
        }
    }

    /// Returns only if `host` is retired, or is down and is a migration's destination: the guest
    /// runs meanwhile, and any other host would do. A prompt answer from it spares the check.
    async fn until_not_worth_waiting_for(&self, host: HostId, verb: Verb) -> Error {
        loop {
            sleep(10 * POLL).await;
            let Ok(Some(member)) = self.registry.member(host).await else { continue };
            if member.record.is_retired() && self.problem_at(host).await.is_some() {
                return Error::Retired(host);
            }
            if !member.live
                && matches!(verb, Verb::PrepareMigration)
                && let Err(silence) = self.ask(host, sleep(self.time_limit.get())).await
            {
                return Error::DestinationDown { host, why: silence.to_string() };
            }
        }
    }
}

/// Whether the disk has had an attachment that was neither the attachment nor the intent in `found`.
pub(super) fn has_changed_hands(found: &Entry, now: &Entry) -> bool {
    now.attachment.map_or(now.generation, |right| right.generation) > found.generation
}

/// Refuses a volume that has gone back in time, or an image that has lost its end. A disk at rest has no owner to
/// notice either.
pub(super) fn check_is_whole(facts: &VolumeFacts, entry: &Entry) -> Result<()> {
    facts.superblock.check_stamp(entry, entry.stamp).map_err(Error::Unusable)?;
    if facts.keeps_journal_apart && facts.size_bytes < entry.spec.journal_end() {
        let DiskSpec { name, size_bytes, .. } = &entry.spec;
        return Err(Error::Volume(AdminError::Refused(format!(
            "its image has been rolled back or made smaller than its disk, whose end is lost: restore it, or run \
             `tandem disk resize {name} --size {size_bytes}` to go on with zeros there"
        ))));
    }
    Ok(())
}

/// Whether a volume that has been fenced shows no fence, and so bears nothing out. A LUN that has forgotten
/// its reservation looks like that to an entry from before a resize, whose journal is now the guest's.
pub(super) fn has_lost_its_fence(facts: &VolumeFacts, entry: &Entry) -> bool {
    facts.fence == Token::default() && entry.log.opened > Epoch(0) && !facts.keeps_journal_apart
}

pub(super) fn ask_the_owner(entry: &Entry) -> Step {
    claimant(entry).or(entry.attachment.map(|right| right.host)).map_or(Step::Wait, Step::Ask)
}
