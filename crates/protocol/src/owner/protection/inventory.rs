//! Asking holders what they have, and what that means for the log's protection.

use futures_util::future::join_all;
use tandem_log::{HostId, Seq};

use super::Protection;
use crate::calls::Answer;
use crate::limits::INVENTORY_TIMEOUT;
use crate::message::{Caveats, Health, HolderRequest, Inventory, Reply};
use crate::owner::Claim;
use crate::replica_map::{Copies, Keepers, Part, Positions, ReplicaState, Survey};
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
        self.replica_map.trim(claim.watermark());
        let survey = self.survey(claim);
        let unasked = survey.holders().filter(|(_, state)| state.has_more_to_say());
        join_all(unasked.map(|(host, _)| self.take_inventory(claim, host))).await;
    }

    /// Looks at every holder.
    pub fn survey(&self, claim: &Claim) -> Survey {
        self.replica_map.survey(|host| claim.node().standing_of(host))
    }

    /// Seals a holder, and learns what it has.
    pub async fn take_inventory(&self, claim: &Claim, host: HostId) -> Option<SealReply> {
        let mut sealed = self.inventory_page(claim, host, Seq(0)).await?;
        if !sealed.health.flash.is_readable() {
            return Some(SealReply { inventory: Inventory::default(), ..sealed });
        }
        let lapses = self.replica_map.lapses(host);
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
        self.replica_map.complete(*from, *health, &inventory.have, caveats, lapses);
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
        self.replica_map.add_listed(from, health, &inventory.have, &caveats);
        Some(SealReply { from, health, inventory, caveats })
    }

    /// The holders that last said that they have a record, whether or not they answer now.
    pub fn holders_of(&self, seq: Seq) -> Vec<HostId> {
        self.replica_map.keepers_at(seq).hosts().collect()
    }

    /// The holders that answer and may have a record: those known to have it first, this host
    /// before the others.
    pub fn sources(&self, claim: &Claim, seq: Seq) -> Vec<HostId> {
        let (survey, keepers) = (self.survey(claim), self.replica_map.keepers_at(seq));
        let rank = |(host, state): (HostId, ReplicaState)| {
            let has = survey.is_source(&keepers, host);
            let prompt = claim.node().fleet.borrow().is_prompt(host);
            (has || state.has_more_to_say()).then_some((
                !has,
                host != claim.node().me.host,
                !prompt,
                host,
            ))
        };
        let mut sources: Vec<_> = survey.holders().filter_map(rank).collect();
        sources.retain(|(.., host)| !claim.borrow_entry().strays.contains(host));
        sources.sort_unstable();
        sources.into_iter().map(|(.., host)| host).collect()
    }

    /// The part of `log` that has too few copies on flash that counts.
    pub fn short_on_flash(&self, claim: &Claim, log: impl Into<Positions>) -> Part<'_> {
        let copies = self.copies_among(claim, |host| claim.node().counts_as_copy(host));
        self.replica_map.part(log, |keepers| copies.domains(keepers) < claim.copies())
    }

    /// The copies on the sound drives of the holders that `count`.
    pub(super) fn copies_among(&self, claim: &Claim, count: impl Fn(HostId) -> bool) -> Copies {
        let fleet = claim.node().fleet.borrow();
        self.survey(claim).copies(count, |one, other| fleet.same_domain(one, other))
    }

    /// Tells whether a run that is short of copies needs no repair if this host's unread drives have it, or can have none.
    pub(super) fn left_to_unread_drives(&self, claim: &Claim) -> impl Fn(&Keepers) -> bool {
        let (node, me, survey) = (claim.node(), claim.node().me.host, self.survey(claim));
        let is_elsewhere = |host| !node.fleet.borrow().same_domain(host, me);
        let others =
            self.copies_among(claim, |host| node.counts_as_copy(host) && is_elsewhere(host));
        move |keepers| {
            let is_in_reach = survey.sources(keepers).next().is_some();
            !survey.is_source(keepers, me)
                && (others.domains(keepers) + 1 >= claim.copies() || !is_in_reach)
        }
    }

    /// The part of `log` from `swept` on that no holder that answers has, and the silent ones that may have it.
    pub fn out_of_reach_in(
        &self,
        claim: &Claim,
        mut among: Positions,
        swept: Seq,
    ) -> (Part<'_>, Vec<HostId>) {
        let (entry, fleet, survey) =
            (claim.entry(), claim.node().fleet.borrow(), self.survey(claim));
        let retired = |host| {
            entry.holders.iter().any(|it| it.host == host && fleet.is_retired(host, it.flash))
        };
        // What has been swept is not missed. If it has to be destaged again, this position goes back.
        let swept = Seq(0)..swept;
        if !swept.is_empty() {
            among.log.remove(swept);
        }
        let awaited = || survey.holders().filter(|(host, _)| !retired(*host));
        if awaited().any(|(_, state)| state.has_more_to_say()) {
            among.log.clear();
        }
        let missing = self.replica_map.part(among, |keepers| {
            keepers.hosts().all(|host| survey.state_of(host) != ReplicaState::Complete)
        });
        let mut silent = Vec::from_iter(awaited().filter(|it| !it.1.answers()).map(|it| it.0));
        if let Some(first) = missing.first().filter(|_| holds(Rule::WaitForAbsentDrive)) {
            let answering = awaited().filter(|it| it.1.answers()).map(|it| it.0);
            silent.extend(answering.filter(|host| self.replica_map.may_hide(*host, first.start)));
        }
        (missing, silent)
    }
}
