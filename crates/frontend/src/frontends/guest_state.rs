//! Asking libvirt whether a guest that has arrived elsewhere is still stopped here.
//!
//! NBD does not show that, and libvirt calls no hook at the source for as long as it keeps the QEMU.

use tandem_log::DiskId;
use tandem_protocol::{Generation, GuestState, Question, Ticket, Time};

use super::Frontends;
use crate::{departure, intent_note, libvirt};

/// The run that a question was for, and the guest's state or why libvirt did not give it.
pub(super) type Answer = (Ticket, Result<Option<GuestState>, String>);

impl Frontends {
    /// Asks about the guest of a disk, unless that is under way.
    pub fn ask_libvirt(&mut self, disk: DiskId, run: Ticket, question: Question) {
        if self.offers.contains_key(&disk)
            && let Some(qemu) = self.sole_qemu(disk).filter(|it| it.is_libvirts)
            && let Err(error) = self
                .questions
                .begin((disk, question), move || (run, libvirt::state_of(qemu, question)))
        {
            tracing::debug!(%error, "cannot start a thread to ask libvirt");
        }
    }

    /// No copy of the disk's guest had been made under `intent` by the time `at`, which counts from boot.
    pub fn note_intent(&self, disk: DiskId, intent: Generation, at: Time) {
        let dir = self.directory.lock();
        if let Err(error) = intent_note::write(&dir.path, dir.log.boot_id(), disk, intent, at) {
            let disk = self.offers.get(&disk).map(|it| &it.export.name);
            tracing::warn!(disk, %error, "cannot note a migration's start: without libvirt, run `disk migrate --finish` after it");
        }
    }

    /// The intent from before which the disk's device ran without a break, until its guest left.
    pub(super) fn ran_throughout(&self, disk: DiskId) -> Option<Generation> {
        let left = self.present_clients(disk).filter(|it| it.connection.has_guest_left());
        let started = left.filter_map(|it| it.connection.last_start()).max()?;
        let dir = self.directory.lock();
        let (intent, made) = intent_note::read(&dir.path, dir.log.boot_id(), disk)?;
        (started < made.0).then_some(intent)
    }

    /// Tells the hook that the disk's guest is migrating under `intent`, and looks for its word that it has left.
    pub fn ask_hook(&mut self, disk: DiskId, intent: Generation, run: Option<Ticket>) {
        let Some(export) = self.offers.get(&disk).map(|it| it.export.clone()) else { return };
        let has_no_guest = self.any_guest(disk).is_none();
        let qemu = self.sole_qemu(disk).filter(|it| it.is_libvirts);
        let dir = self.directory.lock().path.clone();
        let ask = move || {
            let guest = qemu.and_then(|it| it.name());
            departure::has_happened(&dir, &export.name, disk, intent, guest.as_deref())
                || has_no_guest && departure::was_sent(&dir, &export, run)
        };
        if let Err(error) = self.departures.begin((disk, intent), ask) {
            tracing::debug!(%error, "cannot start a thread to look for the hook's word");
        }
    }

    /// The next migration of which the hook has said that the guest has left.
    pub fn next_departure(&mut self) -> Option<(DiskId, Generation)> {
        std::iter::from_fn(|| self.departures.pop_finished()).find(|it| it.1).map(|it| it.0)
    }

    /// The next answer that proves anything.
    pub fn next_guest_state(&mut self) -> Option<(DiskId, Ticket, GuestState)> {
        loop {
            match self.questions.pop_finished()? {
                ((disk, _), (run, Ok(Some(state)))) => return Some((disk, run, state)),
                (_, (_, Ok(None))) => {}
                ((disk, _), (_, Err(error))) => {
                    if let Some(offer) = self.offers.get_mut(&disk)
                        && offer.complaints.worth_logging()
                    {
                        let disk = &offer.export.name;
                        tracing::warn!(disk, error, "cannot ask libvirt whether a guest has left");
                    }
                }
            }
        }
    }
}
