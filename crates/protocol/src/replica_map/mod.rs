//! Which holder has which part of the log.
//!
//! What a holder said counts only while it answers as the same incarnation with the same damage
//! count. After any change it is asked again, which catches old flash, empty flash and rot.

mod part;
mod runs;
mod survey;
#[cfg(test)]
mod tests;

use std::cell::{Cell, Ref, RefCell, RefMut};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use tandem_log::{HostId, SECTOR_BYTES, Seq};

pub use self::part::{Part, Positions};
use self::runs::Runs;
pub use self::survey::{Copies, ReplicaState, Survey};
use crate::message::{Caveats, Health};
use crate::rules::{Rule, holds};
use crate::{Entry, Identity};

/// It has only the holders that the entry is known to list.
#[derive(Default)]
pub struct ReplicaMap {
    holdings: RefCell<BTreeMap<HostId, Holding>>,
    runs: RefCell<Runs>,
    /// How often all that some holder had said has been forgotten.
    lapses: Cell<u64>,
}

#[derive(Default)]
struct Holding {
    /// Who said what the runs have of it, and its damage count then.
    said_by: Option<(Identity, u64)>,
    /// The map's count of lapses when that began.
    lapses: u64,
    /// It has this too. Each write makes it longer, and it joins the runs only when those are looked at.
    growing: Range<Seq>,
    /// A drive that is out of reach may have more, up to here.
    hidden_until: Seq,
    /// Whether the runs show all that it has, and not just what it has acknowledged since.
    complete: bool,
    /// It has nothing of use from here on.
    until: Seq,
    /// The end of the last record that it has been told to give up.
    released_until: Seq,
}

impl Holding {
    fn settle(&mut self, host: HostId, runs: &RefCell<Runs>) {
        if !self.growing.is_empty() {
            runs.borrow_mut().change(&[std::mem::take(&mut self.growing)], &|it| it.add(host));
        }
    }
}

/// The holders that last said that they have a run, whether or not they answer now. Each is marked if it has
/// the run only on a suspect drive, where that can be read but is no copy.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Keepers(Vec<(HostId, bool)>);

impl Keepers {
    pub fn hosts(&self) -> impl Iterator<Item = HostId> {
        self.0.iter().map(|(host, _)| *host)
    }

    pub fn has(&self, host: HostId) -> bool {
        self.hosts().any(|it| it == host)
    }

    fn sound(&self) -> impl Iterator<Item = HostId> {
        self.0.iter().filter(|(_, is_suspect)| !is_suspect).map(|(host, _)| *host)
    }

    fn add(&mut self, host: HostId) {
        self.remove(host);
        self.0.insert(self.0.partition_point(|it| it.0 < host), (host, false));
    }

    fn suspect(&mut self, host: HostId) {
        self.0.iter_mut().filter(|it| it.0 == host).for_each(|it| it.1 = true);
    }

    fn remove(&mut self, host: HostId) {
        self.0.retain(|it| it.0 != host);
    }
}

impl ReplicaMap {
    pub fn new(entry: &Entry, me: HostId) -> Self {
        let hosts = entry.holders.iter().map(|holder| holder.host).chain([me]);
        let holdings =
            hosts.map(|host| (host, Holding { until: Seq::LIMIT, ..Holding::default() }));
        Self { holdings: RefCell::new(holdings.collect()), ..Self::default() }
    }

    /// The epoch is open: only the listed count, and nobody has anything past its start yet.
    pub fn open(&self, entry: &Entry) {
        let mut hosts = Vec::from_iter(self.holdings.borrow().keys().copied());
        hosts.retain(|host| entry.holders.iter().all(|holder| holder.host != *host));
        hosts.into_iter().for_each(|host| self.unlist(host));
        self.holdings
            .borrow_mut()
            .values_mut()
            .for_each(|it| it.until = it.until.min(entry.committed));
    }

    pub fn list(&self, host: HostId) {
        self.holdings.borrow_mut().entry(host).or_default();
    }

    pub fn unlist(&self, host: HostId) {
        self.holdings.borrow_mut().remove(&host);
        self.runs.borrow_mut().change_all(|keepers| keepers.remove(host));
    }

    fn holding(&self, host: HostId) -> Option<RefMut<'_, Holding>> {
        RefMut::filter_map(self.holdings.borrow_mut(), |it| it.get_mut(&host)).ok()
    }

    fn runs(&self) -> Ref<'_, Runs> {
        self.holdings.borrow_mut().iter_mut().for_each(|(host, it)| it.settle(*host, &self.runs));
        self.runs.borrow()
    }

    fn change(&self, ranges: &[Range<Seq>], apply: impl Fn(&mut Keepers)) {
        drop(self.runs());
        self.runs.borrow_mut().change(ranges, &apply);
    }

    pub fn may_have_above(&self, host: HostId, watermark: Seq) -> bool {
        self.holding(host).is_some_and(|holding| holding.until > watermark)
    }

    /// How much of the log a holder last said that it has, whether or not it answers now.
    pub fn bytes_at(&self, host: HostId) -> u64 {
        self.runs().sectors(|keepers| keepers.has(host)).saturating_mul(SECTOR_BYTES)
    }

    /// Notes that a holder has said something of the log up to `end`. Returns it, unless that is out of date.
    fn heard(&self, from: Identity, health: Health, end: Seq) -> Option<RefMut<'_, Holding>> {
        let mut holding = self.holding(from.host)?;
        holding.until = holding.until.max(end);
        match holding.said_by {
            Some((identity, damage)) if identity == from && damage == health.damage => {}
            Some((identity, damage)) if identity == from && damage > health.damage => return None,
            _ => {
                self.lapses.update(|count| count + 1);
                let (said_by, lapses) = (Some((from, health.damage)), self.lapses.get());
                let Holding { until, released_until, .. } = *holding;
                *holding = Holding { said_by, lapses, until, released_until, ..Holding::default() };
                self.runs.borrow_mut().change_all(|keepers| keepers.remove(from.host));
            }
        }
        Some(holding)
    }

    pub fn add(&self, from: Identity, health: Health, seqs: Range<Seq>) {
        let holding = self.heard(from, health, seqs.end);
        let Some(mut holding) = holding.filter(|_| !seqs.is_empty()) else { return };
        if holding.growing.end == seqs.start {
            holding.growing.end = seqs.end;
        } else {
            holding.settle(from.host, &self.runs);
            holding.growing = seqs;
        }
    }

    /// An acknowledgement answers no call, so it may be older than a release.
    pub fn add_acknowledged(&self, from: Identity, health: Health, seqs: Range<Seq>) {
        let holding = self.holding(from.host).filter(|_| holds(Rule::IgnoreReleasedAcks));
        let start = holding.map_or(Seq(0), |it| it.released_until).max(seqs.start);
        self.add(from, health, start.min(seqs.end)..seqs.end);
    }

    /// Stops counting records that a holder is about to give up.
    pub fn forget(&self, host: HostId, released: &[Range<Seq>]) {
        self.change(released, |keepers| keepers.remove(host));
        let Some(mut holding) = self.holding(host) else { return };
        holding.released_until = holding.released_until.max(end_of(released));
    }

    /// What a holder has said still counts, but it may have more.
    pub fn ask_again(&self, host: HostId) {
        self.holding(host).into_iter().for_each(|mut holding| holding.complete = false);
    }

    /// Takes in some or all of a holder's inventory.
    pub fn add_listed(
        &self,
        from: Identity,
        health: Health,
        have: &[Range<Seq>],
        caveats: &Caveats,
    ) {
        // Flash that is out of reach lists nothing, and is still waited for if it last had a record.
        if !have.is_empty() && self.heard(from, health, end_of(have)).is_some() {
            self.change(have, |keepers| keepers.add(from.host));
            if holds(Rule::SuspectDriveIsNoCopy) {
                self.change(&caveats.suspect, |keepers| keepers.suspect(from.host));
            }
        }
    }

    /// Changes whenever the map forgets what a holder has said.
    pub fn lapses(&self, host: HostId) -> Option<u64> {
        self.holding(host).map(|holding| holding.lapses)
    }

    /// The holder has now said all that it has, and `have` is all its pages. They are taken in again if `lapses`
    /// has changed since the first, because a late answer from an earlier run may have made this map forget them.
    pub fn complete(
        &self,
        from: Identity,
        health: Health,
        have: &[Range<Seq>],
        caveats: &Caveats,
        lapses: Option<u64>,
    ) {
        if self.heard(from, health, Seq(0)).is_none() {
            return;
        }
        if self.lapses(from.host) != lapses {
            self.add_listed(from, health, have, caveats);
        }
        let runs = self.runs();
        let listed_until = runs.end_of(&runs.choose(|it| it.has(from.host))).unwrap_or_default();
        let mut holding = self.holding(from.host).expect("it was just heard");
        holding.complete = true;
        holding.hidden_until = caveats.hidden_until();
        let hidden_until =
            if holds(Rule::KeepPartialHolder) { holding.hidden_until } else { Seq(0) };
        holding.until = holding.until.min(listed_until.max(hidden_until));
    }

    /// Whether a drive of this holder that is out of reach may have the record at `seq`, or a later one.
    pub fn may_hide(&self, host: HostId, seq: Seq) -> bool {
        self.holding(host).is_some_and(|holding| holding.hidden_until > seq)
    }

    pub fn trim(&self, watermark: Seq) {
        self.change(&[Seq(0)..watermark], |keepers| keepers.0.clear());
    }

    pub fn keepers_at(&self, seq: Seq) -> Ref<'_, Keepers> {
        Ref::map(self.runs(), |runs| runs.keepers_at(seq))
    }

    /// The part of `log` whose holders pass a test.
    pub fn part(
        &self,
        log: impl Into<Positions>,
        is_wanted: impl Fn(&Keepers) -> bool,
    ) -> Part<'_> {
        let runs = self.runs();
        Part { choice: runs.choose(is_wanted), among: Rc::new(log.into()), runs }
    }

    /// The state of each holder. `standing` says who and how a host is now, if it can be read from.
    pub fn survey(&self, standing: impl Fn(HostId) -> Option<(Identity, Health)>) -> Survey {
        let state_of = |(host, holding): (&HostId, &Holding)| {
            let is_current = |(identity, health): (_, Health)| {
                holding.said_by == Some((identity, health.damage))
            };
            let state = match standing(*host).map(is_current) {
                None => ReplicaState::Down,
                Some(false) => ReplicaState::Outdated,
                Some(true) if holding.complete => ReplicaState::Complete,
                Some(true) => ReplicaState::Partial,
            };
            (*host, state)
        };
        Survey(self.holdings.borrow().iter().map(state_of).collect())
    }
}

fn end_of(ranges: &[Range<Seq>]) -> Seq {
    ranges.iter().map(|seqs| seqs.end).max().unwrap_or_default()
}
