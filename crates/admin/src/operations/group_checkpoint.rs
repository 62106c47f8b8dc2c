//! Checkpoints of several disks at one instant.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::try_join_all;
use tandem_log::HostId;
use tandem_protocol::{Caller, Entry, Refusal};
use tandem_registry::Disk;
use tokio::time::{sleep, timeout};

use super::attachment::ask_the_owner;
use super::{CheckpointTerms, Operator, POLL};
use crate::Error;
use crate::api::{Overrides, Sockets, Verb, new_caller};
use crate::error::Result;

/// After this long without an answer, the group is read again, since it may have failed over.
const GUESTS_DISKS_LIMIT: Duration = Duration::from_secs(8);

impl Operator {
    /// The disks that a checkpoint of a group covers: its own, and any other that its guest has. It fails if
    /// there is none.
    pub async fn names_in_group(&self, group: &str) -> Result<BTreeSet<String>> {
        loop {
            let mut disks = self.group(group).await?;
            let homes = hosts_of(&disks);
            let others = self.with_retries(|| self.registry.other_disks(group)).await?;
            // The guest has another name now, or is gone.
            if disks.is_empty() && others.had_members {
                return Err(Error::NoSuchGroup(group.to_owned()));
            }
            for (name, listed) in others.disks {
                // While the guest is off, the disk can go to another host, or to one guest alone.
                let is_still_its = |it: &Entry| {
                    let hosts = hosts_of(std::slice::from_ref(it));
                    listed.is_kept_in(it)
                        && (it.spec.is_shared || it.spec.group.is_none())
                        && (homes.is_empty() || !hosts.is_disjoint(&homes))
                };
                disks.extend(self.find(&name).await?.map(|it| it.entry).filter(is_still_its));
            }
            if disks.is_empty() {
                return Err(Error::NoSuchGroup(group.to_owned()));
            }
            // No hook hears of a hot-plugged disk.
            let attached = disks.iter().filter_map(|it| Some(it.attachment?.host));
            let mut clients = Vec::new();
            for host in BTreeSet::from_iter(attached) {
                clients.push(self.client(host).await?);
            }
            let asking =
                try_join_all(Vec::from_iter(clients.iter().map(|it| it.disks_of_guest(group))));
            match timeout(GUESTS_DISKS_LIMIT, asking).await {
                Ok(Ok(open)) => {
                    let open = open.into_iter().flatten().flatten();
                    return Ok(disks.into_iter().map(|it| it.spec.name).chain(open).collect());
                }
                Ok(Err(error)) => self.note(error),
                Err(_) => self.note("the guest's host has not said which disks the guest has"),
            }
            sleep(POLL).await;
        }
    }

    /// [`Self::checkpoint`] for several disks, whose images are of one instant. The URIs are in their order.
    pub async fn checkpoint_together(
        &self,
        names: &BTreeSet<String>,
        terms: CheckpointTerms,
    ) -> Result<Vec<String>> {
        let CheckpointTerms { job, to_array, existing, .. } = terms;
        if !self.has_fourth_format().await? {
            let why = "that needs every host on this release: run `tandem upgrade commit` first";
            return Err(Error::NoCommonInstant(why.into()));
        }
        let (instant, uris) = loop {
            let entries = self.entries_of(names).await?;
            let mut unreleased = entries.iter().filter_map(Entry::unreleased_checkpoint);
            unreleased
                .clone()
                .try_for_each(|it| it.check_job(Some(job)))
                .map_err(Error::Unusable)?;
            match unreleased.next() {
                Some(one) if existing => break (one.id.begun_by(), None),
                Some(_) => return Err(Error::Unusable(Refusal::CheckpointExists(job.into()))),
                None => check_one_host(&entries)?,
            }
            let caller = new_caller();
            if let Some(uris) = self.try_together(names, terms, caller).await? {
                break (caller, Some(uris));
            }
            self.note("the disks have yet to be ready at the same moment");
            sleep(POLL).await;
        };
        self.check_instant(names, instant).await?;
        if let Some(uris) = uris.filter(|_| !to_array) {
            return Ok(uris);
        }
        let renewals =
            names.iter().map(|it| self.checkpoint(it, CheckpointTerms { existing: true, ..terms }));
        let uris = try_join_all(Vec::from_iter(renewals)).await?;
        // If one was released meanwhile, its renewal has made another.
        self.check_instant(names, instant).await.map(|()| uris)
    }

    async fn entries_of(&self, names: &BTreeSet<String>) -> Result<Vec<Entry>> {
        try_join_all(Vec::from_iter(names.iter().map(|it| self.entry(it)))).await
    }

    /// Each disk's checkpoint is stored by itself, so a command that was interrupted can have left only some.
    async fn check_instant(&self, names: &BTreeSet<String>, caller: Caller) -> Result<()> {
        match self.entries_of(names).await?.iter().all(|it| has_checkpoint_of(it, caller)) {
            true => Ok(()),
            false => Err(Error::NoCommonInstant(
                "this job has checkpoints that were not made with all the others: repeat the command \
                 with --release, and then make new ones"
                    .into(),
            )),
        }
    }

    /// Makes a checkpoint of every disk, or else releases those that it has made. Returns `None` if another try
    /// may succeed.
    async fn try_together(
        &self,
        names: &BTreeSet<String>,
        terms: CheckpointTerms,
        caller: Caller,
    ) -> Result<Option<Vec<String>>> {
        let how =
            Overrides { caller: Some(caller), together: Some(names.len()), ..terms.overrides() };
        let tries = names.iter().map(|name| self.try_one(name, how));
        let error = match try_join_all(Vec::from_iter(tries)).await {
            Ok(uris) => return Ok(Some(uris)),
            Err(error) => error,
        };
        for name in names {
            self.overtake_late_swaps(name).await?;
            let entry = self.entry(name).await?;
            if has_checkpoint_of(&entry, caller) {
                self.note_own_change(name, |it| it.checkpoint = entry.checkpoint);
                self.release_checkpoint(name, Some(terms.job)).await?;
            }
        }
        // An interrupted run's checkpoint may have been on its way into the entry, where the next try finds it.
        let is_existing = error.code() == <&str>::from(&Refusal::CheckpointExists(String::new()));
        match error {
            Error::Refused { problem, .. } if problem.is_overtaken() => Ok(None),
            _ if is_existing && terms.existing => Ok(None),
            error => Err(error),
        }
    }

    async fn try_one(&self, name: &str, how: Overrides) -> Result<String> {
        // A release whose caller has given up may still be on its way.
        self.overtake_late_swaps(name).await?;
        let entry = self.entry(name).await?;
        self.keep_to(&entry, |it| it.decisions)?;
        let route = async |Disk { entry, .. }: &Disk| match entry.attachment {
            Some(_) => Ok(ask_the_owner(entry)),
            None => Err(Error::NothingToCheckpoint(name.to_owned())),
        };
        let ask = async |host| {
            let as_of = Some(entry.decisions);
            let sockets: Sockets = self.retry(host, name, Verb::Checkpoint, how, as_of).await?;
            self.keep_export(name, host).await.map(|()| sockets.nbd)
        };
        Ok(self.route(name, route, ask).await?.expect("only a host's answer ends it"))
    }
}

/// The hosts that these disks are attached to, or are migrating to.
fn hosts_of(disks: &[Entry]) -> BTreeSet<HostId> {
    let rights = disks.iter().flat_map(|it| it.attachment.iter().chain(&it.migration));
    rights.map(|it| it.host).collect()
}

fn has_checkpoint_of(entry: &Entry, caller: Caller) -> bool {
    entry.unreleased_checkpoint().is_some_and(|it| it.id.begun_by() == caller)
}

/// A guest that is migrating has its disks on two hosts for a moment, which the next try waits out.
fn check_one_host(entries: &[Entry]) -> Result<()> {
    let mut hosts = BTreeSet::new();
    for Entry { attachment, spec, .. } in entries {
        hosts.insert(attachment.ok_or_else(|| Error::NothingToCheckpoint(spec.name.clone()))?.host);
    }
    if hosts.len() > 1 && entries.iter().all(|it| it.migration.is_none()) {
        let why = "they are attached to different hosts: name only the disks of one guest";
        return Err(Error::NoCommonInstant(why.into()));
    }
    Ok(())
}
