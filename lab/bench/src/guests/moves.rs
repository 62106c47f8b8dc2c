//! What happens to running guests, as the parent process says on stdin.
//!
//! Each line is a JSON [`Move`], and is answered on stdout by one with its `id` and any `error`.
//! Moves run side by side. Times are in seconds since 1970.

use std::collections::HashMap;
use std::sync::{Mutex, PoisonError, mpsc};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::json;
use tandem_guest::{Client, Request};

use super::connect;
use crate::load::Control;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// How long guests wait for their last answers.
const LAST_ANSWERS: Duration = Duration::from_secs(15);

#[derive(Deserialize)]
struct Line {
    id: u64,
    #[serde(flatten)]
    action: Move,
}

#[derive(Deserialize)]
#[serde(tag = "move", rename_all = "lowercase")]
enum Move {
    /// A new part of the run begins, which gets figures of its own.
    Mark { name: String },
    /// The guest finishes what is in flight, and hangs up.
    Stop { disk: String },
    /// A stopped guest goes on.
    Resume { disk: String, address: String },
    /// The disk has been taken over. Its guest starts afresh, and the old one stays connected.
    Restart { disk: String, address: String, died: f64 },
    /// The old guest writes and reads. This fails if either succeeds within the time.
    Haunt { disk: String, seconds: f64 },
}

/// Times in a run.
pub struct Timeline {
    /// Since 1970. The others count from then.
    pub began: f64,
    pub marks: Vec<(String, f64)>,
    pub end: f64,
}

struct Mover<'a> {
    control: &'a Control<'a>,
    began: f64,
    marks: Mutex<Vec<(String, f64)>>,
    old_guests: Mutex<HashMap<String, Client>>,
}

/// Returns when stdin has ended.
pub fn follow(control: &Control<'_>, disks: &[&str]) -> Result<Timeline> {
    let began = SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64() - control.now();
    let mover = Mover { control, began, marks: Mutex::default(), old_guests: Mutex::default() };
    let (sender, lines) = mpsc::channel();
    std::thread::spawn(move || std::io::stdin().lines().try_for_each(|line| sender.send(line)));
    let end = std::thread::scope(|scope| -> Result<f64> {
        loop {
            let Line { id, action } = match lines.recv_timeout(LOOK_EVERY) {
                Ok(line) => serde_json::from_str(&line?)?,
                Err(mpsc::RecvTimeoutError::Timeout) => {
                    ensure!(control.is_running(), "the generator stopped");
                    continue;
                }
                Err(mpsc::RecvTimeoutError::Disconnected) => return Ok(control.now()),
            };
            let mover = &mover;
            scope.spawn(move || {
                let error = mover.make(action).err().map(|error| format!("{error:#}"));
                println!("{}", json!({ "id": id, "error": error }));
            });
        }
    })?;
    disks.iter().try_for_each(|disk| control.abandon(disk, end + LAST_ANSWERS.as_secs_f64()))?;
    let marks = mover.marks.into_inner().unwrap_or_else(PoisonError::into_inner);
    Ok(Timeline { began, marks, end })
}

impl Mover<'_> {
    fn make(&self, action: Move) -> Result<()> {
        let control = self.control;
        let old_guests = || self.old_guests.lock().unwrap_or_else(PoisonError::into_inner);
        match action {
            Move::Mark { name } => {
                self.marks
                    .lock()
                    .unwrap_or_else(PoisonError::into_inner)
                    .push((name, control.now()));
                Ok(())
            }
            Move::Stop { disk } => control.stop(&disk).map(drop),
            Move::Resume { disk, address } => control.resume(&disk, connect(&disk, &address)?),
            Move::Restart { disk, address, died } => {
                let new = connect(&disk, &address)?;
                control.abandon(&disk, control.now())?;
                let old = control.stop(&disk)?;
                old_guests().insert(disk.clone(), old);
                control.restart(&disk, new, died - self.began)
            }
            Move::Haunt { disk, seconds } => {
                let old = old_guests().remove(&disk).context("the disk has no old guest")?;
                haunt(old, Duration::from_secs_f64(seconds))
            }
        }
    }
}

/// The write is to a block that guests only read, so a later check also finds it if it lands.
fn haunt(mut old: Client, span: Duration) -> Result<()> {
    // No request of the load had such a tag.
    const FIRST_TAG: u64 = 1 << 32;
    const BLOCK: [u8; 4096] = [0x5a; 4096];
    let requests = [
        ("read", Request::Read { offset: 0, len: 4096 }),
        ("write", Request::Write { offset: 0, data: &BLOCK, fua: false }),
    ];
    let (started, mut sent, mut answered) = (Instant::now(), 0, 0);
    while answered < requests.len() && started.elapsed() < span {
        // The queue may be full of what the guest had in flight.
        while requests.get(sent).is_some_and(|it| old.submit(FIRST_TAG + sent as u64, it.1).is_ok())
        {
            sent += 1;
        }
        let mut served = None;
        let polled = old.poll(|answer| {
            if let Some(place) = answer.tag.checked_sub(FIRST_TAG) {
                answered += 1;
                served = served.or(answer.result.ok().map(|_| requests[place as usize].0));
            }
        });
        ensure!(served.is_none(), "WRONG ANSWER: a stale owner served a {}", served.unwrap_or(""));
        if polled.is_err() {
            break;
        }
        old.wait(LOOK_EVERY);
    }
    Ok(())
}
