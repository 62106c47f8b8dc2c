//! What the nemesis does to single drives.

use fastrand::Rng;
use tandem_log::DiskId;
use tandem_protocol::Command;

use crate::dice::Dice;
use crate::{DriveFault, Fault, Node, World};

pub enum DriveMove {
    Hinder(Fault),
    Harm(Fault),
    Give(Command),
}

/// A move against one of a host's drives, if it has several. Half of the time that is the drive with
/// the disk's newest record.
pub fn draw(world: &World, node: Node, disk: DiskId, rng: &mut Rng) -> Option<DriveMove> {
    use DriveFault::*;
    let bays = Some(world.layout.hosts[node.0].drives).filter(|bays| *bays > 1 && rng.bool())?;
    let newest = rng.bool().then(|| world.record_bays(node, disk).pop()).flatten();
    let bay = newest.unwrap_or(rng.usize(..bays));
    if rng.one_in(6) {
        let drive = world.drive_id(node, bay);
        return Some(DriveMove::Give(Command::RemoveDrive { drive, force: false }));
    }
    let kinds =
        [Fails, FailsWrites, Stalls, IsSlow, IsUnrecognisable, IsAbsent, Dies, Dies, RolledBack];
    let kind = rng.pick(&kinds);
    let fault = Fault::Drive(kind, node, bay);
    match kind {
        // The loss of a host's only member is the loss of its flash, which other faults cover.
        Dies | RolledBack if !has_drives_to_spare(world, node) => None,
        _ if kind.harms() => Some(DriveMove::Harm(fault)),
        _ => Some(DriveMove::Hinder(fault)),
    }
}

fn has_drives_to_spare(world: &World, node: Node) -> bool {
    let mut commands = world.unfinished_commands();
    world.has_all_drives(node)
        && !commands.any(|(_, at, it)| at == node && matches!(it, Command::RemoveDrive { .. }))
}
