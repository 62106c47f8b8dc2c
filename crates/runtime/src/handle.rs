//! How other threads reach the shards.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};

use futures_util::future::{join_all, try_join_all};
use tandem_frontend::{NotAdmitted, Qemu};
use tandem_log::DiskId;
use tandem_protocol::{
    Command, CommandId, DriveConfig, DriveIndex, Event, Export, Generation, OpId, Outcome, QemuId,
    Recipient, Refusal, RegistryOp, shard_of,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};

use crate::bulk::Work;
use crate::doorbell::Doorbell;
use crate::errands::Errands;
use crate::event_loop::WAKE;
use crate::flash::device::Drive;
use crate::guests::NewClients;
use crate::peers::Addresses;
use crate::trace::{Summary, TraceId};
use crate::{Latencies, doorbell};

/// Each trace adds a little to every write.
const MOST_TRACES: usize = 4;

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
#[allow(clippy::large_enum_variant, reason = "nearly all of them are events")]
pub(crate) enum ControlMessage {
    Event(Event),
    Command {
        id: CommandId,
        command: Command,
        reply: Reply,
    },
    OpenDrive(DriveIndex, DriveConfig, Arc<Drive>),
    CloseDrive(DriveIndex),
    Abandon(CommandId),
    Latencies(oneshot::Sender<Latencies>),
    AttachmentsWithQemu(DiskId, oneshot::Sender<Vec<Generation>>),
    IsInUse(DiskId, Generation, oneshot::Sender<bool>),
    GuestsOf(DiskId, Generation, oneshot::Sender<Vec<Option<Qemu>>>),
    IsFreeToLeave(DiskId, oneshot::Sender<bool>),
    AdmitGuest(DiskId, Generation, Qemu, oneshot::Sender<Result<QemuId, NotAdmitted>>),
    FailedExports(oneshot::Sender<Vec<(Export, String)>>),
    StartTrace(TraceId),
    StopTrace(TraceId, oneshot::Sender<Summary>),
    Probe(oneshot::Sender<()>),
    /// Only for a carrier.
    Errand(Work),
    Stop,
}

/// How other threads reach a shard or a carrier, and what that sleeps on.
pub(crate) struct Inbox {
    pub poll: mio::Poll,
    pub bell: Arc<Doorbell>,
    pub messages: mpsc::Receiver<ControlMessage>,
}

impl Inbox {
    pub fn new() -> io::Result<(doorbell::Sender<ControlMessage>, Self)> {
        let poll = mio::Poll::new()?;
        let bell = Doorbell::new(poll.registry(), WAKE)?;
        let (sender, messages) = bell.channel();
        Ok((sender, Self { poll, bell, messages }))
    }
}

/// The way into a [`Runtime`](crate::Runtime) from any thread. Nothing here blocks.
#[derive(Clone)]
pub struct Handle {
    shards: Arc<[doorbell::Sender<ControlMessage>]>,
    carriers: Arc<[doorbell::Sender<ControlMessage>]>,
    addresses: watch::Sender<Addresses>,
    commands: Arc<AtomicU64>,
    traces: Arc<Semaphore>,
    pub(crate) new_clients: NewClients,
}

impl Handle {
    pub(crate) fn new(
        shards: Vec<doorbell::Sender<ControlMessage>>,
        carriers: Vec<doorbell::Sender<ControlMessage>>,
        addresses: watch::Sender<Addresses>,
    ) -> Self {
        let traces = Arc::new(Semaphore::new(MOST_TRACES));
        let (shards, carriers) = (shards.into(), carriers.into());
        Self {
            shards,
            carriers,
            addresses,
            commands: Arc::default(),
            traces,
            new_clients: Default::default(),
        }
    }

    fn threads(&self) -> impl Iterator<Item = &doorbell::Sender<ControlMessage>> {
        self.shards.iter().chain(&*self.carriers)
    }

    /// The helpers are the bulk thread and the last link thread. The first link has a calm host's writes.
    pub(crate) fn errands(&self) -> Errands {
        Errands::new(self.carriers.iter().skip(1).rev().take(2).cloned().collect())
    }

    pub(crate) fn count(&self) -> usize {
        self.shards.len()
    }

    /// Gives every shard a drive. The first shard hears of it last: it is the one that lets a drive
    /// join, so the others have the drive before they can hear of that.
    pub(crate) fn open_drive(&self, index: DriveIndex, config: DriveConfig, drive: &Arc<Drive>) {
        for shard in self.shards.iter().rev() {
            shard.send(ControlMessage::OpenDrive(index, config, drive.clone()));
        }
    }

    pub(crate) fn close_drive(&self, index: DriveIndex) {
        self.shards.iter().for_each(|shard| shard.send(ControlMessage::CloseDrive(index)));
    }

    pub(crate) fn wake_all_but(&self, shard: usize) {
        let others = self.shards.iter().enumerate().filter(|(other, _)| *other != shard);
        others.for_each(|(_, other)| other.send(ControlMessage::Event(Event::ShardsChanged)));
    }

    /// Runs a command until it is done or refused. Dropping the future abandons the command.
    pub async fn command(&self, command: Command) -> Result<Result<Outcome, Refusal>, Stopped> {
        if let Some(disk) = command.disk() {
            return self.command_at(&self.shards[shard_of(disk, self.count())], command).await;
        }
        let answers = self.shards.iter().map(|shard| self.command_at(shard, command.clone()));
        let outcomes: Result<Vec<_>, _> = try_join_all(answers).await?.into_iter().collect();
        Ok(outcomes.map(|all| all.into_iter().reduce(Outcome::merge).expect("there is a shard")))
    }

    async fn command_at(
        &self,
        shard: &doorbell::Sender<ControlMessage>,
        command: Command,
    ) -> Result<Result<Outcome, Refusal>, Stopped> {
        let id = CommandId(self.commands.fetch_add(1, Ordering::Relaxed));
        let (reply, result) = oneshot::channel();
        shard.send(ControlMessage::Command { id, command, reply });
        let mut waiting = Waiting { shard, command: Some(id) };
        let result = result.await;
        waiting.command = None;
        result.map_err(|_| Stopped)
    }

    /// Gives an event to the shard that it is for, or to all of them.
    pub fn deliver(&self, event: Event) {
        match event.recipient(self.count()) {
            Recipient::Shard(shard) => self.shards[shard].send(ControlMessage::Event(event)),
            Recipient::Any => self.shards[0].send(ControlMessage::Event(event)),
            Recipient::All => {
                self.shards
                    .iter()
                    .for_each(|shard| shard.send(ControlMessage::Event(event.clone())));
            }
        }
    }

    /// Asks every shard something.
    fn ask_all<T>(
        &self,
        question: impl Fn(oneshot::Sender<T>) -> ControlMessage,
    ) -> impl Iterator<Item = oneshot::Receiver<T>> {
        self.shards.iter().map(move |shard| ask(shard, &question))
    }

    /// Says where these hosts' peer ports are, replacing what was said of them before.
    pub fn set_peers(&self, addresses: Addresses) {
        self.addresses.send_modify(|known| known.extend(addresses));
    }

    /// A copy of the latency histograms.
    pub async fn latencies(&self) -> Result<Latencies, Stopped> {
        let each =
            try_join_all(self.ask_all(ControlMessage::Latencies)).await.map_err(|_| Stopped)?;
        Ok(each.into_iter().reduce(Latencies::merge).expect("there is a shard"))
    }

    /// The exports whose sockets cannot be made, each with the reason. They are tried again.
    pub async fn failed_exports(&self) -> Result<Vec<(Export, String)>, Stopped> {
        let each = try_join_all(self.ask_all(ControlMessage::FailedExports)).await;
        Ok(each.map_err(|_| Stopped)?.concat())
    }

    /// The attachments of a disk, ended or not, whose QEMU still runs on this host.
    pub async fn attachments_with_qemu(&self, disk: DiskId) -> Result<Vec<Generation>, Stopped> {
        let each = self.ask_all(|reply| ControlMessage::AttachmentsWithQemu(disk, reply));
        Ok(try_join_all(each).await.map_err(|_| Stopped)?.concat())
    }

    /// Whether an attachment or an intent has a client, connected or expected back.
    pub async fn is_in_use(&self, disk: DiskId, generation: Generation) -> Result<bool, Stopped> {
        self.ask_about(disk, |reply| ControlMessage::IsInUse(disk, generation, reply)).await
    }

    /// The guests that have an attachment or an intent. One whose QEMU is hidden is `None`.
    pub async fn guests_of(
        &self,
        disk: DiskId,
        generation: Generation,
    ) -> Result<Vec<Option<Qemu>>, Stopped> {
        self.ask_about(disk, |reply| ControlMessage::GuestsOf(disk, generation, reply)).await
    }

    /// Waits for the disks whose clients have changed since the last call, and gives each one's attachment or intent.
    pub async fn disks_with_new_clients(&self) -> BTreeMap<DiskId, Generation> {
        drop(self.new_clients.subscribe().wait_for(|it| !it.is_empty()).await);
        self.new_clients.send_replace(BTreeMap::new())
    }

    /// Whether the disk has no guest that can migrate, or only one that has been seen to leave.
    pub async fn is_free_to_leave(&self, disk: DiskId) -> Result<bool, Stopped> {
        self.ask_about(disk, |reply| ControlMessage::IsFreeToLeave(disk, reply)).await
    }

    /// Lets one running QEMU hot-plug a disk at its fixed address.
    pub async fn admit_guest(
        &self,
        disk: DiskId,
        generation: Generation,
        qemu: Qemu,
    ) -> Result<Result<QemuId, NotAdmitted>, Stopped> {
        self.ask_about(disk, |reply| ControlMessage::AdmitGuest(disk, generation, qemu, reply))
            .await
    }

    async fn ask_about<T>(
        &self,
        disk: DiskId,
        question: impl FnOnce(oneshot::Sender<T>) -> ControlMessage,
    ) -> Result<T, Stopped> {
        let (reply, answer) = oneshot::channel();
        self.shards[tandem_protocol::shard_of(disk, self.shards.len())].send(question(reply));
        answer.await.map_err(|_| Stopped)
    }

    /// Starts to trace writes, unless too many traces are running.
    pub fn trace(&self) -> Option<Trace<'_>> {
        let _permit = self.traces.clone().try_acquire_owned().ok()?;
        let id = TraceId(self.commands.fetch_add(1, Ordering::Relaxed));
        self.shards.iter().for_each(|shard| shard.send(ControlMessage::StartTrace(id)));
        Some(Trace { handle: self, id, _permit })
    }

    /// Returns when every data thread has taken a turn, or has ended. No data thread ever waits for
    /// flash, etcd or the array, so this stays pending only if one of them is stuck.
    pub async fn probe(&self) {
        join_all(self.threads().map(|thread| ask(thread, ControlMessage::Probe))).await;
    }

    /// Makes [`Runtime::run`](crate::Runtime::run) return. For a clean exit, run
    /// [`Command::Shutdown`] first.
    pub fn stop(&self) {
        self.threads().for_each(|thread| thread.send(ControlMessage::Stop));
    }
}

/// A trace that is running. Dropping it ends it.
pub struct Trace<'a> {
    handle: &'a Handle,
    id: TraceId,
    _permit: OwnedSemaphorePermit,
}

impl Trace<'_> {
    /// Ends it, and returns what all shards have found.
    pub async fn finish(self) -> Result<Summary, Stopped> {
        let each = try_join_all(self.stop()).await.map_err(|_| Stopped)?;
        Ok(each.into_iter().reduce(Summary::merge).expect("there is a shard"))
    }

    /// Stopping a trace twice does no harm.
    fn stop(&self) -> impl Iterator<Item = oneshot::Receiver<Summary>> {
        self.handle.ask_all(|reply| ControlMessage::StopTrace(self.id, reply))
    }
}

impl Drop for Trace<'_> {
    fn drop(&mut self) {
        self.stop().for_each(drop);
    }
}

fn ask<T>(
    thread: &doorbell::Sender<ControlMessage>,
    question: impl Fn(oneshot::Sender<T>) -> ControlMessage,
) -> oneshot::Receiver<T> {
    let (reply, answer) = oneshot::channel();
    thread.send(question(reply));
    answer
}

/// Abandons its command if it is dropped while it has one.
struct Waiting<'a> {
    shard: &'a doorbell::Sender<ControlMessage>,
    command: Option<CommandId>,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if let Some(id) = self.command {
            self.shard.send(ControlMessage::Abandon(id));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use super::*;

    #[test]
    fn only_a_command_that_is_dropped_unfinished_is_abandoned() {
        let poll = mio::Poll::new().unwrap();
        let (mail, inbox) = Doorbell::new(poll.registry(), mio::Token(0)).unwrap().channel();
        let handle = Handle::new(vec![mail], Vec::new(), watch::Sender::default());
        let mut context = Context::from_waker(Waker::noop());
        for finish in [true, false] {
            let mut future = Box::pin(handle.command(Command::Report));
            assert!(future.as_mut().poll(&mut context).is_pending());
            let Ok(ControlMessage::Command { id, reply, .. }) = inbox.try_recv() else { panic!() };
            if finish {
                reply.send(Ok(Outcome::Done)).unwrap();
                assert!(future.as_mut().poll(&mut context).is_ready());
            }
            drop(future);
            assert_eq!(
                matches!(inbox.try_recv(), Ok(ControlMessage::Abandon(it)) if it == id),
                !finish
            );
        }
    }
}
