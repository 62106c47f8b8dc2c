//! Who takes care of a dead host's disk, when some of the hosts that could are out of service or out of reach.

use std::collections::BTreeSet;

use tandem_log::DiskId;
use tandem_protocol::{
    Action, Command, GuestId, Policy, Refusal, RegistryOp, TAKEOVER_GRACE, Tuning,
};
use tandem_sim::{Ask, DiskLayout, Fault, Layout, Node, TIMEOUT, Trap, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const SOURCE: Node = Node(0);
const DESTINATION: Node = Node(1);

/// A migration's destination needs an owner to forward its reads to, and the source is dead.
fn is_read_at_the_destination(hosts: u16, out_of_service: &[Node]) -> Verdict<bool> {
    // A write-through disk has no mirrors, so a caretaker must find it by a scan.
    let mut layout = Layout::plain(hosts);
    layout.disks[0].spec.policy = Policy::WriteThrough;
    let mut world = World::new(layout, 1);
    out_of_service.iter().for_each(|node| world.set_evacuating(*node, true));
    world.attach(SOURCE, DISK)?;
    world.require(DESTINATION, Command::PrepareMigration(DISK))?;
    world.inject(Fault::Destroyed(SOURCE));
    world.run_for(secs(30))?;

    let epoch = world.entry(DISK).epoch;
    let guest = world.connect(DESTINATION, DISK).expect("the migration is prepared");
    let read = world.ask(guest, Ask::Read(0..8));
    let is_read = world.succeeds(read, TIMEOUT)?;
    world.run_for(secs(30))?;
    Ok(is_read && world.entry(DISK).epoch == epoch)
}

#[test]
fn a_host_in_service_finds_the_disk_although_the_dead_hosts_neighbours_are_not() -> Verdict {
    assert!(is_read_at_the_destination(4, &[Node(1), Node(2)])?);
    Ok(())
}

#[test]
fn a_caretaker_that_is_out_of_service_stays_while_no_host_could_relieve_it() -> Verdict {
    assert!(is_read_at_the_destination(3, &[Node(1), Node(2)])?);
    Ok(())
}

/// The disk has one write that the array lacks. Returns the members of its write set.
fn dirty_disk(hosts: u16, standbys: usize) -> Verdict<(World, Vec<Node>)> {
    let mut layout = Layout::plain(hosts);
    layout.hosts.iter_mut().for_each(|host| host.tuning.standbys = standbys);
    layout.hosts[SOURCE.0].tuning.hold = secs(3600);
    let mut world = World::new(layout, 1);
    world.attach(SOURCE, DISK)?;
    world.run_for(secs(1))?;
    world.write(SOURCE, DISK, 0..8)?;
    let members = members(&world);
    Ok((world, members))
}

fn members(world: &World) -> Vec<Node> {
    world.entry(DISK).write_set.iter().map(|member| Node::of(member.host)).collect()
}

#[test]
fn a_member_that_is_asked_to_stop_waits_for_a_dead_owners_caretaker_and_for_no_live_owner()
-> Verdict {
    let (mut world, members) = dirty_disk(4, 1)?;
    let asked = world.now();
    world.require(members[2], Command::AwaitTakeovers)?;
    assert!(world.now() - asked < ms(50));

    world.inject(Fault::Down(SOURCE));
    world.require(members[2], Command::AwaitTakeovers)?;
    assert!(world.now() - asked < TAKEOVER_GRACE);
    world.inject_for(Fault::ShutDown(members[2]), ms(100));
    world.check_drain()
}

#[test]
fn a_mirror_that_has_lost_only_the_registry_is_replaced_and_blocks_no_takeover() -> Verdict {
    let (mut world, before) = dirty_disk(4, 0)?;
    world.inject(Fault::RegistryCut(before[1]));
    world.run_for(secs(20))?;
    assert!(!members(&world).contains(&before[1]));
    world.inject_for(Fault::Down(SOURCE), ms(1));
    world.read_back(SOURCE, DISK)
}

#[test]
fn a_minute_without_the_registry_changes_no_write_set() -> Verdict {
    let (mut world, before) = dirty_disk(4, 1)?;
    world.inject_for(Fault::RegistryDown, secs(60));
    assert!(!world.run_until(secs(90), |world| Ok(members(world) != before))?);
    Ok(())
}

#[test]
fn caretakers_that_cannot_reach_the_volume_give_way_to_one_that_can() -> Verdict {
    let (mut world, members) = dirty_disk(4, 1)?;
    members[1..].iter().for_each(|node| world.inject(Fault::ArrayCut(*node)));
    world.inject(Fault::Down(SOURCE));
    world.check_drain()
}

/// Only a disk's holders, and the two hosts that follow the dead one by name, find it by themselves.
#[test]
fn a_caretaker_that_gives_way_tells_a_host_that_has_not_heard_of_the_disk() -> Verdict {
    let (mut world, members) = dirty_disk(8, 1)?;
    let pathless: BTreeSet<_> = members[1..].iter().copied().chain([Node(1), Node(2)]).collect();
    pathless.into_iter().for_each(|node| world.inject(Fault::ArrayCut(node)));
    world.inject(Fault::Down(SOURCE));
    world.check_drain()
}

#[test]
fn an_orphan_goes_straight_to_the_only_host_with_a_path() -> Verdict {
    for survivor in (1..8).map(Node) {
        let (mut world, _) = dirty_disk(8, 1)?;
        (1..8)
            .map(Node)
            .filter(|it| *it != survivor)
            .for_each(|it| world.inject(Fault::ArrayCut(it)));
        world.inject(Fault::Down(SOURCE));
        let owner = |world: &World| world.entry(DISK).owner.map(|it| it.host);
        assert!(
            world.run_until(secs(30), |it| Ok(owner(it) == Some(survivor.id())))?,
            "{survivor:?}"
        );
        world.check_drain()?;
    }
    Ok(())
}

#[test]
fn a_fleet_does_not_take_turns_as_caretaker_while_the_array_is_away_for_all() -> Verdict {
    let (mut world, _) = dirty_disk(24, 1)?;
    let epoch = world.entry(DISK).epoch;
    world.inject(Fault::ArrayDown);
    world.inject(Fault::Down(SOURCE));
    world.run_for(secs(600))?;
    assert!(world.entry(DISK).epoch.0 <= epoch.0 + 30, "{}", world.entry(DISK).epoch);
    world.lift(Fault::ArrayDown);
    world.check_drain()
}

#[test]
fn caretakers_use_few_epochs_while_the_array_is_away_for_all() -> Verdict {
    let (mut world, _) = dirty_disk(4, 1)?;
    let epoch = world.entry(DISK).epoch;
    world.inject(Fault::ArrayDown);
    world.inject(Fault::Down(SOURCE));
    world.run_for(secs(3600))?;
    assert!(world.entry(DISK).epoch.0 <= epoch.0 + 24, "{}", world.entry(DISK).epoch);
    world.lift(Fault::ArrayDown);
    world.check_drain()
}

/// A host that has just started cannot know for how long another has been without the registry.
#[test]
fn an_owner_that_restarts_prefers_mirrors_that_have_the_registry() -> Verdict {
    let (mut world, before) = dirty_disk(4, 0)?;
    world.inject(Fault::RegistryCut(before[1]));
    world.run_for(secs(20))?;
    for _ in 0..12 {
        world.inject_for(Fault::Down(SOURCE), ms(1));
        world.run_for(secs(1))?;
        assert!(!members(&world).contains(&before[1]));
        world.write(SOURCE, DISK, 0..8)?;
    }
    world.read_back(SOURCE, DISK)
}

/// How many disks of other hosts the first host to boot after a power cut claims within 30 s.
fn claims_of_the_first_host(policy: Policy) -> Verdict<usize> {
    let (mut layout, first) = (Layout::plain(4), Node(3));
    let disks = Vec::from_iter((1..=48).map(DiskId));
    layout.disks = disks.iter().map(|id| DiskLayout::new(id.0, 1 << 20)).collect();
    layout.disks.iter_mut().for_each(|disk| disk.spec.policy = policy);
    let mut world = World::new(layout, 1);
    world.inject(Fault::Down(first));
    disks.iter().try_for_each(|id| world.attach(Node(id.0 as usize % 3), *id))?;
    let epochs = |world: &World| Vec::from_iter(disks.iter().map(|id| world.entry(*id).epoch));
    let before = epochs(&world);
    (0..3).for_each(|host| world.inject(Fault::Down(Node(host))));
    // No claim can finish, and so none makes room for another.
    world.inject(Fault::ArrayDown);
    world.lift(Fault::Down(first));
    world.run_for(secs(30))?;
    Ok(epochs(&world).iter().zip(before).filter(|(now, before)| **now > *before).count())
}

#[test]
fn the_first_host_to_boot_claims_few_disks_and_fewer_that_it_could_not_open() -> Verdict {
    assert_eq!(claims_of_the_first_host(Policy::WriteBack)?, 8);
    assert_eq!(claims_of_the_first_host(Policy::WriteThrough)?, 32);
    Ok(())
}

/// Each has a write that only its journal holds. A caretaker keeps a disk after it has drained it.
#[test]
fn a_host_drains_more_orphans_than_it_takes_over_at_once() -> Verdict {
    let (mut layout, monitor) = (Layout::plain(2), Node(1));
    layout.disks = (1..=48).map(|number| DiskLayout::new(number, 1 << 20)).collect();
    let mut world = World::new(layout, 1);
    let disks = world.disks().to_vec();
    world.inject(Fault::Down(monitor));
    for &disk in &disks {
        world.attach(SOURCE, disk)?;
        world.spoil_sector(disk, 0, Fault::UnwritableSectors(disk));
        world.write(SOURCE, disk, 0..8)?;
    }
    world.inject(Fault::Destroyed(SOURCE));
    world.retire(SOURCE);
    disks.iter().for_each(|disk| world.lift(Fault::UnwritableSectors(*disk)));
    world.lift(Fault::Down(monitor));
    world.run_for(secs(120))?;
    disks.into_iter().try_for_each(|disk| world.check_on_array(disk, 0))
}

#[test]
fn a_host_that_holds_nothing_leaves_a_disk_alone_while_its_mirrors_hear_the_owner() -> Verdict {
    let (mut world, bystander) = (World::new(Layout::plain(4), 1), Node(1));
    world.set_evacuating(bystander, true);
    world.run_for(secs(1))?;
    world.attach(SOURCE, DISK)?;
    world.run_for(secs(1))?;
    world.set_evacuating(bystander, false);
    world.inject(Fault::RegistryCut(SOURCE));
    world.inject(Fault::Cut(SOURCE, bystander));
    world.inject(Fault::Cut(bystander, SOURCE));
    keeps_serving_until_it_dies(world)
}

fn keeps_serving_until_it_dies(mut world: World) -> Verdict {
    for _ in 0..60 {
        world.write(SOURCE, DISK, 0..8)?;
        world.run_for(secs(1))?;
    }
    world.inject(Fault::Destroyed(SOURCE));
    world.check_drain()
}

#[test]
fn a_member_leaves_a_disk_alone_while_the_other_hears_the_owner() -> Verdict {
    for cut_off in [1, 2] {
        let (mut world, members) = dirty_disk(3, 1)?;
        world.inject(Fault::RegistryCut(SOURCE));
        world.inject(Fault::Cut(SOURCE, members[cut_off]));
        world.inject(Fault::Cut(members[cut_off], SOURCE));
        keeps_serving_until_it_dies(world)?;
    }
    Ok(())
}

/// A disk's older data is on the first three hosts, and its newer data on the other three. Its owner is the
/// fourth, and a read of the older data waits because `cut_off` cannot reach the first three.
fn read_across_a_cut(cut_off: &[usize]) -> Verdict<(World, GuestId)> {
    let (mut layout, owner) = (Layout::plain(6), Node(3));
    (layout.disks[0].spec.size_bytes, layout.speeds.array_ops_per_second) = (64 << 20, 20);
    for host in &mut layout.hosts {
        (host.tuning.hold, host.tuning.repair_bytes_per_second) = (secs(3600), 100_000);
    }
    let mut world = World::new(layout, 1);
    let evacuate = |world: &mut World, hosts: std::ops::Range<usize>| {
        (0..6).for_each(|it| world.set_evacuating(Node(it), hosts.contains(&it)));
        world.run_for(ms(500))
    };
    evacuate(&mut world, 3..6)?;
    world.attach(SOURCE, DISK)?;
    (0..200).try_for_each(|at| world.write(SOURCE, DISK, at * 512..at * 512 + 64))?;
    evacuate(&mut world, 0..3)?;
    world.require(owner, Command::PrepareMigration(DISK))?;
    world.write(owner, DISK, 100..108)?;
    for (near, far) in cut_off.iter().flat_map(|near| (0..3).map(|far| (Node(*near), Node(far)))) {
        [Fault::Cut(near, far), Fault::Cut(far, near)].into_iter().for_each(|it| world.inject(it));
    }
    evacuate(&mut world, 0..0)?;
    world.write(owner, DISK, 200..208)?;
    let guest = world.connect(owner, DISK).expect("it has moved");
    let read = world.ask(guest, Ask::Read(199 * 512..199 * 512 + 8));
    assert!(!world.succeeds(read, secs(2))?);
    Ok((world, read))
}

#[test]
fn an_owner_does_not_make_way_for_holders_that_could_not_open_its_log() -> Verdict {
    let (mut world, read) = read_across_a_cut(&[3, 4, 5])?;
    assert!(!world.succeeds(read, secs(60))?);
    world.write(Node(3), DISK, 300..308)
}

#[test]
fn an_owner_makes_way_if_its_mirrors_reach_the_holders_that_it_cannot() -> Verdict {
    let (mut world, read) = read_across_a_cut(&[3])?;
    assert!(world.succeeds(read, TIMEOUT)?);
    Ok(())
}

#[test]
fn an_owner_without_peers_makes_way_only_once_its_holders_reach_one_another() -> Verdict {
    let (mut world, read) = read_across_a_cut(&[3, 4, 5])?;
    (0..6).for_each(|it| world.inject(Fault::Isolated(Node(it))));
    assert!(!world.succeeds(read, secs(60))?);
    world.write(Node(3), DISK, 300..308)?;
    for (near, far) in [4, 5].into_iter().flat_map(|near| (0..3).map(move |far| (near, far))) {
        world.lift(Fault::Cut(Node(near), Node(far)));
        world.lift(Fault::Cut(Node(far), Node(near)));
    }
    [0, 1, 2, 4, 5].into_iter().for_each(|it| world.lift(Fault::Isolated(Node(it))));
    assert!(world.succeeds(read, TIMEOUT)?);
    Ok(())
}

#[test]
fn a_change_is_refused_while_no_takeover_could_follow_it() -> Verdict {
    let (mut world, _) = read_across_a_cut(&[3, 4, 5])?;
    let resize = world.grow_volume(DISK, 4 << 20);
    assert!(matches!(world.order(Node(3), resize)?, Err(Refusal::NotChanged(_))));
    world.write(Node(3), DISK, 300..308)
}

/// The new owner has neither copied the log nor loaded the index.
fn cut_off_after_a_takeover() -> Verdict<(World, Node)> {
    let (mut world, members) = dirty_disk(3, 0)?;
    let heir = Node(3 - members[1].0);
    world.retune(
        heir,
        Tuning { index_load_pause: secs(2), repair_bytes_per_second: 1, ..Tuning::default() },
    );
    world.write(SOURCE, DISK, 0..2048)?;
    world.attach(heir, DISK)?;
    world.inject(Fault::Isolated(heir));
    Ok((world, heir))
}

#[test]
fn an_owner_makes_way_although_its_reads_wait_for_the_index() -> Verdict {
    let (mut world, heir) = cut_off_after_a_takeover()?;
    assert_eq!(world.disk_report(DISK)?.and_then(|it| it.figures?.dirty_bytes), None);
    world.read(heir, DISK, 1024..1032)
}

#[test]
fn an_owner_makes_way_despite_a_migration_that_has_never_reached_it() -> Verdict {
    for step in [1, 2] {
        let (mut world, heir) = cut_off_after_a_takeover()?;
        world.command(Node((heir.0 + step) % 3), Command::PrepareMigration(DISK));
        world.run_for(secs(1))?;
        assert!(world.entry(DISK).migration.is_some());
        world.read(heir, DISK, 1024..1032)?;
    }
    Ok(())
}

#[test]
fn a_change_is_refused_just_after_a_cut_too() -> Verdict {
    let (mut world, heir) = cut_off_after_a_takeover()?;
    let resize = world.grow_volume(DISK, 4 << 20);
    assert!(matches!(world.order(heir, resize)?, Err(Refusal::NotChanged(_))));
    world.write(heir, DISK, 0..8)
}

/// See `journal/bugs/change-freezes-a-cut-off-owner.md`.
#[test]
fn still_open_a_cut_as_a_change_closes_the_epoch_stops_the_disk() -> Verdict {
    let (mut world, heir) = cut_off_after_a_takeover()?;
    world.heal();
    let bait = |action: &Action| matches!(action, Action::Registry { request: RegistryOp::CompareAndSwap { entry, .. }, .. } if entry.owner.is_none());
    world.set_trap(Trap { bait, before: true, fault: Fault::Isolated, lasts: secs(120) });
    let resize = world.grow_volume(DISK, 4 << 20);
    world.command(heir, resize);
    world.run_for(secs(20))?;
    let write = world.ask(world.connect(heir, DISK).expect("it is attached"), Ask::Write(0..8));
    assert!(!world.succeeds(write, secs(60))?, "the bug is fixed");
    assert!(world.succeeds(write, TIMEOUT)?);
    Ok(())
}
