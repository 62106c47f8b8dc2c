//! A disk keeps to the operator's limits, and its neighbour does not feel them.

use std::time::Duration;

use tandem_log::DiskId;
use tandem_protocol::{Command, DiskSpec, GuestId};
use tandem_sim::{Ask, DiskLayout, Layout, Node, TIMEOUT, Verdict, World, ms, secs};

const LIMITED: DiskId = DiskId(1);
const FREE: DiskId = DiskId(2);
const OWNER: Node = Node(0);

fn attached(limit: fn(&mut DiskSpec)) -> Verdict<World> {
    let disks = vec![DiskLayout::new(1, 1 << 20), DiskLayout::new(2, 1 << 20)];
    let mut layout = Layout { disks, ..Layout::plain(3) };
    layout.hosts.iter_mut().for_each(|host| host.geometry.segments = 2048);
    limit(&mut layout.disks[0].spec);
    let mut world = World::new(layout, 1);
    [LIMITED, FREE].into_iter().try_for_each(|disk| world.attach(OWNER, disk))?;
    world.run_for(secs(1)).map(|()| world)
}

fn ask(world: &mut World, disk: DiskId, count: u64, ask: fn(u64) -> Ask) -> Vec<GuestId> {
    let connection = world.connect(OWNER, disk).expect("it is exported");
    (0..count).map(|at| world.ask(connection, ask(at))).collect()
}

fn time_for(
    world: &mut World,
    disk: DiskId,
    count: u64,
    each: fn(u64) -> Ask,
) -> Verdict<Duration> {
    let began = world.now();
    for id in ask(world, disk, count, each) {
        assert!(world.succeeds(id, TIMEOUT)?);
    }
    Ok(world.now() - began)
}

fn small_read(at: u64) -> Ask {
    Ask::Read(at..at + 1)
}

fn small_write(at: u64) -> Ask {
    Ask::Write(at..at + 1)
}

fn large_read_or_write(at: u64) -> Ask {
    [Ask::Read, Ask::Write][at as usize % 2](at % 16 * 128..(at % 16 + 1) * 128)
}

#[test]
fn each_limit_lets_a_burst_pass_and_then_holds_within_two_percent() -> Verdict {
    // Each allows a hundred of its requests a second.
    let check = |limit: fn(&mut DiskSpec), each, expected: f64| {
        let took = time_for(&mut attached(limit)?, LIMITED, 500, each)?;
        assert!((took.as_secs_f64() / expected - 1.0).abs() < 0.02, "{took:?}");
        Verdict::Ok(())
    };
    check(|it| it.read_limit = Some(100), small_read, 4.0)?;
    check(|it| (it.write_limit, it.burst_millis) = (Some(100), Some(3000)), small_write, 2.0)?;
    check(|it| (it.read_limit, it.write_limit) = (Some(100), Some(100)), large_read_or_write, 4.0)?;
    check(
        |it| (it.bandwidth_limit, it.burst_millis) = (Some(100 << 16), Some(0)),
        large_read_or_write,
        5.0,
    )
}

#[test]
fn reads_that_wait_for_their_limit_hold_up_no_write_and_no_neighbour_and_fail_once_the_disk_moves()
-> Verdict {
    let mut world = attached(|it| it.read_limit = Some(1))?;
    let reads = ask(&mut world, LIMITED, 100, small_read);
    assert!(time_for(&mut world, LIMITED, 100, small_write)? < ms(10));
    assert!(time_for(&mut world, FREE, 100, small_read)? < ms(100));
    assert!(world.answer(reads[99]).is_none());
    world.require(Node(1), Command::Attach { disk: LIMITED, force: true, accept_loss: false })?;
    world.run_for(secs(1))?;
    assert!(world.answer(reads[99]).is_some() && !world.succeeds(reads[99], TIMEOUT)?);
    Ok(())
}

#[test]
fn a_disk_has_finished_its_writes_by_the_time_that_it_is_read_only() -> Verdict {
    let mut world = attached(|spec| {
        (spec.write_limit, spec.policy) = (Some(1), tandem_protocol::Policy::WriteThrough);
    })?;
    let writes = ask(&mut world, LIMITED, 1000, small_write);
    world.run_for(secs(2))?;
    assert!(world.answer(writes[10]).is_none());
    world.edit_entry(LIMITED, |entry| entry.spec.is_read_only = true);
    world.require(OWNER, Command::Record(LIMITED))?;
    assert!(writes.iter().all(|id| matches!(world.answer(*id), Some((Ok(()), _)))));
    Ok(())
}

#[test]
fn a_new_limit_does_not_inherit_the_debt_of_one_that_was_lifted() -> Verdict {
    let mut world = attached(|_| {})?;
    for limit in [Some(1), None, Some(1)] {
        world.edit_entry(LIMITED, |entry| entry.spec.write_limit = limit);
        world.run_for(secs(1))?;
        let guest = world.connect(OWNER, LIMITED).expect("it is attached");
        let write = world.ask(guest, Ask::Write(0..1024));
        assert!(world.succeeds(write, secs(1))?);
    }
    Ok(())
}

#[test]
fn a_dead_clients_requests_leave_the_queue_unpaid_and_another_clients_stay() -> Verdict {
    let mut world = attached(|it| it.write_limit = Some(1))?;
    let writes = ask(&mut world, LIMITED, 100, small_write);
    world.run_for(ms(100))?;
    let (live, dead) = (writes[99], &writes[2..99]);
    dead.iter().for_each(|&id| world.abandon_request(id));
    world.run_for(ms(100))?;
    assert!(dead.iter().all(|&id| world.answer(id).is_some_and(|(result, _)| result.is_err())));
    assert!(world.answer(live).is_none());
    assert!(world.succeeds(live, secs(2))?);
    Ok(())
}

#[test]
fn small_and_large_writes_pass_each_other_and_share_one_limit() -> Verdict {
    let limit: fn(&mut DiskSpec) = |it| (it.write_limit, it.burst_millis) = (Some(10), Some(0));
    // Each counts as sixteen.
    let large_write = |_| Ask::Write(1024..2048);

    let mut world = attached(limit)?;
    ask(&mut world, LIMITED, 10, large_write);
    world.run_for(ms(100))?;
    assert!(time_for(&mut world, LIMITED, 1, small_write)? < ms(10));
    let took = time_for(&mut world, LIMITED, 50, small_write)?;
    assert!((ms(9900)..ms(10_100)).contains(&took), "{took:?}");

    let mut world = attached(limit)?;
    ask(&mut world, LIMITED, 1000, small_write);
    world.run_for(ms(100))?;
    let took = time_for(&mut world, LIMITED, 6, large_write)?;
    assert!((ms(15_800)..ms(16_200)).contains(&took), "{took:?}");
    Ok(())
}

#[test]
fn a_forced_out_guests_queue_does_not_use_up_its_successors_limit() -> Verdict {
    let mut world = attached(|it| it.read_limit = Some(1))?;
    let reads = ask(&mut world, LIMITED, 100, small_read);
    world.run_for(ms(100))?;
    world.require(OWNER, Command::Attach { disk: LIMITED, force: true, accept_loss: false })?;
    assert!(time_for(&mut world, LIMITED, 1, small_read)? < secs(2));
    assert!(world.answer(reads[99]).is_some_and(|(result, _)| result.is_err()));
    Ok(())
}
