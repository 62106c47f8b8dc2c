//! A takeover that has nowhere to copy the last writes, not even in the journal.

use tandem_log::DiskId;
use tandem_protocol::{Action, ArrayOp, Command, DiskState};
use tandem_sim::{DiskLayout, Fault, Layout, Node, Trap, Verdict, World, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const HEIR: Node = Node(1);
const TAKE_OVER: Command = Command::Attach { disk: DISK, force: true, accept_loss: false };

/// As many hosts as copies, so none is left to take one. Only the dead owner knew that its last
/// write had committed.
fn dead_owner(seed: u64, copies: u16, array_ops_per_second: u64) -> Verdict<World> {
    let mut layout = Layout::plain(copies);
    layout.disks = vec![DiskLayout::new(DISK.0, 4 << 20)];
    layout.disks[0].spec.copies = copies.into();
    layout.disks[0].spec.volume.journal_bytes = DiskLayout::FULL_JOURNAL_BYTES;
    layout.speeds.array_ops_per_second = array_ops_per_second;
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    for first in (0..64 * 128).step_by(128) {
        world.write(OWNER, DISK, first..first + 8)?;
    }
    world.write(OWNER, DISK, 4..12)?;
    world.inject(Fault::Down(OWNER));
    Ok(world)
}

#[test]
fn a_caretaker_with_no_room_for_the_tail_still_drains_the_disk() -> Verdict {
    for copies in [2, 3] {
        let mut world = dead_owner(1, copies, 1000)?;
        world.inject(Fault::Destroyed(OWNER));
        world.check_drain()?;
        world.attach(HEIR, DISK)?;
        world.read_back(HEIR, DISK)?;
    }
    Ok(())
}

#[test]
fn a_taker_that_dies_while_it_destages_loses_nothing() -> Verdict {
    for seed in 0..10 {
        let mut world = dead_owner(seed, 2, 1000)?;
        let bait = |action: &Action| {
            matches!(action, Action::Array { request: ArrayOp::Write { .. }, .. })
        };
        world.set_trap(Trap { bait, before: false, fault: Fault::Down, lasts: secs(1) });
        world.command(HEIR, TAKE_OVER);
        assert!(world.run_until(secs(20), |world| Ok(world.suffers(Fault::Down(HEIR))))?);
        world.heal();
        world.attach(HEIR, DISK)?;
        world.read_back(HEIR, DISK)?;
    }
    Ok(())
}

#[test]
fn a_host_that_returns_ends_the_wait_for_a_slow_array() -> Verdict {
    let mut world = dead_owner(1, 2, 2)?;
    world.command(HEIR, TAKE_OVER);
    world.run_for(secs(5))?;
    assert_eq!(world.state(DISK)?, Some(DiskState::Waiting));
    world.heal();
    world.run_for(secs(10))?;
    let figures = world.disk_report(DISK)?.and_then(|report| report.figures);
    assert!(figures.is_some_and(|it| it.dirty_bytes > Some(0) && it.underprotected_bytes == 0));
    world.read(HEIR, DISK, 0..16)
}
