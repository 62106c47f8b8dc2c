//! What a read's proof of ownership costs, in messages and in time.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tandem_log::DiskId;
use tandem_sim::{Ask, Fault, Layout, Node, Verdict, World, secs, us};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);

/// A disk with a mirror and a standby, and the count of the messages that ask only for a lease.
fn written_disk(layout: Layout) -> Verdict<(World, Rc<Cell<usize>>)> {
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(3))?;
    world.write(OWNER, DISK, 0..8)?;
    assert_eq!(world.entry(DISK).write_set.len(), 3);
    let renewals = Rc::new(Cell::new(0));
    let count = renewals.clone();
    world.tamper_with_messages(move |message| {
        count.update(|it| it + usize::from(format!("{message:?}").starts_with("Message(Renew")));
        message
    });
    Ok((world, renewals))
}

fn time_a_read(world: &mut World) -> Verdict<Duration> {
    let began = world.now();
    world.read(OWNER, DISK, 0..8)?;
    Ok(world.now() - began)
}

#[test]
fn a_hit_asks_one_member() -> Verdict {
    let (mut world, renewals) = written_disk(Layout::plain(3))?;
    (0..100).try_for_each(|_| world.read(OWNER, DISK, 0..8))?;
    assert_eq!(renewals.get(), 100);
    Ok(())
}

#[test]
fn a_hit_between_two_writes_sends_nothing() -> Verdict {
    let mut layout = Layout::plain(3);
    (layout.speeds.network, layout.speeds.flash) = (us(5), us(10));
    let (mut world, renewals) = written_disk(layout)?;
    let guest = world.connect(OWNER, DISK).expect("it is attached");
    for id in
        [Ask::Write(8..16), Ask::Read(0..8), Ask::Write(16..24)].map(|it| world.ask(guest, it))
    {
        assert!(world.succeeds(id, secs(1))?);
    }
    assert_eq!(renewals.get(), 0);
    Ok(())
}

#[test]
fn a_silent_member_delays_one_read_at_most() -> Verdict {
    let late_reads = |silent| -> Verdict<usize> {
        let (mut world, _) = written_disk(Layout::plain(3))?;
        world.inject(Fault::Paused(silent));
        let times = (0..100).map(|_| time_a_read(&mut world)).collect::<Verdict<Vec<_>>>()?;
        assert!(times.iter().all(|it| *it < us(1000)), "{times:?}");
        Ok(times.into_iter().filter(|it| *it >= us(500)).count())
    };
    assert_eq!(late_reads(Node(1))? + late_reads(Node(2))?, 1);
    Ok(())
}

#[test]
fn a_read_does_not_wait_for_a_write_that_is_stuck_in_the_mirrors_flash() -> Verdict {
    let (mut world, _) = written_disk(Layout::plain(3))?;
    world.inject(Fault::FlashStalls(Node(1)));
    world.inject(Fault::FlashStalls(Node(2)));
    let guest = world.connect(OWNER, DISK).expect("it is attached");
    let [write, read] = [Ask::Write(8..16), Ask::Read(0..8)].map(|it| world.ask(guest, it));
    assert!(world.succeeds(read, us(499))? && world.answer(write).is_none());
    Ok(())
}
