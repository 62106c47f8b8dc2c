//! One round of repair: choosing which holder copies which part of the log, and from where.
//!
//! Copies go to holders that the entry already lists, straight from whichever holder has them. So a
//! dead host's data is repaired from many hosts to many, and so is one large disk's.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::time::Duration;

use futures_util::future::join_all;
use rangemap::RangeSet;
use tandem_log::{HostId, Seq, Span};

use super::Protection;
use crate::fullness::Fullness;
use crate::holder::MAX_PAUSE;
use crate::limits::COPY_TIMEOUT;
use crate::message::{HolderRequest, Reply};
use crate::owner::Claim;
use crate::task::unless;
use crate::{Time, Urgency};

/// Repair is planned afresh after this long, or when the fleet changes. Short rounds waste time,
/// because at the end of each every target waits for the slowest.
const ROUND: Duration = Duration::from_secs(10);
/// The length of a round that only makes reads local. It is short, so that real repair never waits
/// long.
const OPTIONAL_ROUND: Duration = Duration::from_millis(500);
/// Once hosts are filling up, copies go only to those whose fullness is within this many
/// thousandths of the emptiest one's. The nearer the two, the fewer hosts take copies at once. So
/// they are near only where a host that took more would have to slow its writers.
const EVEN_ENOUGH: u16 = 100;
const EVEN_ENOUGH_WHEN_SLOWED: u16 = 20;

/// Why a round of repair copied nothing. Each got further than the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Stall {
    #[error("no holder in another fault domain answers and has space")]
    NoTarget,
    #[error("no holder that answers has the records")]
    NoSource,
    #[error("copying between holders fails or times out")]
    CopyFailed,
}

struct Round {
    /// The positions that no target has started to copy.
    left: RefCell<RangeSet<Seq>>,
    /// Whether the copies restore protection, rather than only make reads local.
    needed: bool,
    until: Cell<Time>,
}

/// A range of the log, all of which is on the same holders.
struct Stretch {
    seqs: Range<Seq>,
    /// The holders that can produce it.
    sources: Vec<HostId>,
    /// Those of them that do not have it only on a suspect drive.
    keepers: Vec<HostId>,
}

/// How full a holder must be to get no copies, if the emptiest that could take them is this full.
fn too_full_beside(emptiest: Fullness) -> Fullness {
    let above = |thousandths| Fullness(emptiest.0.saturating_add(thousandths));
    let limit = above(EVEN_ENOUGH).min(Fullness::SLOW).max(above(EVEN_ENOUGH_WHEN_SLOWED));
    limit.clamp(Fullness::SHORT, Fullness::REPAIR)
}

/// Any copy is progress. Without one, the try that got furthest says most about why.
fn best_of(one: Result<(), Stall>, other: Result<(), Stall>) -> Result<(), Stall> {
    one.or_else(|one| other.map_err(|other| one.max(other)))
}

impl Protection {
    /// Makes one more copy of as much as it can in a round. Fails if it makes none.
    pub async fn copy(
        &self,
        claim: &Claim,
        work: &RangeSet<Seq>,
        needed: bool,
    ) -> Result<(), Stall> {
        let until = claim.node().now() + if needed { ROUND } else { OPTIONAL_ROUND };
        let round = Round { left: RefCell::new(work.clone()), needed, until: until.into() };
        let cut_short = async {
            claim.node().fleet_changed.next().await;
            round.until.set(until.min(claim.node().now() + OPTIONAL_ROUND));
            std::future::pending::<()>().await;
        };
        let mut targets =
            if needed { self.holder_hosts(claim) } else { vec![claim.node().me.host] };
        // Targets take stretches in this order, and there may be too few for all. Shuffling spreads
        // the load over the rounds.
        claim.node().rng.borrow_mut().shuffle(&mut targets);
        let copies =
            join_all(targets.into_iter().map(|target| self.copy_to(claim, target, &round)));
        let results = unless(cut_short, copies).await.expect("`cut_short` never returns");
        let result = results.into_iter().fold(Err(Stall::NoTarget), best_of);
        self.exposed.set(needed && result.is_err());
        result
    }

    /// Has one target copy stretches until the round ends, and fails if it copies nothing. It
    /// takes one at a time, so that the records lie in long runs on its flash.
    async fn copy_to(&self, claim: &Claim, target: HostId, round: &Round) -> Result<(), Stall> {
        let Round { ref left, needed, ref until } = *round;
        let (mut from, mut result) = (claim.watermark(), Err(Stall::NoTarget));
        while claim.node().now() < until.get() {
            let next = left.borrow().overlapping(from..Seq::LIMIT).next().cloned();
            let Some(next) = next else { break };
            let Stretch { mut seqs, mut sources, keepers } =
                self.stretch(claim, next.start.max(from)..next.end);
            from = seqs.end;
            let suits = !needed || self.targets(claim, &keepers).contains(&target);
            sources.retain(|source| !suits || *source != target);
            let Some(lender) = self.lender(claim, &sources) else {
                result = best_of(result, Err(Stall::NoSource));
                continue;
            };
            if !suits {
                continue;
            }
            left.borrow_mut().remove(seqs.clone());
            while !seqs.is_empty() && claim.node().now() < until.get() {
                let Some(reached) =
                    self.copy_some(claim, lender, target, seqs.clone(), needed).await
                else {
                    result = best_of(result, Err(Stall::CopyFailed));
                    break;
                };
                (seqs.start, result) = (reached, Ok(()));
            }
        }
        result
    }

    /// Tells `target` to copy from `lender`. Returns the position that it reached, if it made
    /// progress.
    pub async fn copy_some(
        &self,
        claim: &Claim,
        lender: HostId,
        target: HostId,
        seqs: Range<Seq>,
        needed: bool,
    ) -> Option<Seq> {
        let request = HolderRequest::Copy { lender, seqs: seqs.clone(), needed };
        let answer = self.ask(claim, target, Urgency::Background, COPY_TIMEOUT, request).await?;
        let Reply::Copied { until, pause } = answer.reply else { return None };
        let copied = Some(seqs.start..until.min(seqs.end)).filter(|it| !it.is_empty())?;
        claim.node().counters.borrow_mut().repaired_bytes +=
            if needed { copied.bytes() } else { 0 };
        self.replica_map.borrow_mut().add(answer.from, answer.health, copied.clone());
        claim.node().clock.sleep(pause.min(MAX_PAUSE)).await;
        Some(copied.end)
    }

    fn holder_hosts(&self, claim: &Claim) -> Vec<HostId> {
        self.survey(claim, |holders| holders.iter().map(|(host, _)| *host).collect())
    }

    /// The stretch at the start of `seqs`.
    fn stretch(&self, claim: &Claim, seqs: Range<Seq>) -> Stretch {
        let (mut end, mut sources, mut keepers) = (seqs.end, Vec::new(), Vec::new());
        let mut starts_in = |runs: &RangeSet<Seq>| {
            let Some(run) = runs.overlapping(&seqs).next() else { return false };
            end = end.min(if run.start <= seqs.start { run.end } else { run.start });
            run.start <= seqs.start
        };
        self.survey(claim, |holders| {
            for (host, state) in holders {
                if state.have().is_some_and(&mut starts_in) {
                    sources.push(*host);
                    if !starts_in(self.replica_map.borrow().suspect_at(*host)) {
                        keepers.push(*host);
                    }
                }
            }
        });
        Stretch { seqs: seqs.start..end, sources, keepers }
    }

    /// Chooses the holder to copy from, at random among the prompt ones. A host that is being
    /// evacuated is avoided: it has a copy of everything that must move, and would be the
    /// bottleneck.
    fn lender(&self, claim: &Claim, sources: &[HostId]) -> Option<HostId> {
        let (fleet, mut rng) = (claim.node().fleet.borrow(), claim.node().rng.borrow_mut());
        let late = |host| host != claim.node().me.host && !fleet.is_prompt(host);
        sources
            .iter()
            .copied()
            .min_by_key(|host| (late(*host), !fleet.in_service(*host), rng.u8(..)))
    }

    /// The hosts where a copy would count, and that have room for it.
    fn targets(&self, claim: &Claim, keepers: &[HostId]) -> Vec<HostId> {
        let fleet = claim.node().fleet.borrow();
        let adds_a_copy = |host: &HostId| {
            let mut counted = keepers.iter().filter(|keeper| claim.node().counts_as_copy(**keeper));
            claim.node().counts_as_copy(*host) && !counted.any(|it| fleet.same_domain(*it, *host))
        };
        let able: Vec<_> = (self.holder_hosts(claim).into_iter())
            .filter(adds_a_copy)
            .filter_map(|host| Some((claim.node().standing_of(host)?.1.fullness, host)))
            .collect();
        let Some((emptiest, _)) = able.iter().min() else { return Vec::new() };
        let limit = too_full_beside(*emptiest);
        able.into_iter().filter(|(fullness, _)| *fullness < limit).map(|(_, host)| host).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_keep_hosts_closely_even_only_where_writers_would_be_slowed() {
        let limits = [0, 600, 750, 850, 940].map(|it| too_full_beside(Fullness(it)).0);
        assert_eq!(limits, [Fullness::SHORT.0, 700, Fullness::SLOW.0, 870, Fullness::REPAIR.0]);
    }

    #[test]
    fn one_targets_copy_outweighs_anothers_failure() {
        assert_eq!(best_of(Ok(()), Err(Stall::CopyFailed)), Ok(()));
        assert_eq!(best_of(Err(Stall::CopyFailed), Ok(())), Ok(()));
    }

    #[test]
    fn a_failed_copy_is_reported_before_a_target_that_had_nothing_to_do() {
        assert_eq!(best_of(Err(Stall::NoTarget), Err(Stall::CopyFailed)), Err(Stall::CopyFailed));
        assert_eq!(best_of(Err(Stall::CopyFailed), Err(Stall::NoTarget)), Err(Stall::CopyFailed));
    }
}
