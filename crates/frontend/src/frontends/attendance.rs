//! Which processes use a disk's latest attachment, whether they are connected or expected back.

use std::collections::BTreeMap;

use tandem_log::DiskId;
use tandem_protocol::{Clients, Generation, Staying};

use super::{Client, Frontends};
use crate::connection::RingState;
use crate::departure;
use crate::offer_log::{Attendance, Attendee, Transit};
use crate::party::{Company, Party, Presence};
use crate::process::Process;
use crate::qemu::Qemu;

impl Client {
    /// `relay` is this daemon's.
    pub(super) fn attendee(&self, relay: Option<Process>) -> Attendee {
        let is_known = self.qemu().is_some_and(|it| it.process.is_seen());
        let relay = relay.filter(|_| self.place.is_some() && !is_known);
        let transit = relay.and_then(|relay| Some(Transit { relay, socket: self.socket_inode()? }));
        Attendee {
            process: self.process,
            proxy: self.proxy.filter(|_| self.place.is_some()),
            protocol: self.protocol,
            place: self.place,
            may_repeat_writes: self.is_awaited
                || self.connection.ring_state() != RingState::Stopped,
            can_migrate_guest: self.connection.can_migrate_guest(),
            transit,
        }
    }

    pub(super) fn socket_inode(&self) -> Option<u64> {
        Some(rustix::fs::fstat(&**self.relayed.as_ref()?).ok()?.st_ino)
    }
}

/// The QEMU of a guest that can migrate. If that is hidden, its client stands in for it, or else its socket.
fn migrant(attendee: Attendee) -> Option<Qemu> {
    let party = attendee.place.filter(|it| it.is_guest())?;
    let by_socket = |inode| Process { pid: 0, started: Default::default(), inode };
    let process = party.process().unwrap_or(by_socket(attendee.transit.map_or(0, |it| it.socket)));
    party.qemu().or(attendee.can_migrate_guest.then(|| Qemu::stand_in(process)))
}

impl Frontends {
    /// The next change in the clients of a disk's attachment. Call it after [`Self::poll`], and
    /// before the host gets that poll's requests, because it also records them for the next run.
    pub fn next_client_count(&mut self) -> Option<Clients> {
        loop {
            let disk = self.recount.pop_first()?;
            if !self.offers.contains_key(&disk) {
                continue;
            }
            self.record_attendance(disk);
            let offer = &self.offers[&disk];
            if self.present_clients(disk).next().is_some() {
                departure::forget_sending(&self.directory.lock().path, disk);
            }
            let count = self.present_clients(disk).count() + offer.absentees.count_nbd();
            // An absent VMM is not added to that, since a relay may have connected to hand it over.
            let count = count.max(offer.absentees.count_expected());
            let awaited_pid = self.awaited(disk, None).map(|it| it.pid).min();
            let long_writes =
                self.present_clients(disk).filter_map(|it| it.connection.oldest_long_write());
            let describe = |it: Qemu| it.describe(self.directory.lock().log.boot_id());
            let qemu = self.sole_qemu(disk).map(describe);
            let other = || self.any_guest(disk).map(describe);
            return Some(Clients {
                disk,
                generation: offer.export.generation,
                count,
                awaited_pid,
                oldest_long_write: long_writes.min(),
                qemu,
                guest: qemu.or_else(other).map(|it| it.id),
                has_guest_booted: self.sole_qemu(disk).is_some_and(|it| it.has_booted),
                has_guest_left: self.has_guest_left(disk),
                staying: match self.staying_guests(disk)[..] {
                    [] => Staying::None,
                    [guest] => Staying::One(describe(guest).id),
                    _ => Staying::Several,
                },
                ran_throughout: self.ran_throughout(disk),
            });
        }
    }

    /// Notes a disk's clients for the next daemon.
    pub(super) fn record_attendance(&mut self, disk: DiskId) {
        let displaced = self.offers[&disk].absentees.displaced().clone();
        let attendance = Attendance::from_iter(self.attendees(disk)).with_displaced(displaced);
        let export = &self.offers[&disk].export;
        let stored = self.directory.lock().log.set_attendance(export, attendance);
        match stored {
            Ok(()) => self.note_recorded(disk),
            Err(_) => drop(self.unrecorded.insert(disk)),
        }
    }

    pub(super) fn note_recorded(&mut self, disk: DiskId) {
        for key in self.offers[&disk].clients.clone() {
            let client = self.client(key).expect("an offer lists only clients");
            client.is_on_record = true;
            let is_waiting = !client.at_gate.is_empty();
            self.stirred |= is_waiting;
        }
        self.review_gate(disk);
    }

    /// The clients of a disk's latest attachment, connected or not.
    fn attendees(&self, disk: DiskId) -> Vec<Attendee> {
        let relay = self.directory.lock().relay.as_ref().and_then(|it| it.process());
        let absent = self.offers[&disk].absentees.iter().map(|it| it.was);
        self.present_clients(disk).map(|it| it.attendee(relay)).chain(absent).collect()
    }

    /// A shared disk takes only one while it is migrating, and that guest is then judged like any other.
    fn takes_one_guest(&self, disk: DiskId) -> bool {
        Company::of(&self.offers[&disk].export) != Company::Anybody
    }

    /// The one QEMU that has a disk's latest attachment. An older one can only be dying.
    pub(super) fn sole_qemu(&self, disk: DiskId) -> Option<Qemu> {
        let qemus =
            self.qemus(disk).filter(|it| it.process.is_seen() && self.takes_one_guest(disk));
        qemus.max_by_key(|it| it.process.started)
    }

    /// Any guest that can migrate, of a disk that takes only one.
    pub(super) fn any_guest(&self, disk: DiskId) -> Option<Qemu> {
        let hidden = || self.attendees(disk).into_iter().find_map(migrant);
        self.qemus(disk).next().or_else(hidden).filter(|_| self.takes_one_guest(disk))
    }

    /// The guests that can migrate, and have neither gone nor stopped a device for a migration.
    fn staying_guests(&self, disk: DiskId) -> Vec<Qemu> {
        let relay = self.directory.lock().relay.as_ref().and_then(|it| it.process());
        let connected = self.present_clients(disk).filter(|it| it.place.is_some());
        let connected = connected
            .map(|it| (it.attendee(relay), it.connection.has_guest_left() || it.has_gone()));
        let absent = self.offers[&disk].absentees.iter().map(|it| {
            let presence = it.holder(self.is_handing_over(disk)).map(|it| it.presence);
            (it.was, presence == Some(Presence::Gone))
        });
        let mut guests = BTreeMap::new();
        for (number, (attendee, has_left)) in connected.chain(absent).enumerate() {
            let own_number = matches!(attendee.place, Some(Party::Behind(_))).then_some(number);
            if let Some(guest) = migrant(attendee) {
                *guests.entry((guest, own_number)).or_insert(true) &= has_left;
            }
        }
        guests.into_iter().filter(|(_, has_left)| !has_left).map(|((guest, _), _)| guest).collect()
    }

    /// Whether a guest of a disk's latest attachment has stopped its device for a migration.
    fn has_guest_left(&self, disk: DiskId) -> bool {
        self.present_clients(disk).any(|it| it.connection.has_guest_left())
    }

    /// Whether a disk is known to have no guest that can migrate, but for those that have been seen to leave.
    pub fn is_free_to_leave(&self, disk: DiskId) -> bool {
        self.offers.contains_key(&disk) && self.staying_guests(disk).is_empty()
    }

    /// The attachments of a disk, ended or not, whose QEMU still runs on this host. One that gets only
    /// errors at the fixed address is listed as [`Generation::NONE`].
    pub fn attachments_with_qemu(&self, disk: DiskId) -> Vec<Generation> {
        let mut found = Vec::from_iter(self.directory.lock().log.with_live_qemu(disk));
        if self.offers.contains_key(&disk) {
            let has_qemu = |it: &&Client| it.qemu().is_some_and(|qemu| !qemu.process.is_dying());
            found.extend(self.clients(disk).filter(has_qemu).map(Client::generation));
        }
        found
    }

    /// Whether an attachment or an intent has a client, connected or expected back.
    pub fn is_in_use(&self, disk: DiskId, generation: Generation) -> bool {
        match self.offers.get(&disk).filter(|it| it.export.generation == generation) {
            Some(offer) => self.present_clients(disk).count() + offer.absentees.iter().count() > 0,
            // This run has yet to offer it.
            None => !self.directory.lock().log.possible_clients(disk, generation).is_empty(),
        }
    }

    /// The guests that have an attachment or an intent, connected or expected back. A hidden one is `None`.
    pub fn guests_of(&self, disk: DiskId, generation: Generation) -> Vec<Option<Qemu>> {
        let attendees = match self.offers.get(&disk) {
            Some(offer) if offer.export.generation == generation => self.attendees(disk),
            // This run has yet to offer it.
            _ => self.directory.lock().log.possible_clients(disk, generation),
        };
        let mut guests = Vec::from_iter(attendees.iter().filter_map(|it| it.place));
        guests.retain(|it| it.is_guest() && !it.qemu().is_some_and(|it| it.process.is_dying()));
        guests.sort_unstable();
        guests.dedup_by(|one, other| one == other && !matches!(one, Party::Behind(_)));
        guests.into_iter().map(Party::qemu).collect()
    }

    /// The connections of a disk's latest attachment.
    pub(super) fn present_clients(&self, disk: DiskId) -> impl Iterator<Item = &Client> + Clone {
        let latest = self.offers[&disk].export.generation;
        self.clients(disk).filter(move |it| it.generation() == latest)
    }

    /// The QEMUs that have a disk's latest attachment. One may be listed more than once.
    pub(super) fn qemus(&self, disk: DiskId) -> impl Iterator<Item = Qemu> {
        let absent = self.offers[&disk].absentees.iter().filter_map(|it| it.was.qemu());
        self.present_clients(disk).filter_map(|it| it.place?.qemu()).chain(absent)
    }

    /// The vhost-user clients that have yet to repeat the writes that they had in flight, as
    /// they concern `guest` or a tool. A guest does not wait for an absent tool, which may never reconnect.
    fn awaited(&self, disk: DiskId, guest: Option<Qemu>) -> impl Iterator<Item = Process> {
        let absent = self.offers[&disk].absentees.iter().map(|it| it.was);
        let absent = absent
            .filter(move |it| it.may_repeat_writes && (it.qemu().is_some() || guest.is_none()));
        let resuming = self.present_clients(disk).filter(|it| it.is_awaited);
        let stand_in = |it: Attendee| it.process.or(it.transit.map(|it| it.relay));
        resuming.filter_map(|it| it.process).chain(absent.filter_map(stand_in))
    }

    /// Reads wait while a process other than their own is awaited. They could otherwise see the first
    /// try of a write, which its second would later undo.
    pub(super) fn clients_changed(&mut self, disk: DiskId) {
        let latest = self.offers[&disk].export.generation;
        for client in self.clients(disk) {
            let is_another = |it| Some(it) != client.process;
            let must_wait =
                client.generation() == latest && self.awaited(disk, client.qemu()).any(is_another);
            client.session.budget.pause_reads(must_wait);
        }
        let has_deferral = self.clients(disk).any(|it| it.deferral.is_some());
        self.directory_changed |= has_deferral;
        self.review_gate(disk);
        self.release_reads();
        self.recount.insert(disk);
        self.stirred = true;
    }
}
