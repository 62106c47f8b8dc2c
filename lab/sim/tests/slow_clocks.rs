//! No answer rests on the rate of a host's clock.

use tandem_log::DiskId;
use tandem_protocol::Policy;
use tandem_sim::{Ask, Fault, Layout, Node, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const TAKER: Node = Node(2);

/// The owner's clock runs at so many thousandths of the others' rate. It is cut off just after it has served its guest.
fn a_stale_owner_answers_no_read(policy: Policy, clock_rate: u64) -> Verdict {
    let mut layout = Layout::plain(3);
    layout.hosts[0].clock_rate = clock_rate;
    layout.disks[0].spec.policy = policy;
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..128)?;
    world.read(OWNER, DISK, 0..128)?;
    world.read(OWNER, DISK, 0..8)?;
    let stale = world.connect(OWNER, DISK).expect("it is attached");
    for fault in [Fault::ArrayCut(OWNER), Fault::RegistryCut(OWNER), Fault::Isolated(OWNER)] {
        world.inject(fault);
    }
    world.attach(TAKER, DISK)?;
    world.write(TAKER, DISK, 0..8)?;
    // A direct read, and one that needs a task.
    let reads = [0..8, 0..128].map(|range| world.ask(stale, Ask::Read(range)));
    world.run_for(secs(10))?;
    assert!(reads.iter().all(|read| world.answer(*read).is_none()));
    world.heal();
    for read in reads {
        assert!(!world.succeeds(read, secs(600))? && world.answer(read).is_some());
    }
    Ok(())
}

#[test]
fn a_stale_owner_with_a_slow_clock_answers_no_read_on_its_mirrors_word() -> Verdict {
    a_stale_owner_answers_no_read(Policy::WriteBack, 100)?;
    a_stale_owner_answers_no_read(Policy::WriteBack, 1)
}

#[test]
fn nor_does_it_on_the_arrays_word() -> Verdict {
    a_stale_owner_answers_no_read(Policy::WriteThrough, 100)?;
    a_stale_owner_answers_no_read(Policy::WriteThrough, 1)
}

#[test]
fn a_taker_does_not_wait_for_the_clock_of_an_unsealed_owner() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    for fault in [Fault::ArrayCut(OWNER), Fault::RegistryCut(OWNER), Fault::Cut(TAKER, OWNER)] {
        world.inject(fault);
    }
    world.run_for(secs(2))?;
    let began = world.now();
    world.attach(TAKER, DISK)?;
    assert!(world.now() - began < ms(200));
    Ok(())
}
