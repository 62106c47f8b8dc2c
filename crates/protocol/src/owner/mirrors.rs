//! The members of the write set whose acknowledgements count, and which of them get new records.
//!
//! `copies - 1` members are *active*. The others are standbys. When a record is late it goes to
//! them too, and whoever answers first is active from then on. That needs no registry change.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use tandem_log::{HostId, Seq};

use super::Owner;
use super::commit::Pending;
use crate::holder::Fullness;
use crate::message::{Asked, Body, Health};
use crate::rules::{Rule, holds};
use crate::{Identity, Lane, Time};

/// A record this late is hedged, unless most are: then it is in a queue, which a copy would join.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(15);
const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);
/// A standby takes over from an active member that is this much fuller, in thousandths.
const IMBALANCE: u16 = 40;
/// How long before a disk that is being slowed looks for room at the same standby again.
const SEEK_AGAIN: Duration = Duration::from_secs(5);

/// Some members, a bit for each.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct MemberSet(u32);

impl MemberSet {
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    fn has(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }
}

#[derive(Default)]
pub struct Mirrors {
    pub(super) members: Vec<Member>,
    active: MemberSet,
    /// The smoothed time that an acknowledgement takes.
    pub(super) round_trip: Duration,
    rotated_at: Option<Seq>,
}

pub(super) struct Member {
    pub identity: Identity,
    bit: MemberSet,
    pub lease_from: Option<Time>,
    /// It has had its share of the log, and should make way for another partner.
    pub spent: bool,
    seek_from: Time,
}

impl Identity {
    /// Whether this is the run that `listed` names. Any other may have forgotten a seal.
    pub(crate) fn is(&self, listed: &Self) -> bool {
        self == listed || (self.host == listed.host && !holds(Rule::Incarnations))
    }
}

impl Owner {
    pub(super) fn asking(&self) -> Asked {
        Asked { disk: self.disk.id, epoch: self.epoch, at: self.node.now() }
    }

    /// How a member is, if it answers as the incarnation that is listed and its flash works.
    pub(super) fn health_of(&self, member: &Member) -> Option<Health> {
        let (identity, health) = self.node.fleet.borrow().up(member.identity.host)?;
        (identity.is(&member.identity) && health.flash.is_working()).then_some(health)
    }

    /// Starts to count members that the entry lists.
    pub(super) fn enlist(&self, joining: &[Identity]) {
        let mut mirrors = self.mirrors.borrow_mut();
        for &identity in joining {
            let used = mirrors.members.iter().fold(0, |used, member| used | member.bit.0);
            let bit = MemberSet(1 << u32::trailing_ones(used));
            let seek_from = Time(0);
            mirrors.members.push(Member {
                identity,
                bit,
                lease_from: None,
                spent: false,
                seek_from,
            });
            self.holdings.borrow_mut().list(identity.host);
        }
        drop(mirrors);
        self.choose_active();
    }

    /// Stops counting a member: its lease, and its acknowledgements of uncommitted records.
    pub(super) fn dismiss(&self, host: HostId) {
        let mut mirrors = self.mirrors.borrow_mut();
        let Some(at) = mirrors.members.iter().position(|it| it.identity.host == host) else {
            return;
        };
        let others = !mirrors.members.remove(at).bit.0;
        mirrors.active.0 &= others;
        // A read may be about to rely on its lease.
        self.lease.wanted.notify();
        for pending in &mut self.tail.borrow_mut().pending {
            pending.sent.0 &= others;
            pending.acknowledged.0 &= others;
        }
    }

    /// Keeps the active members unless one is down or full and a standby is not.
    pub(super) fn choose_active(&self) {
        let active = {
            let mirrors = self.mirrors.borrow();
            let rank = |member: &Member| {
                let full = !self.health_of(member)?.fullness.has_room();
                Some((full, !mirrors.active.has(member.bit), member.bit.0))
            };
            let mut ranked: Vec<_> = mirrors.members.iter().filter_map(rank).collect();
            ranked.sort_unstable();
            // More than enough are active during a hedge, which only an acknowledgement ends.
            let fit = ranked.iter().filter(|(full, standby, _)| !full && !standby).count();
            ranked
                .iter()
                .take(fit.max(self.mirrors_needed()))
                .fold(0, |active, (.., bit)| active | bit)
        };
        let (before, active) = (self.mirrors.borrow().active, MemberSet(active));
        if before != active {
            self.activate(active);
            // Merely dropping a spare gives waiting records nothing new to try.
            if !before.has(active) || !self.is_mirrored() {
                self.alarm.set(self.node.now());
            }
        }
    }

    fn activate(&self, members: MemberSet) {
        self.mirrors.borrow_mut().active = members;
        self.tail.borrow_mut().pending.iter_mut().for_each(|it| self.send_to_mirrors(it));
    }

    pub(super) fn send_to_mirrors(&self, pending: &mut Pending) {
        let mirrors = self.mirrors.borrow();
        for member in &mirrors.members {
            if mirrors.active.has(member.bit) && !pending.sent.has(member.bit) {
                pending.sent.0 |= member.bit.0;
                let append =
                    Body::Append { asked: self.asking(), record: pending.record.bytes().clone() };
                self.node.send(member.identity.host, Lane::Fast, append);
            }
        }
    }

    pub fn acknowledged(
        self: &Rc<Self>,
        from: Identity,
        asked: Asked,
        seqs: Range<Seq>,
        health: Health,
    ) {
        let now = self.node.now();
        if asked.epoch != self.epoch || asked.at > now {
            return;
        }
        self.holdings.borrow_mut().add(from, health, seqs.clone());
        let bit = {
            let mirrors = &mut *self.mirrors.borrow_mut();
            let Some(member) = mirrors.members.iter_mut().find(|it| from.is(&it.identity)) else {
                return;
            };
            member.lease_from = member.lease_from.max(Some(asked.at));
            if !seqs.is_empty() && mirrors.active.has(member.bit) {
                let sample = (now - asked.at).min(self.hedge_delay_after(mirrors.round_trip));
                mirrors.round_trip = ((mirrors.round_trip * 7 + sample) / 8).min(MAX_ROUND_TRIP);
            }
            member.bit
        };
        self.lease.renewed.notify();
        self.tail.borrow_mut().within(&seqs).for_each(|pending| pending.acknowledged.0 |= bit.0);
        self.advance();
    }

    fn hedge_delay_after(&self, round_trip: Duration) -> Duration {
        (round_trip * 4).min(SLOW_ROUND_TRIP).max(round_trip * 2).max(self.node.tuning.hedge_after)
    }

    pub(super) fn hedge_delay(&self) -> Duration {
        self.hedge_delay_after(self.mirrors.borrow().round_trip)
    }

    /// Sends the uncommitted records to every member that is up.
    pub(super) fn hedge(&self) {
        let (all, active) = {
            let mirrors = self.mirrors.borrow();
            let up = mirrors.members.iter().filter(|member| self.health_of(member).is_some());
            (MemberSet(up.fold(0, |all, member| all | member.bit.0)), mirrors.active)
        };
        self.node.counters.borrow_mut().hedges += u64::from(!active.has(all));
        self.activate(all);
    }

    /// Ends a hedge when a record that went to every active member commits.
    pub(super) fn keep_quickest(&self, sent: MemberSet, acknowledged: MemberSet) {
        let mut mirrors = self.mirrors.borrow_mut();
        let mut quick = MemberSet(mirrors.active.0 & acknowledged.0);
        if sent.has(mirrors.active) && quick.len() >= self.mirrors_needed() {
            while quick.len() > self.mirrors_needed() {
                quick.0 &= quick.0 - 1;
            }
            mirrors.active = quick;
        }
    }

    /// Of the members that are prompt, each with its bit.
    fn fullest_active_and_emptiest_standby(&self) -> Option<[(Fullness, u32); 2]> {
        let mirrors = self.mirrors.borrow();
        let prompt = |member: &&Member| self.node.fleet.borrow().is_prompt(member.identity.host);
        let weigh = |member: &Member| Some((self.health_of(member)?.fullness, member.bit.0));
        let side = |active: bool| {
            let members = mirrors.members.iter().filter(prompt);
            let all = mirrors.active;
            members.filter(move |member| all.has(member.bit) == active).filter_map(weigh)
        };
        Some([side(true).max()?, side(false).min()?])
    }

    /// Leaves a mirror that is full enough to slow this disk, for a standby that is well short of it.
    ///
    /// If the standby is late, a hedge brings the disk back, with records that were never charged
    /// for. Trying again at once would let it fill the mirror at full speed.
    pub(super) fn seek_room(&self) {
        if let Some([(fullest, out), (emptiest, into)]) = self.fullest_active_and_emptiest_standby()
            && fullest > Fullness::SLOW
            && emptiest.0 + IMBALANCE < Fullness::SLOW.0
        {
            let (now, mut mirrors) = (self.node.now(), self.mirrors.borrow_mut());
            let active = MemberSet(mirrors.active.0 & !out | into);
            let standby = mirrors.members.iter_mut().find(|member| member.bit.0 == into);
            let Some(standby) = standby.filter(|it| now >= it.seek_from) else { return };
            standby.seek_from = now + SEEK_AGAIN;
            drop(mirrors);
            self.activate(active);
        }
    }

    /// Now and then swaps the fullest active member with a standby: to even out the use of flash,
    /// to get away from one that has grown slow, and so that a disk's log is spread over many
    /// hosts, which can all help to repair it.
    pub(super) fn vary_mirrors(&self) {
        let committed = self.committed();
        let extremes = self.fullest_active_and_emptiest_standby();
        let mut mirrors = self.mirrors.borrow_mut();
        let written_bytes = (committed - *mirrors.rotated_at.get_or_insert(committed)) * 512;
        let Some([(fullest, out), (emptiest, into)]) = extremes else { return };
        let rotate = written_bytes >= self.node.tuning.rotate_bytes && emptiest < Fullness::SLOW;
        // At random, or every disk would rush to the same host.
        let worth_a_try =
            fullest.0 > emptiest.0 + IMBALANCE || mirrors.round_trip > SLOW_ROUND_TRIP;
        let one_in = if fullest >= Fullness::SHORT && emptiest < fullest { 2 } else { 8 };
        let uneven = worth_a_try && self.node.rng.borrow_mut().u8(..one_in) == 0;
        if rotate {
            mirrors.rotated_at = Some(committed);
            mirrors.members.iter_mut().for_each(|member| member.spent = member.bit.0 == out);
        }
        if rotate || uneven {
            let active = MemberSet(mirrors.active.0 & !out | into);
            drop(mirrors);
            self.activate(active);
        }
    }

    /// Whether enough members are up for a record to commit without the journal.
    pub(super) fn is_mirrored(&self) -> bool {
        self.mirrors.borrow().active.len() >= self.mirrors_needed()
    }

    pub(super) fn mirrors_needed(&self) -> usize {
        self.copies() - usize::from(self.own_flash_counts())
    }

    pub(super) fn own_flash_counts(&self) -> bool {
        self.own_flash_listed.get() && self.node.flash_state().is_working()
    }

    /// The members, active ones first.
    pub(super) fn member_hosts(&self) -> Vec<HostId> {
        let mirrors = self.mirrors.borrow();
        let mut members: Vec<_> = mirrors.members.iter().collect();
        members.sort_by_key(|member| !mirrors.active.has(member.bit));
        members.iter().map(|member| member.identity.host).collect()
    }

    pub(super) fn mirror_fullness(&self) -> Fullness {
        let mirrors = self.mirrors.borrow();
        let active = mirrors.members.iter().filter(|member| mirrors.active.has(member.bit));
        active.filter_map(|it| Some(self.health_of(it)?.fullness)).max().unwrap_or_default()
    }
}
