//! A second host knows the counter, so that a roll-back is noticed even if the owner is lost with it.
//!
//! The owner tells the hosts whose ledgers have the disk, and answers its guest once one of them has heard.
//! They are among its partners, all of which the next claim asks. A silent host is not waited for, since
//! writes must go through while there are no peers.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{join_all, ready};
use futures_util::stream::FuturesUnordered;
use tandem_log::HostId;

use super::{FencedVolume, VolumeUser};
use crate::disk::Disk;
use crate::limits::HEARTBEAT;
use crate::message::{Reply, Request};
use crate::owner::Claim;
use crate::rules::{Rule, holds};
use crate::task::unless;
use crate::{Stamp, Urgency};

/// How long a host has to answer, and how long if it goes on answering pings.
const PATIENCE: std::ops::Range<Duration> = Duration::from_millis(50)..Duration::from_secs(2);

/// A frame goes to the journal just when a mirror's flash is slow, so no answer waits longer for a ledger.
const LEDGER_PATIENCE: Duration = Duration::from_millis(5);

async fn ask(disk: &Disk, host: HostId, request: Request) -> Option<Reply> {
    let node = &disk.node;
    let falls_silent = async {
        node.clock.sleep(PATIENCE.start).await;
        while node.fleet.borrow().is_prompt(host) {
            node.clock.tick(HEARTBEAT).await;
        }
    };
    let call = node.call(host, Urgency::Guest, PATIENCE.end, disk.id, request);
    Some(unless(falls_silent, call).await??.reply)
}

/// How far another host's ledger has counted, if that answers.
pub async fn ask_for_counter(disk: &Disk, host: HostId) -> Option<Stamp> {
    let node = &disk.node;
    let may_answer = node.fleet.borrow().may_answer(host);
    (may_answer && holds(Rule::AskLastOwnerForCounter)).then_some(())?;
    Some(match ask(disk, host, Request::Counter).await? {
        Reply::Counter(counter) if counter.is_sound() => counter,
        _ => Stamp::default(),
    })
}

impl Disk {
    /// The peer's half of [`FencedVolume::tell_a_peer`].
    pub async fn note_counter(&self, counter: Stamp) -> Option<Reply> {
        let ledger = &self.node.ledger;
        ledger.raise_counter(self.id, counter)?;
        self.node.clock.within(LEDGER_PATIENCE, ledger.record_counter(self.id, counter)).await;
        Some(Reply::Done)
    }
}

impl FencedVolume {
    pub fn set_ledger_partners(&self, hosts: Vec<HostId>) {
        self.ledger_partners.replace(hosts);
    }

    /// Returns once another host knows `counter`, or none that has the disk answers.
    pub(super) async fn tell_a_peer(&self, claim: &Claim, counter: Stamp) {
        if !holds(Rule::TellAPeerTheCounter) {
            return;
        }
        let mut hosts = self.ledger_partners.borrow().clone();
        hosts.extend(claim.entry().write_set.iter().map(|it| it.host));
        hosts.retain(|host| claim.node().fleet.borrow().is_prompt(*host));
        let tell = |host| ask(claim.disk(), host, Request::NoteCounter(counter));
        let replies: FuturesUnordered<_> = hosts.into_iter().map(tell).collect();
        let has_heard = replies.any(|reply| ready(matches!(reply, Some(Reply::Done)))).await;
        self.reporting().note_counter(has_heard);
    }

    /// The highest counter of an earlier epoch that the last owner knows, or any host that it may have told.
    /// If that owner and some of those are silent, they are returned too.
    pub(super) async fn ask_peers_for_counter(
        &self,
        claim: &Claim,
        user: &impl VolumeUser,
    ) -> (Stamp, Vec<HostId>) {
        let entry = claim.entry();
        let last = user.handed_over_by().or(entry.owner.map(|it| it.host));
        let mut hosts = std::collections::BTreeSet::from_iter(last);
        if let Some(last) = last {
            hosts.extend(entry.write_set.iter().map(|it| it.host));
            hosts.extend(claim.node().fleet.borrow().partners_of(last));
            hosts.extend(claim.node().fleet.borrow().usual_partners_of(last));
        }
        let counters = join_all(hosts.iter().map(|it| ask_for_counter(claim.disk(), *it))).await;
        let silent = hosts.into_iter().zip(&counters).filter(|(_, it)| it.is_none()).map(|it| it.0);
        let fleet = claim.node().fleet.borrow();
        let mut silent = Vec::from_iter(
            silent.filter(|it| *it != claim.node().me.host && !fleet.is_host_retired(*it)),
        );
        if silent.len() < 2 || last.is_some_and(|it| !silent.contains(&it)) {
            silent.clear();
        }
        let earlier = counters.into_iter().flatten().filter(|it| it.epoch() < claim.epoch());
        (earlier.max().unwrap_or_default(), silent)
    }
}
