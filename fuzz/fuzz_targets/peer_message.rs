//! Peers' messages, garbled on their way between real hosts in the simulator.
//!
//! Made-up messages would be dropped at the first look, so the input edits true ones, during
//! writes, a migration and a takeover. A peer that lies can break promises, but it must not make
//! a host panic: that would stop both copies.
#![no_main]

use tandem_protocol::{Command, Message};
use tandem_sim::{Ask, Fault, Layout, Node, Verdict, World, ms};

/// How many messages to let by, where to edit the next one, and the bytes that replace one there.
type Edit = (u8, u16, Vec<u8>);

fn garble(message: Message, (_, at, with): Edit) -> Message {
    let mut bytes = Vec::new();
    message.encode(&mut bytes);
    let at = usize::from(at) % bytes.len();
    bytes.splice(at..=at, with);
    tandem_fuzz::framed_record(&mut bytes);
    Message::decode(&bytes).unwrap_or(message)
}

fn story(world: &mut World) -> Verdict {
    let disk = world.disks()[0];
    let attach = Command::Attach { disk, force: true, accept_loss: false };
    let steps = [
        (Node(0), attach.clone()),
        (Node(1), Command::PrepareMigration(disk)),
        (Node(1), Command::FinishMigration(disk)),
        (Node(2), attach),
        (Node(2), Command::Drain(disk)),
    ];
    for (node, command) in steps {
        if node == Node(2) {
            world.inject(Fault::Down(Node(1)));
        }
        world.command(node, command);
        world.run_for(ms(200))?;
        for connection in (0..3).filter_map(|n| world.connect(Node(n), disk)).collect::<Vec<_>>() {
            world.ask(connection, Ask::Read(0..32));
        }
        if let Some(connection) = world.connect(Node(0), disk) {
            world.ask(connection, Ask::Write(3..20));
            world.ask(connection, Ask::Zero(16..24));
        }
        world.run_for(ms(20))?;
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(|edits: Vec<Edit>| {
    let mut edits = edits;
    let mut world = World::new(Layout::plain(4), 1);
    world.set_step_limit(100_000);
    world.tamper_with_messages(move |message| match edits.pop_if(|(skip, ..)| *skip == 0) {
        Some(edit) => garble(message, edit),
        None => {
            edits.last_mut().into_iter().for_each(|(skip, ..)| *skip -= 1);
            message
        }
    });
    let _ = story(&mut world);
});
