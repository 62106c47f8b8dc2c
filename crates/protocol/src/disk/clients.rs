//! What a host knows of the clients of a disk's export, in this run and from earlier ones.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use tandem_log::DiskId;

use super::Disk;
use crate::limits::CLIENTS_RETURN_WITHIN;
use crate::node::{Node, Stage};
use crate::{Action, Clients, DiskReport, Entry, Generation, QemuId, Staying, Time};

/// How long a disk's report mentions a process that was turned away.
const REFUSAL_SHOWN_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct KnownClients {
    reported: Cell<Option<Clients>>,
    /// When a process was last turned away at the disk's addresses, and why.
    refused: RefCell<Option<(Time, String)>>,
    /// Until then, the last run's clients may be yet to reconnect.
    back_by: Cell<Time>,
}

impl Disk {
    pub fn note_refused_client(&self, reason: String) {
        self.clients.refused.replace(Some((self.node.now(), reason)));
    }

    /// Adds what the operator should know of the disk's clients.
    pub(super) fn add_notes_on_clients(&self, report: &mut DiskReport) {
        let awaited = self.clients.reported.get().and_then(|it| it.awaited_pid).map(|pid| {
            format!(
                "checkpoints and other clients' reads wait until process {pid} has repeated the \
                 vhost-user writes that it had in flight; let its guest run, or stop it"
            )
        });
        let refusal = self.clients.refused.borrow().clone();
        let recent = refusal.filter(|(at, _)| self.node.now() < *at + REFUSAL_SHOWN_FOR);
        let notes = [report.detail.take(), awaited, recent.map(|(_, reason)| reason)];
        report.detail =
            notes.into_iter().flatten().reduce(|all, next| format!("{all}. Also: {next}"));
    }

    pub fn count_clients(self: &Rc<Self>, clients: Clients) {
        let was_closed = self.ticket_gate.is_closed();
        let before = self.clients.reported.replace(Some(clients));
        let unfinished = |it: Clients| (it.awaited_pid, it.oldest_long_write);
        if before.map_or((None, None), unfinished) != unfinished(clients) {
            self.changed.notify();
        }
        let Clients { guest, has_guest_left, .. } = clients;
        self.node.shard.common().witnesses.lock().note_guest(self.id, guest, has_guest_left);
        if has_guest_left && !before.is_some_and(|it| it.has_guest_left) {
            self.switch_over.note_departure(self, clients.ran_throughout);
        }
        self.switch_over.watch_guest(self);
        // A client that merely turns out to be a tool is still there.
        let has_lost_guest = |it: &Clients| it.guest.is_some() && it.count > clients.count;
        if let Some(before) = before.filter(|it| guest.is_none() && has_lost_guest(it)) {
            self.drop_arrival(before.generation);
        }
        if before.is_none_or(|it| (it.generation, it.qemu) != (clients.generation, clients.qemu)) {
            before
                .filter(|it| it.qemu.is_some())
                .into_iter()
                .for_each(|it| self.drop_arrival(it.generation));
            self.update_ticket_gate();
            self.changed.notify();
        }
        if was_closed && !self.ticket_gate.is_closed() {
            self.resubmit();
        }
    }

    /// Takes note that `generation` is being offered. If the last run offered it too, its clients
    /// are only now able to connect again.
    pub(super) fn expect_clients_back(&self, generation: Generation) {
        if generation == self.former_export.get() {
            self.clients.back_by.set(self.node.now() + CLIENTS_RETURN_WITHIN);
        }
    }

    /// Waits until no client has writes from before a restart that it has yet to repeat.
    pub async fn writes_repeated(&self) {
        let awaited = || self.clients_at(self.attached()?.generation)?.awaited_pid;
        self.changed.until(|| awaited().is_none()).await;
    }

    /// Waits until each write that comes in several requests has ended, if it was seen by the time `at`.
    pub async fn long_writes_ended(&self, at: Time) {
        let oldest = || self.clients_at(self.attached()?.generation)?.oldest_long_write;
        self.changed.until(|| oldest().is_none_or(|it| it > at)).await;
    }

    /// Waits until a count of zero means that there are no clients.
    pub(super) async fn let_clients_return(&self) {
        self.node.clock.sleep_until(self.clients.back_by.get()).await;
    }

    /// The connections that use the attachment, if it is to this host.
    pub(super) fn connected_clients(&self) -> usize {
        self.attached().map_or(0, |right| self.clients_of(right.generation))
    }

    /// The connections that use an attachment or an intent of this host's.
    pub fn clients_of(&self, generation: Generation) -> usize {
        self.clients_at(generation).map_or(0, |it| it.count)
    }

    /// The front end's last report, if it was of this attachment or intent.
    pub(super) fn clients_at(&self, generation: Generation) -> Option<Clients> {
        self.clients.reported.get().filter(|it| it.generation == generation)
    }

    /// The guest that uses an attachment or an intent of this host's.
    pub fn guest_at(&self, generation: Generation) -> Option<QemuId> {
        self.clients_at(generation)?.guest
    }

    /// That guest, if it is known to have booted here.
    pub fn booted_guest_at(&self, generation: Generation) -> Option<QemuId> {
        self.clients_at(generation).filter(|it| it.has_guest_booted)?.guest
    }

    /// Whether this host's attachment is known to have no client, connected or expected back.
    pub fn is_unused(&self) -> bool {
        let clients = self.attached().and_then(|right| self.clients_at(right.generation));
        clients.is_some_and(|it| it.count == 0 && it.guest.is_none())
            && self.node.now() >= self.clients.back_by.get()
    }

    /// The guests of this host's attachment that have not been seen to leave.
    pub fn staying_guests(&self) -> Staying {
        let clients = self.attached().and_then(|right| self.clients_at(right.generation));
        clients.map_or(Staying::None, |it| it.staying)
    }

    /// The QEMU that has this host's attachment.
    pub fn qemu(&self) -> Option<QemuId> {
        self.attached().and_then(|right| self.clients_at(right.generation)?.qemu).map(|it| it.id)
    }
}

/// Withdraws an earlier run's export if its attachment has ended, so that its guests get errors
/// and do not wait for ever.
///
/// Only an entry that has reached the export's generation proves that. If the entry is missing or
/// older, or gives that generation to another host, the registry may have gone back in time, and
/// the guests go on waiting until it is recovered.
pub async fn settle_former_export(node: Rc<Node>, id: DiskId, generation: Generation) {
    node.reached(Stage::Running).await;
    let disk = Disk::follow(&node, id);
    let _watched = disk.in_use();
    let _ = disk.refresh().await;
    crate::migration::recall_handover(&disk).await;
    let has_reached = |entry: Rc<Entry>| {
        let mut rights = entry.attachment.iter().chain(&entry.migration);
        let is_reissued = rights.any(|it| it.generation == generation && it.host != node.me.host);
        entry.generation >= generation && !is_reissued
    };
    let is_removed = || disk.known().is_some_and(|record| record.entry.removed);
    disk.changed.until(|| disk.usable_entry().is_ok_and(has_reached) || is_removed()).await;
    if disk.export.borrow().is_none() {
        node.act(Action::Withdraw(id));
    }
}
