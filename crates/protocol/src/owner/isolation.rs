//! What an owner can tell of its own isolation.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use tandem_log::HostId;

use super::{Owner, Phase};
use crate::node::Node;
use crate::task::{OnDrop, unless};
use crate::{Cause, Entry};

/// How often an owner whose reads wait asks again whether a holder could drain its disk.
const LOOK_AGAIN: Duration = Duration::from_secs(5);

impl Node {
    /// Whether it is the caretaker of a disk whose own host is alive. It then takes no mirrors, because that
    /// host could take the disk back only after hearing from one of them.
    pub(super) fn drains_for_stranded_host(&self, entry: &Entry) -> bool {
        let is_alive = |host| host != self.me.host && self.fleet.borrow().is_live(host);
        entry.migration.is_none() && entry.attachment.is_some_and(|it| is_alive(it.host))
    }

    /// Whether it reaches neither the array nor any other host, although the registry hears some.
    pub fn is_isolated(&self) -> bool {
        let fleet = self.fleet.borrow();
        fleet.partners().iter().any(|host| fleet.is_live(*host))
            && fleet.hosts().all(|it| fleet.up(it.host).is_none())
            && self.has_lost_array()
    }

    /// Whether some of its disks cannot reach the array, and none has heard from it lately.
    pub fn has_lost_array(&self) -> bool {
        let (claims, now) = (self.claims(), self.now());
        let is_cut_off = |owner: &Rc<Owner>| {
            let slowdown = owner.array.slowdown(now, &self.tuning.get());
            slowdown.is_some_and(|it| it.cause == Cause::ArrayUnreachable)
        };
        claims.iter().any(is_cut_off)
            && !claims.iter().any(|owner| owner.array.timings.borrow().has_answered_lately(now))
    }
}

impl Owner {
    /// The holders that may have what it lacks of its log, and that the registry hears while it does not.
    pub fn cut_off_holders(&self) -> Vec<HostId> {
        let ((missing, mut silent), fleet) = (self.out_of_reach(), self.node.fleet.borrow());
        silent.retain(|it| *it != self.node.me.host);
        silent.retain(|it| !missing.is_empty() && fleet.is_live(*it) && fleet.up(*it).is_none());
        silent
    }

    /// Returns once its guest's reads have waited for seconds, and a drain by a holder could end that.
    pub async fn stranded(&self) {
        let is_stranded = || {
            self.writes.borrow().timings.have_reads_been_stranded(self.node.now())
                && self.node.has_second_format()
                && self.takes_writes()
                && self.disk.attached().is_some()
                && self.entry().migration.is_none()
                && self.entry().held_checkpoint().is_none()
                && self.array.is_fenced()
                && !self.cut_off_holders().is_empty()
        };
        loop {
            self.changed.until(is_stranded).await;
            let can_drain = self.is_log_beyond_the_cut() || self.holder_reaches_across().await;
            if can_drain && is_stranded() {
                return;
            }
            self.node.clock.sleep(LOOK_AGAIN).await;
        }
    }

    /// Whether the holders that are cut off could open the log without those that answer.
    fn is_log_beyond_the_cut(&self) -> bool {
        let ((missing, _), mut here) = (self.out_of_reach(), self.log_outside_journal());
        missing.into_iter().for_each(|seqs| here.remove(seqs));
        for host in self.cut_off_holders() {
            self.replica_map.borrow().last_said(host).for_each(|seqs| here.remove(seqs.clone()));
        }
        here.is_empty()
    }

    /// Whether a holder that answers can fetch missing records from one that is cut off.
    async fn holder_reaches_across(&self) -> bool {
        let Some(seqs) = self.out_of_reach().0.first().cloned() else { return false };
        let (entry, lenders) = (self.entry(), self.cut_off_holders());
        let answers =
            |host: &HostId| *host != self.node.me.host && self.node.standing_of(*host).is_some();
        let targets = entry.holders.iter().map(|it| it.host).filter(answers);
        let pairs = targets.flat_map(|target| lenders.iter().map(move |lender| (*lender, target)));
        let copies =
            pairs.map(|(lender, target)| self.copy_some(lender, target, seqs.clone(), true));
        join_all(copies).await.iter().any(Option::is_some)
    }

    /// Whether it serves no guest, and has nothing left to do that it could do without the array.
    pub fn is_useless_without_array(&self) -> bool {
        self.array.has_fence_failed()
            && self.takes_writes()
            && self.disk.attached().is_none()
            && self.entry().migration.is_none()
            && self.entry().held_checkpoint().is_none()
            && self.underprotected().is_empty()
    }

    /// Closes its epoch without waiting for writes in flight, and leaves the disk to whichever host wants it.
    pub async fn withdraw(self: &Rc<Self>, why: &'static str) {
        let _end = OnDrop(|| self.end(why));
        self.enter(Phase::Closing);
        self.writes.borrow_mut().commits.freeze();
        let leave = |entry: &mut Entry| {
            entry.taker = None;
            self.record_owed_stamp(entry);
            Ok(())
        };
        unless(self.ended(), self.close_at_commit_point(leave)).await;
    }
}
