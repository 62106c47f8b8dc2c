//! Clients that have lost their connection through no wish of theirs, and may still live.
//!
//! QEMU's NBD client reconnects only at its next request, so an idle guest has no connection after
//! the daemon has restarted. A VMM has none for a second after its relay has died. Each keeps its
//! place until it is back, or until its process has ended and no earlier relay has its socket.
//!
//! A proxy that forks for each connection loses that child at a restart. The proxy then stands in for it, and
//! its next child that wants a place gets all of that child's.
//!
//! An NBD client that the daemon cannot see, as from a container, counts until it connects again.
//! Before Linux 6.9 nothing shows that it has, so there it counts until the attachment ends. It keeps
//! nobody else out, since nothing would end that. If another writes meanwhile, it is *displaced*: it may never
//! write again, because it would repeat its unanswered writes on top of the other's.

use std::collections::BTreeSet;
use std::os::fd::{AsRawFd, OwnedFd};
use std::rc::Rc;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

use crate::listener::Protocol;
use crate::offer_log::{Attendance, Attendee};
use crate::party::{Holder, Party, Presence};
use crate::process::{Process, has_exited};

pub(super) struct Absentee {
    pub was: Attendee,
    /// For its own process, its relay's and its proxy's. One that cannot be watched is looked at whenever that matters.
    exits: [Option<OwnedFd>; 3],
}

impl Absentee {
    fn is_unseen(&self) -> bool {
        self.was.protocol == Protocol::Nbd && self.was.process.is_some_and(|it| !it.is_seen())
    }

    /// Its inode, if it is out of sight, has a place, and can be recognised when it returns.
    fn unseen_holder(&self) -> Option<u64> {
        let inode = self.was.process?.inode;
        (self.is_unseen() && self.was.place.is_some() && inode != 0).then_some(inode)
    }

    fn is_displaced_by(&self, writer: Party) -> bool {
        self.unseen_holder()
            .is_some_and(|inode| writer.process().is_none_or(|it| it.inode != inode))
    }

    fn has_exited(&self) -> bool {
        let own = self.was.process.filter(|it| it.is_seen());
        self.exits[0].as_ref().map_or_else(|| own.is_none_or(Process::is_dying), has_exited)
    }

    /// Its proxy, once the child that connected for it has gone.
    fn stand_in(&self) -> Option<Process> {
        self.was.proxy.filter(|_| self.has_exited())
    }

    /// A relay lets go of a socket just before the daemon hears of it, so a hand-over that is under way may be this one.
    fn presence(&self, is_handing_over: bool) -> Presence {
        match self.was.presence() {
            Presence::Gone if is_handing_over && self.was.transit.is_some() => Presence::InTransit,
            presence => presence,
        }
    }

    pub fn holder(&self, is_handing_over: bool) -> Option<Holder> {
        let party = self.was.place.filter(|_| !self.is_unseen())?;
        let party = self.stand_in().map_or(party, |it| party.through(it));
        Some(Holder { party, presence: self.presence(is_handing_over) })
    }
}

pub(super) struct Absentees {
    absent: Vec<Absentee>,
    /// The earlier run may have had a guest of which it noted too little. See [`super::precedence`].
    pub lacks_a_guest: bool,
    /// The inodes of the displaced processes.
    displaced: BTreeSet<u64>,
    registry: Rc<Registry>,
    /// The exit of each process that is watched causes an event with this.
    token: Token,
}

impl Absentees {
    pub fn new(registry: Rc<Registry>, token: Token) -> Self {
        Self {
            absent: Vec::new(),
            lacks_a_guest: false,
            displaced: BTreeSet::new(),
            registry,
            token,
        }
    }

    /// Adds those clients of an earlier run that may still live.
    pub fn inherit(mut self, disk: &str, earlier: &Attendance) -> Self {
        earlier.attendees().for_each(|it| self.add(it));
        self.lacks_a_guest = earlier.attendees().any(|it| it.may_hide_a_guest());
        self.displaced.clone_from(earlier.displaced());
        if self.iter().any(Absentee::is_unseen) {
            tracing::warn!(
                disk,
                "an NBD client of the last run is out of this daemon's sight, so it counts as connected until it returns; if it has gone, `disk detach` needs --force"
            );
        }
        self.forget_exited(false);
        self
    }

    /// The process's exit causes an event for as long as the result is kept.
    pub fn watch(&self, process: Option<Process>) -> Option<OwnedFd> {
        let exit = process?.watch()?;
        let source = &mut SourceFd(&exit.as_raw_fd());
        self.registry.register(source, self.token, Interest::READABLE).ok().map(|()| exit)
    }

    pub fn add(&mut self, was: Attendee) {
        let exits =
            [was.process, was.transit.map(|it| it.relay), was.proxy].map(|it| self.watch(it));
        self.absent.push(Absentee { was, exits });
    }

    pub fn iter(&self) -> impl Iterator<Item = &Absentee> + Clone {
        self.absent.iter()
    }

    /// How many of them are NBD clients. Only those stay away for long.
    pub fn count_nbd(&self) -> usize {
        self.iter().filter(|it| it.was.protocol == Protocol::Nbd).count()
    }

    /// How many of them will be back. A tool that uses vhost-user may never reconnect.
    pub fn count_expected(&self) -> usize {
        let will_return = |it: &Attendee| {
            it.protocol == Protocol::Nbd || it.qemu().is_some() || it.transit.is_some()
        };
        self.iter().filter(|it| will_return(&it.was)).count()
    }

    /// Whether a connection from `process`, which `proxy` has forked, may be that of one of them.
    pub fn includes(&self, process: Process, proxy: Option<Process>) -> bool {
        self.iter().any(|it| {
            it.was.process.is_some_and(|it| it.returns_as(process))
                || proxy.is_some() && it.was.proxy == proxy
        })
    }

    /// The child that `party` comes back for, through `proxy` or as that proxy itself, and whether that was a guest.
    pub fn forerunner(&self, party: Party, proxy: Option<Process>) -> Option<(Process, bool)> {
        let child_of = |it: &Absentee| {
            let (stand_in, mut origins) =
                (it.stand_in()?, proxy.into_iter().chain(party.process()));
            it.was.process.filter(|_| origins.any(|it| stand_in.returns_as(it)))
        };
        let was_guest =
            |child| self.iter().any(|it| it.was.process == Some(child) && it.was.is_guest());
        let children = self.iter().filter_map(child_of).map(|it| (it, was_guest(it)));
        children.filter(|it| party.is_guest() >= it.1).max_by_key(|it| it.1)
    }

    /// Forgets every connection of a child whose successor has its place.
    pub fn forget_child(&mut self, child: Process) {
        self.absent.retain(|it| it.was.process != Some(child));
    }

    /// Takes those off the list that a connection is known to replace: by its very socket, or by a process
    /// that connects only for itself. An unseen holder has kept nobody out, so it gets only a tool's place back,
    /// and that only if it `may_write`. Otherwise it stays on the list, where it can still be displaced.
    pub fn take(
        &mut self,
        process: Option<Process>,
        protocol: Protocol,
        socket: Option<u64>,
        may_write: bool,
    ) -> Vec<Attendee> {
        let is_it = |it: &mut Absentee| {
            let (was, may_be_another) = (it.was, matches!(it.was.place, Some(Party::Behind(_))));
            let is_own = was.process.zip(process).is_some_and(|(it, now)| it.returns_as(now));
            let is_back = if it.unseen_holder().is_some() { may_write } else { !may_be_another };
            was.transit.is_some_and(|it| Some(it.socket) == socket)
                || is_own && was.protocol == protocol && is_back
        };
        let with_held_place = |it: Absentee| {
            let held = |place| if it.is_unseen() { Party::Tool(process) } else { place };
            Attendee { place: it.was.place.map(held), ..it.was }
        };
        self.absent.extract_if(.., is_it).map(with_held_place).collect()
    }

    /// Takes off the list a guest whose place `guest` returns to.
    pub fn take_place(
        &mut self,
        guest: Party,
        protocol: Protocol,
        is_handing_over: bool,
    ) -> Option<Attendee> {
        let is_it = |it: &Absentee| {
            (guest.is_guest() && it.was.protocol == protocol)
                && it.holder(is_handing_over).is_some_and(|it| it.includes(guest))
        };
        Some(self.absent.remove(self.absent.iter().position(is_it)?).was)
    }

    pub fn displaced(&self) -> &BTreeSet<u64> {
        &self.displaced
    }

    pub fn has_unseen_holder(&self) -> bool {
        self.iter().any(|it| it.unseen_holder().is_some())
    }

    pub fn has_one_displaced_by(&self, writer: Party) -> bool {
        self.iter().any(|it| it.is_displaced_by(writer))
    }

    /// `writer` writes to an unshared disk, so no other holder that is out of sight may come back to its place.
    pub fn displace_unseen(&mut self, writer: Party) {
        for it in self.absent.iter_mut().filter(|it| it.is_displaced_by(writer)) {
            self.displaced.extend(it.unseen_holder());
            it.was.place = None;
        }
    }

    /// Forgets an unseen holder that has a place again.
    pub fn forget_unseen(&mut self, party: Party) {
        self.absent.retain(|it| it.unseen_holder().is_none() || it.is_displaced_by(party));
    }

    /// A guest has been admitted in the stead of one that is out of sight, or may be that one. It may also be
    /// a reader, so one that a write would displace is left to that.
    pub fn replace_unseen_guest(&mut self, is_shared: bool) {
        let is_replaced = |it: &&mut Absentee| {
            it.is_unseen() && it.was.is_guest() && (is_shared || it.unseen_holder().is_none())
        };
        self.absent.iter_mut().find(is_replaced).into_iter().for_each(|it| it.was.place = None);
    }

    /// Forgets the holders that have been killed, so that none of them gets its place back.
    pub fn strike_off_gone(&mut self, is_handing_over: bool) {
        let has_gone = |it: Holder| it.presence == Presence::Gone;
        self.absent.retain(|it| !it.holder(is_handing_over).is_some_and(has_gone));
    }

    /// Returns whether there were any.
    pub fn forget_exited(&mut self, is_handing_over: bool) -> bool {
        let is_over = |it: &mut Absentee| {
            !it.is_unseen() && it.has_exited() && it.presence(is_handing_over) == Presence::Gone
        };
        self.absent.extract_if(.., is_over).count() > 0
    }

    pub fn clear(&mut self) {
        self.absent.clear();
        self.displaced.clear();
    }
}
