//! iSCSI sessions, which can outlive both their host and their LUN's reservation.

use tandem_log::DiskId;
use tandem_protocol::{ArrayError, ArrayOp, Event, OpId, SessionsOf, Token, Window};
use tracing::info;

use super::{Array, Request};
use crate::promises::{Promise, Verdict, ensure};
use crate::world::agenda::{Agenda, Step};
use crate::world::{Fault, Process};
use crate::{Node, World};

/// A host's two initiator names on LIO. Each fence changes from one to the other.
const NAMES: [&str; 2] = ["iqn.sim", "iqn.sim.second"];

pub(super) fn window(windows: [u32; 2], token: Token) -> Window {
    let side = token.connection as usize % 2;
    let (initiator, commands) = (NAMES[side].into(), windows[side]);
    Window { initiator, portal: "san".into(), group: Some(1), commands }
}

impl Array {
    /// What the sessions have on its way never lands. It takes a login, unless a run has nothing of its
    /// own on its way.
    pub fn end_sessions(
        &mut self,
        by: Process,
        op: OpId,
        disk: DiskId,
        whose: &SessionsOf,
        agenda: &mut Agenda,
    ) {
        let answer = |result, agenda: &mut Agenda| {
            agenda.after(agenda.speeds.array, Step::Deliver(by, Event::ArrayDone { op, result }));
        };
        let has_socket = self.hidden.iter().any(|it| (it.disk, it.by) == (disk, by));
        // A host spares its own present session.
        let (node, only, below) = match whose {
            SessionsOf::Hidden(old) => {
                let side = usize::from(old.initiator == NAMES[1]);
                let is_unchanged =
                    self.volume(disk).windows.map(|it| it[side]) == Some(old.commands);
                let changed = || ArrayError::Broken("the window has changed".into());
                return answer(is_unchanged.then(Default::default).ok_or_else(changed), agenda);
            }
            SessionsOf::ThisRun | SessionsOf::EarlierTokens if has_socket => {
                return answer(Err(ArrayError::HiddenSession("its socket is open".into())), agenda);
            }
            SessionsOf::ThisRun => (by.node, Some(by), None),
            SessionsOf::EarlierTokens | SessionsOf::Vouched => {
                (by.node, Some(by), Some(self.volume(disk).fence))
            }
            SessionsOf::Predecessor { host, .. } if *host == by.node.id() => {
                (by.node, None, Some(self.volume(disk).fence))
            }
            SessionsOf::Host { host, .. } | SessionsOf::Predecessor { host, .. } => {
                (Node::of(*host), None, None)
            }
        };
        let is_chosen = |(it, token): (DiskId, Token), opener: Node| {
            (it, opener) == (disk, node) && below.is_none_or(|fence| token < fence)
        };
        let is_theirs = |it: &Request| is_chosen((it.disk, it.token), it.by.node);
        let logs_in = only.is_none_or(|run| {
            self.in_flight.values().any(|it| is_theirs(it) && it.by == run && it.is_write())
        });
        let is_cut_off = *whose != SessionsOf::Vouched
            && (Self::is_unreachable(by.node, disk, agenda)
                || agenda.suffers(Fault::ArrayStalls(by.node))
                || self.volumes.get(&disk).is_some_and(|it| it.has_lost_a_portal_group));
        let result = if logs_in && is_cut_off {
            Err(ArrayError::Broken("the login failed".into()))
        } else {
            Ok(Default::default())
        };
        if logs_in && !is_cut_off {
            info!("{by:?} ends the sessions of {node:?} to d{}", disk.0);
            self.session_endings += 1;
            self.disconnect(agenda, is_chosen);
            self.in_flight.retain(|_, it| !is_theirs(it));
        }
        answer(result, agenda);
    }
}

impl Request {
    pub(super) fn is_write(&self) -> bool {
        matches!(self.what, ArrayOp::Write { .. } | ArrayOp::Zero { .. })
    }
}

impl World {
    /// The LUN loses its reservation and keeps its sessions, so it takes any write until the next fence.
    pub fn map_anew(&mut self, disk: DiskId) {
        info!("operator: maps the LUN of d{} anew", disk.0);
        self.array.volume(disk).is_unreserved = true;
    }

    /// From now on no login ends a session of the LUN, although its owners can fence it.
    pub fn lose_a_portal_group(&mut self, disk: DiskId) {
        self.array.volume(disk).has_lost_a_portal_group = true;
    }

    /// The LUN's target is LIO, and grants this command window to new sessions.
    pub fn grant_window(&mut self, disk: DiskId, commands: u32) {
        self.array.volume(disk).windows = Some([commands; 2]);
    }

    /// Changes the window of the one access list through which the LUN was last fenced.
    pub fn change_window_in_use(&mut self, disk: DiskId, commands: u32) {
        let volume = self.array.volume(disk);
        volume
            .windows
            .iter_mut()
            .for_each(|it| it[volume.fence.connection as usize % 2] = commands);
        self.hide_sessions(disk);
    }

    /// Deletes that access list, which drops the reservation. LIO generates another with the same window.
    pub fn replace_access_list(&mut self, disk: DiskId) {
        self.array.volume(disk).has_lost_its_holder = true;
        self.hide_sessions(disk);
    }

    /// LIO closes the LUN's sessions by itself. Their writes stay in its drive until [`Self::end_hidden_sessions`].
    pub fn hide_sessions(&mut self, disk: DiskId) {
        let writes = self.array.in_flight.extract_if(.., |_, it| it.disk == disk && it.is_write());
        for (_, mut write) in writes {
            write.report_broken(&mut self.agenda);
            self.array.hidden.push(write);
        }
        self.array.disconnect(&mut self.agenda, |(it, _), _| it == disk);
    }

    /// Those writes end without landing.
    pub fn forget_hidden_sessions(&mut self) {
        self.array.hidden.clear();
    }

    /// Lets those writes land, and returns how many there were.
    pub fn end_hidden_sessions(&mut self) -> Verdict<usize> {
        let (writes, now) = (std::mem::take(&mut self.array.hidden), self.agenda.now);
        for write in &writes {
            self.array.apply(write, now, &mut self.agenda, &mut self.promises)?.ok();
        }
        Ok(writes.len())
    }

    /// Makes a disk's fence a Write Exclusive reservation, which refuses no host's reads.
    pub fn let_fenced_hosts_read(&mut self, disk: DiskId) {
        self.array.volume(disk).lets_fenced_hosts_read = true;
    }

    /// How often a host has logged in only to end sessions.
    pub fn session_endings(&self) -> u64 {
        self.array.session_endings
    }

    /// A write reaches a LUN only from a host that its entry lists, unless the registry has lost data.
    pub(in crate::world) fn check_sender_is_listed(&self, request: u64) -> Verdict {
        let Some(request) = self.array.in_flight.get(&request).filter(|it| it.is_write()) else {
            return Ok(());
        };
        let (by, disk) = (request.by, request.disk);
        let is_excused = self.suffered.iter().any(|fault| {
            matches!(
                fault,
                Fault::RegistryEmptied | Fault::RegistryRestored | Fault::UnguardedTwin(_)
            )
        });
        let entry = self
            .registry
            .stored(disk)
            .entry
            .filter(|it| it.spec.volume.traits().sessions_outlive_fence);
        ensure!(
            is_excused || entry.is_none_or(|it| it.logins.iter().any(|it| it.host == by.node.id())),
            Promise::OneOwner,
            "a write of {by:?} reaches the LUN of d{}, whose entry does not list that host",
            disk.0
        );
        Ok(())
    }
}
