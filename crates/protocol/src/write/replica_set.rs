//! The members of the write set whose acknowledgements count, and which of them get new records.
//!
//! Just enough members are *active* to commit a record. The others are standbys. When a record is
//! late it goes to them too, which is a *hedge*, and whoever answers first is active from then on.
//! If the owner's own flash is the late one, one more member stays active for as long as that lasts.
//! None of that needs a change in the registry.

use std::cmp::Reverse;
use std::time::Duration;

use tandem_log::{HostId, Seq, Span};

use super::commit_queue::Quorum;
use crate::fullness::Fullness;
use crate::{Identity, Time};

/// A record this late is hedged, unless most are: then it is in a queue, which a copy would join.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(15);
const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);
/// A record this late goes to the array journal as well, and is sent again in case it was lost.
const VERY_LATE: Duration = Duration::from_millis(100);
/// A standby takes over from an active member that is this much fuller, in thousandths.
const IMBALANCE: u16 = 40;
/// On a flooded link, a disk commits this many times what an exchange of mirrors would send again,
/// before it makes another.
const COMMITTED_PER_RESENT: u64 = 32;
/// How long before a disk that is being slowed looks for room at the same standby again.
const SEEK_AGAIN: Duration = Duration::from_secs(5);

/// What the replica set needs to know of the hosts.
pub trait Hosts {
    /// How full a member is, if it answers as the listed incarnation and its flash works.
    fn fullness_of(&self, listed: &Identity) -> Option<Fullness>;
    /// Whether a host answers, and has not begun to miss pings.
    fn is_prompt(&self, host: HostId) -> bool;
    fn own_flash_works(&self) -> bool;
}

/// Some members, a bit for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct MemberSet(u32);

impl MemberSet {
    pub const fn of(slot: u32) -> Self {
        Self(1 << slot)
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn with(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn has(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }
}

impl FromIterator<Self> for MemberSet {
    fn from_iter<I: IntoIterator<Item = Self>>(sets: I) -> Self {
        sets.into_iter().fold(Self::default(), Self::with)
    }
}

pub struct ReplicaSet {
    copies: usize,
    /// How late a record must be, at the least, before it is hedged.
    hedge_after: Duration,
    members: Vec<Member>,
    active: MemberSet,
    /// Whether the entry is known to count the owner's flash, with no change to that under way.
    own_flash_listed: bool,
    /// The smoothed time that an acknowledgement takes.
    round_trip: Duration,
    rotated_at: Option<Seq>,
    exchanged_at: Option<Seq>,
}

struct Member {
    identity: Identity,
    bit: MemberSet,
    /// The highest number of a request that it has acknowledged, and when that answer came.
    granted: Option<(Time, Reverse<Time>)>,
    /// It has had its share of the log, and should make way for another partner.
    spent: bool,
    seek_from: Time,
    /// The smoothed time that its acknowledgements took while it was last active.
    round_trip: Option<Duration>,
}

/// What came of [`ReplicaSet::choose_active`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Choice {
    Unchanged,
    /// A spare member was dropped, which gives waiting records nothing new to try.
    Narrowed,
    /// Waiting records have a new member to go to, or too few.
    Changed,
}

impl ReplicaSet {
    pub fn new(copies: usize, hedge_after: Duration) -> Self {
        Self {
            copies,
            hedge_after,
            members: Vec::new(),
            active: MemberSet::default(),
            own_flash_listed: false,
            round_trip: Duration::ZERO,
            rotated_at: None,
            exchanged_at: None,
        }
    }

    pub fn set_hedge_after(&mut self, hedge_after: Duration) {
        self.hedge_after = hedge_after;
    }

    /// Starts to count a member that the entry lists.
    pub fn add(&mut self, identity: Identity) {
        let used: MemberSet = self.members.iter().map(|member| member.bit).collect();
        let bit = MemberSet::of(used.0.trailing_ones());
        let (granted, spent, seek_from, round_trip) = (None, false, Time(0), None);
        self.members.push(Member { identity, bit, granted, spent, seek_from, round_trip });
    }

    /// Stops counting a member and its lease. Returns its bit, which may be given out again.
    pub fn remove(&mut self, host: HostId) -> Option<MemberSet> {
        let at = self.members.iter().position(|member| member.identity.host == host)?;
        let bit = self.members.remove(at).bit;
        self.active = self.active.without(bit);
        Some(bit)
    }

    pub fn own_flash_listed(&self) -> bool {
        self.own_flash_listed
    }

    pub fn set_own_flash_listed(&mut self, listed: bool) {
        self.own_flash_listed = listed;
    }

    /// The members, in the order in which they joined.
    pub fn members(&self) -> impl Iterator<Item = Identity> + Clone {
        self.members.iter().map(|member| member.identity)
    }

    /// Their hosts, the active ones first.
    pub fn hosts(&self) -> Vec<HostId> {
        self.side(true).chain(self.side(false)).map(|member| member.identity.host).collect()
    }

    /// The hosts of the active ones.
    pub fn mirrors(&self) -> Vec<HostId> {
        self.side(true).map(|member| member.identity.host).collect()
    }

    /// The hosts of the others.
    pub fn standbys(&self) -> impl Iterator<Item = HostId> {
        self.side(false).map(|member| member.identity.host)
    }

    fn side(&self, active: bool) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| self.active.has(member.bit) == active)
    }

    /// Whether a member has had its share of the log.
    pub fn is_spent(&self, host: HostId) -> bool {
        self.members.iter().any(|member| member.identity.host == host && member.spent)
    }

    pub fn quorum(&self, hosts: &impl Hosts) -> Quorum {
        let own_flash_counts = self.own_flash_listed && hosts.own_flash_works();
        Quorum { copies: self.copies, own_flash_counts }
    }

    /// How many members must acknowledge a record, or grant a lease.
    pub fn mirrors_needed(&self, hosts: &impl Hosts) -> usize {
        self.copies - usize::from(self.quorum(hosts).own_flash_counts)
    }

    /// Whether enough members are active for a record to commit without the journal.
    pub fn is_mirrored(&self, hosts: &impl Hosts) -> bool {
        self.active.len() >= self.mirrors_needed(hosts)
    }

    /// The highest number of a request that enough members have acknowledged, or passed.
    pub fn granted(&self, hosts: &impl Hosts) -> Option<Time> {
        let numbers = self.members.iter().filter_map(|member| Some(member.granted?.0));
        let needed = self.mirrors_needed(hosts);
        numbers.clone().filter(|one| numbers.clone().filter(|it| it >= one).count() >= needed).max()
    }

    /// The members to ask for a lease: those that answered the newest request first. So once a standby
    /// has had to answer for a silent mirror, reads go on asking the standby.
    pub fn quickest_to_grant(&self, most: usize) -> impl Iterator<Item = HostId> {
        let merit = |it: &Member| (it.granted, self.active.has(it.bit), it.bit);
        let rank =
            move |one: &Member| self.members.iter().filter(|it| merit(it) > merit(one)).count();
        self.members.iter().filter(move |it| rank(it) < most).map(|it| it.identity.host)
    }

    /// How full the fullest active member is.
    pub fn fullness(&self, hosts: &impl Hosts) -> Fullness {
        self.side(true).filter_map(|it| hosts.fullness_of(&it.identity)).max().unwrap_or_default()
    }

    /// The active members that are not in `sent`, which it adds them to.
    pub fn recipients<'a>(
        &'a self,
        sent: &mut MemberSet,
    ) -> impl Iterator<Item = (HostId, MemberSet)> + use<'a> {
        let before = std::mem::replace(sent, sent.with(self.active));
        self.side(true).filter(move |it| !before.has(it.bit)).map(|it| (it.identity.host, it.bit))
    }

    /// Every member, active or not.
    pub fn all(&self) -> MemberSet {
        self.members.iter().map(|member| member.bit).collect()
    }

    /// Whether enough active members are in a set for a record to commit with those alone.
    pub fn is_enough(&self, hosts: &impl Hosts, members: MemberSet) -> bool {
        MemberSet(self.active.0 & members.0).len() >= self.mirrors_needed(hosts)
    }

    /// The members that new records go to.
    pub fn active(&self) -> MemberSet {
        self.active
    }

    /// Whether new records go to this member.
    pub fn is_active(&self, member: MemberSet) -> bool {
        self.active.has(member)
    }

    /// The member that is this run of a host, if there is one.
    pub fn member(&self, identity: Identity) -> Option<MemberSet> {
        self.members.iter().find(|member| identity.is(&member.identity)).map(|member| member.bit)
    }

    /// Renews a member's lease from `asked_at`, and returns its bit. An answer from any run but the
    /// listed one counts for nothing. Only an answer for records is a sample of the round trip.
    pub fn acknowledged(
        &mut self,
        from: Identity,
        asked_at: Time,
        now: Time,
        for_records: bool,
    ) -> Option<MemberSet> {
        let sample = (now - asked_at).min(self.hedge_delay());
        let member = self.members.iter_mut().find(|member| from.is(&member.identity))?;
        member.granted = member.granted.max(Some((asked_at, Reverse(now))));
        if for_records && self.active.has(member.bit) {
            let smooth = |before: Duration| ((before * 7 + sample) / 8).min(MAX_ROUND_TRIP);
            member.round_trip = Some(member.round_trip.map_or(sample, smooth));
            self.round_trip = smooth(self.round_trip);
        }
        Some(member.bit)
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// How long a record waits before it is hedged.
    pub fn hedge_delay(&self) -> Duration {
        (self.round_trip * 4).min(SLOW_ROUND_TRIP).max(self.round_trip * 2).max(self.hedge_after)
    }

    /// How long a record waits before it goes to the array journal, and is sent again.
    pub fn resend_delay(&self) -> Duration {
        VERY_LATE.max(self.round_trip * 3)
    }

    /// Keeps the active members, unless one is down or full and a standby is not.
    pub fn choose_active(&mut self, hosts: &impl Hosts) -> Choice {
        let rank = |member: &Member| {
            let full = !hosts.fullness_of(&member.identity)?.has_room();
            Some((full, !self.active.has(member.bit), member.bit))
        };
        let mut ranked: Vec<_> = self.members.iter().filter_map(rank).collect();
        ranked.sort_unstable();
        // More than enough are active during a hedge, which only an acknowledgement ends.
        let fit = ranked.iter().filter(|(full, standby, _)| !full && !standby).count();
        let chosen = ranked.iter().take(fit.max(self.mirrors_needed(hosts))).map(|(.., bit)| *bit);
        let before = std::mem::replace(&mut self.active, chosen.collect());
        if before == self.active {
            Choice::Unchanged
        } else if before.has(self.active) && self.is_mirrored(hosts) {
            Choice::Narrowed
        } else {
            Choice::Changed
        }
    }

    /// Makes every member that is up active. Returns whether any of them was a standby.
    pub fn hedge(&mut self, hosts: &impl Hosts) -> bool {
        let up = self.members.iter().filter(|member| hosts.fullness_of(&member.identity).is_some());
        let before = std::mem::replace(&mut self.active, up.map(|member| member.bit).collect());
        !before.has(self.active)
    }

    /// Ends a hedge when a record that went to every active member commits. Of those that have
    /// acknowledged it, as many stay active as it `needed`.
    pub fn keep_quickest(&mut self, needed: usize, sent: MemberSet, acknowledged: MemberSet) {
        let mut quick = self.active.0 & acknowledged.0;
        if sent.has(self.active) && MemberSet(quick).len() >= needed {
            while MemberSet(quick).len() > needed {
                quick &= quick - 1;
            }
            self.active = MemberSet(quick);
        }
    }

    /// The fullest active member and the emptiest standby, of those that are prompt.
    fn best_exchange(&self, hosts: &impl Hosts) -> Option<[(Fullness, MemberSet); 2]> {
        let weigh = |active| {
            let prompt = self.side(active).filter(|member| hosts.is_prompt(member.identity.host));
            prompt.filter_map(|member| Some((hosts.fullness_of(&member.identity)?, member.bit)))
        };
        Some([weigh(true).max()?, weigh(false).min()?])
    }

    /// Leaves the slowest mirror for a standby with room that was much quicker when it was last active. A mirror
    /// that is always slow raises the delay of a hedge above its own time, so no hedge would get away from it.
    pub fn return_to_quicker(&mut self, hosts: &impl Hosts) -> bool {
        let timed = |member: &Member| Some((member.round_trip?, member.bit));
        let is_fit = |member: &&Member| {
            let has_room =
                hosts.fullness_of(&member.identity).is_some_and(|it| it < Fullness::SLOW);
            has_room && !member.spent && hosts.is_prompt(member.identity.host)
        };
        let slowest = self.side(true).filter_map(timed).max();
        let quickest = self.side(false).filter(is_fit).filter_map(timed).min();
        let Some(((slow, out), (quick, into))) = slowest.zip(quickest) else { return false };
        let is_worthwhile = slow > quick * 2 + self.hedge_after;
        if is_worthwhile {
            self.active = self.active.without(out).with(into);
            self.round_trip = quick;
        }
        is_worthwhile
    }

    /// Leaves a mirror that is full enough to slow this disk, for a standby that is well short of
    /// that. Returns whether it did.
    ///
    /// If the standby is late, a hedge brings the disk back, with records that were never charged
    /// for. Trying again at once would let the disk fill the mirror at full speed.
    pub fn seek_room(&mut self, hosts: &impl Hosts, now: Time) -> bool {
        let Some([(fullest, out), (emptiest, into)]) = self.best_exchange(hosts) else {
            return false;
        };
        let standby = self.members.iter_mut().find(|member| member.bit == into);
        let standby = standby.expect("the exchange names a member");
        let worthwhile = fullest > Fullness::SLOW && emptiest.0 + IMBALANCE < Fullness::SLOW.0;
        if !worthwhile || now < standby.seek_from {
            return false;
        }
        standby.seek_from = now + SEEK_AGAIN;
        self.active = self.active.without(out).with(into);
        true
    }

    /// Now and then exchanges the fullest active member for a standby, and returns whether it did.
    /// That evens out the use of flash, gets away from a member that has grown slow, and spreads
    /// the disk's log over many hosts, which can all help to repair it. It would add
    /// `flooding_bytes` to a link that is flooded already, where every member seems slow.
    pub fn rotate(
        &mut self,
        hosts: &impl Hosts,
        committed: Seq,
        rotate_bytes: u64,
        flooding_bytes: u64,
        rng: &mut fastrand::Rng,
    ) -> bool {
        let written_bytes = (*self.rotated_at.get_or_insert(committed)..committed).bytes();
        let Some([(fullest, out), (emptiest, into)]) = self.best_exchange(hosts) else {
            return false;
        };
        let spent = written_bytes >= rotate_bytes && emptiest < Fullness::SLOW;
        let worth_a_try = fullest.0 > emptiest.0 + IMBALANCE || self.round_trip > SLOW_ROUND_TRIP;
        // The exchange is made at random, or every disk would rush to the same host.
        let one_in = if fullest >= Fullness::SHORT && emptiest < fullest { 2 } else { 8 };
        let is_paid_for =
            |at: Seq| (at..committed).bytes() >= flooding_bytes * COMMITTED_PER_RESENT;
        let uneven =
            worth_a_try && rng.u8(..one_in) == 0 && self.exchanged_at.is_none_or(is_paid_for);
        if spent {
            self.rotated_at = Some(committed);
            self.members.iter_mut().for_each(|member| member.spent = member.bit == out);
        }
        if spent || uneven {
            self.exchanged_at = Some(committed);
            self.active = self.active.without(out).with(into);
        }
        spent || uneven
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::FlashId;

    use super::*;
    use crate::Incarnation;

    /// The fullness of `h0` and `h1`, or `None` for one that is down.
    struct Two([Option<u16>; 2]);
    const BOTH_EMPTY: Two = Two([Some(0), Some(0)]);

    impl Hosts for Two {
        fn fullness_of(&self, listed: &Identity) -> Option<Fullness> {
            self.0[listed.flash.0 as usize].map(Fullness)
        }

        fn is_prompt(&self, _: HostId) -> bool {
            true
        }

        fn own_flash_works(&self) -> bool {
            true
        }
    }

    fn member(n: u64) -> Identity {
        Identity {
            host: format!("h{n}").parse().unwrap(),
            incarnation: Incarnation(1),
            flash: FlashId(n),
        }
    }

    fn mirror_and_standby() -> ReplicaSet {
        let mut replicas = ReplicaSet::new(2, Duration::from_micros(500));
        replicas.set_own_flash_listed(true);
        [0, 1].into_iter().for_each(|n| replicas.add(member(n)));
        replicas.choose_active(&BOTH_EMPTY);
        replicas
    }

    fn recipients(replicas: &ReplicaSet, sent: &mut MemberSet) -> Vec<String> {
        replicas.recipients(sent).map(|(host, _)| host.to_string()).collect()
    }

    fn active(replicas: &ReplicaSet) -> Vec<String> {
        recipients(replicas, &mut MemberSet::default())
    }

    #[test]
    fn a_late_record_goes_to_the_standby_which_stays_active_if_it_answers_first() {
        let (mut replicas, mut sent) = (mirror_and_standby(), MemberSet::default());
        assert_eq!(recipients(&replicas, &mut sent), ["h0"]);
        assert!(replicas.hedge(&BOTH_EMPTY));
        assert_eq!(recipients(&replicas, &mut sent), ["h1"]);
        let standby = replicas.acknowledged(member(1), Time(0), Time(1), true).unwrap();
        replicas.keep_quickest(1, sent, standby);
        assert_eq!(active(&replicas), ["h1"]);
    }

    #[test]
    fn a_standby_replaces_a_mirror_that_is_down_or_full() {
        for mirror in [None, Some(1000)] {
            let mut replicas = mirror_and_standby();
            assert_eq!(replicas.choose_active(&Two([mirror, Some(0)])), Choice::Changed);
            assert_eq!(active(&replicas), ["h1"]);
        }
    }

    #[test]
    fn only_the_listed_incarnation_grants_a_lease_and_only_while_it_is_a_member() {
        let mut replicas = mirror_and_standby();
        let restarted = Identity { incarnation: Incarnation(2), ..member(0) };
        assert_eq!(replicas.acknowledged(restarted, Time(5), Time(9), false), None);
        assert!(replicas.granted(&BOTH_EMPTY).is_none());
        replicas.acknowledged(member(0), Time(5), Time(9), false);
        assert_eq!(replicas.granted(&BOTH_EMPTY), Some(Time(5)));
        replicas.remove(member(0).host);
        assert!(replicas.granted(&BOTH_EMPTY).is_none());
    }

    #[test]
    fn without_the_owners_flash_records_and_leases_take_one_more_mirror() {
        let mut replicas = mirror_and_standby();
        replicas.acknowledged(member(0), Time(5), Time(9), false);
        replicas.set_own_flash_listed(false);
        assert!(!replicas.is_mirrored(&BOTH_EMPTY) && replicas.granted(&BOTH_EMPTY).is_none());
        replicas.choose_active(&BOTH_EMPTY);
        assert_eq!(active(&replicas), ["h0", "h1"]);
    }

    #[test]
    fn a_slowed_disk_tries_an_emptier_standby_but_not_twice_in_a_row() {
        let (mut replicas, hosts) = (mirror_and_standby(), Two([Some(820), Some(100)]));
        assert!(replicas.seek_room(&hosts, Time(0)));
        replicas.choose_active(&Two([Some(820), None]));
        assert!(!replicas.seek_room(&hosts, Time(1)));
        assert!(replicas.seek_room(&hosts, Time(0) + SEEK_AGAIN));
    }
}
