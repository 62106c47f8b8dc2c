//! Freeing spare copies. Repair replaces the copies of a host that is away, so when that returns
//! there are too many, and in debt the watermark would not free them for hours.
//!
//! The owner alone decides which go, and `holder/spares.rs` has the other half of the exchange.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tandem_log::{HostId, Seq};

use super::Protection;
use crate::Urgency;
use crate::fullness::Fullness;
use crate::limits::{MAX_SPARE_RUNS, RELEASE_TIMEOUT};
use crate::message::{HolderRequest, Reply};
use crate::owner::{Claim, Phase};
use crate::replica_map::{Keepers, Part};
use crate::rules::{Rule, holds};
use crate::task::yield_now;

const PAUSE_BETWEEN_LOOKS: Duration = Duration::from_secs(1);
/// Between two releases at one holder. With 8 MiB segments, a disk frees up to 10 GB a second there.
const PAUSE_BETWEEN_RELEASES: Duration = Duration::from_millis(50);
/// Finding so many takes about 100 µs.
const RANGES_PER_PAGE: usize = MAX_SPARE_RUNS / 8;

/// How far a holder's spare records are known to share their segments with needed ones.
#[derive(Default)]
struct Stuck {
    /// The next offer begins here.
    from: Seq,
    /// How many spare bytes it had before that position. While those stay the same, so do its offers.
    bytes_before: u64,
    /// How many it had in all, if it has been told of all.
    bytes: Option<u64>,
}

/// What the log needs of one holder. Whatever else lies before `end` is spare there.
struct Need<'a> {
    end: Seq,
    needed: Part<'a>,
    /// What the holder has of that.
    spare: Part<'a>,
}

impl Need<'_> {
    fn can_spare(&self, seqs: &Range<Seq>) -> bool {
        !seqs.is_empty() && seqs.end <= self.end && self.needed.start_in(seqs.clone()).is_none()
    }

    /// The next spare ranges to name to the holder, and what to remember if it can give up none of them.
    fn next_page(&self, stuck: &Stuck) -> Option<(Vec<Range<Seq>>, Stuck)> {
        let (bytes, bytes_before) = (self.spare.bytes(), |end| self.spare.bytes_in(Seq(0)..end));
        let is_unchanged = bytes_before(stuck.from) == stuck.bytes_before;
        if bytes == 0 || (is_unchanged && Some(bytes) == stuck.bytes) {
            return None;
        }
        let from = if is_unchanged { stuck.from } else { Seq(0) };
        let needed = Vec::from_iter(self.needed.ranges_in(from..self.end).take(RANGES_PER_PAGE));
        // The last page is named again as it grows.
        let (end, next, bytes) = match needed.get(RANGES_PER_PAGE - 1) {
            Some(last) => (last.end, last.end, None),
            None => (self.end, from, Some(bytes)),
        };
        let starts = std::iter::once(from).chain(needed.iter().map(|it| it.end));
        let ends = needed.iter().map(|it| it.start).chain([end]);
        let gaps = starts.zip(ends).map(|(start, end)| start..end);
        let page = gaps.filter(|seqs| self.spare.start_in(seqs.clone()).is_some()).collect();
        Some((page, Stuck { from: next, bytes_before: bytes_before(next), bytes }))
    }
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

    fn need_for(&self, claim: &Claim, committed: &impl Fn() -> Seq, host: HostId) -> Need<'_> {
        let entry = claim.entry();
        let end = if holds(Rule::ReleaseBelowCommitPoint) { entry.committed } else { committed() };
        let stays = |other| {
            other != host
                && entry.holders.iter().any(|it| it.host == other)
                && (claim.node().counts_as_copy(other) || !holds(Rule::ReleaseOnlySpareCopies))
        };
        let copies = self.copies_among(claim, stays);
        let is_needed = |keepers: &Keepers| copies.domains(keepers) < claim.copies();
        let log = self.replica_map.part(entry.log_until(end), |_| true);
        let spare = log.narrowed(|it| it.has(host) && !is_needed(it));
        Need { end, needed: log.narrowed(is_needed), spare }
    }

    /// Has a holder give up some segments, if it is short of space and can. Returns whether to go on.
    async fn release_some(
        &self,
        claim: &Claim,
        committed: &impl Fn() -> Seq,
        host: HostId,
        stuck: &mut Stuck,
    ) -> Option<()> {
        self.shortage_at(claim, host)?;
        let (spare, if_stuck) = self.need_for(claim, committed, host).next_page(stuck)?;
        let version = claim.disk().version();
        let request = HolderRequest::Offer { version, spare };
        let answer = self.ask(claim, host, Urgency::Background, RELEASE_TIMEOUT, request).await?;
        let Reply::Offered(id, offered) = answer.reply else { return None };
        if offered.is_empty() {
            *stuck = if_stuck;
            return stuck.bytes.is_none().then_some(());
        }

        // Nothing may be awaited from this check until the records have stopped counting.
        let is_spare = {
            let need = self.need_for(claim, committed, host);
            offered.iter().all(|seqs| need.can_spare(seqs))
        };
        // An answer that is on its way would make them count again.
        let is_quiet = !self.questioned.borrow().contains(&host);
        (is_spare && is_quiet && claim.disk().version() == version).then_some(())?;
        if holds(Rule::UncountBeforeReleasing) {
            self.replica_map.forget(host, &offered);
        }
        let request = HolderRequest::Release(id);
        let answer = self.ask(claim, host, Urgency::Background, RELEASE_TIMEOUT, request).await;
        let is_done = answer.is_some_and(|it| matches!(it.reply, Reply::Done));
        if is_done && !holds(Rule::UncountBeforeReleasing) {
            self.replica_map.forget(host, &offered);
        }
        // Its inventory shows what it has kept, and whether the entry need still list it.
        self.replica_map.ask_again(host);
        claim.changed().notify();
        is_done.then_some(())
    }
}
