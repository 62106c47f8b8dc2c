//! What an open epoch waits for before it serves: the superblock, or the ledgers that stand in for it.

use std::time::Duration;

use futures_util::future::join_all;
use tandem_log::{Epoch, HostId};

use super::{FencedVolume, VolumeUser};
use crate::message::Request;
use crate::owner::{Claim, Phase};
use crate::rules::{Rule, holds};
use crate::task::either;
use crate::{Entry, Holder, Identity, LogVersion, Refusal};

const ASK_AGAIN: Duration = Duration::from_millis(500);

impl FencedVolume {
    /// Waits until a recovery would find this epoch's opening. Repair needs no more than that: it only
    /// copies what is committed, and nothing reaches the volume before a login has checked it.
    pub async fn opening_recoverable(&self, claim: &Claim) {
        let is_in_ledger = || claim.disk().has_recorded_opening(claim.epoch());
        if claim.disk().attached().is_some() || !is_in_ledger() {
            self.want_superblock(claim.entry().log);
        }
        while !(self.has_written_opening(claim) || is_in_ledger()) {
            either(self.superblock.changed.next(), claim.disk().changed.next()).await;
        }
    }

    /// Waits until the superblock has the opening, after which no restored registry can start a second
    /// history. If the array refuses that write, the fence and the witnesses' ledgers stand in for it.
    pub async fn opening_recorded(&self, claim: &Claim, user: &impl VolumeUser) {
        let is_settled = || self.has_written_opening(claim) || self.is_opening_refused();
        if holds(Rule::SuperblockBeforeServing) {
            self.superblock.changed.until(is_settled).await;
            if !self.has_written_opening(claim) {
                let written = self.superblock.changed.until(|| self.has_written_opening(claim));
                either(written, self.record_refused_opening(claim, user)).await;
            }
        }
    }

    /// A note in the entry lets the ledgers show a second history, should the witnesses fail to prevent one.
    /// A mirror is sure to hear only of an opening, so a guest is served by the next epoch, which has the
    /// note from its start.
    async fn record_refused_opening(&self, claim: &Claim, user: &impl VolumeUser) {
        if claim.disk().second_opening.get() != Some(claim.epoch()) {
            let noted = claim.disk().update(|entry| {
                (entry.epoch == claim.epoch()).then_some(()).ok_or(Refusal::NotOwner)?;
                entry.note_possible_fork(claim.epoch(), None);
                Ok(())
            });
            let is_noted = noted.await.is_ok();
            if !is_noted || claim.disk().attached().is_some() {
                claim.disk().second_opening.set(is_noted.then_some(Epoch(claim.epoch().0 + 1)));
                user.end_claim("the superblock has refused its opening");
                return std::future::pending().await;
            }
        }
        claim.disk().recorded_by_a_peer(claim.epoch()).await;
        if holds(Rule::TellEveryWitness) {
            self.recorded_by_witnesses(claim).await;
        }
    }

    /// The witnesses that have not been retired, or `None` if they cannot stand in for the superblock.
    fn witnesses_to_tell(&self, claim: &Claim, entry: &Entry) -> Option<Vec<HostId>> {
        let witnesses = self.witnesses().to_tell(entry, self.superblock.has_bad_sectors.get())?;
        let fleet = claim.node().fleet.borrow();
        let may_return = |it: &&Identity| !fleet.is_retired(it.host, it.flash);
        Some(witnesses.iter().filter(may_return).map(|it| it.host).collect())
    }

    /// The witnesses that are down or evacuated, and that a takeover from `write_set` might wait for.
    pub fn needed_witnesses(&self, claim: &Claim, write_set: &[Identity]) -> Vec<HostId> {
        let fleet = claim.node().fleet.borrow();
        self.witnesses().still_needed(claim.copies(), |it| {
            write_set.iter().any(|member| member.host == it.host)
                || fleet.takes_duty(it.host)
                || fleet.is_retired(it.host, it.flash)
        })
    }

    /// The witnesses to list as holders, since a full ledger drops disks in which its host has no role. An
    /// evacuation waits for every entry that lists its host, so that host stays only while it is needed.
    pub fn witnesses_to_list(&self, claim: &Claim, write_set: &[Identity]) -> Vec<Holder> {
        let (needed, fleet) =
            (self.needed_witnesses(claim, write_set), claim.node().fleet.borrow());
        let stays = |it: &&Identity| {
            let may_fill = fleet.in_service(it.host) && holds(Rule::WitnessesStayHolders);
            let has_ledger =
                fleet.last_flash(it.host) == Some(it.flash) && !fleet.is_host_retired(it.host);
            (may_fill && has_ledger) || (needed.contains(&it.host) && fleet.is_live(it.host))
        };
        self.witnesses()
            .named()
            .filter(stays)
            .map(|it| Holder { host: it.host, flash: it.flash })
            .collect()
    }

    /// Has the superblock stop naming a former member, which stays a holder until then.
    pub fn release_witness(&self, claim: &Claim, host: HostId) {
        if self.witnesses().named().any(|it| it.host == host) {
            self.want_superblock_in_turn(claim.entry().log);
        }
    }

    /// Waits until the ledger of every witness has the entry as it is now, or a later one. Returns a
    /// version that they all have.
    pub async fn recorded_by_witnesses(&self, claim: &Claim) -> LogVersion {
        loop {
            if let Some(log) = self.ask_witnesses(claim).await {
                return log;
            }
            claim.node().clock.sleep(ASK_AGAIN).await;
        }
    }

    /// One try at [`Self::recorded_by_witnesses`].
    pub async fn ask_witnesses(&self, claim: &Claim) -> Option<LogVersion> {
        let entry = claim.entry();
        let hosts = self.witnesses_to_tell(claim, &entry)?;
        self.tell_witnesses(claim, &entry, &hosts).await.then_some(entry.log)
    }

    async fn tell_witnesses(&self, claim: &Claim, entry: &Entry, hosts: &[HostId]) -> bool {
        let (disk, me) = (claim.disk(), claim.node().me.host);
        if !hosts.iter().all(|host| *host == me || claim.node().fleet.borrow().is_live(*host)) {
            return false;
        }
        let tell = async |host: &HostId| match *host == me {
            true => disk.record().await.is_ok(),
            false => disk.ask(*host, Request::Record).await.is_ok(),
        };
        // Each has recorded what it read from the registry, which might have been restored meanwhile.
        join_all(hosts.iter().map(tell)).await.into_iter().all(|has_recorded| has_recorded)
            && disk.refresh().await.is_ok_and(|now| now.has_history_of(entry))
            && self
                .witnesses_to_tell(claim, entry)
                .is_some_and(|now| now.iter().all(|it| hosts.contains(it)))
    }

    /// Why an epoch whose opening the superblock has refused does not serve, and the hosts that it waits for.
    pub fn why_opening_waits(&self, claim: &Claim) -> Option<(String, Vec<HostId>)> {
        let waiting = "waiting for the array to take the journal's superblock";
        let way_out = "give the volume's pool room, or repair its sectors";
        if claim.phase() > Phase::Open || !self.is_opening_refused() {
            None
        } else if claim.phase() == Phase::Opening {
            let why = format!("{waiting}, because this host's ledger does not work");
            Some((why, Vec::new()))
        } else if let Some(mut hosts) = self.witnesses_to_tell(claim, &claim.entry()) {
            hosts.retain(|host| *host != claim.node().me.host);
            let names = Vec::from_iter(hosts.iter().map(HostId::as_str)).join(" and ");
            let who = if hosts.is_empty() { "any other host" } else { &names };
            let why = format!("{waiting}, or for {who} to record this epoch; {way_out}");
            hosts.retain(|host| claim.node().standing_of(*host).is_none());
            Some((why, hosts))
        } else {
            Some((format!("{waiting}; {way_out}"), Vec::new()))
        }
    }
}
