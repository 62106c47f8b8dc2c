//! Attaching all of a dead host's disks elsewhere.
//!
//! A survivor takes a disk only while the entry still attaches it to the dead host. So runs that are
//! repeated or concurrent never take a disk from the host that another has given it to.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use serde::Serialize;
use tandem_log::{DiskId, HostId};
use tandem_protocol::{DiskState, Entry, Refusal, Witness};
use tandem_registry::{Fleet, HostRecord, Member};
use tokio::time::{Instant, sleep, timeout};

use super::owner_routing::progress_of;
use super::{Operator, POLL};
use crate::Error;
use crate::api::{CallError, ProblemCode, Sockets};
use crate::error::Result;
use crate::placement::{Candidate, Orphan, place};
use crate::view::State;

/// How long the host has to show that it runs. A machine that is off says nothing, so every
/// fail-over from one waits this long.
const LAST_CALL: Duration = Duration::from_millis(250);
/// How long survivors have to answer at first. It doubles for as long as none does.
const SURVEY_TIMEOUT: Duration = Duration::from_millis(750);
/// A disk that cannot be served for this long is reported, so that it does not hold up the others.
const PATIENCE: Duration = Duration::from_secs(5);
const CHECK_EVERY: Duration = Duration::from_secs(1);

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

/// What came of asking one host for one disk.
enum Attempt {
    Served(Sockets),
    /// It needs the operator, or a host that is down.
    Stuck(String),
    /// The entry or the host was not as expected.
    Missed(String),
}

fn attached_to(entry: &Entry) -> Option<HostId> {
    entry.attachment.map(|right| right.host)
}

fn live(fleet: &Fleet) -> impl Iterator<Item = HostId> {
    fleet.iter().filter(|(_, it)| it.live).map(|(host, _)| *host)
}

impl Operator {
    /// Attaches the disks of `dead` to other hosts, and returns when each is served or cannot be.
    /// Unless `force`, it refuses if that host answers anybody, and waits until its lease has lapsed.
    pub async fn fail_over(&self, dead: HostId, force: bool) -> Result<Failover> {
        let (mut done, mut first_round) = (BTreeMap::<DiskId, MovedDisk>::new(), None);
        let (mut survey_timeout, mut answers) = (SURVEY_TIMEOUT, None);
        loop {
            let (mut entries, fleet) = self.disks_of(dead).await?;
            entries.retain(|entry| !done.contains_key(&entry.spec.id));
            if entries.is_empty() {
                let unconfirmed = match done.is_empty() {
                    true => self.confirm_no_disks(dead).await.map(|()| Vec::new())?,
                    false => self.silent_hosts(dead, &fleet, answers).await,
                };
                let mut disks: Vec<_> = done.into_values().collect();
                disks.sort_by(|a, b| a.name.cmp(&b.name));
                return Ok(Failover { host: dead, disks, unconfirmed });
            }
            let orphans: Vec<_> = entries
                .iter()
                .filter(|it| attached_to(it) == Some(dead) && it.why_stopped().is_none())
                .collect();
            let mut places = BTreeMap::new();
            if !orphans.is_empty() {
                let (witnesses, heard_by) = self.survey(dead, live(&fleet), survey_timeout).await;
                match heard_by {
                    _ if force => {}
                    Some(asker) => return Err(Error::NotDead { host: dead, asker }),
                    None if fleet[&dead].live => {
                        self.wait_for_lease(dead).await;
                        continue;
                    }
                    None => {}
                }
                places = choose_hosts(&orphans, &fleet, &witnesses);
                if places.is_empty() {
                    self.note(format!("no other host is up and in service to take {dead}'s disks"));
                    survey_timeout = (2 * survey_timeout).min(PATIENCE);
                    sleep(POLL).await;
                    continue;
                }
                self.remember(dead, &orphans).await?;
                answers = Some(witnesses);
            }
            let is_retry = first_round.is_some();
            let (started, moved_now): &(_, BTreeSet<_>) = first_round
                .get_or_insert_with(|| (Instant::now(), places.keys().copied().collect()));

            self.note(format!("{} of {dead}'s disks are being taken over", entries.len()));
            let moves = entries.iter().map(async |entry| {
                let (id, name) = (entry.spec.id, entry.spec.name.clone());
                let planned = places.get(&id).copied();
                let host = planned.or(attached_to(entry))?;
                let (sockets, problem) = match self.hand_to(host, entry, dead, is_retry).await {
                    Attempt::Served(sockets) => (Some(sockets), None),
                    Attempt::Stuck(why) => (None, Some(why)),
                    Attempt::Missed(why) if planned.is_none() && started.elapsed() > PATIENCE => {
                        (None, Some(format!("{why}; if {host} is dead too, fail it over")))
                    }
                    Attempt::Missed(why) => {
                        self.note(format!("{name} is not served yet: {why}"));
                        sleep(POLL).await;
                        return None;
                    }
                };
                let moved_earlier = !moved_now.contains(&id);
                Some((id, MovedDisk { name, host, sockets, problem, moved_earlier }))
            });
            done.extend(join_all(moves).await.into_iter().flatten());
        }
    }

    /// The disks that are attached to `dead`, and those that were failed over and are attached elsewhere.
    async fn disks_of(&self, dead: HostId) -> Result<(Vec<Entry>, Fleet)> {
        let scanned = self.scan(dead).await?;
        let here = scanned.into_iter().filter(|disk| attached_to(&disk.entry) == Some(dead));
        // A disk is on record before it moves, so one that the scan has missed is found here.
        let fleet = self.with_retries(|| self.registry.fleet()).await?;
        let earlier = &fleet.get(&dead).ok_or(Error::NoSuchHost(dead))?.record.failed_over;
        let moved = try_join_all(earlier.iter().map(|name| self.find(name))).await?;
        let all = here.chain(moved.into_iter().flatten()).map(|it| (it.entry.spec.id, it.entry));
        let newest: BTreeMap<_, _> = all.collect();
        Ok((newest.into_values().filter(|entry| entry.attachment.is_some()).collect(), fleet))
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
        answers: Option<BTreeMap<HostId, Witness>>,
    ) -> Vec<HostId> {
        let answers = match answers {
            Some(answers) => answers,
            None => self.survey(dead, live(fleet), SURVEY_TIMEOUT).await.0,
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

    /// Asks each of `peers` what it has. Also returns whom `dead` has answered, if anybody.
    pub(super) async fn survey(
        &self,
        dead: HostId,
        peers: impl Iterator<Item = HostId>,
        limit: Duration,
    ) -> (BTreeMap<HostId, Witness>, Option<String>) {
        let ask = async |host, limit| {
            let asking = async { self.client(host).await.ok()?.witness(dead).await.ok() };
            Some((host, timeout(limit, asking).await.ok()??))
        };
        let asks = peers.filter(|host| *host != dead).map(|host| ask(host, limit));
        let asks = asks.chain([ask(dead, LAST_CALL)]);
        let mut witnesses: BTreeMap<_, _> = join_all(asks).await.into_iter().flatten().collect();
        let answers_us = witnesses.remove(&dead).map(|_| "this command".to_owned());
        let answers_peer = witnesses.iter().find(|(_, it)| it.hears_host);
        let heard_by = answers_us.or(answers_peer.map(|(peer, _)| peer.to_string()));
        (witnesses, heard_by)
    }

    /// Puts back what [`Self::remember`] had noted, once a recovery has rebuilt the entries. Those do not
    /// say whether the host has started since, so it may get names that its start had cleared.
    pub(super) async fn remember_after_recovery(&self) -> Result<()> {
        let disks = self.with_retries(|| self.registry.entries()).await?;
        let mut moved = BTreeMap::<HostId, Vec<&Entry>>::new();
        for entry in disks.iter().map(|it| &it.entry).filter(|it| !it.removed) {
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
        self.amend(dead, add).await.map(drop)
    }

    async fn hand_to(&self, host: HostId, entry: &Entry, dead: HostId, is_retry: bool) -> Attempt {
        if let Some(reason) = entry.why_stopped() {
            return Attempt::Stuck(Refusal::Stopped(reason).to_string());
        }
        let name = &entry.spec.name;
        let asking = async {
            let unasked = |error: Error| CallError::Silent(error.to_string());
            let client = self.client(host).await.map_err(unasked)?;
            // `entry` is from before the survey, and commands that keep coming would overtake every try.
            let as_of = match is_retry {
                true => self.disk(name).await.map_err(unasked)?.entry.decisions,
                false => entry.decisions,
            };
            client.take_from(name, dead, as_of).await
        };
        tokio::select! {
            answer = asking => match answer {
                Ok(sockets) => Attempt::Served(sockets),
                Err(CallError::Answered(problem))
                    if matches!(problem.code, ProblemCode::DataLost | ProblemCode::Forbidden) =>
                {
                    Attempt::Stuck(problem.message)
                }
                Err(error) => Attempt::Missed(error.to_string()),
            },
            setback = self.setback(host, name) => setback,
        }
    }

    /// Returns if `host` has fallen silent, or its takeover has been waiting for a while.
    async fn setback(&self, host: HostId, name: &str) -> Attempt {
        let mut unblocked = Instant::now();
        loop {
            sleep(CHECK_EVERY).await;
            if let Some(problem) = self.problem_at(host).await {
                return Attempt::Missed(problem);
            }
            let Ok(view) = self.show(name).await else { continue };
            let progress = progress_of(&view);
            // A takeover that is merely long has no note.
            if view.detail.is_none() || view.state == State::Reported(DiskState::Caretaker) {
                unblocked = Instant::now();
            } else if unblocked.elapsed() > PATIENCE {
                return Attempt::Stuck(progress.waiting);
            }
            self.progress.send_replace(progress);
        }
    }
}

fn choose_hosts(
    orphans: &[&Entry],
    fleet: &Fleet,
    witnesses: &BTreeMap<HostId, Witness>,
) -> BTreeMap<DiskId, HostId> {
    let is_orphan = |disk| orphans.iter().any(|entry| entry.spec.id == disk);
    let in_service = |it: &Member| !it.record.evacuating && !it.record.is_retired();
    let able = witnesses.iter().filter(|(host, it)| it.ready && in_service(&fleet[host]));
    let candidate = |(host, it): (&HostId, &Witness)| Candidate {
        host: *host,
        log_bytes: it.owned.iter().filter(|it| !is_orphan(it.disk)).map(|it| it.bytes).collect(),
        room_bytes: it.room_bytes,
    };
    let orphan = |entry: &&Entry| {
        let held = witnesses.iter().filter_map(|(host, witness)| {
            Some((*host, witness.held.iter().find(|log| log.disk == entry.spec.id)?.bytes))
        });
        let held_bytes: BTreeMap<_, _> = held.collect();
        Orphan {
            disk: entry.spec.id,
            log_bytes: held_bytes.values().sum::<u64>() / (entry.spec.copies.max(2) as u64 - 1),
            held_bytes,
            bound_for: entry.migration.map(|right| right.host),
        }
    };
    place(&Vec::from_iter(orphans.iter().map(orphan)), &Vec::from_iter(able.map(candidate)))
}
