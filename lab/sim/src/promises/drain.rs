//! Promise 5: once failures stop, every request is answered and all dirty data reaches the
//! array, with nobody asking for it.

use std::fmt::Write;
use std::time::Duration;

use tandem_log::DiskId;
use tandem_protocol::DiskState;

use super::{Promise, Verdict};
use crate::world::describe;
use crate::{TIMEOUT, World};

impl World {
    /// Checks that a world without faults or VMs comes to rest.
    pub fn check_drain(&mut self) -> Verdict {
        let Some(unrest) = self.wait_for_rest(TIMEOUT)? else { return Ok(()) };
        Err(self.stuck(Promise::Drain, &unrest))
    }

    /// Returns what is still amiss after `limit`, if anything is.
    pub(crate) fn wait_for_rest(&mut self, limit: Duration) -> Verdict<Option<String>> {
        self.wait_for_abandoned_finishes()?;
        self.run_until(limit, |world| Ok(world.unrest()?.is_none()))?;
        self.unrest()
    }

    fn unrest(&mut self) -> Verdict<Option<String>> {
        if let Some((id, request)) = self.promises.unanswered().next() {
            return Ok(Some(format!(
                "#{} ({:?} on {:?}) has no answer",
                id.0, request.ask, request.connection
            )));
        }
        if let Some((id, node, command)) = self.unfinished_commands().next() {
            return Ok(Some(format!("command {} to {node:?} is not done: {command:?}", id.0)));
        }
        if let Some(node) = self.layout.nodes().find(|node| self.will_restart_for_flash(*node)) {
            return Ok(Some(format!("{node:?} has yet to restart with its flash")));
        }
        for disk in self.disks() {
            if self.entry(disk).held_checkpoint().is_some() {
                return Ok(Some(format!("d{}'s checkpoint has not expired", disk.0)));
            }
            if self.entry(disk).is_draining() {
                return Ok(Some(format!("d{} has no attachment, and has not been closed", disk.0)));
            }
            let entry = self.entry(disk);
            if entry.attachment.is_none() && !entry.holders.is_empty() && !entry.rebuilt {
                return Ok(Some(format!("d{} is detached, and still has holders", disk.0)));
            }
            if !self.is_clean(disk)? {
                return Ok(Some(format!("d{} is not clean", disk.0)));
            }
        }
        for node in self.layout.nodes() {
            if let Some(report) = self.report(node)?.filter(|report| report.held_bytes > 0) {
                return Ok(Some(format!("{node:?} still holds {} bytes", report.held_bytes)));
            }
        }
        for disk in self.disks() {
            let now = self.promises.tick();
            if let Err(violation) =
                self.promises.check_image(disk, &self.array.volumes[&disk].durable, now)
            {
                return Ok(Some(violation.detail));
            }
        }
        // An operator's order can take effect after it was given up on, and then the host that had
        // the disk is right to refuse it, or to refuse an attach while it is migrating. Other late
        // compare-and-swaps are no excuse, so they may land later.
        let moving = self.registry.about_to_change(&self.agenda, |old, new| {
            let prepares = new.migration.is_some() && old.migration != new.migration;
            old.attachment != new.attachment || prepares
        });
        Ok(moving.map(|disk| format!("a compare-and-swap that moves d{} is on its way", disk.0)))
    }

    fn is_clean(&mut self, disk: DiskId) -> Verdict<bool> {
        let figures = self.disk_report(disk)?.and_then(|report| report.figures);
        Ok(figures.map_or(self.entry(disk).is_at_rest(), |figures| figures.dirty_bytes == Some(0)))
    }

    /// The state of a disk, as the host with the newest claim on it says.
    pub fn state(&mut self, disk: DiskId) -> Verdict<Option<DiskState>> {
        Ok(self.disk_report(disk)?.map(|report| report.state))
    }

    /// A failure to make progress, with what the registry and the hosts have to say about it.
    pub(crate) fn stuck(&mut self, promise: Promise, what: &str) -> super::Violation {
        let mut detail = what.to_owned();
        for disk in self.disks() {
            let report = self.disk_report(disk).ok().flatten();
            let _ = write!(detail, "\n    {}\n    {report:?}", describe(self.entry(disk)));
        }
        promise.broken(detail)
    }
}
