//! Keeping a host out of a cluster whose flash has another sector size.
//!
//! Records are padded to that size, so two hosts that differ in it refuse each other's connections.

use etcd_client::Compare;
use tandem_log::HostId;

use crate::{Error, Fleet, HostRecord, Member, Registry, Result};

/// So many running hosts of one size are taken to speak for the cluster.
const ENOUGH_WITNESSES: usize = 16;

impl Registry {
    /// Fails if `fresh` has the wrong size. If others will be judged by it, returns a condition for joining:
    /// two hosts that found a cluster together must not each set their own size.
    pub(crate) async fn check_sector_size(
        &self,
        host: HostId,
        fresh: &HostRecord,
    ) -> Result<Option<Compare>> {
        let sample = self.sample_of_live(ENOUGH_WITNESSES).await?;
        let alike = sample.iter().filter(|it| it.flash_sector_size == fresh.flash_sector_size);
        if alike.count() == ENOUGH_WITNESSES {
            return Ok(None);
        }
        let (fleet, read_at) = self.fleet_and_revision().await?;
        if let Some(refusal) = refusal_of_a_new_size(host, fresh, &fleet)
            && self.disks().await?.iter().any(|it| it.entry.attachment.is_some())
        {
            return Err(refusal);
        }
        Ok(check(host, fresh, &fleet)?.then(|| self.has_no_record_newer_than(read_at)))
    }
}

/// `None` unless `fresh` would be the first record with its size. A cluster changes that only once every
/// disk is detached, so at any other time this is a mistake, even if all other hosts are down.
fn refusal_of_a_new_size(host: HostId, fresh: &HostRecord, fleet: &Fleet) -> Option<Error> {
    let ours = fresh.flash_sector_size?;
    let hosts = || fleet.iter().filter(|(_, it)| !it.record.is_retired());
    hosts().all(|(_, it)| it.record.flash_sector_size.unwrap_or(ours) != ours).then_some(())?;
    let (other, it) = hosts().find(|(name, _)| **name != host)?;
    Some(Error::OtherSectorSize { ours, other: *other, theirs: it.record.flash_sector_size? })
}

/// Fails if most hosts have another size than `fresh`, and one of those is running.
///
/// Hosts that are down count towards that majority, so a few with a mistake in their config cannot
/// keep the others out by starting first. A cluster changes its size while all its hosts are down.
///
/// Returns whether `host` would be the only one running with its size, so that others will be judged by it.
fn check(host: HostId, fresh: &HostRecord, fleet: &Fleet) -> Result<bool> {
    let Some(ours) = fresh.flash_sector_size else { return Ok(false) };
    let others = fleet.iter().filter(|(name, it)| **name != host && !it.record.is_retired());
    // Release 0.3.0 does not say, and is given the benefit of the doubt.
    let size = |it: &Member| it.record.flash_sector_size.unwrap_or(ours);
    let (alike, unlike): (Vec<_>, Vec<_>) = others.partition(|(_, it)| size(it) == ours);
    // Flash that has joined before may hold records, so it wins a tie.
    let has_joined = fleet.get(&host).is_some_and(|it| it.record.flashes.contains(&fresh.flash));
    let is_outnumbered = unlike.len() > alike.len() + usize::from(has_joined);
    match unlike.iter().find(|(_, it)| it.live && is_outnumbered) {
        Some((other, it)) => Err(Error::OtherSectorSize { ours, other: **other, theirs: size(it) }),
        None => Ok(!alike.iter().any(|(_, it)| it.live)),
    }
}
