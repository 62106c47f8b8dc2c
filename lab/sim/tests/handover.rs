//! A migration waits for no copy of the index: not in its preparation, and not at the handover.

use std::cell::RefCell;

use tandem_log::DiskId;
use tandem_protocol::{Action, Command, DiskFigures, Haste, RegistryOp};
use tandem_sim::{Ask, Fault, Layout, Node, TIMEOUT, Trap, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const SOURCE: Node = Node(0);
const DESTINATION: Node = Node(1);
/// One sector in eight is dirty below this, and the rest of the disk is cached clean.
const DIRTY_END: u64 = 1792;
const DISK_END: u64 = 2048;

fn figures(world: &mut World) -> Verdict<DiskFigures> {
    Ok(world.disk_report(DISK)?.and_then(|report| report.figures).expect("the disk is served"))
}

fn is_loading(world: &mut World) -> Verdict<bool> {
    Ok(figures(world)?.dirty_bytes.is_none())
}

/// The index has several pages, each of which takes a second. The disk has just been handed over.
fn handed_over_early() -> Verdict<World> {
    let mut layout = Layout::plain(3);
    for host in &mut layout.hosts {
        (host.tuning.hold, host.geometry.segments) = (secs(3600), 64);
    }
    layout.hosts[1].tuning.index_load_pause = secs(64);
    let mut world = World::new(layout, 1);
    world.attach(SOURCE, DISK)?;
    world.run_for(secs(1))?;
    (0..DIRTY_END).step_by(8).try_for_each(|at| world.write(SOURCE, DISK, at..at + 1))?;
    world.read(SOURCE, DISK, DIRTY_END..DISK_END)?;

    let began = world.now();
    world.require(DESTINATION, Command::PrepareMigration(DISK))?;
    world.write(SOURCE, DISK, 0..4)?;
    world.require(DESTINATION, Command::FinishMigration(DISK))?;
    world.write(DESTINATION, DISK, 1000..1012)?;
    assert!(world.now() - began < ms(500) && is_loading(&mut world)?);
    Ok(world)
}

#[test]
fn what_was_not_sent_is_looked_up_at_the_source_and_cached_data_still_hits() -> Verdict {
    let mut world = handed_over_early()?;
    world.read(DESTINATION, DISK, DISK_END - 8..DISK_END)?;
    assert!(is_loading(&mut world)?);
    assert!(world.run_until(TIMEOUT, |world| Ok(!is_loading(world)?))?);
    world.read(DESTINATION, DISK, DIRTY_END..DISK_END)?;
    assert_eq!(figures(&mut world)?.read_misses, 0);
    world.read_back(DESTINATION, DISK)
}

#[test]
fn if_the_source_goes_or_restarts_the_rest_loads_from_the_summaries() -> Verdict {
    for returns in [false, true] {
        let mut world = handed_over_early()?;
        world.read(DESTINATION, DISK, 1500..1520)?;
        world.write(DESTINATION, DISK, 1504..1508)?;
        match returns {
            true => world.inject_for(Fault::Down(SOURCE), ms(1)),
            false => world.inject(Fault::Destroyed(SOURCE)),
        }
        assert!(world.run_until(secs(600), |world| Ok(!is_loading(world)?))?);
        world.read_back(DESTINATION, DISK)?;
    }
    Ok(())
}

#[test]
fn a_disk_can_move_on_before_its_index_has_arrived() -> Verdict {
    for next in [SOURCE, Node(2)] {
        let mut world = handed_over_early()?;
        world.require(next, Command::PrepareMigration(DISK))?;
        world.require(next, Command::FinishMigration(DISK))?;
        world.read_back(next, DISK)?;
    }
    Ok(())
}

#[test]
fn reads_at_a_destination_back_off_while_nobody_serves_the_disk() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    world.attach(SOURCE, DISK)?;
    world.write(SOURCE, DISK, 0..8)?;
    world.require(DESTINATION, Command::PrepareMigration(DISK))?;
    world.inject(Fault::ArrayDown);
    world.inject(Fault::Down(SOURCE));
    world.run_for(secs(30))?;
    let steps_in_a_minute = |world: &mut World| {
        let before = world.totals().steps;
        world.run_for(secs(60)).map(|()| world.totals().steps - before)
    };
    let idle = steps_in_a_minute(&mut world)?;
    let guest = world.connect(DESTINATION, DISK).expect("the migration is prepared");
    let reads: Vec<_> = (0..32).map(|_| world.ask(guest, Ask::Read(0..8))).collect();
    let for_each_read = steps_in_a_minute(&mut world)?.saturating_sub(idle) / 32;
    assert!(for_each_read < 600, "{for_each_read} steps");

    world.heal();
    for read in reads {
        assert!(world.succeeds(read, secs(10))?);
    }
    Ok(())
}

#[test]
fn the_swaps_that_a_stopped_guest_waits_for_are_not_paced() -> Verdict {
    thread_local!(static SWAPS: RefCell<Vec<Haste>> = RefCell::default());
    let bait = |action: &Action| {
        if let Action::Registry { request: RegistryOp::CompareAndSwap { haste, .. }, .. } = action {
            SWAPS.with_borrow_mut(|swaps| swaps.push(*haste));
        }
        false
    };
    let mut world = World::new(Layout::plain(3), 1);
    world.set_trap(Trap { bait, before: true, fault: Fault::Isolated, lasts: secs(1) });
    world.attach(SOURCE, DISK)?;
    world.run_for(secs(1))?;
    let without_a_guest = SWAPS.take();
    assert!(without_a_guest.contains(&Haste::Prompt));
    assert!(!without_a_guest.contains(&Haste::HoldsGuest));

    world.require(DESTINATION, Command::PrepareMigration(DISK))?;
    world.run_for(secs(1))?;
    SWAPS.take();
    world.write(DESTINATION, DISK, 0..8)?;
    assert_eq!(SWAPS.take().first(), Some(&Haste::HoldsGuest));

    // The guest's next write waits for the restarted host's opening.
    world.inject_for(Fault::Down(DESTINATION), ms(1));
    world.write(DESTINATION, DISK, 0..8)?;
    assert!(SWAPS.take().contains(&Haste::HoldsGuest));
    Ok(())
}
