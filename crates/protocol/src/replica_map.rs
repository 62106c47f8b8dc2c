//! Which holder has which part of the log.
//!
//! What a holder said counts only while it answers as the same incarnation with the same damage
//! count. After any change it is asked again, which catches old flash, empty flash and rot.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::LazyLock;

use rangemap::RangeSet;
use tandem_log::{HostId, SECTOR_BYTES, Seq, Span};

use crate::message::{Caveats, Health};
use crate::rules::{Rule, holds};
use crate::{Entry, Identity};

/// It has only the holders that the entry is known to list.
pub struct ReplicaMap(BTreeMap<HostId, Holding>);

#[derive(Default)]
struct Holding {
    /// Who said what is in `have`, and its damage count then.
    said_by: Option<(Identity, u64)>,
    have: RangeSet<Seq>,
    /// The part of `have` that is only on suspect drives, and so is no copy.
    suspect: RangeSet<Seq>,
    /// A drive that is out of reach may have more than `have`, up to here.
    hidden_until: Seq,
    /// Whether `have` is all that it has, and not just what it has acknowledged since.
    complete: bool,
    /// It has nothing of use from here on.
    until: Seq,
    /// The end of the last record that it has been told to give up.
    released_until: Seq,
}

impl ReplicaMap {
    pub fn new(entry: &Entry, me: HostId) -> Self {
        let hosts = entry.holders.iter().map(|holder| holder.host).chain([me]);
        Self(
            hosts.map(|host| (host, Holding { until: Seq::LIMIT, ..Holding::default() })).collect(),
        )
    }

    /// The epoch is open: only the listed count, and nobody has anything past its start yet.
    pub fn open(&mut self, entry: &Entry) {
        self.0.retain(|host, _| entry.holders.iter().any(|holder| holder.host == *host));
        self.0.values_mut().for_each(|holding| holding.until = holding.until.min(entry.committed));
    }

    pub fn list(&mut self, host: HostId) {
        self.0.entry(host).or_default();
    }

    pub fn unlist(&mut self, host: HostId) {
        self.0.remove(&host);
    }

    pub fn may_have_above(&self, host: HostId, watermark: Seq) -> bool {
        self.0.get(&host).is_some_and(|holding| holding.until > watermark)
    }

    /// What a holder last said that it has, whether or not it answers now.
    pub fn last_said(&self, host: HostId) -> impl Iterator<Item = &Range<Seq>> {
        self.0.get(&host).into_iter().flat_map(|holding| holding.have.iter())
    }

    /// How much of the log that is.
    pub fn bytes_at(&self, host: HostId) -> u64 {
        self.last_said(host).map(Span::sectors).sum::<u64>().saturating_mul(SECTOR_BYTES)
    }

    fn current(&mut self, from: Identity, health: Health) -> Option<&mut Holding> {
        let holding = self.0.get_mut(&from.host)?;
        match holding.said_by {
            Some((identity, damage)) if identity == from && damage == health.damage => {}
            Some((identity, damage)) if identity == from && damage > health.damage => return None,
            _ => {
                let said_by = Some((from, health.damage));
                let Holding { until, released_until, .. } = *holding;
                *holding = Holding { said_by, until, released_until, ..Holding::default() };
            }
        }
        Some(holding)
    }

    pub fn add(&mut self, from: Identity, health: Health, seqs: Range<Seq>) {
        if let Some(holding) = self.0.get_mut(&from.host) {
            holding.until = holding.until.max(seqs.end);
        }
        if let Some(holding) = self.current(from, health).filter(|_| !seqs.is_empty()) {
            if !holding.suspect.is_empty() {
                holding.suspect.remove(seqs.clone());
            }
            holding.have.insert(seqs);
        }
    }

    /// An acknowledgement answers no call, so it may be older than a release.
    pub fn add_acknowledged(&mut self, from: Identity, health: Health, seqs: Range<Seq>) {
        let holding = self.0.get(&from.host).filter(|_| holds(Rule::IgnoreReleasedAcks));
        let start = holding.map_or(Seq(0), |it| it.released_until).max(seqs.start);
        self.add(from, health, start.min(seqs.end)..seqs.end);
    }

    /// Stops counting records that a holder is about to give up.
    pub fn forget(&mut self, host: HostId, released: &[Range<Seq>]) {
        let Some(holding) = self.0.get_mut(&host) else { return };
        for seqs in released {
            holding.have.remove(seqs.clone());
            holding.released_until = holding.released_until.max(seqs.end);
        }
    }

    /// What a holder has said still counts, but it may have more.
    pub fn ask_again(&mut self, host: HostId) {
        self.0.entry(host).and_modify(|holding| holding.complete = false);
    }

    /// Takes in some or all of a holder's inventory.
    pub fn add_listed(
        &mut self,
        from: Identity,
        health: Health,
        have: &[Range<Seq>],
        caveats: &Caveats,
    ) {
        have.iter().for_each(|seqs| self.add(from, health, seqs.clone()));
        for seqs in caveats.suspect.iter().filter(|_| holds(Rule::SuspectDriveIsNoCopy)) {
            self.current(from, health).into_iter().for_each(|it| it.suspect.insert(seqs.clone()));
        }
    }

    /// The holder has now said all that it has. `have` is all of it, and not just the last page: a
    /// late answer from an earlier run may have made this map forget the pages before.
    pub fn complete(
        &mut self,
        from: Identity,
        health: Health,
        have: &[Range<Seq>],
        caveats: &Caveats,
    ) {
        self.add_listed(from, health, have, caveats);
        if let Some(holding) = self.current(from, health) {
            holding.complete = true;
            holding.hidden_until = caveats.hidden_until();
            let listed_until = holding.have.last().map_or(Seq(0), |last| last.end);
            let hidden_until =
                if holds(Rule::KeepPartialHolder) { holding.hidden_until } else { Seq(0) };
            holding.until = holding.until.min(listed_until.max(hidden_until));
        }
    }

    /// Whether a drive of this holder that is out of reach may have the record at `seq`, or a later one.
    pub fn may_hide(&self, host: HostId, seq: Seq) -> bool {
        self.0.get(&host).is_some_and(|holding| holding.hidden_until > seq)
    }

    /// The records that a listed holder can produce, and that do not count as copies.
    pub fn suspect_at(&self, host: HostId) -> &RangeSet<Seq> {
        &self.0[&host].suspect
    }

    /// The part of what a listed holder has that counts as copies.
    pub fn without_suspect(&self, host: HostId, have: &RangeSet<Seq>) -> RangeSet<Seq> {
        let mut have = have.clone();
        self.suspect_at(host).iter().for_each(|seqs| have.remove(seqs.clone()));
        have
    }

    pub fn trim(&mut self, watermark: Seq) {
        if watermark > Seq(0) {
            self.0.values_mut().for_each(|holding| holding.have.remove(Seq(0)..watermark));
        }
    }

    /// The holders that last said that they have a record, whether or not they answer now.
    pub fn holders_of(&self, seq: Seq) -> Vec<HostId> {
        self.0.iter().filter(|(_, it)| it.have.contains(&seq)).map(|(host, _)| *host).collect()
    }

    /// The state of each holder. `standing` says who and how a host is now, if it can be read from.
    pub fn survey(
        &self,
        standing: impl Fn(HostId) -> Option<(Identity, Health)>,
    ) -> Vec<(HostId, ReplicaState<'_>)> {
        static NOTHING: LazyLock<RangeSet<Seq>> = LazyLock::new(RangeSet::new);
        let states = self.0.iter().map(|(host, holding)| {
            let is_current = |(identity, health): (_, Health)| {
                holding.said_by == Some((identity, health.damage))
            };
            let state = match standing(*host).map(is_current) {
                None => ReplicaState::Down,
                Some(false) => ReplicaState::Partial(&NOTHING),
                Some(true) if holding.complete => ReplicaState::Complete(&holding.have),
                Some(true) => ReplicaState::Partial(&holding.have),
            };
            (*host, state)
        });
        states.collect()
    }
}

/// What can be said of one holder now.
pub enum ReplicaState<'a> {
    /// It does not answer, or its flash has failed. Either may pass.
    Down,
    /// It answers, but has yet to say all that it has.
    Partial(&'a RangeSet<Seq>),
    Complete(&'a RangeSet<Seq>),
}

impl<'a> ReplicaState<'a> {
    pub fn have(&self) -> Option<&'a RangeSet<Seq>> {
        match self {
            Self::Down => None,
            Self::Partial(have) | Self::Complete(have) => Some(have),
        }
    }
}

/// The part of `log` that these holders have in fewer than `copies` fault domains.
pub fn short_of_copies(
    log: &RangeSet<Seq>,
    copies: usize,
    holders: impl Iterator<Item = (HostId, RangeSet<Seq>)>,
    same_domain: impl Fn(HostId, HostId) -> bool,
) -> RangeSet<Seq> {
    let mut domains: Vec<(HostId, RangeSet<Seq>)> = Vec::new();
    for (host, have) in holders {
        match domains.iter_mut().find(|(other, _)| same_domain(*other, host)) {
            Some((_, all)) => all.extend(have),
            None => domains.push((host, have)),
        }
    }
    // `more_than[n]` has more than `n` copies in the domains seen so far.
    let mut more_than = vec![RangeSet::new(); copies];
    for (_, have) in domains {
        for n in (1..copies).rev() {
            let gained: Vec<_> = more_than[n - 1].intersection(&have).collect();
            more_than[n].extend(gained);
        }
        more_than[0].extend(have);
    }
    log.iter().flat_map(|seqs| more_than[copies - 1].gaps(seqs)).collect()
}

#[cfg(test)]
mod tests {
    use tandem_log::FlashId;

    use super::*;
    use crate::Incarnation;

    fn run(host: &str, incarnation: u64) -> Identity {
        Identity {
            host: host.parse().unwrap(),
            incarnation: Incarnation(incarnation),
            flash: FlashId(1),
        }
    }

    fn damaged(damage: u64) -> Health {
        Health { damage, ..Health::default() }
    }

    fn set(seqs: Range<u64>) -> RangeSet<Seq> {
        [Seq(seqs.start)..Seq(seqs.end)].into_iter().collect()
    }

    fn map_with_ten_sectors() -> ReplicaMap {
        let mut map = ReplicaMap(BTreeMap::new());
        map.list(run("a", 1).host);
        map.add(run("a", 1), damaged(1), Seq(0)..Seq(10));
        map.complete(run("a", 1), damaged(1), &[], &Caveats::default());
        map
    }

    #[test]
    fn what_a_holder_said_stops_counting_when_it_restarts_or_finds_damage() {
        let map = map_with_ten_sectors();
        let have = |standing| map.survey(|_| standing)[0].1.have().cloned();
        assert_eq!(have(Some((run("a", 1), damaged(1)))), Some(set(0..10)));
        assert_eq!(have(Some((run("a", 2), damaged(1)))), Some(RangeSet::new()));
        assert_eq!(have(Some((run("a", 1), damaged(2)))), Some(RangeSet::new()));
        assert_eq!(have(None), None);
    }

    #[test]
    fn an_answer_from_before_the_last_damage_adds_nothing_but_keeps_the_holder_listed() {
        let mut map = map_with_ten_sectors();
        map.add(run("a", 1), damaged(0), Seq(10)..Seq(20));
        assert!(map.holders_of(Seq(15)).is_empty());
        assert!(map.may_have_above(run("a", 1).host, Seq(15)));
    }

    #[test]
    fn a_late_answer_from_an_earlier_run_takes_no_page_out_of_an_inventory() {
        let (mut map, health) = (map_with_ten_sectors(), damaged(0));
        let pages = [Seq(0)..Seq(10), Seq(10)..Seq(20)];
        map.add(run("a", 2), health, pages[0].clone());
        map.add(run("a", 1), damaged(1), Seq(10)..Seq(20));
        map.add(run("a", 2), health, pages[1].clone());
        map.complete(run("a", 2), health, &pages, &Caveats::default());
        let survey = map.survey(|_| Some((run("a", 2), health)));
        assert!(matches!(survey[0].1, ReplicaState::Complete(have) if *have == set(0..20)));
    }

    #[test]
    fn two_copies_in_one_fault_domain_count_as_one() {
        let (all, half) = (set(0..10), set(0..5));
        let holders = [("a1", &all), ("a2", &all), ("b1", &half)]
            .map(|(it, have)| (run(it, 1).host, have.clone()));
        let same_rack = |one: HostId, other: HostId| one.as_str()[..1] == other.as_str()[..1];
        assert_eq!(short_of_copies(&all, 2, holders.clone().into_iter(), same_rack), set(5..10));
        assert_eq!(short_of_copies(&all, 3, holders.into_iter(), same_rack), all);
    }
}
