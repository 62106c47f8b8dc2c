//! What the facts say of the cluster as a whole: whose ledgers count, who must be waited for, and
//! whether the registry has lost anything.

use std::collections::{BTreeMap, BTreeSet};

use tandem_log::{ClusterId, DiskId, FlashId, HostId};

use super::{Facts, FlashHistory, HostLedger, LedgerHealth, Options, Refused, RegistryFacts};
use crate::rules::{Rule, holds};
use crate::{Entry, Era, Identity, LedgerRecord, Revision};

pub(super) struct Survey<'a> {
    pub registry: &'a RegistryFacts,
    /// The clusters that belong to this registry.
    pub clusters: BTreeSet<ClusterId>,
    /// The ledgers of the hosts that answer, except those of other clusters.
    pub ledgers: Vec<&'a HostLedger>,
    /// The hosts whose flash is another cluster's. Nothing of theirs is used or changed.
    pub foreign: BTreeMap<HostId, ClusterId>,
    /// The hosts that must be heard before anything changes, and why each has not been.
    pub silent: BTreeMap<HostId, String>,
    /// The hosts whose ledgers will not be heard. For one that had been retired, this says when.
    lost: BTreeMap<HostId, Option<(Era, Revision)>>,
    /// All that is known of each host's flash.
    histories: BTreeMap<HostId, FlashHistory>,
    /// Why every entry must be rebuilt, if that is so.
    pub diagnosis: Option<String>,
}

impl<'a> Survey<'a> {
    pub fn new(facts: &'a Facts, options: &Options) -> Result<Self, Refused> {
        if let Some(unknown) = options
            .gone
            .iter()
            .chain(&options.gone_drives)
            .find(|host| !facts.hosts.contains_key(host))
        {
            return Err(Refused::NoSuchHost(*unknown));
        }
        let clusters = own_clusters(facts, options);
        let other_cluster = |it: &HostLedger| it.bound_to().filter(|id| !clusters.contains(id));
        let answers = || facts.hosts.values().flatten().map(|answer| &answer.ledger);
        let mut survey = Self {
            registry: &facts.registry,
            ledgers: answers().filter(|it| other_cluster(it).is_none()).collect(),
            foreign: answers()
                .filter_map(|it| Some((it.identity.host, other_cluster(it)?)))
                .collect(),
            clusters,
            silent: BTreeMap::new(),
            lost: BTreeMap::new(),
            histories: BTreeMap::new(),
            diagnosis: None,
        };
        survey.diagnosis = survey.diagnose(options);
        survey.histories = survey.collect_histories(facts);
        survey.call_the_roll(facts, options)?;
        Ok(survey)
    }

    /// Nothing can be decided until the operator has said which cluster to recover.
    fn must_choose_cluster(&self) -> bool {
        self.clusters.is_empty() && !self.foreign.is_empty()
    }

    fn diagnose(&self, options: &Options) -> Option<String> {
        if self.must_choose_cluster() {
            return None;
        }
        let lacks = |id: ClusterId| !self.registry.clusters.contains(&id);
        if (self.registry.clusters.is_empty() && !self.clusters.is_empty())
            || self.ledgers.iter().filter_map(|ledger| ledger.bound_to()).any(lacks)
        {
            return Some("etcd does not hold the cluster that the hosts' flash belongs to".into());
        }
        if options.restored {
            return Some("etcd has been restored".into());
        }
        let era = match self.registry.admission.as_ref()? {
            Ok(era) => *era,
            Err(reason) => return Some(format!("etcd is halted, because {reason}")),
        };
        if self.ledgers.iter().any(|ledger| ledger.last_era() > era) {
            return Some("etcd is from before a recovery that hosts have taken part in".into());
        }
        let is_ahead = |known: &&LedgerRecord| self.registry.is_behind(known, era);
        let behind: BTreeSet<_> =
            self.all_records().filter(is_ahead).map(|it| it.entry.spec.id).collect();
        let count = behind.len();
        (count > 0).then(|| format!("etcd is behind the hosts' ledgers for {count} disk(s)"))
    }

    fn collect_histories(&self, facts: &Facts) -> BTreeMap<HostId, FlashHistory> {
        let mut histories = BTreeMap::<_, FlashHistory>::new();
        let views = facts.hosts.values().flatten().flat_map(|answer| &answer.fleet);
        for (host, seen) in views.chain(&self.registry.fleet) {
            histories.entry(*host).or_default().merge(seen);
        }
        let in_registry = self.registry.entries.values().map(|(_, entry)| entry);
        let entries = self.all_records().map(|record| &record.entry).chain(in_registry);
        let listed = entries.flat_map(|entry| &entry.holders).map(|it| (it.host, it.flash));
        let running = self.ledgers.iter().map(|it| (it.identity.host, it.identity.flash));
        for (host, flash) in listed.chain(running) {
            histories.entry(host).or_default().flashes.insert(flash);
        }
        histories
    }

    /// Every host is heard, waited for, or lost.
    fn call_the_roll(&mut self, facts: &Facts, options: &Options) -> Result<(), Refused> {
        let bound: BTreeSet<_> = self.ledgers.iter().filter_map(|it| it.bound_to()).collect();
        // New flash has no past, even if it has founded a cluster of its own in an empty registry.
        let is_new = |it: &HostLedger| {
            it.cluster.is_none() || (!bound.is_empty() && !it.has_been_in(&bound))
        };
        // The drive that it lacks may have had the newest frames.
        let is_partial = |it: &HostLedger| it.health == LedgerHealth::Unreadable;
        for (&host, answer) in &facts.hosts {
            let ledger = answer.as_ref().map(|answer| &answer.ledger);
            let retirement = self.retirement(host).filter(|_| ledger.is_err());
            let is_foreign = self.foreign.contains_key(&host);
            let trouble = match ledger {
                Ok(_) if is_foreign => None,
                Ok(ledger) => ledger.health.trouble(host),
                Err(_) if retirement.is_some() => None,
                Err(why) => Some(why.clone()),
            };
            // A host that is silent is waited for, even if one of its drives is known to be gone.
            let has_no_other_trouble = ledger.is_ok_and(|it| is_partial(it) || trouble.is_none());
            let is_given_up = options.gone.contains(&host)
                || (options.gone_drives.contains(&host) && has_no_other_trouble);
            match (trouble, is_given_up) {
                (Some(why), false) => drop(self.silent.insert(host, why)),
                (None, true) if ledger.is_ok() && !is_foreign => {
                    return Err(Refused::NotGone(host));
                }
                _ if is_foreign || ledger.ok().is_none_or(|it| is_new(it) || is_partial(it)) => {
                    self.lost.insert(host, retirement.flatten());
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// When a host was retired, if it can be believed not to have come back since with new flash.
    /// A damaged registry's record of it may be from in between, and hosts repeat what that says.
    fn retirement(&self, host: HostId) -> Option<Option<(Era, Revision)>> {
        let may_be_old = self.diagnosis.is_some() && self.registry.fleet.contains_key(&host);
        let history = self.histories.get(&host).filter(|it| it.is_retired() && !may_be_old)?;
        Some(history.retired_at)
    }

    /// Each host's history once a recovery of `era` has retired the flash of those that are `gone`.
    pub fn histories_after(&self, gone: &[HostId], era: Era) -> BTreeMap<HostId, FlashHistory> {
        let mut histories = self.histories.clone();
        for &host in gone {
            let history = histories.entry(host).or_default();
            if history.flashes.is_empty() {
                // Nobody remembers its flash, and none has the id zero.
                history.flashes.insert(FlashId(0));
            }
            // A daemon stops when the id that it runs under is retired, and its guests with it.
            let running = self.ledgers.iter().find(|it| it.identity.host == host);
            let is_spared = |flash| running.is_some_and(|it| it.identity.flash == flash);
            let before = history.retired.len();
            history.retired.extend(history.flashes.iter().filter(|flash| !is_spared(**flash)));
            if history.retired.len() > before {
                history.retired_at = Some(match self.diagnosis {
                    Some(_) => (era, Revision(0)),
                    None => self.registry_position(era),
                });
            }
        }
        histories
    }

    fn registry_position(&self, era: Era) -> (Era, Revision) {
        let revisions = self.registry.entries.values().map(|(revision, _)| *revision);
        (era, revisions.fold(self.registry.admission_revision, Revision::max))
    }

    /// The hosts whose ledgers are missing, and might have had a change made after `position`.
    pub fn lost_since(&self, position: (Era, Revision)) -> impl Iterator<Item = HostId> {
        let lost = self.lost.iter();
        lost.filter(move |(_, retired)| retired.is_none_or(|at| at >= position)).map(|it| *it.0)
    }

    /// The hosts that answer, but have had other flash which might have had a change made after `position`.
    /// New flash that has joined a restored registry shows no other sign of being new.
    pub fn replaced_since(&self, position: (Era, Revision)) -> impl Iterator<Item = HostId> {
        let is_replaced = move |it: &Identity| {
            let FlashHistory { flashes, retired, retired_at } = &self.histories[&it.host];
            let was_gone =
                |flash| retired.contains(flash) && retired_at.is_some_and(|at| at < position);
            flashes.iter().any(|flash| *flash != it.flash && !was_gone(flash))
        };
        self.ledgers.iter().map(|it| it.identity).filter(is_replaced).map(|it| it.host)
    }

    /// The hosts whose ledgers are missing, other than those that had been retired before.
    pub fn newly_lost(&self) -> Vec<HostId> {
        self.lost.iter().filter(|(_, retired)| retired.is_none()).map(|it| *it.0).collect()
    }

    fn all_records(&self) -> impl Iterator<Item = &'a LedgerRecord> {
        self.ledgers.iter().flat_map(|ledger| &ledger.records)
    }

    pub fn records(&self, disk: DiskId) -> impl Iterator<Item = (Identity, &'a LedgerRecord)> {
        self.ledgers.iter().filter_map(move |ledger| Some((ledger.identity, ledger.record(disk)?)))
    }

    /// An entry that is not sound is no evidence, so its disk is rebuilt as if it had none.
    pub fn in_registry(&self, disk: DiskId) -> Option<&'a Entry> {
        self.registry.entries.get(&disk).map(|(_, entry)| entry).filter(|it| it.check().is_ok())
    }

    fn all_in_registry(&self) -> impl Iterator<Item = &'a Entry> {
        self.registry.entries.keys().filter_map(|disk| self.in_registry(*disk))
    }

    /// The disks to decide about. A sound registry is left alone, but for the entries that are
    /// stopped, and those that only flash from an earlier era has.
    pub fn disks(&self) -> BTreeSet<DiskId> {
        if self.must_choose_cluster() {
            return BTreeSet::new();
        }
        let is_damaged = self.diagnosis.is_some();
        let in_ledgers = self.all_records().map(|record| &record.entry).filter(|entry| {
            is_damaged || (!entry.removed && self.in_registry(entry.spec.id).is_none())
        });
        let in_registry =
            self.all_in_registry().filter(|entry| is_damaged || entry.stopped.is_some());
        in_ledgers.chain(in_registry).map(|entry| entry.spec.id).collect()
    }

    /// The latest era that the registry or any host has heard of.
    pub fn last_era(&self) -> Era {
        let hosts = self.ledgers.iter().map(|it| it.last_era());
        let entries = self.all_in_registry().map(|entry| entry.era);
        let open = self.registry.admission.iter().flatten().copied();
        hosts.chain(entries).chain(open).fold(self.registry.last_recovery, Era::max)
    }
}

impl LedgerHealth {
    /// Why a host with such a ledger counts as silent, if it does. Its flash may hold the only word
    /// of a later owner, and could not keep a recovery's era or its doubts.
    pub fn trouble(self, host: HostId) -> Option<String> {
        match self {
            Self::Unreadable => {
                Some(format!("{host} answers, but cannot read its ledger on every drive"))
            }
            Self::Unwritable => Some(format!("{host} answers, but cannot write its ledger")),
            Self::Idle | Self::Working => None,
        }
    }
}

impl Facts {
    /// The ledgers that a recovery would go by, which leaves out other clusters'.
    pub fn own_ledgers(&self, options: &Options) -> impl Iterator<Item = &HostLedger> {
        let clusters = own_clusters(self, options);
        let ledgers = self.hosts.values().flatten().map(|answer| &answer.ledger);
        // With no cluster to prefer, any of them may be the one that the registry has lost.
        ledgers.filter(move |it| {
            clusters.is_empty() || it.bound_to().is_none_or(|id| clusters.contains(&id))
        })
    }
}

/// The clusters whose flash belongs to this registry. There can be several, because new flash founds
/// a cluster when it finds the registry empty.
fn own_clusters(facts: &Facts, options: &Options) -> BTreeSet<ClusterId> {
    let answers = || facts.hosts.values().flatten();
    let ledgers: Vec<_> = answers().map(|answer| &answer.ledger).collect();
    // A daemon joins only a registry that holds its cluster.
    let joined = answers().filter(|it| !it.fleet.is_empty()).filter_map(|it| it.ledger.cluster);
    let named = facts.registry.clusters.iter().chain(&options.clusters).copied();
    // A recovery that was cut short has written entries, and has not let their cluster in yet.
    let is_in_registry = |it: &LedgerRecord| facts.registry.entries.contains_key(&it.entry.spec.id);
    let begun = ledgers.iter().filter(|it| it.records.iter().any(is_in_registry));
    let begun = begun.filter_map(|it| it.cluster);
    let shown = with_kin(named.chain(joined).chain(begun).collect(), &ledgers);

    // If the registry was lost and the hosts have restarted, nothing says which cluster it held. That
    // is taken to be the only one with any disk, unless as many hosts belong to one without.
    let bound: BTreeSet<_> = ledgers.iter().filter_map(|it| it.bound_to()).collect();
    let members = || ledgers.iter().filter_map(|it| it.cluster);
    let candidate = match bound.first() {
        Some(first) => with_kin([*first].into(), &ledgers),
        None => members().collect(),
    };
    let is_in_use = !facts.registry.clusters.is_empty() && !facts.registry.entries.is_empty();
    // A host that is given up may have been of another cluster, and a lone ledger is no majority over it.
    let mut given_up = options.gone.iter().chain(&options.gone_drives);
    let is_doubted = holds(Rule::DoubtLoneLedger)
        && lone_host(facts, &candidate).is_some_and(|lone| given_up.any(|it| *it != lone));
    // One ledger with the caller's authority will do, since others may have missed its replacement.
    let of_candidate =
        ledgers.iter().filter(|it| it.cluster.is_some_and(|id| candidate.contains(&id)));
    let authorities = Vec::from_iter(of_candidate.filter_map(|it| it.authority));
    let is_anothers = holds(Rule::DoubtOtherAuthority)
        && !authorities.is_empty()
        && facts.registry.authority.is_some_and(|own| !authorities.contains(&own));
    let is_evident = !is_in_use
        && !is_doubted
        && !is_anothers
        && bound.is_subset(&candidate)
        && 2 * ledgers.iter().filter(|it| it.has_been_in(&candidate)).count() > members().count();
    if is_evident { &shown | &candidate } else { shown }
}

/// The only host that has been in these clusters, if its ledger names no other that is on the roll.
fn lone_host(facts: &Facts, clusters: &BTreeSet<ClusterId>) -> Option<HostId> {
    let ledgers = facts.hosts.values().flatten().map(|answer| &answer.ledger);
    let mut hosts = BTreeSet::new();
    for ledger in ledgers.filter(|it| it.has_been_in(clusters)) {
        let holders = ledger.records.iter().flat_map(|it| &it.entry.holders);
        hosts.extend(holders.map(|it| it.host).filter(|it| facts.hosts.contains_key(it)));
        hosts.insert(ledger.identity.host);
    }
    hosts.pop_first().filter(|_| hosts.is_empty())
}

/// Adds the clusters whose hosts have shared a disk with these. Disks' ids are random.
fn with_kin(mut clusters: BTreeSet<ClusterId>, ledgers: &[&HostLedger]) -> BTreeSet<ClusterId> {
    loop {
        let (inside, outside): (Vec<&HostLedger>, Vec<_>) =
            ledgers.iter().partition(|it| it.cluster.is_none_or(|id| clusters.contains(&id)));
        let is_shared = |record: &LedgerRecord| {
            inside
                .iter()
                .any(|it| it.cluster.is_some() && it.record(record.entry.spec.id).is_some())
        };
        match outside.iter().find(|ledger| ledger.records.iter().any(is_shared)) {
            Some(kin) => clusters.extend(kin.cluster),
            None => return clusters,
        }
    }
}
