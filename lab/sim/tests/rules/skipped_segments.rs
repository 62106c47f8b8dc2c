//! A scene in which a start goes by its drive's skip map.

use tandem_log::DiskId;
use tandem_protocol::Command;
use tandem_sim::{Fault, Layout, Node, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const MIRROR: Node = Node(1);

fn skipping_hosts(seed: u64) -> Verdict<World> {
    let mut layout = Layout::plain(2);
    for host in &mut layout.hosts {
        (host.tuning.hold, host.shards) = (secs(3600), 1 + seed as usize % 2);
        (host.geometry.segments, host.geometry.has_skip_map) = (32, true);
        host.tuning.skip_map = true;
    }
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    Ok(world)
}

/// The owner's flash is full of clean data, so the last write goes to a segment that was skipped.
pub fn the_last_copy_is_in_a_segment_that_was_cache(seed: u64) -> Verdict {
    let mut world = skipping_hosts(seed)?;
    for _ in 0..100 + seed % 16 {
        world.require(OWNER, Command::Drain(DISK))?;
        world.write(OWNER, DISK, 0..64)?;
    }
    world.inject_for(Fault::Wiped(MIRROR), ms(1));
    world.inject_for(Fault::Down(OWNER), ms(1));
    world.run_for(secs(5))?;
    world.read_back(OWNER, DISK)
}

/// The running daemon writes its map again, but only a start that reads a segment can mark it.
#[test]
fn segments_that_were_erased_while_they_were_skipped_get_their_marks_back() -> Verdict {
    let mut world = skipping_hosts(0)?;
    world.inject_for(Fault::FlashErased(MIRROR), ms(1));
    for _ in 0..16 {
        world.require(OWNER, Command::Drain(DISK))?;
        world.write(OWNER, DISK, 0..64)?;
    }
    world.inject_for(Fault::Down(MIRROR), ms(1));
    world.run_for(secs(10))?;
    assert!(world.is_flash_marked(MIRROR) && !world.has_erased_segment(MIRROR));
    Ok(())
}
