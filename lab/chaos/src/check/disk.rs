//! Judges the requests of one disk.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use super::sector::{Sector, Skew, Window, Wrong};
use super::{Check, Verdict};
use crate::history::{Attachment, Content, Moment, Op, Outcome, RequestId};

/// A request that has been sent.
#[derive(Clone, Debug)]
pub struct Request {
    pub id: RequestId,
    pub via: Attachment,
    pub op: Op,
    pub sectors: Range<u64>,
    pub sent: Moment,
}

impl Request {
    pub fn writes(&self) -> bool {
        matches!(self.op, Op::Write | Op::Zero)
    }

    fn failure(&self, at: Moment, what: &str) -> String {
        let Self { via, op, sectors, sent, .. } = self;
        let Attachment { disk, number } = via;
        format!("{disk}#{number}: {op:?} of sectors {sectors:?}, {sent} to {at}: {what}")
    }
}

/// What has been done to an attachment.
#[derive(Debug, Default)]
pub struct Standing {
    pub may_fail: bool,
    pub host_down: bool,
    pub host_up_since: Option<Moment>,
    ended: Option<Moment>,
}

/// One disk's past, as far as it still matters.
pub struct Disk {
    skew: Skew,
    sectors: Vec<Sector>,
    /// Oldest first.
    unanswered: BTreeMap<(Moment, RequestId), Request>,
    standings: HashMap<u32, Standing>,
    /// The latest attachment that has acknowledged a write.
    writer: u32,
    pub damaged: bool,
    pub bad_sectors: Vec<u64>,
}

impl Disk {
    pub fn new(skew: Skew) -> Self {
        Self {
            skew,
            sectors: Vec::new(),
            unanswered: BTreeMap::new(),
            standings: HashMap::new(),
            writer: 0,
            damaged: false,
            bad_sectors: Vec::new(),
        }
    }

    pub fn standing(&mut self, attachment: u32) -> &mut Standing {
        self.standings.entry(attachment).or_default()
    }

    fn sectors(&mut self, range: &Range<u64>) -> &mut [Sector] {
        if self.sectors.len() < range.end as usize {
            self.sectors.resize(range.end as usize, Sector::default());
        }
        &mut self.sectors[range.start as usize..range.end as usize]
    }

    /// Whether the request was sent after its attachment had ended.
    fn is_stale(&mut self, request: &Request) -> bool {
        let ended = self.standing(request.via.number).ended;
        ended.is_some_and(|ended| self.skew.before(ended, request.sent))
    }

    /// Lets reads see a write from now on.
    pub fn announce(&mut self, id: RequestId, content: Content, sectors: &Range<u64>, at: Moment) {
        self.sectors(sectors).iter_mut().for_each(|sector| sector.begin(id, content, at));
    }

    pub fn sent(&mut self, request: Request) {
        if self.is_stale(&request) && request.writes() {
            // It must never land, so a read that sees it is wrong.
            self.sectors(&request.sectors).iter_mut().for_each(|sector| sector.disown(request.id));
        }
        self.unanswered.insert((request.sent, request.id), request);
    }

    /// The attachment has moved. Its unanswered writes have landed by now, or never will.
    pub fn end(&mut self, attachment: u32, at: Moment) {
        let standing = self.standing(attachment);
        standing.may_fail = true;
        if standing.ended.is_some() {
            return;
        }
        standing.ended = Some(at);
        let affected = |request: &&Request| request.via.number == attachment && request.writes();
        for write in self.unanswered.values().filter(affected).cloned().collect::<Vec<_>>() {
            self.close(&write, at.max(write.sent));
        }
    }

    pub fn accept_loss(&mut self, at: Moment) {
        self.sectors.fill(Sector::settled(None, at));
    }

    /// Stops waiting for a recorder's requests, and returns them.
    pub fn silence(&mut self, clock: u32) -> Vec<Request> {
        let cut_short = self.unanswered.extract_if(.., |(sent, _), _| sent.clock == clock);
        cut_short.map(|(_, request)| request).collect()
    }

    pub fn answered(
        &mut self,
        key: (Moment, RequestId),
        at: Moment,
        outcome: &Outcome,
        verdict: &mut Verdict,
    ) {
        let Some(request) = self.unanswered.get(&key).cloned() else { return };
        self.judge_outcome(&request, at, outcome, verdict);
        match (request.op, outcome) {
            (Op::Write | Op::Zero, Outcome::Done(_)) => self.acknowledged(&request, at, verdict),
            (Op::Write | Op::Zero, Outcome::Failed | Outcome::Broken(_)) => {
                self.close(&request, at);
            }
            (Op::Read(check) | Op::ReadArray(check), Outcome::Done(runs)) => {
                self.judge_data(&request, at, check, runs, verdict);
            }
            _ => {}
        }
        if request.writes() && !matches!(outcome, Outcome::Done(_)) {
            verdict.writes_in_doubt += 1;
        }
        self.unanswered.remove(&key);
        if request.writes() {
            self.forget(&request.sectors, at);
        }
    }

    fn close(&mut self, write: &Request, at: Moment) {
        self.sectors(&write.sectors).iter_mut().for_each(|sector| sector.close(write.id, at));
    }

    fn forget(&mut self, sectors: &Range<u64>, now: Moment) {
        let oldest = self.unanswered.keys().next().map_or(now, |(sent, _)| now.min(*sent));
        let skew = self.skew;
        for sector in self.sectors(sectors) {
            sector.forget(oldest.ns.saturating_sub(skew.ns), skew);
        }
    }

    /// Whether the request was right to succeed or fail, whatever its data.
    fn judge_outcome(
        &mut self,
        request: &Request,
        at: Moment,
        outcome: &Outcome,
        to: &mut Verdict,
    ) {
        if matches!(request.op, Op::ReadArray(_)) || *outcome == Outcome::Dropped {
            return;
        }
        let mut count = |check, wrong: bool, what: &str| {
            to.count(check, wrong.then(|| request.failure(at, what)));
        };
        count(Check::EveryRequestIsAnswered, *outcome == Outcome::Ignored, "no answer");
        if self.is_stale(request) && request.op != Op::Flush {
            let succeeded = matches!(outcome, Outcome::Done(_));
            count(Check::StaleOwnerNeverAnswers, succeeded, "succeeded after the disk had moved");
        }
        let covers_bad_sector = self.bad_sectors.iter().any(|it| request.sectors.contains(it));
        let may_be_damaged =
            (self.damaged || covers_bad_sector) && matches!(request.op, Op::Read(_));
        let standing = self.standing(request.via.number);
        if !standing.may_fail {
            let (wrong, what) = match outcome {
                Outcome::Failed => (!may_be_damaged, "failed"),
                Outcome::Broken(opened) => {
                    let killed = standing.host_down || standing.host_up_since > Some(*opened);
                    (!killed, "lost its connection to a host that was not killed")
                }
                _ => (false, ""),
            };
            count(Check::FaultsOnlyDelay, wrong, what);
        }
    }

    fn acknowledged(&mut self, write: &Request, at: Moment, verdict: &mut Verdict) {
        verdict.writes_acknowledged += 1;
        self.close(write, at);
        let skew = self.skew;
        let mut placed = true;
        for sector in self.sectors(&write.sectors) {
            placed &= sector.acknowledge(write.id, skew);
        }
        if !placed {
            let what = "was acknowledged, though the next owner had been read without it";
            verdict.count(Check::NothingAcknowledgedIsLost, Some(write.failure(at, what)));
        }
        // The first write at a new host moves ownership, however that host came by the disk.
        for earlier in self.writer..write.via.number {
            self.end(earlier, at);
        }
        self.writer = self.writer.max(write.via.number);
    }

    fn judge_data(
        &mut self,
        read: &Request,
        at: Moment,
        check: Check,
        runs: &[(Content, u32)],
        verdict: &mut Verdict,
    ) {
        let (skew, window) = (self.skew, Window { start: read.sent, end: at });
        // The array may show a write that is still in doubt, which binds nobody.
        let binding = matches!(read.op, Op::Read(_));
        let found = runs.iter().flat_map(|&(content, count)| (0..count).map(move |_| content));
        let found = found.chain(std::iter::repeat(Content::Garbage));
        let mut failures = BTreeMap::new();
        let sectors = read.sectors.clone().zip(self.sectors(&read.sectors));
        for ((address, sector), saw) in sectors.zip(found) {
            let failed = match sector.judge(saw, &window, skew) {
                _ if saw == Content::Garbage => Check::ReadsAreIntact,
                Ok(Some(version)) if binding => {
                    sector.learn(version, saw, &window);
                    continue;
                }
                Ok(_) => continue,
                Err(Wrong::WentBack) if binding => Check::ReadsNeverGoBack,
                Err(_) => check,
            };
            failures.entry(failed).or_insert_with(|| {
                read.failure(at, &format!("sector {address} held {saw:?}; newest first:{sector}"))
            });
        }
        verdict.sectors_read += read.sectors.end - read.sectors.start;
        let ordered = binding.then_some(Check::ReadsNeverGoBack);
        for check in [check, Check::ReadsAreIntact].into_iter().chain(ordered) {
            verdict.count(check, failures.remove(&check));
        }
    }

    /// How many writes it remembers, over all sectors.
    #[cfg(test)]
    pub fn remembered(&self) -> usize {
        self.sectors.iter().map(Sector::remembered).sum()
    }
}
