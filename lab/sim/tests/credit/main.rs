//! What guests see as the flash fills, and how a host comes back from being full.

mod faults;
mod forecasts;
mod host;
mod limits;
mod shares;
mod trims;

use host::{Habit, Host, OWNER, layout};
use tandem_protocol::Command;
use tandem_sim::{Fault, Node, Verdict, ms, secs};

/// It writes thirty times what an array of 130 operations a second takes.
const HEAVY: Habit = Habit { disk_mib: 1024, write_kib: 16, writes_per_second: 4000.0 };
const LIGHT: Habit = Habit { disk_mib: 16, write_kib: 4, writes_per_second: 2.0 };

#[test]
fn a_burst_gets_the_room_that_is_left() -> Verdict {
    let mut host = Host::new(layout(2, 256, 130), &[HEAVY, LIGHT], 1)?;
    host.fill_to(80.0)?;
    let seen = host.watch(1)?;
    assert!(seen.most_full_percent > 82.0, "{}% full", seen.most_full_percent);
    assert!(seen.slowest(1) < ms(1));
    Ok(())
}

#[test]
fn heavy_disks_slow_down_gradually_and_light_ones_not_at_all() -> Verdict {
    let heavy = Habit { disk_mib: 85, write_kib: 4, writes_per_second: 660.0 };
    let habits = [[heavy; 6].as_slice(), &[LIGHT; 15]].concat();
    let mut host = Host::new(layout(2, 128, 400), &habits, 1)?;
    host.fill_to(80.0)?;
    let seen = host.watch(16)?;
    for guest in 0..6 {
        let rates = seen.writes_each_second(guest);
        assert!(rates.windows(2).all(|pair| pair[1] * 2 >= pair[0]), "{rates:?}");
        assert!(seen.slowest(guest) < ms(300), "{:?}", seen.slowest(guest));
    }
    assert!((6..21).all(|guest| seen.slowest(guest) < ms(1)));
    assert!(seen.most_full_percent < 86.0, "{}% full", seen.most_full_percent);
    Ok(())
}

/// One disk whose 1 MiB writes have filled the flash to where they are slowed.
fn slowed_large_writer() -> Verdict<Host> {
    let large = Habit { write_kib: 1024, writes_per_second: 60.0, ..HEAVY };
    let mut host = Host::new(layout(2, 128, 130), &[large], 1)?;
    host.fill_to(80.0)?;
    Ok(host)
}

#[test]
fn large_writes_that_are_slowed_finish_in_every_second() -> Verdict {
    let mut host = slowed_large_writer()?;
    let rates = host.watch(15)?.writes_each_second(0);
    assert!(!rates.contains(&0), "{rates:?}");
    Ok(())
}

#[test]
fn a_small_write_does_not_wait_for_all_the_large_ones_that_are_slowed() -> Verdict {
    let mut host = slowed_large_writer()?;
    for _ in 0..5 {
        host.watch(3)?;
        let (start, disk) = (host.world.now(), host.world.disks()[0]);
        host.world.write(OWNER, disk, 0..8)?;
        let took = host.world.now() - start;
        assert!(took < ms(50), "{took:?}");
    }
    Ok(())
}

#[test]
fn a_drain_of_a_full_flash_frees_space_as_it_goes_and_still_ends() -> Verdict {
    let heavy = Habit { write_kib: 64, writes_per_second: 1000.0, ..HEAVY };
    let mut host = Host::new(layout(2, 256, 130), &[heavy], 1)?;
    host.fill_to(80.0)?;
    host.watch(10)?;
    let disk = host.world.disks()[0];
    let drain = host.world.command(OWNER, Command::Drain(disk)).expect("the host runs");
    let seen = host.watch(20)?;
    assert!(host.world.result(drain).is_none(), "the drain is too short to show anything");
    assert!(seen.slowest(0) < secs(1), "{:?}", seen.slowest(0));
    assert!(seen.most_full_percent < 86.0, "{}% full", seen.most_full_percent);
    host.watch(40)?;
    assert!(host.world.result(drain).is_some_and(Result::is_ok));
    Ok(())
}

#[test]
fn a_disk_moves_to_its_standby_rather_than_be_slowed_by_its_mirror() -> Verdict {
    for seed in 1..=8 {
        let mut layout = layout(3, 8, 130);
        layout.hosts[OWNER.0].geometry.segments = 3 * 64;
        let mut host = Host::new(layout, &[Habit { disk_mib: 64, ..HEAVY }], seed)?;
        host.world.inject(Fault::ArrayStalls(OWNER));
        // It is more than one mirror can take, and much less than both can.
        let start = host.world.now();
        host.fill_to(47.0)?;
        assert!(host.world.now() - start < ms(200), "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_standby_that_never_acknowledges_is_no_way_round_being_slowed() -> Verdict {
    let (mirror, standby) = (Node(1), Node(2));
    let mut layout = layout(3, 64, 130);
    layout.hosts[OWNER.0].geometry.segments = 96 * 8;
    let mut host = Host::new(layout, &[HEAVY], 1)?;
    host.world.inject(Fault::FlashStalls(standby));
    host.fill_to(50.0)?;
    for _ in 0..10 {
        host.watch(1)?;
        let report = host.world.report(mirror)?.expect("the host runs");
        let percent = report.held_bytes * 100 / report.flash_bytes;
        assert!((80..86).contains(&percent), "the mirror is {percent}% full");
    }
    Ok(())
}

/// Fills the flash while the array stalls. Returns how full it gets once it has had time to recover.
fn percent_full_after_a_stall(mut host: Host) -> Verdict<f64> {
    host.world.inject(Fault::ArrayStalls(OWNER));
    host.fill_to(90.0)?;
    host.world.lift(Fault::ArrayStalls(OWNER));
    host.watch(15)?;
    let write_throughs = |host: &mut Host| {
        host.world.report(OWNER).map(|it| it.expect("the host runs").counters.write_throughs)
    };
    let before = write_throughs(&mut host)?;
    let seen = host.watch(10)?;
    assert_eq!(write_throughs(&mut host)?, before);
    Ok(seen.most_full_percent)
}

#[test]
fn a_full_host_recovers_while_its_guests_keep_their_queues_full() -> Verdict {
    let habit = Habit { disk_mib: 24, write_kib: 4, writes_per_second: 400.0 };
    let host = Host::new(layout(2, 32, 100), &[habit; 21], 1)?;
    assert!(percent_full_after_a_stall(host)? < 90.0);
    Ok(())
}

#[test]
fn a_full_host_recovers_when_one_disk_of_many_holds_the_space() -> Verdict {
    let busy = Habit { writes_per_second: 15.0, ..LIGHT };
    let habits = [[Habit { disk_mib: 256, ..HEAVY }].as_slice(), &[busy; 20]].concat();
    let host = Host::new(layout(2, 64, 300), &habits, 1)?;
    assert!(percent_full_after_a_stall(host)? < 90.0);
    Ok(())
}
