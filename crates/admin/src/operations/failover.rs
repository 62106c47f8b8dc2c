//! Attaching all of a dead host's disks elsewhere.
//!
//! A survivor takes a disk only while the entry still attaches it to the dead host. So runs that are
//! repeated or concurrent never take a disk from the host that another has given it to.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use serde::Serialize;
use tandem_log::HostId;
use tandem_protocol::{Entry, Refusal, Witness};
use tandem_registry::{Fleet, HostRecord, MOST_DISKS_IN_GROUP};
use tokio::time::{Instant, sleep};

use super::attachment::has_changed_hands;
use super::guests_disks::{attached_to, going_to, guests_disks};
use super::silence::{Verdict, WITNESS_TIMEOUT, Witnesses, is_in_service};
use super::taking::{Attempt, PATIENCE, Taking};
use super::{Operator, POLL};
use crate::Error;
use crate::api::Sockets;
use crate::error::Result;
use crate::placement::{Candidate, Orphan, place};

/// After so many rounds in which hosts have declined a group, the fault is taken to be the group's.
const MOST_DECLINES: usize = 3;
/// A host that has taken disks and keeps its lease may only be starved. The other guests wait this long for its answer.
const LIVE_HEIR_PATIENCE: Duration = Duration::from_secs(30);

/// Where a dead host's disks are now.
#[derive(Clone, Debug, Serialize)]
pub struct Failover {
    /// The dead host.
    pub host: HostId,
    /// Its disks, by name, with those that an earlier run has moved.
    pub disks: Vec<MovedDisk>,
    /// The other hosts that are silent, if any is in another fault domain. If etcd has been restored, they
    /// may know of disks that the list lacks.
    pub unconfirmed: Vec<HostId>,
}

/// One of them.
#[derive(Clone, Debug, Serialize)]
pub struct MovedDisk {
    /// Its name.
    pub name: String,
    /// The host that it is attached to.
    pub host: HostId,
    /// Its addresses there, once it is served.
    #[serde(flatten)]
    pub sockets: Option<Sockets>,
    /// Why it is not served, if it is not.
    pub problem: Option<String>,
    /// It had left the dead host before this run began, so its guest may be running already.
    pub moved_earlier: bool,
}

/// The entries of some groups, by the group's name.
type Members = BTreeMap<String, Vec<Entry>>;

/// What one run of the command has done so far.
#[derive(Default)]
struct Run {
    done: BTreeMap<String, MovedDisk>,
    /// The disks of the dead host's guests, as it first found them.
    orphans: BTreeMap<String, Entry>,
    /// When it first asked for any.
    first_asked: Option<Instant>,
    /// The hosts that have declined a group, and in how many rounds any has.
    decliners: BTreeSet<HostId>,
    declines: usize,
    /// The disks whose migration's destination has declined them, and has no guest of theirs.
    unbound: BTreeSet<String>,
}

impl Run {
    fn settle(&mut self, name: &str, host: HostId, outcome: std::result::Result<Sockets, String>) {
        let (sockets, problem) = (outcome.clone().ok(), outcome.err());
        let (name, moved_earlier) = (name.to_owned(), !self.orphans.contains_key(name));
        self.done.insert(name.clone(), MovedDisk { name, host, sockets, problem, moved_earlier });
    }

    /// Returns the groups that can leave `dead`. One with a stopped disk stays.
    fn movable_groups<'a>(
        &mut self,
        entries: &'a [Entry],
        members: &'a Members,
        dead: HostId,
    ) -> Vec<Vec<&'a Entry>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for entry in entries.iter().filter(|it| attached_to(it) == Some(dead)) {
            groups.entry(entry.spec.group.as_ref().ok_or(entry.spec.id)).or_default().push(entry);
        }
        groups.retain(|name, group| {
            if let Some(members) = name.ok().and_then(|name| members.get(name)) {
                *group = guests_disks(std::mem::take(group), members);
            }
            for entry in group.iter() {
                self.orphans.entry(entry.spec.name.clone()).or_insert_with(|| Entry::clone(entry));
            }
            let stopped = group.iter().find_map(|it| Some((&it.spec.name, it.why_stopped()?)));
            let Some((culprit, reason)) = stopped else { return true };
            for name in group.iter().map(|it| &it.spec.name) {
                let why = match name == culprit {
                    true => Refusal::Stopped(reason.clone()).to_string(),
                    false => {
                        Error::GroupNotMoved(format!("{culprit}, which is stopped")).to_string()
                    }
                };
                self.settle(name, dead, Err(why));
            }
            false
        });
        // Commands that ran at once can have made a group too large for one swap.
        groups.values().flat_map(|it| it.chunks(MOST_DISKS_IN_GROUP)).map(Vec::from).collect()
    }
}

fn survivors(fleet: &Fleet, dead: HostId) -> impl Iterator<Item = HostId> {
    fleet.iter().filter(move |(host, it)| it.live && **host != dead).map(|(host, _)| *host)
}

fn check_heir(host: HostId, dead: HostId, fleet: &Fleet) -> Result<()> {
    let member = fleet.get(&host).ok_or(Error::NoSuchHost(host))?;
    let flaws = [
        (host == dead, "it is the one that is failed over"),
        (!is_in_service(member), "it is out of service"),
        (!member.live, "it is down"),
    ];
    flaws.into_iter().find(|it| it.0).map_or(Ok(()), |(_, why)| Err(Error::UnfitHost { host, why }))
}

impl Operator {
    /// Attaches the disks of `dead` to `to`, or else spreads its groups over the other hosts. Returns when each
    /// disk is served or cannot be. Unless `force`, it refuses if that host answers anybody.
    pub async fn fail_over(
        &self,
        dead: HostId,
        to: Option<HostId>,
        force: bool,
    ) -> Result<Failover> {
        let (mut run, mut survey_timeout, mut answers) = (Run::default(), WITNESS_TIMEOUT, None);
        loop {
            let (mut entries, members, fleet) = self.disks_of(dead, &run).await?;
            // With force, nothing else keeps a run that has waited from a guest that has started there since.
            let is_new = |now: &Entry| {
                run.orphans.get(&now.spec.name).is_none_or(|it| has_changed_hands(it, now))
            };
            let is_late = force && !run.orphans.is_empty();
            entries.retain(|it| !(is_late && attached_to(it) == Some(dead) && is_new(it)));
            to.map_or(Ok(()), |to| check_heir(to, dead, &fleet))?;
            if entries.is_empty() {
                let unconfirmed = match run.done.is_empty() {
                    true => self.confirm_no_disks(dead).await.map(|()| Vec::new())?,
                    false => self.silent_hosts(dead, &fleet, answers).await,
                };
                if run.first_asked.is_none() {
                    self.amend(dead, |_| {}).await?;
                }
                let disks = run.done.into_values().collect();
                return Ok(Failover { host: dead, disks, unconfirmed });
            }

            let mut plan = BTreeMap::<HostId, Vec<Vec<Taking>>>::new();
            let (groups, mut heirs) =
                (run.movable_groups(&entries, &members, dead), Witnesses::new());
            let (mut planned, mut moving) = (BTreeSet::new(), Vec::new());
            if !groups.is_empty() {
                let survey = self.survey_survivors(dead, &fleet, force, survey_timeout);
                let Some(witnesses) = survey.await? else { continue };
                heirs.clone_from(answers.insert(witnesses));
                heirs.retain(|host, it| it.ready && is_in_service(&fleet[host]));
                if to.is_none() && heirs.keys().any(|host| !run.decliners.contains(host)) {
                    heirs.retain(|host, _| !run.decliners.contains(host));
                }
                if to.map_or(heirs.is_empty(), |to| !heirs.contains_key(&to)) {
                    let nobody = to.map_or("no other host is".into(), |to| format!("{to} is not"));
                    self.note(format!("{nobody} up and in service to take {dead}'s disks"));
                    survey_timeout = (2 * survey_timeout).min(PATIENCE);
                    sleep(POLL).await;
                    continue;
                }
                let alive = self.live_destinations(&groups, dead, &heirs, &fleet, force).await?;
                let leaders = Self::leaders_of(&groups);
                let hosts = choose_hosts(&groups, &leaders, &heirs, &alive, &run.unbound, to);
                for (group, host) in groups.iter().zip(hosts) {
                    let mut group = group.clone();
                    if group.iter().any(|it| going_to(it) == Some(host)) {
                        group.retain(|it| attached_to(it) != Some(host));
                    }
                    if heirs.contains_key(&host) {
                        planned.extend(group.iter().map(|it| &it.spec.name));
                    }
                    let takings = group.iter().copied().map(Taking::from_its_host);
                    plan.entry(host).or_default().push(takings.collect::<Result<_>>()?);
                    moving.extend(group);
                }
            }
            let grouped = BTreeSet::from_iter(groups.iter().flatten().map(|it| it.spec.id));
            for entry in entries.iter().filter(|it| !grouped.contains(&it.spec.id)) {
                if let Some(host) = attached_to(entry).filter(|host| *host != dead) {
                    match entry.why_stopped().map(Refusal::Stopped) {
                        Some(why) => run.settle(&entry.spec.name, host, Err(why.to_string())),
                        None => {
                            plan.entry(host).or_default().push(vec![Taking::by_force(entry, dead)])
                        }
                    }
                }
            }
            if run.first_asked.is_some() {
                self.renew_counts(dead, plan.values_mut().flatten().flatten()).await?;
            }
            // The host's version is compared after the counts have been read, and the takers compare those.
            let noted = &fleet[&dead].record.failed_over;
            if run.first_asked.is_none() || moving.iter().any(|it| !noted.contains(&it.spec.name)) {
                self.remember(dead, &moving).await?;
            } else {
                self.host_as_seen(dead).await?;
            }

            self.note(format!("{} of {dead}'s disks are being taken over", entries.len()));
            let first_asked = *run.first_asked.get_or_insert_with(Instant::now);
            // In the end a disk that is alone goes even to a host that cannot reach its volume, and waits there.
            let untried = heirs.keys().filter(|host| !run.decliners.contains(host)).count();
            let may_decline = to.is_none() && run.declines < MOST_DECLINES && untried > 1;
            let outcomes =
                try_join_all(plan.iter().map(|(host, it)| self.hand_to(*host, it, may_decline)));
            let outcomes = plan.keys().zip(outcomes.await?);
            let outcomes = outcomes.flat_map(|(host, all)| all.into_iter().map(|it| (*host, it)));
            let outcomes = Vec::from_iter(outcomes);

            let declined =
                outcomes.iter().filter(|(_, (_, it))| matches!(it, Attempt::Declined(_)));
            run.declines += declined.clone().count().min(1);
            run.decliners.extend(declined.map(|(host, _)| host));
            let may_try_others = to.is_none()
                && run.declines < MOST_DECLINES
                && heirs.keys().any(|host| !run.decliners.contains(host));
            let lone = plan.values().flatten().filter(|group| may_decline && group.len() == 1);
            let lone = BTreeSet::from_iter(lone.map(|group| &group[0].name));
            let mut unbound = self.unbound_disks(&groups, &outcomes).await;
            unbound.retain(|name| run.unbound.insert(name.clone()));
            let patience = |host| match fleet.get(&host).is_some_and(|it| it.live) {
                true => LIVE_HEIR_PATIENCE.min(self.time_left()),
                false => PATIENCE,
            };
            let mut is_finished = true;
            for (host, (name, attempt)) in outcomes {
                match attempt {
                    Attempt::Served(sockets) => run.settle(&name, host, Ok(sockets)),
                    Attempt::Stuck(why) => run.settle(&name, host, Err(why)),
                    Attempt::Declined(why)
                        if !may_try_others && !lone.contains(&name) && !unbound.contains(&name) =>
                    {
                        run.settle(&name, dead, Err(Error::GroupNotMoved(why).to_string()));
                    }
                    Attempt::Missed(why)
                        if !planned.contains(&name) && first_asked.elapsed() > patience(host) =>
                    {
                        let why = format!("{why}; if {host} is dead too, fail it over");
                        run.settle(&name, host, Err(why));
                    }
                    Attempt::Missed(why) | Attempt::Declined(why) => {
                        self.note(format!("{name} is not served yet: {why}"));
                        is_finished = false;
                    }
                }
            }
            if !is_finished {
                sleep(POLL).await;
            }
        }
    }

    /// Asks the other hosts what they have. Returns `None` if it is too early to say that `dead` is dead.
    async fn survey_survivors(
        &self,
        dead: HostId,
        fleet: &Fleet,
        force: bool,
        limit: Duration,
    ) -> Result<Option<Witnesses>> {
        let verdict = async {
            if force { Ok(Verdict::Silent) } else { self.judge_silence(dead, fleet).await }
        };
        let (verdict, witnesses) =
            tokio::join!(verdict, self.ask_witnesses(survivors(fleet, dead), None, limit));
        match verdict? {
            Verdict::HeardBy(asker) => Err(Error::NotDead { host: dead, asker }),
            Verdict::Silent => Ok(Some(witnesses)),
            // The operator says that it is dead, and etcd stands in for the missing witness.
            Verdict::TooFewWitnesses if !fleet[&dead].live => Ok(Some(witnesses)),
            Verdict::TooFewWitnesses | Verdict::RenewsLease => {
                self.wait_for_lease(dead).await;
                Ok(None)
            }
        }
    }

    /// The hosts that these groups were migrating to, unless they are silent too. Their guests may run there.
    async fn live_destinations(
        &self,
        groups: &[Vec<&Entry>],
        dead: HostId,
        heirs: &Witnesses,
        fleet: &Fleet,
        force: bool,
    ) -> Result<BTreeSet<HostId>> {
        let hosts = groups.iter().flatten().filter_map(|it| going_to(it)).filter(|it| *it != dead);
        let if_alive = async |host| -> Result<_> {
            let is_alive = heirs.contains_key(&host)
                || match self.judge_silence(host, fleet).await? {
                    Verdict::HeardBy(_) => true,
                    Verdict::Silent => false,
                    Verdict::RenewsLease | Verdict::TooFewWitnesses => {
                        !force && self.is_live(host).await?
                    }
                };
            Ok(is_alive.then_some(host))
        };
        let alive = try_join_all(BTreeSet::from_iter(hosts).into_iter().map(if_alive)).await?;
        Ok(alive.into_iter().flatten().collect())
    }

    /// For each of `groups`, the place among them of the one that it should follow, which for most is its own. A
    /// disk that a guest has outside its group goes to the same host, but in a swap of its own: the guest may be
    /// able to boot without it. Guests that share a disk stay together.
    fn leaders_of(groups: &[Vec<&Entry>]) -> Vec<usize> {
        let named =
            groups.iter().zip(0..).filter_map(|(it, at)| Some((it[0].spec.group.as_deref()?, at)));
        let named = BTreeMap::from_iter(named);
        let mut leaders = Vec::from_iter(0..groups.len());
        for (group, at) in groups.iter().zip(0..).filter(|(it, _)| it[0].spec.group.is_none()) {
            for guest in group[0].last_guests().filter_map(|it| named.get(it)) {
                let (old, new) = (leaders[at], leaders[*guest]);
                leaders.iter_mut().filter(|it| **it == old).for_each(|it| *it = new);
            }
        }
        leaders
    }

    /// The disks of those groups that their destination has declined, if it says that no guest of theirs is there.
    async fn unbound_disks(
        &self,
        groups: &[Vec<&Entry>],
        outcomes: &[(HostId, (String, Attempt))],
    ) -> BTreeSet<String> {
        let if_unbound = async |group: &Vec<&Entry>| {
            let (host, _) = outcomes.iter().find(|(host, (name, attempt))| {
                matches!(attempt, Attempt::Declined(_))
                    && group.iter().any(|it| it.spec.name == *name && going_to(it) == Some(*host))
            })?;
            let users = self.users_at(*host, group, None, PATIENCE).await.ok()?;
            let has_guest = users.iter().any(Option::is_some)
                || group.iter().any(|it| attached_to(it) == Some(*host));
            (!has_guest).then(|| Vec::from_iter(group.iter().map(|it| it.spec.name.clone())))
        };
        join_all(groups.iter().map(if_unbound)).await.into_iter().flatten().flatten().collect()
    }

    /// The counts are from before the survey, and commands that keep coming would overtake every try.
    async fn renew_counts(
        &self,
        dead: HostId,
        disks: impl Iterator<Item = &mut Taking>,
    ) -> Result<()> {
        let entries = self.scan(dead).await?.into_iter().map(|disk| disk.entry);
        let counts = BTreeMap::from_iter(entries.map(|it| (it.spec.name, it.decisions)));
        disks.for_each(|it| it.as_of = counts.get(&it.name).copied().unwrap_or(it.as_of));
        Ok(())
    }

    /// The disks that are attached to `dead`, and those that were failed over and are attached elsewhere.
    /// Those that `run` is done with are left out. With them come the groups that are migrating to or from `dead`.
    async fn disks_of(&self, dead: HostId, run: &Run) -> Result<(Vec<Entry>, Members, Fleet)> {
        let scanned = self.scan(dead).await?;
        let migrating = scanned.iter().map(|it| &it.entry).filter(|it| it.migration.is_some());
        let names = BTreeSet::from_iter(migrating.filter_map(|it| it.spec.group.clone()));
        let groups = try_join_all(names.iter().map(|name| self.group(name))).await?;
        let members = names.into_iter().zip(groups).collect();
        let here = scanned.into_iter().filter(|disk| attached_to(&disk.entry) == Some(dead));
        // A disk is on record before it moves, so one that the scan has missed is found here.
        let fleet = self.with_retries(|| self.registry.fleet()).await?;
        let earlier = &fleet.get(&dead).ok_or(Error::NoSuchHost(dead))?.record.failed_over;
        let earlier = || earlier.iter().filter(|name| !run.done.contains_key(*name));
        let moved = || try_join_all(earlier().map(|name| self.registry.find(name)));
        let moved = self.believe(moved).await?;
        let all = here.chain(moved.into_iter().flatten()).map(|it| (it.entry.spec.id, it.entry));
        let newest: BTreeMap<_, _> = all.collect();
        let is_left = |it: &Entry| it.attachment.is_some() && !run.done.contains_key(&it.spec.name);
        Ok((newest.into_values().filter(is_left).collect(), members, fleet))
    }

    /// No takeover has compared etcd with a volume, so the ledgers must bear it out. This does not wait
    /// for silent hosts, since the caller may have another of them to fail over next.
    async fn confirm_no_disks(&self, host: HostId) -> Result<()> {
        self.note("the hosts have not given their ledgers");
        self.try_to_confirm_by_ledgers().await.map_err(|error| match error {
            Error::EtcdUnconfirmed(silent) => Error::NoDisksUnconfirmed { host, silent },
            other => other,
        })
    }

    /// The hosts for [`Failover::unconfirmed`], from the `answers` to this run's survey if it made one. A host
    /// that is ready has compared etcd with its ledger, and a disk is in the ledgers of two fault domains.
    async fn silent_hosts(
        &self,
        dead: HostId,
        fleet: &Fleet,
        answers: Option<Witnesses>,
    ) -> Vec<HostId> {
        let answers = match answers {
            Some(answers) => answers,
            None => self.ask_witnesses(survivors(fleet, dead), None, WITNESS_TIMEOUT).await,
        };
        let mut domains = self.fault_domains(fleet);
        let own = domains.remove(&dead);
        domains.retain(|host, _| !answers.get(host).is_some_and(|it| it.ready));
        let is_in_doubt = domains.values().any(|domain| Some(domain) != own.as_ref());
        domains.into_keys().filter(|_| is_in_doubt).collect()
    }

    /// Silence is not death. A host that nobody hears may have stalled for a moment, or be out of reach.
    pub(super) async fn wait_for_lease(&self, host: HostId) {
        self.note(format!("{host} is silent, but it still renews its lease in etcd"));
        sleep(POLL).await;
    }

    /// Puts back what [`Self::remember`] had noted, once a recovery has rebuilt the entries. Those do not
    /// say whether the host has started since, so it may get names that its start had cleared.
    pub(super) async fn remember_after_recovery(&self) -> Result<()> {
        let disks = self.with_retries(|| self.registry.disks()).await?;
        let mut moved = BTreeMap::<HostId, Vec<&Entry>>::new();
        for entry in disks.iter().map(|it| &it.entry) {
            entry
                .failed_over_from
                .iter()
                .for_each(|from| moved.entry(*from).or_default().push(entry));
        }
        for (host, entries) in moved {
            match self.remember(host, &entries).await {
                Ok(()) | Err(Error::NoSuchHost(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// A later run finds a disk here once it has moved, without reading every entry.
    async fn remember(&self, dead: HostId, orphans: &[&Entry]) -> Result<()> {
        let add = |record: &mut HostRecord| {
            record.failed_over.extend(orphans.iter().map(|entry| entry.spec.name.clone()));
            record.failed_over.sort();
            record.failed_over.dedup();
        };
        self.amend(dead, add).await
    }
}

/// A host for each group, among `heirs`, of which there must be one. A guest that was migrating may be
/// running at its destination, so that comes before `to`.
fn choose_hosts(
    groups: &[Vec<&Entry>],
    leaders: &[usize],
    heirs: &Witnesses,
    live_destinations: &BTreeSet<HostId>,
    unbound: &BTreeSet<String>,
    to: Option<HostId>,
) -> Vec<HostId> {
    let bound_for = |group: &Vec<&Entry>| {
        let bound = group.iter().filter(|it| !unbound.contains(&it.spec.name));
        bound.filter_map(|it| going_to(it)).find(|it| live_destinations.contains(it))
    };
    if let Some(to) = to {
        return groups.iter().map(|group| bound_for(group).unwrap_or(to)).collect();
    }
    let orphans = BTreeSet::from_iter(groups.iter().flatten().map(|entry| entry.spec.id));
    let candidate = |(host, it): (&HostId, &Witness)| {
        let own = it.owned.iter().filter(|it| !orphans.contains(&it.disk));
        let log_bytes = own.map(|it| it.bytes).collect();
        Candidate { host: *host, log_bytes, room_bytes: it.room_bytes }
    };
    let mut holders = BTreeMap::<_, Vec<_>>::new();
    for (host, witness) in heirs {
        for log in witness.held.iter().filter(|log| orphans.contains(&log.disk)) {
            holders.entry(log.disk).or_default().push((*host, log.bytes));
        }
    }
    let orphan = |group: &Vec<&Entry>| {
        let (mut held_bytes, mut log_bytes) = (BTreeMap::new(), 0);
        for Entry { spec, .. } in group {
            for (host, bytes) in holders.get(&spec.id).into_iter().flatten() {
                *held_bytes.entry(*host).or_default() += bytes;
                log_bytes += bytes / (spec.copies.max(2) as u64 - 1);
            }
        }
        let (disk, count) = (group[0].spec.id, group.len());
        let bound_for = bound_for(group).filter(|it| heirs.contains_key(it));
        let holds_back = |it: &Witness| group.iter().any(|own| it.held_back.contains(&own.spec.id));
        let held_back_by = heirs.iter().filter(|it| holds_back(it.1)).map(|it| *it.0).collect();
        Orphan { disk, count, log_bytes, held_bytes, bound_for, held_back_by }
    };
    let candidates = Vec::from_iter(heirs.iter().map(candidate));
    // Each is placed with its leader, unless a migration binds it, or binds that to a host where it would wait.
    let lead = |(group, leader): (&Vec<&Entry>, &usize)| {
        let heir = bound_for(&groups[*leader]).and_then(|it| heirs.get(&it));
        let would_wait = heir.is_some_and(|it| it.held_back.contains(&group[0].spec.id));
        if would_wait || bound_for(group).is_some() { group[0] } else { groups[*leader][0] }.spec.id
    };
    let leads = Vec::from_iter(groups.iter().zip(leaders).map(lead));
    let mut parties = BTreeMap::<_, Vec<_>>::new();
    groups.iter().zip(&leads).for_each(|(it, lead)| parties.entry(*lead).or_default().extend(it));
    let orphans = parties.iter().map(|(lead, it)| Orphan { disk: *lead, ..orphan(it) });
    let places = place(&Vec::from_iter(orphans), &candidates);
    leads.iter().map(|lead| bound_for(&parties[lead]).unwrap_or(places[lead])).collect()
}
