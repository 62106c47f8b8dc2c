//! Which processes use a disk's latest attachment, whether they are connected or expected back.

use mio::net::UnixStream;
use tandem_log::DiskId;
use tandem_protocol::{Clients, Generation};

use super::hidden_guests::Behind;
use super::{Client, Frontends};
use crate::connection::{Hangup, RingState};
use crate::departure;
use crate::listener::Protocol;
use crate::offer_log::Attendance;
use crate::process::{self, Process};
use crate::qemu::{Program, Qemu};

impl Client {
    fn may_repeat_writes(&self) -> bool {
        self.is_awaited || self.connection.ring_state() != RingState::Stopped
    }

    /// Whether it was the client that ended the connection. Its relay's death looks the same, except
    /// on the client's own socket.
    fn has_left(&self, hangup: &Hangup) -> bool {
        match &self.relayed {
            Some(vmm) => process::has_hung_up(&**vmm),
            None => matches!(hangup, Hangup::Left),
        }
    }
}

impl Frontends {
    /// The next change in the clients of a disk's attachment. Call it after [`Self::poll`], and
    /// before the host gets that poll's requests, because it also records them for the next run.
    pub fn next_client_count(&mut self) -> Option<Clients> {
        loop {
            let disk = self.recount.pop_first()?;
            let Some(offer) = self.offers.get(&disk) else { continue };
            let (export, attendance) = (&offer.export, self.attendance(disk));
            if let Err(error) = self.directory.lock().log.set_attendance(export, attendance) {
                tracing::debug!(disk = export.name, %error, "cannot note the disk's clients");
            }
            if self.present_clients(disk).next().is_some() {
                departure::forget_sending(&self.directory.lock().path, disk);
            }
            let count = self.present_clients(disk).count() + offer.absentees.count_nbd();
            // An absent VMM is not added to that, since a relay may have connected to hand it over.
            let count = count.max(offer.absentees.count_expected());
            let awaited_pid = self.awaited(disk, None).map(|it| it.pid).min();
            let describe = |it: Qemu| it.describe(self.directory.lock().log.boot_id());
            let qemu = self.sole_qemu(disk).map(describe);
            let other = || self.any_guest(disk).map(describe);
            return Some(Clients {
                disk,
                generation: export.generation,
                count,
                awaited_pid,
                qemu,
                guest: qemu.or_else(other).map(|it| it.id),
                has_guest_booted: self.sole_qemu(disk).is_some_and(|it| it.has_booted),
                has_guest_left: self.has_guest_left(disk),
                ran_throughout: self.ran_throughout(disk),
            });
        }
    }

    /// The one QEMU that has a disk's latest attachment. An older one can only be dying.
    pub(super) fn sole_qemu(&self, disk: DiskId) -> Option<Qemu> {
        let qemus = self
            .qemus(disk)
            .filter(|it| it.process.is_seen() && !self.offers[&disk].export.is_shared);
        qemus.max_by_key(|it| it.process.started)
    }

    /// Any guest of an unshared disk that can migrate. If its QEMU is hidden, its client stands in for that.
    pub(super) fn any_guest(&self, disk: DiskId) -> Option<Qemu> {
        let mut hidden = self
            .present_clients(disk)
            .filter(|it| it.hidden_guest().is_some() && it.connection.can_migrate_guest());
        let stand_in =
            |process| Qemu { process, is_incoming: false, is_libvirts: false, has_booted: false };
        let guest =
            self.qemus(disk).next().or_else(|| hidden.find_map(|it| it.process).map(stand_in));
        guest.filter(|_| !self.offers[&disk].export.is_shared)
    }

    /// Whether the guest of a disk's latest attachment has stopped its device for a migration.
    fn has_guest_left(&self, disk: DiskId) -> bool {
        self.present_clients(disk).any(|it| it.connection.has_guest_left())
    }

    /// Whether a disk is known to have no guest that can migrate, or only one that has been seen to leave.
    pub fn is_free_to_leave(&self, disk: DiskId) -> bool {
        self.offers.contains_key(&disk)
            && (self.any_guest(disk).is_none() || self.has_guest_left(disk))
    }

    /// The attachments of a disk, ended or not, whose QEMU still runs on this host. One that gets only
    /// errors at the fixed address is listed as [`Generation::NONE`].
    pub fn attachments_with_qemu(&self, disk: DiskId) -> Vec<Generation> {
        let mut found = Vec::from_iter(self.directory.lock().log.with_live_qemu(disk));
        if self.offers.contains_key(&disk) {
            let has_qemu = |it: &&Client| it.qemu.is_some_and(|qemu| !qemu.process.is_dying());
            found.extend(self.clients(disk).filter(has_qemu).map(Client::generation));
        }
        found
    }

    /// Whether an attachment or an intent has a client, connected or expected back.
    pub fn is_in_use(&self, disk: DiskId, generation: Generation) -> bool {
        match self.offers.get(&disk).filter(|it| it.export.generation == generation) {
            Some(offer) => self.present_clients(disk).count() + offer.absentees.iter().count() > 0,
            // This run has yet to offer it.
            None => self.directory.lock().log.may_have_client(disk, generation),
        }
    }

    /// The guests that have an attachment or an intent, connected or expected back. A hidden one is `None`.
    pub fn guests_of(&self, disk: DiskId, generation: Generation) -> Vec<Option<Qemu>> {
        let (qemus, hidden) = match self.offers.get(&disk) {
            Some(offer) if offer.export.generation == generation => {
                let hidden = self.present_clients(disk).filter_map(Client::hidden_guest);
                (self.qemus(disk).collect(), hidden.count())
            }
            // This run has yet to offer it.
            _ => (self.directory.lock().log.last_qemus(disk, generation), 0),
        };
        let live = qemus.into_iter().filter(|it| !it.process.is_dying());
        live.map(Some).chain(vec![None; hidden]).collect()
    }

    /// The connections of a disk's latest attachment.
    pub(super) fn present_clients(&self, disk: DiskId) -> impl Iterator<Item = &Client> + Clone {
        let latest = self.offers[&disk].export.generation;
        self.clients(disk).filter(move |it| it.generation() == latest)
    }

    /// The QEMUs that have a disk's latest attachment. One may be listed more than once.
    pub(super) fn qemus(&self, disk: DiskId) -> impl Iterator<Item = Qemu> {
        let absent = self.offers[&disk].absentees.iter().filter_map(|it| it.qemu);
        self.present_clients(disk).filter_map(|it| it.qemu).chain(absent)
    }

    /// The vhost-user clients that have yet to repeat the writes that they had in flight, as
    /// they concern `guest` or a tool. A guest does not wait for an absent tool, which may never reconnect.
    fn awaited(&self, disk: DiskId, guest: Option<Qemu>) -> impl Iterator<Item = Process> {
        let absent = self.offers[&disk].absentees.iter();
        let absent =
            absent.filter(move |it| it.may_repeat_writes && (it.qemu.is_some() || guest.is_none()));
        let resuming = self.present_clients(disk).filter(|it| it.is_awaited);
        resuming.filter_map(|it| it.process).chain(absent.map(|it| it.process))
    }

    fn attendance(&self, disk: DiskId) -> Attendance {
        let mut attendance = Attendance::default();
        for client in self.present_clients(disk) {
            if let Some(process) = client.process {
                attendance.add(process, client.protocol, client.qemu, client.may_repeat_writes());
                attendance.writers.extend(client.has_written.then_some(process));
            }
        }
        for absentee in self.offers[&disk].absentees.iter() {
            attendance.add(
                absentee.process,
                absentee.protocol,
                absentee.qemu,
                absentee.may_repeat_writes,
            );
            attendance.writers.extend(absentee.has_written.then_some(absentee.process));
        }
        attendance
    }

    /// The QEMU that a process is, if that is known without reading its command line.
    pub(super) fn known_qemu(
        &self,
        disk: DiskId,
        process: Process,
        protocol: Protocol,
    ) -> Option<Qemu> {
        match process.is_seen() {
            true => self.qemus(disk).find(|it| it.process == process),
            // Tools seldom speak vhost-user, and one that is refused there can use NBD.
            false => (protocol == Protocol::VhostUser).then_some(Qemu {
                process,
                is_incoming: false,
                is_libvirts: false,
                has_booted: false,
            }),
        }
    }

    pub(super) fn begin_to_recognise(
        &mut self,
        disk: DiskId,
        process: Process,
    ) -> std::io::Result<()> {
        self.recogniser.begin((disk, process), move || Program::of(process))
    }

    /// Takes note of what a process which may be connected already has turned out to be.
    pub(super) fn client_recognised(&mut self, disk: DiskId, process: Process, program: Program) {
        let keys = self.offers.get(&disk).map(|it| it.clients.clone());
        for key in keys.into_iter().flatten() {
            if let Some(client) = self.client(key).filter(|it| it.process == Some(process)) {
                if program != Program::Relay {
                    client.session.budget.pause_writes(false);
                }
                if program != Program::Unknown {
                    client.behind = Behind::of(program);
                    self.identify(key, Some(process), program.qemu());
                }
            }
        }
    }

    /// Takes note of the process that is behind a connection.
    pub(super) fn identify(&mut self, key: usize, process: Option<Process>, qemu: Option<Qemu>) {
        let client = self.client(key).expect("only a client is identified");
        let (disk, generation, protocol) =
            (client.session.export.disk, client.generation(), client.protocol);
        let offer = self.offers.get_mut(&disk).expect("a client has an offer");
        let returning = process.filter(|_| generation == offer.export.generation);
        let absences = returning.map(|it| offer.absentees.take(it, protocol)).unwrap_or_default();
        let client = self.client(key).expect("only a client is identified");
        let is_awaited = absences.iter().any(|it| it.may_repeat_writes)
            || client.is_awaited && client.process == process;
        client.has_written |= absences.iter().any(|it| it.has_written);
        (client.process, client.qemu) = (process, qemu);
        client.is_awaited = is_awaited && client.connection.ring_state() != RingState::Running;
        self.clients_changed(disk);
    }

    /// Follows a vhost-user connection's turn in which its rings have started or stopped, or an
    /// earlier daemon's relay has handed its VMM over.
    pub(super) fn device_changed(&mut self, key: usize) {
        let Some(client) = self.client(key) else { return };
        client.is_awaited &= client.connection.ring_state() != RingState::Running;
        let disk = client.session.export.disk;
        match (client.connection.take_handed_over(), &mut client.relayed) {
            (Some(vmm), Some(relayed)) => {
                let process = process::client_behind(&vmm);
                *relayed = relayed.closer().guard(UnixStream::from_std(vmm));
                // Its set-up is long past, so it keeps a guest's place unless its program is known.
                client.behind = Behind::HandedOver;
                let is_idle = client.connection.was_handed_over_idle();
                let qemu = process.and_then(|it| self.known_qemu(disk, it, Protocol::VhostUser));
                let mut is_stranger = process.is_some() && qemu.is_none();
                if let (Some(stranger), None) = (process, qemu)
                    && let Err(error) = self.begin_to_recognise(disk, stranger)
                {
                    tracing::warn!(pid = stranger.pid, %error, "a VMM cannot be recognised");
                    is_stranger = false;
                }
                self.identify(key, process, qemu);
                let client = self.client(key).expect("it was just identified");
                // A tool must not write in the guest's place that it has for now.
                client.session.budget.pause_writes(is_stranger && !client.has_written);
                if is_idle {
                    client.is_awaited = false;
                    self.clients_changed(disk);
                }
            }
            _ => self.clients_changed(disk),
        }
    }

    /// Takes note that a connection has ended. A VMM that did not end it keeps its place.
    pub(super) fn client_gone(&mut self, client: &Client, hangup: &Hangup) {
        let (disk, protocol) = (client.session.export.disk, client.protocol);
        let is_back = |process| {
            self.present_clients(disk).any(|it| (it.process, it.protocol) == (process, protocol))
        };
        if protocol == Protocol::VhostUser
            && client.generation() == self.offers[&disk].export.generation
            && !client.has_left(hangup)
            && let Some(process) = client.process.filter(|_| !is_back(client.process))
        {
            let offer = self.offers.get_mut(&disk).expect("a client has an offer");
            let Client { qemu, has_written, .. } = *client;
            offer.absentees.add(process, protocol, qemu, client.may_repeat_writes(), has_written);
        }
        self.held_reads.forget_writes_of(client.session.key);
        self.clients_changed(disk);
    }

    /// Reads wait while a process other than their own is awaited. They could otherwise see the first
    /// try of a write, which its second would later undo.
    pub(super) fn clients_changed(&mut self, disk: DiskId) {
        let latest = self.offers[&disk].export.generation;
        for client in self.clients(disk) {
            let is_another = |it| Some(it) != client.process;
            let must_wait =
                client.generation() == latest && self.awaited(disk, client.qemu).any(is_another);
            client.session.budget.pause_reads(must_wait);
        }
        self.release_reads();
        self.recount.insert(disk);
        self.stirred = true;
    }
}
