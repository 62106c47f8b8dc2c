//! The state that the caller of an operation saw.
//!
//! A request that a stalled host finds late has the same bytes as a new one, unless it names that state. Whatever
//! its caller has had done since then has changed the version, so the late copy fails.
//!
//! A version covers all that a command can act on, and never recurs. What an operation has compared is then the
//! condition of its change: a name's [`Vacancy`] of an insertion, a [`HostVersion`] of each write of the host's
//! record, and an entry's count of decisions of each step at a host.

use std::collections::BTreeMap;

use tandem_log::HostId;
use tandem_protocol::Entry;
use tandem_registry::{Disk, HostRecord, HostVersion, Vacancy};

use super::Operator;
use crate::Error;
use crate::api::digest_of_uri;
use crate::error::Result;

/// Stands between the versions of several disks.
const SEPARATOR: &str = ".";
/// Stands between a disk's own version and its group's.
const GROUP_SEPARATOR: &str = "-";

/// What a command is about.
#[derive(Clone, Debug)]
pub enum Subject {
    /// The disks of these names, with their groups.
    Disks(Vec<String>),
    /// A host, with its drives.
    Host(HostId),
}

/// What has a version of its own.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Disk(String),
    /// Only a command that moves a guest's disks together reads it.
    GroupOf(String),
    Host(HostId),
}

/// What the caller of the present operation saw.
#[derive(Default)]
pub(super) struct Seen {
    pub is_stated: bool,
    /// The versions that each read must still find.
    versions: BTreeMap<Part, String>,
}

/// It leaves out whatever destage and takeovers change, so it moves only with a command or a migration.
fn version_of_entries<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> String {
    let counts = Vec::from_iter(entries.into_iter().map(|it| {
        let id = it.spec.id.to_string();
        (id, it.decisions, it.generation, it.settings_version, it.last_resize, it.last_set)
    }));
    digest_of_uri(&serde_json::json!(counts).to_string())[..32].into()
}

fn version_of_name(found: &std::result::Result<Disk, Vacancy>) -> String {
    match found {
        Ok(disk) => version_of_entries([&disk.entry]),
        Err(Vacancy(since)) => format!("none{}", since.0),
    }
}

impl Operator {
    /// The present version of `subject`, which a request of the admin API names.
    pub async fn version_of(&self, subject: &Subject) -> Result<String> {
        let names = match subject {
            Subject::Disks(names) => names,
            Subject::Host(host) => return Ok(self.host_as_seen(*host).await?.1.to_string()),
        };
        let mut versions = Vec::new();
        for name in names {
            let found = self.with_retries(|| self.registry.look_up(name)).await?;
            let mut version = version_of_name(&found);
            if let Some(group) = found.ok().and_then(|it| it.entry.spec.group) {
                let members = self.with_retries(|| self.registry.group(&group)).await?;
                version += GROUP_SEPARATOR;
                version += &version_of_entries(members.iter().map(|it| &it.entry));
            }
            versions.push(version);
        }
        Ok(versions.join(SEPARATOR))
    }

    /// Holds the present operation to the `version` of `subject` that its caller saw.
    pub(crate) async fn hold_to(&self, subject: &Subject, version: Option<&str>) -> Result<()> {
        let Some(version) = version else {
            return if self.has_fourth_format().await? {
                Err(Error::VersionNeeded)
            } else {
                Ok(())
            };
        };
        let mut versions = BTreeMap::new();
        match subject {
            Subject::Disks(names) => {
                // A disk for which the caller gives no version gets one that matches nothing.
                let given = version.split(SEPARATOR).chain(std::iter::repeat(""));
                for (name, version) in names.iter().zip(given) {
                    let (own, group) = version.split_once(GROUP_SEPARATOR).unwrap_or((version, ""));
                    versions.insert(Part::Disk(name.clone()), own.into());
                    versions.insert(Part::GroupOf(name.clone()), group.into());
                }
            }
            Subject::Host(host) => drop(versions.insert(Part::Host(*host), version.into())),
        }
        self.seen.replace(Seen { is_stated: true, versions });
        match subject {
            Subject::Disks(_) => Ok(()),
            Subject::Host(host) => self.host_as_seen(*host).await.map(drop),
        }
    }

    fn has_changed(&self, part: &Part, now: impl FnOnce() -> String) -> bool {
        self.seen.borrow().versions.get(part).is_some_and(|it| *it != now())
    }

    /// Ends the comparisons of `part`, which the operation goes on to change.
    fn forget(&self, part: &Part) {
        self.seen.borrow_mut().versions.remove(part);
    }

    /// Reads the disk of a name. It fails if the caller saw something else, until the operation has found a disk
    /// there or [made one](Self::note_insertion).
    pub(super) async fn name_as_seen(
        &self,
        name: &str,
    ) -> Result<std::result::Result<Disk, Vacancy>> {
        let found = self.believe(|| self.registry.look_up(name)).await?;
        let part = Part::Disk(name.into());
        if self.has_changed(&part, || version_of_name(&found)) {
            return Err(Error::Changed(name.into()));
        }
        if found.as_ref().is_ok_and(|it| self.is_meant(&it.entry)) {
            self.forget(&part);
        }
        Ok(found)
    }

    /// Like [`Self::name_as_seen`], but cheaper where there is nothing to compare.
    pub(super) async fn read_disk(&self, name: &str) -> Result<Option<Disk>> {
        let is_compared = self.seen.borrow().versions.contains_key(&Part::Disk(name.into()));
        match is_compared {
            true => Ok(self.name_as_seen(name).await?.ok()),
            false => self.believe(|| self.registry.find(name)).await,
        }
    }

    /// Makes the operation mean the disk that it has made.
    pub(super) fn note_insertion(&self, entry: &Entry) {
        self.forget(&Part::Disk(entry.spec.name.clone()));
        self.meant.borrow_mut().insert(entry.spec.name.clone(), entry.clone());
    }

    /// Fails if this is the operation's first read of the group of the disk `name`, and its caller saw something else.
    pub(super) fn require_group_as_seen(&self, name: &str, members: &[Entry]) -> Result<()> {
        let part = Part::GroupOf(name.into());
        if self.has_changed(&part, || version_of_entries(members)) {
            return Err(Error::Changed(format!("the group of {name}")));
        }
        self.forget(&part);
        Ok(())
    }

    /// The entry from which a step decides whether its disk has changed hands. If the request named a version, that
    /// is the entry that was compared, since the operation may have stalled before it read the one from `now`.
    pub(super) fn entry_as_seen(&self, now: &Entry) -> Entry {
        let meant = self.meant.borrow();
        meant.get(&now.spec.name).filter(|_| self.seen.borrow().is_stated).unwrap_or(now).clone()
    }

    /// The version that a step about `host` must carry, if the caller has named one.
    pub(super) fn seen_host_version(&self, host: HostId) -> Option<String> {
        self.seen.borrow().versions.get(&Part::Host(host)).cloned()
    }

    /// Reads a host's record. It fails if another command has come since the caller looked, or the host has joined again.
    pub(super) async fn host_as_seen(
        &self,
        host: HostId,
    ) -> Result<(Option<HostRecord>, HostVersion)> {
        let (record, version) = self.with_retries(|| self.registry.host_record(host)).await?;
        if self.has_changed(&Part::Host(host), || version.to_string()) {
            self.yield_to_rival(host)?;
        }
        Ok((record, version))
    }

    /// Tries once to change a host's record, and returns the new one if that is known to have happened. It writes
    /// even what does not change, so that no earlier request for the host can take effect afterwards.
    pub(super) async fn try_to_amend(
        &self,
        host: HostId,
        change: impl FnOnce(&mut HostRecord),
    ) -> Result<Option<HostRecord>> {
        let (record, version) = self.host_as_seen(host).await?;
        let mut record = record.ok_or(Error::NoSuchHost(host))?;
        change(&mut record);
        let swap = self.with_retries(|| self.registry.swap_host_record(host, version, &record));
        let Some(version) = swap.await? else { return Ok(None) };
        let mut seen = self.seen.borrow_mut();
        seen.versions.entry(Part::Host(host)).and_modify(|it| *it = version.to_string());
        Ok(Some(record))
    }

    /// Repeats [`Self::try_to_amend`] until it has succeeded.
    pub(super) async fn amend(&self, host: HostId, change: impl Fn(&mut HostRecord)) -> Result<()> {
        while self.try_to_amend(host, &change).await?.is_none() {}
        Ok(())
    }
}
