//! Scenes in which the registry is emptied while few ledgers have a disk. The recovery must find it.

use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::recovery::{JournalSuperblock, Options};
use tandem_protocol::{Command, Policy};
use tandem_sim::{
    Ask, DiskLayout, DriveFault, Fault, Layout, Node, Promise, Verdict, Violation, World, ms, secs,
};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);

/// The host's flash is too slow to take the entry, and it restarts before it has.
pub fn a_new_disk_meets_a_slow_ledger(seed: u64) -> Verdict {
    let mut layout = Layout::plain(2);
    layout.disks[0].spec.policy = Policy::WriteThrough;
    let mut world = World::new(layout, seed);
    world.run_for(secs(1))?;
    world.inject(Fault::Isolated(OWNER));
    world.inject(Fault::FlashStalls(OWNER));
    world.command(OWNER, Command::Attach { disk: DISK, force: false, accept_loss: false });
    world.run_for(secs(5))?;
    world.inject(Fault::Down(OWNER));
    world.inject(Fault::RegistryEmptied);
    world.heal();
    world.recover(true).map(drop)
}

/// The host that recorded the disk at first gets new flash, and some time later so does the owner.
pub fn a_disk_without_mirrors_loses_its_owners_flash(seed: u64) -> Verdict {
    let mut layout = Layout::plain(2);
    layout.disks[0].spec.policy = Policy::WriteThrough;
    let mut world = World::new(layout, seed);
    world.run_for(secs(1))?;
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    world.inject_for(Fault::Wiped(Node(1)), ms(1));
    world.run_for(secs(5))?;
    world.inject(Fault::Wiped(OWNER));
    world.inject(Fault::RegistryEmptied);
    world.heal();
    world.recover(true)?;
    world.read_back(OWNER, DISK)
}

/// The array refuses the taker's superblock, no other host runs, and the taker's flash is then lost.
#[test]
fn a_recovery_brings_back_no_guest_although_only_the_taker_knew_of_a_forced_attach() -> Verdict {
    (0..8).try_for_each(only_the_taker_knows_of_a_forced_attach)
}

fn only_the_taker_knows_of_a_forced_attach(seed: u64) -> Verdict {
    const TAKER: Node = Node(1);
    let mut layout = Layout::plain(2);
    layout.disks[0].spec.policy = Policy::WriteThrough;
    let mut world = World::new(layout, seed);
    world.run_for(secs(1))?;
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    let old_guest = world.connect(OWNER, DISK).expect("it is attached");
    world.inject(Fault::Down(OWNER));
    for slot in JournalSuperblock::slots(&world.entry(DISK).spec) {
        world.spoil_sector(DISK, slot.start / SECTOR_BYTES, Fault::UnwritableSectors(DISK));
    }
    world.command(TAKER, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(secs(30))?;
    world.inject(Fault::Wiped(TAKER));
    world.inject(Fault::RegistryEmptied);
    world.heal();
    world.recover(true)?;
    world.run_for(secs(10))?;
    world.reconnect(old_guest).into_iter().for_each(|guest| _ = world.ask(guest, Ask::Write(0..8)));
    world.run_for(secs(10))
}

/// The disk is added again to a registry that counts its eras anew, which ends its guest's attachment.
pub fn a_snapshot_from_before_the_disk_was_forgotten_is_restored(seed: u64) -> Verdict {
    let mut layout = Layout::plain(3);
    layout.disks[0].spec.policy = Policy::WriteThrough;
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    for _ in 0..3 {
        world.inject_for(Fault::RegistryEmptied, ms(1));
        world.recover(false)?;
    }
    world.write(OWNER, DISK, 0..8)?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.run_for(secs(30))?;
    let guest = world.connect(OWNER, DISK).expect("it offers the disk");
    world.snapshot_registry();
    let old_era = world.entry(DISK).era;

    (0..3).for_each(|node| world.inject_for(Fault::Wiped(Node(node)), ms(1)));
    world.inject_for(Fault::RegistryEmptied, ms(1));
    world.run_for(ms(100))?;
    world.recover(true)?;
    world.run_for(ms(100))?;
    assert!(world.entry(DISK).era < old_era && world.entry(DISK).attachment.is_none());

    world.inject_for(Fault::RegistryRestored, ms(1));
    world.run_for(secs(1))?;
    world.run_recoveries(&[(&Options::default(), usize::MAX)])?;
    let was_noticed = world.entry(DISK).era > old_era;
    world.recover(true)?;
    world.run_for(secs(1))?;
    if let Some(guest) = world.reconnect(guest) {
        let write = world.ask(guest, Ask::Write(0..8));
        if world.succeeds(write, secs(30))? {
            let detail = "a write succeeded, though its attachment had ended".into();
            return Err(Violation { promise: Promise::OneOwner, detail });
        }
    }
    assert!(was_noticed, "a recovery must see this without being told of the restore");
    world.attach(OWNER, DISK)?;
    world.read_back(OWNER, DISK)
}

/// Every ledger has let the disk's tombstone go, and a recovery then rebuilds the disk from an older registry.
/// One of the mirror's drives takes no writes meanwhile, so the mirror cannot erase and forget the disk.
pub fn a_removed_disk_is_revived(seed: u64) -> Verdict {
    let (mut layout, hosts) = (Layout::plain(2), [OWNER, Node(1)]);
    layout.disks.extend((2..=60).map(|number| DiskLayout::new(number, 64 << 10)));
    layout.hosts.iter_mut().for_each(|host| host.geometry.segments = 24);
    layout.hosts[1].drives = 2;
    let mut world = World::new(layout, seed);
    let use_once = |world: &mut World, disk| {
        world.attach(OWNER, disk)?;
        world.write(OWNER, disk, 0..8)?;
        world.require(OWNER, Command::Detach { disk, force: true })?;
        world.run_for(secs(2))
    };
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    let bay = world.record_bays(hosts[1], DISK).pop().expect("it has the write");
    use_once(&mut world, DISK)?;
    world.snapshot_registry();
    let fault = Fault::Drive(DriveFault::IsUnrecognisable, hosts[1], bay);
    world.inject(fault);
    world.run_for(secs(1))?;
    world.remove_entry(DISK, &hosts);
    world.run_for(secs(2))?;
    (2..=60).try_for_each(|number| use_once(&mut world, DiskId(number)))?;
    world.inject_for(Fault::RegistryRestored, ms(1));
    world.run_for(secs(1))?;
    world.recover(true)?;
    world.attach(OWNER, DISK)?;
    world.lift(fault);
    world.run_for(secs(2))?;
    world.write(OWNER, DISK, 0..8)?;
    world.inject(Fault::Destroyed(OWNER));
    world.attach(Node(1), DISK)?;
    world.read_back(Node(1), DISK)
}
