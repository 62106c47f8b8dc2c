//! A disk that ends the daemon of every host that claims it.

use std::time::Duration;

use tandem_log::DiskId;
use tandem_protocol::{DiskState, Policy};
use tandem_sim::{Fault, Layout, Node, Promise, Verdict, Violation, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const HOSTS: u16 = 8;

fn require(is_kept: bool, detail: &str) -> Verdict {
    is_kept.then_some(()).ok_or(Violation { promise: Promise::Drain, detail: detail.into() })
}

fn written_disk(policy: Policy, seed: u64) -> Verdict<World> {
    let mut layout = Layout::plain(HOSTS);
    layout.disks[0].spec.policy = policy;
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..8)?;
    Ok(world)
}

/// The owner dies, and so does each host that claims the disk, until `most` have or `span` is over. Returns the dead.
fn kill_takers(world: &mut World, most: usize, span: Duration) -> Verdict<Vec<Node>> {
    let (mut dead, end) = (Vec::new(), world.now() + span);
    while dead.len() < most && world.now() < end {
        if let Some(taker) = world.entry(DISK).taker.map(Node::of).filter(|it| !dead.contains(it)) {
            world.inject(Fault::Down(taker));
            dead.push(taker);
        }
        world.run_for(ms(1))?;
    }
    Ok(dead)
}

/// Whether some host says that the disk waits, with these words.
fn is_reported(world: &mut World, words: &str) -> Verdict<bool> {
    let reports = (0..usize::from(HOSTS)).map(|it| world.report(Node(it)));
    let mut disks =
        reports.collect::<Verdict<Vec<_>>>()?.into_iter().flatten().flat_map(|it| it.disks);
    Ok(disks
        .any(|it| it.state == DiskState::Waiting && it.detail.is_some_and(|it| it.contains(words))))
}

pub fn a_disk_ends_the_daemon_of_each_taker(seed: u64) -> Verdict {
    let mut world = written_disk(Policy::WriteBack, seed)?;
    let dead = kill_takers(&mut world, usize::MAX, secs(240))?;
    require(dead.len() == 3, &format!("one disk has ended {dead:?}"))?;
    assert!(is_reported(&mut world, "died one after another")?);
    dead.iter().for_each(|node| world.lift(Fault::Down(*node)));
    world.read_back(OWNER, DISK)?;
    assert!(world.entry(DISK).dead_takers.is_empty());
    world.check_drain()
}

pub fn a_host_restarts_after_crashes_on_its_own_disk(seed: u64) -> Verdict {
    let mut world = written_disk(Policy::WriteBack, seed)?;
    let epoch = world.entry(DISK).epoch;
    world.inject(Fault::Down(OWNER));
    world.lift(Fault::Down(OWNER));
    world.hold_back(OWNER, DISK, secs(300));
    world.run_for(secs(290))?;
    require(world.entry(DISK).epoch == epoch, "a host has claimed the disk")?;
    assert!(world.report(OWNER)?.is_some_and(|it| it.ready));
    assert!(is_reported(&mut world, "crashed again and again")?);
    world.read_back(OWNER, DISK)?;
    world.check_drain()
}

#[test]
fn after_ordinary_deaths_a_caretaker_comes_at_once_or_when_the_pause_is_over() -> Verdict {
    for (deaths, returning, most_seconds) in [(1, 0, 30), (2, 0, 30), (3, 1, 30), (3, 0, 340)] {
        // It has no mirrors, so that no takeover needs a host that has died.
        let mut world = written_disk(Policy::WriteThrough, 1)?;
        let dead = kill_takers(&mut world, deaths, secs(240))?;
        assert_eq!(dead.len(), deaths);
        world.run_for(secs(1))?;
        dead[1..][..returning].iter().for_each(|node| world.lift(Fault::Down(*node)));
        let epoch = world.entry(DISK).epoch;
        let is_taken =
            world.run_until(secs(most_seconds), |it| Ok(it.entry(DISK).epoch > epoch))?;
        assert!(is_taken, "after {deaths} deaths, of which {returning} returned");
    }
    Ok(())
}
