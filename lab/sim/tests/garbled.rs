//! A peer that talks nonsense may cost promises, but it must not stop its partner too.

use std::cell::Cell;
use std::rc::Rc;

use tandem_protocol::{Command, Message};
use tandem_sim::{Ask, Fault, Layout, Node, Verdict, World, secs};

/// Replaces each message that `garble` has a version of, and returns a running count of those.
fn tamper(world: &mut World, garble: fn(&Message) -> Option<Message>) -> Rc<Cell<usize>> {
    let garbled = Rc::new(Cell::new(0));
    let count = garbled.clone();
    world.tamper_with_messages(move |message| {
        garble(&message).inspect(|_| count.set(count.get() + 1)).unwrap_or(message)
    });
    garbled
}

/// Makes a heartbeat's answer say that the flash is 65 times full.
fn overfill(message: &Message) -> Option<Message> {
    const PONG: u8 = 1;
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    if bytes[0] != PONG {
        return None;
    }
    // The ping's time stays: a byte that says whether there is one, a varint, and then the shard.
    let time = bytes[2..].iter().position(|byte| byte & 0x80 == 0).expect("a varint ends") + 1;
    bytes.truncate(2 + (time + 1) * usize::from(bytes[1]));
    bytes.extend([0xff, 0xff, 0x03, 0, 0]);
    let garbled = Message::decode(&bytes).expect("a fullness of 65,535, and no damage");
    assert!(format!("{garbled:?}").contains("65535"), "the encoding has changed: {garbled:?}");
    Some(garbled)
}

#[test]
fn a_fullness_beyond_all_bounds_counts_as_full() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    let disk = world.disks()[0];
    world.attach(Node(0), disk)?;
    let garbled = tamper(&mut world, overfill);
    world.run_for(secs(2))?;
    assert!(garbled.get() > 0, "no answer to a heartbeat was garbled");
    world.write(Node(0), disk, 0..8)
}

/// Puts the end of a migration's closed epoch far beyond any log.
fn overrun(message: &Message) -> Option<Message> {
    if !format!("{message:?}").contains("closed: Some") {
        return None;
    }
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    let wanted = format!("end: Seq({}), lineage", 1_u64 << 56);
    let mut garbled = (0..bytes.len()).filter_map(|at| {
        Message::decode(&[&bytes[..at], &[0x80; 8], &[1], &bytes[at + 1..]].concat()).ok()
    });
    Some(garbled.find(|it| format!("{it:?}").contains(&wanted)).expect("it is one byte"))
}

#[test]
fn a_handover_that_ends_beyond_all_bounds_becomes_a_takeover() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    let disk = world.disks()[0];
    world.attach(Node(0), disk)?;
    world.write(Node(0), disk, 0..8)?;
    let garbled = tamper(&mut world, overrun);
    world.require(Node(1), Command::PrepareMigration(disk))?;
    world.require(Node(1), Command::FinishMigration(disk))?;
    assert!(garbled.get() > 0, "no end of an epoch was garbled");
    world.read_back(Node(1), disk)
}

/// Flips a bit in the data of a record on its way to a mirror.
fn damage_record(message: &Message) -> Option<Message> {
    if !format!("{message:?}").starts_with("Message(Append") {
        return None;
    }
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    *bytes.last_mut()? ^= 1;
    Some(Message::decode(&bytes).expect("the record comes last"))
}

#[test]
fn a_mirror_counts_and_logs_a_damaged_record_and_does_not_acknowledge_it() -> Verdict {
    let log = tempfile::NamedTempFile::new().expect("a scratch file");
    let subscriber = tracing_subscriber::fmt().with_writer(log.reopen().expect("it is there"));
    let _guard = tracing::subscriber::set_default(subscriber.with_ansi(false).finish());
    let mut world = World::new(Layout::plain(2), 1);
    let disk = world.disks()[0];
    world.attach(Node(0), disk)?;
    world.run_for(secs(2))?;

    let garbled = tamper(&mut world, damage_record);
    let guest = world.connect(Node(0), disk).expect("the disk is exported");
    world.inject(Fault::ArrayStalls(Node(0)));
    let write = world.ask(guest, Ask::Write(0..8));
    world.run_for(secs(1))?;
    assert!(world.answer(write).is_none());
    let rejected = world.report(Node(1))?.expect("the mirror runs").counters.rejected_records;
    assert!(rejected > 0 && rejected == garbled.get() as u64, "{rejected} of {garbled:?}");
    let log = std::fs::read_to_string(log).expect("it is text");
    assert!(log.contains("dropped a record from a peer"), "{log}");
    Ok(())
}

/// The message with the number that starts at byte `at` made as large as can be, if it still decodes.
fn inflate(message: &Message, at: usize) -> Option<Message> {
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    let len = bytes.get(at..)?.iter().position(|byte| byte & 0x80 == 0)? + 1;
    Message::decode(&[&bytes[..at], &[0xff; 9], &[1], &bytes[at + len..]].concat()).ok()
}

#[test]
fn no_number_in_a_large_writes_messages_stops_a_host_or_the_write() -> Verdict {
    let names =
        ["Message(Stage ", "Message(Staged ", "Message(AppendStaged ", "Message(AppendKeyed "];
    for name in names {
        let garbled = Rc::new(Cell::new(0));
        for at in 1..52 {
            let mut world = World::new(Layout::plain(3), 1);
            let (disk, count) = (world.disks()[0], garbled.clone());
            world.attach(Node(0), disk)?;
            world.write(Node(0), disk, 0..8)?;
            world.tamper_with_messages(move |message| {
                let victim = Some(&message).filter(|it| format!("{it:?}").starts_with(name));
                let inflated = victim.and_then(|it| inflate(it, at));
                inflated.inspect(|_| count.set(count.get() + 1)).unwrap_or(message)
            });
            // Only a write with escaped sectors, as some of every four have, is sent without a key.
            (0..4).try_for_each(|_| world.write(Node(0), disk, 0..128))?;
            world.read_back(Node(0), disk)?;
        }
        assert!(garbled.get() > 0, "no {name} was garbled");
    }
    Ok(())
}

#[test]
fn no_number_in_an_inventory_stops_the_host_that_takes_over() -> Verdict {
    let garbled = Rc::new(Cell::new(0));
    // Only the taker that is not the mirror depends on another host's answer.
    for (at, taker) in (1..24).flat_map(|at| [(at, Node(1)), (at, Node(2))]) {
        let mut world = World::new(Layout::plain(3), 1);
        let (disk, count) = (world.disks()[0], garbled.clone());
        world.attach(Node(0), disk)?;
        world.inject(Fault::ArrayStalls(Node(0)));
        world.write(Node(0), disk, 0..8)?;
        world.inject(Fault::Down(Node(0)));
        world.tamper_with_messages(move |message| {
            let victim = Some(&message).filter(|it| format!("{it:?}").contains("Inventory("));
            let inflated = victim.and_then(|it| inflate(it, at));
            inflated.inspect(|_| count.set(count.get() + 1)).unwrap_or(message)
        });
        world.command(taker, Command::Attach { disk, force: true, accept_loss: false });
        world.run_for(secs(2))?;
        world.tamper_with_messages(|message| message);
        world.run_for(secs(10))?;
        world.read_back(taker, disk)?;
    }
    assert!(garbled.get() > 0, "no inventory was garbled");
    Ok(())
}
