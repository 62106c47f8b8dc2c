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

fn time_to_take_from_an_unsealed_owner(format: u16) -> Verdict<std::time::Duration> {
    let mut world = World::new(Layout { format, ..Layout::plain(3) }, 1);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    for fault in [Fault::ArrayCut(OWNER), Fault::RegistryCut(OWNER), Fault::Cut(TAKER, OWNER)] {
        world.inject(fault);
    }
    world.run_for(secs(2))?;
    let began = world.now();
    world.attach(TAKER, DISK)?;
    Ok(world.now() - began)
}

/// The clock of an owner that runs 0.3.0 may show the same time for its last request and for a later read.
#[test]
fn a_taker_outwaits_a_tick_of_an_unsealed_owner_only_until_the_upgrade_is_committed() -> Verdict {
    assert!(time_to_take_from_an_unsealed_owner(1)? >= ms(500));
    assert!(time_to_take_from_an_unsealed_owner(2)? < ms(200));
    Ok(())
}
