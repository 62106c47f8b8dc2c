//! Records that are late, and changes of mirror.

use std::time::Duration;

use tandem_log::HostId;

use super::{WritePath, WriteState, send_to_mirrors, store_locally};
use crate::write::commit_queue::{CommitQueue, LocalCopy, Pending};
use crate::write::replica_set::Choice;
use crate::{Identity, Time};

impl WritePath<'_> {
    /// Sets the alarm for when the oldest record will be late.
    pub(super) fn watch_oldest(&self) {
        if let Some((oldest, journal_due)) = self.state.commits.oldest().zip(self.journal_due()) {
            self.owner.log.alarm.set(journal_due.min(oldest.appended_at + self.hedge_delay()));
        } else if !self.state.admission.has_queued() {
            self.owner.log.alarm.clear();
        }
    }

    /// When the oldest record should go to the array journal: at once, if flash cannot commit it,
    /// and with its hedge if the journal was quicker than the mirrors last time.
    pub fn journal_due(&self) -> Option<Time> {
        let (oldest, replicas) = (self.state.commits.oldest()?, &self.state.replicas);
        let refused =
            oldest.local == LocalCopy::Missing && replicas.quorum(self.node).own_flash_counts;
        let hopeless = (refused && replicas.active().len() < self.entry.spec.copies)
            || !replicas.is_mirrored(self.node);
        let delay = if hopeless {
            Duration::ZERO
        } else if self.state.timings.do_mirrors_lag() && !self.owner.volume.journal().is_filling() {
            self.hedge_delay()
        } else {
            self.resend_delay()
        };
        Some(oldest.appended_at + delay)
    }

    fn hedge_delay(&self) -> Duration {
        self.state.replicas.hedge_delay().max(self.state.send_window.queueing_time())
    }

    fn resend_delay(&self) -> Duration {
        self.state.replicas.resend_delay().max(self.state.send_window.resend_delay())
    }

    /// Deals with a late record in steps: a standby first, then the journal and sending it again.
    pub fn chase_oldest(&mut self) {
        let Some(journal_due) = self.journal_due() else { return };
        let (owner, now) = (self.owner, self.node.now());
        let (hedge_delay, resend_delay) = (self.hedge_delay(), self.resend_delay());
        let WriteState { commits, replicas, .. } = &mut *self.state;
        let resend_due = |commits: &CommitQueue<_>| {
            commits.last_sent_at().expect("a record is waiting") + resend_delay
        };
        if now >= resend_due(commits) {
            commits.mark_unsent(now);
            let missing = commits.iter_mut().filter(|it| it.local == LocalCopy::Missing);
            missing.for_each(|pending| store_locally(owner, pending));
        }
        let (oldest, resend_due) =
            (commits.oldest().expect("a record is waiting"), resend_due(commits));
        let hedge_due = oldest.appended_at + hedge_delay;
        if now >= hedge_due {
            self.node.counters.borrow_mut().hedges += u64::from(replicas.hedge(self.node));
            self.send_pending();
        }
        if now >= journal_due || self.is_late_to_wake() {
            owner.changed().notify();
        }
        let dues = [hedge_due, journal_due, resend_due];
        dues.into_iter().filter(|due| *due > now).for_each(|due| owner.log.alarm.set(due));
    }

    /// Whether a record that needs every member has waited as long as for a hedge.
    pub fn is_late_to_wake(&self) -> bool {
        let commits = &self.state.commits;
        let is_late = |it: &Pending<_>| self.node.now() >= it.appended_at + self.hedge_delay();
        commits.must_wake_members() && commits.oldest().is_some_and(is_late)
    }

    /// The registry has confirmed an entry that does not call the disk idle.
    pub fn stop_waking_members(&mut self) {
        if self.state.commits.must_wake_members() {
            self.state.commits.set_members_to_wake(None);
            self.commit();
        }
    }

    /// Sends the uncommitted records to the active members that lack them.
    pub(super) fn send_pending(&mut self) {
        let WriteState { commits, replicas, .. } = &mut *self.state;
        commits.iter_mut().for_each(|it| send_to_mirrors(self.owner, replicas, it, None));
        self.admit_soon();
    }

    /// Starts to count members that the entry lists.
    pub fn add_members(&mut self, joining: &[Identity]) {
        for member in joining {
            self.state.replicas.add(*member);
            self.owner.protection.list(member.host);
        }
        self.choose_active();
    }

    /// Stops counting a member: its lease, and its acknowledgements of uncommitted records.
    pub fn remove_member(&mut self, host: HostId) {
        self.state.newcomers.remove(host);
        self.owner.log.admissible.notify();
        if let Some(member) = self.state.replicas.remove(host) {
            self.state.commits.forget(member);
            self.state.staging.forget(member);
        }
    }

    pub fn choose_active(&mut self) {
        let choice = self.state.replicas.choose_active(self.node);
        if choice != Choice::Unchanged {
            self.send_pending();
        }
        if choice == Choice::Changed {
            self.owner.log.alarm.set(self.node.now());
        }
    }

    pub fn rotate_mirrors(&mut self) {
        let WriteState { commits, replicas, staging, .. } = &mut *self.state;
        let flooding_bytes = match self.node.shard.is_link_flooded() {
            true => commits.uncommitted_bytes() + staging.bytes(replicas.active()),
            false => 0,
        };
        let (bytes, rng) = (self.node.tuning.get().rotate_bytes, &self.node.rng);
        // Drafts would be sent again, and by all disks in the same heartbeat.
        let is_cheap = flooding_bytes == 0 && staging.bytes(replicas.active()) == 0;
        let committed = commits.committed();
        if is_cheap && replicas.return_to_quicker(self.node)
            || replicas.rotate(self.node, committed, bytes, flooding_bytes, &mut rng.borrow_mut())
        {
            self.send_pending();
        }
    }
}
