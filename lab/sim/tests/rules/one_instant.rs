//! Checkpoints of two disks, under a guest that writes to each in turn.

use tandem_log::DiskId;
use tandem_protocol::{Caller, Command};
use tandem_sim::{DiskLayout, JOB, Layout, Node, Promise, Verdict, Violation, World, secs};

const DISKS: [DiskId; 2] = [DiskId(1), DiskId(2)];
const OWNER: Node = Node(0);
/// A header, and one sector of data.
const RECORD_SECTORS: u64 = 2;

fn scene(seed: u64) -> Verdict<World> {
    let mut layout = Layout::plain(3);
    layout.disks.push(DiskLayout::new(DISKS[1].0, 1 << 20));
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    layout.hosts[OWNER.0].shards = 1 + seed as usize % 3;
    let mut world = World::new(layout, seed);
    DISKS.into_iter().try_for_each(|disk| world.attach(OWNER, disk))?;
    world.run_for(secs(1)).map(|()| world)
}

fn together(disk: DiskId, caller: u32) -> Command {
    let caller = Caller(caller);
    Command::CheckpointTogether {
        disk,
        keep_for_seconds: 600,
        job: JOB,
        since: None,
        caller,
        disks: 2,
    }
}

/// Each write is one record, so a checkpoint's position counts the writes that its image has.
pub fn a_guest_writes_to_two_disks_in_turn(seed: u64) -> Verdict {
    let mut world = scene(seed)?;
    let position = |world: &World, disk| Some(world.entry(disk).held_checkpoint()?.position.0);
    let before = DISKS.map(|disk| world.entry(disk).committed.0);
    for round in 0.. {
        let asked = DISKS.into_iter().zip([3, 4 + seed % 50]).filter(|(_, when)| *when == round);
        for (disk, _) in asked {
            world.command(OWNER, together(disk, 1));
        }
        DISKS.into_iter().try_for_each(|disk| world.write(OWNER, disk, 0..1))?;
        if let [Some(first), Some(second)] = DISKS.map(|disk| position(&world, disk)) {
            let (first, second) =
                ((first - before[0]) / RECORD_SECTORS, (second - before[1]) / RECORD_SECTORS);
            if first != second && first != second + 1 {
                let detail = format!("the images have {first} and {second} writes");
                return Err(Violation { promise: Promise::Checkpoint, detail });
            }
            break;
        }
        assert!(round < 10_000, "no checkpoints were made");
    }
    world.run_for(secs(1))?;
    DISKS.into_iter().try_for_each(|disk| world.back_up(OWNER, disk))
}

#[test]
fn the_images_of_two_disks_are_of_one_instant() -> Verdict {
    (0..100).try_for_each(a_guest_writes_to_two_disks_in_turn)
}

#[test]
fn a_disk_that_waits_in_vain_gets_no_checkpoint_and_its_guest_goes_on() -> Verdict {
    let mut world = scene(1)?;
    let first = world.command(OWNER, together(DISKS[0], 1)).expect("the host runs");
    world.run_for(secs(1))?;
    world.write(OWNER, DISKS[0], 0..1)?;
    assert!(world.result(first).is_none());
    // Neither a repeat nor another caller's request stands in for the missing disk.
    assert!(world.order(OWNER, together(DISKS[0], 1))?.is_err());
    assert!(world.order(OWNER, together(DISKS[1], 2))?.is_err());
    assert!(world.result(first).is_some_and(Result::is_err));
    assert!(DISKS.iter().all(|disk| world.entry(*disk).checkpoint.is_none()));
    Ok(())
}
