//! Rebuilding etcd from the hosts' ledgers and the array, after it was lost or restored.
//!
//! [`tandem_protocol::recovery`] decides about each disk. This gathers what that needs, and writes
//! the result: halt the registry, freeze and read every ledger, read the volumes, write every entry
//! in a new era, and open that era. It can be cut short at any point and run again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use serde::Serialize;
use tandem_log::{DiskId, Epoch, FlashId, HostId};
use tandem_protocol::recovery::{Finding, Survey, flashes_of};
use tandem_protocol::{Entry, Era, Revision, Stored};
use tandem_registry::{Cluster, Disk, HostRecord, Listing, Precondition};
use tokio::time::timeout;

use super::Operator;
use crate::Error;
use crate::api::LedgerAnswer;
use crate::error::Result;

const LEDGER_TIMEOUT: Duration = Duration::from_secs(10);
const VOLUMES_AT_ONCE: usize = 16;

/// What the operator gives up in order to go on.
#[derive(Clone, Debug, Default)]
pub struct RecoveryOptions {
    /// Hosts whose flash is gone for good. They are not waited for, and are retired.
    pub gone: Vec<HostId>,
    /// Disks, by name, to open although they cannot be proved.
    pub accept_loss: Vec<String>,
    /// Disks, by id, to remove with whatever the hosts hold of them.
    pub discard: Vec<String>,
}

/// What a recovery would do, or has done.
#[derive(Clone, Debug, Default, Serialize)]
pub struct RecoveryPlan {
    /// What is wrong with etcd as a whole, if anything is.
    pub diagnosis: Option<String>,
    /// The hosts that must answer before anything is changed, and why each has not.
    pub waiting_for: BTreeMap<HostId, String>,
    /// The disks that need something done.
    pub disks: Vec<DiskPlan>,
    /// Whether it has been carried out.
    pub applied: bool,
}

/// What becomes of one disk.
#[derive(Clone, Debug, Serialize)]
pub struct DiskPlan {
    /// Its name.
    pub name: String,
    /// Its id, which tells it from another disk that has had the name.
    pub id: String,
    /// What is done.
    pub remedy: Remedy,
    /// The last epoch that was opened, in the newest entry that was found.
    pub epoch: Epoch,
    /// The host whose guest carries on.
    pub attached_to: Option<HostId>,
    /// The hosts whose ledgers have the newest entry. If none, it is from etcd or the volume.
    pub found_on: Vec<HostId>,
    /// What cannot be proved.
    pub unproved: Option<String>,
    /// What else the operator should know.
    pub note: Option<String>,
}

/// What a recovery does with a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Remedy {
    /// Its entry is rebuilt, and its host opens it again.
    Rebuild,
    /// It stays stopped.
    LeaveStopped,
    /// It is removed. Its volume is not touched.
    Remove,
}

impl RecoveryPlan {
    /// Whether carrying it out would change anything.
    pub fn has_work(&self) -> bool {
        self.diagnosis.is_some() || self.disks.iter().any(|it| it.remedy != Remedy::LeaveStopped)
    }
}

/// Everything that was read, except the volumes.
struct Evidence {
    survey: Survey,
    answers: BTreeMap<HostId, LedgerAnswer>,
    silent: BTreeMap<HostId, String>,
    cluster: Cluster,
    entries: BTreeMap<DiskId, Disk>,
}

struct Decision {
    finding: Finding,
    plan: DiskPlan,
    /// Whether it keeps its name and its volume.
    is_listed: bool,
}

impl Evidence {
    fn registry_entry(&self, disk: DiskId) -> Option<&Entry> {
        self.entries.get(&disk).map(|it| &it.entry)
    }

    /// Why every entry must be rebuilt, if that is so.
    fn diagnosis(&self) -> Option<String> {
        let ledgers = &self.survey.ledgers;
        let is_foreign = |id| !self.cluster.ids.contains(&id);
        let is_empty = self.cluster.ids.is_empty() && ledgers.iter().any(|it| it.cluster.is_some());
        if is_empty || ledgers.iter().filter_map(|ledger| ledger.bound_to()).any(is_foreign) {
            return Some("etcd does not hold the cluster that the hosts' flash belongs to".into());
        }
        if let Some(tandem_registry::Admission::Halted(reason)) = &self.cluster.admission {
            return Some(format!("etcd is halted, because {reason}"));
        }
        let stored = |disk| {
            let missing = Stored { disk, revision: Revision(0), entry: None };
            self.entries.get(&disk).cloned().map_or(missing, Stored::from)
        };
        let disks = self.survey.disks().into_iter();
        let behind = disks.filter(|disk| self.survey.is_ahead_of(&stored(*disk))).count();
        (behind > 0).then(|| format!("etcd is behind the hosts' ledgers for {behind} disk(s)"))
    }

    /// The disks to decide about: all of them, or else those that are stopped.
    fn disks(&self) -> BTreeSet<DiskId> {
        let in_registry = self.entries.iter();
        match self.diagnosis() {
            Some(_) => self.survey.disks().into_iter().chain(in_registry.map(|it| *it.0)).collect(),
            None => {
                in_registry.filter(|(_, it)| it.entry.stopped.is_some()).map(|it| *it.0).collect()
            }
        }
    }

    fn next_era(&self) -> Era {
        let in_registry =
            self.entries.values().map(|disk| disk.entry.era).chain(self.cluster.era().ok());
        Era(in_registry.fold(self.survey.era(), Era::max).0 + 1)
    }
}

impl Operator {
    /// Says what [`Operator::recover`] would do. It changes nothing.
    pub async fn plan_recovery(&self, options: &RecoveryOptions) -> Result<RecoveryPlan> {
        let evidence = self.gather(options, Era(0)).await?;
        Ok(plan(&evidence, &self.decide(&evidence, options).await?))
    }

    /// Rebuilds what etcd has lost. While any host is silent it only plans, since that host may
    /// have the only word of a later owner.
    pub async fn recover(&self, options: &RecoveryOptions) -> Result<RecoveryPlan> {
        let first = self.gather(options, Era(0)).await?;
        if !first.silent.is_empty() {
            return Ok(plan(&first, &self.decide(&first, options).await?));
        }
        let Some(diagnosis) = first.diagnosis() else {
            return self.reopen_stopped_disks(&first, options).await;
        };
        let halt = self.with_retries(|| self.registry.begin_recovery()).await?;
        let era = first.next_era();
        let evidence = self.gather(options, era).await?;
        let decisions = self.decide(&evidence, options).await?;
        let plan = RecoveryPlan { diagnosis: Some(diagnosis), ..plan(&evidence, &decisions) };
        if !evidence.silent.is_empty() {
            return Ok(plan);
        }
        if evidence.next_era() > era {
            return Err(tandem_registry::Error::RecoveryOvertaken.into());
        }
        self.restore_hosts(&evidence).await?;
        self.write(&evidence, &decisions, era, |_| Precondition::Halt(halt)).await?;
        let clusters = evidence.survey.ledgers.iter().filter_map(|it| it.cluster).collect();
        self.with_retries(|| self.registry.finish_recovery(halt, &clusters, era)).await?;
        Ok(RecoveryPlan { applied: true, ..plan })
    }

    /// No host changes an entry that is stopped, so the rest of the cluster need not pause.
    async fn reopen_stopped_disks(
        &self,
        evidence: &Evidence,
        options: &RecoveryOptions,
    ) -> Result<RecoveryPlan> {
        let mut decisions = self.decide(evidence, options).await?;
        let plan = plan(evidence, &decisions);
        if plan.has_work() {
            decisions.retain(|it| it.plan.remedy != Remedy::LeaveStopped);
            self.restore_hosts(evidence).await?;
            let unchanged = |disk| Precondition::Entry(evidence.entries[&disk].revision);
            self.write(evidence, &decisions, evidence.cluster.era()?, unchanged).await?;
        }
        Ok(RecoveryPlan { applied: plan.has_work(), ..plan })
    }

    /// Reads the ledgers, and then etcd: the other order would make any new entry look like a lost one.
    async fn gather(&self, options: &RecoveryOptions, freeze: Era) -> Result<Evidence> {
        let fleet = self.with_retries(|| self.registry.fleet()).await?;
        let hosts: BTreeSet<_> = self.config.hosts.keys().chain(fleet.keys()).copied().collect();
        if let Some(unknown) = options.gone.iter().find(|host| !hosts.contains(host)) {
            return Err(Error::NoSuchHost(*unknown));
        }
        let (mut answers, mut silent) = (BTreeMap::new(), BTreeMap::new());
        let mut addresses = BTreeMap::new();
        for host in hosts {
            addresses.insert(host, self.client(host).await?);
        }
        self.note("the hosts have not given their ledgers");
        while !addresses.is_empty() {
            let ask = async |(host, client): (HostId, crate::api::HostClient)| {
                let answer = timeout(LEDGER_TIMEOUT, client.ledger(freeze)).await;
                let answer = answer.map_err(|_| format!("{host} does not answer (timed out)"));
                (host, answer.and_then(|answer| answer.map_err(|error| error.to_string())))
            };
            for (host, answer) in
                join_all(std::mem::take(&mut addresses).into_iter().map(ask)).await
            {
                match answer {
                    Ok(answer) => drop(answers.insert(host, answer)),
                    Err(why) => drop(silent.insert(host, why)),
                }
            }
            // A host may know of others that are in neither this config nor what is left of etcd.
            for (&host, record) in answers.values().flat_map(|answer: &LedgerAnswer| &answer.fleet)
            {
                if !answers.contains_key(&host) && !silent.contains_key(&host) {
                    let (address, credentials) = (record.admin.clone(), self.credentials.clone());
                    addresses.insert(host, crate::api::HostClient { host, address, credentials });
                }
            }
        }
        if let Some(host) = options.gone.iter().find(|host| answers.contains_key(host)) {
            return Err(Error::NotGone(*host));
        }
        let is_retired = |host: &HostId| {
            let seen = answers.values().filter_map(|answer| answer.fleet.get(host));
            seen.chain(fleet.get(host).map(|member| &member.record)).any(HostRecord::is_retired)
        };
        let gone = silent.keys().copied().filter(|it| options.gone.contains(it) || is_retired(it));
        let gone: Vec<_> = gone.collect();
        silent.retain(|host, _| !gone.contains(host));

        let cluster = self.with_retries(|| self.registry.cluster()).await?;
        let entries = self.with_retries(|| self.registry.entries()).await?;
        let entries = entries.into_iter().map(|disk| (disk.entry.spec.id, disk)).collect();
        let ledgers = answers.values().map(|answer| answer.ledger.clone()).collect();
        Ok(Evidence { survey: Survey { ledgers, gone }, answers, silent, cluster, entries })
    }

    async fn decide(
        &self,
        evidence: &Evidence,
        options: &RecoveryOptions,
    ) -> Result<Vec<Decision>> {
        let (survey, array) = (&evidence.survey, self.array());
        let examine = async |disk| {
            let in_registry = evidence.registry_entry(disk);
            let newest = survey.newest(disk, in_registry)?;
            let facts = match newest.removed {
                true => Err("it was removed".into()),
                false => self
                    .ask_array(|| array.read_facts(&newest.spec))
                    .await
                    .map_err(|it| it.to_string()),
            };
            survey.examine(disk, in_registry, facts.as_ref().map_err(String::as_str))
        };
        let findings = stream::iter(evidence.disks()).map(examine).buffered(VOLUMES_AT_ONCE);
        let findings: Vec<_> = findings.filter_map(std::future::ready).collect().await;

        // Disks that are not being decided about keep their names and volumes.
        let decided: BTreeSet<_> = findings.iter().map(|it| it.newest.spec.id).collect();
        let others = evidence
            .entries
            .values()
            .map(|it| &it.entry)
            .filter(|it| !decided.contains(&it.spec.id));
        let is_discarded = |entry: &Entry| options.discard.contains(&entry.spec.id.to_string());
        let all = findings.iter().map(|it| &it.newest).chain(others);
        let existing: Vec<_> = all.filter(|it| !it.removed && !is_discarded(it)).collect();
        let mut by_key = BTreeMap::<String, Vec<&Entry>>::new();
        for entry in existing {
            for key in self.registry.unique_keys(&entry.spec) {
                by_key.entry(key).or_default().push(entry);
            }
        }
        let decide = |finding: &Finding| {
            let entry = &finding.newest;
            let sharing =
                self.registry.unique_keys(&entry.spec).into_iter().filter_map(|it| by_key.get(&it));
            let rivals: Vec<_> =
                sharing.flatten().copied().filter(|it| it.spec.id != entry.spec.id).collect();
            Decision::new(finding, &rivals, evidence, options)
        };
        let mut decisions: Vec<_> = findings.iter().map(decide).collect();
        decisions.sort_by(|a, b| a.plan.name.cmp(&b.plan.name));
        Ok(decisions)
    }

    /// Gives every host its record, with all that any host or etcd remembers of retirements.
    async fn restore_hosts(&self, evidence: &Evidence) -> Result<()> {
        let ledgers = evidence.survey.ledgers.iter().flat_map(|ledger| &ledger.records);
        let entries =
            ledgers.map(|it| &it.entry).chain(evidence.entries.values().map(|it| &it.entry));
        for &host in evidence.answers.keys().chain(&evidence.survey.gone) {
            let seen: Vec<_> =
                evidence.answers.values().filter_map(|it| it.fleet.get(&host)).collect();
            let own = evidence.answers.get(&host).map(|answer| &answer.record);
            let listed = flashes_of(host, entries.clone());
            let merge = |old: Option<HostRecord>| {
                let known = || old.iter().chain(seen.iter().copied());
                let mut record =
                    own.or(known().next()).cloned().or_else(|| self.record_from_config(host))?;
                let flashes = known().flat_map(|it| it.flashes.iter().chain([&it.flash]));
                let flashes: BTreeSet<_> =
                    flashes.chain(&listed).chain([&record.flash]).copied().collect();
                let mut retired: BTreeSet<_> =
                    known().flat_map(|it| &it.retired).copied().collect();
                retired.extend(flashes.iter().filter(|_| own.is_none()));
                record.evacuating = known().next().is_some_and(|it| it.evacuating);
                (record.flashes, record.retired) =
                    (Vec::from_iter(flashes), Vec::from_iter(retired));
                Some(record)
            };
            self.with_retries(|| self.registry.update_host(host, merge)).await?;
        }
        Ok(())
    }

    /// For a host that is gone, and that nobody remembers. No flash has the id zero.
    fn record_from_config(&self, host: HostId) -> Option<HostRecord> {
        Some(self.config.hosts.get(&host)?.record(host, FlashId(0)))
    }

    async fn write(
        &self,
        evidence: &Evidence,
        decisions: &[Decision],
        era: Era,
        only_if: impl Fn(DiskId) -> Precondition,
    ) -> Result<()> {
        // A name is given up before another disk takes it.
        let (listed, unlisted): (Vec<_>, Vec<_>) = decisions.iter().partition(|it| it.is_listed);
        for Decision { finding, plan, is_listed } in unlisted.into_iter().chain(listed) {
            let entry = match (plan.remedy, &plan.unproved) {
                (Remedy::Remove, _) => finding.rebuilt(era).tombstone(),
                (Remedy::LeaveStopped, Some(why)) => finding.stopped(era, why.clone()),
                _ => finding.rebuilt(era),
            };
            let old = evidence.registry_entry(entry.spec.id).unwrap_or(&finding.newest);
            let listing = if *is_listed { Listing::Listed } else { Listing::Unlisted(&old.spec) };
            self.note(format!("{} has not been written to etcd", plan.name));
            self.with_retries(|| self.registry.rewrite(&entry, listing, only_if(entry.spec.id)))
                .await?;
        }
        Ok(())
    }
}

impl Decision {
    /// `rivals` are the other disks with its name or its volume.
    fn new(
        finding: &Finding,
        rivals: &[&Entry],
        evidence: &Evidence,
        options: &RecoveryOptions,
    ) -> Self {
        let entry = &finding.newest;
        let (name, id) = (entry.spec.name.clone(), entry.spec.id.to_string());
        let is_idle = |entry: &Entry| entry.attachment.is_none() && entry.is_at_rest();
        // Hosts do not hear that a detached disk is removed. But a disk is given a name or a volume
        // only once the last one with it has been removed, which only a detached disk can be.
        let recency = |entry: &Entry| {
            let disk = entry.spec.id;
            let in_registry = evidence.entries.get(&disk).map(|it| (it.entry.era, it.revision));
            (!is_idle(entry), evidence.survey.position_of(disk).max(in_registry), disk)
        };
        let successor = rivals.iter().find(|it| is_idle(entry) && recency(it) > recency(entry));
        let live_rival = rivals.iter().find(|it| !is_idle(it));

        let (mut unproved, mut note) = (finding.doubt.as_ref().map(ToString::to_string), None);
        let mut is_listed = false;
        let remedy = if entry.removed || options.discard.contains(&id) {
            Remedy::Remove
        } else if let Some(successor) = successor {
            let other = successor.spec.id;
            note =
                Some(format!("it was detached, and disk {other} has its name or its volume now"));
            Remedy::Remove
        } else if let Some(rival) = live_rival {
            unproved = Some(format!(
                "disk {} is in use with the same name or volume, and one of them must be given to --discard",
                rival.spec.id
            ));
            Remedy::LeaveStopped
        } else {
            is_listed = true;
            if is_idle(entry) {
                note = Some("it is detached; if it was removed since, remove it again".into());
            }
            let is_accepted = options.accept_loss.contains(&name) && finding.can_be_overruled();
            if unproved.is_none() || is_accepted { Remedy::Rebuild } else { Remedy::LeaveStopped }
        };
        let plan = DiskPlan {
            name,
            id,
            remedy,
            epoch: entry.log.opened,
            attached_to: finding.attached_to(),
            found_on: finding.found_on.clone(),
            unproved: unproved.filter(|_| remedy != Remedy::Remove),
            note,
        };
        Self { finding: finding.clone(), plan, is_listed }
    }
}

fn plan(evidence: &Evidence, decisions: &[Decision]) -> RecoveryPlan {
    let shown = decisions.iter().filter(|it| !it.finding.newest.removed);
    let mut disks: Vec<_> = shown.map(|it| it.plan.clone()).collect();
    let silent: Vec<_> = evidence.silent.keys().map(HostId::as_str).collect();
    for disk in disks.iter_mut().filter(|_| !silent.is_empty()) {
        disk.remedy = Remedy::LeaveStopped;
        disk.unproved = Some(format!("{} may have a later entry", silent.join(", ")));
    }
    let waiting_for = evidence.silent.clone();
    RecoveryPlan { diagnosis: evidence.diagnosis(), waiting_for, disks, applied: false }
}
