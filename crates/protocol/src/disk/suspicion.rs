//! Keeping one disk from ending the daemon of host after host, as when a library aborts at one of its requests.
//!
//! A host that has crashed, and is started again, knows which disks it was using. Its driver has it *hold back* from
//! those that it suspects. A host that stays down tells nothing, so caretakers also *pass over* a disk whose last
//! few takers are all still absent. Both are only waits, since the deaths may have had other causes.

use std::time::Duration;

use tandem_log::HostId;

use super::Disk;
use crate::rules::{Rule, holds};
use crate::task::either;
use crate::{DiskReport, DiskState, Entry};

/// Two deaths in a row are ordinary, and the repair is most urgent after them.
const DEATHS_TO_PASS_OVER: usize = 3;
/// How long caretakers then wait. Each further death doubles it.
const FIRST_PAUSE: Duration = Duration::from_secs(5 * 60);
const MOST_DEAD_TAKERS: usize = 8;

impl Disk {
    /// The hosts that have died one after another with the disk's claim, and have not come back, the latest first.
    /// One that the operator has retired or evacuated is not counted.
    pub(crate) fn dead_takers(&self, entry: &Entry) -> Vec<HostId> {
        let (fleet, now) = (self.node.fleet.borrow(), self.node.now());
        let is_dead = |host: &HostId| fleet.is_absent(*host, now) && !fleet.is_given_up(*host);
        let Some(last) = entry.taker.filter(is_dead) else { return Vec::new() };
        let earlier = entry.dead_takers.iter().copied().filter(|it| *it != last && is_dead(it));
        std::iter::once(last).chain(earlier).take(MOST_DEAD_TAKERS).collect()
    }

    /// How much longer than usual the disk must have been an orphan before a caretaker takes it.
    pub(super) fn caretakers_pause(&self) -> Duration {
        let deaths = self.entry().map_or(0, |entry| self.dead_takers(&entry).len());
        let doublings = deaths.checked_sub(DEATHS_TO_PASS_OVER).filter(|_| holds(Rule::PassOver));
        doublings.map_or(Duration::ZERO, |it| FIRST_PAUSE * (1 << it))
    }

    pub(super) fn is_held_back(&self) -> bool {
        self.node.now() < self.held_back_until.get() && holds(Rule::HoldBack)
    }

    /// Returns false at once if this host may claim the disk. Otherwise it waits until that may have changed.
    pub(crate) async fn waits_out_suspicion(&self) -> bool {
        let is_held_back = self.is_held_back();
        if is_held_back {
            let end = self.node.clock.sleep_until(self.held_back_until.get());
            either(self.changed.next(), end).await;
        }
        is_held_back
    }

    /// What the operator is told of a disk that this host would claim, were it not suspected.
    pub(super) fn report_if_suspected(&self) -> Option<DiskReport> {
        let entry =
            self.watched_entry().filter(|_| self.claim().is_none() && !self.is_stopped())?;
        let (me, pause) = (self.node.me.host, self.caretakers_pause());
        let (detail, waiting_for) = if self.is_held_back() && (self.must_own() || self.is_orphan())
        {
            let seconds = (self.held_back_until.get() - self.node.now()).as_secs();
            let detail = format!(
                "{me}'s daemon has crashed again and again while it was using this disk's volume, so it leaves \
                 the disk alone for {seconds} s more. Look at the end of each crashed run's log, mend the \
                 volume, and restart the daemon to try at once"
            );
            (detail, Vec::new())
        } else if !pause.is_zero() && self.is_orphan() {
            let (dead, minutes) = (self.dead_takers(&entry), pause.as_secs() / 60);
            let names = Vec::from_iter(dead.iter().map(HostId::to_string)).join(", ");
            let detail = format!(
                "its last owners have died one after another ({names}), so this disk may be what ends their \
                 daemons, and caretakers pass over it for {minutes} minutes. Look at those hosts' logs, and \
                 start them"
            );
            (detail, dead)
        } else {
            return None;
        };
        Some(DiskReport {
            waiting_for,
            ..self.unclaimed_report(&entry, DiskState::Waiting, detail)
        })
    }
}
