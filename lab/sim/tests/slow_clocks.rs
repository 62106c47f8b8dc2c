//! No answer rests on the rate of a host's clock.

use tandem_log::DiskId;
use tandem_protocol::Policy;
use tandem_sim::{Ask, Fault, Layout, Node, Verdict, World, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const TAKER: Node = Node(2);

/// The owner's clock runs at a tenth of the others' rate. It is cut off just after it has served its guest.
fn a_stale_owner_answers_no_read(policy: Policy) -> Verdict {
    let mut layout = Layout::plain(3);
    layout.hosts[0].clock_rate = 100;
    layout.disks[0].spec.policy = policy;
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    world.read(OWNER, DISK, 0..8)?;
    let stale = world.connect(OWNER, DISK).expect("it is attached");
    for fault in [Fault::ArrayCut(OWNER), Fault::RegistryCut(OWNER), Fault::Isolated(OWNER)] {
        world.inject(fault);
    }
    world.attach(TAKER, DISK)?;
    world.write(TAKER, DISK, 0..8)?;
    let read = world.ask(stale, Ask::Read(0..8));
    world.run_for(secs(10))?;
    assert!(world.answer(read).is_none());
    world.heal();
    assert!(!world.succeeds(read, secs(600))? && world.answer(read).is_some());
    Ok(())
}

#[test]
fn a_stale_owner_with_a_slow_clock_answers_no_read_on_its_mirrors_word() -> Verdict {
    a_stale_owner_answers_no_read(Policy::WriteBack)
}

#[test]
fn nor_does_it_on_the_arrays_word() -> Verdict {
    a_stale_owner_answers_no_read(Policy::WriteThrough)
}
