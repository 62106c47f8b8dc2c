//! The whole site loses power, and one member of a disk's write set stays off.

use tandem_log::DiskId;
use tandem_protocol::{Command, DiskState};
use tandem_sim::{Ask, Fault, Layout, Node, Verdict, World, ms, secs};

use crate::lost_registry::try_at;

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);

/// A dirty disk that has not been written for a while. Returns its mirror and its standby too.
fn idle_disk(seed: u64) -> Verdict<(World, [Node; 2])> {
    let mut layout = Layout::plain(3);
    for host in &mut layout.hosts {
        (host.tuning.hold, host.tuning.standbys) = (secs(3600), 1);
    }
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..8)?;
    world.run_for(secs(20))?;
    let members = [1, 2].map(|at| Node::of(world.entry(DISK).write_set[at].host));
    Ok((world, members))
}

fn cut_power_and_boot_all_but(world: &mut World, missing: Node) -> Verdict {
    let hosts = [0, 1, 2].map(Node);
    hosts.into_iter().for_each(|it| world.inject(Fault::Down(it)));
    hosts.into_iter().filter(|it| *it != missing).for_each(|it| world.lift(Fault::Down(it)));
    world.run_for(secs(5))
}

/// The owner's flash goes back to before the write that woke the disk, and the mirror stays off.
pub fn a_disk_wakes_just_before_a_power_cut(seed: u64) -> Verdict {
    let (mut world, [mirror, standby]) = idle_disk(seed)?;
    world.snapshot(OWNER);
    world.inject(Fault::FlashStalls(standby));
    world.write(OWNER, DISK, 0..8)?;
    world.inject_for(Fault::Down(standby), ms(10));
    world.inject_for(Fault::RolledBack(OWNER), ms(10));
    world.inject(Fault::Down(mirror));
    world.lift(Fault::FlashStalls(standby));
    world.run_for(secs(5))?;
    try_at(&mut world, OWNER, Ask::Read(0..8))?;
    world.lift(Fault::Down(mirror));
    world.read(OWNER, DISK, 0..8)
}

#[test]
fn an_idle_disk_serves_again_without_either_one_of_its_members() -> Verdict {
    for missing in 0..2 {
        let (mut world, members) = idle_disk(1)?;
        cut_power_and_boot_all_but(&mut world, members[missing])?;
        world.read(OWNER, DISK, 0..8)?;
        world.write(OWNER, DISK, 8..16)?;
    }
    Ok(())
}

#[test]
fn an_idle_disk_fails_over_from_an_owner_that_stays_off() -> Verdict {
    let (mut world, [_, standby]) = idle_disk(1)?;
    cut_power_and_boot_all_but(&mut world, OWNER)?;
    world.attach(standby, DISK)?;
    world.read(standby, DISK, 0..8)
}

#[test]
fn a_disk_wakes_without_a_member_if_either_the_registry_or_the_array_answers() -> Verdict {
    for (paused, outage) in
        [0, 1].into_iter().flat_map(|it| [(it, Fault::RegistryDown), (it, Fault::ArrayDown)])
    {
        let (mut world, members) = idle_disk(1)?;
        world.inject(outage);
        world.inject(Fault::Paused(members[paused]));
        world.write(OWNER, DISK, 0..8)?;
    }
    Ok(())
}

#[test]
fn a_busy_disk_waits_for_its_mirror_until_that_is_excused() -> Verdict {
    let (mut world, [mirror, standby]) = idle_disk(1)?;
    world.write(OWNER, DISK, 0..8)?;
    world.write(OWNER, DISK, 8..16)?;
    cut_power_and_boot_all_but(&mut world, mirror)?;
    world.require(OWNER, Command::Excuse(standby.id()))?;
    world.run_for(secs(5))?;
    assert_eq!(world.state(DISK)?, Some(DiskState::Waiting));
    world.require(OWNER, Command::Excuse(mirror.id()))?;
    world.read(OWNER, DISK, 0..16)
}

/// The mirror is then the only witness but the owner.
#[test]
fn a_disk_without_a_standby_goes_on_once_its_mirror_is_excused() -> Verdict {
    let (mut world, mirror) = (World::new(Layout::plain(2), 1), Node(1));
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..8)?;
    world.inject(Fault::Down(mirror));
    world.inject_for(Fault::Down(OWNER), ms(10));
    world.run_for(secs(5))?;
    assert_eq!(world.state(DISK)?, Some(DiskState::Waiting));
    world.require(OWNER, Command::Excuse(mirror.id()))?;
    world.write(OWNER, DISK, 4..12)?;
    world.lift(Fault::Down(mirror));
    world.run_for(secs(10))?;
    world.inject(Fault::Destroyed(OWNER));
    world.attach(mirror, DISK)?;
    world.read(mirror, DISK, 0..12)
}

#[test]
fn an_excuse_covers_neither_a_second_host_nor_one_that_returns_later() -> Verdict {
    let (mut world, [mirror, standby]) = idle_disk(1)?;
    world.snapshot(mirror);
    world.write(OWNER, DISK, 0..8)?;
    world.write(OWNER, DISK, 8..16)?;
    cut_power_and_boot_all_but(&mut world, OWNER)?;
    world.inject(Fault::Down(mirror));
    for host in [OWNER, mirror] {
        world.run_for(secs(15))?;
        world.require(standby, Command::Excuse(host.id()))?;
    }
    world.run_for(secs(5))?;
    assert_eq!(world.state(DISK)?, Some(DiskState::Waiting));
    world.inject_for(Fault::RolledBack(mirror), ms(10));
    world.lift(Fault::Down(mirror));
    world.run_for(secs(5))?;
    assert_eq!(world.state(DISK)?, Some(DiskState::Waiting));
    world.lift(Fault::Down(OWNER));
    world.read(OWNER, DISK, 0..16)
}
