//! A takeover has nowhere to copy the last writes, and the array fails their destage.

use tandem_log::DiskId;
use tandem_protocol::Command;
use tandem_sim::{Ask, DiskLayout, Fault, Layout, Node, TIMEOUT, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const HEIR: Node = Node(1);

/// A full pool takes part of a write that never committed. Then a member returns that never had the write,
/// so the next attempt leaves it out.
pub fn a_takeovers_destage_fails_half_way(seed: u64) -> Verdict {
    let (mut layout, absent) = (Layout::plain(3), Node(2));
    layout.disks[0].spec.copies = 3;
    layout.disks[0].spec.volume.journal_bytes = DiskLayout::FULL_JOURNAL_BYTES;
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.inject(Fault::VolumeFull(DISK));
    world.inject(Fault::Isolated(absent));
    world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(0..32));
    world.run_for(ms(1))?;
    world.command(HEIR, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(secs(5))?;
    assert!(world.report(HEIR)?.is_some_and(|it| it.counters.array_rejections > 0));

    world.lift(Fault::Isolated(absent));
    // The pool has room just in time for the opening. If it refused that, a second login would flush anyway.
    let end = world.now() + TIMEOUT;
    while world.entry(DISK).owner.is_none_or(|it| it.host != HEIR.id()) {
        assert!(world.now() < end, "the disk does not open");
        world.run_for(ms(1))?;
    }
    world.lift(Fault::VolumeFull(DISK));
    world.read(HEIR, DISK, 0..32)?;
    world.inject(Fault::ArrayPowerLoss);
    world.heal();
    world.attach(OWNER, DISK)?;
    world.read(OWNER, DISK, 0..32)
}

#[test]
fn what_a_failed_destage_left_on_the_volume_is_not_read_and_then_lost() -> Verdict {
    (0..10).try_for_each(a_takeovers_destage_fails_half_way)
}
