//! Giving the log back its copies, and bringing it home after a move.
//!
//! Copies go to this host and to members of the write set, which the entry already lists. Each disk
//! has its own members, so a dead host's data is repaired from many hosts to many.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures_util::{StreamExt, future::join_all, stream};
use rangemap::RangeSet;
use tandem_log::record::{MAX_RECORD_SECTORS, Record};
use tandem_log::{HostId, Seq, Span};

use super::Owner;
use super::holdings::Sight;
use crate::Urgency;
use crate::holder::Fullness;
use crate::task::either;

const CHUNK_SECTORS: u64 = 2 * MAX_RECORD_SECTORS;
const CHUNKS_AT_ONCE: usize = 4;
/// The plan is made again after this long, in case something more urgent has come up.
const ROUND: Duration = Duration::from_millis(500);
const BACK_OFF: Range<Duration> = Duration::from_millis(50)..Duration::from_secs(2);
/// Copies made only for speed get this fraction of the repair rate.
const OPTIONAL_SHARE: f64 = 0.25;

impl Owner {
    pub(super) async fn keep_protected(self: Rc<Self>) {
        let mut pause = BACK_OFF.start;
        loop {
            self.holdings.borrow_mut().trim(self.watermark());
            let unasked: Vec<_> = self.survey(|holders| {
                let unasked =
                    holders.iter().filter(|(_, sight)| matches!(sight, Sight::Partial(_)));
                unasked.map(|(host, _)| *host).collect()
            });
            join_all(unasked.iter().map(|host| self.take_inventory(*host))).await;

            let short = self.underprotected();
            let (work, needed) =
                if short.is_empty() { (self.away(), false) } else { (short, true) };
            let copied = self.copy(&work, needed).await;
            self.exposed.set(needed && !copied);
            if copied {
                pause = BACK_OFF.start;
            } else if !work.is_empty() {
                if needed {
                    self.sweeps.hurry();
                }
                either(self.node.clock.sleep(pause), self.node.fleet_changed.next()).await;
                pause = (pause * 2).min(BACK_OFF.end);
            } else {
                self.step_down_if_evacuating();
                either(self.changed.next(), self.node.fleet_changed.next()).await;
            }
        }
    }

    /// The log that this host lacks, if a guest reads it here and there is room to spare.
    fn away(&self) -> RangeSet<Seq> {
        if self.disk.attached().is_none() || self.node.health().fullness >= Fullness::SHORT {
            return RangeSet::new();
        }
        let mut log = self.log_outside_journal();
        self.survey(|holders| {
            let mine = holders.iter().filter(|(host, _)| *host == self.node.me.host);
            let mine = mine.filter_map(|(_, sight)| sight.have()).flat_map(RangeSet::iter);
            mine.for_each(|seqs| log.remove(seqs.clone()));
        });
        log
    }

    /// A caretaker on a host that is being emptied leaves the disk to another.
    fn step_down_if_evacuating(self: &Rc<Self>) {
        if self.disk.attached().is_none() && !self.node.fleet.borrow().in_service(self.node.me.host)
        {
            let owner = self.clone();
            self.node.spawn(Urgency::Background, async move {
                owner
                    .close(false, |entry| {
                        entry.taker = None;
                        Ok(())
                    })
                    .await;
            });
        }
    }

    /// Makes one more copy of as much as it can in a round. Returns whether it made any.
    async fn copy(&self, work: &RangeSet<Seq>, needed: bool) -> bool {
        let until = self.node.now() + ROUND;
        let mut copied = false;
        for seqs in work.iter() {
            let mut rest = seqs.clone();
            while !rest.is_empty() && self.node.now() < until {
                let (stretch, target) = self.next_stretch(&rest, needed);
                rest.start = stretch.end;
                let Some(target) = target else { continue };
                let chunks = stream::unfold(stretch, async |rest: Range<Seq>| {
                    if self.node.now() >= until {
                        return None;
                    }
                    let records = self.next_chunk(&rest, needed).await;
                    let end = records.last()?.seqs().end;
                    Some((records, end..rest.end))
                });
                let puts =
                    chunks.map(async |records: Vec<Record>| self.put(target, &records).await);
                let mut puts = std::pin::pin!(puts.buffer_unordered(CHUNKS_AT_ONCE));
                while puts.next().await == Some(true) {
                    copied = true;
                }
            }
        }
        copied
    }

    async fn next_chunk(&self, rest: &Range<Seq>, needed: bool) -> Vec<Record> {
        let seqs = rest.start..rest.end.min(rest.start + CHUNK_SECTORS);
        if seqs.is_empty() || seqs.start < self.watermark() {
            return Vec::new();
        }
        let records = self.fetch(seqs, Urgency::Background).await;
        let bytes = records.iter().map(|record| record.seqs().bytes()).sum();
        self.node.counters.borrow_mut().repaired_bytes += if needed { bytes } else { 0 };
        self.pace_copy(bytes, needed).await;
        records
    }

    /// Holds this host's copying, over all its disks, to the configured rate.
    pub(super) async fn pace_copy(&self, bytes: u64, needed: bool) {
        let share = if needed { 1.0 } else { OPTIONAL_SHARE };
        let rate = self.node.tuning.repair_bytes_per_second as f64 * share;
        let (now, pace) = (self.node.now(), &self.node.repair_pace);
        let turn = pace.next();
        pace.charge(now, bytes, rate);
        self.node.clock.sleep_until(turn).await;
    }

    /// The leading part of `seqs` that has the same holders throughout, and where to copy it.
    fn next_stretch(&self, seqs: &Range<Seq>, needed: bool) -> (Range<Seq>, Option<HostId>) {
        let (mut end, mut keepers) = (seqs.end, Vec::new());
        self.survey(|holders| {
            for (host, have) in
                holders.iter().filter_map(|(host, sight)| Some((*host, sight.have()?)))
            {
                match have.overlapping(seqs).next() {
                    Some(run) if run.start <= seqs.start => {
                        keepers.push(host);
                        end = end.min(run.end);
                    }
                    Some(run) => end = end.min(run.start),
                    None => {}
                }
            }
        });
        let (fleet, me) = (self.node.fleet.borrow(), self.node.me.host);
        let adds_a_copy = |host: HostId| {
            let counted = keepers.iter().filter(|keeper| fleet.in_service(**keeper));
            fleet.in_service(host) && !counted.into_iter().any(|it| fleet.same_domain(*it, host))
        };
        let rank = |host: HostId| {
            let (_, health) = self.node.standing_of(host).filter(|_| adds_a_copy(host))?;
            let first_choice = host == me && health.fullness < Fullness::SLOW;
            (health.fullness < Fullness::REPAIR).then_some((!first_choice, health.fullness, host))
        };
        let best = || self.member_hosts().into_iter().chain([me]).filter_map(rank).min();
        let target = if needed { best().map(|(.., host)| host) } else { Some(me) };
        (seqs.start..end, target.filter(|_| !keepers.is_empty()))
    }
}
