//! `tandem guest release`.
//!
//! The Tandem disk is always removed before QEMU writes to the volume. Otherwise destage could land on newer data.

use anyhow::{Context, Result, bail, ensure};
use tandem_admin::Operator;
use tandem_admin::commands::MOVE_LIMIT;
use tandem_protocol::{Entry, Policy};

use super::definition::Source;
use super::record::Record;
use super::switch::{Guest, Stage};
use super::{Report, Subject, overlay, plan, rewrite};
use crate::operate::{CHANGE_LIMIT, act, check_admin, look_within};

pub fn run(guest: &Guest, subject: &Subject, report: &mut Report) -> Result<()> {
    if guest.is_live && !report.dry_run {
        end_pause(guest)?;
    }
    report.require(check_admin(&guest.global.load_config()?));
    let (present, mut records) = (guest.present()?, guest.saved()?.records);
    records.retain(|it| subject.includes(&it.target));
    for disk in present.disks.iter().filter(|it| subject.includes(&it.target)) {
        let is_adopted = records.iter().any(|it| it.target == disk.target);
        if guest.tandem_disk(&disk.source).is_some() && !is_adopted {
            report.missing.push(format!(
                "{}: it was not adopted, so nothing says how QEMU would reach its volume: choose \
                 the other disks with --disk, or stop the guest and use `tandem disk remove`",
                disk.target
            ));
        }
    }
    if records.is_empty() {
        report.warnings.push(format!("{} has no adopted disk", guest.name));
    }
    records.retain(|it| report.require(check(guest, it).context(it.target.clone())).is_some());
    for record in &records {
        let name = &record.name;
        if report.may_proceed() {
            release(guest, record).context(record.target.clone())?;
            report.tell(record, format!("is on its volume, and Tandem has no disk {name}"));
        } else {
            report
                .tell(record, format!("would go back to its volume, and {name} would be removed"));
        }
    }
    Ok(())
}

/// Ends whatever switch an earlier command has left. A release that is in its pause can only be finished.
pub fn end_pause(guest: &Guest) -> Result<()> {
    if guest.settle()? {
        return Ok(());
    }
    let (present, records) = (guest.present()?, guest.saved()?.records);
    let mut unfinished =
        records.iter().filter(|it| guest.stage_in(&present, it).ok() == Some(Stage::OverTandem));
    unfinished.try_for_each(|it| release(guest, it).context(it.target.clone()))
}

fn check(guest: &Guest, record: &Record) -> Result<()> {
    let (stage, entry) = (guest.agreed_stage(record)?, check_entry(guest, record)?);
    let name = &record.name;
    ensure!(
        stage != Stage::OnVolume || entry.is_none(),
        "the guest's definition names the volume, but the Tandem disk {name} may have newer data: \
         stop the guest, and run `tandem disk detach` and `tandem disk remove`"
    );
    rewrite::volume_source(record, record.size_bytes)?;
    if stage == Stage::OnTandem && guest.is_live {
        ensure!(
            matches!(guest.present()?.disk(&record.target)?.source, Source::Nbd(_)),
            "QEMU cannot move a vhost-user disk while it runs: shut the guest down, and run this again"
        );
        let entry = entry.filter(|it| it.attachment.is_some()).with_context(|| {
            format!("{name} has been taken from the guest: shut the guest down, and run this again")
        })?;
        // Once the disk is detached, the guest has no way back, and stays paused until the disk has been removed.
        ensure!(
            entry.held_checkpoint().is_none(),
            "{name} has a checkpoint: wait for its backup, or run `tandem disk checkpoint --release`"
        );
        look_within(guest.global, CHANGE_LIMIT, async |it| it.check_every_portal(&entry).await)
            .context("the disk could not be removed, which needs each portal of its LUN")?;
        // The guest writes nothing to this overlay.
        overlay::check_place(&guest.name, &record.overlay, true)?;
        overlay::check_unused(&guest.name, &record.overlay)?;
    }
    Ok(())
}

/// Refuses a disk that another guest may have.
pub fn check_entry(guest: &Guest, record: &Record) -> Result<Option<Entry>> {
    let (Some(entry), name) = (guest.entry(record)?, &record.name) else { return Ok(None) };
    if let Some(host) = entry.attachment.map(|it| it.host).filter(|it| *it != guest.here) {
        bail!("{name} is attached to {host}: run this there");
    }
    ensure!(entry.migration.is_none(), "{name} is migrating: finish or abort that first");
    ensure!(
        !entry.spec.is_shared,
        "{name} is shared: stop its other guests, and run `tandem disk set --shared=false`"
    );
    Ok(Some(entry))
}

fn release(guest: &Guest, record: &Record) -> Result<()> {
    // The disk may have grown, and its entry will be gone before the size is last needed.
    let entry = guest.entry(record)?;
    let size_bytes = match &entry {
        Some(entry) => entry.spec.size_bytes,
        // Under a release's overlay, it is that release which has removed the disk, and has noted its size.
        None if guest.stage(record)? == Stage::OverTandem => record.size_bytes,
        None => {
            let login = record.login()?;
            let ask = async |it: &Operator| it.size_of_removed_disks(&login).await;
            look_within(guest.global, CHANGE_LIMIT, ask)?.max(record.size_bytes)
        }
    };
    let record = &Record { size_bytes, ..record.clone() };
    guest.set_record(&record.target, Some(record))?;
    match (guest.stage(record)?, guest.is_live) {
        (Stage::OnVolume, _) => {}
        (Stage::OverVolume | Stage::OverTandem, false) => return make_startable(guest, record),
        (Stage::OverVolume, true) => undo_adoption(guest, record)?,
        (Stage::OnTandem, false) => remove_disk(guest, record)?,
        (Stage::OnTandem, true) => {
            let entry = entry.context("its disk has been removed meanwhile")?;
            leave_tandem(guest, record, entry.spec.policy)?;
        }
        (Stage::OverTandem, true) => guest.switch(|| {
            guest.cancel_job(record)?;
            if entry.is_some_and(|it| it.attachment.is_some()) {
                guest.virsh.wake_if_restored()?;
            }
            remove_disk(guest, record)?;
            copy_to_volume(guest, record)?;
            guest.pivot(record, Stage::OnVolume)
        })?,
    }
    save_with_volume(guest, record, false)?;
    plan::set(guest, &record.target, None)?;
    guest.set_record(&record.target, None)
}

/// Nothing can serve the guest between the disk's removal and the pivot, so it is paused for both.
fn leave_tandem(guest: &Guest, record: &Record, policy: Policy) -> Result<()> {
    let name = &record.name;
    // With nothing left to destage, the pause is short however fast the guest writes.
    act(guest.global, MOVE_LIMIT, async |it| {
        it.admit_guest(name, guest.here, &guest.name).await?;
        it.drain(name).await?;
        it.end_sessions_of_other_hosts(name, guest.here).await?;
        it.set_protection(name, None, Some(Policy::WriteThrough)).await?;
        it.drain(name).await
    })?;
    guest.note_copy(record, false)?;
    // libvirt carries a switch over to the saved definition only if that has the same source.
    guest.save(&rewrite::with_source(
        &guest.saved()?,
        record,
        &guest.nbd_source(record),
        false,
    )?)?;
    let mut refusal = None;
    guest.switch(|| {
        guest.add_overlay(record)?;
        // The overlay is empty, so this writes nothing. It shows that QEMU can open the volume.
        if let Err(error) = copy_to_volume(guest, record) {
            refusal = Some(error);
            guest.cancel_job(record)?;
            guest.commit_overlay(record)?;
            return guest.pivot(record, Stage::OnTandem);
        }
        remove_disk(guest, record)?;
        guest.pivot(record, Stage::OnVolume)
    })?;
    let Some(refusal) = refusal else { return Ok(()) };
    act(guest.global, CHANGE_LIMIT, async |it| it.set_protection(name, None, Some(policy)).await)?;
    Err(refusal.context("QEMU cannot use the volume, so the guest stays on Tandem"))
}

/// Puts a running guest whose adoption has not pivoted back on its volume.
pub fn undo_adoption(guest: &Guest, record: &Record) -> Result<()> {
    guest.cancel_job(record)?;
    remove_disk(guest, record)?;
    guest.note_copy(record, false)?;
    guest.commit_overlay(record)?;
    guest.switch(|| guest.pivot(record, Stage::OnVolume))
}

/// For a guest that has stopped on an overlay, which only a running QEMU copies. It ends with the overlay right
/// above the volume, and with an error that says what is left to do.
pub fn make_startable<T>(guest: &Guest, record: &Record) -> Result<T> {
    remove_disk(guest, record)?;
    save_with_volume(guest, record, true)?;
    guest.note_copy(record, false)?;
    bail!(
        "the guest has stopped on its overlay, and can be started now: start it, and run this again"
    )
}

fn copy_to_volume(guest: &Guest, record: &Record) -> Result<()> {
    // QEMU copies only between disks of one size, and the volume may be larger.
    let source = rewrite::volume_source(record, guest.virsh.size_bytes(&record.target)?)?;
    guest.copy_overlay(record, &source).map(drop)
}

/// The volume is cut to the disk's size, which keeps an old journal or stamp out of the guest's sight.
fn save_with_volume(guest: &Guest, record: &Record, has_overlay: bool) -> Result<()> {
    let source = rewrite::volume_source(record, record.size_bytes)?;
    guest.save(&rewrite::with_source(&guest.saved()?, record, &source, has_overlay)?)
}

/// Returns when the volume has all that Tandem was given, and takes QEMU's writes.
fn remove_disk(guest: &Guest, record: &Record) -> Result<()> {
    let (name, stage, entry) = (&record.name, guest.stage(record)?, check_entry(guest, record)?);
    // Under a release's overlay, it is that release which has removed the disk.
    let is_in_doubt = entry.is_none() && stage != Stage::OverTandem;
    let login = is_in_doubt.then(|| record.login()).transpose()?;
    act(guest.global, MOVE_LIMIT, async |it| {
        if let Some(entry) = &entry {
            if guest.is_live && entry.attachment.is_some() {
                // This fails if the force would hit any other guest.
                it.admit_guest(name, guest.here, &guest.name).await?;
            }
            it.beside_guest(name, it.detach(name, guest.is_live, false)).await?;
        }
        // This also fails for a disk that etcd has lost, and that was never drained.
        if entry.is_some() || stage != Stage::OverVolume {
            it.beside_guest(name, it.remove(name, false)).await?;
        }
        match &login {
            Some(login) => it.ensure_unreserved(login).await,
            None => Ok(()),
        }
    })
}
