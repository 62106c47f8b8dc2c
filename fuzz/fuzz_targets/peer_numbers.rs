//! Like `peer_message`, but it changes numbers, in many messages of each run and under a busy guest.
//!
//! A run of a cluster is slow, and most edits of bytes give no message at all. These always do, and
//! they reach the messages of large writes, repair and checkpoints too.
#![no_main]

use serde_json::Value;
use tandem_protocol::{Command, Message};
use tandem_sim::{Fault, JOB, Layout, Node, Verdict, World, ms};

fn add_numbers<'a>(value: &'a mut Value, numbers: &mut Vec<&'a mut Value>) {
    match value {
        Value::Object(fields) => fields.values_mut().for_each(|it| add_numbers(it, numbers)),
        // A long list is data, which has checksums.
        Value::Array(items) => items.iter_mut().take(16).for_each(|it| add_numbers(it, numbers)),
        Value::Number(_) | Value::Bool(_) => numbers.push(value),
        _ => {}
    }
}

fn garble(message: &Message, rng: &mut fastrand::Rng) -> Option<Message> {
    let (mut json, mut numbers) = (serde_json::to_value(message).ok()?, Vec::new());
    add_numbers(&mut json, &mut numbers);
    let place = rng.choice(numbers)?;
    *place = match (place.as_u64(), rng.u8(..4)) {
        (None, _) => rng.bool().into(),
        (Some(old), 0) => old.wrapping_add_signed(rng.i64(-2..=2)).into(),
        (Some(old), 1) => old.wrapping_add_signed(rng.i64(-200..=200)).into(),
        (_, 2) => (1u64 << rng.u8(..64)).wrapping_add_signed(rng.i64(-2..=2)).into(),
        _ => (rng.i64(-2..=2) as u64).into(),
    };
    serde_json::from_str(&json.to_string()).ok()
}

fn story(world: &mut World, rng: &mut fastrand::Rng) -> Verdict {
    let disk = world.disks()[0];
    let attach = Command::Attach { disk, force: true, accept_loss: false };
    let checkpoint = Command::Checkpoint {
        disk,
        keep_for_seconds: 60,
        to_array: false,
        job: JOB,
        since: Some(JOB),
        begun_by: None,
    };
    let (third, failure) = (Node(2), rng.choice([Fault::Down, Fault::Wiped, Fault::ShutDown]));
    let steps = [
        (Node(0), attach.clone()),
        (Node(0), checkpoint),
        (Node(1), Command::PrepareMigration(disk)),
        (Node(1), Command::FinishMigration(disk)),
        (third, attach),
        (third, Command::Drain(disk)),
    ];
    for (node, command) in steps {
        if let Some(failure) = failure.filter(|_| node == third) {
            world.inject_for(failure(Node(1)), ms(500));
        }
        world.command(node, command);
        world.run_for(ms(150))?;
        world.start_backup(Node(0), disk);
        let Some(connection) = world.connect(node, disk) else { continue };
        let sectors = world.entry(disk).spec.size_bytes / 512;
        for _ in 0..8 {
            let start = rng.u64(..sectors);
            let range = start..sectors.min(start + rng.u64(1..200));
            let asks = [tandem_sim::Ask::Write, tandem_sim::Ask::Read, tandem_sim::Ask::Zero];
            world.ask(connection, asks[rng.usize(..5) / 2](range));
        }
        world.run_for(ms(20))?;
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(|seed: u64| {
    let mut rng = fastrand::Rng::with_seed(seed);
    let (mut world, mut story_rng) = (World::new(Layout::plain(4), seed), rng.fork());
    // The rare messages come late, so the early ones must often get through.
    let (mut spared, one_in) = (rng.u32(..400), 1 << rng.u8(1..6));
    world.set_step_limit(200_000);
    world.tamper_with_messages(move |message| {
        spared = spared.saturating_sub(1);
        let is_chosen = spared == 0 && rng.u32(..one_in) == 0;
        is_chosen.then(|| garble(&message, &mut rng)).flatten().unwrap_or(message)
    });
    let _ = story(&mut world, &mut story_rng);
});
