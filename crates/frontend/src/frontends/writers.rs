//! One writing process for each attachment, unless the disk is shared.
//!
//! A guest has the right to write from when it connects. Any other process takes it with its first write,
//! and has it while a connection that has written is open, or is [expected back](super::absentees).
//! So a guest that passes for a tool cannot write beside another, and nobody can overwrite the first try
//! of a write that a restart will repeat.

use tandem_log::DiskId;
use tandem_protocol::{GuestError, GuestOp, GuestRequest};

use super::gate::{Guest, Refusal};
use super::hidden_guests::Behind;
use super::{Client, Frontends};

fn writes(request: &GuestRequest) -> bool {
    matches!(request.op, GuestOp::Write { .. } | GuestOp::Zero { .. })
}

impl Frontends {
    /// Judges a connection that has yet to write, if the requests from `first` on have a write. Those
    /// are all its own. Refused writes are answered here, and the host never sees them.
    pub(super) fn judge_writes(
        &mut self,
        key: usize,
        requests: &mut Vec<GuestRequest>,
        first: usize,
    ) {
        if requests[first..].iter().any(writes) && !self.lets_write(key) {
            for refused in requests.extract_if(first.., |it| writes(it)) {
                self.answer(refused.id, Err(GuestError::ReadOnly));
            }
        }
    }

    #[cold]
    fn lets_write(&mut self, key: usize) -> bool {
        let client = self.client(key).expect("only a client writes");
        let (disk, generation) = (client.session.export.disk, client.generation());
        let (process, qemu, hidden) = (client.process, client.qemu, client.hidden_guest());
        let was_handed_over = client.behind == Behind::HandedOver;
        // The host fails the writes of any other attachment.
        if self.offers.get(&disk).is_none_or(|it| it.export.generation != generation) {
            return true;
        }
        let verdict = match (qemu, hidden) {
            // A tool may have come before the hand-over.
            (None, Some(guest)) if was_handed_over => self.require_sole_writer(disk, guest),
            (Some(_), _) | (_, Some(_)) => Ok(()),
            (None, None) => self.require_sole_guest(disk, Guest::Tool(process)),
        };
        if let Err(refusal) = verdict {
            let offer = self.offers.get_mut(&disk).expect("a client has an offer");
            if offer.complaints.worth_logging() {
                tracing::warn!(disk = offer.export.name, %refusal, "a client may only read");
            }
            self.refusals.insert(disk, refusal.to_string());
            return false;
        }
        self.client(key).expect("only an earlier writer gives way").has_written = true;
        self.clients_changed(disk);
        true
    }

    /// Refuses a process while another that is no known QEMU has written, and has not gone.
    pub(super) fn require_sole_writer(&self, disk: DiskId, newcomer: Guest) -> Result<(), Refusal> {
        let offer = &self.offers[&disk];
        let (name, is_shared) = (&offer.export.name, offer.export.is_shared);
        let is_rival = |it: &Guest| !is_shared && !newcomer.shares_process(*it);
        let is_writer = |it: &&Client| it.has_written && it.qemu.is_none() && !it.has_hung_up();
        let present = self.present_clients(disk).filter(is_writer);
        if let Some(holder) = present.map(|it| Guest::Tool(it.process)).find(is_rival) {
            return Err(Refusal::InUse { name: name.clone(), newcomer, holder });
        }
        let absent = offer.absentees.iter().filter(|it| it.has_written && !it.process.is_dying());
        match absent.map(|it| Guest::Tool(Some(it.process))).find(is_rival) {
            Some(holder) => Err(Refusal::Reserved { name: name.clone(), newcomer, holder }),
            None => Ok(()),
        }
    }
}
