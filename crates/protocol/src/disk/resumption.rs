//! Deciding which guest may resume with a disk, and voiding the ticket of one that no longer may.
//!
//! [`Tickets`] and [`ForcedOut`] have the rules. This applies them to the QEMU that has the disk here.

use std::cell::Cell;
use std::rc::Rc;

use super::Disk;
use super::commands::is_overtaken;
use crate::entry::Run;
use crate::rules::{Rule, holds};
use crate::task::OnDrop;
use crate::*;

/// Holds writes back while the entry has the ticket of a guest that they would make stale.
#[derive(Default)]
pub(super) struct TicketGate {
    is_closed: Cell<bool>,
    is_opening: Cell<bool>,
}

impl TicketGate {
    pub fn is_closed(&self) -> bool {
        self.is_closed.get()
    }
}

impl Disk {
    /// The tickets as they must be before anybody writes here.
    fn tickets_for_writing(&self, entry: &Entry) -> Tickets {
        let mut tickets = entry.tickets;
        if let Some(right) = entry.attachment.filter(|it| it.host == self.node.me.host) {
            let qemu = self.clients_at(right.generation).and_then(|it| it.qemu);
            tickets.before_write(right.generation, qemu.map(|it| it.id));
        }
        tickets
    }

    /// Follows a change of the entry or of the clients, so that a write need only test a flag.
    pub(super) fn update_ticket_gate(&self) {
        let is_due = self.entry().is_some_and(|it| self.tickets_for_writing(&it) != it.tickets);
        self.ticket_gate.is_closed.set(is_due && holds(Rule::VoidTicketFirst));
    }

    /// Stores the tickets that the waiting writes need.
    #[cold]
    pub(super) fn open_ticket_gate(self: &Rc<Self>) {
        if self.ticket_gate.is_opening.replace(true) {
            return;
        }
        let disk = self.clone();
        self.node.spawn(Urgency::Guest, async move {
            let _done = OnDrop(|| disk.ticket_gate.is_opening.set(false));
            while disk.ticket_gate.is_closed() && disk.has_waiting_requests() {
                let changed = disk.changed.next();
                let stored = disk.update(|entry| {
                    if disk.has_waiting_requests() {
                        entry.tickets = disk.tickets_for_writing(entry);
                    }
                    Ok(())
                });
                if stored.await.is_err() {
                    changed.await;
                }
            }
        });
    }
}

pub(super) async fn execute(
    disk: &Rc<Disk>,
    as_of: Option<Decisions>,
    command: Resumption,
) -> Result<(), Refusal> {
    // Its caller has seen the commit of the upgrade, which this host may have yet to hear of.
    disk.node.changed.until(|| disk.node.has_second_format()).await;
    let own_right = || disk.attached().or(disk.incoming());
    if let Resumption::Start { .. } = command {
        let is_counted = |right: Attachment| disk.clients_at(right.generation).is_some();
        disk.changed.until(|| own_right().is_none_or(is_counted)).await;
    }
    disk.update(|entry| {
        // The QEMU or the attachment may be a later one than the caller's.
        if is_overtaken(disk, as_of) {
            return Err(Refusal::ChangedMeanwhile);
        }
        if let Resumption::OldGuestsGone(hosts) = &command {
            entry.forced_out.remove(hosts);
            return Ok(());
        }
        let right = own_right().ok_or(match entry.attachment {
            Some(other) => Refusal::AttachedElsewhere(other.host),
            None => Refusal::NotAttached,
        })?;
        let qemu = disk.clients_at(right.generation).and_then(|it| it.qemu);
        apply(&command, entry, right, qemu)
    })
    .await
}

/// `right` is this host's attachment or intent, and `qemu` has that.
fn apply(
    command: &Resumption,
    entry: &mut Entry,
    right: Attachment,
    qemu: Option<ConnectedQemu>,
) -> Result<(), Refusal> {
    let (generation, is_attached) = (right.generation, entry.attachment == Some(right));
    match *command {
        Resumption::Start { ticket, last } => {
            // The disk is shared, or its QEMU is not recognised. The guest would void its own ticket.
            let Some(qemu) = qemu else { return Ok(()) };
            let run = Run { ticket, generation, qemu: qemu.id };
            match qemu.is_incoming || !is_attached {
                true => entry.resume(last, run)?,
                false => entry.tickets.issue(run),
            }
        }
        Resumption::Confirm(ticket) => {
            entry.tickets.begin_next_if(|next| is_attached && next.ticket == ticket);
        }
        Resumption::AdmitIncoming => entry.admit_incoming(generation),
        Resumption::Vouch { from } => {
            if from.is_some_and(|from| entry.attachment.map(|it| it.generation) != Some(from)) {
                return Err(Refusal::NotPresentGuest);
            }
            entry.tickets.vouch_for(generation);
            entry.admit_incoming(generation);
        }
        Resumption::OldGuestsGone(_) => unreachable!("it needs no attachment"),
    }
    Ok(())
}
