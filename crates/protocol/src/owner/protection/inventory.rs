//! Asking holders what they have, and what that means for the log's protection.

use futures_util::future::join_all;
use rangemap::RangeSet;
use tandem_log::{HostId, Seq};

use super::Protection;
use crate::calls::Answer;
use crate::limits::INVENTORY_TIMEOUT;
use crate::message::{Caveats, Health, HolderRequest, Inventory, Reply};
use crate::owner::Claim;
use crate::replica_map::{ReplicaState, short_of_copies};
use crate::rules::{Rule, holds};
use crate::{Identity, Urgency};

/// What a sealed holder says that it has, and who and how it was when it said so.
pub struct SealReply {
    pub from: Identity,
    pub health: Health,
    pub inventory: Inventory,
    pub caveats: Caveats,
}

impl Protection {
    /// Forgets what is below the watermark, and asks each holder whose inventory is incomplete.
    pub async fn update_inventories(&self, claim: &Claim) {
        self.replica_map.borrow_mut().trim(claim.watermark());
        let unasked: Vec<_> = self.survey(claim, |holders| {
            let unasked =
                holders.iter().filter(|(_, state)| matches!(state, ReplicaState::Partial(_)));
            unasked.map(|(host, _)| *host).collect()
        });
        join_all(unasked.iter().map(|host| self.take_inventory(claim, *host))).await;
    }

    /// Looks at every holder.
    pub fn survey<T>(&self, claim: &Claim, look: impl FnOnce(&[(HostId, ReplicaState)]) -> T) -> T {
        look(&self.replica_map.borrow().survey(|host| claim.node().standing_of(host)))
    }

    /// Seals a holder, and learns what it has.
    pub async fn take_inventory(&self, claim: &Claim, host: HostId) -> Option<SealReply> {
        let mut sealed = self.inventory_page(claim, host, Seq(0)).await?;
        if !sealed.health.flash.is_readable() {
            return Some(SealReply { inventory: Inventory::default(), ..sealed });
        }
        while let Some(position) = sealed.inventory.continues_at {
            let SealReply { from, health, inventory, caveats } =
                self.inventory_page(claim, host, position).await?;
            // Pages add up only if nothing was lost between them.
            let unchanged = from == sealed.from && health.damage == sealed.health.damage;
            if !unchanged || inventory.continues_at.is_some_and(|next| next <= position) {
                return None;
            }
            let mut have = sealed.inventory.have;
            have.extend(inventory.have);
            let damaged_until = inventory.damaged_until.max(sealed.inventory.damaged_until);
            sealed.inventory = Inventory { have, damaged_until, ..inventory };
            sealed.caveats.suspect.extend(caveats.suspect);
            sealed.caveats.away_until = caveats.away_until.max(sealed.caveats.away_until);
        }
        let SealReply { from, health, inventory, caveats } = &sealed;
        self.replica_map.borrow_mut().complete(*from, *health, &inventory.have, caveats);
        Some(sealed)
    }

    async fn inventory_page(
        &self,
        claim: &Claim,
        host: HostId,
        position: Seq,
    ) -> Option<SealReply> {
        let request = HolderRequest::Seal(position);
        let Answer { from, health, reply } =
            self.ask(claim, host, Urgency::Guest, INVENTORY_TIMEOUT, request).await?;
        let (mut inventory, mut caveats) = match reply {
            Reply::Inventory(inventory) => (inventory, Caveats::default()),
            Reply::PartialInventory(both) => *both,
            _ => return None,
        };
        if claim.entry().strays.contains(&host) {
            // It is no witness of what a member acknowledged, any more than one that has lost its flash.
            inventory = Inventory { damaged_until: Seq::LIMIT, ..Inventory::default() };
            (caveats.suspect, caveats.away_until) = Default::default();
        }
        // No record or summary can have such a commit point or such a range, so this is no answer.
        if inventory.committed.is_fill() || inventory.have.iter().any(|it| it.start > it.end) {
            return None;
        }
        inventory.have.retain(|seqs| !seqs.is_empty() && health.flash.is_readable());
        caveats.suspect.retain(|seqs| !seqs.is_empty());
        self.replica_map.borrow_mut().add_listed(from, health, &inventory.have, &caveats);
        Some(SealReply { from, health, inventory, caveats })
    }

    /// The holders that last said that they have a record, whether or not they answer now.
    pub fn holders_of(&self, seq: Seq) -> Vec<HostId> {
        self.replica_map.borrow().holders_of(seq)
    }

    /// The holders that answer and may have a record: those known to have it first, this host
    /// before the others.
    pub fn sources(&self, claim: &Claim, seq: Seq) -> Vec<HostId> {
        let mut sources: Vec<_> = self.survey(claim, |holders| {
            let rank = |(host, state): &(HostId, ReplicaState)| {
                let has = state.have()?.contains(&seq);
                let prompt = claim.node().fleet.borrow().is_prompt(*host);
                (has || matches!(state, ReplicaState::Partial(_))).then_some((
                    !has,
                    *host != claim.node().me.host,
                    !prompt,
                    *host,
                ))
            };
            holders.iter().filter_map(rank).collect()
        });
        sources.retain(|(.., host)| !claim.borrow_entry().strays.contains(host));
        sources.sort_unstable();
        sources.into_iter().map(|(.., host)| host).collect()
    }

    /// The part of `log` that has too few copies on flash that counts.
    pub fn short_on_flash(&self, claim: &Claim, log: &RangeSet<Seq>) -> RangeSet<Seq> {
        self.short_among(claim, log, |host| claim.node().counts_as_copy(host))
    }

    /// The part of `short` that needs no repair if this host's unread drives have it, or that can have none.
    pub fn left_to_unread_drives(&self, claim: &Claim, short: &RangeSet<Seq>) -> RangeSet<Seq> {
        let (node, mut unseen) = (claim.node(), short.clone());
        let (fleet, replica_map) = (node.fleet.borrow(), self.replica_map.borrow());
        self.survey(claim, |holders| {
            let (mut in_reach, mut copies) = (RangeSet::new(), Vec::new());
            for (host, have) in holders.iter().filter_map(|(host, it)| Some((*host, it.have()?))) {
                in_reach.extend(have.iter().cloned());
                if host == node.me.host {
                    have.iter().for_each(|seqs| unseen.remove(seqs.clone()));
                } else if node.counts_as_copy(host) {
                    copies.push((host, replica_map.without_suspect(host, have)));
                }
            }
            let copies = copies.into_iter().chain([(node.me.host, unseen.clone())]);
            let same_domain = |one, other| fleet.same_domain(one, other);
            let still_short = short_of_copies(&unseen, claim.copies(), copies, same_domain);
            still_short.intersection(&in_reach).for_each(|seqs| unseen.remove(seqs));
        });
        unseen
    }

    /// The part of `log` that has too few copies on the sound drives of the holders that `count`.
    pub(super) fn short_among(
        &self,
        claim: &Claim,
        log: &RangeSet<Seq>,
        count: impl Fn(HostId) -> bool,
    ) -> RangeSet<Seq> {
        let (fleet, replica_map) = (claim.node().fleet.borrow(), self.replica_map.borrow());
        self.survey(claim, |holders| {
            let counted = holders.iter().filter(|(host, _)| count(*host));
            // Nearly always enough holders have it all, and that shows without any set being built.
            let mut whole = Vec::new();
            for (host, state) in counted.clone() {
                let has_all =
                    |have: &RangeSet<Seq>| log.iter().all(|it| have.gaps(it).next().is_none());
                if state.have().is_some_and(has_all)
                    && replica_map.suspect_at(*host).is_empty()
                    && !whole.iter().any(|other| fleet.same_domain(*other, *host))
                {
                    whole.push(*host);
                }
            }
            if whole.len() >= claim.copies() {
                return RangeSet::new();
            }
            let copies = counted.filter_map(|(host, state)| {
                Some((*host, replica_map.without_suspect(*host, state.have()?)))
            });
            short_of_copies(log, claim.copies(), copies, |one, other| fleet.same_domain(one, other))
        })
    }

    /// The part of `log` from `swept` on that no holder that answers has, and the silent ones that may have it.
    pub fn out_of_reach_in(
        &self,
        claim: &Claim,
        log: RangeSet<Seq>,
        swept: Seq,
    ) -> (RangeSet<Seq>, Vec<HostId>) {
        let (entry, fleet) = (claim.entry(), claim.node().fleet.borrow());
        let retired = |host| {
            entry.holders.iter().any(|it| it.host == host && fleet.is_retired(host, it.flash))
        };
        let (mut missing, mut silent) = (log, Vec::new());
        // What has been swept is not missed. If it has to be destaged again, this position goes back.
        let swept = Seq(0)..swept;
        if !swept.is_empty() {
            missing.remove(swept);
        }
        self.survey(claim, |holders| {
            for (host, state) in holders {
                match state {
                    ReplicaState::Complete(have) => {
                        missing = missing.iter().flat_map(|seqs| have.gaps(seqs)).collect();
                    }
                    _ if retired(*host) => {}
                    ReplicaState::Partial(_) => missing.clear(),
                    ReplicaState::Down => silent.push(*host),
                }
            }
            let Some(first) = missing.first().filter(|_| holds(Rule::WaitForAbsentDrive)) else {
                return;
            };
            let answering = holders.iter().filter(|(_, state)| state.have().is_some());
            let may_hide = |host: &HostId| {
                self.replica_map.borrow().may_hide(*host, first.start) && !retired(*host)
            };
            silent.extend(answering.map(|(host, _)| *host).filter(may_hide));
        });
        (missing, silent)
    }
}
