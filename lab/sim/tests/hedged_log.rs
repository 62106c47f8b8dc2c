//! Loading the index of a log that hedges have cut into many runs.

use std::cell::Cell;
use std::rc::Rc;

use tandem_log::DiskId;
use tandem_protocol::{Action, Command};
use tandem_sim::{Ask, Fault, Layout, Node, TIMEOUT, Trap, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const HEDGES: u64 = 200;
/// Each is one sector, so the log fits in one span, and is still too long for the shard to replay.
const WRITES_BETWEEN_HEDGES: u64 = 11;
const LOAD: std::time::Duration = secs(20);

/// The mirror and the standby have had the log in turns, and the `strangers` have none of it.
struct Scene {
    world: World,
    keepers: [Node; 2],
    strangers: Vec<Node>,
    /// How many outlines have been asked of peers.
    asked: Rc<Cell<u64>>,
}

fn scene(hedges: u64) -> Verdict<Scene> {
    let mut layout = Layout::plain(5);
    for host in &mut layout.hosts {
        (host.tuning.hold, host.tuning.index_load_pause) = (secs(3600), LOAD);
        host.geometry.segments = 512;
    }
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    let keepers = [1, 2].map(|place| Node::of(world.entry(DISK).write_set[place].host));
    for turn in 0..hedges + 1 {
        let pause = Fault::Paused(keepers[turn as usize % 2]);
        world.inject(pause);
        for write in turn * WRITES_BETWEEN_HEDGES..(turn + 1) * WRITES_BETWEEN_HEDGES {
            let sector = write * 7 % 1500;
            world.write(OWNER, DISK, sector..sector + 1)?;
        }
        world.lift(pause);
        world.run_for(ms(5))?;
    }
    let made = world.report(OWNER)?.expect("it runs").counters.hedges;
    assert!(made >= hedges, "only {made} writes were hedged");

    let asked = Rc::new(Cell::new(0));
    let count = asked.clone();
    world.tamper_with_messages(move |message| {
        count.update(|it| it + u64::from(format!("{message:?}").contains("Outline(Seq")));
        message
    });
    let strangers = (1..5).map(Node).filter(|it| !keepers.contains(it)).collect();
    Ok(Scene { world, keepers, strangers, asked })
}

fn load_at_once(world: &mut World) {
    let mut tuning = Layout::plain(1).hosts[0].tuning;
    tuning.hold = secs(3600);
    (0..5).for_each(|node| world.retune(Node(node), tuning));
}

#[test]
fn a_failover_asks_each_holder_once_however_many_runs_it_has() -> Verdict {
    let Scene { mut world, strangers, asked, .. } = scene(HEDGES)?;
    load_at_once(&mut world);
    world.inject(Fault::Destroyed(OWNER));
    world.attach(strangers[0], DISK)?;
    world.read_back(strangers[0], DISK)?;
    assert!((2..=4).contains(&asked.get()), "{} requests", asked.get());
    Ok(())
}

#[test]
fn a_restart_with_empty_flash_asks_each_holder_once() -> Verdict {
    let Scene { mut world, asked, .. } = scene(HEDGES)?;
    load_at_once(&mut world);
    world.inject_for(Fault::Wiped(OWNER), ms(1));
    world.run_for(secs(1))?;
    world.attach(OWNER, DISK)?;
    world.read_back(OWNER, DISK)?;
    assert!((2..=4).contains(&asked.get()), "{} requests", asked.get());
    Ok(())
}

#[test]
fn a_destination_whose_source_had_no_index_yet_asks_each_holder_once() -> Verdict {
    let Scene { mut world, strangers, asked, .. } = scene(HEDGES)?;
    // Repair must have nowhere to join the runs.
    (1..5).for_each(|node| world.set_evacuating(Node(node), true));
    world.inject(Fault::Destroyed(OWNER));
    world.attach(strangers[0], DISK)?;
    world.run_for(LOAD / 2)?;
    world.set_evacuating(strangers[1], false);
    load_at_once(&mut world);
    world.require(strangers[1], Command::PrepareMigration(DISK))?;
    world.require(strangers[1], Command::FinishMigration(DISK))?;
    world.read_back(strangers[1], DISK)?;
    assert!((1..=6).contains(&asked.get()), "{} requests", asked.get());
    Ok(())
}

#[test]
fn reads_wait_for_the_runs_of_a_silent_holder_although_later_ones_have_come() -> Verdict {
    for silent in 0..2 {
        let Scene { mut world, keepers, strangers, .. } = scene(20)?;
        let (heir, fault) = (strangers[0], Fault::Down(keepers[silent]));
        world.inject(Fault::Destroyed(OWNER));
        world.give_timed_lease(DISK);
        world.run_for(ms(100))?;
        world.command(heir, Command::Attach { disk: DISK, force: true, accept_loss: false });
        // Both are sealed, and the heir is waiting out the old owner's leases.
        world.run_for(ms(400))?;
        world.inject(fault);
        world.attach(heir, DISK)?;
        let read = world.ask(world.connect(heir, DISK).expect("it is served"), Ask::Read(0..512));
        assert!(!world.succeeds(read, 4 * LOAD)?);
        world.lift(fault);
        assert!(world.succeeds(read, TIMEOUT)?);
        world.read_back(heir, DISK)?;
    }
    Ok(())
}

/// Records fill whole sectors, so any other job that the heir hands out is a replay.
#[test]
fn another_thread_replays_the_log_and_the_host_may_stop_meanwhile() -> Verdict {
    for fault in [Fault::Paused, Fault::Down] {
        let Scene { mut world, strangers, .. } = scene(HEDGES)?;
        let heir = strangers[0];
        world.inject(Fault::Destroyed(OWNER));
        world.set_evacuating(heir, true);
        world.attach(heir, DISK)?;
        world.write(heir, DISK, 100..300)?;
        world.set_trap(Trap {
            bait: |action| matches!(action, Action::Compute { work, .. } if work.bytes % 512 != 0),
            before: false,
            fault,
            lasts: secs(1),
        });
        assert!(world.run_until(2 * LOAD, |world| Ok(world.suffers(fault(heir))))?);
        load_at_once(&mut world);
        world.run_for(secs(2))?;
        world.attach(heir, DISK)?;
        world.read_back(heir, DISK)?;
    }
    Ok(())
}
