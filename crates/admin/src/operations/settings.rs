//! The settings of a disk that take only a change of its entry, which its owner then follows.

use std::collections::BTreeSet;

use tandem_array::VolumeUri;
use tandem_protocol::{DiskSpec, Entry, Refusal};
use tandem_registry::Disk;
use tokio::time::{sleep, timeout};

use super::{Operator, POLL, TIMEOUT};
use crate::Error;
use crate::api::{CallError, HostClient, ProblemCode};
use crate::error::Result;

/// Changes to a disk's limits. `None` leaves one as it is.
#[derive(Clone, Copy, Debug, Default)]
pub struct Limits {
    /// The most writes a second, or `Some(None)` for no limit.
    pub write_limit: Option<Option<u32>>,
    /// The same for reads.
    pub read_limit: Option<Option<u32>>,
    /// The same for bytes.
    pub bandwidth_limit: Option<Option<u64>>,
    /// For how long it may save up what those allow.
    pub burst_millis: Option<u32>,
    /// Its share of flash and of the array.
    pub weight: Option<u32>,
    /// Whether several QEMUs, or other processes, may write to it at once.
    pub is_shared: Option<bool>,
    /// Whether clients' writes are refused.
    pub is_read_only: Option<bool>,
}

impl Operator {
    /// Changes a disk's limits. Its owner follows within moments, and has done so if they say who may write.
    pub async fn set_limits(&self, name: &str, limits: Limits) -> Result<DiskSpec> {
        let change = |Entry { spec, .. }: &mut Entry| {
            spec.write_limit = limits.write_limit.unwrap_or(spec.write_limit);
            spec.read_limit = limits.read_limit.unwrap_or(spec.read_limit);
            spec.bandwidth_limit = limits.bandwidth_limit.unwrap_or(spec.bandwidth_limit);
            spec.burst_millis = limits.burst_millis.or(spec.burst_millis);
            spec.weight = limits.weight.unwrap_or(spec.weight).max(1);
            spec.is_shared = limits.is_shared.unwrap_or(spec.is_shared);
            spec.is_read_only = limits.is_read_only.unwrap_or(spec.is_read_only);
        };
        let spec = self.change_settings(name, change).await?;
        if limits.is_read_only.or(limits.is_shared).is_some() {
            self.spread_settings(&spec, limits.is_read_only == Some(true)).await?;
        }
        Ok(spec)
    }

    /// Returns once each host that could take a guest has read the entry, and the owner too if that `ends_writes`.
    /// Which those are can change meanwhile. A host without a lease may only have lost etcd.
    pub(super) async fn spread_settings(&self, spec: &DiskSpec, ends_writes: bool) -> Result<()> {
        let mut told = BTreeSet::new();
        loop {
            let next = async || -> Result<_> {
                let entry = self.entry(&spec.name).await?;
                let mut fleet = self.with_retries(|| self.registry.fleet()).await?;
                fleet.retain(|_, it| it.live || !it.record.is_retired());
                // An owner that has been forced out or detached takes writes until its epoch has ended.
                let owner = entry.owner.map(|it| it.host).filter(|_| ends_writes);
                let rights = entry.attachment.into_iter().chain(entry.migration);
                let mut hosts = rights.map(|it| it.host).chain(owner);
                Ok(hosts.find(|it| fleet.contains_key(it) && !told.contains(it)))
            };
            let Some(host) = next().await? else { return Ok(()) };
            let call = async |client: &HostClient| match client.record(spec.id).await {
                // It has read the entry, even if its ledger does not take that.
                Err(CallError::Answered(it)) if it.code == ProblemCode::Conflict => Ok(()),
                answer => answer,
            };
            let passed_over = async {
                while next().await? == Some(host) {
                    sleep(5 * POLL).await;
                }
                Ok(None)
            };
            let answered = tokio::select! {
                answer = self.retry_call(host, &spec.name, false, call) => answer.map(|()| Some(host)),
                nobody = passed_over => nobody,
            };
            told.extend(answered?);
        }
    }

    pub(super) async fn change_settings(
        &self,
        name: &str,
        change: impl Fn(&mut Entry),
    ) -> Result<DiskSpec> {
        self.overtake_late_swaps(name).await?;
        loop {
            let disk = self.disk(name).await?;
            let mut entry = disk.entry.clone();
            change(&mut entry);
            if entry == disk.entry {
                return self.record_settings(&entry).await.map(|()| entry.spec);
            }
            self.swap_settings(&disk, entry).await?;
        }
    }

    /// Replaces a LUN's further portals. Its owner logs in again within moments.
    pub async fn set_portals(&self, name: &str, portals: &[String]) -> Result<()> {
        self.overtake_late_swaps(name).await?;
        let (array, mut checked) = (self.array(), None);
        loop {
            let disk = self.disk(name).await?;
            let mut entry = disk.entry.clone();
            let uri: VolumeUri = entry.spec.volume.uri.parse()?;
            let new = uri.with_portals(portals)?;
            entry.spec.volume.uri = new.to_stored();
            entry.change_portals(uri.portals(), new.portals());
            if entry == disk.entry {
                return self.record_settings(&entry).await;
            }
            // A check can take longer than a busy disk's entry stays the same.
            let volumes = [&disk.entry, &entry].map(|it| it.spec.volume.clone());
            if checked.as_ref() != Some(&volumes) {
                match self.ask_array(|| array.check_paths(&entry.spec.volume, &disk.entry)).await {
                    Ok(()) => checked = Some(volumes),
                    // The reservation may be a later owner's.
                    Err(_) if self.disk(name).await?.entry.epoch != entry.epoch => {}
                    Err(error) => return Err(error),
                }
                continue;
            }
            self.swap_settings(&disk, entry).await?;
        }
    }

    /// Gives a disk the user and the password in `given`, once they have let this machine log in. Returns
    /// whether it had others. Its owner logs in again within moments.
    pub(super) async fn set_login(&self, spec: &DiskSpec, given: &VolumeUri) -> Result<bool> {
        let (array, mut is_checked) = (self.array(), false);
        loop {
            let disk = self.disk(&spec.name).await?;
            if disk.entry.spec.id != spec.id {
                return Err(Error::Unusable(Refusal::ChangedMeanwhile));
            }
            let old: VolumeUri = disk.entry.spec.volume.uri.parse()?;
            let (new, mut entry) = (old.with_login_of(given)?, disk.entry.clone());
            if new == old {
                return self.record_settings(&entry).await.map(|()| is_checked);
            }
            entry.spec.volume.uri = new.to_stored();
            if !std::mem::replace(&mut is_checked, true) {
                self.ask_array(|| array.check_login(&entry.spec.volume)).await?;
            }
            self.swap_settings(&disk, entry).await?;
        }
    }

    /// Comes first in `disk set`, so that an earlier one can tell that it is overtaken even if this changes nothing.
    pub(crate) async fn announce_settings(&self, name: &str) -> Result<()> {
        loop {
            let disk = self.disk(name).await?;
            let is_usable = disk.entry.why_stopped().is_none() && disk.entry.spec.has_journal();
            if !is_usable || self.swap_settings(&disk, disk.entry.clone()).await? {
                return Ok(());
            }
            sleep(POLL).await;
        }
    }

    /// Tries to give a disk the settings of `new`, and returns whether that is known to have happened.
    pub(super) async fn swap_settings(&self, disk: &Disk, mut new: Entry) -> Result<bool> {
        self.keep_to(&disk.entry, |it| it.settings_version)?;
        new.note_new_settings(disk.revision);
        let swap =
            self.with_retries(|| self.registry.compare_and_swap(disk.revision, &new)).await?;
        if swap.is_ok() {
            self.note_own_change(&new.spec.name, |it| it.settings_version = new.settings_version);
        }
        Ok(swap.is_ok())
    }

    /// Gets a disk's settings into ledgers in two fault domains, since no host follows a detached disk.
    /// If too few hosts are up, those that know the disk find the settings once they are back.
    pub(super) async fn record_settings(&self, entry: &Entry) -> Result<()> {
        if entry.settings_version.is_none() || entry.why_stopped().is_some() {
            return Ok(());
        }
        let mut hosts = Vec::from_iter(self.with_retries(|| self.registry.fleet()).await?);
        hosts.retain(|(_, member)| member.live);
        // Otherwise the same two ledgers would get every detached disk.
        let first = entry.spec.id.0 as usize % hosts.len().max(1);
        hosts.rotate_left(first);
        hosts.sort_by_key(|(host, _)| !entry.concerns(*host));
        self.note("the settings are in force, but no two hosts have recorded them");
        let mut domains = BTreeSet::new();
        for (host, member) in hosts {
            let domain = member.info(host).domain;
            if domains.len() < 2 && !domains.contains(&domain) {
                let client = self.client(host).await?;
                if let Ok(Ok(())) = timeout(TIMEOUT, client.record(entry.spec.id)).await {
                    domains.insert(domain);
                }
            }
        }
        Ok(())
    }
}
