//! Stories in which a host that is short of space has a spare copy.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use tandem_log::{DiskId, Geometry};
use tandem_protocol::{Action, Message, Probe, ProbeEvent};
use tandem_sim::{
    Ask, DiskLayout, Fault, Layout, Node, Trap, Verdict, Weather, World, ms, secs, us,
};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const PEERS: [Node; 2] = [Node(1), Node(2)];

/// The disk's data takes two thirds of the flash of the `small` hosts.
fn layout(small: &[Node]) -> Layout {
    let mut layout = Layout::plain(3);
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    small.iter().for_each(|it| layout.hosts[it.0].geometry = Geometry::new(512, 128 << 10, 16));
    layout
}

/// The array is away, so nothing is destaged.
fn scene(layout: Layout, seed: u64) -> Verdict<World> {
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.inject(Fault::ArrayDown);
    Ok(world)
}

fn fill(world: &mut World) -> Verdict {
    let sectors = world.entry(DISK).spec.size_bytes / 512;
    (0..sectors).step_by(64).try_for_each(|first| world.write(OWNER, DISK, first..first + 64))
}

fn records_at(world: &World, node: Node) -> usize {
    world.record_offsets(node, DISK).len()
}

/// Gives all three hosts the whole log. The returned one is out of service, and nothing is spare until it is back.
fn with_third_copy(world: &mut World) -> Verdict<Node> {
    fill(world)?;
    let mirror = PEERS.into_iter().max_by_key(|it| records_at(world, *it)).expect("there are two");
    world.set_evacuating(mirror, true);
    world.run_for(secs(1))?;
    Ok(mirror)
}

fn next_release(world: &mut World) -> Verdict<bool> {
    let before = world.totals().released_segments;
    world.run_until(secs(10), |it| Ok(it.totals().released_segments > before))
}

fn is_release(action: &Action) -> bool {
    matches!(action, Action::Probe(ProbeEvent { probe: Probe::Released { .. }, .. }))
}

/// Has each peer in turn leave and return, so that its records are repaired, and are then spare.
fn maintain(world: &mut World) -> Verdict {
    for node in PEERS {
        for is_evacuating in [true, false] {
            world.set_evacuating(node, is_evacuating);
            world.run_for(secs(3))?;
        }
    }
    Ok(())
}

/// Reads everything at a host that survives.
fn lose(world: &mut World, dead: &[Node]) -> Verdict {
    dead.iter().for_each(|node| world.inject(Fault::Destroyed(*node)));
    world.lift(Fault::ArrayDown);
    let heir = PEERS.into_iter().find(|it| !dead.contains(it)).expect("a host survives");
    world.attach(heir, DISK)?;
    world.read_back(heir, DISK)
}

pub fn an_evacuated_host_dies_with_the_owner(seed: u64) -> Verdict {
    let mut world = scene(layout(&PEERS), seed)?;
    let fault = |_| Fault::Destroyed(OWNER);
    world.set_trap(Trap { bait: is_release, before: false, fault, lasts: secs(1) });
    let leaving = with_third_copy(&mut world)?;
    world.run_for(secs(2))?;
    lose(&mut world, &[OWNER, leaving])
}

pub fn a_third_copy_is_made_while_the_registry_is_away(seed: u64) -> Verdict {
    let mut world = scene(layout(&PEERS), seed)?;
    world.inject(Fault::RegistryDown);
    fill(&mut world)?;
    PEERS.into_iter().try_for_each(|node| {
        world.inject_for(Fault::Isolated(node), secs(3));
        world.run_for(secs(6))
    })
}

pub fn the_answer_to_a_release_is_lost(seed: u64) -> Verdict {
    let mut world = scene(layout(&PEERS), seed)?;
    let mirror = with_third_copy(&mut world)?;
    let fault = |node| Fault::Cut(node, OWNER);
    world.set_trap(Trap { bait: is_release, before: true, fault, lasts: ms(1) });
    world.set_evacuating(mirror, false);
    world.run_for(secs(10))?;
    lose(&mut world, &[OWNER])
}

pub fn acknowledgements_are_repeated_after_a_release(seed: u64) -> Verdict {
    let mut world = scene(layout(&PEERS), seed)?;
    world.set_weather(Weather { repeated_message: 1, ..Weather::default() });
    let mirror = with_third_copy(&mut world)?;
    world.set_evacuating(mirror, false);
    world.run_for(secs(10))?;
    lose(&mut world, &[OWNER])
}

/// The first release is held back, while the owner counts its records again. It then arrives in place of pings.
pub fn a_release_arrives_late(seed: u64) -> Verdict {
    let mut world = scene(layout(&PEERS), seed)?;
    let mirror = with_third_copy(&mut world)?;
    let (late, repeats) = (Rc::new(RefCell::new(None::<Message>)), Rc::new(Cell::new(0)));
    let (held, left) = (late.clone(), repeats.clone());
    world.tamper_with_messages(move |message| {
        let text = format!("{message:?}");
        if text.contains("Release(") && held.borrow().is_none() {
            held.replace(Some(message));
            return Message::decode(&[0, 0, 0]).expect("a ping");
        }
        let is_due = text.contains("Ping(") && left.get() > 0;
        left.update(|count| count - u32::from(is_due));
        held.borrow().clone().filter(|_| is_due).unwrap_or(message)
    });
    world.set_evacuating(mirror, false);
    world.run_until(secs(10), |_| Ok(late.borrow().is_some()))?;
    // Neither is asked to release anything more, since the other is out of service.
    PEERS.into_iter().for_each(|node| world.set_evacuating(node, true));
    world.run_for(secs(5))?;
    repeats.set(8);
    world.run_for(secs(2))?;
    PEERS.into_iter().for_each(|node| world.set_evacuating(node, false));
    world.run_for(secs(10))?;
    lose(&mut world, &[OWNER])
}

pub fn released_records_are_needed_again(seed: u64) -> Verdict {
    let mut world = scene(layout(&PEERS), seed)?;
    fill(&mut world)?;
    maintain(&mut world)?;
    maintain(&mut world)?;
    lose(&mut world, &[OWNER])
}

/// The small host has not heard of the holder that replaced it, which is down when the owner and etcd are lost.
pub fn a_holder_is_asked_to_release_for_one_that_it_does_not_know(seed: u64) -> Verdict {
    let [small, newcomer] = PEERS;
    let mut layout = layout(&[small]);
    layout.hosts.iter_mut().for_each(|host| host.tuning.standbys = 0);
    let mut world = World::new(layout, seed);
    world.set_evacuating(newcomer, true);
    world.run_for(secs(1))?;
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.inject(Fault::ArrayDown);
    fill(&mut world)?;
    world.run_for(secs(10))?;
    world.snapshot_registry();
    world.inject(Fault::WatchStalls(small));
    world.inject(Fault::RegistryCut(small));
    world.set_evacuating(newcomer, false);
    world.set_evacuating(small, true);
    world.run_for(secs(3))?;
    world.set_evacuating(small, false);
    next_release(&mut world)?;
    world.inject(Fault::Down(newcomer));
    world.inject(Fault::Destroyed(OWNER));
    world.inject(Fault::RegistryRestored);
    world.lift(Fault::RegistryCut(small));
    lose(&mut world, &[OWNER])
}

/// The owner's neighbour has a third copy. The owner restarts, and its watch of the fleet is silent.
pub fn an_owner_starts_without_news_of_the_fleet(seed: u64) -> Verdict {
    let [small, neighbour] = PEERS;
    let mut layout = layout(&[small]);
    layout.hosts[neighbour.0].domain = layout.hosts[OWNER.0].domain;
    let mut world = World::new(layout, seed);
    // Repair gives it that copy while it is listed in the wrong domain.
    world.move_to_domain_of(neighbour, small);
    world.set_evacuating(neighbour, true);
    world.run_for(secs(1))?;
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.inject(Fault::ArrayDown);
    fill(&mut world)?;
    world.set_evacuating(neighbour, false);
    world.set_evacuating(small, true);
    world.run_for(secs(3))?;
    world.move_to_domain_of(neighbour, OWNER);
    world.run_for(secs(1))?;
    world.set_evacuating(small, false);
    world.run_for(secs(3))?;
    world.inject(Fault::WatchStalls(OWNER));
    world.inject_for(Fault::Down(OWNER), ms(100));
    // The restart needs the array only for its fence.
    let opened = world.entry(DISK).log.opened;
    world.lift(Fault::ArrayDown);
    world.run_until(secs(5), |it| Ok(it.entry(DISK).log.opened > opened))?;
    world.inject(Fault::ArrayDown);
    world.run_for(secs(10))?;
    world.lift(Fault::WatchStalls(OWNER));
    world.run_for(secs(3))?;
    lose(&mut world, &[OWNER, neighbour])
}

/// Another disk's writes take the released segments, and the power fails before any is durable.
pub fn power_fails_as_a_released_segment_is_used_again(seed: u64) -> Verdict {
    const OTHER: DiskId = DiskId(2);
    let mut layout = layout(&[]);
    layout.hosts[PEERS[0].0].geometry = Geometry::new(512, 128 << 10, 36);
    layout.disks = vec![DiskLayout::new(DISK.0, 2 << 20), DiskLayout::new(OTHER.0, 1 << 20)];
    let mut world = World::new(layout, seed);
    world.set_evacuating(PEERS[1], true);
    world.run_for(secs(1))?;
    world.attach(OWNER, DISK)?;
    world.attach(PEERS[0], OTHER)?;
    world.run_for(secs(1))?;
    world.inject(Fault::ArrayDown);
    fill(&mut world)?;
    world.set_evacuating(PEERS[1], false);
    world.set_evacuating(PEERS[0], true);
    world.run_for(secs(3))?;
    world.set_evacuating(PEERS[0], false);
    assert!(next_release(&mut world)?);
    world.run_for(ms(100))?;
    let host = PEERS[0];
    world.write(host, OTHER, 0..448)?;
    world.inject(Fault::FlashStalls(host));
    let guest = world.connect(host, OTHER).expect("it is attached");
    for first in (0..2048).step_by(32) {
        world.ask(guest, Ask::Write(first..first + 32));
        world.run_for(us(100))?;
    }
    world.inject_for(Fault::Down(host), ms(100));
    world.lift(Fault::FlashStalls(host));
    world.inject(Fault::Destroyed(PEERS[1]));
    world.run_for(secs(3))?;
    let figures = world.disk_report(DISK)?.and_then(|report| report.figures);
    assert_eq!(figures.map(|it| it.underprotected_bytes), Some(0));
    lose(&mut world, &[OWNER])
}

#[test]
fn with_every_rule_no_spare_copy_story_breaks_a_promise() {
    let stories = [
        an_evacuated_host_dies_with_the_owner,
        a_third_copy_is_made_while_the_registry_is_away,
        the_answer_to_a_release_is_lost,
        acknowledgements_are_repeated_after_a_release,
        a_release_arrives_late,
        released_records_are_needed_again,
        a_holder_is_asked_to_release_for_one_that_it_does_not_know,
        an_owner_starts_without_news_of_the_fleet,
        power_fails_as_a_released_segment_is_used_again,
    ];
    for (number, story) in stories.into_iter().enumerate() {
        for seed in 0..20 {
            story(seed).unwrap_or_else(|why| panic!("story {number}, seed {seed}: {why}"));
        }
    }
}
