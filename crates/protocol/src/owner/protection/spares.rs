//! Freeing spare copies. Repair replaces the copies of a host that is away, so when that returns
//! there are too many, and in debt the watermark would not free them for hours.
//!
//! The owner alone decides which go, and `holder/spares.rs` has the other half of the exchange.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use tandem_log::{HostId, Seq, Span};

use super::Protection;
use crate::Urgency;
use crate::fullness::Fullness;
use crate::limits::{MAX_SPARE_RUNS, RELEASE_TIMEOUT};
use crate::message::{HolderRequest, Reply};
use crate::owner::{Claim, Phase};
use crate::rules::{Rule, holds};
use crate::task::yield_now;

const PAUSE_BETWEEN_LOOKS: Duration = Duration::from_secs(1);
/// Between two releases at one holder. With 8 MiB segments, a disk frees up to 10 GB a second there.
const PAUSE_BETWEEN_RELEASES: Duration = Duration::from_millis(50);

fn covers(set: &RangeSet<Seq>, seqs: &Range<Seq>) -> bool {
    set.gaps(seqs).next().is_none()
}

impl Protection {
    /// Returns whether the caller must start [`Self::free_spare_copies`].
    pub fn begin_freeing_spares(&self, claim: &Claim, committed: &impl Fn() -> Seq) -> bool {
        let is_due = !self.is_freeing_spares.get()
            && !self.holders_short_of_space(claim, committed).is_empty();
        self.is_freeing_spares.update(|it| it || is_due);
        is_due
    }

    pub async fn free_spare_copies(&self, claim: &Claim, committed: &impl Fn() -> Seq) {
        // The spare records of each holder that share their segments with needed ones.
        let mut stuck = BTreeMap::new();
        loop {
            assert!(self.is_freeing_spares.get());
            let hosts = self.holders_short_of_space(claim, committed);
            if hosts.is_empty() {
                return self.is_freeing_spares.set(false);
            }
            stuck.retain(|host, _| hosts.contains(host));
            for host in hosts {
                while self
                    .release_some(claim, committed, host, stuck.entry(host).or_default())
                    .await
                    .is_some()
                {
                    claim.node().clock.sleep(PAUSE_BETWEEN_RELEASES).await;
                }
                yield_now().await;
            }
            claim.node().clock.sleep(PAUSE_BETWEEN_LOOKS).await;
        }
    }

    /// The fullest comes first. This host keeps its own copies, from which its guest reads.
    fn holders_short_of_space(&self, claim: &Claim, committed: &impl Fn() -> Seq) -> Vec<HostId> {
        let entry = claim.entry();
        let may_have_spares = entry.watermark < committed() && entry.holders.len() > claim.copies();
        if !may_have_spares || claim.phase() != Phase::Serving || !claim.node().has_fourth_format()
        {
            return Vec::new();
        }
        let others =
            entry.holders.iter().map(|it| it.host).filter(|it| *it != claim.node().me.host);
        let mut hosts: Vec<_> = others
            .filter_map(|host| Some((Reverse(self.shortage_at(claim, host)?), host)))
            .collect();
        hosts.sort_unstable();
        hosts.into_iter().map(|(_, host)| host).collect()
    }

    /// How full a holder is, if it is short of space. Until then its spare copies cost nothing, and
    /// spare the next evacuation some repair.
    fn shortage_at(&self, claim: &Claim, host: HostId) -> Option<Fullness> {
        let (_, health) = claim.node().standing_of(host)?;
        Some(health.fullness)
            .filter(|it| *it >= Fullness::SHORT && claim.node().counts_as_copy(host))
    }

    /// The positions at which the log needs nothing of `host`.
    fn spare_at(&self, claim: &Claim, committed: &impl Fn() -> Seq, host: HostId) -> RangeSet<Seq> {
        let entry = claim.entry();
        let end = if holds(Rule::ReleaseBelowCommitPoint) { entry.committed } else { committed() };
        let stays = |other| {
            other != host
                && entry.holders.iter().any(|it| it.host == other)
                && (claim.node().counts_as_copy(other) || !holds(Rule::ReleaseOnlySpareCopies))
        };
        let needed = self.short_among(claim, &entry.log_until(end), stays);
        needed.gaps(&(Seq(0)..end)).collect()
    }

    /// Has a holder give up some segments, if it is short of space and can.
    async fn release_some(
        &self,
        claim: &Claim,
        committed: &impl Fn() -> Seq,
        host: HostId,
        stuck: &mut RangeSet<Seq>,
    ) -> Option<()> {
        self.shortage_at(claim, host)?;
        let (spare, version) = (self.spare_at(claim, committed, host), claim.disk().version());
        let held = self.replica_map.borrow().last_said(host).cloned().collect();
        let held: RangeSet<_> = spare.intersection(&held).collect();
        if held.iter().all(|seqs| covers(stuck, seqs)) {
            return None;
        }
        let mut spare = Vec::from_iter(spare.into_iter().filter(|seqs| held.overlaps(seqs)));
        spare.sort_by_key(|seqs| Reverse(seqs.sectors()));
        spare.truncate(MAX_SPARE_RUNS);
        let request = HolderRequest::Offer { version, spare };
        let answer = self.ask(claim, host, Urgency::Background, RELEASE_TIMEOUT, request).await?;
        let Reply::Offered(id, offered) = answer.reply else { return None };
        if offered.is_empty() {
            *stuck = held;
            return None;
        }

        // Nothing may be awaited from this check until the records have stopped counting.
        let spare = self.spare_at(claim, committed, host);
        let is_spare = offered.iter().all(|seqs| !seqs.is_empty() && covers(&spare, seqs));
        // An answer that is on its way would make them count again.
        let is_quiet = !self.questioned.borrow().contains(&host);
        (is_spare && is_quiet && claim.disk().version() == version).then_some(())?;
        if holds(Rule::UncountBeforeReleasing) {
            self.replica_map.borrow_mut().forget(host, &offered);
        }
        let request = HolderRequest::Release(id);
        let answer = self.ask(claim, host, Urgency::Background, RELEASE_TIMEOUT, request).await;
        let is_done = answer.is_some_and(|it| matches!(it.reply, Reply::Done));
        if is_done && !holds(Rule::UncountBeforeReleasing) {
            self.replica_map.borrow_mut().forget(host, &offered);
        }
        // Its inventory shows what it has kept, and whether the entry need still list it.
        self.replica_map.borrow_mut().ask_again(host);
        claim.changed().notify();
        is_done.then_some(())
    }
}
