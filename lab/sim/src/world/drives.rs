//! Several drives in a host: what can befall one of them, and how the daemon finds them.
//!
//! A host has a fixed number of *bays*. Whatever drive is in one is offered to the host, as a
//! configured path is. A drive that dies, or that the operator removes, is replaced with a blank one.

use std::time::Duration;

use tandem_log::{DiskId, DriveId};
use tandem_protocol::{
    Command, DiskState, DriveConfig, DriveLedger, DriveStage, Event, Roster, Standing,
};
use tracing::info;

use super::agenda::Step;
use super::{Fault, Process, World};
use crate::dice::ms;
use crate::{Node, Promise, TIMEOUT, Verdict};

const LOOK_EVERY: Duration = ms(500);

/// What can be wrong with one drive of several.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DriveFault {
    /// It fails every read and write.
    Fails,
    /// It fails every write.
    FailsWrites,
    /// It holds its operations back.
    Stalls,
    /// It takes 20 ms longer for every operation.
    IsSlow,
    /// It works, but the running daemon sees that a start would not find it.
    IsUnrecognisable,
    /// The host restarts and does not find it. It turns up under the running host when this is lifted.
    IsAbsent,
    /// It fails every operation, and its data is gone. A blank drive takes its place when this is lifted.
    Dies,
    /// The host is down, and comes back with this drive alone as it was at [`World::snapshot`].
    RolledBack,
}

impl DriveFault {
    /// Whether it can destroy records, or put them out of reach.
    pub(crate) fn harms(self) -> bool {
        !matches!(self, Self::FailsWrites | Self::Stalls | Self::IsSlow)
    }
}

impl World {
    /// Whether a daemon could open the drive in this bay now.
    fn can_open(&self, node: Node, bay: usize) -> bool {
        use DriveFault::*;
        let faults =
            [Fails, IsUnrecognisable, IsAbsent, Dies].map(|it| Fault::Drive(it, node, bay));
        !faults.into_iter().chain([Fault::FlashAbsent(node)]).any(|fault| self.suffers(fault))
    }

    /// The drives that can be opened, and what each is to the host.
    fn standings(&self, node: Node) -> Vec<(usize, Standing)> {
        let flash = &self.machines[node.0].flash;
        let bays = flash.bays().filter(|bay| self.can_open(node, *bay));
        if flash.bays().len() == 1 {
            return bays.map(|bay| (bay, Standing::Member)).collect();
        }
        let ledgers: Vec<(_, DriveLedger)> = bays.map(|bay| (bay, flash.ledger(bay))).collect();
        let mut roster = Roster::of(flash.id, ledgers.iter().map(|(_, ledger)| ledger));
        roster.merge_listing(&flash.roster);
        ledgers.iter().map(|(bay, ledger)| (*bay, roster.standing(ledger))).collect()
    }

    fn member_bays(&self, node: Node) -> Vec<usize> {
        let members = self.standings(node).into_iter().filter(|it| it.1 == Standing::Member);
        members.map(|(bay, _)| bay).collect()
    }

    /// Opens the members for a daemon that is starting. If every drive is there and none is a member,
    /// the host gets new flash.
    pub(super) fn open_members(&mut self, process: Process) -> Vec<DriveConfig> {
        let (node, bays) = (process.node, self.machines[process.node.0].flash.bays());
        if bays.len() > 1 {
            self.agenda.after(ms(1), Step::LookAtDrives(process));
        }
        let mut members = self.member_bays(node);
        let all_are_there = bays.clone().all(|bay| self.can_open(node, bay));
        let flash = &mut self.machines[node.0].flash;
        if members.is_empty() && all_are_there {
            flash.wipe(&mut self.agenda.rng);
            members.push(0);
        } else if all_are_there && flash.roster.is_stored() {
            let ledgers = Vec::from_iter(bays.map(|bay| flash.ledger(bay)));
            let mut roster = Roster::of(flash.id, &ledgers);
            roster.merge_listing(&flash.roster);
            roster.give_up_after_rollback(&flash.roster, &ledgers);
            let given_up = roster.stages().into_iter().filter(|it| it.1 == DriveStage::GivenUp);
            given_up.for_each(|(id, stage)| flash.roster.raise(id, stage));
        }
        members.into_iter().map(|bay| flash.open(bay).1).collect()
    }

    /// Whether a daemon that began without flash could have it now. A run keeps its identity, so it must start again.
    pub(crate) fn will_restart_for_flash(&self, node: Node) -> bool {
        let flash = &self.machines[node.0].flash;
        let all_are_there = || flash.bays().all(|bay| self.can_open(node, bay));
        flash.bays().len() > 1
            && self.daemon(node).is_some_and(|it| it.identity.flash != flash.id)
            && (all_are_there() || !self.member_bays(node).is_empty())
    }

    /// Offers a running host the drives that it does not have open.
    pub(super) fn look_at_drives(&mut self, process: Process) {
        let (node, flash) = (process.node, &self.machines[process.node.0].flash);
        let Some(daemon) = self.daemon(node).filter(|it| it.process == process) else { return };
        if daemon.identity.flash != flash.id {
            if self.will_restart_for_flash(node) {
                return self.reboot(node);
            }
        } else if flash.bays().any(|bay| flash.index_of(bay).is_none() && self.can_open(node, bay))
        {
            for (bay, standing) in self.standings(node) {
                let flash = &mut self.machines[node.0].flash;
                if flash.index_of(bay).is_some() || standing == Standing::Old {
                    continue;
                }
                if standing == Standing::Left {
                    flash.rename_drive(bay, &mut self.agenda.rng);
                }
                let (index, config) = flash.open(bay);
                info!("{process:?} opens drive {} in bay {bay}: {standing:?}", config.id);
                let opened = Event::DriveOpened(index, config);
                self.agenda.after(Duration::ZERO, Step::Deliver(process, opened));
            }
        }
        self.agenda.after(LOOK_EVERY, Step::LookAtDrives(process));
    }

    pub(super) fn strike_drive(&mut self, fault: DriveFault, node: Node, bay: usize) {
        let flash = &mut self.machines[node.0].flash;
        match fault {
            DriveFault::Dies => flash.replace_drive(bay, &mut self.agenda.rng),
            DriveFault::RolledBack => flash.roll_drive_back(bay),
            DriveFault::IsAbsent => self.reboot(node),
            DriveFault::IsUnrecognisable => self.say_if_recognisable(node, bay, false),
            _ => {}
        }
    }

    pub(super) fn say_if_recognisable(&mut self, node: Node, bay: usize, is_so: bool) {
        let index = self.machines[node.0].flash.index_of(bay);
        if let Some((process, index)) = self.daemon(node).map(|it| it.process).zip(index) {
            let event = Event::FlashRecognisable(index, is_so);
            self.agenda.after(Duration::ZERO, Step::Deliver(process, event));
        }
    }

    /// The id of the drive in a bay.
    pub fn drive_id(&self, node: Node, bay: usize) -> DriveId {
        self.machines[node.0].flash.drive_id(bay)
    }

    /// The roster that a host has last announced.
    pub fn roster(&self, node: Node) -> &Roster {
        &self.machines[node.0].flash.roster
    }

    /// The bays that have a disk's needed records, in the order of its log.
    pub fn record_bays(&self, node: Node, disk: DiskId) -> Vec<usize> {
        let offsets = self.record_offsets(node, disk).into_iter();
        offsets.map(|offset| self.machines[node.0].flash.bay_at(offset)).collect()
    }

    /// Whether a host's members are exactly the drives in its bays, and it has them all open.
    pub fn has_all_drives(&self, node: Node) -> bool {
        let (flash, roster) = (&self.machines[node.0].flash, self.roster(node));
        let is_in_use =
            |bay| flash.index_of(bay).is_some() && roster.is_member(flash.drive_id(bay));
        roster.members().count() == flash.bays().len() && flash.bays().all(is_in_use)
    }

    /// The members that will never return, or only as older copies of themselves.
    pub(crate) fn lost_drives(&self, node: Node) -> Vec<DriveId> {
        let flash = &self.machines[node.0].flash;
        if flash.bays().len() == 1 {
            return Vec::new();
        }
        let ledgers: Vec<_> = flash.bays().map(|bay| flash.ledger(bay)).collect();
        let mut roster = Roster::of(flash.id, &ledgers);
        roster.merge_listing(&flash.roster);
        let is_here = |id| {
            ledgers.iter().any(|it| it.drive.id == id && roster.standing(it) == Standing::Member)
        };
        roster.members().map(|it| it.id).filter(|id| !is_here(*id)).collect()
    }

    /// Whether a host would not pass for whole after a restart, because of a drive that it has lost.
    pub(crate) fn misses_a_drive(&self, node: Node) -> bool {
        self.roster(node).entries().iter().any(|it| it.stage == DriveStage::GivenUp)
            || !self.lost_drives(node).is_empty()
    }

    /// Whether a member has died, and each of the others has died too, or has gone back in time and
    /// taken no frame since. No drive is then left that could record a new one, or the loss of an old one.
    fn has_lost_every_drive(&self, node: Node) -> bool {
        let flash = &self.machines[node.0].flash;
        let is_sound =
            |bay| flash.roster.is_member(flash.drive_id(bay)) && !flash.has_gone_back(bay);
        !flash.bays().any(is_sound)
            && flash.roster.is_stored()
            && !self.lost_drives(node).is_empty()
    }

    /// Restarts the daemons that have lost all of their drives, as `host drive add` and `remove` advise.
    pub fn restart_hosts_without_drives(&mut self) -> Verdict {
        for node in self.layout.nodes() {
            if self.has_lost_every_drive(node) && !self.has_lost_flash(node) {
                self.check_waits_are_explained(node)?;
                info!("operator: restarts {node:?}, which has no drive left");
                self.reboot(node);
            }
        }
        Ok(())
    }

    /// A restart would hide a hang. So the host must first answer the requests that it has now, unless
    /// their disk says that it needs the operator.
    fn check_waits_are_explained(&mut self, node: Node) -> Verdict {
        use DiskState::*;
        let here = self.promises.unanswered().filter(|(_, it)| it.connection.process.node == node);
        for (id, disk) in Vec::from_iter(here.map(|(id, it)| (id, it.connection.disk))) {
            let is_explained = |world: &mut Self| {
                let is_over = world.promises.unanswered().all(|it| it.0 != id);
                Ok(is_over || matches!(world.state(disk)?, Some(Waiting | Lost | Stopped)))
            };
            if !self.run_until(TIMEOUT, is_explained)? {
                let what = format!("#{} hangs at {node:?}, which has no drive left", id.0);
                return Err(self.stuck(Promise::Drain, &what));
            }
        }
        Ok(())
    }

    /// Whether a host uses all of its drives, but rot or an erasure has left one looking like an older copy, and
    /// it has taken no frame since. Only a start reads the ledger, so the host cannot know before then.
    fn has_unseen_damage_in_a_ledger(&self, node: Node) -> bool {
        let (flash, lost) = (&self.machines[node.0].flash, self.lost_drives(node));
        self.has_all_drives(node)
            && !lost.is_empty()
            && lost.iter().all(|id| flash.has_rot_in_last_frame(*id) || flash.is_erased_unseen(*id))
    }

    /// Checks that in a calm world every host comes to use all of its drives, and to miss none.
    pub fn check_drives(&mut self) -> Verdict {
        for node in self.layout.nodes() {
            let is_whole =
                |world: &mut Self| Ok(world.has_all_drives(node) && !world.misses_a_drive(node));
            let can_be = self.layout.hosts[node.0].drives > 1 && !self.has_lost_flash(node);
            if !can_be || self.run_until(TIMEOUT, is_whole)? {
                continue;
            }
            if self.has_unseen_damage_in_a_ledger(node) {
                self.check_waits_are_explained(node)?;
                self.reboot(node);
                self.run_until(TIMEOUT, is_whole)?;
            }
            if !is_whole(self)? {
                let what =
                    format!("{node:?} does not get its drives back: {:?}", self.roster(node));
                return Err(self.stuck(Promise::Drain, &what));
            }
        }
        Ok(())
    }

    /// Does for a host's lost drives what [`World::retire`] does for all of its flash.
    pub(crate) fn give_up_lost_drives(&mut self, node: Node) {
        for drive in self.lost_drives(node) {
            self.command(node, Command::RemoveDrive { drive, force: true });
        }
    }
}
