//! Stories in which an owner dies before it hears that a write-through has failed, and the target's
//! cache goes on showing that write.

use tandem_log::DiskId;
use tandem_protocol::{Change, Command, Policy};
use tandem_sim::{Ask, DiskLayout, Fault, Layout, Node, TIMEOUT, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const HEIR: Node = Node(1);

fn on_lun(seed: u64) -> Verdict<World> {
    let mut layout = Layout::plain(3);
    layout.disks[0] = DiskLayout::new(1, 16 << 20);
    layout.disks[0].spec.policy = Policy::WriteThrough;
    layout.disks[0].put_on_a_lun();
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..4096)?;
    Ok(world)
}

/// The array's answers take a second, and the owner dies while the last one is on its way.
fn failed_unheard(seed: u64, ask: Ask, bad_sector: u64) -> Verdict<World> {
    let mut world = on_lun(seed)?;
    world.cache_failed_writes(DISK);
    world.spoil_sector(DISK, bad_sector, Fault::UnwritableSectors(DISK));
    world.inject(Fault::VolumeIsSlow(DISK, 1000));
    world.ask(world.connect(OWNER, DISK).expect("it is attached"), ask);
    world.run_for(ms(1500))?;
    world.inject(Fault::Destroyed(OWNER));
    world.lift(Fault::VolumeIsSlow(DISK, 1000));
    Ok(world)
}

/// The block reads the same before and after the array and the host have lost their caches.
fn stays_the_same(world: &mut World, node: Node, first: u64) -> Verdict {
    world.read(node, DISK, first..first + 8)?;
    world.inject_for(Fault::ArrayPowerLoss, ms(10));
    world.inject_for(Fault::Down(node), ms(10));
    world.run_for(secs(5))?;
    world.read(node, DISK, first..first + 8)
}

pub fn an_owner_dies_before_its_write_through_fails(seed: u64) -> Verdict {
    let mut world = failed_unheard(seed, Ask::Write(0..8), 0)?;
    world.attach(HEIR, DISK)?;
    stays_the_same(&mut world, HEIR, 0)
}

#[test]
fn the_end_of_a_long_trim_that_failed_stays_the_same_through_a_second_takeover() -> Verdict {
    let mut world = failed_unheard(1, Ask::Zero(0..4096), 4088)?;
    world.attach(HEIR, DISK)?;
    // This writes the list anew, long before the heir has got to the end of the trim.
    world.write(HEIR, DISK, 8192..8200)?;
    world.inject(Fault::Down(HEIR));
    world.attach(Node(2), DISK)?;
    stays_the_same(&mut world, Node(2), 4088)
}

#[test]
fn a_fetch_ahead_caches_nothing_of_an_unfinished_write() -> Verdict {
    let mut world = failed_unheard(1, Ask::Write(2048..4096), 4088)?;
    world.attach(HEIR, DISK)?;
    world.read(HEIR, DISK, 4032..4040)?;
    stays_the_same(&mut world, HEIR, 4088)
}

#[test]
fn a_range_that_can_be_neither_rewritten_nor_logged_holds_up_only_its_own_reads() -> Verdict {
    let mut world = failed_unheard(1, Ask::Write(0..8), 0)?;
    world.inject(Fault::UnwritableJournal(DISK));
    world.attach(HEIR, DISK)?;
    let read = world.ask(world.connect(HEIR, DISK).expect("it is attached"), Ask::Read(0..8));
    world.read(HEIR, DISK, 1024..1032)?;
    world.write(HEIR, DISK, 1024..1032)?;
    assert!(!world.succeeds(read, secs(5))?);
    world.heal();
    assert!(world.succeeds(read, TIMEOUT)?);
    Ok(())
}

/// The rewriting logs a piece after the detach's first drain has begun, and stops once the epoch is closing.
#[test]
fn a_detach_drains_although_some_unfinished_writes_are_never_rewritten() -> Verdict {
    for piece in 0..16 {
        let mut world = failed_unheard(1, Ask::Write(0..2048), piece * 64)?;
        world.require(HEIR, Command::Attach { disk: DISK, force: true, accept_loss: false })?;
        let detach = Command::Detach { disk: DISK, force: true };
        world.command(HEIR, detach.clone());
        world.run_for(secs(5))?;
        world.heal();
        world.require(HEIR, detach)?;
        world.attach(Node(2), DISK)?;
        stays_the_same(&mut world, Node(2), piece * 64)?;
    }
    Ok(())
}

#[test]
fn a_write_through_to_a_lun_takes_three_round_trips_and_more_than_fit_in_the_list_all_end()
-> Verdict {
    let mut world = on_lun(1)?;
    let before = world.totals().array_write_ops;
    world.write(OWNER, DISK, 0..8)?;
    assert_eq!(world.totals().array_write_ops - before, 3);
    let guest = world.connect(OWNER, DISK).expect("it is attached");
    let writes =
        Vec::from_iter((0..200).map(|at| world.ask(guest, Ask::Write(at * 8..at * 8 + 8))));
    for write in writes {
        assert!(world.succeeds(write, TIMEOUT)?);
    }
    Ok(())
}

/// The owner dies after it has listed a trim, and before it has sent it.
fn inherit_a_trim(sectors: std::ops::Range<u64>) -> Verdict<World> {
    let mut world = on_lun(1)?;
    world.inject(Fault::VolumeIsSlow(DISK, 1000));
    world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Zero(sectors));
    world.run_for(ms(500))?;
    world.inject(Fault::Destroyed(OWNER));
    world.lift(Fault::VolumeIsSlow(DISK, 1000));
    world.attach(HEIR, DISK).map(|()| world)
}

fn rewrite_left(world: &mut World) -> Verdict<Option<String>> {
    Ok(world.disk_report(DISK)?.and_then(|it| it.detail).filter(|it| it.contains("unfinished")))
}

#[test]
fn an_unfinished_trim_is_reported_and_rewritten_in_large_steps() -> Verdict {
    let (mut world, mut steps) = (inherit_a_trim(0..8192)?, std::collections::BTreeSet::new());
    while let Some(left) = rewrite_left(&mut world)? {
        steps.insert(left);
        world.run_for(ms(1))?;
    }
    assert!((1..=4).contains(&steps.len()), "{steps:?}");
    world.read_back(HEIR, DISK)
}

#[test]
fn a_change_of_policy_leaves_an_unfinished_trim_to_the_next_epoch() -> Verdict {
    let mut world = inherit_a_trim(0..8192)?;
    let change = Change::Protection { copies: None, policy: Some(Policy::WriteBack) };
    world.require(HEIR, Command::Change(DISK, change.into(), None))?;
    assert!(rewrite_left(&mut world)?.is_some());
    world.read_back(HEIR, DISK)
}
