//! Bugs that are still open, and that the README lists. Each test asserts that its bug is **there**,
//! so it fails once that is fixed. Then turn it round, move it, and delete its row.

use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::{Command, DiskState};
use tandem_sim::{Ask, Fault, Layout, Node, TIMEOUT, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const HEIR: Node = Node(1);
const ROLLED_BACK: Fault = Fault::VolumeRolledBack(DISK);

/// A takeover counts the members that are lost, although the owner answers with all of its records.
#[test]
fn still_open_a_disk_says_lost_although_its_owner_has_every_write() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..8)?;
    world.allow_loss();
    world.inject(Fault::RegistryCut(OWNER));
    world.inject(Fault::ArrayStalls(OWNER));
    [HEIR, Node(2)].into_iter().for_each(|node| world.inject_for(Fault::Wiped(node), ms(1)));
    world.run_for(secs(1))?;
    world.command(HEIR, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(ms(100))?;
    world.heal();
    world.run_for(secs(10))?;
    assert_eq!(world.state(DISK)?, Some(DiskState::Lost), "the bug is fixed");
    world.require(HEIR, Command::Attach { disk: DISK, force: true, accept_loss: true })?;
    world.read_back(HEIR, DISK)
}
