//! Waits and limits that docs/known-issues.md lists. Each test asserts that its bug is
//! **there**, so it fails once that is fixed. Then turn it round, move it, and delete its row.

use std::ops::Range;
use std::time::Duration;

use tandem_log::{DiskId, Geometry};
use tandem_protocol::{Command, DiskState};
use tandem_sim::{Ask, DiskLayout, Fault, Layout, Node, TIMEOUT, Tear, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);

/// The disk is attached, and its hosts destage only when they must.
fn scene(mut layout: Layout) -> Verdict<World> {
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    Ok(world)
}

fn time(world: &mut World, ask: Ask) -> Verdict<Duration> {
    let id = world.ask(world.connect(OWNER, DISK).expect("it is attached"), ask);
    assert!(world.succeeds(id, TIMEOUT)?);
    Ok(world.answer(id).expect("it has succeeded").1)
}

/// No two of these share an operation of the array.
fn block(number: u64) -> Range<u64> {
    number * 256..number * 256 + 8
}

/// The small journal is a 64th of the usual one, so a drain of eight minutes stands for one of hours.
#[test]
fn still_open_without_a_mirror_overwrites_wait_for_a_full_journal_during_a_long_drain() -> Verdict {
    const BLOCKS: u64 = 48_000;
    let typical_wait = |journal_bytes| -> Verdict<Duration> {
        let mut layout = Layout::plain(2);
        layout.disks = vec![DiskLayout::new(DISK.0, BLOCKS << 17)];
        layout.disks[0].spec.volume.journal_bytes = journal_bytes;
        layout.speeds.array_ops_per_second = 100;
        layout.hosts.iter_mut().for_each(|it| it.geometry = Geometry::new(4096, 128 << 10, 8192));
        let mut world = scene(layout)?;
        (0..BLOCKS).try_for_each(|at| world.write(OWNER, DISK, block(at)))?;
        world.inject(Fault::Destroyed(Node(1)));
        world.run_for(secs(5))?;
        // The journal fills somewhere between the 300th write and the 400th.
        let waits = (1..=450).map(|at| time(&mut world, Ask::Write(block(BLOCKS - at))));
        let median = |some: &mut [Duration]| *some.select_nth_unstable(some.len() / 2).1;
        Ok(waits
            .collect::<Verdict<Vec<_>>>()?
            .chunks_mut(30)
            .map(median)
            .max()
            .expect("there are 15"))
    };
    let (with_room, when_full) = (typical_wait(64 << 20)?, typical_wait(1 << 20)?);
    // At their longest they are about 0.85 s, spent in the array's queue, and 5 s.
    assert!(when_full > with_room + ms(150), "the bug is fixed: {when_full:?}, {with_room:?}");
    Ok(())
}

/// The write was never acknowledged, but flash on which it was, and then rotted, would look the same.
#[test]
fn still_open_a_write_that_a_power_cut_leaves_unreadable_on_both_hosts_stops_its_disk() -> Verdict {
    let mut world = scene(Layout::plain(2))?;
    let hosts = [OWNER, Node(1)];
    world.tear_sectors_into(&[Tear::Unreadable]);
    world.allow_loss();
    hosts.into_iter().for_each(|node| world.inject_for(Fault::FlashIsSlow(node), ms(10)));
    world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(0..8));
    world.run_for(ms(5))?;
    hosts.into_iter().for_each(|node| world.inject_for(Fault::Down(node), ms(1)));
    world.run_for(secs(5))?;
    assert_eq!(world.state(DISK)?, Some(DiskState::Lost), "the bug is fixed");
    Ok(())
}

/// The takeovers around each loss skip positions too, so fewer than 2,040 losses are enough.
#[test]
fn still_open_a_disk_stops_for_good_after_many_accepted_losses() -> Verdict {
    let mut world = scene(Layout::plain(2))?;
    world.allow_loss();
    for losses in 0..2100 {
        world.write(OWNER, DISK, block(0))?;
        [OWNER, Node(1)].into_iter().for_each(|it| world.inject_for(Fault::Wiped(it), ms(1)));
        assert!(world.run_until(TIMEOUT, |it| Ok(it.state(DISK)? == Some(DiskState::Lost)))?);
        if let Err(violation) = world.accept_loss(DISK) {
            assert!(losses > 1600 && violation.detail.contains("does not finish"), "{violation:?}");
            let attach = Command::Attach { disk: DISK, force: true, accept_loss: true };
            assert!(world.require(Node(1), attach).is_err(), "another host can open it");
            return Ok(());
        }
        world.run_for(secs(1))?;
    }
    panic!("the bug is fixed");
}
