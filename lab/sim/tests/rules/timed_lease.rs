//! Only an owner on release 0.4.0 can have a timed read lease, so these stories put one in the entry.

use tandem_log::DiskId;
use tandem_sim::{Fault, Layout, Node, Verdict, World, ms};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const TAKER: Node = Node(2);

#[test]
fn a_taker_waits_out_a_timed_lease_and_has_none_itself() -> Verdict {
    for is_timed in [false, true] {
        let mut world = World::new(Layout::plain(3), 1);
        world.attach(OWNER, DISK)?;
        world.write(OWNER, DISK, 0..8)?;
        world.inject(Fault::RegistryCut(OWNER));
        world.inject(Fault::Isolated(OWNER));
        if is_timed {
            world.give_timed_lease(DISK);
        }
        let start = world.now();
        world.attach(TAKER, DISK)?;
        assert_eq!(world.now() - start >= ms(500), is_timed);
        assert!(!world.entry(DISK).has_timed_lease);
    }
    Ok(())
}
