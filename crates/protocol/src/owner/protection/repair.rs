//! One round of repair: choosing which holder copies which part of the log, and from where.
//!
//! Copies go to holders that the entry already lists, straight from whichever holder has them. So a
//! dead host's data is repaired from many hosts to many, and so is one large disk's.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use rangemap::RangeSet;
use tandem_log::{HostId, SECTOR_BYTES, Seq, Span};

use super::Protection;
use crate::fullness::Fullness;
use crate::holder::MAX_PAUSE;
use crate::limits::{CALL_WINDOW_BYTES, COPY_TIMEOUT};
use crate::message::{CopyPurpose, HolderRequest, Reply};
use crate::owner::Claim;
use crate::replica_map::{Keepers, Part, Positions};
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
/// Hedges cut the log into short stretches. A target is asked for up to this many at once, so that it
/// does not wait for a round trip after each, and for no more once they would fill its window at a lender.
const STRETCHES_AT_ONCE: usize = 64;
const BYTES_AT_ONCE: u64 = CALL_WINDOW_BYTES;
/// A stretch goes on across a run that its target has already, if sending that costs less than a request does.
const BRIDGE_SECTORS: u64 = (32 << 10) / SECTOR_BYTES;
const BRIDGES_AT_ONCE: usize = 256;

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

/// The runs of some of the log that lack something.
pub struct Work {
    pub log: Positions,
    pub lack: Lack,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lack {
    Copies,
    /// They would be short of copies even if this host's unread drives had them.
    CopiesBesideUnread,
    /// A copy on this host, which would only make reads local.
    OwnCopy,
}

struct Round<'a> {
    /// In the order of the log.
    work: &'a [Work],
    /// The positions that some target is copying, or has failed to. Another try could only lengthen a queue.
    taken: RefCell<RangeSet<Seq>>,
    /// Whether the copies restore protection, rather than only make reads local.
    needed: bool,
    until: Cell<Time>,
}

/// A range of the log, all of which one lender has, and one target should have or has.
struct Stretch {
    seqs: Range<Seq>,
    lender: HostId,
    purpose: CopyPurpose,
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
    /// What there is to copy now.
    pub fn left_of(&self, claim: &Claim, Work { log, lack }: &Work) -> Part<'_> {
        match lack {
            Lack::Copies => self.short_on_flash(claim, log.clone()),
            Lack::CopiesBesideUnread => {
                let can_wait = self.left_to_unread_drives(claim);
                self.short_on_flash(claim, log.clone()).narrowed(|it| !can_wait(it))
            }
            Lack::OwnCopy => {
                let survey = self.survey(claim);
                self.replica_map.part(log.clone(), |it| !survey.is_source(it, claim.node().me.host))
            }
        }
    }

    /// Copies as much as it can in a round. Fails if that is nothing.
    pub async fn copy(&self, claim: &Claim, work: &[Work], needed: bool) -> Result<(), Stall> {
        let until = claim.node().now() + if needed { ROUND } else { OPTIONAL_ROUND };
        let round = Round { work, taken: RefCell::default(), needed, until: until.into() };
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

    /// Has one target copy stretches until the round ends, and fails if it copies nothing. It begins with one, so
    /// that every target gets some. It takes long ones one at a time, so that they lie in long runs on its flash.
    async fn copy_to(&self, claim: &Claim, target: HostId, round: &Round<'_>) -> Result<(), Stall> {
        let (mut from, mut result) = (claim.watermark(), Err(Stall::NoTarget));
        let (mut copies, mut most, mut bytes) = (FuturesUnordered::new(), 1, 0);
        loop {
            let has_room = copies.len() <= most / 2 && bytes < BYTES_AT_ONCE;
            if has_room && claim.node().now() < round.until.get() {
                let room = (most - copies.len(), BYTES_AT_ONCE - bytes);
                for stretch in self.take_stretches(claim, target, round, &mut from, room) {
                    bytes += stretch.seqs.bytes();
                    copies.push(self.copy_stretch(claim, target, round, stretch));
                }
            }
            let Some((size, outcome)) = copies.next().await else { break };
            most = if outcome.is_ok() { STRETCHES_AT_ONCE.min(most + 1) } else { most.div_ceil(2) };
            (bytes, result) = (bytes - size, best_of(result, outcome));
        }
        let survey = self.survey(claim);
        let is_out_of_reach = |work| {
            !self.left_of(claim, work).narrowed(|it| survey.sources(it).next().is_none()).is_empty()
        };
        match result == Err(Stall::NoTarget) && round.work.iter().any(is_out_of_reach) {
            true => Err(Stall::NoSource),
            false => result,
        }
    }

    /// Takes the next stretches that suit a target, until they are so many or have so many bytes.
    fn take_stretches(
        &self,
        claim: &Claim,
        target: HostId,
        round: &Round,
        from: &mut Seq,
        (count, mut bytes): (usize, u64),
    ) -> Vec<Stretch> {
        let (survey, mut taken) = (self.survey(claim), round.taken.borrow_mut());
        let lenders = |it: &Keepers| Vec::from_iter(survey.sources(it).filter(|it| *it != target));
        let copies = self.copies_among(claim, |host| claim.node().counts_as_copy(host));
        let with_evacuating = self.copies_among(claim, |host| claim.node().keeps_copies(host));
        let purpose_for = |keepers: &Keepers| match round.needed {
            true if with_evacuating.domains(keepers) < claim.copies() => CopyPurpose::Repair,
            true => CopyPurpose::Evacuation,
            false => CopyPurpose::LocalReads,
        };
        let suits = |keepers: &Keepers| {
            let is_target = || {
                let hosts = Vec::from_iter(copies.hosts(keepers));
                self.targets(claim, &hosts, purpose_for(keepers)).contains(&target)
            };
            !lenders(keepers).is_empty() && (!round.needed || is_target())
        };
        let (mut stretches, mut bridges) = (Vec::new(), BRIDGES_AT_ONCE);
        for work in round.work {
            let left = self.left_of(claim, work).narrowed(suits);
            while stretches.len() < count
                && bytes > 0
                && bridges > 0
                && let Some((start, keepers)) = left.start_in(*from..Seq::LIMIT)
            {
                let free = taken.gaps(&(start..Seq::LIMIT)).next().expect("no log has no end");
                if free.start > start {
                    *from = free.start;
                    continue;
                }
                let lender = self.lender(claim, &lenders(keepers)).expect("it has one if it suits");
                let purpose = purpose_for(keepers);
                let lent = left.narrowed(|it| it.has(lender) && purpose_for(it) == purpose);
                let mut seqs = lent.first_in(free.clone()).expect("it has the start");
                let is_at_both =
                    |it: &Keepers| it.has(lender) && copies.hosts(it).any(|it| it == target);
                let at_both = self.replica_map.part(work.log.clone(), is_at_both);
                while bridges > 0
                    && let reach = (seqs.end..free.end.min(seqs.end + BRIDGE_SECTORS))
                    && let Some(gap) = at_both.first_in(reach).filter(|it| it.start == seqs.end)
                    && let Some(next) =
                        lent.first_in(gap.end..free.end).filter(|it| it.start == gap.end)
                {
                    (seqs.end, bridges) = (next.end, bridges - 1);
                }
                (*from, bytes) = (seqs.end, bytes.saturating_sub(seqs.bytes()));
                taken.insert(seqs.clone());
                stretches.push(Stretch { seqs, lender, purpose });
            }
        }
        stretches
    }

    /// Returns the stretch's bytes, and whether any of them was copied.
    async fn copy_stretch(
        &self,
        claim: &Claim,
        target: HostId,
        round: &Round<'_>,
        Stretch { seqs, lender, purpose }: Stretch,
    ) -> (u64, Result<(), Stall>) {
        let (mut rest, mut result) = (seqs.clone(), Err(Stall::CopyFailed));
        while let Some(reached) = self.copy_some(claim, lender, target, rest.clone(), purpose).await
        {
            (rest.start, result) = (reached, Ok(()));
            if rest.is_empty() || claim.node().now() >= round.until.get() {
                break;
            }
        }
        if rest.is_empty() {
            round.taken.borrow_mut().remove(seqs.clone());
        }
        (seqs.bytes(), result)
    }

    /// Tells `target` to copy from `lender`. Returns the position that it reached, if it made
    /// progress.
    pub async fn copy_some(
        &self,
        claim: &Claim,
        lender: HostId,
        target: HostId,
        seqs: Range<Seq>,
        purpose: CopyPurpose,
    ) -> Option<Seq> {
        let request = HolderRequest::Copy { lender, seqs: seqs.clone(), purpose };
        let answer = self.ask(claim, target, Urgency::Background, COPY_TIMEOUT, request).await?;
        let Reply::Copied { until, pause } = answer.reply else { return None };
        let copied = Some(seqs.start..until.min(seqs.end)).filter(|it| !it.is_empty())?;
        let copies = self.copies_among(claim, |host| host == target);
        let is_new =
            |keepers: &Keepers| purpose != CopyPurpose::LocalReads && copies.domains(keepers) == 0;
        let new_bytes = self.replica_map.part(RangeSet::from([copied.clone()]), is_new).bytes();
        claim.node().counters.borrow_mut().repaired_bytes += new_bytes;
        self.replica_map.add(answer.from, answer.health, copied.clone());
        claim.node().clock.sleep(pause.min(MAX_PAUSE)).await;
        Some(copied.end)
    }

    fn holder_hosts(&self, claim: &Claim) -> Vec<HostId> {
        self.survey(claim).holders().map(|(host, _)| host).collect()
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

    /// The hosts where a copy would count beside those at `keepers`, and that have room for it.
    fn targets(&self, claim: &Claim, keepers: &[HostId], purpose: CopyPurpose) -> Vec<HostId> {
        let fleet = claim.node().fleet.borrow();
        let adds_a_copy = |host: &HostId| {
            claim.node().counts_as_copy(*host)
                && !keepers.iter().any(|it| fleet.same_domain(*it, *host))
        };
        let able: Vec<_> = (self.holder_hosts(claim).into_iter())
            .filter(adds_a_copy)
            .filter_map(|host| Some((claim.node().standing_of(host)?.1.fullness, host)))
            .filter(|(fullness, _)| purpose.has_room_at(*fullness))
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
