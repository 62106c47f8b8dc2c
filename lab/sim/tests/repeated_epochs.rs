//! A recovery that leaves no trace is repeated by the next, and two hosts then claim the same epoch.

use std::time::Duration;

use tandem_log::{DiskId, Epoch};
use tandem_protocol::{Command, DiskState};
use tandem_sim::{Ask, Fault, Layout, Node, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const FIRST: Node = Node(0);
const SECOND: Node = Node(1);
const THIRD: Node = Node(2);
const ATTACH: Command = Command::Attach { disk: DISK, force: true, accept_loss: false };
/// What keeps the first claimant from everybody. It runs on, although the operator names it as gone.
const APART: [Fault; 4] = [
    Fault::Paused(FIRST),
    Fault::Isolated(FIRST),
    Fault::RegistryCut(FIRST),
    Fault::WatchStalls(FIRST),
];

/// Plays up to the second recovery. The disk is detached, or the first recovery's fence would name its era.
/// Returns `None` unless the next claim will have the epoch of the first, which is so in one world of 128.
fn repeat_recovery(seed: u64) -> Verdict<Option<(World, Epoch)>> {
    let mut world = World::new(Layout::plain(3), seed);
    world.attach(SECOND, DISK)?;
    world.write(SECOND, DISK, 0..16)?;
    world.require(SECOND, Command::Detach { disk: DISK, force: true })?;
    world.run_for(ms(100))?;
    world.snapshot_registry();
    [SECOND, THIRD].into_iter().for_each(|node| world.snapshot(node));
    world.inject(Fault::RegistryRestored);
    assert_eq!(world.recover(false)?, []);

    world.inject(Fault::ArrayCut(FIRST));
    world.command(FIRST, ATTACH);
    world.run_for(ms(500))?;
    let (era, epoch) = (world.entry(DISK).era, world.entry(DISK).epoch);
    assert_eq!(world.entry(DISK).taker, Some(FIRST.id()));

    APART.into_iter().for_each(|fault| world.inject(fault));
    let forgetful = [SECOND, THIRD].map(Fault::RolledBack);
    forgetful.into_iter().for_each(|fault| world.inject(fault));
    world.inject(Fault::RegistryRestored);
    forgetful.into_iter().for_each(|fault| world.lift(fault));
    world.run_for(ms(500))?;
    let mut options = world.recovery_options();
    options.gone.push(FIRST.id());
    world.run_recoveries(&[(&options, usize::MAX)])?;
    assert!(!world.needs_recovery() && world.entry(DISK).era == era);
    world.expect_repeated_epochs(DISK);
    Ok((world.entry(DISK).epoch.0 + 2 == epoch.0).then_some((world, epoch)))
}

/// The first claimant reaches the array `first` after it wakes, and the second claimant `second` after its
/// claim. Whichever has had more logins fail has the higher token. Returns whether the disk stopped.
fn race(seed: u64, [first, second]: [Duration; 2], hears_registry: bool) -> Verdict<bool> {
    let (mut world, epoch) = repeat_recovery(seed)?.expect("a seed always plays alike");
    let stale = world.connect(FIRST, DISK).expect("it offers the disk");
    let asked = [Ask::Read(0..8), Ask::Write(8..16)].map(|ask| world.ask(stale, ask));
    world.lift(Fault::Paused(FIRST));
    world.inject_for(Fault::ArrayCut(FIRST), first);
    world.run_for(ms(500))?;
    world.inject_for(Fault::ArrayCut(SECOND), second);
    world.command(SECOND, ATTACH);
    world.run_for(ms(20))?;
    assert_eq!(world.entry(DISK).epoch, epoch);
    world.ask(world.connect(SECOND, DISK).expect("it offers the disk"), Ask::Write(0..8));
    if hears_registry {
        [Fault::RegistryCut, Fault::Isolated].into_iter().for_each(|it| world.lift(it(FIRST)));
    }
    world.run_for(secs(20))?;
    assert!(asked.iter().all(|id| world.answer(*id).is_none_or(|(result, _)| result.is_err())));
    let has_stopped = world.state(DISK)? == Some(DiskState::Stopped);

    // Its fence may have stopped the disk, and either claimant may have halted the registry.
    world.inject(Fault::Destroyed(FIRST));
    world.heal();
    world.inject(Fault::RegistryEmptied);
    assert_eq!(world.recover(false)?, []);
    world.attach(SECOND, DISK)?;
    world.read_back(SECOND, DISK).map(|()| has_stopped)
}

fn seed_that_repeats() -> Verdict<u64> {
    let mut seed = 0;
    while repeat_recovery(seed)?.is_none() {
        seed += 1;
        assert!(seed < 4000, "no recovery was repeated");
    }
    Ok(seed)
}

/// A bug that docs/known-issues.md lists. This fails once it is fixed.
#[test]
fn still_open_a_host_that_was_named_as_gone_can_fence_the_rightful_owner() -> Verdict {
    assert!(race(seed_that_repeats()?, [ms(500), ms(0)], false)?, "the bug is fixed");
    Ok(())
}

#[test]
fn the_first_claimant_serves_nobody_and_costs_no_write_whenever_it_reaches_the_array() -> Verdict {
    let seed = seed_that_repeats()?;
    for first in [0, 400, 500, 505, 510, 520, 600, 5000].map(ms) {
        for second in [0, 100, 3000].map(ms) {
            race(seed, [first, second], false)?;
            race(seed, [first, second], true)?;
        }
    }
    Ok(())
}
