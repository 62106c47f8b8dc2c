//! Guests go round a part that is slow, and `status` names it.

use std::time::Duration;

use tandem_log::DiskId;
use tandem_protocol::{Cause, Command, Tuning};
use tandem_sim::{Ask, DiskLayout, Fault, Layout, Node, TIMEOUT, Verdict, World, ms, secs, us};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const BLOCKS: u64 = 500;

/// The owner has `BLOCKS` dirty blocks, which no host copies or destages soon.
fn scene(standbys: usize) -> Verdict<World> {
    let mut layout = Layout::plain(3);
    layout.disks = vec![DiskLayout::new(1, 256 << 20)];
    layout.disks[0].spec.volume.journal_bytes = 64 << 20;
    for host in &mut layout.hosts {
        (host.tuning.hold, host.tuning.standbys) = (secs(3600), standbys);
        host.tuning.repair_bytes_per_second = 1000;
    }
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    (0..BLOCKS).try_for_each(|at| world.write(OWNER, DISK, block(at)))?;
    Ok(world)
}

fn block(number: u64) -> std::ops::Range<u64> {
    number * 256..number * 256 + 8
}

/// The longest of a hundred requests, which come 20 ms apart.
fn longest(
    world: &mut World,
    node: Node,
    ask: fn(std::ops::Range<u64>) -> Ask,
) -> Verdict<Duration> {
    let (guest, mut longest) = (world.connect(node, DISK).expect("it is attached"), Duration::ZERO);
    for at in BLOCKS - 100..BLOCKS {
        let id = world.ask(guest, ask(block(at)));
        world.run_for(ms(20))?;
        assert!(world.succeeds(id, TIMEOUT)?);
        longest = longest.max(world.answer(id).expect("it has succeeded").1);
    }
    Ok(longest)
}

fn causes(world: &mut World, node: Node) -> Verdict<Vec<Cause>> {
    let report = world.report(node)?.expect("the host runs");
    Ok(report.disks[0].slow.iter().map(|it| it.cause).collect())
}

/// Moves the disk to the host that has none of its log. Returns that host, and the two that have it.
fn migrate_away(world: &mut World) -> Verdict<(Node, [Node; 2])> {
    let mirror = Node::of(world.entry(DISK).write_set[1].host);
    let to = Node(3 - mirror.0);
    world.require(to, Command::PrepareMigration(DISK))?;
    world.write(to, DISK, block(BLOCKS))?;
    world.run_for(secs(1))?;
    Ok((to, [OWNER, mirror]))
}

#[test]
fn writes_and_reads_go_round_the_owners_slow_flash_until_it_is_quick_again() -> Verdict {
    let (mut world, fault) = (scene(1)?, Fault::FlashIsSlow(OWNER));
    world.inject(fault);
    assert!(longest(&mut world, OWNER, Ask::Write)? < ms(1));
    assert!(longest(&mut world, OWNER, Ask::Write)? < Duration::from_micros(200), "no more hedges");
    assert!(longest(&mut world, OWNER, Ask::Read)? < ms(1));
    assert_eq!(causes(&mut world, OWNER)?, [Cause::OwnFlash]);

    world.lift(fault);
    (0..3).try_for_each(|_| longest(&mut world, OWNER, Ask::Write).map(drop))?;
    let disk = world.report(OWNER)?.expect("the host runs").disks.remove(0);
    assert_eq!((disk.slow, disk.figures.expect("it serves").timings.peers.len()), (vec![], 1));
    Ok(())
}

#[test]
fn writes_that_went_round_the_owners_flash_survive_its_power_cut_and_the_loss_of_any_flash()
-> Verdict {
    for lost in [0, 1, 2].map(Node) {
        let mut world = scene(1)?;
        world.inject(Fault::FlashStalls(OWNER));
        (0..20).try_for_each(|at| world.write(OWNER, DISK, block(at)))?;
        world.inject(Fault::Down(OWNER));
        world.inject(Fault::Wiped(lost));
        world.heal();
        let heir = Node(1 + lost.0 % 2);
        world.require(heir, Command::Attach { disk: DISK, force: true, accept_loss: false })?;
        (0..20).try_for_each(|at| world.read(heir, DISK, block(at)))?;
    }
    Ok(())
}

#[test]
fn no_request_waits_until_the_owners_flash_is_found_to_have_hung() -> Verdict {
    for (ask, most) in [(Ask::Write as fn(_) -> _, ms(1)), (Ask::Read, ms(450))] {
        let mut world = scene(1)?;
        world.inject(Fault::FlashHangs(OWNER));
        let took = longest(&mut world, OWNER, ask)?;
        assert!(took < most, "{took:?}");
    }
    Ok(())
}

#[test]
fn reads_go_round_whichever_holder_is_slow() -> Verdict {
    for slow in 0..2 {
        let mut world = scene(0)?;
        let (owner, holders) = migrate_away(&mut world)?;
        world.inject(Fault::FlashIsSlow(holders[slow]));
        let took = longest(&mut world, owner, Ask::Read)?;
        assert!(took < ms(2), "{took:?}");
        assert!(longest(&mut world, owner, Ask::Read)? < ms(1), "it is no longer asked first");
    }
    Ok(())
}

#[test]
fn writes_do_not_each_wait_for_mirrors_that_answer_pings_but_get_no_records() -> Verdict {
    let (mut world, fault) = (scene(1)?, Fault::LosesLargeMessages(OWNER));
    world.inject(fault);
    world.write(OWNER, DISK, block(0))?;
    world.run_for(secs(3))?;
    let took = longest(&mut world, OWNER, Ask::Write)?;
    assert!(took < ms(25), "{took:?}");
    assert_eq!(causes(&mut world, OWNER)?, [Cause::Link]);
    world.lift(fault);
    assert!(longest(&mut world, OWNER, Ask::Write)? < ms(1));
    Ok(())
}

#[test]
fn an_owner_that_is_cut_off_from_its_log_has_a_holder_drain_it() -> Verdict {
    let mut world = scene(0)?;
    let (owner, holders) = migrate_away(&mut world)?;
    holders.into_iter().for_each(|holder| world.retune(holder, Tuning::default()));
    world.inject(Fault::Isolated(owner));
    world.run_for(secs(2))?;
    world.write(owner, DISK, block(BLOCKS - 2))?;
    let guest = world.connect(owner, DISK).expect("it is attached");
    let read = world.ask(guest, Ask::Read(block(BLOCKS - 1)));
    assert!(world.succeeds(read, secs(20))?);
    (0..=BLOCKS).try_for_each(|at| world.read(owner, DISK, block(at)))
}

#[test]
fn an_owner_says_that_it_is_isolated_only_while_it_reaches_neither_peers_nor_the_array() -> Verdict
{
    let mut world = scene(1)?;
    let (peers, array) = (Fault::Isolated(OWNER), Fault::ArrayCut(OWNER));
    for faults in [&[peers][..], &[peers, array], &[array]] {
        world.heal();
        faults.iter().for_each(|fault| world.inject(*fault));
        world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(block(0)));
        world.run_for(secs(5))?;
        let report = world.report(OWNER)?.expect("the host runs");
        assert_eq!(report.is_isolated, faults.len() == 2, "{faults:?}");
    }
    Ok(())
}

#[test]
fn a_write_through_that_finds_the_array_away_goes_into_the_log_once_a_mirror_is_back() -> Verdict {
    // The write is sent just before the array goes, or finds it gone.
    for is_in_flight in [true, false] {
        let mut world = scene(0)?;
        let guest = world.connect(OWNER, DISK).expect("it is attached");
        world.inject(Fault::Isolated(OWNER));
        world.inject(if is_in_flight { Fault::ArrayStalls(OWNER) } else { Fault::ArrayDown });
        world.run_for(secs(2))?;
        let write = world.ask(guest, Ask::Write(block(0)));
        world.run_for(secs(1))?;
        world.inject(Fault::ArrayDown);
        world.run_for(secs(1))?;
        world.lift(Fault::Isolated(OWNER));
        assert!(world.succeeds(write, secs(10))?);
        world.write(OWNER, DISK, block(0))?;
        world.heal();
        world.require(OWNER, Command::Detach { disk: DISK, force: true })?;
        world.attach(OWNER, DISK)?;
        world.read(OWNER, DISK, block(0))?;
    }
    Ok(())
}

/// Destage has the lock on its range, and keeps that for as long as the array is away.
#[test]
fn so_does_one_beside_dirty_data() -> Verdict {
    let mut world = scene(0)?;
    world.inject(Fault::ArrayDown);
    world.inject(Fault::Isolated(OWNER));
    world.run_for(secs(2))?;
    let write = world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(64..72));
    world.run_for(secs(2))?;
    world.lift(Fault::Isolated(OWNER));
    assert!(world.succeeds(write, secs(10))?);
    Ok(())
}

/// Destage has the lock on some block while it waits for its turn at the array.
#[test]
fn so_does_one_that_was_waiting_for_destage_as_the_array_went() -> Verdict {
    for (ask, sectors) in [(Ask::Write as fn(_) -> _, 8), (Ask::Zero, 100)] {
        let mut world = scene(0)?;
        // The mirror stays in the write set. One that has been dropped counts again only through the array.
        world.inject(Fault::RegistryCut(OWNER));
        world.inject_for(Fault::ArrayDown, secs(2));
        world.inject(Fault::Isolated(OWNER));
        let before = world.totals().array_write_ops;
        while world.totals().array_write_ops < before + 10 {
            assert!(world.now().0 < TIMEOUT.as_nanos() as u64, "nothing is destaged");
            world.run_for(us(100))?;
        }
        world.inject(Fault::ArrayStalls(OWNER));
        let guest = world.connect(OWNER, DISK).expect("it is attached");
        let starts = (0..BLOCKS).map(|at| block(at).start);
        let writes = Vec::from_iter(starts.map(|at| world.ask(guest, ask(at..at + sectors))));
        world.run_for(ms(20))?;
        world.inject(Fault::ArrayDown);
        world.run_for(secs(1))?;
        world.lift(Fault::Isolated(OWNER));
        for write in writes {
            assert!(world.succeeds(write, secs(10))?);
        }
        world.heal();
        world.attach(Node(1), DISK)?;
        (0..BLOCKS).try_for_each(|at| world.read(Node(1), DISK, at * 256..at * 256 + 128))?;
    }
    Ok(())
}

#[test]
fn a_disk_that_a_stall_has_sent_to_a_slow_mirror_soon_goes_back_to_the_quick_one() -> Verdict {
    let slow_writes_of_1000 = |world: &mut World| -> Verdict<usize> {
        let (guest, mut writes) = (world.connect(OWNER, DISK).expect("it is attached"), Vec::new());
        for at in 0..1000 {
            writes.push(world.ask(guest, Ask::Write(at..at + 1)));
            world.run_for(ms(2))?;
        }
        let is_slow = |id: &&_| world.answer(**id).is_some_and(|(_, took)| took >= ms(20));
        Ok(writes.iter().filter(is_slow).count())
    };
    let mut layout = Layout::plain(3);
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.inject(Fault::FlashIsSlow(Node(1)));
    slow_writes_of_1000(&mut world)?;
    for _ in 0..30 {
        assert_eq!(slow_writes_of_1000(&mut world)?, 0);
        world.inject_for(Fault::Paused(Node(2)), ms(100));
        // These are the writes of the stall, and of two heartbeats.
        let slow = slow_writes_of_1000(&mut world)?;
        assert!((1..=250).contains(&slow), "{slow}");
    }
    Ok(())
}
