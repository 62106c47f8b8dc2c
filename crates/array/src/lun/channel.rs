//! One token's use of one LUN on a [`Link`], as async calls.
//!
//! A LUN's fault ends its channel. The session goes on for the other LUNs.

use std::cell::RefMut;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tandem_protocol::MAX_ARRAY_BYTES;
use tokio::time::sleep;

use super::traffic::{ChannelId, Completion, Queue, Traffic};
use crate::scsi::{Command, Fault, Nexus};

pub(crate) const BUSY_PAUSE: Duration = Duration::from_millis(10);
/// A target may drop a preempted session's commands without a word, so one that waits looks at the
/// reservations this often.
pub(crate) const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A target queues only a few events for a LUN that is in use.
pub(crate) const MAX_ATTENTIONS: usize = 32;
/// tgt keeps every event for a session that does not use the LUN, such as each reset by another host.
const MAX_OLD_ATTENTIONS: usize = 1 << 16;

/// A session, as its channels see it: one initiator port's way to a target port.
pub(crate) trait Link: 'static {
    /// Whether the session can outlive a restart of the target, and get no unit attention for it.
    const MAY_MISS_EVENTS: bool = false;

    fn traffic(&self) -> RefMut<'_, Traffic>;

    /// Has it send what has been queued.
    fn wake(&self);

    /// Sends LOGICAL UNIT RESET, which needs no place in the window.
    fn reset(&self, channel: ChannelId) -> Result<Completion, Fault>;

    /// Whether a write's first sector travels with its command. Otherwise later commands can overtake it.
    fn has_immediate_data(&self) -> bool;

    /// The most that it can move in one command.
    fn transfer_bytes(&self) -> u64 {
        MAX_ARRAY_BYTES
    }
}

/// Dropping it discards its unsent commands. Its registration stays on the LUN.
pub(crate) struct Channel<L: Link> {
    pub session: Rc<L>,
    pub id: ChannelId,
}

impl<L: Link> Channel<L> {
    /// Ends the LUN's earlier channel on this session. It fails while the target owes the session an
    /// answer to a change of that LUN, which would land if the new channel took the reservation.
    pub(crate) fn open(session: &Rc<L>, number: u16) -> Result<Self, Fault> {
        Ok(Self { id: session.traffic().open(number)?, session: session.clone() })
    }

    /// Fails on a standby controller, which takes logins and reservations, but no reads or writes.
    /// It also uses up the unit attentions from before this channel.
    pub(crate) async fn check_active(&self) -> Result<(), Fault> {
        for _ in 0..MAX_OLD_ATTENTIONS {
            match self.run(&Command::test_unit_ready()).await {
                Err(Fault::Attention(_)) => {}
                Err(fault @ (Fault::Standby | Fault::Lost(_))) => return Err(fault),
                _ => break,
            }
        }
        Ok(())
    }

    /// Lets the target be silent for at least this long, while this channel lasts.
    pub(crate) fn be_patient_for(&self, silence: Duration) {
        self.session.traffic().set_patience(self.id, silence);
    }

    /// Puts a command in line at once, where no later look at the reservation can overtake it, and does
    /// not repeat it. The result waits for the answer.
    pub(crate) fn send_next(
        &self,
        command: &Command,
    ) -> impl Future<Output = Result<Bytes, Fault>> {
        self.send(command, Queue::Control)
    }

    fn send(&self, command: &Command, queue: Queue) -> impl Future<Output = Result<Bytes, Fault>> {
        let queued = self.session.traffic().enqueue(self.id, command.clone(), queue);
        async { self.wait(queued?).await }
    }

    /// How many commands have been sent, if all of them have been answered.
    pub(crate) fn sent_and_answered(&self) -> Result<Option<u64>, Fault> {
        self.session.traffic().sent_and_answered(self.id)
    }

    /// Runs a command, waiting for as long as the target is busy.
    pub(crate) async fn run(&self, command: &Command) -> Result<Bytes, Fault> {
        loop {
            match self.send(command, Queue::of(command)).await {
                Err(Fault::Busy) => sleep(BUSY_PAUSE).await,
                result => return result,
            }
        }
    }

    /// Runs a durable write, and fails it if any command meets a deferred medium error meanwhile. The
    /// owner doubts all that is unflushed after any write's failure, and can then look for the bad
    /// sector. Ending the channel would tell it nothing.
    pub(crate) async fn taking_blame<T>(
        &self,
        write: impl Future<Output = Result<T, Fault>>,
    ) -> Result<T, Fault> {
        let blame = self.session.traffic().offer_blame(self.id)?;
        let done = write.await?;
        blame.get().map_or(Ok(done), |code| Err(Fault::Medium(code)))
    }

    /// Waits for the answers to all the commands that this channel has been given so far.
    pub(crate) async fn hear_out(&self) -> Result<(), Fault> {
        let heard = self.session.traffic().hear_out(self.id)?;
        self.wait(heard).await.map(drop)
    }

    /// Resets the LUN, and so waits until every session's commands to it have ended. Reservations stay,
    /// and each session gets a unit attention.
    pub(crate) async fn reset(&self) -> Result<(), Fault> {
        self.wait(self.session.reset(self.id)?).await.map(drop)
    }

    /// Fails every command, now and from now on, with `fault` or with an earlier reason.
    pub(crate) fn end(&self, fault: Fault) -> Fault {
        self.session.traffic().end(self.id, fault)
    }

    async fn wait(&self, completion: Completion) -> Result<Bytes, Fault> {
        self.session.wake();
        let ended = |_| Err(self.end(Fault::Lost("the session has ended".into())));
        completion.await.unwrap_or_else(ended)
    }
}

impl<L: Link> Nexus for Channel<L> {
    /// When takers race, LIO aborts the commands of bystanders too.
    async fn retry(&self, command: &Command) -> Result<Bytes, Fault> {
        for _ in 0..MAX_ATTENTIONS {
            match self.run(command).await {
                Err(Fault::Attention(_) | Fault::Aborted) => {}
                result => return result,
            }
        }
        self.run(command).await
    }
}

impl<L: Link> Drop for Channel<L> {
    fn drop(&mut self) {
        self.session.traffic().close(self.id);
    }
}
