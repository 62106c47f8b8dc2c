//! One host of a cluster that is already running, on its own drives and network.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};

use crate::args::Args;
use crate::echo::Echoes;
use crate::interrupt;
use crate::load::{Control, Guest, Seat};
use crate::plan::{DEFAULTS, Plan};
use crate::report::{MAIN_NUMBER, Report};
use crate::subject::Subject;
use crate::trial::Trial;

pub fn run(args: &Args, subject: &Subject) -> Result<Report> {
    let plan = Plan::new(args, DEFAULTS)?;
    let echoes = Echoes::connect(&args.echo)?;
    let whole_disks = plan.seats().into_iter().map(|seat| Seat { size_bytes: u64::MAX, ..seat });
    let mut trial = Trial::start_with(plan, subject, whole_disks.collect())?;
    args.ledgers.iter().try_for_each(|dir| restore_ledgers(dir, &mut trial.guests))?;
    let measured = measure(&mut trial, &echoes);
    // What was acknowledged matters most after a run that lost its host.
    args.ledgers.iter().try_for_each(|dir| save_ledgers(dir, &trial.guests))?;
    measured?;
    trial.finish(MAIN_NUMBER)
}

fn measure(trial: &mut Trial, echoes: &Echoes) -> Result<()> {
    let plan = trial.plan.clone();
    trial.fill(|_| true)?;
    if let Some(start) = plan.args.start_at {
        while let Ok(left) = start.duration_since(SystemTime::now()) {
            interrupt::check()?;
            std::thread::sleep(left.min(Duration::from_millis(100)));
        }
        trial.report.figures.set("started_late_seconds", start.elapsed()?.as_secs_f64());
    }
    let script = |control: &Control<'_>| {
        let end = control.now() + plan.seconds;
        let round_trips = echoes.time(Duration::from_secs_f64(plan.seconds))?;
        control.wait(end - control.now()).map(|()| round_trips)
    };
    let (record, round_trips) = trial.run(|seat| plan.job(seat), script)?;
    trial.report.add_timeline(&record);
    trial.report.figures.set("round_trip_p50_us", round_trips.p50);
    trial.report.figures.set("round_trip_p99_us", round_trips.p99);
    trial.report.add_latency("round_trip", round_trips);
    Ok(())
}

fn ledger_path(dir: &Path, guest: &Guest) -> PathBuf {
    dir.join(&guest.seat.name).with_extension("ledger")
}

/// The files are removed, since they are out of date from the first write on.
pub fn restore_ledgers(dir: &Path, guests: &mut [Guest]) -> Result<()> {
    std::fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
    let mut found = Vec::new();
    for guest in guests {
        let path = ledger_path(dir, guest);
        let restored = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            Err(error) => Err(error.into()),
            Ok(saved) => guest.ledger.restore(&saved),
        };
        restored.with_context(|| format!("cannot use {}", path.display()))?;
        found.push(path);
    }
    Ok(found.iter().try_for_each(std::fs::remove_file)?)
}

pub fn save_ledgers(dir: &Path, guests: &[Guest]) -> Result<()> {
    guests.iter().try_for_each(|guest| {
        let path = ledger_path(dir, guest);
        let saved = std::fs::write(&path, guest.ledger.save());
        saved.with_context(|| format!("cannot write {}", path.display()))
    })
}
