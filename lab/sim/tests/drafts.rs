//! Large writes cross the network as drafts, before they have a place in the log.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use tandem_log::DiskId;
use tandem_protocol::{Command, Message};
use tandem_sim::{Ask, Fault, Layout, Node, Verdict, World, ms, secs, us};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
/// All of the disk, which takes 10 ms to cross the link.
const LARGE: Ask = Ask::Write(0..2048);

/// Three hosts on a slow link, with a disk that has been written to. Returns its mirror too.
fn start() -> Verdict<(World, Node)> {
    let mut layout = Layout::plain(3);
    layout.speeds.link_bytes_per_second = 100_000_000;
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..8)?;
    let mirror = Node::of(world.entry(DISK).write_set[1].host);
    Ok((world, mirror))
}

/// Makes every message whose name starts so into a ping.
fn lose(world: &mut World, name: &'static str) {
    world.tamper_with_messages(move |message| match format!("{message:?}").starts_with(name) {
        true => Message::decode(&[0, 0, 0]).expect("a ping"),
        false => message,
    });
}

#[test]
fn a_small_write_waits_for_none_of_a_large_ones_time_on_the_link() -> Verdict {
    let (mut world, _) = start()?;
    let guest = world.connect(OWNER, DISK).expect("the disk is exported");
    let large = world.ask(guest, LARGE);
    for _ in 0..20 {
        let small = world.ask(guest, Ask::Write(8..9));
        // One record of the large write would take 330 µs.
        assert!(world.succeeds(small, us(200))?);
        world.run_for(us(300))?;
    }
    assert!(world.answer(large).is_none());
    assert!(world.succeeds(large, ms(20))?);
    world.read_back(OWNER, DISK)
}

#[test]
fn a_draft_that_was_never_numbered_takes_no_flash_and_is_never_read() -> Verdict {
    let (mut world, mirror) = start()?;
    let before = world.census(DISK);
    lose(&mut world, "Message(Staged");
    let guest = world.connect(OWNER, DISK).expect("the disk is exported");
    world.ask(guest, LARGE);
    world.run_for(ms(4))?;
    assert_eq!(world.census(DISK), before);
    world.inject(Fault::Destroyed(OWNER));
    world.attach(mirror, DISK)?;
    assert!(world.census(DISK).keys().eq(before.keys()));
    world.read_back(mirror, DISK)
}

#[test]
fn a_power_cut_keeps_large_writes_with_and_without_keyed_digests() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let (mut world, keyed) = (World::new(layout, 1), Rc::new(RefCell::new(0)));
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    let count = keyed.clone();
    world.tamper_with_messages(move |message| {
        *count.borrow_mut() += u32::from(format!("{message:?}").starts_with("Message(AppendKeyed"));
        message
    });
    world.write(OWNER, DISK, 3..300)?;
    assert_eq!(*keyed.borrow(), 0, "a write with escaped sectors has no key");
    world.write(OWNER, DISK, 203..500)?;
    assert_eq!(*keyed.borrow(), 5);
    world.inject(Fault::Destroyed(OWNER));
    (1..3).for_each(|node| world.inject_for(Fault::Down(Node(node)), ms(10)));
    world.retire(OWNER);
    world.run_for(secs(1))?;
    world.attach(Node(1), DISK)?;
    world.read_back(Node(1), DISK)
}

#[test]
fn when_drafts_are_lost_the_records_go_whole() -> Verdict {
    let (mut world, mirror) = start()?;
    lose(&mut world, "Message(Stage ");
    world.inject(Fault::ArrayStalls(OWNER));
    let guest = world.connect(OWNER, DISK).expect("the disk is exported");
    let large = world.ask(guest, LARGE);
    assert!(world.succeeds(large, ms(100))?);
    world.inject(Fault::Destroyed(OWNER));
    world.attach(mirror, DISK)?;
    world.read_back(mirror, DISK)
}

#[test]
fn a_mirror_that_goes_silent_with_drafts_in_flight_costs_a_large_write_milliseconds() -> Verdict {
    let (mut world, mirror) = start()?;
    world.inject(Fault::ArrayStalls(OWNER));
    let guest = world.connect(OWNER, DISK).expect("the disk is exported");
    let large = world.ask(guest, LARGE);
    world.run_for(ms(2))?;
    world.inject(Fault::Paused(mirror));
    assert!(world.succeeds(large, ms(40))?);
    Ok(())
}

#[test]
fn a_migration_in_the_middle_of_a_large_write_keeps_the_disk_right() -> Verdict {
    let (mut world, mirror) = start()?;
    world.require(mirror, Command::PrepareMigration(DISK))?;
    let guest = world.connect(OWNER, DISK).expect("the disk is exported");
    world.ask(guest, LARGE);
    world.run_for(ms(3))?;
    world.require(mirror, Command::FinishMigration(DISK))?;
    world.read_back(mirror, DISK)
}

#[test]
fn with_three_copies_a_mirror_that_takes_no_drafts_is_sent_few_and_waited_for_once() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.disks[0].spec.copies = 3;
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    // Only the first of each draft's two confirmations arrives.
    let confirmed = Rc::new(RefCell::new(BTreeSet::new()));
    let ids = confirmed.clone();
    world.tamper_with_messages(move |message| {
        let text = format!("{message:?}");
        let id = text.strip_prefix("Message(Staged").and_then(|it| it.split_once("DraftId"));
        match id.is_some_and(|(_, id)| !ids.borrow_mut().insert(id.to_owned())) {
            true => Message::decode(&[0, 0, 0]).expect("a ping"),
            false => message,
        }
    });
    let (guest, start) = (world.connect(OWNER, DISK).expect("the disk is exported"), world.now());
    for write in [(); 4].map(|()| world.ask(guest, LARGE)) {
        assert!(world.succeeds(write, secs(1))?);
    }
    let (drafts, took) = (confirmed.borrow().len(), world.now() - start);
    assert!((1..=12).contains(&drafts) && took < ms(50), "{drafts} drafts of 32, in {took:?}");
    Ok(())
}
