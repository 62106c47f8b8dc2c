//! Judges a history against the promises, as it arrives.
//!
//! Memory grows with the size of the disks and the longest wait, not with the length of the run.

mod disk;
mod sector;
#[cfg(test)]
mod tests;
mod verdict;

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use disk::{Disk, Request, Standing};
use sector::Skew;
pub use verdict::{Check, Tally, Verdict};

use crate::history::{Attachment, Content, Event, Fact, Moment, Op, RequestId};

/// The history checker.
pub struct Checker {
    skew: Skew,
    disks: HashMap<Arc<str>, Disk>,
    unanswered: HashMap<RequestId, (Arc<str>, Moment)>,
    /// A read may have seen a write that, by another clock, was sent after the read ended. So
    /// writes are announced at once, and every event is judged one skew late.
    held_back: VecDeque<Event>,
    verdict: Verdict,
}

impl Checker {
    /// A checker for new disks, whose recorders' clocks differ by at most `skew`.
    pub fn new(skew: Duration) -> Self {
        Self {
            skew: Skew { ns: skew.as_nanos() as u64 },
            disks: HashMap::new(),
            unanswered: HashMap::new(),
            held_back: VecDeque::new(),
            verdict: Verdict::default(),
        }
    }

    /// Takes the next event, in order of time.
    pub fn feed(&mut self, event: Event) {
        let now_ns = event.at.ns;
        if let Fact::Sent { id, via, op: op @ (Op::Write | Op::Zero), sectors } = &event.fact {
            let content = if *op == Op::Zero { Content::Zeros } else { Content::Written(*id) };
            self.disk(&via.disk).announce(*id, content, sectors, event.at);
        }
        self.held_back.push_back(event);
        let skew_ns = self.skew.ns;
        while let Some(due) = self.held_back.pop_front_if(|held| held.at.ns + skew_ns <= now_ns) {
            self.apply(due);
        }
    }

    /// What has been found so far.
    pub fn verdict(&self) -> &Verdict {
        &self.verdict
    }

    /// Judges what is left.
    pub fn finish(mut self) -> Verdict {
        while let Some(event) = self.held_back.pop_front() {
            self.apply(event);
        }
        self.verdict
    }

    fn disk(&mut self, name: &Arc<str>) -> &mut Disk {
        self.disks.entry(name.clone()).or_insert_with(|| Disk::new(self.skew))
    }

    fn standing(&mut self, attachment: &Attachment) -> &mut Standing {
        self.disk(&attachment.disk).standing(attachment.number)
    }

    fn apply(&mut self, Event { at, fact }: Event) {
        match fact {
            Fact::Sent { id, via, op, sectors } => {
                self.verdict.requests += 1;
                self.unanswered.insert(id, (via.disk.clone(), at));
                self.disk(&via.disk).sent(Request { id, via, op, sectors, sent: at });
            }
            Fact::Answered { id, outcome } => {
                let Some((name, sent)) = self.unanswered.remove(&id) else { return };
                let Some(disk) = self.disks.get_mut(&name) else { return };
                disk.answered((sent, id), at, &outcome, &mut self.verdict);
            }
            Fact::Ending(attachment) => self.standing(&attachment).may_fail = true,
            Fact::Ended(attachment) => self.disk(&attachment.disk).end(attachment.number, at),
            Fact::HostDown(attachment) => self.standing(&attachment).host_down = true,
            Fact::HostUp(attachment) => {
                let standing = self.standing(&attachment);
                (standing.host_down, standing.host_up_since) = (false, Some(at));
            }
            Fact::Damaged(name) => self.disk(&name).damaged = true,
            Fact::BadSector(name, sector) => self.disk(&name).bad_sectors.push(sector),
            Fact::LossAccepted(name) => self.disk(&name).accept_loss(at),
            Fact::Silence => {
                for request in self.disks.values_mut().flat_map(|disk| disk.silence(at.clock)) {
                    self.unanswered.remove(&request.id);
                    self.verdict.writes_in_doubt += u64::from(request.writes());
                }
            }
        }
    }
}
