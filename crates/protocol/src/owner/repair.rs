//! The task that repairs the parts of the log that have too few copies. When none has, it
//! copies the log to the owner's own flash, so that reads are local again after a migration.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use tandem_log::{Seq, Span};

use super::protection::{Lack, Work};
use super::{Owner, Phase};
use crate::fullness::Fullness;
use crate::replica_map::Positions;
use crate::task::either;
use crate::{Breakage, Urgency};

const BACK_OFF: Range<Duration> = Duration::from_millis(50)..Duration::from_secs(2);
/// How long repair waits for the copies on this host's unread drives. A start reads 30 TB in about 50 s.
const UNREAD_DRIVE_GRACE: Duration = Duration::from_secs(60);
/// A round of copies ends well within the room from here to where writers are slowed.
const OWN_COPY_ENDS: Fullness = Fullness(Fullness::SLOW.0 - 30);

impl Owner {
    pub(super) async fn keep_protected(self: Rc<Self>) {
        let (mut pause, mut logged, inherited) =
            (BACK_OFF.start, None, Seq(0)..self.log.committed());
        let patient_until = self.node().now() + UNREAD_DRIVE_GRACE;
        loop {
            self.protection.update_inventories(&self.claim).await;

            // This host's copies of the inherited log are most likely on the drives that are being read.
            let awaits_reading = self.protection.was_holder()
                && self.node().is_reading_flash()
                && self.node().now() < patient_until;
            let mut work = self.repairs(Some(&inherited).filter(|_| awaits_reading));
            let has_some = |work: &Work| !self.protection.left_of(&self.claim, work).is_empty();
            let needed = work.iter().any(has_some);
            if !needed {
                work = Vec::from_iter(self.away().filter(has_some));
            }
            if work.is_empty() {
                self.protection.note_protected();
                logged = None;
                self.step_down_if_evacuating();
                let news = either(self.changed().next(), self.node().fleet_changed.next());
                if awaits_reading {
                    either(news, self.node().clock.sleep_until(patient_until)).await;
                } else {
                    news.await;
                }
                continue;
            }
            let result = self.protection.copy(&self.claim, &work, needed).await;

            let Err(why) = result else {
                (pause, logged) = (BACK_OFF.start, None);
                continue;
            };
            if needed {
                self.destager.hurry();
                // A short stall is usual while a mirror is being replaced.
                if pause == BACK_OFF.end && logged.replace(why) != Some(why) {
                    tracing::warn!(disk = self.entry().spec.name, %why, "repair is stalled");
                }
                // That lets destage protect the rest, so it is of no use without the array.
                if pause == BACK_OFF.end && self.is_past_checkpoint() && self.volume.is_fenced() {
                    self.give_up_checkpoint(Breakage::Underprotected);
                }
            }
            either(self.node().clock.sleep(pause), self.node().fleet_changed.next()).await;
            pause = (pause * 2).min(BACK_OFF.end);
        }
    }

    /// The log that is short of copies. This host's unread drives may have the part that is `unread`.
    fn repairs(&self, unread: Option<&Range<Seq>>) -> Vec<Work> {
        let (mut all, mut work) = (self.log_needing_flash(), Vec::new());
        if let Some(unread) = unread.filter(|it| !it.is_empty()) {
            let log = all.log.iter().filter_map(|seqs| seqs.overlap(unread)).collect();
            let old = Positions { log, except: all.except.clone() };
            work.push(Work { log: old, lack: Lack::CopiesBesideUnread });
            all.log.remove(unread.clone());
        }
        work.push(Work { log: all, lack: Lack::Copies });
        work
    }

    /// The log that this host lacks, if a guest reads it here and its flash has room and time to spare.
    fn away(&self) -> Option<Work> {
        if self.disk().attached().is_none()
            || self.node().is_reading_flash()
            || self.node().health().fullness >= self.own_copy_ends()
            || self.node().holder.responsiveness.is_slow()
            || self.log.writes().timings.has_gone_round_own_flash(self.node().now())
        {
            return None;
        }
        Some(Work { log: self.log_outside_journal(), lack: Lack::OwnCopy })
    }

    /// How full its own copy may make this host. It may slow writers only if another holder is that full
    /// too. The holders free as much in turn.
    fn own_copy_ends(&self) -> Fullness {
        let (node, entry) = (self.node(), self.borrow_entry());
        let others = entry.holders.iter().filter(|it| it.host != node.me.host);
        let mut standings = others.filter_map(|it| node.standing_of(it.host));
        let is_fleet_full = standings.any(|(_, health)| health.fullness >= OWN_COPY_ENDS);
        if is_fleet_full { Fullness::MOVE } else { OWN_COPY_ENDS }
    }

    /// A caretaker whose host is being evacuated closes its epoch, if there is a host in service
    /// to take the disk. Otherwise it would only take the disk again.
    fn step_down_if_evacuating(self: &Rc<Self>) {
        let fleet = self.node().fleet.borrow();
        let can_be_relieved = !fleet.in_service(self.node().me.host)
            && fleet.hosts().any(|info| fleet.takes_duty(info.host));
        let entry = self.entry();
        let ends_detach =
            entry.attachment.is_none() && entry.log_until(self.log.committed()).is_empty();
        let is_wanted =
            self.disk().attached().is_some() || self.disk().changers.get() > 0 || ends_detach;
        if can_be_relieved && !is_wanted && self.phase() == Phase::Serving {
            let owner = self.clone();
            self.node().spawn(Urgency::Background, async move { owner.step_down().await });
        }
    }

    /// Most disks never have a holder that is short of space, and so need no task for this.
    pub(super) fn look_for_spare_copies(self: &Rc<Self>) {
        if self.protection.begin_freeing_spares(&self.claim, &|| self.log.committed()) {
            self.spawn(Urgency::Background, async |owner| {
                owner.protection.free_spare_copies(&owner.claim, &|| owner.log.committed()).await
            });
        }
    }
}
