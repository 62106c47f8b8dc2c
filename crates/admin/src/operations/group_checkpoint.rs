//! Checkpoints of several disks at one instant.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::try_join_all;
use tandem_log::HostId;
use tandem_protocol::{Caller, Entry, Refusal};
use tandem_registry::Disk;
use tokio::time::{sleep, timeout};

use super::attachment::ask_the_owner;
use super::guests_disks::attached_to;
use super::{CheckpointTerms, Guests, Operator, POLL, group_of_qemu, may_have_proxy};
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
            let members = self.group(group).await?;
            let mut others = self.with_retries(|| self.registry.disks_outside(group)).await?;
            let is_all = |it: &Entry| it.use_by(group).is_some_and(|it| it.has_only_shared);
            if members.is_empty() && !others.iter().any(is_all) {
                // The guest may have another name now, or be gone.
                return Err(Error::NoSuchGroup(group.to_owned()));
            }
            let homes = hosts_of(if members.is_empty() { &others } else { &members });
            others.extend(self.unaccounted_disks(group, &homes, &members).await?);
            check_one_guest(group, &members)?;
            match timeout(
                GUESTS_DISKS_LIMIT,
                self.names_with_guest(group, &homes, &members, &others),
            )
            .await
            {
                Ok(Ok(Some(names))) => return Ok(names),
                Ok(Ok(None)) => {}
                Ok(Err(error)) => return Err(error),
                Err(_) => self.note("the guest's host has not said which disks the guest has"),
            }
            sleep(POLL).await;
        }
    }

    /// The shared disks at `homes` that do not name a group's guest, and that it may have all the same.
    async fn unaccounted_disks(
        &self,
        group: &str,
        homes: &BTreeSet<HostId>,
        members: &[Entry],
    ) -> Result<Vec<Entry>> {
        // The hook of release 0.6.0 gives a ticket, but names no guest.
        let is_of_old_hook = members.iter().any(Entry::needs_ticket)
            && members.iter().all(|it| it.last_guest.is_default());
        let mut disks = if is_of_old_hook {
            let hosts = Vec::from_iter(homes.iter().copied());
            let all = self.believe(|| self.registry.scan(&hosts)).await?;
            all.into_iter().map(|it| it.entry).filter(|it| it.spec.is_shared).collect()
        } else {
            self.with_retries(|| self.registry.crowded_disks()).await?
        };
        disks.retain(|it| it.use_by(group).is_none() && it.spec.group.as_deref() != Some(group));
        disks.retain(|it| attached_to(it).is_some_and(|host| homes.contains(&host)));
        Ok(disks)
    }

    /// A guest that runs has the disks that it has open. One that does not has those of `others` that no other guest
    /// has opened. Returns `None` if a host cannot tell yet.
    async fn names_with_guest(
        &self,
        group: &str,
        homes: &BTreeSet<HostId>,
        members: &[Entry],
        others: &[Entry],
    ) -> Result<Option<BTreeSet<String>>> {
        // If no member is attached, the checkpoint says so.
        let is_at_home =
            |it: &Entry| homes.is_empty() || !hosts_of(std::slice::from_ref(it)).is_disjoint(homes);
        let near = members.iter().chain(others.iter().filter(|it| is_at_home(it)));
        let mut names = BTreeSet::new();
        for host in BTreeSet::from_iter(near.filter_map(attached_to)) {
            match self.client(host).await?.disks_of_guest(group).await {
                Ok(open) => names.extend(open.into_iter().flatten()),
                Err(error) => {
                    self.note(error);
                    return Ok(None);
                }
            }
        }
        let own = if members.is_empty() { others } else { members };
        let is_running = own.iter().any(|it| names.contains(&it.spec.name));
        for entry @ Entry { spec, .. } in others {
            let host = attached_to(entry).expect("only attached disks count");
            if names.contains(&spec.name) || is_running && !(spec.is_shared && is_at_home(entry)) {
                continue;
            }
            let clients = match self.guests_at(host, &spec.name).await? {
                Guests::Named(clients) => clients,
                Guests::Unknown => Vec::new(),
            };
            let users = Vec::from_iter(clients.iter().filter_map(|it| group_of_qemu(it)));
            let is_open = users.iter().any(|it| it == group);
            let is_unplugged = is_running && !may_have_proxy(group, entry);
            if !is_open && (is_unplugged || !users.is_empty() && !spec.is_shared) {
                continue;
            }
            let name = &spec.name;
            let why = if !is_at_home(entry) {
                format!(
                    "the guest last had {name}, which is on {host}, apart from its other disks: bring them to one host"
                )
            } else if !is_open && !entry.is_surely_of(group) {
                format!(
                    "it is not known whether {name} is the guest's: start the guest once, or, if it is, run `tandem disk set {name} --group {group}`"
                )
            } else {
                names.insert(name.clone());
                continue;
            };
            return Err(Error::NoCommonInstant(format!(
                "{why}. If the guest is done with that disk, detach it, or name the disks in place of the group"
            )));
        }
        Ok(Some(members.iter().map(|it| it.spec.name.clone()).chain(names).collect()))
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

/// A disk stays in its group when it is passed on. A group that has no guest's name shows nothing.
fn check_one_guest(group: &str, members: &[Entry]) -> Result<()> {
    let own = members.iter().filter(|it| !it.spec.is_shared);
    let mut guests = own.filter_map(|it| Some((&it.spec.name, it.last_guest()?)));
    let is_named = guests.clone().any(|(_, guest)| guest == group);
    guests.find(|(_, guest)| is_named && *guest != group).map_or(Ok(()), |(name, guest)| {
        Err(Error::NoCommonInstant(format!(
            "{name} is in the group {group}, but {guest} was the last guest to open it: say whose it is with `tandem disk set {name} --group GUEST`"
        )))
    })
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
