//! Taking hosts out of service, and putting them back.

use std::collections::BTreeSet;
use std::future::ready;
use std::time::Duration;

use tandem_log::HostId;
use tandem_protocol::{Entry, Resumption};
use tandem_registry::{Disk, HostRecord};
use tokio::time::{Instant, sleep};

use super::owner_routing::Step;
use super::survey::{Answers, newest_claims};
use super::{Finding, Operator, POLL, Progress};
use crate::Error;
use crate::api::CallError;
use crate::error::Result;
use crate::units::format_size;
use crate::view::{DiskView, claimant};

/// How long a host that is to be retired has to show that it is running.
const LAST_CALL: Duration = Duration::from_secs(2);
/// For how long its peers are asked. Each waits only a moment for its answer, and a host can stall.
const SILENCE: Duration = Duration::from_secs(3);

impl Operator {
    /// Keeps new duty from `host`, until it is [resumed](Self::resume).
    pub async fn take_out_of_service(&self, host: HostId) -> Result<()> {
        self.era().await?;
        self.set_evacuating(host, true).await.map(drop)
    }

    async fn set_evacuating(&self, host: HostId, evacuating: bool) -> Result<HostRecord> {
        loop {
            if let Some(new) = self.try_to_amend(host, |it| it.evacuating = evacuating).await? {
                return Ok(new);
            }
            match self.with_retries(|| self.registry.host_record(host)).await?.0 {
                Some(now) if now.evacuating == evacuating => return Ok(now),
                _ => self.yield_to_rival(host)?,
            }
        }
    }

    /// Returns when `host`, which is out of service, can be switched off with nothing underprotected.
    pub async fn await_evacuation(&self, host: HostId) -> Result<()> {
        let has_heard = self.spread_the_word(host).await?;
        loop {
            let era = self.era().await?;
            let disks = self.scan(host).await?;
            let serves = |entry: &Entry| {
                entry.attachment.iter().chain(&entry.migration).any(|right| right.host == host)
            };
            let (served, held): (Vec<_>, Vec<_>) =
                disks.into_iter().map(|disk| disk.entry).partition(serves);
            let owners: BTreeSet<_> = held.iter().filter_map(claimant).collect();
            let answers = self.ask_all(owners, ready(None)).await;
            match needed_as_witness(host, &held).or_else(|| still_needed(host, &held, &answers)) {
                Some(progress) => drop(self.progress.send_replace(progress)),
                None if served.is_empty() => {
                    // It may have roles that a restored etcd lacks. If it is off, others know of them.
                    let by_others =
                        async { if has_heard { Ok(()) } else { self.confirm_by_ledgers().await } };
                    let (by_others, by_itself) =
                        tokio::join!(by_others, self.check_own_ledger(host, has_heard));
                    by_others.and(by_itself)?;
                    if self.era().await? == era {
                        return Ok(());
                    }
                }
                None => {
                    let mut disks: Vec<_> = served.into_iter().map(|it| it.spec.name).collect();
                    disks.sort();
                    return Err(Error::StillAttached { host, disks });
                }
            }
            sleep(2 * POLL).await;
        }
    }

    /// Flash that was away during a recovery, or is of a cluster that etcd has lost, may have the last copy
    /// of a disk that etcd lacks.
    async fn check_own_ledger(&self, host: HostId, has_joined: bool) -> Result<()> {
        let facts = self.ledger_of(host).await;
        let records = facts.iter().flat_map(|it| &it.ledger.records).map(|it| &it.entry);
        let held = records.filter(|it| {
            !it.removed && !it.is_at_rest() && it.holders.iter().any(|holder| holder.host == host)
        });
        let held: Vec<_> = held.map(|it| it.spec.clone()).collect();
        // By itself, another cluster's ledger would pass for a sign that etcd was restored.
        if has_joined {
            self.compare_with(facts).await?;
        }
        let mut disks = Vec::new();
        for spec in held {
            if self.believe(|| self.registry.get(spec.id)).await?.entry.is_none() {
                disks.push(spec.name);
            }
        }
        if disks.is_empty() { Ok(()) } else { Err(Error::UnknownDisks { host, disks }) }
    }

    /// Waits until every host that could choose `host` as a mirror knows not to. `host` itself must know
    /// too, if it runs: until it has reached etcd, it may have roles that a restored etcd lacks.
    /// Returns whether it has said that it knows.
    async fn spread_the_word(&self, host: HostId) -> Result<bool> {
        let (mut informed, mut has_heard) = (BTreeSet::new(), false);
        loop {
            let fleet = self.with_retries(|| self.registry.fleet()).await?;
            let asked = fleet.iter().filter(|(other, it)| it.live || **other == host);
            let asked = asked.map(|(other, _)| *other);
            let answers =
                self.ask_all(asked.filter(|it| !informed.contains(it)), ready(None)).await;
            let mut all_know = true;
            for (other, answer) in answers {
                // One that is silent is waited for later, if it owns anything that matters.
                let serving = answer.ok().filter(|it| it.report.ready);
                if serving.as_ref().is_some_and(|it| !it.evacuating.contains(&host)) {
                    self.note(format!("{other} has not heard of the evacuation"));
                    all_know = false;
                } else {
                    informed.insert(other);
                    has_heard |= other == host && serving.is_some();
                }
            }
            if all_know {
                return Ok(has_heard);
            }
            sleep(POLL).await;
        }
    }

    /// Lets an evacuated host take mirror duty again.
    pub async fn resume(&self, host: HostId) -> Result<()> {
        let record = self.set_evacuating(host, false).await?;
        if record.is_retired() { Err(Error::Retired(host)) } else { Ok(()) }
    }

    /// Revokes the key of a host whose flash has been retired. Returns the ports that could not be asked
    /// whether they refuse the key, or `None` if the cluster has no keys.
    pub async fn retire_key(&self, host: HostId) -> Result<Option<Vec<Finding>>> {
        if !self.config.tls {
            return Ok(None);
        }
        match self.revoke_key(host).await {
            Err(Error::Tls(cause)) => Err(Error::KeyNotRevoked { host, cause }),
            outcome => outcome.map(Some),
        }
    }

    /// Declares that every flash which a host has had is gone for good, so that no takeover waits
    /// for it.
    pub async fn retire_flash(&self, host: HostId) -> Result<()> {
        // Read first, so that flash which joins after the last call is not the one retired.
        let (Some(record), _) = self.host_as_seen(host).await? else {
            return self.retire_forgotten_host(host).await;
        };
        // Entries can list flash from before the record kept a history.
        let disks = self.with_retries(|| self.registry.scan(std::slice::from_ref(&host))).await?;
        let holders = disks.iter().flat_map(|disk| &disk.entry.holders);
        let listed = holders.filter(|holder| holder.host == host).map(|holder| holder.flash);
        let flashes: BTreeSet<_> = listed.chain(record.flashes).chain([record.flash]).collect();
        self.confirm_stopped(host).await?;
        // A halted registry has no position, and a recovery then assumes the worst.
        let retired_at = self.with_retries(|| self.registry.position()).await.ok();
        let retire = |record: &mut HostRecord| {
            if !flashes.iter().all(|flash| record.retired.contains(flash)) {
                record.retired_at = retired_at;
            }
            record.retired.retain(|flash| !flashes.contains(flash));
            record.retired.extend(&flashes);
        };
        self.amend(host, retire).await
    }

    /// A recovery gives no record to a host that has left the config, but entries may still list its forced-out guests.
    async fn retire_forgotten_host(&self, host: HostId) -> Result<()> {
        let mut disks = self.believe(|| self.registry.disks()).await?;
        disks.retain(|it| it.entry.forced_out.hosts().contains(&host));
        if disks.is_empty() {
            return Err(Error::NoSuchHost(host));
        }
        self.confirm_stopped(host).await?;
        let route = async |disk: &Disk| {
            Ok(self
                .any_live_host(&disk.entry, &BTreeSet::new())
                .await?
                .map_or(Step::Wait, Step::Ask))
        };
        for name in disks.iter().map(|it| &it.entry.spec.name) {
            let ask = async |at| {
                self.host_as_seen(host).await?;
                self.decide_resumption(name, at, Resumption::OldGuestsGone(vec![host])).await
            };
            self.route(name, &route, ask).await?;
        }
        Ok(())
    }

    /// Returns once `host` has no lease, and answers neither this command nor any other host.
    async fn confirm_stopped(&self, host: HostId) -> Result<()> {
        let began = Instant::now();
        loop {
            let is_long_enough = began.elapsed() >= SILENCE;
            let fleet = self.with_retries(|| self.registry.fleet()).await?;
            // Hosts without a lease are asked too, since a whole rack may have lost etcd.
            let peers = fleet.iter().filter(|(_, it)| !it.record.is_retired()).map(|(it, _)| *it);
            let witnesses =
                self.ask_witnesses(peers.filter(|it| *it != host), Some(host), LAST_CALL);
            let (answer, witnesses) = tokio::join!(self.ask(host, sleep(LAST_CALL)), witnesses);
            if witnesses.values().any(|it| it.hears_host)
                || !matches!(answer, Err(CallError::Silent(_)))
            {
                return Err(Error::StillRunning(host));
            }
            let had_lease = fleet.get(&host).is_some_and(|it| it.live);
            if had_lease || self.is_live(host).await? {
                self.wait_for_lease(host).await;
            } else if is_long_enough {
                return Ok(());
            } else {
                self.note(format!("{host} is silent, and may only have stalled"));
                sleep(POLL).await;
            }
        }
    }
}

/// Which disks that were closed while attached need `host`. Their volumes have everything, but a takeover must
/// hear a host that the superblock names. Any holder may be the last of those, and only an owner can name another.
fn needed_as_witness(host: HostId, entries: &[Entry]) -> Option<Progress> {
    const MOST_NAMED: usize = 5;
    let closed =
        entries.iter().filter(|it| it.is_at_rest() && it.holders.iter().any(|it| it.host == host));
    let closed = BTreeSet::from_iter(
        closed.filter_map(|it| Some(format!("{} on {}", it.spec.name, it.attachment?.host))),
    );
    let waiting = format!(
        "{} closed disk(s) need {host} for a takeover, such as {}: start each one's host, or run \
         `tandem host failover` for it",
        closed.len(),
        Vec::from_iter(closed.iter().take(MOST_NAMED).cloned()).join(", "),
    );
    (!closed.is_empty()).then_some(Progress { waiting, ..Progress::default() })
}

/// Which of these disks still need `host`, or `None` if none does.
fn still_needed(host: HostId, entries: &[Entry], answers: &Answers) -> Option<Progress> {
    // An owner that has not heard of the evacuation still counts the copies on `host`.
    let aware = |owner| matches!(&answers[&owner], Ok(it) if it.evacuating.contains(&host));
    let claims = newest_claims(answers);
    let needy = entries.iter().filter(|entry| !entry.is_at_rest()).filter_map(|entry| {
        let claim = claims.get(&entry.spec.id).copied().filter(|(owner, _)| aware(*owner));
        let view = DiskView::new(entry, claim);
        let listed = entry.write_set.iter().any(|member| member.host == host);
        let free = !listed && view.owner != Some(host) && view.underprotected_bytes == Some(0);
        (!free).then_some(view)
    });
    let needy: Vec<_> = needy.collect();
    let example = needy.iter().max_by_key(|view| view.detail.is_some())?;
    let bytes = needy.iter().filter_map(|view| view.underprotected_bytes).sum();
    let why = example.detail.as_deref().unwrap_or("it needs another fault domain with room");
    let waiting = format!(
        "{} disk(s) still need {host}, with {} to copy or drain; one is {} ({why})",
        needy.len(),
        format_size(bytes),
        example.name,
    );
    Some(Progress { waiting, remaining_bytes: Some(bytes), remaining_seconds: None })
}
