//! Live migration. The source's VM never stops, so each story also has a stale writer.

use std::process::{Child, Stdio};
use std::time::Duration;

use anyhow::{Result, ensure};

use super::owner::dirty_disk;
use crate::check::Check::NothingAcknowledgedIsLost as NothingLost;
use crate::trial::faults::Outage;
use crate::trial::moves::Trigger;
use crate::trial::{DiskId, Trial};

/// Who fails during a migration.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victim {
    Source,
    Destination,
    Mirror,
    Etcd,
}

/// When it fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Preparing,
    Prepared,
    Switching,
    Moved,
}

pub const STEPS: [Step; 4] = [Step::Preparing, Step::Prepared, Step::Switching, Step::Moved];

/// Round all hosts and back, by both triggers, with the old VMs still connected.
pub fn around(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    for (host, trigger) in [("h2", Trigger::Guest), ("h3", Trigger::Finish), ("h1", Trigger::Guest)]
    {
        let source = trial.host(disk);
        trial.prepare(disk, host)?;
        let owner = trial.dirty(disk)?.owner;
        ensure!(owner == Some(source), "reads and flushes moved the disk to {owner:?}");
        trial.switch_over(disk, trigger)?;
        trial.stale_vm_is_refused(disk)?;
        trial.read_back(disk, NothingLost)?;
    }
    Ok(())
}

/// The new owner's own flash must not count as the second copy.
pub fn to_mirror(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    let mirror = trial.mirror(disk)?;
    trial.migrate(disk, &mirror)?;
    trial.dirty(disk)?;
    trial.destroy(&[&mirror])?;
    let heir = trial.other_host(&[&mirror])?;
    trial.take_over(disk, &heir, NothingLost)
}

/// The mirror goes just before the switch-over, so the new owner inherits the repair.
pub fn during_repair(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    let mirror = trial.mirror(disk)?;
    let destination = trial.other_host(&["h1", &mirror])?;
    trial.prepare(disk, &destination)?;
    trial.dirty(disk)?;
    trial.destroy(&[&mirror])?;
    trial.switch_over(disk, Trigger::Guest)?;
    trial.dirty(disk)?;
    trial.destroy(&["h1"])?;
    trial.read_back(disk, NothingLost)
}

/// The source is switched off for good while its dirty data is still being copied.
pub fn then_source_destroyed(trial: &mut Trial) -> Result<()> {
    let disk = dirty_disk(trial)?;
    let mirror = trial.mirror(disk)?;
    let destination = trial.other_host(&["h1", &mirror])?;
    trial.prepare(disk, &destination)?;
    trial.dirty(disk)?;
    trial.expect_move(disk)?;
    trial.cluster.finish_migration(&trial.name(disk))?;
    trial.destroy(&["h1"])?;
    trial.switch_over(disk, Trigger::Guest)?;
    trial.read_back(disk, NothingLost)
}

/// Four migrations, with the same outage at a later step each time.
pub fn disturbed(trial: &mut Trial, victim: Victim, outage: Outage) -> Result<()> {
    let disk = dirty_disk(trial)?;
    for step in STEPS {
        trial.dirty(disk)?;
        disturb(trial, disk, victim, outage, step)?;
        trial.stop_stale_vms(disk)?;
    }
    Ok(())
}

/// One migration with one outage. It must finish during the outage if it can do without the victim.
pub fn disturb(
    trial: &mut Trial,
    disk: DiskId,
    victim: Victim,
    outage: Outage,
    step: Step,
) -> Result<()> {
    let (name, source) = (trial.name(disk), trial.host(disk));
    let mirror = if victim == Victim::Mirror { trial.mirror(disk)? } else { String::new() };
    let destination = trial.other_host(&[&source, &mirror])?;
    let target = match victim {
        Victim::Source => &source,
        Victim::Destination => &destination,
        Victim::Mirror => &mirror,
        Victim::Etcd => "etcd",
    };
    trial.say(format_args!("{outage:?} the {victim:?} while {step:?}"));
    let trigger = trial.any_trigger();
    let mut racing = None;
    if step == Step::Preparing {
        racing = Some(race(trial, &["disk", "migrate", &name, "--to", &destination])?);
    } else {
        trial.prepare(disk, &destination)?;
    }
    if step == Step::Switching {
        trial.expect_move(disk)?;
        if trigger == Trigger::Finish {
            racing = Some(race(trial, &["disk", "migrate", &name, "--finish"])?);
        } else {
            trial.incoming(disk)?.run();
            trial.dawdle(Duration::from_millis(8));
        }
    }
    if step == Step::Moved {
        trial.switch_over(disk, trigger)?;
    }

    trial.strike(target, outage)?;
    let needed = match victim {
        Victim::Source => step == Step::Preparing,
        Victim::Destination => true,
        Victim::Mirror => false,
        Victim::Etcd => step != Step::Moved,
    };
    if needed {
        std::thread::sleep(Duration::from_millis(500));
        trial.dawdle(Duration::from_secs(1));
        trial.mend()?;
    }
    // The command that met the outage may have failed, and is simply given again.
    if let Some(mut command) = racing {
        command.wait()?;
    }
    if step == Step::Preparing {
        trial.prepare(disk, &destination)?;
    }
    if step != Step::Moved {
        trial.switch_over(disk, trigger)?;
    }
    trial.progress(disk)?;
    trial.read_back(disk, NothingLost)?;
    trial.mend()?;
    trial.cluster.hosts().iter().try_for_each(|host| trial.wait_for_host(host, true))
}

/// Starts a command, and returns at some point in its course.
fn race(trial: &mut Trial, args: &[&str]) -> Result<Child> {
    let command = trial.cluster.command(args).stdout(Stdio::null()).spawn()?;
    trial.dawdle(Duration::from_millis(40));
    Ok(command)
}
