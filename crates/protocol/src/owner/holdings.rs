//! Which holder has which part of the log.
//!
//! What a holder said counts only while it answers as the same incarnation with the same damage
//! count. After any change it is asked again, which catches old flash, empty flash and rot.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use tandem_log::{HostId, SECTOR_BYTES, Seq, Span};

use super::Owner;
use crate::calls::Answer;
use crate::message::{Health, HolderRequest, Inventory, Reply};
use crate::{Entry, Identity, Urgency};

const INVENTORY_PATIENCE: Duration = Duration::from_secs(1);

/// What a sealed holder says that it has, and who and how it was when it said so.
pub struct Testimony {
    pub from: Identity,
    pub health: Health,
    pub inventory: Inventory,
}

/// Only holders that the entry is known to list.
pub struct Holdings(BTreeMap<HostId, Holding>);

#[derive(Default)]
struct Holding {
    /// Who said what is in `have`, and its damage count then.
    said_by: Option<(Identity, u64)>,
    have: RangeSet<Seq>,
    /// Whether `have` is all that it has, and not just what it has acknowledged since.
    complete: bool,
    /// It has nothing of use from here on.
    until: Seq,
}

impl Holdings {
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

    /// How much of the log a holder last said that it has.
    pub fn bytes_at(&self, host: HostId) -> u64 {
        let have = self.0.get(&host).into_iter().flat_map(|holding| holding.have.iter());
        have.map(Span::sectors).sum::<u64>().saturating_mul(SECTOR_BYTES)
    }

    fn current(&mut self, from: Identity, health: Health) -> Option<&mut Holding> {
        let holding = self.0.get_mut(&from.host)?;
        match holding.said_by {
            Some((identity, damage)) if identity == from && damage == health.damage => {}
            Some((identity, damage)) if identity == from && damage > health.damage => return None,
            _ => {
                let said_by = Some((from, health.damage));
                *holding = Holding { said_by, until: holding.until, ..Holding::default() };
            }
        }
        Some(holding)
    }

    pub fn add(&mut self, from: Identity, health: Health, seqs: Range<Seq>) {
        if let Some(holding) = self.0.get_mut(&from.host) {
            holding.until = holding.until.max(seqs.end);
        }
        if let Some(holding) = self.current(from, health).filter(|_| !seqs.is_empty()) {
            holding.have.insert(seqs);
        }
    }

    /// The holder has now said all that it has.
    fn complete(&mut self, from: Identity, health: Health) {
        if let Some(holding) = self.current(from, health) {
            holding.complete = true;
            holding.until = holding.until.min(holding.have.last().map_or(Seq(0), |last| last.end));
        }
    }

    pub fn trim(&mut self, watermark: Seq) {
        if watermark > Seq(0) {
            self.0.values_mut().for_each(|holding| holding.have.remove(Seq(0)..watermark));
        }
    }
}

/// What can be said of one holder now.
pub enum Sight<'a> {
    /// It does not answer, or its flash has failed. Either may pass.
    Down,
    /// It answers, but has yet to say all that it has.
    Partial(&'a RangeSet<Seq>),
    Complete(&'a RangeSet<Seq>),
}

impl<'a> Sight<'a> {
    pub fn have(&self) -> Option<&'a RangeSet<Seq>> {
        match self {
            Self::Down => None,
            Self::Partial(have) | Self::Complete(have) => Some(have),
        }
    }
}

impl Owner {
    /// Looks at every holder.
    pub(super) fn survey<T>(&self, look: impl FnOnce(&[(HostId, Sight)]) -> T) -> T {
        let (holdings, nothing) = (self.holdings.borrow(), RangeSet::new());
        let sights = holdings.0.iter().map(|(host, holding)| {
            let sight = match self.node.standing_of(*host) {
                None => Sight::Down,
                Some((identity, health)) if holding.said_by != Some((identity, health.damage)) => {
                    Sight::Partial(&nothing)
                }
                Some(_) if holding.complete => Sight::Complete(&holding.have),
                Some(_) => Sight::Partial(&holding.have),
            };
            (*host, sight)
        });
        look(&sights.collect::<Vec<_>>())
    }

    /// Seals a holder, and learns what it has.
    pub async fn take_inventory(&self, host: HostId) -> Option<Testimony> {
        let mut testimony = self.inventory_page(host, Seq(0)).await?;
        if !testimony.health.flash.is_readable() {
            return Some(Testimony { inventory: Inventory::default(), ..testimony });
        }
        while let Some(position) = testimony.inventory.continues_at {
            let Testimony { from, health, inventory } = self.inventory_page(host, position).await?;
            // Pages add up only if nothing was lost between them.
            let unchanged = from == testimony.from && health.damage == testimony.health.damage;
            if !unchanged || inventory.continues_at.is_some_and(|next| next <= position) {
                return None;
            }
            let mut have = testimony.inventory.have;
            have.extend(inventory.have);
            testimony.inventory = Inventory { have, ..inventory };
        }
        self.holdings.borrow_mut().complete(testimony.from, testimony.health);
        Some(testimony)
    }

    async fn inventory_page(&self, host: HostId, position: Seq) -> Option<Testimony> {
        let request = HolderRequest::Seal(position);
        let Answer { from, health, reply } =
            self.ask(host, Urgency::Guest, INVENTORY_PATIENCE, request).await?;
        let Reply::Inventory(mut inventory) = reply else { return None };
        inventory.have.retain(|seqs| !seqs.is_empty() && health.flash.is_readable());
        let mut holdings = self.holdings.borrow_mut();
        inventory.have.iter().for_each(|seqs| holdings.add(from, health, seqs.clone()));
        Some(Testimony { from, health, inventory })
    }

    /// The holders that last said that they have a record, whether or not they answer now.
    pub fn holders_of(&self, seq: Seq) -> Vec<HostId> {
        let holdings = self.holdings.borrow();
        holdings.0.iter().filter(|(_, it)| it.have.contains(&seq)).map(|(host, _)| *host).collect()
    }

    /// The holders that answer and may have a record: those known to have it first, this host
    /// before the others.
    pub(super) fn sources(&self, seq: Seq) -> Vec<HostId> {
        let mut sources: Vec<_> = self.survey(|holders| {
            let rank = |(host, sight): &(HostId, Sight)| {
                let has = sight.have()?.contains(&seq);
                let prompt = self.node.fleet.borrow().is_prompt(*host);
                (has || matches!(sight, Sight::Partial(_))).then_some((
                    !has,
                    *host != self.node.me.host,
                    !prompt,
                    *host,
                ))
            };
            holders.iter().filter_map(rank).collect()
        });
        sources.sort_unstable();
        sources.into_iter().map(|(.., host)| host).collect()
    }

    /// The committed log with fewer than `copies` copies in different fault domains, on hosts
    /// that answer, are in service and have working flash. What the array journal has needs no copies.
    pub(super) fn underprotected(&self) -> RangeSet<Seq> {
        let log = self.log_outside_journal();
        let fleet = self.node.fleet.borrow();
        let mut domains: Vec<(HostId, RangeSet<Seq>)> = Vec::new();
        self.survey(|holders| {
            for (host, sight) in holders.iter().filter(|(host, _)| self.node.counts_as_copy(*host))
            {
                let have = sight.have().into_iter().flat_map(RangeSet::iter).cloned();
                match domains.iter_mut().find(|(other, _)| fleet.same_domain(*other, *host)) {
                    Some((_, all)) => all.extend(have),
                    None => domains.push((*host, have.collect())),
                }
            }
        });
        // `at_least[n]` has more than `n` copies in the domains seen so far.
        let mut at_least = vec![RangeSet::new(); self.copies()];
        for (_, have) in domains {
            for n in (1..at_least.len()).rev() {
                let gained: Vec<_> = at_least[n - 1].intersection(&have).collect();
                at_least[n].extend(gained);
            }
            at_least[0].extend(have);
        }
        log.iter().flat_map(|seqs| at_least[self.copies() - 1].gaps(seqs)).collect()
    }

    pub(super) fn log_outside_journal(&self) -> RangeSet<Seq> {
        let mut log = self.entry().log_until(self.committed());
        self.journal.borrow().seqs().for_each(|seqs| log.remove(seqs));
        log
    }

    /// The committed log that no holder that answers has, and the silent ones that may have it.
    pub(super) fn out_of_reach(&self) -> (RangeSet<Seq>, Vec<HostId>) {
        let (entry, fleet) = (self.entry(), self.node.fleet.borrow());
        let retired = |host| {
            entry.holders.iter().any(|it| it.host == host && fleet.is_retired(host, it.flash))
        };
        let (mut missing, mut silent) = (self.log_outside_journal(), Vec::new());
        // Holders of what has been swept are forgotten before the registry has the watermark.
        let swept = Seq(0)..self.sweeps.swept();
        if !swept.is_empty() {
            missing.remove(swept);
        }
        self.survey(|holders| {
            for (host, sight) in holders {
                match sight {
                    Sight::Complete(have) => have.iter().for_each(|it| missing.remove(it.clone())),
                    _ if retired(*host) => {}
                    Sight::Partial(_) => missing.clear(),
                    Sight::Down => silent.push(*host),
                }
            }
        });
        (missing, silent)
    }

    /// The committed log that no holder has, as far as waiting could change that.
    pub(super) fn holes(&self) -> RangeSet<Seq> {
        let (missing, silent) = self.out_of_reach();
        if silent.is_empty() { missing } else { RangeSet::new() }
    }

    pub fn has_holes(&self) -> bool {
        !self.holes().is_empty()
    }
}
