//! The steps of a recovery. It can be cut short after any of them, and run again, or twice at once.
//!
//! 1. Read the ledgers and the registry. While any host is silent, that is all.
//! 2. If the registry is damaged, halt it for a new era, freeze the ledgers, and read both again.
//! 3. Read the volumes, and [`decide`]. Fence the volumes that are to be opened, read them again, and
//!    decide again: until then an old owner's write of the superblock may still land.
//! 4. Write the entries, which hold the doubts. Only then retire flash and let hosts join, since
//!    both change the evidence.
//! 5. Have every ledger record the era and the doubts, since the registry may be lost again.
//! 6. Open the registry.

use std::collections::{BTreeMap, BTreeSet};

use tandem_log::{ClusterId, DiskId, HostId};

use super::survey::Survey;
use super::{
    Facts, FlashHistory, HostFacts, LedgerHealth, Options, Plan, RegistryFacts, Rewrite,
    VolumeFacts, decide,
};
use crate::{DiskSpec, Doubt, Era, Revision, Token};

/// Why a recovery does not go on.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Refused {
    #[error("there is no host {0}: `tandem status` lists them")]
    NoSuchHost(HostId),
    #[error(
        "{0} answers and its ledger works, so it is not gone: leave it out of --gone and --gone-drives"
    )]
    NotGone(HostId),
    #[error("etcd changed during the recovery, perhaps by another one: run `tandem recover` again")]
    Overtaken,
}

/// What must not have changed for an entry to be written.
#[derive(Clone, Copy, Debug)]
pub enum Precondition {
    /// The halt that was made at this revision, for the entry's era.
    Halt(Revision),
    /// The entry that is replaced, and that the registry is open in the new one's era.
    Entry,
}

/// The hosts, the registry and the array, as a recovery uses them. Nothing here decides anything.
/// A step that returns `false` has found its condition broken, perhaps by an earlier try of its own.
#[allow(async_fn_in_trait, reason = "no caller needs the futures to be `Send`")]
pub trait Deployment {
    /// Why a step failed for good.
    type Error: From<Refused>;

    /// Asks every host that anybody knows of for its ledger, and changes nothing.
    async fn read_hosts(&self) -> Result<BTreeMap<HostId, Result<HostFacts, String>>, Self::Error>;

    /// Gives these hosts [`Command::ReadLedger`](crate::Command::ReadLedger). It asks again for a
    /// few seconds if a host's ledger is not as healthy as `wanted` says.
    async fn freeze_hosts(
        &self,
        wanted: &BTreeMap<HostId, LedgerHealth>,
        era: Era,
        doubts: &[(DiskId, Doubt)],
    ) -> BTreeMap<HostId, Result<HostFacts, String>>;

    /// Reads the registry's admission, and after that all the rest.
    async fn read_registry(&self) -> Result<RegistryFacts, Self::Error>;

    /// Reads volumes, without fencing or changing them, and gives up on those that do not answer.
    async fn read_volumes(
        &self,
        disks: &[DiskSpec],
    ) -> BTreeMap<DiskId, Result<VolumeFacts, String>>;

    /// Fences each volume with its token, unless it has a later fence, and then reads it.
    async fn fence_volumes(
        &self,
        disks: &[(DiskSpec, Token)],
    ) -> BTreeMap<DiskId, Result<VolumeFacts, String>>;

    /// Halts the registry and notes `era` as its last recovery's, if its admission is still at
    /// `seen`. Returns the admission's new revision.
    async fn halt(&self, seen: Revision, era: Era) -> Result<Option<Revision>, Self::Error>;

    /// Writes an entry, and takes or gives up its name and its volume.
    async fn rewrite(&self, what: &Rewrite, only_if: Precondition) -> Result<bool, Self::Error>;

    /// Adds to what a host's record says of its flash, and makes the record if there is none.
    async fn restore_host(&self, host: HostId, history: &FlashHistory) -> Result<(), Self::Error>;

    /// Lets the hosts of these clusters join the registry, if that halt is still in force.
    async fn admit(
        &self,
        halt: Revision,
        era: Era,
        clusters: &BTreeSet<ClusterId>,
    ) -> Result<bool, Self::Error>;

    /// Ends that halt, if it is still in force, and lets the entries of `era` change.
    async fn open(&self, halt: Revision, era: Era) -> Result<bool, Self::Error>;
}

/// Says what [`recover`] would do. It changes nothing.
pub async fn plan<D: Deployment>(deployment: &D, options: &Options) -> Result<Plan, D::Error> {
    let mut facts = gather(deployment).await?;
    let era = Survey::new(&facts, options)?.era_to_write();
    complete(deployment, &mut facts, options, era).await
}

/// Rebuilds what the registry has lost, as far as that can be proved.
pub async fn recover<D: Deployment>(deployment: &D, options: &Options) -> Result<Plan, D::Error> {
    let mut first_unused = Era(0);
    loop {
        let mut facts = gather(deployment).await?;
        let survey = Survey::new(&facts, options)?;
        let diagnosis = survey.diagnosis.clone();
        let at_least = if diagnosis.is_some() { first_unused } else { Era(0) };
        let era = survey.era_to_write().max(at_least);
        // Whatever else changes before the second reading, it must be of the same clusters.
        let clusters = survey.clusters.iter().copied().collect();
        let options = &Options { clusters, ..options.clone() };
        let mut halt = None;
        if diagnosis.is_some() && survey.silent.is_empty() {
            // The halt names its era, so of two recoveries the one that halts last has the later era.
            halt = deployment.halt(facts.registry.admission_revision, era).await?;
            let Some(halt) = halt else { continue };
            let hosts = survey.hosts_needing(LedgerHealth::Idle, options);
            facts.hosts.extend(deployment.freeze_hosts(&hosts, era, &[]).await);
            facts.registry = deployment.read_registry().await?;
            go_on_if(facts.registry.admission_revision == halt)?;
        }
        let mut plan = complete(deployment, &mut facts, options, era).await?;
        // When every ledger that heard of a recovery is lost, the volumes still name its era.
        let era_on = |spec: &DiskSpec| facts.volumes[&spec.id].as_ref().ok()?.last_era(spec);
        let last_used = plan.fences.iter().filter_map(|(spec, _)| era_on(spec)).max();
        if let Some(used) = last_used.filter(|used| halt.is_some() && *used >= era) {
            go_on_if(Some(deployment.read_registry().await?.admission_revision) == halt)?;
            first_unused = Era(used.0 + 1);
            continue;
        }
        let mut fenced = BTreeMap::new();
        loop {
            let mut fences = std::mem::take(&mut plan.fences);
            fences.retain(|(spec, token)| fenced.insert(spec.id, *token) != Some(*token));
            if fences.is_empty() {
                break;
            }
            // If another recovery has opened a disk meanwhile, the fence that was read may be its new
            // owner's. Otherwise every later owner's epoch is above these fences.
            let (before, now) = (&facts.registry, deployment.read_registry().await?);
            let revision = |of: &RegistryFacts, disk| of.entries.get(&disk).map(|it| it.0);
            let is_unchanged = |disk| revision(&now, disk) == revision(before, disk);
            go_on_if(now.admission_revision == before.admission_revision)?;
            go_on_if(fences.iter().all(|(spec, _)| is_unchanged(spec.id)))?;
            facts.volumes.extend(deployment.fence_volumes(&fences).await);
            plan = decide(&facts, options, era)?;
        }
        plan.diagnosis = diagnosis;
        let survey = Survey::new(&facts, options)?;
        if survey.last_era() > era {
            // A host has heard of an era that none knew a moment ago.
            continue;
        }
        return match plan.waiting_for.is_empty() {
            true => carry_out(deployment, plan, &survey, options, era, halt).await,
            false => Ok(plan),
        };
    }
}

async fn gather<D: Deployment>(deployment: &D) -> Result<Facts, D::Error> {
    let hosts = deployment.read_hosts().await?;
    Ok(Facts { hosts, registry: deployment.read_registry().await?, volumes: BTreeMap::new() })
}

async fn complete<D: Deployment>(
    deployment: &D,
    facts: &mut Facts,
    options: &Options,
    era: Era,
) -> Result<Plan, D::Error> {
    let disks = Survey::new(facts, options)?.volumes_to_read(options);
    facts.volumes = deployment.read_volumes(&disks).await;
    Ok(decide(facts, options, era)?)
}

async fn carry_out<D: Deployment>(
    deployment: &D,
    mut plan: Plan,
    survey: &Survey<'_>,
    options: &Options,
    era: Era,
    halt: Option<Revision>,
) -> Result<Plan, D::Error> {
    if !plan.has_work() && plan.doubts.is_empty() {
        return Ok(plan);
    }
    // No host changes an entry that is stopped or missing, so those need no halt.
    let only_if = halt.map_or(Precondition::Entry, Precondition::Halt);
    for rewrite in &plan.rewrites {
        go_on_if(deployment.rewrite(rewrite, only_if).await?)?;
    }
    for (host, history) in &plan.histories {
        if survey.registry.fleet.get(host) != Some(history) {
            deployment.restore_host(*host, history).await?;
        }
    }
    if let Some(halt) = halt {
        go_on_if(deployment.admit(halt, era, &plan.clusters).await?)?;
    }

    let hosts = survey.hosts_needing(LedgerHealth::Working, options);
    for (host, answer) in deployment.freeze_hosts(&hosts, era, &plan.doubts).await {
        let trouble = match answer.map(|answer| answer.ledger.health) {
            _ if options.gone.contains(&host) => None,
            Ok(LedgerHealth::Unreadable) if options.gone_drives.contains(&host) => None,
            Ok(LedgerHealth::Idle) => Some(format!("{host} answers, but has not joined etcd")),
            Ok(health) => health.trouble(host),
            Err(why) => Some(why),
        };
        plan.waiting_for.extend(trouble.map(|why| (host, why)));
    }
    if let Some(halt) = halt.filter(|_| plan.waiting_for.is_empty()) {
        go_on_if(deployment.open(halt, era).await?)?;
    }
    plan.applied = plan.has_work() && (halt.is_none() || plan.waiting_for.is_empty());
    Ok(plan)
}

fn go_on_if(is_undisturbed: bool) -> Result<(), Refused> {
    if is_undisturbed { Ok(()) } else { Err(Refused::Overtaken) }
}

impl Survey<'_> {
    pub(super) fn era_to_write(&self) -> Era {
        Era(self.last_era().0 + u64::from(self.diagnosis.is_some()))
    }

    /// The hosts that take part. Nothing is needed of one whose flash or drives the operator has given up.
    fn hosts_needing(
        &self,
        health: LedgerHealth,
        options: &Options,
    ) -> BTreeMap<HostId, LedgerHealth> {
        let is_excused = |host| options.gone.contains(&host) || options.gone_drives.contains(&host);
        let needed = |host| if is_excused(host) { LedgerHealth::Unreadable } else { health };
        self.ledgers.iter().map(|it| (it.identity.host, needed(it.identity.host))).collect()
    }
}
