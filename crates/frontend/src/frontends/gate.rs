//! The gate between connections and the host. It is the same for a new connection and for one that an
//! earlier daemon's relay hands over.
//!
//! A request waits here until the daemon knows whose it is, and until the writes of every client that has
//! gone are over. A write also needs a [place](crate::party), which must be on record for the next daemon.
//! A connection that has passed for good costs one test of a flag in each turn.

use std::collections::BTreeSet;
use std::{io, mem};

use tandem_log::DiskId;
use tandem_protocol::{GuestError, GuestOp, GuestRequest};

use super::refusal::Refusal;
use super::{Client, Frontends};
use crate::connection::{Access, Hangup, Manner};
use crate::listener::Protocol;
use crate::party::{Company, Holder, Party, Presence, obstacle};
use crate::process::Process;
use crate::qemu::Program;

fn writes(request: &GuestRequest) -> bool {
    matches!(request.op, GuestOp::Write { .. } | GuestOp::Zero { .. })
}

impl Client {
    /// Whether the daemon knows whom the connection serves.
    fn is_identified(&self) -> bool {
        self.program.is_some() && !self.is_handing_over() && !self.is_evicted
    }

    /// Whether an earlier daemon's relay is setting its device up, and has yet to say whose that is.
    pub(super) fn is_handing_over(&self) -> bool {
        self.program == Some(Program::Relay) && self.protocol == Protocol::VhostUser
    }

    /// The guest that its program, or else its manner, shows it to serve.
    fn apparent_guest(&self) -> Option<Party> {
        match (self.program?, self.manner) {
            (Program::Qemu(qemu), _) => Some(Party::Known(qemu)),
            (Program::Unknown, Manner::Qemu) => Some(Party::Behind(self.process)),
            (Program::Unknown, Manner::Vmm) => {
                Some(self.process.map_or(Party::Behind(None), Party::InVmm))
            }
            _ => None,
        }
    }

    /// A killed QEMU closes its sockets last, which takes seconds for a large guest.
    pub(super) fn has_gone(&self) -> bool {
        self.has_hung_up() || self.qemu().is_some_and(|it| it.process.is_dying())
    }
}

impl Frontends {
    /// Takes a connection's new requests, which are those from `first` on, and gives back all that may pass.
    #[cold]
    pub(super) fn pass_gate(
        &mut self,
        key: usize,
        requests: &mut Vec<GuestRequest>,
        first: usize,
        has_device_changed: bool,
    ) {
        let client = self.client(key).expect("only a client has requests");
        if client.generation().is_checkpoint() {
            return;
        }
        client.at_gate.extend(requests.drain(first..));
        if client.is_evicted && client.connection.is_established() {
            return self.hang_up(key, &Hangup::Left);
        }
        if has_device_changed {
            self.device_changed(key);
        }
        self.seat_guest(key);
        if self.client(key).is_some_and(|it| it.is_identified() && !it.at_gate.is_empty()) {
            self.seat_tool(key);
        }
        let Some(client) = self.client(key).filter(|it| !it.at_gate.is_empty()) else { return };
        let (disk, process) = (client.session.export.disk, client.process);
        // No event need have come yet for a writer that has exited since this one was admitted.
        self.evict_holders(disk, |it| it.process != process && it.has_hung_up());

        let is_current = self.is_current(key);
        if is_current {
            self.displace_unseen(key);
        }
        let client = self.client(key).expect("it has not given way to itself");
        let is_open = client.is_identified() && !client.session.budget.has_orphan_writes();
        let changes_disk = |it: &GuestRequest| writes(it) || matches!(it.op, GuestOp::Arrive);
        let is_unrecorded = is_current && client.place.is_some() && !client.is_on_record;
        let mut waiting = mem::take(&mut client.at_gate);
        requests
            .extend(waiting.extract_if(.., |it| is_open && !(is_unrecorded && changes_disk(it))));
        // Those that wait must not keep the disk's other clients out of its window.
        waiting.iter().for_each(|it| self.unanswered[it.id.0 as usize].permit.leave_window());
        for passed in &requests[first..] {
            self.unanswered[passed.id.0 as usize].permit.enter_window();
        }
        self.client(key).expect("it is still there").at_gate = waiting;
    }

    /// Shuts out the absent holders that are out of sight, if a connection is about to write in their stead.
    fn displace_unseen(&mut self, key: usize) {
        let client = self.client(key).expect("only a client writes");
        let is_writing = client.is_identified() && client.at_gate.iter().any(writes);
        let (disk, writer) = (client.session.export.disk, client.place.filter(|_| is_writing));
        let Some(writer) = writer.filter(|it| self.would_displace(disk, *it)) else { return };
        let offer = self.offers.get_mut(&disk).expect("a client has an offer");
        offer.absentees.displace_unseen(writer);
        // No connection may write before the next daemon would know of this.
        for key in offer.clients.clone() {
            self.client(key).expect("an offer lists only clients").is_on_record = false;
        }
        self.record_attendance(disk);
        self.clients_changed(disk);
    }

    fn would_displace(&self, disk: DiskId, writer: Party) -> bool {
        let offer = &self.offers[&disk];
        !offer.export.is_shared && offer.absentees.has_one_displaced_by(writer)
    }

    /// Gives a place to a connection that has shown itself to be a guest's, or turns that guest away.
    pub(super) fn seat_guest(&mut self, key: usize) {
        let is_current = self.is_current(key);
        let Some(client) = self.client(key).filter(|it| is_current && it.is_identified()) else {
            return;
        };
        let is_new = |_: &Party| !client.place.is_some_and(Party::is_guest);
        let Some(mut guest) = client.apparent_guest().filter(is_new) else { return };
        let (disk, protocol) = (client.session.export.disk, client.protocol);
        // A relay may have answered the message that shows a QEMU, and one manager may connect for several.
        if let Party::InVmm(process) = guest
            && client.was_handed_over
            && self.holders(disk, Some(key)).iter().all(|it| it.party != guest)
        {
            guest = Party::Behind(Some(process));
        }
        match self.seat(key, guest) {
            Ok(()) => {}
            // It may be a backup. A QEMU that wants to write gives up on a read-only export.
            Err(refusal) if protocol == Protocol::Nbd => {
                let client = self.client(key).expect("a refusal closes nothing");
                (client.session.access, client.program) = (Access::ReadOnly, Some(Program::Tool));
                self.complain_of_writer(disk, &refusal);
            }
            Err(refusal) => self.turn_away(key, refusal),
        }
    }

    /// Gives a place to a connection that has a write and no place, or fails its writes.
    fn seat_tool(&mut self, key: usize) {
        let is_current = self.is_current(key);
        let client = self.client(key).expect("only a client writes");
        // The host fails the writes of any other attachment.
        if !is_current || client.place.is_some() || !client.at_gate.iter().any(writes) {
            return;
        }
        let (disk, tool) = (client.session.export.disk, Party::Tool(client.process));
        // A guest behind a proxy that speaks NBD itself looks like any tool, and may be a stale copy.
        let may_be_guest = client.program == Some(Program::Unknown);
        let guest = client.process.map_or(Party::Behind(None), Party::InVmm);
        if may_be_guest && self.offers[&disk].export.expects_guest && self.seat(key, guest).is_ok()
        {
            return;
        }
        let Err(refusal) = self.seat(key, tool) else { return };
        self.complain_of_writer(disk, &refusal);
        self.refusals.insert(disk, refusal.to_string());
        let at_gate = &mut self.client(key).expect("a refusal closes nothing").at_gate;
        for refused in Vec::from_iter(at_gate.extract_if(.., |it| writes(it))) {
            self.answer(refused.id, Err(GuestError::ReadOnly));
        }
    }

    /// Gives a connection a place as `party`, unless a holder stands in its way.
    fn seat(&mut self, key: usize, party: Party) -> Result<(), Refusal> {
        let client = self.client(key).expect("only a client has a place");
        let (disk, proxy) = (client.session.export.disk, client.proxy);
        let offer = &self.offers[&disk];
        let (child, was_guest) = offer.absentees.forerunner(party, proxy).unzip();
        let mut holders = self.holders_but(disk, Some(key), child);
        // A tool's place is no reason to let a guest past another guest.
        if was_guest == Some(party.is_guest()) {
            // It may be another client of that proxy, so it never joins a writer on an unshared disk.
            holders.retain(|it| !offer.export.is_shared && it.presence == Presence::Connected);
        }
        self.judge_among(disk, party, &holders)?;
        if let Some(child) = child {
            self.offers
                .get_mut(&disk)
                .expect("a client has an offer")
                .absentees
                .forget_child(child);
        }
        self.give_place(key, party);
        Ok(())
    }

    /// Whether `newcomer` may have a place at a disk's latest attachment. Its connection is `own`, if it has one yet.
    pub(super) fn judge_party(
        &self,
        disk: DiskId,
        newcomer: Party,
        own: Option<usize>,
    ) -> Result<(), Refusal> {
        self.judge_among(disk, newcomer, &self.holders(disk, own))
    }

    fn judge_among(
        &self,
        disk: DiskId,
        newcomer: Party,
        holders: &[Holder],
    ) -> Result<(), Refusal> {
        let export = &self.offers[&disk].export;
        let (name, company) = (export.name.clone(), Company::of(export));
        let displaced = self.offers[&disk].absentees.displaced();
        if newcomer.process().is_some_and(|it| displaced.contains(&it.inode)) {
            return Err(Refusal::Displaced { newcomer });
        }
        let Some(Holder { party: holder, presence }) = obstacle(newcomer, holders, company) else {
            return Ok(());
        };
        Err(match presence {
            _ if company == Company::Tools => Refusal::Migrating { name, newcomer, holder },
            Presence::Connected => Refusal::InUse { name, newcomer, holder },
            _ => Refusal::Reserved { name, newcomer, holder },
        })
    }

    fn holders(&self, disk: DiskId, except: Option<usize>) -> Vec<Holder> {
        self.holders_but(disk, except, None)
    }

    /// Leaves out one connection, and the places of a proxy's `child` that has gone.
    fn holders_but(
        &self,
        disk: DiskId,
        except: Option<usize>,
        child: Option<Process>,
    ) -> Vec<Holder> {
        let others = self.present_clients(disk).filter(|it| Some(it.session.key) != except);
        let connected = others.filter_map(|it| {
            let party = it.place?;
            let presence = if it.has_gone() { Presence::Gone } else { Presence::Connected };
            Some(Holder { party, presence })
        });
        let absentees = self.offers[&disk].absentees.iter();
        let absentees = absentees.filter(|it| child.is_none() || it.was.process != child);
        connected.chain(absentees.filter_map(|it| it.holder(self.is_handing_over(disk)))).collect()
    }

    /// Seats a party that [`Self::judge_party`] has let in, and strikes off those that it has passed.
    pub(super) fn give_place(&mut self, key: usize, party: Party) {
        let client = self.client(key).expect("only a client has a place");
        let (disk, protocol) = (client.session.export.disk, client.protocol);
        let is_handing_over = self.is_handing_over(disk);
        let offer = self.offers.get_mut(&disk).expect("a client has an offer");
        let absentees = &mut offer.absentees;
        if protocol == Protocol::Nbd {
            absentees.forget_unseen(party);
        }
        let is_nameless = party.process().is_none_or(|it| !it.returns_as(it));
        if party.is_guest() && (is_nameless || !offer.export.is_shared) {
            absentees.replace_unseen_guest(offer.export.is_shared);
        }
        let own = absentees.take_place(party, protocol, is_handing_over);
        absentees.strike_off_gone(is_handing_over);
        let client = self.client(key).expect("only a client has a place");
        client.welcome_back(own.as_slice());
        client.is_on_record &= client.place.replace(party).is_some();
        self.evict_holders(disk, |it| it.session.key != key && it.has_gone());
        self.record_attendance(disk);
        self.clients_changed(disk);
    }

    /// What is left in their rings and sockets is never served, and what they have under way holds up
    /// every request of the attachment.
    fn evict_holders(&mut self, disk: DiskId, is_meant: impl Fn(&Client) -> bool) {
        let holders = self.present_clients(disk).filter(|it| it.place.is_some() && is_meant(it));
        for key in Vec::from_iter(holders.map(|it| it.session.key)) {
            self.evict(key, &Hangup::Left);
        }
    }

    /// Works out which of a disk's connections need not stop at the gate.
    pub(super) fn review_gate(&mut self, disk: DiskId) {
        let latest = self.offers[&disk].export.generation;
        let holders = self.present_clients(disk).filter(|it| it.place.is_some());
        let is_alone = BTreeSet::from_iter(holders.map(|it| it.process)).len() <= 1;
        for key in self.offers[&disk].clients.clone() {
            let place = self.client(key).and_then(|it| it.place);
            let is_settled = place.is_some_and(|it| !self.would_displace(disk, it));
            let client = self.client(key).expect("an offer lists only clients");
            let has_passed = is_alone && is_settled && client.is_on_record;
            client.skips_gate =
                client.is_identified() && (has_passed || client.generation() != latest);
        }
    }

    pub(super) fn turn_away(&mut self, key: usize, refusal: Refusal) {
        let disk = self.client(key).expect("only a client is refused").session.export.disk;
        self.refusals.insert(disk, refusal.to_string());
        self.evict(key, &Hangup::Io(io::Error::other(refusal)));
    }

    fn complain_of_writer(&mut self, disk: DiskId, refusal: &Refusal) {
        let offer = self.offers.get_mut(&disk).expect("a client has an offer");
        if offer.complaints.worth_logging() {
            tracing::warn!(disk = offer.export.name, %refusal, "a client may only read");
        }
    }

    /// Whether a connection belongs to its disk's latest attachment.
    fn is_current(&mut self, key: usize) -> bool {
        let stamp = self.client(key).map(|it| (it.session.export.disk, it.generation()));
        stamp.is_some_and(|(disk, generation)| self.offers[&disk].export.generation == generation)
    }
}
