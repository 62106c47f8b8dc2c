//! While the registry is away, an owner keeps the members that it could not replace.

use tandem_log::DiskId;
use tandem_protocol::{Action, RegistryOp};
use tandem_sim::{Ask, Fault, Layout, Node, Trap, Verdict, World, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const MEMBERS: [Node; 2] = [Node(1), Node(2)];

fn attached() -> Verdict<World> {
    let mut world = World::new(Layout::plain(3), 1);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    world.run_for(secs(10))?;
    Ok(world)
}

/// Only a mirror can take a write while the array is away too.
fn is_mirrored(world: &mut World) -> Verdict<bool> {
    world.run_for(secs(20))?;
    world.inject(Fault::ArrayDown);
    let write = world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(0..8));
    world.succeeds(write, secs(10))
}

#[test]
fn mirrors_that_were_silent_for_a_while_are_used_again() -> Verdict {
    let mut world = attached()?;
    world.inject(Fault::RegistryDown);
    world.inject_for(Fault::Isolated(OWNER), secs(4));
    assert!(is_mirrored(&mut world)?);
    world.heal();
    world.check_drain()
}

#[test]
fn so_are_mirrors_that_lost_the_registry_a_little_earlier() -> Verdict {
    let mut world = attached()?;
    MEMBERS.into_iter().for_each(|member| world.inject(Fault::RegistryCut(member)));
    world.run_for(secs(7))?;
    world.inject(Fault::RegistryCut(OWNER));
    assert!(is_mirrored(&mut world)?);
    world.heal();
    world.check_drain()
}

#[test]
fn and_so_are_they_while_the_registry_is_full() -> Verdict {
    let mut world = attached()?;
    world.inject(Fault::RegistryFull);
    world.inject_for(Fault::Isolated(OWNER), secs(4));
    assert!(is_mirrored(&mut world)?);
    world.heal();
    world.check_drain()
}

/// With one mirror, a write needs the owner's flash too.
#[test]
fn the_owners_flash_counts_again_after_a_stall() -> Verdict {
    let mut world = World::new(Layout::plain(2), 1);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    world.inject(Fault::RegistryDown);
    world.inject_for(Fault::FlashStalls(OWNER), secs(10));
    world.write(OWNER, DISK, 0..8)?;
    assert!(is_mirrored(&mut world)?);
    world.heal();
    world.check_drain()
}

/// The swap may have landed, so the members that it drops can never count again on the owner's word.
#[test]
fn still_open_a_drop_that_the_registry_never_answers_ends_write_back() -> Verdict {
    let mut world = attached()?;
    let bait = |action: &Action| match action {
        Action::Registry { request: RegistryOp::CompareAndSwap { entry, .. }, .. } => {
            entry.write_set.len() == 1
        }
        _ => false,
    };
    world.set_trap(Trap { bait, before: true, fault: Fault::RegistryCut, lasts: secs(600) });
    world.inject_for(Fault::Isolated(OWNER), secs(4));
    assert!(!is_mirrored(&mut world)?, "the bug is fixed");
    world.heal();
    world.check_drain()
}
