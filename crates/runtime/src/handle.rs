//! How other threads reach the event loop.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tandem_log::DiskId;
use tandem_protocol::{Command, CommandId, Event, OpId, Outcome, Refusal, RegistryOp};
use tokio::sync::{oneshot, watch};

use crate::peers::Addresses;
use crate::{Latencies, doorbell};

/// The event loop has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the host is shutting down: try again when it is back")]
pub struct Stopped;

/// What a host asks of the registry. The answers come back through [`Handle::deliver`].
#[derive(Debug)]
#[allow(missing_docs)]
pub enum RegistryCall {
    /// To be answered with [`Event::RegistryDone`].
    Op { op: OpId, request: RegistryOp },
    /// Send [`Event::Entry`] for this disk from now on.
    Watch(DiskId),
    /// Stop sending it.
    Unwatch(DiskId),
}

/// Where a command's result goes.
pub(crate) type Reply = oneshot::Sender<Result<Outcome, Refusal>>;

/// What other threads send to the loop.
#[allow(clippy::large_enum_variant, reason = "nearly all mail is events")]
pub(crate) enum Mail {
    Event(Event),
    Command { id: CommandId, command: Command, reply: Reply },
    Abandon(CommandId),
    Latencies(oneshot::Sender<Latencies>),
    Probe(oneshot::Sender<()>),
    Stop,
}

/// The way into a [`Runtime`](crate::Runtime) from any thread. Nothing here blocks.
#[derive(Clone)]
pub struct Handle {
    mail: doorbell::Sender<Mail>,
    addresses: watch::Sender<Addresses>,
    commands: Arc<AtomicU64>,
}

impl Handle {
    pub(crate) fn new(mail: doorbell::Sender<Mail>, addresses: watch::Sender<Addresses>) -> Self {
        Self { mail, addresses, commands: Arc::default() }
    }

    /// Runs a command until it is done or refused. Dropping the future abandons the command.
    pub async fn command(&self, command: Command) -> Result<Result<Outcome, Refusal>, Stopped> {
        let id = CommandId(self.commands.fetch_add(1, Ordering::Relaxed));
        let (reply, result) = oneshot::channel();
        self.mail.send(Mail::Command { id, command, reply });
        let mut waiting = Waiting { mail: &self.mail, command: Some(id) };
        let result = result.await;
        waiting.command = None;
        result.map_err(|_| Stopped)
    }

    /// Passes on an event from the registry: `RegistryDone`, `Entry` or `Fleet`.
    pub fn deliver(&self, event: Event) {
        self.mail.send(Mail::Event(event));
    }

    /// Says where every host's peer port is, replacing what was said before.
    pub fn set_peers(&self, addresses: Addresses) {
        self.addresses.send_replace(addresses);
    }

    /// A copy of the latency histograms.
    pub async fn latencies(&self) -> Result<Latencies, Stopped> {
        let (reply, latencies) = oneshot::channel();
        self.mail.send(Mail::Latencies(reply));
        latencies.await.map_err(|_| Stopped)
    }

    /// Returns when every data thread has taken a turn, or has ended. No data thread ever waits for
    /// flash, etcd or the array, so this stays pending only if one of them is stuck.
    pub async fn probe(&self) {
        let (reply, answered) = oneshot::channel();
        self.mail.send(Mail::Probe(reply));
        answered.await.ok();
    }

    /// Makes [`Runtime::run`](crate::Runtime::run) return. For a clean exit, run
    /// [`Command::Shutdown`] first.
    pub fn stop(&self) {
        self.mail.send(Mail::Stop);
    }
}

/// Abandons its command if it is dropped while it has one.
struct Waiting<'a> {
    mail: &'a doorbell::Sender<Mail>,
    command: Option<CommandId>,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if let Some(id) = self.command {
            self.mail.send(Mail::Abandon(id));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use super::*;
    use crate::doorbell::Doorbell;

    #[test]
    fn only_a_command_that_is_dropped_unfinished_is_abandoned() {
        let poll = mio::Poll::new().unwrap();
        let (mail, inbox) = Doorbell::new(poll.registry(), mio::Token(0)).unwrap().channel();
        let handle = Handle::new(mail, watch::Sender::default());
        let mut context = Context::from_waker(Waker::noop());
        for finish in [true, false] {
            let mut future = Box::pin(handle.command(Command::Report));
            assert!(future.as_mut().poll(&mut context).is_pending());
            let Ok(Mail::Command { id, reply, .. }) = inbox.try_recv() else { panic!() };
            if finish {
                reply.send(Ok(Outcome::Done)).unwrap();
                assert!(future.as_mut().poll(&mut context).is_ready());
            }
            drop(future);
            assert_eq!(matches!(inbox.try_recv(), Ok(Mail::Abandon(it)) if it == id), !finish);
        }
    }
}
