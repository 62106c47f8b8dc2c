//! A detach ends access at once, and its drain outlives the command, the daemon and the host.

use tandem_log::DiskId;
use tandem_protocol::{Command, DiskState, GuestError, Refusal};
use tandem_sim::{Ask, Connection, Fault, Layout, Node, TIMEOUT, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const OTHER: Node = Node(1);
const DETACH: Command = Command::Detach { disk: DISK, force: true };
const NO_WAIT: Command = Command::EndAttachment { disk: DISK, force: true };

/// The disk takes ten seconds to drain, and no sweep would begin by itself for an hour.
fn dirty_disk() -> Verdict<(World, Connection)> {
    let mut layout = Layout::plain(4);
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    (layout.disks[0].spec.size_bytes, layout.speeds.array_ops_per_second) = (64 << 20, 20);
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    (0..200).try_for_each(|n| world.write(OWNER, DISK, n * 512..n * 512 + 1))?;
    let guest = world.connect(OWNER, DISK).expect("the disk is exported");
    Ok((world, guest))
}

fn assert_is_refused(world: &mut World, guest: Connection) -> Verdict {
    for ask in [Ask::Read(0..8), Ask::Write(0..8)] {
        let id = world.ask(guest, ask);
        world.succeeds(id, ms(1))?;
        assert_eq!(world.answer(id).map(|it| it.0), Some(Err(GuestError::Moved)));
    }
    Ok(())
}

fn assert_comes_to_rest(world: &mut World) -> Verdict {
    assert!(world.run_until(TIMEOUT, |world| Ok(world.entry(DISK).is_at_rest()))?);
    let entry = world.entry(DISK);
    assert!(entry.attachment.is_none() && entry.taker.is_none() && entry.holders.is_empty());
    Ok(())
}

#[test]
fn a_forced_detach_ends_access_before_the_drain_and_is_done_after_it() -> Verdict {
    let (mut world, guest) = dirty_disk()?;
    let detach = world.command(OWNER, DETACH).expect("it is up");
    world.run_for(ms(100))?;
    assert_is_refused(&mut world, guest)?;
    world.run_for(secs(5))?;
    assert!(world.entry(DISK).is_draining() && world.result(detach).is_none());
    assert_comes_to_rest(&mut world)?;
    world.run_for(secs(1))?;
    assert!(world.result(detach).is_some_and(Result::is_ok));
    Ok(())
}

#[test]
fn access_ends_although_the_array_is_away() -> Verdict {
    let (mut world, guest) = dirty_disk()?;
    world.inject(Fault::ArrayDown);
    world.require(OWNER, NO_WAIT)?;
    assert_is_refused(&mut world, guest)?;
    world.run_for(secs(60))?;
    world.heal();
    assert_comes_to_rest(&mut world)?;
    world.check_drain()
}

#[test]
fn a_draining_disk_is_repaired_while_the_array_is_away() -> Verdict {
    for mirror in [1, 2, 3].map(Node) {
        let (mut world, _) = dirty_disk()?;
        world.inject(Fault::ArrayDown);
        world.require(OWNER, NO_WAIT)?;
        world.inject(Fault::Destroyed(mirror));
        world.run_for(secs(60))?;
        world.require(OWNER, NO_WAIT)?;
        world.inject(Fault::Destroyed(OWNER));
        world.lift(Fault::ArrayDown);
        assert_comes_to_rest(&mut world)?;
        let survivor = Node(mirror.0 % 3 + 1);
        world.require(survivor, DETACH)?;
    }
    Ok(())
}

/// Without mirrors or an array, no request can finish, and the large write is admitted only in part.
#[test]
fn requests_in_flight_fail_at_once_and_the_disk_still_drains() -> Verdict {
    for has_grace_ended in [false, true] {
        let (mut world, guest) = dirty_disk()?;
        world.inject(Fault::ArrayDown);
        [1, 2, 3].into_iter().for_each(|node| world.inject(Fault::Paused(Node(node))));
        world.run_for(if has_grace_ended { secs(10) } else { ms(0) })?;
        let asks = [Ask::Write(0..8), Ask::Write(4096..20_480), Ask::Read(100..108)];
        let requests = asks.map(|ask| world.ask(guest, ask));
        world.run_for(ms(100))?;
        assert!(requests.iter().all(|id| world.answer(*id).is_none()));
        world.require(OWNER, NO_WAIT)?;
        for id in requests {
            assert_eq!(world.answer(id).map(|it| it.0), Some(Err(GuestError::Moved)));
        }
        world.heal();
        assert_comes_to_rest(&mut world)?;
        world.require(OTHER, DETACH)?;
    }
    Ok(())
}

#[test]
fn the_drain_outlives_its_command_its_daemon_and_its_host() -> Verdict {
    let faults = [Fault::Down(OWNER), Fault::ShutDown(OWNER), Fault::Destroyed(OWNER)];
    for fault in faults.map(Some).into_iter().chain([None]) {
        for (after, lasts) in [(ms(10), ms(500)), (secs(3), ms(500)), (secs(3), TIMEOUT * 2)] {
            let (mut world, _) = dirty_disk()?;
            let detach = world.command(OWNER, Command::Detach { disk: DISK, force: false });
            assert!(world.run_until(secs(1), |it| Ok(it.entry(DISK).attachment.is_none()))?);
            world.run_for(after)?;
            world.abandon(detach.expect("it is up"));
            fault.into_iter().for_each(|fault| world.inject_for(fault, lasts));
            assert_comes_to_rest(&mut world)?;
            // The answer to this is checked against the volume.
            world.require(OTHER, DETACH)?;
        }
    }
    Ok(())
}

#[test]
fn a_later_attach_cancels_the_detach_and_serves_only_a_new_guest() -> Verdict {
    for host in [OWNER, OTHER] {
        let (mut world, old_guest) = dirty_disk()?;
        let detach = world.command(OWNER, DETACH).expect("it is up");
        world.run_for(secs(3))?;
        world.require(host, Command::Attach { disk: DISK, force: false, accept_loss: false })?;
        world.run_for(secs(60))?;
        assert_eq!(world.result(detach), Some(&Err(Refusal::AttachedAgain)));
        assert_is_refused(&mut world, old_guest)?;
        (0..200).try_for_each(|n| world.read(host, DISK, n * 512..n * 512 + 1))?;
        world.write(host, DISK, 0..8)?;
    }
    Ok(())
}

#[test]
fn a_client_that_comes_during_the_drain_is_not_served() -> Verdict {
    let (mut world, guest) = dirty_disk()?;
    world.command(OWNER, Command::Detach { disk: DISK, force: false });
    world.run_for(secs(1))?;
    assert_eq!(world.connect(OWNER, DISK), None);
    assert_is_refused(&mut world, guest)?;
    assert_comes_to_rest(&mut world)
}

#[test]
fn a_host_that_is_evacuated_passes_the_drain_on() -> Verdict {
    let (mut world, _) = dirty_disk()?;
    world.require(OWNER, NO_WAIT)?;
    world.set_evacuating(OWNER, true);
    let has_passed = |it: &mut World| Ok(it.entry(DISK).taker.is_some_and(|it| it != OWNER.id()));
    assert!(world.run_until(TIMEOUT, has_passed)?);
    assert_comes_to_rest(&mut world)?;
    world.require(OTHER, DETACH)
}

/// `tandem recover` detaches a disk when the ledger that had its last claim is gone.
#[test]
fn detach_waits_for_a_disk_that_is_dirty_and_has_no_attachment() -> Verdict {
    let (mut world, _) = dirty_disk()?;
    world.drop_attachment(DISK);

    // A caretaker takes the disk, and any other host must refuse.
    let is_cared_for = |world: &mut World| Ok(world.state(DISK)? == Some(DiskState::Caretaker));
    assert!(world.run_until(TIMEOUT, is_cared_for)?);
    let caretaker = Node::of(world.entry(DISK).taker.expect("the caretaker has a claim"));
    let detach = Command::Detach { disk: DISK, force: false };
    let other = Node((caretaker.0 + 1) % 4);
    assert_eq!(world.order(other, detach.clone())?, Err(Refusal::NotOwner));
    world.require(caretaker, detach)?;
    let entry = world.entry(DISK);
    assert!(entry.is_at_rest() && entry.taker.is_none() && entry.holders.is_empty());
    Ok(())
}

/// The disk's last hosts are switched off, and the only other one attaches it.
fn assert_needs_none_of(world: &mut World, hosts: &[Node]) -> Verdict {
    assert_comes_to_rest(world)?;
    hosts.iter().for_each(|host| world.inject(Fault::Down(*host)));
    let other = (0..4).map(Node).find(|it| !hosts.contains(it)).expect("there are four");
    world.attach(other, DISK)?;
    world.read(other, DISK, 0..8)
}

fn drained_disk() -> Verdict<(World, Vec<Node>)> {
    let (mut world, _) = dirty_disk()?;
    world.require(OWNER, Command::Drain(DISK))?;
    let hosts = world.entry(DISK).write_set.iter().map(|it| Node::of(it.host)).collect();
    Ok((world, hosts))
}

#[test]
fn a_detach_on_an_evacuated_host_lets_the_holders_go() -> Verdict {
    let (mut world, hosts) = drained_disk()?;
    world.set_evacuating(OWNER, true);
    world.run_for(secs(2))?;
    world.require(OWNER, DETACH)?;
    assert_needs_none_of(&mut world, &hosts)
}

#[test]
fn a_shutdown_just_after_a_detach_does_not_leave_the_holders_for_good() -> Verdict {
    let (mut world, hosts) = drained_disk()?;
    world.command(OWNER, NO_WAIT);
    while world.entry(DISK).attachment.is_some() {
        world.run_for(ms(1) / 10)?;
    }
    world.inject_for(Fault::ShutDown(OWNER), secs(10));
    world.run_for(secs(20))?;
    assert_needs_none_of(&mut world, &hosts)
}

#[test]
fn a_change_of_a_detached_disk_leaves_it_without_holders() -> Verdict {
    let (mut world, hosts) = drained_disk()?;
    world.require(OWNER, DETACH)?;
    let resize = world.grow_volume(DISK, 4 << 20);
    world.require(OWNER, resize)?;
    assert!(world.entry(DISK).is_at_rest());
    assert_needs_none_of(&mut world, &hosts)
}

#[test]
fn a_host_without_a_path_to_the_array_passes_the_drain_on() -> Verdict {
    let (mut world, _) = dirty_disk()?;
    world.inject(Fault::ArrayCut(OWNER));
    world.require(OWNER, NO_WAIT)?;
    assert_comes_to_rest(&mut world)
}
