//! Destage logs unwritable blocks again, and without a mirror each copy takes room in the array journal.

use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::Command;
use tandem_sim::{DiskLayout, Fault, Layout, Node, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const HEIR: Node = Node(1);
/// One copy of each takes over half of the room that guests have in the journal.
const BAD_BLOCKS: u64 = 24;

pub fn a_lone_owner_drains_over_many_bad_sectors(seed: u64) -> Verdict {
    drain_alone(BAD_BLOCKS, seed)
}

/// One copy of each takes a sixth of the journal, which counts as filling from an eighth.
pub fn a_lone_owners_bad_blocks_keep_its_journal_filling(seed: u64) -> Verdict {
    drain_alone(34, seed)
}

/// The guest's writes hold their locks as passes come by, so that few passes are complete.
fn drain_alone(bad_blocks: u64, seed: u64) -> Verdict {
    let mut layout = Layout::plain(3);
    layout.disks = vec![DiskLayout::new(DISK.0, (1 << 15) * SECTOR_BYTES)];
    layout.disks[0].prefilled = true;
    layout.speeds.array = ms(100);
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.inject(Fault::ReportsToAnyCommand(DISK));
    let blocks = || (0..bad_blocks).map(|number| number * 128..number * 128 + 8);
    for block in blocks() {
        world.spoil_sector(DISK, block.start, Fault::UnwritableSectors(DISK));
        world.write(OWNER, DISK, block)?;
    }
    world.command(OWNER, Command::Drain(DISK));
    world.inject(Fault::Isolated(OWNER));
    blocks().try_for_each(|block| world.write(OWNER, DISK, block))?;
    world.inject(Fault::Destroyed(OWNER));
    world.attach(HEIR, DISK)?;
    world.read_back(HEIR, DISK)
}

#[test]
fn copies_of_unwritable_blocks_do_not_fill_the_journal_for_good() -> Verdict {
    (0..12).try_for_each(a_lone_owner_drains_over_many_bad_sectors)
}
