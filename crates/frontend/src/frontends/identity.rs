//! Finding out who is behind a connection, and whether it is a client that was expected back.

use std::io;

use mio::net::UnixStream;
use tandem_log::DiskId;

use super::refusal::Refusal;
use super::{Client, Frontends};
use crate::connection::{Hangup, RingState};
use crate::listener::Protocol;
use crate::offer_log::Attendee;
use crate::party::Party;
use crate::process::{self, Process};
use crate::qemu::{Program, Qemu};

impl Client {
    /// Takes over what is on record of its earlier connections.
    pub(super) fn welcome_back(&mut self, absences: &[Attendee]) {
        let is_resuming = self.connection.ring_state() != RingState::Running;
        self.is_awaited |= is_resuming && absences.iter().any(|it| it.may_repeat_writes);
        if let Some(place) = absences.iter().find_map(|it| it.place) {
            (self.place, self.is_on_record) = (Some(place), true);
        }
    }

    /// Whether the socket that was handed over is at its end. If that is a VMM's, the relay will hang up. If it led to
    /// a still earlier relay, the VMM's own comes next. Either way the connection must only wait.
    fn may_be_spent(&self) -> bool {
        // A process that has connected for a holder may end before that does.
        self.has_hung_up() || self.place.is_none() && self.process.is_some_and(Process::is_dying)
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
            false => (protocol == Protocol::VhostUser).then(|| Qemu::stand_in(process)),
        }
    }

    pub(super) fn begin_to_recognise(&mut self, disk: DiskId, process: Process) -> io::Result<()> {
        self.recogniser.begin((disk, process), move || Program::of(process))
    }

    /// Takes note of what a VMM that was handed over has turned out to be.
    pub(super) fn client_recognised(
        &mut self,
        disk: DiskId,
        process: Process,
        program: &io::Result<Program>,
    ) {
        let keys = self.offers.get(&disk).map(|it| it.clients.clone());
        for key in keys.into_iter().flatten() {
            let is_it = |it: &&mut Client| it.process == Some(process) && it.program.is_none();
            let Some(client) = self.client(key).filter(is_it) else { continue };
            match program {
                _ if client.may_be_spent() => client.program = Some(Program::Relay),
                Ok(program) => {
                    client.program = Some(*program);
                    self.seat_guest(key);
                    self.clients_changed(disk);
                }
                Err(error) => self.turn_away(key, Refusal::Unrecognised(process.pid, error.kind())),
            }
        }
    }

    /// Takes note of the process that is behind a connection, and gives that back the place that it had.
    pub(super) fn identify(
        &mut self,
        key: usize,
        process: Option<Process>,
        program: Option<Program>,
    ) {
        let client = self.client(key).expect("only a client is identified");
        let (disk, generation) = (client.session.export.disk, client.generation());
        let (protocol, socket) = (client.protocol, client.socket_inode());
        let may_write = self.offers[&disk].absentees.has_unseen_holder()
            && self.judge_party(disk, Party::Tool(process), Some(key)).is_ok();
        let offer = self.offers.get_mut(&disk).expect("a client has an offer");
        let absences = match generation == offer.export.generation {
            true => offer.absentees.take(process, protocol, socket, may_write),
            false => Vec::new(),
        };
        let client = self.client(key).expect("only a client is identified");
        if client.process != process {
            (client.place, client.is_awaited) = (None, false);
        }
        (client.process, client.program) = (process, program);
        client.welcome_back(&absences);
        if client.place.is_some() {
            self.record_attendance(disk);
        }
        self.clients_changed(disk);
    }

    /// Follows a vhost-user connection's turn in which its rings have started or stopped, or an
    /// earlier daemon's relay has handed its VMM over.
    pub(super) fn device_changed(&mut self, key: usize) {
        let Some(client) = self.client(key) else { return };
        client.is_awaited &= client.connection.ring_state() != RingState::Running;
        let disk = client.session.export.disk;
        if let (Some(vmm), Some(relayed)) =
            (client.connection.take_handed_over(), &mut client.relayed)
        {
            *relayed = relayed.closer().guard(UnixStream::from_std(vmm));
            if !self.defer_hand_over(key, disk) {
                self.receive_hand_over(key, disk);
            }
            self.forget_exited(disk);
        }
        self.clients_changed(disk);
    }

    pub(super) fn receive_hand_over(&mut self, key: usize, disk: DiskId) {
        let vmm = self.client(key).and_then(|it| it.relayed.as_ref());
        let process = vmm.and_then(|it| process::client_behind(&**it));
        let qemu = process.and_then(|it| self.known_qemu(disk, it, Protocol::VhostUser));
        self.identify(key, process, qemu.map(Program::Qemu));
        let client = self.client(key).expect("it was just identified");
        client.is_awaited &= !client.connection.was_handed_over_idle();
        client.was_handed_over = true;
        // The socket of a killed QEMU stays open while its memory is freed, and another may have written since.
        if let Some(killed) = client.qemu().filter(|it| it.process.is_dying()) {
            return self.turn_away(key, Refusal::Killed(killed.process.pid));
        }
        match process.filter(|_| client.program.is_none()) {
            _ if client.may_be_spent() => client.program = Some(Program::Relay),
            Some(stranger) if !client.place.is_some_and(|it| it.is_guest()) => {
                if let Err(error) = self.begin_to_recognise(disk, stranger) {
                    self.turn_away(key, Refusal::Unrecognised(stranger.pid, error.kind()));
                }
            }
            _ => drop(client.program.get_or_insert(Program::Unknown)),
        }
    }

    /// Whether an earlier daemon's relay is in the middle of handing one of a disk's connections over.
    pub(super) fn is_handing_over(&self, disk: DiskId) -> bool {
        self.present_clients(disk).any(Client::is_handing_over)
    }

    pub(super) fn forget_exited(&mut self, disk: DiskId) {
        let is_handing_over = self.is_handing_over(disk);
        let offer = self.offers.get_mut(&disk).expect("the disk is on offer");
        if offer.absentees.forget_exited(is_handing_over) {
            self.clients_changed(disk);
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
            && !client.is_handing_over()
            && !is_back(client.process)
        {
            let offer = self.offers.get_mut(&disk).expect("a client has an offer");
            // Every absentee's place is on record. One that was not has never been used.
            let place = client.place.filter(|_| client.is_on_record);
            offer.absentees.add(Attendee { place, ..client.attendee(None) });
        }
        self.held_reads.forget_writes_of(client.session.key);
        self.forget_exited(disk);
        self.clients_changed(disk);
    }
}
