//! Steps that wait for their result, for telling a story.

use std::ops::Range;
use std::time::Duration;

use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::{Command, GuestId, JobName, Outcome, Refusal};

use crate::dice::secs;
use crate::{Ask, Node, Promise, Verdict, World};

/// How long anything may take in a world without faults.
pub const TIMEOUT: Duration = secs(180);

/// The backup job that makes checkpoints.
pub const JOB: JobName = JobName::new("backup").expect("it is a name");

const READ_BACK_SECTORS: u64 = 512;

impl World {
    /// Gives a command, and waits for what comes of it.
    pub fn order(&mut self, node: Node, command: Command) -> Verdict<Result<Outcome, Refusal>> {
        let what = format!("{node:?} does not finish {command:?}");
        let id = self.command(node, command);
        let result = |world: &Self| world.result(id?).cloned();
        self.run_until(TIMEOUT, |world| Ok(result(world).is_some()))?;
        result(self).ok_or_else(|| self.stuck(Promise::Drain, &what))
    }

    /// Gives a command that must be carried out.
    pub fn require(&mut self, node: Node, command: Command) -> Verdict {
        let what = format!("{node:?} refuses {command:?}");
        let result = self.order(node, command)?;
        result
            .map(|_| ())
            .map_err(|refusal| self.stuck(Promise::Drain, &format!("{what}: {refusal}")))
    }

    /// Attaches a disk to a host, by force if need be.
    pub fn attach(&mut self, node: Node, disk: DiskId) -> Verdict {
        let force = self.entry(disk).attachment.is_some_and(|right| right.host != node.id());
        self.require(node, Command::Attach { disk, force, accept_loss: false })
    }

    /// Waits for a request's answer, for `limit` at most. Returns whether it succeeded.
    pub fn succeeds(&mut self, id: GuestId, limit: Duration) -> Verdict<bool> {
        self.run_until(limit, |world| Ok(world.answer(id).is_some()))?;
        Ok(self.answer(id).is_some_and(|(result, _)| result.is_ok()))
    }

    /// Writes on a new connection, and waits for the acknowledgement.
    pub fn write(&mut self, node: Node, disk: DiskId, sectors: Range<u64>) -> Verdict {
        self.must_serve(node, disk, Ask::Write(sectors), Promise::Drain)
    }

    /// Reads on a new connection, and waits for the answer.
    pub fn read(&mut self, node: Node, disk: DiskId, sectors: Range<u64>) -> Verdict {
        self.must_serve(node, disk, Ask::Read(sectors), Promise::Drain)
    }

    /// Reads a whole disk.
    pub fn read_back(&mut self, node: Node, disk: DiskId) -> Verdict {
        let end = self.entry(disk).usable_bytes() / SECTOR_BYTES;
        (0..end)
            .step_by(READ_BACK_SECTORS as usize)
            .try_for_each(|first| self.read(node, disk, first..end.min(first + READ_BACK_SECTORS)))
    }

    pub(crate) fn must_serve(
        &mut self,
        node: Node,
        disk: DiskId,
        ask: Ask,
        promise: Promise,
    ) -> Verdict {
        let what = format!("{node:?} does not serve {ask:?} on d{}", disk.0);
        self.run_until(TIMEOUT, |world| Ok(world.connect(node, disk).is_some()))?;
        if let Some(connection) = self.connect(node, disk) {
            let id = self.ask(connection, ask);
            if self.succeeds(id, TIMEOUT)? {
                return Ok(());
            }
        }
        Err(self.stuck(promise, &what))
    }
}
