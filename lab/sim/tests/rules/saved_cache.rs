//! Scenes in which a read cache that a clean shutdown saved is out of date.

use tandem_log::DiskId;
use tandem_protocol::{Command, Policy};
use tandem_sim::{Fault, Layout, Node, TIMEOUT, Verdict, World, ms, secs, us};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);

fn attached(seed: u64) -> Verdict<World> {
    let mut world = World::new(Layout::plain(3), seed);
    world.attach(OWNER, DISK)?;
    Ok(world)
}

/// Caches a new version of the first block, and shuts the owner down.
fn cache_and_stop(world: &mut World) -> Verdict {
    world.write(OWNER, DISK, 0..8)?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.read(OWNER, DISK, 0..8)?;
    world.require(OWNER, Command::Shutdown)
}

fn restart(world: &mut World, fault: fn(Node) -> Fault) -> Verdict {
    world.inject_for(fault(OWNER), ms(10));
    world.run_for(secs(2))
}

/// A crash lies between two shutdowns, so both give their pages the same numbers.
pub fn older_flash_is_put_back(seed: u64) -> Verdict {
    let mut world = attached(seed)?;
    cache_and_stop(&mut world)?;
    world.snapshot(OWNER);
    restart(&mut world, Fault::Down)?;
    restart(&mut world, Fault::Down)?;
    cache_and_stop(&mut world)?;
    restart(&mut world, Fault::RolledBack)?;
    world.read(OWNER, DISK, 0..8)
}

/// Accepting the restored volume ends the attachment, and opens no epoch.
pub fn a_volume_is_restored_during_a_stop(seed: u64) -> Verdict {
    let mut world = attached(seed)?;
    world.write(OWNER, DISK, 0..8)?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.snapshot_volume(DISK);
    cache_and_stop(&mut world)?;
    world.inject(Fault::VolumeRolledBack(DISK));
    restart(&mut world, Fault::Down)?;
    world.wait_for_rollback_alarm(DISK)?;
    world.accept_restore(OWNER, DISK)
}

/// The pages are slow to read, and a write-through leaves nothing in the index.
pub fn a_write_through_precedes_the_restore(seed: u64) -> Verdict {
    let mut layout = Layout::plain(3);
    layout.disks[0].spec.policy = Policy::WriteThrough;
    layout.speeds.flash = ms(100);
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    cache_and_stop(&mut world)?;
    world.inject_for(Fault::Down(OWNER), ms(10));
    while world.entry(DISK).owner.is_none() {
        assert!(world.now() < tandem_protocol::Time(0) + TIMEOUT, "the disk does not open");
        world.run_for(ms(1))?;
    }
    // The pages have been asked for by now. The write waits for the ledger, which must be quicker.
    world.speeds_mut().flash = us(100);
    world.write(OWNER, DISK, 0..8)?;
    world.run_for(secs(1))?;
    world.read(OWNER, DISK, 0..8)
}
